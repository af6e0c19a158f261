//! Measures the replica's use of its disk, for the metrics: the bytes that it moves for each kind of
//! data, and for how long it has had any request outstanding.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use mendlog_store::{FileName, TableKind};
use parking_lot::Mutex;

/// What some bytes on the disk are for.
#[derive(Clone, Copy)]
pub enum Data {
    Log,
    /// The zeros that are written ahead of the log.
    Zeros,
    /// Superblocks and side records.
    Superblocks,
    SegmentIndexes,
    /// The runs of the ID index.
    Runs,
    Checkpoints,
    Other,
}

/// The label of each kind of [`Data`], in order.
const LABELS: [&str; Data::Other as usize + 1] = [
    "log",
    "zeros",
    "superblocks",
    "segment_indexes",
    "runs",
    "checkpoints",
    "other",
];

impl From<FileName> for Data {
    fn from(file: FileName) -> Self {
        match file {
            FileName::LogFile(_) => Self::Log,
            FileName::Superblock | FileName::SpareSuperblock | FileName::SideRecords => {
                Self::Superblocks
            }
            FileName::Table(table) => match table.kind {
                TableKind::SegmentIndex | TableKind::Epoch => Self::SegmentIndexes,
                TableKind::Run | TableKind::Keys | TableKind::KeptIds => Self::Runs,
                _ => Self::Checkpoints,
            },
            _ => Self::Other,
        }
    }
}

/// A count of bytes for each kind of data.
#[derive(Default)]
pub struct ByteCounts([AtomicU64; LABELS.len()]);

impl ByteCounts {
    /// Counts `bytes` more.
    pub fn add(&self, data: impl Into<Data>, bytes: usize) {
        self.0[data.into() as usize].fetch_add(bytes as u64, Relaxed);
    }

    /// Each kind's label and count.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let counts = self.0.iter().map(|it| it.load(Relaxed));
        LABELS.into_iter().zip(counts)
    }
}

/// One disk's totals.
#[derive(Default)]
pub struct DiskUsage {
    /// The bytes read directly. Only the kernel knows which reads of the page cache reach the device.
    pub read: ByteCounts,
    /// The bytes written.
    pub written: ByteCounts,
    busy: Mutex<Busy>,
}

#[derive(Default)]
struct Busy {
    requests: usize,
    /// When `requests` last rose from zero.
    since: Option<Instant>,
    /// The time before that.
    earlier: Duration,
}

impl DiskUsage {
    /// Runs `request`, and counts the disk as busy meanwhile.
    pub fn while_busy<T>(&self, request: impl FnOnce() -> T) -> T {
        let mut busy = self.busy.lock();
        busy.requests += 1;
        busy.since.get_or_insert_with(Instant::now);
        drop(busy);

        let result = request();

        let busy = &mut *self.busy.lock();
        busy.requests -= 1;
        if let Some(since) = busy.since.take_if(|_| busy.requests == 0) {
            busy.earlier += since.elapsed();
        }
        result
    }

    /// For how long some direct read, write or flush has been under way.
    pub fn busy_time(&self) -> Duration {
        let busy = self.busy.lock();
        busy.earlier + busy.since.map_or(Duration::ZERO, |it| it.elapsed())
    }
}

/// The bytes that the kernel has read from devices for this process, and written to them. Unlike a
/// [`DiskUsage`], they include misses of the page cache and the file system's own blocks.
pub fn device_bytes() -> Option<[(&'static str, u64); 2]> {
    let text = std::fs::read_to_string("/proc/self/io").ok()?;
    let value = |key| {
        text.lines()
            .find_map(|it| it.strip_prefix(key)?.parse().ok())
    };
    Some([
        ("read", value("read_bytes: ")?),
        ("write", value("write_bytes: ")?),
    ])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_requests_count_once_and_idle_time_not_at_all() {
        let usage = DiskUsage::default();
        let pause = Duration::from_millis(5);
        let began = Instant::now();
        usage.while_busy(|| usage.while_busy(|| std::thread::sleep(pause)));
        let busy = usage.busy_time();
        assert!((pause..=began.elapsed()).contains(&busy));
        std::thread::sleep(pause);
        assert_eq!(usage.busy_time(), busy);
    }
}
