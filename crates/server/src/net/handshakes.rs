//! Accepts connections, and runs their handshakes so that they cannot slow authenticated traffic.
//!
//! Anyone who can reach a port can open sockets and start TLS handshakes. Each port has a
//! [`HandshakeQueue`], which bounds the cost of handshakes, and shares it so that a flood mostly
//! delays the flood's own connections:
//!
//! - Handshakes run on a dedicated thread, and use at most half of its processor time.
//! - That time is shared round-robin at three levels: among ports, between source addresses that
//!   have authenticated before and those that have not, and among addresses.
//! - The queue has a fixed size. Its connections are grouped by source address and [`Stage`]. When
//!   the queue is full, a new connection evicts the oldest connection of the largest group. So a
//!   flood of sockets that send nothing does not evict real handshakes, even from the same address.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use mendlog_base::TokenBucket;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Mutex as FifoMutex, Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::config::{
    CLIENT_MAX_SEGMENT, HANDSHAKE_TIME, HANDSHAKE_TIMEOUT, LISTEN_BACKLOG, MAX_KNOWN_SOURCES,
    USUAL_KNOWN_SOURCE_HANDSHAKES, USUAL_SOURCE_HANDSHAKES,
};
use crate::log_rate_limiter::{LogPermit, LogRateLimiter};
use crate::metrics::CallerMetrics;
use crate::threads::processor_time;

/// While a queue is crowded, handshakes get a turn to run for each this many connections accepted.
const ACCEPTS_PER_TURN: usize = 8;

/// Resolves `address`, and listens on the first result that can be bound.
pub async fn listen(address: &str) -> io::Result<TcpListener> {
    let bind = |address: SocketAddr| {
        let socket = if address.is_ipv4() {
            TcpSocket::new_v4()
        } else {
            TcpSocket::new_v6()
        }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
    for address in tokio::net::lookup_host(address).await? {
        result = result.or_else(|_| bind(address));
    }
    result
}

/// Advertises a maximum segment size of [`CLIENT_MAX_SEGMENT`] on a listener. The client port needs
/// this limit, because after a fail-over clients open new connections with a backlog to send. The
/// peer port does not: peers' connections are long-lived, and small segments would slow them down.
pub fn limit_segment_size(listener: &TcpListener) {
    // Ignore failure, since the segment size affects only speed.
    SockRef::from(listener).set_tcp_mss(CLIENT_MAX_SEGMENT).ok();
}

thread_local! {
    /// The processor time that handshakes may still use on this thread. All the handshake queues on
    /// the thread share this budget.
    static TIME_BUDGET: Arc<FifoMutex<TokenBucket<Instant>>> = Arc::default();
}

/// One port's connections that have yet to authenticate.
pub struct HandshakeQueue {
    listener: TcpListener,
    capacity: usize,
    shared: Arc<Shared>,
    /// Bounds the number of open sockets. This is separate from the queue's length, because an
    /// evicted connection keeps its descriptor until its task has run.
    descriptors: Arc<Semaphore>,
    accepted: usize,
    log_limiter: LogRateLimiter<()>,
}

struct Shared {
    pending: Mutex<Pending>,
    /// Two FIFO locks through which handshakes take turns to run. One is for source addresses that
    /// have authenticated before, and one for all others, so that a flood from new addresses gets
    /// at most half of the turns.
    lanes: [FifoMutex<()>; 2],
    time_budget: Arc<FifoMutex<TokenBucket<Instant>>>,
    metrics: Arc<CallerMetrics>,
}

/// The connections in a queue, grouped by source address and stage.
#[derive(Default)]
struct Pending {
    groups: HashMap<GroupKey, Group>,
    count: usize,
    next_id: u64,
    known_sources: HashSet<IpAddr>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct GroupKey {
    source: IpAddr,
    is_known: bool,
    stage: Stage,
}

/// How far a connection's handshake has progressed.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Stage {
    /// The connection has sent nothing.
    Silent,
    /// The connection has sent something, and is waiting for its handshake to be polled.
    Queued,
    /// The handshake has been polled at least once.
    Started,
}

#[derive(Default)]
struct Group {
    /// The group's connections, oldest first, each with the signal that evicts it.
    members: BTreeMap<u64, Arc<Notify>>,
    turn: Arc<FifoMutex<()>>,
}

/// A connection's entry in a [`HandshakeQueue`]. Dropping it removes the entry.
pub struct HandshakePermit {
    shared: Arc<Shared>,
    key: GroupKey,
    id: u64,
    evicted: Arc<Notify>,
    _descriptor: OwnedSemaphorePermit,
}

impl HandshakeQueue {
    /// Creates a queue for `listener`. It must be called on the thread that will run the
    /// handshakes. `capacity` is reduced if it could use up the descriptors that the disk needs.
    /// Evictions and timeouts are counted in `metrics`.
    pub fn new(listener: TcpListener, capacity: usize, metrics: Arc<CallerMetrics>) -> Self {
        let open_files = getrlimit(Resource::Nofile).current;
        let capacity = open_files.map_or(capacity, |limit| capacity.min(limit as usize / 8));
        let time_budget = TIME_BUDGET.with(Arc::clone);
        Self {
            listener,
            capacity,
            shared: Arc::new(Shared {
                pending: Mutex::default(),
                lanes: Default::default(),
                time_budget,
                metrics,
            }),
            descriptors: Arc::new(Semaphore::new(capacity + batch_size(capacity))),
            accepted: 0,
            log_limiter: LogRateLimiter::new(1, Duration::from_secs(10)),
        }
    }

    /// Accepts the next connection. The caller must spawn a task on this thread that passes the
    /// socket to [`HandshakePermit::run`].
    pub async fn accept(&mut self) -> (TcpStream, SocketAddr, HandshakePermit) {
        loop {
            match self.listener.accept().await {
                Ok((socket, address)) if socket.set_nodelay(true).is_ok() => {
                    return (socket, address, self.permit(address.ip()).await);
                }
                Ok(_) => {}
                Err(error) => {
                    if let Some(LogPermit { skipped }) =
                        self.log_limiter.admit((), Instant::now().into_std())
                    {
                        tracing::warn!(event = "AcceptFailed", %error, skipped, "cannot accept a connection");
                    }
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            }
        }
    }

    async fn permit(&mut self, address: IpAddr) -> HandshakePermit {
        self.accepted += 1;
        if self.accepted.is_multiple_of(batch_size(self.capacity)) {
            // Yield to the connections' tasks. Those that have received data can then stop being
            // counted as silent, which protects them from eviction, and those that were evicted can
            // close their sockets.
            tokio::task::yield_now().await;
            // A step of a handshake takes two turns of this thread. With only one turn for each
            // batch, a flood would leave almost all the thread's time to accepting and evicting, and
            // hardly any connection would get far enough to say whose it is.
            let is_crowded = self.shared.pending.lock().count >= self.capacity / 2;
            for _ in (0..batch_size(self.capacity) / ACCEPTS_PER_TURN).filter(|_| is_crowded) {
                tokio::task::yield_now().await;
            }
        }
        {
            let mut pending = self.shared.pending.lock();
            if pending.count >= self.capacity {
                pending.evict();
                self.shared.metrics.refused("handshake_queue_full");
            }
        }
        let _descriptor = self
            .descriptors
            .clone()
            .acquire_owned()
            .await
            .expect("it is never closed");
        let source = source_of(address);
        let evicted = Arc::new(Notify::new());
        let mut pending = self.shared.pending.lock();
        let key = GroupKey {
            source,
            is_known: pending.known_sources.contains(&source),
            stage: Stage::Silent,
        };
        let id = pending.insert(key, evicted.clone());
        HandshakePermit {
            shared: self.shared.clone(),
            key,
            id,
            evicted,
            _descriptor,
        }
    }
}

/// How many connections are accepted in a row before handshakes get a turn to run. Under a flood,
/// accepting must be faster than handshaking, or honest callers would wait behind the flood in the
/// kernel's backlog.
fn batch_size(capacity: usize) -> usize {
    capacity.div_ceil(8)
}

/// The source that an address counts as. IPv6 addresses are grouped by /64, because one host can
/// use a whole /64.
fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl Pending {
    fn insert(&mut self, key: GroupKey, evicted: Arc<Notify>) -> u64 {
        self.count += 1;
        self.next_id += 1;
        self.groups
            .entry(key)
            .or_default()
            .members
            .insert(self.next_id, evicted);
        self.next_id
    }

    fn remove(&mut self, key: GroupKey, id: u64) -> Option<Arc<Notify>> {
        let group = self.groups.get_mut(&key)?;
        let evicted = group.members.remove(&id)?;
        if group.members.is_empty() {
            self.groups.remove(&key);
        }
        self.count -= 1;
        Some(evicted)
    }

    /// Evicts the oldest connection of the largest group. In a tie, a source address that has never
    /// authenticated is evicted first.
    fn evict(&mut self) {
        let candidates = self.groups.iter().filter_map(|(&key, group)| {
            let size = group.members.len()
                / if key.is_known {
                    USUAL_KNOWN_SOURCE_HANDSHAKES
                } else {
                    USUAL_SOURCE_HANDSHAKES
                };
            Some((key, size, *group.members.keys().next()?))
        });
        let victim =
            candidates.max_by_key(|&(key, size, oldest)| (size, !key.is_known, Reverse(oldest)));
        if let Some(evicted) = victim.and_then(|(key, _, oldest)| self.remove(key, oldest)) {
            evicted.notify_one();
        }
    }
}

impl HandshakePermit {
    /// Runs `handshake` once the socket has data to read. Returns `None` if it times out or is
    /// evicted. On success the source address is remembered as having authenticated.
    pub async fn run<T, E, Handshake: Future<Output = Result<T, E>>>(
        mut self,
        socket: TcpStream,
        handshake: impl FnOnce(TcpStream) -> Handshake,
    ) -> Option<Result<T, E>> {
        let shared = self.shared.clone();
        let evicted = self.evicted.clone();
        let source = self.key.source;
        let work = async {
            // A load balancer's probe connects and closes without sending, so do not schedule a
            // handshake for it.
            socket
                .peek(&mut [0])
                .await
                .ok()
                .filter(|&bytes| bytes > 0)?;
            // Box the handshake's future, to keep the task of a silent socket small.
            self.take_turns(Box::pin(handshake(socket))).await
        };
        let outcome = tokio::select! {
            biased;
            () = evicted.notified() => None,
            outcome = tokio::time::timeout(HANDSHAKE_TIMEOUT, work) => {
                outcome.inspect_err(|_| shared.metrics.refused("handshake_timeout")).ok().flatten()
            }
        };
        if let Some(Ok(_)) = outcome {
            let known_sources = &mut shared.pending.lock().known_sources;
            if known_sources.len() >= MAX_KNOWN_SOURCES {
                known_sources.clear();
            }
            known_sources.insert(source);
        }
        outcome
    }

    /// Drives `handshake`, polling it only when the round-robin schedule and the thread's time
    /// budget allow.
    async fn take_turns<T>(&mut self, handshake: impl Future<Output = T>) -> Option<T> {
        let mut handshake = pin!(handshake);
        let mut group = self.move_to(Stage::Queued)?;
        loop {
            {
                // Take the locks in order: source group, then known or unknown sources, then the
                // thread's time budget. Each lock is FIFO, and only its holder queues for the next,
                // so the schedule is round-robin at every level.
                let _group = group.lock().await;
                if self.key.stage == Stage::Queued {
                    self.become_newest()?;
                }
                let _lane = self.shared.lanes[usize::from(self.key.is_known)]
                    .lock()
                    .await;
                let mut time_budget = self.shared.time_budget.lock().await;
                time_budget.refill(Instant::now(), HANDSHAKE_TIME);
                if let Some(debt) = time_budget.time_in_debt(HANDSHAKE_TIME) {
                    tokio::time::sleep(debt).await;
                } else {
                    // Yield, so that other handshakes can queue for the locks. Otherwise handshakes
                    // would run in order of arrival, and honest callers would wait behind the whole
                    // flood.
                    tokio::task::yield_now().await;
                }
                let before = processor_time();
                let poll = futures::poll!(&mut handshake);
                time_budget.take((processor_time() - before).as_micros() as u64);
                if let Poll::Ready(outcome) = poll {
                    return Some(outcome);
                }
            }
            if self.key.stage == Stage::Queued {
                group = self.move_to(Stage::Started)?;
            }
            futures::pending!();
        }
    }

    /// Makes this connection the last of its group to be evicted. The one whose turn has come is
    /// the oldest, so a flood from its address would otherwise evict each before it was polled.
    /// `None` if the connection has been evicted.
    fn become_newest(&mut self) -> Option<()> {
        let pending = &mut *self.shared.pending.lock();
        let members = &mut pending.groups.get_mut(&self.key)?.members;
        let evicted = members.remove(&self.id)?;
        pending.next_id += 1;
        self.id = pending.next_id;
        members.insert(self.id, evicted);
        Some(())
    }

    /// Moves this connection to the group for `stage`, and returns that group's lock. `None` if the
    /// connection has been evicted.
    fn move_to(&mut self, stage: Stage) -> Option<Arc<FifoMutex<()>>> {
        let mut pending = self.shared.pending.lock();
        let evicted = pending.remove(self.key, self.id)?;
        self.key.stage = stage;
        self.id = pending.insert(self.key, evicted);
        Some(pending.groups[&self.key].turn.clone())
    }
}

impl Drop for HandshakePermit {
    fn drop(&mut self) {
        self.shared.pending.lock().remove(self.key, self.id);
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::future::join_all;

    use super::*;
    use crate::config::HANDSHAKE_TIME_DIVISOR;

    const FLOOD: [u8; 4] = [10, 0, 0, 1];
    const HONEST: [u8; 4] = [10, 0, 0, 2];

    async fn queue(capacity: usize) -> HandshakeQueue {
        HandshakeQueue::new(
            listen("127.0.0.1:0").await.unwrap(),
            capacity,
            Arc::default(),
        )
    }

    /// Admits a connection from `source`, and drops any of `others` that it evicts.
    async fn admit(
        queue: &mut HandshakeQueue,
        source: [u8; 4],
        others: &mut Vec<HandshakePermit>,
    ) -> HandshakePermit {
        let mut permit = pin!(queue.permit(source.into()));
        loop {
            if let Poll::Ready(permit) = futures::poll!(&mut permit) {
                return permit;
            }
            others.retain(|other| !is_evicted(other));
        }
    }

    fn is_evicted(permit: &HandshakePermit) -> bool {
        !permit
            .shared
            .pending
            .lock()
            .groups
            .get(&permit.key)
            .is_some_and(|it| it.members.contains_key(&permit.id))
    }

    #[tokio::test]
    async fn a_caller_is_told_to_send_segments_that_fit_a_small_window() {
        let listener = listen("127.0.0.1:0").await.unwrap();
        limit_segment_size(&listener);
        let caller = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();

        assert!(SockRef::from(&caller).tcp_mss().unwrap() <= CLIENT_MAX_SEGMENT);
    }

    #[tokio::test(start_paused = true)]
    async fn silent_sockets_are_evicted_by_new_ones_or_time_out() {
        let mut queue = queue(2).await;
        let address = queue.listener.local_addr().unwrap();
        let mut callers = [(); 3].map(|()| std::net::TcpStream::connect(address).unwrap());
        io::Write::write_all(&mut callers[2], b"hello").unwrap();
        let oldest = queue.accept().await;
        let older = queue.accept().await;
        let stall = |(socket, _, permit): (TcpStream, _, HandshakePermit)| {
            permit.run(socket, |_| pending::<Result<(), ()>>())
        };

        let began = Instant::now();
        let ((socket, _, permit), evicted) = tokio::join!(queue.accept(), stall(oldest));
        assert!(evicted.is_none() && began.elapsed() < HANDSHAKE_TIMEOUT);
        socket.readable().await.unwrap();
        assert_eq!(
            permit.run(socket, |_| ready(Ok::<_, ()>("hello"))).await,
            Some(Ok("hello"))
        );

        let began = Instant::now();
        assert_eq!(stall(older).await, None);
        assert!(began.elapsed() >= HANDSHAKE_TIMEOUT);
        assert_eq!(
            queue.shared.metrics.refusals(),
            [("handshake_queue_full", 1), ("handshake_timeout", 1)]
        );
    }

    #[tokio::test]
    async fn a_flood_evicts_neither_another_source_nor_its_own_sources_started_handshake() {
        let mut queue = queue(16).await;
        let mut flood = Vec::new();
        let honest = admit(&mut queue, HONEST, &mut flood).await;
        let mut started = admit(&mut queue, FLOOD, &mut flood).await;
        started.move_to(Stage::Started).unwrap();

        for _ in 0..100 {
            let permit = admit(&mut queue, FLOOD, &mut flood).await;
            flood.push(permit);
            assert!(!is_evicted(&honest) && !is_evicted(&started));
        }
        assert_eq!(
            flood.iter().filter(|permit| !is_evicted(permit)).count(),
            14
        );
    }

    #[tokio::test]
    async fn a_flood_from_many_addresses_does_not_evict_a_source_that_has_authenticated() {
        let mut queue = queue(16).await;
        let mut flood = Vec::new();
        queue
            .shared
            .pending
            .lock()
            .known_sources
            .insert(HONEST.into());
        let honest = admit(&mut queue, HONEST, &mut flood).await;

        for host in 0..100 {
            let permit = admit(&mut queue, [10, 9, 9, host], &mut flood).await;
            flood.push(permit);
            assert!(!is_evicted(&honest));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn handshakes_get_a_bounded_share_of_time_and_sources_take_turns() {
        const COST: Duration = Duration::from_millis(2);
        let mut queue = queue(64).await;
        let mut permits = Vec::new();
        for source in [FLOOD; 20].into_iter().chain([HONEST]) {
            permits.push(queue.permit(source.into()).await);
        }
        let began = Instant::now();
        queue
            .shared
            .time_budget
            .lock()
            .await
            .empty_for(began, HANDSHAKE_TIME, COST);

        let handshake = || async {
            let until = processor_time() + COST;
            while processor_time() < until {}
            began.elapsed()
        };
        let ended = join_all(
            permits
                .iter_mut()
                .map(|permit| permit.take_turns(handshake())),
        )
        .await;
        assert!(ended[19] >= Some(20 * COST * HANDSHAKE_TIME_DIVISOR));
        assert!(
            ended[20] < ended[2],
            "the honest source waited for the whole flood"
        );
    }

    #[tokio::test]
    async fn sources_take_turns_even_while_there_is_time_to_spare() {
        let mut queue = queue(64).await;
        let order = Arc::new(Mutex::new(Vec::new()));
        let mut handshakes = tokio::task::JoinSet::new();
        for source in [FLOOD; 20].into_iter().chain([HONEST]) {
            let mut permit = queue.permit(source.into()).await;
            let order = order.clone();
            handshakes
                .spawn(async move { permit.take_turns(async { order.lock().push(source) }).await });
        }
        handshakes.join_all().await;

        assert!(order.lock()[..3].contains(&HONEST));
    }

    /// Many banks behind one proxy look like this when they all reconnect.
    #[tokio::test]
    async fn handshakes_finish_while_their_own_source_keeps_the_queue_full() {
        let late = finished_in_a_flood(16).await;
        assert!(late >= 50, "only {late} handshakes finished");
    }

    #[tokio::test]
    async fn a_large_queue_finishes_a_fair_share_of_a_flood() {
        let late = finished_in_a_flood(512).await;
        assert!(late >= 50 * 512 / 20, "only {late} handshakes finished");
    }

    /// Floods a queue with a hundred times its capacity, and returns how many handshakes of the second
    /// half finish.
    async fn finished_in_a_flood(capacity: usize) -> usize {
        let mut queue = queue(capacity).await;
        let finished = Arc::new(Mutex::new(Vec::new()));
        for number in 0..100 * capacity {
            let mut permit = queue.permit(FLOOD.into()).await;
            let (evicted, finished) = (permit.evicted.clone(), finished.clone());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = evicted.notified() => {}
                    _ = permit.take_turns(async { finished.lock().push(number) }) => {}
                }
            });
        }

        assert!(!queue.shared.metrics.refusals().is_empty());
        let finished = finished.lock();
        finished.iter().filter(|&&it| it >= 50 * capacity).count()
    }
}
