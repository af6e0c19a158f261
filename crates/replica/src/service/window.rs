//! The replication window: how many transfers the primary may have sealed and not yet applied.
//!
//! Once a request is sealed, nothing can overtake it. So the window should be large enough to keep the
//! links, the disks and the state machine busy, and no larger: whatever else is offered waits in the
//! [fair queue](super::fair_queue), where a small bank's payment can still go first.
//!
//! The size is the highest recent rate times a span of time, as in TCP BBR. The span covers the network's
//! round trips, plus an allowance for writing and applying. It is not taken from the latency of batches,
//! because that includes the queueing that the window itself causes, and so would grow without end.

use std::time::Duration;

use mendlog_base::Instant;

use super::fair_queue::Size;
use crate::Tuning;

/// A relayed batch commits in one and a half round trips. Two leave room for the rate to grow.
const ROUND_TRIPS: u32 = 2;
/// The time allowed for writing and applying. It is also about what a flood adds to a payment's wait.
const PROCESSING: Duration = Duration::from_millis(10);
/// The rate is measured over at least this long. Batches are applied in bursts, so a shorter time would
/// overestimate it, and the larger window would then make the bursts larger still.
const RATE_PERIOD: Duration = Duration::from_millis(100);
/// How long the highest rate is remembered, at least. It must outlast a stall of the disk.
const RATE_MEMORY: Duration = Duration::from_millis(500);
/// How long the lowest round trip is remembered, at least. It must outlast a burst that fills the links.
const ROUND_TRIP_MEMORY: Duration = Duration::from_secs(10);

/// The transfers in flight in one view, and the measurements that limit them.
#[derive(Default)]
pub(super) struct ReplicationWindow {
    in_flight: Load,
    /// The transfers that have been applied since the present measurement of the rate began.
    delivered: usize,
    measuring_since: Instant,
    /// In transfers a second.
    rate: Extreme<u64>,
    round_trip: Extreme<Duration>,
}

/// A number of transfers, and how many of them are in small requests.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    all: usize,
    small: usize,
}

/// A sealed batch's part of the window.
pub(super) struct Sealed {
    load: Load,
    at: Instant,
}

impl Load {
    pub fn transfers(self) -> usize {
        self.all
    }

    /// Counts a request of so many transfers.
    pub fn add(&mut self, transfers: usize) {
        self.all += transfers;
        if Size::of(transfers) == Size::Small {
            self.small += transfers;
        }
    }
}

impl ReplicationWindow {
    /// The present size, in transfers.
    pub fn limit(&self, tuning: &Tuning) -> usize {
        let rate = self.rate.get(u64::max).unwrap_or(0);
        let round_trip = self.round_trip.get(Duration::min).unwrap_or_default();
        // Batches share their links with heartbeats, which must get through within the timeout.
        let span = (round_trip * ROUND_TRIPS + PROCESSING).min(tuning.timeout * 3 / 4);
        tuning.min_window_transfers.max((rate as f64 * span.as_secs_f64()) as usize)
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight.all
    }

    /// Whether a request may join a batch that already has the load `batch`. A small request is judged
    /// against the small ones only, so it does not wait for a large one to finish.
    pub fn has_room(&self, limit: usize, batch: Load, transfers: usize) -> bool {
        match Size::of(transfers) {
            Size::Small => self.in_flight.small + batch.small < limit,
            Size::Large => self.in_flight.all + batch.all < limit,
        }
    }

    pub fn on_sealed(&mut self, now: Instant, load: Load) -> Sealed {
        self.in_flight.all += load.all;
        self.in_flight.small += load.small;
        Sealed { load, at: now }
    }

    /// Frees a batch's room, and gives the time since it was sealed.
    pub fn on_applied(&mut self, now: Instant, batch: Sealed) -> Duration {
        self.in_flight.all -= batch.load.all;
        self.in_flight.small -= batch.load.small;
        self.delivered += batch.load.all;
        let elapsed = now - self.measuring_since;
        if elapsed >= RATE_PERIOD {
            let rate = std::mem::take(&mut self.delivered) as f64 / elapsed.as_secs_f64();
            self.rate.observe(now, RATE_MEMORY, rate as u64, u64::max);
            self.measuring_since = now;
        }
        now - batch.at
    }

    /// Takes the time in which a majority last answered a heartbeat.
    pub fn on_round_trip(&mut self, now: Instant, round_trip: Duration) {
        self.round_trip.observe(now, ROUND_TRIP_MEMORY, round_trip, Duration::min);
    }
}

/// The highest or lowest sample of the present period and of the last one that had any.
#[derive(Default)]
struct Extreme<T> {
    began: Instant,
    current: Option<T>,
    previous: Option<T>,
}

impl<T: Copy> Extreme<T> {
    fn observe(&mut self, now: Instant, period: Duration, sample: T, best: fn(T, T) -> T) {
        if now - self.began >= period {
            self.began = now;
            self.previous = self.current.take();
        }
        self.current = Some(self.current.map_or(sample, |current| best(current, sample)));
    }

    fn get(&self, best: fn(T, T) -> T) -> Option<T> {
        self.current.into_iter().chain(self.previous).reduce(best)
    }
}
