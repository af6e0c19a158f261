//! Only the operator can confirm a leap of over a day. Until then a cold start serves nothing, and a
//! running cluster only what does not depend on the time.

use mendlog_base::ReplicaId;
use mendlog_replica::{Call, Rejection, Unavailability, WaitKind};
use mendlog_sim::{Cluster, Setup, hold, seconds, transfer};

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

/// Asserts that the running cluster waits for the operator, keeps its hold, takes no other, and pays.
#[track_caller]
fn assert_doubts_the_leap(cluster: &mut Cluster) {
    cluster.run_for(seconds(10)).commit(transfer(1, 2, 1));
    let primary = cluster.primary();
    let status = cluster.status(primary);
    assert_eq!(status.open_holds, 1, "the hold expired early");
    assert!(status.warnings.concat().contains("mendlog accept-time"));
    let request = cluster.request(hold(1, 2, 100, 60));
    assert_eq!(
        cluster.ask(primary, Call::Write(request)),
        Err(Rejection::Unavailable(Unavailability::ClockInDoubt))
    );
    let log = cluster.read_log();
    assert!(log[log.len() - 1].time - log[0].time < seconds(3600));
}

/// A cluster with a hold of 30 hours, which served with two fast clocks before two more joined.
fn joined_late() -> Cluster {
    let mut cluster = Cluster::led_by(A, Setup::of(6));
    cluster.commit(hold(1, 2, 100, 30 * 3600));
    cluster.stop(ALL).jump_clock([C, D, E, F], 2 * DAY);
    cluster.start([A, B, C, D]).run_for(seconds(5));
    cluster.start([E, F]);
    cluster
}

#[test]
fn fast_clocks_that_join_a_cold_start_late_expire_no_hold() {
    let mut cluster = joined_late();
    assert_doubts_the_leap(&mut cluster);
    for replica in ALL {
        assert_doubts_the_leap(cluster.reboot([replica]));
    }
    cluster.reboot(ALL).assert_waits(WaitKind::Time);

    cluster.jump_clock([C, D, E, F], -2 * DAY);
    cluster.run_for(seconds(5)).commit(hold(1, 2, 100, 2));
    assert_eq!(cluster.run_for(seconds(4)).status(A).open_holds, 1);
    assert_eq!(cluster.find_wait(WaitKind::Time), None);
}

#[test]
fn a_leap_that_is_accepted_in_a_running_cluster_stays_accepted() {
    let mut cluster = joined_late();
    cluster.run_for(seconds(5)).end_wait(WaitKind::Time);
    assert_eq!(cluster.run_for(seconds(5)).status(A).open_holds, 0);
    cluster.reboot(ALL).commit(hold(1, 2, 100, 60));
}

#[test]
fn fast_clocks_that_arrive_by_a_rolling_restart_expire_no_hold() {
    for replicas in [3, 5, 6] {
        let mut cluster = restarted(replicas, 0);
        for replica in 0..replicas {
            cluster.run_for(seconds(3)).stop([replica]);
            cluster.jump_clock([replica], 2 * DAY).start([replica]);
        }
        assert_doubts_the_leap(&mut cluster);
    }
}

#[test]
fn a_leap_of_the_monotonic_clocks_too_expires_no_hold() {
    for replicas in [1, 6] {
        let mut cluster = restarted(replicas, 0);
        cluster.run_for(seconds(3));
        for replica in (0..replicas).map(ReplicaId) {
            let leap = seconds(2 * DAY as u64);
            cluster.world.advance_monotonic_clock(replica, leap);
        }
        assert_doubts_the_leap(cluster.jump_clock(0..replicas, 2 * DAY));
        cluster.reboot(0..replicas).assert_waits(WaitKind::Time);
    }
}

#[test]
fn a_replica_that_is_rebuilt_during_a_leap_does_not_confirm_it() {
    let mut cluster = joined_late();
    cluster.run_for(seconds(5)).stop([F]).wipe([F]).start([F]);
    let primary = cluster.run_for(seconds(20)).primary();
    cluster.nominate(F).reboot([primary]).run_until_leading(F);
    assert_doubts_the_leap(cluster.heal());
}

#[test]
fn a_primary_that_was_away_from_an_idle_cluster_for_days_sees_no_leap() {
    let mut cluster = Cluster::led_by(A, Setup::of(6));
    cluster.crash([F]);
    for _ in 0..3 {
        cluster.crash(A..F).jump_clock(ALL, 20 * 3600);
        cluster.start(A..F).run_for(seconds(5));
    }
    let primary = cluster.start([F]).run_for(seconds(2)).primary();
    cluster.nominate(F).stop([primary]).run_until_leading(F);
    cluster.heal().commit(hold(1, 2, 100, 60));
}
