//! Runs the [check](mendlog_replica::opening) that comes before an `Open` control.
//!
//! The check runs here and not in `mendlog open`, so that it covers every client, and uses the
//! stores that the cluster really has. It can take minutes, so it runs on a thread of its own and
//! outlives the call that began it. A retry of that call collects the result.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use connectrpc::ConnectError;
use mendlog_api::reason::Reason;
use mendlog_archive::{Archive, Outage};
use mendlog_base::Position;
use mendlog_checker::{CheckError, Review};
use mendlog_ledger::{Control, GaveUp, Restores};
pub use mendlog_replica::opening::STAYS_CLOSED;
use mendlog_replica::opening::{self, Refusal, StoreCheck};
use mendlog_replica::{Config, Founding, Status};
use mendlog_store::Disk;
use tokio::sync::{Mutex, oneshot};
use tokio::time::timeout;

use crate::archive::with_retries;

/// How long the call that begins a check waits for it, which is enough for a small archive. A client
/// would take a much longer wait for a dead replica.
const FIRST_CALL_WAIT: Duration = Duration::from_millis(250);
/// How long a finished check may wait to be collected. After that it is made again, since the
/// stores may have changed.
const RESULT_LIFETIME: Duration = Duration::from_secs(10);

/// When a check ended, and what it found.
type Finished = (Instant, Result<Review, CheckError>);

/// Stands between an `Open` and the log.
pub struct OpenGate {
    disk: Arc<dyn Disk>,
    /// The check that has begun, and whose result no call has collected.
    pending: Mutex<Option<oneshot::Receiver<Finished>>>,
    /// Whether the stores have been told of the opening. A slow store may take longer than a call waits.
    is_noted: Arc<AtomicBool>,
}

impl OpenGate {
    /// Creates the gate of the replica that runs on `disk`.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            pending: Mutex::default(),
            is_noted: Arc::default(),
        }
    }

    /// Fails unless the ledger may be opened. Returns the controls to log first, which record what
    /// the token `confirm` gives up. `undone` is the plan's record that it gave up restrictions.
    pub(super) async fn admit(
        &self,
        config: &Config,
        status: &Status,
        restores: &Restores,
        undone: Option<GaveUp>,
        confirm: &str,
    ) -> Result<Vec<Control>, ConnectError> {
        let stores = config.archive.buckets.iter().cloned().map(with_retries);
        let geometry = config.cluster.geometry;
        let check = StoreCheck::prepare(status, self.disk.clone(), stores.collect(), geometry);
        let check = check.map_err(refused)?;
        let review = match &check {
            Some(check) => self.review_stores(check.clone()).await?,
            None => Review::default(),
        };
        let verdict = opening::decide(review.clone(), status, restores, undone, confirm);
        let is_confirmed = verdict.ruling.is_ok();
        for loss in &verdict.losses {
            tracing::warn!(is_confirmed, %loss, "opening the ledger gives this up");
        }
        let controls = verdict.ruling.map_err(refused)?;
        if let Some(check) = check.filter(|_| status.closed) {
            self.note_opening(check, review).await?;
        }
        Ok(controls)
    }

    /// Leaves the note in a store, unless that has been done. If this is cancelled, the write goes on.
    async fn note_opening(&self, check: StoreCheck, review: Review) -> Result<(), ConnectError> {
        if self.is_noted.load(Relaxed) {
            return Ok(());
        }
        let is_noted = self.is_noted.clone();
        let note = move || {
            let noted = check.note_opening(&review);
            is_noted.fetch_or(noted.is_ok(), Relaxed);
            noted
        };
        let noted = tokio::task::spawn_blocking(note).await;
        noted
            .map_err(|it| ConnectError::unavailable(it.to_string()))?
            .map_err(refused)
    }

    /// Compares the replica's stores with the log, or fails if that has yet to finish.
    async fn review_stores(&self, check: StoreCheck) -> Result<Review, ConnectError> {
        let is_first = self.pending.try_lock().is_ok_and(|it| it.is_none());
        let wait = if is_first {
            FIRST_CALL_WAIT
        } else {
            Duration::ZERO
        };
        let review = timeout(wait, self.review(check)).await;
        review.map_err(|_| refused(Refusal::Comparing))?
    }

    /// Waits for a fresh result. If this is cancelled, the check goes on.
    async fn review(&self, check: StoreCheck) -> Result<Review, ConnectError> {
        let failure = |error: &dyn std::error::Error| {
            ConnectError::unavailable(format!("cannot compare the stores with the log: {error}"))
        };
        let mut pending = self.pending.lock().await;
        loop {
            if let Some(receiver) = &mut *pending {
                let finished = receiver.await;
                *pending = None;
                let (ended_at, result) = finished.map_err(|it| failure(&it))?;
                if ended_at.elapsed() < RESULT_LIFETIME {
                    return result.map_err(|it| failure(&it));
                }
            }
            let check = check.clone();
            let (sender, receiver) = oneshot::channel();
            let run = move || {
                let result = check.run(|store: &str, outage: &Outage| {
                    tracing::warn!(store, %outage, "cannot compare a store with the log");
                });
                _ = sender.send((Instant::now(), result));
            };
            let thread = std::thread::Builder::new().name("open check".into());
            thread.spawn(run).map_err(|it| failure(&it))?;
            *pending = Some(receiver);
        }
    }
}

/// Tells each store where an open ledger has logged `GaveUp` entries, which no check would search for.
pub(super) async fn point_to_record(
    config: &Config,
    founding: Founding,
    position: Position,
) -> Result<(), ConnectError> {
    let (buckets, geometry) = (config.archive.buckets.clone(), config.cluster.geometry);
    let write = move || {
        buckets.into_iter().map(with_retries).try_for_each(|it| {
            Archive::new(it, founding.ledger, founding.incarnation, geometry)
                .put_late_record(position)
        })
    };
    let failure = |error: &dyn std::error::Error| {
        ConnectError::unavailable(format!("cannot note the decision in the stores: {error}"))
    };
    let written = tokio::task::spawn_blocking(write).await;
    written
        .map_err(|it| failure(&it))?
        .map_err(|it| failure(&it))
}

fn refused(refusal: Refusal) -> ConnectError {
    match refusal {
        Refusal::Comparing => Reason::ComparingStores.mark(ConnectError::unavailable(
            "the stores are still being compared with the log",
        )),
        Refusal::NotYet(why) => Reason::StaysClosed.mark(ConnectError::unavailable(why)),
        Refusal::Refused(why) => Reason::StaysClosed.mark(ConnectError::failed_precondition(why)),
    }
}
