//! Benchmarks the ID index by itself, on one thread, with many random IDs. It prints the cost of
//! each tenth of them.
//!
//! `cargo run --release -p mendlog-state --example id_index -- [MILLIONS [KEYS_IN_A_SEGMENT [LEVEL]]]`
//!
//! The disk is in memory, so allow 30 bytes for each ID; reads are counted instead of timed.
//! Compactions are done only when they fall due, which leaves the most runs to search.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{Caller, TransferId};
use mendlog_state::BoxedWork;
use mendlog_state::index::{Directories, Flush, Key, Memtable, Run, look_up, open, schedule};
use mendlog_store::{
    BLOCK_SIZE, Disk, Fault, FileName, Geometry, LedgerId, MemoryDisk, Store, Table, TableKind,
};

const BATCH: u64 = 8000;

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |nth, default| {
        std::env::args()
            .nth(nth)
            .map_or(Ok(default), |text| text.parse::<u64>())
    };
    let total = argument(1, 40)? * 1_000_000;
    let segment_keys = argument(2, 800_000)?;
    let mut index = Index::new(Level(argument(3, Level::NEWEST.0.into())? as u8));

    println!(
        "                 ns a key                    slowest (us)     a million  bytes a key"
    );
    println!(
        "   keys runs  search  claim  write  merge   batch     step      reads  written merged   disk memory"
    );
    for tenth in 1..=10 {
        let start = index.keys;
        while index.keys < total * tenth / 10 {
            index.add_batch()?;
            if index.memtable.len() as u64 >= segment_keys {
                index.end_segment()?;
            }
        }
        index.report(index.keys - start);
    }

    let oldest = look_up(&index.store, &index.runs, &[key(0)])?;
    let mut opening = Cost::default();
    let tables: Vec<_> = index.runs.iter().map(Run::table).collect();
    let directories = Directories::new(index.store.geometry());
    for part in open(&index.store, &directories, &tables, index.segments) {
        opening.finish(part)?;
    }
    println!(
        "The oldest ID is at {:?}. Opening every run takes {:.2?}.",
        oldest[0], opening.total
    );
    Ok(())
}

/// Returns the key of a distinct ID. The index scrambles every ID, so these behave like random
/// ones.
fn key(nth: u64) -> Key {
    Key::transfer(
        Caller::Operator,
        TransferId(u128::from(nth).wrapping_mul(0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645)),
    )
}

#[derive(Default)]
struct Cost {
    total: Duration,
    slowest: Duration,
}

impl Cost {
    #[allow(clippy::disallowed_methods, reason = "a benchmark needs a clock")]
    fn time<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = work();
        let taken = start.elapsed();
        self.total += taken;
        self.slowest = self.slowest.max(taken);
        result
    }

    fn finish<T>(&mut self, mut work: BoxedWork<T>) -> Result<T, Fault> {
        loop {
            if let Some(run) = self.time(|| work.step())? {
                return Ok(run);
            }
        }
    }
}

#[derive(Default)]
struct Costs {
    search: Cost,
    claim: Cost,
    write: Cost,
    merge: Cost,
    blocks_read: usize,
    blocks_written: u64,
    blocks_merged: usize,
}

struct Index {
    level: Level,
    disk: Arc<MemoryDisk>,
    store: Store,
    memtable: Memtable,
    directories: Directories,
    runs: Vec<Run>,
    key_tables: Vec<Table>,
    segments: u32,
    keys: u64,
    costs: Costs,
}

impl Index {
    fn new(level: Level) -> Self {
        let disk = Arc::new(MemoryDisk::default());
        let store = Store::new(disk.clone(), LedgerId(0), Geometry::default(), 16_384);
        let memtable = Memtable::new(0);
        let costs = Costs::default();
        Self {
            level,
            disk,
            store,
            memtable,
            directories: Directories::new(Geometry::default()),
            runs: Vec::new(),
            key_tables: Vec::new(),
            segments: 0,
            keys: 0,
            costs,
        }
    }

    fn add_batch(&mut self) -> Result<(), Fault> {
        let keys: Vec<Key> = (self.keys..self.keys + BATCH).map(key).collect();
        let before = self.disk.blocks_read();
        let found = self
            .costs
            .search
            .time(|| look_up(&self.store, &self.runs, &keys))?;
        assert!(found.iter().all(Option::is_none));
        self.costs.blocks_read += self.disk.blocks_read() - before;

        let positions = (self.keys + 1..).map(Position);
        let claims = Vec::from_iter(keys.into_iter().zip(positions));
        let lost = self.costs.claim.time(|| self.memtable.claim_all(&claims));
        assert!(lost.is_empty());
        self.keys += BATCH;
        Ok(())
    }

    fn end_segment(&mut self) -> Result<(), Fault> {
        let full = Arc::new(std::mem::replace(
            &mut self.memtable,
            Memtable::new(self.keys),
        ));
        let flush = Flush {
            segment: self.segments,
            level: self.level,
            times: Timestamp(0)..=Timestamp(0),
            memtable: full,
        };
        let run = self
            .costs
            .write
            .finish(Run::write(&self.store, &self.directories, flush))?;
        self.costs.blocks_written += run.table().blocks();
        self.key_tables
            .extend(Some(run.table()).filter(|it| it.name.kind == TableKind::Keys));
        self.runs.push(run);
        self.segments += 1;

        let due = schedule::runs(self.segments, self.store.geometry());
        for (nth, span) in due.into_iter().enumerate() {
            let parts = self.runs[nth..]
                .iter()
                .take_while(|run| run.segments().end <= span.end)
                .count();
            if parts > 1 {
                let inputs: Vec<Run> = self.runs.drain(nth..nth + parts).collect();
                let before = self.disk.blocks_read();
                let run = self.costs.merge.finish(Run::compact(
                    &self.store,
                    &self.directories,
                    inputs.clone(),
                ))?;
                self.costs.blocks_written += run.table().blocks();
                self.costs.blocks_merged += self.disk.blocks_read() - before;
                self.runs.insert(nth, run);
                inputs
                    .iter()
                    .filter(|run| run.table().name.kind != TableKind::Keys)
                    .try_for_each(|run| self.disk.remove(FileName::Table(run.table().name)))?;
            }
        }
        Ok(())
    }

    fn report(&mut self, keys: u64) {
        let Costs {
            search,
            claim,
            write,
            merge,
            blocks_read,
            blocks_written,
            blocks_merged,
        } = std::mem::take(&mut self.costs);
        let each = |cost: &Cost| cost.total.as_nanos() as f64 / keys as f64;
        let runs = self.runs.iter().map(Run::table);
        let merged = runs.filter(|it| it.name.kind != TableKind::Keys);
        let tables = merged.chain(self.key_tables.iter().copied());
        let stored: u64 = tables.map(|it| it.blocks()).sum();
        let memory: usize = self.runs.iter().map(Run::memory).sum();
        println!(
            "{:6}M {:4} {:7.0} {:6.0} {:6.0} {:6.0} {:7} {:8} {:10.0} {:8.1} {:6.1} {:6.1} {:6.2}",
            self.keys / 1_000_000,
            self.runs.len(),
            each(&search),
            each(&claim),
            each(&write),
            each(&merge),
            claim.slowest.as_micros(),
            write.slowest.max(merge.slowest).as_micros(),
            blocks_read as f64 * 1e6 / keys as f64,
            (blocks_written as usize * BLOCK_SIZE) as f64 / keys as f64,
            (blocks_merged * BLOCK_SIZE) as f64 / keys as f64,
            (stored as usize * BLOCK_SIZE) as f64 / self.keys as f64,
            (memory + self.directories.memory()) as f64 / self.keys as f64,
        );
    }
}
