//! Epochs: the units in which history is archived and deleted.
//!
//! An epoch is a fixed number of segments ([`Geometry::epoch_segments`]), which equals the length
//! of the longest index run. Each epoch ends with a checkpoint, called its *base checkpoint*. No
//! replica skips a base checkpoint, so a restore or a replay can begin at any epoch.
//!
//! When an epoch ends, its segments are listed in a separate table, and later manifests refer only
//! to that table. So a manifest grows by one small row for each epoch, and that row is all that a
//! replica keeps in memory for a pruned epoch.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, Head};
use mendlog_store::{BODY_SIZE, Damage, Geometry, PruneFloor, Store, Table, TableKind, TableName};

use crate::work::{self, BoxedWork, malformed};
use crate::{Checkpoint, CycleSpan, SegmentIndex};

/// An epoch that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Epoch {
    /// The epoch's number. Epochs are numbered from 0.
    pub number: u32,
    /// The head of the log at the end of the previous epoch.
    pub start: Head,
    /// The head of the log at the end of this epoch.
    pub end: Head,
    /// The table that lists the epoch's segments.
    pub table: Table,
    /// The base checkpoint, which is the checkpoint at the end of the epoch.
    pub base: Checkpoint,
    /// The single index run that covers the epoch. `None` until the epoch's smaller runs have been
    /// compacted into one.
    pub run: Option<Table>,
}

impl Epoch {
    /// The name of an epoch's table.
    pub fn table_name(number: u32, geometry: Geometry) -> TableName {
        let first = number.saturating_mul(geometry.epoch_segments());
        TableName {
            kind: TableKind::Epoch,
            first,
            end: first.saturating_add(geometry.epoch_segments()),
        }
    }

    /// The numbers of the epoch's segments.
    pub fn span(&self) -> Range<u32> {
        self.table.name.first..self.table.name.end
    }

    /// The prune floor (the boundary below which history is deleted) of a replica that has pruned
    /// this epoch and all earlier ones.
    pub fn floor_after(&self) -> PruneFloor {
        PruneFloor {
            segments: self.table.name.end,
            blocks: self.end.blocks,
        }
    }

    /// Reads the list of the epoch's segments from its table, through the cache.
    pub fn segments(&self, store: &Store) -> Result<Vec<SegmentIndex>, Damage> {
        let leaves = self.leaves();
        self.table.prefetch(store, &leaves);
        let mut bytes = Vec::new();
        for leaf in leaves {
            bytes.extend_from_slice(self.table.directory_block(store, leaf)?.body());
        }
        let rows = bytes
            .chunks(SegmentRow::SIZE)
            .map(|row| SegmentRow::try_from_slice(row).ok());
        let segments = rows
            .collect::<Option<Vec<_>>>()
            .and_then(|rows| SegmentRow::link(self.start, self.span(), &rows));
        segments
            .filter(|all| all.last().is_some_and(|last| last.end == self.end))
            .ok_or_else(|| malformed(self.table))
    }

    /// The indexes of the leaves of the epoch's table.
    pub(crate) fn leaves(&self) -> Vec<u64> {
        (0..(self.span().len() * SegmentRow::SIZE).div_ceil(BODY_SIZE) as u64).collect()
    }

    /// Writes an epoch's table.
    pub(crate) fn write_table(
        store: &Store,
        number: u32,
        segments: &[SegmentIndex],
    ) -> BoxedWork<Table> {
        let rows = segments
            .iter()
            .map(|segment| borsh::to_vec(&SegmentRow::of(segment)));
        let bytes: Vec<u8> = rows
            .flat_map(|row| row.expect("a Vec takes any write"))
            .collect();
        let leaves = bytes.chunks(BODY_SIZE).map(<[u8]>::to_vec).collect();
        work::write_leaves(store, Self::table_name(number, store.geometry()), leaves)
    }
}

/// A segment as it is listed in an epoch's table or in a manifest. The segment's start is not
/// stored, since it is the previous segment's end.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentRow {
    end: Head,
    table: Table,
    annotation_leaves: u16,
    tree_leaves: u16,
    cycles: CycleSpan,
}

impl SegmentRow {
    /// The size of an encoded row in bytes. The `end` field takes three `u64`s and a hash, and the
    /// `table` field takes a kind, three `u32`s and a hash.
    const SIZE: usize = (3 * 8 + Hash::SIZE) + (1 + 3 * 4 + Hash::SIZE) + 4 + CycleSpan::SIZE;

    /// Returns the row for a segment.
    pub fn of(segment: &SegmentIndex) -> Self {
        Self {
            end: segment.end,
            table: segment.table,
            annotation_leaves: segment.annotation_leaves,
            tree_leaves: segment.tree_leaves,
            cycles: segment.cycles,
        }
    }

    /// Converts rows to segments, the first of which begins at `start`. Returns `None` unless the
    /// rows have the segment numbers in `numbers` and each one advances the log.
    pub fn link(mut start: Head, numbers: Range<u32>, rows: &[Self]) -> Option<Vec<SegmentIndex>> {
        if rows.len() != numbers.len() {
            return None;
        }
        let segment = |(row, number): (&Self, u32)| {
            let Self { end, table, .. } = *row;
            let start = std::mem::replace(&mut start, end);
            let is_sound = advances(start, end) && table.name == SegmentIndex::table_name(number);
            is_sound.then_some(SegmentIndex {
                start,
                end,
                table,
                annotation_leaves: row.annotation_leaves,
                tree_leaves: row.tree_leaves,
                cycles: row.cycles,
            })
        };
        rows.iter().zip(numbers).map(segment).collect()
    }
}

/// Whether `end` is at least one block and one entry after `start`.
pub(crate) fn advances(start: Head, end: Head) -> bool {
    start.blocks < end.blocks && start.position < end.position
}
