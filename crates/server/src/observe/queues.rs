//! The depth and delay of the server's own queues, measured as the core measures those of flow
//! control.
//!
//! A queue's owner gets a [`QueueMeter`] from [`Queues`] and tells it what enters and leaves. A
//! scrape reads them all.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use mendlog_base::ReplicaId;
use mendlog_replica::{PeakDelay, QueueStatus};
use parking_lot::Mutex;

/// Which queue a meter belongs to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum QueueName {
    /// One of jobs or of feeds, by its `queue` label.
    Local(&'static str),
    /// The frames for a peer, by the link's label. Its items are bytes.
    Outbox(ReplicaId, &'static str),
}

/// The meters of all the server's queues.
#[derive(Default)]
pub struct Queues(Mutex<BTreeMap<QueueName, Arc<QueueMeter>>>);

impl Queues {
    /// The meter of a queue. This takes a lock, so keep the result.
    pub fn meter(&self, name: QueueName) -> Arc<QueueMeter> {
        self.0.lock().entry(name).or_default().clone()
    }

    pub(super) fn all(&self) -> Vec<(QueueName, Arc<QueueMeter>)> {
        self.0
            .lock()
            .iter()
            .map(|(&name, meter)| (name, meter.clone()))
            .collect()
    }
}

/// How much is in one queue, and how long what left it had waited.
pub struct QueueMeter {
    depth: AtomicU64,
    dropped: AtomicU64,
    delay: Mutex<PeakDelay>,
    created: Instant,
}

impl Default for QueueMeter {
    fn default() -> Self {
        Self {
            depth: 0.into(),
            dropped: 0.into(),
            delay: Mutex::default(),
            created: Instant::now(),
        }
    }
}

impl QueueMeter {
    /// Counts items that have joined the queue.
    pub fn enter(&self, items: usize) {
        self.depth.fetch_add(items as u64, Relaxed);
    }

    /// Counts items that have left it, the first of which had `waited` so long.
    pub fn leave(&self, items: usize, waited: Duration) {
        self.depth.fetch_sub(items as u64, Relaxed);
        // The clock is read under the lock, since `PeakDelay` needs times that never go back.
        let mut delay = self.delay.lock();
        delay.observe(self.now(), waited);
    }

    /// Counts items that were thrown away instead of served.
    pub fn discard(&self, items: usize) {
        self.depth.fetch_sub(items as u64, Relaxed);
        self.dropped.fetch_add(items as u64, Relaxed);
    }

    /// Counts one item as waiting until the result is dropped, which also covers a wait that is
    /// cancelled.
    pub fn wait(&self) -> Waiting<'_> {
        self.enter(1);
        Waiting {
            meter: self,
            since: Instant::now(),
        }
    }

    /// The present depth, and the longest wait that ended in the last second or two.
    pub fn status(&self) -> QueueStatus {
        let delay = self.delay.lock();
        QueueStatus {
            items: self.depth.load(Relaxed),
            delay: delay.get(self.now()),
        }
    }

    /// How many items have been thrown away.
    pub fn dropped(&self) -> u64 {
        self.dropped.load(Relaxed)
    }

    fn now(&self) -> mendlog_base::Instant {
        mendlog_base::Instant(0) + self.created.elapsed()
    }
}

/// One item's stay in a queue.
pub struct Waiting<'a> {
    meter: &'a QueueMeter,
    since: Instant,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.meter.leave(1, self.since.elapsed());
    }
}
