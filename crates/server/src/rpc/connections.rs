//! Connection limits: how many connections and open calls each bank may have, and how fast it may
//! connect and send HTTP/2 control frames.
//!
//! [`Connections`] registers every authenticated connection, and keeps what a bank's connections
//! share: its [`MemoryQuota`] and its [`BankLimits`]. That state outlives the connections, so a
//! bank cannot reset it by reconnecting. The operator is trusted, and is subject only to the
//! replica's total number of connections. Every other holder is limited as if it were a bank of its own.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use connectrpc::ConnectError;
use hyper::Request;
use hyper::header::{HeaderName, HeaderValue};
use mendlog_base::TokenBucket;
use mendlog_ledger::Holder;
use mendlog_replica::{Overload, Rejection};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{CallerContext, encode};
use crate::config::{
    BANK_CONNECTION_RATE, BANK_CONTROL_FRAME_RATE, BANKS_POOL_BYTES, MAX_BANK_CALLS,
    MAX_BANK_CONNECTIONS, MAX_CONNECTIONS, MAX_HEADER_BYTES, NEVER_RECLAIMED, OPERATOR_POOL_BYTES,
    OWN_DESCRIPTORS, POOL_BYTES_PER_BANK, POOL_MEMORY_DIVISOR, RECLAIM_PERIOD, RECONNECT_DELAY,
    REFUSED_CALL_FRAMES, REFUSED_HEADER_BYTES, USUAL_CONNECTIONS,
};
use crate::metrics::CallerMetrics;
use crate::quota::{MemoryPool, MemoryQuota, Reservation};

/// The memory that a connection's TLS and HTTP buffers typically use. Each of a bank's first
/// [`USUAL_CONNECTIONS`] connections is charged this much.
const USUAL_CONNECTION_BYTES: usize = 64 << 10;
/// The most memory that a connection's TLS and HTTP buffers can use. Each of a bank's connections
/// beyond the first [`USUAL_CONNECTIONS`] is charged this much.
const FULL_CONNECTION_BYTES: usize = 192 << 10;

/// The fixed memory charge for a bank's call. It covers the call's task, its state in the
/// libraries, and the first [`crate::config::FREE_BYTES`] of its body.
const CALL_BYTES: usize = 12 << 10;

/// The memory that decoded headers use, as a multiple of their size by HTTP/2's rule (name, value
/// and 32 bytes each).
const HEADER_COST: usize = 6;

/// What a caller is told when its connection is refused.
const TOO_FAST: &str =
    "this bank is connecting too often, or has just been disconnected for holding too much memory";
const NO_MEMORY: &str = "this replica has no memory for another connection of this bank; use one that is open, or another replica";
const NO_ROOM: &str =
    "this replica has no room for another connection; use one that is open, or another replica";

/// The registry of authenticated client connections.
pub struct Connections {
    capacity: usize,
    /// The most that the banks' pool may grow to.
    largest_pool: usize,
    banks_pool: Arc<MemoryPool>,
    operator_pool: Arc<MemoryPool>,
    register: Mutex<Registry>,
}

#[derive(Default)]
struct Registry {
    callers: HashMap<Holder, CallerConnections>,
    count: usize,
    next_id: u64,
}

/// One caller's connections, and the state that they share.
struct CallerConnections {
    metrics: Arc<CallerMetrics>,
    /// A bank's memory quota. This field is unused for the operator, who has a separate quota for
    /// each connection.
    quota: Arc<MemoryQuota>,
    limits: Arc<BankLimits>,
    /// The open connections, oldest first. Each is represented by a channel's sender, and dropping
    /// the sender closes the connection.
    open: BTreeMap<u64, oneshot::Sender<()>>,
}

/// The call count and rate limits that all of a bank's connections share.
#[derive(Default)]
pub struct BankLimits {
    open_calls: AtomicUsize,
    handshakes: Mutex<TokenBucket<Instant>>,
    control_frames: Mutex<TokenBucket<Instant>>,
}

/// A connection's entry in the registry. Dropping it removes the entry.
pub(super) struct ConnectionSlot {
    connections: Arc<Connections>,
    id: u64,
    evicted: oneshot::Receiver<()>,
    _buffers: Option<Reservation>,
    /// The caller on this connection, and its limits.
    pub caller_context: CallerContext,
}

/// The resources that one caller is using, for the metrics.
pub struct Usage {
    /// The value of the `bank` label.
    pub label: String,
    /// The caller's open connections.
    pub connections: usize,
    /// The caller's open calls. A stream is one call.
    pub open_calls: usize,
    /// Bytes charged to the caller's memory quota.
    pub memory: usize,
}

impl Connections {
    /// An empty registry for a process that may have `open_files` descriptors and `memory_bytes` of
    /// memory. Clients get the descriptors that the replica cannot need, and at least a third.
    pub fn within(open_files: u64, memory_bytes: u64) -> Arc<Self> {
        let spare = open_files
            .saturating_sub(OWN_DESCRIPTORS)
            .max(open_files / 3);
        Arc::new(Self {
            capacity: MAX_CONNECTIONS.min(spare) as usize,
            largest_pool: (memory_bytes / POOL_MEMORY_DIVISOR) as usize,
            banks_pool: MemoryPool::new(BANKS_POOL_BYTES),
            operator_pool: MemoryPool::new(OPERATOR_POOL_BYTES),
            register: Mutex::default(),
        })
    }

    /// The number of open connections.
    pub fn count(&self) -> usize {
        self.register.lock().count
    }

    /// The size in bytes of the memory pool that the banks share.
    pub fn banks_pool_bytes(&self) -> usize {
        self.banks_pool.size()
    }

    /// The current usage of every caller that has ever connected.
    pub fn usage(&self) -> Vec<Usage> {
        let usage = |(caller, it): (&Holder, &CallerConnections)| Usage {
            label: it.metrics.label.clone(),
            connections: it.open.len(),
            open_calls: it.limits.open_calls.load(Relaxed),
            memory: if caller.is_operator() {
                self.operator_pool.used()
            } else {
                it.quota.used()
            },
        };
        self.register.lock().callers.iter().map(usage).collect()
    }

    /// How full the replica may be for a caller that has `open` connections to get another. The last
    /// quarter is for banks that have none, and the end of that for the operator. So callers that hold
    /// many cannot lock the others out.
    fn limit(&self, caller: Holder, open: usize) -> usize {
        match (caller, open) {
            (Holder::Operator(_), _) => self.capacity,
            (_, 0) => self.capacity - self.capacity.div_ceil(64),
            _ => self.capacity - self.capacity / 4,
        }
    }

    /// Admits a connection, or counts its refusal and returns what to tell the caller.
    ///
    /// No caller's connection is closed to make room for another's. At a bank's own limit, its oldest
    /// is closed, because a crashed machine leaves connections behind that still look open.
    pub(super) fn register(
        self: &Arc<Self>,
        caller: Holder,
        metrics: Arc<CallerMetrics>,
        now: Instant,
    ) -> Result<ConnectionSlot, &'static str> {
        let mut register = self.register.lock();
        let wanted_pool = register.callers.len() * POOL_BYTES_PER_BANK;
        self.banks_pool.grow_to(wanted_pool.min(self.largest_pool));
        let count = register.count;
        let own = register
            .callers
            .entry(caller)
            .or_insert_with(|| CallerConnections {
                metrics: metrics.clone(),
                quota: self.banks_pool.quota(metrics.clone()),
                limits: Arc::default(),
                open: BTreeMap::new(),
            });
        metrics.handshakes.fetch_add(1, Relaxed);
        let bytes = if own.open.len() < USUAL_CONNECTIONS {
            USUAL_CONNECTION_BYTES
        } else {
            FULL_CONNECTION_BYTES
        };
        let is_limited = !caller.is_operator();
        if is_limited
            && !own
                .limits
                .handshakes
                .lock()
                .try_take(now, BANK_CONNECTION_RATE)
        {
            metrics.refused("handshake_rate");
            return Err(TOO_FAST);
        }
        let replaces_oldest = is_limited && own.open.len() >= MAX_BANK_CONNECTIONS;
        if !replaces_oldest && count >= self.limit(caller, own.open.len()) {
            metrics.refused("replica_connections");
            return Err(NO_ROOM);
        }
        let (quota, buffers) = if is_limited {
            (
                own.quota.clone(),
                Some(own.quota.charge(bytes).ok_or(NO_MEMORY)?),
            )
        } else {
            (self.operator_pool.quota(metrics), None)
        };
        let caller_context = CallerContext {
            holder: caller,
            caller: caller.caller(),
            quota,
            limits: own.limits.clone(),
            certificate: None,
            accepted_at: None,
            may_be_outdated: false,
        };

        if replaces_oldest {
            register.close_oldest(caller, "bank_connections");
        }

        let id = register.next_id;
        let (keep_open, evicted) = oneshot::channel();
        register.next_id += 1;
        register.count += 1;
        register
            .callers
            .get_mut(&caller)
            .expect("it was entered above")
            .open
            .insert(id, keep_open);
        Ok(ConnectionSlot {
            connections: self.clone(),
            id,
            evicted,
            _buffers: buffers,
            caller_context,
        })
    }

    /// Closes all of a caller's connections, and counts a refusal for `reason`. A bank may not
    /// connect again for [`RECONNECT_DELAY`].
    pub(super) fn disconnect(&self, caller: Holder, reason: &'static str) {
        self.register.lock().close_all(caller, reason);
    }

    /// Checks the banks' memory pool periodically, and reclaims memory when it is nearly full.
    /// Never returns.
    pub async fn keep_reclaiming(self: Arc<Self>) {
        loop {
            tokio::time::sleep(RECLAIM_PERIOD).await;
            self.reclaim();
        }
    }

    /// While the banks' memory pool is nearly full, disconnects the bank that holds the most
    /// memory.
    ///
    /// Refusing new charges is not enough, because banks that took their memory early could keep it
    /// for ever.
    fn reclaim(&self) {
        if !self.banks_pool.needs_reclaiming(0) {
            return;
        }
        let mut register = self.register.lock();
        let mut holders: Vec<_> = register
            .callers
            .iter()
            .map(|(&bank, it)| (it.quota.used(), bank))
            .collect();
        holders.sort_by_key(|&(held, _)| std::cmp::Reverse(held));
        let mut being_freed = 0;
        for (held, bank) in holders {
            if held <= NEVER_RECLAIMED || !self.banks_pool.needs_reclaiming(being_freed) {
                break;
            }
            being_freed += held;
            register.close_all(bank, "memory_reclaimed");
        }
    }
}

impl Registry {
    fn close_all(&mut self, caller: Holder, reason: &'static str) {
        if let Some(own) = self
            .callers
            .get_mut(&caller)
            .filter(|own| !own.open.is_empty())
        {
            own.metrics.refused(reason);
            own.limits.handshakes.lock().empty_for(
                Instant::now(),
                BANK_CONNECTION_RATE,
                RECONNECT_DELAY,
            );
            self.count -= std::mem::take(&mut own.open).len();
        }
    }

    fn close_oldest(&mut self, caller: Holder, reason: &'static str) {
        if let Some(own) = self.callers.get_mut(&caller)
            && own.open.pop_first().is_some()
        {
            own.metrics.refused(reason);
            self.count -= 1;
        }
    }
}

impl ConnectionSlot {
    /// Completes when the registry wants this connection closed.
    pub async fn evicted(&mut self) {
        (&mut self.evicted).await.ok();
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        let mut register = self.connections.register.lock();
        if register
            .callers
            .get_mut(&self.caller_context.holder)
            .and_then(|own| own.open.remove(&self.id))
            .is_some()
        {
            register.count -= 1;
        }
    }
}

impl BankLimits {
    /// Charges `frames` to the bank's rate limit on control frames. Surplus header fields and
    /// refused calls are charged to the same limit. If the bank is over its rate, returns the time
    /// until which reading must pause.
    pub fn spend_control_frames(&self, frames: u32, now: Instant) -> Option<Instant> {
        let mut bucket = self.control_frames.lock();
        bucket.refill(now, BANK_CONTROL_FRAME_RATE);
        bucket.take(frames.into());
        bucket
            .time_in_debt(BANK_CONTROL_FRAME_RATE)
            .map(|debt| now + debt)
    }
}

/// A guard that counts one call among its caller's open calls, and holds the call's fixed memory
/// charge.
pub(super) struct OpenCall {
    limits: Arc<BankLimits>,
    charge: Reservation,
    /// What a refusal of this call costs, in control frames. It is 0 once that has been charged.
    refusal_frames: u32,
}

impl OpenCall {
    /// Counts a new call. A bank's call is also charged to its quota, and may be refused. A refused
    /// call stays counted until the refusal has been sent.
    pub fn begin<B>(
        caller_context: &CallerContext,
        request: &Request<B>,
    ) -> (Self, Result<(), ConnectError>) {
        let others = caller_context.limits.open_calls.fetch_add(1, Relaxed);
        let mut call = Self {
            limits: caller_context.limits.clone(),
            charge: caller_context.quota.overdraw(0),
            refusal_frames: 0,
        };
        if !caller_context.is_limited() {
            return (call, Ok(()));
        }
        let field_size =
            |(name, value): (&HeaderName, &HeaderValue)| name.as_str().len() + value.len() + 32;
        let path_bytes = request
            .uri()
            .path_and_query()
            .map_or(0, |path| path.as_str().len());
        let header_bytes = path_bytes + request.headers().iter().map(field_size).sum::<usize>();
        call.refusal_frames = REFUSED_CALL_FRAMES + (header_bytes / REFUSED_HEADER_BYTES) as u32;
        let bytes = CALL_BYTES + HEADER_COST * header_bytes;
        let refusal = if header_bytes > MAX_HEADER_BYTES {
            call.charge.metrics().refused("headers_too_large");
            ConnectError::resource_exhausted(format!(
                "a call's headers may have {MAX_HEADER_BYTES} bytes"
            ))
        } else if others >= MAX_BANK_CALLS {
            call.charge.metrics().refused("open_calls");
            ConnectError::resource_exhausted(format!(
                "a bank may have {MAX_BANK_CALLS} calls open at one replica; send the same request again later"
            ))
        } else if call.charge.grow(bytes) {
            return (call, Ok(()));
        } else {
            encode::refusal(Rejection::Overloaded(Overload::Memory))
        };
        call.charge.set(bytes);
        call.count_as_refused();
        (call, Err(refusal))
    }

    /// Charges the call to its caller's rate of control frames, once. A refusal waits for nothing,
    /// so a bank could otherwise keep a thread busy with calls that are all refused.
    pub fn count_as_refused(&mut self) {
        if let frames @ 1.. = std::mem::take(&mut self.refusal_frames) {
            self.limits.spend_control_frames(frames, Instant::now());
        }
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.limits.open_calls.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use mendlog_ledger::BankId;

    use super::*;

    const GREEDY: Holder = Holder::Bank(BankId(1));
    const MODEST: Holder = Holder::Bank(BankId(2));

    fn connect(connections: &Arc<Connections>, caller: Holder) -> Option<ConnectionSlot> {
        connections
            .register(caller, Arc::default(), Instant::now())
            .ok()
    }

    fn is_open(slot: &mut ConnectionSlot) -> bool {
        slot.evicted().now_or_never().is_none()
    }

    #[test]
    fn a_caller_that_fills_the_replica_crowds_out_only_itself() {
        let connections = Connections::within(30, 0);
        let mut early = connect(&connections, MODEST).unwrap();
        let mut flood: Vec<_> = (0..100)
            .filter_map(|_| connect(&connections, GREEDY))
            .collect();
        let mut late = connect(&connections, Holder::Bank(BankId(3))).unwrap();
        let refused = connections.register(Holder::Bank(BankId(4)), Arc::default(), Instant::now());
        let operator = connect(&connections, Holder::OPERATOR).unwrap();

        assert_eq!(refused.err(), Some(NO_ROOM));
        assert_eq!((flood.len(), connections.count()), (7, 10));
        assert!(flood.iter_mut().chain([&mut early, &mut late]).all(is_open));
        drop((flood, early, late, operator));
        assert_eq!(connections.count(), 0);
    }

    #[test]
    fn nine_thousand_banks_fit_with_three_connections_each_if_the_machine_has_the_memory() {
        for (gib, do_all_fit) in [(64, true), (4, false)] {
            let connections = Connections::within(u64::MAX, gib << 30);
            let banks = (1..=9000).flat_map(|bank| [Holder::Bank(BankId(bank)); 3]);
            let mut slots: Vec<_> = banks
                .filter_map(|bank| connect(&connections, bank))
                .collect();
            connections.reclaim();

            assert!(slots.iter_mut().all(is_open));
            assert_eq!(slots.len() == 27_000, do_all_fit);
            assert_eq!(
                slots[0].caller_context.quota.charge(40 << 20).is_some(),
                do_all_fit
            );
        }
    }

    #[test]
    fn a_refused_call_is_charged_once_and_by_the_size_of_its_headers() {
        let bank = CallerContext::alone(GREEDY.caller());
        // The allowance does not refill before this time, however slowly the test runs.
        let later = Instant::now() + Duration::from_secs(3600);
        let path = "/".repeat(10 * REFUSED_HEADER_BYTES);
        let request = Request::post(path).body(()).unwrap();
        let mut calls = 0;
        while calls < 5000 && bank.limits.spend_control_frames(0, later).is_none() {
            let (mut call, _) = OpenCall::begin(&bank, &request);
            call.count_as_refused();
            call.count_as_refused();
            calls += 1;
        }
        let frames = u64::from(REFUSED_CALL_FRAMES) + 10;
        assert_eq!(calls, BANK_CONTROL_FRAME_RATE.burst / frames + 1);
    }

    #[test]
    fn a_bank_is_limited_in_connections_and_handshakes_and_the_operator_is_not() {
        let connections = Connections::within(u64::MAX, 0);
        let now = Instant::now();
        let flood = |caller, now| {
            let mut slots: Vec<_> = (0..5000)
                .filter_map(|_| connections.register(caller, Arc::default(), now).ok())
                .collect();
            let admitted = slots.len();
            slots.retain_mut(is_open);
            (admitted, slots.len())
        };

        assert_eq!(flood(GREEDY, now), (256, 64));
        assert_eq!(flood(GREEDY, now + Duration::from_secs(1)), (50, 50));
        assert_eq!(flood(Holder::OPERATOR, now), (5000, 5000));
    }

    #[test]
    fn a_connection_that_is_over_the_rate_is_counted_against_its_bank() {
        let connections = Connections::within(u64::MAX, 0);
        let metrics = Arc::<CallerMetrics>::default();
        let now = Instant::now();
        for _ in 0..300 {
            connections.register(GREEDY, metrics.clone(), now).ok();
        }

        assert_eq!(metrics.handshakes.load(Relaxed), 300);
        assert_eq!(metrics.refusals(), [("handshake_rate", 44)]);
    }

    #[test]
    fn a_bank_that_is_disconnected_cannot_come_straight_back() {
        let connections = Connections::within(u64::MAX, 0);
        let before = Instant::now();
        let mut slot = connect(&connections, GREEDY).unwrap();
        connections.disconnect(GREEDY, "memory_overdraft");

        assert!(!is_open(&mut slot));
        assert!(
            connections
                .register(GREEDY, Arc::default(), before + RECONNECT_DELAY / 2)
                .is_err()
        );
        assert!(
            connections
                .register(GREEDY, Arc::default(), Instant::now() + 2 * RECONNECT_DELAY)
                .is_ok()
        );
    }

    #[test]
    fn more_connections_do_not_give_a_bank_more_memory() {
        let connections = Connections::within(30, 0);
        let [first, second] = [(); 2].map(|()| connect(&connections, GREEDY).unwrap());
        let _all: Vec<_> = std::iter::from_fn(|| first.caller_context.quota.charge(4096)).collect();

        assert!(second.caller_context.quota.charge(4096).is_none());
        assert!(connect(&connections, GREEDY).is_none());
        assert!(
            connect(&connections, MODEST)
                .unwrap()
                .caller_context
                .quota
                .charge(4096)
                .is_some()
        );
    }

    #[test]
    fn a_hundred_banks_that_take_all_they_can_leave_an_honest_one_its_share() {
        let connections = Connections::within(u64::MAX, 0);
        let mut honest = connect(&connections, Holder::Bank(BankId(999))).unwrap();
        let mut hostile = Vec::new();
        for bank in 1..=100 {
            let slot = connect(&connections, Holder::Bank(BankId(bank))).unwrap();
            let held: Vec<_> =
                std::iter::from_fn(|| slot.caller_context.quota.charge(16 << 10)).collect();
            hostile.push((slot, held));
            connections.reclaim();
            hostile.retain_mut(|(slot, _)| is_open(slot));

            assert!(is_open(&mut honest));
            assert!(honest.caller_context.quota.charge(8 << 20).is_some());
        }
    }

    #[test]
    fn nine_hundred_banks_fit_with_three_connections_each_and_full_quotas() {
        let connections = Connections::within(u64::MAX, 0);
        let banks = (1..=900).flat_map(|bank| [Holder::Bank(BankId(bank)); 3]);
        let mut slots: Vec<_> = banks
            .map(|bank| connect(&connections, bank).unwrap())
            .collect();
        connections.reclaim();

        assert!(slots.iter_mut().all(is_open));
        assert!(slots[0].caller_context.quota.charge(40 << 20).is_some());
    }
}
