//! Two processes that run under one replica number: a cloned machine, or a staging cluster that was
//! copied from the real one.
//!
//! A world has one machine for each replica number, so each test runs two worlds with the same
//! history.

use mendlog_offline::restore::RestoreError;
use mendlog_sim::{Cluster, Messages, Setup, millis, seconds, transfer};

use crate::fixtures::*;
use crate::startup::contents;

/// Returns the real cluster and a running copy of it. Replica A leads the same view in both, but
/// each of the twelve processes has a different random boot ID.
fn with_running_copy() -> (Cluster, Cluster) {
    let mut real = six();
    let mut copy = six();
    copy.world.rng = copy.world.rng.fork();
    for cluster in [&mut real, &mut copy] {
        cluster
            .run_for(millis(200))
            .nominate(A)
            .reboot(ALL)
            .run_until_leading(A)
            .assert_converges()
            .heal();
    }
    assert_eq!(real.status(A).view, copy.status(A).view);
    (real, copy)
}

/// Runs both clusters for a second, and delivers the messages that the copy's network holds back
/// (those for E) to the real E. This imitates a copy whose `--peers` option has the real E's
/// address.
fn run_with_real_address_for_e(real: &mut Cluster, copy: &mut Cluster) {
    for _ in 0..50 {
        let misdirected = copy.run_for(millis(20)).take_held(Messages::all());
        real.deliver(misdirected).run_for(millis(20));
    }
}

#[test]
fn a_backup_does_not_commit_the_entries_of_a_copy_of_the_cluster_that_has_its_address() {
    let (mut real, mut copy) = with_running_copy();
    let foreign = copy.hold(Messages::all().to([E])).commit(transfer(2, 1, 7));

    run_with_real_address_for_e(&mut real, &mut copy);
    assert!(real.status(E).commit < foreign.position);

    let x = real.commit(transfer(1, 2, 100));
    real.assert_converges().assert_holds(x);
}

#[test]
fn a_view_change_in_a_copy_of_the_cluster_does_not_depose_the_real_primary() {
    let (mut real, mut copy) = with_running_copy();
    let view = real.status(A).view;
    copy.hold(Messages::all().to([E])).stop([A]);

    run_with_real_address_for_e(&mut real, &mut copy);
    assert!(copy.status(B).view > view);
    assert_eq!(ALL.map(|replica| real.status(replica).view), [view; 6]);
}

#[test]
fn a_disk_of_another_cluster_is_not_written_to_although_that_cluster_sends_to_its_address() {
    let mut real = six();
    let mut other = Cluster::with(Setup {
        seed: !real.world.setup.seed,
        ..real.world.setup.clone()
    });
    other.assert_converges().crash([E]).run_for(millis(200));
    other.hold(Messages::all().to([E]));
    real.mount_foreign([E], &ALL.map(|replica| other.disk_image(replica)));
    let before = contents(&real, E);

    real.start([E]);
    for _ in 0..5 {
        run_with_real_address_for_e(&mut real, &mut other);
    }
    assert!(contents(&real, E) == before, "the disk was written to");
    assert!(real.status(E).stopped.is_some());
}

/// The network splits into A, B and C, and D, E and F. A clone of C is started on the second side,
/// which then has a majority. No replica hears both copies of C.
#[test]
fn a_replica_that_runs_on_both_sides_of_a_partition_causes_no_stale_read() {
    let mut first_side = six();
    let mut second_side = six();
    second_side
        .repartition([A, B])
        .pause([A, B])
        .reboot([C])
        .commit(transfer(1, 2, 100));
    let x = second_side.commit(transfer(1, 2, 100));

    // The replicas on the first side were paused while the second side committed, so the old
    // primary A has not timed out. It must still not answer a read.
    let read = first_side.repartition([A, B, C]).look_up(A, x.transfer.id);
    first_side.assert_unanswered(read, seconds(1));
}

/// Returns the real cluster, and a stopped staging cluster that began as a copy of it. Each has
/// since committed different blocks.
fn with_staging(
    start: fn() -> Cluster,
    real_blocks: usize,
    staging_blocks: usize,
) -> (Cluster, Cluster) {
    let mut cluster = start();
    let mut staging = start();
    staging.commit(transfer(2, 1, 7));
    staging
        .commit_blocks(staging_blocks)
        .assert_converges()
        .run_for(millis(200))
        .crash(ALL);
    cluster
        .commit_blocks(real_blocks)
        .assert_converges()
        .run_for(millis(200));
    (cluster, staging)
}

/// The staging cluster is started with the real one's `--peers`. Its messages reach the real
/// replicas, and it receives nothing.
#[test]
fn a_forked_copy_that_is_given_the_real_clusters_addresses_does_not_stop_it() {
    let (mut cluster, mut staging) = with_staging(six, 5, 2);
    staging.hold(Messages::all()).start(ALL);

    for round in 0..400 {
        if round == 200 {
            cluster.reboot(ALL);
        }
        cluster
            .deliver(staging.run_for(millis(20)).take_held(Messages::all()))
            .run_for(millis(20));
        assert_eq!(
            ALL.map(|replica| cluster.status(replica).stopped),
            [None; 6]
        );
    }
    assert!(cluster.leader().is_some());
    cluster.assert_serves();
}

#[test]
fn a_recovery_does_not_take_a_forked_disk_for_the_most_recent_one() {
    for start in [six, six_tiny] {
        let (mut cluster, staging) = with_staging(start, 10, 30);
        let disks = ALL.map(|replica| staging.disk_image(replica));
        let x = cluster.commit(transfer(1, 2, 100));
        cluster
            .settle()
            .crash(ALL)
            .wipe([A, B, C])
            .mount_foreign([D], &disks);

        let before = contents(&cluster, D);

        assert!(matches!(
            cluster.plan_recovery(ALL),
            Err(RestoreError::TwoLogs(_))
        ));
        assert!(contents(&cluster, D) == before);

        cluster.wipe([D]).recover(ALL);
        cluster.start(ALL).assert_serves().assert_holds(x);
    }
}
