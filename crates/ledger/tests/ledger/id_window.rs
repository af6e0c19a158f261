//! The policy of the ID window, its horizon, and dated transfers.

use std::time::Duration;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::Outcome::*;
use mendlog_ledger::*;

use crate::world::*;

fn at(seconds: u64) -> Timestamp {
    Timestamp(0) + Duration::from_secs(seconds)
}

fn control(world: &mut World, control: Control) -> Outcome {
    world.apply(&[Operation::Control(control)])[0].outcome
}

fn set_window(world: &mut World, seconds: u32, entries: u64) -> Outcome {
    control(world, Control::SetIdWindow(IdWindow { seconds, entries }))
}

fn move_horizon(world: &mut World, epochs: u32, position: u64, seconds: u64) -> Outcome {
    let horizon = Horizon {
        epochs,
        position: Position(position),
        time: at(seconds),
    };
    control(world, Control::MoveHorizon(horizon))
}

fn dated(transfer: Transfer, date: Timestamp) -> Transfer {
    Transfer {
        created_at: Some(date),
        ..transfer
    }
}

#[test]
fn the_window_holds_both_a_day_and_four_billion_entries() {
    let mut world = World::new(1);
    // An entry leaves the ID window only when both enough time and enough entries have passed. So
    // neither a clock that is a year fast nor a flood of entries can empty the window alone.
    world.time = at(365 * 86_400);
    world.next = Position(4_000_000_100);
    assert_eq!(move_horizon(&mut world, 1, 100, 5), NotPermitted);
    assert_eq!(
        move_horizon(&mut world, 1, 100, 364 * 86_400 + 1),
        NotPermitted
    );
    assert_eq!(move_horizon(&mut world, 1, 100, 364 * 86_400), Accepted);
    assert_eq!(move_horizon(&mut world, 1, 100, 364 * 86_400), NotPermitted);
    assert_eq!(move_horizon(&mut world, 2, 101, 5), NotPermitted);
}

#[test]
fn only_the_first_entry_can_narrow_the_window() {
    let mut world = World::new(1);
    assert_eq!(set_window(&mut world, 10, 100), Accepted);
    assert_eq!(set_window(&mut world, 9, 1000), NotPermitted);
    assert_eq!(set_window(&mut world, 1000, 99), NotPermitted);
    assert_eq!(set_window(&mut world, 20, 100), Accepted);
    assert_eq!(
        set_window(&mut World::with_limits([0]), 10, 100),
        NotPermitted
    );
}

#[test]
fn a_date_outside_the_window_is_refused_before_anything_that_would_say_that_nothing_was_paid() {
    let mut world = World::new(1);
    set_window(&mut world, 10, 0);
    world.open([account(1, 100), account(2, 0)]);
    world.wait(100);
    assert_eq!(move_horizon(&mut world, 1, 2, 50), Accepted);
    world.ledger = restore(&world.snapshot(), 7, 2).unwrap();

    let dates = [at(50), at(51), at(3700), at(3701)];
    let outcomes = dates.map(|date| world.send(dated(pay(1, 2, 1), date)));
    assert_eq!(outcomes, [TooOld, Accepted, Accepted, TooOld]);
    let old = dated(pay(1, 99, 1000), at(50));
    assert_eq!([old, old].map(|it| world.send(it)), [TooOld, DuplicateId]);
    let chain = [
        linked(pay(1, 2, 1000)),
        linked(dated(pay(1, 2, 1), at(1))),
        pay(1, 2, 1),
    ];
    assert_eq!(
        world.request(chain),
        [InsufficientFunds, TooOld, ChainFailed]
    );
    assert_eq!(world.ledger.window().date_lead, MAX_DATE_LEAD);
}

#[test]
fn a_date_has_one_encoding_and_whole_seconds_are_the_shorter() {
    let encode = |transfer| {
        let mut bytes = Vec::new();
        Operation::Transfer(transfer).encode(&mut bytes);
        assert_eq!(
            Operation::decode(&bytes),
            Some(Operation::Transfer(transfer))
        );
        bytes
    };
    let plain = pay(1, 2, 1);
    let dates = [
        at(1_800_000_000),
        Timestamp(at(1_800_000_000).0 + 1),
        at(1 << 32),
    ];
    let extra = dates.map(|date| encode(dated(plain, date)).len() - encode(plain).len());
    assert_eq!(extra, [4, 8, 8]);

    let mut long = encode(dated(plain, Timestamp(1)));
    let date = long.len() - 8;
    long[date..].copy_from_slice(&at(5).0.to_le_bytes());
    assert_eq!(Operation::decode(&long), None);
}

#[test]
fn an_allowed_date_is_behind_every_horizon_that_passes_its_entry() {
    let mut world = World::with_limits([100, 100]);
    world.ledger.set_level(mendlog_base::Level::SAFEGUARDS);
    let logged = world.time;
    let date = logged + 5 * MAX_DATE_LEAD;
    let allow = |world: &mut World, until| control(world, Control::AllowDates { until });
    assert_eq!(world.request([dated(pay(1, 2, 1), date)]), [TooOld]);
    let too_far = world.time + MAX_ALLOWED_LEAD + MAX_DATE_LEAD;
    assert_eq!(allow(&mut world, too_far), NotPermitted);
    assert_eq!(allow(&mut world, date), Accepted);

    let later = date + Duration::from_nanos(1);
    assert_eq!(world.request([dated(pay(1, 2, 1), later)]), [TooOld]);
    assert_eq!(world.request([dated(pay(1, 2, 1), date)]), [Accepted]);
    let window = world.ledger.window();
    assert_eq!(window.horizon_after(1, Position(9), world.time).time, date);
    // The window is no longer for it once the log's time has passed that date.
    assert_eq!(window.horizon_after(2, Position(9), later).time, later);
}

#[test]
fn from_level_7_a_long_lead_lapses_although_another_clock_stays_fast() {
    use mendlog_base::Level;
    let horizon_at = |world: &World, seconds| {
        let window = world.ledger.window();
        window.horizon_after(1, Position(9), at(seconds)).time
    };
    for level in [Level::V6, Level::V7] {
        let mut world = World::with_limits([100, 100]);
        world.ledger.set_level(level);
        world.wait(1000);
        world.accept(dated(pay(1, 2, 1), at(4000)));
        if level == Level::V6 {
            assert_eq!(horizon_at(&world, 9000), at(12_000));
            assert_eq!(world.control(Control::RaiseLevel(Level::V7)), Accepted);
            world.ledger.set_level(Level::V7);
        }
        world.wait(9000);
        world.accept(dated(pay(1, 2, 1), at(10_003)));

        assert_eq!(horizon_at(&world, 1000), at(4000));
        assert_eq!(horizon_at(&world, 9000), at(9004));
        assert_eq!(horizon_at(&world, 10_000), at(10_003));
        assert_eq!(horizon_at(&world, 20_000), at(20_000));
        let loaded = restore(&world.snapshot(), 7, 1).unwrap();
        assert_eq!(loaded.window(), world.ledger.window());
    }
}

#[test]
fn at_level_7_every_horizon_covers_the_dates_that_were_logged_before_it() {
    let mut world = World::with_limits([10_000, 0]);
    world.ledger.set_level(mendlog_base::Level::V7);
    let mut rng = fastrand::Rng::with_seed(1);
    let mut logged = Vec::new();
    for _ in 0..2000 {
        world.wait(rng.u64(1..100));
        let lead = MAX_DATE_LEAD / (1 << rng.u32(0..14)) / rng.u32(1..4);
        let date = world.time + lead;
        world.accept(dated(pay(1, 2, 1), date));
        logged.push((world.time, date));
    }
    let window = world.ledger.window();
    let mut latest = Timestamp(0);
    for (time, date) in logged {
        latest = latest.max(date);
        assert!(window.horizon_after(1, Position(9), time).time >= latest);
    }
}
