//! The on-disk layout of a run's first leaves, which hold its sorted key-position pairs, or its
//! [hints](super::hint). The [summary](super::summary_layout) follows them.

use std::ops::RangeInclusive;

use mendlog_base::Position;
use mendlog_store::{BODY_SIZE, Block, Damage, Flaw};

use super::hint::{HintFormat, hint_at};
use super::key::{Key, Pair};
use super::packed::{self, PackedLeaf};

/// How many words a [`Shape`] is stored in.
pub(super) const SHAPE_WORDS: usize = 3;
/// Added to a run's count of keys, to say that some pair [is kept](Pair::is_kept). No key is kept
/// below level 4, so earlier runs never have it.
const HAS_KEPT: u64 = 1 << 63;
/// Added to a run's count of keys, to say that the run has the layout of level 4.
const IS_LEVEL_4: u64 = 1 << 62;
/// A run's [`Form`] is added to its count of keys in the two bits from this one on.
const FORM_SHIFT: u32 = 60;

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

/// What a run's first leaves hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Form {
    /// Pairs of a fixed size, as in every run from below level 6, and every run of kept IDs.
    #[default]
    Plain = 0,
    /// One segment's pairs, [packed](super::packed).
    KeyTable = 1,
    /// Packed hints.
    Hints = 2,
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
    pub(super) form: Form,
    /// Unless the form is plain, how many leaves hold pairs or hints, and their [`packed::low_bytes`].
    pub(super) packed_leaves: usize,
    pub(super) low_bytes: u8,
}

/// Gathers the [`Shape`] of some pairs, in few enough words to stay in registers.
pub(super) struct Bounds {
    keys: usize,
    earliest: u64,
    latest: u64,
    has_kept: bool,
}

impl Bounds {
    /// The bounds of no pairs.
    pub(super) const NONE: Self = Self {
        keys: 0,
        earliest: u64::MAX,
        latest: 0,
        has_kept: false,
    };

    /// Counts one more pair.
    #[inline]
    pub(super) fn add(&mut self, pair: &Pair) {
        self.keys += 1;
        self.earliest = self.earliest.min(pair.position().0);
        self.latest = self.latest.max(pair.position().0);
        self.has_kept |= pair.is_kept();
    }
}

impl From<Bounds> for Shape {
    fn from(bounds: Bounds) -> Self {
        Self {
            keys: bounds.keys,
            earliest: bounds.earliest.min(bounds.latest),
            latest: bounds.latest,
            has_kept: bounds.has_kept,
            ..Self::default()
        }
    }
}

impl Shape {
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
                ..self
            },
        }
    }

    /// Returns the shape with another form, for a table of about as many keys whose first words have
    /// `bits` bits.
    pub(super) fn in_form(self, form: Form, bits: u32) -> Self {
        let low_bytes = match form {
            Form::Plain => 0,
            _ => packed::low_bytes(bits, self.keys),
        };
        Self {
            form,
            packed_leaves: 0,
            low_bytes,
            ..self
        }
    }

    /// The inverse of [`Self::to_words`] and [`Self::packing_word`]. A plain run has no `packing`.
    pub(super) fn from_words(words: [u64; SHAPE_WORDS], packing: u64) -> Option<Self> {
        let [keys, earliest, latest] = words;
        let forms = [Form::Plain, Form::KeyTable, Form::Hints];
        let form = *forms.get((keys >> FORM_SHIFT & 3) as usize)?;
        let packing = if form == Form::Plain { 0 } else { packing };
        let shape = Self {
            keys: (keys & ((1 << FORM_SHIFT) - 1)) as usize,
            earliest,
            latest,
            has_kept: keys & HAS_KEPT != 0,
            is_level_4: keys & IS_LEVEL_4 != 0,
            form,
            packed_leaves: (packing >> 8) as usize,
            low_bytes: packing as u8,
        };
        let is_packed_sanely = shape.is_level_4
            && (1..=8).contains(&shape.low_bytes)
            && shape.packed_leaves <= shape.keys
            && shape.keys / BODY_SIZE <= shape.packed_leaves;
        let is_sane = shape.keys < 1 << 40 && earliest <= latest && latest <= Pair::LAST_POSITION;
        (is_sane && (form == Form::Plain || is_packed_sanely)).then_some(shape)
    }

    /// The words that every run's header begins with.
    pub(super) fn to_words(self) -> [u64; SHAPE_WORDS] {
        let flags = u64::from(self.has_kept) * HAS_KEPT + u64::from(self.is_level_4) * IS_LEVEL_4;
        let flags = flags | (self.form as u64) << FORM_SHIFT;
        [self.keys as u64 | flags, self.earliest, self.latest]
    }

    /// The word that a run also has unless it is plain.
    pub(super) fn packing_word(self) -> u64 {
        (self.packed_leaves as u64) << 8 | u64::from(self.low_bytes)
    }

    /// The fewest bytes that hold a pair's flags, and its position relative to `earliest`.
    fn value_bytes(self) -> usize {
        let highest = (self.latest - self.earliest + 1) * self.flag_count() - 1;
        (highest.ilog2() / 8 + 1) as usize
    }

    /// How many bytes of a key's high word are stored with each pair.
    #[inline]
    fn high_bytes(self) -> usize {
        match self.form {
            Form::Plain => 8,
            _ => self.low_bytes.into(),
        }
    }

    /// How many bytes are stored for each pair or hint, apart from a packed leaf's bitmap.
    pub(super) fn item_bytes(self) -> usize {
        match self.form {
            Form::Hints => self.low_bytes.into(),
            _ => self.high_bytes() + 8 + self.value_bytes(),
        }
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

    /// About how many pairs or hints fit in a leaf. For a plain run it is exact.
    pub(super) fn leaf_pairs(self) -> usize {
        BODY_SIZE / self.item_bytes()
    }

    /// How many leaves hold pairs or hints.
    pub(super) fn pair_leaves(self) -> usize {
        match self.form {
            Form::Plain => self.keys.div_ceil(self.leaf_pairs()),
            _ => self.packed_leaves,
        }
    }

    /// Encodes the leaf that sorted `pairs` begin with. Returns how many it has, and its body, unless
    /// it would have them all and more may follow.
    pub(super) fn next_leaf(self, pairs: &[Pair], are_last: bool) -> Option<(usize, Vec<u8>)> {
        let size = self.item_bytes();
        let top = |pair: &Pair| packed::top_of(pair.key().high, self.low_bytes);
        let count = match self.form {
            Form::Plain => pairs.len().min(self.leaf_pairs()),
            _ => packed::fitting(pairs, size, top),
        };
        if count == 0 || count == pairs.len() && !are_last {
            return None;
        }
        // Write each field as a whole word, which is faster than a copy of variable length. The next
        // field overwrites the excess bytes.
        let high_bytes = self.high_bytes();
        let flag_count = self.flag_count();
        let put = |pair: &Pair, bytes: &mut [u8]| {
            let key = pair.key();
            let flags =
                u8::from(pair.is_timely()) << 3 | u8::from(pair.is_kept()) << 2 | key.kind();
            let value = (pair.position().0 - self.earliest) * flag_count
                + u64::from(FLAGS_INDEX[usize::from(flags)]);
            bytes[..8].copy_from_slice(&key.high.to_le_bytes());
            let rest = [key.low, value].map(u64::to_le_bytes);
            bytes[high_bytes..][..16].copy_from_slice(rest.as_flattened());
        };
        if self.form != Form::Plain {
            return Some((count, packed::encode(&pairs[..count], size, top, put)));
        }
        let mut body = vec![0; count * size + 8];
        for (nth, pair) in pairs[..count].iter().enumerate() {
            put(pair, &mut body[nth * size..]);
        }
        body.truncate(count * size);
        Some((count, body))
    }

    /// Makes a pair from its stored fields, and says whether a replica could have written it.
    #[inline(always)]
    fn pair(self, high: u64, low: u64, value: u64) -> (Pair, bool) {
        // Each branch divides by a constant, which needs no division instruction.
        let offset = match self.is_level_4 {
            true => value / FLAGS.len() as u64,
            false => value / 4,
        };
        let flags = FLAGS[(value - offset * self.flag_count()) as usize];
        let position = self.earliest + offset;
        let pair = Pair::new(Key::from_parts(high, low, flags & 3), Position(position));
        let marked = pair.kept_if(flags & 4 != 0).timely_if(flags & 8 != 0);
        (marked, position <= self.latest)
    }
}

/// A view of the pairs in one leaf, or of its hints [as pairs](HintFormat::as_pair). There is at least
/// one.
pub(super) struct Pairs<'a> {
    leaf: &'a Block,
    shape: Shape,
    hints: Option<HintFormat>,
    /// `None` in a plain run.
    packed: Option<PackedLeaf<'a>>,
    len: usize,
    size: usize,
}

impl<'a> Pairs<'a> {
    /// Checks a leaf's length. `hints` must be given if the run has those.
    pub(super) fn new(
        leaf: &'a Block,
        shape: Shape,
        hints: Option<HintFormat>,
    ) -> Result<Self, Damage> {
        let size = shape.item_bytes();
        let mut packed = None;
        let len = if shape.form == Form::Plain {
            let before = leaf.address().index() as usize * shape.leaf_pairs();
            let len = shape.keys.saturating_sub(before).min(shape.leaf_pairs());
            (len > 0 && leaf.body().len() == len * size).then_some(len)
        } else {
            packed = PackedLeaf::new(leaf.body(), size);
            packed.map(|it| it.len())
        };
        Ok(Self {
            leaf,
            shape,
            hints,
            packed,
            len: len.ok_or_else(|| garbled(leaf))?,
            size,
        })
    }

    /// Decodes the `nth` pair, and says whether a replica could have written it. Only a packed leaf
    /// needs its `top`.
    #[inline(always)]
    fn decode(&self, nth: usize, top: u64) -> (Pair, bool) {
        let shape = self.shape;
        let Some(leaf) = &self.packed else {
            let bytes = &self.leaf.body()[nth * self.size..][..self.size];
            let [high, low] = words(bytes);
            let [last_word] = words(&bytes[self.size - 8..]);
            let value = last_word >> (8 * (size_of::<Pair>() - self.size));
            return shape.pair(high, low, value);
        };
        let high = hint_at(leaf, (nth, top), shape.low_bytes);
        if let Some(format) = self.hints {
            return (format.as_pair(high), true);
        }
        let after_key = usize::from(shape.low_bytes) + 8;
        let value = leaf.field(nth, after_key, self.size - after_key);
        shape.pair(high, leaf.field(nth, after_key - 8, 8), value)
    }

    #[inline]
    fn get(&self, nth: usize, top: u64) -> Result<Pair, Damage> {
        let (pair, is_sane) = self.decode(nth, top);
        is_sane.then_some(pair).ok_or_else(|| garbled(self.leaf))
    }

    /// The first key and the last.
    pub(super) fn ends(&self) -> Result<[Key; 2], Damage> {
        let tops = self.packed.map(|it| [it.first_top(), it.last_top()]);
        let [first, last] = tops.unwrap_or_default();
        Ok([self.get(0, first)?, self.get(self.len - 1, last)?].map(|it| it.key()))
    }

    /// Calls `visit` with each pair whose key is `wanted`. Returns whether the leaf also has a higher
    /// one, so that no later leaf has any.
    pub(super) fn visit(
        &self,
        wanted: &RangeInclusive<Key>,
        mut visit: impl FnMut(Pair),
    ) -> Result<bool, Damage> {
        let mut scan = |places: &mut dyn Iterator<Item = (usize, u64)>| {
            for (nth, top) in places {
                let pair = self.get(nth, top)?;
                if pair.key() > *wanted.end() {
                    return Ok(true);
                }
                if pair.key() >= *wanted.start() {
                    visit(pair);
                }
            }
            Ok(false)
        };
        let high = wanted.start().high;
        if let Some(leaf) = &self.packed {
            let number = self.hints.map_or(high, |it| it.first_with(high));
            let top = packed::top_of(number, self.shape.low_bytes);
            return scan(&mut leaf.tops_from(top).skip_while(|it| it.1 < top));
        }
        let mut below = 0..self.len;
        while !below.is_empty() {
            let middle = below.start.midpoint(below.end);
            if self.decode(middle, 0).0.key() < *wanted.start() {
                below.start = middle + 1;
            } else {
                below.end = middle;
            }
        }
        scan(&mut (below.start..self.len).map(|nth| (nth, 0)))
    }

    /// Appends all the pairs to `pairs`. They must be in order, and after the last that is there.
    pub(super) fn append_to(&self, pairs: &mut Vec<Pair>) -> Result<(), Damage> {
        let before = pairs.len();
        let mut are_sane = true;
        let mut decode = |(nth, top)| {
            let (pair, is_sane) = self.decode(nth, top);
            are_sane &= is_sane;
            pair
        };
        pairs.reserve(self.len);
        match &self.packed {
            Some(leaf) => pairs.extend(leaf.tops_from(0).map(decode)),
            None => pairs.extend((0..self.len).map(|nth| decode((nth, 0)))),
        }
        let is_before = |a: &Pair, b: &Pair| a.key().high < b.key().high || a.key() < b.key();
        if are_sane && pairs[before.saturating_sub(1)..].is_sorted_by(is_before) {
            return Ok(());
        }
        pairs.truncate(before);
        Err(garbled(self.leaf))
    }
}

/// Decodes the first `N` little-endian words. `bytes` must be long enough.
#[inline]
pub(super) fn words<const N: usize>(bytes: &[u8]) -> [u64; N] {
    let chunks = &bytes.as_chunks().0[..N];
    std::array::from_fn(|nth| u64::from_le_bytes(chunks[nth]))
}
