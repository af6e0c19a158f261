//! Depth and delay metrics for the server's own queues, measured in the same way as the core's flow
//! control queues.
//!
//! A queue's owner gets a [`QueueMeter`] from [`Queues`], and reports what enters and leaves. A
//! scrape reads all the meters.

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
    /// A queue of jobs or of feeds, named by its `queue` label.
    Local(&'static str),
    /// The outbox of a link to a peer, named by its `link` label. Its depth is in bytes.
    Outbox(ReplicaId, &'static str),
}

/// The meters of all the server's queues.
#[derive(Default)]
pub struct Queues(Mutex<BTreeMap<QueueName, Arc<QueueMeter>>>);

impl Queues {
    /// The meter of a queue, which is created on first use. This takes a lock, so callers should
    /// keep the result.
    pub fn meter(&self, name: QueueName) -> Arc<QueueMeter> {
        self.0.lock().entry(name).or_default().clone()
    }

    /// Every meter, in order of name.
    pub fn all(&self) -> Vec<(QueueName, Arc<QueueMeter>)> {
        self.0
            .lock()
            .iter()
            .map(|(&name, meter)| (name, meter.clone()))
            .collect()
    }
}

/// The depth of one queue, and how long the items that left it had waited.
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

    /// Counts items that have left the queue. The oldest of them had waited for `waited`.
    pub fn leave(&self, items: usize, waited: Duration) {
        self.depth.fetch_sub(items as u64, Relaxed);
        // Read the clock under the lock, because `PeakDelay` needs monotonic times.
        let mut delay = self.delay.lock();
        delay.observe(self.now(), waited);
    }

    /// Counts items that were thrown away instead of served.
    pub fn discard(&self, items: usize) {
        self.depth.fetch_sub(items as u64, Relaxed);
        self.dropped.fetch_add(items as u64, Relaxed);
    }

    /// Counts one item as waiting until the returned guard is dropped, so a cancelled wait is
    /// counted too.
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

/// A guard that counts one item as being in a queue.
pub struct Waiting<'a> {
    meter: &'a QueueMeter,
    since: Instant,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.meter.leave(1, self.since.elapsed());
    }
}
