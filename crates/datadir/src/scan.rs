//! Checks stored blocks against the hashes that are expected of them.

use std::ops::Range;
use std::sync::Arc;

use mendlog_state::{Manifest, SegmentIndex};
use mendlog_store::{BlockRef, Damage, Store, Table, TableKind};

/// A sequence of blocks whose expected hashes all come from one source: a table, a segment index or
/// a list.
#[derive(Clone, Debug)]
pub enum ScanRange {
    /// A table, whose Merkle tree has the hashes.
    Table(Table),
    /// A segment of the log, whose index has the hashes.
    History(SegmentIndex),
    /// Committed log blocks after the checkpoint, each given with its hash.
    Tail(Arc<[BlockRef]>),
}

impl ScanRange {
    /// The two ranges of a segment: its index and its log blocks. The index comes first, since it
    /// holds the log blocks' hashes.
    pub fn of_segment(segment: SegmentIndex) -> [Self; 2] {
        [Self::Table(segment.table), Self::History(segment)]
    }

    /// The indexes of the blocks in this range. For a [`Self::Tail`] they are indexes into its
    /// list, and not into the log.
    pub fn indexes(&self) -> Range<u64> {
        match self {
            Self::Table(table) => 0..table.blocks(),
            Self::History(segment) => segment.start.blocks..segment.end.blocks,
            Self::Tail(names) => 0..names.len() as u64,
        }
    }

    /// Reads the blocks at `indexes` from the disk, and returns the damaged ones. Fails if the
    /// blocks' expected hashes cannot be read.
    pub fn check(&self, store: &Store, indexes: Range<u64>) -> Swept {
        Ok(store
            .check(&self.names(store, indexes)?)
            .into_iter()
            .filter_map(Result::err)
            .collect())
    }

    /// Like `check`, but also flushes the blocks to the disk. A state transfer needs this because
    /// it may find blocks that were written before a restart and never flushed.
    pub fn check_durable(&self, store: &Store, indexes: Range<u64>) -> Swept {
        Ok(store
            .check_durable(&self.names(store, indexes)?)
            .into_iter()
            .filter_map(Result::err)
            .collect())
    }

    /// The address and expected hash of each block at `indexes`.
    fn names(&self, store: &Store, indexes: Range<u64>) -> Result<Vec<BlockRef>, Damage> {
        match self {
            Self::Table(table) => table.names(store, indexes),
            Self::History(segment) => segment.log_blocks(store, indexes),
            Self::Tail(names) => Ok(names[indexes.start as usize..indexes.end as usize].to_vec()),
        }
    }

    /// The number of the segment that this range belongs to. It is `None` unless the range is a
    /// segment's index or a segment's log blocks.
    pub fn segment(&self) -> Option<u32> {
        self.table()
            .filter(|table| table.name.kind == TableKind::SegmentIndex)
            .map(|table| table.name.first)
    }

    /// The table that holds this range's hashes.
    pub fn table(&self) -> Option<Table> {
        match self {
            Self::Table(table) | Self::History(SegmentIndex { table, .. }) => Some(*table),
            Self::Tail(_) => None,
        }
    }
}

/// The result of one step of a sweep: the damaged blocks that the step found. If the block that
/// holds the expected hashes is itself damaged, nothing could be checked, and that block is the
/// error.
pub type Swept = Result<Vec<Damage>, Damage>;

/// A checkpoint's tables, except the segment indexes. They are ordered so that a state transfer
/// first fetches the tables that peers will delete soonest.
pub fn tables_of(manifest: &Manifest) -> impl Iterator<Item = Table> {
    manifest
        .tables()
        .chain(manifest.epochs.iter().map(|epoch| epoch.table))
}
