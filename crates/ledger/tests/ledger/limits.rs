//! The limits on open holds, and the entries that set limits.

use mendlog_base::{Level, Timestamp};
use mendlog_ledger::Limit::*;
use mendlog_ledger::Outcome::*;
use mendlog_ledger::*;

use crate::world::*;

/// Creates a ledger in which accounts 1 to 3 belong to banks 1 to 3, and account 4 is the payee.
fn world() -> World {
    World::with_limits([1000, 1000, 1000, 0])
}

/// Makes a bank send twenty holds, and returns how many were accepted. Checks that all the rest
/// were refused as `TooManyHolds`.
fn fill(world: &mut World, bank: u32) -> usize {
    let outcomes = world
        .as_bank(bank)
        .request([(); 20].map(|()| hold(bank.into(), 4, 1, 60)));
    let accepted = outcomes
        .iter()
        .take_while(|&&outcome| outcome == Accepted)
        .count();
    assert!(
        outcomes[accepted..]
            .iter()
            .all(|&outcome| outcome == TooManyHolds),
        "{outcomes:?}"
    );
    accepted
}

#[test]
fn a_bank_at_its_limit_can_still_pay_and_gets_room_back_however_a_hold_closes() {
    let mut world = world();
    world.set_limit(1, OpenHolds, 3);
    let [posted, voided, expired] = [(); 3].map(|()| world.as_bank(1).accept(hold(1, 4, 5, 60)));
    assert_eq!(world.send(hold(1, 4, 5, 60)), TooManyHolds);
    assert_eq!(world.funds(1), (0, 15));
    world.accept(pay(1, 4, 1));

    world.as_bank(4).accept(post(posted, 5));
    world.as_bank(1).accept(void(voided));
    world.wait(60);
    world.caller = Caller::Operator;
    world.accept(expire(expired));
    assert_eq!(fill(&mut world, 1), 3);
}

#[test]
fn a_bank_has_the_default_unless_it_has_a_limit_of_its_own() {
    let mut world = world();
    world.set_limit(0, OpenHolds, 2);
    world.set_limit(1, OpenHolds, 5);
    world.set_limit(2, OpenHolds, 0);
    assert_eq!([1, 2, 3].map(|bank| fill(&mut world, bank)), [5, 0, 2]);

    world.set_limit(1, OpenHolds, None);
    world.set_limit(2, OpenHolds, None);
    assert_eq!([1, 2, 3].map(|bank| fill(&mut world, bank)), [0, 2, 0]);
    assert_eq!(
        world.ledger.holds_opened_by(BankId(1)),
        5,
        "a lower limit closes nothing"
    );

    world.set_limit(0, OpenHolds, None);
    assert_eq!(**world.ledger.limits(), Limits::default());
}

#[test]
fn the_operator_has_no_limit_and_uses_none_of_a_banks() {
    let mut world = world();
    world.set_limit(0, OpenHolds, 1);
    world.set_limit(0, ReservedHolds, 0);
    world.set_limit(0, TotalOpenHolds, 1);
    assert_eq!(
        world.request([(); 9].map(|()| hold(1, 4, 1, 60))),
        [Accepted; 9]
    );
    assert_eq!(fill(&mut world, 1), 1);
    assert_eq!(
        Vec::from_iter(world.ledger.hold_counts_by_bank()),
        [(BankId(1), 1)]
    );
}

#[test]
fn banks_that_use_up_the_total_leave_every_other_its_reserve() {
    let mut world = world();
    world.set_limit(0, OpenHolds, 8);
    world.set_limit(0, ReservedHolds, 2);
    world.set_limit(0, TotalOpenHolds, 11);
    assert_eq!([1, 2, 3].map(|bank| fill(&mut world, bank)), [8, 3, 2]);
    world.set_limit(3, ReservedHolds, 99);
    assert_eq!(fill(&mut world, 3), 6);
}

fn world_at(level: Level) -> World {
    let mut world = world();
    world.ledger.set_level(level);
    world.wait(100);
    world
}

#[test]
fn from_level_7_banks_with_no_limit_of_their_own_leave_holds_for_the_others() {
    for (level, expected) in [(Level::V6, [18, 1, 1]), (Level::V7, [6, 4, 3])] {
        let mut world = world_at(level);
        world.set_limit(0, ReservedHolds, 1);
        world.set_limit(0, TotalOpenHolds, 18);
        assert_eq!([1, 2, 3].map(|bank| fill(&mut world, bank)), expected);
    }
    let mut world = world_at(Level::V7);
    world.set_limit(0, ReservedHolds, 1);
    world.set_limit(0, TotalOpenHolds, 18);
    world.set_limit(1, OpenHolds, 99);
    assert_eq!(fill(&mut world, 1), 18);
}

#[test]
fn ten_banks_at_the_built_in_limits_leave_the_busiest_bank_ten_seconds_of_holds() {
    let limits = Limits::default();
    let mut total = 0;
    let taken = [(); 11].map(|()| {
        let has_room = |open| limits.has_room_for_hold(Level::V7, BankId(1), open, total + open);
        let open = (0..).step_by(1000).find(|&it| !has_room(it)).unwrap();
        total += open;
        open
    });
    assert_eq!(taken[..8], [2_000_000; 8]);
    assert!(taken[10] > 10 * 48_000, "{taken:?}");
}

/// Makes a bank send 200 payments whose random IDs have this version. Returns how many were accepted.
fn fill_undated(world: &mut World, bank: u32, version: u128) -> usize {
    let is_accepted = |_: &usize| {
        let mut payment = pay(bank.into(), 4, 1);
        payment.id.0 = payment.id.0 & ((1 << 60) - 1) | version << 76 | 0b10 << 62;
        payment.created_at = Some(Timestamp(1));
        world.as_bank(bank).send(payment) == Accepted
    };
    (0..200).filter(is_accepted).count()
}

#[test]
fn from_level_7_an_id_that_looks_imported_counts_in_full() {
    for (level, expected) in [(Level::V6, 100), (Level::V7, 1)] {
        let mut world = world_at(level);
        world.set_limit(1, Limit::UndatedIds, 1);
        assert_eq!(fill_undated(&mut world, 1, 8), expected);
        let owned = world.ledger.undated_ids().map(|it| it.owned);
        assert_eq!(Vec::from_iter(owned), [expected as u64]);
    }
}

#[test]
fn from_level_7_a_bank_with_no_limit_of_its_own_leaves_a_fifth_of_the_undated_ids() {
    for (level, expected) in [(Level::V6, [100, 2]), (Level::V7, [80, 20])] {
        let mut world = world_at(level);
        world.set_limit(0, TotalUndatedIds, 100);
        world.set_limit(0, ReservedUndatedIds, 2);
        let taken = [1, 2].map(|bank| fill_undated(&mut world, bank, 4));
        assert_eq!(taken, expected);
    }
}

#[test]
fn every_other_refusal_comes_first_and_a_failed_chain_uses_no_room() {
    let mut world = world();
    world.set_limit(1, OpenHolds, 2);
    let first = world.as_bank(1).accept(hold(1, 4, 1, 60));
    assert_eq!(
        world.request([linked(hold(1, 4, 1, 60)), hold(1, 4, 1, 60)]),
        [ChainFailed, TooManyHolds]
    );
    assert_eq!(fill(&mut world, 1), 1);
    let refused = world.request([first, hold(2, 4, 1, 60), hold(1, 4, 5000, 60)]);
    assert_eq!(refused, [DuplicateId, NotPermitted, InsufficientFunds]);
}

#[test]
fn a_bank_cannot_set_a_limit() {
    let mut world = world();
    assert_eq!(
        world.as_bank(1).apply(&[set_limit(1, OpenHolds, Some(9))]),
        [NotPermitted.into()]
    );
    assert_eq!(**world.ledger.limits(), Limits::default());
}

#[test]
fn a_snapshot_has_the_limits_and_counts_of_the_moment_when_it_began() {
    let mut world = world();
    world.set_limit(0, TransfersPerSecond, 7);
    world.set_limit(1, OpenHolds, 3);
    world.accept(hold(1, 4, 1, 60));
    world.as_bank(1).accept(hold(1, 4, 1, 60));
    let scan = world.ledger.begin_scan(0);
    let mut bytes = Vec::new();
    world.set_limit(1, OpenHolds, 9);
    assert!(world.ledger.scan(scan, &mut bytes, usize::MAX));
    assert!(
        bytes.ends_with(&[2, 4, 0, 1, 7, 1, 1, 1, 1, 3]),
        "{bytes:?}"
    );

    world.ledger = restore(&bytes, 5, 2).unwrap();
    assert_eq!(
        world
            .ledger
            .limits()
            .get(Some(BankId(2)), TransfersPerSecond),
        7
    );
    assert_eq!(fill(&mut world, 1), 2);
}

#[test]
fn a_snapshot_with_impossible_limits_is_refused() {
    for (limits, why) in [
        (&[1, 1, 0, 0][..], "could never have been set"),
        (&[1, 3, 1, 7, 1, 5], "could never have been set"),
        (&[2, 1, 0, 1, 5, 1, 0, 1, 5], "out of order"),
        (&[1, 99, 0, 1, 5], "garbled"),
        (&[2, 1, 0, 1, 5], "ends before"),
    ] {
        let error = restore(
            &[
                &[0, 0, 0],
                &UNTOUCHED_SCHEME[..],
                &UNTOUCHED_WINDOW[..],
                limits,
            ]
            .concat(),
            5,
            1,
        )
        .err()
        .unwrap()
        .to_string();
        assert!(error.contains(why), "{limits:?}: {error}");
    }
}

#[test]
fn a_control_has_one_encoding_and_a_request_to_itself() {
    let id = RequestId {
        caller: Caller::Operator,
        client: ClientId(1),
        number: 1,
    };
    let controls = [
        set_limit(7, OpenHolds, Some(300)),
        set_limit(0, NewClientsPerHour, None),
    ];
    let request = Request::new(id, &controls).unwrap();
    assert_eq!(
        Vec::from_iter(request.items()),
        [&[6, 0, 1, 1, 7, 1, 0xac, 2][..], &[6, 0, 5, 0, 0]]
    );
    assert_eq!(Vec::from_iter(request.operations()), controls);
    assert_eq!(Operation::decode(&[6, 0, 5, 0, 0, 0]), None);
    assert_eq!(Operation::decode(&[6, 0, 5, 1, 0, 0]), None);

    let flaw = |operations: &[Operation]| Request::new(id, operations).unwrap_err().0;
    assert!(
        flaw(&[set_limit(7, TotalOpenHolds, Some(1))]).starts_with("controls[0].set_limit.bank")
    );
    assert!(flaw(&[controls[0], Operation::Transfer(pay(1, 2, 3))]).contains("nothing else"));
}

#[test]
fn an_unknown_kind_is_told_from_a_malformed_entry() {
    for unknown in [
        &[133][..],
        &[134, 4],
        &[13],
        &[14, 0],
        &[206, 1, 2],
        &[6, 1],
        &[6, 0, 99, 0, 0],
    ] {
        assert!(
            Operation::decode(unknown).is_none() && Operation::is_of_unknown_kind(unknown),
            "{unknown:?}"
        );
    }
    for malformed in [&[][..], &[0], &[9, 1], &[5], &[6], &[6, 0, 1, 2]] {
        assert!(
            Operation::decode(malformed).is_none() && !Operation::is_of_unknown_kind(malformed)
        );
    }
}
