//! A run's filter. Like a Bloom filter, it says that a key is certainly absent, or possibly
//! present.
//!
//! The run's sorted keys are divided into shards of equal size, each with its own small [`ribbon`]
//! filter. So the filter can be built while the keys stream past, and clustered keys cannot
//! overload any one ribbon. Each shard's hash seed is derived from the shard's keys, so the seed is
//! the same on every replica and yet an attacker cannot know it in advance.

use mendlog_base::memory::{prefer_huge_pages, prefetch};

use super::key::{Key, scale};
use super::ribbon::{self, Row, Tile, tiles_for};

const SHARD_KEYS: usize = 32_768;
/// How many keys have their tiles of the filter prefetched into the processor's cache before the
/// first of those keys is tested.
const PROBES_IN_FLIGHT: usize = 256;

/// The first key and the hash seed of one shard.
#[derive(Clone, Copy)]
pub(super) struct Shard {
    pub(super) first: Key,
    pub(super) seed: u64,
}

/// The filter of a whole run.
pub(super) struct Filter {
    keys: usize,
    planes: usize,
    pub(super) shards: Vec<Shard>,
    /// The filter's bits, ordered by shard, and within a shard by plane. See [`ribbon`] for tiles
    /// and planes.
    pub(super) tiles: Vec<Tile>,
}

/// Where in a filter one key is to be tested.
#[derive(Clone, Copy)]
struct Probe {
    /// The key's index in the caller's slice.
    nth: usize,
    row: Row,
    /// The index in [`Filter::tiles`] of the first of the two tiles to test. Adding `stride` gives
    /// the same tile in the next plane.
    tile: usize,
    stride: usize,
}

impl Filter {
    /// Creates an empty filter that will hold `keys` keys.
    pub(super) fn new(keys: usize, planes: usize) -> Self {
        Self {
            keys,
            planes,
            shards: Vec::new(),
            tiles: Vec::new(),
        }
    }

    /// How many keys the complete filter has.
    pub(super) fn keys(&self) -> usize {
        self.keys
    }

    /// Returns how many shards and tiles the complete filter has.
    pub(super) fn size(&self) -> (usize, usize) {
        let full = self.keys / SHARD_KEYS;
        let rest = self.keys % SHARD_KEYS;
        let last = if rest == 0 {
            0
        } else {
            tiles_for(rest, self.planes)
        };
        (
            self.keys.div_ceil(SHARD_KEYS),
            (full * tiles_for(SHARD_KEYS, self.planes) + last) * self.planes,
        )
    }

    /// Allocates all the filter's memory at once, to avoid copying it as it grows. A failure to
    /// allocate is ignored, because the size may come from a malformed run on disk. Loading such a
    /// run then reports damage instead of aborting the process.
    pub(super) fn reserve(&mut self) {
        let (shards, tiles) = self.size();
        if self
            .tiles
            .try_reserve_exact(tiles)
            .and_then(|()| self.shards.try_reserve_exact(shards))
            .is_ok()
        {
            prefer_huge_pages(self.tiles.spare_capacity_mut());
        }
    }

    /// Calls `perhaps` with the index of each key that may be in the run.
    pub(super) fn probe_all(&self, keys: &[Key], mut perhaps: impl FnMut(usize)) {
        if self.keys == 0 {
            return;
        }
        let strides = [SHARD_KEYS, self.keys % SHARD_KEYS].map(|keys| tiles_for(keys, self.planes));
        let mut probes = Vec::with_capacity(keys.len().min(PROBES_IN_FLIGHT));
        for (keys, first) in keys
            .chunks(PROBES_IN_FLIGHT)
            .zip((0..).step_by(PROBES_IN_FLIGHT))
        {
            probes.extend(
                keys.iter()
                    .zip(first..)
                    .map(|(&key, nth)| self.probe(key, nth, strides)),
            );
            for _ in 1..self.planes {
                self.keep_even(&mut probes);
                for probe in &mut probes {
                    probe.tile += probe.stride;
                    self.prefetch(probe.tile);
                }
            }
            self.keep_even(&mut probes);
            probes.drain(..).for_each(|probe| perhaps(probe.nth));
        }
    }

    /// Works out where in the filter `key` is to be tested. `full` is the number of tiles in one
    /// plane of a full shard, and `rest` is the number in the last, partly filled shard.
    #[inline]
    fn probe(&self, key: Key, nth: usize, [full, rest]: [usize; 2]) -> Probe {
        let shard = self.shard_for(key);
        let stride = if shard < self.keys / SHARD_KEYS {
            full
        } else {
            rest
        };
        let row = Row::new(key.hash(self.shards[shard].seed), stride);
        let tile = shard * full * self.planes + row.tile();
        self.prefetch(tile);
        Probe {
            nth,
            row,
            tile,
            stride,
        }
    }

    #[inline]
    fn prefetch(&self, tile: usize) {
        self.tiles[tile..tile + 2].iter().for_each(prefetch);
    }

    /// Keeps only the probes whose keys pass one plane of the ribbon filter, and so may still be
    /// present. This does the job of `Vec::retain`, without that method's unpredictable branch.
    #[inline]
    fn keep_even(&self, probes: &mut Vec<Probe>) {
        let mut kept = 0;
        for nth in 0..probes.len() {
            let probe = probes[nth];
            probes[kept] = probe;
            kept += usize::from(
                probe
                    .row
                    .is_even(&self.tiles[probe.tile], &self.tiles[probe.tile + 1]),
            );
        }
        probes.truncate(kept);
    }

    /// Finds the shard that would hold `key`. Keys are usually spread so evenly that interpolation
    /// finds it without a search.
    #[inline]
    fn shard_for(&self, key: Key) -> usize {
        let guess = scale(key.high, self.keys as u64) as usize / SHARD_KEYS;
        let start = |shard: usize| {
            self.shards
                .get(shard)
                .map_or(u64::MAX, |shard| shard.first.high)
        };
        let near = (guess + usize::from(start(guess + 1) < key.high))
            .saturating_sub(usize::from(key.high < start(guess)));
        if start(near) < key.high && key.high < start(near + 1) {
            return near;
        }
        self.shards
            .partition_point(|shard| shard.first <= key)
            .saturating_sub(1)
    }
}

/// Builds a filter from keys in ascending order.
pub(super) struct FilterBuilder {
    filter: Filter,
    shard: Vec<Key>,
}

impl FilterBuilder {
    /// Starts a filter, with room for `expected` keys. It grows if there are more.
    pub(super) fn new(expected: usize, planes: usize) -> Self {
        let mut filter = Filter::new(expected, planes);
        filter.reserve();
        filter.keys = 0;
        Self {
            filter,
            shard: Vec::with_capacity(expected.min(SHARD_KEYS)),
        }
    }

    /// Adds the next key.
    #[inline]
    pub(super) fn push(&mut self, key: Key) {
        self.shard.push(key);
        if self.shard.len() == SHARD_KEYS {
            self.close_shard();
        }
    }

    /// Returns the finished filter.
    pub(super) fn finish(mut self) -> Filter {
        self.close_shard();
        // A run of kept IDs may have far fewer keys than its inputs, for which room was reserved.
        self.filter.tiles.shrink_to_fit();
        self.filter.shards.shrink_to_fit();
        self.filter
    }

    /// Builds the ribbon filter for the buffered keys, and appends it as the next shard.
    fn close_shard(&mut self) {
        let Some(&first) = self.shard.first() else {
            return;
        };
        let Filter {
            keys,
            planes,
            shards,
            tiles,
        } = &mut self.filter;
        let seed = self
            .shard
            .iter()
            .fold(0, |sum: u64, key| sum.wrapping_add(key.hash(first.low)));
        let start = tiles.len();
        tiles.resize(
            start + tiles_for(self.shard.len(), *planes) * *planes,
            Tile::default(),
        );
        ribbon::solve(
            self.shard.iter().map(|key| key.hash(seed)),
            *planes,
            &mut tiles[start..],
        );
        shards.push(Shard { first, seed });
        *keys += self.shard.len();
        self.shard.clear();
    }
}
