//! Which replica a client talks to, how long it waits there, and when it moves on.
//!
//! Any replica takes any call, so a client never looks for the primary. It stays where it is until
//! an error or a silence, and then takes the next address. Moving needlessly is safe, since a write
//! that is sent twice runs once; so patience starts short, and grows while moving does not help.
//! But it is not free when every client does it at once, so a replica that shows that it is up is
//! given longer.
//!
//! Its first replica is its *home*. While it is away it looks in there now and then, and goes back
//! once all has been well for a while. Otherwise each restart would leave one replica idle, and the
//! others busier.

use std::future::pending;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::error::require;
use crate::link::{Address, Failure, Link, Services};
use crate::{Error, Options, Result};

/// A replica promises an answer or an error within 5 s, so there is no use in waiting much longer.
const MAX_PATIENCE: Duration = Duration::from_secs(6);
const PATIENCE_PER_ITEM: Duration = Duration::from_micros(50);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// A bank's share and its rate limits are the same at every replica, so moving would only add
/// connections. But one replica may have a poor link or be short of memory, so it is left once it
/// has done nothing but refuse for this long.
const MAX_OVERLOADED: Duration = Duration::from_secs(3);
/// A write may wait 750 ms at its replica and as long again at the primary, before it runs or is
/// refused. A copy sent meanwhile would only join the same queues.
const MAX_QUEUED: Duration = Duration::from_millis(1750);
/// After an outage every caller has a write to resolve. All at once, they would make another
/// outage.
const WRITES_AT_ONCE: usize = 32;
/// A greeting needs no primary, so it is slow after this part of the patience that allows for a
/// fail-over.
const GREETING_PART: u32 = 4;
/// How many times `Options::patience` a stream waits further at a replica that is up.
const REPRIEVE: u32 = 2;
const HOME: usize = 0;
/// How many probes in a row its home must answer before a client goes back.
const PROBES: u32 = 3;

/// What a client has had to do so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// How often it left a replica.
    pub moves: u64,
    /// How often the cluster told it to slow down.
    pub overloads: u64,
}

pub(crate) struct Route {
    pub options: Options,
    /// Turns for writes that are calls of their own, and so outside the pipeline's window.
    pub turns: Semaphore,
    addresses: Vec<Address>,
    place: Mutex<Place>,
    /// How often the client has gone home.
    returns: AtomicU64,
    /// Of calls with one request and one answer.
    pace: AnswerLatency,
    itself: Weak<Self>,
}

struct Place {
    /// For each replica, the present stay or the last.
    links: Vec<Arc<Link>>,
    current: usize,
    /// Whether a task is looking in at home.
    watching: bool,
    stats: Stats,
}

impl Place {
    fn next(&self) -> usize {
        (self.current + 1) % self.links.len()
    }

    fn renew(&mut self, replica: usize) -> Arc<Link> {
        self.links[replica] = Arc::new(self.links[replica].again());
        self.links[replica].clone()
    }
}

/// Decides how long a silent replica is waited for. Each replica has its own queues for reads, so
/// another may be quicker.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CallKind {
    Read,
    Write,
}

/// A call that ended without an answer.
pub(crate) struct GaveUp {
    pub error: Error,
    /// Whether some attempt reached a replica that did not say that nothing ran.
    pub may_have_run: bool,
}

impl Route {
    pub fn new(mut addresses: Vec<Address>, options: Options) -> Result<Arc<Self>> {
        require(
            !addresses.is_empty(),
            "a client needs the address of at least one replica",
        )?;
        if !options.in_order {
            fastrand::shuffle(&mut addresses);
        }
        let links = addresses
            .iter()
            .map(|address| Arc::new(Link::new(address.clone(), options.tls.clone())));
        let place = Place {
            links: links.collect(),
            current: HOME,
            watching: false,
            stats: Stats::default(),
        };
        Ok(Arc::new_cyclic(|itself| Self {
            options,
            turns: Semaphore::new(WRITES_AT_ONCE),
            addresses,
            place: Mutex::new(place),
            returns: AtomicU64::new(0),
            pace: AnswerLatency::default(),
            itself: itself.clone(),
        }))
    }

    pub fn link(&self) -> Arc<Link> {
        let place = self.place.lock();
        place.links[place.current].clone()
    }

    pub fn stats(&self) -> Stats {
        self.place.lock().stats
    }

    pub fn returns(&self) -> u64 {
        self.returns.load(Relaxed)
    }

    /// Waits until `link` is open. Replicas are lost by the site, so if one that the client has
    /// moved to is slow to greet it, the next is greeted too. Should that answer first, this one
    /// counts as silent.
    pub async fn open(&self, link: &Arc<Link>) -> Result<Arc<Services>, Failure> {
        let overtaken = async {
            let began = Instant::now();
            sleep(self.options.patience / GREETING_PART).await;
            match self.beyond(link) {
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

    /// Not from home: when many clients start together all greetings are slow, and more would not
    /// help.
    fn beyond(&self, link: &Arc<Link>) -> Option<Arc<Link>> {
        let place = self.place.lock();
        (place.current != HOME && Arc::ptr_eq(&place.links[place.current], link))
            .then(|| place.links[place.next()].clone())
    }

    /// Ends when a write whose patience has so long `left` should give up, if it is still silent
    /// then.
    ///
    /// If the replica is up, the silence is most likely a change of primary, and the same
    /// everywhere. Its frontend will send everything again by itself, sooner than the client could
    /// do so elsewhere. And while it says that it is serving, the write is most likely waiting for
    /// its turn in a queue.
    pub async fn sit_out(&self, services: &Services, left: Duration) {
        let began = Instant::now();
        let mut end = began + left;
        if timeout_at(end, services.is_up()).await.unwrap_or(false) {
            // Each answer buys only a little more time, so a replica that fails meanwhile is soon
            // left.
            end += self.options.patience * REPRIEVE;
            while end < began + MAX_QUEUED {
                sleep_until(end - self.options.patience / 2).await;
                if !timeout_at(end, services.is_serving())
                    .await
                    .unwrap_or(false)
                {
                    break;
                }
                end = (end + self.options.patience).min(began + MAX_QUEUED);
            }
        }
        sleep_until(end).await;
    }

    /// Ends when a call whose patience runs out at `limit` should try another replica.
    async fn outlast(&self, kind: CallKind, services: &Services, limit: Instant) {
        if kind == CallKind::Write {
            let half = limit.saturating_duration_since(Instant::now()) / 2;
            sleep(half).await;
            // Boxed, because few calls get this far.
            Box::pin(self.sit_out(services, half)).await;
        } else {
            sleep_until(limit).await;
        }
    }

    /// Many calls see one link fail, and only the first of them moves the client.
    fn leave(&self, failed: &Arc<Link>) {
        let place = &mut *self.place.lock();
        if Arc::ptr_eq(&place.links[place.current], failed) {
            place.stats.moves += 1;
            place.current = place.next();
            place.renew(place.next());
            place.renew(place.current);
            if !std::mem::replace(&mut place.watching, true) {
                tokio::spawn(Self::watch_home(
                    self.itself.clone(),
                    self.options.return_after / PROBES,
                ));
            }
        }
    }

    /// Runs from when the client leaves home until it is back, or dropped.
    async fn watch_home(route: Weak<Self>, gap: Duration) {
        let (mut healthy, mut moves) = (0, None);
        while healthy < PROBES {
            // Partly random, so that clients that left together do not come back together.
            sleep(gap.mul_f32(0.5 + fastrand::f32())).await;
            let Some(route) = route.upgrade() else { return };
            // In the midst of trouble, going home would only be one more move.
            let settled = moves
                .replace(route.stats().moves)
                .is_none_or(|before| Some(before) == moves);
            healthy = if settled && route.is_well_at_home().await {
                healthy + 1
            } else {
                0
            };
        }
        if let Some(route) = route.upgrade() {
            route.go_home();
        }
    }

    async fn is_well_at_home(&self) -> bool {
        let home = match &mut *self.place.lock() {
            place if place.current == HOME => return true,
            place => place.renew(HOME),
        };
        let patience = Retries::default().patience(self, &self.pace, 0);
        // A dial and a greeting may come before the read.
        matches!(
            timeout(patience.saturating_mul(2), home.probe()).await,
            Ok(Ok(()))
        )
    }

    /// Connections to the other replicas close, once the calls that are on them end.
    fn go_home(&self) {
        let place = &mut *self.place.lock();
        for (link, address) in place.links.iter_mut().zip(&self.addresses).skip(HOME + 1) {
            *link = Arc::new(Link::new(address.clone(), self.options.tls.clone()));
        }
        place.current = HOME;
        place.watching = false;
        self.returns.fetch_add(1, Relaxed);
    }

    /// Tries `attempt`, a call about so many `items`, on one replica after another until the
    /// deadline.
    ///
    /// An attempt that outlasts its patience is left running beside the next, and the first answer
    /// wins. Cancelling it would throw a slow read's work away each time, and the read might never
    /// finish.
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
        let (mut retries, mut may_have_run) = (Retries::default(), false);
        let mut overdue = FuturesUnordered::new();
        loop {
            let (link, began) = (self.link(), Instant::now());
            let limit = deadline.min(began + retries.patience(self, &self.pace, items));
            let silence = Failure::Silent(limit.saturating_duration_since(began));
            let failure = match wait(self.open(&link), limit, &mut overdue).await {
                Waited::Overtaken(answer) => return Ok(answer),
                Waited::InVain => silence,
                Waited::Done(Err(failure)) => failure,
                Waited::Done(Ok(services)) => {
                    let mut sent = Box::pin(attempt(services.clone()));
                    let answer = async {
                        tokio::select! {
                            biased;
                            answer = &mut sent => Some(answer),
                            () = self.outlast(kind, &services, limit) => None,
                        }
                    };
                    let failure = match wait(answer, deadline, &mut overdue).await {
                        Waited::Overtaken(answer) => return Ok(answer),
                        Waited::Done(Some(Ok(answer))) => {
                            self.pace.record(began.elapsed());
                            return Ok(answer);
                        }
                        Waited::Done(Some(Err(failure))) => failure,
                        Waited::Done(None) | Waited::InVain => {
                            overdue.push(sent);
                            Failure::Silent(began.elapsed())
                        }
                    };
                    may_have_run |= !matches!(failure, Failure::Final(_) | Failure::Distrusted(_));
                    failure
                }
            };
            let is_last_try = limit == deadline || Instant::now() >= deadline;
            if matches!(failure, Failure::Silent(_)) && is_last_try && retries.cause.is_some() {
                // The last scrap of one call's time is no trial of a replica, and no reason for all
                // to leave it.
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
            if let Waited::Overtaken(answer) =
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
    InVain,
    /// An earlier attempt was answered after all.
    Overtaken(T),
}

async fn wait<E, T>(
    event: impl Future<Output = E>,
    limit: Instant,
    overdue: &mut FuturesUnordered<impl Future<Output = Result<T, Failure>>>,
) -> Waited<E, T> {
    let late_answer = async {
        loop {
            match overdue.next().await {
                Some(Ok(answer)) => return answer,
                // Its silence was already counted as its failure.
                Some(Err(_)) => {}
                None => pending().await,
            }
        }
    };
    tokio::select! {
        biased;
        answer = late_answer => Waited::Overtaken(answer),
        happened = timeout_at(limit, event) => happened.map_or(Waited::InVain, Waited::Done),
    }
}

/// A moving average of how long answers take, in microseconds.
#[derive(Default)]
pub(crate) struct AnswerLatency(AtomicU64);

impl AnswerLatency {
    pub fn record(&self, waited: Duration) {
        // A sample lost to a race does no harm.
        self.0.store(
            (7 * self.0.load(Relaxed) + waited.as_micros() as u64) / 8,
            Relaxed,
        );
    }
}

/// The failures since the last answer.
#[derive(Default)]
pub(crate) struct Retries {
    failures: u32,
    overloads: u32,
    /// When the present replica first refused.
    overloaded_since: Option<Instant>,
    distrusts_in_a_row: usize,
    silences: u32,
    cause: Option<Error>,
    /// Whether `cause` is a replica's own words, which say more than a refused connection does.
    cause_was_told: bool,
}

impl Retries {
    pub fn patience(&self, route: &Route, pace: &AnswerLatency, items: usize) -> Duration {
        let usual = Duration::from_micros(pace.0.load(Relaxed));
        let least = route.options.patience + PATIENCE_PER_ITEM * items as u32;
        let patience = least
            .max(4 * usual)
            .mul_f32(1.5_f32.powi(self.silences.min(16) as i32));
        patience.min(MAX_PATIENCE).max(least)
    }

    /// Acts on a failure. Says when to try again, or that there is no use in it.
    pub fn after(&mut self, failure: Failure, link: &Arc<Link>, route: &Route) -> Result<Instant> {
        let replicas = route.addresses.len();
        let distrusted = matches!(failure, Failure::Distrusted(_));
        self.distrusts_in_a_row = if distrusted {
            self.distrusts_in_a_row + 1
        } else {
            0
        };
        let pauses = match failure {
            Failure::Final(error) => {
                if !link.is_open() {
                    route.leave(link);
                }
                return Err(error);
            }
            Failure::Overloaded(_) => {
                route.place.lock().stats.overloads += 1;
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
                // Each replica gets its turn at once, and each full round earns a longer pause.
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
            .filter(|_| matches!(failure, Failure::Silent(_) | Failure::Unable(_)));
        let told =
            trouble.is_some() || !matches!(failure, Failure::Silent(_) | Failure::Unreachable(_));
        let error = match (failure.into_error(&link.address), trouble) {
            (Error::Unavailable(what), Some(why)) => {
                Error::Unavailable(format!("{what}; its status says: {why}"))
            }
            (error, _) => error,
        };
        if self.distrusts_in_a_row >= replicas {
            return Err(error);
        }
        if told || !self.cause_was_told {
            self.cause = Some(error);
            self.cause_was_told = told;
        }
        Ok(Instant::now() + pause(pauses))
    }

    /// What to tell a caller whose deadline has come.
    pub fn cause(&self) -> Error {
        self.cause
            .clone()
            .unwrap_or_else(|| Error::Unavailable("the deadline passed".to_owned()))
    }
}

/// The length of the `nth` pause: doubling, and partly random so that clients do not come back
/// together.
fn pause(nth: u32) -> Duration {
    let Some(doublings) = nth.checked_sub(1) else {
        return Duration::ZERO;
    };
    (FIRST_PAUSE * (1 << doublings.min(8)))
        .min(MAX_PAUSE)
        .mul_f32(0.5 + fastrand::f32() / 2.0)
}
