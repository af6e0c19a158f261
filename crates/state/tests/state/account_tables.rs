//! Tests of account tables, which are written once and then listed by every later checkpoint.

use mendlog_ledger::{Account, Operation};
use mendlog_state::{MaintenanceKind, Manifest, StateMachine};
use mendlog_store::{Disk, FileName, Geometry, TableKind};

use crate::rig::{Rig, TINY};
use crate::traffic::{Traffic, account, payment, request};

fn account_tables(rig: &Rig) -> Vec<String> {
    let is_account_table = |file: &FileName| matches!(file, FileName::Table(name) if name.kind == TableKind::AccountTable);
    rig.disk
        .list()
        .unwrap()
        .into_iter()
        .filter(is_account_table)
        .map(|file| file.to_string())
        .collect()
}

fn newest_manifest(rig: &Rig) -> Manifest {
    Manifest::read(&rig.store, *rig.checkpoints.values().last().unwrap()).unwrap()
}

#[test]
fn an_account_table_is_written_as_soon_as_it_is_full_with_no_wait_for_a_segment() {
    let mut rig = Rig::new(Geometry {
        account_table_accounts: 3,
        ..Geometry::default()
    });
    let written = [1..=2, 3..=3, 3..=5, 6..=13].map(|ids| {
        rig.commit(&[request(1, *ids.end(), ids.map(account))]);
        let backlog = rig.state_machine.backlog();
        rig.finish_maintenance();
        (backlog, account_tables(&rig).len())
    });
    assert_eq!(written, [(0, 0), (0, 1), (0, 1), (1, 4)]);
    assert!(
        account_tables(&rig)[3] == "account_table-00000003-00000004" && rig.checkpoints.is_empty()
    );
}

#[test]
fn a_manifest_waits_for_its_own_account_tables_and_lists_no_later_one() {
    let mut rig = Rig::new(Geometry {
        segment_blocks: 1,
        ..TINY
    });
    rig.commit(&[request(1, 1, (1..=4).map(account))]);
    rig.commit(&[request(1, 2, (5..=9).map(account))]);
    rig.maintenance
        .extend(std::iter::from_fn(|| rig.maintainer.next_task()));
    let nth = rig
        .maintenance
        .iter()
        .position(|task| task.kind == MaintenanceKind::AccountTable)
        .unwrap();
    let account_table = rig.maintenance.remove(nth);
    rig.finish_maintenance();
    assert!(rig.checkpoints.is_empty());

    rig.maintenance.push(account_table);
    rig.finish_maintenance();
    assert_eq!(
        (
            newest_manifest(&rig).account_tables.len(),
            account_tables(&rig).len()
        ),
        (1, 3)
    );
}

#[test]
fn large_account_tables_and_a_small_snapshot_load_as_the_same_state_machine() {
    // Make each account table so large that its maintenance task needs two steps to write it, and
    // startup needs two steps to read it.
    let mut rig = Rig::new(Geometry {
        segment_blocks: 16,
        account_table_accounts: 90_000,
        ..TINY
    });
    for first in (0..180_000).step_by(10_000) {
        rig.commit(&[request(
            1,
            first + 1,
            (first + 1..=first + 10_000).map(account),
        )]);
    }
    rig.commit(&[request(2, 1, (180_001..180_010).map(account))]);
    rig.finish_maintenance();
    let before = rig.checkpoints.len();
    for number in (1..).take_while(|&number| number < 40) {
        let ids = (1..=4000).map(|nth| number * 4000 + nth);
        rig.commit(&[request(
            3,
            number,
            ids.map(|id| payment(id.into(), id % 500 + 1, 180_009 - id % 500)),
        )]);
        rig.finish_maintenance();
        if rig.checkpoints.len() > before {
            break;
        }
    }
    let manifest = newest_manifest(&rig);
    let hash = rig.state_hash();
    assert!(
        manifest.account_tables.len() == 2
            && manifest.account_tables[0].leaves > 256
            && manifest.snapshot.leaves < 50
    );
    assert!(rig.reopen(Some(manifest.checkpoint), 2).unwrap().is_empty());
    assert_eq!(rig.state_hash(), hash);
}

#[test]
fn the_state_hash_and_the_checkpoint_cover_attributes_that_are_in_an_account_table() {
    let [(a, ours), (b, theirs)] = [7, 8].map(|overdraft_limit| {
        let (mut rig, Operation::Account(first)) = (
            Rig::new(Geometry {
                segment_blocks: 1,
                ..TINY
            }),
            account(1),
        ) else {
            unreachable!()
        };
        let first = Operation::Account(Account {
            overdraft_limit,
            ..first
        });
        rig.commit(&[request(1, 1, [first, account(2), account(3)])]);
        rig.finish_maintenance();
        (rig.state_hash(), newest_manifest(&rig))
    });
    assert!(
        a != b && ours.account_tables != theirs.account_tables && ours.snapshot != theirs.snapshot
    );
}

#[test]
fn a_checkpoint_that_lacks_an_account_table_is_refused() {
    let rig = Rig::after(&mut Traffic::new(5), 60);
    let mut manifest = newest_manifest(&rig);
    manifest.account_tables.pop().unwrap();
    assert!(
        StateMachine::open(&rig.store, Some(manifest), 1)
            .finish()
            .is_err()
    );
}

#[test]
fn a_load_whose_other_worker_was_dropped_at_a_damaged_table_ends_with_nothing() {
    let mut rig = Rig::at_level(
        Geometry {
            segment_blocks: 1,
            ..TINY
        },
        mendlog_base::Level::NEWEST,
    );
    for number in 1..=8 {
        rig.commit(&[request(
            1,
            number,
            (number * 4..number * 4 + 4).map(account),
        )]);
        rig.finish_maintenance();
    }
    let manifest = newest_manifest(&rig);
    assert!(manifest.account_tables.len() >= 2);
    let first = FileName::Table(manifest.account_tables[0].name);
    rig.disk.edit(first, |bytes| bytes.fill(0));
    let store = mendlog_store::Store::new(
        rig.disk.clone(),
        rig.store.ledger(),
        rig.store.geometry(),
        0,
    );

    let mut workers = StateMachine::open_in_parts(&store, Some(manifest), 1);
    assert!(workers.remove(0).finish().is_err());
    for mut worker in workers {
        assert!(worker.finish().unwrap().is_none());
    }
}
