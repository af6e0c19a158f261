//! Timely keys: those whose [stamps](Stamp) were recent when they were logged.
//!
//! A run records the range of their stamps in each series, and is skipped for a key outside it. New
//! keys are outside every old run's ranges, so the filter of an old run's timely keys stays on disk.
//! Any other key, such as an ID with a date from last week or the year 9000, is found as a random
//! one is. So it cannot widen a range.

use std::ops::RangeInclusive;

use mendlog_base::Timestamp;
use mendlog_store::Geometry;

use super::directory::Grid;
use super::key::{Key, Pair, mix, scale};
use super::stamp::Stamp;

/// A timely ID is dated at most this many milliseconds before its segment began.
const MAX_LAG_MS: u64 = 60_000;
/// It is dated at most this many after the segment ended.
const MAX_LEAD_MS: u64 = 10_000;

/// Decides which keys of one segment are timely.
pub(super) struct Timeliness {
    dates: RangeInclusive<u64>,
    /// How many entries a timely closing may be from its hold: about a tenth of an epoch.
    reach: u64,
}

impl Timeliness {
    /// For a segment that was logged during `times`.
    pub fn new(times: &RangeInclusive<Timestamp>, geometry: Geometry) -> Self {
        let end = times.end().0 / 1_000_000;
        // The first segment has no time at its start.
        let start = Some(times.start().0 / 1_000_000).filter(|&it| it > 0);
        let epoch = Grid::of_tier(geometry.epoch_tiers, geometry);
        Self {
            dates: start.unwrap_or(end).saturating_sub(MAX_LAG_MS)..=end + MAX_LEAD_MS,
            reach: (epoch.shards() * epoch.buckets() / 8) as u64,
        }
    }

    /// Whether a pair whose key has this stamp is timely. A kept pair never is.
    #[inline]
    pub fn admits(&self, pair: &Pair, stamp: Stamp) -> bool {
        if stamp == Stamp::NONE || pair.is_kept() {
            return false;
        }
        match stamp.date() {
            Some(date) => self.dates.contains(&date),
            None => pair.position().0.saturating_sub(stamp.moment()) <= self.reach,
        }
    }
}

/// The first and last stamp of a run's timely keys, in each series.
#[derive(Default)]
pub(super) struct Ranges {
    /// In order of series.
    pub by_series: Vec<[Stamp; 2]>,
    /// The first and last date of all senders.
    pub dates: Option<RangeInclusive<u64>>,
}

impl Ranges {
    /// Takes each series' first and last stamp, in order.
    pub fn new(by_series: Vec<[Stamp; 2]>) -> Self {
        let dates = by_series.iter().flatten().filter_map(|it| it.date());
        let dates = dates.clone().min().zip(dates.max());
        Self {
            dates: dates.map(|(first, last)| first..=last),
            by_series,
        }
    }

    /// The words that a summary stores.
    pub fn to_words(&self) -> Vec<u64> {
        self.by_series.iter().flatten().map(|it| it.0).collect()
    }

    /// Whether a timely key of the run may have this stamp.
    #[inline]
    pub fn contains(&self, stamp: Stamp) -> bool {
        if stamp.is_of_any_sender() {
            return self
                .dates
                .as_ref()
                .is_some_and(|it| it.contains(&stamp.moment()));
        }
        let before = self.by_series.partition_point(|&[_, last]| last < stamp);
        self.by_series
            .get(before)
            .is_some_and(|&[first, _]| first <= stamp)
    }
}

/// Gathers [`Ranges`] from stamps in any order.
#[derive(Default)]
pub(super) struct RangesBuilder(Vec<Option<[Stamp; 2]>>);

impl RangesBuilder {
    /// Widens the stamp's series to include it.
    #[inline]
    pub fn add(&mut self, stamp: Stamp) {
        if self.0.len() <= stamp.series() {
            self.0.resize(stamp.series() + 1, None);
        }
        let [first, last] = self.0[stamp.series()].get_or_insert([stamp; 2]);
        *first = stamp.min(*first);
        *last = stamp.max(*last);
    }

    /// Returns the ranges.
    pub fn finish(&self) -> Ranges {
        Ranges::new(self.0.iter().flatten().copied().collect())
    }
}

/// The Bloom filter of a run's timely keys. A key sets one bit in each word of one line, so a probe
/// reads one block if the filter is on disk. One absent key in a hundred passes.
pub(super) mod bloom {
    use super::{Key, mix, scale};

    /// How many words a line has.
    pub const LINE_WORDS: usize = 8;
    const LINE_KEYS: usize = 50;

    /// How many words the filter of this many keys has.
    #[inline]
    pub fn word_count(keys: usize) -> usize {
        keys.div_ceil(LINE_KEYS) * LINE_WORDS
    }

    /// The first word of a key's line, in a filter of `words` words.
    #[inline]
    pub fn line_of(key: Key, words: usize) -> usize {
        scale(key.high, (words / LINE_WORDS) as u64) as usize * LINE_WORDS
    }

    #[inline]
    fn bits(key: Key) -> [u64; LINE_WORDS] {
        let hash = mix(key.high);
        std::array::from_fn(|word| 1 << (hash >> (6 * word) & 63))
    }

    /// Adds a key to a whole filter.
    #[inline]
    pub fn add(filter: &mut [u64], key: Key) {
        let start = line_of(key, filter.len());
        for (word, bit) in filter[start..start + LINE_WORDS].iter_mut().zip(bits(key)) {
            *word |= bit;
        }
    }

    /// Whether the filter may have `key`. `line` begins with the key's line.
    #[inline]
    pub fn passes(line: &[u64], key: Key) -> bool {
        let words = line[..LINE_WORDS].iter().zip(bits(key));
        words.fold(0, |missing, (word, bit)| missing | bit & !word) == 0
    }
}
