//! Hints, which a merged run has in place of pairs from level 6.
//!
//! A hint is a few bits of a key, and the segment whose [key table](super::key_tables) has the key. It
//! takes a quarter of a pair's bytes, and only hints are merged. Different keys can have the same hint,
//! so a hint decides nothing: it costs a read of the key table, which has the whole key.

use std::ops::{Range, RangeInclusive};

use mendlog_base::Position;
use mendlog_store::{Geometry, TableName};

use super::directory::Grid;
use super::key::{Key, Pair};
use super::packed::{self, PackedLeaf};

/// How many bits of a key's low word a hint has. They tell apart the banks that use one ID, and most
/// keys that a directory confuses.
const TAG_BITS: u32 = 7;
const CLASS_BITS: u32 = 2;

/// Which part of a [summary](super::summary) has a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    InDirectory = 0,
    Timely = 1,
    ForQueries = 2,
}

impl Class {
    /// The class of a pair in a run of level 4 or later.
    #[inline]
    pub fn of(pair: &Pair) -> Self {
        match (pair.is_timely(), pair.key().is_for_queries()) {
            (true, _) => Self::Timely,
            (false, true) => Self::ForQueries,
            (false, false) => Self::InDirectory,
        }
    }
}

/// How one run's hints are packed in numbers. From the top, a hint has its *prefix*, which is the first
/// bits of the key's high word, and its *tag*, its [`Class`] and its segment within the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct HintFormat {
    prefix_bits: u32,
    tag_bits: u32,
    segment_bits: u32,
}

/// How many bits it takes to number this many segments.
fn bits_for(segments: u32) -> u32 {
    u32::BITS - segments.saturating_sub(1).leading_zeros()
}

impl HintFormat {
    /// The format of the hints of a run.
    pub fn of(name: TableName, geometry: Geometry) -> Self {
        let epoch = geometry.epoch_segments();
        let segment_bits = bits_for(name.end.saturating_sub(name.first).min(epoch));
        if let Some(prefix_bits) = geometry.colliding_hint_bits() {
            return Self {
                prefix_bits,
                tag_bits: 1,
                segment_bits,
            };
        }
        // The last merge must be able to give its directory whole fingerprints.
        let wanted = Grid::of_tier(geometry.epoch_tiers, geometry).fingerprint_bits();
        Self {
            prefix_bits: wanted.min(u64::BITS - TAG_BITS - CLASS_BITS - bits_for(epoch)),
            tag_bits: TAG_BITS,
            segment_bits,
        }
    }

    /// How many bits a hint has.
    pub fn bits(self) -> u32 {
        self.prefix_bits + self.bits_after_prefix()
    }

    #[inline]
    fn bits_after_prefix(self) -> u32 {
        self.tag_bits + CLASS_BITS + self.segment_bits
    }

    /// The bits of a key's high word that a hint has.
    #[inline]
    pub fn prefix_mask(self) -> u64 {
        u64::MAX << (u64::BITS - self.prefix_bits)
    }

    #[inline]
    fn tag_mask(self) -> u64 {
        (1 << self.tag_bits) - 1
    }

    /// The hint of a pair in the run's first segment.
    #[inline]
    pub fn hint_of(self, pair: &Pair) -> u64 {
        let key = pair.key();
        let prefix = key.high >> (u64::BITS - self.prefix_bits);
        let tagged = prefix << self.tag_bits | key.low & self.tag_mask();
        (tagged << CLASS_BITS | Class::of(pair) as u64) << self.segment_bits
    }

    /// Converts a hint of a run of format `from`, which begins `offset` segments into this run.
    #[inline]
    pub fn convert(self, hint: u64, from: Self, offset: u64) -> u64 {
        hint >> from.segment_bits << self.segment_bits | (from.segment(hint) + offset)
    }

    /// A hint's prefix, as the high word of a key.
    #[inline]
    pub fn high(self, hint: u64) -> u64 {
        hint >> self.bits_after_prefix() << (u64::BITS - self.prefix_bits)
    }

    /// The lowest hint with the prefix of this high word.
    pub fn first_with(self, high: u64) -> u64 {
        high >> (u64::BITS - self.prefix_bits) << self.bits_after_prefix()
    }

    /// A hint's class.
    #[inline]
    pub fn class(self, hint: u64) -> Class {
        match hint >> self.segment_bits & 3 {
            0 => Class::InDirectory,
            1 => Class::Timely,
            _ => Class::ForQueries,
        }
    }

    /// How many of the run's segments come before the hint's.
    #[inline]
    pub fn segment(self, hint: u64) -> u64 {
        hint & ((1 << self.segment_bits) - 1)
    }

    /// Shows a hint as a pair, so that one search serves both. Its key has the prefix and the tag, and
    /// its position is its [segment](Self::segment).
    #[inline]
    pub fn as_pair(self, hint: u64) -> Pair {
        let tag = hint >> (CLASS_BITS + self.segment_bits) & self.tag_mask();
        let key = Key::from_parts(self.high(hint), tag, 0);
        Pair::new(key, Position(self.segment(hint)))
    }

    /// The range of [such pairs](Self::as_pair) for a range of keys with one high word.
    pub fn shorten(self, keys: &RangeInclusive<Key>) -> RangeInclusive<Key> {
        let high = keys.start().high & self.prefix_mask();
        let tag = keys.start().low & self.tag_mask();
        let [first, last] = match keys.start() == keys.end() {
            true => [tag, tag],
            false => [0, self.tag_mask()],
        };
        Key::from_parts(high, first, 0)..=Key::from_parts(high, last, 0)
    }
}

/// The key with which a run of hints fills and probes its filters, for a key with this prefix.
#[inline]
pub(super) fn filter_key(prefix: u64) -> Key {
    Key::from_parts(prefix, 0, 0)
}

/// Encodes the leaf that sorted `hints` begin with. Returns how many it has, and its body, unless it
/// would have them all and more may follow.
pub(super) fn next_leaf(hints: &[u64], low_bytes: u8, are_last: bool) -> Option<(usize, Vec<u8>)> {
    let top = |hint: &u64| packed::top_of(*hint, low_bytes);
    let put = |hint: &u64, tail: &mut [u8]| tail[..8].copy_from_slice(&hint.to_le_bytes());
    let count = packed::fitting(hints, low_bytes.into(), top);
    (count < hints.len() || are_last && count > 0).then(|| {
        let body = packed::encode(&hints[..count], low_bytes.into(), top, put);
        (count, body)
    })
}

/// The hint with this index and top in a leaf.
#[inline(always)]
pub(super) fn hint_at(leaf: &PackedLeaf, (nth, top): (usize, u64), low_bytes: u8) -> u64 {
    packed::join(top, leaf.field(nth, 0, low_bytes.into()), low_bytes)
}

/// The hints of one key table. They wait in memory for their first merge, which then reads nothing.
pub(super) struct FreshHints {
    /// See [`packed::low_bytes`].
    pub low_bytes: u8,
    leaves: Vec<Vec<u8>>,
    /// The hints that are in no leaf yet.
    pending: Vec<u64>,
    format: HintFormat,
}

impl FreshHints {
    /// Starts the hints of a key table with about `keys` keys.
    pub fn new(format: HintFormat, keys: usize) -> Self {
        Self {
            low_bytes: packed::low_bytes(format.bits(), keys),
            leaves: Vec::new(),
            pending: Vec::new(),
            format,
        }
    }

    /// Adds the hints of the table's next pairs.
    pub fn add(&mut self, pairs: &[Pair]) {
        const LEAVES_AT_ONCE: usize = 4;
        let format = self.format;
        let before = self.pending.len();
        self.pending
            .extend(pairs.iter().map(|pair| format.hint_of(pair)));
        let enough = LEAVES_AT_ONCE * mendlog_store::BODY_SIZE / usize::from(self.low_bytes);
        if before / enough < self.pending.len() / enough {
            // Pairs with one prefix are not in the order of their tags, so the last prefix must wait.
            let open = format.first_with(format.high(self.pending[self.pending.len() - 1]));
            self.pack(0..self.pending.partition_point(|&it| it < open), false);
        }
    }

    /// Packs the last hints.
    pub fn finish(mut self) -> Self {
        self.pack(0..self.pending.len(), true);
        self.pending = Vec::new();
        self
    }

    fn pack(&mut self, mut ready: Range<usize>, are_last: bool) {
        if !self.pending[ready.clone()].is_sorted_by(|a, b| a < b) {
            let mut hints = Vec::from_iter(self.pending.drain(ready));
            hints.sort();
            hints.dedup();
            ready = 0..hints.len();
            self.pending.splice(..0, hints);
        }
        while let Some((count, leaf)) =
            next_leaf(&self.pending[ready.clone()], self.low_bytes, are_last)
        {
            self.leaves.push(leaf);
            ready.start += count;
        }
        self.pending.drain(..ready.start);
    }

    /// The body of the `nth` leaf.
    pub fn leaf(&self, nth: usize) -> Option<&[u8]> {
        self.leaves.get(nth).map(Vec::as_slice)
    }

    /// The bytes of memory used.
    pub fn memory(&self) -> usize {
        self.leaves.iter().map(Vec::capacity).sum()
    }
}
