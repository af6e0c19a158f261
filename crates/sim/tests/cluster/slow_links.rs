//! A majority that needs a replica which is behind, on a link with little bandwidth.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_ledger::{AccountId, Caller, Operation, Reference, Transfer};
use mendlog_replica::Call;
use mendlog_sim::{Messages, millis, seconds, transfer};
use mendlog_state::Query;
use mendlog_store::ClusterId;

use crate::fixtures::*;

/// Stops D and E while F is 120,000 of `payment` behind. All the blocks that F asks for then share one link
/// of `bytes_per_second`. Returns how long it takes until a read succeeds, if it does within `limit`.
fn time_to_serve(payment: Transfer, bytes_per_second: usize, limit: Duration) -> Option<Duration> {
    let mut cluster = six();
    cluster.forbid_last_resorts();
    cluster.stop([F]);
    for _ in 0..60 {
        cluster.commit_all((0..2000).map(|_| Operation::Transfer(payment)));
    }
    for kind in ["pulled", "blocks"] {
        cluster.hold(Messages::of(kind).to([F]));
    }
    cluster.run_for(seconds(1)).stop([D, E]);
    cluster.run_for(seconds(1)).start([F]);

    let began = cluster.world.now();
    let read = Call::Read(Caller::Operator, Query::Accounts(vec![AccountId(1)]));
    let mut call = cluster.call(B, read.clone());
    let mut link = VecDeque::new();
    let mut credit = 0;
    while cluster.world.now() - began < limit {
        for packet in std::mem::take(&mut cluster.run_for(millis(10)).world.network.held) {
            let mut bytes = Vec::new();
            packet.message.encode(ClusterId(0), &mut bytes);
            link.push_back((bytes.len(), packet));
        }
        credit = if link.is_empty() {
            0
        } else {
            credit + bytes_per_second / 100
        };
        while let Some((bytes, packet)) = link.pop_front_if(|(bytes, _)| *bytes <= credit) {
            credit -= bytes;
            cluster.deliver([packet]);
        }
        if cluster.is_answered(call) {
            if cluster.response(call).is_ok() {
                return Some(cluster.world.now() - began);
            }
            call = cluster.call(B, read.clone());
        }
    }
    None
}

fn assert_serves_over_slow_links(payment: Transfer) {
    for (megabits, limit) in [(30, 20), (10, 60), (3, 200)] {
        let took = time_to_serve(payment, megabits * 125_000, seconds(limit));
        assert!(took.is_some(), "not served at {megabits} Mbit/s");
    }
}

#[test]
fn four_replicas_serve_once_the_one_that_is_behind_has_caught_up_over_a_slow_link() {
    // With its reference each transfer takes 42 bytes, so F is about 5 MB behind.
    assert_serves_over_slow_links(Transfer {
        reference: Reference::new("thirteen long").unwrap(),
        ..transfer(1, 2, 1)
    });
}

#[test]
fn a_slow_link_is_not_flooded_again_while_it_drains_the_answers_to_old_pulls() {
    // F is about 3.6 MB behind.
    assert_serves_over_slow_links(transfer(1, 2, 1));
}
