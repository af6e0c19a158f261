//! The replication window: how many transfers the primary may have sealed into batches and not yet
//! applied.
//!
//! Once a request is sealed, nothing can overtake it. So the window should be just large enough to
//! keep the links, the disks and the state machine busy. Any further requests wait in the [fair
//! queue](super::fair_queue), where a small bank's payment can still go first.
//!
//! The size is that of a [`CongestionWindow`], whose target is a span of time. The span covers the
//! network's round trips, plus an allowance for writing and applying. It is not taken from the
//! measured latency of batches. That latency includes the queueing that the window itself causes, so
//! the window would grow without end.
//!
//! The allowance is a trade-off. Under a heavy load from many banks, writing and applying take tens
//! of milliseconds even though nothing is saturated, so a short allowance would cap the throughput.
//! But a bank that floods the cluster fills whatever room it is given, and every other bank then
//! waits behind its requests. So the window as a whole has a long allowance, and one bank's large
//! requests have a short one.
//!
//! When the disks are the bottleneck, the whole allowance would become a queue in front of them,
//! which delays small requests and adds no throughput. So while small requests are in flight, large
//! requests also wait whenever the disks already have enough to write.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use mendlog_base::{Instant, ReplicaSet};
use mendlog_ledger::Request;
use mendlog_replica_api::config::{FULL_BATCH_TRANSFERS, MAX_BATCH_TRANSFERS};

use super::congestion::{CongestionWindow, Departure, Target};
use super::fair_queue::{Size, Tenant};
use crate::Tuning;

/// The span of time from which the whole window's size is computed. A relayed batch commits in one
/// and a half round trips. Allowing twice that leaves room to catch up after a stall.
const WHOLE: Span = Span {
    round_trips: 3,
    flushes: 4,
    late_round_trips: 10,
    processing: Duration::from_millis(30),
};
/// The span of time from which one bank's share of the window for large requests is computed. The
/// share is the measured throughput times this span. The span is just above a batch's real latency,
/// which leaves the throughput a little room to grow.
const ONE_BANK: Span = Span {
    round_trips: 2,
    flushes: 3,
    late_round_trips: 0,
    processing: Duration::from_millis(10),
};
/// The primary's disk has enough to write once its unflushed transfers would take this long at the
/// recent throughput, and number at least three quarters of the window's usual size. By
/// default those three quarters are just over one request of the largest size, so that a second
/// such request can be queued for the disk. The backups' disks are as busy if the uncommitted
/// transfers would take a round trip longer.
const DISK_BACKLOG: Span = Span {
    round_trips: 0,
    flushes: 3,
    late_round_trips: 5,
    processing: Duration::from_millis(10),
};
/// A span's allowance for processing is at most this, two round trips, and [`APPLY_TIMES`] times the time of
/// applying. Where applying and the network are both quick, more would only be a queue at the disks.
const LEAST_PROCESSING: Duration = Duration::from_millis(18);
const APPLY_TIMES: u32 = 4;

/// A bank with fewer transfers than this in the fair queue counts as having no backlog. A bank that
/// sends a tenth of the cluster's peak throughput queues about this many transfers during one slow
/// write.
const NO_BACKLOG: usize = 1024;
/// The times to write a superblock and to apply a batch are each averaged over about this many.
const FLUSH_SMOOTHING: u32 = 16;
/// The share of their latency that full batches spend being applied is averaged over about this many.
const APPLYING_SMOOTHING: f64 = 8.0;
/// Below this share, the bandwidth of a link or a disk is the limit, and not the processors.
const LITTLE_APPLYING: f64 = 0.125;
/// The heartbeats' lateness is averaged over about this many of them.
const LATENESS_SMOOTHING: u32 = 8;
/// The most lateness that counts. On a narrow line the window's own queue delays heartbeats too.
const MAX_LATENESS: Duration = Duration::from_millis(12);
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
    /// How many of them are not committed.
    uncommitted: usize,
    whole: CongestionWindow,
    one_bank: CongestionWindow,
    /// A moving average of how long the primary takes to write its superblock.
    flush_time: Duration,
    /// How many such writes had finished at the last look, and their total time.
    flushes: (u64, Duration),
    /// What a slow disk may add to any batch's latency.
    disk_delay: Duration,
    /// A moving average of the share of a full batch's latency that comes after its commit.
    applying_share: f64,
    /// A moving average of the time from any batch's commit until it has been applied.
    apply_time: Duration,
    round_trip: RecentMinimum,
    /// A moving average of how much longer than `round_trip` heartbeats take.
    lateness: Duration,
    /// The last round trip that was added to that average.
    last_round_trip: Duration,
    /// The peers that were in reach when `round_trip` was measured.
    reachable: ReplicaSet,
}

/// The time that a batch is expected to take from being sealed to being applied. The window holds
/// as many transfers as are applied in this time.
struct Span {
    round_trips: u32,
    /// How many writes of the superblock are allowed for. Their cost does not depend on the load.
    flushes: u32,
    /// How many times the heartbeats' lateness is allowed for. On machines that are short of processor
    /// time, every hand-over between threads waits, and a batch has many more of those than a heartbeat.
    /// A smaller window would not shorten these waits, and would only lower the throughput.
    late_round_trips: u32,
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
        let all = self.whole.size(tuning);
        let usual = all.min(tuning.usual_window_transfers);
        // Deliveries come in bursts, which overstate the rate the more the shorter the span is.
        let whole = self.unshortened(WHOLE);
        let enough_for = |span: Duration| {
            let transfers = all as f64 * span.div_duration_f64(whole);
            (usual - usual / 4).max(transfers as usize)
        };
        let at_disk = self.duration(DISK_BACKLOG);
        let are_disks_busy = self.unflushed >= enough_for(at_disk)
            && self.uncommitted >= enough_for(at_disk + self.round_trip.get());
        let holds_large_back = self.small > 0 && are_disks_busy;
        Limits {
            all,
            one_bank: if holds_large_back {
                0
            } else {
                self.one_bank.size(tuning)
            },
            small_reserve: usual.div_ceil(2),
        }
    }

    fn duration(&self, span: Span) -> Duration {
        let useful = LEAST_PROCESSING + self.apply_time * APPLY_TIMES + self.round_trip.get() * 2;
        let processing = span.processing.min(useful);
        self.unshortened(Span { processing, ..span })
    }

    /// A span's length with its whole allowance for processing.
    fn unshortened(&self, span: Span) -> Duration {
        self.round_trip.get() * span.round_trips
            + self.lateness * span.late_round_trips
            + self.flush_time * span.flushes
            + span.processing
    }

    /// Whether the path is between distant sites, and has been seen to carry so much that the longest gaps
    /// between batches could hold it back. Otherwise those gaps follow the disk, and keep bursts from
    /// queueing at it in front of small requests.
    pub fn outruns_timer(&self, tuning: &Tuning) -> bool {
        let is_distant = tuning.distant_batch_gap(self.round_trip()) > tuning.linger;
        let gaps = self.duration(WHOLE).div_duration_f64(tuning.busy_linger());
        let timed_transfers = gaps * MAX_BATCH_TRANSFERS as f64;
        is_distant && self.whole.size(tuning) as f64 > timed_transfers / 2.0
    }

    /// How far one bank's share may shrink to keep within its span.
    ///
    /// It usually keeps room for two requests of the largest size, so that one is processed while the
    /// other waits for links and disks. Where those are quick, the processors are the limit. A second
    /// such request then adds little throughput, and doubles the wait of any small request behind it.
    fn one_bank_floor(&self, tuning: &Tuning) -> usize {
        let is_mostly_processing = self.duration(ONE_BANK) < 2 * ONE_BANK.processing
            && self.applying_share > LITTLE_APPLYING;
        if is_mostly_processing && self.small > 0 {
            tuning.usual_window_transfers.min(MAX_BATCH_TRANSFERS)
        } else {
            tuning.usual_window_transfers
        }
    }

    /// Forgets the round trip if the peers in reach have changed, since the nearest majority may now
    /// be much further away.
    pub fn set_reachable(&mut self, reachable: ReplicaSet) {
        if std::mem::replace(&mut self.reachable, reachable) != reachable {
            self.round_trip = RecentMinimum::default();
        }
    }

    /// Records how many sealed transfers are not committed, and how many of those the primary has not flushed.
    pub fn set_backlog(&mut self, uncommitted: usize, unflushed: usize) {
        self.unflushed = unflushed;
        self.uncommitted = uncommitted;
    }

    /// Updates the time of a superblock's write, given the `count` and `total` time of all so far.
    pub fn on_flushes(&mut self, count: u64, total: Duration) {
        let (old_count, old_total) = std::mem::replace(&mut self.flushes, (count, total));
        if count > old_count {
            let latest = (total - old_total).div_f64((count - old_count) as f64);
            self.flush_time = (self.flush_time * (FLUSH_SMOOTHING - 1) + latest) / FLUSH_SMOOTHING;
        }
    }

    /// Records what a slow disk may add to any batch's latency.
    pub fn set_disk_delay(&mut self, delay: Duration) {
        self.disk_delay = delay;
    }

    /// Gives an unused window room for at least this many transfers.
    pub fn start_with(&mut self, transfers: usize) {
        self.whole = CongestionWindow::starting_at(transfers);
        self.one_bank = CongestionWindow::starting_at(transfers);
    }

    /// Shrinks the window to one transfer. It grows back only as batches are applied promptly.
    pub fn start_slowly(&mut self) {
        self.whole.collapse();
        self.one_bank.collapse();
    }

    /// The lowest recent round trip to a majority.
    pub fn round_trip(&self) -> Duration {
        self.round_trip.get()
    }

    /// How many transfers are sealed and not yet applied.
    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    /// Whether a request may be sealed now. `backlog` is how many transfers the request's bank has
    /// in the fair queue.
    pub fn has_room(&self, limits: Limits, request: &Request, backlog: usize) -> bool {
        match Size::of(request.load()) {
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
                    request.load() / 2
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
        self.in_flight += request.load();
        match Size::of(request.load()) {
            Size::Small => self.small += request.load(),
            Size::Large => *self.large.entry(Tenant::of(request)).or_default() += request.load(),
        }
    }

    /// Frees the room in the window that was reserved for a request.
    pub fn release(&mut self, request: &Request) {
        self.in_flight -= request.load();
        if Size::of(request.load()) == Size::Small {
            self.small -= request.load();
        } else if let Entry::Occupied(mut own) = self.large.entry(Tenant::of(request)) {
            *own.get_mut() -= request.load();
            if *own.get() == 0 {
                own.remove();
            }
        }
    }

    /// Notes that a batch has been sealed, with requests that have already reserved their room.
    pub fn on_sealed(&self, now: Instant, tuning: &Tuning, requests: &[Request]) -> Departure {
        let transfers: usize = requests.iter().map(Request::load).sum();
        self.whole.depart(now, tuning, self.in_flight - transfers)
    }

    /// Frees the room of a batch's requests, and adjusts the window by how long they took. Of that
    /// time, `applying_share` came after the commit.
    pub fn on_applied(
        &mut self,
        now: Instant,
        tuning: &Tuning,
        departure: Departure,
        requests: &[Request],
        applying_share: f64,
    ) {
        let before = self.in_flight;
        let floors = [
            (WHOLE, tuning.usual_window_transfers),
            (ONE_BANK, self.one_bank_floor(tuning)),
        ];
        requests.iter().for_each(|request| self.release(request));
        let transfers = before - self.in_flight;
        if transfers >= FULL_BATCH_TRANSFERS {
            self.applying_share += (applying_share - self.applying_share) / APPLYING_SMOOTHING;
        }
        let [whole, one_bank] = floors.map(|(span, floor)| Target {
            queueing: tuning.replication_queueing(),
            preferred: Some((self.duration(span), floor)),
            delay: self.disk_delay,
        });
        self.whole
            .on_delivered(now, tuning, departure, transfers, whole);
        self.one_bank
            .on_delivered(now, tuning, departure, transfers, one_bank);
    }

    /// Records how long after its commit a batch had been applied.
    pub fn on_apply_time(&mut self, took: Duration) {
        self.apply_time = (self.apply_time * (FLUSH_SMOOTHING - 1) + took) / FLUSH_SMOOTHING;
    }

    /// Records how long a majority took to answer the last timed heartbeat.
    pub fn on_round_trip(&mut self, now: Instant, round_trip: Duration) {
        self.round_trip.observe(now, round_trip);
        if std::mem::replace(&mut self.last_round_trip, round_trip) != round_trip {
            // A busy machine is slow to apply too. Lateness far beyond that is a queue on a link, which
            // a wider window would only lengthen.
            let most = MAX_LATENESS.min(2 * self.apply_time);
            let late = round_trip.saturating_sub(self.round_trip.get()).min(most);
            self.lateness = (self.lateness * (LATENESS_SMOOTHING - 1) + late) / LATENESS_SMOOTHING;
        }
    }
}

/// The lowest round trip of the current period, and of the last earlier period that had any samples.
#[derive(Default)]
struct RecentMinimum {
    began: Instant,
    current: Option<Duration>,
    previous: Option<Duration>,
}

impl RecentMinimum {
    fn observe(&mut self, now: Instant, sample: Duration) {
        if now - self.began >= ROUND_TRIP_MEMORY {
            self.began = now;
            self.previous = self.current.take();
        }
        self.current = Some(self.current.map_or(sample, |current| current.min(sample)));
    }

    fn get(&self) -> Duration {
        self.current
            .into_iter()
            .chain(self.previous)
            .min()
            .unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use mendlog_ledger::{
        AccountId, Caller, ClientId, Operation, Reference, RequestId, Transfer, TransferId,
        TransferKind,
    };

    use super::*;

    fn request_of(transfers: usize) -> Request {
        let id = RequestId {
            caller: Caller::Operator,
            client: ClientId(1),
            number: 1,
        };
        let transfer = Transfer {
            id: TransferId(1),
            kind: TransferKind::Immediate,
            debit: AccountId(1),
            credit: AccountId(2),
            amount: 1,
            linked: false,
            created_at: None,
            named_by_date: false,
            id_checked: false,
            terms: mendlog_ledger::Terms::NONE,
            loaded: false,
            reference: Reference::EMPTY,
        };
        Request::new(id, &vec![Operation::Transfer(transfer); transfers]).unwrap()
    }

    #[test]
    fn slow_processors_take_one_full_request_at_a_time_only_beside_payments_and_in_one_site() {
        let takes_a_second = |round_trip_ms, latency_ms, payments: usize, applying_share| {
            let tuning = Tuning::default();
            let mut window = ReplicationWindow::default();
            let mut now = Instant(0);
            window.on_round_trip(now, Duration::from_millis(round_trip_ms));
            let mut batch = vec![request_of(10_000)];
            batch.resize(1 + payments, request_of(1));
            for _ in 0..20 {
                batch.iter().for_each(|it| window.reserve(it));
                let departure = window.on_sealed(now, &tuning, &batch);
                now = now + Duration::from_millis(latency_ms);
                window.on_applied(now, &tuning, departure, &batch, applying_share);
            }
            window.reserve(&batch[0]);
            window.has_room(window.limits(&tuning), &batch[0], 0)
        };
        assert!(!takes_a_second(0, 25, 1, 0.3));
        assert!(takes_a_second(0, 25, 1, 0.05));
        assert!(takes_a_second(0, 25, 0, 0.3));
        assert!(takes_a_second(0, 6, 1, 0.3));
        assert!(takes_a_second(20, 70, 1, 0.3));
    }

    #[test]
    fn late_heartbeats_lengthen_the_whole_span_within_a_bound_and_never_one_banks() {
        let mut window = ReplicationWindow::default();
        let mut spans_after = |millis: u64| {
            for nth in 0..100 {
                window.on_apply_time(Duration::from_millis(8));
                window.on_round_trip(Instant(0), Duration::from_micros(millis * 1000 + nth % 2));
            }
            [WHOLE, ONE_BANK].map(|span| (window.duration(span).as_micros() + 500) / 1000)
        };
        assert_eq!(spans_after(20), [90, 50]);
        assert_eq!(spans_after(28), [170, 50]);
        assert_eq!(spans_after(2000), [210, 50]);
        assert_eq!(spans_after(20), [90, 50]);
    }

    #[test]
    fn large_requests_wait_for_busy_disks_but_not_for_the_primarys_alone() {
        let mut window = ReplicationWindow::default();
        window.on_round_trip(Instant(0), Duration::from_millis(20));
        window.start_with(90_000);
        window.reserve(&request_of(1));
        for (uncommitted, unflushed, waits) in [
            (33_000, 13_000, true),
            (25_000, 25_000, false),
            (60_000, 5_000, false),
        ] {
            window.set_backlog(uncommitted, unflushed);
            assert_eq!(window.limits(&Tuning::default()).one_bank == 0, waits);
        }
    }

    #[test]
    fn lateness_counts_only_up_to_twice_the_time_of_applying() {
        for (round_trip, applying, expected) in [(1, 1, [47, 12]), (20, 3, [150, 50])] {
            let mut window = ReplicationWindow::default();
            window.on_round_trip(Instant(0), Duration::from_millis(round_trip));
            for nth in 0..200 {
                window.on_apply_time(Duration::from_millis(applying));
                window.on_round_trip(Instant(0), Duration::from_millis(round_trip + 8 + nth % 2));
            }
            let spans = [WHOLE, ONE_BANK].map(|it| (window.duration(it).as_micros() + 500) / 1000);
            assert_eq!(spans, expected);
        }
    }

    #[test]
    fn late_heartbeats_do_not_lengthen_the_span_while_applying_is_prompt() {
        let mut window = ReplicationWindow::default();
        for millis in 20..100 {
            window.on_round_trip(Instant(0), Duration::from_millis(millis));
        }
        assert_eq!(window.duration(WHOLE), Duration::from_millis(90));
    }
}
