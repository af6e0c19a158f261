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

use crate::index::key_table_name;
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
        let mut bytes = &bytes[..];
        let rows = self
            .span()
            .map(|_| SegmentRow::deserialize(&mut bytes).ok());
        let rows: Option<Vec<_>> = rows.collect();
        rows.and_then(|mut rows| {
            SegmentRow::decode_additions(&mut rows, &mut bytes)?;
            SegmentRow::link(self.start, self.span(), &rows).filter(|_| bytes.is_empty())
        })
        .filter(|all| all.last().is_some_and(|last| last.end == self.end))
        .ok_or_else(|| malformed(self.table))
    }

    /// The indexes of the leaves of the epoch's table.
    pub(crate) fn leaves(&self) -> Vec<u64> {
        let most = (self.span().len() * SegmentRow::LONGEST).div_ceil(BODY_SIZE);
        (0..u64::from(self.table.leaves).min(most as u64)).collect()
    }

    /// Writes an epoch's table.
    pub(crate) fn write_table(
        store: &Store,
        number: u32,
        segments: &[SegmentIndex],
    ) -> BoxedWork<Table> {
        let rows = Vec::from_iter(segments.iter().map(SegmentRow::of));
        let mut bytes = Vec::new();
        for row in &rows {
            borsh::to_writer(&mut bytes, row).expect("a Vec takes any write");
        }
        SegmentRow::encode_additions(&rows, &mut bytes);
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
    /// Present in every row of an epoch that began at level 6 or later. These follow the last row.
    #[borsh(skip)]
    addition: Option<RowAddition>,
}

/// What level 6 adds to a [`SegmentRow`].
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct RowAddition {
    keys: Table,
    outcome_leaves: u32,
}

impl SegmentRow {
    /// The size of an encoded `Table` in bytes: a kind, three `u32`s and a hash.
    const TABLE_SIZE: usize = 1 + 3 * 4 + Hash::SIZE;
    /// The size of an encoded row and its addition. The `end` field takes three `u64`s and a hash.
    const LONGEST: usize = (3 * 8 + Hash::SIZE) + 2 * Self::TABLE_SIZE + 8 + CycleSpan::SIZE;

    /// Appends the additions of `rows`, if they have any.
    pub fn encode_additions(rows: &[Self], bytes: &mut Vec<u8>) {
        for addition in rows.iter().filter_map(|it| it.addition) {
            borsh::to_writer(&mut *bytes, &addition).expect("a Vec takes any write");
        }
    }

    /// Gives each row its addition, unless `bytes` is empty.
    pub fn decode_additions(rows: &mut [Self], bytes: &mut &[u8]) -> Option<()> {
        if !bytes.is_empty() {
            for row in rows {
                row.addition = Some(RowAddition::deserialize(bytes).ok()?);
            }
        }
        Some(())
    }

    /// Returns the row for a segment.
    pub fn of(segment: &SegmentIndex) -> Self {
        Self {
            end: segment.end,
            table: segment.table,
            annotation_leaves: segment.annotation_leaves,
            tree_leaves: segment.tree_leaves,
            cycles: segment.cycles,
            addition: segment.keys.map(|keys| RowAddition {
                keys,
                outcome_leaves: segment.outcome_leaves,
            }),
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
            let keys = row.addition.map(|it| it.keys);
            let is_sound = advances(start, end)
                && table.name == SegmentIndex::table_name(number)
                && keys.is_none_or(|it| it.name == key_table_name(number));
            is_sound.then_some(SegmentIndex {
                start,
                end,
                table,
                outcome_leaves: row.addition.map_or(0, |it| it.outcome_leaves),
                annotation_leaves: row.annotation_leaves,
                tree_leaves: row.tree_leaves,
                cycles: row.cycles,
                keys,
            })
        };
        rows.iter().zip(numbers).map(segment).collect()
    }
}

/// Whether `end` is at least one block and one entry after `start`.
pub(crate) fn advances(start: Head, end: Head) -> bool {
    start.blocks < end.blocks && start.position < end.position
}
