//! What a run is built from: the pairs of a memtable, or the pairs or hints of other runs.

use std::collections::VecDeque;
use std::sync::Arc;

use mendlog_base::memory::Line;
use mendlog_store::{Block, Damage, Fault, Store};

use super::hint::{FreshHints, HintFormat, hint_at};
use super::key::{Key, Pair, scale};
use super::layout::{Bounds, Form, Pairs, Shape, garbled};
use super::packed::PackedLeaf;
use super::run::STEP_LEAVES;
use super::sorted::Sorted;
use super::timely::{RangesBuilder, Timeliness};
use super::{KeptKeys, Memtable, Run};
use crate::Work;

/// How many key-position pairs one step handles: about a megabyte.
pub(super) const STEP_PAIRS: usize = 49_152;
/// How many pairs or hints are sorted at once.
const PIECE_PAIRS: usize = 3072;
/// How far ahead of a piece's end its memory is prefetched.
const LEAD_PAIRS: usize = 5;
/// A piece may take this many from each input, however many inputs there are.
const LEAST_SHARE: usize = 64;
/// How many steps' worth of leaves are read from an input at once. A step waits for its reads one
/// after another, so fewer and larger reads are faster.
const READ_STEPS: usize = 4;
/// A step is counted as taking at least this many leaves of each input, which keeps the reads of an
/// epoch's key tables large.
const LEAST_STEP_LEAVES: usize = 4;

/// What is known of a run's pairs before they are sorted. The counts are upper bounds.
#[derive(Default)]
pub(super) struct Totals {
    pub shape: Shape,
    pub timely_keys: usize,
    pub ranges: RangesBuilder,
}

impl Totals {
    /// The totals for a merge of `runs` into a plain run.
    pub fn of(runs: &[Run]) -> Self {
        let mut totals = Self::default();
        for run in runs {
            totals.shape = totals.shape.join(run.shape());
            if run.only_kept.is_none() {
                totals.timely_keys += run.summary.header.timely_keys;
                let stamps = run.summary.ranges.by_series.iter().flatten();
                stamps.for_each(|&stamp| totals.ranges.add(stamp));
            }
        }
        totals.shape = totals.shape.in_form(Form::Plain, 0);
        totals.shape.is_level_4 = runs.iter().any(|run| run.shape().is_level_4);
        totals
    }
}

/// Gives out items in pieces. A piece is unsorted, but all its keys are above the previous piece's.
pub(super) trait Input: Send + 'static {
    /// A pair or a hint.
    type Item;

    /// Appends the next piece to `items`, and returns whether it was the last. After an error, it has
    /// appended nothing. It adds to `leaves` about how many it has used up or read.
    fn next_piece(
        &mut self,
        store: &Store,
        items: &mut Vec<Self::Item>,
        leaves: &mut usize,
    ) -> Result<bool, Damage>;
}

/// The pieces of a memtable, last first.
pub(super) struct Pieces(Vec<Vec<Pair>>);

impl Input for Pieces {
    type Item = Pair;

    fn next_piece(
        &mut self,
        _: &Store,
        pairs: &mut Vec<Pair>,
        leaves: &mut usize,
    ) -> Result<bool, Damage> {
        pairs.extend(self.0.pop().unwrap_or_default());
        *leaves += STEP_LEAVES * PIECE_PAIRS / STEP_PAIRS;
        Ok(self.0.is_empty())
    }
}

/// Turns the leaves of one table into items.
pub(super) trait Decoder: Send + 'static {
    /// A pair or a hint.
    type Item: Copy + Send;
    /// What the items are sorted by.
    type Key: Ord + Copy;

    /// An item's key.
    fn key(item: &Self::Item) -> Self::Key;

    /// Appends a leaf's items, if they are sound and follow those that are there.
    fn append(&self, leaf: &Block, items: &mut Vec<Self::Item>) -> Result<(), Damage>;

    /// If the table's items are in memory, appends those of one leaf, and says whether there was such a
    /// leaf.
    fn append_from_memory(&self, _leaf: usize, _items: &mut Vec<Self::Item>) -> Option<bool> {
        None
    }

    /// Appends those of `items` that the merge wants.
    fn take(&self, items: &[Self::Item], taken: &mut Vec<Self::Item>) {
        taken.extend_from_slice(items);
    }
}

/// Decodes a table of pairs.
pub(super) struct PairDecoder {
    shape: Shape,
    only_kept: Option<KeptKeys>,
}

impl Decoder for PairDecoder {
    type Item = Pair;
    type Key = Key;

    #[inline]
    fn key(pair: &Pair) -> Key {
        pair.key()
    }

    fn append(&self, leaf: &Block, pairs: &mut Vec<Pair>) -> Result<(), Damage> {
        Pairs::new(leaf, self.shape, None)?.append_to(pairs)
    }

    fn take(&self, pairs: &[Pair], taken: &mut Vec<Pair>) {
        match &self.only_kept {
            Some(kept) => taken.extend(pairs.iter().filter(|pair| kept.stores(pair))),
            None => taken.extend_from_slice(pairs),
        }
    }
}

/// Decodes a run's hints, into the format of the run that is being built.
pub(super) struct HintDecoder {
    from: HintFormat,
    to: HintFormat,
    /// How many segments of the new run come before this one, and how many this one has.
    offset: u64,
    segments: u64,
    low_bytes: u8,
    fresh: Option<Arc<FreshHints>>,
}

impl HintDecoder {
    /// Returns `None` if the leaf is malformed.
    fn append_body(&self, body: &[u8], hints: &mut Vec<u64>) -> Option<()> {
        let leaf = PackedLeaf::new(body, self.low_bytes.into())?;
        let before = hints.len();
        hints.resize(before + leaf.len(), 0);
        let mut all_bits = 0;
        let mut last_segment = 0;
        for (converted, place) in hints[before..].iter_mut().zip(leaf.tops_from(0)) {
            let hint = hint_at(&leaf, place, self.low_bytes);
            all_bits |= hint;
            last_segment = self.from.segment(hint).max(last_segment);
            *converted = self.to.convert(hint, self.from, self.offset);
        }
        let is_sound = u64::BITS - all_bits.leading_zeros() <= self.from.bits()
            && last_segment < self.segments
            && hints[before.saturating_sub(1)..].is_sorted_by(|a, b| a < b);
        hints.truncate(if is_sound { hints.len() } else { before });
        is_sound.then_some(())
    }
}

impl Decoder for HintDecoder {
    type Item = u64;
    type Key = u64;

    #[inline]
    fn key(hint: &u64) -> u64 {
        *hint
    }

    fn append(&self, leaf: &Block, hints: &mut Vec<u64>) -> Result<(), Damage> {
        let appended = self.append_body(leaf.body(), hints);
        appended.ok_or_else(|| garbled(leaf))
    }

    fn append_from_memory(&self, leaf: usize, hints: &mut Vec<u64>) -> Option<bool> {
        let body = self.fresh.as_ref()?.leaf(leaf);
        let append = |body| self.append_body(body, hints).expect("we encoded these");
        Some(body.map(append).is_some())
    }
}

/// The tables that are being merged.
pub(super) struct Sources<D: Decoder>(Vec<Source<D>>);

impl Sources<PairDecoder> {
    /// The pairs of `runs`.
    pub fn pairs_of(runs: &[Run]) -> Self {
        let mut tables = Vec::new();
        for run in runs {
            let only_kept = &run.only_kept;
            let carries = only_kept.as_ref().is_none_or(|it| it.carried.is_some());
            for sorted in run.pair_tables() {
                let decoder = PairDecoder {
                    shape: sorted.shape,
                    only_kept: only_kept.clone(),
                };
                tables.extend((carries || sorted.shape.has_kept).then_some((sorted, decoder)));
            }
        }
        Self::new(tables)
    }
}

impl Sources<HintDecoder> {
    /// The hints of consecutive `runs`, in the format `to`. None of the runs may be plain.
    pub fn hints_of(runs: &[Run], to: HintFormat) -> Self {
        let source = |run: &Run| {
            let fresh = run.summary.fresh_hints.clone();
            let decoder = HintDecoder {
                from: run.summary.hint_format,
                to,
                offset: (run.segments().start - runs[0].segments().start).into(),
                segments: run.segments().len() as u64,
                low_bytes: fresh
                    .as_ref()
                    .map_or(run.shape().low_bytes, |it| it.low_bytes),
                fresh,
            };
            (run.sorted(), decoder)
        };
        Self::new(runs.iter().map(source).collect())
    }
}

impl<D: Decoder> Sources<D> {
    fn new(tables: Vec<(Sorted, D)>) -> Self {
        let step_leaves = (STEP_LEAVES / tables.len().max(1)).max(LEAST_STEP_LEAVES);
        let source = |(nth, (sorted, decoder)): (usize, (Sorted, D))| Source {
            sorted,
            decoder,
            next_leaf: 0,
            // All inputs are consumed at the same rate. With equal first reads they would all
            // run out together, and one step would have to read from all of them.
            next_read: step_leaves * (1 + nth % READ_STEPS),
            usual_read: step_leaves * READ_STEPS,
            leaves: VecDeque::new(),
            items: Vec::new(),
        };
        Self(tables.into_iter().enumerate().map(source).collect())
    }
}

impl<D: Decoder> Input for Sources<D> {
    type Item = D::Item;

    fn next_piece(
        &mut self,
        store: &Store,
        items: &mut Vec<D::Item>,
        leaves: &mut usize,
    ) -> Result<bool, Damage> {
        let share = PIECE_PAIRS.div_ceil(self.0.len().max(1)).max(LEAST_SHARE);
        let mut read = 0;
        for source in &mut self.0 {
            // The first piece needs a read of every input, which may be too many for one step.
            if read > READ_STEPS * STEP_LEAVES {
                *leaves += read;
                return Ok(false);
            }
            read += source.decode(store, share + 1, leaves)?;
        }
        // The limit is low enough that every lower key has been decoded, and that no input has more
        // than `share` lower keys.
        let beyond_shares = self.0.iter().filter_map(|it| it.items.get(share));
        let limit = beyond_shares.map(D::key).min();
        for source in &mut self.0 {
            let is_before = |item: &D::Item| limit.is_none_or(|limit| D::key(item) < limit);
            let count = source.items.partition_point(is_before);
            source.decoder.take(&source.items[..count], items);
            source.items.drain(..count);
        }
        Ok(limit.is_none())
    }
}

/// One table that is being merged.
struct Source<D: Decoder> {
    sorted: Sorted,
    decoder: D,
    next_leaf: usize,
    /// How many leaves to read the next time, and from then on.
    next_read: usize,
    usual_read: usize,
    /// The leaves that have been read, and not yet decoded.
    leaves: VecDeque<Block>,
    /// The items that have been decoded, and not yet taken. No two are equal. A piece never takes the
    /// last, so it is there to compare the next leaf with.
    items: Vec<D::Item>,
}

impl<D: Decoder> Source<D> {
    /// Decodes leaves until there are `wanted` items, or the table ends, and counts them in `decoded`.
    /// Returns how many it read.
    fn decode(
        &mut self,
        store: &Store,
        wanted: usize,
        decoded: &mut usize,
    ) -> Result<usize, Damage> {
        let mut read = 0;
        while self.items.len() < wanted {
            match (self.decoder).append_from_memory(self.next_leaf, &mut self.items) {
                Some(true) => self.next_leaf += 1,
                Some(false) => break,
                None => {
                    read += self.read_if_empty(store)?;
                    let Some(leaf) = self.leaves.front() else {
                        break;
                    };
                    self.decoder.append(leaf, &mut self.items)?;
                    self.leaves.pop_front();
                }
            }
            *decoded += 1;
        }
        Ok(read)
    }

    fn read_if_empty(&mut self, store: &Store) -> Result<usize, Damage> {
        if !self.leaves.is_empty() {
            return Ok(0);
        }
        let Sorted { table, shape, .. } = self.sorted;
        let end = shape.pair_leaves().min(self.next_leaf + self.next_read);
        let leaves = table.read_leaves(store, self.next_leaf as u64..end as u64)?;
        self.leaves = leaves.into();
        self.next_leaf = end;
        self.next_read = self.usual_read;
        Ok(self.leaves.len())
    }
}

/// Divides a memtable's pairs into pieces by their first bits, and marks the timely ones.
pub(super) struct Partition {
    memtable: Arc<Memtable>,
    /// `None` below level 4.
    timeliness: Option<Timeliness>,
    next_chunk: usize,
    pieces: Vec<Vec<Pair>>,
    totals: Totals,
}

impl Partition {
    /// Starts with the memtable's first pair.
    pub fn new(memtable: Arc<Memtable>, timeliness: Option<Timeliness>) -> Self {
        let count = memtable.len().div_ceil(PIECE_PAIRS);
        let room = memtable.len().min(PIECE_PAIRS + PIECE_PAIRS / 14);
        Self {
            memtable,
            timeliness,
            next_chunk: 0,
            pieces: (0..count).map(|_| Vec::with_capacity(room)).collect(),
            totals: Totals::default(),
        }
    }

    fn take_chunk(&mut self) {
        let totals = &mut self.totals;
        let pieces = &mut self.pieces[..];
        let mut bounds = Bounds::NONE;
        for (mut pair, stamp) in self.memtable.chunk(self.next_chunk) {
            if (self.timeliness.as_ref()).is_some_and(|it| it.admits(&pair, stamp)) {
                pair = pair.timely_if(true);
                totals.timely_keys += 1;
                totals.ranges.add(stamp);
            }
            bounds.add(&pair);
            let piece = &mut pieces[scale(!pair.key().high, pieces.len() as u64) as usize];
            // The processor cannot foresee the growth of hundreds of lists at once.
            Line::of(piece.as_ptr_range().end.wrapping_add(LEAD_PAIRS)).fetch();
            piece.push(pair);
        }
        totals.shape = totals.shape.join(bounds.into());
        self.next_chunk += 1;
    }
}

impl Work for Partition {
    type Output = (Pieces, Totals);

    fn step(&mut self) -> Result<Option<Self::Output>, Fault> {
        // This step does no I/O, and is quick, so it takes more pairs than others do.
        let end = self.totals.shape.keys + 4 * STEP_PAIRS;
        while self.next_chunk < self.memtable.chunk_count() {
            if self.totals.shape.keys >= end {
                return Ok(None);
            }
            self.take_chunk();
        }
        let totals = &mut self.totals;
        totals.shape.is_level_4 = self.timeliness.is_some();
        let input = Pieces(std::mem::take(&mut self.pieces));
        Ok(Some((input, std::mem::take(totals))))
    }
}
