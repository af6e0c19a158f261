//! Looks keys up in a run whose filter and fence pointers are not in memory.
//!
//! This is used for runs that have left the ID window, and so are stored only in the archive.
//! Loading such a run's filter would take hundreds of megabytes. Instead, since keys are spread
//! evenly, interpolation search finds a key's leaf in three or four reads.

use mendlog_base::Position;
use mendlog_store::{Block, Damage, Store, Table};

use super::key::Pair;
use super::layout::Shape;
use super::{AnyBankKey, Key};

/// The most interpolation steps in a search for a key's leaf. If all of these steps miss, the keys
/// are not spread evenly, and the search switches to bisection.
const GUESSES: usize = 6;

/// Returns the log position that the run has for each key, or `None` for a key that it lacks.
pub fn look_up_unloaded(
    store: &Store,
    run: Table,
    keys: &[Key],
) -> Result<Vec<Option<Position>>, Damage> {
    let run = Unloaded::open(store, run)?;
    let find = |&key: &Key| {
        let pairs = run.pairs_with(key.high)?;
        Ok(pairs
            .iter()
            .find(|pair| pair.key() == key)
            .map(Pair::position))
    };
    keys.iter().map(find).collect()
}

/// Returns the log positions of all the run's keys that match any of `wanted`, in no particular
/// order.
pub fn look_up_any_bank_unloaded(
    store: &Store,
    run: Table,
    wanted: &[AnyBankKey],
) -> Result<Vec<Position>, Damage> {
    let run = Unloaded::open(store, run)?;
    let mut found = Vec::new();
    for wanted in wanted {
        let pairs = run.pairs_with(wanted.last.high)?;
        let matching = pairs.iter().filter(|pair| wanted.matches(pair.key()));
        found.extend(matching.map(Pair::position));
    }
    Ok(found)
}

/// Fetches the blocks that looking each key up in its run will need. The searches advance
/// together, one leaf at a time, so that they share round trips to the archive. What cannot be
/// fetched is left for the look-ups themselves to read and report.
pub fn prefetch_unloaded(store: &Store, look_ups: &[(Table, Key)]) {
    let mut fetched = Vec::new();
    // One round fetches the runs' shapes, and each other round one guess.
    for _ in 0..=GUESSES {
        let paths = |&(run, key): &(Table, Key)| {
            let leaf = next_uncached_leaf(store, run, key)?;
            Some(run.uncached_paths(store, &[leaf]))
        };
        let wanted: Vec<_> = look_ups.iter().filter_map(paths).flatten().collect();
        if wanted == fetched || wanted.is_empty() {
            return;
        }
        store.prefetch_all(wanted.clone());
        fetched = wanted;
    }
}

/// The first leaf that a look-up of `key` needs and that is not in the cache. This reads nothing.
fn next_uncached_leaf(store: &Store, table: Table, key: Key) -> Option<u64> {
    let last = table.leaves.saturating_sub(1).into();
    let Some(block) = table.cached_block(store, last) else {
        return Some(last);
    };
    let shape = Shape::read(&block).ok()?;
    let cached_leaf = |leaf: usize| {
        let block = table.cached_block(store, leaf as u64);
        pairs_in(&shape, &block.ok_or(Some(leaf as u64))?).map_err(|_| None)
    };
    first_leaf_reaching(&shape, key.high, cached_leaf).err()?
}

struct Unloaded<'a> {
    store: &'a Store,
    table: Table,
    shape: Shape,
}

impl<'a> Unloaded<'a> {
    fn open(store: &'a Store, table: Table) -> Result<Self, Damage> {
        let last = table.directory_block(store, table.leaves.saturating_sub(1).into())?;
        let shape = Shape::read(&last)?;
        Ok(Self {
            store,
            table,
            shape,
        })
    }

    /// Returns the pairs whose keys have `high` as their high 64 bits. There is nearly always one
    /// such pair, or none.
    fn pairs_with(&self, high: u64) -> Result<Vec<Pair>, Damage> {
        let mut found = Vec::new();
        let first = first_leaf_reaching(&self.shape, high, |leaf| self.leaf(leaf))?;
        for leaf in first..self.shape.pair_leaves() {
            let pairs = self.leaf(leaf)?;
            found.extend(pairs.iter().filter(|pair| pair.key().high == high));
            if pairs[pairs.len() - 1].key().high > high {
                break;
            }
        }
        Ok(found)
    }

    /// Reads the pairs in one leaf.
    fn leaf(&self, leaf: usize) -> Result<Vec<Pair>, Damage> {
        pairs_in(&self.shape, &self.table.block(self.store, leaf as u64)?)
    }
}

/// Returns the first leaf that has a key whose high 64 bits are at least the given value.
fn first_leaf_reaching<E>(
    shape: &Shape,
    high: u64,
    read_leaf: impl Fn(usize) -> Result<Vec<Pair>, E>,
) -> Result<usize, E> {
    let mut leaves = 0..shape.pair_leaves();
    // `words` bounds the high 64 bits of the keys in `leaves`. The interpolation uses these
    // bounds to guess a leaf.
    let mut words = 0..=u64::MAX;
    let mut guesses = 0;
    while !leaves.is_empty() {
        let offset = if guesses < GUESSES {
            let width = u128::from(words.end() - words.start()) + 1;
            (u128::from(high - words.start()) * leaves.len() as u128 / width) as usize
        } else {
            leaves.len() / 2
        };
        guesses += 1;
        let leaf = leaves.start + offset;
        let pairs = read_leaf(leaf)?;
        let first = pairs[0].key().high;
        let last = pairs[pairs.len() - 1].key().high;
        if last < high {
            leaves.start = leaf + 1;
            words = last..=*words.end();
        } else if first >= high {
            leaves.end = leaf;
            words = *words.start()..=first;
        } else {
            return Ok(leaf);
        }
    }
    Ok(leaves.start)
}

/// Decodes the pairs in one leaf. There is always at least one.
fn pairs_in(shape: &Shape, leaf: &Block) -> Result<Vec<Pair>, Damage> {
    let pairs = shape.pairs(leaf)?;
    (0..pairs.len).map(|nth| pairs.get(nth)).collect()
}
