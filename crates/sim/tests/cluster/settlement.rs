//! Settlement cycles, returns and released holds on a cluster, with history that has been pruned.

use std::time::Duration;

use mendlog_archive::OutageCause;
use mendlog_base::Position;
use mendlog_ledger::{
    Account, BankId, BankStatus, Control, KeySeed, MacKey, Operation, Outcome, Reason, Transfer,
    TransferKind,
};
use mendlog_replica::{Call, Rejection};
use mendlog_sim::{Cluster, KEY_SEED, Setup, account, hold, seconds, transfer};
use mendlog_state::{Found, MAX_EXPIRIES, Query};

use crate::fixtures::*;
use crate::pruning::{archived, cut_off_from_archive, pass_epochs, prune};

/// Opens `count` accounts, numbered from 1001. Each belongs to a bank with the same number as the
/// account.
fn open_banks(cluster: &mut Cluster, count: u64) {
    let of_own_bank = |id| Account {
        bank: BankId(id as u32),
        ..account(id)
    };
    cluster.commit_all(
        (1001..=1000 + count)
            .map(of_own_bank)
            .map(Operation::Account),
    );
}

#[test]
fn every_cycle_can_be_read_after_pruning_and_a_restart() {
    const BANKS: u64 = 400;
    let mut cluster = Cluster::led_by(A, archived(3, Duration::ZERO));
    open_banks(&mut cluster, BANKS);
    let close = Operation::Control(Control::CloseCycle { cycle: 0 });
    let mut ends = Vec::new();
    for round in 1..=4 {
        let payments = (1001..=1000 + BANKS).map(|bank| transfer(bank, 1, round));
        cluster.commit_all(payments.map(Operation::Transfer));
        // Close two settlement cycles. The first has so many banks' totals that they fill more than
        // one block of a table, and the second has no totals.
        ends.push(cluster.commit_all([close, close]).first);
        if round < 4 {
            pass_epochs(&mut cluster, 1);
        }
    }
    prune(&mut cluster, [A, B, C], ends[2]);
    cluster.reboot([A, B, C]).assert_converges();

    for number in 1..=8u64 {
        let query = Query::Cycle {
            number: Some(number),
            bank: None,
        };
        let Found::Cycle(Some(cycle)) = cluster.read(query) else {
            panic!("cycle {number} was closed");
        };
        let round = number.div_ceil(2);
        let received: u128 = cycle.totals.iter().map(|totals| totals.received).sum();
        assert_eq!(cycle.last, ends[round as usize - 1] + (1 - number % 2));
        assert_eq!(received, u128::from(number % 2 * round * BANKS));
    }
    // Each read went to a replica that was chosen at random.
    assert!(
        [A, B, C]
            .iter()
            .any(|&it| cluster.status(it).counters.old_reads > 0)
    );
    cluster.assert_guarantees_hold();
}

#[test]
fn a_pruned_payment_is_returned_once_and_only_a_new_return_waits_for_the_archive() {
    let mut cluster = Cluster::led_by(A, archived(3, Duration::ZERO));
    let request = cluster.request(transfer(1, 2, 100));
    let paid_at = cluster.write(&request).first;
    prune(&mut cluster, [A, B, C], paid_at + 40);
    // B must not have the block in its cache.
    let look_up = Call::Read(mendlog_ledger::Caller::Operator, Query::Returnable(paid_at));
    let Ok(mendlog_replica::Reply::Read(answer)) = cluster.ask(A, look_up) else {
        panic!("the archive answers");
    };
    let Found::Returnable(Some(payment)) = answer.found else {
        panic!("it was paid");
    };
    let back = |amount| {
        let kind = TransferKind::Return {
            original: payment.original,
            reason: Reason::NONE,
        };
        Operation::Transfer(Transfer {
            kind,
            ..transfer(2, 1, amount)
        })
    };

    cut_off_from_archive(&mut cluster, [A, B, C]);
    let first = cluster.request(*back(60).as_transfer().unwrap());
    let answer = cluster.ask(B, Call::Write(first.clone()));
    assert!(matches!(answer, Err(Rejection::Unavailable(_))));
    cluster.commit(transfer(1, 2, 1));
    // The primary and the other backup apply the return without the archive.
    cut_off_from_archive(&mut cluster, [A, C]).run_for(seconds(60));
    assert!(cluster.ask(B, Call::Write(first.clone())).is_ok());
    cut_off_from_archive(&mut cluster, [A, B, C]);
    cluster.commit_blocks(600);
    cluster.reboot([A, B, C]).lend_stores_to_the_start();
    assert_eq!(*cluster.write(&first).outcomes, [Outcome::Accepted]);
    cut_off_from_archive(&mut cluster, []).run_for(seconds(60));
    assert_eq!(
        *cluster.commit_all([back(41), back(40)]).outcomes,
        [Outcome::ReturnExceedsOriginal, Outcome::Accepted]
    );
    cluster.assert_guarantees_hold();
}

/// Looks up the payment from account 1 to account 2 at `position`, and makes a return of 5 of it.
fn return_of(cluster: &mut Cluster, position: Position) -> Transfer {
    let Found::Returnable(Some(payment)) = cluster.read(Query::Returnable(position)) else {
        panic!("it was paid");
    };
    let kind = TransferKind::Return {
        original: payment.original,
        reason: Reason::NONE,
    };
    Transfer {
        kind,
        ..transfer(2, 1, 5)
    }
}

/// Loses a payment to a recovery or a salvage that keeps a deposed primary's in its place. Returns
/// the outcome of a return of the lost one.
fn return_a_replaced_payment(mut cluster: Cluster, is_salvaged: bool) -> Outcome {
    let proven = cluster.commit(transfer(1, 2, 50)).position;
    let of_proven = return_of(&mut cluster, proven);
    cluster.assert_converges().run_for(seconds(3));
    for bucket in 0..cluster.world.buckets.len() {
        cluster.bucket(bucket).service().outage = Some(OutageCause::Full);
    }
    let kept = cluster.write_uncommitted(A, [], transfer(1, 2, 7)).position;
    let lost = cluster.crash([A]).heal().commit(transfer(1, 2, 100));
    assert_eq!(lost.position, kept);
    let of_lost = return_of(&mut cluster, lost.position);
    cluster.crash(ALL);
    (0..cluster.world.buckets.len()).for_each(|bucket| cluster.bucket(bucket).heal());
    if is_salvaged {
        let old = cluster.destroy_all_disks();
        let plan = cluster.restore(&Default::default(), &old[..1]);
        cluster.start(ALL).open(&plan);
    } else {
        cluster.wipe([B, C, D, E, F]).recover(ALL);
        cluster.start(ALL);
    }
    let of_kept = return_of(&mut cluster, kept);
    let returns = [of_proven, of_kept, of_lost].map(Operation::Transfer);
    let outcomes = cluster.reboot(ALL).commit_all(returns).outcomes;
    assert_eq!(outcomes[..2], [Outcome::Accepted; 2]);
    outcomes[2]
}

#[test]
fn a_lost_payment_cannot_be_returned_although_another_was_kept_in_its_place() {
    for (buckets, is_salvaged) in [(0, false), (0, true), (1, true)] {
        let setup = Setup {
            buckets,
            ..Setup::of(6)
        };
        let outcome = return_a_replaced_payment(Cluster::led_by(A, setup), is_salvaged);
        assert_eq!(outcome, Outcome::OriginalNotFound);
    }
}

#[test]
fn a_release_of_more_holds_than_fit_in_a_batch_is_finished_by_the_next_primary() {
    let mut cluster = Cluster::led_by(A, archived(3, Duration::ZERO));
    open_banks(&mut cluster, 1);
    let set_status = |cluster: &mut Cluster, status| {
        let control = Control::SetBankStatus {
            bank: BankId(1001),
            status,
        };
        cluster.commit_all([Operation::Control(control)]).outcomes[0]
    };
    cluster.commit_all(vec![
        Operation::Transfer(hold(1001, 1, 1, 86_400));
        2 * MAX_EXPIRIES + 1
    ]);
    assert_eq!(
        set_status(&mut cluster, BankStatus::Releasing),
        Outcome::Accepted
    );
    cluster.reboot([A]).run_for(seconds(10));
    assert_eq!(
        set_status(&mut cluster, BankStatus::Active),
        Outcome::Accepted
    );
    cluster.assert_guarantees_hold();
}

#[test]
#[should_panic(expected = "would answer: request")]
fn known_bug_w59_a_stored_original_needs_no_archive() {
    let mut cluster = Cluster::led_by(A, archived(3, Duration::ZERO));
    let paid_at = cluster.commit(transfer(1, 2, 100)).position;
    let back = return_of(prune(&mut cluster, [A, B, C], paid_at + 40), paid_at);

    cut_off_from_archive(&mut cluster, [A, B, C])
        .reboot([A, B, C])
        .lend_stores_to_the_start();

    cluster.commit(back);
}

#[test]
fn a_new_ledger_gets_its_limit_of_unsettled_cycles_once_and_before_any_request() {
    let narrow = mendlog_ledger::IdWindow::of_seconds(100);
    for id_window in [None, Some(narrow)] {
        let mut setup = Setup::of(3);
        setup.id_window = id_window;
        setup.tuning.first_unsettled_cycles = 30;
        let mut cluster = Cluster::formatted(setup);
        let reset = Operation::Control(Control::SetLimit(mendlog_ledger::SetLimit {
            bank: None,
            limit: mendlog_ledger::Limit::UnsettledCycles,
            value: None,
        }));
        let end = Position(2 + u64::from(id_window.is_some()));
        assert_eq!(cluster.start([A, B, C]).commit_all([reset]).first, end);

        let primary = cluster.settle().primary();
        cluster.crash([primary]).settle().start([primary]).settle();
        assert_eq!(cluster.assert_converges().status(A).commit, end);
    }
}

#[test]
fn no_request_in_the_log_gives_the_key_that_seals_returnable_payments() {
    let mut cluster = Cluster::of(1);
    let paid = cluster.commit(transfer(1, 2, 500));
    let Found::Returnable(Some(genuine)) = cluster.read(Query::Returnable(paid.position)) else {
        panic!("the payment cannot be returned");
    };
    let log = cluster.read_log();

    let gives_key = |seed: Option<&KeySeed>| {
        let mut requests = log.iter().filter_map(|it| Some((it.request?, it.time)));
        requests.any(|(id, time)| {
            let key = MacKey::derive(id, time, seed);
            key.mac(&genuine.original, genuine.credit, genuine.debit, 0) == genuine.original.mac
        })
    };

    assert!(!gives_key(None));
    assert!(gives_key(Some(&KEY_SEED)));
}
