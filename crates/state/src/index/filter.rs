//! A run's filter, which says of a key "certainly not here" or "perhaps".
//!
//! The run's keys are cut, in order, into shards of equal count, each with a small [`ribbon`] of
//! its own. So it is built as the keys stream past, and keys that crowd together crowd no ribbon. A
//! shard's hash is seeded by the keys in it, which is the same on every replica and yet cannot be
//! known beforehand.

use mendlog_base::memory::{prefer_huge_pages, prefetch};

use super::key::{Key, scale};
use super::ribbon::{self, Row, Tile, tiles_for};

const SHARD_KEYS: usize = 32_768;
/// How many keys are prefetched before the first of them is tested.
const PROBES_IN_FLIGHT: usize = 256;

#[derive(Clone, Copy)]
pub(super) struct Shard {
    pub(super) first: Key,
    pub(super) seed: u64,
}

pub(super) struct Filter {
    keys: usize,
    planes: usize,
    pub(super) shards: Vec<Shard>,
    /// Shard by shard, and within a shard plane by plane.
    pub(super) tiles: Vec<Tile>,
}

/// Where in a filter one key is to be tested.
#[derive(Clone, Copy)]
struct Probe {
    /// Which key.
    nth: usize,
    row: Row,
    /// The first tile to read, and how far it is to the same one of the next plane.
    tile: usize,
    stride: usize,
}

impl Filter {
    /// An empty one, that is to have so many keys.
    pub(super) fn new(keys: usize, planes: usize) -> Self {
        Self {
            keys,
            planes,
            shards: Vec::new(),
            tiles: Vec::new(),
        }
    }

    /// How many shards and tiles it has when it is whole.
    pub(super) fn size(&self) -> (usize, usize) {
        let (full, rest) = (self.keys / SHARD_KEYS, self.keys % SHARD_KEYS);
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

    /// Takes all its memory at once, since growing would copy it. The size comes from a disk, so
    /// asking may fail.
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
    pub(super) fn sift(&self, keys: &[Key], mut perhaps: impl FnMut(usize)) {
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

    /// `full` and `rest` are the tiles in a plane of a full shard, and of one with the keys left
    /// over.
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

    /// `retain`, without the branch that the processor could not predict.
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

    /// Keys are usually spread so evenly that a guess is right.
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

/// Takes keys in order.
pub(super) struct FilterBuilder {
    filter: Filter,
    shard: Vec<Key>,
}

impl FilterBuilder {
    pub(super) fn new(most_keys: usize, planes: usize) -> Self {
        let mut filter = Filter::new(most_keys, planes);
        filter.reserve();
        filter.keys = 0;
        Self {
            filter,
            shard: Vec::with_capacity(most_keys.min(SHARD_KEYS)),
        }
    }

    #[inline]
    pub(super) fn push(&mut self, key: Key) {
        self.shard.push(key);
        if self.shard.len() == SHARD_KEYS {
            self.close_shard();
        }
    }

    pub(super) fn finish(mut self) -> Filter {
        self.close_shard();
        self.filter
    }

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
