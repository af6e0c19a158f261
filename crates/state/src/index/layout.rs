//! The on-disk layout of a run: leaves of sorted key-position pairs, followed by leaves that hold
//! the run's summary.
//!
//! The summary is the part that stays in memory: the filter, and the fence pointers (the first key
//! of each leaf). Every summary leaf begins with the run's [`Shape`], from which the location of
//! everything else can be computed. So a reader starts with the last leaf, which is always a
//! summary leaf.

use std::ops::Range;

use mendlog_base::Position;
use mendlog_store::{BODY_SIZE, Block, Damage, Flaw, TableName};

use super::filter::{Filter, Shard};
use super::key::{Key, Pair};
use super::ribbon::{MAX_PLANES, Tile};

const KEY_BYTES: usize = 16;
const SHAPE_BYTES: usize = 24;
/// Added to a run's count of keys, to say that each pair has a bit for [`Pair::is_kept`]. No key is
/// kept below level 4, so earlier runs never have it.
const HAS_KEPT: u64 = 1 << 63;
/// One four-word record of a run's summary. A record holds four fence pointers, one filter shard's
/// header, or one tile of filter bits.
type Record = [u64; 4];
const RECORD_BYTES: usize = size_of::<Record>();
const LEAF_RECORDS: usize = (BODY_SIZE - SHAPE_BYTES) / RECORD_BYTES;

/// Returns how many planes (groups of four bits per slot) a run's filter has. Each plane divides
/// the false positive rate by 16. Short runs get an extra plane: every look-up probes them, yet
/// they hold few keys, so the extra accuracy costs little memory.
pub(super) fn planes(name: TableName) -> usize {
    if name.end.saturating_sub(name.first) <= 16 {
        MAX_PLANES
    } else {
        MAX_PLANES - 1
    }
}

/// Returns the error for a block that has the expected hash, but contents that no replica would
/// have written.
pub(super) fn garbled(block: &Block) -> Damage {
    Damage {
        block: block.name(),
        flaw: Flaw::Garbled,
    }
}

/// A run's key count, and the range of log positions that its keys map to. Together these determine
/// the run's layout on disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Shape {
    pub(super) keys: usize,
    earliest: u64,
    latest: u64,
    /// Whether any pair is [kept](Pair::is_kept).
    pub(super) has_kept: bool,
}

impl Shape {
    /// Returns the shape of a run with only this pair.
    pub(super) fn of(pair: &Pair) -> Self {
        Self {
            keys: 1,
            earliest: pair.position().0,
            latest: pair.position().0,
            has_kept: pair.is_kept(),
        }
    }

    /// Returns the shape of two runs combined.
    pub(super) fn join(self, other: Self) -> Self {
        match (self.keys, other.keys) {
            (0, _) => other,
            (_, 0) => self,
            _ => Self {
                keys: self.keys + other.keys,
                earliest: self.earliest.min(other.earliest),
                latest: self.latest.max(other.latest),
                has_kept: self.has_kept || other.has_kept,
            },
        }
    }

    /// Reads the shape from any leaf of the summary.
    pub(super) fn read(leaf: &Block) -> Result<Self, Damage> {
        let [keys, earliest, latest] = words(leaf.body().get(..SHAPE_BYTES).ok_or(garbled(leaf))?);
        let has_kept = keys & HAS_KEPT != 0;
        let keys = keys & !HAS_KEPT;
        let sane = keys < 1 << 40 && earliest <= latest && latest <= Pair::LAST_POSITION;
        sane.then_some(Self {
            keys: keys as usize,
            earliest,
            latest,
            has_kept,
        })
        .ok_or(garbled(leaf))
    }

    /// Returns the encoded size of a pair, in bytes: the key's 128 bits, and the fewest bytes that
    /// hold its flags and its position relative to `earliest`.
    fn pair_bytes(self) -> usize {
        KEY_BYTES
            + (((self.latest - self.earliest) << self.flag_bits() | 3).ilog2() / 8 + 1) as usize
    }

    /// How many bits lie below a pair's position: two for its kind, and one if it may be kept.
    #[inline]
    fn flag_bits(self) -> u32 {
        2 + u32::from(self.has_kept)
    }

    /// Returns how many pairs fit in a leaf.
    pub(super) fn leaf_pairs(self) -> usize {
        BODY_SIZE / self.pair_bytes()
    }

    /// How many leaves hold pairs.
    pub(super) fn pair_leaves(self) -> usize {
        self.keys.div_ceil(self.leaf_pairs())
    }

    /// Encodes one leaf of pairs.
    pub(super) fn encode(self, pairs: &[Pair]) -> Vec<u8> {
        let size = self.pair_bytes();
        // Write each pair as three whole words, which is faster than a copy of variable length. The
        // next pair overwrites the excess bytes.
        let mut body = vec![0; pairs.len() * size + size_of::<Pair>()];
        for (nth, pair) in pairs.iter().enumerate() {
            let key = pair.key();
            let flags = u64::from(pair.is_kept()) << 2 | u64::from(key.kind());
            let tail = (pair.position().0 - self.earliest) << self.flag_bits() | flags;
            let bytes = [key.high, key.low, tail].map(u64::to_le_bytes);
            body[nth * size..][..size_of::<Pair>()].copy_from_slice(bytes.as_flattened());
        }
        body.truncate(pairs.len() * size);
        body
    }

    /// Returns the pairs in a leaf, after checking that it has the expected length.
    pub(super) fn pairs(self, leaf: &Block) -> Result<Pairs<'_>, Damage> {
        let before = leaf.address().index() as usize * self.leaf_pairs();
        let len = self.keys.saturating_sub(before).min(self.leaf_pairs());
        let size = self.pair_bytes();
        let pairs = Pairs {
            leaf,
            shape: self,
            len,
            size,
        };
        (len > 0 && leaf.body().len() == len * size)
            .then_some(pairs)
            .ok_or(garbled(leaf))
    }
}

/// A view of the pairs in one leaf. There is at least one.
pub(super) struct Pairs<'a> {
    leaf: &'a Block,
    shape: Shape,
    pub(super) len: usize,
    size: usize,
}

impl Pairs<'_> {
    /// Decodes the `nth` pair.
    #[inline]
    pub(super) fn get(&self, nth: usize) -> Result<Pair, Damage> {
        let bytes = &self.leaf.body()[nth * self.size..][..self.size];
        let [high, low] = words(bytes);
        let [last_word] = words(&bytes[self.size - 8..]);
        let tail = last_word >> (8 * (size_of::<Pair>() - self.size));
        let position = self.shape.earliest + (tail >> self.shape.flag_bits());
        if position > self.shape.latest {
            return Err(garbled(self.leaf));
        }
        Ok(Pair::new(
            Key::from_parts(high, low, tail as u8 & 3),
            Position(position),
        )
        .kept_if(self.shape.has_kept && tail & 4 != 0))
    }
}

/// The part of a run that is kept in memory.
pub(super) struct Summary {
    pub(super) shape: Shape,
    /// The fence pointers: the high word of the first key in each leaf of pairs.
    pub(super) fences: Vec<u64>,
    pub(super) filter: Filter,
}

impl Summary {
    /// Creates an empty summary, to be filled by [`Self::load_leaf`].
    pub(super) fn new(shape: Shape, name: TableName) -> Self {
        Self {
            shape,
            fences: Vec::new(),
            filter: Filter::new(shape.keys, planes(name)),
        }
    }

    /// A summary is a sequence of records: the fence pointers, then the filter's shard headers, and
    /// then the filter's tiles. Returns the record index at which each of those three sections
    /// ends.
    fn ends(&self) -> [usize; 3] {
        let (fences, (shards, tiles)) = (self.shape.pair_leaves().div_ceil(4), self.filter.size());
        [fences, fences + shards, fences + shards + tiles]
    }

    /// Returns the range of the table's leaves that hold the summary.
    pub(super) fn leaves(&self) -> Range<usize> {
        let first = self.shape.pair_leaves();
        first..first + self.ends()[2].div_ceil(LEAF_RECORDS).max(1)
    }

    fn records_in(&self, leaf: usize) -> Range<usize> {
        let first = (leaf - self.shape.pair_leaves()) * LEAF_RECORDS;
        first..self.ends()[2].min(first + LEAF_RECORDS)
    }

    /// Encodes one leaf of the summary.
    pub(super) fn encode(&self, leaf: usize) -> Vec<u8> {
        let [fences, shards, _] = self.ends();
        let record = |nth: usize| -> Record {
            if nth < fences {
                std::array::from_fn(|word| self.fences.get(nth * 4 + word).copied().unwrap_or(0))
            } else if nth < shards {
                let Shard { first, seed } = self.filter.shards[nth - fences];
                [first.high, first.low, u64::from(first.kind()), seed]
            } else {
                self.filter.tiles[nth - shards].0
            }
        };
        let shape = [
            self.shape.keys as u64 | if self.shape.has_kept { HAS_KEPT } else { 0 },
            self.shape.earliest,
            self.shape.latest,
        ];
        let mut body = Vec::with_capacity(BODY_SIZE);
        body.extend_from_slice(shape.map(u64::to_le_bytes).as_flattened());
        for nth in self.records_in(leaf) {
            body.extend_from_slice(record(nth).map(u64::to_le_bytes).as_flattened());
        }
        body
    }

    /// Loads the summary's next leaf. On an error, nothing changes.
    pub(super) fn load_leaf(&mut self, leaf: &Block) -> Result<(), Damage> {
        let records = self.records_in(leaf.address().index() as usize);
        if Shape::read(leaf)? != self.shape
            || leaf.body().len() != SHAPE_BYTES + records.len() * RECORD_BYTES
        {
            return Err(garbled(leaf));
        }
        let [fences, shards, _] = self.ends();
        for (nth, bytes) in records.zip(leaf.body()[SHAPE_BYTES..].chunks(RECORD_BYTES)) {
            let record: Record = words(bytes);
            if nth < fences {
                self.fences
                    .extend(record.iter().take(self.shape.pair_leaves() - nth * 4));
            } else if nth < shards {
                let [high, low, kind, seed] = record;
                self.filter.shards.push(Shard {
                    first: Key::from_parts(high, low, kind as u8),
                    seed,
                });
            } else {
                self.filter.tiles.push(Tile(record));
            }
        }
        Ok(())
    }
}

/// Decodes the first `N` little-endian words. `bytes` must be long enough.
#[inline]
fn words<const N: usize>(bytes: &[u8]) -> [u64; N] {
    let chunks = &bytes.as_chunks().0[..N];
    std::array::from_fn(|nth| u64::from_le_bytes(chunks[nth]))
}
