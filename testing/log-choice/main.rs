//! A model of a cluster's disks, which checks [`mendlog_vsr::choose`] against the guarantees.
//!
//! Each seed plays a history: a cluster changes views and takes payments, its disks are
//! snapshotted, and a copy of it starts cold from the snapshots and goes its own way. Many starts
//! are then tried, each with some right disks, some old ones, some of the copy's, and perhaps damage.
//! [`seats`] does the same for a cluster that replaces its members.
//!
//! `cargo test` runs a few thousand histories. For a longer search, which prints its counts:
//!
//! ```text
//! HISTORIES=1000000 cargo test --release -p mendlog-vsr --test log-choice -- --nocapture
//! ```
//!
//! The model has no messages, timers, pruning, environments or lost notes. The simulator has those.

mod blocks;
mod cluster;
mod dice;
mod election;
mod false_record;
mod history;
mod seats;
mod tally;

use cluster::RecordRule;
use election::Withheld;
use history::History;
use tally::{Outcome, Tally};

const STARTS_FOR_EACH_HISTORY: usize = 40;

fn try_history(seed: u64, replicas: u8, withheld: Withheld, rule: RecordRule, tally: &mut Tally) {
    let mut history = History::play(seed, replicas, withheld, rule, tally);
    for _ in 0..STARTS_FOR_EACH_HISTORY {
        history.try_start(tally);
    }
}

fn search(replicas: u8, withheld: Withheld, rule: RecordRule) -> Tally {
    let histories = std::env::var("HISTORIES").map_or(2000, |it| it.parse().unwrap());
    let mut tally = Tally::default();
    for seed in 0..histories {
        try_history(seed, replicas, withheld, rule, &mut tally);
    }
    println!("{replicas} replicas, withholding {withheld:?}, recording on {rule:?}: {tally}");
    tally
}

/// Whether some start of six replicas has this outcome, although it is within the bounds.
fn finds(outcome: Outcome, withheld: Withheld) -> bool {
    let mut tally = Tally::default();
    (0..20_000).any(|seed| {
        try_history(seed, 6, withheld, RecordRule::Acks, &mut tally);
        tally.within.contains_key(&outcome)
    })
}

fn assert_is_safe(rule: RecordRule) {
    for replicas in [6, 5, 3] {
        let tally = search(replicas, Withheld::Nothing, rule);
        for (outcome, (_, example)) in &tally.within {
            let is_allowed = matches!(outcome, Outcome::Served | Outcome::Waited);
            assert!(is_allowed, "{outcome:?}: {example}");
        }
        assert_eq!(tally.within.len(), 2, "some starts serve, and some wait");
    }
}

#[test]
fn rule_8_a_start_within_the_bounds_takes_the_right_log_or_waits_for_a_reason() {
    assert_is_safe(RecordRule::Acks);
}

#[test]
fn rule_12_a_superblock_may_count_its_own_head_among_the_acks_that_it_records() {
    assert_is_safe(RecordRule::OwnAck);
}

/// One replica records a payment that a later view rightly drops. Its disk then denies that view's log.
#[test]
fn right_disks_form_no_view_if_a_record_rests_on_flushes() {
    let tally = search(6, Withheld::Nothing, RecordRule::Flushes);
    assert!(tally.within.contains_key(&Outcome::Stuck));
}

#[test]
fn an_entry_is_lost_if_a_record_rests_on_flushes() {
    let outcomes = |rule| Vec::from_iter(false_record::play(rule).within.into_keys());
    assert_eq!(outcomes(RecordRule::Flushes), [Outcome::Lost]);
    assert_eq!(outcomes(RecordRule::OwnAck), [Outcome::Waited]);
}

#[test]
fn entries_are_lost_if_forked_peers_are_not_heard() {
    assert!(finds(Outcome::Lost, Withheld::ForkedPeers));
}

#[test]
fn a_copys_entries_come_in_if_cold_starts_have_no_names() {
    assert!(finds(Outcome::Foreign, Withheld::Names));
}

#[test]
fn rule_19_rolls_stop_some_wrong_starts_beyond_the_bounds() {
    let with_rolls = search(6, Withheld::Nothing, RecordRule::Acks).wrong_beyond();
    assert!(with_rolls < search(6, Withheld::Rolls, RecordRule::Acks).wrong_beyond());
}
