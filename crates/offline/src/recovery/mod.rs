//! Offline recovery of a cluster that cannot form a view: the logic behind `mendlog recover`. This
//! is an operator's tool. It is neither VSR's recovery protocol, which is in `mendlog_vsr`, nor the
//! crash recovery that a replica does at every start, which is in `superblock/recovery.rs`.
//!
//! The running protocol refuses to start a view unless enough replicas can prove what they
//! acknowledged. When too many replicas have lost their superblocks or their disks, only an
//! operator can decide to continue with what is left. Recovery takes three steps, which may run on
//! different machines:
//!
//! 1. [`Survey::take`] reads one stopped disk, and summarizes the end of its log.
//! 2. [`Plan::new`] is a pure function of some surveys. It chooses the log to keep, and gives a
//!    [`Report`] of what is proven and what could be lost. [`Plan::verify`] checks it against the
//!    disks' history and the archive.
//! 3. [`Plan::apply`] rewrites one disk's superblock, if that disk is still as it was surveyed.
//!
//! Recovery moves no log blocks between disks, and writes only that of its own `Restored` entry,
//! once any block in that place has been copied aside. The new superblocks describe a view
//! that has started from the kept log, and the replicas then catch up and repair in the ordinary
//! way. The superblocks also name a new incarnation of the ledger, so a replica that was left out
//! can neither lead the recovered cluster nor be overwritten by it.
//!
//! `docs/design/recovery.md` explains why this is safe.

mod apply;
mod chain;
mod compare;
mod entry;
mod openness;
mod plan;
mod report;
mod survey;

use std::io;

use mendlog_archive::Outage;
use mendlog_base::{Position, ReplicaId, ReplicaSet};
use mendlog_datadir::{Cluster, OpenError};

pub use apply::Applied;
pub use compare::Pending;
pub use plan::{Plan, Token};
pub use report::{DiskReport, Dropped, Report, SuperblockStatus, Verdict};
pub use survey::{Assignment, Survey};

/// Why surveying a disk, making a plan or applying a plan failed. Every error except
/// [`Open`](Self::Open) means that nothing was written to the disk.
#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    /// The disk cannot be read or written, or belongs to another replica than the operator said.
    #[error(transparent)]
    Open(#[from] OpenError),
    /// The disk has no superblock, and no [`Assignment`] was given.
    #[error("it has no superblock that says which replica it belongs to")]
    Unassigned,
    /// The bytes are not what [`Survey::encode`] of this version wrote.
    #[error("it is not an intact survey made by this version of mendlog")]
    MalformedSurvey,
    /// Two surveys have the same replica number.
    #[error("replica {0} is given twice")]
    Duplicate(ReplicaId),
    /// Two disks differ in their cluster's name, size or geometry.
    #[error(
        "replica {}'s disk is of {:?}, a cluster of {}, but replica {}'s is of {:?}, a cluster of {}",
        .0[0].0, .0[0].1.name, .0[0].1.replicas, .0[1].0, .0[1].1.name, .0[1].1.replicas
    )]
    OtherCluster(Box<[(ReplicaId, Cluster); 2]>),
    /// Two disks hold entries of separately created ledgers, or of two different recoveries of one
    /// ledger.
    #[error("replicas {0} and {1} hold different ledgers, from different foundings under one name")]
    OtherFounding(ReplicaId, ReplicaId),
    /// One disk was left out of an earlier recovery, and another disk belongs to the cluster that
    /// ran after that recovery.
    #[error(
        "replica {stale} was left out of an earlier recovery, after which replica {current} went on"
    )]
    LeftOut {
        /// The replica whose disk was left out of the earlier recovery.
        stale: ReplicaId,
        /// A replica whose disk took part in the earlier recovery.
        current: ReplicaId,
    },
    /// Two disks have different committed entries at this position.
    #[error("replicas {0} and {1} disagree about the committed entry at position {2}")]
    Conflict(ReplicaId, ReplicaId, Position),
    /// The first disk has the furthest commit point, and its hashes at the others' commit points are
    /// pruned or damaged.
    #[error(
        "replica {0}'s disk has the longest committed log, but cannot show that it continues the logs of replicas \
         {1:?}, because that part of its history is pruned or damaged"
    )]
    Unchecked(ReplicaId, ReplicaSet),
    /// Only these disks have the end of the log, and they may be from a copy of the cluster.
    #[error(
        "only the disks of replicas {0:?} have the last entries, and they last ran with other \
         addresses or another CA than the rest know of"
    )]
    OtherEnvironment(ReplicaSet),
    /// The store with this name holds committed entries that the plan would give up.
    #[error("{0} holds committed entries that are not in the log that these disks would keep")]
    ArchiveAhead(String),
    /// The store with this name ends on another branch of the log than the disks have committed.
    #[error("{0} holds committed entries in whose place these disks have committed others")]
    OtherBranch(String),
    /// The store with this name ends in history whose hashes the disks and the stores all lack.
    #[error("{0} ends in history that these disks have pruned, so it may hold another log")]
    PrunedPast(String),
    /// The store with this name ends at a place where the disks here cannot show the kept log's hash.
    #[error(
        "{0} may hold another log: no disk here has an intact hash for the place where it ends"
    )]
    Uncompared(String),
    /// The archive gives more than one reason to refuse the plan.
    #[error("{}", .0.iter().map(Self::to_string).collect::<Vec<_>>().join("; and "))]
    Several(Vec<RecoveryError>),
    /// In the store with this name, another incarnation has entries that the kept log lacks.
    #[error("{0} holds entries that these disks lack, from the ledger's incarnation {1}")]
    WentOn(String, u64),
    /// In the store with this name, the incarnation that this very plan starts has gone on.
    #[error("{0} holds entries that these disks lack, from a cluster that this plan has started")]
    AlreadyRun(String),
    /// The store with this name is empty, or holds another ledger.
    #[error("{0} does not hold this ledger")]
    OtherArchive(String),
    /// A store could not be read.
    #[error("cannot check the plan against the archive: {0}")]
    ArchiveUnavailable(Outage),
    /// None of the disks holds any entries.
    #[error("none of these disks holds any of a ledger")]
    NoLedger,
    /// The plan has too few disks for the recovered cluster to form a view.
    #[error("the plan needs the directories of {0} more of the cluster's replicas")]
    TooFewDisks(usize),
    /// The disk is not one of the plan's.
    #[error("replica {0} is not in the plan")]
    NotInPlan(ReplicaId),
    /// The disk is not as it was when it was surveyed.
    #[error("replica {0}'s disk has changed since it was surveyed, or is another disk")]
    Changed(ReplicaId),
}

impl From<io::Error> for RecoveryError {
    fn from(error: io::Error) -> Self {
        Self::Open(error.into())
    }
}
