//! What replicas tell one another of their condition, outside the protocol. Nothing that is safe
//! depends on it being true or fresh; it decides whom to ask, and when to refuse or to step aside.
//! What they say of their clocks travels with it, and is weighed in `clocks`.

use mendlog_base::{Instant, ReplicaId, ReplicaSet};

use crate::PeerStatus;
use crate::cluster::failure_detector::{FailureDetector, is_recent};
use crate::context::Context;
use crate::message::{Alarms, Body, Gossip};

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
