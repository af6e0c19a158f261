//! Tests of cycles that count against the caps until they are settled.

use mendlog_base::Level;
use mendlog_ledger::Outcome::*;
use mendlog_ledger::*;

use crate::world::*;

const GBP: Currency = Currency(*b"GBP");

/// Three banks, each capped at 100.
fn capped(most_unsettled: u64) -> World {
    let mut world = World::with_limits([10_000; 3]);
    world.ledger.set_level(Level::V6);
    world.set_limit(0, Limit::UnsettledCycles, most_unsettled);
    for bank in [1, 2, 3].map(BankId) {
        world.control(Control::SetNetDebitCap {
            bank,
            currency: GBP,
            cap: Some(100),
        });
    }
    world
}

/// Closes the open cycle, and reloads the ledger from a snapshot.
fn close(world: &mut World) -> Outcome {
    let outcome = world.control(Control::CloseCycle { cycle: 0 });
    world.ledger = restore(&world.snapshot(), 7, 99).unwrap();
    world.ledger.set_level(Level::V6);
    outcome
}

fn settle(world: &mut World, cycle: u64, bank: Option<u32>, currency: Option<Currency>) -> Outcome {
    let bank = bank.map(BankId);
    world.control(Control::SettleCycle(Settlement {
        cycle,
        bank,
        currency,
    }))
}

fn headrooms(world: &World) -> Vec<i128> {
    let positions = world.ledger.capped_positions();
    positions.filter_map(BankPosition::headroom).collect()
}

#[test]
fn a_bank_never_owes_more_than_its_cap_over_several_cycles() {
    let world = &mut capped(5);
    world.accept(pay(1, 2, 60));
    close(world);
    world.accept(pay(1, 3, 30));
    close(world);
    assert_eq!(
        world.request([pay(1, 2, 11), hold(1, 2, 11, 60), pay(1, 2, 10)]),
        [NetDebitCapExceeded, NetDebitCapExceeded, Accepted]
    );

    assert_eq!(settle(world, 2, None, None), Accepted);
    assert_eq!(headrooms(world)[0], 30);
    assert_eq!(settle(world, 2, None, None), NotPermitted);
    assert_eq!(settle(world, 3, None, None), NotPermitted);
}

#[test]
fn a_net_credit_frees_no_cap_once_its_cycle_has_closed() {
    let world = &mut capped(5);
    world.accept(pay(1, 2, 60));
    close(world);
    world.accept(pay(2, 1, 50));
    assert_eq!(headrooms(world), [90, 50, 100]);
    // The hold could be posted after the close.
    assert_eq!(world.send(hold(1, 2, 41, 60)), NetDebitCapExceeded);
    close(world);
    assert_eq!(headrooms(world), [40, 50, 100]);
}

#[test]
fn a_cycle_stays_open_while_too_many_are_unsettled_by_any_bank() {
    let world = &mut capped(1);
    assert_eq!(close(world), Accepted, "a cycle with no debtor is settled");
    world.request([pay(1, 3, 10), pay(2, 3, 20)]);
    assert_eq!(close(world), Accepted);

    assert_eq!(settle(world, 2, Some(3), None), NotPermitted);
    assert_eq!(
        settle(world, 2, None, Some(Currency(*b"EUR"))),
        NotPermitted
    );
    assert_eq!(settle(world, 2, Some(1), Some(GBP)), Accepted);
    assert_eq!(close(world), TooManyUnsettledCycles);
    assert_eq!(headrooms(world), [100, 80, 100]);

    assert_eq!(settle(world, 2, Some(2), None), Accepted);
    assert_eq!(close(world), Accepted);
}

#[test]
fn turning_the_limit_off_forgives_no_debt() {
    let world = &mut capped(1);
    world.accept(pay(1, 2, 60));
    close(world);
    world.set_limit(0, Limit::UnsettledCycles, None);
    world.accept(pay(1, 2, 40));
    assert_eq!(close(world), Accepted);
    assert_eq!(headrooms(world)[0], 40);
}
