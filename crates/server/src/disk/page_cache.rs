//! Reads single blocks through the kernel's page cache, for queries and for the transfer ID index.
//!
//! An account statement needs two scattered blocks per line, and a duplicate transfer ID needs one
//! block on every replica. Most of these blocks were written in the last few minutes. A few minutes
//! of blocks are too much for the replica's own cache, but fit in the machine's spare memory, which
//! the page cache uses and releases on demand.
//!
//! Snapshots and short runs are also written through the cache, so that their merges read nothing from
//! the device. While look-ups are frequent, so are the other runs and the segment indexes. Otherwise
//! nearly every block of those would be read back, one request at a time.
//!
//! The cache is not trusted. The store checks each block against its expected hash, and reads the
//! device on any mismatch or error. Scrubs never use the cache.

use std::fs::File;
use std::io::IoSliceMut;
use std::num::NonZero;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mendlog_base::{Rate, TokenBucket};
use mendlog_store::{BLOCK_SIZE, FileName};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use rustix::io::{ReadWriteFlags, preadv2};

use super::usage::Data;

/// When a scan's block of a frequently read file misses the page cache, this many neighboring blocks are
/// read together. That is one request in place of many, but may be bandwidth that the log needs.
const CLUSTER_BLOCKS: u64 = 16;
/// A file is *busy* if it is read so often that it is worth also reading the blocks around each
/// requested block. That is the case if, in each [`BUSY_PERIOD`], it gets at least one read for
/// every this many of its blocks. At that rate most of the extra blocks are wanted within a minute.
const BLOCKS_PER_READ: u64 = 4;
/// The period over which a file's rate of reads is measured.
const BUSY_PERIOD: Duration = Duration::from_secs(10);
/// The fewest reads after which a file counts as frequently read. Without this minimum, one short
/// statement would be enough for a small file.
const MIN_BUSY_READS: u64 = 16;
/// How many clusters the whole process may read, besides those that files have earned. That is 64 MiB
/// a second, which keeps up with the newest history. A storm of cold reads makes every file busy, and
/// would otherwise fill the device with neighbors that nobody wants.
const CLUSTER_RATE: Rate = Rate::per_second(1024, 128);
/// A busy file earns a cluster for each read that the page cache has served. That saved the device about
/// as much work as a cluster adds, so clusters go on only while they pay. A file can save up this many.
const MAX_SAVED_HITS: u32 = 256;

/// Each block that is read lets this many be written through the cache. A read from the device takes
/// about as much time as that does.
const CACHED_BLOCKS_PER_READ: u32 = 8;
/// The most blocks that can be saved up, which is a few segments' worth.
const MAX_SAVED_BLOCKS: u32 = 16_384;

static CLUSTER_BUDGET: LazyLock<Mutex<TokenBucket<Instant>>> = LazyLock::new(Mutex::default);

/// A read-only descriptor of one file, without `O_DIRECT`.
pub struct BufferedFile {
    file: File,
    demand: Mutex<Demand>,
    earnings: Earnings,
}

impl BufferedFile {
    /// Wraps a descriptor that was opened without `O_DIRECT`.
    pub fn new(file: File) -> Self {
        // Turn off the kernel's read-ahead, which could reach the part of the log that is being
        // written.
        fadvise(&file, 0, None, Advice::Random).ok();
        let demand = Mutex::new(Demand::new(Instant::now(), blocks_in(&file), false));
        Self {
            file,
            demand,
            earnings: Earnings::default(),
        }
    }

    /// Starts reading a block into the page cache. Does not wait for the read.
    pub fn prefetch(&self, block: u64) {
        self.start_reading(block, 1);
    }

    /// Like [`Self::prefetch`], but also reads the block's neighbors if the file is busy.
    pub fn prefetch_with_neighbors(&self, block: u64) {
        let is_busy = self
            .demand
            .lock()
            .count_read(Instant::now(), || blocks_in(&self.file));
        if is_busy && self.is_cached(block) {
            return self.earnings.count_hit();
        }
        let is_cluster = is_busy
            && (self.earnings.take_cluster()
                || CLUSTER_BUDGET.lock().try_take(Instant::now(), CLUSTER_RATE));
        self.start_reading(block, if is_cluster { CLUSTER_BLOCKS } else { 1 });
    }

    /// Starts reading the aligned group of `blocks` that holds `block`.
    fn start_reading(&self, block: u64, blocks: u64) {
        if let Some(start) = offset(block - block % blocks) {
            fadvise(
                &self.file,
                start,
                NonZero::new(blocks * BLOCK_SIZE as u64),
                Advice::WillNeed,
            )
            .ok();
        }
    }

    /// Whether the page cache has a block. It is false if the file system cannot tell.
    fn is_cached(&self, block: u64) -> bool {
        let mut byte = [0];
        let mut buffers = [IoSliceMut::new(&mut byte)];
        offset(block)
            .is_some_and(|at| preadv2(&self.file, &mut buffers, at, ReadWriteFlags::NOWAIT).is_ok())
    }

    /// Reads consecutive blocks. `None` on an error or a short read.
    pub fn read(&self, first_block: u64, blocks: usize) -> Option<Bytes> {
        let mut bytes = vec![0; blocks * BLOCK_SIZE];
        self.file
            .read_exact_at(&mut bytes, offset(first_block)?)
            .ok()?;
        Some(bytes.into())
    }
}

fn offset(block: u64) -> Option<u64> {
    block.checked_mul(BLOCK_SIZE as u64)
}

fn blocks_in(file: &File) -> u64 {
    file.metadata()
        .map_or(0, |metadata| metadata.len() / BLOCK_SIZE as u64)
}

/// Decides which tables go through the page cache for the sake of look-ups. Repairs and the log never do:
/// the kernel may write back more than the blocks that changed, and a power cut could then destroy those.
#[derive(Default)]
pub struct WriteThrough {
    saved_blocks: AtomicU32,
}

impl WriteThrough {
    /// Counts a block that a look-up has read. Any file's count, since the newest runs are read from
    /// the replica's own memory at first, and a table that has been written is too late to cache.
    pub fn count_read(&self) {
        let add = |saved| (saved < MAX_SAVED_BLOCKS).then_some(saved + CACHED_BLOCKS_PER_READ);
        self.saved_blocks.fetch_update(Relaxed, Relaxed, add).ok();
    }

    /// Whether a write of `blocks` blocks should go through the cache. If so, they are charged for.
    pub fn take(&self, file: FileName, blocks: usize) -> bool {
        let spend = |saved: u32| saved.checked_sub(blocks.try_into().ok()?);
        matches!(Data::from(file), Data::Runs | Data::SegmentIndexes)
            && (self.saved_blocks.fetch_update(Relaxed, Relaxed, spend)).is_ok()
    }
}

/// A file's hits in the page cache that have not been spent on clusters.
#[derive(Default)]
struct Earnings(AtomicU32);

impl Earnings {
    fn count_hit(&self) {
        let add = |hits| (hits < MAX_SAVED_HITS).then_some(hits + 1);
        self.0.fetch_update(Relaxed, Relaxed, add).ok();
    }

    fn take_cluster(&self) -> bool {
        let spend = |hits: u32| hits.checked_sub(1);
        self.0.fetch_update(Relaxed, Relaxed, spend).is_ok()
    }
}

/// Measures how often a file is read, by timing a fixed number of reads.
struct Demand {
    since: Instant,
    reads_left: u64,
    /// Whether the previous group of reads, which ended at `since`, took less than `BUSY_PERIOD`.
    was_busy: bool,
}

impl Demand {
    fn new(now: Instant, file_blocks: u64, was_busy: bool) -> Self {
        Self {
            since: now,
            reads_left: (file_blocks / BLOCKS_PER_READ).max(MIN_BUSY_READS),
            was_busy,
        }
    }

    /// Counts one read, and returns whether the file is busy.
    fn count_read(&mut self, now: Instant, file_blocks: impl FnOnce() -> u64) -> bool {
        let is_overdue = now.saturating_duration_since(self.since) >= BUSY_PERIOD;
        self.reads_left -= 1;
        if is_overdue || self.reads_left == 0 {
            *self = Self::new(now, file_blocks(), !is_overdue);
        }
        self.was_busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes 1,000 evenly spaced reads, and returns whether the file counted as busy after each
    /// one.
    fn busy_after_reads(file_blocks: u64, gap: Duration) -> Vec<bool> {
        let start = Instant::now();
        let mut demand = Demand::new(start, file_blocks, false);
        (1..=1000)
            .map(|nth| demand.count_read(start + gap * nth, || file_blocks))
            .collect()
    }

    #[test]
    fn a_file_is_busy_only_if_it_is_read_often_for_its_size() {
        let log_file = busy_after_reads(512, Duration::from_millis(10));
        assert!(!log_file[..127].contains(&true) && !log_file[127..].contains(&false));
        assert!(!busy_after_reads(512, Duration::from_millis(100)).contains(&true));
        assert!(!busy_after_reads(16_384, Duration::from_millis(10)).contains(&true));
    }

    /// The device's work for each random read of a file, where a lone block costs 1. The page cache
    /// forgets the file after every 1,000 reads, and the shared budget pays for one cluster in 50 reads.
    fn cost_of_a_read(file_clusters: u64) -> f64 {
        let earnings = Earnings::default();
        let mut cached = std::collections::BTreeSet::new();
        let mut cost = 0.0;
        for nth in 0..100_000_u64 {
            if nth % 1000 == 0 {
                cached.clear();
            }
            let cluster = mendlog_base::Hash::of(&nth.to_le_bytes()).short() % file_clusters;
            if cached.contains(&cluster) {
                earnings.count_hit();
            } else if earnings.take_cluster() || nth % 50 == 0 {
                cached.insert(cluster);
                cost += 2.4;
            } else {
                cost += 1.0;
            }
        }
        cost / 100_000.0
    }

    #[test]
    fn clusters_go_on_only_while_they_save_the_device_work() {
        assert!(cost_of_a_read(200) < 0.55);
        for file_clusters in [500, 1000, 2000, 10_000, 1_000_000] {
            assert!(cost_of_a_read(file_clusters) < 1.05, "{file_clusters}");
        }
    }

    #[test]
    fn a_file_that_was_busy_long_ago_is_not_now() {
        let start = Instant::now();
        assert!(!Demand::new(start, 100, true).count_read(start + BUSY_PERIOD, || 100));
    }
}
