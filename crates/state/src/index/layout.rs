//! The on-disk layout of a run's first leaves, which hold its sorted key-position pairs. The
//! [summary](super::summary_layout) follows them.

use mendlog_base::Position;
use mendlog_store::{BODY_SIZE, Block, Damage, Flaw};

use super::key::{Key, Pair};

const KEY_BYTES: usize = 16;
/// How many words a [`Shape`] is stored in.
pub(super) const SHAPE_WORDS: usize = 3;
/// Added to a run's count of keys, to say that some pair [is kept](Pair::is_kept). No key is kept
/// below level 4, so earlier runs never have it.
const HAS_KEPT: u64 = 1 << 63;
/// Added to a run's count of keys, to say that the run has the layout of level 4.
const IS_LEVEL_4: u64 = 1 << 62;

/// The combinations of flags that a pair can have at level 4: its kind, plus 4 if it is kept, or 8 if
/// it is timely. A pair stores an index into this list, which saves a byte in the run of an epoch.
/// Below level 4 there are only the first four.
const FLAGS: [u8; 9] = [0, 1, 2, 3, 4, 7, 8, 10, 11];
/// The inverse of [`FLAGS`].
const FLAGS_INDEX: [u8; 16] = [0, 1, 2, 3, 4, 0, 0, 5, 6, 0, 7, 8, 0, 0, 0, 0];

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
    /// Whether the run has the layout of level 4. Joining shapes does not set it.
    pub(super) is_level_4: bool,
}

impl Shape {
    /// Returns the shape of a run with only this pair.
    pub(super) fn of(pair: &Pair) -> Self {
        Self {
            keys: 1,
            earliest: pair.position().0,
            latest: pair.position().0,
            has_kept: pair.is_kept(),
            is_level_4: false,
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
                is_level_4: self.is_level_4,
            },
        }
    }

    /// Reads the shape from any leaf of the summary.
    pub(super) fn read(leaf: &Block) -> Result<Self, Damage> {
        let [keys, earliest, latest] =
            words(leaf.body().get(..8 * SHAPE_WORDS).ok_or(garbled(leaf))?);
        let has_kept = keys & HAS_KEPT != 0;
        let is_level_4 = keys & IS_LEVEL_4 != 0;
        let keys = keys & !(HAS_KEPT | IS_LEVEL_4);
        let sane = keys < 1 << 40 && earliest <= latest && latest <= Pair::LAST_POSITION;
        sane.then_some(Self {
            keys: keys as usize,
            earliest,
            latest,
            has_kept,
            is_level_4,
        })
        .ok_or(garbled(leaf))
    }

    /// The inverse of [`Self::read`].
    pub(super) fn to_words(self) -> [u64; SHAPE_WORDS] {
        let flags = u64::from(self.has_kept) * HAS_KEPT + u64::from(self.is_level_4) * IS_LEVEL_4;
        [self.keys as u64 | flags, self.earliest, self.latest]
    }

    /// Returns the encoded size of a pair, in bytes: the key's 128 bits, and the fewest bytes that
    /// hold its flags and its position relative to `earliest`.
    fn pair_bytes(self) -> usize {
        let highest = (self.latest - self.earliest + 1) * self.flag_count() - 1;
        KEY_BYTES + (highest.ilog2() / 8 + 1) as usize
    }

    /// How many of [`FLAGS`] the run can have.
    #[inline]
    fn flag_count(self) -> u64 {
        if self.is_level_4 {
            FLAGS.len() as u64
        } else {
            4
        }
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
            let flags =
                u8::from(pair.is_timely()) << 3 | u8::from(pair.is_kept()) << 2 | key.kind();
            let tail = (pair.position().0 - self.earliest) * self.flag_count()
                + u64::from(FLAGS_INDEX[usize::from(flags)]);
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
        let (pair, is_sane) = self.decode(&self.leaf.body()[nth * self.size..][..self.size]);
        is_sane.then_some(pair).ok_or_else(|| garbled(self.leaf))
    }

    /// Appends all the pairs to `pairs`. Returns false if any is malformed.
    pub(super) fn append_to(&self, pairs: &mut Vec<Pair>) -> bool {
        let mut are_sane = true;
        pairs.extend(self.leaf.body().chunks_exact(self.size).map(|bytes| {
            let (pair, is_sane) = self.decode(bytes);
            are_sane &= is_sane;
            pair
        }));
        are_sane
    }

    /// Decodes a pair, and says whether a replica could have written it.
    #[inline(always)]
    fn decode(&self, bytes: &[u8]) -> (Pair, bool) {
        let [high, low] = words(bytes);
        let [last_word] = words(&bytes[self.size - 8..]);
        let tail = last_word >> (8 * (size_of::<Pair>() - self.size));
        // Each branch divides by a constant, which needs no division instruction.
        let offset = match self.shape.is_level_4 {
            true => tail / FLAGS.len() as u64,
            false => tail / 4,
        };
        let flags = FLAGS[(tail - offset * self.shape.flag_count()) as usize];
        let position = self.shape.earliest + offset;
        let pair = Pair::new(Key::from_parts(high, low, flags & 3), Position(position));
        let marked = pair.kept_if(flags & 4 != 0).timely_if(flags & 8 != 0);
        (marked, position <= self.shape.latest)
    }
}

/// Decodes the first `N` little-endian words. `bytes` must be long enough.
#[inline]
pub(super) fn words<const N: usize>(bytes: &[u8]) -> [u64; N] {
    let chunks = &bytes.as_chunks().0[..N];
    std::array::from_fn(|nth| u64::from_le_bytes(chunks[nth]))
}
