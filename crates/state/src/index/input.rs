//! The pairs that a run is built from: those of a memtable, or of other runs.

use std::collections::VecDeque;
use std::sync::Arc;

use mendlog_store::{Block, Damage, Fault, Store, Table};

use super::key::{Key, Pair, scale};
use super::layout::{Shape, garbled};
use super::timely::{RangesBuilder, Timeliness};
use super::{KeptKeys, Memtable, Run};
use crate::Work;

/// How many key-position pairs one step handles: about a megabyte.
pub(super) const STEP_PAIRS: usize = 49_152;
/// How many pairs are sorted at once.
const PIECE_PAIRS: usize = 3072;
/// How many steps' worth of pairs are read from an input at once. A step waits for its reads one
/// after another, so fewer and larger reads are faster.
const READ_STEPS: usize = 4;

/// What is known of a run's pairs before they are sorted. The counts are upper bounds.
#[derive(Default)]
pub(super) struct Totals {
    pub shape: Shape,
    pub timely_keys: usize,
    pub ranges: RangesBuilder,
}

impl Totals {
    /// The totals for a merge of `runs`.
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
        totals.shape.is_level_4 = runs.iter().any(|run| run.shape().is_level_4);
        totals
    }
}

/// Gives out pairs in pieces. A piece is unsorted, but all its keys are above the previous piece's.
pub(super) enum Input {
    /// The pieces of a memtable, last first.
    Pieces(Vec<Vec<Pair>>),
    Runs(Vec<Source>),
}

impl Input {
    /// Bounds a step in which few of the pairs are wanted.
    pub const MOST_PIECES_PER_STEP: usize = 2 * STEP_PAIRS / PIECE_PAIRS;

    /// The pairs of `runs`.
    pub fn of(runs: &[Run]) -> Self {
        let source = |(nth, run): (usize, &Run)| {
            let step_leaves = (STEP_PAIRS / runs.len() / run.shape().leaf_pairs()).max(1);
            Source {
                table: run.table,
                shape: run.shape(),
                only_kept: run.only_kept.clone(),
                next_leaf: 0,
                // All inputs are consumed at the same rate. With equal first reads they would all
                // run out together, and one step would have to read from all of them.
                next_read: step_leaves * (1 + nth % READ_STEPS),
                usual_read: step_leaves * READ_STEPS,
                leaves: VecDeque::new(),
                pairs: Vec::new(),
            }
        };
        Self::Runs(runs.iter().enumerate().map(source).collect())
    }

    /// Appends the next piece to `pairs`, and returns whether it was the last. After an error, it
    /// has appended nothing.
    pub fn next_piece(&mut self, store: &Store, pairs: &mut Vec<Pair>) -> Result<bool, Damage> {
        let sources = match self {
            Self::Pieces(pieces) => {
                pairs.extend(pieces.pop().unwrap_or_default());
                return Ok(pieces.is_empty());
            }
            Self::Runs(sources) => sources,
        };
        let share = PIECE_PAIRS.div_ceil(sources.len());
        for source in &mut *sources {
            source.decode(store, share + 1)?;
        }
        // The limit is low enough that every lower key has been decoded, and that no input has more
        // than `share` lower keys.
        let beyond_shares = sources.iter().filter_map(|it| it.pairs.get(share));
        let limit = beyond_shares.map(Pair::key).min();
        for source in sources {
            source.take_before(limit, pairs);
        }
        Ok(limit.is_none())
    }
}

/// One run that is being merged.
pub(super) struct Source {
    table: Table,
    shape: Shape,
    only_kept: Option<KeptKeys>,
    next_leaf: usize,
    /// How many leaves to read the next time, and from then on.
    next_read: usize,
    usual_read: usize,
    /// The leaves that have been read, and not yet decoded.
    leaves: VecDeque<Block>,
    /// The pairs that have been decoded, and not yet taken.
    pairs: Vec<Pair>,
}

impl Source {
    fn take_before(&mut self, limit: Option<Key>, taken: &mut Vec<Pair>) {
        let is_before = |pair: &Pair| limit.is_none_or(|limit| pair.key() < limit);
        let count = self.pairs.partition_point(is_before);
        if let Some(kept) = &self.only_kept {
            taken.extend(self.pairs[..count].iter().filter(|pair| kept.stores(pair)));
        } else {
            taken.extend_from_slice(&self.pairs[..count]);
        }
        self.pairs.drain(..count);
    }

    /// Decodes leaves until there are `wanted` pairs, or the run ends.
    fn decode(&mut self, store: &Store, wanted: usize) -> Result<(), Damage> {
        while self.pairs.len() < wanted {
            if self.leaves.is_empty() {
                let end = self
                    .shape
                    .pair_leaves()
                    .min(self.next_leaf + self.next_read);
                self.leaves = self
                    .table
                    .read_leaves(store, self.next_leaf as u64..end as u64)?
                    .into();
                self.next_leaf = end;
                self.next_read = self.usual_read;
            }
            let Some(leaf) = self.leaves.front() else {
                break;
            };
            let before = self.pairs.len();
            let is_in_bounds = self.shape.pairs(leaf)?.append_to(&mut self.pairs);
            // A piece never takes a source's last decoded pair, so the previous leaf's last pair is
            // still there to compare with.
            let new = &self.pairs[before.saturating_sub(1)..];
            if !is_in_bounds
                || !new.is_sorted_by(|a, b| a.key().high < b.key().high || a.key() < b.key())
            {
                self.pairs.truncate(before);
                return Err(garbled(leaf));
            }
            self.leaves.pop_front();
        }
        Ok(())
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
}

impl Work for Partition {
    type Output = (Input, Totals);

    fn step(&mut self) -> Result<Option<Self::Output>, Fault> {
        let totals = &mut self.totals;
        let mut shape = totals.shape;
        // This step does no I/O, and is quick, so it takes more pairs than others do.
        let end = shape.keys + 4 * STEP_PAIRS;
        let pieces = &mut self.pieces[..];
        while self.next_chunk < self.memtable.chunk_count() {
            if shape.keys >= end {
                totals.shape = shape;
                return Ok(None);
            }
            for (mut pair, stamp) in self.memtable.chunk(self.next_chunk) {
                if self
                    .timeliness
                    .as_ref()
                    .is_some_and(|it| it.admits(&pair, stamp))
                {
                    pair = pair.timely_if(true);
                    totals.timely_keys += 1;
                    totals.ranges.add(stamp);
                }
                shape = shape.join(Shape::of(&pair));
                pieces[scale(!pair.key().high, pieces.len() as u64) as usize].push(pair);
            }
            self.next_chunk += 1;
        }
        shape.is_level_4 = self.timeliness.is_some();
        totals.shape = shape;
        let input = Input::Pieces(std::mem::take(&mut self.pieces));
        Ok(Some((input, std::mem::take(totals))))
    }
}
