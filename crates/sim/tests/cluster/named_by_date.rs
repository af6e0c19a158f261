//! Payments that are named by an ID and the original date of their message.

use mendlog_base::Level;
use mendlog_ledger::{Control, Limit, Operation, Outcome, SetLimit, Transfer, TransferKind};
use mendlog_replica::{Call, Rejection};
use mendlog_sim::{Cluster, seconds, transfer};

use crate::fixtures::*;
use crate::id_window::{dated_now, forget, named_now, outcome, with_window};

pub fn set_default(cluster: &mut Cluster, limit: Limit, value: u64) -> Outcome {
    let change = SetLimit {
        bank: None,
        limit,
        value: Some(value),
    };
    let request = cluster.request_all([Operation::Control(Control::SetLimit(change))]);
    cluster.write(&request).outcomes[0]
}

pub fn raise(cluster: &mut Cluster, level: Level) {
    cluster.commit_all([Operation::Control(Control::RaiseLevel(level))]);
}

/// Replicas of the newest release, with a small ID window, on a ledger at level 5.
pub fn at_level_5() -> Cluster {
    let mut cluster = before_the_raise(with_window());
    raise(&mut cluster, Level::EVIDENCE);
    cluster
}

fn unnamed(transfer: Transfer) -> Transfer {
    Transfer {
        named_by_date: false,
        ..transfer
    }
}

fn undated(transfer: Transfer) -> Transfer {
    Transfer {
        created_at: None,
        ..unnamed(transfer)
    }
}

fn pay_named(cluster: &mut Cluster, payment: Transfer) -> Transfer {
    let payment = named_now(cluster, payment);
    cluster.commit(payment).transfer
}

#[test]
fn an_id_and_its_date_are_paid_once_and_the_id_alone_is_taken_for_the_window() {
    let mut cluster = Cluster::led_by(A, with_window());
    let [same, flag_dropped, redated, date_dropped] =
        [1, 10, 100, 1000].map(|amount| pay_named(&mut cluster, transfer(1, 2, amount)));
    for repeat in [
        same,
        unnamed(same),
        undated(same),
        named_now(&cluster, same),
    ] {
        assert_eq!(outcome(&mut cluster, repeat), Outcome::DuplicateId);
    }

    forget(&mut cluster);
    cluster.stop([C]).wipe([C]).start([C]).assert_converges();
    cluster.reboot([A, B]).assert_converges();

    assert_eq!(outcome(&mut cluster, same), Outcome::TooOld);
    assert_eq!(
        outcome(&mut cluster, unnamed(flag_dropped)),
        Outcome::TooOld
    );
    assert_eq!(cluster.balance(2), 1111);
    for new in [named_now(&cluster, redated), undated(date_dropped)] {
        assert_eq!(outcome(&mut cluster, new), Outcome::Accepted);
    }
    cluster.assert_guarantees_hold();
}

#[test]
#[should_panic(expected = "the refusal took the ID")]
fn known_bug_s101_a_date_that_is_too_old_does_not_stand_in_the_way_of_a_new_one() {
    let mut cluster = Cluster::led_by(A, with_window());
    let late = cluster.request(named_now(&cluster, transfer(1, 2, 5)));
    let late = *late.operations().next().unwrap().as_transfer().unwrap();
    forget(&mut cluster);
    let request = cluster.request(late);
    let receipt = cluster.write(&request);
    assert_eq!(*receipt.outcomes, [Outcome::TooOld]);

    let redated = named_now(&cluster, late);
    let redated = outcome(&mut cluster, redated);
    assert_eq!(redated, Outcome::Accepted, "the refusal took the ID");

    assert_eq!(cluster.write(&request), receipt);
    cluster.assert_guarantees_hold();
}

#[test]
#[should_panic(expected = "the duplicate was paid later")]
fn known_bug_s61_a_duplicate_under_a_later_date_is_never_paid() {
    let mut cluster = Cluster::led_by(A, with_window());
    let refused = cluster.request(named_now(&cluster, transfer(1, 99, 5)));
    let first = cluster.write(&refused).first;
    let refused = *refused.operations().next().unwrap().as_transfer().unwrap();
    let mut corrected = Transfer {
        id: refused.id,
        ..transfer(1, 2, 5)
    };
    // Send it again each time, with a new date for as long as that makes it a duplicate.
    while cluster.status(A).id_window.horizon.position < first {
        corrected = named_now(&cluster, corrected);
        assert_eq!(outcome(&mut cluster, corrected), Outcome::DuplicateId);
        cluster.commit(transfer(3, 4, 1));
        cluster.run_for(mendlog_sim::millis(50));
    }

    let retried = outcome(&mut cluster, corrected);
    assert_ne!(retried, Outcome::Accepted, "the duplicate was paid later");
}

#[test]
fn a_retry_that_adds_the_date_finds_an_id_that_is_kept_for_good() {
    let mut cluster = Cluster::led_by(A, with_window());
    let dated = dated_now(&cluster, transfer(1, 2, 1));
    let paid = [dated, transfer(1, 2, 10)].map(|it| cluster.commit(it).transfer);
    forget(&mut cluster);

    for payment in paid {
        let retry = named_now(&cluster, payment);
        assert_eq!(outcome(&mut cluster, retry), Outcome::DuplicateId);
    }
}

#[test]
fn a_named_hold_owns_its_id_while_it_is_open_and_is_too_old_once_it_is_posted() {
    let mut cluster = Cluster::led_by(A, with_window());
    let timeout_seconds = 3600;
    let hold = Transfer {
        kind: TransferKind::Hold { timeout_seconds },
        ..transfer(1, 2, 5)
    };
    let hold = pay_named(&mut cluster, hold);
    forget(&mut cluster);
    let redated = named_now(&cluster, hold);
    assert_eq!(outcome(&mut cluster, redated), Outcome::DuplicateId);

    let post = Transfer {
        kind: TransferKind::Post { hold: hold.id },
        ..transfer(1, 2, 5)
    };
    let post = pay_named(&mut cluster, post);
    assert_eq!(outcome(&mut cluster, hold), Outcome::TooOld);
    forget(&mut cluster);
    assert_eq!(outcome(&mut cluster, post), Outcome::TooOld);
    assert_eq!(cluster.balance(2), 5);
    cluster.assert_guarantees_hold();
}

#[test]
fn named_payments_count_toward_no_limit_but_a_date_from_the_future_names_nothing() {
    let mut cluster = Cluster::led_by(A, with_window());
    forget(&mut cluster);
    set_default(&mut cluster, Limit::UndatedIds, 0);

    let mut named = pay_named(&mut cluster, transfer(1, 2, 1));
    named.id = transfer(1, 2, 1).id;
    named.created_at = named.created_at.map(|it| it + seconds(7200));
    assert_eq!(outcome(&mut cluster, named), Outcome::TooManyUndatedIds);
    cluster.assert_guarantees_hold();
}

#[test]
fn the_raise_ends_the_operators_choice_and_lets_the_sender_make_its_own() {
    let mut cluster = at_level_5();
    set_default(&mut cluster, Limit::IdWithDate, 1);
    let early = cluster.request(named_now(&cluster, transfer(1, 2, 1)));
    let rejection = cluster.ask(A, Call::Write(early));
    assert_eq!(rejection, Err(Rejection::LevelTooLow(Level::V6)));

    raise(&mut cluster, Level::V6);

    let choice = set_default(&mut cluster, Limit::IdWithDate, 1);
    assert_eq!(choice, Outcome::NotPermitted);
    let dated = dated_now(&cluster, transfer(1, 2, 1));
    let dated = cluster.commit(dated).transfer;
    forget(&mut cluster);
    let redated = dated_now(&cluster, dated);
    assert_eq!(outcome(&mut cluster, redated), Outcome::DuplicateId);
    cluster.assert_guarantees_hold();
}
