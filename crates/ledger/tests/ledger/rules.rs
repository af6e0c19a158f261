//! One test for each of the ledger's rules.

use mendlog_base::Position;
use mendlog_ledger::Outcome::*;
use mendlog_ledger::*;

use crate::world::*;

#[test]
fn an_account_is_opened_once_and_a_banks_first_only_by_the_operator() {
    let mut world = World::new(1);
    assert_eq!(
        world.open([account(1, 10), account(1, 99)]),
        [Accepted, DuplicateId]
    );
    assert_eq!(
        world.ledger.account(AccountId(1)).unwrap().state.account,
        account(1, 10)
    );

    assert_eq!(
        world.as_bank(2).open([account(2, 0), account(1, 0)]),
        [NotPermitted, DuplicateId]
    );
    assert_eq!(
        [1, 2].map(|id| world.ledger.bank_of(AccountId(id))),
        [Some(BankId(1)), None]
    );
}

#[test]
fn an_account_may_be_drawn_to_its_limit_and_no_further() {
    let mut world = World::with_limits([100, 0]);
    let outcomes = world.request([pay(1, 2, 101), pay(1, 2, 100), pay(1, 2, 1), pay(2, 1, 30)]);
    assert_eq!(
        outcomes,
        [InsufficientFunds, Accepted, InsufficientFunds, Accepted]
    );
    assert_eq!([world.funds(1), world.funds(2)], [(-70, 0), (70, 0)]);
}

#[test]
fn of_several_refusals_the_lowest_is_given() {
    let mut world = World::with_limits([0, 0]);
    world.open([Account {
        currency: Currency(*b"EUR"),
        ..account(3, 0)
    }]);
    let hopeless = pay(1, 9, 5);

    assert_eq!(
        world.as_bank(2).request([hopeless, hopeless]),
        [AccountNotFound, DuplicateId]
    );
    assert_eq!(world.send(pay(1, 3, 5)), NotPermitted);
    assert_eq!(
        world.as_bank(1).send(void(hold(1, 3, 5, 60))),
        CurrencyMismatch
    );
    assert_eq!(world.send(void(hold(1, 2, 5, 60))), HoldNotOpen);
}

#[test]
fn a_hold_reserves_money_without_moving_it() {
    let mut world = World::with_limits([100, 0]);
    world.accept(hold(1, 2, 80, 60));
    assert_eq!([world.funds(1), world.funds(2)], [(0, 80), (0, 0)]);
    assert_eq!(
        world.request([pay(1, 2, 21), hold(1, 2, 21, 60), pay(2, 1, 1)]),
        [InsufficientFunds; 3]
    );
    world.accept(pay(1, 2, 20));
}

#[test]
fn a_post_moves_up_to_what_was_held_and_releases_the_rest() {
    let mut world = World::with_limits([100, 0]);
    let held = world.accept(hold(1, 2, 100, 60));
    assert_eq!(
        world.request([post(held, 101), post(held, 30), post(held, 30)]),
        [HoldMismatch, Accepted, HoldNotOpen]
    );
    assert_eq!([world.funds(1), world.funds(2)], [(-30, 0), (30, 0)]);
}

#[test]
fn a_void_must_repeat_the_holds_accounts_and_amount() {
    let mut world = World::with_limits([100, 0, 0]);
    let held = world.accept(hold(1, 2, 50, 60));
    let wrong = [(1, 2, 49), (1, 2, 51), (2, 1, 50), (1, 3, 50), (3, 2, 50)];
    let wrong = wrong.map(|(debit, credit, amount)| Transfer {
        kind: void(held).kind,
        ..pay(debit, credit, amount)
    });
    assert_eq!(world.request(wrong), [HoldMismatch; 5]);

    world.accept(void(held));
    assert_eq!([world.funds(1), world.funds(2)], [(0, 0), (0, 0)]);
}

#[test]
fn only_an_accepted_hold_can_be_closed() {
    let mut world = World::with_limits([100, 0]);
    let refused = hold(1, 2, 500, 60);
    let paid = pay(1, 2, 5);
    assert_eq!(
        world.request([refused, paid]),
        [InsufficientFunds, Accepted]
    );
    assert_eq!(world.request([void(refused), void(paid)]), [HoldNotOpen; 2]);
}

#[test]
fn a_bank_debits_only_its_own_accounts_but_either_party_may_close_a_hold() {
    let mut world = World::with_limits([100, 0, 0]);
    assert_eq!(
        world.as_bank(2).request([pay(1, 2, 5), hold(1, 2, 5, 60)]),
        [NotPermitted; 2]
    );
    let holds = [(); 2].map(|()| world.as_bank(1).accept(hold(1, 2, 5, 60)));

    assert_eq!(
        world
            .as_bank(3)
            .request([post(holds[0], 5), void(holds[0])]),
        [NotPermitted; 2]
    );
    let diverted = Transfer {
        credit: AccountId(3),
        ..post(holds[0], 5)
    };
    assert_eq!(world.send(diverted), HoldNotOpen);
    world.as_bank(2).accept(post(holds[0], 5));
    world.as_bank(1).accept(void(holds[1]));
}

#[test]
fn a_balance_stops_at_the_largest_amount_and_the_hold_stays_open() {
    let mut world = World::with_limits([MAX_AMOUNT, 0, 10]);
    world.accept(pay(1, 2, MAX_AMOUNT));
    let held = world.accept(hold(3, 2, 5, 60));
    assert_eq!(
        world.request([pay(3, 2, 1), post(held, 1), pay(3, 2, 6)]),
        [Overflow, Overflow, InsufficientFunds]
    );
    world.accept(void(held));
}

#[test]
fn the_richest_account_can_hold_its_balance_and_its_whole_overdraft() {
    let mut world = World::with_limits([MAX_AMOUNT; 3]);
    world.accept(pay(1, 2, MAX_AMOUNT));
    let holds = [1, 3].map(|credit| world.accept(hold(2, credit, MAX_AMOUNT, 60)));
    assert_eq!(
        (world.funds(2), world.send(pay(2, 1, 1))),
        ((i64::MAX, u64::MAX - 1), InsufficientFunds)
    );

    world.ledger = restore(&world.snapshot(), 7, 2).unwrap();
    assert_eq!(
        world.request(holds.map(|held| post(held, MAX_AMOUNT))),
        [Accepted; 2]
    );
    assert_eq!(world.funds(2), (-i64::MAX, 0));
}

#[test]
fn a_chain_may_spend_what_its_earlier_transfers_bring() {
    let mut world = World::with_limits([10, 0, 0]);
    let held = hold(2, 3, 10, 60);
    assert_eq!(
        world.request([linked(pay(1, 2, 10)), linked(held), post(held, 10)]),
        [Accepted; 3]
    );
    assert_eq!(world.funds(3), (10, 0));
}

#[test]
fn a_failed_chain_leaves_no_trace() {
    let mut world = World::with_limits([100, 0]);
    let old = world.accept(hold(1, 2, 10, 60));
    let new = hold(1, 2, 20, 60);
    let before = world.snapshot();

    let chain = [
        linked(post(old, 5)),
        linked(new),
        linked(pay(1, 2, 1)),
        linked(pay(2, 1, 99)),
        pay(1, 2, 1),
    ];
    assert_eq!(
        world.request(chain),
        [
            ChainFailed,
            ChainFailed,
            ChainFailed,
            InsufficientFunds,
            ChainFailed
        ]
    );
    assert_eq!(world.snapshot(), before);
    assert_eq!(
        world.request([void(new), void(old)]),
        [HoldNotOpen, Accepted]
    );
}

#[test]
fn a_failed_chain_still_names_its_duplicates_and_spares_its_neighbours() {
    let mut world = World::with_limits([100, 0]);
    let first = pay(1, 2, 1);
    let request = [
        first,
        linked(pay(1, 9, 1)),
        linked(first),
        pay(1, 9, 1),
        pay(1, 2, 1),
    ];
    assert_eq!(
        world.request(request),
        [
            Accepted,
            AccountNotFound,
            DuplicateId,
            ChainFailed,
            Accepted
        ]
    );
}

#[test]
fn each_accepted_transfer_points_back_along_both_of_its_accounts() {
    let mut world = World::with_limits([100, 0, 0]);
    let postings =
        world.apply(&[pay(1, 2, 10), pay(2, 3, 99), hold(2, 1, 5, 60)].map(Operation::Transfer));

    let first = |bank, balance| {
        Some(StatementLink {
            previous: mendlog_ledger::PackedLink::of(None),
            ordinal: 1,
            bank: BankId(bank),
            balance,
        })
    };
    let second = |side, bank, balance| {
        Some(StatementLink {
            previous: mendlog_ledger::PackedLink::of(Some(Link {
                position: Position(4),
                side,
            })),
            ordinal: 2,
            bank: BankId(bank),
            balance,
        })
    };
    assert_eq!(
        postings[0],
        Posting {
            outcome: Accepted,
            debit: first(1, -10),
            credit: first(2, 10),
            moved: 10,
            closed_hold: None,
            keeps_id: false,
        }
    );
    assert_eq!(
        postings[1],
        Posting {
            outcome: InsufficientFunds,
            debit: None,
            credit: None,
            moved: 0,
            closed_hold: None,
            keeps_id: false,
        }
    );
    assert_eq!(
        postings[2],
        Posting {
            outcome: Accepted,
            debit: second(Side::Credit, 2, 10),
            credit: second(Side::Debit, 1, -10),
            moved: 0,
            closed_hold: None,
            keeps_id: false,
        }
    );

    let account_head = world.ledger.account(AccountId(1)).unwrap();
    assert_eq!(
        (account_head.newest, account_head.count),
        (
            Some(Link {
                position: Position(6),
                side: Side::Credit
            }),
            2
        )
    );
}
