//! Tests that checkpoints depend only on the log. The rig compares each checkpoint with any earlier
//! one of the same name.

use fastrand::Rng;
use mendlog_base::Level;
use mendlog_state::{MaintenanceKind, Manifest};
use mendlog_store::{Disk, FileName, Geometry, TableKind};

use crate::rig::{Rig, TINY};
use crate::traffic::{Traffic, account, payment, request};

#[test]
fn starting_from_any_checkpoint_leads_to_the_same_later_ones() {
    let traffic = &mut Traffic::new(2);
    let mut rig = Rig::after(traffic, 70);
    let hash = rig.state_hash();
    let checkpoints = rig.checkpoints.clone();
    assert!(checkpoints.len() > 30);
    for (seed, checkpoint) in (2..).zip(checkpoints.values()) {
        rig.checkpoints
            .retain(|_, kept| kept.head.blocks <= checkpoint.head.blocks);
        for batch in rig.reopen(Some(*checkpoint), seed).unwrap() {
            rig.replay(&batch).unwrap();
            rig.finish_maintenance();
        }
        assert_eq!((rig.state_hash(), &rig.checkpoints), (hash, &checkpoints));
        (0..10).for_each(|_| rig.spot_check(traffic));
    }
}

#[test]
fn a_replica_that_lags_and_skips_checkpoints_makes_the_same_ones() {
    let traffic = &mut Traffic::new(3);
    let mut rig = Rig::after(traffic, 150);
    let all = std::mem::take(&mut rig.checkpoints);
    for diligence in [4, 8, 12, 16] {
        let batches = rig.reopen(None, diligence).unwrap();
        for batch in batches {
            rig.replay(&batch).unwrap();
            for _ in 0..traffic.rng.u64(..diligence) {
                rig.step_task(&mut traffic.rng).unwrap();
            }
        }
        rig.finish_maintenance();
        assert_eq!(rig.state_machine.backlog(), 0);
        let made = std::mem::take(&mut rig.checkpoints);
        assert!(made.len() > 1 && made.len() < all.len());
        assert!(
            made.iter()
                .all(|(segments, checkpoint)| all[segments] == *checkpoint)
        );
    }
}

#[test]
fn a_replay_skips_one_checkpoint_and_no_more() {
    let mut rig = Rig::after(&mut Traffic::new(4), 30);
    let mut all = std::mem::take(&mut rig.checkpoints);
    let batches = rig.reopen(None, 1).unwrap();
    rig.maintainer.skip_checkpoint_before(rig.head().position);
    for batch in batches {
        rig.replay(&batch).unwrap();
        rig.finish_maintenance();
    }
    all.pop_first();
    assert!(all.len() > 1 && rig.checkpoints == all);
}

#[test]
fn a_large_ledger_checkpoints_once_the_log_has_grown_by_its_size_while_payments_go_on() {
    let mut rig = Rig::new(Geometry {
        segment_blocks: 16,
        epoch_tiers: 9,
        account_table_accounts: 7000,
        ..TINY
    });
    for first in (0..60_000).step_by(10_000) {
        rig.commit(&[request(
            1,
            first + 1,
            (first + 1..=first + 10_000).map(account),
        )]);
        rig.finish_maintenance();
    }
    let rng = &mut Rng::with_seed(1);
    let start = rig.checkpoints.values().last().copied();
    for number in 1..=60 {
        let payments =
            (0..2000).map(|_| payment(rng.u128(1..), rng.u64(1..30_000), rng.u64(30_000..=60_000)));
        rig.commit(&[request(2, number, payments)]);
        (0..12).for_each(|_| _ = rig.step_task(rng).unwrap());
    }
    rig.finish_maintenance();
    let made = rig
        .checkpoints
        .values()
        .filter(|it| it.head.blocks > start.unwrap().head.blocks)
        .count();
    assert!((2..=5).contains(&made), "{made} checkpoints in 60 segments");

    // In this second run each snapshot is written long after it was scheduled, and some checkpoints
    // are skipped. The remaining checkpoints must be at the same positions as in the first run.
    let expected = rig.checkpoints.clone();
    for lag in [7, 41] {
        for (nth, batch) in (1..).zip(rig.reopen(start, 2).unwrap()) {
            rig.replay(&batch).unwrap();
            if nth % lag == 0 {
                rig.finish_maintenance();
            }
        }
        rig.finish_maintenance();
        assert_eq!(rig.checkpoints, expected);
    }
}

#[test]
fn only_the_last_checkpoint_is_kept_and_it_is_whole() {
    let traffic = &mut Traffic::new(4);
    let mut rig = Rig::after(traffic, 100);
    rig.remove_unneeded_files();
    let checkpoint = *rig.checkpoints.values().last().unwrap();
    let manifest = Manifest::read(&rig.store, checkpoint).unwrap();
    let (segments, others) = rig.state_machine.tables();
    assert!(segments == manifest.segments && manifest.account_tables.len() > 1);
    assert!(
        manifest
            .runs
            .iter()
            .chain(&manifest.account_tables)
            .all(|table| others.contains(table))
    );

    let tables = segments
        .iter()
        .map(|it| it.table)
        .chain(others)
        .chain([manifest.snapshot, checkpoint.manifest]);
    let tables = tables.chain(manifest.epochs.iter().map(|epoch| epoch.table));
    let mut expected: Vec<_> = tables.map(|table| FileName::Table(table.name)).collect();
    expected.sort();
    let files = rig.disk.list().unwrap().into_iter();
    assert_eq!(
        files
            .filter(|file| matches!(file, FileName::Table(_)))
            .collect::<Vec<_>>(),
        expected
    );

    // Remove the log and the segment indexes, as on a replica that starts from a peer's checkpoint
    // before it has fetched any history.
    for file in rig.disk.list().unwrap() {
        if !matches!(file, FileName::Table(name) if name.kind != TableKind::SegmentIndex) {
            rig.disk.remove(file).unwrap();
        }
    }
    rig.reopen(Some(checkpoint), 2)
        .unwrap()
        .iter()
        .for_each(|batch| rig.replay(batch).unwrap());
    rig.commit(&traffic.requests());
}

#[test]
fn the_backlog_counts_unwritten_segments_and_clears_without_more_batches() {
    let mut rig = Rig::new(Geometry {
        segment_blocks: 1,
        account_table_accounts: 5,
        ..TINY
    });
    let backlogs = [1, 2, 3, 4].map(|number| {
        rig.commit(&[request(1, number, [account(number)])]);
        rig.state_machine.backlog()
    });
    assert_eq!(backlogs, [0, 1, 2, 3]);
    rig.maintenance
        .extend(std::iter::from_fn(|| rig.maintainer.next_task()));
    // The first four maintenance tasks write the first two segments, with two tasks for each
    // segment. They may finish in any order, so run them in reverse.
    let kinds: Vec<_> = rig.maintenance.iter().map(|it| it.kind).collect();
    assert_eq!(
        kinds,
        [
            [MaintenanceKind::SegmentIndex; 4].as_slice(),
            &[MaintenanceKind::Checkpoint]
        ]
        .concat()
    );
    let written = [3, 2, 1, 0].map(|nth| {
        rig.maintenance.remove(nth).work.finish().unwrap();
        rig.state_machine.tables().0.len()
    });
    assert_eq!(written, [0, 0, 0, 2]);
    rig.finish_maintenance();
    assert_eq!(
        (
            rig.state_machine.backlog(),
            rig.state_machine.tables().0.len()
        ),
        (0, 4)
    );
}

#[test]
fn the_state_hash_is_of_where_the_state_machine_stood_at_its_first_step() {
    let mut rig = Rig::new(Geometry::default());
    for first in (0..100_000).step_by(10_000) {
        rig.commit(&[request(
            1,
            first + 1,
            (first + 1..=first + 10_000).map(account),
        )]);
    }
    let before = rig.state_hash();
    let mut hashing = rig.state_machine.state_hash();
    assert!(hashing.step().unwrap().is_none());
    rig.commit(&[request(2, 1, [payment(1, 1, 100_000)])]);
    assert_eq!(hashing.finish().unwrap(), before);
    assert_ne!(rig.state_hash().1, before.1);
}

#[test]
fn a_checkpoint_is_the_same_if_the_receipt_tree_is_hashed_after_all_other_work() {
    let [mut prompt, mut late] = [(); 2].map(|()| Rig::at_level(TINY, Level::V4));
    let mut traffic = Traffic::new(1);
    let mut hashing = Vec::new();
    for _ in 0..30 {
        let requests = traffic.requests();
        prompt.commit(&requests);
        prompt.finish_maintenance();
        late.commit(&requests);
        while let Some(mut task) = late.maintainer.next_task() {
            if task.kind == MaintenanceKind::ReceiptTree {
                hashing.push(task);
                continue;
            }
            while task.work.step().unwrap().is_none() {}
        }
    }
    assert!(!hashing.is_empty());

    late.maintenance = hashing;
    late.finish_maintenance();

    let (end, last) = late.checkpoints.last_key_value().unwrap();
    assert_eq!(prompt.checkpoints[end], *last);
}
