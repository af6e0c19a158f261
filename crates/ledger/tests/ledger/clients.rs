//! Tests of the client table, which remembers which requests have run.

use std::collections::BTreeMap;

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
    let mut restore = ClientsLoader::new(chunk as u64, limits);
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
            (
                clients.check(id(1, number)),
                clients.insert(id(1, number), 0)
            ),
            (New, ClientTable)
        );
    }
    assert_eq!(
        [1, 4000, 4001].map(|number| clients.check(id(1, number))),
        [Used, Used, New]
    );
    assert!(drain(clients.begin_scan(), 1).len() < 40);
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
        clients.insert(
            RequestId {
                caller: Caller::Bank(BankId(7)),
                ..id(0xab, number)
            },
            0,
        );
    }
    let expected: [&[u8]; 4] = [
        &[1, 0, 8],
        &0xab_u128.to_be_bytes(),
        &[1, 20, 5, 1, 1, 24, 0, 0, 0, 0],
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
    clients.insert(of_bank(1), 0);
    assert_eq!(
        [of_bank(1), of_bank(2), id(1, 1)].map(|id| clients.check(id)),
        [Used, New, New]
    );
}

#[test]
fn a_client_with_too_many_gaps_spills_and_is_looked_up_only_where_it_did() {
    let mut clients = Clients::new(1, TINY);
    let noted = [10, 20, 30, 40, 50, 31].map(|number| clients.insert(id(1, number), 0));
    assert_eq!(
        noted,
        [
            ClientTable,
            ClientTable,
            ClientTable,
            IdIndex,
            IdIndex,
            ClientTable
        ]
    );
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
        requests.map(|id| clients.insert(id, 0)),
        [
            ClientTable,
            ClientTable,
            ClientTable,
            ClientTable,
            ClientTable,
            IdIndex,
            ClientTable,
            ClientTable,
            ClientTable
        ]
    );
}

#[test]
fn a_client_that_finds_no_room_leaves_at_the_next_flush_and_then_every_stranger_is_looked_up() {
    let mut clients = Clients::new(1, TINY);
    assert_eq!(
        [1, 2, 3].map(|client| clients.insert(id(client, 1), 0)),
        [ClientTable; 3]
    );
    assert_eq!(
        (clients.check(id(4, 1)), clients.insert(id(4, 1), 0)),
        (New, IdIndex)
    );
    assert_eq!(
        [id(4, 1), id(5, 1), id(1, 2)].map(|id| clients.check(id)),
        [AskIndex, New, New]
    );

    assert!(clients.is_crowded());
    assert_eq!(clients.flush(0, 0).len(), 4);
    assert_eq!(
        [id(4, 1), id(5, 1), id(1, 2)].map(|id| clients.check(id)),
        [AskTables, AskTables, New]
    );
    assert_eq!(clients.count(), 3);
}

#[test]
fn idle_clients_and_old_gaps_leave_memory_with_the_window() {
    let mut clients = Clients::new(1, ClientLimits::default());
    let mut sizes = Vec::new();
    for epoch in 0..60 {
        for nth in 1..=20 {
            clients.insert(id(1, 40 * u64::from(epoch) + 2 * nth), 0);
            clients.insert(id(100 * u128::from(epoch + 1) + u128::from(nth), 1), 0);
        }
        clients.flush(epoch, epoch.saturating_sub(3));
        sizes.push(clients.scan_size_hint());
    }
    assert_eq!(clients.count(), 1 + 4 * 20);
    assert_eq!(sizes[10..20].iter().max(), sizes[50..].iter().max());
}

/// A model of what the caller of [`Clients`] keeps on its disk.
#[derive(Default)]
struct Disk {
    /// The rows of the client tables, each with the epoch in which it was flushed.
    tables: Vec<(u32, Activity)>,
    spilled: BTreeMap<RequestId, u32>,
}

impl Disk {
    /// A client's highest request number in the epochs before `end`.
    fn highest(&self, id: RequestId, end: u32) -> u64 {
        let rows = self
            .tables
            .iter()
            .filter(|(epoch, row)| *epoch < end && row.client == id.client);
        rows.map(|(_, row)| *row.numbers.end()).max().unwrap_or(0)
    }

    fn is_used(&self, id: RequestId, seen: Seen, horizon: u32) -> bool {
        let is_indexed = self.spilled.get(&id).is_some_and(|&epoch| epoch >= horizon);
        match seen {
            Used => true,
            New => false,
            AskIndex => is_indexed,
            AskTables => id.number <= self.highest(id, horizon) || is_indexed,
        }
    }
}

#[test]
fn no_request_is_ever_mistaken_through_spills_flushes_scans_and_restores() {
    for seed in 0..100 {
        let mut rng = Rng::with_seed(seed);
        let limits = ClientLimits {
            clients: rng.usize(..400),
            ranges_per_client: rng.usize(..30),
            ranges: rng.usize(..500),
        };
        let mut busy = Clients::new(seed, limits);
        let mut calm = Clients::new(!seed, limits);
        let mut disk = Disk::default();
        let mut scans = Vec::new();
        // For each client, the epoch in which it used each number.
        let mut used: BTreeMap<ClientId, BTreeMap<u64, u32>> = BTreeMap::new();
        let window = if seed % 3 == 0 {
            u32::MAX
        } else {
            rng.u32(..6)
        };
        for step in 0..3000_u32 {
            let epoch = step / 150;
            let horizon = (step.saturating_sub(70) / 150).saturating_sub(window);
            let client = if rng.bool() {
                rng.u128(1..4)
            } else {
                rng.u128(1..400)
            };
            let is_last = (window == u32::MAX || step > 2000) && rng.bool();
            let number = if is_last {
                u64::MAX - rng.u64(..9)
            } else {
                rng.u64(1..60) + u64::from(step / 20)
            };
            let id = id(client, number);

            let numbers = used.entry(id.client).or_default();
            let has_lapsed = numbers.range(number..).any(|(_, &epoch)| epoch < horizon);
            let is_used = has_lapsed || numbers.contains_key(&number);
            assert_eq!(
                disk.is_used(id, busy.check(id), horizon),
                is_used,
                "seed {seed}, step {step}"
            );
            if !is_used {
                numbers.insert(number, epoch);
                let flushed = disk.highest(id, u32::MAX);
                let noted = busy.insert(id, flushed);
                assert_eq!(noted, calm.insert(id, flushed), "seed {seed}");
                disk.spilled
                    .extend((noted == IdIndex).then_some((id, epoch)));
            }
            if step % 300 == 0 {
                busy = restore(&drain(busy.begin_scan(), 99), rng.usize(1..500), limits).unwrap();
                scans.push((busy.begin_scan(), drain(calm.begin_scan(), usize::MAX)));
            }
            if step % 150 == 149 || step % 50 == 49 && busy.is_crowded() {
                let rows = busy.flush(epoch, horizon);
                assert_eq!(rows, calm.flush(epoch, horizon), "seed {seed}");
                assert!(busy.count() <= limits.clients);
                disk.tables.extend(rows.into_iter().map(|row| (epoch, row)));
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
        clients.insert(id, 0);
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
