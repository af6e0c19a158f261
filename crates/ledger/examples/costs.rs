//! Measures what the ledger costs in time, pauses and memory.
//!
//!     cargo run --release -p mendlog-ledger --example costs -- [ACCOUNTS [WARMING_THREADS]]

#![allow(
    clippy::disallowed_methods,
    reason = "a benchmark needs a clock and threads"
)]

use std::time::{Duration, Instant};

use fastrand::Rng;
use mendlog_base::{Position, Timestamp};
use mendlog_ledger::*;

const BATCH: usize = 1000;
const SLICE: usize = 32 << 10;
const ACCOUNT_TABLE: u32 = 1 << 18;

fn main() {
    let mut arguments = std::env::args()
        .skip(1)
        .map(|number| number.parse::<u64>().expect("a number"));
    let accounts = arguments.next().unwrap_or(40_000_000);
    for _ in 0..arguments.next().unwrap_or(2) {
        std::thread::spawn(mendlog_base::memory::prefault_forever);
    }
    let ledger = Ledger::new(1);
    let mut bench = Bench {
        ledger,
        accounts,
        rng: Rng::with_seed(1),
        next: Position(1),
        out: Vec::new(),
    };
    bench.open_accounts();
    bench.scan_and_restore("none used");
    (0..1000).for_each(|_| {
        let batch = bench.batch(TransferKind::Immediate, false);
        bench.apply(&batch);
    });
    bench.scan_and_restore("after a million transfers");
    bench.transfers();
    bench.scan_under_load();
    bench.use_every_account();
    bench.scan_and_restore("all used");
    bench.short_holds();
    bench.holds();
    clients();
}

struct Bench {
    ledger: Ledger,
    accounts: u64,
    rng: Rng,
    next: Position,
    out: Vec<Posting>,
}

impl Bench {
    fn open_accounts(&mut self) {
        let before = resident();
        let mut timer = Timer::default();
        for first in (0..self.accounts).step_by(BATCH) {
            let account = |number| Account {
                id: account_id(number),
                bank: BankId(number as u32 % 900 + 1),
                currency: Currency(*b"GBP"),
                overdraft_limit: 1 << 40,
            };
            let batch = Vec::from_iter(
                (first..self.accounts)
                    .take(BATCH)
                    .map(account)
                    .map(Operation::Account),
            );
            timer.time(batch.len(), || self.apply(&batch));
        }
        timer.report("open accounts");
        println!(
            "  {:.1} bytes an account",
            (resident() - before) / self.accounts as f64
        );
    }

    fn transfers(&mut self) {
        for (spread, zipf) in [("uniform", false), ("Zipf", true)] {
            for (manner, request) in [("batches", BATCH), ("singles", 1)] {
                let mut timer = Timer::default();
                for _ in 0..5000 {
                    let batch = self.batch(TransferKind::Immediate, zipf);
                    timer.time(BATCH, || {
                        batch
                            .chunks(request)
                            .for_each(|request| self.apply(request));
                    });
                }
                timer.report(&format!("{spread} transfers in {manner}"));
            }
        }
    }

    /// Measures a snapshot scan while transfers are applied. One slice is written for every 100
    /// transfers, which is 50 MB/s at 150,000 transfers a second.
    fn scan_under_load(&mut self) {
        let [mut begin, mut slices, mut transfers] = <[Timer; 3]>::default();
        let tabled_accounts = self.tabled_accounts();
        let before = resident();
        let mut bytes = Vec::new();
        let mut done = false;
        let scan = begin.time(1, || self.ledger.begin_scan(tabled_accounts));
        let mut peak = before;
        while !done {
            let batch = self.batch(TransferKind::Immediate, false);
            transfers.time(BATCH, || self.apply(&batch));
            for _ in 0..BATCH / 100 {
                bytes.clear();
                done = slices.time(1, || self.ledger.scan(scan, &mut bytes, SLICE));
            }
            peak = peak.max(resident());
        }
        self.ledger.end_scan(scan);
        begin.report("begin a scan");
        slices.report("slices of 32 KiB under load");
        transfers.report("uniform transfers during a scan");
        println!(
            "  {:.1} bytes more an account at the peak",
            (peak - before) / self.accounts as f64
        );
    }

    fn tabled_accounts(&self) -> u32 {
        self.accounts as u32 / ACCOUNT_TABLE * ACCOUNT_TABLE
    }

    /// Applies four uniformly random transfers for each account, so that nearly every account has
    /// been used.
    fn use_every_account(&mut self) {
        for _ in 0..self.accounts as usize * 4 / BATCH {
            let batch = self.batch(TransferKind::Immediate, false);
            self.apply(&batch);
        }
    }

    fn scan_and_restore(&mut self, which: &str) {
        let mut scanning = Timer::default();
        let mut restoring = Timer::default();
        let scan = self.ledger.begin_scan(self.tabled_accounts());
        let mut restore = SnapshotLoader::new(2);
        let mut listing = Timer::default();
        let mut places = 0..self.tabled_accounts();
        let mut listed = 0;
        while !places.is_empty() {
            let page = listing.time(1, || {
                let mut accounts = places
                    .by_ref()
                    .flat_map(|it| self.ledger.opened_accounts(it..it + 1));
                mendlog_ledger::account_table_page(&mut accounts, SLICE)
            });
            restoring
                .time(1, || restore.load_account_page(&page))
                .unwrap();
            listed += page.len();
        }
        let mut bytes = Vec::new();
        let mut size = 0;
        let mut done = false;
        while !done {
            bytes.clear();
            done = scanning.time(1, || self.ledger.scan(scan, &mut bytes, SLICE));
            restoring.time(1, || restore.feed(&bytes)).unwrap();
            size += bytes.len();
        }
        self.ledger.end_scan(scan);
        restoring.time(1, || restore.finish()).unwrap();
        listing.report("32 KiB of an account table");
        scanning.report("slices of 32 KiB when idle");
        restoring.report("restore them all");
        println!("  {which}: {size} bytes of snapshot, and {listed} of account tables");
    }

    /// Measures short-lived holds, as in card traffic. Each hold is posted soon after it is opened,
    /// so the banks' expiry queues stay short.
    fn short_holds(&mut self) {
        let [mut opening, mut posting] = <[Timer; 2]>::default();
        for _ in 0..2000 {
            let holds = self.batch(
                TransferKind::Hold {
                    timeout_seconds: 60,
                },
                false,
            );
            opening.time(BATCH, || self.apply(&holds));
            let post = |hold: &Transfer| {
                let id = TransferId(self.rng.u128(1..));
                let kind = TransferKind::Post { hold: hold.id };
                Operation::Transfer(Transfer { id, kind, ..*hold })
            };
            let posts = Vec::from_iter(holds.iter().filter_map(Operation::as_transfer).map(post));
            posting.time(BATCH, || self.apply(&posts));
        }
        opening.report("open holds that are soon posted");
        posting.report("post them");
    }

    fn holds(&mut self) {
        let [mut opening, mut posting, mut expiring] = <[Timer; 3]>::default();
        let count = self.accounts as usize / 8 / BATCH * BATCH;
        let mut posts = Vec::new();
        let before = resident();
        for _ in 0..count / BATCH {
            let batch = self.batch(
                TransferKind::Hold {
                    timeout_seconds: 60,
                },
                false,
            );
            opening.time(BATCH, || self.apply(&batch));
        }
        opening.report("open holds");
        println!("  {:.1} bytes a hold", (resident() - before) / count as f64);

        for expiry in self
            .ledger
            .due(Timestamp(u64::MAX), usize::MAX)
            .into_iter()
            .step_by(2)
        {
            let id = TransferId(self.rng.u128(1..));
            let hold = expiry.kind.closes().unwrap();
            posts.push(Operation::Transfer(Transfer {
                id,
                kind: TransferKind::Post { hold },
                ..expiry
            }));
        }
        self.rng.shuffle(&mut posts);
        posts
            .chunks(BATCH)
            .for_each(|batch| posting.time(batch.len(), || self.apply(batch)));
        posting.report("post half, in any order");

        // In this benchmark each position is one microsecond, so this jump passes every deadline.
        self.next = self.next + 60_000_000;
        while self.ledger.hold_count() > 0 {
            expiring.time(BATCH, || {
                let due = self.ledger.due(Timestamp(u64::MAX), BATCH);
                self.apply(&Vec::from_iter(due.into_iter().map(Operation::Transfer)));
            });
        }
        expiring.report("find and expire the rest");
    }

    fn batch(&mut self, kind: TransferKind, zipf: bool) -> Vec<Operation> {
        let transfer = |_| {
            let mut pick = || match zipf {
                true => (self.accounts as f64).powf(self.rng.f64()) as u64 - 1,
                false => self.rng.u64(..self.accounts),
            };
            let debit = pick();
            let credit = std::iter::repeat_with(pick)
                .find(|&credit| credit != debit)
                .unwrap();
            // The busy accounts are scattered over the table, and are not simply the oldest.
            let [debit, credit] =
                [debit, credit].map(|rank| account_id(rank * 1_000_003 % self.accounts));
            let id = TransferId(self.rng.u128(1..));
            let amount = self.rng.u64(1..100_000);
            Operation::Transfer(Transfer {
                id,
                kind,
                debit,
                credit,
                amount,
                linked: false,
                created_at: None,
                named_by_date: false,
                id_checked: false,
                terms: mendlog_ledger::Terms::NONE,
                loaded: false,
                reference: Reference::EMPTY,
            })
        };
        (0..BATCH).map(transfer).collect()
    }

    fn apply(&mut self, operations: &[Operation]) {
        let time = Timestamp(self.next.0 * 1000);
        let taken = &[false; BATCH][..operations.len()];
        self.out.clear();
        self.ledger.apply(
            Caller::Operator,
            time,
            self.next,
            operations,
            taken,
            &mut self.out,
        );
        assert!(
            self.out
                .iter()
                .all(|posting| posting.outcome == Outcome::Accepted)
        );
        self.next = self.next + operations.len() as u64;
    }
}

fn clients() {
    for count in [1000, 500_000] {
        let mut clients = Clients::new(1, ClientLimits::default());
        let mut timer = Timer::default();
        for first in (0..5_000_000).step_by(BATCH) {
            timer.time(BATCH, || {
                for request in first..first + BATCH as u64 {
                    let client = ClientId(account_id(request % count).0.into());
                    let id = RequestId {
                        caller: Caller::Operator,
                        client,
                        number: request / count + 1,
                    };
                    assert_eq!(
                        (clients.check(id), clients.insert(id, 0)),
                        (Seen::New, TrackedBy::ClientTable)
                    );
                }
            });
        }
        timer.report(&format!("requests of {count} clients"));
        let mut begin = Timer::default();
        begin.time(1, || clients.begin_scan());
        begin.report("begin a scan of them");
    }
}

/// Returns a random-looking account ID that is never 0, and is distinct for each `number`.
fn account_id(number: u64) -> AccountId {
    let mixed = (number + 1).wrapping_mul(0xff51_afd7_ed55_8ccd);
    AccountId((mixed ^ mixed >> 33).wrapping_mul(0xc4ce_b9fe_1a85_ec53))
}

/// The process's resident memory in bytes. It can be read only on Linux.
fn resident() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kibibytes = status
        .split("VmRSS:")
        .nth(1)
        .and_then(|rest| rest.split_whitespace().next()?.parse().ok());
    kibibytes.unwrap_or(f64::NAN) * 1024.0
}

#[derive(Default)]
struct Timer {
    calls: Vec<Duration>,
    items: usize,
}

impl Timer {
    fn time<T>(&mut self, items: usize, work: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = work();
        self.calls.push(start.elapsed());
        self.items += items;
        result
    }

    fn report(mut self, what: &str) {
        if self.calls.is_empty() {
            return;
        }
        self.calls.sort();
        let total: Duration = self.calls.iter().sum();
        let each = total.as_nanos() / self.items.max(1) as u128;
        let [median, rare, worst] = [500, 999, 1000]
            .map(|rank| self.calls[(self.calls.len() - 1) * rank / 1000].as_micros());
        println!(
            "{what:42}{each:>7} ns each, {total:>8.2?} in all; calls: median {median} µs, p99.9 {rare}, worst {worst}"
        );
    }
}
