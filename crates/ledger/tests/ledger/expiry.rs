//! Holds that run out of time.

use mendlog_base::Timestamp;
use mendlog_ledger::{ExpiryCursor, Outcome, Transfer};

use crate::world::*;

const SECOND: u64 = 1_000_000_000;

/// What a primary would propose, moving its cursor on.
fn propose(world: &World, cursor: &mut Option<ExpiryCursor>, now: u64, limit: usize) -> Vec<Transfer> {
    let due = world.ledger.due(*cursor, Timestamp(now), limit);
    *cursor = due.last().map(|&(cursor, _)| cursor).or(*cursor);
    due.into_iter().map(|(_, expiry)| expiry).collect()
}

#[test]
fn a_hold_is_due_at_its_deadline_and_never_before() {
    let mut world = World::with_limits([100, 0]);
    world.wait(5);
    let held = world.accept(hold(1, 2, 10, 60));
    assert_eq!(world.ledger.next_deadline(None), Some(Timestamp(65 * SECOND)));
    assert_eq!(propose(&world, &mut None, 65 * SECOND - 1, 9), []);
    assert_eq!(propose(&world, &mut None, 65 * SECOND, 9), [expire(held)]);

    world.wait(60);
    world.accept(expire(held));
    assert_eq!((world.funds(1), world.ledger.next_deadline(None)), ((0, 0), None));
    assert_eq!(world.send(post(held, 10)), Outcome::HoldNotOpen);
}

#[test]
fn an_overdue_hold_is_open_until_its_expiry_is_logged() {
    let mut world = World::with_limits([100, 0]);
    let held = world.accept(hold(1, 2, 10, 1));
    world.wait(9);
    world.accept(post(held, 10));
    assert_eq!(world.send(expire(held)), Outcome::HoldNotOpen);
    assert_eq!(world.funds(1), (-10, 0));
}

#[test]
fn a_cursor_gives_each_expiry_once_in_order_of_deadline_and_then_of_position() {
    let mut world = World::with_limits([100, 0]);
    let [d, a, c, b] = [99, 30, 30, 10].map(|timeout| world.accept(hold(1, 2, 1, timeout)));

    let cursor = &mut None;
    assert_eq!(propose(&world, cursor, 50 * SECOND, 2), [b, a].map(expire));
    assert_eq!(propose(&world, cursor, 50 * SECOND, 2), [expire(c)]);
    assert_eq!(world.ledger.next_deadline(*cursor), Some(Timestamp(99 * SECOND)));
    assert_eq!(propose(&world, cursor, 99 * SECOND, 2), [expire(d)]);
}

#[test]
fn a_hold_that_commits_after_its_own_deadline_is_not_left_behind_the_cursor() {
    let mut world = World::with_limits([100, 0]);
    let (early, cursor) = (world.accept(hold(1, 2, 1, 5)), &mut None);
    assert_eq!(propose(&world, cursor, 6 * SECOND, 9), [expire(early)]);

    // This one was ordered at time 0, and has waited for a quorum ever since.
    let stalled = world.accept(hold(1, 2, 1, 1));
    world.wait(6);
    world.accept(expire(early));
    assert_eq!(world.ledger.next_deadline(*cursor), Some(Timestamp(SECOND)));
    assert_eq!(propose(&world, cursor, 6 * SECOND, 9), [expire(stalled)]);
    assert_eq!(propose(&world, cursor, 6 * SECOND, 9), []);
}
