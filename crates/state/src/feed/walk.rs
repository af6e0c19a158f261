//! Lists where a feed's entries are in consecutive chunks.
//!
//! A small bank's page has an entry or two from each of a dozen chunks, which other cores wrote. So
//! several chunks are looked up together, and their cache misses overlap.

use std::collections::VecDeque;
use std::ops::Range;

use mendlog_base::Position;
use mendlog_base::memory::Line;
use mendlog_ledger::Caller;

use super::TailChunk;

const CHUNKS_PER_STEP: usize = 16;

/// The places of a feed's entries after some position.
pub(super) struct Walk<'a, Chunks> {
    unread: Chunks,
    feed: Caller,
    after: Position,
    /// The chunks that have been looked up, each with the offsets that are left.
    ready: VecDeque<(&'a TailChunk, Offsets<'a>)>,
}

enum Offsets<'a> {
    All(Range<usize>),
    Listed(&'a [u32]),
}

impl<'a, Chunks: Iterator<Item = &'a TailChunk>> Walk<'a, Chunks> {
    /// The first of `chunks` must have the entry that follows `after`.
    pub fn new(chunks: Chunks, feed: Caller, after: Position) -> Self {
        Self {
            unread: chunks,
            feed,
            after,
            ready: VecDeque::with_capacity(CHUNKS_PER_STEP),
        }
    }

    /// Fills `places` up to `count` items, unless the chunks end first. An item is a chunk and an
    /// entry's offset in it.
    pub fn take(&mut self, count: usize, places: &mut Vec<(&'a TailChunk, usize)>) {
        while places.len() < count {
            if self.ready.is_empty() {
                self.look_up_more();
            }
            let Some(&mut (chunk, ref mut offsets)) = self.ready.front_mut() else {
                return;
            };
            let room = count - places.len();
            match offsets {
                Offsets::All(range) => places.extend(range.take(room).map(|it| (chunk, it))),
                Offsets::Listed(list) => {
                    let (taken, rest) = list.split_at(room.min(list.len()));
                    places.extend(taken.iter().map(|&it| (chunk, it as usize)));
                    *list = rest;
                }
            }
            if places.len() < count {
                self.ready.pop_front();
            }
        }
    }

    fn look_up_more(&mut self) {
        for chunk in self.unread.by_ref().take(CHUNKS_PER_STEP) {
            let skipped = self.after.max(chunk.after()) - chunk.after();
            (self.ready).push_back((chunk, Offsets::All(skipped as usize..chunk.len())));
        }
        let Caller::Bank(bank) = self.feed else {
            return;
        };
        for (chunk, _) in &self.ready {
            chunk.by_bank().prefetch(bank);
        }
        for (chunk, offsets) in &mut self.ready {
            let mut listed = chunk.by_bank().offsets_of(bank);
            if let Offsets::All(Range {
                start: first @ 1.., ..
            }) = *offsets
            {
                listed = &listed[listed.partition_point(|&it| (it as usize) < first)..];
            }
            Line::of(listed.as_ptr()).fetch();
            *offsets = Offsets::Listed(listed);
        }
    }
}
