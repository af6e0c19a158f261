//! Firm holds, what a bank takes from other banks, the holds in its favour, and the period for returns.

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::Outcome::*;
use mendlog_ledger::*;

use crate::world::*;

const DAY: u64 = 24 * 3600;

fn at_level_4() -> World {
    let mut world = World::with_limits([1 << 40; 3]);
    world.ledger.set_level(Level::V4);
    world.wait(1000 * DAY);
    world
}

fn reload(world: &mut World) {
    let snapshot = world.snapshot();
    world.ledger = restore(&snapshot, 7, 9).unwrap();
    world.ledger.set_level(Level::V4);
    assert_eq!(world.snapshot(), snapshot);
}

/// A firm hold of 500 for 7 s, from bank 1 to bank 2, that is dated now.
fn firm(world: &World) -> Transfer {
    Transfer {
        kind: TransferKind::FirmHold { timeout_seconds: 7 },
        created_at: Some(world.time),
        ..pay(1, 2, 500)
    }
}

fn reject(hold: Transfer) -> Transfer {
    let reason = Reason::new("AC04").unwrap();
    Transfer {
        kind: TransferKind::Void {
            hold: hold.id,
            reason,
        },
        ..void(hold)
    }
}

fn choose(world: &mut World, firm_only: Option<bool>, signed_off: Option<bool>) -> Outcome {
    let control = Control::SetReceiving {
        bank: BankId(2),
        firm_only,
        signed_off,
    };
    world.apply(&[Operation::Control(control)])[0].outcome
}

/// Pays 5 from bank 2 to bank 1, and gives a function that makes returns of that payment.
fn returnable(world: &mut World) -> impl Fn(u64) -> Transfer + use<> {
    let position = world.next;
    let payment = world.accept(pay(2, 1, 5));
    let original = world.ledger.original(&payment, position, world.time);
    move |amount| return_of(payment, original, amount)
}

#[test]
fn only_the_payee_closes_a_firm_hold_whole_or_with_a_reason_even_after_a_snapshot() {
    let mut world = at_level_4();
    let [first, second] = [firm(&world), firm(&world)];
    assert_eq!(world.as_bank(1).request([first, second]), [Accepted; 2]);
    reload(&mut world);
    for bank in [1, 3] {
        assert_eq!(
            world
                .as_bank(bank)
                .request([post(first, 500), reject(first)]),
            [NotPermitted; 2]
        );
    }
    assert_eq!(
        world.as_bank(2).request([post(first, 499), void(first)]),
        [HoldMismatch; 2]
    );
    assert_eq!(
        world.request([linked(post(first, 500)), pay(2, 9, 1)])[0],
        ChainFailed
    );
    assert_eq!(world.as_bank(1).send(reject(first)), NotPermitted);
    assert_eq!(
        world.as_bank(2).request([post(first, 500), reject(second)]),
        [Accepted; 2]
    );
    assert_eq!(world.funds(1), (-500, 0));
}

#[test]
fn a_firm_holds_deadline_runs_from_its_own_date() {
    let mut world = at_level_4();
    let deadline = world.time + Duration::from_secs(7);
    let [posted, expired, late] = [(); 3].map(|()| firm(&world));
    world.time = Timestamp(deadline.0 - 1);
    assert_eq!(
        world.request([posted, expired, post(posted, 500)]),
        [Accepted; 3]
    );
    assert_eq!(world.ledger.next_deadline(), Some(deadline));

    world.time = deadline;
    assert_eq!(
        world.request([late, post(expired, 500), expire(expired), posted]),
        [DeadlinePassed, HoldNotOpen, Accepted, DuplicateId]
    );
    assert_eq!(world.funds(1), (-500, 0));
}

#[test]
fn a_banks_choices_refuse_only_new_payments_from_other_banks() {
    let mut world = at_level_4();
    world.open([Account {
        bank: BankId(2),
        ..account(20, 9)
    }]);
    let pay_back = returnable(&mut world);
    let earlier = world.accept(firm(&world));
    let each_kind = |world: &mut World| {
        reload(world);
        let kinds = [pay(1, 2, 1), hold(1, 2, 1, 9), firm(world), pay_back(1)];
        world.as_bank(1).request(kinds)
    };
    let refused = CounterpartyUnavailable;

    assert_eq!(choose(world.as_bank(1), Some(true), None), NotPermitted);
    assert_eq!(each_kind(&mut world), [Accepted; 4]);
    assert_eq!(choose(world.as_bank(2), Some(true), None), Accepted);
    assert_eq!(
        each_kind(&mut world),
        [refused, refused, Accepted, Accepted]
    );
    choose(world.as_bank(2), None, Some(true));
    assert_eq!(
        world.request([pay(20, 2, 1), pay(2, 1, 1), post(earlier, 500)]),
        [Accepted; 3]
    );
    assert_eq!(
        each_kind(&mut world),
        [refused, refused, PayeeSignedOff, Accepted]
    );
    choose(world.as_bank(2), None, Some(false));
    assert_eq!(
        each_kind(&mut world),
        [refused, refused, Accepted, Accepted]
    );
}

#[test]
fn a_longer_period_for_returns_does_not_revive_a_payment_whose_total_is_forgotten() {
    let mut world = at_level_4();
    let old = returnable(&mut world);
    world.accept(old(5));
    world.wait(20 * DAY);
    let recent = returnable(&mut world);
    world.accept(recent(2));
    world.wait(11 * DAY);
    world.set_limit(0, Limit::ReturnDays, 400);
    reload(&mut world);

    world.wait(300 * DAY);
    assert_eq!(
        world.request([old(5), recent(4), recent(2)]),
        [ReturnTooLate, ReturnExceedsOriginal, Accepted]
    );
    for days in [90, u64::MAX] {
        world.set_limit(0, Limit::ReturnDays, days);
        assert_eq!(world.send(recent(1)), ReturnTooLate);
    }
    world.set_limit(0, Limit::ReturnDays, 0);
    let new = returnable(&mut world);
    assert_eq!(world.send(new(1)), ReturnTooLate);
}

/// Holds open and close between the turns of each search. Between listings, the index is sometimes
/// kept up, sometimes left incomplete, and sometimes drained.
#[test]
fn incoming_holds_are_listed_exactly_however_holds_change_during_and_between_listings() {
    let mut world = at_level_4();
    let mut rng = fastrand::Rng::with_seed(1);
    let mut open = Vec::<((Timestamp, Position), Transfer)>::new();
    let mut churn = |world: &mut World, open: &mut Vec<(_, Transfer)>, opening, closing: usize| {
        for _ in 0..closing.min(open.len()) {
            world.accept(void(open.swap_remove(rng.usize(..open.len())).1));
        }
        for _ in 0..opening {
            let hold = hold(1, rng.u64(2..=3), 1, rng.u32(1..100));
            open.push((
                (hold.deadline(world.time).unwrap(), world.next),
                world.accept(hold),
            ));
        }
    };
    let mut searches = 0;
    for (opening, closing) in [
        (20_000, 0),
        (10, 10),
        (40_000, 5000),
        (0, 30_000),
        (90_000, 0),
        (0, usize::MAX),
        (5, 0),
    ] {
        churn(&mut world, &mut open, opening, closing);
        let mut turns = 0;
        let listed = loop {
            match world
                .ledger
                .list_incoming_holds(BankId(2), Default::default(), usize::MAX)
            {
                Some(listed) => break listed,
                None => churn(&mut world, &mut open, 20, 20),
            }
            turns += 1;
        };
        searches += usize::from(turns > 0);
        let expected: BTreeMap<_, _> = open
            .iter()
            .filter(|it| it.1.credit.0 == 2)
            .map(|it| (it.0, it.1.id))
            .collect();
        assert!(listed.iter().map(|it| &it.id).eq(expected.values()));
        if let Some(&after) = expected.keys().next() {
            let page = world
                .ledger
                .list_incoming_holds(BankId(2), after, 3)
                .unwrap();
            assert!(page.iter().eq(listed.iter().skip(1).take(3)));
        }
    }
    assert_eq!(searches, 3, "only a long silence costs another search");
}

#[test]
fn funding_passes_a_cap_and_a_sign_off_and_changes_no_position_even_if_it_is_undone() {
    let mut world = at_level_4();
    let cap = Control::SetNetDebitCap {
        bank: BankId(1),
        currency: Currency(*b"GBP"),
        cap: Some(1),
    };
    world.apply(&[Operation::Control(cap)]);
    assert_eq!(world.request([pay(1, 2, 2)]), [NetDebitCapExceeded]);
    choose(&mut world, Some(true), Some(true));
    let before = world.ledger.bank_states();
    let fund = |linked| Transfer {
        kind: TransferKind::Funding,
        linked,
        ..pay(1, 2, 500)
    };

    let outcomes = world.request([fund(false), fund(true), pay(1, 99, 1)]);

    assert_eq!(outcomes, [Accepted, ChainFailed, AccountNotFound]);
    assert_eq!(world.as_bank(1).request([fund(false)]), [NotPermitted]);
    reload(&mut world);
    assert_eq!(world.ledger.bank_states(), before);
    assert_eq!(
        world.ledger.account(AccountId(2)).unwrap().state.balance,
        500
    );
}
