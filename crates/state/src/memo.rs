//! Remembers what one query has read from old history, so that the query gets further each time
//! that it is run.
//!
//! A statement or a long look-up may need more round trips to the archive than fit in a call.
//! The block cache cannot carry it over to the next call, because it may need more blocks than the
//! cache holds, and other callers evict them. A memo keeps only the few bytes that the query wanted
//! from each block. The query runs again from its beginning, on the ledger as it is by then, and
//! makes no read for what the memo has.
//!
//! A memo holds only facts about finished segments and epochs, which never change. So it cannot
//! change an answer, and forgetting one is always safe.

use std::collections::BTreeMap;

use mendlog_base::Position;
use mendlog_ledger::BankId;
use mendlog_store::BlockRef;
use parking_lot::Mutex;

use crate::index::Key;
use crate::outcome::OutcomeRecord;
use crate::{Entry, SegmentIndex};

/// What one query has read so far. Several jobs may use it at once.
#[derive(Debug, Default)]
pub(crate) struct Memo {
    pub records: Facts<Position, OutcomeRecord>,
    /// The log block that holds each entry.
    pub blocks: Facts<Position, BlockRef>,
    pub entries: Facts<Position, Entry>,
    pub attachments: Facts<Position, Vec<u8>>,
    /// The annotated balances, by position and by whether the account is on the debit side.
    pub balances: Facts<(Position, bool), Option<i64>>,
    /// What accepted sweeps moved.
    pub moved: Facts<Position, u64>,
    /// For a hold and a position in some segment, the entry there that closed the hold.
    pub closings: Facts<(Position, Position), Option<Position>>,
    /// Whether each entry is in a bank's feed.
    pub in_feed: Facts<(BankId, Position), bool>,
    /// Pruned segments, by their last positions.
    segments: Facts<Position, SegmentIndex>,
    /// The keys that were found in an epoch's index, with that epoch.
    present: Facts<(Key, u32), Position>,
    /// For each key and each group of 64 epochs, a bit for every epoch that lacks the key.
    absent: Facts<(Key, u32), u64>,
}

/// The facts of one kind.
#[derive(Debug)]
pub(crate) struct Facts<K, V>(Mutex<BTreeMap<K, V>>);

impl<K, V> Default for Facts<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord, V: Clone> Facts<K, V> {
    pub fn get(&self, key: &K) -> Option<V> {
        self.0.lock().get(key).cloned()
    }

    pub fn insert(&self, key: K, value: V) {
        self.0.lock().insert(key, value);
    }

    fn sum(&self, size: impl Fn(&V) -> usize) -> usize {
        self.0.lock().values().map(size).sum()
    }

    /// A tree's nodes may be half empty.
    fn bytes(&self) -> usize {
        2 * self.0.lock().len() * size_of::<(K, V)>()
    }
}

impl Memo {
    /// The segment that holds a position, if it is known.
    pub fn segment(&self, position: Position) -> Option<SegmentIndex> {
        let segments = self.segments.0.lock();
        let (_, segment) = segments.range(position..).next()?;
        (segment.start.position < position).then_some(*segment)
    }

    pub fn add_segment(&self, segment: SegmentIndex) {
        self.segments.insert(segment.end.position, segment);
    }

    /// Whether `key` has been looked up in an epoch's index.
    pub fn has_searched(&self, key: Key, epoch: u32) -> bool {
        let absent = self.absent.get(&(key, epoch / 64)).unwrap_or(0);
        absent >> (epoch % 64) & 1 == 1 || self.found(key, epoch).is_some()
    }

    /// The position that an epoch's index was found to have for `key`.
    pub fn found(&self, key: Key, epoch: u32) -> Option<Position> {
        self.present.get(&(key, epoch))
    }

    /// Records the result of looking `key` up in an epoch's index.
    pub fn add_search(&self, key: Key, epoch: u32, found: Option<Position>) {
        match found {
            Some(position) => self.present.insert((key, epoch), position),
            None => {
                *self.absent.0.lock().entry((key, epoch / 64)).or_default() |= 1 << (epoch % 64)
            }
        }
    }

    /// An estimate of the memory that the memo takes.
    pub fn bytes(&self) -> usize {
        self.records.bytes()
            + self.blocks.bytes()
            + self.entries.bytes()
            + self.entries.sum(|entry| entry.annex.bytes())
            + self.attachments.bytes()
            + self.attachments.sum(Vec::len)
            + self.balances.bytes()
            + self.moved.bytes()
            + self.closings.bytes()
            + self.in_feed.bytes()
            + self.segments.bytes()
            + self.present.bytes()
            + self.absent.bytes()
    }
}
