//! Builds a run, either by flushing a memtable or by compacting other runs.
//!
//! The [input](super::input) comes in small pieces of ascending keys, each of which is sorted and
//! encoded while it is in the processor's cache. A step that fails loses nothing, and can be retried.

use std::ops::RangeInclusive;
use std::sync::Arc;

use mendlog_base::{Level, Position, Timestamp};
use mendlog_store::{Fault, Geometry, Store, Table, TableKind, TableName, TableWriter};

use super::directory::{Membership, Part};
use super::hint;
use super::input::{Input, Partition, Sources, Totals};
use super::key::Pair;
use super::layout::{Form, Shape};
use super::run::STEP_LEAVES;
use super::sorter::Sorter;
use super::summary::{Bloom, BuiltSummary, Summary, SummaryBuilder};
use super::timely::Timeliness;
use super::{AnyBankKey, Directories, KeptKeys, Key, Memtable, Run, key_table_name};
use crate::{BoxedWork, work};

/// How many buckets of a directory one step rewrites: one shard, in the standard geometry.
const STEP_BUCKETS: usize = 1 << 18;

/// A finished segment whose keys are to be written as a run.
pub struct Flush {
    /// The segment's number.
    pub segment: u32,
    /// The level whose layout the run has. That is the ledger's at the segment's end, but below 6
    /// unless the segment's epoch began at level 6.
    pub level: Level,
    /// The log's time at the segment's start and end.
    pub times: RangeInclusive<Timestamp>,
    /// The segment's keys.
    pub memtable: Arc<Memtable>,
}

impl Flush {
    fn timeliness(&self, geometry: Geometry) -> Option<Timeliness> {
        (self.level >= Level::V4).then(|| Timeliness::new(&self.times, geometry))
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
        let mut name = key_table_name(flush.segment);
        let mut form = Form::KeyTable;
        if flush.level < Level::V6 {
            name.kind = TableKind::Run;
            form = Form::Plain;
        }
        let timeliness = flush.timeliness(store.geometry());
        let partition = Box::new(Partition::new(flush.memtable, timeliness));
        let store = store.clone();
        let membership = directories.admit(name);
        work::then(partition, move |(pieces, mut totals)| {
            totals.shape = totals.shape.in_form(form, u64::BITS);
            let summary = summary_of(&store, name, totals);
            build(&store, name, membership, pieces, summary)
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
            kind: TableKind::Run,
            first: first.segments().start,
            end: last.segments().end,
        };
        if runs.iter().any(|it| it.shape().form == Form::Plain) {
            return Self::merge(store, directories, name, runs);
        }
        let format = hint::HintFormat::of(name, store.geometry());
        let mut totals = Totals::of(&runs);
        totals.shape = totals.shape.in_form(Form::Hints, format.bits());
        let mut summary = summary_of(store, name, totals);
        summary.key_tables = runs.iter().flat_map(Self::pair_tables).collect();
        let hints = Sources::hints_of(&runs, format);
        build(store, name, directories.admit(name), hints, summary)
    }

    /// Merges the pairs of runs into the plain run `name`. Of a run's [`kept_part`](Self::kept_part),
    /// only the kept keys are taken.
    pub(crate) fn merge(
        store: &Store,
        directories: &Directories,
        name: TableName,
        runs: Vec<Self>,
    ) -> BoxedWork<Self> {
        let summary = summary_of(store, name, Totals::of(&runs));
        let pairs = Sources::pairs_of(&runs);
        build(store, name, directories.admit(name), pairs, summary)
    }
}

fn summary_of(store: &Store, name: TableName, totals: Totals) -> SummaryBuilder {
    SummaryBuilder::new(
        name,
        store.geometry(),
        totals.shape,
        totals.timely_keys,
        totals.ranges.finish(),
    )
}

/// What the first leaves of a run hold: a pair or a hint.
trait Item: Copy + Default + Send {
    /// Sorts a piece, and drops repeats.
    fn sort(items: &mut Vec<Self>, sorter: &mut Sorter<Self>);

    /// See [`Shape::next_leaf`].
    fn next_leaf(items: &[Self], shape: Shape, are_last: bool) -> Option<(usize, Vec<u8>)>;

    /// Adds the items of a leaf to the summary.
    fn summarize(leaf: &[Self], summary: &mut SummaryBuilder);
}

impl Item for Pair {
    fn sort(pairs: &mut Vec<Self>, sorter: &mut Sorter<Self>) {
        sorter.sort(pairs, |pair| pair.key().high);
        pairs.dedup_by_key(|pair| pair.key());
    }

    fn next_leaf(pairs: &[Self], shape: Shape, are_last: bool) -> Option<(usize, Vec<u8>)> {
        shape.next_leaf(pairs, are_last)
    }

    fn summarize(leaf: &[Self], summary: &mut SummaryBuilder) {
        summary.add_leaf(leaf);
    }
}

impl Item for u64 {
    /// Hints from different inputs differ in their segments, so there are no repeats.
    fn sort(hints: &mut Vec<Self>, sorter: &mut Sorter<Self>) {
        sorter.sort(hints, |&hint| hint);
    }

    fn next_leaf(hints: &[Self], shape: Shape, are_last: bool) -> Option<(usize, Vec<u8>)> {
        hint::next_leaf(hints, shape.low_bytes, are_last)
    }

    fn summarize(leaf: &[Self], summary: &mut SummaryBuilder) {
        summary.add_leaf_of_hints(leaf);
    }
}

/// Writes a run, and then adds it to its directory.
fn build<I: Input<Item: Item>>(
    store: &Store,
    name: TableName,
    membership: Membership,
    input: I,
    summary: SummaryBuilder,
) -> BoxedWork<Run> {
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

/// Writes the leaves of pairs or hints.
struct Merge<I: Input> {
    store: Store,
    input: I,
    writer: TableWriter,
    /// Merged items that do not fill a leaf yet, in order.
    pending: Vec<I::Item>,
    sorter: Sorter<I::Item>,
    summary: SummaryBuilder,
}

impl<I: Input<Item: Item>> Merge<I> {
    /// Merges one step's worth of items. Returns whether they were the last.
    fn step(&mut self) -> Result<bool, Fault> {
        drain_if_half_full(&mut self.writer)?;
        let mut leaves = 0;
        while leaves < STEP_LEAVES {
            let is_last = (self.input).next_piece(&self.store, &mut self.pending, &mut leaves)?;
            self.write_pending(is_last);
            if is_last {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn write_pending(&mut self, are_last: bool) {
        Item::sort(&mut self.pending, &mut self.sorter);
        let mut done = 0;
        let shape = self.summary.shape;
        while let Some((count, body)) = Item::next_leaf(&self.pending[done..], shape, are_last) {
            self.writer.push(&body);
            Item::summarize(&self.pending[done..done + count], &mut self.summary);
            done += count;
        }
        self.pending.drain(..done);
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
    let writing = work::steps(move || {
        drain_if_half_full(&mut writer)?;
        encoder.take_if(|it| (0..STEP_LEAVES).any(|_| it.write_leaf(&mut writer)));
        match encoder {
            Some(_) => Ok(None),
            None => Ok(Some(writer.finish()?)),
        }
    });
    work::then(writing, |table| enlist(table, summary, bloom, parts))
}

/// Adds a written run to its directory.
pub(super) fn enlist(
    table: Table,
    summary: Arc<Summary>,
    bloom: Bloom,
    parts: Vec<Part>,
) -> BoxedWork<Run> {
    let mut parts = parts.into_iter().enumerate();
    work::steps(move || {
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
