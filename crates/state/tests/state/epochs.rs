//! Epochs, their base checkpoints and their tables.

use mendlog_state::Manifest;
use mendlog_store::{Disk, FileName, TableKind};

use crate::rig::{Rig, TINY};
use crate::traffic::Traffic;

fn newest_manifest(rig: &Rig) -> Manifest {
    Manifest::read(&rig.store, *rig.checkpoints.values().last().unwrap()).unwrap()
}

#[test]
fn a_replica_that_lags_skips_other_checkpoints_but_no_base_checkpoint() {
    let mut rig = Rig::after(&mut Traffic::new(3), 100);
    let epochs = newest_manifest(&rig).epochs;
    let all = std::mem::take(&mut rig.checkpoints);
    assert!(epochs.len() > 4);

    for batch in rig.reopen(None, 2).unwrap() {
        rig.maintainer.skip_checkpoint_before(rig.head().position);
        rig.replay(&batch).unwrap();
    }
    rig.finish_maintenance();

    assert!(rig.checkpoints.len() < all.len());
    for epoch in epochs {
        assert_eq!(rig.checkpoints[&epoch.span().end], epoch.base);
    }
}

#[test]
fn a_manifest_lists_epochs_and_only_the_segments_since() {
    let rig = Rig::after(&mut Traffic::new(5), 100);
    let whole = newest_manifest(&rig);
    let listing = Manifest::read_listing(&rig.store, whole.checkpoint).unwrap();

    assert!(listing.segments.len() < TINY.epoch_segments() as usize);
    let older = listing
        .epochs
        .iter()
        .flat_map(|epoch| epoch.segments(&rig.store).unwrap());
    let segments: Vec<_> = older.chain(listing.segments).collect();
    assert_eq!(segments, rig.state_machine.tables().0[..segments.len()]);
    assert_eq!(segments, whole.segments);
    for epoch in &whole.epochs[..whole.epochs.len() - 1] {
        assert!(whole.runs.contains(&epoch.run.unwrap()));
    }
}

#[test]
fn segments_below_the_floor_leave_the_memory_and_are_found_through_their_epochs() {
    let traffic = &mut Traffic::new(6);
    let mut rig = Rig::after(traffic, 100);
    let floor = newest_manifest(&rig).epochs[3].floor_after();
    rig.store.set_floor(floor);
    for _ in 0..10 {
        rig.commit(&traffic.requests());
        rig.finish_maintenance();
    }

    assert_eq!(rig.state_machine.tables().0[0].number(), floor.segments);
    (0..200).for_each(|_| rig.spot_check(traffic));

    // Startup must not need the table of any pruned epoch.
    for file in rig.disk.list().unwrap() {
        if matches!(file, FileName::Table(name) if name.kind == TableKind::Epoch && floor.covers_table(name))
        {
            rig.disk.remove(file).unwrap();
        }
    }
    let checkpoint = newest_manifest(&rig).checkpoint;
    rig.reopen(Some(checkpoint), 2)
        .unwrap()
        .iter()
        .for_each(|batch| rig.replay(batch).unwrap());
}
