//! Infers from a disk's files that history was pruned, when the superblock does not say so.
//!
//! The prune floor is recorded before any file is removed, so this matters only if the superblock
//! has been lost or replaced with an older copy. Without this inference, the pruned files would
//! look like damage. The log would also seem to end at the old superblock's head, because the
//! blocks that follow that head have been deleted.

use std::io;

use mendlog_state::{Checkpoint, Epoch, Manifest, SegmentIndex};
use mendlog_store::{Address, FileName, PruneFloor, Store, TableName};

use super::{Critical, Gap, State, checkpoints_on_disk};

/// History that is assumed to have been pruned because its files are missing, although the
/// superblock does not record it as pruned.
#[derive(Clone, Copy)]
pub struct AbsentHistory {
    /// The last epoch whose files are missing.
    pub epoch: Epoch,
    /// What the superblock itself recorded, for use if the files turn out to have been lost rather
    /// than pruned. It is `None` if the disk looks exactly as pruning leaves it, or if even the
    /// superblock's checkpoint is gone.
    pub if_lost: Option<Critical>,
}

/// The prune floor that the disk's files imply: the end of the last epoch that `checkpoint` records
/// as archived, and whose files are gone. `files` must be sorted.
pub fn floor_on_disk(store: &Store, files: &[FileName], checkpoint: Checkpoint) -> PruneFloor {
    last_absent_epoch(store, files, checkpoint).map_or(PruneFloor::default(), |it| it.floor_after())
}

fn last_absent_epoch(store: &Store, files: &[FileName], checkpoint: Checkpoint) -> Option<Epoch> {
    let manifest = Manifest::read_listing(store, checkpoint).ok()?;
    let is_absent = |name| files.binary_search(&FileName::Table(name)).is_err();
    // Count an epoch as pruned if its epoch table and any one of its segment indexes are gone. Not
    // all the indexes need be gone, since a power cut can bring back recently deleted files.
    let is_gone = |epoch: &&Epoch| {
        is_absent(epoch.table.name) && epoch.span().map(SegmentIndex::table_name).any(is_absent)
    };
    let mut archived = manifest
        .epochs
        .iter()
        .take(manifest.archive.archived_epochs as usize);
    archived.rfind(is_gone).copied()
}

/// Raises the prune floor in `state` to match the files on the disk. If the checkpoint in `state`
/// has been deleted too, `state` moves on to the newest checkpoint on the disk, as in a state
/// transfer. Nothing is changed for a replica that has never pruned, since it can replay its whole
/// history instead.
///
/// Returns the missing history, if the floor rose.
pub(super) fn account_for_pruning(
    store: &Store,
    state: &mut State,
) -> io::Result<Option<AbsentHistory>> {
    let critical = &mut state.critical;
    let recorded = critical.floor;
    let files = store.disk().list()?;
    let has = |name: TableName| files.binary_search(&FileName::Table(name)).is_ok();
    let is_usable = |checkpoint: &Checkpoint, floor: PruneFloor| {
        checkpoint.head.blocks >= floor.blocks && has(checkpoint.manifest.name)
    };
    let geometry = store.geometry();
    let is_all_here = |checkpoint: Checkpoint| {
        let mut epochs = critical.floor.epochs(geometry)
            ..checkpoint.manifest.name.end / geometry.epoch_segments();
        is_usable(&checkpoint, critical.floor)
            && epochs.all(|number| has(Epoch::table_name(number, geometry)))
    };
    if critical.checkpoint.is_some_and(is_all_here) {
        return Ok(None);
    }
    let Some(newest) = checkpoints_on_disk(store, &files).next() else {
        return Ok(None);
    };
    let absent = last_absent_epoch(store, &files, newest);
    let floor = absent.map_or(recorded, |epoch| epoch.floor_after().max(recorded));
    if floor == PruneFloor::default() {
        return Ok(None);
    }
    // Do not keep a checkpoint that state transfer was still fetching. Its tables may never have
    // arrived.
    let is_whole = critical.gap.is_none_or(|gap| !gap.lacks_checkpoint_tables);
    let mut if_lost = None;
    if is_whole && critical.checkpoint.is_some_and(|it| is_usable(&it, floor)) {
        // Pruning removes every epoch table up to the floor, and then the log from its start.
        let first_log_file = geometry.place(Address::Log(recorded.blocks)).0;
        let mut epochs = recorded.epochs(geometry)..floor.epochs(geometry);
        let is_partly_here = files.binary_search(&first_log_file).is_ok()
            || epochs.any(|number| has(Epoch::table_name(number, geometry)));
        if_lost = is_partly_here.then_some(*critical);
        critical.floor = floor;
        critical
            .previous
            .take_if(|previous| previous.head.blocks < floor.blocks);
        critical.gap = critical.gap.map(|gap| gap.above(floor));
    } else if state.head.blocks < newest.head.blocks {
        critical.floor = floor;
        critical.checkpoint = Some(newest);
        critical.previous = None;
        critical.gap = Some(Gap::all_of(newest, floor));
        critical.truncations = critical.truncations.wrapping_add(1);
        state.head = newest.head;
        state.commit = newest.head;
    }
    critical
        .loss
        .take_if(|loss| critical.floor.covers(loss.block.address));
    let absent = absent.filter(|_| critical.floor > recorded);
    Ok(absent.map(|epoch| AbsentHistory { epoch, if_lost }))
}
