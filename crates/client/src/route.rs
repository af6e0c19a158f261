//! Replica selection and retries: which replica a client uses, how long it waits there, and when it
//! switches.
//!
//! Any replica accepts any call, so a client never looks for the primary. It stays with one replica
//! until an error or a timeout, and then tries the next address. A needless switch is safe, because
//! a write that is sent twice runs once. So the timeout starts short, and grows while switching
//! does not help. Switching is costly when every client does it at once, so a replica whose status
//! shows that it is up gets more time. A replica that answers, but slowly, is found out by a
//! [hedge](Route::hedge).
//!
//! The first replica in a client's order is its *home*. While the client uses another replica, it
//! probes its home periodically, and switches back once the home has been healthy for a while.
//! Otherwise each restart would leave one replica idle and the others busier.

use std::future::pending;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::error::require;
use crate::hedge::HedgeBudget;
use crate::link::{Address, Failure, Incarnation, Link, Services};
use crate::request::{Items, Request};
use crate::silence::{self, answer_by};
use crate::{Cause, Error, Options, Receipts, Result, Why};

/// The timeout of an attempt stops growing at this value, unless [`Options::attempt_timeout`] is
/// itself longer. A replica promises an answer or an error within 5 s, so waiting much longer is
/// useless.
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(6);
/// How much each item of a request adds to the timeout of an attempt.
const TIMEOUT_PER_ITEM: Duration = Duration::from_micros(50);
/// The first back-off delay. It doubles each time, up to `MAX_PAUSE`. The actual wait is a random
/// 50 to 100% of the delay.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
/// The longest back-off delay.
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// How long a replica may keep reporting overload before the client switches to another replica. A
/// bank's share of capacity and its rate limits are the same at every replica, so switching usually
/// gains nothing. The client does switch in the end, in case this one replica has a poor link or is
/// short of memory.
const MAX_OVERLOADED: Duration = Duration::from_secs(3);
/// The longest that a healthy cluster keeps a write queued: 750 ms at the receiving replica, 750 ms
/// at the primary, and a margin. Resending the write sooner would only add a copy to the same
/// queues.
const MAX_QUEUED: Duration = Duration::from_millis(1750);
/// The most unary writes in flight. After an outage every caller has a write to resolve, and
/// sending all at once would cause another outage.
const WRITES_AT_ONCE: usize = 32;
/// A link to a replica opens with a status call. The replica counts as slow if that call takes
/// longer than [`Options::attempt_timeout`] divided by this constant. The limit can be short
/// because a status call needs no primary, and so never waits for a fail-over.
const SLOW_OPEN_DIVISOR: u32 = 4;
/// If a write times out but the replica's status shows that it is up, the write waits longer before
/// trying another replica. The extra wait is at least this multiple of
/// [`Options::attempt_timeout`].
const EXTRA_WAIT_FACTOR: u32 = 2;
/// A hedge wins if its answer leads by [`Options::attempt_timeout`] divided by this constant.
const HEDGE_LEAD_DIVISOR: u32 = 4;
/// The index of the home replica, which is the client's first choice, in its list of addresses.
const HOME: usize = 0;
/// How many consecutive probes the home replica must answer before the client returns to it.
const PROBES: u32 = 3;

/// Counters of a client's retries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// How many times the client left a replica after a failure, lasting overload or a hedge. Switching back
    /// to the first-choice replica is not counted.
    pub moves: u64,
    /// How often the cluster told the client to slow down.
    pub overloads: u64,
}

/// The links to all replicas, and which one is in use. All of a client's calls share it.
pub(crate) struct Route {
    pub options: Options,
    /// Limits how many unary writes are in flight. The batcher's limit on in-flight requests covers
    /// only streamed writes.
    write_permits: Semaphore,
    addresses: Vec<Address>,
    /// The only incarnation in which calls may be made, if there is one.
    incarnation: Option<Incarnation>,
    state: Mutex<RouteState>,
    /// How often the client has returned to its home replica.
    returns: AtomicU64,
    /// The average latency of unary calls.
    latency: AnswerLatency,
    weak_self: Weak<Self>,
}

struct RouteState {
    /// The current or most recent link to each replica.
    links: Vec<Arc<Link>>,
    current: usize,
    /// Whether a task is probing the home replica.
    is_probing_home: bool,
    hedges: HedgeBudget,
    stats: Stats,
}

impl RouteState {
    fn next(&self) -> usize {
        (self.current + 1) % self.links.len()
    }

    fn renew(&mut self, replica: usize) -> Arc<Link> {
        self.links[replica] = Arc::new(self.links[replica].renewed());
        self.links[replica].clone()
    }
}

/// Whether a call reads or writes, which decides how long to wait for a silent replica. A read
/// switches replicas sooner, because each replica has its own read queues and another replica may
/// be faster.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CallKind {
    Read,
    Write,
    /// A read that may wait for the replicas to sign a checkpoint.
    Proof,
}

/// The extra time that an attempt at a [`CallKind::Proof`] is given. Replicas sign about once a
/// second, and a client that timed out during that wait would fail over from a healthy replica,
/// which would delay its payments.
const SIGNING_WAIT: Duration = Duration::from_secs(2);

/// A call that ended without an answer.
pub(crate) struct GaveUp {
    pub error: Error,
    /// Whether the call may have run: some attempt was sent to a replica, and did not get an error
    /// that proves that it did not run.
    pub may_have_run: bool,
}

impl Route {
    /// A route over `addresses`, which are shuffled unless the options say otherwise.
    pub fn new(mut addresses: Vec<Address>, options: Options) -> Result<Arc<Self>> {
        require(
            !addresses.is_empty(),
            "a client needs the address of at least one replica",
        )?;
        if !options.in_order {
            fastrand::shuffle(&mut addresses);
        }
        Ok(Self::over(addresses, options, None))
    }

    /// A route over the same replicas, with links of its own that open only in `incarnation`.
    pub fn bound_to(&self, incarnation: Incarnation) -> Arc<Self> {
        let mut addresses = self.addresses.clone();
        addresses.rotate_left(self.state.lock().current);
        Self::over(addresses, self.options.clone(), Some(incarnation))
    }

    fn over(
        addresses: Vec<Address>,
        options: Options,
        incarnation: Option<Incarnation>,
    ) -> Arc<Self> {
        let links = addresses
            .iter()
            .map(|address| Arc::new(Link::new(address.clone(), options.tls.clone(), incarnation)));
        let state = RouteState {
            links: links.collect(),
            current: HOME,
            is_probing_home: false,
            hedges: HedgeBudget::default(),
            stats: Stats::default(),
        };
        Arc::new_cyclic(|weak_self| Self {
            options,
            write_permits: Semaphore::new(WRITES_AT_ONCE),
            addresses,
            incarnation,
            state: Mutex::new(state),
            returns: AtomicU64::new(0),
            latency: AnswerLatency::default(),
            weak_self: weak_self.clone(),
        })
    }

    /// The link to the replica that is in use.
    pub fn link(&self) -> Arc<Link> {
        let state = self.state.lock();
        state.links[state.current].clone()
    }

    pub fn stats(&self) -> Stats {
        self.state.lock().stats
    }

    /// How often the client has switched back to its home replica. The pipeline closes its stream
    /// when this count changes.
    pub fn returns(&self) -> u64 {
        self.returns.load(Relaxed)
    }

    /// Waits until `link` is open.
    ///
    /// Replicas tend to fail a whole site at a time. So if the client has just switched to a
    /// replica that is slow to answer, it also starts to open a link to the next replica. If the
    /// next replica answers first, `link` fails as silent.
    pub async fn open(&self, link: &Arc<Link>) -> Result<Arc<Services>, Failure> {
        let overtaken = async {
            let began = link.opening_since().unwrap_or_else(Instant::now);
            sleep_until(began + self.options.attempt_timeout / SLOW_OPEN_DIVISOR).await;
            match self.parallel_link(link) {
                Some(next) if next.open().await.is_ok() => Err(Failure::Silent(began.elapsed())),
                _ => pending().await,
            }
        };
        tokio::select! {
            biased;
            opened = link.open() => opened,
            silent = overtaken => silent,
        }
    }

    /// Returns the link to the next replica, so that it can be opened while `link` is slow to open.
    /// Returns `None` if `link` is no longer in use. Also returns `None` if `link` is to the
    /// client's first-choice (home) replica, because every replica is slow to answer when many
    /// clients start together, and extra connection attempts would not help then.
    fn parallel_link(&self, link: &Arc<Link>) -> Option<Arc<Link>> {
        let state = self.state.lock();
        (state.current != HOME && Arc::ptr_eq(&state.links[state.current], link))
            .then(|| state.links[state.next()].clone())
    }

    /// Completes when an unanswered write should be tried at another replica. `left` is the time
    /// that remains of the write's timeout.
    ///
    /// The wait is extended if the replica's status shows that it is up. The delay is then probably
    /// due to a view change, which affects every replica, and this replica will resend the write
    /// sooner than the client could elsewhere. The wait is extended further while the replica
    /// reports that it is serving, since the write is then probably in a queue.
    pub async fn write_timeout(&self, services: &Services, left: Duration) {
        let began = Instant::now();
        let mut end = began + left;
        let is_up = async {
            tokio::select! {
                biased;
                is_up = services.is_up() => is_up,
                never = self.open_next_early() => never,
            }
        };
        if answer_by(end, is_up).await.unwrap_or(false) {
            // Extend the wait in small steps, each after a healthy status response, so that a
            // replica that fails during the wait is soon abandoned.
            end += self.options.attempt_timeout * EXTRA_WAIT_FACTOR;
            while end < began + MAX_QUEUED {
                sleep_until(end - self.options.attempt_timeout / 2).await;
                if !answer_by(end, services.is_serving()).await.unwrap_or(false) {
                    break;
                }
                end = (end + self.options.attempt_timeout).min(began + MAX_QUEUED);
            }
        }
        silence::lasts_until(end).await;
    }

    /// Waits as long as a status call may take, and then opens the next replica's link. The client is
    /// about to move there, and a handshake takes several round trips. It never completes.
    async fn open_next_early<T>(&self) -> T {
        sleep(self.options.attempt_timeout / SLOW_OPEN_DIVISOR).await;
        let next = self.state.lock().next();
        if let Some(link) = self.renew_unless_current(next) {
            link.open().await.ok();
        }
        pending().await
    }

    /// Completes when an unanswered attempt should be retried at another replica. `limit` is the
    /// attempt's normal timeout, which may be extended for a write.
    async fn attempt_timer(&self, kind: CallKind, services: &Services, limit: Instant) {
        if kind == CallKind::Write {
            let half = limit.saturating_duration_since(Instant::now()) / 2;
            sleep(half).await;
            // Box this rarely needed future, to keep the usual one small.
            Box::pin(self.write_timeout(services, half)).await;
        } else {
            silence::lasts_until(limit).await;
        }
    }

    /// Switches to the next replica if `failed` is still the link in use. Many calls may see the
    /// same link fail, but only the first of them causes a switch.
    fn leave(&self, failed: &Arc<Link>) {
        let state = &mut *self.state.lock();
        if Arc::ptr_eq(&state.links[state.current], failed) {
            self.move_to(state, state.next());
            state.renew(state.current);
        }
    }

    fn move_to(&self, state: &mut RouteState, replica: usize) {
        state.stats.moves += 1;
        state.current = replica;
        state.renew(state.next());
        if !state.is_probing_home {
            state.is_probing_home = true;
            tokio::spawn(Self::probe_home(
                self.weak_self.clone(),
                self.options.return_after / PROBES,
            ));
        }
    }

    /// The timeout for this many items, before any allowance for recent waits. A write is hedged
    /// after this long, so that a slow replica cannot excuse itself.
    pub fn least_timeout(&self, items: usize) -> Duration {
        self.options.attempt_timeout + TIMEOUT_PER_ITEM * items as u32
    }

    /// Runs `attempt` at another replica than `slow`, if the budget allows. The caller drops this
    /// future when `slow` answers. So it completes only if the rival was clearly faster, and the
    /// client has then switched to the rival.
    pub async fn hedge<T, F>(&self, slow: &Arc<Link>, attempt: impl FnOnce(Arc<Services>) -> F) -> T
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let answered = async {
            let rival = self.choose_rival(slow)?;
            // During a change of primary, every replica is slow.
            slow.open().await.ok()?.is_serving().await.then_some(())?;
            let link = self.renew_unless_current(rival)?;
            Some((rival, attempt(link.open().await.ok()?).await.ok()?))
        };
        let Some((rival, answer)) = answered.await else {
            return pending().await;
        };
        sleep(self.options.attempt_timeout / HEDGE_LEAD_DIVISOR).await;
        let state = &mut *self.state.lock();
        if Arc::ptr_eq(&state.links[state.current], slow) {
            state.hedges.reward();
            self.move_to(state, rival);
        }
        answer
    }

    fn renew_unless_current(&self, replica: usize) -> Option<Arc<Link>> {
        let state = &mut *self.state.lock();
        (state.current != replica).then(|| state.renew(replica))
    }

    fn choose_rival(&self, slow: &Arc<Link>) -> Option<usize> {
        let state = &mut *self.state.lock();
        if !Arc::ptr_eq(&state.links[state.current], slow) {
            return None;
        }
        let (replicas, unit) = (state.links.len(), self.options.attempt_timeout);
        let places = state.hedges.take(Instant::now(), unit, replicas - 1)?;
        Some((state.current + places) % replicas)
    }

    /// Probes the home (first-choice) replica about every `gap`, and switches the client back to it
    /// once it is healthy. Stops if the client is dropped.
    async fn probe_home(route: Weak<Self>, gap: Duration) {
        let mut healthy = 0;
        let mut moves_before = None;
        while healthy < PROBES {
            // Add jitter, so that clients that left their home replica together do not all switch
            // back together.
            sleep(gap.mul_f32(0.5 + fastrand::f32())).await;
            let Some(route) = route.upgrade() else { return };
            // Do not switch back to the home replica while the client is still failing over between
            // the others, since that would only add another switch.
            let moves = route.stats().moves;
            let settled = moves_before.is_none_or(|before| before == moves);
            moves_before = Some(moves);
            healthy = if settled && route.is_home_healthy().await {
                healthy + 1
            } else {
                0
            };
        }
        if let Some(route) = route.upgrade() {
            route.go_home();
        }
    }

    async fn is_home_healthy(&self) -> bool {
        let home = match &mut *self.state.lock() {
            state if state.current == HOME => return true,
            state => state.renew(HOME),
        };
        let attempt_timeout = Retries::default().attempt_timeout(self, &self.latency, 0);
        // Allow twice the timeout, because the probe may need a dial and a status call first.
        matches!(
            timeout(attempt_timeout.saturating_mul(2), home.probe()).await,
            Ok(Ok(()))
        )
    }

    /// Switches back to the home replica. Connections to the others close once their calls have
    /// ended.
    fn go_home(&self) {
        let state = &mut *self.state.lock();
        for (link, address) in state.links.iter_mut().zip(&self.addresses).skip(HOME + 1) {
            *link = Arc::new(Link::new(
                address.clone(),
                self.options.tls.clone(),
                self.incarnation,
            ));
        }
        state.current = HOME;
        state.is_probing_home = false;
        self.returns.fetch_add(1, Relaxed);
    }

    /// Sends `request` as a unary call, and retries until it is answered or `deadline` passes.
    pub async fn write(&self, request: &Request, deadline: Instant) -> Result<Receipts, GaveUp> {
        self.write_until(request, deadline, Ok).await
    }

    /// Sends `request` to one replica after another, until one knows the true outcomes of its `items`.
    pub async fn resolve(
        &self,
        request: &Request,
        items: &Range<usize>,
        deadline: Instant,
    ) -> Result<Receipts, GaveUp> {
        let known = |receipts: Receipts| {
            let why = "a transfer did not run now, and this replica cannot say what became of it before: its archive is slow or out of reach, or it runs release 0.5";
            let receipts = Some(receipts.slice(items.clone())).filter(Receipts::are_known);
            receipts.ok_or_else(|| Failure::Unavailable(why.into()))
        };
        self.write_until(request, deadline, known).await
    }

    async fn write_until(
        &self,
        request: &Request,
        deadline: Instant,
        accept: impl Fn(Receipts) -> Result<Receipts, Failure> + Copy,
    ) -> Result<Receipts, GaveUp> {
        let permit = timeout_at(deadline, self.write_permits.acquire()).await;
        if permit.is_err() || Instant::now() >= deadline {
            let error = Error::Unavailable(
                "the deadline passed while earlier writes were unanswered".into(),
            );
            return Err(GaveUp {
                error,
                may_have_run: false,
            });
        }
        let attempt = |services: Arc<Services>| async move {
            services.check_understood(|| request.has_newer_field())?;
            let answer = match &request.items {
                Items::Accounts(all) => {
                    services
                        .ledger
                        .create_accounts(request.accounts_to_wire(all))
                        .await?
                }
                Items::Transfers(_) => {
                    services
                        .ledger
                        .create_transfers(request.transfers_to_wire(services.id_form()))
                        .await?
                }
                Items::Proposal(change) => {
                    services
                        .ledger
                        .propose(request.proposal_to_wire(change))
                        .await?
                }
                Items::Approval(proposal) => {
                    services
                        .ledger
                        .approve(request.approval_to_wire(proposal))
                        .await?
                }
                Items::Controls(all) => {
                    services
                        .ledger
                        .apply_controls(request.controls_to_wire(all))
                        .await?
                }
            };
            accept(
                request
                    .receipts(answer.view())
                    .ok_or_else(Failure::bad_answer)?,
            )
        };
        // Box the call, to keep small the many futures that may be waiting for a permit.
        Box::pin(self.call(CallKind::Write, request.len(), deadline, attempt)).await
    }

    /// Runs `attempt`, a call with `items` items, on one replica after another until it is answered
    /// or `deadline` passes.
    ///
    /// An attempt that times out keeps running alongside the next attempt, and the first answer
    /// wins. If timed-out attempts were cancelled, a slow read would restart each time, and might
    /// never finish.
    pub async fn call<T, F>(
        &self,
        kind: CallKind,
        items: usize,
        deadline: Instant,
        attempt: impl Fn(Arc<Services>) -> F,
    ) -> Result<T, GaveUp>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let mut retries = Retries::default();
        let mut may_have_run = false;
        let mut overdue = FuturesUnordered::new();
        loop {
            let link = self.link();
            let began = Instant::now();
            let mut timeout = retries.attempt_timeout(self, &self.latency, items);
            if kind == CallKind::Proof {
                timeout += SIGNING_WAIT;
            }
            let limit = deadline.min(began + timeout);
            let silence = Failure::Silent(limit.saturating_duration_since(began));
            let opened = answer_by(limit, self.open(&link));
            let failure = match wait(opened, deadline, &mut overdue).await {
                Waited::LateAnswer(answer) => return Ok(answer),
                Waited::TimedOut | Waited::Done(None) => silence,
                Waited::Done(Some(Err(failure))) => failure,
                Waited::Done(Some(Ok(services))) => {
                    let mut sent = Box::pin(attempt(services.clone()));
                    let is_hedged = AtomicBool::new(false);
                    let hedged = async {
                        sleep(self.least_timeout(items)).await;
                        let copy = |rival| {
                            is_hedged.store(true, Relaxed);
                            attempt(rival)
                        };
                        Box::pin(self.hedge(&link, copy)).await
                    };
                    let answer = async {
                        tokio::select! {
                            biased;
                            answer = &mut sent => Some(answer),
                            answer = hedged, if kind == CallKind::Write => Some(Ok(answer)),
                            () = self.attempt_timer(kind, &services, limit) => None,
                        }
                    };
                    let failure = match wait(answer, deadline, &mut overdue).await {
                        Waited::LateAnswer(answer) => return Ok(answer),
                        Waited::Done(Some(Ok(answer))) => {
                            // Timeouts are derived from the recorded latencies. A proof's latency
                            // includes a wait for signatures, and would lengthen other calls'
                            // timeouts.
                            if kind != CallKind::Proof {
                                self.latency.record(began.elapsed());
                            }
                            return Ok(answer);
                        }
                        Waited::Done(Some(Err(failure))) => failure,
                        Waited::Done(None) | Waited::TimedOut => {
                            overdue.push(sent);
                            Failure::Silent(began.elapsed())
                        }
                    };
                    may_have_run |= !failure.proves_nothing_ran() || is_hedged.load(Relaxed);
                    failure
                }
            };
            let is_last_try = limit == deadline || Instant::now() >= deadline;
            if matches!(failure, Failure::Silent(_)) && is_last_try && retries.cause.is_some() {
                // The caller's deadline ended this attempt before its timeout did, so the replica
                // may be healthy. Do not switch replicas, which would affect all the client's other
                // calls.
                return Err(GaveUp {
                    error: retries.cause(),
                    may_have_run,
                });
            }
            let resume = retries
                .after(failure, &link, self)
                .map_err(|error| GaveUp {
                    error,
                    may_have_run,
                })?;
            if let Waited::LateAnswer(answer) =
                wait(pending::<()>(), resume.min(deadline), &mut overdue).await
            {
                return Ok(answer);
            }
            if Instant::now() >= deadline {
                return Err(GaveUp {
                    error: retries.cause(),
                    may_have_run,
                });
            }
        }
    }
}

enum Waited<E, T> {
    Done(E),
    TimedOut,
    /// An earlier attempt, which had timed out, was answered.
    LateAnswer(T),
}

/// Waits for `event` until `limit`, unless one of the `overdue` attempts is answered first.
async fn wait<E, T>(
    event: impl Future<Output = E>,
    limit: Instant,
    overdue: &mut FuturesUnordered<impl Future<Output = Result<T, Failure>>>,
) -> Waited<E, T> {
    let late_answer = async {
        loop {
            match overdue.next().await {
                Some(Ok(answer)) => return answer,
                // An earlier attempt has failed after timing out. It was counted as a failure when
                // it timed out, so ignore it.
                Some(Err(_)) => {}
                None => pending().await,
            }
        }
    };
    tokio::select! {
        biased;
        answer = late_answer => Waited::LateAnswer(answer),
        happened = timeout_at(limit, event) => happened.map_or(Waited::TimedOut, Waited::Done),
    }
}

/// An exponential moving average of answer latency, in microseconds.
#[derive(Default)]
pub(crate) struct AnswerLatency(AtomicU64);

impl AnswerLatency {
    /// Adds one sample.
    pub fn record(&self, waited: Duration) {
        // The update is not atomic, but losing a sample to a race does no harm.
        self.0.store(
            (7 * self.0.load(Relaxed) + waited.as_micros() as u64) / 8,
            Relaxed,
        );
    }
}

/// The retry state of a call or a stream: its failures since the last answer.
#[derive(Default)]
pub(crate) struct Retries {
    failures: u32,
    overloads: u32,
    /// When the current replica first reported overload.
    overloaded_since: Option<Instant>,
    untrusted_in_a_row: usize,
    silences: u32,
    cause: Option<Error>,
    /// Whether the stored error (`cause`) was reported by a replica. A replica's error is more
    /// informative than a timeout or a connection error, so those do not replace it.
    cause_is_from_replica: bool,
}

impl Retries {
    /// The timeout for the next attempt. It grows with the request's size, the usual latency, and
    /// the number of timeouts so far.
    pub fn attempt_timeout(
        &self,
        route: &Route,
        latency: &AnswerLatency,
        items: usize,
    ) -> Duration {
        let usual = Duration::from_micros(latency.0.load(Relaxed));
        let least = route.least_timeout(items);
        let attempt_timeout = least
            .max(4 * usual)
            .mul_f32(1.5_f32.powi(self.silences.min(16) as i32));
        attempt_timeout.min(MAX_ATTEMPT_TIMEOUT).max(least)
    }

    /// Handles a failure, switching replicas if that may help. Returns when to retry, or the error
    /// if retrying is useless.
    pub fn after(&mut self, failure: Failure, link: &Arc<Link>, route: &Route) -> Result<Instant> {
        let replicas = route.addresses.len();
        let is_untrusted = matches!(failure, Failure::Untrusted(_) | Failure::Unauthenticated(_));
        self.untrusted_in_a_row = if is_untrusted {
            self.untrusted_in_a_row + 1
        } else {
            0
        };
        let pauses = match failure {
            Failure::Final(error) => {
                if !link.is_open() || error.is_from_older_release() {
                    route.leave(link);
                }
                return Err(error);
            }
            Failure::Overloaded(_) => {
                route.state.lock().stats.overloads += 1;
                self.overloads += 1;
                let since = self.overloaded_since.get_or_insert_with(Instant::now);
                if since.elapsed() >= MAX_OVERLOADED || !link.is_open() {
                    self.overloaded_since = None;
                    route.leave(link);
                }
                self.overloads
            }
            _ => {
                route.leave(link);
                self.overloaded_since = None;
                self.failures += 1;
                self.silences += u32::from(matches!(failure, Failure::Silent(_)));
                // Go on to the next replica without delay. Back off only after every replica has
                // been tried, and for longer after each such round.
                let rounds = self.failures / replicas as u32;
                if self.failures.is_multiple_of(replicas as u32) {
                    rounds
                } else {
                    0
                }
            }
        };

        let trouble = link
            .trouble()
            .filter(|_| matches!(failure, Failure::Silent(_) | Failure::Unavailable(_)));
        let is_from_replica =
            trouble.is_some() || !matches!(failure, Failure::Silent(_) | Failure::Unreachable(_));
        let error = match (failure.into_error(&link.address), trouble) {
            (Error::Unavailable(what), Some(why)) => {
                let cause = match what.cause() {
                    known @ Cause::Replica(_) => known,
                    _ => Cause::Replica(None),
                };
                Error::Unavailable(Why::new(format!("{what}; its status says: {why}"), cause))
            }
            (error, _) => error,
        };
        if self.untrusted_in_a_row >= replicas {
            return Err(error);
        }
        if is_from_replica || !self.cause_is_from_replica {
            self.cause = Some(error);
            self.cause_is_from_replica = is_from_replica;
        }
        Ok(Instant::now() + pause(pauses))
    }

    /// The error for a caller whose deadline has passed.
    pub fn cause(&self) -> Error {
        self.cause
            .clone()
            .unwrap_or_else(|| Error::Unavailable("the deadline passed".into()))
    }
}

/// The `nth` back-off delay, or zero if `nth` is 0. The delay doubles each time up to
/// [`MAX_PAUSE`], and has jitter so that clients do not retry together.
fn pause(nth: u32) -> Duration {
    let Some(doublings) = nth.checked_sub(1) else {
        return Duration::ZERO;
    };
    (FIRST_PAUSE * (1 << doublings.min(8)))
        .min(MAX_PAUSE)
        .mul_f32(0.5 + fastrand::f32() / 2.0)
}
