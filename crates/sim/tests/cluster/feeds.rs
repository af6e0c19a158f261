//! Feeds: subscribers get exactly their own entries, from the in-memory tail and from history,
//! whatever happens to the replicas.

use std::time::Duration;

use mendlog_base::Position;
use mendlog_ledger::{Account, BankId, Caller, Operation};
use mendlog_replica::{Call, Reply};
use mendlog_sim::{
    Cluster, Corruption, Mark, Setup, SubscriberSpec, account, millis, seconds, transfer,
};
use mendlog_state::{Found, Query};
use mendlog_store::TableKind;

use crate::fixtures::*;

fn bank(number: u32) -> Caller {
    Caller::Bank(BankId(number))
}

/// Starts a cluster in which bank 1 has accounts 1 to 4, bank 2 has account 20, and bank 3 has
/// account 30.
fn with_three_banks(setup: Setup) -> Cluster {
    let mut cluster = Cluster::with(setup);
    cluster.commit_all([2, 3].map(open));
    cluster
}

fn open(bank: u32) -> Operation {
    Operation::Account(Account {
        bank: BankId(bank),
        ..account(u64::from(bank) * 10)
    })
}

fn follow_all(cluster: &mut Cluster, pause: Duration, limit: Option<usize>) {
    for feed in [Caller::Operator, bank(1), bank(2), bank(3)] {
        cluster.follow(SubscriberSpec {
            feed,
            replica: F,
            pause,
            limit,
        });
    }
}

/// Commits `requests` requests. Each has a transfer within bank 1, three transfers between banks,
/// and a transfer that is refused because its account does not exist.
fn pay(cluster: &mut Cluster, requests: usize) {
    for _ in 0..requests {
        let transfers = [(1, 2), (1, 20), (20, 30), (30, 99), (1, 20)];
        cluster.commit_all(
            transfers.map(|(debit, credit)| Operation::Transfer(transfer(debit, credit, 1))),
        );
        cluster.run_for(millis(20));
    }
}

#[test]
fn subscribers_that_keep_up_get_their_entries_from_the_tail() {
    let mut cluster = with_three_banks(Setup::of(6));
    follow_all(cluster.keep_in_tails(1000), millis(50), None);
    pay(&mut cluster, 40);

    cluster
        .assert_subscribers_catch_up()
        .assert_guarantees_hold();
    assert!(cluster.world.coverage.reached(Mark::FeedReadTail) > 20);
}

#[test]
fn a_slow_subscriber_falls_back_to_history_and_rejoins_with_no_gap_or_repeat() {
    let mut cluster = with_three_banks(Setup::of(6));
    follow_all(cluster.keep_in_tails(40), millis(200), None);
    pay(&mut cluster, 100);

    cluster
        .assert_subscribers_catch_up()
        .assert_guarantees_hold();
    assert!(cluster.world.coverage.reached(Mark::FeedFellBack) > 0);
    assert!(cluster.world.coverage.reached(Mark::FeedReadTail) > 0);
}

#[test]
fn a_page_that_is_cut_short_by_a_limit_is_resumed_at_the_next_entry() {
    let mut cluster = with_three_banks(Setup::of(6));
    follow_all(
        cluster.keep_in_tails(1000).run_for(millis(10)),
        millis(10),
        Some(7),
    );
    for _ in 0..10 {
        pay(&mut cluster, 2);
        cluster.run_for(millis(200));
    }

    cluster
        .assert_subscribers_catch_up()
        .assert_guarantees_hold();
}

#[test]
fn subscribers_that_start_far_behind_read_history_in_small_pages() {
    let mut cluster = with_three_banks(Setup::of(6).tiny());
    pay(&mut cluster, 40);
    follow_all(&mut cluster, millis(10), Some(7));

    cluster
        .assert_subscribers_catch_up()
        .assert_guarantees_hold();
}

#[test]
fn a_tail_that_was_overtaken_by_the_segments_skips_nothing() {
    let mut cluster = with_three_banks(Setup::of(6).tiny());
    follow_all(cluster.keep_in_tails(1000), millis(100), None);
    pay(&mut cluster, 60);

    cluster
        .assert_subscribers_catch_up()
        .assert_guarantees_hold();
}

#[test]
fn subscribers_go_on_through_crashes_and_a_rebuild() {
    let mut cluster = with_three_banks(Setup::of(6).tiny());
    follow_all(&mut cluster, millis(50), None);
    for replica in [F, A, B] {
        pay(cluster.crash([replica]), 5);
        pay(cluster.start([replica]), 5);
    }
    pay(cluster.begin_rebuild(C), 5);

    cluster
        .run_for(seconds(1))
        .assert_subscribers_catch_up()
        .assert_guarantees_hold();
}

#[test]
fn a_transfer_that_was_refused_before_an_account_was_opened_never_joins_its_banks_feed() {
    let mut cluster = Cluster::of(3);
    cluster.commit_all([Operation::Transfer(transfer(1, 20, 1))]);
    let opened = cluster.commit_all([open(2)]).first;

    assert_eq!(first_page(&mut cluster, A, bank(2)), [opened]);
    cluster.assert_guarantees_hold();
}

#[test]
fn a_damaged_bank_index_is_repaired_by_the_read_that_meets_it() {
    let mut cluster = with_three_banks(Setup::of(6).tiny());
    pay(&mut cluster, 8);
    cluster.assert_converges().settle();
    let expected = first_page(&mut cluster, A, bank(3));

    // A small segment index has four leaf blocks. The last two hold the index of entries by bank
    // (its directory and its keys), which a bank's feed reads. Damage those two.
    let segment = tables(&cluster, TableKind::SegmentIndex)[1];
    for leaf in [2, 3] {
        cluster.damage_block([F], (segment, leaf), Corruption::FlipBit);
    }
    assert_eq!(first_page(&mut cluster, F, bank(3)), expected);
    assert_eq!(cluster.world.coverage.reached(Mark::TableBlockRepaired), 2);
    cluster.assert_guarantees_hold();
}

fn first_page(cluster: &mut Cluster, replica: u8, feed: Caller) -> Vec<Position> {
    let reply = cluster.ask(
        replica,
        Call::Read(
            feed,
            Query::Log {
                after: Position(0),
                limit: 100,
            },
        ),
    );
    let Ok(Reply::Read(answer)) = reply else {
        panic!("{reply:?}")
    };
    let Found::Log { entries, .. } = answer.found else {
        panic!("{answer:?}")
    };
    entries.iter().map(|entry| entry.position).collect()
}

#[test]
fn a_subscriber_gets_through_history_on_disks_too_slow_for_a_full_page() {
    follow_on_slow_disks(50, None);
}

#[test]
fn a_subscriber_gets_through_history_on_disks_too_slow_for_a_first_page() {
    follow_on_slow_disks(100, None);
}

#[test]
fn a_subscriber_with_a_small_limit_gets_through_history_on_disks_too_slow_for_a_first_page() {
    follow_on_slow_disks(100, Some(8));
}

#[test]
fn a_first_page_is_halved_until_it_fits_and_pages_grow_again_when_the_disk_recovers() {
    let mut setup = Setup::of(3);
    setup.tuning.call_timeout = seconds(1);
    let mut cluster = with_three_banks(setup);
    for _ in 0..600 {
        cluster.commit(transfer(1, 20, 1));
        cluster.commit(transfer(1, 2, 1));
    }
    cluster.run_for(seconds(5));
    let page = |cluster: &mut Cluster, after| {
        let query = Query::Log { after, limit: 24 };
        let reply = cluster.ask(C, Call::Read(bank(2), query));
        cluster.run_for(seconds(5));
        let Ok(Reply::Read(answer)) = reply else {
            return None;
        };
        let Found::Log { entries, through } = answer.found else {
            panic!("{answer:?}")
        };
        Some((entries.len(), through))
    };

    cluster.world.machines[usize::from(C)].slowness = 300;
    let mut after = Position(100);
    assert_eq!(page(&mut cluster, after), None);
    let short = (0..5).find_map(|_| page(&mut cluster, after));
    let (mut entries, through) = short.expect("the first page never fits");
    assert!((1..24).contains(&entries), "{entries}");

    cluster.world.machines[usize::from(C)].slowness = 1;
    after = through;
    for _ in 0..6 {
        (entries, after) = page(&mut cluster, after).unwrap();
    }
    assert_eq!(entries, 24);
    cluster.assert_guarantees_hold();
}

/// Bank 3 has no entry in the segments that its pages search, so a lower limit on their entries
/// does not by itself make them quicker.
#[test]
fn a_quiet_banks_feed_gets_through_history_on_disks_too_slow_for_a_full_page() {
    let mut setup = Setup::of(3).tiny();
    setup.tuning.call_timeout = seconds(1);
    let mut cluster = with_three_banks(setup);
    let mut after = cluster.commit(transfer(1, 2, 1)).position;
    for _ in 0..300 {
        cluster.commit(transfer(1, 2, 1));
    }
    let paid = cluster.commit(transfer(1, 30, 1)).position;
    cluster.run_for(seconds(5));
    let page = |cluster: &mut Cluster, after| {
        let query = Query::Log { after, limit: 24 };
        let reply = cluster.ask(C, Call::Read(bank(3), query));
        cluster.run_for(seconds(5));
        let Ok(Reply::Read(answer)) = reply else {
            return None;
        };
        let Found::Log { entries, through } = answer.found else {
            panic!("{answer:?}")
        };
        Some((entries, through))
    };

    cluster.slow_disk([C], 1000);
    assert_eq!(page(&mut cluster, after), None);
    let short = (0..6).find_map(|_| page(&mut cluster, after));
    (_, after) = short.expect("the first page never fits");

    cluster.slow_disk([C], 1);
    let mut found = Vec::new();
    for _ in 0..16 {
        let (entries, through) = page(&mut cluster, after).unwrap();
        found.extend(entries.iter().map(|entry| entry.position));
        after = through;
    }
    assert_eq!(found, [paid], "the pages never grow again");
    cluster.assert_guarantees_hold();
}

fn follow_on_slow_disks(slowness: u32, limit: Option<usize>) {
    let mut setup = Setup::of(6);
    setup.tuning.call_timeout = seconds(1);
    let mut cluster = with_three_banks(setup);
    // Alternate payments that involve bank 2 with payments that do not. No two of bank 2's entries
    // are then in adjacent blocks, so each costs a separate disk read.
    for _ in 0..600 {
        cluster.commit(transfer(1, 20, 1));
        cluster.commit(transfer(1, 2, 1));
    }
    cluster
        .world
        .machines
        .iter_mut()
        .for_each(|machine| machine.slowness = slowness);

    cluster.keep_in_tails(2).follow(SubscriberSpec {
        feed: bank(2),
        replica: F,
        pause: millis(50),
        limit,
    });

    cluster
        .assert_subscribers_catch_up()
        .assert_guarantees_hold();
}
