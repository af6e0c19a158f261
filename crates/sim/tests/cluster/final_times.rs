//! Tests that a read by time is answered only once nothing more can be logged with that time.

use mendlog_base::{Level, Timestamp};
use mendlog_ledger::{AccountId, Caller, Operation};
use mendlog_replica::{Call, Reply};
use mendlog_replica_api::message::Body;
use mendlog_sim::{Clock, Cluster, Messages, Setup, millis, seconds, transfer};
use mendlog_state::{Found, NotFinal, Query};

use crate::fixtures::*;

fn now(cluster: &Cluster) -> Timestamp {
    Clock::TRUE.wall(cluster.world.now())
}

/// Every kind of read that claims to be complete up to `time`.
fn reads_until(time: Timestamp) -> [Call; 3] {
    let times = Timestamp(0)..=time;
    let statement = Query::StatementDuring {
        account: AccountId(2),
        before: None,
        limit: 10,
        times: times.clone(),
    };
    let after = Default::default();
    [
        Query::PositionAt(time),
        statement,
        Query::FeedRange { times, after },
    ]
    .map(|query| Call::Read(Caller::Operator, query))
}

#[test]
fn a_read_by_time_has_a_payment_that_is_made_before_that_time_comes() {
    let mut cluster = Cluster::led_by(A, Setup::of(3));
    let cut_off = now(&cluster) + seconds(1);
    let calls = reads_until(cut_off).map(|call| cluster.call(B, call));
    let paid = cluster
        .run_for(millis(500))
        .commit(transfer(1, 2, 5))
        .position;
    for call in calls {
        let Ok(Reply::Read(answer)) = cluster.response(call) else {
            panic!("the read failed");
        };
        match answer.found {
            Found::Position(last) | Found::Range { last, .. } => assert_eq!(last, paid),
            Found::Statement(_, _, balances) => assert_eq!(balances, [5]),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn an_idle_ledger_logs_one_entry_to_answer_and_then_none() {
    let mut cluster = Cluster::led_by(A, Setup::of(3));
    let last = cluster.commit(transfer(1, 2, 5)).position;
    let time = now(cluster.run_for(seconds(60)));
    for replica in [B, A, C] {
        for call in reads_until(time) {
            cluster.ask(replica, call).unwrap();
        }
    }
    assert_eq!(cluster.read(Query::PositionAt(time)), Found::Position(last));
    assert_eq!(cluster.run_for(seconds(5)).status(A).commit, last + 1);
}

/// Bug S712.
#[test]
fn an_idle_ledger_answers_beside_a_primary_that_ignores_the_asking() {
    let mut cluster = Cluster::formatted(Setup::of(3));
    cluster.install([A, B, C], Level::V6).start([A, B, C]);
    let account = Operation::Account(mendlog_sim::account(1));
    cluster.commit_all([account]);
    let primary = cluster.primary();
    let upgraded = (primary + 1) % 3;
    cluster.stop([upgraded]).install([upgraded], Level::NEWEST);
    let time = now(cluster.start([upgraded]).run_for(seconds(60)));
    let end = cluster.status(primary).commit;

    let forwarded = || Messages::of("forward");
    let read = Call::Read(Caller::Operator, Query::PositionAt(time));
    let call = cluster.hold(forwarded()).call(upgraded, read);
    let mut heeded = cluster.run_for(millis(1500)).take_held(forwarded());
    assert!(!cluster.is_answered(call));
    heeded.retain(|it| matches!(&it.message.body, Body::ForwardChecked { requests, .. } if !requests.is_empty()));
    let Ok(Reply::Read(answer)) = cluster.deliver(heeded).response(call) else {
        panic!("the read failed");
    };

    assert_eq!(answer.found, Found::Position(end));
    let status = cluster.heal().run_for(seconds(5)).status(primary);
    assert_eq!((status.commit, status.level), (end + 1, Level::V6));
}

#[test]
fn a_new_primary_with_slow_clocks_logs_nothing_before_a_time_that_was_answered() {
    let mut cluster = Cluster::led_by(A, Setup::of(3));
    let last = cluster.commit(transfer(1, 2, 5)).position;
    let time = now(cluster.run_for(seconds(60)));
    assert_eq!(cluster.read(Query::PositionAt(time)), Found::Position(last));
    cluster
        .jump_clock([A, B, C], -30)
        .crash([A])
        .run_for(seconds(5))
        .commit(transfer(1, 2, 5));
    assert_eq!(cluster.read(Query::PositionAt(time)), Found::Position(last));
}

#[test]
fn a_time_that_is_far_ahead_is_said_at_once_not_to_be_final() {
    let mut cluster = Cluster::led_by(A, Setup::of(3));
    let last = cluster.commit(transfer(1, 2, 5)).position;
    for call in reads_until(now(&cluster) + seconds(60)) {
        let Ok(Reply::Read(answer)) = cluster.ask(B, call) else {
            panic!("the read failed");
        };
        match answer.found {
            Found::Position(at) => assert_eq!([at, answer.position], [last; 2]),
            found => assert!(matches!(found, Found::NotFinal(NotFinal::Ahead(_)))),
        }
    }
}
