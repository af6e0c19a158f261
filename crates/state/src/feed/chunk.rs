//! One range of the [tail](super::Tail): how it is read from the state machine, and how it is stored.

use std::sync::Arc;

use mendlog_base::memory::{Line, prefetch_beyond, prefetch_unaligned};
use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{BankId, Outcome, RequestId};
use mendlog_store::Damage;

use super::chunk_index::ChunkIndex;
use crate::applied_batch::AppliedBatch;
use crate::bank_index::BankKey;
use crate::feed_pages;
use crate::plain_entry::{EntrySink, FlatTransfer, PlainEntry};
use crate::work::STEP_BLOCKS;
use crate::{Entry, StateMachine};

/// The most entries in a chunk that is read from the log. Its job takes a few milliseconds. It
/// crosses no multiple of this, so that chunks which are read side by side do not overlap.
pub(super) const CHUNK_ENTRIES: u64 = 1 << 15;

/// Such a chunk ends once its attachments and long references have this many bytes.
const CHUNK_ANNEX_BYTES: usize = 4 << 20;

/// How many of its entries are read at a time. Their blocks fit in the processor's cache.
const DECODED_ENTRIES: u64 = 4096;

/// A range of consecutive applied entries, with an index by bank.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TailChunk {
    after: Position,
    slots: Vec<Slot>,
    /// What consecutive plain entries share.
    runs: Vec<(Timestamp, Option<RequestId>)>,
    references: Vec<u8>,
    others: Vec<Entry>,
    /// Where each bank's entries are in `slots`.
    by_bank: ChunkIndex,
    time: Timestamp,
    annex_bytes: usize,
    /// How many later entries had been applied when the chunk was read.
    behind: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Slot {
    Plain {
        transfer: FlatTransfer,
        reference_start: u32,
        reference_length: u8,
        run: u16,
        outcome: Outcome,
    },
    /// An index into `others`.
    Other(usize),
}

/// An entry of a chunk.
pub(super) enum Stored<'a> {
    Plain(PlainEntry<'a>),
    Other(&'a Entry),
}

impl EntrySink for TailChunk {
    #[inline(always)]
    fn plain(&mut self, entry: PlainEntry) {
        if self.runs.last() != Some(&(entry.time, entry.request)) {
            self.runs.push((entry.time, entry.request));
        }
        let Ok(run) = u16::try_from(self.runs.len() - 1) else {
            return self.other(entry.to_entry());
        };
        prefetch_beyond(&self.slots);
        self.slots.push(Slot::Plain {
            transfer: *entry.transfer,
            reference_start: self.references.len() as u32,
            reference_length: entry.reference.len() as u8,
            run,
            outcome: entry.outcome,
        });
        if !entry.reference.is_empty() {
            self.references.extend_from_slice(entry.reference);
        }
    }

    fn other(&mut self, entry: Entry) {
        self.slots.push(Slot::Other(self.others.len()));
        self.annex_bytes += entry.annex.bytes();
        self.others.push(entry);
    }
}

impl TailChunk {
    fn empty(after: Position) -> Self {
        Self {
            after,
            slots: Vec::new(),
            runs: Vec::new(),
            references: Vec::new(),
            others: Vec::new(),
            by_bank: ChunkIndex::default(),
            time: Timestamp(0),
            annex_bytes: 0,
            behind: 0,
        }
    }

    /// A chunk of `count` entries that cannot be read, for tests of how chunks are scheduled.
    #[cfg(test)]
    pub(super) fn blank(after: Position, count: u64, applied: Position) -> Self {
        let mut chunk = Self::empty(after);
        chunk.slots.resize(count as usize, Slot::Other(0));
        chunk.finish(applied)
    }

    /// The chunk of consecutive batches, of which there must be one.
    fn of_batches(after: Position, batches: &[Arc<AppliedBatch>]) -> Self {
        let head = batches[batches.len() - 1].batch().head();
        let count = (head.position - after) as usize;
        let mut chunk = Self::empty(after);
        chunk.time = head.time;
        chunk.slots.reserve_exact(count);
        let mut keys = Vec::with_capacity(2 * count);
        for batch in batches {
            batch.visit(
                #[inline(always)]
                |entry| {
                    let offset = chunk.slots.len() as u64;
                    for bank in entry.recipients().banks() {
                        keys.push(BankKey::lower_bound(bank, offset));
                    }
                    chunk.applied(entry);
                },
            );
        }
        assert_eq!(chunk.through(), head.position);
        chunk.by_bank = ChunkIndex::new(&keys);
        chunk
    }

    /// Frees spare room, once the chunk has its entries.
    fn finish(mut self, applied: Position) -> Self {
        self.runs.shrink_to_fit();
        self.references.shrink_to_fit();
        self.others.shrink_to_fit();
        self.behind = applied - self.through();
        self
    }

    /// The position before the chunk's first entry.
    pub fn after(&self) -> Position {
        self.after
    }

    /// The position of the chunk's last entry. The next chunk starts after it.
    pub fn through(&self) -> Position {
        self.after + self.slots.len() as u64
    }

    /// The time of the chunk's last entry, or zero if it has none.
    pub fn time(&self) -> Timestamp {
        self.time
    }

    /// Returns whether the chunk ends at the last entry that had been applied when the chunk was
    /// read.
    pub fn reaches_end(&self) -> bool {
        self.behind == 0
    }

    /// How many later entries had been applied when the chunk was read.
    pub(super) fn behind(&self) -> u64 {
        self.behind
    }

    /// Whether any of the chunk's entries is in the feed of `bank`.
    pub fn has_entries_for(&self, bank: BankId) -> bool {
        !self.by_bank.offsets_of(bank).is_empty()
    }

    /// About how many bytes of memory the chunk's attachments and long references take.
    pub(super) fn annex_bytes(&self) -> usize {
        self.annex_bytes
    }

    /// About how many bytes of memory the chunk takes.
    pub(super) fn bytes(&self) -> usize {
        size_of_val(&self.slots[..])
            + size_of_val(&self.runs[..])
            + self.references.len()
            + size_of_val(&self.others[..])
            + self.by_bank.bytes()
            + self.annex_bytes
    }

    /// Where each bank's entries are.
    pub(super) fn by_bank(&self) -> &ChunkIndex {
        &self.by_bank
    }

    /// How many entries the chunk has.
    pub(super) fn len(&self) -> usize {
        self.slots.len()
    }

    /// Starts fetching an entry's slot from memory.
    #[inline(always)]
    pub(super) fn prefetch_slot(&self, offset: usize) {
        prefetch_unaligned(&self.slots[offset]);
    }

    /// Starts fetching what an entry's slot refers to.
    #[inline(always)]
    pub(super) fn prefetch_rest(&self, offset: usize) {
        if let Slot::Plain {
            run,
            reference_start,
            ..
        } = self.slots[offset]
        {
            prefetch_unaligned(&self.runs[usize::from(run)]);
            Line::of(
                self.references
                    .as_ptr()
                    .wrapping_add(reference_start as usize),
            )
            .fetch();
        }
    }

    /// Returns an entry, unredacted.
    #[inline(always)]
    pub(super) fn get(&self, offset: usize) -> Stored<'_> {
        match self.slots[offset] {
            Slot::Other(index) => Stored::Other(&self.others[index]),
            Slot::Plain {
                ref transfer,
                reference_start,
                reference_length,
                run,
                outcome,
            } => {
                let (time, request) = self.runs[usize::from(run)];
                let reference = &self.references[reference_start as usize..];
                Stored::Plain(PlainEntry {
                    position: self.after + 1 + offset as u64,
                    time,
                    request,
                    outcome,
                    transfer,
                    reference: &reference[..usize::from(reference_length)],
                })
            }
        }
    }
}

impl StateMachine {
    /// Reads the next chunk for the tail: the applied entries that follow position `after`.
    ///
    /// If `after` is `None`, or only the archive has those entries, the result is an empty chunk at the
    /// applied position, and the tail restarts from there.
    pub fn read_tail(&self, after: Option<Position>) -> Result<TailChunk, Damage> {
        let applied = self.position();
        let after = after.filter(|&after| after < applied);
        let mut batches = self.shared.recent_batches.after(after.unwrap_or(applied));
        let Some(after) = after else {
            return Ok(TailChunk::empty(applied));
        };
        let mut blocks = 0;
        batches.retain(|it| {
            let has_room = blocks < STEP_BLOCKS;
            blocks += it.batch().blocks().len();
            has_room && it.batch().head().position <= applied
        });
        let missing = match batches.first() {
            Some(first) => first.batch().stamp().first - (after + 1),
            None => u64::MAX,
        };
        let chunk = match missing {
            0 => TailChunk::of_batches(after, &batches),
            _ => self.read_chunk(
                after,
                missing.min(CHUNK_ENTRIES - after.0 % CHUNK_ENTRIES),
                applied,
            )?,
        };
        Ok(chunk.finish(applied))
    }

    /// Decodes a chunk of at most `limit` entries from the log's blocks.
    fn read_chunk(
        &self,
        after: Position,
        limit: u64,
        applied: Position,
    ) -> Result<TailChunk, Damage> {
        self.read(applied, |reader| {
            if reader.pruned_epoch(after + 1).is_some() {
                return Ok(TailChunk::empty(applied));
            }
            let end = reader.stretch(after + 1, limit)?.end;
            let mut chunk = TailChunk::empty(after);
            chunk.slots.reserve_exact((end - (after + 1)) as usize);
            while chunk.through() + 1 < end && chunk.annex_bytes < CHUNK_ANNEX_BYTES {
                let count = DECODED_ENTRIES.min(end - (chunk.through() + 1));
                let read = chunk.through();
                let add = |entry: Entry| {
                    chunk.time = entry.time;
                    chunk.whole(entry);
                };
                if feed_pages::visit_page(reader, read, count as usize, add)? == read {
                    break;
                }
            }
            chunk.slots.shrink_to_fit();
            let keys =
                reader.bank_keys(after + 1..chunk.through() + 1, &self.shared.old_recipients)?;
            chunk.by_bank = ChunkIndex::new(&keys);
            Ok(chunk)
        })
    }
}

#[cfg(test)]
mod tests {
    use mendlog_ledger::Caller;

    use super::*;
    use crate::applied_batch::tests::mixed_batch;
    use crate::feed::PageEncoder;

    #[test]
    fn a_plain_entry_is_redacted_and_encoded_as_the_whole_entry_is() {
        let applied = Arc::new(mixed_batch());
        let chunk = TailChunk::of_batches(Position(0), std::slice::from_ref(&applied));
        let viewers = [
            Caller::Operator,
            Caller::Bank(BankId(1)),
            Caller::Bank(BankId(2)),
        ];
        for (viewer, is_compact) in viewers.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let mut expected = Vec::new();
            applied.visit(|view| expected.push(view.into_entry()));
            expected.iter_mut().for_each(|it| it.redact_for(viewer));
            let mut buffers = [Vec::new(), Vec::new()];
            let [mut whole, mut mixed] = buffers
                .each_mut()
                .map(|it| PageEncoder::new(it, is_compact));
            expected.iter().for_each(|entry| whole.push(entry));

            let mut expected = expected.into_iter();
            let mut plain = 0;
            for offset in 0..chunk.len() {
                let expected = expected.next().unwrap();
                match chunk.get(offset) {
                    Stored::Plain(mut entry) => {
                        entry.redact_for(viewer);
                        assert_eq!(entry.to_entry(), expected);
                        mixed.plain(entry);
                        plain += 1;
                    }
                    Stored::Other(_) => mixed.other(expected),
                }
            }
            assert!(plain > 300);
            assert_eq!(mixed.finish(Position(1), 1), whole.finish(Position(1), 1));
        }
    }
}
