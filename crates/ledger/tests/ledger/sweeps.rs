//! Tests of transfers that move up to an amount, or pass a freeze.

use mendlog_base::Level;
use mendlog_ledger::Outcome::*;
use mendlog_ledger::*;

use crate::world::*;

/// Three accounts with large overdrafts, of which the first has 100.
fn funded() -> World {
    let mut world = World::with_limits([10_000; 3]);
    world.ledger.set_level(Level::V6);
    world.accept(pay(3, 1, 100));
    world
}

fn up_to(mut transfer: Transfer) -> Transfer {
    transfer.terms.up_to = transfer.amount.try_into().ok();
    transfer.as_sent()
}

fn despite_freeze(mut transfer: Transfer) -> Transfer {
    transfer.terms.despite_freeze = true;
    transfer
}

/// Each transfer's outcome, and what it moved.
fn run<const N: usize>(world: &mut World, transfers: [Transfer; N]) -> Vec<(Outcome, u64)> {
    let postings = world.apply(&transfers.map(Operation::Transfer));
    postings.iter().map(|it| (it.outcome, it.moved)).collect()
}

fn freeze(world: &mut World, account: u64) {
    world.control(Control::FreezeAccount {
        account: AccountId(account),
        debits: true,
        credits: true,
    });
}

#[test]
fn a_sweep_takes_neither_an_overdraft_nor_money_on_hold() {
    let world = &mut funded();
    world.accept(hold(1, 3, 25, 60));
    let sweeps = [30, MAX_AMOUNT, 1].map(|most| up_to(pay(1, 2, most)));
    assert_eq!(
        run(world.as_bank(1), sweeps),
        [(Accepted, 30), (Accepted, 45), (InsufficientFunds, 0)]
    );
    assert_eq!([world.funds(1), world.funds(2)], [(25, 25), (75, 0)]);
}

#[test]
fn a_sweep_in_a_chain_takes_what_the_earlier_links_leave_and_is_undone_with_them() {
    let world = &mut funded();
    let all = || up_to(pay(1, 2, MAX_AMOUNT));
    assert_eq!(
        run(world, [linked(all()), pay(1, 9, 1)]),
        [(ChainFailed, 0), (AccountNotFound, 0)]
    );
    assert_eq!(
        run(world, [linked(pay(1, 3, 7)), all()]),
        [(Accepted, 7), (Accepted, 93)]
    );
}

#[test]
fn a_cap_counts_what_a_sweep_moves_and_never_makes_it_smaller() {
    let world = &mut funded();
    world.control(Control::CloseCycle { cycle: 0 });
    let set_cap = |world: &mut World, cap| {
        world.control(Control::SetNetDebitCap {
            bank: BankId(1),
            currency: Currency(*b"GBP"),
            cap,
        })
    };
    set_cap(world, Some(99));
    assert_eq!(
        run(world, [up_to(pay(1, 2, 500))]),
        [(NetDebitCapExceeded, 0)]
    );
    set_cap(world, Some(100));
    assert_eq!(run(world, [up_to(pay(1, 2, 500))]), [(Accepted, 100)]);
    assert_eq!(
        world.ledger.bank_state(BankId(1)).positions[0].totals.sent,
        100
    );
}

#[test]
fn returns_that_are_sweeps_never_come_to_more_than_their_payment() {
    let world = &mut funded();
    let position = world.next;
    let payment = world.accept(pay(1, 2, 60));
    let original = world.ledger.original(&payment, position, world.time);
    let back = || up_to(return_of(payment, original, MAX_AMOUNT));
    assert_eq!(
        run(
            world,
            [
                pay(2, 3, 45),
                back(),
                back(),
                pay(3, 2, 900),
                back(),
                back()
            ]
        ),
        [
            (Accepted, 45),
            (Accepted, 15),
            (InsufficientFunds, 0),
            (Accepted, 900),
            (Accepted, 45),
            (ReturnExceedsOriginal, 0)
        ]
    );
}

#[test]
fn the_operator_passes_only_the_payers_freeze_and_takes_only_what_is_there() {
    let world = &mut funded();
    freeze(world, 1);
    freeze(world, 3);
    let take = |to, amount| despite_freeze(pay(1, to, amount));
    assert_eq!(
        world.request([up_to(pay(1, 2, 5)), take(3, 5), take(2, 101), take(2, 60)]),
        [AccountFrozen, AccountFrozen, InsufficientFunds, Accepted]
    );
    world.control(Control::SetBankStatus {
        bank: BankId(1),
        status: BankStatus::Suspended,
    });
    assert_eq!(world.send(take(2, 5)), BankSuspended);
    assert_eq!(world.as_bank(1).send(take(2, 5)), NotPermitted);
}

#[test]
fn terms_need_level_6_and_a_transfer_that_pays_at_once() {
    let id = RequestId {
        caller: Caller::Operator,
        client: ClientId(1),
        number: 1,
    };
    let level = |it| {
        Request::new(id, &[Operation::Transfer(it)])
            .map(|it| it.level())
            .ok()
    };
    let held = hold(1, 2, 5, 60);
    for with_terms in [up_to, despite_freeze] {
        assert_eq!(level(with_terms(pay(1, 2, 5))), Some(Level::V6));
        for other in [held, post(held, 5), void(held)] {
            assert_eq!(level(with_terms(other)), None);
        }
    }
    assert_eq!(level(up_to(pay(1, 2, MAX_AMOUNT + 1))), None);
    assert_eq!(
        level(Transfer {
            amount: 5,
            ..up_to(pay(1, 2, 5))
        }),
        None
    );
}
