//! Tests of the client table, which remembers which requests have run.

use std::collections::BTreeSet;

use fastrand::Rng;
use mendlog_ledger::Seen::*;
use mendlog_ledger::TrackedBy::*;
use mendlog_ledger::*;

const TINY: ClientLimits = ClientLimits {
    clients: 3,
    ranges_per_client: 3,
    ranges: 3,
};

fn id(client: u128, number: u64) -> RequestId {
    RequestId {
        caller: Caller::Operator,
        client: ClientId(client),
        number,
    }
}

fn drain(mut scan: ClientsScan, budget: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    while !scan.scan(&mut bytes, budget) {}
    bytes
}

fn restore(bytes: &[u8], chunk: usize, limits: ClientLimits) -> Result<Clients, BadSnapshot> {
    let mut restore = ClientsRestore::new(chunk as u64, limits);
    bytes
        .chunks(chunk)
        .try_for_each(|chunk| restore.feed(chunk))?;
    restore.finish()
}

#[test]
fn numbers_that_arrive_out_of_order_close_up_into_one_range() {
    let mut clients = Clients::new(1, TINY);
    for number in (0..1000).flat_map(|four| [4, 2, 1, 3].map(|number| 4 * four + number)) {
        assert_eq!(
            (clients.check(id(1, number)), clients.insert(id(1, number))),
            (New, Kept)
        );
    }
    assert_eq!(
        [1, 4000, 4001].map(|number| clients.check(id(1, number))),
        [Used, Used, New]
    );
    assert!(drain(clients.begin_scan(), 1).len() < 30);
}

#[test]
fn the_bytes_are_as_documented() {
    let mut clients = Clients::new(
        1,
        ClientLimits {
            ranges_per_client: 2,
            ..TINY
        },
    );
    for number in [1, 2, 3, 9, 20, 25] {
        clients.insert(RequestId {
            caller: Caller::Bank(BankId(7)),
            ..id(0xab, number)
        });
    }
    let expected: [&[u8]; 4] = [
        &[1, 0, 8],
        &0xab_u128.to_be_bytes(),
        &[1, 20, 5],
        &[2, 1, 2, 4, 0],
    ];
    assert_eq!(drain(clients.begin_scan(), 1), expected.concat());
    assert!((14..56).contains(&clients.scan_size_hint()));
}

#[test]
fn one_banks_client_is_not_anothers() {
    let mut clients = Clients::new(1, TINY);
    let of_bank = |bank| RequestId {
        caller: Caller::Bank(BankId(bank)),
        ..id(1, 1)
    };
    clients.insert(of_bank(1));
    assert_eq!(
        [of_bank(1), of_bank(2), id(1, 1)].map(|id| clients.check(id)),
        [Used, New, New]
    );
}

#[test]
fn a_client_with_too_many_gaps_spills_and_is_looked_up_only_where_it_did() {
    let mut clients = Clients::new(1, TINY);
    let noted = [10, 20, 30, 40, 50, 31].map(|number| clients.insert(id(1, number)));
    assert_eq!(noted, [Kept, Kept, Kept, Spilled, Spilled, Kept]);
    let seen = [31, 39, 40, 45, 50, 51].map(|number| clients.check(id(1, number)));
    assert_eq!(seen, [Used, New, AskIndex, AskIndex, AskIndex, New]);
}

#[test]
fn all_clients_share_one_allowance_of_gaps() {
    let mut clients = Clients::new(1, TINY);
    let requests = [
        id(1, 1),
        id(1, 3),
        id(1, 5),
        id(2, 1),
        id(2, 3),
        id(2, 5),
        id(3, 1),
        id(1, 2),
        id(2, 7),
    ];
    assert_eq!(
        requests.map(|id| clients.insert(id)),
        [Kept, Kept, Kept, Kept, Kept, Spilled, Kept, Kept, Kept]
    );
}

#[test]
fn once_a_client_has_found_no_room_every_stranger_is_looked_up() {
    let mut clients = Clients::new(1, TINY);
    assert_eq!(
        [1, 2, 3].map(|client| clients.insert(id(client, 1))),
        [Kept; 3]
    );
    assert_eq!(
        (clients.check(id(4, 1)), clients.insert(id(4, 1))),
        (New, Spilled)
    );
    assert_eq!(
        [id(4, 1), id(5, 1), id(1, 2)].map(|id| clients.check(id)),
        [AskIndex, AskIndex, New]
    );
}

#[test]
fn no_request_is_ever_mistaken_through_spills_scans_and_restores() {
    for seed in 0..100 {
        let mut rng = Rng::with_seed(seed);
        let limits = ClientLimits {
            clients: rng.usize(..400),
            ranges_per_client: rng.usize(..30),
            ranges: rng.usize(..500),
        };
        let (mut busy, mut calm) = (Clients::new(seed, limits), Clients::new(!seed, limits));
        let (mut used, mut spilled, mut scans) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for step in 0..3000 {
            let client = if rng.bool() {
                rng.u128(1..4)
            } else {
                rng.u128(1..400)
            };
            let id = id(
                client,
                if rng.bool() {
                    rng.u64(1..60)
                } else {
                    u64::MAX - rng.u64(..9)
                },
            );
            let seen = busy.check(id);
            assert_eq!(
                seen == Used || seen == AskIndex && spilled.contains(&id),
                used.contains(&id),
                "seed {seed}"
            );
            if used.insert(id) {
                let noted = busy.insert(id);
                assert_eq!(noted, calm.insert(id), "seed {seed}");
                spilled.extend((noted == Spilled).then_some(id));
            }
            if step % 300 == 0 {
                busy = restore(&drain(busy.begin_scan(), 99), rng.usize(1..500), limits).unwrap();
                scans.push((busy.begin_scan(), drain(calm.begin_scan(), usize::MAX)));
            }
        }
        for (scan, expected) in scans {
            assert_eq!(drain(scan, rng.usize(..100)), expected, "seed {seed}");
        }
    }
}

#[test]
fn a_spoiled_snapshot_is_refused_or_is_exactly_another_table() {
    let mut clients = Clients::new(1, TINY);
    for id in [id(1, 1), id(1, 300), id(1, u64::MAX), id(1, 7), id(2, 5)] {
        clients.insert(id);
    }
    let good = drain(clients.begin_scan(), 1);
    assert!(restore(&[&good[..], &[0]].concat(), 9, TINY).is_err());
    for offset in 0..good.len() {
        assert!(restore(&good[..offset], 9, TINY).is_err());
        for byte in 0..=u8::MAX {
            let mut bytes = good.clone();
            bytes[offset] = byte;
            if let Ok(clients) = restore(&bytes, 9, TINY) {
                assert_eq!(drain(clients.begin_scan(), 1), bytes);
            }
        }
    }
}
