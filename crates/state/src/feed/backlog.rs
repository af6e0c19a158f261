//! Chunks of the log from before the [tail](super::Tail), which followers that are catching up share.
//!
//! Each of them could read its own entries through the bank index. But that costs twenty times as
//! much for an entry, and on a busy log hundreds of followers would then never catch up.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Included, Unbounded};

use mendlog_base::Position;

use super::TailChunk;
use super::chunk::CHUNK_ENTRIES;

/// A cache of chunks, which need not be consecutive. When it is full, it drops the one that was
/// added first.
pub struct Backlog {
    /// Each chunk, by the position before its first entry.
    chunks: BTreeMap<Position, TailChunk>,
    added: VecDeque<Position>,
    bytes: usize,
    max_bytes: usize,
    /// Chunks are read from multiples of this, so that followers that are close together share them.
    alignment: u64,
}

impl Default for Backlog {
    fn default() -> Self {
        Self::new(256 << 20, CHUNK_ENTRIES)
    }
}

impl Backlog {
    /// About how many ordinary transfers a backlog holds by default.
    pub const USUAL_ENTRIES: u64 = 2_000_000;

    /// Creates an empty backlog. Its newest chunk is kept even if that alone has over `max_bytes`.
    pub fn new(max_bytes: usize, alignment: u64) -> Self {
        Self {
            chunks: BTreeMap::new(),
            added: VecDeque::new(),
            bytes: 0,
            max_bytes,
            alignment,
        }
    }

    /// About how many bytes of memory the chunks take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What to give [`read_tail`](crate::StateMachine::read_tail) next, for a follower that is at
    /// `after`. `None` if the backlog has the entry that follows.
    pub fn missing(&self, after: Position) -> Option<Position> {
        let aligned = Position(after.0 - after.0 % self.alignment);
        let through = self.last_from(after).map(TailChunk::through);
        Some(through.map_or(aligned, |it| it.max(aligned))).filter(|&start| start <= after)
    }

    /// Adds a chunk, unless it is empty. Returns those that make room for it, so that they can be
    /// freed after a lock is released.
    pub fn insert(&mut self, chunk: TailChunk) -> Vec<TailChunk> {
        let mut evicted = Vec::new();
        if chunk.through() == chunk.after() || self.chunks.contains_key(&chunk.after()) {
            return evicted;
        }
        self.bytes += chunk.bytes();
        while self.bytes > self.max_bytes
            && let Some(oldest) = self.added.pop_front()
        {
            let oldest = self.chunks.remove(&oldest).expect("it was added");
            self.bytes -= oldest.bytes();
            evicted.push(oldest);
        }
        self.added.push_back(chunk.after());
        self.chunks.insert(chunk.after(), chunk);
        evicted
    }

    /// The chunk that has the entry after `after`, and those that follow it without a gap.
    pub(super) fn chunks_after(&self, after: Position) -> Option<impl Iterator<Item = &TailChunk>> {
        let first = self.last_from(after).filter(|it| it.through() > after)?;
        let next = |chunk: &&TailChunk| self.chunks.get(&chunk.through());
        Some(std::iter::successors(Some(first), next))
    }

    fn last_from(&self, after: Position) -> Option<&TailChunk> {
        let earlier = self.chunks.range((Unbounded, Included(after)));
        earlier.map(|it| it.1).next_back()
    }
}
