//! A chapter that is still in memory: the open one, or a finished one that is waiting to be written.
//!
//! A draft only grows, so a reader that asks about positions that it knows to have been applied gets the
//! same answer whenever it asks, and needs the locks here only for moments.

use std::ops::Range;
use std::sync::Arc;

use mendlog_base::{Head, Position};
use mendlog_store::{Batch, BlockRef, Store, VolumeWriter};
use parking_lot::RwLock;

use crate::chapter::{Chapter, RECORDS_PER_LEAF, ROWS_PER_LEAF, Row};
use crate::index::{AnyBankKey, Key, Memtable, Run};
use crate::outcome::OutcomeRecord;
use crate::work::{self, BoxedWork, STEP_BLOCKS};

/// How many keys are looked up before `apply` is given a chance at the lock.
const KEYS_PER_TURN: usize = 1024;
/// How far ahead of a probe its memory is asked for.
const PREFETCH_DISTANCE: usize = 16;

pub(crate) struct Draft {
    pub number: u32,
    pub start: Head,
    contents: RwLock<Contents>,
    /// The `Arc` is shared only once the chapter is finished, with the work that writes its run.
    keys: RwLock<Arc<Memtable>>,
}

struct Contents {
    end: Head,
    rows: Vec<Row>,
    /// A leaf's worth in each, so that growing never copies much.
    records: Vec<Vec<OutcomeRecord>>,
}

impl Draft {
    pub fn new(number: u32, start: Head, seed: u64) -> Self {
        let contents = RwLock::new(Contents { end: start, rows: Vec::new(), records: Vec::new() });
        Self { number, start, contents, keys: RwLock::new(Arc::new(Memtable::new(seed))) }
    }

    pub fn append(&self, batch: &Batch, mut records: &[OutcomeRecord]) {
        let contents = &mut *self.contents.write();
        contents.end = batch.head();
        let rows = batch.blocks().iter().map(|it| Row { hash: it.block().hash(), first: it.stamp().first });
        contents.rows.extend(rows);
        while !records.is_empty() {
            match contents.records.last_mut().filter(|leaf| leaf.len() < RECORDS_PER_LEAF) {
                Some(leaf) => {
                    let (now, later) = records.split_at(records.len().min(RECORDS_PER_LEAF - leaf.len()));
                    leaf.extend_from_slice(now);
                    records = later;
                }
                None => contents.records.push(Vec::with_capacity(RECORDS_PER_LEAF)),
            }
        }
    }

    /// Gives each key its position, unless it has one already, and tells `lost` of those that had.
    pub fn claim(&self, claims: &[(Key, Position)], mut lost: impl FnMut(Position)) {
        let mut keys = self.keys.write();
        let keys = Arc::get_mut(&mut keys).expect("only the open chapter takes keys");
        claims.iter().take(PREFETCH_DISTANCE).for_each(|&(key, _)| keys.prefetch(key));
        for (nth, &(key, position)) in claims.iter().enumerate() {
            if let Some(&(ahead, _)) = claims.get(nth + PREFETCH_DISTANCE) {
                keys.prefetch(ahead);
            }
            if !keys.claim(key, position) {
                lost(position);
            }
        }
    }

    /// Fills in the positions of those keys that are in this chapter.
    pub fn look_up(&self, wanted: &[Key], found: &mut [Option<Position>]) {
        for (wanted, found) in wanted.chunks(KEYS_PER_TURN).zip(found.chunks_mut(KEYS_PER_TURN)) {
            let keys = self.keys.read();
            for (nth, (&key, found)) in wanted.iter().zip(found).enumerate() {
                if let Some(&ahead) = wanted.get(nth + PREFETCH_DISTANCE) {
                    keys.prefetch(ahead);
                }
                *found = found.or_else(|| keys.get(key));
            }
        }
    }

    /// Adds to `found` the positions of this chapter's keys that any of `wanted` stands for.
    pub fn look_up_any_bank(&self, wanted: &[AnyBankKey], found: &mut Vec<Position>) {
        for wanted in wanted.chunks(KEYS_PER_TURN) {
            let keys = self.keys.read();
            wanted.iter().for_each(|&wanted| keys.get_any_bank(wanted, found));
        }
    }

    pub fn end(&self) -> Head {
        self.contents.read().end
    }

    /// As [`Chapter::log_blocks`], for blocks that are all in this chapter.
    pub fn log_blocks(&self, indexes: Range<u64>) -> Vec<BlockRef> {
        let rows = &self.contents.read().rows;
        indexes.map(|index| rows[(index - self.start.blocks) as usize].name(index)).collect()
    }

    /// As [`Chapter::locate`].
    pub fn locate(&self, position: Position) -> BlockRef {
        let rows = &self.contents.read().rows;
        let nth = rows.partition_point(|row| row.first <= position) - 1;
        rows[nth].name(self.start.blocks + nth as u64)
    }

    /// As [`Chapter::records`].
    pub fn records(&self, positions: Range<Position>) -> Vec<OutcomeRecord> {
        let (records, first) = (&self.contents.read().records, self.start.position + 1);
        let offsets = (positions.start - first) as usize..(positions.end - first) as usize;
        offsets.map(|offset| records[offset / RECORDS_PER_LEAF][offset % RECORDS_PER_LEAF]).collect()
    }

    /// For a finished chapter.
    pub fn write_volume(self: Arc<Self>, store: &Store) -> BoxedWork<Chapter> {
        let (start, end, name) = (self.start, self.end(), Chapter::volume_name(self.number));
        let volume = work::write_volume(store, name, move |writer| self.contents.read().fill(writer));
        work::map(volume, move |volume| Chapter { start, end, volume })
    }

    /// For a finished chapter.
    pub fn write_run(&self, store: &Store) -> BoxedWork<Run> {
        Run::write(store, self.number, self.keys.read().clone())
    }
}

impl Contents {
    /// Adds the volume's next leaves, and says whether they were the last.
    fn fill(&self, writer: &mut VolumeWriter) -> bool {
        let table_leaves = self.rows.len().div_ceil(ROWS_PER_LEAF);
        let leaves = table_leaves + self.records.len();
        let mut body = Vec::new();
        for leaf in (writer.leaves() as usize..leaves).take(STEP_BLOCKS) {
            body.clear();
            match leaf.checked_sub(table_leaves) {
                None => body.extend(
                    self.rows[leaf * ROWS_PER_LEAF..].iter().take(ROWS_PER_LEAF).flat_map(Row::encode),
                ),
                Some(nth) => self.records[nth].iter().for_each(|record| body.extend_from_slice(&record.0)),
            }
            writer.push(&body);
        }
        writer.leaves() as usize == leaves
    }
}
