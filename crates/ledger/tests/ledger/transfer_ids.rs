//! Holds whose senders have used the same ID, and the range of amounts that keeps balances private.

use mendlog_ledger::Outcome::*;
use mendlog_ledger::{Caller, MAX_AMOUNT, MAX_BANK_AMOUNT, Transfer};

use crate::world::*;

#[test]
fn holds_with_one_id_are_told_apart_by_their_accounts_even_after_a_restore() {
    let mut world = World::with_limits([100, 100, 100]);
    let operators = world.accept(hold(1, 3, 10, 60));
    let payers = world.as_bank(1).accept(Transfer {
        id: operators.id,
        ..hold(1, 2, 20, 60)
    });
    let payees = world.as_bank(2).accept(Transfer {
        id: operators.id,
        ..hold(2, 3, 30, 60)
    });
    world.ledger = restore(&world.snapshot(), 7, 2).unwrap();

    world.as_bank(2).accept(post(payers, 20));
    world.as_bank(1).accept(void(operators));
    world.caller = Caller::Operator;
    world.accept(post(payees, 30));
    assert_eq!(
        [1, 2, 3].map(|id| world.funds(id)),
        [(-20, 0), (-10, 0), (30, 0)]
    );
}

#[test]
fn only_its_sender_is_told_that_a_hold_has_other_accounts() {
    let mut world = World::with_limits([100, 100, 100]);
    let held = world.as_bank(1).accept(hold(1, 2, 10, 60));
    let misdirected = || Transfer {
        kind: void(held).kind,
        ..pay(1, 3, 10)
    };

    assert_eq!(world.as_bank(1).send(misdirected()), HoldMismatch);
    assert_eq!(world.as_bank(3).send(misdirected()), HoldNotOpen);
}

#[test]
fn the_operator_and_a_bank_cannot_both_have_an_open_hold_with_one_id_and_accounts() {
    let mut world = World::with_limits([100, 0]);
    let operators = world.accept(hold(1, 2, 10, 60));
    assert_eq!(world.as_bank(1).send(operators), HoldIdInUse);

    let banks = world.accept(hold(1, 2, 10, 60));
    world.caller = Caller::Operator;
    assert_eq!(world.send(banks), HoldIdInUse);
    assert_eq!(world.funds(1), (0, 20));
}

#[test]
fn a_late_expiry_leaves_a_newer_hold_with_the_same_id_open() {
    let mut world = World::with_limits([100, 0]);
    let held = world.accept(hold(1, 2, 10, 60));
    world.wait(60);
    let due = world.ledger.due(world.time, 1);
    assert_eq!(world.as_bank(1).request([void(held), held]), [Accepted; 2]);

    world.caller = Caller::Operator;
    assert_eq!(world.request(due), [HoldNotOpen]);
    assert_eq!(world.funds(1), (0, 10));
}

#[test]
fn a_bank_moves_a_bounded_amount_in_one_chain_however_rich_it_is() {
    let mut world = World::with_limits([MAX_AMOUNT, 0, 0]);
    world.accept(pay(1, 2, MAX_AMOUNT));
    let held = world.accept(hold(2, 3, MAX_AMOUNT / 2, 60));
    let half = MAX_BANK_AMOUNT / 2;

    world.as_bank(2);
    assert_eq!(world.send(pay(2, 3, MAX_BANK_AMOUNT + 1)), Overflow);
    assert_eq!(world.send(post(held, MAX_BANK_AMOUNT + 1)), Overflow);
    assert_eq!(
        world.request([linked(pay(2, 3, half)), pay(2, 3, half + 1)]),
        [ChainFailed, Overflow]
    );
    assert_eq!(
        world.request([linked(pay(2, 3, half)), linked(void(held)), pay(2, 3, half)]),
        [Accepted; 3]
    );
}

#[test]
fn a_bank_overdraws_by_a_bounded_amount_whatever_its_limit() {
    let mut world = World::with_limits([MAX_AMOUNT, 0]);
    world.as_bank(1).accept(pay(1, 2, MAX_BANK_AMOUNT - 1));
    let last = world.accept(hold(1, 2, 1, 60));
    assert_eq!(
        world.request([pay(1, 2, 1), hold(1, 2, 1, 60), post(last, 1)]),
        [Overflow, Overflow, Accepted]
    );

    world.caller = Caller::Operator;
    world.accept(pay(1, 2, MAX_AMOUNT - MAX_BANK_AMOUNT));
}
