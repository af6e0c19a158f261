//! Which replicas share a site. Nobody configures that: it is inferred from round trips, and is used
//! only to send a batch once over each line between sites, and to fetch from distant peers efficiently.

use std::time::Duration;

use mendlog_base::{Instant, ReplicaId, ReplicaSet};
use mendlog_replica_api::context::Context;

/// This replica's neighbours, and those that its peers have reported.
#[derive(Default)]
pub struct Sites {
    /// When each peer last had a round trip that is too short for another site.
    near_at: [Option<Instant>; ReplicaId::LIMIT as usize],
    shortest_round_trips: [Option<Duration>; ReplicaId::LIMIT as usize],
    queues: [Duration; ReplicaId::LIMIT as usize],
    reported: [Option<ReplicaSet>; ReplicaId::LIMIT as usize],
}

impl Sites {
    /// Notes a round trip to a peer.
    pub fn on_round_trip(&mut self, cx: &Context, peer: ReplicaId, round_trip: Duration) {
        let shortest = self.shortest_round_trips[peer.index()].get_or_insert(round_trip);
        *shortest = round_trip.min(*shortest);
        let queue = (round_trip - *shortest).min(cx.tuning.gossip_period());
        self.queues[peer.index()] = queue.max(self.queues[peer.index()] * 2 / 3);
        if round_trip < cx.tuning.protocol_timing().far {
            self.near_at[peer.index()] = Some(cx.now);
        }
    }

    /// The shortest round trip to a peer so far, which includes no queue. It is zero until one is timed.
    pub fn shortest_round_trip(&self, peer: ReplicaId) -> Duration {
        self.shortest_round_trips[peer.index()].unwrap_or_default()
    }

    /// By how much the last few round trips to a peer have exceeded the shortest.
    pub fn queue(&self, peer: ReplicaId) -> Duration {
        self.queues[peer.index()]
    }

    /// Notes what a peer's [`Self::neighbours`] are.
    pub fn on_report(&mut self, peer: ReplicaId, neighbours: ReplicaSet) {
        self.reported[peer.index()] = Some(neighbours);
    }

    /// The peers at this replica's site. A short round trip is remembered for long, because a busy
    /// neighbour is slow to answer.
    pub fn neighbours(&self, cx: &Context) -> ReplicaSet {
        let is_recent = |at: Instant| cx.now - at < cx.tuning.silence_memory();
        let is_near = |peer: &ReplicaId| self.near_at[peer.index()].is_some_and(is_recent);
        cx.peers().iter().filter(is_near).collect()
    }

    /// Groups by site those of `peers` that are at other sites. Those that have made no report form
    /// one group.
    pub fn remote(&self, cx: &Context, peers: ReplicaSet) -> Vec<ReplicaSet> {
        let mut left = peers.minus(self.neighbours(cx));
        let mut sites = Vec::new();
        while let Some(first) = left.iter().next() {
            let is_beside =
                |peer: &ReplicaId| match [first, *peer].map(|it| self.reported[it.index()]) {
                    [Some(of_first), Some(of_peer)] => {
                        of_first.contains(*peer) && of_peer.contains(first)
                    }
                    [of_first, of_peer] => of_first == of_peer,
                };
            let site = left
                .iter()
                .filter(is_beside)
                .collect::<ReplicaSet>()
                .with(first);
            left = left.minus(site);
            sites.push(site);
        }
        sites
    }
}
