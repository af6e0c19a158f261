//! A store is its ID. Another store at its URL inherits nothing from it, and answers for nothing.

use std::sync::Arc;

use mendlog_archive::{MemoryBucket, OutageCause};
use mendlog_ledger::{Control, Operation, StoreState};
use mendlog_offline::restore::{ArchiveCheck, History, Plan, Replay, Sequential, Settings, Target};
use mendlog_sim::{Cluster, Setup, seconds, transfer};
use mendlog_store::MemoryDisk;

use crate::fixtures::*;
use crate::pruning::{archived, pass_epochs};
use crate::stores::{drop_store, pruned, state, until};

fn with_stores(buckets: u8) -> Cluster {
    let setup = Setup {
        buckets,
        ..archived(6, seconds(3600))
    };
    let mut cluster = Cluster::led_by(A, setup);
    cluster
        .commit_blocks(2)
        .run_for(seconds(2))
        .assert_archived();
    cluster
}

fn restart_in_turn(cluster: &mut Cluster) -> &mut Cluster {
    for replica in ALL {
        cluster.reboot([replica]).run_until_caught_up(replica);
    }
    cluster
}

fn states(cluster: &Cluster) -> Vec<(String, StoreState)> {
    let recorded = cluster.archive_status(C).recorded;
    Vec::from_iter(recorded.iter().map(|it| (it.name.to_string(), it.state)))
}

fn in_use(names: [&str; 2]) -> Vec<(String, StoreState)> {
    names.map(|it| (it.to_owned(), StoreState::InUse)).into()
}

fn has_records(cluster: &Cluster, names: [&str; 2]) -> bool {
    let mut states = states(cluster);
    states.sort_by_key(|it| it.0.clone());
    states == in_use(names)
}

fn with_a_dropped_store() -> Cluster {
    let mut cluster = with_stores(2);
    drop_store(&mut cluster, "sim://1");
    until(&mut cluster, |it| {
        state(it, "sim://1") == Some(StoreState::Dropped)
    });
    cluster
}

#[test]
fn a_new_store_at_a_dropped_ones_url_is_in_use() {
    let mut cluster = with_a_dropped_store();
    restart_in_turn(&mut cluster).run_for(seconds(5));
    assert_eq!(state(&cluster, "sim://1"), Some(StoreState::Dropped));

    cluster.bucket(1).remove("");

    until(&mut cluster, |it| has_records(it, ["sim://0", "sim://1"]));
}

#[test]
fn a_copy_of_a_dropped_store_at_a_new_url_is_in_use() {
    let mut cluster = with_a_dropped_store();
    let objects = cluster.bucket(1).objects.with_objects(|it| it.clone());
    cluster
        .add_bucket()
        .bucket(2)
        .objects
        .with_objects(|it| *it = objects);
    cluster.world.buckets.remove(1);

    until(restart_in_turn(&mut cluster), |it| {
        has_records(it, ["sim://0", "sim://2"])
    });
}

#[test]
fn the_last_store_stays_once_an_epoch_is_archived_though_no_voter_has_pruned() {
    let mut cluster = with_stores(1);
    pass_epochs(&mut cluster, 2).assert_archived();

    drop_store(&mut cluster, "sim://0");

    assert_eq!(
        state(cluster.run_for(seconds(5)), "sim://0"),
        Some(StoreState::InUse)
    );
}

#[test]
fn only_a_loss_that_is_accepted_during_a_drop_excuses_its_proof() {
    let (mut cluster, _) = pruned(2);
    lose_a_store_and_part_of_the_other(&mut cluster);
    until(&mut cluster, |it| it.archive_status(A).loss.is_some());
    cluster.commit_all(ACCEPT);

    assert_the_drop_needs_a_consent(cluster);
}

const ACCEPT: [Operation; 1] = [Operation::Control(Control::AcceptArchiveLoss { epochs: 3 })];

fn lose_a_store_and_part_of_the_other(cluster: &mut Cluster) {
    cluster.world.buckets.pop();
    let lost = restart_in_turn(cluster)
        .bucket(0)
        .remove("/log/0000000000/001/");
    assert!(!lost.is_empty());
}

fn assert_the_drop_needs_a_consent(mut cluster: Cluster) {
    drop_store(&mut cluster, "sim://1");

    let stuck = state(cluster.run_for(seconds(40)), "sim://1");
    assert_eq!(stuck, Some(StoreState::Dropping { proven_epochs: 0 }));
    let primary = cluster.primary();
    let warnings = cluster.status(primary).warnings.concat();
    assert!(warnings.contains("accept-loss --epochs 1"), "{warnings}");
    cluster.commit_all(ACCEPT);
    until(&mut cluster, |it| state(it, "sim://1").is_none());
}

#[test]
fn a_dead_stores_lag_outlasts_restarts_and_a_bare_mount_point() {
    let mut cluster = with_stores(1);
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
    let paid = cluster.commit(transfer(1, 2, 1));
    cluster.run_for(seconds(60));
    cluster
        .bucket(0)
        .divert_to([F], Arc::new(MemoryBucket::default()));

    restart_in_turn(&mut cluster).run_for(seconds(10));

    for status in ALL.map(|it| cluster.archive_status(it)) {
        assert!(
            status.lag >= seconds(70) && status.uploaded < paid.position,
            "{status:?}"
        );
    }
}

#[test]
fn a_repair_uploads_a_run_that_only_one_store_lacks() {
    let (mut cluster, _) = pruned(2);
    let lost = cluster.crash(ALL).bucket(1).remove("/run-00000000-");
    assert!(!lost.is_empty() && !cluster.verify_archive(1).is_empty());

    let check = ArchiveCheck::open(&cluster.restore_sources([]).buckets, None).unwrap();
    Replay::repair_epoch(&check, 0, Arc::new(MemoryDisk::default()), 1, &Sequential).unwrap();

    assert!(cluster.verify_archive(1).is_empty());
}

#[test]
#[should_panic(expected = "broke the guarantee Live")]
fn known_bug_w9_a_dropped_store_that_is_emptied_and_left_out_holds_up_no_start() {
    let mut cluster = with_a_dropped_store();
    cluster.bucket(1).remove("");
    cluster.run_for(seconds(30)).world.buckets.remove(1);

    restart_in_turn(&mut cluster)
        .crash(ALL)
        .start(ALL)
        .assert_serves();
}

#[test]
fn a_store_that_was_declared_gone_may_return_at_another_url_and_after_later_plans() {
    (0..3).for_each(return_a_store_that_was_declared_gone);
}

fn recover_in_place(cluster: &mut Cluster, gone: &[&str]) {
    let mut sources = cluster
        .assert_archived()
        .stop(ALL)
        .recovery_sources(ALL)
        .unwrap();
    sources.gone.extend(gone.iter().map(|it| it.to_string()));
    let plan = cluster.recover_from(&sources, None);
    cluster.start(ALL).open(&plan).assert_serves();
}

#[test]
fn a_dropped_store_may_return_with_a_branch_that_an_earlier_plan_gave_up() {
    let mut cluster = with_stores(1);
    let target = Target::Position(cluster.commit(transfer(1, 2, 1)).position);
    cluster
        .assert_serves()
        .assert_archived()
        .destroy_all_disks();
    let plan = cluster.restore(
        &Settings {
            target,
            ..Settings::default()
        },
        &[],
    );
    cluster.add_bucket().start(ALL).open(&plan);
    until(&mut cluster, |it| has_records(it, ["sim://0", "sim://1"]));
    drop_store(&mut cluster, "sim://0");
    let old = cluster.world.buckets.remove(0);
    until(restart_in_turn(&mut cluster), |it| {
        state(it, "sim://0").is_none()
    });
    recover_in_place(&mut cluster, &["sim://0"]);
    recover_in_place(&mut cluster, &[]);

    // The checker would take the puts from before the restore for new ones.
    old.service().puts.clear();
    cluster.world.buckets.push(old);

    restart_in_turn(&mut cluster)
        .run_for(seconds(20))
        .assert_serves();
}

fn return_a_store_that_was_declared_gone(later_plans: usize) {
    let mut cluster = with_stores(2);
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
    cluster
        .assert_serves()
        .run_for(seconds(5))
        .destroy_all_disks();
    cluster.bucket(0).heal();
    let objects = cluster.bucket(1).remove("");
    cluster.add_bucket();
    let moved = cluster.world.buckets.split_off(1).remove(1);
    moved.objects.with_objects(|it| it.extend(objects));
    let mut sources = cluster.restore_sources([]);
    sources.gone.push("sim://1".into());
    let plan = Plan::new(&sources, &Default::default(), &Sequential).unwrap();
    cluster
        .carry_out_restore(&plan, &sources, ALL, History::Recent)
        .unwrap();
    cluster.accept_restore(&plan, mendlog_sim::replicas(ALL), &[]);
    cluster
        .start(ALL)
        .run_for(seconds(3))
        .try_drop_anchor("sim://1");
    cluster.open(&plan).assert_serves();
    (0..later_plans).for_each(|_| recover_in_place(&mut cluster, &[]));

    cluster.world.buckets.push(moved);

    let wait = cluster
        .reboot(ALL)
        .run_for(seconds(20))
        .find_wait(mendlog_replica::WaitKind::OldDisks);
    assert_eq!(wait, None, "the cluster has halted");
    cluster.assert_serves();
}
