//! How gently the calling thread uses the disk.
//!
//! A commit makes four or five trips to the device, one after another, and each waits behind whatever is
//! already there. So background work that has time to spare is cut into small pieces, with rests between.

use std::cell::Cell;
use std::hash::{BuildHasher, RandomState};
use std::thread;
use std::time::{Duration, Instant};

use mendlog_store::BLOCK_SIZE;

/// A piece is what the pace allows in this time, within these bounds.
const BEAT: Duration = Duration::from_micros(700);
const SMALLEST_BLOCKS: usize = 32;
const LARGEST_BLOCKS: usize = 256;
/// For writes that have no pace.
const USUAL_BLOCKS: usize = 64;

thread_local! {
    static BYTES_PER_SECOND: Cell<Option<f64>> = const { Cell::new(None) };
}

/// Does some work, whose reads and writes of volumes go no faster than this.
pub fn at<T>(bytes_per_second: Option<f64>, work: impl FnOnce() -> T) -> T {
    let before = BYTES_PER_SECOND.replace(bytes_per_second);
    let result = work();
    BYTES_PER_SECOND.set(before);
    result
}

/// The most bytes to read at once.
pub fn read_size() -> usize {
    piece().unwrap_or(usize::MAX)
}

/// The most bytes to write at once.
pub fn write_size() -> usize {
    piece().unwrap_or(USUAL_BLOCKS * BLOCK_SIZE)
}

fn piece() -> Option<usize> {
    let blocks = BYTES_PER_SECOND.get()? * BEAT.as_secs_f64() / BLOCK_SIZE as f64;
    Some((blocks as usize).clamp(SMALLEST_BLOCKS, LARGEST_BLOCKS) * BLOCK_SIZE)
}

/// Reads or writes one piece, and rests for what is left of its time.
pub fn step<T>(bytes: usize, piece: impl FnOnce() -> T) -> T {
    let Some(rate) = BYTES_PER_SECOND.get() else { return piece() };
    let began = Instant::now();
    let result = piece();
    // Partly random, since all replicas do the same chores at the same moments, perhaps on one device.
    let share = 0.5 + (RandomState::new().hash_one(bytes) % 100) as f64 / 100.0;
    let time = Duration::try_from_secs_f64(bytes as f64 * share / rate).unwrap_or(BEAT);
    thread::sleep(time.saturating_sub(began.elapsed()));
    result
}
