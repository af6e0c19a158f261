//! State shared by a replica's subscribers, which are the `ReadLog` calls with `follow` set: the
//! decoded [`Tail`] of the log, their wake-ups, and a health check.
//!
//! While there are subscribers, one task reads newly applied entries into the tail, and wakes the
//! feeds that have entries among them, paced by the [`WakeQueue`]. The task never waits for a
//! subscriber or buffers anything for one: each reads its own pages from the tail. With no
//! subscribers the task sleeps, and the tail is freed.
//!
//! Another task watches the replica's link while feeds are busy. It sets the [`LinkPacer`]'s rate,
//! and sends feeds to other replicas if the link has no room for them.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use mendlog_base::Position;
use mendlog_ledger::{Caller, Holder, Restores};
use mendlog_replica::{Call, Rejection, Reply};
use mendlog_state::Query;
use mendlog_state::feed::{
    Cursor, LinkPeriod, LinkShare, PageEncoder, PageSummary, Tail, TailChunk,
};
use parking_lot::{Mutex, RwLock};
use tokio::runtime;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use super::CallerContext;
use crate::config::{
    FEED_HEALTH_CHECK_PERIOD, FEED_LEVEL_AGE, MAX_BANK_SUBSCRIPTIONS, MAX_MOVED_FEEDS,
    MOVED_FEED_MEMORY, MOVED_FEEDS_DIVISOR, TAIL_RETRY_PAUSE,
};

use super::catch_up::CatchUp;
use super::dispatch::Dispatcher;
use super::link_pacer::LinkPacer;
use super::shared_scan::SharedScan;
use super::wake_queue::WakeQueue;
use crate::metrics::{Metrics, QueueName};

/// A feed that has had no new entries of its own is still woken once the log has advanced by this
/// many positions, so that its cursor advances too. Otherwise the cursor would fall behind the
/// start of the in-memory tail.
const MAX_UNSEEN_POSITIONS: u64 = Tail::CAPACITY as u64 / 2;

/// Why a feed must continue at another replica.
#[derive(Clone, Copy)]
pub enum CutOff {
    /// The replica has refused a read.
    Rejected(Rejection),
    /// The replica's link has too little room.
    LinkFull,
}

impl From<Rejection> for CutOff {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(rejection)
    }
}

/// The shared state of all subscribers on one replica.
pub struct Subscribers {
    /// The metrics in which feeds, their pages and the tail's size are recorded.
    pub metrics: Arc<Metrics>,
    /// Synchronizes the feeds that are reading the stored log to catch up.
    pub shared_scan: SharedScan,
    /// Paces the feeds that are behind, whether or not they follow the log.
    pub link_pacer: LinkPacer,
    /// The ledger's past restores, against which feeds' cursors are checked. They are read from the
    /// replica only once, because a restore is done offline and so cannot happen while this process
    /// runs.
    pub restores: OnceLock<Arc<Restores>>,
    tail: RwLock<Tail>,
    catch_up: Arc<CatchUp>,
    feeds: Mutex<Feeds>,
    subscribed: Notify,
}

#[derive(Default)]
struct Feeds {
    followed: HashMap<Caller, FollowedFeed>,
    queue: WakeQueue<Caller>,
    /// For each bank, a semaphore that limits how many subscriptions the bank may have open. The
    /// operator's subscriptions to a bank's feed do not count.
    permits: HashMap<Holder, Arc<Semaphore>>,
    /// When each feed was last sent away for lack of room on the link.
    moved_at: HashMap<Caller, Instant>,
}

/// A feed (one bank's, or the whole log) that has at least one subscriber.
struct FollowedFeed {
    /// Wakes the feed's subscribers each time a value is sent. The value is `None` for a normal
    /// wake-up, and a reason when the subscribers must move to another replica.
    signal: watch::Sender<Option<CutOff>>,
    /// The bytes that its subscribers have been sent, which are halved at each health check.
    sent: Arc<AtomicU64>,
    /// The last position in the in-memory tail when this feed was last put in the wake queue.
    queued_at: Position,
    /// Whether this feed has been created or queued for a wake-up since the last health check, or
    /// was woken by that check.
    active: bool,
    /// Whether the feed is in the wake queue. Most are on a busy log, and need no look at a new chunk.
    is_queued: bool,
}

impl FollowedFeed {
    fn new() -> Self {
        Self {
            signal: watch::Sender::new(None),
            sent: Arc::default(),
            queued_at: Position(0),
            active: true,
            is_queued: false,
        }
    }
}

/// One subscriber's access to the tail and to its feed's wake-ups.
pub struct Subscription {
    subscribers: Arc<Subscribers>,
    signal: watch::Receiver<Option<CutOff>>,
    sent: Arc<AtomicU64>,
    _permit: Option<OwnedSemaphorePermit>,
}

impl Subscribers {
    /// Starts the task that reads the tail on `runtime`, to which `dispatcher` must belong.
    pub fn start(
        metrics: Arc<Metrics>,
        dispatcher: Arc<Dispatcher>,
        runtime: &runtime::Handle,
    ) -> Arc<Self> {
        let meter = |name| metrics.queues.meter(QueueName::Local(name));
        let feeds = Feeds {
            queue: WakeQueue::new(meter("feed_wakes")),
            ..Feeds::default()
        };
        let subscribers = Arc::new(Self {
            shared_scan: SharedScan::new(meter("feed_catch_up")),
            link_pacer: LinkPacer::default(),
            catch_up: CatchUp::start(
                dispatcher.clone(),
                CallerContext::internal(&metrics),
                runtime,
            ),
            metrics,
            tail: RwLock::default(),
            restores: OnceLock::new(),
            feeds: Mutex::new(feeds),
            subscribed: Notify::new(),
        });
        runtime.spawn(subscribers.clone().share_link(dispatcher.clone()));
        runtime.spawn(subscribers.clone().run(dispatcher));
        subscribers
    }

    /// Subscribes `caller` to `feed`. `None` if the caller has too many subscriptions.
    pub fn subscribe(self: &Arc<Self>, caller: Holder, feed: Caller) -> Option<Subscription> {
        let mut feeds = self.feeds.lock();
        let permit = match caller {
            Holder::Operator(_) => None,
            limited => {
                let permits = feeds
                    .permits
                    .entry(limited)
                    .or_insert_with(|| Semaphore::new(MAX_BANK_SUBSCRIPTIONS).into());
                Some(permits.clone().try_acquire_owned().ok()?)
            }
        };
        let followed = feeds.followed.entry(feed).or_insert_with(FollowedFeed::new);
        self.subscribed.notify_one();
        self.metrics.feeds.subscribers.inc();
        Some(Subscription {
            subscribers: self.clone(),
            signal: followed.signal.subscribe(),
            sent: followed.sent.clone(),
            _permit: permit,
        })
    }

    async fn run(self: Arc<Self>, dispatcher: Arc<Dispatcher>) {
        let caller_context = CallerContext::internal(&self.metrics);
        loop {
            while self.feeds.lock().followed.is_empty() {
                self.subscribed.notified().await;
            }
            tokio::select! {
                () = self.check_health(&dispatcher, &caller_context) => {}
                () = self.read_tail(&dispatcher, &caller_context) => {}
            }
            self.clear_tail();
            self.metrics.feeds.tail_bytes.set(0);
        }
    }

    async fn share_link(self: Arc<Self>, dispatcher: Arc<Dispatcher>) {
        tokio::join!(self.link_pacer.run(), self.watch_link(&dispatcher));
    }

    /// Measures the link as often as the feeds' traffic calls for, and acts on the result.
    async fn watch_link(&self, dispatcher: &Dispatcher) {
        let caller_context = CallerContext::internal(&self.metrics);
        let mut share = LinkShare::default();
        let mut began = Instant::now();
        loop {
            let log_rate = self.feeds.lock().queue.log_rate();
            let mut period = LinkPeriod {
                length: std::mem::replace(&mut began, Instant::now()).elapsed(),
                ..self.link_pacer.end_period(log_rate)
            };
            let is_catching_up =
                period.was_limited || LinkShare::is_worth_measuring(period.paced, period.length);
            let is_busy = LinkShare::is_worth_measuring(period.sent, period.length);
            if (is_catching_up || is_busy || share.is_queued() && period.sent > 0)
                && let Ok(Reply::LinkDelay(delay)) =
                    dispatcher.call(&caller_context, Call::LinkDelay).await
            {
                period.queue = delay;
            }
            if share.is_queued() {
                let seconds = period.length.as_secs_f64();
                self.metrics.feeds.link_queued.inc_by(seconds);
            }
            if share.observe(&period) {
                self.feeds.lock().move_largest(began);
            }
            self.link_pacer.set_rate(share.rate());
            if !is_catching_up && !share.is_queued() {
                let limited = self.link_pacer.limited();
                timeout(FEED_HEALTH_CHECK_PERIOD, limited).await.ok();
            }
            sleep(LinkShare::PERIOD).await;
        }
    }

    /// Empties the tail, and frees its entries without keeping the client threads waiting.
    fn clear_tail(&self) {
        let old = std::mem::take(&mut *self.tail.write());
        drop(old);
    }

    /// Keeps the tail up to date, and never returns.
    async fn read_tail(&self, dispatcher: &Dispatcher, caller_context: &CallerContext) {
        loop {
            let after = self.tail.read().next_after();
            let pause = match self
                .keep_waking(dispatcher.call(caller_context, Call::Tail(after)))
                .await
            {
                Ok(Reply::Tail(Some(chunk))) => {
                    let reaches_end = chunk.reaches_end();
                    self.add(chunk);
                    reaches_end.then(|| self.feeds.lock().queue.tick())
                }
                Ok(_) => None,
                Err(_) => {
                    self.clear_tail();
                    Some(TAIL_RETRY_PAUSE)
                }
            };
            let bytes = self.tail.read().bytes() + self.catch_up.backlog.read().bytes();
            self.metrics.feeds.tail_bytes.set(bytes as i64);
            self.feeds.lock().wake_due();
            if let Some(pause) = pause {
                sleep(pause).await;
            }
        }
    }

    /// Awaits `other`, and meanwhile keeps waking the queued feeds on each tick.
    async fn keep_waking<T>(&self, other: impl Future<Output = T>) -> T {
        let mut other = pin!(other);
        while !self.feeds.lock().queue.is_empty() {
            let tick = self.feeds.lock().queue.tick();
            match timeout(tick, &mut other).await {
                Ok(output) => return output,
                Err(_) => self.feeds.lock().wake_due(),
            }
        }
        other.await
    }

    /// Appends new entries to the tail, and queues a wake-up for each feed that needs one.
    fn add(&self, chunk: TailChunk) {
        let through = chunk.through();
        let after = chunk.after();
        // Add the chunk before queuing wake-ups, so that a woken feed finds it.
        let pushed = self.tail.write().push(chunk);

        let tail = self.tail.read();
        let Feeds {
            followed, queue, ..
        } = &mut *self.feeds.lock();
        let now = Instant::now();
        queue.count_entries(through - after, now);
        for (&caller, feed) in followed.iter_mut().filter(|it| !it.1.is_queued) {
            let has_entries = match caller {
                Caller::Operator => true,
                Caller::Bank(bank) => tail.has_entries_after(after, bank),
            };
            if has_entries
                || !pushed.follows
                || through.0.saturating_sub(feed.queued_at.0) > MAX_UNSEEN_POSITIONS
            {
                feed.queued_at = through;
                feed.active = true;
                feed.is_queued = true;
                queue.push(caller, now);
            }
        }
    }

    /// Periodically checks, with a linearizable read, that this replica can reach a quorum. Without
    /// the check, subscribers could not tell a partitioned replica from an idle log. Returns when
    /// no subscribers are left, or after a failed check has told them all to move to another
    /// replica.
    async fn check_health(&self, dispatcher: &Dispatcher, caller_context: &CallerContext) {
        loop {
            sleep(FEED_HEALTH_CHECK_PERIOD).await;
            let nothing = Query::Log {
                after: Position(0),
                limit: 0,
            };
            let result = dispatcher
                .call(caller_context, Call::Read(Caller::Operator, nothing))
                .await;
            let mut feeds = self.feeds.lock();
            feeds.followed.retain(|_, feed| !feed.signal.is_closed());
            for feed in feeds.followed.values() {
                feed.sent.fetch_sub(feed.sent.load(Relaxed) / 2, Relaxed);
            }
            match result {
                Ok(_) => feeds.wake_idle(),
                // Overload does not mean that the replica has lost its quorum.
                Err(Rejection::Overloaded(_)) => {}
                Err(refusal) => feeds.end_all(refusal),
            }
            if feeds.followed.is_empty() {
                return;
            }
        }
    }
}

impl Feeds {
    fn wake_due(&mut self) {
        for caller in self.queue.take_due(Instant::now()) {
            if let Some(feed) = self.followed.get_mut(&caller) {
                feed.is_queued = false;
                feed.signal.send_replace(None);
            }
        }
    }

    /// Wakes the feeds that have been idle since the last health check, so that they report their
    /// position.
    fn wake_idle(&mut self) {
        for feed in self.followed.values_mut() {
            feed.active = !feed.active;
            if feed.active {
                feed.signal.send_replace(None);
            }
        }
    }

    fn end_all(&mut self, refusal: Rejection) {
        for (_, feed) in self.followed.drain() {
            feed.signal.send_replace(Some(refusal.into()));
        }
    }

    /// Sends the largest feeds to other replicas.
    fn move_largest(&mut self, now: Instant) {
        self.moved_at.retain(|_, at| now - *at < MOVED_FEED_MEMORY);
        let sizes = self
            .followed
            .iter()
            .map(|(&caller, feed)| (feed.sent.load(Relaxed), caller));
        let mut sizes = Vec::from_iter(sizes);
        let mut excess = sizes.iter().map(|it| it.0).sum::<u64>() / MOVED_FEEDS_DIVISOR;
        sizes.retain(|(sent, caller)| *sent > 0 && !self.moved_at.contains_key(caller));
        sizes.sort_unstable_by_key(|it| Reverse(it.0));
        for (sent, caller) in sizes.into_iter().take(MAX_MOVED_FEEDS) {
            if excess > 0
                && let Some(feed) = self.followed.remove(&caller)
            {
                feed.signal.send_replace(Some(CutOff::LinkFull));
                self.moved_at.insert(caller, now);
                excess = excess.saturating_sub(sent);
            }
        }
    }
}

impl Subscription {
    /// Waits until the feed may have new entries, or should report its position. It returns at once
    /// if there has been a wake-up since the last call to this method or to
    /// [`skip_wait`](Self::skip_wait). Fails if the subscriber must move to another replica.
    pub async fn wait(&mut self) -> Result<(), CutOff> {
        // Ignore a closed channel: it closes only after a reason has been stored, which
        // `skip_wait` returns.
        self.signal.changed().await.ok();
        self.skip_wait()
    }

    /// Consumes any pending wake-up without waiting, for a subscriber that is behind and will read
    /// anyway. Fails like [`Self::wait`].
    pub fn skip_wait(&mut self) -> Result<(), CutOff> {
        self.signal.borrow_and_update().map_or(Ok(()), Err)
    }

    /// Counts a page of `bytes`, and returns whether its subscriber is level with the log.
    pub fn count(&self, page: PageSummary, bytes: usize) -> bool {
        self.sent.fetch_add(bytes as u64, Relaxed);
        let newest = self.subscribers.tail.read().time();
        (page.oldest.zip(newest)).is_some_and(|(oldest, newest)| newest - oldest < FEED_LEVEL_AGE)
    }

    /// Encodes the cursor's next page, if the tail has it.
    pub fn read(&self, cursor: &mut Cursor, encoder: &mut PageEncoder) -> Option<PageSummary> {
        cursor.encode_tail(&self.subscribers.tail.read(), encoder)
    }

    /// If the cursor is behind the tail, has its next page loaded into the backlog if that is
    /// worthwhile. Returns false if the load is still to come.
    pub async fn prepare_backlog(&self, cursor: &Cursor) -> bool {
        let Subscribers { tail, catch_up, .. } = &*self.subscribers;
        let tail_start = tail.read().start().filter(|&it| it > cursor.position());
        match tail_start.filter(|_| cursor.opened_at().is_some()) {
            Some(tail_start) => catch_up.prepare(cursor, tail_start).await,
            None => true,
        }
    }

    /// Encodes the cursor's next page, if the backlog has it.
    pub fn read_backlog(
        &self,
        cursor: &mut Cursor,
        encoder: &mut PageEncoder,
    ) -> Option<PageSummary> {
        let log_end = self.subscribers.tail.read().through()?;
        cursor.encode_backlog(&self.subscribers.catch_up.backlog.read(), log_end, encoder)
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.subscribers.metrics.feeds.subscribers.dec();
    }
}

#[cfg(test)]
mod tests {
    use mendlog_ledger::BankId;

    use super::*;

    #[test]
    fn the_largest_feeds_are_sent_away_and_not_again_soon_after_they_come_back() {
        let mut feeds = Feeds::default();
        let mut moved_at = |now| {
            let signals = [10, 20, 19, 18, 17, 16]
                .into_iter()
                .zip(0..)
                .map(|(sent, bank)| {
                    let feed = FollowedFeed::new();
                    feed.sent.store(sent, Relaxed);
                    let signal = feed.signal.subscribe();
                    feeds.followed.insert(Caller::Bank(BankId(bank)), feed);
                    (bank, signal)
                });
            let mut signals = Vec::from_iter(signals);
            feeds.move_largest(now);
            signals.retain(|it| matches!(*it.1.borrow(), Some(CutOff::LinkFull)));
            Vec::from_iter(signals.iter().map(|it| it.0))
        };
        let now = Instant::now();
        assert_eq!(moved_at(now), [1, 2]);
        assert_eq!(moved_at(now + MOVED_FEED_MEMORY / 2), [3, 4]);
        assert_eq!(moved_at(now + MOVED_FEED_MEMORY), [1, 2]);
    }
}
