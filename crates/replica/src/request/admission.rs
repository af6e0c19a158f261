//! Admission control: decides which of the writes at this replica may be forwarded to the primary
//! now.
//!
//! Under normal load every write is admitted at once. Under overload the excess writes wait here,
//! in a queue for each bank, where they cost the primary nothing. If they were all forwarded, they
//! would queue on the links in front of acks and heartbeats, and small banks would wait behind
//! them.
//!
//! There are two independent [`Pool`]s, one for small requests and one for large ones (see
//! [`Size`]), so that bulk files cannot use up the room for single payments. In each pool, every
//! sender has a [`Flow`], which holds its queue and counts its transfers in flight. A sender is
//! identified by a [`Tenant`], which is a bank or one of the operator's clients. Comments here say
//! "bank" for either.
//!
//! Each pool's *limit* on transfers in flight is a [`CongestionWindow`], so it follows the rate at
//! which the primary answers. Banks share the limit by a dynamic threshold (Choudhury and Hahne,
//! 1998): a bank may send more as long as its transfers in flight are fewer than a multiple of the
//! unused part of the limit. So banks with backlogs get equal parts, and some room is always left
//! for a bank without one. Every busy bank then has requests in the primary's [fair
//! queue](super::fair_queue), which divides the throughput fairly whichever replicas the banks use.
//!
//! The limit falls when answers slow down, and can then be below what is already in flight. So the
//! small writes of a *light* bank, one with very little in flight, may go somewhat beyond the
//! limit.
//!
//! A request is refused only when it has waited in a queue for `Tuning::max_queue_delay`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use mendlog_base::Instant;
use mendlog_ledger::Request;
use mendlog_replica_api::message::CallId;

use super::congestion::{CongestionWindow, Departure, Target};
use super::fair_queue::{PeakDelay, Size, Tenant};
use crate::{QueueStatus, Tuning};

/// A bank's transfers in flight may be up to this many times the unused part of the admission
/// limit. With a multiple of 4, a single busy bank uses four fifths of the limit, and one fifth
/// stays free for other banks.
const FREE_ROOM_MULTIPLE: usize = 4;

/// A bank counts as *light* while it has fewer than `limit / LIGHT_BANK_DIVISOR` transfers in
/// flight, where `limit` is the admission limit. A light bank's small writes are admitted even
/// slightly beyond the limit. The threshold can be low because a bank without a backlog goes first
/// at the primary, and so has little in flight.
const LIGHT_BANK_DIVISOR: usize = 16;

/// Light banks may together exceed the admission limit by up to `limit / HEADROOM_DIVISOR`
/// transfers.
const HEADROOM_DIVISOR: usize = 2;

/// After a change of primary, the limit is sized for the banks that were here before. One whose backlog alone is
/// this many times the limit has moved here from a lost site, and would wait several round trips for room.
const MOVED_BACKLOG: usize = 2;

/// The limit is then raised to this many times the new primary's first burst.
const FIRST_BURSTS: usize = 3;

/// The writes that are in flight to one view's primary, and those that wait for room.
#[derive(Default)]
pub(super) struct Admission {
    small: Pool,
    large: Pool,
}

/// The queued writes that [`Admission::release`] has admitted or rejected.
#[derive(Default)]
pub(super) struct Released {
    /// The writes that are now in flight. Each must be forwarded, and eventually
    /// [finished](Admission::finish).
    pub admitted: Vec<Admitted>,
    /// The writes that have waited too long, and must be rejected.
    pub shed: Vec<CallId>,
}

/// One write's share of the admission limit.
#[derive(Clone, Copy)]
pub(super) struct Admitted {
    pub call: CallId,
    tenant: Tenant,
    transfers: usize,
    /// Set when the write leaves its queue.
    departure: Departure,
}

/// The admission state for the requests of one [`Size`].
#[derive(Default)]
struct Pool {
    /// The banks that have anything in flight or waiting.
    flows: BTreeMap<Tenant, Flow>,
    /// The banks that have anything waiting.
    backlogged: Vec<Tenant>,
    in_flight: usize,
    waiting: usize,
    window: CongestionWindow,
    /// The limit to allow if a large bank moves here, and until when.
    for_moved_banks: Option<(usize, Instant)>,
    /// What a slow disk may add to any write's latency.
    disk_delay: Duration,
    /// Whether room has been freed since the queues were last checked.
    has_freed: bool,
    /// A lower bound on the arrival time of every waiting request.
    oldest: Instant,
    delay: PeakDelay,
}

/// One bank's state in one pool: how many transfers it has in flight, and its queued writes with
/// their arrival times.
#[derive(Default)]
struct Flow {
    in_flight: usize,
    waiting: VecDeque<(Admitted, Instant)>,
    /// How many transfers those writes have.
    backlog: usize,
}

impl Admission {
    /// Forgets every write, and lowers the limits for a new primary, which may seal `first_burst`
    /// transfers at once.
    pub fn restart(&mut self, now: Instant, tuning: &Tuning, first_burst: usize) {
        for pool in [&mut self.small, &mut self.large] {
            *pool = Pool {
                window: pool.window.for_new_path(tuning),
                for_moved_banks: Some((FIRST_BURSTS * first_burst, now + tuning.new_view_period())),
                ..Pool::default()
            };
        }
    }

    /// Records what a slow disk may add to any write's latency.
    pub fn set_disk_delay(&mut self, delay: Duration) {
        self.small.disk_delay = delay;
        self.large.disk_delay = delay;
    }

    /// Admits a write and returns its share of the limit, if its bank has room and no backlog.
    /// Otherwise queues the write and returns `None`.
    pub fn offer(
        &mut self,
        now: Instant,
        tuning: &Tuning,
        call: CallId,
        request: &Request,
    ) -> Option<Admitted> {
        let write = Admitted {
            call,
            tenant: Tenant::of(request),
            transfers: request.load(),
            departure: Departure::default(),
        };
        self.pool(write).offer(now, tuning, write)
    }

    /// Releases the share of the admission limit held by a write that is no longer in flight. If
    /// the primary `served` the write, the time that it took adjusts the limit.
    pub fn finish(&mut self, now: Instant, tuning: &Tuning, write: Admitted, served: bool) {
        self.pool(write).finish(now, tuning, write, served);
    }

    /// Admits the waiting writes that now have room, and sheds those that are overdue.
    pub fn release(&mut self, now: Instant, tuning: &Tuning) -> Released {
        let mut released = Released::default();
        self.small.release(now, tuning, &mut released);
        self.large.release(now, tuning, &mut released);
        released
    }

    /// The earliest time at which a waiting write may have to be rejected, or `None` if none is
    /// waiting.
    pub fn shed_at(&self, tuning: &Tuning) -> Option<Instant> {
        [&self.small, &self.large]
            .into_iter()
            .filter_map(|pool| pool.shed_at(tuning))
            .min()
    }

    /// The depth and recent delay of all the banks' queues, for metrics.
    pub fn status(&self, now: Instant) -> QueueStatus {
        QueueStatus {
            items: (self.small.waiting + self.large.waiting) as u64,
            delay: self.small.delay.get(now).max(self.large.delay.get(now)),
        }
    }

    /// How long a small write takes when it meets no queue.
    pub fn unloaded_latency(&self) -> Duration {
        self.small.window.unloaded_latency()
    }

    /// The sum of the two pools' limits on transfers in flight. Light banks may go somewhat beyond
    /// it.
    pub fn limit(&self, tuning: &Tuning) -> usize {
        self.small.window.size(tuning) + self.large.window.size(tuning)
    }

    fn pool(&mut self, write: Admitted) -> &mut Pool {
        match Size::of(write.transfers) {
            Size::Small => &mut self.small,
            Size::Large => &mut self.large,
        }
    }
}

impl Pool {
    fn offer(&mut self, now: Instant, tuning: &Tuning, write: Admitted) -> Option<Admitted> {
        let limit = self.window.size(tuning);
        let flow = self.flows.entry(write.tenant).or_default();
        if flow.waiting.is_empty() && flow.has_room(write, self.in_flight, limit) {
            flow.in_flight += write.transfers;
            let departure = self.window.depart(now, tuning, self.in_flight);
            self.in_flight += write.transfers;
            return Some(Admitted { departure, ..write });
        }
        if self.backlogged.is_empty() {
            self.oldest = now;
        }
        if flow.waiting.is_empty() {
            self.backlogged.push(write.tenant);
        }
        flow.waiting.push_back((write, now));
        flow.backlog += write.transfers;
        self.waiting += write.transfers;
        if flow.backlog > MOVED_BACKLOG * limit
            && let Some((wider, until)) = self.for_moved_banks.take()
            && now < until
        {
            self.window.widen(tuning, wider);
            self.has_freed = true;
        }
        None
    }

    fn finish(&mut self, now: Instant, tuning: &Tuning, write: Admitted, served: bool) {
        let flow = self
            .flows
            .get_mut(&write.tenant)
            .expect("a bank with a write in flight has a flow");
        flow.in_flight -= write.transfers;
        if flow.is_idle() {
            self.flows.remove(&write.tenant);
        }
        self.in_flight -= write.transfers;
        self.has_freed = true;
        if served {
            self.window.on_delivered(
                now,
                tuning,
                write.departure,
                write.transfers,
                target(tuning, self.disk_delay),
            );
        }
    }

    fn shed_at(&self, tuning: &Tuning) -> Option<Instant> {
        (!self.backlogged.is_empty()).then(|| self.oldest + tuning.max_queue_delay)
    }

    /// Admits the waiting writes that now have room, and rejects those that have waited too long.
    fn release(&mut self, now: Instant, tuning: &Tuning, released: &mut Released) {
        let has_freed = std::mem::take(&mut self.has_freed);
        if self.shed_at(tuning).is_none_or(|at| now < at && !has_freed) {
            return;
        }
        let limit = self.window.size(tuning);
        let mut backlogged = std::mem::take(&mut self.backlogged);
        // Serve first the banks with the fewest transfers in flight. Break ties in favour of the
        // bank whose next write has waited longest.
        backlogged.sort_by_cached_key(|tenant| {
            let flow = &self.flows[tenant];
            (flow.in_flight, flow.waiting[0].1)
        });
        self.oldest = now;
        for tenant in backlogged {
            let flow = self
                .flows
                .get_mut(&tenant)
                .expect("a bank with a backlog has a flow");
            while let Some(&(write, since)) = flow.waiting.front() {
                if now - since >= tuning.max_queue_delay {
                    released.shed.push(write.call);
                } else if flow.has_room(write, self.in_flight, limit) {
                    flow.in_flight += write.transfers;
                    let departure = self.window.depart(now, tuning, self.in_flight);
                    self.in_flight += write.transfers;
                    released.admitted.push(Admitted { departure, ..write });
                } else {
                    self.oldest = self.oldest.min(since);
                    self.backlogged.push(tenant);
                    break;
                }
                flow.waiting.pop_front();
                flow.backlog -= write.transfers;
                self.waiting -= write.transfers;
                self.delay.observe(now, now - since);
            }
            if flow.is_idle() {
                self.flows.remove(&tenant);
            }
        }
    }
}

impl Flow {
    /// Whether a write may be admitted, when all banks together have `total` transfers in flight.
    fn has_room(&self, write: Admitted, total: usize, limit: usize) -> bool {
        let free = limit.saturating_sub(total);
        let headroom = (limit + limit / HEADROOM_DIVISOR).saturating_sub(total);
        let is_light = self.in_flight < headroom.min(limit / LIGHT_BANK_DIVISOR);
        self.in_flight < free * FREE_ROOM_MULTIPLE
            || is_light && Size::of(write.transfers) == Size::Small
    }

    fn is_idle(&self) -> bool {
        self.in_flight == 0 && self.waiting.is_empty()
    }
}

fn target(tuning: &Tuning, delay: Duration) -> Target {
    Target {
        queueing: tuning.admission_queueing(),
        preferred: None,
        delay,
    }
}

#[cfg(test)]
mod tests {
    use mendlog_ledger::{BankId, Caller};

    use super::*;

    /// Offers small writes of one bank until one has to wait, and returns those that were admitted.
    fn fill(pool: &mut Pool, now: Instant, bank: u32) -> Vec<Admitted> {
        let write = Admitted {
            call: CallId(0),
            tenant: Tenant::of_reader(Caller::Bank(BankId(bank))),
            transfers: 10,
            departure: Departure::default(),
        };
        std::iter::from_fn(|| pool.offer(now, &Tuning::default(), write)).collect()
    }

    #[test]
    fn a_light_bank_is_admitted_although_the_limit_has_fallen_below_what_is_in_flight() {
        let (mut pool, tuning) = (Pool::default(), Tuning::default());
        let limit = pool.window.size(&tuning);
        let write = fill(&mut pool, Instant(0), 1)[0];
        pool.window.on_delivered(
            Instant(0),
            &tuning,
            write.departure,
            limit / 5,
            target(&tuning, Duration::ZERO),
        );
        pool.has_freed = true;
        pool.release(Instant(0), &tuning, &mut Released::default());
        fill(&mut pool, Instant(0), 1);

        pool.window = CongestionWindow::default();
        assert!(pool.in_flight > limit);
        assert!(!fill(&mut pool, Instant(0), 2).is_empty());
    }

    #[test]
    fn any_number_of_light_banks_stay_within_the_headroom() {
        let mut pool = Pool::default();
        for bank in 1..=900 {
            fill(&mut pool, Instant(0), bank);
        }
        assert!(pool.in_flight <= pool.window.size(&Tuning::default()) * 3 / 2);
    }
}
