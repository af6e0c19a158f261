//! Tests of the loading phase: what it lets in, in what order, and that it never comes back.

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{
    Account, AccountId, BankId, Caller, ClientId, Control, Limit, Operation, Outcome, Request,
    RequestId, SetLimit, Transfer, TransferId, TransferKind,
};
use mendlog_offline::restore::{Settings, Target};
use mendlog_replica::{Call, Rejection, Reply, Unavailability};
use mendlog_sim::{
    Clock, Cluster, Coverage, Mark, Setup, Trace, account, hold, seconds, simulate_loading,
    transfer,
};
use mendlog_state::{FirstUse, Found, NotFinal, Query};

use crate::fixtures::*;
use crate::id_window::{forget, with_window};
use crate::pruning::archived;

const DAY: u32 = 24 * 3600;

/// A cluster that is loading, with accounts 1 to 4 open, and the ID of its loader's first request.
fn loading(setup: Setup) -> (Cluster, RequestId) {
    let mut cluster = Cluster::formatted(setup);
    cluster.start(cluster.all());
    let first = cluster.begin_loading();
    cluster.commit_all((1..=4).map(|it| Operation::Account(account(it))));
    (cluster, first)
}

fn days_ago(days: u32) -> Timestamp {
    let start = Clock::TRUE.wall(seconds(0));
    Timestamp(start.0 - u64::from(days * DAY) * 1_000_000_000)
}

fn line(id: u128, days: u32, transfer: Transfer) -> Transfer {
    Transfer {
        id: TransferId(id),
        created_at: Some(days_ago(days)),
        loaded: true,
        ..transfer
    }
}

fn request(first: RequestId, number: u64, lines: &[Transfer]) -> Request {
    let lines = Vec::from_iter(lines.iter().copied().map(Operation::Transfer));
    Request::new(RequestId { number, ..first }, &lines).unwrap()
}

fn begins(cluster: &mut Cluster) -> Outcome {
    let client = ClientId(77);
    let receipt = cluster.commit_all([Operation::Control(Control::BeginLoading { client })]);
    receipt.outcomes[0]
}

#[test]
fn clusters_that_load_among_faults_and_every_other_feature_keep_every_guarantee() {
    let mut coverage = Coverage::default();
    for seed in (Setup::FIRST_FULL_SEED..).take(4) {
        coverage.add(&simulate_loading(seed, 3, Trace::Off));
    }
    for mark in [Mark::TransferLoaded, Mark::RefusedNotLoading] {
        assert!(coverage.reached(mark) > 0, "never reached: {mark:?}");
    }
}

#[test]
fn requests_that_arrive_out_of_order_are_loaded_in_order_and_none_is_refused() {
    let (mut cluster, first) = loading(Setup::of(3));
    let mut calls = Vec::new();
    for number in [3, 2, 1] {
        let lines = [line(number.into(), 10 - number, transfer(1, 2, 5))];
        calls.push(cluster.call(B, Call::Write(request(first, number.into(), &lines))));
        cluster.run_for(mendlog_sim::millis(50));
    }
    for call in calls {
        let response = cluster.response(call);
        assert!(
            matches!(&response, Ok(Reply::Written(it)) if *it.outcomes == [Outcome::Accepted]),
            "{response:?}"
        );
    }
    assert_eq!(cluster.balance(2), 15);
}

#[test]
fn a_bad_line_stops_those_behind_it_and_can_be_corrected_under_its_id() {
    let (mut cluster, first) = loading(Setup::of(3));
    let mut lines = [1, 2, 3].map(|id| line(id, 9, transfer(1, 2, 5)));
    lines[1].credit = AccountId(9);
    let outcomes = cluster.write(&request(first, 1, &lines)).outcomes;
    let stopped = [Outcome::AccountNotFound, Outcome::ChainFailed];
    assert_eq!(
        (outcomes[0], &outcomes[1..]),
        (Outcome::Accepted, &stopped[..])
    );
    let behind = request(first, 2, &[line(4, 8, transfer(1, 2, 5))]);
    assert_eq!(
        cluster.ask(A, Call::Write(behind)),
        Err(Rejection::NotLoading)
    );

    lines[1].credit = AccountId(2);
    let again = cluster.begin_loading();
    let outcomes = cluster.write(&request(again, 1, &lines[1..])).outcomes;
    assert_eq!(*outcomes, [Outcome::Accepted; 2]);
    assert_eq!(cluster.balance(2), 15);
}

#[test]
fn nobody_pays_and_no_hold_expires_until_the_ledger_is_opened() {
    let (mut cluster, first) = loading(Setup::of(3));
    let holds = [
        line(1, 100, hold(1, 2, 5, 40 * DAY)),
        line(2, 100, hold(1, 2, 7, 140 * DAY)),
    ];
    let held = cluster.write(&request(first, 1, &holds)).first;
    let payment = Call::Write(cluster.request(transfer(1, 2, 1)));
    let closed = Rejection::Unavailable(Unavailability::Loading);
    assert_eq!(
        cluster.run_for(seconds(2)).ask(B, payment.clone()),
        Err(closed)
    );
    assert_eq!(cluster.world.truth.commit_position(), held + 1);

    cluster.end_loading().run_for(seconds(2));
    assert!(cluster.ask(B, payment).is_ok());
    let Found::Holds(holds) = cluster.read(Query::Holds(vec![held, held + 1])) else {
        panic!()
    };
    assert!(holds[0].closed_by.is_some() && holds[1].closed_by.is_none());
    assert_eq!(
        holds[1].hold.deadline,
        days_ago(0) + seconds(40 * u64::from(DAY))
    );
    assert_eq!(begins(&mut cluster), Outcome::NotPermitted);
}

#[test]
fn a_bank_that_sends_a_loaded_payment_again_is_told_that_it_was_paid_at_any_age() {
    let (mut cluster, first) = loading(with_window());
    let dated = |time: Timestamp| u128::from(time.0 / 1_000_000) << 80 | 7 << 76 | 2 << 62;
    let ids = [1, dated(days_ago(9)), dated(days_ago(0))];
    let lines = ids.map(|id| line(id, 0, transfer(1, 2, 5)));
    let loaded = cluster.write(&request(first, 1, &lines)).first;
    cluster.end_loading();
    for round in 1..=2 {
        let bank = RequestId {
            caller: Caller::Bank(account(1).bank),
            client: ClientId(5),
            number: round,
        };
        let again = lines.map(|it| Transfer {
            loaded: false,
            created_at: None,
            ..it
        });
        let call = cluster.call(A, Call::Write(request(bank, round, &again)));
        cluster.response(call).unwrap();
        let paid = [0, 1, 2].map(|it| (it, FirstUse::Same(loaded + it as u64, Outcome::Accepted)));
        assert_eq!(cluster.world.history.repeats(call), paid);
        forget(&mut cluster);
    }
    assert_eq!(cluster.balance(2), 15);
}

/// Bugs S320 and S321.
#[test]
fn either_bank_can_repeat_a_loaded_post_and_find_it_at_its_kept_time() {
    let (mut cluster, first) = loading(with_window());
    let payee = Account {
        bank: BankId(2),
        ..account(5)
    };
    cluster.commit_all([Operation::Account(payee)]);
    let kind = TransferKind::Post {
        hold: TransferId(1),
    };
    let post = line(
        2,
        8,
        Transfer {
            kind,
            ..transfer(1, 5, 70)
        },
    );
    let lines = [line(1, 9, hold(1, 5, 70, 2 * DAY)), post];
    let posted = cluster.write(&request(first, 1, &lines)).first + 1;
    cluster.end_loading();
    for round in 1..=2 {
        for caller in [1, 2].map(BankId).map(Caller::Bank) {
            let again = [Transfer {
                loaded: false,
                ..post
            }];
            let again = request(RequestId { caller, ..first }, round, &again);
            let call = cluster.call(A, Call::Write(again));
            cluster.response(call).unwrap();
            let paid = [(0, FirstUse::Same(posted, Outcome::Accepted))];
            assert_eq!(cluster.world.history.repeats(call), paid);

            for sender in [None, Some(caller)] {
                let search = Query::TransfersDuring {
                    sender,
                    ids: vec![post.id],
                    times: days_ago(8)..=days_ago(8),
                };
                let Ok(Reply::Read(answer)) = cluster.ask(A, Call::Read(caller, search)) else {
                    panic!()
                };
                let found = answer.found;
                assert!(
                    matches!(&found, Found::Transfers(it, _) if it.len() == 1),
                    "{found:?}"
                );
            }
        }
        forget(&mut cluster);
    }
}

#[test]
fn a_ledger_with_an_account_cannot_begin_to_load() {
    let mut cluster = Cluster::led_by(A, Setup::of(3));
    assert_eq!(begins(&mut cluster), Outcome::NotPermitted);
}

#[test]
fn no_restore_lets_an_opened_ledger_load_again() {
    for is_to_before_loading in [false, true] {
        let mut cluster = Cluster::formatted(archived(3, seconds(100_000)));
        cluster.start(cluster.all());
        let start = cluster.commit_all([Operation::Control(Control::CloseCycle { cycle: 0 })]);
        let first = cluster.begin_loading();
        cluster.commit_all((1..=2).map(|it| Operation::Account(account(it))));
        let loaded = cluster.write(&request(first, 1, &[line(1, 9, transfer(1, 2, 5))]));
        cluster.write(&request(first, 2, &[line(2, 99, transfer(1, 2, 5))]));
        cluster.end_loading().commit(transfer(1, 2, 1));

        let point: Position = if is_to_before_loading {
            start.first
        } else {
            loaded.first
        };
        let settings = Settings {
            target: Target::Position(point),
            ..Settings::default()
        };
        cluster.assert_archived().destroy_all_disks();
        let plan = cluster.restore(&settings, &[]);
        assert_eq!(plan.kept_refusals(), 0);
        cluster.start(cluster.all());
        assert_eq!(begins(&mut cluster), Outcome::NotPermitted);
        cluster.open(&plan);
        assert_eq!(begins(&mut cluster), Outcome::NotPermitted);
        let next = request(first, 2, &[line(3, 8, transfer(1, 2, 5))]);
        assert_eq!(
            cluster.ask(A, Call::Write(next)),
            Err(Rejection::NotLoading)
        );
        if !is_to_before_loading {
            let payment = Call::Write(cluster.request(transfer(1, 2, 1)));
            let closed = Rejection::Unavailable(Unavailability::Loading);
            assert_eq!(cluster.ask(A, payment), Err(closed));
            cluster.end_loading().commit(transfer(1, 2, 1));
            assert_eq!(cluster.balance(2), 6);
        }
    }
}

/// Bug S370.
#[test]
fn a_repeat_gets_its_first_outcome_even_if_only_a_load_could_have_placed_it() {
    let (mut cluster, first) = loading(with_window());
    let long = line(1, 9, hold(1, 2, 70, 90 * DAY));
    let chain = [2, 3].map(|id| line(id, 8, transfer(1, 2, 5)));
    let bank = RequestId {
        caller: Caller::Bank(account(1).bank),
        ..first
    };
    let sent = |it: Transfer| Transfer {
        loaded: false,
        created_at: None,
        linked: it.id == chain[0].id,
        ..it
    };
    let again = [long, chain[0], chain[1]].map(sent);
    assert_eq!(
        cluster.ask(A, Call::Write(request(bank, 1, &again))),
        Err(Rejection::Unavailable(Unavailability::Loading))
    );
    let loaded = cluster.write(&request(first, 1, &[long, chain[0], chain[1]]));
    cluster.end_loading();
    for round in 1..=2 {
        let call = cluster.call(B, Call::Write(request(bank, 2 * round, &again)));
        cluster.response(call).unwrap();
        let paid = |nth| {
            (
                nth,
                FirstUse::Same(loaded.first + nth as u64, Outcome::Accepted),
            )
        };
        assert_eq!(cluster.world.history.repeats(call), [0, 1, 2].map(paid));

        let new = Transfer {
            id: TransferId(9),
            ..again[0]
        };
        let with_new = request(bank, 2 * round + 1, &[again[0], new]);
        assert_eq!(
            cluster.ask(B, Call::Write(with_new)),
            Err(Rejection::HoldTooLong)
        );
        forget(&mut cluster);
    }
}

#[test]
fn a_payment_that_comes_before_the_load_is_not_refused_for_good() {
    let mut cluster = Cluster::formatted(Setup::of(3));
    cluster.start(cluster.all()).run_for(seconds(2));
    let bank = RequestId {
        caller: Caller::Bank(account(1).bank),
        client: ClientId(5),
        number: 1,
    };
    let old = [
        line(1, 9, transfer(1, 2, 5)),
        line(2, 9, hold(1, 2, 5, 90 * DAY)),
    ];
    let retries = old.map(|it| Transfer {
        loaded: false,
        created_at: None,
        ..it
    });
    let retry = |nth: usize| Call::Write(request(bank, 1 + nth as u64, &[retries[nth]]));
    for nth in 0..2 {
        let closed = Rejection::Unavailable(Unavailability::Loading);
        assert_eq!(cluster.ask(B, retry(nth)), Err(closed));
    }

    let first = cluster.begin_loading();
    cluster.commit_all((1..=2).map(|it| Operation::Account(account(it))));
    let loaded = cluster.write(&request(first, 1, &old)).first;
    cluster.end_loading();
    for nth in 0..2 {
        let call = cluster.call(B, retry(nth));
        cluster.response(call).unwrap();
        let paid = FirstUse::Same(loaded + nth as u64, Outcome::Accepted);
        assert_eq!(cluster.world.history.repeats(call), [(0, paid)]);
    }
}

#[test]
fn no_payment_is_logged_behind_the_raise_that_lets_a_load_begin() {
    let mut held_back = 0;
    for gap in 0..20 {
        let mut cluster = Cluster::formatted(Setup::of(6));
        cluster.install([F], Level::V5).nominate(A).start(ALL);
        cluster.run_until_leading(A).heal().run_for(seconds(1));
        cluster.stop([F]).install([F], Level::NEWEST).start([F]);
        cluster.run_for(seconds(2));

        let raise = cluster.request_all([Operation::Control(Control::RaiseLevel(Level::V6))]);
        let raise = cluster.call(A, Call::Write(raise));
        cluster.run_for(std::time::Duration::from_micros(200 * gap));
        let payment = cluster.submit(A, transfer(1, 2, 5));
        match [raise, payment].map(|it| cluster.response(it)) {
            [Ok(Reply::Written(raise)), Ok(Reply::Written(payment))] => {
                assert!(payment.first < raise.first, "{gap}")
            }
            [Ok(_), Err(Rejection::Unavailable(Unavailability::Loading))] => held_back += 1,
            other => panic!("{other:?}"),
        }
    }
    assert!(held_back > 0);
}

/// A cluster at `level` that is loading. Accounts 1 to 4 are bank 1's, and account 5 is bank 2's.
fn loading_at(level: Level) -> (Cluster, RequestId) {
    let mut cluster = Cluster::formatted(with_window());
    let all = cluster.all();
    cluster.install(all.clone(), level).start(all);
    let first = cluster.begin_loading();
    cluster.commit_all((1..=4).map(|it| Operation::Account(account(it))));
    cluster.commit_all([Operation::Account(Account {
        bank: BankId(2),
        ..account(5)
    })]);
    (cluster, first)
}

#[test]
fn two_banks_legs_of_one_payment_are_both_loaded_and_neither_is_paid_again() {
    let legs = [line(1, 9, transfer(1, 5, 7)), line(1, 9, transfer(5, 2, 7))];
    let (mut old, first) = loading_at(Level::V6);
    let outcomes = old.write(&request(first, 1, &legs)).outcomes;
    assert_eq!(*outcomes, [Outcome::Accepted, Outcome::DuplicateId]);

    let (mut cluster, first) = loading_at(Level::V7);
    let loaded = cluster.write(&request(first, 1, &legs));
    assert_eq!(*loaded.outcomes, [Outcome::Accepted; 2]);
    let holds = [
        line(2, 8, hold(1, 5, 3, DAY * 20)),
        line(2, 8, hold(5, 2, 3, DAY * 20)),
    ];
    let outcomes = cluster.write(&request(first, 2, &holds)).outcomes;
    assert_eq!(*outcomes, [Outcome::Accepted, Outcome::HoldIdInUse]);
    let again = cluster.begin_loading();
    let same_bank = [line(1, 7, transfer(3, 4, 7))];
    let outcomes = cluster.write(&request(again, 1, &same_bank)).outcomes;
    assert_eq!(*outcomes, [Outcome::DuplicateId]);

    cluster.end_loading();
    for round in 1..=2 {
        for (leg, nth) in legs.into_iter().zip(0..) {
            let caller = Caller::Bank(BankId(1 + nth));
            let retry = [Transfer {
                loaded: false,
                ..leg
            }];
            let retry = request(RequestId { caller, ..first }, round, &retry);
            let call = cluster.call(A, Call::Write(retry));
            cluster.response(call).unwrap();
            let paid = FirstUse::Same(loaded.first + u64::from(nth), Outcome::Accepted);
            assert_eq!(cluster.world.history.repeats(call), [(0, paid)]);
        }
        forget(&mut cluster);
    }
    assert_eq!(cluster.balance(2), 7);
}

#[test]
fn a_retry_of_a_load_that_begins_with_a_second_leg_gets_its_first_answer() {
    let (mut cluster, first) = loading_at(Level::V7);
    let legs = [line(1, 9, transfer(1, 5, 7)), line(1, 9, transfer(5, 2, 7))];
    let requests = [request(first, 1, &legs[..1]), request(first, 2, &legs[1..])];
    let answers = requests.each_ref().map(|it| cluster.write(it));
    assert_eq!(*answers[1].outcomes, [Outcome::Accepted]);
    assert_eq!(requests.each_ref().map(|it| cluster.write(it)), answers);
}

#[test]
fn a_period_for_returns_that_is_set_before_the_opening_covers_loaded_payments() {
    for (level, remaining) in [(Level::V6, 0), (Level::V7, 5)] {
        let (mut cluster, first) = loading_at(level);
        let change = SetLimit {
            bank: None,
            limit: Limit::ReturnDays,
            value: Some(180),
        };
        cluster.commit_all([Operation::Control(Control::SetLimit(change))]);
        let paid = cluster.write(&request(first, 1, &[line(1, 60, transfer(1, 2, 5))]));
        let found = cluster.end_loading().read(Query::Returnable(paid.first));
        assert!(
            matches!(found, Found::Returnable(Some(it)) if it.remaining == remaining),
            "{level:?}: {found:?}"
        );
    }
}

#[test]
fn a_time_is_not_final_while_transfers_can_be_loaded_with_it() {
    let (mut cluster, first) = loading(Setup::of(3));
    let lines = [line(1, 9, transfer(1, 2, 5)), line(2, 7, transfer(1, 2, 5))];
    let loaded = cluster.write(&request(first, 1, &lines)).first;
    let at = |days| Query::PositionAt(days_ago(days));
    assert_eq!(cluster.read(at(8)), Found::Position(loaded));
    assert_eq!(cluster.read(at(7)), Found::NotFinal(NotFinal::Loading));
    assert_eq!(
        cluster.end_loading().read(at(7)),
        Found::Position(loaded + 1)
    );
}
