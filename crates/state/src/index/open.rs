//! Opens the runs of a checkpoint: loads their summaries, and builds the directories.

use std::ops::Range;
use std::sync::Arc;

use mendlog_store::{BODY_SIZE, Damage, Fault, Store, Table, TableKind};
use parking_lot::Mutex;

use super::build::enlist;
use super::directory::{Membership, Part};
use super::fences::Fences;
use super::filter::{Filter, Shard};
use super::hint::HintFormat;
use super::key_tables;
use super::layout::{Form, Pairs};
use super::ribbon::Tile;
use super::run::{STEP_LEAVES, is_recent};
use super::stamp::Stamp;
use super::summary::{Summary, SummaryBuilder};
use super::summary_layout::{Header, ROW_WORDS, Sections};
use super::timely::Ranges;
use super::{Directories, Key, Run};
use crate::work::{self, malformed};
use crate::{BoxedWork, Work};

/// How many of a summary's words one step reads.
const STEP_WORDS: usize = STEP_LEAVES * BODY_SIZE / 8;
/// How many shards of a directory one piece of work builds.
const SHARDS_PER_WORK: usize = 16;

/// Opens `tables`, which are the runs of a log with `segments` segments. The pieces of work may run
/// in parallel, and the last to finish returns all the runs, in the same order. There is at least one.
pub fn open(
    store: &Store,
    directories: &Directories,
    tables: &[Table],
    segments: u32,
) -> Vec<BoxedWork<Option<Vec<Run>>>> {
    let members = tables.iter().map(|&it| (it, directories.admit(it.name)));
    let mut members: Vec<(Table, Membership)> = members.collect();
    let mut works: Vec<BoxedWork<Option<Run>>> = Vec::new();
    for (table, membership) in members.iter().cloned() {
        if table.name.kind == TableKind::Keys {
            let opening = open_key_table(store.clone(), table, membership);
            works.push(work::map(opening, Some));
            continue;
        }
        let opening = Opening {
            store: store.clone(),
            table,
            membership,
            wants_bloom: is_recent(table.name, segments, store.geometry()),
            loaded: None,
        };
        works.push(work::map(Box::new(opening), Some));
    }
    members.retain(|(table, _)| table.name.kind != TableKind::Keys);
    while let Some((_, first)) = members.first() {
        let directory = first.directory.clone();
        let of_tier = members.extract_if(.., |(_, it)| Arc::ptr_eq(&it.directory, &directory));
        let of_tier: Arc<[_]> = of_tier.collect();
        for first in (0..directory.grid.shards()).step_by(SHARDS_PER_WORK) {
            let listing = Listing {
                store: store.clone(),
                members: of_tier.clone(),
                shards: first..directory.grid.shards().min(first + SHARDS_PER_WORK),
                cursors: Vec::new(),
                parts: Vec::new(),
            };
            works.push(work::map(Box::new(listing), |()| None));
        }
    }
    if works.is_empty() {
        return vec![work::steps(|| Ok(Some(Some(Vec::new()))))];
    }

    // No run is handed out until every directory is whole.
    let results = Arc::new(Mutex::new(vec![None; works.len()]));
    let gather = |(nth, work): (usize, BoxedWork<Option<Run>>)| {
        let results = results.clone();
        work::map(work, move |run| {
            let mut results = results.lock();
            results[nth] = Some(run);
            let is_last = results.iter().all(Option::is_some);
            is_last.then(|| results.drain(..).flatten().flatten().collect())
        })
    };
    works.into_iter().enumerate().map(gather).collect()
}

/// Opens a key table that has not been merged yet, by summarizing its pairs again.
fn open_key_table(store: Store, table: Table, membership: Membership) -> BoxedWork<Run> {
    let mut begun = None;
    let mut pairs = Vec::new();
    let summarizing = work::steps(move || {
        let (header, summary) = match &mut begun {
            Some(begun) => begun,
            None => begun.insert(begin_key_table(&store, table)?),
        };
        let shape = header.shape;
        let next = summary.shape.pair_leaves();
        let end = shape.pair_leaves().min(next + STEP_LEAVES);
        for leaf in table.read_leaves(&store, next as u64..end as u64)? {
            // The previous leaf's last pair stays, to check the order.
            pairs.drain(..pairs.len().saturating_sub(1));
            let before = pairs.len();
            Pairs::new(&leaf, shape, None)?.append_to(&mut pairs)?;
            summary.add_leaf(&pairs[before..]);
        }
        Ok(begun.take_if(|_| end == shape.pair_leaves()))
    });
    work::then(summarizing, move |(_, summary)| {
        let built = summary.finish(membership);
        enlist(table, built.summary, built.bloom, built.parts)
    })
}

fn begin_key_table(store: &Store, table: Table) -> Result<(Header, SummaryBuilder), Damage> {
    let header = Header::load(store, table)?;
    let Header {
        shape, timely_keys, ..
    } = header;
    if shape.form != Form::KeyTable || !(header.ranges..=shape.keys).contains(&timely_keys) {
        return Err(malformed(table));
    }
    let words = header.read_words(store, table, header.sections(table.name).ranges)?;
    let stamps = words.as_chunks().0.iter().map(|it| it.map(Stamp));
    let ranges = Ranges::new(stamps.collect());
    let summary = SummaryBuilder::new(table.name, store.geometry(), shape, timely_keys, ranges);
    Ok((header, summary))
}

/// Loads one run's summary.
struct Opening {
    store: Store,
    table: Table,
    membership: Membership,
    wants_bloom: bool,
    loaded: Option<Loaded>,
}

/// The sections that have been read so far.
struct Loaded {
    header: Header,
    sections: Sections,
    key_tables: Vec<u64>,
    bloom: Vec<u64>,
    /// The next word to read, from the fences on.
    next: usize,
    fences: Vec<u64>,
    filter: Filter,
    ranges: Vec<[Stamp; 2]>,
}

impl Loaded {
    fn begin(store: &Store, table: Table) -> Result<Self, Damage> {
        let header = Header::load(store, table)?;
        if header.ranges > header.timely_keys || header.shape.form == Form::KeyTable {
            return Err(malformed(table));
        }
        let sections = header.sections(table.name);
        let mut filter = header.empty_filter(table.name);
        filter.reserve();
        Ok(Self {
            header,
            next: sections.fences.start,
            sections,
            key_tables: Vec::new(),
            bloom: Vec::new(),
            fences: Vec::new(),
            filter,
            ranges: Vec::new(),
        })
    }

    /// Adds the next row, which is short only if it is the last of the ranges.
    fn add_row(&mut self, row: &[u64]) {
        match *row {
            _ if self.sections.fences.contains(&self.next) => self.fences.extend(row),
            [high, low, kind, seed] if self.sections.filter_shards.contains(&self.next) => {
                let first = Key::from_parts(high, low, kind as u8);
                self.filter.shards.push(Shard { first, seed });
            }
            [a, b, c, d] if self.sections.filter_tiles.contains(&self.next) => {
                self.filter.tiles.push(Tile([a, b, c, d]));
            }
            _ => self
                .ranges
                .extend(row.as_chunks().0.iter().map(|it| it.map(Stamp))),
        }
        self.next += row.len();
    }
}

impl Work for Opening {
    type Output = Run;

    fn step(&mut self) -> Result<Option<Run>, Fault> {
        let loaded = match self.loaded.take() {
            Some(loaded) => loaded,
            None => Loaded::begin(&self.store, self.table)?,
        };
        let loaded = self.loaded.insert(loaded);
        let header = loaded.header;
        let read = |start: usize, end: usize| {
            header.read_words(&self.store, self.table, start..end.min(start + STEP_WORDS))
        };
        let listed = loaded.sections.key_tables.clone();
        let words = read(listed.start + loaded.key_tables.len(), listed.end)?;
        loaded.key_tables.extend(words);
        let bloom = loaded.sections.bloom.clone();
        let bloom_len = if self.wants_bloom { bloom.len() } else { 0 };
        // A failure to reserve is harmless: the vector then grows as it is read.
        let _ = loaded
            .bloom
            .try_reserve_exact(bloom_len - loaded.bloom.len());
        let words = read(bloom.start + loaded.bloom.len(), bloom.start + bloom_len)?;
        loaded.bloom.extend(words);
        for row in read(loaded.next, loaded.sections.ranges.end)?.chunks(ROW_WORDS) {
            loaded.add_row(row);
        }

        let is_whole = |it: &mut Loaded| {
            it.key_tables.len() == listed.len()
                && it.bloom.len() == bloom_len
                && it.next == it.sections.ranges.end
        };
        let Some(loaded) = self.loaded.take_if(is_whole) else {
            return Ok(None);
        };
        let name = self.table.name;
        let key_tables = match header.shape.form {
            Form::Hints => key_tables::decode(name, &loaded.key_tables),
            _ => Some(Vec::new()),
        };
        Ok(Some(Run {
            table: self.table,
            summary: Arc::new(Summary {
                header,
                fences: Arc::new(Fences::new(&loaded.fences[..header.shape.pair_leaves()])),
                filter: loaded.filter,
                ranges: Ranges::new(loaded.ranges),
                membership: self.membership.clone(),
                hint_format: HintFormat::of(name, self.store.geometry()),
                key_tables: key_tables.ok_or(malformed(self.table))?,
                fresh_hints: None,
            }),
            bloom: self.wants_bloom.then(|| Arc::new(loaded.bloom)),
            only_kept: None,
        }))
    }
}

/// Builds some shards of one directory, one in each step. Going shard by shard, and not run by run,
/// writes each fingerprint once and holds no second copy of them.
struct Listing {
    store: Store,
    members: Arc<[(Table, Membership)]>,
    shards: Range<usize>,
    /// Where the next part of each member is, as far as they have been located.
    cursors: Vec<Cursor>,
    /// The next shard's parts that have been read.
    parts: Vec<Part>,
}

struct Cursor {
    header: Header,
    /// The part's first word.
    start: usize,
    /// The lengths of the parts that are still to be read, last first. A run from below level 4 has none.
    lengths: Vec<usize>,
}

impl Listing {
    fn locate(&self, table: Table, membership: &Membership) -> Result<Cursor, Damage> {
        let grid = membership.directory.grid;
        let header = Header::load(&self.store, table)?;
        let sections = header.sections(table.name);
        let mut cursor = Cursor {
            header,
            start: sections.parts.start,
            lengths: Vec::new(),
        };
        if !header.shape.is_level_4 {
            return Ok(cursor);
        }
        if header.parts != grid.shards() {
            return Err(malformed(table));
        }
        let lengths = header.read_words(&self.store, table, sections.part_lengths)?;
        let lengths: Vec<usize> = lengths.iter().map(|&it| it.min(1 << 40) as usize).collect();
        let words_of = |lengths: &[usize]| -> usize {
            lengths.iter().map(|&it| Part::word_count(it, grid)).sum()
        };
        if words_of(&lengths) != header.part_words {
            return Err(malformed(table));
        }
        cursor.start += words_of(&lengths[..self.shards.start]);
        cursor
            .lengths
            .extend(lengths[self.shards.clone()].iter().rev());
        Ok(cursor)
    }
}

impl Work for Listing {
    type Output = ();

    fn step(&mut self) -> Result<Option<()>, Fault> {
        while let Some((table, membership)) = self.members.get(self.cursors.len()) {
            self.cursors.push(self.locate(*table, membership)?);
        }
        let directory = &self.members[0].1.directory;
        while let Some(&(table, _)) = self.members.get(self.parts.len()) {
            let cursor = &mut self.cursors[self.parts.len()];
            let len = cursor.lengths.last().copied().unwrap_or(0);
            let end = cursor.start + Part::word_count(len, directory.grid);
            let words = cursor
                .header
                .read_words(&self.store, table, cursor.start..end)?;
            self.parts
                .push(Part::decode(len, directory.grid, &words).ok_or(malformed(table))?);
            cursor.start = end;
            cursor.lengths.pop();
        }
        let members = self.members.iter().map(|(_, membership)| membership);
        directory.insert(self.shards.start, members.zip(self.parts.drain(..)));
        self.shards.start += 1;
        Ok(self.shards.is_empty().then_some(()))
    }
}
