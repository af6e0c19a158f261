//! From level 7, what may have failed before a restore waits for the marks of its bank and the operator.

use std::time::Duration;

use mendlog_base::Level;
use mendlog_ledger::{
    Account, BankId, Caller, ClientId, Control, Operation, Outcome, Reason, Request, RequestId,
    Step, Transfer, TransferId, TransferKind,
};
use mendlog_offline::restore::{Settings, Survey, Target};
use mendlog_replica::{Call, Rejection, Reply};
use mendlog_sim::{Cluster, Image, account, hold, mark, named_operator, seconds, transfer};

use crate::fixtures::*;
use crate::pruning::cut_off_from_archive;
use crate::repeats::dated;
use crate::restore::{to, with_bucket};

const OPERATOR: Caller = Caller::Operator;
/// It has accounts 1 to 4.
const PAYER: Caller = Caller::Bank(BankId(1));
/// It has account 20.
const PAYEE: Caller = Caller::Bank(BankId(2));
const PAID: Result<Outcome, Caller> = Ok(Outcome::Accepted);

fn two_banks() -> Cluster {
    let mut cluster = with_bucket();
    cluster.world.stops_at_fence = true;
    cluster.commit_all([Operation::Account(Account {
        bank: BankId(2),
        ..account(20)
    })]);
    cluster
}

fn request(cluster: &mut Cluster, caller: Caller, operations: &[Operation]) -> Request {
    let id = RequestId {
        caller,
        client: ClientId(cluster.world.rng.uuid()),
        number: 1,
    };
    let request = Request::new(id, operations).unwrap();
    // Only an operator with a certificate shares the banks' IDs.
    match caller {
        Caller::Operator => request.with_author(named_operator(Step::Alone)).unwrap(),
        Caller::Bank(_) => request,
    }
}

/// Sends transfers that name the incarnation. Returns the last one's outcome, or whom they wait for.
fn send(cluster: &mut Cluster, caller: Caller, transfers: &[Transfer]) -> Result<Outcome, Caller> {
    let operations = Vec::from_iter(transfers.iter().copied().map(Operation::Transfer));
    let request = request(cluster, caller, &operations);
    let incarnation = cluster.settle().status(B).incarnation;
    match cluster.ask(B, Call::WriteInIncarnation(request, incarnation)) {
        Ok(Reply::Written(answer)) => Ok(*answer.outcomes.last().unwrap()),
        Err(Rejection::Unreconciled(present, awaited)) if present == incarnation => Err(awaited),
        other => panic!("{other:?}"),
    }
}

fn pay_new(cluster: &mut Cluster, caller: Caller) -> Result<Outcome, Caller> {
    let payment = match caller {
        PAYEE => transfer(20, 1, 5),
        _ => transfer(1, 20, 5),
    };
    let payment = dated(cluster, payment);
    send(cluster, caller, &[payment])
}

fn try_mark(cluster: &mut Cluster, caller: Caller, control: Control) -> Outcome {
    let request = request(cluster, caller, &[Operation::Control(control)]);
    cluster.write(&request).outcomes[0]
}

fn mark_itself(cluster: &mut Cluster, caller: Caller) {
    let incarnation = cluster.settle().status(B).incarnation;
    let outcome = try_mark(cluster, caller, mark(caller, incarnation));
    assert_eq!(outcome, Outcome::Accepted);
}

fn restore(cluster: &mut Cluster, settings: &Settings, salvaged: &[Image]) -> u64 {
    cluster.destroy_all_disks();
    cut_off_from_archive(cluster, []).run_for(seconds(1));
    let plan = cluster.restore(settings, salvaged);
    cluster.heal().start(ALL).open(&plan);
    plan.founding.incarnation
}

fn restore_all(cluster: &mut Cluster) -> u64 {
    restore(cluster.assert_archived(), &to(Target::End), &[])
}

fn recover(cluster: &mut Cluster) {
    cluster.assert_archived().assert_converges().stop(ALL);
    cluster.recover(ALL);
    cluster.start(ALL).assert_converges();
}

fn closing(cluster: &mut Cluster, hold: Transfer, kind: TransferKind) -> Transfer {
    dated(cluster, Transfer { kind, ..hold })
}

fn void(cluster: &mut Cluster, hold: Transfer) -> Transfer {
    let reason = Reason::NONE;
    closing(
        cluster,
        hold,
        TransferKind::Void {
            hold: hold.id,
            reason,
        },
    )
}

fn post(cluster: &mut Cluster, hold: Transfer) -> Transfer {
    closing(cluster, hold, TransferKind::Post { hold: hold.id })
}

fn place(cluster: &mut Cluster, timeout_seconds: u32) -> Transfer {
    let hold = dated(cluster, hold(1, 20, 5, timeout_seconds));
    assert_eq!(send(cluster, PAYER, &[hold]), PAID);
    hold
}

fn linked(transfer: Transfer) -> Transfer {
    Transfer {
        linked: true,
        ..transfer
    }
}

#[test]
fn an_old_transfer_waits_for_its_bank_and_the_operator_whoever_sends_it() {
    for order in [[PAYER, OPERATOR], [OPERATOR, PAYER]] {
        let mut cluster = two_banks();
        let old = [PAYER, OPERATOR].map(|it| (it, dated(&mut cluster, transfer(1, 20, 5))));
        restore_all(&mut cluster);
        mark_itself(&mut cluster, PAYEE);
        mark_itself(&mut cluster, order[0]);

        // The wait outlasts every process, and is in checkpoints. New payments go on meanwhile.
        let checkpoint = cluster.status(B).checkpoint;
        while cluster.status(B).checkpoint == checkpoint {
            assert_eq!(pay_new(&mut cluster, PAYER), PAID);
        }
        cluster.reboot(ALL).assert_converges();
        for (sender, transfer) in old {
            assert_eq!(send(&mut cluster, sender, &[transfer]), Err(order[1]));
        }
        mark_itself(&mut cluster, order[1]);
        for (sender, transfer) in old {
            assert_eq!(send(&mut cluster, sender, &[transfer]), PAID);
        }
        cluster.assert_guarantees_hold();
    }
}

#[test]
fn the_operators_old_transfer_from_an_account_that_is_not_open_waits_for_its_own_mark() {
    let mut cluster = two_banks();
    let old = dated(&mut cluster, transfer(9, 20, 5));
    restore_all(&mut cluster);
    assert_eq!(send(&mut cluster, OPERATOR, &[old]), Err(OPERATOR));
    mark_itself(&mut cluster, OPERATOR);
    let answer = send(&mut cluster, OPERATOR, &[old]);
    assert_eq!(answer, Ok(Outcome::AccountNotFound));
}

#[test]
fn a_post_waits_only_if_its_hold_is_old_and_still_open() {
    let mut cluster = two_banks();
    let [old, voided, overdue] = [600, 600, 1].map(|it| place(&mut cluster, it));
    restore_all(&mut cluster);
    let new = place(&mut cluster, 600);
    let voiding = void(&mut cluster, voided);
    assert_eq!(send(&mut cluster, PAYER, &[voiding]), PAID);

    let not_open = Ok(Outcome::HoldNotOpen);
    let stranger = Caller::Bank(BankId(3));
    for (sender, hold, answer) in [
        (PAYEE, old, Err(PAYER)),
        (OPERATOR, old, Err(PAYER)),
        (stranger, old, Ok(Outcome::NotPermitted)),
        (PAYEE, voided, not_open),
        (PAYEE, overdue, not_open),
        (PAYEE, new, PAID),
    ] {
        let post = post(&mut cluster, hold);
        assert_eq!(send(&mut cluster, sender, &[post]), answer);
    }
    mark_itself(&mut cluster, PAYER);
    mark_itself(&mut cluster, OPERATOR);
    let post = post(&mut cluster, old);
    assert_eq!(send(&mut cluster, PAYEE, &[post]), PAID);
    cluster.assert_guarantees_hold();
}

#[test]
fn a_chain_that_begins_with_a_void_waits_unless_the_void_is_sure_to_fail() {
    let mut cluster = two_banks();
    let open = place(&mut cluster, 600);
    let old = dated(&mut cluster, transfer(1, 20, 5));
    let payees_lost_hold = dated(&mut cluster, hold(20, 1, 5, 600));
    restore_all(&mut cluster);
    mark_itself(&mut cluster, OPERATOR);
    mark_itself(&mut cluster, PAYEE);

    let new = dated(&mut cluster, hold(1, 20, 5, 600));
    let [of_open, of_new, of_lost] =
        [open, new, payees_lost_hold].map(|it| linked(void(&mut cluster, it)));
    for request in [&[of_open, old][..], &[new, of_new, old], &[of_lost, old]] {
        assert_eq!(send(&mut cluster, PAYER, request), Err(PAYER));
    }
    let cancelled = send(&mut cluster, PAYER, &[of_new, old]);
    assert_eq!(cancelled, Ok(Outcome::ChainFailed));
    mark_itself(&mut cluster, PAYER);
    assert_eq!(
        send(&mut cluster, OPERATOR, &[old]),
        Ok(Outcome::DuplicateId)
    );
    cluster.assert_guarantees_hold();
}

#[test]
fn after_an_unproven_tail_a_banks_new_transfers_wait_until_it_has_been_marked_once() {
    let mut cluster = two_banks();
    cut_off_from_archive(cluster.assert_archived(), ALL);
    cluster.write_uncommitted(A, [], transfer(1, 20, 7));
    let deposed = cluster.crash([A]).disk_image(A);
    restore(&mut cluster, &to(Target::End), &[deposed]);

    assert_eq!(pay_new(&mut cluster, PAYER), Err(PAYER));
    mark_itself(&mut cluster, PAYER);
    assert_eq!(pay_new(&mut cluster, PAYER), Err(OPERATOR));
    mark_itself(&mut cluster, OPERATOR);
    assert_eq!(pay_new(&mut cluster, PAYER), PAID);

    restore_all(&mut cluster);
    assert_eq!(pay_new(&mut cluster, PAYER), PAID);
    assert_eq!(pay_new(&mut cluster, PAYEE), Err(PAYEE));
    cluster.assert_guarantees_hold();
}

#[test]
fn after_an_undo_new_transfers_wait() {
    let mut cluster = two_banks();
    let kept = cluster.commit(transfer(1, 20, 1)).position;
    cluster.commit(transfer(1, 20, 2));
    restore(cluster.assert_archived(), &to(Target::Position(kept)), &[]);
    mark_itself(&mut cluster, PAYER);
    mark_itself(&mut cluster, OPERATOR);

    let undo = Settings {
        from: Some(0),
        brings_back: true,
        ..Settings::default()
    };
    restore(cluster.assert_archived(), &undo, &[]);
    assert_eq!(pay_new(&mut cluster, PAYER), Err(PAYER));
    assert_eq!(pay_new(&mut cluster, OPERATOR), Err(PAYER));
    cluster.assert_guarantees_hold();
}

#[test]
fn a_restore_that_goes_back_beyond_two_others_stops_no_new_transfer() {
    let mut cluster = two_banks();
    let kept = cluster.commit(transfer(1, 20, 1)).position;
    restore_all(&mut cluster);
    restore_all(&mut cluster);
    restore(cluster.assert_archived(), &to(Target::Position(kept)), &[]);
    assert_eq!(pay_new(&mut cluster, PAYER), PAID);
    cluster.assert_guarantees_hold();
}

#[test]
fn a_recovery_that_proves_no_loss_neither_begins_a_wait_nor_ends_one() {
    let mut cluster = two_banks();
    let [first, second] = [(); 2].map(|()| dated(&mut cluster, transfer(1, 20, 5)));
    let hold = place(&mut cluster, 600);
    recover(&mut cluster);
    let post = post(&mut cluster, hold);
    assert_eq!(send(&mut cluster, PAYER, &[first, post]), PAID);

    let restored = restore_all(&mut cluster);
    mark_itself(&mut cluster, OPERATOR);
    recover(&mut cluster);
    assert_eq!(send(&mut cluster, PAYER, &[second]), Err(PAYER));
    let outcome = try_mark(&mut cluster, PAYER, mark(PAYER, restored));
    assert_eq!(outcome, Outcome::Accepted);
    assert_eq!(send(&mut cluster, PAYER, &[second]), PAID);
    cluster.assert_guarantees_hold();
}

#[test]
fn a_bank_can_mark_only_itself_and_not_for_an_earlier_restore() {
    let mut cluster = two_banks();
    let earlier = restore_all(&mut cluster);
    let present = restore_all(&mut cluster);
    for control in [
        mark(PAYER, earlier),
        mark(PAYER, present + 1),
        mark(PAYEE, present),
        mark(OPERATOR, present),
    ] {
        assert_eq!(
            try_mark(&mut cluster, PAYER, control),
            Outcome::NotPermitted
        );
    }
    cluster.assert_guarantees_hold();
}

#[test]
fn below_level_7_a_banks_own_mark_is_not_logged() {
    let mut cluster = before_the_raise(mendlog_sim::Setup::of(6));
    let request = request(&mut cluster, PAYER, &[Operation::Control(mark(PAYER, 0))]);
    let refusal = Rejection::LevelTooLow(Level::V7);
    assert_eq!(cluster.ask(B, Call::Write(request)), Err(refusal));
}

fn ahead(cluster: &mut Cluster, transfer: Transfer, lead: Duration) -> Transfer {
    let id = dated(cluster, transfer).id.0 + (lead.as_millis() << 80);
    Transfer {
        id: TransferId(id),
        ..transfer
    }
}

#[test]
fn a_fast_clocks_transfer_waits_although_it_is_dated_after_the_opening() {
    let mut cluster = two_banks();
    let [earlier, queued] = [(); 2].map(|()| ahead(&mut cluster, transfer(1, 20, 5), seconds(20)));
    assert_eq!(send(&mut cluster, PAYER, &[earlier]), PAID);
    // No bank can make another's payments wait.
    let foreign = ahead(&mut cluster, transfer(20, 1, 5), seconds(20));
    assert_eq!(
        send(&mut cluster, PAYER, &[foreign]),
        Ok(Outcome::NotPermitted)
    );
    restore_all(&mut cluster);
    assert_eq!(pay_new(&mut cluster, PAYEE), PAID);

    cluster.run_for(seconds(40));
    assert_eq!(send(&mut cluster, PAYER, &[queued]), Err(PAYER));
    assert_eq!(send(&mut cluster, OPERATOR, &[queued]), Err(PAYER));
    assert_eq!(pay_new(&mut cluster, PAYER), PAID);
    cluster.assert_guarantees_hold();
}

#[test]
fn a_version_7_id_that_is_hours_ahead_waits_as_an_undated_one_does() {
    let mut cluster = two_banks();
    let queued = ahead(&mut cluster, transfer(1, 20, 5), seconds(7200));
    restore_all(&mut cluster);
    assert_eq!(send(&mut cluster, PAYER, &[queued]), Err(PAYER));
}

#[test]
#[should_panic(expected = "a retry that seems new was not stopped")]
fn known_bug_k30_a_clock_that_first_runs_fast_in_the_lost_entries_gets_a_retry_past_the_fence() {
    let mut cluster = two_banks();
    let queued = ahead(&mut cluster, transfer(1, 9, 5), seconds(20));
    cut_off_from_archive(cluster.assert_archived(), ALL);
    assert_eq!(
        send(&mut cluster, PAYER, &[queued]),
        Ok(Outcome::AccountNotFound)
    );
    restore(&mut cluster, &to(Target::End), &[]);
    cluster.commit_all([Operation::Account(account(9))]);

    let answer = send(cluster.run_for(seconds(20)), PAYER, &[queued]);
    assert_ne!(answer, PAID, "a retry that seems new was not stopped");
}

/// Bug K30.
#[test]
fn a_clock_that_ran_fast_only_below_level_7_gets_no_retry_past_the_fence() {
    let mut cluster = before_the_raise(mendlog_sim::Setup {
        buckets: 1,
        ..mendlog_sim::Setup::of(6)
    });
    cluster.world.stops_at_fence = true;
    cluster.commit_all([Operation::Account(Account {
        bank: BankId(2),
        ..account(20)
    })]);
    let [earlier, queued] = [2, 9].map(|to| ahead(&mut cluster, transfer(1, to, 5), seconds(20)));
    assert_eq!(send(&mut cluster, PAYER, &[earlier]), PAID);
    cut_off_from_archive(cluster.assert_archived(), ALL);
    let refusal = send(&mut cluster, PAYER, &[queued]);
    assert_eq!(refusal, Ok(Outcome::AccountNotFound));
    restore(&mut cluster, &to(Target::End), &[]);
    assert_eq!(pay_new(&mut cluster, PAYEE), PAID);
    cluster.commit_all([Operation::Account(account(9))]);

    let answer = send(cluster.run_for(seconds(20)), PAYER, &[queued]);
    assert_eq!(answer, Err(PAYER));
    assert_eq!(pay_new(cluster.run_for(seconds(20)), PAYER), PAID);
    cluster.assert_guarantees_hold();
}

/// Bug K30.
#[test]
fn a_clock_that_first_runs_fast_in_the_entries_that_are_cut_off_gets_no_retry_past_the_fence() {
    for sender in [PAYER, OPERATOR] {
        let mut cluster = two_banks();
        let kept = cluster.commit(transfer(1, 2, 1)).position;
        let failed = ahead(&mut cluster, hold(1, 20, 5, 600), seconds(20));
        let voiding = void(&mut cluster, failed);
        for transfer in [failed, voiding] {
            assert_eq!(send(&mut cluster, sender, &[transfer]), PAID);
        }
        restore(cluster.assert_archived(), &to(Target::Position(kept)), &[]);

        cluster.run_for(seconds(20));
        for sender in [PAYER, OPERATOR] {
            assert_eq!(send(&mut cluster, sender, &[failed]), Err(PAYER));
        }
        cluster.assert_guarantees_hold();
    }
}

/// Bug S721.
#[test]
fn a_lost_hold_is_refused_once_its_bank_or_the_operator_has_sent_its_void_again() {
    let not_open = Ok(Outcome::HoldNotOpen);
    for (placer, voider, answer) in [
        (OPERATOR, PAYER, not_open),
        (PAYER, OPERATOR, not_open),
        (OPERATOR, PAYEE, PAID),
    ] {
        let mut cluster = two_banks();
        let kept = cluster.commit(transfer(1, 2, 1)).position;
        let [lost, other] = [(); 2].map(|()| dated(&mut cluster, hold(1, 20, 5, 600)));
        let voiding = void(&mut cluster, lost);
        assert_eq!(send(&mut cluster, placer, &[lost, other]), PAID);
        assert_eq!(send(&mut cluster, voider, &[voiding]), PAID);
        restore(cluster.assert_archived(), &to(Target::Position(kept)), &[]);

        assert_eq!(send(&mut cluster, voider, &[voiding]), not_open);
        mark_itself(&mut cluster, voider);
        let new_void = void(&mut cluster, other);
        assert_eq!(send(&mut cluster, voider, &[new_void]), not_open);

        // The ledger still knows of it after a checkpoint and another restore.
        let checkpoint = cluster.status(B).checkpoint;
        while cluster.status(B).checkpoint == checkpoint {
            assert_eq!(pay_new(&mut cluster, PAYER), PAID);
        }
        cluster.reboot(ALL).assert_converges();
        restore_all(&mut cluster);
        mark_itself(&mut cluster, PAYER);
        mark_itself(&mut cluster, OPERATOR);
        assert_eq!(send(&mut cluster, placer, &[lost]), answer);
        assert_eq!(send(&mut cluster, placer, &[other]), PAID);
        cluster.assert_guarantees_hold();
    }
}

#[test]
#[should_panic(expected = "a lost payment seems to stand")]
fn known_bug_s730_a_bank_on_the_old_procedure_learns_of_a_lost_payment_however_late_it_asks() {
    let mut cluster = two_banks();
    let kept = cluster.commit(transfer(1, 2, 1)).position;
    assert_eq!(pay_new(&mut cluster, PAYER), PAID);
    restore(cluster.assert_archived(), &to(Target::Position(kept)), &[]);
    let mendlog_state::Found::Restores(restores) = cluster.read(mendlog_state::Query::Restores)
    else {
        unreachable!("the query is answered with the restores");
    };

    let opened_at = restores.fenced_until().unwrap();
    let after =
        |days: u64| restores.last_kept_unreconciled(None, opened_at + seconds(days * 86_400));
    assert_eq!(after(6), Some(kept));
    assert_eq!(after(8), Some(kept), "a lost payment seems to stand");
}

/// Bug S804. The ledger knows nothing of this clock, since a void shows no lead.
#[test]
fn a_lost_hold_is_refused_although_a_fast_clock_dated_its_void_after_the_opening() {
    for delay in [0, 30] {
        let mut cluster = two_banks();
        let kept = cluster.commit(transfer(1, 2, 1)).position;
        let lost = dated(&mut cluster, hold(1, 20, 5, 600));
        let voiding = void(&mut cluster, lost);
        let voiding = ahead(&mut cluster, voiding, seconds(20));
        assert_eq!(send(&mut cluster, OPERATOR, &[lost]), PAID);
        assert_eq!(send(&mut cluster, PAYER, &[voiding]), PAID);
        restore(cluster.assert_archived(), &to(Target::Position(kept)), &[]);

        let not_open = Ok(Outcome::HoldNotOpen);
        cluster.run_for(seconds(delay));
        assert_eq!(send(&mut cluster, PAYER, &[voiding]), not_open);
        mark_itself(&mut cluster, PAYER);
        mark_itself(&mut cluster, OPERATOR);
        assert_eq!(send(&mut cluster, OPERATOR, &[lost]), not_open);
        cluster.assert_guarantees_hold();
    }
}

/// Bug S805.
#[test]
fn a_saved_survey_tells_of_a_fast_clock_in_blocks_that_it_does_not_carry() {
    let mut cluster = before_the_raise(mendlog_sim::Setup::of(6));
    cluster.world.stops_at_fence = true;
    let earlier = ahead(&mut cluster, transfer(1, 2, 5), seconds(600));
    assert_eq!(send(&mut cluster, PAYER, &[earlier]), PAID);
    cluster.commit_blocks(600).assert_converges();
    let queued = ahead(&mut cluster, transfer(1, 2, 5), seconds(20));
    cluster.stop(ALL).wipe([C, D, E, F]);

    let mut sources = cluster.recovery_sources(ALL).unwrap();
    for survey in &mut sources.surveys {
        *survey = Survey::decode(&survey.encode(1).unwrap()).unwrap();
    }
    let plan = cluster.recover_from(&sources, None);
    assert!(plan.report().leaves_closed);
    cluster.start(ALL).assert_converges().run_for(seconds(20));
    assert_eq!(send(&mut cluster, PAYER, &[queued]), Err(PAYER));
    cluster.assert_guarantees_hold();
}
