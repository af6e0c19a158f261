//! A caller gets the answer to its own request, and no other.

use mendlog_base::{Position, ReplicaId};
use mendlog_ledger::{Operation, Outcome, Transfer, TransferId, TransferKind};
use mendlog_replica::{Call, Reply};
use mendlog_replica_api::message::Body;
use mendlog_sim::{Cluster, Messages, millis, seconds, transfer};

use crate::fixtures::*;

fn mismatches(cluster: &Cluster, replica: u8) -> u64 {
    cluster.status(replica).counters.mismatched_results
}

/// Bugs U1 and U2.
#[test]
fn a_hold_that_is_repeated_with_the_longest_timeouts_changes_no_other_answer() {
    let mut cluster = six();
    let hold = |timeout_seconds| Transfer {
        id: TransferId(77),
        kind: TransferKind::Hold { timeout_seconds },
        ..transfer(1, 2, 5)
    };
    cluster.commit(hold(600));
    for timeout_seconds in [(1 << 30) - 1, 1 << 30, u32::MAX] {
        // The three requests reach the primary together, so that they share a batch.
        let repeat = (cluster.hold(Messages::of("forward"))).submit(C, hold(timeout_seconds));
        cluster.run_for(millis(20));
        let others = [(D, 1), (E, u64::MAX >> 1)];
        let others = others.map(|(at, amount)| cluster.submit(at, transfer(1, 2, amount)));
        cluster.run_for(millis(20)).release(Messages::all()).heal();

        let outcomes = [repeat, others[0], others[1]].map(|it| match cluster.response(it) {
            Ok(Reply::Written(answer) | Reply::Repeated(answer, ..)) => answer.outcomes[0],
            other => panic!("{other:?}"),
        });
        assert_eq!(outcomes[..2], [Outcome::DuplicateId, Outcome::Accepted]);
        assert_ne!(outcomes[2], Outcome::Accepted);
    }
    assert!(ALL.iter().all(|&it| mismatches(&cluster, it) == 0));
    cluster.assert_converges().assert_guarantees_hold();
}

/// Bug U2. A primary of 0.6.0 can send such an answer.
#[test]
fn an_answer_of_another_length_is_withheld_and_reported() {
    for length in [0, 1, 3] {
        let mut cluster = six();
        cluster.world.machine(ReplicaId(C)).forged = true;
        let request = cluster.request_all([Operation::Transfer(transfer(1, 2, 1)); 2]);
        let token = (cluster.hold(Messages::of("answer"))).call(C, Call::Write(request));
        let mut packets = cluster.run_for(millis(50)).take_held(Messages::all());
        let Body::Answer { answers, .. } = &mut packets[0].message.body else {
            panic!("only answers were held");
        };
        let answer = answers[0].1.as_mut().unwrap();
        let right = answer.clone();
        answer.first = Position(1);
        answer.outcomes = vec![Outcome::DuplicateId; length].into();

        cluster
            .deliver(packets)
            .assert_unanswered(token, millis(100));

        assert_eq!(mismatches(&cluster, C), 1);
        let response = cluster.heal().run_for(seconds(2)).response(token);
        assert_eq!(response, Ok(Reply::Written(right)));
        cluster.assert_guarantees_hold();
    }
}
