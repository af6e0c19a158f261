//! What replicas tell one another of their condition, outside the protocol. Nothing that is safe
//! depends on it being true or fresh; it decides whom to ask, and when to refuse or to step aside.
//! What they say of their clocks travels with it, and is weighed in `clocks`.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, Instant, Position, ReplicaId, ReplicaSet, View};
use mendlog_state::Checkpoint;
use mendlog_vsr::{BootId, TrustLevel};

use crate::archive::ArchiveGossip;
use crate::cluster::clock::ClockSample;
use crate::cluster::failure_detector::{FailureDetector, WantedTimeouts, is_recent};
use crate::context::Context;
use crate::message::Body;
use crate::{PeerStatus, Role};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gossip {
    pub boot: BootId,
    pub view: View,
    pub role: Role,
    pub trust_level: TrustLevel,
    pub alarms: Alarms,
    /// The peers that it is in touch with.
    pub hears: ReplicaSet,
    /// The peers whose committed log it has found to differ from its own.
    pub diverged: ReplicaSet,
    pub commit: Head,
    /// Its log view, and the blocks in its log, by which a view change would rank it.
    pub rank: (View, u64),
    /// Whether a view has shown that its committed log has not forked.
    pub may_be_copied: bool,
    pub applied: Position,
    /// The checkpoints that it holds whole, newest first, and how much must be read to load the
    /// newest.
    pub checkpoints: [Option<Checkpoint>; 2],
    pub load_blocks: u64,
    /// How many epochs it has pruned.
    pub pruned_epochs: u32,
    pub damaged_blocks: u64,
    pub missing_blocks: u64,
    pub clock_sample: ClockSample,
    /// From a primary, the longest that a batch has lately taken to be answered.
    pub latency_micros: u64,
    /// How long it would wait for a silent peer.
    pub timeouts: WantedTimeouts,
    pub archive: ArchiveGossip,
}

/// The news that is sent at once when it changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Alarms {
    /// It can get no intact copy of a committed entry.
    pub lost: bool,
    /// No replica that it can reach has a committed entry, and it is waiting for the archive to
    /// answer.
    pub awaiting_archive: bool,
    /// It has found archived entries to be lost, and the operator has not accepted that.
    pub archive_lost: bool,
    pub full: bool,
    /// It is replaying the log to make a block that nobody has.
    pub recomputing: bool,
    /// The segments in the checkpoint that it is fetching, which peers should keep until it has.
    pub fetching: Option<u32>,
    /// It would make a poor primary.
    pub unfit_to_lead: bool,
    /// It is loading its state machine after a start, and will not stand for a view until it has.
    pub loading: bool,
}

impl Alarms {
    /// Whether it needs an entry that none of the replicas in its reach has.
    pub fn lacks_entries(&self) -> bool {
        self.lost || self.awaiting_archive
    }
}

#[derive(Default)]
pub(crate) struct Peers {
    /// Says which peers are alive. Only their gossip counts.
    pub detector: FailureDetector,
    peers: [Peer; ReplicaId::LIMIT as usize],
    told: Alarms,
    tell_at: Instant,
    /// The segments in the checkpoints that we last offered. A peer may have begun to fetch any of
    /// them.
    offered: [Option<u32>; 3],
}

#[derive(Default)]
struct Peer {
    gossip: Option<Gossip>,
    gossiped_at: Instant,
}

impl Peers {
    pub fn hear(&mut self, cx: &Context, from: ReplicaId) {
        if !self.detector.reachable(cx).contains(from) {
            // The peer has missed our gossip, and may need our clock sample before it can lead.
            self.tell_at = cx.now;
        }
        self.detector.hear(cx, from);
    }

    pub fn on_gossip(&mut self, cx: &Context, from: ReplicaId, gossip: Gossip) {
        self.detector.on_gossip(cx, from, gossip.timeouts);
        let peer = &mut self.peers[from.index()];
        peer.gossip = Some(gossip);
        peer.gossiped_at = cx.now;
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

    /// The latest from each peer that is in touch. Old news is left out, even if other messages
    /// arrive.
    pub fn gossip(
        &self,
        cx: &Context,
    ) -> impl Iterator<Item = (ReplicaId, &Gossip)> + Clone + use<'_> {
        let reachable = self.detector.reachable(cx).iter();
        let fresh: ReplicaSet = reachable
            .filter(|peer| is_recent(cx, self.peers[peer.index()].gossiped_at))
            .collect();
        fresh
            .iter()
            .filter_map(|peer| Some((peer, self.peers[peer.index()].gossip.as_ref()?)))
    }

    /// The checkpoints that peers may be fetching, each by the number of its segments.
    pub fn fetching(&self, cx: &Context) -> Vec<u32> {
        self.gossip(cx)
            .map(|(_, gossip)| gossip.alarms.fetching)
            .chain(self.offered)
            .flatten()
            .collect()
    }

    pub fn statuses(&self, cx: &Context) -> Vec<PeerStatus> {
        let status = |replica: ReplicaId| {
            let Gossip {
                view,
                role,
                applied,
                damaged_blocks,
                missing_blocks,
                alarms,
                ..
            } = self.peers[replica.index()].gossip?;
            let silent_for = self.detector.silent_for(cx, replica)?;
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
}
