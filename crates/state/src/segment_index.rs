//! A segment is a range of the log. Its segment index is the table that describes that range.
//!
//! The table has these parts. First comes a [`Row`] for each log block, with its hash and its first
//! position, so that an old block can be found and verified without following the hash chain back
//! to it. Next comes an [`OutcomeRecord`] for each entry. Then come the
//! [annotations](crate::annotations), the [bank index](crate::bank_index), the nodes of the
//! [receipt tree](crate::receipt_tree), and the [settlement cycles](crate::cycles) that were closed.

use std::cell::Cell;
use std::ops::{ControlFlow, Range};

use mendlog_base::{Hash, Head, Position};
use mendlog_ledger::{BankId, Cycle};
use mendlog_receipt::TreeHash;
use mendlog_store::{
    Address, BODY_SIZE, Block, BlockRef, Damage, Store, Table, TableKind, TableName,
};

use crate::annotations::StoredAnnotations;
use crate::bank_index::{self, BankKey, Recipients};
use crate::cycles::CycleSpan;
use crate::outcome::OutcomeRecord;
use crate::packed_outcomes::PackedOutcomes;
use crate::work::malformed;

/// How many [`Row`]s fit in a leaf.
pub(crate) const ROWS_PER_LEAF: usize = BODY_SIZE / Row::SIZE;
/// How many [`OutcomeRecord`]s fit in a leaf.
pub(crate) const RECORDS_PER_LEAF: usize = BODY_SIZE / OutcomeRecord::SIZE;

/// The hash and the first position of one log block.
#[derive(Clone, Copy)]
pub(crate) struct Row {
    pub hash: Hash,
    pub first: Position,
}

impl Row {
    const SIZE: usize = Hash::SIZE + 8;

    /// Returns the row's bytes.
    pub fn encode(&self) -> impl Iterator<Item = u8> + use<> {
        self.hash.0.into_iter().chain(self.first.0.to_le_bytes())
    }

    fn decode(bytes: &[u8; Self::SIZE]) -> Self {
        let (hash, first) = bytes
            .first_chunk()
            .zip(bytes.last_chunk())
            .expect("a row holds both");
        Self {
            hash: Hash(*hash),
            first: Position(u64::from_le_bytes(*first)),
        }
    }

    /// Returns the address and hash of this row's log block, given the block's `index` in the log.
    pub fn name(&self, index: u64) -> BlockRef {
        BlockRef {
            address: Address::Log(index),
            hash: self.hash,
        }
    }
}

/// Caches the leaf that one reader used last. Neighboring entries share a leaf, so a query reads
/// each leaf only once, even if the store's cache is too small to keep the leaf.
#[derive(Default)]
pub(crate) struct LastLeaf(Cell<Option<Block>>);

/// The leaves that one reader used last for outcomes.
#[derive(Default)]
pub(crate) struct LastOutcomes {
    directory: LastLeaf,
    records: LastLeaf,
}

impl LastLeaf {
    /// The leaf's index, if it is in `table`'s block map and its rows surround `position`.
    fn with_row_of(&self, table: Table, position: Position) -> Option<u64> {
        let leaf = self.0.take()?;
        let index = leaf.address().index();
        let rows = leaf.body().as_chunks().0;
        let surrounds =
            |(first, last)| (Row::decode(first).first..Row::decode(last).first).contains(&position);
        let has_it = leaf.address() == Address::Table(table.name, index)
            && rows.first().zip(rows.last()).is_some_and(surrounds);
        self.0.set(Some(leaf));
        has_it.then_some(index)
    }

    fn get_or_read(
        &self,
        table: Table,
        index: u64,
        read: impl FnOnce() -> Result<Block, Damage>,
    ) -> Result<Block, Damage> {
        let last = self
            .0
            .take()
            .filter(|leaf| leaf.address() == Address::Table(table.name, index));
        let leaf = last.map_or_else(read, Ok)?;
        self.0.set(Some(leaf.clone()));
        Ok(leaf)
    }
}

/// A written segment: a range of the log, and the table that holds its blocks' hashes and its
/// entries' outcomes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentIndex {
    /// The head of the log before the segment's first block.
    pub start: Head,
    /// The head of the log at its last block.
    pub end: Head,
    /// The table that holds the segment's block hashes and outcomes.
    pub table: Table,
    /// How many of the table's leaves hold [packed](crate::packed_outcomes) outcomes. It is 0 unless the
    /// segment's epoch began at level 6 or later.
    pub outcome_leaves: u32,
    /// How many of the table's leaves hold annotations.
    pub annotation_leaves: u16,
    /// How many of the table's leaves hold nodes of the receipt tree. It is 0 before that tree has
    /// begun.
    pub tree_leaves: u16,
    /// The settlement cycles that were closed in the segment.
    pub cycles: CycleSpan,
    /// The segment's key table, if its epoch began at level 6 or later. It is part of the ID index, so
    /// a replica keeps it for as long as the ID window lasts, whatever it prunes.
    pub keys: Option<Table>,
}

impl SegmentIndex {
    /// Returns the name of segment `number`'s table.
    pub fn table_name(number: u32) -> TableName {
        TableName {
            kind: TableKind::SegmentIndex,
            first: number,
            end: number + 1,
        }
    }

    /// The tables that a whole history has for this segment.
    pub fn tables(&self) -> impl Iterator<Item = Table> + use<> {
        [self.table].into_iter().chain(self.keys)
    }

    /// The segment's number. Segments are numbered from 0.
    pub fn number(&self) -> u32 {
        self.table.name.first
    }

    /// Returns the address and hash of each log block in `indexes` that is in this segment.
    pub fn log_blocks(&self, store: &Store, indexes: Range<u64>) -> Result<Vec<BlockRef>, Damage> {
        let first = indexes.start.max(self.start.blocks);
        let end = indexes.end.min(self.end.blocks);
        let rows = self.items(
            store,
            0,
            first - self.start.blocks..end.saturating_sub(self.start.blocks),
        )?;
        Ok(rows
            .iter()
            .zip(first..)
            .map(|(row, index)| Row::decode(row).name(index))
            .collect())
    }

    /// The log block that holds a position of this segment.
    pub fn locate(&self, store: &Store, position: Position) -> Result<BlockRef, Damage> {
        self.locate_with(store, position, &LastLeaf::default())
    }

    /// Like [`locate`](Self::locate), but reuses the leaf in `last`, for a reader that locates
    /// several nearby positions.
    pub(crate) fn locate_with(
        &self,
        store: &Store,
        position: Position,
        last: &LastLeaf,
    ) -> Result<BlockRef, Damage> {
        // Interpolation search. Blocks hold similar numbers of entries, so the first guess usually
        // finds the right leaf. After two misses the traffic must have been uneven, so fall back to
        // binary search.
        let mut leaves = 0..self.table_leaves();
        let mut positions = self.start.position + 1..self.end.position + 1;
        let mut best = None;
        for attempt in 0.. {
            if leaves.is_empty() || !positions.contains(&position) {
                break;
            }
            let (part, whole) = if attempt < 2 {
                (position - positions.start, positions.end - positions.start)
            } else {
                (1, 2)
            };
            let guess = leaves.start + part.saturating_mul(leaves.end - leaves.start) / whole;
            let known = last
                .with_row_of(self.table, position)
                .filter(|it| leaves.contains(it));
            let leaf = known.unwrap_or(guess);
            let block =
                last.get_or_read(self.table, leaf, || self.table.directory_block(store, leaf))?;
            let rows = block.body().as_chunks().0;
            let reached = rows.partition_point(|row| Row::decode(row).first <= position);
            let Some(nth) = reached.checked_sub(1) else {
                leaves.end = leaf;
                positions.end = rows
                    .first()
                    .map_or(positions.start, |row| Row::decode(row).first);
                continue;
            };
            let row = Row::decode(&rows[nth]);
            best = Some(row.name(self.start.blocks + leaf * ROWS_PER_LEAF as u64 + nth as u64));
            if reached < rows.len() {
                break;
            }
            leaves.start = leaf + 1;
            positions.start = row.first;
        }
        best.ok_or_else(|| malformed(self.table))
    }

    /// Returns the outcome record of one entry. The caller is likely to read the entry itself next.
    /// So if this part of the segment is not cached, the leaf that locates the entry's log block is
    /// fetched at the same time.
    pub(crate) fn record(
        &self,
        store: &Store,
        position: Position,
        last: &LastOutcomes,
    ) -> Result<OutcomeRecord, Damage> {
        if let Some(outcomes) = self.packed_outcomes() {
            return self.packed_record(store, &outcomes, position, last);
        }
        let offset = position - (self.start.position + 1);
        let leaf = self.table_leaves() + offset / RECORDS_PER_LEAF as u64;
        let block = last.records.get_or_read(self.table, leaf, || {
            if !self.table.is_name_cached(store, leaf) {
                self.table
                    .prefetch(store, &self.leaves_for(store, position));
            }
            self.table.block(store, leaf)
        })?;
        let record = block
            .body()
            .as_chunks()
            .0
            .get((offset % RECORDS_PER_LEAF as u64) as usize);
        let record = record.ok_or_else(|| malformed(self.table))?;
        let high = self.high_bits(store, offset..offset + 1)?.next();
        Ok(OutcomeRecord(*record, high.unwrap_or(0)))
    }

    fn packed_record(
        &self,
        store: &Store,
        outcomes: &PackedOutcomes,
        position: Position,
        last: &LastOutcomes,
    ) -> Result<OutcomeRecord, Damage> {
        let likely = outcomes.likely_leaves(position, 0).start;
        let prefetch = || {
            if !self.table.is_name_cached(store, likely) {
                (self.table).prefetch(store, &self.leaves_for(store, position));
            }
        };
        let (leaf, group) = outcomes.place_of(position, |index| {
            last.directory.get_or_read(self.table, index, || {
                prefetch();
                self.table.directory_block(store, index)
            })
        })?;
        let block = (last.records).get_or_read(self.table, leaf, || {
            if !self.table.is_name_cached(store, leaf) {
                self.table.prefetch(store, &[leaf]);
            }
            self.table.block(store, leaf)
        })?;
        let mut record = None;
        let wanted = &mut (position..position + 1);
        outcomes.unpack(&block, group, wanted, |it| record = Some(it))?;
        record.ok_or_else(|| malformed(self.table))
    }

    fn packed_outcomes(&self) -> Option<PackedOutcomes> {
        let first = self.table_leaves();
        (self.outcome_leaves > 0).then(|| PackedOutcomes {
            table: self.table,
            leaves: first..first + u64::from(self.outcome_leaves),
            positions: self.start.position + 1..self.end.position + 1,
        })
    }

    /// The leaves that reading an entry probably needs, in order: for its log block's [`Row`], and for
    /// its outcome.
    pub(crate) fn leaves_for(&self, store: &Store, position: Position) -> Vec<u64> {
        /// A round trip to the archive costs far more than this many leaves on each side of a guess.
        const REACH: u64 = 4;
        let offset = position - (self.start.position + 1);
        let entries = self.end.position - self.start.position;
        let mut leaves = vec![offset.saturating_mul(self.table_leaves()) / entries.max(1)];
        match self.packed_outcomes() {
            None => leaves.push(self.table_leaves() + offset / RECORDS_PER_LEAF as u64),
            Some(outcomes) => {
                leaves.extend(outcomes.directory());
                if store.is_read_through() {
                    leaves.extend(outcomes.likely_leaves(position, REACH));
                }
            }
        }
        leaves
    }

    /// Returns the outcome records of a range of this segment's entries.
    pub(crate) fn records(
        &self,
        store: &Store,
        positions: Range<Position>,
    ) -> Result<Vec<OutcomeRecord>, Damage> {
        if let Some(outcomes) = self.packed_outcomes() {
            return outcomes.records(store, positions);
        }
        let first = self.start.position + 1;
        let records = self.items(
            store,
            self.table_leaves(),
            positions.start - first..positions.end - first,
        )?;
        let high = self.high_bits(store, positions.start - first..positions.end - first)?;
        Ok(records
            .into_iter()
            .zip(high)
            .map(|it| OutcomeRecord(it.0, it.1))
            .collect())
    }

    /// The high bits of the records at `offsets`, followed by zeros.
    fn high_bits(
        &self,
        store: &Store,
        offsets: Range<u64>,
    ) -> Result<impl Iterator<Item = u8>, Damage> {
        let leaves = self.high_bit_leaves();
        let stored = match leaves.is_empty() {
            true => Vec::new(),
            false => self.items::<1>(store, leaves.start, offsets)?,
        };
        Ok(stored.into_iter().flatten().chain(std::iter::repeat(0)))
    }

    /// The leaves after the outcome records that hold their high bits, if they have any.
    fn high_bit_leaves(&self) -> Range<u64> {
        let entries = self.end.position - self.start.position;
        let first = self.table_leaves() + entries.div_ceil(RECORDS_PER_LEAF as u64);
        let is_wide = self.end.position >= OutcomeRecord::FIRST_WIDE;
        first
            ..first
                + if is_wide {
                    entries.div_ceil(BODY_SIZE as u64)
                } else {
                    0
                }
    }

    /// Visits the entries in a range of this segment that are in a bank's feed. See
    /// [`LogReader::scan_bank`](crate::reader::LogReader::scan_bank).
    pub(crate) fn scan_bank<B>(
        &self,
        store: &Store,
        bank: BankId,
        positions: Range<Position>,
        mut visit: impl FnMut(Position, bool) -> ControlFlow<B>,
    ) -> Result<ControlFlow<B>, Damage> {
        let entries = self.end.position - self.start.position;
        if entries >= BankKey::MAX_OFFSET {
            return Err(malformed(self.table));
        }
        let first = self.start.position + 1;
        let bound = |position: Position| BankKey::lower_bound(bank, position - first);
        let first_leaf = self.annotations().leaves.end;
        bank_index::scan(
            store,
            self.table,
            first_leaf..self.first_tree_leaf(),
            bound(positions.start)..bound(positions.end),
            |key| visit(first + key.offset(), key.is_accepted()),
        )
    }

    /// Returns the recipients of each of the segment's entries. This reads the whole bank index.
    pub(crate) fn recipients(&self, store: &Store) -> Result<Vec<Recipients>, Damage> {
        let mut all = vec![Recipients::NONE; (self.end.position - self.start.position) as usize];
        let leaves = self.annotations().leaves.end..self.first_tree_leaf();
        let scanned = bank_index::scan(store, self.table, leaves, BankKey::ALL, |key| {
            match all
                .get_mut(key.offset() as usize)
                .map(|it| it.add(key.bank()))
            {
                Some(true) => ControlFlow::Continue(()),
                _ => ControlFlow::Break(()),
            }
        })?;
        scanned
            .continue_value()
            .map(|()| all)
            .ok_or_else(|| malformed(self.table))
    }

    /// The part of the table that holds the annotations.
    pub(crate) fn annotations(&self) -> StoredAnnotations {
        let packed = self.packed_outcomes();
        let first_leaf = packed
            .as_ref()
            .map_or(self.high_bit_leaves().end, |it| it.leaves.end);
        StoredAnnotations {
            table: self.table,
            leaves: first_leaf..first_leaf + u64::from(self.annotation_leaves),
            is_packed: packed.is_some(),
            positions: self.start.position + 1..self.end.position + 1,
        }
    }

    /// Reads the hash at `offset` among the segment's nodes of the receipt tree.
    pub(crate) fn tree_node(&self, store: &Store, offset: u64) -> Result<TreeHash, Damage> {
        let hashes = self.items(store, self.first_tree_leaf(), offset..offset + 1)?;
        Ok(hashes[0])
    }

    /// Reads a settlement cycle that was closed in this segment.
    pub(crate) fn cycle(&self, store: &Store, number: u64) -> Result<Cycle, Damage> {
        self.cycles.read(store, self.table, number)
    }

    /// The first leaf of the receipt tree's nodes, which is also where the bank index ends.
    fn first_tree_leaf(&self) -> u64 {
        let after_nodes = self.table.leaves.saturating_sub(self.cycles.leaves);
        after_nodes.saturating_sub(self.tree_leaves.into()).into()
    }

    fn table_leaves(&self) -> u64 {
        (self.end.blocks - self.start.blocks).div_ceil(ROWS_PER_LEAF as u64)
    }

    /// Reads some items from an array of fixed-size items that is stored in the table's leaves,
    /// starting at `first_leaf`.
    fn items<const SIZE: usize>(
        &self,
        store: &Store,
        first_leaf: u64,
        mut wanted: Range<u64>,
    ) -> Result<Vec<[u8; SIZE]>, Damage> {
        let per_leaf = (BODY_SIZE / SIZE) as u64;
        let mut items = Vec::new();
        if store.is_read_through() && !wanted.is_empty() {
            let leaves =
                first_leaf + wanted.start / per_leaf..first_leaf + wanted.end.div_ceil(per_leaf);
            self.table.prefetch(store, &leaves.collect::<Vec<_>>());
        }
        while !wanted.is_empty() {
            let leaf = first_leaf + wanted.start / per_leaf;
            let slot = wanted.start % per_leaf;
            let count = (wanted.end - wanted.start).min(per_leaf - slot);
            let block = self.table.block(store, leaf)?;
            let found = block
                .body()
                .as_chunks()
                .0
                .get(slot as usize..(slot + count) as usize);
            items.extend_from_slice(found.ok_or_else(|| malformed(self.table))?);
            wanted.start += count;
        }
        Ok(items)
    }
}
