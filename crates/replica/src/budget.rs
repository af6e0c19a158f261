//! The budget for background I/O: how much of the disk everything but commits and point reads may
//! use.
//!
//! One controller, a [`Aimd`], follows the latency of commits and sets a *share* between 0 and 1.
//! That share scales the speed of catch-up and scrubbing, and the number of scans that run at once.
//! None of them is ever stopped altogether.
//!
//! Flushing, compacting and checkpointing cannot be put off, and gain nothing by hurrying. They are
//! paced by the growth of the log, at a little more than it takes to keep up.

use std::time::Duration;

use mendlog_base::{Instant, Position};

use crate::aimd::{Aimd, AimdConfig};
use crate::context::Context;

const MB: f64 = 1e6;
/// The controller's bounds. A missing replica is a danger too, so commits may become a little
/// slower.
const SHARE: AimdConfig = AimdConfig {
    floor: 0.05,
    ceiling: 1.0,
    step: 0.05,
    headroom: Duration::from_millis(3),
};
/// The speeds of catch-up and scrubbing at the lowest and highest share, in bytes a second. The
/// first keeps well ahead of the log at the usual rates, and the second rebuilds 2 TB in under two
/// hours.
const SLOWEST_SWEEP: f64 = 64.0 * MB;
const FASTEST_SWEEP: f64 = 320.0 * MB;
/// How many jobs of scans may run at once at the highest share.
const MOST_SCAN_JOBS: usize = 8;

/// What is spent on segments for each entry, with half as much again to spare, and the least that a
/// maintenance task is given.
const SEGMENT_BYTES: f64 = 90.0;
const MIN_MAINTENANCE_RATE: f64 = 8.0 * MB;
/// Likewise on each merge, which then ends after two thirds of the time that it has.
const MERGE_BYTES: f64 = 60.0;
/// At so many entries a second both are doubled. Nobody then counts milliseconds, and memory is
/// scarcer.
const FLAT_OUT: f64 = 1e6;
/// Likewise for a snapshot, whose steps are charged for the accounts that they walk as if each were
/// 26 bytes. Entries that arrive meanwhile must be replayed after a crash: at this pace, 6 million
/// of them for 40 million accounts.
const SNAPSHOT_BYTES: f64 = 180.0;
const SNAPSHOT_FLOOR: f64 = 24.0 * MB;

/// What each bucket's passes and catching up may move for each entry, and the least. An entry's log
/// and tables come to about 100 bytes, and a replica may have to both upload them and read them
/// back.
const ARCHIVE_BYTES: f64 = 400.0;
const ARCHIVE_FLOOR: f64 = 48.0 * MB;

/// A rate, spent in lumps. The default is no limit.
#[derive(Clone, Copy, Default)]
pub(crate) struct TokenBudget {
    bytes_per_second: Option<f64>,
    next: Instant,
    /// Since the budget last looked.
    spent: u64,
}

impl TokenBudget {
    pub fn of(bytes_per_second: f64) -> Self {
        Self {
            bytes_per_second: Some(bytes_per_second),
            ..Self::default()
        }
    }

    pub fn is_limited(&self) -> bool {
        self.bytes_per_second.is_some()
    }

    pub fn spend(&mut self, cx: &mut Context, bytes: u64) -> bool {
        let Some(rate) = self.bytes_per_second else {
            return true;
        };
        let allowed = cx.due(self.next);
        if allowed {
            let cost = Duration::try_from_secs_f64(bytes as f64 / rate).unwrap_or(Duration::MAX);
            // Being polled a little late does not lower the rate.
            self.next = (self.next + cost).max(cx.now + cost / 2);
            self.spent += bytes;
        }
        allowed
    }
}

pub(crate) struct Budget {
    /// For catch-up and scrubbing.
    pub sweeps: TokenBudget,
    /// For segments and account tables.
    pub segments: TokenBudget,
    /// As much as one merge needs.
    pub merges: TokenBudget,
    pub snapshots: TokenBudget,
    /// Bytes a second for each of the archive's buckets. `None` for no limit.
    pub archive_rate: Option<f64>,
    aimd: Aimd,
    /// `None` while there is no live traffic to give way to.
    share: Option<f64>,
    /// The most jobs of scans that have run at once, since the budget last looked.
    scans_used: usize,
    applied: Speed,
    committed: Speed,
}

/// How fast a position is moving.
#[derive(Default)]
struct Speed {
    smoothed: f64,
    last: Option<(Instant, Position)>,
}

impl Speed {
    /// Gives entries a second.
    fn observe(&mut self, cx: &Context, position: Position) -> f64 {
        // Books that have just been opened leap to their checkpoint, which is no sign of traffic.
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

    /// How much of their full speed catch-up, scrubbing and scans are allowed.
    pub fn share(&self) -> f64 {
        self.share.unwrap_or(SHARE.ceiling)
    }

    /// How many jobs of scans may run at once, which is never none.
    pub fn scan_jobs(&self) -> usize {
        (self.share() * MOST_SCAN_JOBS as f64).ceil() as usize
    }

    /// Takes the number of jobs of scans that are running.
    pub fn observe_scans(&mut self, jobs: usize) {
        self.scans_used = self.scans_used.max(jobs);
    }

    /// Takes the worst latency of the last gossip period, which is zero if there was no traffic.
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
        // Not by what is applied: a snapshot takes turns with applying, and would slow a replay
        // down.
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

    /// The share that would have been enough for the work of the last gossip period. It is zero if
    /// the work would have been allowed at any share.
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
