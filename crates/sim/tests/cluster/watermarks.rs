//! Machines that keep watermarks do not start cold on disks that are old, a copy's or unknown to them.

use mendlog_base::ReplicaId;
use mendlog_replica::WatermarkFile;
use mendlog_sim::{Cluster, Paid, Setup, millis, seconds, transfer};

use crate::fixtures::*;

/// Gives these machines system disks with no watermark.
pub fn renew(cluster: &mut Cluster, whom: impl IntoIterator<Item = u8>) -> &mut Cluster {
    for replica in whom {
        let machine = cluster.world.machine(ReplicaId(replica));
        machine.watermark = WatermarkFile::Kept(None);
    }
    cluster
}

/// A running cluster whose machines keep watermarks. Every call gives the same one.
fn running() -> Cluster {
    running_with(Setup::of(6))
}

fn running_with(setup: Setup) -> Cluster {
    let mut cluster = Cluster::led_by(A, setup);
    renew(cluster.crash(ALL), ALL).start(ALL);
    cluster.assert_serves().assert_converges();
    cluster
}

/// Such a cluster, which has taken a payment since `absent` went down.
fn running_without(absent: Option<u8>) -> Cluster {
    let mut cluster = running();
    cluster.crash(absent).assert_serves().run_for(seconds(2));
    cluster
}

/// Stops `cluster`, and gives `replica` its disk from a `copy` that has taken one more payment.
fn mount_a_clones_disk<'a>(
    cluster: &'a mut Cluster,
    copy: &mut Cluster,
    replica: u8,
) -> &'a mut Cluster {
    copy.commit(transfer(2, 1, 7));
    let disk = copy.run_for(seconds(2)).crash(ALL).disk_image(replica);
    cluster
        .crash(ALL)
        .world
        .mount_foreign(ReplicaId(replica), &disk);
    cluster
}

fn assert_objects(cluster: &mut Cluster, replica: u8, text: &str) {
    cluster.run_for(seconds(20));
    assert_eq!(cluster.leader(), None);
    let trouble = cluster.status(replica).trouble;
    assert!(trouble.contains(text), "{trouble}");
}

#[test]
fn old_disks_that_start_before_the_holders_wait_for_them() {
    let mut cluster = running();
    let old = [A, B].map(|it| cluster.disk_image(it));
    cluster.crash([E, F]).assert_serves().assert_serves();
    let paid = cluster.status(A).commit;
    cluster
        .crash(ALL)
        .roll_back(A, &old[0])
        .roll_back(B, &old[1]);

    assert_objects(cluster.start([A, B, E, F]), E, "no disk in touch has");

    cluster.start([C, D]).assert_serves().assert_converges();
    assert!(cluster.status(E).commit > paid);
    assert_eq!(cluster.status(A).warnings, [""; 0]);
}

/// Bug K110. The simulator keeps each watermark as it is at an exit, as a clean stop does.
#[test]
fn the_backups_watermarks_have_a_payment_as_soon_as_it_is_answered() {
    for absent in 0..5 {
        let mut cluster = running();
        let old = ALL.map(|it| cluster.disk_image(it));
        let primary = cluster.primary();
        let mut backups = Vec::from_iter(cluster.all_but([primary]));
        backups.remove(absent);
        let paid = cluster.commit(transfer(1, 2, 100));
        cluster.crash(ALL);
        for &backup in &backups {
            cluster.roll_back(backup, &old[backup as usize]);
        }

        cluster.start(backups.clone());

        assert_objects(&mut cluster, backups[0], "no disk in touch has");
        cluster.start(ALL).assert_serves().assert_holds(paid);
    }
}

#[test]
fn the_watermark_of_a_machine_with_an_empty_disk_counts_even_once_it_is_down() {
    let mut cluster = running();
    let old = ALL.map(|it| cluster.disk_image(it));
    cluster.assert_serves().assert_converges().crash(ALL);
    for replica in ALL {
        cluster.roll_back(replica, &old[replica as usize]);
    }
    renew(&mut cluster, [A, B, C, D, E]).wipe([F]);
    cluster.start([A, B, C, F]).run_for(seconds(5));

    assert_objects(cluster.crash([F]).start([D]), A, "machine of replica 5");
}

#[test]
fn a_longer_log_that_has_left_the_watermark_does_not_start() {
    let mut copy = running();
    copy.crash(ALL).start(ALL);
    for _ in 0..5 {
        copy.assert_serves();
    }
    copy.assert_converges().crash(ALL);
    let mut real = running();
    real.assert_serves().assert_converges();
    for replica in ALL.map(ReplicaId) {
        copy.world.machine(replica).watermark = real.world.machine(replica).watermark;
    }

    assert_objects(copy.start(ALL), A, "no disk in touch has");
}

#[test]
fn a_clones_disk_that_extends_an_idle_log_does_not_win_a_cold_start() {
    let mut copy = running();
    copy.commit(transfer(2, 1, 7));
    copy.assert_converges().crash(ALL);
    let mut cluster = running();
    let disk = copy.disk_image(E);
    cluster.crash(ALL).world.mount_foreign(ReplicaId(E), &disk);

    assert_objects(cluster.start(ALL), A, "either their disks are a copy's");
    let trouble = cluster.status(A).trouble;
    assert!(
        !trouble.contains("after a start"),
        "there was none: {trouble}"
    );
}

#[test]
fn a_clones_disk_does_not_win_beside_a_replaced_machine_or_one_that_lagged() {
    for has_lagged in [false, true] {
        let [mut copy, mut cluster] = [(); 2].map(|()| running_without(has_lagged.then_some(C)));
        mount_a_clones_disk(&mut cluster, &mut copy, E);

        match has_lagged {
            true => cluster.start([C, D, E, F]),
            false => renew(&mut cluster, [A]).wipe([A]).start(ALL),
        };

        assert_objects(&mut cluster, D, "either their disks are a copy's");
    }
}

#[test]
fn a_machine_whose_watermark_a_running_cluster_lacks_joins_and_says_so_for_good() {
    for later_payments in [0, 6] {
        let mut real = running();
        real.assert_serves().assert_serves().assert_converges();
        let mut cluster = running();
        cluster.crash(ALL).start([A, B, C, D, E]).primary();
        for _ in 0..later_payments {
            cluster.assert_serves();
        }
        let last = ReplicaId(F);
        cluster.world.machine(last).watermark = real.world.machine(last).watermark;

        cluster.start([F]).run_for(seconds(5));
        cluster.crash(ALL).start(ALL).assert_serves();

        let warnings = cluster.status(F).warnings.concat();
        assert!(warnings.contains("the ledger now lacks"), "{warnings}");
    }
}

#[test]
fn new_machines_start_cold_only_if_every_seat_agrees_on_the_ledger() {
    let mut cluster = running();
    renew(cluster.crash(ALL), ALL);

    assert_objects(cluster.start([A, B, C, D]), A, "have no founding files");

    cluster.start([E, F]).assert_serves();
}

#[test]
fn watermarks_hold_up_no_power_cut_replaced_machine_or_start_with_a_site_down() {
    let mut cluster = running();
    cluster.crash(ALL).start([C, D, E, F]).assert_serves();
    cluster.crash(ALL).start([A, B, C, D]).assert_serves();
    cluster.start(ALL).assert_converges().crash(ALL).wipe([A]);
    cluster.start(ALL).assert_serves().assert_converges();
    renew(cluster.crash(ALL), [A, B, C]).start([A, B, C, D]);
    cluster.assert_serves().start(ALL).assert_converges();
    assert!(ALL.iter().all(|&it| cluster.status(it).warnings.is_empty()));
}

#[test]
fn neither_a_restart_nor_a_new_candidate_ends_the_wait_for_a_watermark() {
    for (is_restarted, candidate) in [(true, A), (true, D), (false, D)] {
        let mut cluster = running();
        let old = ALL.map(|it| cluster.disk_image(it));
        let paid = cluster.commit(transfer(1, 2, 100));
        cluster.assert_converges().crash(ALL);
        for replica in [A, B, C, D] {
            cluster.roll_back(replica, &old[replica as usize]);
        }
        renew(&mut cluster, [A, B, C, D]).wipe([F]);
        cluster
            .start([A, B, C, F])
            .run_for(seconds(5))
            .crash([F])
            .run_for(seconds(2));
        if is_restarted {
            cluster.crash([A, B, C]).start([A, B, C]);
        }

        assert_objects(
            cluster.nominate(candidate).start([D]),
            A,
            "no disk in touch has",
        );

        cluster.always_end_waits(mendlog_replica::WaitKind::Log);
        cluster.heal().start([E]).assert_serves().assert_holds(paid);
    }
}

#[test]
fn a_restart_of_a_replica_that_lagged_lets_no_clones_disk_win() {
    let [mut copy, mut cluster] = [(); 2].map(|()| running_without(Some(C)));
    mount_a_clones_disk(&mut cluster, &mut copy, E).start([C, D, E, F]);
    assert_objects(&mut cluster, D, "either their disks are a copy's");

    cluster.crash([C]).start([C]);

    assert_objects(&mut cluster, D, "either their disks are a copy's");
}

/// Has A and B commit a payment that C misses, stops `cluster`, and rolls the machines D, E and F back
/// whole. A and B can then call the other four, but hear none of them.
fn roll_back_all_but_the_deaf(cluster: &mut Cluster, has_cold_start: bool) -> Paid {
    let old = [D, E, F].map(|it| (it, cluster.disk_image(it)));
    match has_cold_start {
        true => cluster.crash(ALL).start([A, B, D, E, F]),
        false => cluster.crash([C]),
    };
    let paid = cluster.assert_serves().commit(transfer(1, 2, 100));
    cluster.run_for(seconds(2)).crash(ALL);
    cluster.cut([C, D, E, F], [A, B]);
    for (replica, image) in &old {
        let machine = cluster.world.machine(ReplicaId(*replica));
        if machine.watermark != WatermarkFile::NotKept {
            machine.watermark = WatermarkFile::Kept(None);
        }
        cluster.roll_back(*replica, image);
    }
    paid
}

#[test]
fn old_machines_wait_for_voters_that_they_cannot_call_back() {
    for has_cold_start in [true, false] {
        for mut cluster in [running(), six()] {
            let paid = roll_back_all_but_the_deaf(&mut cluster, has_cold_start);

            cluster.start([A, B]).run_for(seconds(3)).start(ALL);

            assert_objects(&mut cluster, D, "cannot be called back");
            cluster.always_end_waits(mendlog_replica::WaitKind::Log);
            cluster.heal().assert_serves().assert_holds(paid);
        }
    }
}

#[test]
fn old_machines_let_the_callers_vote_whenever_the_network_heals() {
    for delay in (0..1500).step_by(100) {
        let mut cluster = six();
        let paid = roll_back_all_but_the_deaf(&mut cluster, true);
        cluster.start(ALL).run_for(seconds(10) + millis(delay));

        cluster.always_end_waits(mendlog_replica::WaitKind::Log);
        cluster.heal().assert_serves().assert_holds(paid);
    }
}

#[test]
fn old_machines_also_wait_for_such_voters_if_all_start_at_once() {
    let mut cluster = running();
    roll_back_all_but_the_deaf(&mut cluster, true);

    assert_objects(cluster.start(ALL), D, "cannot be called back");
}

#[test]
fn right_disks_start_without_voters_that_they_cannot_call_back() {
    for mut cluster in [running(), six()] {
        let paid = cluster.commit(transfer(1, 2, 100));
        // A and B are left with a batch that was never committed.
        cluster.cut([A, B], [C, D, E, F]);
        cluster.submit(A, transfer(1, 2, 1));
        cluster.run_for(millis(20)).crash(ALL).heal();

        cluster.cut([C, D, E, F], [A, B]).start(ALL);

        cluster.run_for(seconds(10));
        assert!(cluster.leader().is_some());
        cluster.heal().assert_serves().assert_holds(paid);
    }
}

#[test]
fn a_voter_that_keeps_restarting_and_cannot_be_called_back_holds_up_no_start() {
    let mut cluster = running();
    cluster.crash(ALL).cut([C, D, E, F], [A]);
    cluster.start([C, D, E, F]);

    for _ in 0..40 {
        cluster.start([A]).run_for(millis(250)).crash([A]);
    }

    assert!(cluster.leader().is_some());
}

/// Old machines that have waited for two callers, which have then been paused for this many seconds.
fn with_callers_paused_for(pause: u64) -> Cluster {
    let mut cluster = running();
    roll_back_all_but_the_deaf(&mut cluster, true);
    assert_objects(cluster.start(ALL), D, "cannot be called back");
    cluster.pause([A, B]).run_for(seconds(pause));
    cluster
}

#[test]
fn a_short_pause_of_the_callers_does_not_end_the_wait_for_them() {
    let mut cluster = with_callers_paused_for(20);

    assert_objects(cluster.resume([A, B]), D, "cannot be called back");
}

#[test]
fn no_silence_of_the_callers_and_no_restart_ends_the_wait_for_them() {
    let mut cluster = running_with(Setup {
        has_machine_ids: true,
        ..Setup::of(6)
    });
    let paid = roll_back_all_but_the_deaf(&mut cluster, true);
    assert_objects(cluster.start(ALL), D, "cannot be called back");

    assert_eq!(cluster.pause([A, B]).run_for(seconds(60)).leader(), None);
    cluster.crash(ALL).start([C, D, E, F]);
    assert_eq!(cluster.run_for(seconds(60)).leader(), None);

    cluster.always_end_waits(mendlog_replica::WaitKind::Log);
    cluster.heal().start(ALL).assert_serves().assert_holds(paid);
}
