//! Fills the [`Backlog`] for followers that are behind the tail.
//!
//! A follower has a chunk loaded if that is cheaper than reading through the bank index: when many
//! banks are near the same place, or when its own feed is dense. One task loads the chunks, as the
//! [`LoadQueue`] decides.

use std::collections::HashMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use mendlog_base::Position;
use mendlog_ledger::Caller;
use mendlog_replica::{Call, Reply};
use mendlog_state::feed::{Backlog, Cursor, LoadQueue};
use parking_lot::{Mutex, RwLock};
use tokio::runtime;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::CallerContext;
use super::dispatch::Dispatcher;
use crate::config::{BACKLOG_KEPT_TIME, BACKLOG_MAX_WAIT, SCAN_MIN_GROUP_BANKS};

/// A replica's backlog, and the followers that are behind its tail.
pub struct CatchUp {
    pub backlog: RwLock<Backlog>,
    /// Where each such feed last was, and when.
    behind: Mutex<HashMap<Caller, (Position, Instant)>>,
    wants: mpsc::UnboundedSender<Want>,
}

/// A follower's need for the entries after a position.
struct Want {
    feed: Caller,
    after: Position,
    tail_start: Position,
    /// Dropped when the backlog has them or cannot get them, if it lacks them now.
    waiter: Option<oneshot::Sender<()>>,
}

impl CatchUp {
    /// Starts the task that loads chunks on `runtime`, to which `dispatcher` must belong.
    pub fn start(
        dispatcher: Arc<Dispatcher>,
        caller: CallerContext,
        runtime: &runtime::Handle,
    ) -> Arc<Self> {
        let (wants, mut wanted) = mpsc::unbounded_channel();
        let catch_up = Arc::new(Self {
            backlog: RwLock::default(),
            behind: Mutex::default(),
            wants,
        });
        let shared = catch_up.clone();
        runtime.spawn(async move {
            while let Some(first) = wanted.recv().await {
                shared.load(first, &mut wanted, &dispatcher, &caller).await;
                let unused = std::mem::take(&mut *shared.backlog.write());
                drop(unused);
            }
        });
        catch_up
    }

    /// Records that `cursor` is behind the tail, which begins after `tail_start`. If the backlog lacks
    /// its next entry and that is worth loading, waits until the backlog has it or the load has failed.
    /// Returns false if neither has happened after [`BACKLOG_MAX_WAIT`].
    pub async fn prepare(&self, cursor: &Cursor, tail_start: Position) -> bool {
        let after = cursor.position();
        let now = Instant::now();
        self.behind.lock().insert(cursor.feed(), (after, now));
        // The operator's feed is read a block at a time anyway.
        let is_dense = cursor.is_dense() && cursor.feed() != Caller::Operator;
        if !(is_dense || self.has_group(after, now)) {
            return true;
        }
        let missing = self.backlog.read().missing(after);
        let (waiter, loaded) = missing.map(|_| oneshot::channel()).unzip();
        let want = Want {
            feed: cursor.feed(),
            after,
            tail_start,
            waiter,
        };
        self.wants.send(want).ok();
        match loaded {
            Some(loaded) => timeout(BACKLOG_MAX_WAIT, loaded).await.is_ok(),
            None => true,
        }
    }

    /// Whether enough feeds are near `after` to share what is loaded there.
    fn has_group(&self, after: Position, now: Instant) -> bool {
        let behind = self.behind.lock();
        let near = behind.values().filter(|&&(position, seen)| {
            position.0.abs_diff(after.0) < Backlog::USUAL_ENTRIES && now - seen < BACKLOG_KEPT_TIME
        });
        near.take(SCAN_MIN_GROUP_BANKS).count() == SCAN_MIN_GROUP_BANKS
    }

    /// Loads chunks until no follower has wanted any for [`BACKLOG_KEPT_TIME`].
    async fn load(
        &self,
        first: Want,
        wanted: &mut mpsc::UnboundedReceiver<Want>,
        dispatcher: &Dispatcher,
        caller: &CallerContext,
    ) {
        let read = async |start| {
            let began = Instant::now();
            let chunk = match dispatcher.call(caller, Call::Tail(Some(start))).await {
                Ok(Reply::Tail(chunk)) => chunk,
                _ => None,
            };
            let chunk = chunk.filter(|it| it.after() == start && it.through() > start);
            (start, chunk, began.elapsed())
        };
        let mut queue = LoadQueue::default();
        let mut loads = FuturesUnordered::new();
        let mut wants = vec![first];
        let mut tail_start = Position(0);
        let mut rest_until = Instant::now();
        loop {
            for want in wants.drain(..) {
                tail_start = want.tail_start;
                queue.want(want.feed, want.after, want.waiter);
            }
            queue.settle(&self.backlog.read(), oneshot::Sender::is_closed);
            let rests = Instant::now() < rest_until;
            while !rests && let Some(start) = queue.next(&self.backlog.read(), tail_start) {
                loads.push(read(start));
            }
            tokio::select! {
                Some((start, chunk, worked)) = loads.next() => {
                    rest_until = Instant::now() + queue.finish(start, chunk.as_ref(), worked);
                    let evicted = chunk.map(|chunk| self.backlog.write().insert(chunk));
                    drop(evicted);
                }
                1.. = wanted.recv_many(&mut wants, usize::MAX) => {}
                () = sleep_until(rest_until), if rests => {}
                () = sleep(BACKLOG_KEPT_TIME) => return,
            }
        }
    }
}
