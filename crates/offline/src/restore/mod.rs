//! The logic behind `mendlog restore`, which makes a new cluster from the archive and from
//! surviving disks, and `mendlog archive verify`, which checks that a restore would be possible.
//!
//! A restore has four steps:
//!
//! 1. [`Plan::new`] chooses a base checkpoint, follows the log from there by its hashes, and adds a
//!    `Restored` entry. It writes nothing.
//! 2. [`Plan::claim`] saves the plan on each new disk, so that an interrupted run can be resumed.
//! 3. [`Plan::publish`] puts the plan and any blocks salvaged from disks in the archive, where
//!    other machines find them, and tells the old cluster to stop.
//! 4. [`Plan::install`] copies the blocks to the disks, and writes their superblocks last.
//!
//! Every step can be repeated. Afterwards the disks look like those of a cluster that was stopped
//! with everything committed, so the replicas start in the ordinary way.
//!
//! All calls block. A [`Host`] supplies threads and shows progress, and has no effect on any
//! result. `docs/design/restore.md` explains why this is safe.

mod chain;
mod extent;
mod history;
mod install;
mod losses;
mod plan;
mod publish;
mod replay;
mod roll_call;
mod salvage;
mod search;
mod source;
mod unproven;
mod verify;
mod watched_disk;

use std::io;

use mendlog_archive::{MetadataError, Outage};
use mendlog_base::{Hash, Head, Level, Position, ReplicaId, Timestamp};
use mendlog_store::Address;

pub use chain::Target;
pub use install::{Destination, Installed};
pub use losses::{Assessment, Lost, Warning};
use parking_lot::Mutex;
pub use plan::{Plan, Settings};
pub use replay::{Replay, Replayed, recompute_epoch};
pub use roll_call::RollCall;
pub use salvage::SalvageReport;
pub use search::OtherLog;
pub use source::Sources;
pub use verify::{ArchiveCheck, Checked, MissingBlocks};

use crate::recovery::RecoveryError;
use mendlog_state::Manifest;

/// How many parts (archive objects) of the log or of tables are read at once. With the standard
/// geometry they total 64 MiB, which is enough to hide the latency of a distant bucket.
const PARTS_AT_ONCE: usize = 16;

/// What a restore needs from its caller besides disks and buckets: threads, and a display of
/// progress.
pub trait Host: Sync {
    /// Calls `task` with each number below `count`, on any threads, and waits for them all.
    fn run_all(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        (0..count).for_each(task);
    }

    /// Reports how many of a stage's blocks have been dealt with.
    fn progress(&self, _stage: Stage, _done: u64, _total: u64) {}

    /// Reports that a plan is about to search a long history for a second log.
    fn begin_long_search(&self) {}
}

/// A [`Host`] with one thread and no display.
pub struct Sequential;

impl Host for Sequential {}

/// A long-running part of a restore or a check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Reading a base checkpoint, to check that it is complete.
    CheckingCheckpoint,
    /// Following the log forward from the base checkpoint.
    FollowingLog,
    /// Following the log back from its end on the surviving disks.
    Salvaging,
    /// Putting salvaged blocks in the archive.
    Publishing,
    /// Copying a checkpoint and the history before it.
    CopyingCheckpoint,
    /// Copying the log after the checkpoint.
    CopyingLog,
    /// Reading back and verifying all that a bucket holds.
    Verifying,
    /// Replaying the archived log, to check that it gives the archived state.
    Replaying,
}

/// The first block of one of two logs that have the same beginning.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Branch {
    /// The block's hash, by which the operator names the branch.
    pub hash: Hash,
    /// The position of the block's last entry.
    pub position: Position,
    /// When that entry was logged.
    pub time: Timestamp,
}

impl Branch {
    fn of(head: &Head) -> Self {
        Self {
            hash: head.hash,
            position: head.position,
            time: head.time,
        }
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
    /// The surviving disks are from before a later restore or recovery.
    #[error(
        "the salvaged disks are not of incarnation {0}, which is the one being restored{own}",
        own = .1.map_or(String::new(), |own| format!(", but of {own}"))
    )]
    StaleDisks(u64, Option<u64>),
    /// A surviving disk could not be surveyed, or the disks disagree. If a single disk is at fault,
    /// the first field is its index in [`Sources::disks`].
    #[error("{1}")]
    Salvage(Option<usize>, RecoveryError),
    /// Two different logs are both committed, so a copy of the cluster must have run. The logs
    /// differ at or before this position.
    #[error("there are two different committed logs, at or before position {0}")]
    Forked(Position),
    /// The archive holds two logs, and the operator has not chosen one. The field has the first
    /// block of each, if the place where they part has been found.
    #[error("the archive holds two different logs, so a copy of the cluster has written to it")]
    TwoLogs(Vec<Branch>),
    /// The log ends at this position, which is before the position that was asked for.
    #[error("the log that can be restored ends at position {0}")]
    BeyondEnd(Position),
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
    /// Another directory was filled for this replica, and the restored cluster could have run on it.
    #[error(
        "another directory has been restored for replica {0}, and the restored cluster may have \
         run on it"
    )]
    FilledBefore(ReplicaId),
    /// A directory was recorded and not finished. The restored cluster may need it to form its first
    /// view, or may have run without it.
    #[error(
        "the directory for replica {0} was left unfinished, and the restored cluster may have run \
         without it"
    )]
    LeftUnfinished(ReplicaId),
    /// A plan that was begun and never published is not the plan that would be made now, which
    /// would keep the log up to this position.
    #[error(
        "an unfinished restore was begun with a plan that no longer fits the stores and disks \
         that were given, whose log ends at position {0}"
    )]
    StalePlan(Position),
    /// The log has an entry, at this position, that only a newer version of mendlog can apply.
    #[error("the entry at position {0} is of a kind that this version of mendlog does not know")]
    UnknownEntry(Position),
    /// The ledger is at a level that this build does not implement.
    #[error("the ledger is at level {0}, and this mendlog offers only level {newest}", newest = Level::NEWEST)]
    NewerLevel(Level),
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

/// Applies `work` to the items, [`PARTS_AT_ONCE`] at a time, and reports progress. `blocks` gives
/// each item's size for the progress report.
fn map_in_waves<T: Sync, R: Send>(
    host: &dyn Host,
    stage: Stage,
    items: &[T],
    blocks: impl Fn(&T) -> u64,
    work: impl Fn(&T) -> Result<R, RestoreError> + Sync,
) -> Result<Vec<R>, RestoreError> {
    let total = items.iter().map(&blocks).sum();
    let mut done = 0;
    let mut results = Vec::with_capacity(items.len());
    for wave in items.chunks(PARTS_AT_ONCE) {
        results.extend(map_all(host, wave, &work)?);
        done += wave.iter().map(&blocks).sum::<u64>();
        host.progress(stage, done, total);
    }
    Ok(results)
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
