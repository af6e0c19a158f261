//! What all of a replica's followers share: the decoded [`Tail`] of the log, their wake-ups, and a
//! health check.
//!
//! While anyone follows, one task reads each new stretch of the log into the tail, and wakes the
//! feeds that have entries in it, at the pace of the [`WakeQueue`]. It never waits for a follower,
//! or keeps anything for one: each takes its own pages from the tail. With no followers the task
//! sleeps, and the tail is freed.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use mendlog_base::Position;
use mendlog_ledger::{BankId, Caller, Restores};
use mendlog_replica::{Call, Rejection, Reply};
use mendlog_state::Query;
use mendlog_state::feed::{Cursor, Page, Tail, TailChunk};
use parking_lot::{Mutex, RwLock};
use tokio::runtime;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use super::CallerContext;
use super::connections::BankLimits;
use super::convoy::Convoy;
use super::dispatch::Dispatcher;
use super::quota::{MemoryPool, OPERATOR_POOL_BYTES};
use super::wake_queue::{TICK, WakeQueue};
use crate::observe::{Monitor, QueueName};

/// Every follower costs a client thread a write for each page, so one bank may not have any number
/// of them.
pub const MAX_FOLLOWERS_PER_BANK: usize = 32;

/// How often the replica is asked to show that it is in touch with a quorum. An idle bank is told
/// its position after every second check, which is before the clients' own check of a silent
/// replica, at 500 ms.
const HEALTH_CHECK_PERIOD: Duration = Duration::from_millis(200);

/// How long to wait after the tail could not be read. Followers read history meanwhile.
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// A feed with no entries is woken once the tail has moved this far, or its position would drop out
/// of the tail.
const MAX_UNSEEN_POSITIONS: u64 = Tail::CAPACITY as u64 / 2;

/// The followers of one replica.
pub struct Followers {
    pub monitor: Arc<Monitor>,
    /// For those that are reading history.
    pub convoy: Convoy,
    /// What cursors are checked against. A running cluster never logs a restore, so one read of it
    /// lasts.
    pub restores: OnceLock<Arc<Restores>>,
    tail: RwLock<Tail>,
    feeds: Mutex<Feeds>,
    subscribed: Notify,
}

#[derive(Default)]
struct Feeds {
    followed: HashMap<Caller, FollowedFeed>,
    queue: WakeQueue<Caller>,
    /// By the bank that is calling. The operator's followers of a bank's feed do not count.
    permits: HashMap<BankId, Arc<Semaphore>>,
}

/// A bank's feed or the whole log, with at least one follower.
struct FollowedFeed {
    /// Each change wakes the followers. It holds a refusal once they must leave this replica.
    signal: watch::Sender<Option<Rejection>>,
    /// The end of the tail when it was last put in the queue.
    queued_at: Position,
    /// Whether it has been put in the queue for anything since the last health check.
    active: bool,
}

/// One follower's access to the tail and to its feed's wake-ups.
pub struct Subscription {
    followers: Arc<Followers>,
    signal: watch::Receiver<Option<Rejection>>,
    _permit: Option<OwnedSemaphorePermit>,
}

impl Followers {
    /// Starts the task on `runtime`, to which `dispatcher` belongs.
    pub fn start(
        monitor: Arc<Monitor>,
        dispatcher: Arc<Dispatcher>,
        runtime: &runtime::Handle,
    ) -> Arc<Self> {
        let meter = |name| monitor.queues.meter(QueueName::Local(name));
        let feeds = Feeds {
            queue: WakeQueue::new(meter("feed_wakes")),
            ..Feeds::default()
        };
        let followers = Arc::new(Self {
            convoy: Convoy::new(meter("feed_catch_up")),
            monitor,
            tail: RwLock::default(),
            restores: OnceLock::new(),
            feeds: Mutex::new(feeds),
            subscribed: Notify::new(),
        });
        runtime.spawn(followers.clone().run(dispatcher));
        followers
    }

    /// Makes `caller` a follower of `feed`. `None` if it has too many already.
    pub fn subscribe(self: &Arc<Self>, caller: Caller, feed: Caller) -> Option<Subscription> {
        let mut feeds = self.feeds.lock();
        let permit = match caller {
            Caller::Operator => None,
            Caller::Bank(bank) => {
                let permits = feeds
                    .permits
                    .entry(bank)
                    .or_insert_with(|| Semaphore::new(MAX_FOLLOWERS_PER_BANK).into());
                Some(permits.clone().try_acquire_owned().ok()?)
            }
        };
        let new = || FollowedFeed {
            signal: watch::Sender::new(None),
            queued_at: Position(0),
            active: true,
        };
        let signal = feeds
            .followed
            .entry(feed)
            .or_insert_with(new)
            .signal
            .subscribe();
        self.subscribed.notify_one();
        self.monitor.feeds.followers.inc();
        Some(Subscription {
            followers: self.clone(),
            signal,
            _permit: permit,
        })
    }

    async fn run(self: Arc<Self>, dispatcher: Arc<Dispatcher>) {
        // A quota of its own, so that no caller's use of memory can stop the tail.
        let quota =
            MemoryPool::new(OPERATOR_POOL_BYTES).quota(self.monitor.callers.of(Caller::Operator));
        let limits = Arc::new(BankLimits::new(std::time::Instant::now()));
        let caller_context = CallerContext {
            caller: Caller::Operator,
            quota,
            limits,
        };
        loop {
            while self.feeds.lock().followed.is_empty() {
                self.subscribed.notified().await;
            }
            tokio::select! {
                () = self.check_health(&dispatcher, &caller_context) => {}
                () = self.read_tail(&dispatcher, &caller_context) => {}
            }
            self.tail.write().clear();
            self.monitor.feeds.tail_bytes.set(0);
        }
    }

    /// Keeps the tail up to date, and never returns.
    async fn read_tail(&self, dispatcher: &Dispatcher, caller_context: &CallerContext) {
        loop {
            let after = self.tail.read().through();
            let pause = match self
                .keep_waking(dispatcher.call(caller_context, Call::Tail(after)))
                .await
            {
                Ok(Reply::Tail(Some(chunk))) => {
                    let reaches_end = chunk.reaches_end();
                    self.add(chunk);
                    reaches_end.then_some(TICK)
                }
                Ok(_) => None,
                Err(_) => {
                    self.tail.write().clear();
                    Some(RETRY_PAUSE)
                }
            };
            self.monitor
                .feeds
                .tail_bytes
                .set(self.tail.read().bytes() as i64);
            self.feeds.lock().wake_due();
            if let Some(pause) = pause {
                sleep(pause).await;
            }
        }
    }

    /// Goes on emptying the queue while waiting for something else.
    async fn keep_waking<T>(&self, other: impl Future<Output = T>) -> T {
        let mut other = pin!(other);
        while !self.feeds.lock().queue.is_empty() {
            match timeout(TICK, &mut other).await {
                Ok(output) => return output,
                Err(_) => self.feeds.lock().wake_due(),
            }
        }
        other.await
    }

    fn add(&self, chunk: TailChunk) {
        let through = chunk.through();
        let banks: Vec<BankId> = chunk.banks().collect();
        // The chunk must be in the tail before anyone is woken for it.
        let follows = self.tail.write().push(chunk);

        let Feeds {
            followed, queue, ..
        } = &mut *self.feeds.lock();
        let now = Instant::now();
        for (&caller, feed) in followed {
            let has_entries = match caller {
                Caller::Operator => true,
                Caller::Bank(bank) => banks.binary_search(&bank).is_ok(),
            };
            if has_entries
                || !follows
                || through.0.saturating_sub(feed.queued_at.0) > MAX_UNSEEN_POSITIONS
            {
                feed.queued_at = through;
                feed.active = true;
                queue.push(caller, now);
            }
        }
    }

    /// Makes a linearizable read now and then, on behalf of all followers, since a replica that is
    /// cut off would otherwise look like a quiet log. Returns when nobody follows any more, or all
    /// have been told to leave.
    async fn check_health(&self, dispatcher: &Dispatcher, caller_context: &CallerContext) {
        loop {
            sleep(HEALTH_CHECK_PERIOD).await;
            let nothing = Query::Log {
                after: Position(0),
                limit: 0,
            };
            let result = dispatcher
                .call(caller_context, Call::Read(Caller::Operator, nothing))
                .await;
            let mut feeds = self.feeds.lock();
            feeds.followed.retain(|_, feed| !feed.signal.is_closed());
            match result {
                Ok(_) => feeds.wake_idle(),
                // This says nothing about the replica's health.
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
            if let Some(feed) = self.followed.get(&caller) {
                feed.signal.send_replace(None);
            }
        }
    }

    /// Wakes the feeds that have had nothing since the last health check, so that they report their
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
            feed.signal.send_replace(Some(refusal));
        }
    }
}

impl Subscription {
    /// Waits until there may be more than there was when this or [`skip_wait`](Self::skip_wait)
    /// last returned, or it is time to report the position. Fails if the follower must leave this
    /// replica.
    pub async fn wait(&mut self) -> Result<(), Rejection> {
        // The channel closes only after a refusal has been put in it.
        self.signal.changed().await.ok();
        self.skip_wait()
    }

    /// For a follower that is behind, and so is about to read in any case.
    pub fn skip_wait(&mut self) -> Result<(), Rejection> {
        self.signal.borrow_and_update().map_or(Ok(()), Err)
    }

    /// The cursor's next page, if the tail has it.
    pub fn read(&self, cursor: &mut Cursor) -> Option<Page> {
        cursor.read_tail(&self.followers.tail.read())
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.followers.monitor.feeds.followers.dec();
    }
}
