//! Which replicas share a site. Nobody configures that: it is inferred from round trips, and is used
//! only to send a batch once over each line between sites, and to fetch from distant peers efficiently.
//!
//! The path between two neighbours can be too narrow for the batches that one relays to the other. Each
//! then leaves the other out of its reports, and the primary sends each its own copy. One alone cannot
//! cause that, because a neighbour that is merely busy is also slow to answer.

use std::time::Duration;

use mendlog_base::{Instant, ReplicaId, ReplicaSet};
use mendlog_replica_api::context::Context;

/// A queue counts once it has stood for this many gossip periods in a row.
const STANDING_PERIODS: u32 = 5;
/// How long a narrow path is avoided. Only relaying over it can show whether it is still narrow.
const DETOUR: Duration = Duration::from_secs(60);
/// How long no path is avoided after the extra copies have filled the line from the primary.
const PAUSE_AFTER_FULL_LINE: Duration = Duration::from_secs(10);

/// This replica's neighbours, and those that its peers have reported.
#[derive(Default)]
pub struct Sites {
    /// When each peer last had a round trip that is too short for another site.
    near_at: [Option<Instant>; ReplicaId::LIMIT as usize],
    shortest_round_trips: [Option<Duration>; ReplicaId::LIMIT as usize],
    queues: [Duration; ReplicaId::LIMIT as usize],
    reported: [Option<ReplicaSet>; ReplicaId::LIMIT as usize],
    /// The queue that each peer's round trip showed in this gossip period.
    latest_queues: [Duration; ReplicaId::LIMIT as usize],
    /// For how many periods in a row the line to the primary has had a queue.
    line_queued_for: u32,
    /// The same for the path to each neighbour, while that line has had none.
    path_queued_for: [u32; ReplicaId::LIMIT as usize],
    avoided_until: [Instant; ReplicaId::LIMIT as usize],
    may_avoid_at: Instant,
}

impl Sites {
    /// Notes a round trip to a peer.
    pub fn on_round_trip(&mut self, cx: &Context, peer: ReplicaId, round_trip: Duration) {
        let shortest = self.shortest_round_trips[peer.index()].get_or_insert(round_trip);
        *shortest = round_trip.min(*shortest);
        let queue = (round_trip - *shortest).min(cx.tuning.gossip_period());
        self.latest_queues[peer.index()] = queue;
        self.queues[peer.index()] = queue.max(self.queues[peer.index()] * 2 / 3);
        if round_trip < cx.tuning.protocol_timing().far {
            self.near_at[peer.index()] = Some(cx.now);
        }
    }

    /// Ends a gossip period, and decides which paths to neighbours to avoid.
    pub fn end_period(&mut self, cx: &Context, primary: Option<ReplicaId>) {
        let queues = std::mem::take(&mut self.latest_queues);
        let line = primary.map_or(Duration::MAX, |it| queues[it.index()]);
        let least = cx.tuning.tolerated_lateness();
        let stands = |periods: &mut u32, is_queued: bool| {
            *periods = STANDING_PERIODS.min(*periods + 1) * u32::from(is_queued);
            *periods == STANDING_PERIODS
        };
        let is_avoiding = self.avoided_until.iter().any(|&it| cx.now < it);
        if stands(&mut self.line_queued_for, line >= least) && is_avoiding {
            self.avoided_until = Default::default();
            self.may_avoid_at = cx.now + PAUSE_AFTER_FULL_LINE;
        }
        for nth in self.neighbours(cx).iter().map(|it| it.index()) {
            let is_queued = line < least && queues[nth] >= line + least;
            if stands(&mut self.path_queued_for[nth], is_queued) && cx.now >= self.may_avoid_at {
                self.avoided_until[nth] = cx.now + DETOUR;
            }
        }
    }

    /// The neighbours to report to the primary: those whose path is not being avoided.
    pub fn relay_partners(&self, cx: &Context) -> ReplicaSet {
        let is_usable = |peer: &ReplicaId| cx.now >= self.avoided_until[peer.index()];
        self.neighbours(cx).iter().filter(is_usable).collect()
    }

    /// The shortest round trip to a peer so far, which includes no queue. It is zero until one is timed.
    pub fn shortest_round_trip(&self, peer: ReplicaId) -> Duration {
        self.shortest_round_trips[peer.index()].unwrap_or_default()
    }

    /// By how much the last few round trips to a peer have exceeded the shortest.
    pub fn queue(&self, peer: ReplicaId) -> Duration {
        self.queues[peer.index()]
    }

    /// Notes what a peer's [`Self::relay_partners`] are.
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
                        of_first.contains(*peer) || of_peer.contains(first)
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
