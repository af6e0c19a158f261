//! The planner behind `mendlog restore` and `mendlog recover`, and the read-back behind
//! `mendlog archive verify`. A recovery is a restore in place.
//!
//! [`Plan::new`] pools the blocks of every disk and store, and chooses one log. The crate
//! `mendlog_checker`, which shares no logic with that choice, then lists all that the log lacks.
//! That list is the plan's [`Report`], and its hash is the token that confirms the plan.
//!
//! | Step | Modules |
//! |---|---|
//! | Read the sources | `contents`, `read_metadata`, `survey`, `survey_file`, `source`, `pool` |
//! | Choose a log | `choice`, `lineage`, `tail`, `tree`, `walk`, `chain` |
//! | Say what is given up | `planner`, `report`, `cautions`, `undone`, `revived`, `refusals`, `marks`, `entry`, `opening`, `migration` |
//! | Make sure of one ledger | `seal`, `fence`, `register`, `confirm`, `publish` |
//! | Write the disks | `marker`, and then `seats`, `install` and `copy`, or `in_place` |
//!
//! Every step can be repeated. All calls block. A [`Host`] supplies threads and shows progress, and
//! has no effect on any result. `docs/design/recovery.md` explains why this is safe.

mod abandoned;
mod cautions;
mod chain;
mod choice;
mod confirm;
mod contents;
mod copy;
mod entry;
mod extent;
mod fast_clocks;
mod fence;
mod follow;
mod history;
mod in_place;
mod install;
mod lineage;
mod marker;
mod marks;
mod metadata;
mod migration;
mod opening;
mod plan;
mod planner;
mod pool;
mod publish;
mod read_metadata;
mod refusals;
mod register;
mod replay;
mod replayer;
mod report;
mod revived;
mod seal;
mod seating;
mod seats;
mod source;
mod sparse;
mod survey;
mod survey_file;
mod tail;
mod tree;
mod undone;
mod verify;
mod walk;
mod watched_disk;

use std::io;
use std::sync::Arc;

use mendlog_archive::{MetadataError, Outage, RegisterError};
use mendlog_base::{Hash, Level, Position, ReplicaId, ReplicaSet, Timestamp};
use mendlog_checker::CheckError;
use mendlog_datadir::OpenError;
use mendlog_state::Manifest;
use mendlog_store::{Address, Disk, MemoryDisk};
use parking_lot::Mutex;

pub use chain::Target;
pub use fence::{OldReplica, RollCall};
pub use in_place::{Applied, Member};
pub use install::{Destination, Installed, Installer};
pub use mendlog_checker::{Census, Loss, LossKind, NamedCluster, Token, Unknown};
pub use metadata::{Assignment, SuperblockStatus};
pub use plan::{Plan, SalvageReport, Scrutiny, Settings};
pub use replay::{Replay, Replayed, recompute_epoch};
pub use report::{Caution, Report, SurveyedDisk};
pub use seal::{SealError, incarnation_to_seal, mark_sealed};
pub use source::Sources;
pub use survey::Survey;
pub use verify::{ArchiveCheck, Checked, MissingBlocks};

/// How many parts (archive objects) of the log or of tables are read at once. With the standard
/// geometry they total 64 MiB, which is enough to hide the latency of a distant bucket.
const PARTS_AT_ONCE: usize = 16;

/// How many parts a copy has under way. Each spends about half of that time on listings, on its hashes
/// and on the disk.
const PARTS_IN_FLIGHT: usize = 2 * PARTS_AT_ONCE;

/// What a restore needs from its caller besides disks and buckets: threads, a display of progress, and
/// room for a replay.
pub trait Host: Sync {
    /// Calls `task` with each number below `count`, on any threads, and waits for them all.
    fn run_all(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        (0..count).for_each(task);
    }

    /// Reports how many of a stage's blocks have been dealt with.
    fn progress(&self, _stage: Stage, _done: u64, _total: u64) {}

    /// An empty disk for a replay, whose checkpoint and log have this many blocks.
    fn scratch(&self, _blocks: u64) -> io::Result<Arc<dyn Disk>> {
        Ok(Arc::new(MemoryDisk::default()))
    }
}

/// A [`Host`] with one thread and no display.
pub struct Sequential;

impl Host for Sequential {}

/// A long-running part of a restore or a check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Reading a base checkpoint, to check that it is complete.
    CheckingCheckpoint,
    /// Following the log between its end and a checkpoint.
    FollowingLog,
    /// Putting salvaged blocks in the archive.
    Publishing,
    /// Copying a checkpoint and the history before it.
    CopyingCheckpoint,
    /// Copying the log after the checkpoint.
    CopyingLog,
    /// Reading back and verifying all that a bucket holds.
    Verifying,
    /// Replaying the log, to find its outcomes or to check that it gives the archived state.
    Replaying,
}

/// The end of one of the logs among which the operator must choose.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Branch {
    /// The last block's hash, by which the operator names the log.
    pub hash: Hash,
    /// The position of the last entry, or 0 if that cannot be read.
    pub position: Position,
    /// When that entry was logged.
    pub time: Timestamp,
    /// The disks and stores that end with it.
    pub sources: Vec<String>,
}

/// Why a disk or a saved survey could not be read.
#[derive(Debug, thiserror::Error)]
pub enum SurveyError {
    /// The disk cannot be read, or belongs to another replica than the operator said.
    #[error(transparent)]
    Open(#[from] OpenError),
    /// The disk has no superblock, and no [`Assignment`] was given.
    #[error("it has no superblock that says which replica it belongs to")]
    Unassigned,
    /// The bytes are not what [`Survey::encode`] of this version wrote.
    #[error("it is not an intact survey made by this version of mendlog")]
    Malformed,
    /// The disk is a rehearsal's.
    #[error("it is from a rehearsal, which is never a source")]
    Rehearsal,
}

impl From<io::Error> for SurveyError {
    fn from(error: io::Error) -> Self {
        Self::Open(error.into())
    }
}

/// Why a restore or a check could not go on.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    /// A bucket did not answer. This is an error, since silence is never taken to mean that the
    /// bucket lacks an object.
    #[error("cannot use the archive: {0}")]
    Unavailable(#[from] Outage),
    /// No bucket has an identity object, so the archive holds no ledger.
    #[error("the archive holds no ledger")]
    EmptyArchive,
    /// A bucket has a ledger's blocks, but no bucket has an intact copy of its identity object.
    #[error("the archive holds a ledger, but every object that describes its cluster is lost")]
    LostIdentity,
    /// The buckets, or the buckets and the disks, belong to different ledgers.
    #[error("the stores and disks that were given do not all hold the same ledger")]
    MixedLedgers,
    /// The buckets' identity objects disagree on the ledger's geometry.
    #[error("the stores give different geometries for the ledger")]
    MixedGeometries,
    /// Several incarnations are equally new, and the operator has not said which to restore.
    #[error("the archive has several newest incarnations: {0:?}")]
    Ambiguous(Vec<u64>),
    /// The archive has no such incarnation, or no plan for it.
    #[error("the archive has no incarnation {0}")]
    UnknownIncarnation(u64),
    /// The archive holds a log that this incarnation's cluster wrote, but lists no origin object for
    /// the incarnation. A restore from an earlier incarnation would drop that log.
    #[error("the archive has the log of a later incarnation, {0}, but not its origin object")]
    MissingOrigin(u64),
    /// The disk with this index in [`Sources::disks`] could not be surveyed.
    #[error("{1}")]
    Salvage(usize, SurveyError),
    /// A disk that a plan takes over could not be surveyed again.
    #[error(transparent)]
    Survey(#[from] SurveyError),
    /// Two disks have the same replica number.
    #[error("replica {0} is given twice")]
    Duplicate(ReplicaId),
    /// Two disks differ in their cluster's name, size or geometry.
    #[error("the disks of replicas {0} and {1} are of different clusters")]
    OtherCluster(ReplicaId, ReplicaId),
    /// No source holds any entries.
    #[error("none of these disks holds any of a ledger")]
    NoLedger,
    /// The sources hold more than one log, and the operator has not named one.
    #[error(
        "these sources hold different logs, or logs that cannot be compared, so some may be old or from a copy of the cluster"
    )]
    TwoLogs(Vec<Branch>),
    /// The operator has named a log that no source ends with.
    #[error("no source has a log that ends with block {0}")]
    UnknownBranch(Hash),
    /// These disks have committed entries that are not kept, so they cannot be taken over.
    #[error("replicas {0:?} have committed another log than the one that is kept")]
    OtherLog(ReplicaSet),
    /// No disk can be brought up to the log that the stores hold.
    #[error("the archive goes further than any of these disks can be brought in place")]
    OutOfReach,
    /// The plan has too few disks for its cluster to form a view.
    #[error("the plan needs the directories of {0} more of the cluster's replicas")]
    TooFewDisks(usize),
    /// The disk is not one of the plan's.
    #[error("replica {0} is not in the plan")]
    NotInPlan(ReplicaId),
    /// A disk that was to be taken over is a standby's or a retired member's.
    #[error("member {0} has no seat")]
    NoSeat(ReplicaId),
    /// The disk is not as it was when it was surveyed.
    #[error("replica {0}'s disk has changed since it was surveyed, or is another disk")]
    Changed(ReplicaId),
    /// The ledger has a store with this name, which was neither read nor declared gone.
    #[error(
        "the store {0} was not given, or is empty or was once emptied, and it may hold entries that this plan lacks"
    )]
    UnreadStore(String),
    /// A plan is resumed without a disk that it read, which has this name on its list.
    #[error("this plan read the disk of {0}, which was not given now, or has changed")]
    DiskLeftOut(String),
    /// These replicas of this incarnation may be running, and are enough to take payments.
    #[error("nothing shows that replicas {1:?} of incarnation {0} have stopped")]
    NotStopped(u64, ReplicaSet),
    /// The sources now name this incarnation, which the plan does not list.
    #[error(
        "the sources have changed since this plan was made, and it does not list incarnation {0}"
    )]
    UnlistedCluster(u64),
    /// The log ends at this position, which is before the position that was asked for.
    #[error("the log that can be restored ends at position {0}")]
    BeyondEnd(Position),
    /// The plan would bring back entries that this incarnation gave up, which may have been opened since.
    #[error(
        "this plan would bring back entries that incarnation {0} gave up, and that cluster may have been opened to the banks since; \
         a bank that was told that one of those payments failed may have paid it under a new ID"
    )]
    Revives(u64),
    /// The replay that finds the refusals after the target could not use its scratch disk.
    #[error("cannot replay the entries after the target, to keep their refusals: {0}")]
    Scratch(io::Error),
    /// A block that is needed has no intact copy in any source.
    #[error("no store or disk that was given has an intact copy of {0}")]
    Missing(Address),
    /// Another restore has replaced this one, or was made at the same time. The field is the other
    /// restore's incarnation number.
    #[error("this restore has been overtaken by incarnation {0}")]
    Overtaken(u64),
    /// A directory is neither empty nor part of this restore.
    #[error("it holds something other than this restore for replica {0}")]
    NotEmpty(ReplicaId),
    /// The restored cluster has been started, so a directory restored now could be out of date.
    #[error("the restored cluster has been started, and may have already logged new entries")]
    HasRun,
    /// An earlier run has carried out the plan, and no archive can show whether its cluster has run.
    #[error(
        "this plan has been carried out in other directories, and without an archive nothing shows \
         whether their cluster has run"
    )]
    MayHaveRun,
    /// Another directory has this seat, and the restored cluster could have run on it unseen.
    #[error(
        "another directory has been restored for replica {0}, and this plan's cluster may have run \
         on other stores"
    )]
    SeatTaken(ReplicaId),
    /// Too few anchors have answered. The value has a URL of each one that has not.
    #[error("too few of the ledger's anchors have answered; these have not: {}", .0.join(", "))]
    TooFewAnchors(Vec<String>),
    /// The anchors' last start is not the one that the token covers.
    #[error(
        "a cluster has been started, or another plan confirmed, since this plan was made, or the anchors have lost their records"
    )]
    StartedSince,
    /// Another writer changed the anchors while the fence was being written.
    #[error("something else is writing to the ledger's anchors")]
    Outrun,
    /// The fence has been written, and then this check has failed.
    #[error("{0}")]
    AfterFence(Box<RestoreError>),
    /// The sources now hold this, which the plan neither keeps nor lists.
    #[error("the sources have changed since this plan was made, and it does not list {0}")]
    StalePlan(Box<Loss>),
    /// The log has an entry, at this position, that only a newer version of mendlog can apply.
    #[error("the entry at position {0} is of a kind that this version of mendlog does not know")]
    UnknownEntry(Position),
    /// The ledger is at a level that this build does not implement.
    #[error("the ledger is at level {0}, and this mendlog offers only level {newest}", newest = Level::NEWEST)]
    NewerLevel(Level),
    /// A checkpoint's table, of which this is the last block, is intact and cannot be parsed.
    #[error(
        "the checkpoint with {0} matches its hashes but cannot be parsed, which is a fault of mendlog"
    )]
    Unparsable(Address),
    /// Replaying the log gave outcomes or a checkpoint that differ from the archived ones, at or
    /// before this position.
    #[error("replaying the log to position {0} does not give what the archive holds")]
    Diverged(Position),
    /// A local disk failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl RestoreError {
    /// Returns `level`, or fails if this build does not implement it.
    fn expect_level(level: Level) -> Result<Level, Self> {
        if level > Level::NEWEST {
            return Err(Self::NewerLevel(level));
        }
        Ok(level)
    }
}

impl From<CheckError> for RestoreError {
    fn from(error: CheckError) -> Self {
        match error {
            CheckError::Store { outage, .. } => Self::Unavailable(outage),
            CheckError::Disk { .. } => Self::Io(io::Error::other(error)),
        }
    }
}

impl From<RegisterError> for RestoreError {
    fn from(error: RegisterError) -> Self {
        match error {
            RegisterError::Outrun => Self::Outrun,
            RegisterError::NoMajority(urls) => Self::TooFewAnchors(urls),
            RegisterError::Fenced(later) => Self::Overtaken(later),
            RegisterError::Refused(url, outage) => {
                let detail = format!("{url} has not taken the plan's record: {}", outage.detail);
                Self::Unavailable(Outage::new(outage.cause, detail))
            }
            RegisterError::Unavailable(outage) => Self::Unavailable(outage),
        }
    }
}

/// Turns the error for a block that no source has into `None`.
fn unless_missing<T>(result: Result<T, RestoreError>) -> Result<Option<T>, RestoreError> {
    match result {
        Err(RestoreError::Missing(_)) => Ok(None),
        other => other.map(Some),
    }
}

impl From<MetadataError> for RestoreError {
    fn from(error: MetadataError) -> Self {
        Self::Unavailable(error.into())
    }
}

/// Applies `work` to all the items in parallel. Returns the results in order, or the first error.
fn map_all<T: Sync, R: Send>(
    host: &dyn Host,
    items: &[T],
    work: impl Fn(&T) -> Result<R, RestoreError> + Sync,
) -> Result<Vec<R>, RestoreError> {
    let results: Vec<_> = items.iter().map(|_| Mutex::new(None)).collect();
    host.run_all(items.len(), &|nth| {
        *results[nth].lock() = Some(work(&items[nth]))
    });
    let results = results.into_iter().map(Mutex::into_inner);
    results
        .map(|result| result.expect("the host runs every task"))
        .collect()
}

/// Applies `work` to the items, [`PARTS_IN_FLIGHT`] at a time, and reports progress. `blocks` gives
/// each item's size for the progress report. Returns the results in order, or the first error.
fn map_with_progress<T: Sync, R: Send>(
    host: &dyn Host,
    stage: Stage,
    items: &[T],
    blocks: impl Fn(&T) -> u64 + Sync,
    work: impl Fn(&T) -> Result<R, RestoreError> + Sync,
) -> Result<Vec<R>, RestoreError> {
    let total = items.iter().map(&blocks).sum();
    let done = Mutex::new(0);
    if !items.is_empty() {
        host.progress(stage, 0, total);
    }
    map_each(host, items, |item| {
        let result = work(item)?;
        let mut done = done.lock();
        *done += blocks(item);
        host.progress(stage, *done, total);
        Ok(result)
    })
}

/// Like [`map_all`], for any number of items. Each begins as soon as another ends, so that the link to a
/// distant bucket is never idle. None begins after a failure.
fn map_each<T: Sync, R: Send>(
    host: &dyn Host,
    items: &[T],
    work: impl Fn(&T) -> Result<R, RestoreError> + Sync,
) -> Result<Vec<R>, RestoreError> {
    let mut results: Vec<Option<Result<R, RestoreError>>> = items.iter().map(|_| None).collect();
    let queue = Mutex::new(Some(items.iter().zip(&mut results)));
    let next = || queue.lock().as_mut()?.next();
    host.run_all(items.len().min(PARTS_IN_FLIGHT), &|_| {
        while let Some((item, result)) = next() {
            if result.insert(work(item)).is_err() {
                queue.lock().take();
            }
        }
    });
    results.into_iter().flatten().collect()
}

/// How much of the history before the base checkpoint is copied to the disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum History {
    /// Only the epochs that the log has not marked as archived, which are the epochs that every
    /// running replica would still have on its disk. Older history is read from the archive when
    /// needed.
    Recent,
    /// The whole history, from the start of the log.
    All,
}

impl History {
    /// The first epoch to copy.
    pub(super) fn first_epoch(self, manifest: &Manifest) -> usize {
        match self {
            Self::Recent => (manifest.archive.archived_epochs as usize).min(manifest.epochs.len()),
            Self::All => 0,
        }
    }
}
