//! Two processes that run under one replica number: a cloned machine, or a staging cluster that was
//! copied from the real one.
//!
//! A world has one machine for each replica number, so each test runs two worlds with the same
//! history.

use mendlog_sim::{Cluster, Messages, millis, seconds, transfer};

use crate::cast::*;

/// Returns the real cluster and a running copy of it. Replica A leads the same view in both, and
/// all twelve boot IDs differ.
fn with_running_copy() -> (Cluster, Cluster) {
    let (mut real, mut copy) = (six(), six());
    copy.world.rng.any();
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

/// Runs both clusters for a second, delivering the copy's messages for E to the real E, as if its
/// `--peers` had the real address.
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

/// The network splits into A, B and C, and D, E and F. A clone of C is started on the second side,
/// which then has a majority. No replica hears both copies of C.
#[test]
fn a_replica_that_runs_on_both_sides_of_a_partition_causes_no_stale_read() {
    let (mut first_side, mut second_side) = (six(), six());
    second_side
        .regroup([A, B])
        .pause([A, B])
        .reboot([C])
        .commit(transfer(1, 2, 100));
    let x = second_side.commit(transfer(1, 2, 100));

    // The first side's processes were paused meanwhile, so its primary has yet to time out.
    let read = first_side.regroup([A, B, C]).look_up(A, x.transfer.id);
    first_side.assert_unanswered(read, seconds(1));
}
