//! The on-disk layout of a run's summary: one sequence of words, cut into the leaves that follow the
//! pairs.
//!
//! Each of those leaves begins with the run's [`Header`], from which the location of everything else
//! can be computed. So a reader starts with the table's last leaf.

use std::ops::Range;

use mendlog_store::{BODY_SIZE, Block, Damage, Store, Table, TableName, TableWriter};

use super::filter::Filter;
use super::layout::{Form, SHAPE_WORDS, Shape, garbled, words};
use super::ribbon::MAX_PLANES;
use super::timely::bloom;

/// From level 4 a header is as long as a line of the Bloom filter, so that no line spans two leaves.
const HEADER_WORDS: usize = bloom::LINE_WORDS;
/// The header of a run that is not [plain](Form::Plain) is as long as two lines.
const PACKED_HEADER_WORDS: usize = 2 * HEADER_WORDS;
/// How many words a shard's header, or a tile, of the ribbon filter has.
pub(super) const ROW_WORDS: usize = 4;

/// Returns how many planes (groups of four bits per slot) a run's ribbon filter has. Each plane
/// divides the false positive rate by 16. Short runs hold few keys, so an extra plane costs them
/// little memory. From level 4 no payment probes the filter, and it has one plane fewer.
pub(super) fn planes(name: TableName, shape: Shape) -> usize {
    let is_long = name.end.saturating_sub(name.first) > 16;
    MAX_PLANES - usize::from(is_long) - usize::from(shape.is_level_4)
}

/// The counts that determine a run's layout. Below level 4, only the shape is stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Header {
    pub shape: Shape,
    /// How many keys the Bloom filter has room for.
    pub timely_keys: usize,
    /// How many words all the parts of the fingerprints take.
    pub part_words: usize,
    /// How many keys the ribbon filter has.
    pub filter_keys: usize,
    /// How many series have a range.
    pub ranges: usize,
    /// How many parts the fingerprints are in.
    pub parts: usize,
    /// How many words list the [key tables](super::key_tables) of a run of hints.
    pub key_table_words: usize,
}

/// Where each section is among a summary's words. They follow one another in this order.
///
/// A key table has only its ranges. It is soon merged, and the rest would stay on the disk for the whole
/// ID window, so opening it builds that again.
pub(super) struct Sections {
    pub key_tables: Range<usize>,
    pub bloom: Range<usize>,
    pub parts: Range<usize>,
    pub fences: Range<usize>,
    pub filter_shards: Range<usize>,
    pub filter_tiles: Range<usize>,
    pub ranges: Range<usize>,
    pub part_lengths: Range<usize>,
}

impl Header {
    /// Reads the header from a table's last leaf, and checks it against the table's length.
    pub fn load(store: &Store, table: Table) -> Result<Self, Damage> {
        let last = table.block(store, u64::from(table.leaves.saturating_sub(1)))?;
        let header = Self::read(&last)?;
        let words = header.sections(table.name).part_lengths.end;
        let leaves = header.leaf_of(words.saturating_sub(1)) + 1;
        (leaves == u64::from(table.leaves))
            .then_some(header)
            .ok_or(garbled(&last))
    }

    /// Reads the header from any leaf of the summary.
    pub fn read(leaf: &Block) -> Result<Self, Damage> {
        let mut bytes = [0; 8 * PACKED_HEADER_WORDS];
        let length = leaf.body().len().min(bytes.len());
        bytes[..length].copy_from_slice(&leaf.body()[..length]);
        let words: [u64; PACKED_HEADER_WORDS] = words(&bytes);
        let shape = Shape::from_words([words[0], words[1], words[2]], words[HEADER_WORDS]);
        let shape = shape.ok_or(garbled(leaf))?;
        let mut counts = [0, 0, shape.keys as u64, 0, 0, 0];
        if shape.is_level_4 {
            counts[..5].copy_from_slice(&words[SHAPE_WORDS..HEADER_WORDS]);
        }
        if shape.form == Form::Hints {
            counts[5] = words[HEADER_WORDS + 1];
        }
        let [
            timely_keys,
            part_words,
            filter_keys,
            ranges,
            parts,
            key_table_words,
        ] = counts.map(|it| it as usize);
        let header = Self {
            shape,
            timely_keys,
            part_words,
            filter_keys,
            ranges,
            parts,
            key_table_words,
        };
        let is_sane = counts.iter().all(|&count| count < 1 << 40)
            && key_table_words.is_multiple_of(bloom::LINE_WORDS)
            && 8 * header.word_count() <= length;
        is_sane.then_some(header).ok_or(garbled(leaf))
    }

    fn encode(&self) -> impl Iterator<Item = u64> {
        let counts = [
            self.timely_keys,
            self.part_words,
            self.filter_keys,
            self.ranges,
            self.parts,
        ];
        let all = self
            .shape
            .to_words()
            .into_iter()
            .chain(counts.map(|it| it as u64))
            .chain([self.shape.packing_word(), self.key_table_words as u64])
            .chain(std::iter::repeat(0));
        all.take(self.word_count())
    }

    fn word_count(&self) -> usize {
        match self.shape.form {
            Form::Plain if self.shape.is_level_4 => HEADER_WORDS,
            Form::Plain => SHAPE_WORDS,
            Form::KeyTable | Form::Hints => PACKED_HEADER_WORDS,
        }
    }

    /// How many of the summary's words a leaf has room for.
    fn leaf_words(&self) -> usize {
        (BODY_SIZE / 8 - self.word_count()) / ROW_WORDS * ROW_WORDS
    }

    /// The leaf of the table that has one of the summary's words.
    pub fn leaf_of(&self, word: usize) -> u64 {
        (self.shape.pair_leaves() + word / self.leaf_words()) as u64
    }

    /// An empty ribbon filter of the run's size.
    pub fn empty_filter(&self, name: TableName) -> Filter {
        Filter::new(self.filter_keys, planes(name, self.shape))
    }

    /// Where the sections of the run's summary are.
    pub fn sections(&self, name: TableName) -> Sections {
        let (shards, tiles) = self.empty_filter(name).size();
        let mut end = 0;
        let mut next = |words: usize| {
            end += words;
            end - words..end
        };
        let stored = usize::from(self.shape.form != Form::KeyTable);
        Sections {
            key_tables: next(self.key_table_words),
            bloom: next(stored * bloom::word_count(self.timely_keys)),
            parts: next(stored * self.part_words),
            fences: next(stored * self.shape.pair_leaves().next_multiple_of(ROW_WORDS)),
            filter_shards: next(stored * shards * ROW_WORDS),
            filter_tiles: next(stored * tiles * ROW_WORDS),
            ranges: next(2 * self.ranges),
            part_lengths: next(stored * self.parts),
        }
    }

    /// Reads a range of the summary's words.
    pub fn read_words(
        &self,
        store: &Store,
        table: Table,
        range: Range<usize>,
    ) -> Result<Vec<u64>, Damage> {
        let mut words = Vec::new();
        if !range.is_empty() {
            let leaves = self.leaf_of(range.start)..self.leaf_of(range.end - 1) + 1;
            let leaves = table.read_leaves(store, leaves)?;
            words.reserve_exact(leaves.len() * self.leaf_words());
            for leaf in leaves {
                words.extend(self.words_in(&leaf, range.start + words.len()..range.end)?);
            }
        }
        Ok(words)
    }

    /// Returns as many of a range of the summary's words as `leaf` has. It must have the first.
    pub fn words_in<'a>(
        &self,
        leaf: &'a Block,
        range: Range<usize>,
    ) -> Result<impl Iterator<Item = u64> + use<'a>, Damage> {
        let skipped = range.start % self.leaf_words();
        let start = self.word_count() + skipped;
        let end = start + range.len().min(self.leaf_words() - skipped);
        match leaf.body().as_chunks().0.get(start..end) {
            Some(words) if Self::read(leaf)? == *self => {
                Ok(words.iter().copied().map(u64::from_le_bytes))
            }
            _ => Err(garbled(leaf)),
        }
    }
}

/// Encodes a summary, a leaf at a time.
pub(super) struct SummaryWriter {
    header: Header,
    words: std::iter::Peekable<Box<dyn Iterator<Item = u64> + Send>>,
}

impl SummaryWriter {
    /// `words` must have every section, in order.
    pub fn new(header: Header, words: impl Iterator<Item = u64> + Send + 'static) -> Self {
        let words: Box<dyn Iterator<Item = u64> + Send> = Box::new(words);
        Self {
            header,
            words: words.peekable(),
        }
    }

    /// Adds the next leaf to `table`. Returns whether it was the last.
    pub fn write_leaf(&mut self, table: &mut TableWriter) -> bool {
        let mut body = Vec::with_capacity(BODY_SIZE);
        let words = self.words.by_ref().take(self.header.leaf_words());
        for word in self.header.encode().chain(words) {
            body.extend_from_slice(&word.to_le_bytes());
        }
        table.push(&body);
        self.words.peek().is_none()
    }
}
