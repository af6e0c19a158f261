//! Estimates how long this replica's own link makes a message wait.
//!
//! A queue on that link lengthens the round trip to every peer. A peer's own trouble lengthens only
//! one. So the estimate is the least by which any peer's last round trip exceeded its usual one.
//! A replica that is short of processor time looks the same, and should also send less.

use std::time::Duration;

use mendlog_base::{Instant, ReplicaId};
use mendlog_replica_api::context::Context;

/// A peer's usual round trip is the shortest in the last one to two such periods. A longer route
/// would otherwise be taken for a queue for ever.
const MEMORY: Duration = Duration::from_secs(30);

/// A link is narrow once its queue has been this long for [`NARROW_AFTER`] more than it has been shorter.
const QUEUE: Duration = Duration::from_millis(4);
const NARROW_AFTER: Duration = Duration::from_millis(300);

/// How long a link is then taken to be narrow. Sending less ends the queue, but does not widen the link.
const NARROW_MEMORY: Duration = Duration::from_secs(60);

/// The latest round trips to each peer.
#[derive(Default)]
pub struct LinkQueue {
    peers: [Option<RoundTrips>; ReplicaId::LIMIT as usize],
    /// By how much the time with a queue has lately exceeded the time without one, and as of when.
    queued: (Duration, Instant),
    narrow_until: Instant,
}

#[derive(Clone, Copy)]
struct RoundTrips {
    last: Duration,
    last_at: Instant,
    /// The shortest in the present period, and in the one before it.
    shortest: [Duration; 2],
    period_began: Instant,
}

impl LinkQueue {
    /// Notes a round trip to a peer, which has just ended.
    pub fn on_round_trip(&mut self, cx: &Context, peer: ReplicaId, round_trip: Duration) {
        let trips = self.peers[peer.index()].get_or_insert(RoundTrips {
            last: round_trip,
            last_at: cx.now,
            shortest: [round_trip; 2],
            period_began: cx.now,
        });
        if cx.now - trips.period_began >= MEMORY {
            trips.shortest = [round_trip, trips.shortest[0]];
            trips.period_began = cx.now;
        }
        trips.shortest[0] = trips.shortest[0].min(round_trip);
        trips.last = round_trip;
        trips.last_at = cx.now;

        let (queued, since) = self.queued;
        let elapsed = (cx.now - since).min(cx.tuning.gossip_period());
        let queued = match self.delay(cx) >= QUEUE {
            true => NARROW_AFTER.min(queued + elapsed),
            false => queued.saturating_sub(elapsed),
        };
        self.queued = (queued, cx.now);
        if queued == NARROW_AFTER {
            self.narrow_until = cx.now + NARROW_MEMORY;
        }
    }

    /// Whether the link has lately had a queue that lasted.
    pub fn is_narrow(&self, cx: &Context) -> bool {
        cx.now < self.narrow_until
    }

    /// The estimate. It is zero if no peer has been timed within a timeout.
    pub fn delay(&self, cx: &Context) -> Duration {
        let timed = self.peers.iter().flatten();
        let timed = timed.filter(|it| cx.now - it.last_at < cx.tuning.timeout);
        // A peer that has fallen silent must not hide a queue that has formed since.
        let newest = timed.clone().map(|it| it.last_at).max().unwrap_or(cx.now);
        timed
            .filter(|it| newest - it.last_at <= cx.tuning.gossip_period())
            .map(|it| it.last - it.shortest[0].min(it.shortest[1]))
            .min()
            .unwrap_or_default()
    }
}
