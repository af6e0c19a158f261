//! Level 6's budget for undated IDs, and its refusal of those that it cannot verify.

use mendlog_base::Level;
use mendlog_ledger::Outcome::{self, *};
use mendlog_ledger::{Caller, Limit, Operation, Request, RequestId, Transfer, TransferId};
use mendlog_sim::{Cluster, account, seconds, transfer};

use crate::fixtures::*;
use crate::id_window::{dated_now, forget, named_now, outcome, with_window};
use crate::named_by_date::{at_level_5, raise, set_default};

fn send_as_bank(cluster: &mut Cluster, transfers: &[Transfer]) -> Vec<Outcome> {
    let drawn = cluster.request_all(transfers.iter().copied().map(Operation::Transfer));
    let id = RequestId {
        caller: Caller::Bank(account(1).bank),
        ..drawn.id()
    };
    let request = Request::new(id, &Vec::from_iter(drawn.operations())).unwrap();
    cluster.write(&request).outcomes.to_vec()
}

fn send(cluster: &mut Cluster, count: usize) -> Vec<Outcome> {
    let payments = vec![Operation::Transfer(transfer(1, 2, 1)); count];
    cluster.commit_all(payments).outcomes.to_vec()
}

/// Bug Z5.
#[test]
fn no_request_passes_a_limit_even_before_anything_is_archived() {
    for limit in [Limit::UndatedIds, Limit::TotalUndatedIds] {
        let mut cluster = six();
        set_default(&mut cluster, Limit::ReservedUndatedIds, 0);
        set_default(&mut cluster, limit, 5);
        assert_eq!(send(&mut cluster, 6), [TooManyUndatedIds; 6]);
        assert_eq!(send(&mut cluster, 5), [Accepted; 5]);
        assert_eq!(send(&mut cluster, 1), [TooManyUndatedIds]);
        cluster.assert_guarantees_hold();
    }
}

#[test]
fn one_sender_may_use_the_whole_budget_but_not_anothers_reserve() {
    let mut cluster = six();
    set_default(&mut cluster, Limit::TotalUndatedIds, 10);
    set_default(&mut cluster, Limit::ReservedUndatedIds, 2);
    assert_eq!(send(&mut cluster, 10), [Accepted; 10]);
    cluster.reboot(ALL).assert_converges();

    let payment = transfer(1, 2, 1);
    assert_eq!(send(&mut cluster, 1), [TooManyUndatedIds]);
    assert_eq!(send_as_bank(&mut cluster, &[payment; 2]), [Accepted; 2]);
    let named = named_now(&cluster, payment);
    assert_eq!(
        send_as_bank(&mut cluster, &[payment, named]),
        [TooManyUndatedIds, Accepted]
    );
    cluster.assert_guarantees_hold();
}

#[test]
fn the_status_forecasts_when_the_budget_will_run_out() {
    let mut cluster = six();
    set_default(&mut cluster, Limit::TotalUndatedIds, 3600);
    for _ in 0..60 {
        send(&mut cluster, 1);
        cluster.run_for(seconds(1));
    }

    let notices = cluster.status(B).notices.concat();
    assert!(notices.contains("60 undated IDs of the 3600"), "{notices}");
    assert!(notices.contains("no room in 58 minutes"), "{notices}");
}

/// Bug K25.
#[test]
fn an_id_that_level_5_forgot_without_its_senders_word_is_not_paid_again() {
    let mut cluster = at_level_5();
    set_default(&mut cluster, Limit::IdWithDate, 1);
    forget(&mut cluster);
    let paid = dated_now(&cluster, transfer(1, 2, 100));
    let paid = cluster.commit(paid).transfer;
    let notices = cluster.status(A).notices.concat();
    assert!(
        notices.contains("refuses those of every sender"),
        "{notices}"
    );
    raise(&mut cluster, Level::V6);
    let end = cluster.world.truth.commit_position();
    while cluster.status(A).id_window.horizon.position < end {
        let filling = named_now(&cluster, transfer(3, 4, 1));
        cluster.commit(filling);
        cluster.run_for(mendlog_sim::millis(50));
    }
    cluster.stop([C]).wipe([C]).start([C]).assert_converges();

    let redated = dated_now(&cluster, paid);
    assert_eq!(outcome(&mut cluster, redated), IdUnverifiable);
    assert_eq!(send_as_bank(&mut cluster, &[redated]), [IdUnverifiable]);
    assert_eq!(outcome(&mut cluster, paid), TooOld);
    assert_eq!(cluster.balance(2), 100);
    cluster.assert_guarantees_hold();
}

/// Bug K26.
#[test]
fn a_bank_does_not_pay_again_what_was_paid_without_tls() {
    for mut cluster in [at_level_5(), Cluster::led_by(A, with_window())] {
        let payment = Transfer {
            id: TransferId(77),
            ..transfer(1, 2, 5)
        };
        cluster.commit(payment);
        raise(&mut cluster, Level::V6);

        for _ in 0..2 {
            let told = send_as_bank(&mut cluster, &[payment, transfer(3, 4, 1)]);
            assert_eq!(told, [IdUnverifiable, Accepted]);
            forget(&mut cluster);
            cluster.reboot([A, B, C]).assert_converges();
        }
        assert_eq!(cluster.balance(2), 5);
        cluster.assert_guarantees_hold();
    }
}
