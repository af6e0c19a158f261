//! Builds a run, either by flushing a memtable or by compacting other runs.
//!
//! Both are k-way merges, since a memtable is first sorted in pieces. Each step does its I/O first
//! (writing the previous step's output, and reading ahead), and only then consumes its inputs. So a
//! step that fails loses nothing, and can be retried.

use std::sync::Arc;

use mendlog_store::{Damage, Fault, Store, TableKind, TableName, TableWriter};

use super::filter::FilterBuilder;
use super::key::{Key, Pair, sort};
use super::layout::{Shape, Summary, garbled, planes};
use super::run::STEP_LEAVES;
use super::{Memtable, Run};
use crate::{BoxedWork, Work};

/// How many key-position pairs one step merges: about a megabyte.
const STEP_PAIRS: usize = 49_152;
/// How many steps' worth of pairs are read from an input at once. A step waits for its reads one
/// after another, so fewer and larger reads are faster.
const READ_STEPS: usize = 4;

impl Run {
    /// Flushes one segment's memtable as a run.
    pub fn write(store: &Store, segment: u32, memtable: Arc<Memtable>) -> BoxedWork<Self> {
        let name = TableName {
            kind: TableKind::Run,
            first: segment,
            end: segment.saturating_add(1),
        };
        Build::start(
            store,
            name,
            Stage::Sorting {
                memtable,
                next_chunk: 0,
                sorted: Vec::new(),
            },
        )
    }

    /// Compacts consecutive runs, given oldest first, into one run. A key that is in several runs
    /// keeps its earliest position.
    pub fn compact(store: &Store, runs: Vec<Self>) -> BoxedWork<Self> {
        assert!(
            runs.is_sorted_by(|a, b| a.segments().end == b.segments().start),
            "{runs:?} leave a gap"
        );
        let (first, last) = runs
            .first()
            .zip(runs.last())
            .expect("a compaction has inputs");
        let name = TableName {
            end: last.segments().end,
            ..first.table.name
        };
        Self::merge(store, name, runs)
    }

    /// Merges runs into the table `name`. Of a run's [`kept_part`](Self::kept_part), only the kept
    /// keys are taken.
    pub(crate) fn merge(store: &Store, name: TableName, runs: Vec<Self>) -> BoxedWork<Self> {
        let sources = runs.into_iter().map(Source::on_disk).collect();
        Build::start(
            store,
            name,
            Stage::Merging(Box::new(Merge::new(name, sources))),
        )
    }
}

struct Build {
    store: Store,
    name: TableName,
    writer: TableWriter,
    stage: Stage,
}

enum Stage {
    Sorting {
        memtable: Arc<Memtable>,
        next_chunk: usize,
        sorted: Vec<Source>,
    },
    Merging(Box<Merge>),
    WritingSummary(Arc<Summary>),
}

impl Build {
    fn start(store: &Store, name: TableName, stage: Stage) -> BoxedWork<Run> {
        Box::new(Self {
            store: store.clone(),
            name,
            writer: TableWriter::new(store, name),
            stage,
        })
    }
}

impl Work for Build {
    type Output = Run;

    fn step(&mut self) -> Result<Option<Run>, Fault> {
        if self.writer.buffered() >= STEP_LEAVES / 2 {
            self.writer.drain()?;
        }
        match &mut self.stage {
            Stage::Sorting {
                memtable,
                next_chunk,
                sorted,
            } => {
                let mut piece = Vec::with_capacity(memtable.len().min(STEP_PAIRS));
                while *next_chunk < memtable.chunk_count() && piece.len() < STEP_PAIRS {
                    piece.extend(memtable.chunk(*next_chunk).map(|(pair, _)| pair));
                    *next_chunk += 1;
                }
                sorted.push(Source::in_memory(piece));
                if *next_chunk == memtable.chunk_count() {
                    self.stage =
                        Stage::Merging(Box::new(Merge::new(self.name, std::mem::take(sorted))));
                }
            }
            Stage::Merging(merge) => {
                if let Some(summary) = merge.advance(&self.store, &mut self.writer)? {
                    self.stage = Stage::WritingSummary(Arc::new(summary));
                }
            }
            Stage::WritingSummary(summary) => {
                let next = self.writer.leaves() as usize;
                let end = summary.leaves().end;
                (next..end)
                    .take(STEP_LEAVES)
                    .for_each(|leaf| self.writer.push(&summary.encode(leaf)));
                if self.writer.leaves() as usize == end {
                    return Ok(Some(Run {
                        table: self.writer.finish()?,
                        summary: summary.clone(),
                        only_kept: false,
                    }));
                }
            }
        }
        Ok(None)
    }
}

struct Merge {
    sources: Vec<Source>,
    /// The key count and position range of the output run. The count is the number of keys written
    /// so far.
    shape: Shape,
    /// Merged pairs that do not fill a leaf yet, in order.
    pending: Vec<Pair>,
    fences: Vec<u64>,
    filter: FilterBuilder,
}

impl Merge {
    fn new(name: TableName, sources: Vec<Source>) -> Self {
        let mut shape = sources
            .iter()
            .map(|source| source.shape)
            .fold(Shape::default(), Shape::join);
        let fences = Vec::new();
        let filter = FilterBuilder::new(shape.keys, planes(name));
        shape.keys = 0;
        Self {
            sources,
            shape,
            pending: Vec::new(),
            fences,
            filter,
        }
    }

    /// Merges one step's worth of pairs into `writer`. Returns the run's summary once all pairs
    /// have been merged.
    fn advance(
        &mut self,
        store: &Store,
        writer: &mut TableWriter,
    ) -> Result<Option<Summary>, Damage> {
        let share = STEP_PAIRS.div_ceil(self.sources.len());
        for (nth, source) in self
            .sources
            .iter_mut()
            .enumerate()
            .filter(|(_, it)| it.ready().len() <= share)
        {
            // Give each input's first read a different length. All inputs are consumed at the same
            // rate, so with equal reads they would all run out together, and one step would have to
            // read from all of them.
            let steps = if self.fences.is_empty() {
                1 + nth % READ_STEPS
            } else {
                READ_STEPS
            };
            source.read_ahead(store, share * steps + 1)?;
        }

        // Choose the key up to which this step merges. It is low enough that every lower key has
        // already been read into memory, and that no input has more than `share` lower keys.
        let limit = self
            .sources
            .iter()
            .filter_map(|source| source.ready().get(share))
            .map(Pair::key)
            .min();
        for source in &mut self.sources {
            let only_kept = source.run.as_ref().is_some_and(|(run, _)| run.only_kept);
            let pairs = source.take_before(limit);
            if only_kept {
                self.pending
                    .extend(pairs.iter().filter(|pair| pair.is_kept()));
            } else {
                self.pending.extend_from_slice(pairs);
            }
        }
        sort(&mut self.pending);
        self.pending.dedup_by_key(|pair| pair.key());

        let leaf_pairs = self.shape.leaf_pairs();
        let count = self.pending.len() - limit.map_or(0, |_| self.pending.len() % leaf_pairs);
        for pairs in self.pending[..count].chunks(leaf_pairs) {
            writer.push(&self.shape.encode(pairs));
            self.fences.push(pairs[0].key().high);
            pairs.iter().for_each(|pair| self.filter.push(pair.key()));
        }
        self.pending.drain(..count);
        self.shape.keys += count;

        Ok(limit.is_none().then(|| {
            self.fences.shrink_to_fit();
            let filter = std::mem::replace(&mut self.filter, FilterBuilder::new(0, 1)).finish();
            Summary {
                shape: self.shape,
                fences: std::mem::take(&mut self.fences),
                filter,
            }
        }))
    }
}

/// One input of a merge: sorted pairs with distinct keys.
struct Source {
    shape: Shape,
    pairs: Vec<Pair>,
    taken: usize,
    /// The run that further pairs are read from, and its next leaf. `None` for an input in memory.
    run: Option<(Run, usize)>,
}

impl Source {
    fn in_memory(mut pairs: Vec<Pair>) -> Self {
        sort(&mut pairs);
        let shape = pairs
            .iter()
            .map(Shape::of)
            .fold(Shape::default(), Shape::join);
        Self {
            shape,
            pairs,
            taken: 0,
            run: None,
        }
    }

    fn on_disk(run: Run) -> Self {
        Self {
            shape: run.summary.shape,
            pairs: Vec::new(),
            taken: 0,
            run: Some((run, 0)),
        }
    }

    fn ready(&self) -> &[Pair] {
        &self.pairs[self.taken..]
    }

    fn take_before(&mut self, limit: Option<Key>) -> &[Pair] {
        let start = self.taken;
        self.taken += self
            .ready()
            .partition_point(|pair| limit.is_none_or(|limit| pair.key() < limit));
        &self.pairs[start..self.taken]
    }

    /// Reads until `wanted` pairs are in memory, or the run ends.
    fn read_ahead(&mut self, store: &Store, wanted: usize) -> Result<(), Damage> {
        let Some((run, next)) = &mut self.run else {
            return Ok(());
        };
        self.pairs.drain(..std::mem::take(&mut self.taken));
        let leaves = wanted
            .saturating_sub(self.pairs.len())
            .div_ceil(self.shape.leaf_pairs());
        let end = self.shape.pair_leaves().min(*next + leaves);
        let mut decoded = Vec::new();
        for leaf in run.table.read_leaves(store, *next as u64..end as u64)? {
            let pairs = self.shape.pairs(&leaf)?;
            decoded.clear();
            for nth in 0..pairs.len {
                decoded.push(pairs.get(nth)?);
            }
            // Check that the keys are in order, both within this leaf and after the previous leaf.
            // A merge step never consumes a source's last buffered pair, so the previous leaf's
            // last pair is still available to compare with.
            if !self
                .pairs
                .last()
                .into_iter()
                .chain(&decoded)
                .is_sorted_by(|a, b| a.key() < b.key())
            {
                return Err(garbled(&leaf));
            }
            self.pairs.extend_from_slice(&decoded);
            *next += 1;
        }
        Ok(())
    }
}
