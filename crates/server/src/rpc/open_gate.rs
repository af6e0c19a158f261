//! The check that comes before an `Open` control: a restored ledger stays closed while a store holds
//! entries that its log lacks and that nobody has given up.
//!
//! The check runs here and not in `mendlog open`, so that it covers every client, and uses the
//! stores that the cluster really has. It can take minutes, so it runs on a thread of its own and
//! outlives the call that began it. A retry of that call collects the result.

use std::fmt::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use connectrpc::ConnectError;
use mendlog_archive::{Archive, BucketId, Outage, OutageCause};
use mendlog_base::Position;
use mendlog_checker::{CheckError, KeptLog, Loss, Review, Sources, Token};
use mendlog_ledger::{Control, GaveUp, Restores, StoreName, StoreState};
use mendlog_replica::{BucketHealth, BucketStatus, Config, Founding, LackedStore, Status};
use mendlog_store::Disk;
use tokio::sync::{Mutex, oneshot};
use tokio::time::timeout;

use crate::archive::with_retries;

/// The message with which an `Open` fails while the check goes on.
pub const COMPARING_STORES: &str = "the stores are still being compared with the log";
/// How the message begins with which an `Open` is refused.
pub const STAYS_CLOSED: &str = "the ledger stays closed";

/// How long the call that begins a check waits for it, which is enough for a small archive. A client
/// would take a much longer wait for a dead replica.
const FIRST_CALL_WAIT: Duration = Duration::from_millis(250);
/// How long a finished check may wait to be collected. After that it is made again, since the
/// stores may have changed.
const RESULT_LIFETIME: Duration = Duration::from_secs(10);
/// The most losses that a refusal lists. A gRPC error must fit in a header.
const MAX_LISTED: usize = 10;

/// When a check ended, and what it found.
type Finished = (Instant, Result<Review, CheckError>);

/// Decides whether a closed ledger may be opened.
pub struct OpenGate {
    disk: Arc<dyn Disk>,
    /// The check that has begun, and whose result no call has collected.
    pending: Mutex<Option<oneshot::Receiver<Finished>>>,
}

impl OpenGate {
    /// Creates the gate of the replica that runs on `disk`.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            pending: Mutex::default(),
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
        let mut review = self.review_stores(config, status).await?;
        if let Some(LackedStore::OfSilentMembers(members)) = &status.lacked_store {
            let names = members
                .iter()
                .map(|it| format!("another store that member {it} had when it was last heard"));
            review.unrecorded.extend(names.map(|it| Loss::gone(&it)));
        }
        let token = match undone {
            None if review.unrecorded.is_empty() => return Ok(Vec::new()),
            Some(undone) if review.unrecorded.is_empty() => Token(undone.token),
            _ => {
                expect_no_fork(&review, restores)?;
                review.token(status.incarnation)
            }
        };
        let is_confirmed = confirm.parse() == Ok(token);
        for loss in &review.unrecorded {
            tracing::warn!(%token, is_confirmed, %loss, "opening the ledger gives this up");
        }
        if is_confirmed {
            return Ok(review.controls(status.incarnation, status.level));
        }
        let mut text = format!("{STAYS_CLOSED}, since opening it would give up:");
        if let Some(GaveUp { first, last, .. }) = undone {
            _ = write!(
                text,
                "\n  the denials, freezes or other restrictions that the plan named, at positions {first} \
                 to {last}; first do again any that should stand"
            );
        }
        for loss in review.unrecorded.iter().take(MAX_LISTED) {
            _ = write!(text, "\n  {loss}");
        }
        if let more @ 1.. = review.unrecorded.len().saturating_sub(MAX_LISTED) {
            _ = write!(text, "\n  and {more} more, which this replica's log lists");
        }
        _ = write!(
            text,
            "\nTo give that up, run `mendlog open --confirm {token}`"
        );
        Err(ConnectError::failed_precondition(text))
    }

    /// Compares the replica's stores with the log, or fails if that has yet to finish.
    async fn review_stores(
        &self,
        config: &Config,
        status: &Status,
    ) -> Result<Review, ConnectError> {
        if !status.founding.is_some_and(|it| it.is_rehearsal()) {
            expect_every_store(status)?;
        }
        let Some(founding) = status
            .founding
            .filter(|_| !config.archive.buckets.is_empty())
        else {
            return Ok(Review::default());
        };
        // Its payments would look archived, and no restore would keep them.
        if founding.is_rehearsal() {
            return Err(ConnectError::failed_precondition(format!(
                "{STAYS_CLOSED}, since it is a rehearsal with an archive; to make test payments, \
                 start it without --archive"
            )));
        }
        let is_first = self.pending.try_lock().is_ok_and(|it| it.is_none());
        let wait = if is_first {
            FIRST_CALL_WAIT
        } else {
            Duration::ZERO
        };
        let review = timeout(wait, self.review(config, status, founding)).await;
        review.map_err(|_| ConnectError::unavailable(COMPARING_STORES))?
    }

    /// Waits for a fresh result. If this is cancelled, the check goes on.
    async fn review(
        &self,
        config: &Config,
        status: &Status,
        founding: Founding,
    ) -> Result<Review, ConnectError> {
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
            let stores = config.archive.buckets.iter().cloned();
            let sources = Sources {
                ledger: founding.ledger,
                geometry: config.cluster.geometry,
                disks: Vec::new(),
                stores: stores.map(with_retries).collect(),
                gone: Vec::new(),
            };
            let log = KeptLog {
                head: status.durable_commit,
                blocks: Vec::new(),
                disks: vec![self.disk.clone()],
            };
            let known = known_stores(status)?;
            let (sender, receiver) = oneshot::channel();
            let run = move || {
                let result = review_those_that_answer(sources, &known, &log, founding);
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

/// Fails if the cluster may have a store that this replica would not read.
fn expect_every_store(status: &Status) -> Result<(), ConnectError> {
    let text = |why| format!("{STAYS_CLOSED}, since {why}");
    match &status.lacked_store {
        Some(LackedStore::Certain(why)) => Err(ConnectError::failed_precondition(text(why))),
        Some(LackedStore::Possible(why)) => Err(ConnectError::unavailable(text(why))),
        Some(LackedStore::OfSilentMembers(_)) | None => Ok(()),
    }
}

/// Fails if a store has a fork of any earlier incarnation, and the ledger would accept a cursor from
/// it. No token can allow that, since only a plan's `Restored` entry makes a feed go back.
fn expect_no_fork(review: &Review, restores: &Restores) -> Result<(), ConnectError> {
    let restored_at = restores.restored_at().unwrap_or_default();
    let parent = restores.incarnation_at(Position(restored_at.0.saturating_sub(1)));
    let accepted = review.forks.iter().filter(|it| it.is_accepted_by(restores));
    match accepted.map(|it| it.position).min() {
        Some(first) => Err(ConnectError::failed_precondition(format!(
            "{STAYS_CLOSED}, since a store has other entries than this log from position {first} \
             on, and feeds may have read them; stop this cluster, and restore again with every \
             store and --from-incarnation {parent}"
        ))),
        None => Ok(()),
    }
}

/// What the replica knows of its stores, once each has either shown the cluster's ID or failed.
fn known_stores(status: &Status) -> Result<Vec<BucketStatus>, ConnectError> {
    let mut stores = Vec::from_iter(status.archive.iter().flat_map(|it| &it.buckets).cloned());
    let is_known =
        |it: &BucketStatus| it.id.is_some() || matches!(it.health, BucketHealth::Failing(_));
    if !stores.iter().all(is_known) {
        return Err(ConnectError::unavailable(COMPARING_STORES));
    }
    // Its listings may lag, and hide entries from this check as they did from the plan.
    let is_uncompared = |it: &&BucketStatus| !it.is_compared && it.health == BucketHealth::Healthy;
    if let Some(store) = stores.iter().find(is_uncompared) {
        return Err(ConnectError::unavailable(format!(
            "{STAYS_CLOSED}, since {} has not been compared with the log yet; check `mendlog status`, and try again",
            store.name
        )));
    }
    for store in &mut stores {
        let mut records = status.archive.iter().flat_map(|it| &it.recorded);
        let record = records.find(|it| it.name == StoreName::of(&store.name));
        if let Some(record) = record.filter(|it| it.state != StoreState::Dropped) {
            store.id = Some(BucketId(record.id));
        }
    }
    Ok(stores)
}

/// Fails unless each store shows the ID that the cluster has for it. An empty mount point lists
/// nothing, and so would agree with any log.
fn expect_ids(sources: &Sources, known: &[BucketStatus]) -> Result<(), CheckError> {
    for store in &sources.stores {
        let name = store.name().to_owned();
        let archive = Archive::new(store.clone(), sources.ledger, 0, sources.geometry);
        let result = match known.iter().find(|it| it.name == name).and_then(|it| it.id) {
            Some(id) => archive.expect_bucket(id),
            None => Err(Outage::new(
                OutageCause::Unshared,
                "it has not shown the cluster's ID for it",
            )),
        };
        result.map_err(|outage| CheckError::Store { name, outage })?;
    }
    Ok(())
}

/// Reviews the stores. One that does not answer, or is not mounted, is listed as gone, so that the
/// operator can give it up like any other loss.
fn review_those_that_answer(
    mut sources: Sources,
    known: &[BucketStatus],
    log: &KeptLog,
    founding: Founding,
) -> Result<Review, CheckError> {
    let review = |sources: &Sources| {
        expect_ids(sources, known)?;
        let review =
            mendlog_checker::review(sources, log, founding.incarnation, founding.first_view())?;
        expect_ids(sources, known)?;
        Ok(review)
    };
    loop {
        match review(&sources) {
            Err(CheckError::Store { name, outage }) => {
                tracing::warn!(store = name, %outage, "cannot compare a store with the log");
                sources.stores.retain(|it| it.name() != name);
                sources.gone.push(name);
            }
            result => return result,
        }
    }
}
