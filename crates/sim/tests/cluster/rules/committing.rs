//! Rules 12 and 15: committing, the read index, and resigning.
//!
//! The numbered rules are in `docs/design/protocol.md`.

use mendlog_replica::{Event, Lane};
use mendlog_sim::{Messages, millis, seconds, transfer};

use super::{commit_and_forget, commit_in_new_view};
use crate::fixtures::*;

#[test]
fn rule_12_three_acks_commit_nothing() {
    let mut cluster = six();
    let y = cluster.partition([A, B, C]).submit(A, transfer(1, 2, 7));

    cluster.assert_unanswered(y, seconds(1)).heal();
    assert!(cluster.response(y).is_ok());
}

#[test]
fn rule_12_a_deposed_primary_answers_no_read_without_confirmation() {
    let mut cluster = six();
    let x = commit_in_new_view(&mut cluster);

    let read = cluster
        .repartition([A])
        .resume([A])
        .look_up(A, x.transfer.id);
    cluster
        .assert_unanswered(read, seconds(1))
        .heal()
        .resume([B])
        .assert_holds(x);
}

#[test]
fn rule_12_two_replicas_cannot_confirm_a_read() {
    let mut cluster = six();
    let x = commit_in_new_view(&mut cluster);

    let read = cluster.resume([A, B]).look_up(B, x.transfer.id);
    cluster
        .assert_unanswered(read, seconds(1))
        .heal()
        .assert_holds(x);
}

#[test]
fn rule_12_a_suspect_cannot_confirm_a_read() {
    let mut cluster = six();
    let x = commit_and_forget(&mut cluster, [C]);

    let read = cluster
        .repartition([A, B, C])
        .start([C])
        .resume([A, B])
        .look_up(A, x.transfer.id);
    cluster
        .assert_unanswered(read, seconds(1))
        .heal()
        .assert_holds(x);
}

#[test]
fn rule_12_suspects_that_make_up_a_majority_cannot_confirm_a_read() {
    let mut cluster = six();
    let x = commit_and_forget(&mut cluster, [C, D]);

    // Prevent a view change by dropping the pre-votes. Two of these four replicas have rolled-back
    // disks, which is more than the guarantees tolerate in a view change among only these four.
    cluster
        .repartition([A, B, C, D])
        .lose(Messages::of("pre-vote"));
    let read = cluster
        .start([C, D])
        .resume([A, B])
        .look_up(A, x.transfer.id);
    cluster
        .assert_unanswered(read, seconds(1))
        .heal()
        .assert_holds(x);
}

#[test]
fn rule_12_a_new_primary_answers_no_read_before_its_starting_log_is_committed() {
    let mut cluster = six();
    let x = cluster.commit_and_crash(A, transfer(1, 2, 100));
    cluster
        .nominate(B)
        .run_until_leading(B)
        .stall([D, E, F], Lane::Superblock);

    let read = cluster.look_up(B, x.transfer.id);
    cluster
        .assert_unanswered(read, millis(300))
        .unstall([D, E, F], Lane::Superblock)
        .heal()
        .assert_holds(x);
}

#[test]
fn rule_12_a_backup_answers_no_read_before_it_has_applied_what_was_committed() {
    let mut cluster = six();
    let x = cluster.stall([F], Lane::Apply).commit(transfer(1, 2, 100));

    let read = cluster.look_up(F, x.transfer.id);
    cluster
        .assert_unanswered(read, millis(300))
        .unstall([F], Lane::Apply);
    assert!(cluster.response(read).is_ok());
    cluster.assert_holds(x);
}

#[test]
fn rule_12_a_read_index_serves_only_the_reads_that_came_before_its_request() {
    let mut cluster = six();
    let first = cluster.commit(transfer(1, 2, 1));
    cluster
        .tap(Messages::of("read-index-ok").to([F]))
        .assert_holds(first)
        .repartition([F]);
    let x = cluster.commit(transfer(1, 2, 100));

    let read = cluster.look_up(F, x.transfer.id);
    cluster
        .settle()
        .release(Messages::all())
        .assert_unanswered(read, seconds(1))
        .heal()
        .assert_holds(x);
}

#[test]
fn rule_15_a_primary_that_sends_heartbeats_and_commits_nothing_is_replaced() {
    let mut cluster = six();
    cluster
        .lose(Messages::of("prepare").from([A]))
        .lose(Messages::of("pulled").from([A]));

    let x = cluster.commit(transfer(1, 2, 100));
    assert!(
        cluster
            .replica_events(A)
            .any(|event| matches!(event, Event::Resigned { .. }))
    );
    cluster.assert_holds(x);
}

#[test]
fn rule_15_a_primary_with_nothing_to_do_is_left_in_peace() {
    let mut cluster = six();
    let view = cluster.status(A).view;

    cluster.run_for(seconds(5)).assert_serves();
    assert_eq!(cluster.status(A).view, view);
}

#[test]
fn the_same_holds_if_every_commit_is_recorded() {
    mendlog_sim::with_commit_records(&[
        rule_12_a_new_primary_answers_no_read_before_its_starting_log_is_committed,
    ]);
}
