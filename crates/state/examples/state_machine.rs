//! Times each stage of the state machine on an in-memory disk, with maintenance tasks running at
//! the same time.
//!
//! `cargo run --release -p mendlog-state --example state_machine -- ACCOUNTS TRANSFERS
//! REQUESTS_A_BATCH ITEMS_A_REQUEST OPEN_HOLDS`
//!
//! With `OPEN_HOLDS` of 0, every transfer is immediate. Otherwise three payments in four are a hold
//! and a later post, and about that many holds stay open.
#![expect(
    clippy::disallowed_methods,
    reason = "a benchmark needs a clock and threads"
)]

use std::sync::Arc;
use std::time::{Duration, Instant};

use fastrand::Rng;
use mendlog_base::{Head, Level, View};
use mendlog_ledger::{
    Account, AccountId, BankId, Caller, ClientId, Currency, MAX_ITEMS, Operation, Reference,
    Request, RequestId, Transfer, TransferId, TransferKind,
};
use mendlog_state::{Handles, Manifest, Query, StateMachine, seal};
use mendlog_store::{BLOCK_SIZE, FileName, Geometry, LedgerId, MemoryDisk, Store, Table};
use parking_lot::Mutex;

const BANKS: u64 = 900;

struct Bench {
    store: Store,
    state_machine: Handles,
    head: Head,
    /// How many requests each bank has sent. The operator is bank 0.
    requests: Vec<u64>,
    checkpoint: Arc<Mutex<Option<Manifest>>>,
    /// How long each batch took to seal, to resolve and to apply.
    times: [Vec<Duration>; 3],
}

fn main() {
    let numbers: Vec<u64> = std::env::args()
        .skip(1)
        .map_while(|it| it.parse().ok())
        .collect();
    let [accounts, transfers, requests, items, open_holds] = numbers
        .try_into()
        .unwrap_or([1_000_000, 10_000_000, 1, 8000, 0]);
    let store = Store::new(
        Arc::new(MemoryDisk::default()),
        LedgerId(1).founded_at(Level::NEWEST),
        Geometry::default(),
        16_384,
    );
    let state_machine = StateMachine::open(&store, None, 1).finish().unwrap();
    let (checkpoint, times) = Default::default();
    let mut bench = Bench {
        store,
        state_machine,
        head: Head::GENESIS,
        requests: vec![0; BANKS as usize + 1],
        checkpoint,
        times,
    };

    for first in (1..=accounts).step_by(MAX_ITEMS) {
        let request = bench.request(0, (first..=accounts).take(MAX_ITEMS).map(account));
        bench.commit(&[request]);
    }
    bench.report("accounts", accounts);

    let mut traffic = Traffic {
        rng: Rng::with_seed(1),
        accounts,
        holds: vec![Vec::new(); BANKS as usize + 1],
        holds_a_bank: open_holds.div_ceil(BANKS) as usize,
    };
    let before = bench.bytes_kept();
    for (what, count) in [
        ("first holds", open_holds * 3 / 2),
        ("transfers", transfers),
    ] {
        for _ in 0..count.div_ceil(requests * items) {
            let request = |_| {
                let bank = traffic.rng.u64(1..=BANKS);
                bench.request(bank, (0..items).map(|_| traffic.next(bank)))
            };
            let batch: Vec<_> = (0..requests).map(request).collect();
            bench.commit(&batch);
        }
        if count > 0 {
            bench.report(what, count);
        }
    }
    let ((bytes, entries), (old_bytes, old_entries)) = (bench.bytes_kept(), before);
    println!(
        "kept on disk: {} bytes a transfer",
        (bytes - old_bytes) / (entries - old_entries).max(1)
    );

    let start = Instant::now();
    let query = Query::Statement {
        account: AccountId(1),
        before: None,
        limit: MAX_ITEMS,
    };
    bench
        .state_machine
        .reader
        .query(Caller::Operator, &query)
        .unwrap();
    println!("the busiest account's statement: {:.1?}", start.elapsed());

    let Some(manifest) = bench.checkpoint.lock().clone() else {
        return;
    };
    let start = Instant::now();
    let behind = bench.head.position - manifest.checkpoint.head.position;
    let size = (manifest.snapshot.blocks() * BLOCK_SIZE as u64) >> 20;
    let _state_machine = StateMachine::open(&bench.store, Some(manifest), 2)
        .finish()
        .unwrap();
    println!(
        "loading a snapshot of {size} MiB: {:.1?}, with {behind} entries to replay",
        start.elapsed()
    );
}

impl Bench {
    fn request(&mut self, bank: u64, operations: impl Iterator<Item = Operation>) -> Request {
        self.requests[bank as usize] += 1;
        let id = RequestId {
            caller: match bank {
                0 => Caller::Operator,
                _ => Caller::Bank(BankId(bank as u32)),
            },
            client: ClientId(1),
            number: self.requests[bank as usize],
        };
        Request::new(id, &Vec::from_iter(operations)).unwrap()
    }

    fn commit(&mut self, requests: &[Request]) {
        let [sealing, resolving, applying] = &mut self.times;
        let batch = timed(sealing, || {
            let time = self.head.time + Duration::from_millis(2);
            seal(self.store.ledger(), self.head, View(1), time, requests, &[])
        });
        self.store
            .write(&Vec::from_iter(
                batch.blocks().iter().map(|it| it.block().clone()),
            ))
            .unwrap();
        self.head = batch.head();
        let resolved = timed(resolving, || {
            self.state_machine.reader.resolve(batch).unwrap()
        });
        timed(applying, || {
            self.state_machine.writer.apply(&resolved).unwrap()
        });
        while self.start_maintenance() >= 3 {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Starts every maintenance task that is ready, and returns the backlog.
    fn start_maintenance(&self) -> usize {
        while let Some(mut task) = self.state_machine.maintainer.next_task() {
            let store = self.store.clone();
            let state_machine = self.state_machine.reader.clone();
            let checkpoint = self.checkpoint.clone();
            std::thread::spawn(move || {
                let Some(manifest) = task.work.finish().unwrap() else {
                    return;
                };
                *checkpoint.lock() = Some(manifest);
                for file in store.disk().list().unwrap() {
                    if matches!(file, FileName::Table(name) if !state_machine.needs(name)) {
                        store.disk().remove(file).unwrap();
                    }
                }
            });
        }
        self.state_machine.reader.backlog()
    }

    fn report(&mut self, what: &str, count: u64) {
        for (stage, mut times) in ["seal", "resolve", "apply"]
            .into_iter()
            .zip(std::mem::take(&mut self.times))
        {
            times.sort();
            let each = times.iter().sum::<Duration>().as_nanos() / u128::from(count);
            let [median, p99, worst] =
                [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
            println!(
                "{what}: {stage:7} {each:4} ns each; a batch {median:.1?}, p99 {p99:.1?}, worst {worst:.1?}"
            );
        }
    }

    /// Returns the bytes that the written segments take (log, outcomes and index), and their number
    /// of entries.
    fn bytes_kept(&self) -> (u64, u64) {
        let (segments, runs) = self.state_machine.reader.tables();
        let end = segments.last().map_or(Head::GENESIS, |segment| segment.end);
        let merged = |inner: &&Table| {
            runs.iter().any(|run| {
                run != *inner
                    && run.name.first <= inner.name.first
                    && inner.name.end <= run.name.end
            })
        };
        let tables = segments
            .iter()
            .map(|it| &it.table)
            .chain(runs.iter().filter(|run| !merged(run)));
        (
            (end.blocks + tables.map(|it| it.blocks()).sum::<u64>()) * BLOCK_SIZE as u64,
            end.position.0,
        )
    }
}

fn timed<T>(times: &mut Vec<Duration>, act: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = act();
    times.push(start.elapsed());
    result
}

fn account(id: u64) -> Operation {
    let bank = BankId((id % BANKS + 1) as u32);
    let currency = Currency(*b"GBP");
    Operation::Account(Account {
        id: AccountId(id),
        bank,
        currency,
        overdraft_limit: 1 << 40,
    })
}

struct Traffic {
    rng: Rng,
    accounts: u64,
    /// The ID, debit account and credit account of each bank's open holds.
    holds: Vec<Vec<(TransferId, AccountId, AccountId)>>,
    holds_a_bank: usize,
}

impl Traffic {
    /// Draws one of a bank's transfers. Accounts and holds are drawn uniformly, which is the worst
    /// case for the caches, except that account 1 is the payee of one payment in 500.
    fn next(&mut self, bank: u64) -> Operation {
        let rng = &mut self.rng;
        let debit = rng.u64(1..self.accounts / BANKS) * BANKS + bank - 1;
        let credit = (debit + rng.u64(..self.accounts - 1)) % self.accounts + 1;
        let mut transfer = Transfer {
            id: TransferId(rng.u128(1..)),
            kind: TransferKind::Immediate,
            debit: AccountId(debit),
            credit: AccountId(if rng.u16(..500) == 0 { 1 } else { credit }),
            amount: rng.u64(100..1_000_000),
            linked: false,
            created_at: None,
            named_by_date: false,
            id_checked: false,
            reference: Reference::EMPTY,
        };
        let holds = &mut self.holds[bank as usize];
        if holds.len() > self.holds_a_bank {
            let (hold, debit, credit) = holds.swap_remove(rng.usize(..holds.len()));
            transfer = Transfer {
                kind: TransferKind::Post { hold },
                debit,
                credit,
                amount: 100,
                ..transfer
            };
        } else if self.holds_a_bank > 0 && rng.u8(..4) > 0 {
            transfer.kind = TransferKind::Hold {
                timeout_seconds: 86_400,
            };
            holds.push((transfer.id, transfer.debit, transfer.credit));
        }
        Operation::Transfer(transfer)
    }
}
