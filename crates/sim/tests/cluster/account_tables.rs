//! Account tables. Each is written once and then used by every later checkpoint, so it must survive
//! the same faults as the log's history.

use mendlog_base::ReplicaId;
use mendlog_ledger::Operation;
use mendlog_replica::{Call, Event, Lane};
use mendlog_sim::{Cluster, Corruption, Mark, Paid, Setup, account, millis, transfer};
use mendlog_store::{FileName, TableKind};

use crate::fixtures::*;

/// Starts six replicas, each with five account tables that are older than the two checkpoints that
/// a replica keeps. Also returns a payment between accounts in two of those tables, and the tables'
/// files.
fn six_with_account_tables() -> (Cluster, Paid, Vec<FileName>) {
    let (mut cluster, _) = six_with_history();
    cluster.commit_all((5..=16).map(|id| Operation::Account(account(id))));
    let x = cluster.commit(transfer(7, 14, 100));
    let account_tables = tables(
        cluster.commit_blocks(9).assert_converges().settle(),
        TableKind::AccountTable,
    );
    assert_eq!(account_tables.len(), 5);
    (cluster, x, account_tables)
}

fn has_recomputed(cluster: &Cluster) -> bool {
    cluster.has_event(|event| matches!(event, Event::Recomputing(_)))
}

#[test]
fn a_replica_that_starts_with_a_damaged_account_table_repairs_that_one_block() {
    let (mut cluster, x, account_tables) = six_with_account_tables();
    cluster
        .crash([F])
        .damage_block([F], (account_tables[2], 0), Corruption::FlipBit)
        .start([F])
        .assert_converges();

    assert_eq!(
        cluster
            .world
            .coverage
            .reached(Mark::AccountTableBlockRepaired),
        1
    );
    assert!(!has_recomputed(cluster.assert_verifies(F).assert_holds(x)));
}

#[test]
fn an_account_table_that_is_lost_on_every_running_replica_is_written_again_with_no_replay() {
    let (mut cluster, x, account_tables) = six_with_account_tables();
    for account_table in [account_tables[0], account_tables[3], account_tables[4]] {
        cluster.damage_block(ALL, (account_table, 0), Corruption::Zero);
    }
    assert_eq!(cluster.verify(A).damage.len(), 3);

    assert!(!has_recomputed(cluster.assert_repairs()));
    cluster.reboot(ALL).assert_serves().assert_holds(x);
}

#[test]
fn an_account_table_that_is_lost_on_every_stopped_replica_is_made_again_from_the_log() {
    let (mut cluster, x, account_tables) = six_with_account_tables();
    cluster
        .crash(ALL)
        .tamper(ALL, |drive| drive.medium.lose_file(account_tables[2]))
        .start(ALL);

    assert!(has_recomputed(
        cluster.assert_serves().assert_holds(x).assert_repairs()
    ));
}

#[test]
fn an_empty_replica_fetches_the_account_tables_with_a_checkpoint() {
    let (mut cluster, x, account_tables) = six_with_account_tables();
    cluster
        .begin_rebuild(F)
        .assert_converges()
        .assert_verifies(F)
        .assert_holds(x);

    assert!(
        account_tables
            .iter()
            .all(|account_table| cluster.files(F).contains(account_table))
    );
    assert_eq!(
        cluster.status(F).counters.found_damaged_blocks,
        0,
        "a gap is not damage"
    );
    assert_eq!(
        cluster.ask(F, Call::StateHash),
        cluster.ask(A, Call::StateHash)
    );
}

#[test]
fn the_power_may_fail_at_any_write_from_an_account_table_to_the_manifest_that_lists_it() {
    for writes in 0.. {
        let mut cluster = Cluster::with(Setup {
            seed: writes.into(),
            ..Setup::of(1).tiny()
        });
        let before = cluster.commit_blocks(5).settle().status(0).checkpoint;
        cluster
            .stall([0], Lane::Background)
            .commit_all((5..=12).map(|id| Operation::Account(account(id))));
        let x = cluster.commit(transfer(7, 12, 100));
        cluster
            .crash_after([0], writes)
            .unstall([0], Lane::Background)
            .run_for(millis(200));
        if cluster.world.machine(ReplicaId(0)).is_up() {
            assert!(
                cluster.status(0).checkpoint > before && writes > 15,
                "only {writes} writes"
            );
            break;
        }

        cluster
            .assert_verifies(0)
            .start([0])
            .assert_holds(x)
            .commit_blocks(4)
            .settle();
        cluster.reboot([0]).assert_holds(x).assert_repairs();
        assert!(tables(&cluster, TableKind::AccountTable).len() == 4 && !has_recomputed(&cluster));
    }
}
