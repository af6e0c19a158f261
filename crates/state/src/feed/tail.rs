//! The newest entries of the log, decoded once and shared by all of a replica's feed subscribers.
//!
//! A job reads each newly applied range of the log as a [`TailChunk`], and a [`Tail`] keeps the
//! latest chunks. The tail is only a cache. A subscriber whose position is older than the tail
//! reads from history instead.

use std::collections::VecDeque;

use mendlog_base::Position;
use mendlog_ledger::{BankId, Caller};
use mendlog_store::Damage;

use crate::bank_index::{self, BankKey};
use crate::feed_pages::{self, AnnexBudget, Page, annex_bytes};
use crate::{Entry, StateMachine};

/// The most entries in a chunk. This keeps the job that reads a chunk to a few milliseconds.
const CHUNK_ENTRIES: usize = 16_384;

/// The most bytes of attachments and long references in a tail.
const MAX_ANNEX_BYTES: usize = 64 << 20;

/// A range of consecutive applied entries, with an index by bank.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TailChunk {
    after: Position,
    entries: Vec<Entry>,
    /// The index by bank, sorted. The keys' offsets are into `entries`.
    keys: Vec<BankKey>,
    annex_bytes: usize,
    reaches_end: bool,
}

impl TailChunk {
    /// The position of the chunk's last entry. The next chunk starts after it.
    pub fn through(&self) -> Position {
        self.after + self.entries.len() as u64
    }

    /// Returns whether the chunk ends at the last entry that had been applied when the chunk was
    /// read.
    pub fn reaches_end(&self) -> bool {
        self.reaches_end
    }

    /// Iterates over the banks that have entries in the chunk, without repeats.
    pub fn banks(&self) -> impl Iterator<Item = BankId> {
        self.keys
            .chunk_by(|a, b| a.bank() == b.bank())
            .map(|keys| keys[0].bank())
    }

    /// Adds a feed's entries after position `after` to `out`, until `out` has `limit` entries or
    /// the budget is used.
    fn copy(
        &self,
        feed: Caller,
        after: Position,
        limit: usize,
        budget: &mut AnnexBudget,
        out: &mut Vec<Entry>,
    ) {
        let skipped = after.max(self.after) - self.after;
        let room = limit - out.len();
        match feed {
            Caller::Operator => {
                let entries = self.entries[skipped as usize..].iter().take(room);
                out.reserve(entries.len());
                out.extend(entries.take_while(|it| budget.admits(it)).cloned());
            }
            Caller::Bank(bank) => {
                let first = self
                    .keys
                    .partition_point(|&key| key < BankKey::lower_bound(bank, skipped));
                let keys = self.keys[first..]
                    .iter()
                    .take_while(|key| key.bank() == bank)
                    .take(room);
                let entries = keys.map(|key| &self.entries[key.offset() as usize]);
                out.extend(entries.take_while(|it| budget.admits(it)).cloned());
            }
        }
    }
}

impl StateMachine {
    /// Reads the next chunk for the tail: the applied entries that follow position `after`.
    ///
    /// This reads only segments that are in memory, and goes at most [`Tail::CAPACITY`] entries
    /// back. If `after` is too old for that, or is `None`, the result is an empty chunk at the
    /// applied position, and the tail restarts from there.
    pub fn read_tail(&self, after: Option<Position>) -> Result<TailChunk, Damage> {
        let applied = self.position();
        self.read(applied, |reader| {
            let is_recent =
                |&after: &Position| after < applied && applied - after <= Tail::CAPACITY as u64;
            let source = after
                .filter(is_recent)
                .and_then(|after| Some((after, reader.open_segment(after + 1)?)));
            let Some((after, open_segment)) = source else {
                return Ok(TailChunk {
                    after: applied,
                    entries: Vec::new(),
                    keys: Vec::new(),
                    annex_bytes: 0,
                    reaches_end: true,
                });
            };
            let Page { entries, through } = feed_pages::whole_page(reader, after, CHUNK_ENTRIES)?;
            let mut keys = open_segment.bank_keys(after + 1..through + 1);
            bank_index::sort(&mut keys);
            Ok(TailChunk {
                after,
                annex_bytes: annex_bytes(&entries),
                entries,
                keys,
                reaches_end: through == applied,
            })
        })
    }
}

/// The latest chunks, covering a contiguous range of the log.
pub struct Tail {
    capacity: usize,
    chunks: VecDeque<TailChunk>,
    /// The sum over `chunks`.
    annex_bytes: usize,
}

impl Default for Tail {
    fn default() -> Self {
        Self::with_capacity(Self::CAPACITY)
    }
}

impl Tail {
    /// How many entries a tail keeps by default. They take about 30 MB, and cover most of a second
    /// at 150,000 transfers a second.
    pub const CAPACITY: usize = 1 << 17;

    /// Creates an empty tail that keeps at most `capacity` entries. The newest chunk is kept even
    /// if it alone has more.
    pub fn with_capacity(capacity: usize) -> Self {
        Self {
            capacity,
            chunks: VecDeque::new(),
            annex_bytes: 0,
        }
    }

    /// The position of the tail's last entry. `None` until the tail has been given a chunk.
    pub fn through(&self) -> Option<Position> {
        self.chunks.back().map(TailChunk::through)
    }

    /// Appends a chunk, and drops the oldest chunks to make room. If the new chunk does not
    /// directly follow the previous chunk, the tail is cleared first and this returns false. The
    /// caller must then wake every waiting feed subscriber, so that each can read the missed
    /// entries from history.
    pub fn push(&mut self, chunk: TailChunk) -> bool {
        let follows = self.through() == Some(chunk.after);
        if !follows {
            self.clear();
        } else if chunk.entries.is_empty() {
            return true;
        }
        let through = chunk.through();
        self.annex_bytes += chunk.annex_bytes;
        while let Some(dropped) = self.chunks.pop_front_if(|oldest| {
            through - oldest.after > self.capacity as u64 || self.annex_bytes > MAX_ANNEX_BYTES
        }) {
            self.annex_bytes -= dropped.annex_bytes;
        }
        self.chunks.push_back(chunk);
        follows
    }

    /// Estimates the bytes of memory used by the tail's entries and their keys.
    pub fn bytes(&self) -> usize {
        let ends = self.chunks.front().zip(self.through());
        let entries = ends.map_or(0, |(oldest, through)| through - oldest.after) as usize;
        // Allow two keys for each entry, since a transfer is usually between two banks.
        entries * (size_of::<Entry>() + 2 * size_of::<BankKey>()) + self.annex_bytes
    }

    /// Drops all of the tail's entries.
    pub fn clear(&mut self) {
        self.chunks = VecDeque::new();
        self.annex_bytes = 0;
    }

    /// Up to `limit` of a feed's entries after `after`. `None` if the tail does not go back that
    /// far.
    pub(super) fn read(&self, feed: Caller, after: Position, limit: usize) -> Option<Page> {
        if after < self.chunks.front()?.after {
            return None;
        }
        let mut entries = Vec::new();
        let mut through = after.max(self.through()?);
        let first = self
            .chunks
            .partition_point(|chunk| chunk.through() <= after);
        let mut budget = AnnexBudget::default();
        for chunk in self.chunks.range(first..) {
            chunk.copy(feed, after, limit, &mut budget, &mut entries);
            if entries.len() == limit || !budget.has_room() {
                through = entries.last().map_or(after, |last| last.position);
                break;
            }
        }
        Entry::screen(&mut entries, feed);
        Some(Page { entries, through })
    }
}
