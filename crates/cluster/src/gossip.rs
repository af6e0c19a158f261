//! Gossip: each replica regularly tells every peer its condition, outside the VSR protocol.
//!
//! This module decides when to send gossip, and keeps each peer's latest gossip. Other modules use
//! the gossip to decide which peer to ask for data, when to halt writes and when to resign. Safety
//! never depends on gossip being fresh or true. The message is defined in `message/gossip.rs`.

use mendlog_base::{Instant, Level, MemberId, ReplicaId, ReplicaSet};
use mendlog_replica_api::PeerStatus;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Alarms, Body, Gossip, Stamp};
use mendlog_state::Epoch;
use mendlog_store::PruneFloor;

use crate::failure_detector::{FailureDetector, is_recent};
use crate::sites::Sites;

/// What this replica knows about its peers.
#[derive(Default)]
pub struct Peers {
    /// The failure detector. Only gossip from the peers that it considers reachable is used.
    pub detector: FailureDetector,
    /// Which replicas share a site.
    pub sites: Sites,
    peers: [Peer; ReplicaId::LIMIT as usize],
    /// The alarms (the urgent conditions, such as a full disk) in the last gossip that this replica
    /// sent.
    sent_alarms: Alarms,
    /// When the next gossip is due.
    gossip_due_at: Instant,
    /// The newest checkpoint in each of the last three gossip messages that this replica sent,
    /// identified by its segment count. A peer may have started to fetch any of these checkpoints
    /// without having said so yet.
    offered: [Option<u32>; 3],
}

#[derive(Default)]
struct Peer {
    gossip: Option<Gossip>,
    gossiped_at: Instant,
    /// The member that had this place when that gossip came.
    gossiped_by: Option<MemberId>,
    /// The level that the peer offered in its latest message.
    offered: Level,
    /// The roster that it named in that message, unless it is the founding one.
    stamp: Option<Stamp>,
}

impl Peers {
    /// Records that a message of any kind has arrived from a peer that offers this level.
    pub fn hear(&mut self, cx: &Context, from: ReplicaId, offered: Level, stamp: Option<Stamp>) {
        self.peers[from.index()].offered = offered;
        self.peers[from.index()].stamp = stamp;
        if !cx.peers().contains(from) {
            return self.detector.hear_standby(cx, from);
        }
        if !self.detector.reachable(cx).contains(from) {
            // Send gossip now, because the peer was unreachable and may have missed the last
            // rounds. The peer cannot lead until it has clock samples from a majority, and those
            // travel in gossip.
            self.gossip_due_at = cx.now;
        }
        self.detector.hear(cx, from);
    }

    /// The replicas that are not known to offer `level`. An unreachable peer is one of them,
    /// because it may have been rolled back since its last message. A standby counts only while it is
    /// in reach, since the cluster does not depend on it.
    pub fn not_offering(&self, cx: &Context, level: Level) -> ReplicaSet {
        let standbys = self.detector.reachable_standbys(cx);
        let reachable = self.detector.reachable(cx).iter().chain(standbys.iter());
        let offering: ReplicaSet = reachable
            .filter(|peer| self.peers[peer.index()].offered >= level)
            .collect();
        let asked: ReplicaSet = cx.peers().iter().chain(standbys.iter()).collect();
        let lacking = asked.minus(offering);
        if cx.offered < level {
            lacking.with(cx.me)
        } else {
            lacking
        }
    }

    /// Whether a peer's latest message named this replica's roster.
    pub fn has_our_roster(&self, cx: &Context, peer: ReplicaId) -> bool {
        let stamp = self.peers[peer.index()].stamp;
        stamp.map_or(cx.roster.serial == 0, |it| {
            it == Stamp::new(&cx.roster, peer)
        })
    }

    /// Stores a peer's gossip.
    pub fn on_gossip(&mut self, cx: &Context, from: ReplicaId, gossip: Gossip) {
        if cx.peers().contains(from) {
            self.detector.on_gossip(cx, from, gossip.timeouts);
        }
        let peer = &mut self.peers[from.index()];
        peer.gossip = Some(gossip);
        peer.gossiped_at = cx.now;
        peer.gossiped_by = cx.roster.holder(from);
    }

    /// Whether it is time to send gossip. A change in this replica's alarms makes gossip due at
    /// once.
    pub fn is_gossip_due(&self, cx: &mut Context, alarms: Alarms) -> bool {
        cx.due(self.gossip_due_at) || alarms != self.sent_alarms
    }

    /// Sends gossip to every peer.
    pub fn send_gossip(&mut self, cx: &mut Context, gossip: Gossip) {
        self.sent_alarms = gossip.alarms;
        self.gossip_due_at = cx.now + cx.tuning.gossip_period();
        self.offered.rotate_right(1);
        self.offered[0] = gossip.checkpoints[0].map(|checkpoint| checkpoint.manifest.name.end);
        cx.broadcast(cx.audience(), Body::Gossip(Box::new(gossip)));
    }

    /// This replica's own alarms, as last sent.
    pub fn sent_alarms(&self) -> Alarms {
        self.sent_alarms
    }

    /// The latest gossip from each reachable peer. Stale gossip is left out, even if other messages
    /// still arrive.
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

    /// The peers from which no gossip has come lately, whether or not they are connected.
    pub fn unheard(&self, cx: &Context) -> ReplicaSet {
        let is_unheard = |peer: &ReplicaId| {
            let peer = &self.peers[peer.index()];
            peer.gossip.is_none() || !is_recent(cx, peer.gossiped_at)
        };
        cx.peers().iter().filter(is_unheard).collect()
    }

    /// The latest gossip from each member that has sent any, however long ago.
    pub fn last_gossip(
        &self,
        cx: &Context,
    ) -> impl Iterator<Item = (ReplicaId, &Gossip)> + use<'_> {
        (cx.audience().iter()).filter_map(|it| Some((it, self.peers[it.index()].gossip.as_ref()?)))
    }

    /// The checkpoints that peers may be fetching, each identified by its segment count.
    pub fn fetching(&self, cx: &Context) -> Vec<u32> {
        let standbys = self.detector.reachable_standbys(cx).iter();
        let standbys = standbys.filter_map(|it| self.peers[it.index()].gossip.as_ref());
        self.gossip(cx)
            .map(|it| it.1)
            .chain(standbys)
            .map(|gossip| gossip.alarms.fetching)
            .chain(self.offered)
            .flatten()
            .collect()
    }

    /// The most epochs that any peer has pruned, according to its latest gossip.
    pub fn most_pruned_epochs(&self) -> u32 {
        let gossip = self.peers.iter().filter_map(|peer| peer.gossip.as_ref());
        gossip.map(|it| it.pruned_epochs).max().unwrap_or(0)
    }

    /// Each peer's prune floor according to its gossip, by replica number. `epochs` lists the
    /// epochs that this replica knows of. A floor beyond the last of those epochs is reported as
    /// the end of that epoch.
    pub fn prune_floors(
        &self,
        cx: &Context,
        epochs: &[Epoch],
    ) -> [PruneFloor; ReplicaId::LIMIT as usize] {
        let mut floors = [PruneFloor::default(); _];
        for (peer, gossip) in self.gossip(cx) {
            let pruned = &epochs[..epochs.len().min(gossip.pruned_epochs as usize)];
            floors[peer.index()] = pruned.last().map(Epoch::floor_after).unwrap_or_default();
        }
        floors
    }

    /// The status of each peer that has sent gossip from its present place.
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
        let is_current =
            |it: &ReplicaId| self.peers[it.index()].gossiped_by == cx.roster.holder(*it);
        cx.audience()
            .iter()
            .filter(is_current)
            .filter_map(status)
            .collect()
    }
}
