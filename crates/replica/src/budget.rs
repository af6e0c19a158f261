//! The budget for background I/O: how much of the disk may be used by anything but commits and
//! point reads.
//!
//! An [`Aimd`] controller watches the latency of commits, and sets a *share* between 0 and 1. The
//! share scales the speed of state transfer and scrubbing, and the number of scans that run at
//! once. None of them is ever stopped altogether.
//!
//! Flushes, compactions and checkpoints cannot be postponed, but gain nothing by finishing early.
//! They are paced by the growth of the log, slightly faster than is needed to keep up.

use std::time::Duration;

use mendlog_base::{Instant, Position};

use crate::aimd::{Aimd, AimdConfig};
use crate::context::Context;

const MB: f64 = 1e6;
/// The controller's settings. Commits may become a few milliseconds slower, since a replica that is
/// slow to catch up is a risk too.
const SHARE: AimdConfig = AimdConfig {
    floor: 0.05,
    ceiling: 1.0,
    step: 0.05,
    headroom: Duration::from_millis(3),
};
/// The speeds of state transfer and scrubbing at the lowest and highest share, in bytes a second.
/// The lowest still outruns the log at usual loads, and the highest rebuilds 2 TB in under two
/// hours.
const SLOWEST_SWEEP: f64 = 64.0 * MB;
const FASTEST_SWEEP: f64 = 320.0 * MB;
/// How many scan jobs may run at once at the highest share.
const MOST_SCAN_JOBS: usize = 8;

/// The bytes of I/O allowed for segment indexes, for each entry applied. It is one and a half times
/// what they need.
const SEGMENT_BYTES: f64 = 90.0;
/// The lowest rate for those and for compactions, in bytes a second.
const MIN_MAINTENANCE_RATE: f64 = 8.0 * MB;
/// The bytes allowed for each compaction, for each entry applied. A compaction then ends after two
/// thirds of the time available.
const MERGE_BYTES: f64 = 60.0;
/// At this many entries a second, those two allowances are doubled. Latency matters less under such
/// a load, and a backlog would use scarce memory.
const FLAT_OUT: f64 = 1e6;
/// The bytes allowed for a snapshot, for each entry committed. A step is charged 26 bytes for each
/// account that it visits. At this pace, 6 million entries arrive during a snapshot of 40 million
/// accounts, and must be replayed after a crash.
const SNAPSHOT_BYTES: f64 = 180.0;
/// The lowest rate for a snapshot, in bytes a second.
const SNAPSHOT_FLOOR: f64 = 24.0 * MB;

/// The bytes that archiving may move to or from each bucket, for each entry applied. An entry's log
/// and tables come to about 100 bytes, and a replica may have to both upload them and read them
/// back.
const ARCHIVE_BYTES: f64 = 400.0;
const ARCHIVE_FLOOR: f64 = 48.0 * MB;

/// Paces work to a rate in bytes a second. The default has no limit.
#[derive(Clone, Copy, Default)]
pub(crate) struct TokenBudget {
    bytes_per_second: Option<f64>,
    /// When the next step may start.
    next: Instant,
    /// The bytes spent in the current gossip period.
    spent: u64,
}

impl TokenBudget {
    /// A limit of this rate.
    pub fn of(bytes_per_second: f64) -> Self {
        Self {
            bytes_per_second: Some(bytes_per_second),
            ..Self::default()
        }
    }

    /// Whether it has a limit at all.
    pub fn is_limited(&self) -> bool {
        self.bytes_per_second.is_some()
    }

    /// Returns whether a step of this size may start now, and if so charges it. Otherwise it asks
    /// for a poll when one may.
    pub fn spend(&mut self, cx: &mut Context, bytes: u64) -> bool {
        let Some(rate) = self.bytes_per_second else {
            return true;
        };
        let allowed = cx.due(self.next);
        if allowed {
            let cost = Duration::try_from_secs_f64(bytes as f64 / rate).unwrap_or(Duration::MAX);
            // The next step is timed from when this one was due, so that a slightly late poll does
            // not lower the rate.
            self.next = (self.next + cost).max(cx.now + cost / 2);
            self.spent += bytes;
        }
        allowed
    }
}

/// The rate limits for all background work.
pub(crate) struct Budget {
    /// For state transfer and scrubbing.
    pub sweeps: TokenBudget,
    /// For writing segment indexes and account tables.
    pub segments: TokenBudget,
    /// The rate for one compaction. Each of several that run at once gets this much.
    pub merges: TokenBudget,
    /// For writing checkpoints.
    pub snapshots: TokenBudget,
    /// Bytes a second for each of the archive's buckets. `None` for no limit.
    pub archive_rate: Option<f64>,
    aimd: Aimd,
    /// The controller's output, or `None` while there is no client traffic to protect.
    share: Option<f64>,
    /// The most scan jobs that have run at once in the current gossip period.
    scans_used: usize,
    applied: Speed,
    committed: Speed,
}

/// A moving average of how fast a log position advances.
#[derive(Default)]
struct Speed {
    smoothed: f64,
    last: Option<(Instant, Position)>,
}

impl Speed {
    /// Takes a sample, and returns the average in entries a second.
    fn observe(&mut self, cx: &Context, position: Position) -> f64 {
        // Position 0 is not kept as a sample. A state machine jumps from there to its checkpoint
        // when it opens, which is not traffic.
        let last = std::mem::replace(
            &mut self.last,
            (position.0 > 0).then_some((cx.now, position)),
        );
        if let Some((then, before)) = last {
            let sample = (position - before) as f64
                / (cx.now - then).max(cx.tuning.gossip_period()).as_secs_f64();
            self.smoothed += (sample - self.smoothed) / 4.0;
        }
        self.smoothed
    }
}

impl Budget {
    /// A budget with no limits, until traffic is observed.
    pub fn new() -> Self {
        Self {
            sweeps: TokenBudget::default(),
            segments: TokenBudget::default(),
            merges: TokenBudget::default(),
            snapshots: TokenBudget::default(),
            archive_rate: None,
            aimd: Aimd::new(SHARE),
            share: None,
            scans_used: 0,
            applied: Speed::default(),
            committed: Speed::default(),
        }
    }

    /// The fraction of their full speed that state transfer, scrubbing and scans are allowed.
    pub fn share(&self) -> f64 {
        self.share.unwrap_or(SHARE.ceiling)
    }

    /// How many scan jobs may run at once. It is at least one.
    pub fn scan_jobs(&self) -> usize {
        (self.share() * MOST_SCAN_JOBS as f64).ceil() as usize
    }

    /// Records how many scan jobs are running.
    pub fn observe_scans(&mut self, jobs: usize) {
        self.scans_used = self.scans_used.max(jobs);
    }

    /// Sets the rates for the next gossip period. `latency` is that of the slowest commit in the
    /// last one, or zero if there was none.
    pub fn observe(
        &mut self,
        cx: &Context,
        latency: Duration,
        applied: Position,
        commit: Position,
    ) {
        let entries = self.applied.observe(cx, applied);
        let maintenance =
            |bytes: f64| MIN_MAINTENANCE_RATE.max(bytes * entries * (1.0 + entries / FLAT_OUT));
        // Snapshots are paced by commits and not by what is applied. A snapshot takes turns with
        // applying, so it would otherwise slow a replay down.
        let snapshots = self.committed.observe(cx, commit) * SNAPSHOT_BYTES;
        let used = self.take_used_share(cx);
        let limited = cx.tuning.budget && !latency.is_zero();
        self.share = limited.then(|| self.aimd.adjust(latency, used));
        self.sweeps.bytes_per_second = self
            .share
            .map(|share| SLOWEST_SWEEP.max(share * FASTEST_SWEEP));
        self.segments.bytes_per_second = limited.then_some(maintenance(SEGMENT_BYTES));
        self.merges.bytes_per_second = limited.then_some(maintenance(MERGE_BYTES));
        self.snapshots.bytes_per_second = limited.then_some(SNAPSHOT_FLOOR.max(snapshots));
        self.archive_rate = limited.then_some(ARCHIVE_FLOOR.max(ARCHIVE_BYTES * entries));
    }

    /// The share that the background work of the last gossip period actually needed, or zero if the
    /// lowest would have done.
    fn take_used_share(&mut self, cx: &Context) -> f64 {
        let swept =
            std::mem::take(&mut self.sweeps.spent) as f64 / cx.tuning.gossip_period().as_secs_f64();
        let sweeps = if swept > SLOWEST_SWEEP {
            swept / FASTEST_SWEEP
        } else {
            0.0
        };
        let scans =
            std::mem::take(&mut self.scans_used).saturating_sub(1) as f64 / MOST_SCAN_JOBS as f64;
        sweeps.max(scans)
    }
}
