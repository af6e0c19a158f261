//! A firm hold waits for no reading of the clocks, and still cannot be posted late.

use mendlog_base::ReplicaId;
use mendlog_ledger::{Outcome, Transfer, TransferId, TransferKind};
use mendlog_replica::{Call, Rejection, Unavailability};
use mendlog_sim::{Clock, Cluster, CrashKind, Messages, millis, seconds, transfer};

use crate::fixtures::*;

/// A firm hold of 100 with the true time as its date, and a post of it.
fn firm(cluster: &Cluster, timeout_seconds: u32) -> [Transfer; 2] {
    let date = Clock::TRUE.wall(cluster.world.now());
    let id = TransferId(u128::from(date.0) + u128::from(timeout_seconds));
    let hold = Transfer {
        id,
        kind: TransferKind::FirmHold { timeout_seconds },
        created_at: Some(date),
        ..transfer(1, 2, 100)
    };
    [
        hold,
        Transfer {
            kind: TransferKind::Post { hold: id },
            ..transfer(1, 2, 100)
        },
    ]
}

fn outcome_of(cluster: &mut Cluster, transfer: Transfer) -> Outcome {
    let request = cluster.request(transfer);
    cluster.write(&request).outcomes[0]
}

#[test]
fn a_firm_hold_is_answered_as_quickly_as_a_payment() {
    let mut cluster = six();
    cluster.stop([E, F]);
    cluster.delay([A, B], [C, D], millis(10));
    cluster.delay([C, D], [A, B], millis(10));
    let waits = [transfer(1, 2, 1), firm(&cluster, 600)[0]].map(|it| {
        let began = cluster.run_for(seconds(1)).world.now();
        let token = cluster.submit(A, it);
        while !cluster.run_for(millis(1)).is_answered(token) {}
        cluster.world.now() - began
    });
    assert!(waits[1] <= waits[0] + millis(3), "{waits:?}");
    assert_eq!(cluster.run_for(seconds(1)).status(A).open_holds, 1);
}

/// The primary may take the late hold, since it reads no clock for that. But it must take no post.
#[test]
fn a_primary_that_wakes_with_a_stopped_clock_settles_no_late_firm_hold() {
    for (frontend, slow) in [(A, None), (B, None), (A, Some(B)), (B, Some(B))] {
        let mut cluster = six();
        cluster.stop([E, F]).run_for(seconds(1));
        let requests = firm(&cluster, 15).map(|it| cluster.request(it));
        cluster.lose(Messages::of("gossip").to([A])).settle();
        cluster.pause([A]).jump_clock(slow, -20);
        cluster.run_for(seconds(20)).jump_clock([A], -20);
        for request in requests.clone() {
            cluster
                .world
                .call(ReplicaId(frontend), Call::Write(request));
        }
        cluster.run_for(millis(1)).world.resume(ReplicaId(A), true);
        cluster.run_for(millis(80)).heal().start([E]);

        assert_eq!(
            cluster.write(&requests[1]).outcomes[0],
            Outcome::HoldNotOpen
        );
        assert_eq!(cluster.run_for(seconds(5)).status(A).open_holds, 0);
        assert_eq!(cluster.balance(2), 0);
    }
}

#[test]
fn a_firm_hold_waits_only_while_its_deadline_lies_within_the_doubt_about_the_time() {
    for (error, outcome) in [(-15, Outcome::DeadlinePassed), (60, Outcome::Accepted)] {
        let mut cluster = six();
        let [doubted, _] = firm(&cluster, if error < 0 { 18 } else { 50 });
        for replica in ALL {
            cluster.world.end(ReplicaId(replica), CrashKind::PowerCut);
        }
        cluster.jump_clock([C, D], error).run_for(seconds(20));
        cluster.start([A, B, C, D]).run_for(seconds(3));

        for step in firm(&cluster, 3600) {
            assert_eq!(outcome_of(&mut cluster, step), Outcome::Accepted);
        }
        let request = cluster.request(doubted);
        assert_eq!(
            cluster.ask(B, Call::Write(request.clone())),
            Err(Rejection::Unavailable(Unavailability::ClockInDoubt))
        );
        assert_eq!(cluster.start([E]).write(&request).outcomes[0], outcome);
    }
}
