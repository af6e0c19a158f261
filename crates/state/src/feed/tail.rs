//! The newest entries of the log, decoded once and shared by all of a replica's feed subscribers.
//!
//! A job reads each newly applied range of the log as a [`TailChunk`], and a [`Tail`] keeps the
//! latest chunks. The tail is only a cache. A subscriber whose position is older than the tail
//! reads from history instead.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_base::memory::prefetch_all;
use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{BankId, Caller};
use mendlog_store::Damage;

use crate::bank_index::{self, BankKey};
use crate::feed_pages::{self, AnnexBudget, Page, annex_bytes};
use crate::{Entry, StateMachine};

/// The most entries in a chunk. This keeps the job that reads a chunk to a few milliseconds.
const CHUNK_ENTRIES: usize = 16_384;

/// How much of the log a tail keeps beyond its capacity. A follower whose replica fails must find
/// its position in another replica's tail, since history is read at several times the cost.
const KEPT_TIME: Duration = Duration::from_secs(4);

/// The most entries that a tail keeps for [`KEPT_TIME`]. They take about 1 GB.
const MAX_ENTRIES: usize = 1 << 22;

/// How many of a bank's entries are fetched from memory at once.
const PREFETCHED_ENTRIES: usize = 8;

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

    /// The time of the chunk's last entry, or zero if it has none.
    fn time(&self) -> Timestamp {
        self.entries.last().map_or(Timestamp(0), |last| last.time)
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
                let keys = &self.keys[first..];
                let own = keys.iter().take(room).take_while(|key| key.bank() == bank);
                let keys = &keys[..own.count()];
                out.reserve(keys.len());
                for keys in keys.chunks(PREFETCHED_ENTRIES) {
                    let entries = keys.iter().map(|key| &self.entries[key.offset() as usize]);
                    entries.clone().for_each(prefetch_all);
                    out.extend(entries.take_while(|it| budget.admits(it)).cloned());
                }
            }
        }
    }
}

impl StateMachine {
    /// Reads the next chunk for the tail: the applied entries that follow position `after`.
    ///
    /// This reads only segments that are in memory, and goes no further back than a tail
    /// can. If `after` is too old for that, or is `None`, the result is an empty chunk at the
    /// applied position, and the tail restarts from there.
    pub fn read_tail(&self, after: Option<Position>) -> Result<TailChunk, Damage> {
        let applied = self.position();
        self.read(applied, |reader| {
            let is_recent =
                |&after: &Position| after < applied && applied - after <= MAX_ENTRIES as u64;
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
    /// The most entries, if they are recent.
    max_entries: usize,
    chunks: VecDeque<TailChunk>,
    /// The sum over `chunks`.
    annex_bytes: usize,
}

/// The result of [`Tail::push`]. It owns the chunks that have left the tail, so that they can be
/// freed after a lock on the tail is released.
pub struct Pushed {
    /// Whether the chunk directly followed the one before.
    pub follows: bool,
    _evicted: Vec<TailChunk>,
}

impl Default for Tail {
    fn default() -> Self {
        Self {
            max_entries: MAX_ENTRIES,
            ..Self::with_capacity(Self::CAPACITY)
        }
    }
}

impl Tail {
    /// How many entries a tail keeps by default, however old they are. They take about 30 MB.
    pub const CAPACITY: usize = 1 << 17;

    /// Creates an empty tail that keeps at most `capacity` entries. The newest chunk is kept even
    /// if it alone has more.
    pub fn with_capacity(capacity: usize) -> Self {
        Self {
            capacity,
            max_entries: capacity,
            chunks: VecDeque::new(),
            annex_bytes: 0,
        }
    }

    /// The position of the tail's last entry. `None` until the tail has been given a chunk.
    pub fn through(&self) -> Option<Position> {
        self.chunks.back().map(TailChunk::through)
    }

    /// Appends a chunk, and evicts the oldest chunks to make room. If the new chunk does not
    /// directly follow the previous chunk, it evicts them all. The caller must then wake every
    /// waiting feed subscriber, so that each can read the missed entries from history.
    pub fn push(&mut self, chunk: TailChunk) -> Pushed {
        let follows = self.through() == Some(chunk.after);
        let mut evicted = Vec::new();
        if !follows || !chunk.entries.is_empty() {
            self.annex_bytes += chunk.annex_bytes;
            while let Some(oldest) = self.chunks.pop_front_if(|oldest| {
                let is_recent = oldest.time() + KEPT_TIME > chunk.time();
                let limit = if is_recent {
                    self.max_entries
                } else {
                    self.capacity
                };
                !follows
                    || chunk.through() - oldest.after > limit as u64
                    || self.annex_bytes > MAX_ANNEX_BYTES
            }) {
                self.annex_bytes -= oldest.annex_bytes;
                evicted.push(oldest);
            }
            self.chunks.push_back(chunk);
        }
        Pushed {
            follows,
            _evicted: evicted,
        }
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
