//! Rules 1, 4, 10 and 11: how a replica that has restarted catches up, so that it counts in quorums
//! again.
//!
//! The numbered rules are in `docs/design/protocol.md`.

use mendlog_replica::Lane;
use mendlog_sim::{Cluster, Messages, Paid, millis, seconds, transfer};

use super::commit_and_forget;
use crate::fixtures::*;

/// Asserts that the deposed primary A commits nothing, although the replicas that it can reach know
/// of no later view. Then heals the network, and asserts that the payment `x` has survived.
#[track_caller]
fn assert_old_primary_commits_nothing(cluster: &mut Cluster, x: Paid) {
    let y = cluster.submit(A, transfer(1, 2, 7));
    cluster
        .assert_unanswered(y, millis(300))
        .heal()
        .assert_converges()
        .assert_holds(x);
}

#[test]
fn rule_1_two_promisers_that_forget_do_not_help_the_old_primary_commit() {
    let mut cluster = six();
    let x = commit_and_forget(&mut cluster, [C, D]);

    cluster.repartition([E, F]).start([C, D]).resume([A, B]);
    assert_old_primary_commits_nothing(&mut cluster, x);
}

#[test]
fn rule_1_what_a_replica_finds_on_its_disk_counts_for_nothing_until_it_is_flushed_again() {
    let mut cluster = six();

    cluster
        .run_for(millis(100))
        .stop([F])
        .stall([F], Lane::Superblock)
        .start([F])
        .assert_stay_suspect([F], millis(500));
    cluster.unstall([F], Lane::Superblock).assert_converges();
}

#[test]
fn rule_1_a_replica_takes_nothing_into_its_log_until_it_has_seen_what_is_there() {
    let mut cluster = six();
    cluster.write_uncommitted(A, [], transfer(1, 2, 7));
    let x = cluster.crash([A]).heal().commit(transfer(1, 2, 100));

    // Stall the check that A makes of its own log at startup. If A accepted batches before that
    // check, it would mistake its own uncommitted entry for the committed one at the same position.
    cluster
        .reboot([B, C, D, E, F])
        .assert_converges()
        .stall([A], Lane::Log)
        .start([A])
        .run_for(millis(500));
    cluster
        .unstall([A], Lane::Log)
        .assert_converges()
        .assert_verifies(A)
        .assert_holds(x);
    assert_eq!(cluster.status(A).counters.found_damaged_blocks, 0);
}

#[test]
fn rule_4_a_rejoiner_does_not_trust_recovery_responses_for_an_earlier_boot() {
    let mut cluster = six();
    cluster
        .tap(Messages::of("recovery-response"))
        .reboot([C, D])
        .assert_converges()
        .heal();
    let x = commit_and_forget(&mut cluster, [C, D]);

    // A replica ignores every `RecoveryResponse` until it follows a primary and sends `Recovery`.
    // So deliver the copies from the earlier boot only after both C and D have sent `Recovery`.
    cluster
        .repartition([E, F])
        .allow(Messages::of("announce"))
        .tap(Messages::of("recovery").to([A]))
        .start([C, D])
        .resume([A, B])
        .run_until_held(Messages::of("recovery").from([C]))
        .run_until_held(Messages::of("recovery").from([D]))
        .release(Messages::of("recovery-response"));
    assert_old_primary_commits_nothing(&mut cluster, x);
}

#[test]
fn rule_10_a_rolled_back_replica_does_not_catch_up_by_replaying_an_obsolete_view_change() {
    let mut cluster = six();
    cluster
        .tap(Messages::of("heartbeat").to([C]))
        .run_until_held(Messages::of("heartbeat"))
        .heal();
    let x = commit_and_forget(&mut cluster, [C]);

    cluster
        .repartition([C])
        .allow(Messages::of("announce"))
        .start([C])
        .resume([A, B])
        .settle()
        .release(Messages::of("heartbeat"))
        .assert_stay_suspect([C], seconds(1));
    cluster
        .heal()
        .resume([A, B])
        .assert_converges()
        .assert_holds(x);
}

#[test]
fn rule_10_those_counted_in_a_view_change_need_no_recovery_request() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));

    cluster
        .lose(Messages::of("recovery"))
        .crash(ALL)
        .start([C, D, E, F])
        .assert_converges()
        .assert_holds(x);
}

#[test]
fn rule_11_two_caught_up_peers_do_not_let_a_replica_rejoin_a_deposed_primary() {
    let mut cluster = six();
    let x = commit_and_forget(&mut cluster, [C]);

    cluster
        .repartition([A, B, C])
        .start([C])
        .resume([A, B])
        .assert_stay_suspect([C], seconds(1));
    cluster.heal().assert_converges().assert_holds(x);
}

#[test]
fn rule_11_suspects_do_not_let_one_another_rejoin() {
    let mut cluster = six();
    let x = commit_and_forget(&mut cluster, [C, D]);

    cluster
        .repartition([E, F])
        .start([C, D])
        .resume([A, B])
        .assert_stay_suspect([C, D], millis(300));
    cluster.heal().assert_converges().assert_holds(x);
}

#[test]
fn rule_11_a_recovery_response_from_a_later_view_does_not_count() {
    let mut cluster = six();
    let x = commit_and_forget(&mut cluster, [C]);

    cluster
        .repartition([A, B, C])
        .allow(Messages::of("announce"))
        .allow(Messages::of("recovery"))
        .allow(Messages::of("recovery-response"));
    cluster
        .start([C])
        .resume([A, B])
        .assert_stay_suspect([C], seconds(1));
    cluster.heal().assert_converges().assert_holds(x);
}

#[test]
fn rule_11_a_rejoiner_counts_only_once_it_holds_the_log_that_the_primary_reported() {
    let mut cluster = six();
    // The view starts at C's commit point, so C needs no block to see that it has not forked.
    cluster.nominate(A).reboot(ALL).run_until_leading(A);
    cluster.heal().assert_converges().settle();
    let before = cluster.disk_image(C);
    cluster
        .lose(Messages::of("prepare").to([E, F]))
        .lose(Messages::of("pulled"))
        .lose(Messages::of("blocks"));
    let x = cluster.commit(transfer(1, 2, 100));
    cluster
        .roll_back(C, &before)
        .start([C])
        .assert_stay_suspect([C], seconds(1));

    // If C had wrongly been treated as caught up, the reports of C, E and F would now be trusted in
    // a view change, although none of them has the payment x.
    cluster
        .crash([A, B])
        .wipe([D])
        .heal()
        .start([D])
        .assert_refuses_writes();
    cluster.start([A, B]).assert_converges().assert_holds(x);
}

#[test]
fn rule_11_the_head_of_an_earlier_views_primary_lets_nobody_rejoin() {
    let mut cluster = six();
    cluster
        .partition([A, B])
        .pause([A, B])
        .nominate(C)
        .run_until_leading(C)
        .run_for(millis(100));
    let before = cluster.disk_image(F);
    let x = cluster.commit(transfer(1, 2, 100));

    // Roll F back so that it forgets the payment x, and keep it from fetching x again. Also drop
    // the `RecoveryResponse` of the new primary C, which would tell F how far the log goes.
    cluster
        .roll_back(F, &before)
        .lose(Messages::of("pulled").to([F]))
        .lose(Messages::of("recovery-response").from([C]));
    // The deposed primary A resumes, believing that it still leads. It answers F's `Recovery` with
    // its old head, which F does hold. F must not take that as proof that it has caught up.
    cluster.allow(Messages::of("announce"));
    cluster
        .allow(Messages::of("recovery").from([F]))
        .tap(Messages::of("recovery-response").from([A]).to([F]));
    cluster
        .start([F])
        .run_for(millis(40))
        .resume([A, B])
        .run_until_held(Messages::of("recovery-response"));

    cluster
        .assert_stay_suspect([F], millis(100))
        .heal()
        .assert_converges()
        .assert_holds(x);
}

#[test]
fn rule_4_an_answer_for_an_earlier_boot_answers_no_call() {
    let mut cluster = six();
    cluster
        .reboot([F])
        .run_until_caught_up(F)
        .hold(Messages::of("answer"))
        .submit(F, transfer(1, 2, 100));
    cluster
        .run_until_held(Messages::of("answer"))
        .reboot([F])
        .lose(Messages::of("forward"));

    // Call numbers restart with each boot, so this call has the same number as the one whose answer
    // is being held.
    let y = cluster.run_until_caught_up(F).submit(F, transfer(1, 2, 7));
    cluster
        .settle()
        .release(Messages::of("answer"))
        .assert_unanswered(y, millis(100));
}

#[test]
fn the_same_holds_if_every_commit_is_recorded() {
    mendlog_sim::with_commit_records(&[
        rule_11_a_rejoiner_counts_only_once_it_holds_the_log_that_the_primary_reported,
    ]);
}
