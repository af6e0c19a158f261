//! The replication window: how many transfers the primary may have sealed into batches and not yet
//! applied.
//!
//! Once a request is sealed, nothing can overtake it. So the window should be just large enough to
//! keep the links, the disks and the state machine busy. Any further requests wait in the [fair
//! queue](super::fair_queue), where a small bank's payment can still go first.
//!
//! The window's size is the highest recent throughput times a span of time, as in TCP BBR. The span
//! covers the network's round trips, plus an allowance for writing and applying. The span is not
//! taken from the measured latency of batches. That latency includes the queueing that the window
//! itself causes, so the window would grow without end.
//!
//! The allowance is a trade-off. Under a heavy load from many banks, writing and applying take tens
//! of milliseconds even though nothing is saturated, so a short allowance would cap the throughput.
//! But a bank that floods the cluster fills whatever room it is given, and every other bank then
//! waits behind its requests. So the window as a whole has a long allowance, and one bank's large
//! requests have a short one.
//!
//! When the disks are the bottleneck, the whole allowance would become a queue in front of them,
//! which delays small requests and adds no throughput. So while small requests are in flight, large
//! requests also wait whenever the primary's disk already has enough to write.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use mendlog_base::Instant;
use mendlog_ledger::Request;

use super::fair_queue::{Size, Tenant};
use crate::Tuning;

/// The span of time from which the whole window's size is computed. A relayed batch commits in one
/// and a half round trips. Allowing twice that leaves room to catch up after a stall.
const WHOLE: Span = Span {
    round_trips: 3,
    processing: Duration::from_millis(30),
};
/// The span of time from which one bank's share of the window for large requests is computed. The
/// share is the measured throughput times this span. The span is just above a batch's real latency,
/// which leaves the throughput a little room to grow.
const ONE_BANK: Span = Span {
    round_trips: 2,
    processing: Duration::from_millis(10),
};
/// The primary's disk has enough to write once its unflushed transfers would take this long at the
/// recent throughput, and number at least three quarters of the window's current minimum size. By
/// default those three quarters are just over one request of the largest size, so that a second
/// such request can be queued for the disk.
const DISK_BACKLOG: Duration = Duration::from_millis(10);
/// A bank with fewer transfers than this in the fair queue counts as having no backlog. A bank that
/// sends a tenth of the cluster's peak throughput queues about this many transfers during one slow
/// write.
const NO_BACKLOG: usize = 1024;
/// The shortest interval over which throughput is measured. Batches are applied in bursts, so a
/// shorter interval would overestimate the throughput. That would enlarge the window, which would
/// make the bursts larger still.
const RATE_PERIOD: Duration = Duration::from_millis(100);
/// The minimum time for which the highest measured throughput is remembered. It must be longer than
/// a typical disk stall, so that a stall does not shrink the window.
const RATE_MEMORY: Duration = Duration::from_millis(500);
/// The minimum time for which the lowest measured round trip is remembered. It must be longer than
/// a burst that fills the links, so that queueing on the links does not enlarge the window.
const ROUND_TRIP_MEMORY: Duration = Duration::from_secs(10);

/// The transfers in flight in one view, and the measurements that limit them.
#[derive(Default)]
pub(super) struct ReplicationWindow {
    in_flight: usize,
    /// How many of the transfers in flight are in small requests.
    small: usize,
    /// How many transfers each bank has in flight in large requests.
    large: BTreeMap<Tenant, usize>,
    /// How many of the transfers in flight are neither flushed by the primary nor committed.
    unflushed: usize,
    /// How many transfers have been applied since `measuring_since`.
    delivered: usize,
    measuring_since: Instant,
    /// The highest recent throughput, in transfers a second.
    rate: Extreme<u64>,
    round_trip: Extreme<Duration>,
    /// The window's minimum size during a slow start, in transfers. It replaces
    /// `Tuning::min_window_transfers` until it has grown back to that value. It is `None` at other
    /// times.
    lowered_minimum: Option<usize>,
}

/// The time that a batch is expected to take from being sealed to being applied. The window holds
/// as many transfers as are applied in this time.
struct Span {
    round_trips: u32,
    /// The time allowed for writing and applying a batch, in addition to the round trips.
    processing: Duration,
}

/// The window's size at one moment, in transfers.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub all: usize,
    /// The most transfers that one bank may have in flight in large requests.
    pub one_bank: usize,
    /// Small requests may always have this many transfers in flight, even if large ones have filled
    /// the window. Small requests of banks without a backlog may also exceed `all` by this many, in
    /// case other banks' small requests have filled the window.
    pub small_reserve: usize,
}

impl Limits {
    /// A window that has room for nothing.
    pub const CLOSED: Self = Self {
        all: 0,
        one_bank: 0,
        small_reserve: 0,
    };
}

impl ReplicationWindow {
    /// The window's current size.
    pub fn limits(&self, tuning: &Tuning) -> Limits {
        let rate = self.rate.get(u64::max).unwrap_or(0);
        let round_trip = self.round_trip.get(Duration::min).unwrap_or_default();
        let minimum = self.lowered_minimum.unwrap_or(tuning.min_window_transfers);
        let transfers_in = |span: Duration| (rate as f64 * span.as_secs_f64()) as usize;
        let limit = |Span {
                         round_trips,
                         processing,
                     }| {
            // Cap the span, because heartbeats queue behind batches on the same links, and must
            // arrive within the timeout.
            let span = (round_trip * round_trips + processing).min(tuning.max_window_span());
            minimum.max(transfers_in(span))
        };
        let small_reserve = minimum.div_ceil(2);
        let disk_backlog = (minimum - minimum / 4).max(transfers_in(DISK_BACKLOG));
        let holds_large_back = self.small > 0 && self.unflushed >= disk_backlog;
        Limits {
            all: limit(WHOLE),
            one_bank: if holds_large_back { 0 } else { limit(ONE_BANK) },
            small_reserve,
        }
    }

    /// Records how many sealed transfers are neither flushed by the primary nor committed.
    pub fn set_unflushed(&mut self, transfers: usize) {
        self.unflushed = transfers;
    }

    /// Begins a slow start, as in TCP: the window's minimum falls to one transfer, and grows back
    /// only as batches are applied promptly.
    pub fn start_slowly(&mut self) {
        self.lowered_minimum = Some(1);
    }

    /// During a slow start, raises the window's minimum size if a batch of `transfers` was applied
    /// promptly, and lowers it otherwise. `latency` is the time from sealing the batch to applying
    /// it.
    pub fn on_latency(&mut self, tuning: &Tuning, transfers: usize, latency: Duration) {
        let Some(minimum) = self.lowered_minimum else {
            return;
        };
        let adjusted = if latency <= tuning.prompt_batch_latency() {
            minimum + transfers
        } else {
            minimum.saturating_sub(transfers.div_ceil(2)).max(1)
        };
        self.lowered_minimum = (adjusted < tuning.min_window_transfers).then_some(adjusted);
    }

    /// How many transfers are sealed and not yet applied.
    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    /// Whether a request may be sealed now. `backlog` is how many transfers the request's bank has
    /// in the fair queue.
    pub fn has_room(&self, limits: Limits, request: &Request, backlog: usize) -> bool {
        match Size::of(request.count()) {
            Size::Small => {
                let extra = if backlog < NO_BACKLOG {
                    limits.small_reserve
                } else {
                    0
                };
                self.in_flight < limits.all + extra || self.small < limits.small_reserve
            }
            Size::Large => {
                let own = self.large.get(&Tenant::of(request)).copied().unwrap_or(0);
                // Let this request overshoot the limit by half its size, so that on average the
                // window is exactly full. If no large request is in flight, let it overshoot by its
                // whole size, so that a request larger than the window can still be sealed.
                let overshoot = if self.large.is_empty() {
                    0
                } else {
                    request.count() / 2
                };
                self.in_flight + overshoot < limits.all && own < limits.one_bank
            }
        }
    }

    /// Whether requests that total `transfers` would all have room, whatever their sizes and banks.
    pub fn has_room_for_all(&self, limits: Limits, transfers: usize) -> bool {
        let most_of_one_bank = self.large.values().copied().max().unwrap_or(0);
        self.in_flight + transfers <= limits.all && most_of_one_bank + transfers <= limits.one_bank
    }

    /// Reserves room in the window for a request that is being sealed.
    pub fn reserve(&mut self, request: &Request) {
        self.in_flight += request.count();
        match Size::of(request.count()) {
            Size::Small => self.small += request.count(),
            Size::Large => *self.large.entry(Tenant::of(request)).or_default() += request.count(),
        }
    }

    /// Frees the room in the window that was reserved for a request.
    pub fn release(&mut self, request: &Request) {
        self.in_flight -= request.count();
        if Size::of(request.count()) == Size::Small {
            self.small -= request.count();
        } else if let Entry::Occupied(mut own) = self.large.entry(Tenant::of(request)) {
            *own.get_mut() -= request.count();
            if *own.get() == 0 {
                own.remove();
            }
        }
    }

    /// Frees the room of a batch's requests, and counts their transfers toward the measured
    /// throughput.
    pub fn on_applied(&mut self, now: Instant, requests: &[Request]) {
        for request in requests {
            self.release(request);
            self.delivered += request.count();
        }
        let elapsed = now - self.measuring_since;
        if elapsed >= RATE_PERIOD {
            let rate = std::mem::take(&mut self.delivered) as f64 / elapsed.as_secs_f64();
            self.rate.observe(now, RATE_MEMORY, rate as u64, u64::max);
            self.measuring_since = now;
        }
    }

    /// Records how long a majority took to answer the last timed heartbeat.
    pub fn on_round_trip(&mut self, now: Instant, round_trip: Duration) {
        self.round_trip
            .observe(now, ROUND_TRIP_MEMORY, round_trip, Duration::min);
    }
}

/// An approximate maximum or minimum of recent samples. It keeps the most extreme sample of the
/// current period, and that of the last earlier period that had any samples.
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
