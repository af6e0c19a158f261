//! Searching the sorted leaves of one table, whether they hold pairs or [hints](super::hint).

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use mendlog_store::{Address, Block, Damage, Geometry, Store, Table};

use super::Key;
use super::fences::Fences;
use super::hint::HintFormat;
use super::key::Pair;
use super::layout::{Form, Pairs, Shape};
use crate::work::malformed;

/// The most interpolation steps in a search without fences. If all of these miss, the keys are not
/// spread evenly, and the search switches to bisection.
pub(super) const GUESSES: usize = 6;

/// Some keys that have the same high word: one key, or every bank's for one ID.
pub(super) type Wanted = RangeInclusive<Key>;

/// Where a search gets its leaves.
pub(super) trait Leaves {
    /// Why a leaf cannot be had.
    type Error: From<Damage>;

    /// The geometry of the tables.
    fn geometry(&self) -> Geometry;

    /// Returns one leaf.
    fn read(&mut self, table: Table, leaf: u64) -> Result<Block, Self::Error>;
}

/// What it takes to search a table's sorted leaves.
#[derive(Clone)]
pub(super) struct Sorted {
    pub table: Table,
    pub shape: Shape,
    /// `None` for a run that has left the ID window.
    pub fences: Option<Arc<Fences>>,
}

impl Sorted {
    /// The leaves that may have the wanted keys, or their hints.
    pub fn leaves_for(&self, wanted: &Wanted, geometry: Geometry) -> Range<usize> {
        let mask = self.hints(geometry).map_or(u64::MAX, |it| it.prefix_mask());
        match &self.fences {
            Some(fences) => fences.leaves_for(wanted.start().high & mask),
            None => 0..self.shape.pair_leaves(),
        }
    }

    /// The format of the hints, if the leaves hold those.
    pub fn hints(&self, geometry: Geometry) -> Option<HintFormat> {
        (self.shape.form == Form::Hints).then(|| HintFormat::of(self.table.name, geometry))
    }

    /// In a run of hints, finds which of its segments may have the wanted keys. They are in order, and
    /// counted from the run's first.
    pub fn segments_for<L: Leaves>(
        &self,
        wanted: &Wanted,
        leaves: &mut L,
    ) -> Result<Vec<usize>, L::Error> {
        let mut segments = Vec::new();
        self.visit(wanted, leaves, |it| segments.push(it.position().0 as usize))?;
        segments.sort_unstable();
        segments.dedup();
        let name = self.table.name;
        match segments.last() {
            Some(&last) if last >= (name.first..name.end).len() => Err(malformed(self.table))?,
            _ => Ok(segments),
        }
    }

    /// Calls `visit` with each of the wanted pairs, or each hint of theirs [as a pair](HintFormat::as_pair).
    pub fn visit<L: Leaves>(
        &self,
        wanted: &Wanted,
        leaves: &mut L,
        mut visit: impl FnMut(Pair),
    ) -> Result<(), L::Error> {
        let range = self.leaves_for(wanted, leaves.geometry());
        let hints = self.hints(leaves.geometry());
        let wanted = hints.map_or(wanted.clone(), |it| it.shorten(wanted));
        let Some((first, block)) = self.first_leaf_reaching(*wanted.start(), &range, leaves)?
        else {
            return Ok(());
        };
        let mut known = Some(block);
        for leaf in first..range.end {
            let read = || leaves.read(self.table, leaf as u64);
            let block = known.take().map_or_else(read, Ok)?;
            if Pairs::new(&block, self.shape, hints)?.visit(&wanted, &mut visit)? {
                break;
            }
        }
        Ok(())
    }

    /// Returns the first leaf in `range` that has `key` or a higher one.
    fn first_leaf_reaching<L: Leaves>(
        &self,
        key: Key,
        range: &Range<usize>,
        leaves: &mut L,
    ) -> Result<Option<(usize, Block)>, L::Error> {
        let hints = self.hints(leaves.geometry());
        let mut range = range.clone();
        // These bound the high words in `range`.
        let mut highs = 0..=u64::MAX;
        let mut guesses = if self.fences.is_some() { 0 } else { GUESSES };
        let mut best = None;
        while !range.is_empty() {
            let mut offset = range.len() / 2;
            if guesses > 0 {
                let width = u128::from(highs.end() - highs.start()) + 1;
                let below = u128::from(key.high - highs.start());
                offset = (below * range.len() as u128 / width) as usize;
                guesses -= 1;
            }
            let leaf = range.start + offset;
            let block = leaves.read(self.table, leaf as u64)?;
            let [first, last] = Pairs::new(&block, self.shape, hints)?.ends()?;
            if last < key {
                range.start = leaf + 1;
                highs = last.high..=*highs.end();
                continue;
            }
            best = Some((leaf, block));
            if first < key {
                break;
            }
            range.end = leaf;
            highs = *highs.start()..=first.high;
        }
        Ok(best)
    }
}

/// Leaves from the cache alone.
pub(super) struct Cached<'a>(pub &'a Store);

/// Why a search of the cache stopped: for lack of this leaf, or else for damage.
pub(super) struct Uncached(pub Option<(Table, u64)>);

impl From<Damage> for Uncached {
    fn from(_: Damage) -> Self {
        Self(None)
    }
}

impl Leaves for Cached<'_> {
    type Error = Uncached;

    fn geometry(&self) -> Geometry {
        self.0.geometry()
    }

    fn read(&mut self, table: Table, leaf: u64) -> Result<Block, Uncached> {
        let block = table.cached_block(self.0, leaf);
        block.ok_or(Uncached(Some((table, leaf))))
    }
}

/// Leaves from the store, of which the first may have been read already.
pub(super) struct Stored<'a> {
    pub store: &'a Store,
    pub first: Option<Block>,
}

impl Leaves for Stored<'_> {
    type Error = Damage;

    fn geometry(&self) -> Geometry {
        self.store.geometry()
    }

    fn read(&mut self, table: Table, leaf: u64) -> Result<Block, Damage> {
        let address = Address::Table(table.name, leaf);
        let first = self.first.take_if(|it| it.address() == address);
        first.map_or_else(|| table.block(self.store, leaf), Ok)
    }
}
