//! Tests of ledger snapshots: their bytes, writing them in slices, and rejecting malformed ones.

use fastrand::Rng;
use mendlog_ledger::*;

use crate::world::*;

/// The payment scheme's part of the snapshot of [`small_world`]. It says that cycle 1 is open, that
/// there is no key for authenticating returns, and that one bank has paid another 3.
const SMALL_SCHEME: [u8; 30] =
    *b"\x01\x01\0\0\0\x02\0\0\x01GBP\x03\0\0\0\x01\0\0\x02GBP\0\0\x03\0\0\x01\0";

/// Creates a ledger with two accounts, a payment and a hold.
fn small_world() -> World {
    let mut world = World::with_limits([100, 0]);
    world.accept(pay(1, 2, 3));
    world.accept(Transfer {
        id: TransferId(0xab),
        ..hold(1, 2, 9, 1)
    });
    world
}

#[test]
fn the_bytes_are_as_documented() {
    let expected: &[&[u8]] = &[
        &[2, 0, 1],
        b"\x01\0\0\0\0\0\0\0GBP",
        &[1, 100, 2 * 4 + 2 + 1, 5, 9, 16],
        b"\x02\0\0\0\0\0\0\0GBP",
        &[2, 0, 2 * 4 + 1, 6, 2],
        &0xab_u128.to_be_bytes(),
        &[0, 1, 9, 0, 0x80, 0x94, 0xeb, 0xdc, 0x03, 4],
        &SMALL_SCHEME,
        &UNTOUCHED_WINDOW,
        &[0],
    ];
    assert_eq!(small_world().snapshot(), expected.concat());
    assert_eq!(
        World::new(1).snapshot(),
        [
            &[0, 0, 0],
            &UNTOUCHED_SCHEME[..],
            &UNTOUCHED_WINDOW[..],
            &[0]
        ]
        .concat()
    );
}

#[test]
fn an_account_table_takes_the_attributes_out_of_a_snapshot_and_leaves_a_digest() {
    let mut world = small_world();
    assert_eq!(
        world.account_table(2),
        [b"\x01\0\0\0\0\0\0\0GBP\x01\x64\x02\0\0\0\0\0\0\0GBP\x02\0"]
    );
    let words = [1, 0x1_0050_4247, 100].into_iter();
    let digest = words.fold(0, |sum: u64, word| {
        (sum ^ word)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
            .rotate_left(32)
    });
    let whole = world.snapshot();
    let expected: &[&[u8]] = &[
        &[2, 1, 1],
        &whole[16..20],
        &digest.to_le_bytes(),
        &whole[20..],
    ];
    assert_eq!(world.snapshot_after(1), expected.concat());
}

#[test]
fn an_untouched_account_takes_one_byte_and_as_much_of_the_budget_as_any_other() {
    let mut world = World::with_limits([5; 10_000]);
    assert_eq!(
        world.snapshot_after(10_000).len(),
        5 + 10_000 + 8 + UNTOUCHED_SCHEME.len() + UNTOUCHED_WINDOW.len() + 1
    );
    let slices = |world: &mut World| {
        let scan = world.ledger.begin_scan(10_000);
        (1..).find(|_| world.ledger.scan(scan, &mut Vec::new(), 2600))
    };
    assert_eq!(slices(&mut world), Some(100));
    world.request((1..10_000).map(|id| pay(id, id + 1, 1 + id % 5)));
    assert_eq!(slices(&mut world), Some(100));
}

#[test]
fn a_snapshot_is_refused_after_account_tables_that_are_not_its_own() {
    let mut world = small_world();
    let one = world.account_table(1).concat();
    let snapshot = world.snapshot_after(1);
    for (account_table, why) in [
        (vec![], "does not begin where the account tables end"),
        (
            world.account_table(2),
            "does not begin where the account tables end",
        ),
        (vec![one.clone(), one.clone()], "two accounts have one ID"),
        (vec![one[..12].to_vec()], "cut short"),
        (
            vec![[&one[..12], &[11]].concat()],
            "beyond its overdraft limit",
        ),
        (
            vec![[&one[..8], b"gbp", &one[11..]].concat()],
            "could never have been opened",
        ),
    ] {
        let error = restore_after(&account_table, &snapshot, 5, 1)
            .err()
            .unwrap()
            .to_string();
        assert!(error.contains(why), "{account_table:?}: {error}");
    }
}

#[test]
fn a_large_ledger_is_scanned_in_small_slices_while_it_grows_and_changes() {
    const ACCOUNTS: u64 = 10_000;
    let mut world = World::with_limits([1_000_000; ACCOUNTS as usize]);
    let mut rng = Rng::with_seed(1);
    let mut pair = move || {
        (
            rng.u64(1..=ACCOUNTS / 2) * 2,
            rng.u64(1..=ACCOUNTS / 2) * 2 - 1,
        )
    };
    let mut holds = Vec::from_iter(
        (0..8000)
            .map(|i| (pair(), i))
            .map(|((a, b), i)| hold(a, b, 5, i % 97 + 1)),
    );
    world.request(holds.clone());
    assert_eq!(
        (world.ledger.account_count(), world.ledger.hold_count()),
        (10_000, 8000)
    );
    let expected = world.snapshot();
    let hint = world.ledger.scan_size_hint();
    assert!((hint / 2..hint * 2).contains(&(expected.len() as u64)));

    let scan = world.ledger.begin_scan(0);
    let mut bytes = Vec::new();
    let mut written = 0;
    while !world.ledger.scan(scan, &mut bytes, 200) {
        assert!(bytes.len() - std::mem::replace(&mut written, bytes.len()) < 200 + 64);
        let (a, b) = pair();
        world.open([account(ACCOUNTS + world.next.0, 0)]);
        let transfers = [
            pay(b, a, 1),
            hold(a, b, 1, 50),
            post(holds.pop().unwrap(), 2),
        ];
        assert_eq!(world.request(transfers), [Outcome::Accepted; 3]);
    }
    assert!(bytes == expected);

    world.ledger = restore(&bytes, 4000, 2).unwrap();
    assert!(world.snapshot() == expected);
}

#[test]
fn a_scan_ends_however_fast_new_holds_arrive_ahead_of_it() {
    let mut world = World::with_limits([1_000_000, 0]);
    world.accept(hold(1, 2, 1, MAX_TIMEOUT_SECONDS));
    let expected = world.snapshot();

    let scan = world.ledger.begin_scan(0);
    let mut bytes = Vec::new();
    let done = (0..200).any(|_| {
        world.request([(); 20].map(|()| hold(1, 2, 1, 60)));
        world.ledger.scan(scan, &mut bytes, 1)
    });
    assert!(done && bytes == expected);
}

#[test]
fn a_snapshot_that_is_cut_short_or_runs_on_is_refused() {
    let bytes = small_world().snapshot();
    for length in 0..bytes.len() {
        assert!(restore(&bytes[..length], 5, 1).is_err(), "{length} bytes");
    }
    assert!(restore(&[&bytes[..], &[0]].concat(), 5, 1).is_err());
}

#[test]
fn a_snapshot_of_a_ledger_that_cannot_be_is_refused() {
    for (offset, byte, why) in [
        (20, 1, "two accounts have one ID"),
        (11, b'g', "an account could never have been opened"),
        (15, 11, "an account is beyond its overdraft limit"),
        (16, 5 * 4 + 3, "count of transfers does not fit"),
        (18, 8, "not the sum of its holds"),
        (18, 0, "garbled"),
        (17, 0, "garbled"),
        (51, 0, "a hold could never have been opened"),
        (54, 0, "a hold could never have been opened"),
        (53, 0, "a hold could never have been opened"),
        (53, 2, "a hold could never have been opened"),
        (55, 3, "placed by another bank"),
        (61, 5, "a hold could never have been opened"),
    ] {
        let mut bytes = small_world().snapshot();
        bytes[offset] = byte;
        let error = restore(&bytes, 5, 1).err().unwrap().to_string();
        assert!(error.contains(why), "byte {offset}: {error}");
    }
}

#[test]
fn a_snapshot_with_a_hold_on_an_account_that_holds_nothing_is_refused() {
    let mut bytes = small_world().snapshot();
    bytes[16] -= 2;
    bytes.remove(18);
    assert!(
        restore(&bytes, 5, 1)
            .err()
            .unwrap()
            .to_string()
            .contains("not the sum of its holds")
    );
}

#[test]
fn a_snapshot_with_a_hold_in_it_twice_is_refused() {
    let mut good = small_world().snapshot();
    good[2] = 2;
    let limits = good.split_off(good.len() - SMALL_SCHEME.len() - UNTOUCHED_WINDOW.len() - 1);
    for (id, later, why) in [
        (0xab_u128, 1, "two holds have one ID"),
        (0xcd, 0, "out of order"),
    ] {
        let bytes = [
            &good[..],
            &id.to_be_bytes(),
            &[0, 1, 9, 0, later, 4],
            &limits,
        ]
        .concat();
        assert!(
            restore(&bytes, 5, 1)
                .err()
                .unwrap()
                .to_string()
                .contains(why)
        );
    }
}

#[test]
fn with_any_byte_changed_a_snapshot_is_refused_or_is_exactly_another_ledger() {
    let mut world = small_world();
    world.request([hold(1, 2, 1, 1), hold(2, 1, 1, 5)]);
    let good = world.snapshot();
    for (offset, byte) in
        (0..good.len()).flat_map(|offset| (0..=u8::MAX).map(move |byte| (offset, byte)))
    {
        let mut bytes = good.clone();
        bytes[offset] = byte;
        let Ok(ledger) = restore(&bytes, 50, 1) else {
            continue;
        };
        let mut world = World::new(1);
        world.ledger = ledger;
        world.next.0 = 1 << 40;
        assert_eq!(world.snapshot(), bytes);
        world.time.0 = u64::MAX;
        let due = world.ledger.due(world.time, 9);
        assert_eq!(world.request(due), [Outcome::Accepted; 3]);
    }
}
