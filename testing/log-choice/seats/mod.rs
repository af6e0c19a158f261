//! A model of replacing members, beside wrong disks, empty disks and primaries that have been deposed.
//!
//! A change is two entries. The first vacates some seats. The second gives them to standbys, once a
//! majority of the seats hold the first in their superblocks. In between, the seats are empty.
//!
//! Every view that has started goes on for as long as its primary runs, and each member counts by
//! the membership that it knows. So two clusters can form here if the rules allow it.

mod cluster;
mod history;
mod member;
mod roster;
mod start;
mod worn_fence;

use crate::tally::{Outcome, Tally};
use history::History;

/// A rule that can be left out, to show that the checks fail without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// A superblock holds only a membership that its log includes, and only a caught-up peer
    /// is believed.
    Proof,
    /// A seat is filled only once a majority of the seats hold the membership that vacated it.
    Fence,
    /// A candidate counts by the latest membership that a witness claims.
    News,
    /// Nobody campaigns under a membership whose cold start three witnesses of another one lack.
    Abstain,
    /// Those three must all have seats in one membership, and know of no later one.
    OneMembership,
    /// A retired member's acks count for nothing.
    Retire,
    /// A member is caught up only once its superblock holds the primary's membership.
    HoldToCatchUp,
}

fn search(seats: u8) -> Tally {
    let histories = std::env::var("HISTORIES").map_or(2000, |it| it.parse().unwrap());
    let mut tally = Tally::default();
    let changes: usize = (0..histories)
        .map(|seed| History::check(seed, seats, None, &mut tally))
        .sum();
    println!("{seats} seats, {changes} changes: {tally}");
    assert!(changes as u64 > histories / 4);
    tally
}

/// Asserts that some history has this outcome within the bounds, once a rule is left out.
fn assert_finds(outcome: Outcome, without: Rule) {
    let mut tally = Tally::default();
    let found = (0..40_000).find(|&seed| {
        History::check(seed, 6, Some(without), &mut tally);
        tally.within.contains_key(&outcome)
    });
    println!("without {without:?}, history {found:?}: {tally}");
    assert!(found.is_some());
}

#[test]
fn changes_of_members_lose_nothing_and_right_disks_never_wait() {
    for seats in [6, 5, 4] {
        let mut found = search(seats).within;
        found.retain(|it, _| !matches!(it, Outcome::Served | Outcome::Waited));
        for (outcome, (_, example)) in &found {
            println!("{outcome:?}: {example}");
        }
        assert!(found.is_empty());
    }
}

#[test]
fn a_copys_disk_retires_real_members_if_any_peer_is_believed() {
    assert_finds(Outcome::Foreign, Rule::Proof);
}

#[test]
fn entries_are_lost_if_a_seat_is_filled_at_once() {
    assert_finds(Outcome::Lost, Rule::Fence);
}

#[test]
fn entries_are_lost_if_a_candidate_counts_by_its_own_membership() {
    assert_finds(Outcome::Lost, Rule::News);
}

#[test]
fn entries_are_lost_if_a_copys_change_silences_witnesses() {
    assert_finds(Outcome::Lost, Rule::Abstain);
}

#[test]
fn right_disks_form_no_view_if_any_three_members_can_cast_doubt() {
    assert_finds(Outcome::Stuck, Rule::OneMembership);
}

#[test]
fn entries_are_lost_if_a_retired_member_acks() {
    assert_finds(Outcome::Lost, Rule::Retire);
}
