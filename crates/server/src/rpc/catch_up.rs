//! Fills the [`Backlog`] for followers that are behind the tail.
//!
//! A follower has a chunk loaded if that is cheaper than reading through the bank index: when many
//! banks are near the same place, or when its own feed is dense. One task loads the chunks, in the
//! order in which they are asked for. [`LoadPace`] decides how long it rests between them.

use std::collections::HashMap;
use std::sync::Arc;

use mendlog_base::Position;
use mendlog_ledger::Caller;
use mendlog_replica::{Call, Reply};
use mendlog_state::feed::{Backlog, Cursor, LoadPace};
use parking_lot::{Mutex, RwLock};
use tokio::runtime;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use super::CallerContext;
use super::dispatch::Dispatcher;
use crate::config::{BACKLOG_KEPT_TIME, BACKLOG_MAX_WAIT, SCAN_MIN_GROUP_BANKS};

/// A replica's backlog, and the followers that are behind its tail.
pub struct CatchUp {
    pub backlog: RwLock<Backlog>,
    /// Where each such feed last was, and when.
    behind: Mutex<HashMap<Caller, (Position, Instant)>>,
    requests: mpsc::UnboundedSender<(Position, oneshot::Sender<()>)>,
}

impl CatchUp {
    /// Starts the task that loads chunks on `runtime`, to which `dispatcher` must belong.
    pub fn start(
        dispatcher: Arc<Dispatcher>,
        caller: CallerContext,
        runtime: &runtime::Handle,
    ) -> Arc<Self> {
        let (requests, mut queue) = mpsc::unbounded_channel();
        let catch_up = Arc::new(Self {
            backlog: RwLock::default(),
            behind: Mutex::default(),
            requests,
        });
        let shared = catch_up.clone();
        runtime.spawn(async move {
            let mut rest_until = Instant::now();
            let mut pace = LoadPace::default();
            loop {
                match timeout(BACKLOG_KEPT_TIME, queue.recv()).await {
                    Ok(Some((after, done))) => {
                        while !done.is_closed()
                            && shared
                                .load(after, &mut pace, &mut rest_until, &dispatcher, &caller)
                                .await
                        {}
                        done.send(()).ok();
                    }
                    Ok(None) => return,
                    Err(_) => {
                        let unused = std::mem::take(&mut *shared.backlog.write());
                        drop(unused);
                    }
                }
            }
        });
        catch_up
    }

    /// Records that `cursor` is behind the tail. If the backlog lacks its next entry and that is worth
    /// loading, waits until the backlog has it or the load has failed.
    pub async fn prepare(&self, cursor: &Cursor) {
        let after = cursor.position();
        let now = Instant::now();
        self.behind.lock().insert(cursor.feed(), (after, now));
        // The operator's feed is read a block at a time anyway.
        let is_dense = cursor.is_dense() && cursor.feed() != Caller::Operator;
        let is_missing = self.backlog.read().missing(after).is_some();
        if !is_missing || !(is_dense || self.has_group(after, now)) {
            return;
        }
        let (done, loaded) = oneshot::channel();
        self.requests.send((after, done)).ok();
        // If loads fail slowly, the follower reads through the bank index, which reports the reason.
        timeout(BACKLOG_MAX_WAIT, loaded).await.ok();
    }

    /// Whether enough feeds are near `after` to share what is loaded there.
    fn has_group(&self, after: Position, now: Instant) -> bool {
        let behind = self.behind.lock();
        let near = behind.values().filter(|&&(position, seen)| {
            position.0.abs_diff(after.0) < Backlog::USUAL_ENTRIES && now - seen < BACKLOG_KEPT_TIME
        });
        near.take(SCAN_MIN_GROUP_BANKS).count() == SCAN_MIN_GROUP_BANKS
    }

    /// Loads the next chunk that a follower at `after` needs. False if it needs none, or that failed.
    async fn load(
        &self,
        after: Position,
        pace: &mut LoadPace,
        rest_until: &mut Instant,
        dispatcher: &Dispatcher,
        caller: &CallerContext,
    ) -> bool {
        let Some(start) = self.backlog.read().missing(after) else {
            return false;
        };
        // Even a sleep that is already over waits for the timer's next tick.
        if Instant::now() < *rest_until {
            sleep_until(*rest_until).await;
        }
        let began = Instant::now();
        let reply = dispatcher.call(caller, Call::Tail(Some(start))).await;
        let worked = began.elapsed();
        let Ok(Reply::Tail(Some(chunk))) = reply else {
            *rest_until = Instant::now() + worked;
            return false;
        };
        *rest_until = Instant::now() + pace.rest_after(&chunk, worked);
        let is_progress = chunk.after() == start && chunk.through() > start;
        let evicted = self.backlog.write().insert(chunk);
        drop(evicted);
        is_progress
    }
}
