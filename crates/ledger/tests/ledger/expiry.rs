//! Tests of hold expiry.

use mendlog_base::Timestamp;
use mendlog_ledger::Outcome;

use crate::world::*;

const SECOND: u64 = 1_000_000_000;

#[test]
fn a_hold_is_due_at_its_deadline_and_never_before() {
    let mut world = World::with_limits([100, 0]);
    world.wait(5);
    let held = world.accept(hold(1, 2, 10, 60));
    assert_eq!(world.ledger.next_deadline(), Some(Timestamp(65 * SECOND)));
    assert_eq!(world.ledger.due(Timestamp(65 * SECOND - 1), 9), []);
    assert_eq!(world.ledger.due(Timestamp(65 * SECOND), 9), [expire(held)]);

    world.wait(60);
    world.accept(expire(held));
    assert_eq!(
        (world.funds(1), world.ledger.next_deadline()),
        ((0, 0), None)
    );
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
fn holds_are_due_in_order_of_deadline_and_then_of_position() {
    let mut world = World::with_limits([100, 0]);
    let [d, a, c, b] = [99, 30, 30, 10].map(|timeout| world.accept(hold(1, 2, 1, timeout)));

    assert_eq!(
        world.ledger.due(Timestamp(50 * SECOND), 2),
        [b, a].map(expire)
    );
    assert_eq!(
        world.ledger.due(Timestamp(50 * SECOND), 9),
        [b, a, c].map(expire)
    );
    assert_eq!(
        world.ledger.due(Timestamp(99 * SECOND), 9),
        [b, a, c, d].map(expire)
    );
}

#[test]
fn a_hold_that_commits_after_its_own_deadline_is_not_left_behind() {
    let mut world = World::with_limits([100, 0]);
    let early = world.accept(hold(1, 2, 1, 5));
    assert_eq!(world.ledger.due(Timestamp(6 * SECOND), 9), [expire(early)]);

    // Simulate a hold that was timestamped at time 0, but has been waiting for a quorum since, and
    // is only now applied.
    let stalled = world.accept(hold(1, 2, 1, 1));
    world.wait(6);
    world.accept(expire(early));
    assert_eq!(world.ledger.next_deadline(), Some(Timestamp(SECOND)));
    assert_eq!(
        world.ledger.due(Timestamp(6 * SECOND), 9),
        [expire(stalled)]
    );
}

#[test]
fn one_banks_backlog_does_not_keep_anothers_holds_waiting() {
    let mut world = World::with_limits([10_000, 10_000, 0]);
    let operators = Vec::from_iter((0..1000).map(|_| world.accept(hold(2, 3, 1, 1))));
    let flood = Vec::from_iter((0..1000).map(|_| world.as_bank(1).accept(hold(1, 3, 1, 2))));
    let honest = [3, 4, 99].map(|timeout| world.as_bank(2).accept(hold(2, 3, 1, timeout)));

    let expected = [&operators[..4], &flood[..4], &honest[..2]].concat();
    assert_eq!(
        world.ledger.due(Timestamp(9 * SECOND), 10),
        Vec::from_iter(expected.into_iter().map(expire))
    );
}
