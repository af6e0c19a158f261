//! A segment that is still in memory: either the segment that is being appended to, or a finished
//! segment that is waiting to be flushed.
//!
//! An in-memory segment is append-only, so the data for an applied position never changes. A reader
//! can therefore release and retake the segment's locks during a long read.

use std::ops::{ControlFlow, Range};
use std::sync::{Arc, OnceLock};

use mendlog_base::{Head, Level, Position, x86_v3};
use mendlog_ledger::{BankId, Cycle, Link};
use mendlog_receipt::TreeHash;
use mendlog_store::{BODY_SIZE, Batch, BlockRef, Geometry, Store, TableWriter};
use parking_lot::{Mutex, RwLock};

use crate::annotations::{Annotations, SegmentAnnotations};
use crate::bank_index::{BankIndexBuilder, BankKey, Recipients};
use crate::cycles::ClosedCycles;
use crate::early_claims::{Claims, EarlyClaims};
use crate::index::{AnyBankKey, Flush, Key, Memtable};
use crate::outcome::OutcomeRecord;
use crate::packed_outcomes::{self, GROUP_RECORDS};
use crate::segment_index::{RECORDS_PER_LEAF, ROWS_PER_LEAF, Row, SegmentIndex};
use crate::work::{self, BoxedWork, STEP_BLOCKS};

/// How many keys a reader looks up before it releases the lock for `apply`.
const KEYS_PER_TURN: usize = 1024;
/// How many entries a reader scans for one bank's feed before it releases the lock for `apply`.
const ENTRIES_PER_TURN: usize = 8192;

/// How many entries' records are stored together, so that growing never copies much.
const CHUNK_ENTRIES: usize = 32 * GROUP_RECORDS;

/// The in-memory form of a [`SegmentIndex`], together with the memtable of its keys.
pub(crate) struct OpenSegment {
    pub number: u32,
    pub start: Head,
    /// Whether the segment's tables will have the layouts of level 6. All segments of an epoch agree.
    pub is_packed: bool,
    contents: RwLock<Contents>,
    /// The segment's memtable. While the segment is open, nothing else holds the `Arc`, so keys can
    /// be inserted through it. Once the segment is finished, the task that writes the segment's
    /// index run shares it.
    keys: RwLock<Arc<Memtable>>,
    /// This lock is taken before that of `keys`.
    early: Mutex<EarlyClaims>,
    /// The ledger's level at the segment's end.
    level: OnceLock<Level>,
    /// The segment's nodes of the [receipt tree](crate::receipt_tree). They have a lock of their
    /// own, so that `apply` never waits for the task that appends them.
    tree_nodes: RwLock<Vec<TreeHash>>,
}

struct Contents {
    end: Head,
    rows: Vec<Row>,
    /// The outcome records, in chunks of [`CHUNK_ENTRIES`].
    records: Vec<Vec<OutcomeRecord>>,
    /// For each entry, the banks whose feeds include it. They are stored in chunks of the same size
    /// as `records`.
    recipients: Vec<Vec<Recipients>>,
    annotations: SegmentAnnotations,
    cycles: ClosedCycles,
}

/// The encoded leaves that follow the block map in a segment's table.
struct LastLeaves {
    leaves: Vec<Vec<u8>>,
    outcome_leaves: u32,
    annotation_leaves: u16,
    tree_leaves: u16,
}

impl OpenSegment {
    /// Creates an empty segment that begins after `start`, while settlement cycle `cycle` is open.
    /// `seed` keys its memtable.
    pub fn new(number: u32, start: Head, cycle: u64, seed: u64, is_packed: bool) -> Self {
        Self::with_memtable(number, start, cycle, Memtable::new(seed), is_packed)
    }

    /// Creates the empty segment that follows this one, while settlement cycle `cycle` is open.
    pub fn successor(&self, cycle: u64, seed: u64, is_packed: bool) -> Self {
        let memtable = self.keys.read().successor(seed);
        Self::with_memtable(self.number + 1, self.end(), cycle, memtable, is_packed)
    }

    fn with_memtable(
        number: u32,
        start: Head,
        cycle: u64,
        memtable: Memtable,
        is_packed: bool,
    ) -> Self {
        let contents = RwLock::new(Contents {
            end: start,
            rows: Vec::new(),
            records: Vec::new(),
            recipients: Vec::new(),
            annotations: SegmentAnnotations::default(),
            cycles: ClosedCycles::new(cycle),
        });
        Self {
            number,
            start,
            is_packed,
            contents,
            keys: RwLock::new(Arc::new(memtable)),
            level: OnceLock::new(),
            early: Mutex::new(EarlyClaims::new(start.blocks)),
            tree_nodes: RwLock::default(),
        }
    }

    /// Appends an applied batch, with the outcome record and the recipients of each entry.
    pub fn append(&self, batch: &Batch, records: &[OutcomeRecord], recipients: &[Recipients]) {
        let contents = &mut *self.contents.write();
        contents.end = batch.head();
        let rows = batch.blocks().iter().map(|it| Row {
            hash: it.block().hash(),
            first: it.stamp().first,
        });
        contents.rows.extend(rows);
        append_in_chunks(&mut contents.records, records);
        append_in_chunks(&mut contents.recipients, recipients);
    }

    /// Appends the annotations of an applied batch.
    pub fn annotate(&self, annotations: &Annotations) {
        self.contents.write().annotations.extend(annotations);
    }

    /// Appends hashes of receipt tree nodes to the list that this segment stores.
    pub fn append_tree_nodes(&self, nodes: &[TreeHash]) {
        self.tree_nodes.write().extend_from_slice(nodes);
    }

    /// Returns the hash at `offset` among this segment's nodes of the receipt tree. Panics if that
    /// node has not been appended yet.
    pub fn tree_node(&self, offset: u64) -> TreeHash {
        self.tree_nodes.read()[offset as usize]
    }

    /// Returns the account's balance after the transfer at `link`, if this segment has an
    /// annotation with that balance.
    pub fn balance(&self, link: Link) -> Option<i64> {
        self.contents.read().annotations.balance(link)
    }

    /// Returns what the entry at a position moved, if it is an accepted sweep.
    pub fn moved(&self, sweep: Position) -> Option<u64> {
        self.contents.read().annotations.moved(sweep)
    }

    /// Returns the position of the entry that closed a hold, if this segment has that annotation.
    pub fn closed_by(&self, hold: Position) -> Option<Position> {
        self.contents.read().annotations.closed_by(hold)
    }

    /// Appends the settlement cycles that the last batch closed.
    pub fn append_cycles(&self, cycles: &[Cycle]) {
        for cycle in cycles {
            self.contents.write().cycles.push(cycle);
        }
    }

    /// The numbers of the settlement cycles that have been closed in this segment.
    pub fn cycle_numbers(&self) -> Range<u64> {
        self.contents.read().cycles.numbers()
    }

    /// Returns settlement cycle `number`, if it was closed in this segment.
    pub fn cycle(&self, number: u64) -> Option<Cycle> {
        self.contents.read().cycles.get(number)
    }

    /// Inserts each key with its position. If a key is already present, the earlier position is
    /// kept, and the new one is returned.
    pub fn claim(&self, claims: &[(Key, Position)]) -> Vec<Position> {
        self.change_keys(|keys| keys.claim_all(claims))
    }

    /// Like [`Self::claim`], for the transfer IDs of the batch that is being applied. `are_all` is
    /// false if the batch will claim more of them as it runs.
    pub fn claim_batch(&self, batch: &Batch, claims: &Claims, are_all: bool) -> Vec<Position> {
        let mut early = self.early.lock();
        early.confirm(claims).unwrap_or_else(|| {
            self.change_keys(|keys| early.make_in_turn(keys, batch, claims, are_all))
        })
    }

    /// Makes [early claims](crate::early_claims) for a batch of this segment, if it is its turn.
    pub fn claim_early(&self, batch: &Batch, claims: &Claims) {
        let mut early = self.early.lock();
        if early.is_next(batch) {
            self.change_keys(|keys| early.make(keys, batch, claims));
        }
    }

    fn change_keys<T>(&self, change: impl FnOnce(&mut Memtable) -> T) -> T {
        change(Arc::get_mut(&mut self.keys.write()).expect("only the open segment takes keys"))
    }

    /// Like [`Self::claim`], for a key that stays after its entry has left the ID window.
    pub fn claim_for_good(&self, key: Key, position: Position) {
        self.change_keys(|keys| keys.claim_for_good(key, position));
    }

    /// Marks the transfer IDs that the entries at these ascending positions own as kept for good.
    pub fn keep(&self, positions: &[Position]) {
        self.change_keys(|keys| positions.iter().for_each(|&position| keys.keep(position)));
    }

    /// For each key in `wanted` that this segment has, sets the matching item of `found` to the
    /// key's position. Items that are already set are not changed.
    pub fn look_up(&self, wanted: &[Key], found: &mut [Option<Position>]) {
        for (wanted, found) in wanted
            .chunks(KEYS_PER_TURN)
            .zip(found.chunks_mut(KEYS_PER_TURN))
        {
            self.keys.read().get_all(wanted, found);
        }
    }

    /// The position that `key` has in this segment, and whether it is marked as kept for good.
    pub fn owner_of(&self, key: Key) -> Option<(Position, bool)> {
        let keys = self.keys.read();
        keys.get(key).map(|at| (at, keys.is_kept(key, at)))
    }

    /// Appends to `found` the positions of this segment's keys that match any of `wanted`.
    pub fn look_up_any_bank(&self, wanted: &[AnyBankKey], found: &mut Vec<Position>) {
        for wanted in wanted.chunks(KEYS_PER_TURN) {
            let keys = self.keys.read();
            wanted
                .iter()
                .for_each(|&wanted| keys.get_any_bank(wanted, found));
        }
    }

    /// Records the ledger's level at the segment's end.
    pub fn finish(&self, level: Level) {
        self.level.set(level).expect("a segment ends once");
    }

    /// What the run of this finished segment is written from.
    pub fn flush(&self) -> Flush {
        let level = *self.level.get().expect("the segment has ended");
        Flush {
            segment: self.number,
            level: match self.is_packed {
                true => level,
                false => level.min(Level::V5),
            },
            times: self.start.time..=self.end().time,
            memtable: self.memtable(),
        }
    }

    /// Returns the head of the log at the segment's last batch.
    pub fn end(&self) -> Head {
        self.contents.read().end
    }

    /// Returns the address and hash of each of these log blocks, which must all be in this segment.
    /// See [`SegmentIndex::log_blocks`].
    pub fn log_blocks(&self, indexes: Range<u64>) -> Vec<BlockRef> {
        let rows = &self.contents.read().rows;
        indexes
            .map(|index| rows[(index - self.start.blocks) as usize].name(index))
            .collect()
    }

    /// Returns the log block that holds a position of this segment. See [`SegmentIndex::locate`].
    pub fn locate(&self, position: Position) -> BlockRef {
        let rows = &self.contents.read().rows;
        let nth = rows.partition_point(|row| row.first <= position) - 1;
        rows[nth].name(self.start.blocks + nth as u64)
    }

    /// Returns the outcome records of a range of this segment's entries. See
    /// [`SegmentIndex::records`].
    pub fn records(&self, positions: Range<Position>) -> Vec<OutcomeRecord> {
        let records = &self.contents.read().records;
        let first = self.start.position + 1;
        let offsets = (positions.start - first) as usize..(positions.end - first) as usize;
        offsets
            .map(|offset| records[offset / CHUNK_ENTRIES][offset % CHUNK_ENTRIES])
            .collect()
    }

    /// Visits the entries in a range of this segment that are in a bank's feed. See
    /// [`SegmentIndex::scan_bank`].
    pub fn scan_bank<B>(
        &self,
        bank: BankId,
        positions: Range<Position>,
        mut visit: impl FnMut(Position, bool) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        let first = self.start.position + 1;
        let offsets = (positions.start - first) as usize..(positions.end - first) as usize;
        for start in offsets.clone().step_by(ENTRIES_PER_TURN) {
            let contents = self.contents.read();
            for offset in start..offsets.end.min(start + ENTRIES_PER_TURN) {
                if contents.recipients(offset).contains(bank) {
                    visit(first + offset as u64, contents.is_accepted(offset))?;
                }
            }
        }
        ControlFlow::Continue(())
    }

    /// Returns a bank index key for each entry in `positions` and each bank whose feed has that
    /// entry, in log order. The keys' offsets are relative to `positions.start`.
    pub fn bank_keys(&self, positions: Range<Position>) -> Vec<BankKey> {
        let skipped = (positions.start - (self.start.position + 1)) as usize;
        let count = (positions.end - positions.start) as usize;
        let mut keys = Vec::with_capacity(2 * count);
        let contents = self.contents.read();
        for nth in 0..count {
            let accepted = contents.is_accepted(skipped + nth);
            let banks = contents.recipients(skipped + nth).banks();
            banks.for_each(|bank| keys.push(BankKey::new(bank, nth as u64, accepted)));
        }
        keys
    }

    /// Writes the segment's table. The segment must be finished, and have all its tree nodes.
    pub fn write_table(self: Arc<Self>, store: &Store) -> BoxedWork<SegmentIndex> {
        let start = self.start;
        let end = self.end();
        let name = SegmentIndex::table_name(self.number);
        let cycles = self.contents.read().cycles.span();
        // Encoding takes milliseconds, so defer it to the work's first step, which runs on a job's
        // thread and not on the caller's.
        let encoded = Arc::new(OnceLock::new());
        let table = work::write_table(store, name, {
            let encoded = encoded.clone();
            move |writer| {
                let last = encoded.get_or_init(|| self.encode_last_leaves());
                self.contents.read().fill(writer, &last.leaves)
            }
        });
        work::map(table, move |table| {
            let last = encoded.get().expect("the table has been filled");
            SegmentIndex {
                start,
                end,
                table,
                outcome_leaves: last.outcome_leaves,
                annotation_leaves: last.annotation_leaves,
                tree_leaves: last.tree_leaves,
                cycles,
                keys: None,
            }
        })
    }

    /// Encodes the outcome records as leaves.
    fn encode_outcomes(&self) -> Vec<Vec<u8>> {
        let first = self.start.position + 1;
        if self.is_packed {
            let records = &self.contents.read().records;
            let groups = records.iter().flat_map(|it| it.chunks(GROUP_RECORDS));
            return packed_outcomes::encode(groups, first);
        }
        let last = self.end().position;
        let leaves = |size: usize, bytes: fn(&OutcomeRecord) -> &[u8]| {
            (first.0..=last.0).step_by(size).map(move |start| {
                let end = Position(start + size as u64).min(last + 1);
                let mut body = Vec::with_capacity(BODY_SIZE);
                for record in self.records(Position(start)..end) {
                    body.extend_from_slice(bytes(&record));
                }
                body
            })
        };
        let mut all = Vec::from_iter(leaves(RECORDS_PER_LEAF, |it| &it.0));
        if last >= OutcomeRecord::FIRST_WIDE {
            all.extend(leaves(BODY_SIZE, |it| std::slice::from_ref(&it.1)));
        }
        all
    }

    /// Encodes the leaves that follow the block map in the segment's table.
    fn encode_last_leaves(&self) -> LastLeaves {
        let count = |leaves: usize| u16::try_from(leaves).expect("a segment is not that long");
        let mut leaves = self.encode_outcomes();
        let outcome_leaves = if self.is_packed {
            leaves.len() as u32
        } else {
            0
        };
        let annotations = x86_v3!(self.contents.read().annotations.encode(self.is_packed));
        let annotation_leaves = count(annotations.len());
        leaves.extend(annotations);
        leaves.extend(self.contents.read().bank_index().encode(self.is_packed));
        let nodes = self.tree_nodes.read();
        let bodies = nodes.as_flattened().chunks(BODY_SIZE);
        let tree_leaves = count(bodies.len());
        leaves.extend(bodies.map(<[u8]>::to_vec));
        leaves.extend(self.contents.read().cycles.leaves());
        LastLeaves {
            leaves,
            outcome_leaves,
            annotation_leaves,
            tree_leaves,
        }
    }

    /// Returns the segment's memtable. The segment must be finished.
    pub fn memtable(&self) -> Arc<Memtable> {
        self.keys.read().clone()
    }
}

/// Whether segment `number`, which begins at `level`, is [packed](OpenSegment::is_packed). The layouts
/// change only with an epoch, so that no merge has inputs of both kinds.
pub(crate) fn is_packed(
    number: u32,
    level: Level,
    follows_packed: bool,
    geometry: Geometry,
) -> bool {
    follows_packed || level >= Level::V6 && number.is_multiple_of(geometry.epoch_segments())
}

fn append_in_chunks<T: Copy>(chunks: &mut Vec<Vec<T>>, mut items: &[T]) {
    while !items.is_empty() {
        match chunks
            .last_mut()
            .filter(|chunk| chunk.len() < CHUNK_ENTRIES)
        {
            Some(chunk) => {
                let (now, later) = items.split_at(items.len().min(CHUNK_ENTRIES - chunk.len()));
                chunk.extend_from_slice(now);
                items = later;
            }
            None => chunks.push(Vec::with_capacity(CHUNK_ENTRIES)),
        }
    }
}

impl Contents {
    fn recipients(&self, offset: usize) -> Recipients {
        self.recipients[offset / CHUNK_ENTRIES][offset % CHUNK_ENTRIES]
    }

    fn is_accepted(&self, offset: usize) -> bool {
        self.records[offset / CHUNK_ENTRIES][offset % CHUNK_ENTRIES].is_accepted()
    }

    fn bank_index(&self) -> BankIndexBuilder {
        let mut index = BankIndexBuilder::default();
        let chunks = self.records.iter().zip(&self.recipients);
        for ((records, recipients), first) in chunks.zip((0..).step_by(CHUNK_ENTRIES)) {
            for ((record, recipients), offset) in records.iter().zip(recipients).zip(first..) {
                let key = |bank| BankKey::new(bank, offset, record.is_accepted());
                recipients.banks().for_each(|bank| index.add(key(bank)));
            }
        }
        index
    }

    /// Adds the table's next leaves to `writer`, and returns true if the table is complete.
    /// `last_leaves` are the already encoded leaves that follow the block map.
    fn fill(&self, writer: &mut TableWriter, last_leaves: &[Vec<u8>]) -> bool {
        let map_end = self.rows.len().div_ceil(ROWS_PER_LEAF);
        let leaves = map_end + last_leaves.len();
        for leaf in (writer.leaves() as usize..leaves).take(STEP_BLOCKS) {
            if leaf < map_end {
                let rows = self.rows[leaf * ROWS_PER_LEAF..].iter().take(ROWS_PER_LEAF);
                writer.push(&Vec::from_iter(rows.flat_map(Row::encode)));
            } else {
                writer.push(&last_leaves[leaf - map_end]);
            }
        }
        writer.leaves() as usize == leaves
    }
}

#[cfg(test)]
mod tests {
    use mendlog_base::{Level, Timestamp, View};
    use mendlog_ledger::{Link, Outcome, Posting, Side, StatementLink};
    use mendlog_store::{BatchWriter, Geometry, LedgerId, MemoryDisk};

    use super::*;

    #[test]
    fn links_are_stored_whole_through_fifty_years_at_twenty_billion_entries_a_day() {
        const ENTRIES: u64 = 5000;
        let store = Store::new(
            Arc::new(MemoryDisk::default()),
            LedgerId(7),
            Geometry::STANDARD,
            0,
        );
        for position in [
            (1 << 45) - ENTRIES - 1,
            (1 << 45) - 100,
            50 * 366 * 20_000_000_000,
        ] {
            let start = Head {
                blocks: position / 20,
                position: Position(position),
                ..Head::GENESIS
            };
            assert!(start.is_near_end(Level::SAFEGUARDS) && !start.is_near_end(Level::V4));
            assert_eq!(
                borsh::from_slice(&borsh::to_vec(&start).unwrap()).ok(),
                Some(start)
            );
            let mut batch = BatchWriter::new(
                store.ledger(),
                start,
                View(1),
                Timestamp(1),
                ENTRIES as usize,
            );
            (0..ENTRIES).for_each(|_| _ = batch.push(&[&[2]]));
            let link = |position, side| StatementLink {
                previous: mendlog_ledger::PackedLink::of(Some(Link {
                    position: Position(position),
                    side,
                })),
                ordinal: 1,
                bank: BankId(1),
                balance: 0,
            };
            let records = Vec::from_iter((position..position + ENTRIES).map(|it| {
                OutcomeRecord::of(&Posting {
                    debit: Some(link(it, Side::Credit)),
                    credit: Some(link(it / (1 + it % 7), Side::Debit)),
                    ..Outcome::Accepted.into()
                })
            }));
            let open = Arc::new(OpenSegment::new(0, start, 1, 1, false));
            open.append(
                &batch.finish(),
                &records,
                &[Recipients::NONE; ENTRIES as usize],
            );

            let written = open.write_table(&store).finish().unwrap();

            let all = start.position + 1..written.end.position + 1;
            assert_eq!(written.records(&store, all).unwrap(), records);
            let last = written.record(&store, written.end.position, &Default::default());
            assert_eq!(
                last.unwrap().previous(Side::Debit).unwrap().position.0,
                position + ENTRIES - 1
            );
            assert_eq!(
                written.annotations().leaves.start,
                written.table.leaves.into()
            );
        }
    }
}
