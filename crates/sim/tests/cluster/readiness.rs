//! A replica whose acks do not reach the primary, or a cluster that cannot commit, must say so.

use mendlog_base::ReplicaId;
use mendlog_replica::Lane;
use mendlog_sim::{Cluster, Messages, millis, seconds, transfer};

use crate::fixtures::*;

/// Asserts that exactly the replicas in `whom` report trouble, and that it mentions `text`.
#[track_caller]
fn assert_trouble(cluster: &Cluster, whom: &[u8], text: &str) {
    for replica in ALL {
        let trouble = cluster.status(replica).trouble;
        if whom.contains(&replica) {
            assert!(trouble.contains(text), "r{replica} says {trouble:?}");
        } else {
            assert_eq!(trouble, "", "r{replica}");
        }
    }
}

#[test]
fn a_backup_whose_disk_finishes_no_write_reports_trouble() {
    let mut cluster = six();
    cluster.forbid_last_resorts();
    let until = cluster.world.now() + seconds(5);
    for replica in [E, F] {
        cluster.world.machine(ReplicaId(replica)).stalled_until = until;
    }
    cluster.commit(transfer(1, 2, 1));

    assert_trouble(cluster.run_for(seconds(3)), &[E, F], "writes to its disk");
    assert_trouble(cluster.run_for(seconds(3)), &[], "");
}

#[test]
fn no_last_resort_is_advised_however_many_disks_stall() {
    for stalled in [&ALL[..1], &ALL[..3], &ALL[3..], &ALL[..]] {
        for restarted in [&[][..], &ALL[..]] {
            let mut cluster = six();
            cluster.forbid_last_resorts();
            let until = cluster.world.now() + seconds(15);
            for &replica in stalled {
                cluster.world.machine(ReplicaId(replica)).stalled_until = until;
            }
            cluster.submit(A, transfer(1, 2, 1));
            cluster
                .run_for(seconds(2))
                .reboot(restarted.iter().copied());
            cluster.run_for(seconds(14)).assert_serves();
        }
    }
}

#[test]
fn a_backup_that_is_just_below_its_reserve_reports_trouble() {
    let mut cluster = six();
    cluster.forbid_last_resorts();
    let nearly_full = cluster.world.setup.tuning.reserve_bytes - 1;
    cluster.leave_room([E, F], nearly_full).run_for(seconds(2));

    assert_trouble(&cluster, &[E, F], "disk is full");
}

#[test]
fn a_backup_that_the_primary_does_not_hear_reports_trouble() {
    let mut cluster = six();
    cluster.forbid_last_resorts();
    cluster.cut([E, F], [A, B, C, D]).run_for(seconds(4));

    assert_trouble(&cluster, &[E, F], "does not hear it");
    assert_trouble(cluster.heal().run_for(seconds(1)), &[], "");
}

#[test]
fn a_backup_that_hears_all_but_the_primary_does_not_advise_recovery() {
    let mut cluster = six();
    cluster.cut([A], [F]).cut([F], [A]).run_for(seconds(5));

    assert_trouble(&cluster, &[F], "does not hear the primary");
    assert_trouble(cluster.heal().run_for(seconds(1)), &[], "");
}

#[test]
fn every_replica_reports_trouble_while_the_fourth_is_rebuilding() {
    let mut cluster = with_checkpoints();
    cluster.forbid_last_resorts();
    cluster.lose(Messages::of("blocks").to([D]));
    cluster.begin_rebuild(D).stop([E, F]).run_for(seconds(1));

    for _ in 0..30 {
        cluster.run_for(millis(100));
        for replica in [A, B, C] {
            let trouble = cluster.status(replica).trouble;
            assert!(trouble.contains("to rebuild"), "r{replica}: {trouble:?}");
        }
    }
    cluster.clear_rules_for("blocks").assert_serves();
    assert_eq!(cluster.run_for(seconds(1)).status(A).trouble, "");
}

#[test]
fn a_replica_that_waits_for_its_peers_reports_its_free_space() {
    let mut cluster = Cluster::of(6);
    cluster
        .crash(ALL)
        .wipe([B])
        .start([A, B])
        .run_for(seconds(2));

    assert!(cluster.status(A).free_bytes > 0);
    assert!(cluster.status(B).free_bytes > 0);
}

#[test]
fn recover_is_not_advised_while_replicas_are_down_and_can_be_started() {
    let mut cluster = Cluster::of(6);
    cluster.forbid_last_resorts();

    cluster.crash([A, B, C]).run_for(seconds(3));
    assert!(cluster.status(D).trouble.contains("start or reconnect"));
    // A lost disk does not call for it either, while the others can be started.
    cluster.wipe([A]).start([A]).run_for(seconds(3));
    cluster.start([B, C]).assert_converges();
}

#[test]
fn recover_is_not_advised_when_every_disk_is_whole_and_too_slow_to_form_a_view() {
    let mut cluster = Cluster::of(6);
    cluster.forbid_last_resorts();

    cluster.crash(ALL).stall([A, B, C], Lane::Superblock);
    cluster.start(ALL).run_for(seconds(5));

    let trouble = cluster.status(F).trouble;
    assert!(trouble.contains("slow or failing"), "{trouble}");
    cluster.unstall(ALL, Lane::Superblock).assert_converges();
}

#[test]
fn every_replica_names_recover_once_three_disks_are_lost_and_nothing_is_left_to_start() {
    let mut cluster = Cluster::of(6);

    cluster.crash(ALL).wipe([A, B, C]).start(ALL);

    for replica in ALL {
        let trouble = cluster.run_for(seconds(3)).status(replica).trouble;
        assert!(trouble.contains("mendlog recover"), "{trouble}");
    }
}

#[test]
fn a_cluster_whose_other_machines_may_be_gone_points_to_the_runbook() {
    let mut cluster = Cluster::of(6);
    cluster.forbid_last_resorts();

    // With too few running, and with enough of which one is empty.
    cluster.crash(ALL).wipe([C]);
    for started in [&[D, E, F][..], &[C]] {
        cluster.start(started.to_vec()).run_for(seconds(3));
        for &replica in started.iter().chain(&[F]) {
            let trouble = cluster.status(replica).trouble;
            assert!(trouble.contains("\"A lost site\""), "{trouble}");
        }
    }
}
