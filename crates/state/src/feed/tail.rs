//! The newest entries of the log, decoded once and shared by all of a replica's feed subscribers.
//!
//! A job reads each newly applied range of the log as a [`TailChunk`], and a [`Tail`] keeps the
//! latest chunks. The tail is only a cache. A subscriber whose position is older than the tail
//! reads from history instead.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{BankId, Caller};

use super::chunk::{Stored, TailChunk};
use super::walk::Walk;
use crate::feed_pages::AnnexBudget;
use crate::plain_entry::EntrySink;

/// How much of the log a tail keeps beyond its capacity. A follower whose replica fails must find
/// its position in another replica's tail, since history is read at several times the cost.
const KEPT_TIME: Duration = Duration::from_secs(4);

/// The most entries that a tail keeps for [`KEPT_TIME`]. They take about 450 MB.
const MAX_ENTRIES: usize = 1 << 22;

/// The most bytes of attachments and long references in a tail.
const MAX_ANNEX_BYTES: usize = 64 << 20;

/// How many of a page's entries are fetched from memory together.
const ENTRIES_PER_STEP: usize = 48;

/// The latest chunks, covering a contiguous range of the log.
pub struct Tail {
    capacity: usize,
    /// The most entries, if they are recent.
    max_entries: usize,
    chunks: VecDeque<TailChunk>,
    /// The sums over `chunks`.
    bytes: usize,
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
    /// How many entries a tail keeps by default, however old they are. They take about 15 MB.
    pub const CAPACITY: usize = 1 << 17;

    /// Creates an empty tail that keeps at most `capacity` entries. The newest chunk is kept even
    /// if it alone has more.
    pub fn with_capacity(capacity: usize) -> Self {
        Self {
            capacity,
            max_entries: capacity,
            chunks: VecDeque::new(),
            bytes: 0,
            annex_bytes: 0,
        }
    }

    /// The position of the tail's last entry. `None` until the tail has been given a chunk.
    pub fn through(&self) -> Option<Position> {
        self.chunks.back().map(TailChunk::through)
    }

    /// The position before the tail's first entry. `None` until the tail has been given a chunk.
    pub fn start(&self) -> Option<Position> {
        self.chunks.front().map(TailChunk::after)
    }

    /// The time of the tail's last entry. `None` until the tail has been given a chunk.
    pub fn time(&self) -> Option<Timestamp> {
        self.chunks.back().map(TailChunk::time)
    }

    /// What to give [`read_tail`](crate::StateMachine::read_tail) for the next chunk. A tail that is
    /// further behind than it can hold starts again at the end of the log.
    pub fn next_after(&self) -> Option<Position> {
        let last = self.chunks.back()?;
        (last.behind() <= self.max_entries as u64).then(|| last.through())
    }

    /// Appends a chunk, and evicts the oldest chunks to make room. If the new chunk does not
    /// directly follow the previous chunk, it evicts them all. The caller must then wake every
    /// waiting feed subscriber, so that each can read the missed entries from history.
    pub fn push(&mut self, chunk: TailChunk) -> Pushed {
        let follows = self.through() == Some(chunk.after());
        let mut evicted = Vec::new();
        if !follows || chunk.through() > chunk.after() {
            self.bytes += chunk.bytes();
            self.annex_bytes += chunk.annex_bytes();
            while let Some(oldest) = self.chunks.pop_front_if(|oldest| {
                let is_recent = oldest.time() + KEPT_TIME > chunk.time();
                let limit = if is_recent {
                    self.max_entries
                } else {
                    self.capacity
                };
                !follows
                    || chunk.through() - oldest.after() > limit as u64
                    || self.annex_bytes > MAX_ANNEX_BYTES
            }) {
                self.bytes -= oldest.bytes();
                self.annex_bytes -= oldest.annex_bytes();
                evicted.push(oldest);
            }
            self.chunks.push_back(chunk);
        }
        Pushed {
            follows,
            _evicted: evicted,
        }
    }

    /// Whether a chunk that ends after `after` has an entry in the feed of `bank`.
    pub fn has_entries_after(&self, after: Position, bank: BankId) -> bool {
        let newest_first = self.chunks.iter().rev();
        newest_first
            .take_while(|it| it.through() > after)
            .any(|it| it.has_entries_for(bank))
    }

    /// Estimates the bytes of memory used by the tail's entries and their keys.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Drops all of the tail's entries.
    pub fn clear(&mut self) {
        self.chunks = VecDeque::new();
        self.bytes = 0;
        self.annex_bytes = 0;
    }

    /// The chunks that have entries after `after`. `None` if the tail does not go back that far.
    pub(super) fn chunks_after(&self, after: Position) -> Option<impl Iterator<Item = &TailChunk>> {
        if after < self.chunks.front()?.after() {
            return None;
        }
        let first = self
            .chunks
            .partition_point(|chunk| chunk.through() <= after);
        Some(self.chunks.range(first..))
    }
}

/// Gives `sink` a feed's entries after `after`, as the feed's reader may see them. `chunks` must be
/// consecutive, and the first must have the entry that follows `after`. It looks at up to `limit`
/// entries, and returns the position through which it has read.
#[inline]
pub(super) fn read<'a>(
    chunks: impl Iterator<Item = &'a TailChunk>,
    feed: Caller,
    after: Position,
    limit: usize,
    sink: &mut impl EntrySink,
) -> Position {
    if limit == 0 {
        return after;
    }
    let mut through = after;
    let mut room = limit;
    let mut budget = AnnexBudget::default();
    let mut walk = Walk::new(chunks.inspect(|it| through = it.through()), feed, after);
    let mut places = Vec::with_capacity(ENTRIES_PER_STEP);
    loop {
        walk.take(room.min(ENTRIES_PER_STEP), &mut places);
        if places.is_empty() {
            drop(walk);
            return through;
        }
        for (chunk, offset) in &places {
            chunk.prefetch_slot(*offset);
        }
        for (chunk, offset) in &places {
            chunk.prefetch_rest(*offset);
        }
        for (chunk, offset) in places.drain(..) {
            let position = match chunk.get(offset) {
                Stored::Plain(mut entry) => {
                    entry.redact_for(feed);
                    sink.plain(entry);
                    entry.position
                }
                Stored::Other(entry) => {
                    budget.admits(entry);
                    if let Some(shown) = entry.shown_to(feed) {
                        sink.other(shown);
                    }
                    entry.position
                }
            };
            room -= 1;
            if room == 0 || !budget.has_room() {
                return position;
            }
        }
    }
}
