//! Finding out from the files that history was pruned, when the superblock does not say so.
//!
//! The floor is recorded before any file is removed, so this matters only if the superblock has
//! been lost or put back to an older copy. Without it the missing files would look like damage, and
//! the log would seem to end where the old record says, because the blocks that lead on from there
//! are gone.

use std::io;

use mendlog_state::{Checkpoint, Epoch, Manifest};
use mendlog_store::{FileName, Floor, Store, TableKind, TableName};

use super::State;
use crate::apply::Gap;
use crate::recovery::checkpoints_on_disk;

/// The end of the last epoch that a checkpoint calls archived, and whose files are gone. `files` is
/// in order.
pub(crate) fn floor_on_disk(store: &Store, files: &[FileName], checkpoint: Checkpoint) -> Floor {
    let Ok(manifest) = Manifest::read_listing(store, checkpoint) else {
        return Floor::default();
    };
    let is_gone = |epoch: &&Epoch| {
        let first = epoch.span().start;
        let segment = TableName {
            kind: TableKind::SegmentIndex,
            first,
            end: first + 1,
        };
        [epoch.table.name, segment]
            .iter()
            .all(|&name| files.binary_search(&FileName::Table(name)).is_err())
    };
    let mut archived = manifest
        .epochs
        .iter()
        .take(manifest.archive.archived_epochs as usize);
    archived
        .rfind(is_gone)
        .map_or(Floor::default(), Epoch::floor_after)
}

/// Raises the floor of a recorded state to where the files show it to be. If that is past the
/// recorded checkpoint, the state moves on to the newest checkpoint on the disk, as it would to a
/// peer's.
pub(super) fn account_for_pruning(store: &Store, state: &mut State) -> io::Result<()> {
    let critical = &mut state.critical;
    let files = store.disk().list()?;
    let next_table = Epoch::table_name(critical.floor.epochs(store.geometry()), store.geometry());
    let is_later = |file: &FileName| matches!(file, FileName::Table(it) if it.kind == TableKind::Manifest && it.end >= next_table.end);
    if files.contains(&FileName::Table(next_table)) || !files.iter().any(is_later) {
        return Ok(());
    }
    let Some(newest) = checkpoints_on_disk(store, &files).next() else {
        return Ok(());
    };
    let floor = floor_on_disk(store, &files, newest);
    if floor <= critical.floor {
        return Ok(());
    }
    let is_usable = |checkpoint: &Checkpoint| checkpoint.head.blocks >= floor.blocks;
    // The tables of a checkpoint that was being fetched may simply not have arrived.
    let is_whole = critical.gap.is_none_or(|gap| !gap.checkpoint);
    if is_whole && critical.checkpoint.as_ref().is_some_and(is_usable) {
        critical.floor = floor;
        critical.previous = critical.previous.filter(is_usable);
        critical.gap = critical.gap.map(|gap| gap.above(floor));
    } else if state.head.blocks < newest.head.blocks {
        critical.floor = floor;
        critical.checkpoint = Some(newest);
        critical.previous = None;
        critical.gap = Some(Gap::all_of(newest, floor));
        critical.truncations = critical.truncations.wrapping_add(1);
        state.head = newest.head;
        state.hints.commit = newest.head;
    }
    critical
        .loss
        .take_if(|loss| critical.floor.covers(loss.block.address));
    Ok(())
}
