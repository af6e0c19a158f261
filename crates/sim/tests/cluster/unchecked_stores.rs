//! A running cluster compares each store before it uploads there, and halts if one holds payments that
//! nobody gave up.

use mendlog_archive::OutageCause;
use mendlog_base::Position;
use mendlog_offline::restore::{Settings, Target};
use mendlog_replica::WaitKind;
use mendlog_sim::{Cluster, Setup, seconds, transfer};

use crate::cold_start::{restart_in_turn, rolled_back, stopped, take_store};
use crate::fixtures::*;
use crate::pruning::{archived, pass_epochs};
use crate::recovery::recover_without_the_archive;

/// Gives the only store's objects another URL, for the replicas that start from now on.
fn move_store(cluster: &mut Cluster) -> &mut Cluster {
    let objects = cluster.bucket(0).objects.with_objects(|it| it.clone());
    cluster.add_bucket().world.buckets.remove(0);
    cluster.bucket(0).objects.with_objects(|it| *it = objects);
    cluster
}

#[test]
fn a_backup_that_answered_at_the_start_does_not_vouch_for_the_store() {
    let objects = rolled_back()
        .bucket(0)
        .objects
        .with_objects(|it| it.clone());
    let mut cluster = stopped();
    cluster.start(ALL).run_for(seconds(5));
    move_store(&mut cluster)
        .bucket(0)
        .objects
        .with_objects(|it| *it = objects);
    let primary = cluster.primary();
    let backup = cluster.all_but([primary])[0];

    cluster.reboot([backup]).assert_waits(WaitKind::OldDisks);
}

#[test]
fn a_store_for_which_a_backup_stood_in_halts_the_cluster_when_it_is_mounted_again() {
    for (epochs, is_running) in [(3, false), (3, true), (0, true)] {
        let [mut later, mut cluster] = [(); 2].map(|()| {
            let mut cluster = Cluster::led_by(A, archived(6, seconds(0)));
            cluster.assert_archived().crash(ALL).start(ALL);
            cluster
        });
        later.assert_serves().assert_archived();
        let objects = later.bucket(0).objects.with_objects(|it| it.clone());
        cluster.commit(transfer(2, 1, 9));
        pass_epochs(&mut cluster, epochs).assert_archived();
        assert!(cluster.ended_epochs() as usize >= epochs);
        if !is_running {
            cluster.crash(ALL);
        }

        cluster.bucket(0).objects.with_objects(|it| *it = objects);

        cluster.start(ALL).assert_waits(WaitKind::OldDisks);
    }
}

#[test]
fn payments_that_reach_a_store_after_a_restore_has_opened_halt_the_next_cold_start() {
    let later = rolled_back().bucket(0).remove("");
    let mut cluster = stopped();
    cluster.destroy_all_disks();
    let plan = cluster.restore(&Default::default(), &[]);
    cluster
        .start(ALL)
        .open(&plan)
        .assert_serves()
        .run_for(seconds(20));
    cluster.crash(ALL).start(ALL).assert_serves().crash(ALL);

    cluster
        .bucket(0)
        .objects
        .with_objects(|it| it.extend(later));

    cluster.start(ALL).assert_waits(WaitKind::OldDisks);
}

#[test]
fn another_log_that_arrives_in_a_store_in_use_halts_the_cluster_until_a_plan_chooses() {
    let copy = rolled_back().bucket(0).remove("/log/");
    let mut cluster = stopped();
    let paid = cluster.start(ALL).commit(transfer(2, 1, 9));
    cluster.commit_blocks(3).run_for(seconds(3));

    (cluster.bucket(0).objects).with_objects(|it| it.extend(copy));

    cluster
        .run_for(seconds(65))
        .assert_waits(WaitKind::OldDisks);
    restart_in_turn(&mut cluster).assert_waits(WaitKind::OldDisks);
    cluster
        .end_wait(WaitKind::OldDisks)
        .assert_holds(paid)
        .assert_serves();
}

/// A stopped cluster that has never had a store.
fn stopped_without_a_store() -> Cluster {
    let mut cluster = Cluster::led_by(A, Setup::of(6));
    cluster.commit_blocks(3).settle().crash(ALL);
    cluster
}

/// Bug K10.
#[test]
fn disks_from_before_the_archive_do_not_take_its_bare_mount_point_for_a_new_store() {
    let mut later = stopped_without_a_store();
    restart_in_turn(later.start(ALL).assert_converges().add_bucket());
    later.commit_blocks(3).assert_archived();

    let mut cluster = stopped_without_a_store();
    cluster.add_bucket().start(ALL);
    cluster.assert_waits(WaitKind::Store);
    assert_eq!(cluster.bucket(0).keys(""), [""; 0]);

    take_store(&mut cluster, later.run_for(seconds(60)));
    cluster.assert_waits(WaitKind::OldDisks);
}

#[test]
fn a_store_that_a_recovery_never_heard_of_halts_the_cluster_that_is_given_it() {
    let mut later = stopped_without_a_store();
    later
        .add_bucket()
        .start(ALL)
        .end_wait(WaitKind::Store)
        .assert_serves()
        .assert_archived();
    for is_dropped in [false, true] {
        let mut cluster = stopped_without_a_store();
        let plan = recover_without_the_archive(&mut cluster);
        if is_dropped {
            take_store(cluster.add_bucket(), &later);
            cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
            cluster
                .start(ALL)
                .end_wait(WaitKind::Store)
                .open(&plan)
                .assert_serves();
            cluster.bucket(0).heal();
        } else {
            cluster
                .run_for(seconds(1))
                .start(ALL)
                .open(&plan)
                .assert_serves();
            later.run_for(seconds(60));
            take_store(cluster.add_bucket(), &later);
            cluster.reboot([F]);
        }

        cluster.assert_waits(WaitKind::OldDisks);
    }
}

#[test]
fn old_disks_halt_for_an_incarnation_that_is_known_only_by_its_blocks() {
    let mut later = stopped();
    let plan = recover_without_the_archive(&mut later);
    later
        .start(ALL)
        .open(&plan)
        .assert_serves()
        .assert_archived();
    later.crash(ALL).bucket(0).remove("incarnations/");
    let mut cluster = stopped();
    take_store(&mut cluster, &later);

    cluster.start(ALL).assert_waits(WaitKind::OldDisks);
}

#[test]
fn an_earlier_incarnations_late_payments_are_an_alarm_and_halt_the_next_cold_start() {
    let unlisted = rolled_back().bucket(0).remove("/log/");
    let mut cluster = stopped();
    let sources = cluster.recovery_sources(ALL).unwrap();
    let plan = cluster.recover_from(&sources, None);

    cluster
        .start(ALL)
        .open(&plan)
        .assert_serves()
        .assert_archived();

    (cluster.bucket(0).objects).with_objects(|it| it.extend(unlisted));

    let warnings = restart_in_turn(&mut cluster)
        .run_for(seconds(5))
        .assert_serves()
        .status(A)
        .warnings;
    assert!(
        warnings.concat().contains("an earlier incarnation"),
        "{warnings:?}"
    );

    cluster.reboot(ALL).assert_waits(WaitKind::OldDisks);
}

#[test]
fn a_record_of_a_fork_makes_a_cold_start_look_behind_the_archived_epochs() {
    let [mut later, mut cluster] = [(); 2].map(|()| {
        let mut cluster = Cluster::led_by(A, archived(6, seconds(0)));
        cluster.assert_archived().crash(ALL).start(ALL);
        cluster
    });
    let objects = later
        .assert_serves()
        .assert_archived()
        .bucket(0)
        .remove("/log/");
    cluster.commit(transfer(2, 1, 9));
    let ledger = cluster.status(A).founding.unwrap().ledger;
    pass_epochs(&mut cluster, 3).assert_archived().crash(ALL);

    let store = cluster.bucket(0).objects.clone();
    store.with_objects(|it| it.extend(objects));
    let archive = mendlog_archive::Archive::new(store, ledger, 0, cluster.world.setup.geometry);
    archive.put_forked(0).unwrap();

    cluster.start(ALL).assert_waits(WaitKind::OldDisks);
}

#[test]
fn a_store_that_takes_its_backups_place_unseen_halts_a_running_cluster() {
    for is_idle in [true, false] {
        let objects = rolled_back()
            .bucket(0)
            .objects
            .with_objects(|it| it.clone());
        let mut cluster = stopped();
        // These must be other processes than those that went on with the real store.
        cluster.run_for(seconds(1)).start(ALL).run_for(seconds(5));
        if !is_idle {
            cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
            cluster.commit(transfer(2, 1, 9));
            restart_in_turn(cluster.commit_blocks(20));
        }

        cluster.bucket(0).objects.with_objects(|it| *it = objects);
        cluster.bucket(0).heal();

        cluster.assert_waits(WaitKind::OldDisks);
    }
}

/// A destroyed cluster, with the position before its last `payments`, and the keys of their objects.
fn destroyed_after(payments: usize) -> (Cluster, Position, Vec<String>) {
    let setup = Setup {
        buckets: 1,
        ..Setup::of(6)
    };
    let mut cluster = Cluster::led_by(A, setup);
    let earlier = cluster.assert_archived().bucket(0).keys("/log/");
    let position = cluster.world.truth.commit_position();
    for _ in 0..payments {
        cluster.assert_serves().assert_archived();
    }
    cluster.destroy_all_disks();
    let mut keys = cluster.bucket(0).keys("/log/");
    keys.retain(|it| !earlier.contains(it));
    (cluster, position, keys)
}

/// Bug W221.
#[test]
fn an_unreadable_object_of_a_log_that_was_given_up_does_not_keep_its_store_out_of_use() {
    for (payments, nth) in [(3, 0), (3, 1), (3, 2), (1, 0)] {
        let (mut cluster, kept, given_up) = destroyed_after(payments);
        let settings = Settings {
            target: Target::Position(kept),
            ..Settings::default()
        };
        let plan = cluster.restore(&settings, &[]);
        cluster.bucket(0).make_unreadable(&given_up[nth]);

        cluster.start(ALL).open(&plan).assert_archived();
        cluster.reboot(ALL).assert_serves().assert_archived();
    }
}

#[test]
fn an_unreadable_object_that_no_plan_saw_is_named_and_halts_the_cluster_once_it_can_be_read() {
    let (mut cluster, _, unseen) = destroyed_after(1);
    let objects = cluster.bucket(0).remove(&unseen[0]);
    let plan = cluster.restore(&Settings::default(), &[]);
    let paid = cluster.start(ALL).open(&plan).commit(transfer(1, 2, 7));
    cluster.assert_archived().stop(ALL);
    (cluster.bucket(0).objects).with_objects(|it| it.extend(objects));
    cluster.bucket(0).make_unreadable(&unseen[0]);

    cluster.start(ALL).assert_waits(WaitKind::Store);
    let warnings = cluster.run_for(seconds(20)).status(A).warnings;
    assert!(warnings.concat().contains(&unseen[0]), "{warnings:?}");

    cluster.bucket(0).service().unreadable.clear();
    cluster.assert_waits(WaitKind::OldDisks);
    cluster.end_wait(WaitKind::OldDisks).assert_holds(paid);
}

#[test]
fn the_first_incarnations_entries_halt_the_cluster_if_a_second_plan_did_not_see_them() {
    let (mut cluster, kept, mut unseen) = destroyed_after(2);
    let first = cluster.restore(&Settings::default(), &[]);
    let its_log = format!("{:016x}/log/", first.founding.incarnation);
    unseen.extend(cluster.bucket(0).keys(&its_log));
    let objects = Vec::from_iter(unseen.iter().flat_map(|it| cluster.bucket(0).remove(it)));
    cluster.destroy_all_disks();
    let plan = cluster.restore(&Settings::default(), &[]);
    assert_eq!(plan.kept.position, kept);
    let paid = cluster.start(ALL).open(&plan).commit(transfer(1, 2, 7));

    (cluster.bucket(0).objects).with_objects(|it| it.extend(objects));

    cluster.reboot(ALL).assert_waits(WaitKind::OldDisks);
    cluster.end_wait(WaitKind::OldDisks).assert_holds(paid);
}
