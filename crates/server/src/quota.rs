//! The memory quota: a bound on the bytes that each caller can make this replica hold.
//!
//! A bank has one [`MemoryQuota`] for all its connections, and the banks' quotas draw on one
//! [`MemoryPool`]. The operator has a separate pool, with a quota per connection, because without
//! TLS every client is the operator.
//!
//! Memory is charged in two ways. [`MemoryQuota::charge`] is called before memory is allocated, and
//! may refuse. [`MemoryQuota::overdraw`] is for bytes that exist already, such as an encoded response,
//! and never refuses. Instead, a bank that goes too far over its quota is disconnected. Each quota
//! shrinks as the pool fills, so that the pool's remaining memory goes to callers that hold little.
//! `docs/design/write-path.md#connection-limits-and-the-memory-quota` lists everything that is charged.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use crate::config::{
    FULL_QUOTA, MINIMUM_QUOTA, NEVER_RECLAIMED, OVERDRAFT_LIMIT, REDUCED_QUOTA, SMALL_RESERVATION,
};
use crate::metrics::CallerMetrics;

/// The memory that a group of callers shares.
pub struct MemoryPool {
    size: AtomicUsize,
    used: AtomicUsize,
}

/// One caller's share of a pool.
pub struct MemoryQuota {
    pool: Arc<MemoryPool>,
    used: AtomicUsize,
    /// The part of `used` that is request data which has arrived but has not been read.
    unread: AtomicUsize,
    /// How many charges to this quota have been refused for lack of room.
    refusals: AtomicUsize,
    /// See [`Self::has_large_answers`].
    has_large_answers: AtomicBool,
    metrics: Arc<CallerMetrics>,
}

/// Bytes charged to a quota. Dropping the reservation releases them.
pub struct Reservation {
    quota: Arc<MemoryQuota>,
    bytes: usize,
    is_unread: bool,
}

impl MemoryPool {
    /// An empty pool of `size` bytes.
    pub fn new(size: usize) -> Arc<Self> {
        Arc::new(Self {
            size: size.into(),
            used: 0.into(),
        })
    }

    /// A new quota, whose refusals are counted in `metrics`.
    pub fn quota(self: &Arc<Self>, metrics: Arc<CallerMetrics>) -> Arc<MemoryQuota> {
        Arc::new(MemoryQuota {
            pool: self.clone(),
            used: 0.into(),
            unread: 0.into(),
            refusals: 0.into(),
            has_large_answers: false.into(),
            metrics,
        })
    }

    /// The pool's size in bytes.
    pub fn size(&self) -> usize {
        self.size.load(Relaxed)
    }

    /// Makes the pool at least `size` bytes large.
    pub fn grow_to(&self, size: usize) {
        self.size.fetch_max(size, Relaxed);
    }

    /// The bytes that all the pool's quotas hold.
    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    /// Whether the pool is over three quarters full, not counting `being_freed` bytes. If so, some
    /// banks must be disconnected to free memory, so that other callers' quotas do not fall below
    /// [`REDUCED_QUOTA`].
    pub fn needs_reclaiming(&self, being_freed: usize) -> bool {
        self.used().saturating_sub(being_freed) > self.size() / 4 * 3
    }

    /// Each caller's quota, in bytes, when `used` bytes of the pool are in use.
    fn quota_at(&self, used: usize) -> usize {
        match used / (self.size() / 8) {
            0..5 => FULL_QUOTA,
            5..7 => REDUCED_QUOTA,
            7 => MINIMUM_QUOTA,
            _ => 0,
        }
    }
}

impl MemoryQuota {
    /// Reserves `bytes` if they fit. Otherwise counts and logs a refusal, and returns `None`.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Option<Reservation> {
        let mut charge = self.overdraw(0);
        charge.grow(bytes).then_some(charge)
    }

    /// Reserves `bytes` whether or not they fit, for memory that is already in use.
    pub fn overdraw(self: &Arc<Self>, bytes: usize) -> Reservation {
        let mut charge = Reservation {
            quota: self.clone(),
            bytes: 0,
            is_unread: false,
        };
        charge.set(bytes);
        charge
    }

    /// An empty reservation for request data that has arrived but has not been read.
    /// [`Self::has_room`] treats such data specially.
    pub fn unread(self: &Arc<Self>) -> Reservation {
        Reservation {
            quota: self.clone(),
            bytes: 0,
            is_unread: true,
        }
    }

    /// Whether a request of any size would probably fit. While this is false, a stream with
    /// requests in flight should wait for their replies instead of reading more.
    pub fn has_room(&self) -> bool {
        let used = self.used();
        let pool_used = self.pool.used();
        let quota = self.pool.quota_at(pool_used);
        // The first condition leaves out request data that has arrived but has not been read. Only
        // reading frees that memory, so a stream that waited for it would wait for ever. The last
        // condition makes streams wait before the pool is seven eighths full, since their requests
        // would then be refused.
        used.saturating_sub(self.unread.load(Relaxed)) < quota / 2
            && used + SMALL_RESERVATION < quota
            && pool_used < self.pool.size() / 16 * 13
    }

    /// Whether the caller is so far over its quota that it must be disconnected.
    pub fn is_overdrawn(&self) -> bool {
        let used = self.used();
        used > OVERDRAFT_LIMIT || used > NEVER_RECLAIMED && self.pool.used() > self.pool.size()
    }

    /// Whether an answer to this caller has [outgrown](Reservation::cover_answer) its reservation by more
    /// than [`SMALL_RESERVATION`].
    pub fn has_large_answers(&self) -> bool {
        self.has_large_answers.load(Relaxed)
    }

    /// How many charges have been refused so far.
    pub fn refusals(&self) -> usize {
        self.refusals.load(Relaxed)
    }

    /// The bytes that the caller holds.
    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    /// The metrics of the caller that owns this quota.
    pub fn metrics(&self) -> &CallerMetrics {
        &self.metrics
    }
}

impl Reservation {
    /// The number of bytes reserved.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The metrics of the caller that is charged.
    pub fn metrics(&self) -> &CallerMetrics {
        &self.quota.metrics
    }

    /// Adds `bytes` to the reservation if they fit. A reservation larger than [`SMALL_RESERVATION`]
    /// may fill only three quarters of the quota, which leaves room for small calls. If the bytes
    /// do not fit, this counts a refusal and returns false.
    pub fn grow(&mut self, bytes: usize) -> bool {
        let quota = &self.quota;
        let total = self.bytes + bytes;
        let usable = |limit: usize| {
            if total <= SMALL_RESERVATION {
                limit
            } else {
                limit / 4 * 3
            }
        };
        // Two threads may pass this check at the same time. The race is harmless: each thread
        // exceeds the quota by at most one charge.
        let used = quota.used() + bytes;
        if used > usable(quota.pool.quota_at(quota.pool.used() + bytes)) {
            quota.refusals.fetch_add(1, Relaxed);
            quota.metrics.refused(if used > usable(FULL_QUOTA) {
                "memory_quota"
            } else {
                "memory_pool"
            });
            return false;
        }
        self.set(total);
        true
    }

    /// Makes a call's reservation at least `bytes`, which is what its answer takes. Returns false if
    /// that does not fit, and the answer must be dropped.
    pub fn cover_answer(&mut self, bytes: usize) -> bool {
        let excess = bytes.saturating_sub(self.bytes);
        if excess > SMALL_RESERVATION {
            self.quota.has_large_answers.store(true, Relaxed);
        }
        excess == 0 || self.grow(excess)
    }

    /// Resizes the reservation whether or not the new size fits, like [`MemoryQuota::overdraw`].
    pub fn set(&mut self, bytes: usize) {
        if bytes != self.bytes {
            // When the reservation shrinks, the difference wraps around, so the additions below act
            // as subtractions.
            let difference = bytes.wrapping_sub(self.bytes);
            self.quota.used.fetch_add(difference, Relaxed);
            self.quota.pool.used.fetch_add(difference, Relaxed);
            if self.is_unread {
                self.quota.unread.fetch_add(difference, Relaxed);
            }
            self.bytes = bytes;
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
impl MemoryQuota {
    /// A quota with a pool of its own, for tests.
    pub fn alone() -> Arc<Self> {
        MemoryPool::new(crate::config::BANKS_POOL_BYTES).quota(Arc::default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::BANKS_POOL_BYTES;
    use crate::config::OPERATOR_POOL_BYTES;

    const HUGE: usize = 1 << 20;

    #[test]
    fn answers_that_outgrow_their_reservations_are_kept_only_within_the_quota() {
        let quota = MemoryQuota::alone();
        let mut calls = Vec::from_iter((0..1000).map(|_| quota.charge(1000).unwrap()));
        assert!(calls[0].cover_answer(2000) && !quota.has_large_answers());

        let kept = calls.iter_mut().map(|it| it.cover_answer(HUGE));
        assert_eq!(kept.filter(|&it| it).count(), 47);
        assert!(quota.has_large_answers() && quota.used() <= FULL_QUOTA);
    }

    fn exhaust(quota: &Arc<MemoryQuota>, bytes: usize) -> Vec<Reservation> {
        std::iter::from_fn(|| quota.charge(bytes)).collect()
    }

    #[test]
    fn huge_calls_exhaust_their_own_quota_first_and_never_deny_list_small_ones() {
        let pool = MemoryPool::new(OPERATOR_POOL_BYTES);
        let greedy = pool.quota(Arc::default());
        let caller = || pool.quota(Arc::default());
        let mut charges = exhaust(&greedy, HUGE);
        assert_eq!(greedy.metrics().refusals(), [("memory_quota", 1)]);
        assert!(greedy.charge(SMALL_RESERVATION).is_some());
        assert!(caller().charge(HUGE).is_some());

        charges.extend((0..100).flat_map(|_| exhaust(&caller(), HUGE)));
        let late = caller();
        assert!(late.charge(HUGE).is_none());
        assert!(late.charge(SMALL_RESERVATION).is_some());
        assert_eq!(late.metrics().refusals(), [("memory_pool", 1)]);

        drop(charges);
        assert_eq!(pool.used(), 0);
    }

    #[test]
    fn thousands_of_streams_that_wait_for_room_are_never_refused() {
        const REQUEST: usize = 700;
        let pool = MemoryPool::new(OPERATOR_POOL_BYTES);
        let backlog = |quota: Arc<MemoryQuota>| {
            let mut in_flight = vec![quota.charge(REQUEST).unwrap()];
            while in_flight.len() < 1000 && quota.has_room() {
                in_flight.push(quota.charge(REQUEST).unwrap());
            }
            in_flight
        };

        let held: Vec<_> = (0..2700)
            .map(|_| backlog(pool.quota(Arc::default())))
            .collect();
        assert!(held.iter().map(Vec::len).sum::<usize>() > 300_000);
    }

    #[test]
    fn full_windows_do_not_keep_a_bank_from_reading_them() {
        let quota = MemoryQuota::alone();
        let mut windows = quota.unread();
        windows.set(FULL_QUOTA / 4 * 3);
        assert!(quota.has_room());

        drop(windows);
        let _requests = quota.charge(FULL_QUOTA / 2).unwrap();
        assert!(!quota.has_room());
    }

    #[test]
    fn a_dozen_banks_that_take_all_they_can_leave_room_for_the_largest_request() {
        let pool = MemoryPool::new(BANKS_POOL_BYTES);
        let _held: Vec<_> = (0..12)
            .flat_map(|_| exhaust(&pool.quota(Arc::default()), SMALL_RESERVATION))
            .collect();

        assert!(pool.quota(Arc::default()).charge(8 << 20).is_some());
    }
}
