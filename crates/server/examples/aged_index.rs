//! Measures an aged ID index by itself, on a real disk: its memory, look-ups, upkeep and loading.
//!
//! `cargo run --release --features aged-window -p mendlog-server --example aged_index -- DIRECTORY random:13e9 MODE`
//!
//! | Mode | The disk has | It measures |
//! |---|---|---|
//! | `shared` | One table for each tier, as an aged replica of `testing/scale/aged.py` does | Look-ups |
//! | `whole` | Every run, at 23 bytes an ID | Loading, look-ups, and replacing an epoch. It checks that each run's keys are found |
//! | `summaries` | Every run's summary and hashes, at 2.5 bytes an ID | Loading, and replacing an epoch |

use std::error::Error;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mendlog_ledger::{Caller, TransferId};
use mendlog_server::FileDisk;
use mendlog_state::index::aged::Window;
use mendlog_state::index::{Directories, Key, Run, look_up, open};
use mendlog_store::{Disk, FileName, Geometry, LedgerId, Store, Table};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LOOK_UPS: u128 = 4_000_000;
const LOADING_THREADS: usize = 16;
/// Every generated segment fills at least this many leaves of pairs.
const SEGMENT_PAIR_LEAVES: u64 = 2800;

/// A disk that counts single reads, and can leave out the runs' leaves of pairs.
struct MeasuredDisk {
    files: FileDisk,
    omits_pairs: bool,
    reads: AtomicU64,
}

impl Disk for MeasuredDisk {
    fn read(&self, file: FileName, first: u64, blocks: usize) -> io::Result<Bytes> {
        self.files.read(file, first, blocks)
    }

    fn prefetch(&self, file: FileName, block: u64) {
        self.files.prefetch(file, block);
    }

    fn read_buffered(&self, file: FileName, block: u64) -> Option<Bytes> {
        self.reads.fetch_add(1, Relaxed);
        self.files.read_buffered(file, block)
    }

    fn write(&self, file: FileName, first: u64, blocks: &[Bytes]) -> io::Result<()> {
        if let FileName::Table(name) = file
            && self.omits_pairs
            && first + blocks.len() as u64 <= u64::from(name.end - name.first) * SEGMENT_PAIR_LEAVES
        {
            return Ok(());
        }
        self.files.write(file, first, blocks)?;
        self.files.flush(file)
    }

    fn flush(&self, _: FileName) -> io::Result<()> {
        Ok(())
    }

    fn remove(&self, file: FileName) -> io::Result<()> {
        self.files.remove(file)
    }

    fn list(&self) -> io::Result<Vec<FileName>> {
        self.files.list()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.files.free_bytes()
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [path, window, mode @ ("shared" | "whole" | "summaries")] =
        Vec::from_iter(arguments.iter().map(String::as_str))[..]
    else {
        return Err("usage: aged_index DIRECTORY random:13e9 shared|whole|summaries".into());
    };
    // mimalloc turns huge pages off, and the server turns them on again.
    rustix::thread::disable_transparent_huge_pages(false)?;
    let window = Window {
        shares_tables: mode == "shared",
        ..window.parse()?
    };
    let disk = Arc::new(MeasuredDisk {
        files: FileDisk::open(Path::new(path))?,
        omits_pairs: mode == "summaries",
        reads: AtomicU64::new(0),
    });
    let new_store = || Store::new(disk.clone(), LedgerId(1), Geometry::STANDARD, 16_384);

    let start = Instant::now();
    let directories = Directories::new(Geometry::STANDARD);
    let mut runs = window.generate(&new_store(), &directories)?;
    let bytes = directories.memory() + runs.iter().map(Run::memory).sum::<usize>();
    println!(
        "{} runs, generated in {:.1?}: {:.2} GB of memory, {:.3} bytes an ID",
        runs.len(),
        start.elapsed(),
        bytes as f64 / 1e9,
        bytes as f64 / window.ids as f64
    );
    let store = new_store();
    if mode == "shared" {
        return measure_look_ups(&store, &disk, &runs);
    }

    drop(directories);
    let tables: Vec<Table> = runs.drain(..).map(|run| run.table()).collect();
    let directories = Directories::new(Geometry::STANDARD);
    runs = load(
        &store,
        &directories,
        &tables,
        window.end(Geometry::STANDARD),
    );
    if mode == "whole" {
        measure_look_ups(&store, &disk, &runs)?;
        for run in runs.iter().filter(|_| !window.are_timely) {
            for (key, position) in window.sample(run, Geometry::STANDARD, 1000) {
                assert_eq!(look_up(&store, &runs, &[key])?, [Some(position)]);
            }
        }
    }
    let add_epoch = window.next_epoch(Geometry::STANDARD, &directories);
    runs.remove(0);
    let start = Instant::now();
    let ids = u128::from(add_epoch());
    println!(
        "replacing an epoch: {} ns an ID",
        start.elapsed().as_nanos() / ids
    );
    Ok(())
}

fn load(store: &Store, directories: &Directories, tables: &[Table], segments: u32) -> Vec<Run> {
    let start = Instant::now();
    let busy = processor_time();
    let parts = Mutex::new(open(store, directories, tables, segments).into_iter());
    let runs = Mutex::new(Vec::new());
    let next_part = || parts.lock().next();
    let work = || {
        while let Some(mut part) = next_part() {
            let opened = part.finish().expect("the disk is sound");
            runs.lock().extend(opened.into_iter().flatten());
        }
    };
    std::thread::scope(|scope| (0..LOADING_THREADS).for_each(|_| drop(scope.spawn(work))));
    println!(
        "loaded in {:.2?}, with {:.1?} of processor time",
        start.elapsed(),
        processor_time() - busy
    );
    runs.into_inner()
}

/// Looks up new IDs on one thread. They are version 7, and later than any in the window.
fn measure_look_ups(
    store: &Store,
    disk: &MeasuredDisk,
    runs: &[Run],
) -> Result<(), Box<dyn Error>> {
    for batch in [8000, 300] {
        let id =
            |nth| TransferId((1_900_000_000_000 + batch as u128) << 80 | 7 << 76 | 2 << 62 | nth);
        let keys =
            Vec::from_iter((0..LOOK_UPS).map(|nth| Key::transfer(Caller::Operator, id(nth))));
        disk.reads.store(0, Relaxed);
        let start = Instant::now();
        let busy = processor_time();
        for keys in keys.chunks(batch) {
            assert!(look_up(store, runs, keys)?.iter().all(Option::is_none));
        }
        println!(
            "batches of {batch}: {} ns an ID, {} of them on the processor; {} reads in a million",
            start.elapsed().as_nanos() / LOOK_UPS,
            (processor_time() - busy).as_nanos() / LOOK_UPS,
            u128::from(disk.reads.load(Relaxed)) * 1_000_000 / LOOK_UPS
        );
    }
    Ok(())
}

fn processor_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}
