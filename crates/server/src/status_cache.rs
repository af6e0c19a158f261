//! Shares the replica's status among any number of callers, at a bounded cost to the driver.
//!
//! `GetStatus`, health checks and the probes all need the status. The driver computes the status on
//! the thread that also commits payments, so requests for it must be limited. Each thread that
//! serves such calls has one task that asks the driver, and concurrent callers share that task's
//! answer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use mendlog_replica::Status;
use tokio::runtime;
use tokio::sync::{Notify, watch};

use crate::config::STATUS_MIN_INTERVAL;
use crate::inbox::Handle;

/// One thread's source of the replica's status. Clones share it.
#[derive(Clone)]
pub struct StatusCache {
    wanted: Arc<Notify>,
    /// The newest status, and the time at which it was requested.
    latest: watch::Receiver<Option<(Instant, Arc<Status>)>>,
}

impl StatusCache {
    /// Starts a task on `runtime` that requests the status from the driver when callers need it.
    pub fn start(replica: Handle, runtime: &runtime::Handle) -> Self {
        let (publish, latest) = watch::channel(None);
        let cache = Self {
            wanted: Arc::default(),
            latest,
        };
        let wanted = cache.wanted.clone();
        runtime.spawn(async move {
            loop {
                wanted.notified().await;
                let asked = Instant::now();
                publish.send_replace(Some((asked, Arc::new(replica.status().await))));
                tokio::time::sleep(STATUS_MIN_INTERVAL).await;
            }
        });
        cache
    }

    /// A status that was computed after this call began.
    pub async fn fresh(&self) -> Arc<Status> {
        self.no_older_than(Duration::ZERO).await
    }

    /// A status that was computed at most `age` before this call began.
    pub async fn no_older_than(&self, age: Duration) -> Arc<Status> {
        let began = Instant::now();
        let mut latest = self.latest.clone();
        loop {
            if let Some((asked, status)) = &*latest.borrow_and_update()
                && *asked + age >= began
            {
                return status.clone();
            }
            self.wanted.notify_one();
            latest
                .changed()
                .await
                .expect("the task runs for as long as the process");
        }
    }
}
