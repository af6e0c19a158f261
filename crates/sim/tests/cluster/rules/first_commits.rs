//! Rule 17: the power fails just after a cluster's first commit since it was copied, and the copy
//! has run at the same addresses. Only commit points and hashes can then tell the disks apart.
//!
//! The numbered rules are in `docs/design/protocol.md`.

use std::time::Duration;

use mendlog_base::Level;
use mendlog_ledger::{AccountId, Caller, Control, Operation};
use mendlog_offline::restore::{Plan, RestoreError};
use mendlog_replica::{Call, Lane, Rejection, Role, WaitKind};
use mendlog_sim::{Cluster, Image, Messages, Paid, Setup, millis, replicas, seconds, transfer};
use mendlog_state::Query;

use super::divergence::change_views;
use crate::fixtures::*;

fn recording(replicas: u8) -> Cluster {
    Cluster::led_by(A, Setup::of(replicas))
}

/// Runs a copy of a cluster, which changes views and takes a payment. Returns its disks.
fn staging(mut copy: Cluster) -> Vec<Image> {
    let all = copy.all();
    change_views(&mut copy, 3).commit(transfer(2, 1, 7));
    copy.assert_converges().run_for(millis(200));
    copy.crash(all.clone());
    all.into_iter().map(|it| copy.disk_image(it)).collect()
}

/// Cuts the power, and starts some replicas with a copy's disk in B. The payment must be there once
/// B has been emptied and all have started.
#[track_caller]
fn assert_survives(cluster: &mut Cluster, x: Paid, staging: &[Image], started: &[u8]) {
    let all = cluster.all();
    cluster.crash(all.clone()).heal();
    cluster.mount_foreign([B], staging);
    cluster.start(started.iter().copied()).run_for(seconds(5));
    cluster.crash([B]).run_for(seconds(1));
    cluster
        .wipe([B])
        .start(all)
        .accept_log_of_three()
        .assert_holds(x);
    assert_eq!(cluster.balance(2), 100);
}

#[test]
fn rule_17_a_copys_payment_does_not_replace_the_first_after_a_pause() {
    for (replicas, down, started) in [
        (6, &[][..], &ALL[..]),
        (6, &[E, F], &[A, B, E, F]),
        (5, &[D, E], &[A, B, D, E]),
        (3, &[C], &[A, B, C]),
    ] {
        let mut cluster = recording(replicas);
        cluster.run_for(seconds(1)).stop(down.iter().copied());
        let x = cluster.commit(transfer(1, 2, 100));
        assert_survives(&mut cluster, x, &staging(recording(replicas)), started);
    }
}

#[test]
fn rule_17_a_copys_payment_does_not_replace_the_first_after_a_start() {
    let mut cluster = recording(6);
    let x = cluster.reboot(ALL).commit(transfer(1, 2, 100));
    assert_survives(&mut cluster, x, &staging(recording(6)), &ALL);
}

#[test]
fn rule_17_a_new_view_applies_its_starting_log_only_once_four_have_recorded_it() {
    let mut cluster = recording(6);
    let before = cluster.run_for(seconds(1)).status(A).applied;
    cluster.lose(Messages::of("prepare-ok"));
    cluster.submit(A, transfer(1, 2, 100));
    cluster.settle().crash(ALL).heal();

    cluster.lose(Messages::of("record-commit")).start(ALL);
    cluster.run_until("a view starts", |it| {
        ALL.iter().any(|&replica| it.is_caught_up(replica))
    });
    cluster.run_for(millis(300));
    assert!(ALL.iter().all(|&it| cluster.status(it).applied <= before));
    assert_eq!(cluster.heal().balance(2), 100);
}

#[test]
fn rule_17_a_copys_payment_does_not_replace_one_whose_acks_distant_backups_could_count() {
    let mut cluster = recording(6);
    for site in [[A, B], [C, D], [E, F]] {
        let others = cluster.all_but(site);
        cluster.delay(site, others, millis(5));
    }
    let request = cluster.run_for(seconds(2)).request(transfer(1, 2, 100));
    assert!(cluster.ask(C, Call::Write(request.clone())).is_ok());
    let x = Paid::of(&request, cluster.world.truth.commit_position());
    assert_survives(&mut cluster, x, &staging(recording(6)), &ALL);
}

#[test]
fn rule_17_one_holder_that_has_recorded_a_payment_waits_beside_a_copy_and_names_it() {
    let mut copy = recording(6);
    change_views(&mut copy, 3).crash(ALL);
    let mut cluster = recording(6);
    cluster.run_for(seconds(1)).stop([E, F]);
    let x = cluster.commit(transfer(1, 2, 100));

    cluster.crash(ALL).roll_back(B, &copy.disk_image(B));
    cluster.start([A, B, E, F]).run_for(seconds(10));
    let trouble = cluster.status(E).trouble;
    assert!(
        trouble.contains("replica 1 has the latest view"),
        "{trouble}"
    );
    cluster.start([C, D]).assert_holds(x);
}

#[test]
fn a_recovery_refuses_a_copy_whose_payment_would_replace_the_first_after_a_pause() {
    let mut cluster = recording(6);
    let x = cluster.run_for(seconds(1)).commit(transfer(1, 2, 100));
    cluster
        .crash(ALL)
        .mount_foreign([B], &staging(recording(6)));

    let plan = cluster.plan_recovery(ALL);
    assert!(matches!(plan, Err(RestoreError::TwoLogs(_))));
    assert_eq!(
        cluster.wipe([B]).recover(ALL).report().committed.position,
        x.position
    );
}

#[test]
fn rule_17_no_replica_applies_a_first_commit_until_four_have_recorded_it() {
    let mut cluster = recording(6);
    let before = cluster.run_for(seconds(1)).status(A).applied;
    cluster.lose(Messages::of("record-commit").to([D, E, F]));

    let token = cluster.submit(B, transfer(1, 2, 100));
    cluster.assert_unanswered(token, millis(300));
    assert!(ALL.iter().all(|&it| cluster.status(it).applied == before));
    assert!(cluster.heal().run_for(millis(100)).is_answered(token));
}

#[test]
fn rule_17_a_busy_cluster_waits_for_its_records_too() {
    let mut cluster = six();
    cluster.commit(transfer(1, 2, 1));
    cluster.run_for(millis(200)).commit(transfer(1, 2, 1));
    cluster.lose(Messages::of("record-commit"));
    let token = cluster.submit(A, transfer(1, 2, 1));
    cluster.assert_unanswered(token, millis(300));
}

#[test]
fn rule_17_a_peer_whose_first_reports_are_lost_is_not_taken_to_have_recorded_a_commit() {
    let mut cluster = six();
    for kind in ["record-commit", "commit-recorded"] {
        cluster.lose(Messages::of(kind));
    }
    cluster.reboot([B, C, D]).assert_converges();

    let token = cluster.submit(A, transfer(1, 2, 1));
    cluster.assert_unanswered(token, millis(100));
    assert!(cluster.heal().response(token).is_ok());
}

/// Leaves a payment with its acks, and with a commit point that only A and B have recorded.
fn with_a_payment_that_two_have_recorded() -> (Cluster, Call) {
    let mut cluster = six();
    cluster.run_for(seconds(1));
    cluster.lose(Messages::of("record-commit").to([C, D, E, F]));
    let write = Call::Write(cluster.request(transfer(1, 2, 100)));
    let token = cluster.call(A, write.clone());
    cluster.assert_unanswered(token, millis(10));
    (cluster, write)
}

/// Sends a retry and a read to a replica that has applied the payment. Neither may show it.
#[track_caller]
fn assert_is_not_shown(cluster: &mut Cluster, replica: u8, write: &Call, time: Duration) {
    let read = Call::Read(Caller::Operator, Query::Accounts(vec![AccountId(2)]));
    let tokens = [write.clone(), read].map(|call| cluster.call(replica, call));
    cluster.run_for(time);
    assert!(!tokens.iter().any(|&it| cluster.is_answered(it)));
    cluster.heal();
    assert!(tokens.iter().all(|&it| cluster.response(it).is_ok()));
}

#[test]
fn rule_17_a_replica_that_restarts_does_not_show_what_too_few_have_recorded() {
    let (mut cluster, write) = with_a_payment_that_two_have_recorded();
    cluster.reboot([B]).run_until("B has rejoined", |it| {
        it.status(B).role == Role::Backup && it.status(B).applied > it.status(A).applied
    });
    assert_is_not_shown(&mut cluster, B, &write, millis(30));
}

#[test]
fn rule_17_a_checkpoint_from_a_restarted_peer_does_not_show_what_too_few_have_recorded() {
    let mut fetched = 0;
    // Only one of these payments ends a segment, and so gets into a checkpoint.
    for blocks in [24, 25] {
        let mut cluster = Cluster::led_by(A, Setup::of(6).tiny());
        cluster.stop([F]).commit_blocks(blocks).run_for(seconds(1));
        cluster.lose(Messages::of("record-commit").to([C, D, E, F]));
        let write = Call::Write(cluster.request(transfer(1, 2, 100)));
        let token = cluster.call(A, write.clone());
        cluster.assert_unanswered(token, millis(10));

        cluster.reboot([B]).run_for(millis(200));
        cluster.start([F]).run_for(millis(200));
        if cluster.status(F).applied > cluster.status(A).applied {
            fetched += 1;
            assert_is_not_shown(&mut cluster, F, &write, millis(30));
        }
    }
    assert!(fetched > 0, "no checkpoint had the payment");
}

#[test]
fn rule_17_a_new_view_does_not_show_what_too_few_have_recorded() {
    for replica in [B, C] {
        let (mut cluster, write) = with_a_payment_that_two_have_recorded();
        let before = cluster.status(C).applied;
        cluster.crash([A, B]).start([B]).nominate(B);
        cluster.lose(Messages::of("commit-recorded"));
        cluster.run_until("the new view has applied the payment", |it| {
            it.status(C).role == Role::Backup && it.status(C).applied > before
        });
        assert_is_not_shown(&mut cluster, replica, &write, millis(30));
    }
}

/// Has a payment acknowledged that only A and B have in their logs, and for which D, E and F have vouched.
fn with_a_payment_that_full_disks_vouch_for() -> (Cluster, Paid) {
    let mut cluster = six();
    cluster
        .run_for(seconds(1))
        .stop([C])
        .leave_room([D, E, F], 0);
    let request = cluster.request(transfer(1, 2, 100));
    assert!(cluster.ask(A, Call::Write(request.clone())).is_err());
    cluster.reboot([A]).run_for(seconds(2));
    assert!(cluster.ask(A, Call::Write(request.clone())).is_ok());
    let x = Paid::of(&request, cluster.world.truth.commit_position());
    (cluster, x)
}

/// Cuts the power, makes room, and gives B the disk of a copy that has taken some payments.
fn mount_a_copy(cluster: &mut Cluster, payments: usize) -> &mut Cluster {
    let mut copy = six();
    for _ in 1..payments {
        copy.commit(transfer(2, 1, 7));
    }
    change_views(&mut copy, 20);
    cluster.crash(ALL).heal().leave_room([D, E, F], 1 << 40);
    cluster.mount_foreign([B], &staging(copy))
}

#[test]
fn rule_17_a_copys_payment_does_not_replace_one_that_full_disks_have_vouched_for() {
    for (candidate, vouches_again) in [(B, false), (D, false), (D, true)] {
        let (mut cluster, x) = with_a_payment_that_full_disks_vouch_for();
        if vouches_again {
            cluster.lose(Messages::of("record-commit"));
            cluster.reboot([A]).run_for(seconds(2));
        }

        mount_a_copy(&mut cluster, 1)
            .nominate(candidate)
            .start([B, D, E, F]);
        // Their commit point contradicts the copy's log, so the operator is not offered it.
        assert_eq!(cluster.run_for(seconds(5)).find_wait(WaitKind::Log), None);
        cluster.crash([B]).heal().run_for(seconds(1));
        cluster.wipe([B]).start(ALL).assert_holds(x);
    }
}

#[test]
fn a_recovery_refuses_a_copy_whose_payment_would_replace_one_that_full_disks_have_vouched_for() {
    for payments in [1, 5] {
        let (mut cluster, _) = with_a_payment_that_full_disks_vouch_for();
        mount_a_copy(&mut cluster, payments).wipe([A]);

        let verified = cluster.plan_recovery(ALL);
        assert!(matches!(verified, Err(RestoreError::TwoLogs(_))));
    }
}

fn on_the_previous_release(replicas: u8) -> Cluster {
    previous_release_with(Setup::of(replicas))
}

fn previous_release_with(setup: Setup) -> Cluster {
    let mut cluster = before_the_raise(setup);
    let all = cluster.all();
    let older = Level::OLDEST_SERVED;
    cluster.stop(all.clone()).install(all.clone(), older);
    cluster.nominate(A).start(all).run_until_leading(A).heal();
    cluster
}

#[test]
fn rule_17_a_copy_replaces_no_payment_of_the_previous_release_that_a_majority_holds() {
    let start = || on_the_previous_release(6);
    let mut cluster = start();
    let x = cluster.run_for(seconds(1)).commit(transfer(1, 2, 100));
    cluster.crash(ALL).install(ALL, Level::NEWEST);
    assert_survives(&mut cluster, x, &staging(start()), &ALL);
}

#[test]
fn rule_17_the_status_names_a_copy_that_lacks_what_a_majority_holds() {
    for replicas in [3, 6] {
        // The copy's log is shorter than the real one, and then longer.
        for (candidate, payments) in [(A, 0), (B, 0), (A, 4), (B, 4)] {
            let mut copy = on_the_previous_release(replicas);
            change_views(&mut copy, 3).commit_blocks(payments);
            let mut cluster = on_the_previous_release(replicas);
            let all = cluster.all();
            cluster.run_for(seconds(1)).hold(Messages::of("prepare-ok"));
            let x = cluster.write_uncommitted(A, all.clone(), transfer(1, 2, 100));
            // The holders' logs differ in length.
            cluster.write_uncommitted(A, [], transfer(1, 2, 7));
            cluster.crash(all.clone()).heal();

            cluster.install(all.clone(), Level::NEWEST);
            cluster.mount_foreign([B], &staging(copy));
            cluster.nominate(candidate).start(all).run_for(seconds(3));
            assert_eq!(cluster.heal().run_for(seconds(10)).leader(), None);
            let trouble = cluster.status(A).trouble;
            assert!(trouble.contains("{1}: view"), "{trouble}");
            assert!(trouble.contains("stop its replica"), "{trouble}");
            cluster
                .wipe([B])
                .start([B])
                .accept_log_of_three()
                .assert_holds(x);
        }
    }
}

/// Has every replica ack a payment, behind which `more` reach every log, and cuts the
/// power. No view may form beside the copy's disk in B, and the payment must survive.
#[track_caller]
fn assert_is_refused(mut cluster: Cluster, more: usize, copy: &[Image], candidate: u8) {
    let all = cluster.all();
    cluster.run_for(seconds(1)).hold(Messages::of("prepare-ok"));
    let x = cluster.write_uncommitted(A, all.clone(), transfer(1, 2, 100));
    for _ in 0..more {
        cluster.write_uncommitted(A, all.clone(), transfer(1, 2, 7));
    }
    cluster.take_held(Messages::of("prepare-ok"));
    cluster.crash(all.clone()).heal();

    cluster.install(all.clone(), Level::NEWEST);
    cluster.mount_foreign([B], copy);
    cluster.nominate(candidate).start(all).run_for(seconds(3));
    assert_eq!(cluster.heal().run_for(seconds(5)).leader(), None);
    cluster
        .wipe([B])
        .start([B])
        .accept_log_of_three()
        .assert_holds(x);
}

#[test]
fn rule_17_a_copy_that_leads_the_start_looks_for_a_fork_before_its_checkpoint() {
    for replicas in [3, 6] {
        let start = || previous_release_with(Setup::of(replicas).tiny());
        let mut copy = start();
        change_views(&mut copy, 3).commit_blocks(70);
        assert_is_refused(start(), 0, &staging(copy), B);
    }
}

#[test]
fn rule_17_a_copy_is_refused_although_it_wrote_in_an_earlier_view_than_the_majority() {
    let mut copy = on_the_previous_release(3);
    copy.commit(transfer(2, 1, 7));
    change_views(&mut copy, 30).run_for(millis(200));
    let copy = copy.crash([A, B, C]).disk_image(B);
    // The copy's log is as long as the real one, and then shorter.
    for (candidate, more) in [(A, 0), (B, 0), (A, 1), (B, 1)] {
        let mut cluster = on_the_previous_release(3);
        cluster.stop([A, B, C]).nominate(A).start([A, B, C]);
        cluster.run_until_leading(A).heal();
        assert_is_refused(cluster, more, &[copy.clone(), copy.clone()], candidate);
    }
}

#[test]
fn the_last_holder_leads_a_start_beside_a_stale_tail_and_an_old_disk_from_before_its_checkpoint() {
    for has_tail in [false, true] {
        let mut cluster = Cluster::led_by(A, Setup::of(3).tiny());
        let old = cluster.run_for(seconds(1)).disk_image(C);
        if has_tail {
            cluster.write_uncommitted(A, [], transfer(1, 2, 7));
        }
        cluster.crash([A]).heal().commit_blocks(70);
        let x = cluster.commit(transfer(1, 2, 100));
        cluster.crash([B, C]).roll_back(C, &old);
        cluster.start([A, B, C]);
        if has_tail {
            cluster.accept_log();
        }
        cluster.assert_holds(x);
    }
}

#[test]
fn rule_17_a_copy_among_four_replaces_no_payment_before_the_raise() {
    let start = || on_the_previous_release(6);
    let mut cluster = start();
    let x = cluster.run_for(seconds(1)).commit(transfer(1, 2, 100));
    cluster.crash(ALL).install(ALL, Level::NEWEST);
    assert_survives(&mut cluster, x, &staging(start()), &[A, B, C, F]);
}

#[test]
fn rule_17_no_copy_replaces_a_payment_if_every_commit_is_recorded_first() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    assert_survives(&mut cluster, x, &staging(six()), &ALL);
}

#[test]
fn rule_17_one_holder_keeps_an_acked_payment_although_its_commit_point_is_before_the_copys_head() {
    mendlog_sim::with_commit_records(&[|| {
        for candidate in [A, B, F] {
            let (mut cluster, x) = start_one_holder_beside_a_copy(candidate, false);
            cluster.assert_holds(x);
        }
    }]);
}

#[test]
fn rule_17_one_holder_keeps_a_recorded_payment_until_a_fourth_real_disk_starts() {
    mendlog_sim::with_commit_records(&[|| {
        for candidate in [A, B, F] {
            let (mut cluster, x) = start_one_holder_beside_a_copy(candidate, true);
            cluster.run_for(seconds(10)).crash([B]).heal();
            cluster.start([C]).assert_holds(x);
        }
    }]);
}

/// Plans a recovery. If that suspects a disk, the operator names the log that it proposes.
fn plan_beside_a_copy(cluster: &Cluster, disks: &[u8]) -> Plan {
    let sources = cluster.recovery_sources(disks.iter().copied()).unwrap();
    match Cluster::plan_in_place(&sources, None) {
        Err(RestoreError::TwoLogs(logs)) => Cluster::plan_in_place(&sources, Some(logs[0].hash)),
        plan => plan,
    }
    .unwrap()
}

/// A to D ack two payments, and a copy is made between them. The power fails once the second has
/// its acks or, if `is_answered`, its answer. A, E and F then start with the copy's disk in B.
fn start_one_holder_beside_a_copy(candidate: u8, is_answered: bool) -> (Cluster, Paid) {
    let start = || {
        let mut cluster = six();
        cluster.settle().stop([E, F]);
        cluster.hold(Messages::of("prepare-ok"));
        cluster.submit(A, transfer(3, 4, 1));
        cluster.run_for(millis(10));
        cluster
    };
    let mut copy = start();
    copy.crash(ALL).heal().start(ALL).assert_converges();
    change_views(&mut copy, 3).crash(ALL);
    let mut cluster = start();
    let request = cluster.request(transfer(1, 2, 100));
    let token = cluster.call(A, Call::Write(request.clone()));
    let x = Paid::of(&request, cluster.run_for(millis(60)).status(A).durable);
    if is_answered {
        assert!(cluster.heal().response(token).is_ok());
    }

    cluster.crash(ALL).heal().roll_back(B, &copy.disk_image(B));
    let plan = plan_beside_a_copy(&cluster, &[B, C, E, F]);
    assert!(plan.kept.position >= x.position);
    cluster.nominate(candidate).start([A, B, E, F]);
    (cluster, x)
}

/// Leaves A alone with two blocks that were never committed, and the others in a later view. The
/// image is C's disk from before that view.
fn with_a_dropped_tail() -> (Cluster, Paid, Image) {
    let mut cluster = six();
    cluster.settle().run_for(seconds(1));
    cluster.write_uncommitted(A, [], transfer(1, 2, 7));
    let last = cluster.write_uncommitted(A, [], transfer(1, 2, 8));
    let old = cluster.crash([A, B]).disk_image(C);
    cluster.heal().nominate(D).run_until_leading(D).heal();
    assert_eq!(cluster.position_of(last.transfer.id), None);
    (cluster, last, old)
}

#[test]
fn rule_17_a_longer_tail_that_does_not_follow_the_best_log_replaces_nothing() {
    for (candidate, is_recorded) in [(A, false), (B, true), (D, false), (D, true)] {
        let (mut cluster, dropped, old) = with_a_dropped_tail();
        let x = cluster.commit(transfer(1, 2, 100));
        if is_recorded {
            cluster.run_for(millis(300));
        }

        cluster.crash(ALL).roll_back(C, &old).nominate(candidate);
        cluster.start([A, B, C, D]).accept_log().assert_holds(x);
        assert_eq!(cluster.position_of(dropped.transfer.id), None);
    }
}

#[test]
fn rule_17_a_dropped_tail_that_is_damaged_on_its_one_holder_holds_nothing_up() {
    for candidate in [A, D] {
        let (mut cluster, dropped, _) = with_a_dropped_tail();
        cluster.crash(ALL).damage([A], dropped.position);

        cluster.nominate(candidate).start([A, B, C, D]);
        cluster.assert_served_by([A, B, C, D]);
    }
}

/// The tail could as well be a copy's.
#[test]
fn rule_17_a_tail_stays_dropped_if_three_replicas_have_the_later_view() {
    let (mut cluster, dropped, _) = with_a_dropped_tail();

    cluster.crash(ALL).start([A, C, D, E]);
    assert_eq!(cluster.position_of(dropped.transfer.id), None);
}

#[test]
fn rule_18_a_dropped_raise_does_not_come_back_to_stop_a_replica_that_has_gone_back() {
    let mut cluster = before_the_raise(Setup::of(6));
    let primary = cluster.primary();
    let others = cluster.all_but([primary]);
    // A view's first batch never comes back, whatever it holds.
    cluster.commit(transfer(1, 2, 1));
    cluster.run_for(seconds(1));
    cluster
        .lose(Messages::of("prepare"))
        .lose(Messages::of("pulled"));
    let raise = Control::RaiseLevel(Level::NEWEST);
    let request = cluster.request_all([Operation::Control(raise)]);
    cluster.call(primary, Call::Write(request));
    cluster.settle().crash([primary, others[0]]).heal();
    cluster.balance(1);

    let started = [primary, others[0], others[1], others[2]];
    cluster
        .crash(ALL)
        .install([others[1]], Level::OLDEST_SERVED);
    cluster.nominate(primary).start(started);
    cluster.assert_served_by(started);
}

/// Stops an idle cluster in which only A has logged a raise. A later view, which A and B have missed,
/// has dropped it and refused its retry. The operator has then taken E and F back a release.
fn with_a_refused_raise() -> Cluster {
    let mut cluster = before_the_raise(Setup::of(6));
    let raise = Control::RaiseLevel(Level::NEWEST);
    let raise = Call::Write(cluster.request_all([Operation::Control(raise)]));
    cluster.commit(transfer(1, 2, 1));
    cluster.run_for(seconds(1)).partition([A]);
    cluster.call(A, raise.clone());
    cluster.settle().crash([A, B]).heal().run_for(seconds(3));
    let refusal = Rejection::LevelNotOffered(replicas([A, B]));
    assert_eq!(cluster.ask(C, raise), Err(refusal));
    let older = Level::OLDEST_SERVED;
    cluster.crash(ALL).install([E, F], older);
    cluster
}

#[test]
fn rule_18_a_refused_raise_does_not_come_back_while_the_replicas_that_went_back_are_down() {
    for candidate in [A, B, C] {
        let mut cluster = with_a_refused_raise();
        cluster.nominate(candidate).start([A, B, C, D]);
        cluster.assert_served_by([A, B, C, D]).start([E, F]);
        let status = cluster.run_for(seconds(3)).status(E);
        assert_eq!(status.stopped, None);
        assert!(cluster.status(C).level < Level::NEWEST);
    }
}

#[test]
fn a_recovery_does_not_bring_back_a_refused_raise() {
    let plan = with_a_refused_raise().plan_recovery([A, B, C, D]).unwrap();
    assert_eq!(plan.kept, plan.report().committed);
}

/// Stops an idle cluster in a later view than its copy's, which E and F have missed. B gets the
/// disk of the copy's primary, with a payment that the copy never committed.
fn with_a_copys_tail() -> Cluster {
    let mut copy = recording(6);
    copy.run_for(seconds(1)).crash(ALL).nominate(B).start(ALL);
    copy.run_until_leading(B).heal().assert_converges();
    copy.write_uncommitted(B, [], transfer(2, 1, 7));
    let staging = copy.crash(ALL).disk_image(B);

    let mut cluster = recording(6);
    cluster.run_for(seconds(1)).crash([E, F]);
    for primary in [D, C, B, A] {
        cluster.crash([A, B, C, D]).nominate(primary);
        cluster.start([A, B, C, D]).run_until_leading(primary);
        cluster.run_for(millis(300));
    }
    cluster.crash(ALL).heal().roll_back(B, &staging);
    cluster
}

#[test]
fn rule_17_a_copys_tail_is_not_kept_although_few_have_the_later_view() {
    for started in [[A, B, C, E], [A, B, E, F]] {
        for candidate in [A, B, E] {
            let mut cluster = with_a_copys_tail();
            cluster
                .nominate(candidate)
                .start(started)
                .assert_waits(WaitKind::Log);
            cluster.heal().wipe([B]).start(ALL);
            assert_eq!(cluster.balance(1), 0);
        }
    }
}

#[test]
fn a_recovery_does_not_keep_a_copys_tail_although_few_have_the_later_view() {
    let cluster = with_a_copys_tail();
    for disks in [&[A, B, C, E][..], &[A, B, E, F], &[A, B, C]] {
        let plan = plan_beside_a_copy(&cluster, disks);
        assert_eq!(plan.kept, plan.report().committed, "{disks:?}");
    }
}

#[test]
fn rule_12_a_read_misses_nothing_that_a_backup_has_shown_from_its_record() {
    let mut cluster = recording(6);
    cluster.run_for(seconds(1));
    cluster.lose(Messages::of("record-commit").to([D, E, F]));
    let payment = transfer(1, 2, 100);
    let id = payment.id;
    cluster.submit(A, payment);

    // B's superblock says that the payment is committed, so B applies it when it starts.
    cluster.settle().reboot([B]).run_until_caught_up(B);
    let at_backup = cluster.look_up(B, id);
    let at_primary = cluster.settle().look_up(A, id);
    cluster.settle().heal();
    assert!(cluster.response(at_backup).is_ok() && cluster.response(at_primary).is_ok());
    cluster.assert_guarantees_hold();
}

#[test]
fn rule_17_a_running_backup_reports_the_commit_point_that_it_has_recorded() {
    let staging = staging(recording(6));
    for candidate in [B, C, E] {
        let mut cluster = recording(6);
        cluster.run_for(seconds(1)).stop([E, F]);
        let request = cluster.request(transfer(1, 2, 100));
        assert!(cluster.ask(A, Call::Write(request.clone())).is_ok());
        let x = Paid::of(&request, cluster.world.truth.commit_position());

        // C stays up, and never hears that the payment has taken effect.
        cluster.cut([A, B, D], [C]).crash([A, B, D]).settle().heal();
        cluster.mount_foreign([B], &staging).nominate(candidate);
        cluster.start([B, E, F]).run_for(seconds(5));
        cluster.crash([B]).heal().run_for(seconds(1));
        cluster.wipe([B]).start([A, B, D]).assert_holds(x);
    }
}

#[test]
fn rule_17_a_tail_whose_holder_does_not_answer_holds_nothing_up() {
    let (mut cluster, ..) = with_a_dropped_tail();

    cluster.crash(ALL).lose(Messages::of("blocks").from([A]));
    cluster.nominate(D).start([A, B, C, D]);
    cluster.assert_served_by([A, B, C, D]);
}

#[test]
fn rule_17_a_tail_whose_holder_does_not_answer_holds_nothing_up_beside_an_empty_disk() {
    let mut cluster = Cluster::led_by(A, Setup::of(3));
    cluster.run_for(seconds(1));
    cluster.write_uncommitted(A, [], transfer(1, 2, 7));
    cluster.crash([A]).heal().nominate(B).run_until_leading(B);

    cluster.run_for(seconds(1)).crash([B, C]).wipe([C]);
    cluster.lose(Messages::of("blocks").from([A]));
    cluster
        .start([A, B, C])
        .accept_log()
        .assert_served_by([A, B]);
}

#[test]
fn reads_go_on_if_a_commit_cannot_be_recorded_because_the_other_disks_are_full() {
    let mut cluster = recording(6);
    cluster.leave_room([E, F], 0).commit_blocks(40);
    cluster.run_for(seconds(2));
    cluster.lose(Messages::of("record-commit").to([D]));
    let token = cluster.submit(A, transfer(1, 2, 100));
    assert!(!cluster.settle().is_answered(token));

    cluster.crash([D]).heal().balance(2);
    assert!(cluster.status(E).durable < cluster.status(A).durable);
}

fn look_up_payee() -> Call {
    Call::Read(Caller::Operator, Query::Accounts(vec![AccountId(2)]))
}

#[test]
fn reads_go_on_before_the_raise_if_a_backup_dies_beside_two_full_disks() {
    let mut cluster = before_the_raise(Setup::of(6));
    cluster.leave_room([E, F], 0).commit_blocks(40);
    cluster.run_for(seconds(2));
    cluster.lose(Messages::of("record-commit").to([D]));
    let token = cluster.submit(A, transfer(1, 2, 100));
    assert!(!cluster.settle().is_answered(token));

    cluster.crash([D]).heal();
    cluster.call_until_answered(replicas([A, B, C]), &look_up_payee());
}

#[test]
fn rule_15_a_primary_has_as_long_to_record_a_commit_as_to_gather_its_acks() {
    let mut cluster = six();
    let view = cluster.run_for(seconds(1)).status(A).view;
    cluster.hold(Messages::of("prepare").to([D, E, F]));
    cluster.hold(Messages::of("pulled"));
    cluster.hold(Messages::of("record-commit"));
    let token = cluster.submit(A, transfer(1, 2, 100));

    // Each step takes four of the six timeouts after which a primary resigns.
    cluster.run_for(millis(520)).allow(Messages::of("pulled"));
    cluster.release(Messages::of("prepare").to([D, E, F]));
    cluster.assert_unanswered(token, millis(520)).heal();
    assert!(cluster.response(token).is_ok());
    assert_eq!(cluster.status(A).view, view);
}

#[test]
fn a_replica_whose_disk_hangs_between_its_ack_and_its_record_says_so() {
    for hung in [A, D] {
        let mut cluster = six();
        cluster.run_for(seconds(1)).stop([E, F]);
        cluster.hold(Messages::of("prepare-ok"));
        let token = cluster.submit(A, transfer(1, 2, 100));
        cluster.settle().stall([hung], Lane::Superblock).heal();

        let trouble = cluster
            .assert_unanswered(token, seconds(3))
            .status(hung)
            .trouble;
        assert!(trouble.contains("writes to its disk"), "{trouble}");
        cluster.start([E]).assert_served_by([B, C, E]);
        assert_eq!(cluster.balance(2), 101);
    }
}

#[test]
fn a_recovery_does_not_bring_back_a_refused_raise_from_a_disk_with_no_superblock() {
    let mut cluster = with_a_refused_raise();
    let plan = cluster.lose_superblocks([A]).plan_recovery([A, B, C, D]);
    let plan = plan.unwrap();
    assert_eq!(plan.kept, plan.report().committed);
}

/// B leads a view that commits a payment with C. It is then rolled back, and follows A, which has yet
/// to notice. So a majority holds an entry that the later view has dropped. Then `rebooted` restart.
fn old_disk_follows_a_deposed_primary(mut cluster: Cluster, rebooted: &[u8]) -> Cluster {
    cluster.commit_blocks(3).settle();
    cluster.delay([B, C], [A], millis(60)).run_for(seconds(1));
    let old = cluster.disk_image(B);
    cluster.partition([A]).nominate(B);
    cluster.submit(A, transfer(1, 3, 7));
    let paying = cluster.run_until_leading(B).submit(B, transfer(1, 2, 100));
    cluster.run_until("B answers", |it| it.is_answered(paying));
    cluster.crash([B]).roll_back(B, &old).repartition([C]);
    cluster.start([B]).run_for(seconds(1));
    assert_eq!(cluster.status(B).durable, cluster.status(B).commit + 1);
    cluster
        .reboot(rebooted.to_vec())
        .heal()
        .accept_log()
        .run_for(seconds(10));
    cluster
}

/// The same disks could be two real ones with a payment, and a copy's.
#[test]
fn rule_8_one_old_disk_of_three_that_follows_a_deposed_primary_waits_and_loses_nothing() {
    let raised = || {
        let mut cluster = before_the_raise(Setup::of(3));
        cluster.commit_all([Operation::Control(Control::RaiseLevel(Level::NEWEST))]);
        cluster
    };
    for (cluster, rebooted) in [
        (recording(3), &[A, B, C][..]),
        (raised(), &[A, B, C]),
        (before_the_raise(Setup::of(3)), &[A, B, C]),
        (before_the_raise(Setup::of(3)), &[B, C]),
    ] {
        let mut cluster = old_disk_follows_a_deposed_primary(cluster, rebooted);
        assert!(cluster.leader().is_some(), "no view has formed");
        assert_eq!(cluster.balance(2), 100);
    }
}

#[test]
fn rule_17_a_copy_of_three_that_has_been_raised_is_still_refused() {
    for candidate in [A, B] {
        let mut copy = before_the_raise(Setup::of(3));
        let level = Level::NEWEST;
        change_views(&mut copy, 3).commit_all([Operation::Control(Control::RaiseLevel(level))]);
        assert_is_refused(on_the_previous_release(3), 0, &staging(copy), candidate);
    }
}
