//! The statement index on running replicas, with faults.

use std::time::Duration;

use mendlog_base::Position;
use mendlog_ledger::{AccountId, Caller};
use mendlog_replica::{Call, Reply};
use mendlog_sim::{Cluster, Setup, millis, seconds, transfer};
use mendlog_state::{Answer, Found, Query};
use mendlog_store::FileName;

use crate::fixtures::*;
use crate::pruning::{archived, prune};

fn indexed(mut setup: Setup) -> Cluster {
    setup.tuning.statement_index_bytes = 1 << 30;
    Cluster::led_by(A, setup)
}

fn pay(cluster: &mut Cluster, paid: &mut Vec<Position>) {
    paid.extend((0..20).map(|_| cluster.commit(transfer(1, 2, 1)).position));
}

fn assert_statement(cluster: &mut Cluster, replica: u8, paid: &[Position]) {
    let query = Query::Statement {
        account: AccountId(2),
        before: None,
        limit: 10_000,
    };
    let reply = cluster.ask(replica, Call::Read(Caller::Operator, query));
    let Ok(Reply::Read(Answer {
        found: Found::Statement(_, lines, balances),
        ..
    })) = reply
    else {
        panic!("{reply:?}");
    };
    assert!(lines.iter().rev().map(|line| &line.position).eq(paid));
    assert!(balances.into_iter().rev().eq(1..=paid.len() as i64));
}

/// The first segment of each of the index's files.
fn first_segments(cluster: &Cluster, replica: u8) -> Vec<u32> {
    let first = |file| match file {
        FileName::Statements { first, .. } => Some(first),
        _ => None,
    };
    cluster
        .files(replica)
        .into_iter()
        .filter_map(first)
        .collect()
}

#[test]
fn statements_stay_right_through_crashes_and_a_rebuild_and_the_index_catches_up() {
    let mut cluster = indexed(Setup::of(3).tiny());
    let mut paid = Vec::new();
    for round in 0..12 {
        pay(&mut cluster, &mut paid);
        let before = first_segments(&cluster, C);
        cluster.run_until("C is indexing", |it| first_segments(it, C) != before);
        cluster.run_for(millis(round)).crash([C]);
        if round == 6 {
            cluster.wipe([C]);
        }
        cluster.start([C]).assert_converges();
        assert_statement(&mut cluster, C, &paid);
    }
    cluster.run_until("C has indexed nearly all", |it| {
        it.status(C).statement_index_entries + 20 > paid.len() as u64
    });
    for replica in [A, B, C] {
        assert_statement(&mut cluster, replica, &paid);
    }
    cluster.assert_verifies(C).assert_guarantees_hold();
}

#[test]
fn the_index_goes_when_the_disk_fills_or_it_is_switched_off() {
    let mut cluster = indexed(Setup::of(3).tiny());
    let mut paid = Vec::new();
    pay(&mut cluster, &mut paid);
    cluster.run_for(seconds(3));
    assert!(!first_segments(&cluster, B).is_empty() && !first_segments(&cluster, C).is_empty());

    let reserve = cluster.world.setup.tuning.reserve_bytes;
    let before = cluster.status(B).statement_index_bytes;
    cluster.leave_room([B], reserve).run_for(seconds(3));
    assert!(cluster.status(B).statement_index_bytes <= before / 2);

    cluster.world.setup.tuning.statement_index_bytes = 0;
    pay(cluster.reboot([C]), &mut paid);
    cluster.run_until("C has no index", |it| first_segments(it, C).is_empty());
    assert_statement(&mut cluster, C, &paid);
}

#[test]
fn the_index_of_pruned_history_is_removed() {
    let mut cluster = indexed(archived(3, Duration::ZERO));
    let mut paid = Vec::new();
    pay(&mut cluster, &mut paid);
    cluster.run_until("B has an index", |it| !first_segments(it, B).is_empty());
    let old = *first_segments(&cluster, B).last().unwrap();

    let end = cluster.status(A).commit;
    prune(&mut cluster, [A, B, C], end + 40);
    let left = first_segments(cluster.run_for(seconds(3)), B);
    assert!(left.iter().all(|&first| first > old), "{left:?}");
    assert_statement(&mut cluster, B, &paid);
}
