//! What a [`Plan`](super::Plan) tells the operator. These types hold only data. The command-line
//! tool turns them into text.

use std::ops::{Range, RangeInclusive};

use mendlog_base::{Head, Position, ReplicaId, ReplicaSet, View};
use mendlog_datadir::{Cluster, Founding};

/// Which log a plan keeps, what is proven about it, and what could be lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The cluster that the disks belong to.
    pub cluster: Cluster,
    /// The founding that the recovered disks will belong to: the same ledger ID, with a new
    /// incarnation.
    pub founding: Founding,
    /// The founding that the disks belonged to before, or `None` if no disk has a superblock that
    /// names it.
    pub previous: Option<Founding>,
    /// The generation of that founding. Without a superblock, it is the latest that has logged a block.
    pub previous_generation: u64,
    /// Whether the ledger has been recovered before. If so, `verdict` says nothing about entries
    /// that the earlier recovery dropped.
    pub recovered_before: bool,
    /// The end of the log that is kept.
    pub kept: Head,
    /// The disks whose logs reach the end of the kept log. One of them must be started for a view
    /// to form.
    pub holders: ReplicaSet,
    /// The furthest point that any disk knows to be committed. Whatever the verdict, every
    /// acknowledged entry up to here is in the kept log.
    pub committed: Head,
    /// The *witnesses*: the disks whose superblocks show that the kept log contains every committed
    /// entry that they acknowledged.
    pub witnesses: ReplicaSet,
    /// The disks that the operator has excused from being compared with the kept log.
    pub unchecked: ReplicaSet,
    /// Whether the plan appends a `Restored` entry, so that the recovered cluster refuses cursors and
    /// returns that name a position beyond the kept log.
    pub refuses_old_cursors: bool,
    /// Whether that entry leaves the ledger closed, because a restore may have closed it and no disk
    /// shows that it has been opened since.
    pub leaves_closed: bool,
    /// How many witnesses are needed to prove that no acknowledged entry is lost. It is the
    /// smallest number of replicas that overlaps every majority.
    pub witnesses_needed: usize,
    /// Whether every acknowledged entry is in the kept log.
    pub verdict: Verdict,
    /// A report on each disk, in order of replica number.
    pub disks: Vec<DiskReport>,
    /// The replicas whose disks were not surveyed for this plan. They can rejoin the recovered
    /// cluster only with empty disks.
    pub left_out: ReplicaSet,
    /// Committed log blocks of which no disk was found to have an intact copy. The blocks remain
    /// part of the log. When the recovered cluster finds them missing, it will refuse writes unless
    /// it can splice them from damaged copies. For the log before a checkpoint, only the presence
    /// of the files is checked.
    pub missing_blocks: Vec<Range<u64>>,
    /// How many more disks, which may be empty, the plan needs before it can be applied.
    pub disks_needed: usize,
}

/// Whether every acknowledged entry is in the kept log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Every acknowledged entry is kept. The proof assumes that at most `old_disks_tolerated` of
    /// the witnesses have been rolled back to an older copy of their disk, since a rollback cannot
    /// be detected.
    Proven {
        /// How many more witnesses there are than are needed.
        old_disks_tolerated: usize,
    },
    /// Too few disks survive for a proof. Entries after [`Report::committed`] may have been
    /// acknowledged, and yet be missing from the kept log.
    NotProven,
}

/// What one disk holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DiskReport {
    /// The replica that the disk belongs to.
    pub replica: ReplicaId,
    /// How much the disk's superblock shows about what the replica acknowledged.
    pub superblock: SuperblockStatus,
    /// The latest view whose log the replica installed. It is meaningful only if the disk has a
    /// superblock.
    pub log_view: View,
    /// The highest position in the disk's superblock or in any of its intact blocks.
    pub last: Position,
    /// The highest position that the disk shows to be committed.
    pub committed: Position,
    /// The index of the log block whose copy, if it is dropped, is block 1 of the backup file.
    pub first_copy: u64,
    /// What the disk holds beyond its own commit point that is not known to be in the kept log.
    pub dropped: Dropped,
}

/// How much a disk's superblock shows about what its replica acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SuperblockStatus {
    /// The superblock says exactly how far the log went.
    Intact,
    /// The superblock gives only an upper bound on how far the log went.
    HeadLost,
    /// The superblock is marked empty: the replica once lost its disk or its superblock, and has
    /// not caught up since.
    Empty,
    /// The disk was formatted, and has never installed a view of this ledger.
    Unused,
    /// The disk has no superblock.
    Missing,
}

/// The part of one disk's log that a plan leaves out. Applying the plan copies these blocks to a
/// backup file on the same disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Dropped {
    /// The first and last positions in the intact blocks that are dropped.
    pub positions: Option<RangeInclusive<Position>>,
    /// How many intact blocks are dropped.
    pub intact_blocks: u64,
    /// How many of those may be in the kept log all the same. They lie too far before
    /// [`Report::committed`] for the surveys to tell.
    pub unsure_blocks: u64,
    /// How many damaged blocks are dropped. There is no way to tell which entries they held.
    pub damaged_blocks: u64,
    /// How many of the damaged blocks gave a read error, and so cannot be copied.
    pub unreadable_blocks: u64,
    /// The position at which the disk's superblock says that its log ended, if that end is not in
    /// the kept log.
    pub recorded_end: Option<Position>,
}

impl Dropped {
    /// Whether the disk shows no sign of anything outside the kept log.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}
