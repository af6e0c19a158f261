//! Measures the processor time of each stage of the state machine, on an in-memory disk.
//!
//! `cargo run --release -p mendlog-state --example state_machine -- [NAME=VALUE]...`
//!
//! [`Settings`] lists the names. The defaults are a national scheme's mix of two-step payments.
//! Sealing, resolving, applying and the background tasks each have their own threads, as in a replica.
//! The last lines are digests of all answers, the state and the last checkpoint, which no change to speed may alter.
#![expect(
    clippy::disallowed_methods,
    reason = "a benchmark needs a clock and threads"
)]

mod traffic;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{Builder, Scope, sleep};
use std::time::{Duration, Instant};

use mendlog_base::{Head, Level, Timestamp, View};
use mendlog_ledger::{Outcome, Request, Transfer};
use mendlog_state::{
    Handles, MaintenanceTask, Manifest, RequestResult, Resolved, Sealing, StateMachine, seal_with,
};
use mendlog_store::{BLOCK_SIZE, Batch, FileName, Geometry, LedgerId, MemoryDisk, Store};
use parking_lot::Mutex;

use self::traffic::{EXPIRY_DELAY, Settings, Traffic};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How many batches are resolved ahead of applying, as while they are being replicated.
const RESOLVED_AHEAD: usize = 6;
const BACKGROUND_THREADS: usize = 2;

struct Bench {
    store: Store,
    level: Level,
    handles: Handles,
    checkpoint: Mutex<Option<Manifest>>,
    /// Each stage's processor time since the last report.
    times: Mutex<BTreeMap<String, Duration>>,
    answers: Mutex<Answers>,
}

#[derive(Default)]
struct Answers {
    digest: blake3::Hasher,
    accepted: u64,
}

fn main() {
    rustix::thread::disable_transparent_huge_pages(false).ok();
    let settings = Settings::parse(std::env::args().skip(1));
    let store = Store::new(
        Arc::new(MemoryDisk::default()),
        LedgerId(1).founded_at(Level(settings.level)),
        Geometry::default(),
        16_384,
    );
    let bench = Bench {
        handles: StateMachine::open(&store, None, 1).finish().unwrap(),
        store,
        level: Level(settings.level),
        checkpoint: Mutex::default(),
        times: Mutex::default(),
        answers: Mutex::default(),
    };
    let mut traffic = Traffic::new(settings);
    let mut head = Head::GENESIS;
    bench.run("accounts", &mut head, settings.accounts, || {
        (vec![traffic.open_accounts()], Vec::new())
    });
    let warming = settings.transfers / 8 + 3 * settings.hold_entries;
    for (what, count) in [("warming", warming), ("transfers", settings.transfers)] {
        bench.run(what, &mut head, count, || traffic.next_batch());
    }
    if settings.reload {
        bench.reload(head);
    }
    bench.report_digests();
}

impl Bench {
    /// Takes at least `count` entries from `next` through every stage, and prints the stages' times.
    fn run(
        &self,
        what: &str,
        head: &mut Head,
        count: u64,
        mut next: impl FnMut() -> (Vec<Request>, Vec<Transfer>),
    ) {
        let start = head.position;
        let log_start = head.blocks;
        let written = self.store.written_bytes();
        let (sealed, to_resolve) = sync_channel(4);
        let (resolved, to_apply) = sync_channel(4);
        let (tasks, to_run) = sync_channel(64);
        let to_run = Mutex::new(to_run);
        std::thread::scope(|scope| {
            spawn(scope, ("resolve", what), || {
                self.resolve(to_resolve, resolved)
            });
            spawn(scope, ("apply", what), || self.apply(to_apply, tasks));
            for _ in 0..BACKGROUND_THREADS {
                spawn(scope, ("tasks", what), || self.maintain(&to_run));
            }
            while head.position - start < count {
                let (requests, expiries) = next();
                let time = Traffic::time_at(head.position);
                let ledger = self.store.ledger();
                let batch = self.timed("Sealing", || {
                    let sealing = Sealing {
                        level: self.level,
                        key_seed: None,
                    };
                    seal_with(ledger, *head, View(1), time, &requests, &expiries, sealing)
                });
                let blocks = Vec::from_iter(batch.blocks().iter().map(|it| it.block().clone()));
                self.store.write(&blocks).unwrap();
                *head = batch.head();
                sealed.send(batch).unwrap();
            }
            drop(sealed);
        });
        let count = head.position - start;
        let accepted = std::mem::take(&mut self.answers.lock().accepted);
        print!("{what}: {}% accepted; ns each:", accepted * 100 / count);
        for (stage, time) in std::mem::take(&mut *self.times.lock()) {
            print!(" {stage} {}", time.as_nanos() / u128::from(count));
        }
        let log = (head.blocks - log_start) * BLOCK_SIZE as u64;
        let tables = self.store.written_bytes() - written - log;
        let (segments, _) = self.handles.reader.tables();
        let (index, entries) = segments.last().map_or((0, 1), |it| {
            (
                it.table.blocks() * BLOCK_SIZE as u64,
                it.end.position - it.start.position,
            )
        });
        println!(
            "; bytes each: log {:.1}, tables {:.1}, of which the segment index {:.1}",
            log as f64 / count as f64,
            tables as f64 / count as f64,
            index as f64 / entries as f64,
        );
    }

    fn resolve(&self, batches: Receiver<Batch>, resolved: SyncSender<Resolved>) {
        let mut ahead = VecDeque::new();
        for batch in batches {
            let resolve = || self.handles.reader.resolve(batch).unwrap();
            ahead.push_back(self.timed("Resolving", resolve));
            if ahead.len() > RESOLVED_AHEAD {
                resolved.send(ahead.pop_front().unwrap()).unwrap();
            }
        }
        ahead.into_iter().for_each(|it| resolved.send(it).unwrap());
    }

    fn apply(&self, batches: Receiver<Resolved>, tasks: SyncSender<MaintenanceTask>) {
        let reader = &self.handles.reader;
        let mut searched_at = Timestamp(0);
        for batch in batches {
            let time = batch.batch().head().time;
            let results = self.timed("Applying", move || {
                self.handles.writer.apply(&batch).unwrap()
            });
            // As in a primary, a search waits for the expiries of the last one.
            let mut due = Vec::new();
            if time >= searched_at + EXPIRY_DELAY {
                due = self.timed("Expiring", || reader.expiries(time));
                searched_at = time;
            }
            self.answers.lock().add(&results, &due);
            loop {
                while let Some(task) = self.handles.maintainer.next_task() {
                    tasks.send(task).unwrap();
                }
                if reader.backlog() < 3 && !reader.has_tree_backlog(8192) {
                    break;
                }
                sleep(Duration::from_millis(1));
            }
        }
    }

    fn maintain(&self, tasks: &Mutex<Receiver<MaintenanceTask>>) {
        let disk = self.store.disk();
        let next = || tasks.lock().recv().ok();
        while let Some(mut task) = next() {
            let stage = format!("{:?}", task.kind);
            let Some(manifest) = self.timed(&stage, move || task.work.finish().unwrap()) else {
                continue;
            };
            *self.checkpoint.lock() = Some(manifest);
            for file in disk.list().unwrap() {
                if matches!(file, FileName::Table(name) if !self.handles.reader.needs(name)) {
                    disk.remove(file).unwrap();
                }
            }
        }
    }

    fn timed<T>(&self, stage: &str, act: impl FnOnce() -> T) -> T {
        let start = thread_time();
        let result = act();
        let time = thread_time() - start;
        *self.times.lock().entry(stage.to_owned()).or_default() += time;
        result
    }

    fn reload(&self, head: Head) {
        if let Some(manifest) = self.checkpoint.lock().clone() {
            let start = Instant::now();
            let behind = head.position - manifest.checkpoint.head.position;
            let size = (manifest.snapshot.blocks() * BLOCK_SIZE as u64) >> 20;
            let loaded = StateMachine::open(&self.store, Some(manifest), 2).finish();
            let time = start.elapsed();
            println!(
                "loading a snapshot of {size} MiB: {time:.1?}, with {behind} entries to replay"
            );
            loaded.unwrap();
        }
    }

    fn report_digests(&self) {
        let answers = self.answers.lock().digest.finalize();
        let (_, state) = self.handles.reader.state_hash().finish().unwrap();
        print!("answers {:.16}, state {state:?}", answers.to_hex());
        if let Some(Manifest { checkpoint, .. }) = &*self.checkpoint.lock() {
            let digest = blake3::hash(&borsh::to_vec(checkpoint).unwrap()).to_hex();
            print!(", checkpoint at {}: {digest:.16}", checkpoint.head.position);
        }
        println!();
    }
}

impl Answers {
    fn add(&mut self, results: &[RequestResult], due: &[Transfer]) {
        let mut bytes = Vec::new();
        for result in results {
            if let Some(receipt) = &result.answer {
                bytes.extend(receipt.outcomes.iter().map(|&it| it as u8));
            }
        }
        let accepted = bytes.iter().filter(|&&it| it == Outcome::Accepted as u8);
        self.accepted += accepted.count() as u64;
        let holds = due.iter().filter_map(|it| it.kind.closes());
        bytes.extend(holds.flat_map(|it| it.0.to_le_bytes()));
        self.digest.update(&bytes);
    }
}

/// The processor time that this thread has used. Valgrind cannot run rustix's way of reading it.
fn thread_time() -> Duration {
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: The call writes only to `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Starts a thread that a profile names by its job and the phase.
fn spawn<'a>(scope: &'a Scope<'a, '_>, (job, what): (&str, &str), run: impl FnOnce() + Send + 'a) {
    let builder = Builder::new().name(format!("{job}-{what:.5}"));
    builder.spawn_scoped(scope, run).unwrap();
}
