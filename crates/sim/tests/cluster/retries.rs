//! Retried requests run at most once. Each request here pays 100, so the payee's balance shows how
//! often it ran.

use mendlog_ledger::{Operation, Request};
use mendlog_replica::{Call, Rejection, Reply};
use mendlog_sim::{Cluster, Messages, Paid, Setup, millis, seconds, transfer};
use mendlog_state::WriteAnswer;

use crate::fixtures::*;
use crate::pruning::cut_off_from_archive;

#[track_caller]
fn assert_ran_once(cluster: &mut Cluster, frontend: u8, request: &Request, receipt: WriteAnswer) {
    assert_eq!(
        cluster.ask(frontend, Call::Write(request.clone())),
        Ok(Reply::Written(receipt))
    );
    assert_eq!(cluster.assert_guarantees_hold().balance(2), 100);
}

#[test]
fn case_17_a_retry_crosses_a_failover() {
    let mut cluster = six();
    let request = cluster.request(transfer(1, 2, 100));
    let Ok(Reply::Written(receipt)) = cluster
        .lose(Messages::of("heartbeat"))
        .ask(A, Call::Write(request.clone()))
    else {
        panic!("it was refused")
    };

    // No backup has applied the request yet, so the new primary does not recognize the retry and
    // logs it too. The retry's entry is a placeholder that has no effect.
    assert_ran_once(cluster.crash([A]).heal(), C, &request, receipt);
}

#[test]
fn case_17_a_retry_crosses_checkpoints_and_a_restart() {
    let mut cluster = six_tiny();
    let request = cluster.request(transfer(1, 2, 100));
    let receipt = cluster.write(&request);

    cluster.commit_blocks(20).reboot(ALL).assert_converges();
    assert!(cluster.status(C).checkpoint > receipt.first);
    assert_ran_once(&mut cluster, C, &request, receipt);
}

#[test]
fn case_17_a_retry_crosses_the_rebuilding_of_every_replica() {
    let mut cluster = six_tiny();
    let request = cluster.request(transfer(1, 2, 100));
    let receipt = cluster.write(&request);

    for replica in ALL {
        cluster
            .commit_blocks(3)
            .wipe([replica])
            .start([replica])
            .assert_converges();
    }
    assert_ran_once(&mut cluster, F, &request, receipt);
}

#[test]
fn case_17_a_retry_arrives_beside_its_original_through_every_other_replica() {
    let mut cluster = six();
    let request = cluster.request(transfer(1, 2, 100));
    let tokens = ALL.map(|frontend| cluster.call(frontend, Call::Write(request.clone())));

    let responses = tokens.map(|token| cluster.response(token));
    let receipt = cluster.write(&request);
    assert_eq!(responses, ALL.map(|_| Ok(Reply::Written(receipt.clone()))));
    assert_ran_once(&mut cluster, A, &request, receipt);
}

#[test]
fn case_18_a_request_that_a_view_change_dropped_is_retried_and_runs_once() {
    let mut cluster = six();
    let request = cluster.request(transfer(1, 2, 100));
    cluster.partition([A]).call(A, Call::Write(request.clone()));
    let dropped = Paid::of(&request, cluster.settle().status(A).durable);
    let other = cluster.crash([A]).heal().commit(transfer(3, 4, 1));
    assert_eq!(other.position, dropped.position);

    let receipt = cluster.start([A]).write(&request);
    assert_eq!(receipt.first, other.position + 1);
    assert_ran_once(&mut cluster, A, &request, receipt);
}

#[test]
fn case_18_a_frontend_sends_a_dropped_request_again_and_its_client_never_knows() {
    let mut cluster = six();
    let request = cluster.request(transfer(1, 2, 100));
    let token = cluster
        .lose(Messages::of("prepare"))
        .call(C, Call::Write(request.clone()));
    cluster
        .lose(Messages::of("pulled"))
        .settle()
        .crash([A])
        .heal();

    let Ok(Reply::Written(receipt)) = cluster.response(token) else {
        panic!("it was refused")
    };
    assert_ran_once(&mut cluster, D, &request, receipt);
}

#[test]
fn a_large_request_that_is_sent_again_before_it_has_run_is_logged_once() {
    let mut cluster = Cluster::of(6);
    let before = cluster.commit(transfer(1, 2, 1)).position;
    let request = cluster
        .assert_converges()
        .request_all([Operation::Transfer(transfer(1, 2, 1)); 300]);

    let tokens =
        [0, 1, 2, 3, 4, 5].map(|frontend| cluster.call(frontend, Call::Write(request.clone())));
    let responses = tokens.map(|token| cluster.response(token));
    assert!(
        responses
            .iter()
            .all(|response| response.is_ok() && *response == responses[0])
    );
    assert_eq!(cluster.commit(transfer(1, 2, 1)).position, before + 301);
}

/// Sends `request` to each of `frontends` every few milliseconds for a second.
#[track_caller]
fn assert_retries_get_the_first_answer_or_none(
    cluster: &mut Cluster,
    frontends: &[u8],
    request: &Request,
    receipt: &WriteAnswer,
) {
    let mut tokens = Vec::new();
    for _ in 0..200 {
        for &frontend in frontends {
            tokens.push(cluster.call(frontend, Call::Write(request.clone())));
        }
        cluster.run_for(millis(5));
    }
    for token in tokens {
        match cluster.response(token) {
            Err(Rejection::Unavailable(_)) => {}
            response => assert_eq!(response, Ok(Reply::Written(receipt.clone()))),
        }
    }
}

#[test]
fn a_paid_request_is_not_refused_while_replicas_with_full_disks_restart() {
    let mut cluster = six();
    let request = cluster.request(transfer(1, 2, 100));
    let receipt = cluster.write(&request);
    cluster.leave_room(ALL, 1 << 20).run_for(seconds(2));

    cluster.reboot(ALL).stall(ALL, mendlog_replica::Lane::Apply);
    assert_retries_get_the_first_answer_or_none(&mut cluster, &ALL, &request, &receipt);

    cluster
        .unstall(ALL, mendlog_replica::Lane::Apply)
        .run_for(seconds(5));
    let retry = cluster.ask(C, Call::Write(request));
    assert_eq!(retry, Ok(Reply::Written(receipt)));
    let token = cluster.submit(C, transfer(1, 2, 1));
    assert_eq!(cluster.response(token), Err(Rejection::DisksFull));
}

#[test]
fn a_paid_request_is_not_refused_by_a_full_replica_that_missed_it() {
    let mut cluster = six();
    cluster.leave_room([F], 1 << 20).run_for(seconds(1));
    let request = cluster.request(transfer(1, 2, 100));
    let receipt = cluster.write(&request);
    cluster.leave_room(ALL, 1 << 20).run_for(seconds(2));

    cluster.lose(Messages::of("forward"));
    cluster.lose(Messages::of("answer"));
    assert_retries_get_the_first_answer_or_none(&mut cluster, &[F], &request, &receipt);
}

/// Six stopped replicas, on which `blocks` adjacent blocks after the returned request have each lost an entry.
fn with_later_entries_lost(setup: Setup, blocks: usize) -> (Cluster, Request, WriteAnswer) {
    let mut cluster = Cluster::led_by(A, setup);
    let request = cluster.run_for(seconds(2)).request(transfer(1, 2, 100));
    let receipt = cluster.write(&request);
    cut_off_from_archive(&mut cluster, ALL);
    cluster.commit_blocks(3);
    let lost = Vec::from_iter((0..blocks).map(|_| cluster.commit(transfer(1, 2, 1))));
    cluster.commit_blocks(3).run_for(seconds(1)).crash(ALL);
    cut_off_from_archive(&mut cluster, []);
    for entry in lost {
        cluster.damage(ALL, entry.position);
    }
    (cluster, request, receipt)
}

#[test]
fn a_request_before_a_lost_entry_gets_its_first_answer_after_a_restart() {
    assert_first_answer_after_losses_in(1);
}

#[test]
fn a_request_before_three_adjacent_lost_blocks_gets_its_first_answer_after_a_restart() {
    assert_first_answer_after_losses_in(3);
}

fn assert_first_answer_after_losses_in(blocks: usize) {
    let setup = Setup {
        buckets: 1,
        ..Setup::of(6)
    };
    let (mut cluster, request, receipt) = with_later_entries_lost(setup, blocks);
    cluster
        .start(ALL)
        .run_for(seconds(10))
        .assert_refuses_writes();
    let retry = cluster.ask(C, Call::Write(request));
    assert_eq!(retry, Ok(Reply::Written(receipt)));
}

#[test]
fn with_no_archive_such_a_request_is_not_called_lost() {
    let (mut cluster, request, receipt) = with_later_entries_lost(Setup::of(6), 1);
    cluster
        .start(ALL)
        .run_for(seconds(10))
        .assert_refuses_writes();
    for replica in ALL {
        match cluster.ask(replica, Call::Write(request.clone())) {
            Err(Rejection::Unavailable(_)) => {}
            retry => assert_eq!(retry, Ok(Reply::Written(receipt.clone()))),
        }
    }
}
