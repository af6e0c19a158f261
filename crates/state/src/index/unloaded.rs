//! Looks keys up in a run whose filter and fence pointers are not in memory.
//!
//! This is used for runs that have left the ID window, and so are stored only in the archive.
//! Loading such a run's filter would take hundreds of megabytes. Instead, since keys are spread
//! evenly, interpolation search finds a key's leaf in three or four reads. A hint that is found takes
//! as many more, in its key table.

use mendlog_base::Position;
use mendlog_store::{Block, Damage, Store, Table};

use super::key::Pair;
use super::key_tables::{self, ROW_WORDS};
use super::layout::garbled;
use super::sorted::{Cached, GUESSES, Leaves, Sorted, Stored, Wanted};
use super::summary_layout::Header;
use super::{AnyBankKey, Key};

/// Returns the log position that the run has for each key, or `None` for a key that it lacks.
pub fn look_up_unloaded(
    store: &Store,
    run: Table,
    keys: &[Key],
) -> Result<Vec<Option<Position>>, Damage> {
    let last = run.directory_block(store, last_leaf(run))?;
    let find = |&key: &Key| {
        let leaves = &mut Stored { store, first: None };
        Ok(positions(run, &last, &(key..=key), leaves)?
            .first()
            .copied())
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
    let last = run.directory_block(store, last_leaf(run))?;
    let leaves = &mut Stored { store, first: None };
    let mut found = Vec::new();
    for wanted in wanted {
        found.extend(positions(run, &last, &wanted.keys(), leaves)?);
    }
    Ok(found)
}

/// Fetches the blocks that looking each key up in its run will need. The searches advance
/// together, one leaf at a time, so that they share round trips to the archive. What cannot be
/// fetched is left for the look-ups themselves to read and report.
pub fn prefetch_unloaded(store: &Store, look_ups: &[(Table, Key)]) {
    let mut fetched = Vec::new();
    // One round fetches a run's header or a key table's row, and each other round one guess.
    for _ in 0..2 * (1 + GUESSES) {
        let paths = |&(run, key): &(Table, Key)| {
            let leaves = &mut Cached(store);
            let last = leaves.read(run, last_leaf(run));
            let searched = last.and_then(|last| positions(run, &last, &(key..=key), leaves));
            let (table, leaf) = searched.err()?.0?;
            Some(table.uncached_paths(store, &[leaf]))
        };
        let wanted: Vec<_> = look_ups.iter().filter_map(paths).flatten().collect();
        if wanted == fetched || wanted.is_empty() {
            return;
        }
        store.prefetch_all(wanted.clone());
        fetched = wanted;
    }
}

fn last_leaf(run: Table) -> u64 {
    run.leaves.saturating_sub(1).into()
}

/// The positions of the wanted keys, by order of segment. `last` is the run's last leaf.
fn positions<L: Leaves>(
    run: Table,
    last: &Block,
    wanted: &Wanted,
    leaves: &mut L,
) -> Result<Vec<Position>, L::Error> {
    let header = Header::read(last)?;
    let sorted = Sorted {
        table: run,
        shape: header.shape,
        fences: None,
    };
    let mut found = Vec::new();
    let mut visit = |pair: Pair| {
        found.extend((pair.key().kind() == wanted.end().kind()).then(|| pair.position()));
    };
    if sorted.hints(leaves.geometry()).is_none() {
        sorted.visit(wanted, leaves, visit)?;
        return Ok(found);
    }
    for segment in sorted.segments_for(wanted, leaves)? {
        let row = segment * ROW_WORDS..(segment + 1) * ROW_WORDS;
        let leaf = leaves.read(run, header.leaf_of(row.start))?;
        let row = Vec::from_iter(header.words_in(&leaf, row)?);
        let table = key_tables::decode_row(run.name.first + segment as u32, &row);
        let table = table.ok_or(garbled(&leaf))?;
        table.visit(wanted, leaves, &mut visit)?;
    }
    Ok(found)
}
