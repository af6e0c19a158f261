//! What a [`Plan`](super::Plan) tells the operator. These types hold only facts, which the command
//! line puts into words.

use std::ops::{Range, RangeInclusive};

use mendlog_base::{Head, Position, ReplicaId, ReplicaSet, View};

use crate::{Cluster, Founding};

/// Which log a plan keeps, what is proven about it, and what could be lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The cluster that the disks belong to.
    pub cluster: Cluster,
    /// What the recovered disks will belong to: the same ledger, in a new incarnation.
    pub founding: Founding,
    /// The founding that the disks belonged to before, or `None` if no disk has a superblock that
    /// names it.
    pub previous: Option<Founding>,
    /// Whether the ledger has been recovered before. The verdict then says nothing about entries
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
    /// The disks whose superblocks show that every committed entry which they acknowledged is in
    /// the kept log.
    pub witnesses: ReplicaSet,
    /// How many witnesses it takes for one of them to be in every majority.
    pub witnesses_needed: usize,
    /// Whether every acknowledged entry is in the kept log.
    pub verdict: Verdict,
    /// A report on each disk, in order of replica number.
    pub disks: Vec<DiskReport>,
    /// The replicas whose disks were not given. They will not be able to rejoin with the disks that
    /// they have.
    pub left_out: ReplicaSet,
    /// Committed log blocks of which no intact copy was found. They stay in the log. Unless the
    /// cluster can splice them, it will refuse writes when it finds them missing. History is
    /// checked only for missing files.
    pub missing_blocks: Vec<Range<u64>>,
    /// How many more disks, which may be empty, the plan needs before it can be applied.
    pub disks_needed: usize,
}

/// Whether every acknowledged entry is in the kept log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Every acknowledged entry is kept, unless more than `old_disks_tolerated` of the witnesses
    /// are old copies of their disks, which cannot be detected.
    Proven {
        /// How many more witnesses there are than are needed.
        old_disks_tolerated: usize,
    },
    /// Any entry after [`Report::committed`] that is not in the kept log may have been
    /// acknowledged.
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
    /// What the disk holds beyond [`Report::committed`] that is not known to be in the kept log.
    pub dropped: Dropped,
}

/// How much a disk's superblock shows about what its replica acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SuperblockStatus {
    /// The superblock says exactly how far the log went.
    Intact,
    /// The superblock gives only an upper bound on how far the log went.
    HeadLost,
    /// The superblock is marked empty: the replica lost a disk or a superblock, and had not caught
    /// up since.
    Empty,
    /// The disk was formatted, and has never installed a view of this ledger.
    Unused,
    /// The disk has no superblock.
    Missing,
}

/// The part of one disk's log that a plan leaves out. Applying the plan copies it to a file on the
/// same disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Dropped {
    /// The first and last positions in the intact blocks that are dropped.
    pub positions: Option<RangeInclusive<Position>>,
    /// How many intact blocks are dropped.
    pub intact_blocks: u64,
    /// How many damaged blocks are dropped. They may have held any entries.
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
