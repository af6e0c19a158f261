//! Tests of the operator's controls, banks' positions and caps, settlement cycles, and returns.

use mendlog_base::{Hash, Level, Position};
use mendlog_ledger::Outcome::*;
use mendlog_ledger::*;

use crate::world::*;

const GBP: Currency = Currency(*b"GBP");

fn cap(world: &mut World, bank: u32, cap: u64) {
    let control = Control::SetNetDebitCap {
        bank: BankId(bank),
        currency: GBP,
        cap: Some(cap),
    };
    assert_eq!(world.control(control), Accepted);
}

fn set_status(world: &mut World, bank: u32, status: BankStatus) -> Outcome {
    world.control(Control::SetBankStatus {
        bank: BankId(bank),
        status,
    })
}

/// Makes a payment. Returns the payment, and the details that a return of it must quote.
fn paid(world: &mut World, debit: u64, credit: u64, amount: u64) -> (Transfer, Original) {
    let position = world.next;
    let payment = world.accept(pay(debit, credit, amount));
    (
        payment,
        world.ledger.original(&payment, position, world.time),
    )
}

fn reload(world: &mut World) {
    world.ledger = restore(&world.snapshot(), 7, 99).unwrap();
}

#[test]
fn a_frozen_account_moves_no_money_and_another_bank_is_not_told_why() {
    let mut world = World::with_limits([100, 100]);
    let held = world.accept(hold(1, 2, 10, 60));
    let account = AccountId(1);
    world.control(Control::FreezeAccount {
        account,
        debits: true,
        credits: false,
    });
    reload(&mut world);

    assert_eq!(
        world
            .as_bank(1)
            .request([pay(1, 2, 1), hold(1, 2, 1, 60), post(held, 1)]),
        [AccountFrozen; 3]
    );
    assert_eq!(
        world
            .as_bank(2)
            .request([post(held, 1), pay(2, 1, 1), void(held)]),
        [CounterpartyUnavailable, Accepted, Accepted]
    );
}

#[test]
fn a_cap_counts_open_holds_and_receipts_and_never_refuses_a_post() {
    let mut world = World::with_limits([1000, 1000]);
    cap(&mut world, 1, 100);
    let held = world.accept(hold(1, 2, 70, 60));
    reload(&mut world);
    assert_eq!(
        world.request([
            pay(1, 2, 31),
            pay(1, 2, 30),
            pay(2, 1, 5),
            pay(1, 2, 6),
            pay(1, 2, 5)
        ]),
        [
            NetDebitCapExceeded,
            Accepted,
            Accepted,
            NetDebitCapExceeded,
            Accepted
        ]
    );
    cap(&mut world, 1, 0);
    world.accept(post(held, 70));
}

#[test]
fn a_failed_chain_leaves_no_trace_in_a_cycle_whose_net_positions_sum_to_zero() {
    let mut world = World::with_limits([100, 100, 0]);
    world.request([
        pay(1, 2, 30),
        pay(2, 3, 10),
        linked(pay(1, 3, 5)),
        pay(3, 1, 99),
    ]);
    world.control(Control::CloseCycle { cycle: 1 });
    world.accept(pay(3, 1, 4));
    assert_eq!(
        world.control(Control::CloseCycle { cycle: 1 }),
        NotPermitted
    );
    world.control(Control::CloseCycle { cycle: 0 });

    let cycles = world.ledger.take_closed_cycles();
    let nets = |cycle: &Cycle| Vec::from_iter(cycle.totals.iter().map(|it| (it.bank.0, it.net())));
    assert_eq!(nets(&cycles[0]), [(1, -30), (2, 20), (3, 10)]);
    assert_eq!(nets(&cycles[1]), [(1, 4), (3, -4)]);
    assert_eq!(cycles[1].start.position, cycles[0].last + 1);
}

#[test]
fn released_holds_are_due_at_once_in_bounded_steps_and_the_bank_cannot_resume_before() {
    let mut world = World::with_limits([100, 100]);
    world.accept(hold(2, 1, 1, 600));
    world.accept(hold(1, 2, 1, 600));
    world
        .as_bank(1)
        .request([(); 4].map(|()| hold(1, 2, 1, 600)));
    world.caller = Caller::Operator;
    assert_eq!(set_status(&mut world, 1, BankStatus::Releasing), Accepted);
    reload(&mut world);

    for expected in [3, 2] {
        assert_eq!(
            set_status(&mut world, 1, BankStatus::Active),
            ReleaseInProgress
        );
        let due = world.ledger.due(world.time, 3);
        assert_eq!(world.request(due), vec![Accepted; expected]);
    }
    assert_eq!([world.funds(1), world.funds(2)], [(0, 0), (0, 1)]);
    assert_eq!(set_status(&mut world, 1, BankStatus::Active), Accepted);
    world.accept(hold(1, 2, 1, 600));
    assert_eq!(world.ledger.due(world.time, 3), []);
}

#[test]
fn returns_cannot_together_exceed_their_payment_even_across_a_snapshot() {
    let mut world = World::with_limits([100, 100]);
    let (payment, original) = paid(&mut world, 1, 2, 50);
    let back = |amount| return_of(payment, original, amount);
    assert_eq!(
        world.request([back(30), linked(back(20)), back(1)]),
        [Accepted, ChainFailed, ReturnExceedsOriginal]
    );
    reload(&mut world);
    assert_eq!(
        world.request([back(21), back(20), back(1)]),
        [ReturnExceedsOriginal, Accepted, ReturnExceedsOriginal]
    );
}

#[test]
fn a_return_cannot_misstate_its_payment() {
    let mut world = World::with_limits([100, 100, 100]);
    let (payment, real) = paid(&mut world, 1, 2, 50);
    for original in [
        Original { amount: 51, ..real },
        Original {
            position: Position(1),
            ..real
        },
        Original {
            id: TransferId(7777),
            ..real
        },
        Original {
            time: mendlog_base::Timestamp(1),
            ..real
        },
        Original {
            mac: !real.mac,
            ..real
        },
    ] {
        assert_eq!(
            world.send(return_of(payment, original, 1)),
            OriginalNotFound
        );
    }
    for other in [pay(2, 1, 50), pay(1, 3, 50), pay(3, 2, 50)] {
        assert_eq!(world.send(return_of(other, real, 1)), OriginalNotFound);
    }
}

#[test]
fn a_payment_that_a_restore_gave_up_cannot_be_returned() {
    let mut world = World::with_limits([100, 100]);
    let (kept, kept_original) = paid(&mut world, 1, 2, 5);
    let lost = pay(1, 2, 5);
    let lost_original = world.ledger.original(&lost, world.next + 1, world.time);
    world.control(Control::Restored(Restored {
        incarnation: 1,
        parent: 0,
        parent_hash: Hash([0; _]),
        cursors: mendlog_ledger::CursorLimits::NONE,
    }));
    world.control(Control::Open { incarnation: 1 });
    assert_eq!(
        world.request([
            return_of(lost, lost_original, 5),
            return_of(kept, kept_original, 5)
        ]),
        [OriginalNotFound, Accepted]
    );
}

#[test]
fn after_several_restores_only_the_payments_that_were_kept_can_be_returned() {
    let mut world = World::with_limits([100, 100]);
    let mut payments = Vec::new();
    for incarnation in 1..=3 {
        let (kept, original) = paid(&mut world, 1, 2, 5);
        payments.push((kept, original, Accepted));
        // The lost payment had the position that the `Restored` entry takes, or a later position.
        for ahead in [0, 1, 1000] {
            let lost = pay(1, 2, 5);
            let original = world.ledger.original(&lost, world.next + ahead, world.time);
            payments.push((lost, original, OriginalNotFound));
        }
        world.control(Control::Restored(Restored {
            incarnation,
            parent: incarnation - 1,
            parent_hash: Hash([0; _]),
            cursors: mendlog_ledger::CursorLimits::NONE,
        }));
        world.control(Control::Open { incarnation });
        reload(&mut world);
        for &(payment, original, expected) in &payments {
            let outcomes = world.request([return_of(payment, original, 1)]);
            assert_eq!(outcomes, [expected], "{original:?} in {incarnation}");
        }
    }
}

#[test]
fn a_total_is_forgotten_only_when_its_payment_is_too_old_to_return() {
    let mut world = World::with_limits([100, 100]);
    world.set_limit(2, Limit::ReturnedPayments, 1);
    let (first, original) = paid(&mut world, 1, 2, 5);
    world.as_bank(2).accept(return_of(first, original, 5));
    world.wait(30 * 24 * 3600);
    let (second, later) = paid(world.as_bank(1), 1, 2, 5);
    let both = || [return_of(first, original, 1), return_of(second, later, 1)];
    assert_eq!(
        world.as_bank(2).request(both()),
        [ReturnExceedsOriginal, TooManyReturns]
    );
    world.wait(1);
    assert_eq!(world.request(both()), [ReturnTooLate, Accepted]);
}

#[test]
fn a_changed_overdraft_limit_stays_out_of_account_tables_and_survives_a_snapshot() {
    let mut world = World::with_limits([100, 0]);
    let table = world.account_table(2);
    world.accept(pay(1, 2, 80));
    world.control(Control::SetOverdraftLimit {
        account: AccountId(1),
        limit: 10,
    });
    world.control(Control::SetOverdraftLimit {
        account: AccountId(2),
        limit: 20,
    });
    world.accept(pay(2, 1, 5));
    assert_eq!(world.account_table(2), table);

    world.ledger = restore_after(&table, &world.snapshot_after(2), 5, 3).unwrap();
    assert_eq!(
        world.request([pay(1, 2, 1), pay(2, 1, 96), pay(2, 1, 95)]),
        [InsufficientFunds, InsufficientFunds, Accepted]
    );
}

#[test]
fn what_a_bank_has_received_covers_a_payment_but_not_a_hold() {
    let mut world = World::with_limits([10_000, 10_000]);
    world.ledger.set_level(Level::SAFEGUARDS);
    cap(&mut world, 1, 100);
    world.accept(pay(2, 1, 1000));
    let held = world.accept(hold(1, 2, 70, 60));
    assert_eq!(
        world.request([
            hold(1, 2, 31, 60),
            hold(1, 2, 30, 60),
            pay(1, 2, 1000),
            pay(1, 2, 1)
        ]),
        [NetDebitCapExceeded, Accepted, Accepted, NetDebitCapExceeded]
    );
    world.control(Control::CloseCycle { cycle: 1 });
    assert_eq!(
        world.request([pay(1, 2, 1), post(held, 70)]),
        [NetDebitCapExceeded, Accepted]
    );
}

#[test]
fn holds_from_before_level_3_can_be_posted_and_leave_no_room_for_more() {
    let mut world = World::with_limits([10_000, 10_000]);
    world.ledger.set_level(Level::RECEIPTS);
    cap(&mut world, 1, 100);
    world.accept(pay(2, 1, 1000));
    let held = world.accept(hold(1, 2, 500, 60));
    world.ledger.set_level(Level::SAFEGUARDS);
    assert_eq!(
        world.request([
            hold(1, 2, 1, 60),
            pay(1, 2, 1),
            post(held, 500),
            hold(1, 2, 100, 60)
        ]),
        [NetDebitCapExceeded, Accepted, Accepted, Accepted]
    );
}

#[test]
fn from_level_3_a_bank_opens_only_the_numbers_in_its_range() {
    let set_range = |world: &mut World, bank, first, last| {
        world.control(Control::SetAccountRange {
            bank: BankId(bank),
            range: AccountRange::from_ends(first, last),
        })
    };
    let own = |id| Account {
        bank: BankId(1),
        ..account(id, 0)
    };
    let mut world = World::with_limits([0, 0]);
    assert_eq!(set_range(&mut world, 1, 10, 19), NotPermitted);
    assert_eq!(world.as_bank(1).open([own(50)]), [Accepted]);

    world.ledger.set_level(Level::SAFEGUARDS);
    assert_eq!(world.open([own(10)]), [NotPermitted]);
    assert_eq!(set_range(&mut world, 1, 10, 15), Accepted);
    assert_eq!(set_range(&mut world, 1, 10, 19), Accepted);
    reload(&mut world);
    world.ledger.set_level(Level::SAFEGUARDS);
    for (first, last) in [(1, 10), (12, 13), (19, 29), (1, u64::MAX)] {
        assert_eq!(set_range(&mut world, 2, first, last), NotPermitted);
    }
    assert_eq!(set_range(&mut world, 2, 20, u64::MAX), Accepted);
    assert_eq!(
        world.open([9, 10, 19, 20].map(own)),
        [NotPermitted, Accepted, Accepted, NotPermitted]
    );

    assert_eq!(set_range(&mut world, 1, 0, 0), Accepted);
    assert_eq!(world.open([own(11)]), [NotPermitted]);
    world.caller = Caller::Operator;
    assert_eq!(world.open([own(20)]), [Accepted]);
}
