//! One range of the [tail](super::Tail): how it is read from the state machine, and how it is stored.

use std::ops::ControlFlow;
use std::sync::Arc;

use mendlog_base::memory::prefetch_all;
use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{BankId, Caller, Outcome, RequestId};
use mendlog_store::Damage;

use crate::applied_batch::AppliedBatch;
use crate::bank_index::{self, BankKey};
use crate::feed_pages;
use crate::plain_entry::{EntrySink, FlatTransfer, PlainEntry};
use crate::work::STEP_BLOCKS;
use crate::{Entry, StateMachine};

/// The most entries in a chunk that is read from the log. Its job takes a few milliseconds.
pub(super) const CHUNK_ENTRIES: u64 = 1 << 15;

/// Such a chunk ends once its attachments and long references have this many bytes.
const CHUNK_ANNEX_BYTES: usize = 4 << 20;

/// How many of its entries are decoded at a time. They fit in the processor's cache.
const DECODED_ENTRIES: u64 = 2048;

/// How far ahead of a bank's entry the next ones are fetched from memory.
const PREFETCHED_ENTRIES: usize = 6;

/// A range of consecutive applied entries, with an index by bank.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TailChunk {
    after: Position,
    slots: Vec<Slot>,
    /// What consecutive plain entries share.
    runs: Vec<(Timestamp, Option<RequestId>)>,
    references: Vec<u8>,
    others: Vec<Entry>,
    /// The index by bank, sorted. The keys' offsets are into `slots`.
    keys: Vec<BankKey>,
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
            keys: Vec::new(),
            time: Timestamp(0),
            annex_bytes: 0,
            behind: 0,
        }
    }

    /// The chunk of consecutive batches, of which there must be one.
    fn of_batches(after: Position, batches: &[Arc<AppliedBatch>]) -> Self {
        let head = batches[batches.len() - 1].batch().head();
        let count = (head.position - after) as usize;
        let mut chunk = Self::empty(after);
        chunk.time = head.time;
        chunk.slots.reserve_exact(count);
        chunk.keys.reserve_exact(2 * count);
        for batch in batches {
            batch.visit(
                #[inline(always)]
                |entry| {
                    let offset = chunk.slots.len() as u64;
                    for bank in entry.recipients().banks() {
                        chunk.keys.push(BankKey::lower_bound(bank, offset));
                    }
                    chunk.applied(entry);
                },
            );
        }
        assert_eq!(chunk.through(), head.position);
        chunk
    }

    /// Sorts the index, once the chunk has its entries.
    fn finish(mut self, applied: Position) -> Self {
        bank_index::sort(&mut self.keys);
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

    /// Iterates over the banks that have entries in the chunk, without repeats.
    pub fn banks(&self) -> impl Iterator<Item = BankId> {
        self.keys
            .chunk_by(|a, b| a.bank() == b.bank())
            .map(|keys| keys[0].bank())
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
            + size_of_val(&self.keys[..])
            + self.annex_bytes
    }

    /// Visits a feed's entries after position `after`, unredacted, until `visit` breaks.
    #[inline(always)]
    pub(super) fn visit<B>(
        &self,
        feed: Caller,
        after: Position,
        mut visit: impl FnMut(Stored) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        let skipped = after.max(self.after) - self.after;
        let keys = match feed {
            Caller::Operator => None,
            Caller::Bank(bank) => {
                let least = BankKey::lower_bound(bank, skipped);
                let keys = &self.keys[self.keys.partition_point(|&key| key < least)..];
                Some(&keys[..keys.iter().take_while(|key| key.bank() == bank).count()])
            }
        };
        let count = keys.map_or(self.slots.len() - skipped as usize, <[_]>::len);
        let offset =
            |nth: usize| keys.map_or(skipped as usize + nth, |it| it[nth].offset() as usize);
        (0..count.min(PREFETCHED_ENTRIES)).for_each(|nth| prefetch_all(&self.slots[offset(nth)]));
        for nth in 0..count {
            if nth + PREFETCHED_ENTRIES < count {
                prefetch_all(&self.slots[offset(nth + PREFETCHED_ENTRIES)]);
            }
            visit(self.get(offset(nth)))?;
        }
        ControlFlow::Continue(())
    }

    #[inline(always)]
    fn get(&self, offset: usize) -> Stored<'_> {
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
            _ => self.read_chunk(after, missing.min(CHUNK_ENTRIES), applied)?,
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
                let page = feed_pages::whole_page(reader, chunk.through(), count as usize)?;
                let Some(last) = page.entries.last() else {
                    break;
                };
                chunk.time = last.time;
                page.entries
                    .into_iter()
                    .for_each(|entry| chunk.whole(entry));
            }
            chunk.slots.shrink_to_fit();
            chunk.keys =
                reader.bank_keys(after + 1..chunk.through() + 1, &self.shared.old_recipients)?;
            Ok(chunk)
        })
    }
}

#[cfg(test)]
mod tests {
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
            let _ = chunk.visit(Caller::Operator, Position(0), |stored| {
                let expected = expected.next().unwrap();
                match stored {
                    Stored::Plain(mut entry) => {
                        entry.redact_for(viewer);
                        assert_eq!(entry.to_entry(), expected);
                        mixed.plain(entry);
                        plain += 1;
                    }
                    Stored::Other(_) => mixed.other(expected),
                }
                ControlFlow::<()>::Continue(())
            });
            assert!(plain > 300);
            assert_eq!(mixed.finish(Position(1), 1), whole.finish(Position(1), 1));
        }
    }
}
