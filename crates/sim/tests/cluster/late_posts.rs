//! A hold cannot be posted at or after its deadline, whenever its expiry is logged.

use mendlog_base::ReplicaId;
use mendlog_ledger::{Outcome, Transfer, TransferKind};
use mendlog_replica::{Call, Lane, Rejection, Unavailability};
use mendlog_sim::{Cluster, CrashKind, Messages, hold, millis, seconds, transfer};

use crate::fixtures::*;

/// Places a hold of 100, and returns a post of it.
pub fn place(cluster: &mut Cluster, timeout_seconds: u32) -> Transfer {
    let id = mendlog_ledger::TransferId(1_000_000 + u128::from(timeout_seconds));
    cluster.commit(Transfer {
        id,
        ..hold(1, 2, 100, timeout_seconds)
    });
    Transfer {
        kind: TransferKind::Post { hold: id },
        ..transfer(1, 2, 100)
    }
}

/// Runs until just after the deadline of a hold of 3 s. The search for expiries hangs meanwhile.
fn pass_the_deadline_with_no_expiry(cluster: &mut Cluster) {
    cluster
        .run_for(millis(2980))
        .stall(ALL, Lane::Read)
        .run_for(millis(40));
}

fn outcome_of(cluster: &mut Cluster, transfer: Transfer) -> Outcome {
    let request = cluster.request(transfer);
    cluster.write(&request).outcomes[0]
}

#[test]
fn a_late_post_is_refused_before_the_expiry_is_logged_and_before_any_mismatch() {
    let mut cluster = six();
    let post = place(&mut cluster, 3);
    pass_the_deadline_with_no_expiry(&mut cluster);

    let other_accounts = Transfer {
        kind: post.kind,
        ..transfer(1, 3, 100)
    };
    for post in [
        Transfer {
            amount: 101,
            ..post
        },
        other_accounts,
        post,
    ] {
        assert_eq!(outcome_of(&mut cluster, post), Outcome::HoldNotOpen);
    }
    assert_eq!(cluster.status(A).open_holds, 1);
    assert_eq!(cluster.unstall(ALL, Lane::Read).balance(2), 0);
}

#[test]
fn a_post_waits_only_while_its_deadline_lies_within_the_doubt_about_the_time() {
    for (error, outcome) in [(-15, Outcome::HoldNotOpen), (60, Outcome::Accepted)] {
        let mut cluster = six();
        let doubted = place(&mut cluster, if error < 0 { 18 } else { 50 });
        let distant = place(&mut cluster, 3600);
        for replica in ALL {
            cluster.world.end(ReplicaId(replica), CrashKind::PowerCut);
        }
        cluster.jump_clock([C, D], error).run_for(seconds(20));
        cluster.start([A, B, C, D]).run_for(seconds(3));

        assert_eq!(outcome_of(&mut cluster, distant), Outcome::Accepted);
        let request = cluster.request(doubted);
        assert_eq!(
            cluster.ask(B, Call::Write(request.clone())),
            Err(Rejection::Unavailable(Unavailability::ClockInDoubt))
        );
        assert_eq!(cluster.start([E]).write(&request).outcomes[0], outcome);
    }
}

/// One site is down, so the primary cannot be replaced while its machine is suspended. Both its
/// clocks stand still. When it wakes, a late post reaches it before any peer's gossip does.
#[test]
fn a_late_post_that_reaches_a_suspended_primary_as_it_wakes_is_refused() {
    for (frontend, slow) in [(A, None), (B, None), (A, Some(B)), (B, Some(B))] {
        let mut cluster = six();
        let post = place(&mut cluster, 15);
        cluster.stop([E, F]).run_for(seconds(1));
        cluster.lose(Messages::of("gossip").to([A])).settle();
        cluster.pause([A]).jump_clock(slow, -20);
        cluster.run_for(seconds(20)).jump_clock([A], -20);
        let request = cluster.request(post);
        cluster
            .world
            .call(ReplicaId(frontend), Call::Write(request.clone()));
        cluster.run_for(millis(1)).world.resume(ReplicaId(A), true);
        cluster.run_for(millis(80)).heal().start([E]);

        assert_eq!(cluster.write(&request).outcomes[0], Outcome::HoldNotOpen);
        assert_eq!(cluster.balance(2), 0);
    }
}
