//! A cold start waits for the operator if the clocks have moved on by over a day.

use mendlog_replica::WaitKind;
use mendlog_sim::{Cluster, Setup, hold, seconds};

use crate::fixtures::*;

const DAY: i64 = 86_400;

/// A cluster with a hold of 30 hours, which has just restarted with its clocks `ahead` seconds on.
fn restarted(replicas: u8, ahead: i64) -> Cluster {
    let mut cluster = Cluster::led_by(A, Setup::of(replicas));
    cluster.commit(hold(1, 2, 100, 30 * 3600));
    cluster
        .stop(0..replicas)
        .jump_clock(0..replicas, ahead)
        .start(0..replicas);
    cluster
}

#[test]
fn no_restart_ends_the_wait_on_fast_clocks_and_correcting_them_keeps_the_hold() {
    for replicas in [1, 3, 6] {
        let mut cluster = restarted(replicas, 2 * DAY);
        cluster.run_for(seconds(10)).assert_waits(WaitKind::Time);
        for replica in 0..replicas {
            cluster.reboot([replica]).run_for(seconds(6));
        }
        cluster
            .reboot(0..replicas)
            .run_for(seconds(10))
            .assert_waits(WaitKind::Time);

        cluster
            .jump_clock(0..replicas, -2 * DAY)
            .run_for(seconds(10))
            .assert_serves();
        assert_eq!(cluster.status(A).open_holds, 1);
    }
}

#[test]
fn the_operator_confirms_the_time_once() {
    let mut cluster = restarted(6, 2 * DAY);
    cluster.run_for(seconds(5)).end_wait(WaitKind::Time);
    assert_eq!(cluster.run_for(seconds(5)).status(A).open_holds, 0);
    cluster.reboot(ALL).assert_serves();
}

#[test]
fn a_start_within_a_day_does_not_wait() {
    let mut cluster = restarted(6, DAY - 60);
    assert_eq!(cluster.assert_serves().status(A).open_holds, 1);
}

#[test]
fn an_idle_cluster_that_restarts_every_twenty_hours_never_waits() {
    for replicas in [1, 6] {
        let mut cluster = Cluster::led_by(A, Setup::of(replicas));
        for _ in 0..3 {
            cluster.stop(0..replicas).jump_clock(0..replicas, 20 * 3600);
            cluster.start(0..replicas).run_for(seconds(5));
        }
        cluster.assert_serves();
    }
}

#[test]
#[should_panic(expected = "the hold expired early")]
fn known_bug_g12_fast_clocks_that_join_a_cold_start_late_expire_no_hold() {
    let mut cluster = Cluster::led_by(A, Setup::of(6));
    cluster.commit(hold(1, 2, 100, 30 * 3600));
    cluster.stop(ALL).jump_clock([C, D, E, F], 2 * DAY);
    cluster.start([A, B, C, D]).run_for(seconds(5));
    cluster.start([E, F]).run_for(seconds(10));
    assert_eq!(cluster.status(A).open_holds, 1, "the hold expired early");
}
