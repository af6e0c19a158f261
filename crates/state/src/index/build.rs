//! Builds a run, either by flushing a memtable or by compacting other runs.
//!
//! The [input](super::input) comes in small pieces of ascending keys, each of which is sorted and
//! encoded while it is in the processor's cache. A step that fails loses nothing, and can be retried.

use std::ops::RangeInclusive;
use std::sync::Arc;

use mendlog_base::{Level, Position, Timestamp};
use mendlog_store::{Damage, Fault, Geometry, Store, TableKind, TableName, TableWriter};

use super::directory::Membership;
use super::input::{Input, Partition, STEP_PAIRS, Totals};
use super::key::{Pair, Sorter};
use super::run::STEP_LEAVES;
use super::summary::{BuiltSummary, SummaryBuilder};
use super::timely::Timeliness;
use super::{AnyBankKey, Directories, KeptKeys, Key, Memtable, Run};
use crate::{BoxedWork, work};

/// How many buckets of a directory one step rewrites: one shard, in the standard geometry.
const STEP_BUCKETS: usize = 1 << 18;

/// A finished segment whose keys are to be written as a run.
pub struct Flush {
    /// The segment's number.
    pub segment: u32,
    /// The ledger's level at the segment's end, which determines the run's layout.
    pub level: Level,
    /// The log's time at the segment's start and end.
    pub times: RangeInclusive<Timestamp>,
    /// The segment's keys.
    pub memtable: Arc<Memtable>,
}

impl Flush {
    fn timeliness(&self, geometry: Geometry) -> Option<Timeliness> {
        (self.level >= Level::FINALITY).then(|| Timeliness::new(&self.times, geometry))
    }

    /// For each of `wanted` that the [kept part](Run::kept_part) of the segment's run would have,
    /// sets the matching item of `found`, unless that is set.
    pub(crate) fn look_up_kept(
        &self,
        kept: &KeptKeys,
        geometry: Geometry,
        wanted: &[Key],
        found: &mut [Option<Position>],
    ) {
        for (&key, found) in wanted.iter().zip(found) {
            let is_kept = |&at: &Position| self.shows(kept, geometry, key, at);
            *found = found.or_else(|| self.memtable.get(key).filter(is_kept));
        }
    }

    /// Like [`Self::look_up_kept`], but appends the positions of every bank's matches.
    pub(crate) fn look_up_kept_any_bank(
        &self,
        kept: &KeptKeys,
        geometry: Geometry,
        wanted: &[AnyBankKey],
        found: &mut Vec<Position>,
    ) {
        for &key in wanted {
            let mut all = Vec::new();
            self.memtable.get_any_bank(key, &mut all);
            found.extend(
                all.into_iter()
                    .filter(|&at| self.shows(kept, geometry, key.last, at)),
            );
        }
    }

    fn shows(&self, kept: &KeptKeys, geometry: Geometry, key: Key, position: Position) -> bool {
        let pair = Pair::new(key, position).kept_if(self.memtable.is_kept(key, position));
        let is_timely = self
            .timeliness(geometry)
            .is_some_and(|it| it.admits(&pair, key.stamp()));
        kept.shows(&pair.timely_if(is_timely), key)
    }
}

impl Run {
    /// Flushes one segment's memtable as a run.
    pub fn write(store: &Store, directories: &Directories, flush: Flush) -> BoxedWork<Self> {
        let name = TableName {
            kind: TableKind::Run,
            first: flush.segment,
            end: flush.segment.saturating_add(1),
        };
        let timeliness = flush.timeliness(store.geometry());
        let partition = Box::new(Partition::new(flush.memtable, timeliness));
        let store = store.clone();
        let membership = directories.admit(name);
        work::then(partition, move |(input, totals)| {
            build(&store, name, membership, input, totals)
        })
    }

    /// Compacts consecutive runs, given oldest first, into one run. A key that is in several runs
    /// keeps its earliest position.
    pub fn compact(store: &Store, directories: &Directories, runs: Vec<Self>) -> BoxedWork<Self> {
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
        Self::merge(store, directories, name, runs)
    }

    /// Merges runs into the table `name`. Of a run's [`kept_part`](Self::kept_part), only the kept
    /// keys are taken.
    pub(crate) fn merge(
        store: &Store,
        directories: &Directories,
        name: TableName,
        runs: Vec<Self>,
    ) -> BoxedWork<Self> {
        let totals = Totals::of(&runs);
        build(
            store,
            name,
            directories.admit(name),
            Input::of(&runs),
            totals,
        )
    }
}

/// Writes a run, and then adds it to its directory.
fn build(
    store: &Store,
    name: TableName,
    membership: Membership,
    input: Input,
    totals: Totals,
) -> BoxedWork<Run> {
    let summary = SummaryBuilder::new(
        name,
        store.geometry(),
        totals.shape,
        totals.timely_keys,
        totals.ranges.finish(),
    );
    let mut merge = Some(Merge {
        store: store.clone(),
        input,
        writer: TableWriter::new(store, name),
        pending: Vec::new(),
        sorter: Sorter::default(),
        summary,
    });
    let merging = work::steps(move || {
        let is_done = merge.as_mut().expect("work ends once").step()?;
        Ok(merge.take_if(|_| is_done))
    });
    work::then(merging, move |merge| {
        finish(merge.writer, merge.summary.finish(membership))
    })
}

/// Writes the leaves of pairs.
struct Merge {
    store: Store,
    input: Input,
    writer: TableWriter,
    /// Merged pairs that do not fill a leaf yet, in order.
    pending: Vec<Pair>,
    sorter: Sorter,
    summary: SummaryBuilder,
}

impl Merge {
    /// Merges one step's worth of pairs. Returns whether they were the last.
    fn step(&mut self) -> Result<bool, Fault> {
        drain_if_half_full(&mut self.writer)?;
        let end = self.summary.shape.keys + STEP_PAIRS;
        for _ in 0..Input::MOST_PIECES_PER_STEP {
            if self.merge_piece()? {
                return Ok(true);
            }
            if self.summary.shape.keys >= end {
                break;
            }
        }
        Ok(false)
    }

    fn merge_piece(&mut self) -> Result<bool, Damage> {
        let is_last = self.input.next_piece(&self.store, &mut self.pending)?;
        self.sorter.sort(&mut self.pending);
        self.pending.dedup_by_key(|pair| pair.key());

        let shape = self.summary.shape;
        let left = if is_last {
            0
        } else {
            self.pending.len() % shape.leaf_pairs()
        };
        let count = self.pending.len() - left;
        for pairs in self.pending[..count].chunks(shape.leaf_pairs()) {
            self.writer.push(&shape.encode(pairs));
            self.summary.add_leaf(pairs);
        }
        self.pending.drain(..count);
        Ok(is_last)
    }
}

fn drain_if_half_full(writer: &mut TableWriter) -> Result<(), Fault> {
    if writer.buffered() >= STEP_LEAVES / 2 {
        writer.drain()?;
    }
    Ok(())
}

/// Appends the summary to a table that has its pairs, and then adds the run to its directory.
pub(super) fn finish(mut writer: TableWriter, built: BuiltSummary) -> BoxedWork<Run> {
    let BuiltSummary {
        summary,
        bloom,
        parts,
        writer: encoder,
    } = built;
    let mut encoder = Some(encoder);
    let mut written = None;
    let mut parts = parts.into_iter().enumerate();
    work::steps(move || {
        drain_if_half_full(&mut writer)?;
        encoder.take_if(|it| (0..STEP_LEAVES).any(|_| it.write_leaf(&mut writer)));
        let table = match written {
            _ if encoder.is_some() => return Ok(None),
            Some(table) => table,
            None => *written.insert(writer.finish()?),
        };
        let membership = &summary.membership;
        let mut rewritten = 0;
        while rewritten < STEP_BUCKETS
            && let Some((shard, part)) = parts.next()
        {
            if membership.directory.insert(shard, [(membership, part)]) {
                rewritten += membership.directory.grid.buckets();
            }
        }
        Ok((parts.len() == 0).then(|| Run {
            table,
            summary: summary.clone(),
            bloom: Some(bloom.clone()),
            only_kept: None,
        }))
    })
}
