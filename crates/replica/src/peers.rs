//! What replicas tell one another of their condition, outside the protocol. Nothing that is safe
//! depends on it being true or fresh; it decides whom to ask, and when to refuse or to step aside.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Instant, Position, ReplicaId, ReplicaSet, Timestamp, View};
use mendlog_books::Checkpoint;

use crate::context::Context;
use crate::message::Body;
use crate::{PeerStatus, Role, Tuning};

/// A primary's own clock is used unless it is further than this from the middle of the cluster's.
const CLOCK_TOLERANCE: Duration = Duration::from_millis(250);
/// For so long after a start, clocks that are evenly split wait for another to be heard.
const TIE_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gossip {
    pub view: View,
    pub role: Role,
    pub alarms: Alarms,
    /// The peers that it is in touch with.
    pub hears: ReplicaSet,
    /// In blocks.
    pub commit: u64,
    pub applied: Position,
    /// The checkpoints that it holds whole, newest first, and how much must be read to load the newest.
    pub checkpoints: [Option<Checkpoint>; 2],
    pub load_blocks: u64,
    pub damaged_blocks: u64,
    pub missing_blocks: u64,
    pub wall: Timestamp,
    /// From a primary, the longest that a batch has lately taken to be answered.
    pub latency_micros: u64,
}

/// The news that is sent at once when it changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Alarms {
    /// It can get no intact copy of a committed entry.
    pub lost: bool,
    pub full: bool,
    /// It is replaying the log to make a block that nobody has.
    pub recomputing: bool,
    /// The chapters in the checkpoint that it is fetching, which peers should keep until it has.
    pub fetching: Option<u32>,
    /// It would make a poor primary.
    pub reluctant: bool,
}

#[derive(Default)]
pub(crate) struct Peers {
    peers: [Peer; ReplicaId::LIMIT as usize],
    told: Alarms,
    tell_at: Instant,
    /// The chapters in the checkpoints that we last offered. A peer may have begun to fetch any of them.
    offered: [Option<u32>; 3],
}

#[derive(Default)]
struct Peer {
    heard_at: Option<Instant>,
    connected: bool,
    gossip: Option<Gossip>,
    gossiped_at: Instant,
    /// Its wall clock less our monotonic one, by its last few messages. Delay only ever lowers it.
    offsets: [Option<i128>; 8],
}

impl Tuning {
    pub(crate) fn gossip_period(&self) -> Duration {
        self.heartbeat * 4
    }

    /// After this long, a peer is out of touch.
    fn silence(&self) -> Duration {
        self.gossip_period() * 3 + self.timeout
    }
}

impl Peers {
    pub fn hear(&mut self, cx: &Context, from: ReplicaId) {
        if !self.in_touch(cx).contains(from) {
            self.tell_at = cx.now; // It has missed our gossip, and may need our clock before it can lead.
        }
        let peer = &mut self.peers[from.index()];
        peer.heard_at = Some(cx.now);
        peer.connected = true;
    }

    pub fn on_gossip(&mut self, cx: &Context, from: ReplicaId, gossip: Gossip) {
        let peer = &mut self.peers[from.index()];
        (peer.gossip, peer.gossiped_at) = (Some(gossip), cx.now);
        peer.offsets.rotate_right(1);
        peer.offsets[0] = Some(i128::from(gossip.wall.0) - i128::from(cx.now.0));
    }

    pub fn disconnected(&mut self, peer: ReplicaId) {
        self.peers[peer.index()].connected = false;
    }

    /// Whether it is time to gossip, as it always is when an alarm has changed.
    pub fn should_tell(&self, cx: &mut Context, alarms: Alarms) -> bool {
        cx.due(self.tell_at) || alarms != self.told
    }

    pub fn tell(&mut self, cx: &mut Context, gossip: Gossip) {
        self.told = gossip.alarms;
        self.tell_at = cx.now + cx.tuning.gossip_period();
        self.offered.rotate_right(1);
        self.offered[0] = gossip.checkpoints[0].map(|checkpoint| checkpoint.manifest.name.end);
        cx.broadcast(cx.peers(), Body::Gossip(Box::new(gossip)));
    }

    /// Our own alarms, as we last told them.
    pub fn told(&self) -> Alarms {
        self.told
    }

    pub fn in_touch(&self, cx: &Context) -> ReplicaSet {
        self.heard_within(cx, cx.tuning.silence())
    }

    /// Those in touch, and those too that are said to have disconnected since. That may be old news.
    pub fn lately_heard(&self, cx: &Context) -> ReplicaSet {
        let heard = |peer: &Peer| peer.heard_at.is_some_and(|at| cx.now - at < cx.tuning.silence());
        cx.peers().iter().filter(|peer| heard(&self.peers[peer.index()])).collect()
    }

    /// Those that have not missed a beat.
    pub fn lively(&self, cx: &Context) -> ReplicaSet {
        self.heard_within(cx, cx.tuning.gossip_period() + cx.tuning.heartbeat)
    }

    pub fn has_majority(&self, cx: &Context) -> bool {
        self.in_touch(cx).len() + 1 >= cx.quorums.majority()
    }

    /// The latest from each peer that is in touch. Old news is left out, even if other messages arrive.
    pub fn gossip(&self, cx: &Context) -> impl Iterator<Item = (ReplicaId, &Gossip)> + Clone + use<'_> {
        let (now, silence) = (cx.now, cx.tuning.silence());
        let fresh = move |peer: &ReplicaId| now - self.peers[peer.index()].gossiped_at < silence;
        let peers = self.in_touch(cx).iter().filter(fresh);
        peers.filter_map(|peer| Some((peer, self.peers[peer.index()].gossip.as_ref()?)))
    }

    /// The checkpoints that peers may be fetching, each by the number of its chapters.
    pub fn fetching(&self, cx: &Context) -> Vec<u32> {
        self.gossip(cx).map(|(_, gossip)| gossip.alarms.fetching).chain(self.offered).flatten().collect()
    }

    /// The time to stamp on a batch. Wrong clocks must not expire every hold, nor drag the cluster's clock, which
    /// can never go back, into the future. Nor may they hold it back, since it would later leap past deadlines.
    ///
    /// So there is no time to be had until a majority's clocks are known, and a peer's still counts when it has
    /// fallen silent. Of two in the middle, the one nearer to the `logged` time is believed.
    pub fn cluster_time(&self, cx: &Context, wall: Timestamp, logged: Timestamp) -> Option<Timestamp> {
        let clock = |peer: ReplicaId| {
            let offset = self.peers[peer.index()].offsets.into_iter().max()??;
            Some(Timestamp((offset + i128::from(cx.now.0)).clamp(0, u64::MAX.into()) as u64))
        };
        if self.in_touch(cx).iter().filter_map(clock).count() + 1 < cx.quorums.majority() {
            return None;
        }
        let mut clocks: Vec<_> = cx.peers().iter().filter_map(clock).chain([wall]).collect();
        clocks.sort_unstable();
        let apart = |a: Timestamp, b: Timestamp| (a - b).max(b - a);
        let (lower, upper) = (clocks[(clocks.len() - 1) / 2], clocks[clocks.len() / 2]);
        let awaits_another = clocks.len() <= cx.peers().len() && cx.now - cx.started < TIE_PATIENCE;
        if awaits_another && apart(lower, upper) > CLOCK_TOLERANCE {
            return None;
        }
        let middle = if apart(upper, logged) < apart(lower, logged) { upper } else { lower };
        Some(if apart(middle, wall) > CLOCK_TOLERANCE { middle } else { wall })
    }

    pub fn statuses(&self, cx: &Context) -> Vec<PeerStatus> {
        let status = |replica: ReplicaId| {
            let Peer { heard_at, gossip, .. } = &self.peers[replica.index()];
            let Gossip { view, role, applied, damaged_blocks, missing_blocks, alarms, .. } = (*gossip)?;
            let silent_for = cx.now - (*heard_at)?;
            Some(PeerStatus {
                replica,
                silent_for,
                view,
                role,
                applied,
                damaged_blocks,
                missing_blocks,
                full: alarms.full,
            })
        };
        cx.peers().iter().filter_map(status).collect()
    }

    fn heard_within(&self, cx: &Context, span: Duration) -> ReplicaSet {
        let heard = |peer: &Peer| peer.connected && peer.heard_at.is_some_and(|at| cx.now - at < span);
        cx.peers().iter().filter(|peer| heard(&self.peers[peer.index()])).collect()
    }
}
