//! A run's summary, which is what a search needs before it reads a leaf, and how it is built.
//!
//! From level 4, each key is summarized in one of three ways:
//!
//! | Keys | Found through |
//! |---|---|
//! | [Timely](super::timely) ones | The run's ranges, and then its Bloom filter |
//! | Other transfer and request IDs, which payments look for | The tier's [directory](super::directory) |
//! | Other skip keys and closings, which only queries look for | The run's ribbon [`Filter`] |
//!
//! In a run from below level 4, the ribbon filter has every key. A run of [hints](super::hint) knows only
//! the keys' prefixes, and summarizes those.

use std::sync::Arc;

use mendlog_store::{Geometry, TableName};

use super::directory::{Grid, Membership, Part, PartsBuilder};
use super::fences::Fences;
use super::filter::{Filter, FilterBuilder, Shard};
use super::hint::{Class, FreshHints, HintFormat, filter_key};
use super::key::{Key, Pair};
use super::key_tables;
use super::layout::{Form, Shape};
use super::sorted::Sorted;
use super::summary_layout::{Header, ROW_WORDS, SummaryWriter, planes};
use super::timely::{Ranges, bloom};

/// The part of a run that is always in memory.
pub(super) struct Summary {
    pub header: Header,
    pub fences: Arc<Fences>,
    pub filter: Filter,
    pub ranges: Ranges,
    pub membership: Membership,
    /// The format of the run's hints. A key table's are in `fresh_hints`.
    pub hint_format: HintFormat,
    /// In a run of hints, the key table of each segment.
    pub key_tables: Vec<Sorted>,
    /// Only a key table has these.
    pub fresh_hints: Option<Arc<FreshHints>>,
}

/// The words of a run's Bloom filter.
pub(super) type Bloom = Arc<Vec<u64>>;

/// Builds a summary from a run's pairs or hints, in order.
pub(super) struct SummaryBuilder {
    /// Its count of keys is of those added so far.
    pub shape: Shape,
    timely_keys: usize,
    ranges: Ranges,
    fences: Vec<u64>,
    filter: FilterBuilder,
    parts: PartsBuilder,
    bloom: Vec<u64>,
    pub hint_format: HintFormat,
    pub key_tables: Vec<Sorted>,
    fresh_hints: Option<FreshHints>,
}

/// A summary that has yet to be written, and listed in its directory.
pub(super) struct BuiltSummary {
    pub summary: Arc<Summary>,
    pub bloom: Bloom,
    /// The fingerprints for each shard of the directory.
    pub parts: Vec<Part>,
    pub writer: SummaryWriter,
}

impl SummaryBuilder {
    /// Starts the summary of a run with at most `shape.keys` keys, and at most `timely_keys` timely
    /// ones, which lie within `ranges`.
    pub fn new(
        name: TableName,
        geometry: Geometry,
        mut shape: Shape,
        timely_keys: usize,
        ranges: Ranges,
    ) -> Self {
        let most_keys = std::mem::take(&mut shape.keys);
        let expected = if shape.is_level_4 { 0 } else { most_keys };
        let hint_format = HintFormat::of(name, geometry);
        let is_key_table = shape.form == Form::KeyTable;
        shape.packed_leaves = 0;
        Self {
            hint_format,
            key_tables: Vec::new(),
            fresh_hints: is_key_table.then(|| FreshHints::new(hint_format, most_keys)),
            shape,
            timely_keys,
            ranges,
            fences: Vec::new(),
            filter: FilterBuilder::new(expected, planes(name, shape)),
            parts: PartsBuilder::new(Grid::of(name, geometry)),
            bloom: vec![0; bloom::word_count(timely_keys)],
        }
    }

    /// Adds the pairs of the next leaf.
    pub fn add_leaf(&mut self, pairs: &[Pair]) {
        self.begin_leaf(pairs.len(), pairs[0].key().high);
        for pair in pairs {
            match self.shape.is_level_4 {
                true => self.add(Class::of(pair), pair.key()),
                false => self.filter.push(pair.key()),
            }
        }
        if let Some(hints) = &mut self.fresh_hints {
            hints.add(pairs);
        }
    }

    /// Adds the hints of the next leaf.
    pub fn add_leaf_of_hints(&mut self, hints: &[u64]) {
        let format = self.hint_format;
        self.begin_leaf(hints.len(), format.high(hints[0]));
        for &hint in hints {
            self.add(format.class(hint), filter_key(format.high(hint)));
        }
    }

    fn begin_leaf(&mut self, count: usize, first_high: u64) {
        self.shape.keys += count;
        self.shape.packed_leaves += usize::from(self.shape.form != Form::Plain);
        self.fences.push(first_high);
    }

    #[inline(always)]
    fn add(&mut self, class: Class, key: Key) {
        match class {
            Class::InDirectory => self.parts.push(key.high),
            // Only a malformed input has a timely key that was not counted.
            Class::Timely if self.timely_keys > 0 => bloom::add(&mut self.bloom, key),
            Class::Timely | Class::ForQueries => self.filter.push(key),
        }
    }

    /// Finishes the summary.
    pub fn finish(self, membership: Membership) -> BuiltSummary {
        let filter = self.filter.finish();
        let parts = match self.shape.is_level_4 {
            true => self.parts.finish(),
            false => Vec::new(),
        };
        let grid = membership.directory.grid;
        let key_table_words = key_tables::encode(&self.key_tables);
        let header = Header {
            shape: self.shape,
            timely_keys: self.timely_keys,
            part_words: parts
                .iter()
                .map(|it| Part::word_count(it.len(), grid))
                .sum(),
            filter_keys: filter.keys(),
            ranges: self.ranges.by_series.len(),
            parts: parts.len(),
            key_table_words: key_table_words.len(),
        };
        let summary = Arc::new(Summary {
            header,
            fences: Arc::new(Fences::new(&self.fences)),
            filter,
            ranges: self.ranges,
            membership,
            hint_format: self.hint_format,
            key_tables: self.key_tables,
            fresh_hints: self.fresh_hints.map(|it| Arc::new(it.finish())),
        });
        let bloom = Arc::new(self.bloom);
        let writer = if header.shape.form == Form::KeyTable {
            SummaryWriter::new(header, summary.ranges.to_words().into_iter())
        } else {
            let rest = words_of(summary.clone(), bloom.clone(), &parts, self.fences);
            SummaryWriter::new(header, key_table_words.into_iter().chain(rest))
        };
        BuiltSummary {
            writer,
            summary,
            bloom,
            parts,
        }
    }
}

/// The words of the [sections](super::summary_layout::Sections) from the Bloom filter on. `fences` has the
/// high word of the first key in each leaf of pairs.
fn words_of(
    summary: Arc<Summary>,
    bloom: Bloom,
    parts: &[Part],
    mut fences: Vec<u64>,
) -> impl Iterator<Item = u64> + use<> {
    let pieces: Vec<Arc<[u64]>> = parts.iter().flat_map(Part::encode).collect();
    fences.resize(fences.len().next_multiple_of(ROW_WORDS), 0);
    let row = |&Shard { first, seed }: &Shard| [first.high, first.low, first.kind().into(), seed];
    let shards: Vec<u64> = summary.filter.shards.iter().flat_map(row).collect();
    let ranges = summary.ranges.to_words();
    let lengths: Vec<u64> = parts.iter().map(|it| it.len() as u64).collect();
    (0..bloom.len())
        .map(move |nth| bloom[nth])
        .chain(
            pieces
                .into_iter()
                .flat_map(|piece| (0..piece.len()).map(move |nth| piece[nth])),
        )
        .chain(fences)
        .chain(shards)
        .chain((0..summary.filter.tiles.len()).flat_map(move |nth| summary.filter.tiles[nth].0))
        .chain(ranges)
        .chain(lengths)
}
