//! Payments that are named by an ID and the original date of their message.

use mendlog_base::Level;
use mendlog_ledger::{Control, Limit, Operation, Outcome, SetLimit, Transfer, TransferKind};
use mendlog_replica::{Call, Rejection};
use mendlog_sim::{Cluster, seconds, transfer};
use mendlog_state::FirstUse;

use crate::fixtures::*;
use crate::id_window::{dated_now, forget, named_now, outcome, with_window};
use crate::repeats::told;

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
    raise(&mut cluster, Level::V5);
    cluster
}

pub fn unnamed(transfer: Transfer) -> Transfer {
    Transfer {
        named_by_date: false,
        ..transfer
    }
}

pub fn undated(transfer: Transfer) -> Transfer {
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
    let placed = cluster.world.truth.commit_position();
    forget(&mut cluster);
    let redated = named_now(&cluster, hold);
    assert_eq!(outcome(&mut cluster, redated), Outcome::DuplicateId);

    let post = Transfer {
        kind: TransferKind::Post { hold: hold.id },
        ..transfer(1, 2, 5)
    };
    let post = pay_named(&mut cluster, post);
    // The duplicate has taken the ID for another window.
    let retry = cluster.request(hold);
    let first_use = told(&mut cluster, A, &retry);
    assert_eq!(first_use, [FirstUse::Same(placed, Outcome::Accepted)]);
    forget(&mut cluster);
    assert_eq!(outcome(&mut cluster, hold), Outcome::TooOld);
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
