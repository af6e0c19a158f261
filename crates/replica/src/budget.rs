//! How fast background work and heavy reads may go. Live traffic comes first.
//!
//! A catch-up, a scrub or a large look-up should end soon, so each has a [`Throttle`] that follows what
//! clients feel. Chores never end, and gain nothing by hurrying, so they go just fast enough to keep up
//! with the log.

use std::time::Duration;

use mendlog_base::{Instant, Position};

use crate::context::Context;
use crate::throttle::{Terms, Throttle};

const MB: f64 = 1e6;
/// In bytes a second. Even the floor keeps well ahead of the log at the usual rates, and the ceiling
/// rebuilds 2 TB in under two hours. A missing replica is a danger too, so payments may wait a little for it.
const SWEEPS: Terms =
    Terms { floor: 64.0 * MB, ceiling: 320.0 * MB, step: 24.0 * MB, headroom: Duration::from_millis(5) };
/// The share of its time for which a job of heavy reads may work.
const READS: Terms = Terms { floor: 0.02, ceiling: 1.0, step: 0.01, headroom: Duration::from_millis(1) };
/// A read that was slow for its size, as a statement's is, has waited for the disk and not kept it busy.
const LONGEST_REST_PER_ITEM: Duration = Duration::from_micros(40);

/// What is spent on chapters for each entry, with half as much again to spare, and the least that a chore is given.
const CHAPTER_BYTES: f64 = 90.0;
const CHORE_FLOOR: f64 = 8.0 * MB;
/// Likewise on each merge, which then ends after two thirds of the time that it has.
const MERGE_BYTES: f64 = 60.0;
/// At so many entries a second both are doubled. Nobody then counts milliseconds, and memory is scarcer.
const FLAT_OUT: f64 = 1e6;
/// Likewise for a snapshot, whose steps are charged for the accounts that they walk as if each were 26 bytes. Entries
/// that arrive meanwhile must be replayed after a crash: at this pace, 6 million of them for 40 million accounts.
const SNAPSHOT_BYTES: f64 = 180.0;
const SNAPSHOT_FLOOR: f64 = 24.0 * MB;

/// A rate, spent in lumps. The default is no limit.
#[derive(Clone, Copy, Default)]
pub(crate) struct Allowance {
    bytes_per_second: Option<f64>,
    next: Instant,
    /// Since the budget last looked.
    spent: u64,
}

impl Allowance {
    pub fn of(bytes_per_second: f64) -> Self {
        Self { bytes_per_second: Some(bytes_per_second), ..Self::default() }
    }

    pub fn is_limited(&self) -> bool {
        self.bytes_per_second.is_some()
    }

    /// How fast a step must read and write so many bytes to be over well within the time that its cost buys.
    pub fn pace(&self, bytes: u64, cost: u64) -> Option<f64> {
        self.bytes_per_second.map(|rate| 2.0 * rate * bytes as f64 / cost.max(1) as f64)
    }

    pub fn spend(&mut self, cx: &mut Context, bytes: u64) -> bool {
        let Some(rate) = self.bytes_per_second else { return true };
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

/// A share of the time, for work whose cost is known only afterwards. The default is no limit.
#[derive(Default)]
pub(crate) struct Duty {
    share: Option<f64>,
    /// Since the budget last looked.
    worked: Duration,
}

impl Duty {
    /// How many of so many jobs may run at once, which is never none.
    pub fn share_of(&self, jobs: usize) -> usize {
        self.share.map_or(jobs, |share| (share * jobs as f64).ceil() as usize)
    }

    /// How long to rest after a job for so many items.
    pub fn rest_after(&mut self, took: Duration, items: usize) -> Duration {
        self.worked += took;
        let rest = self.share.map_or(Duration::ZERO, |share| took.mul_f64(1.0 / share - 1.0));
        rest.min(LONGEST_REST_PER_ITEM.mul_f64(items as f64))
    }
}

pub(crate) struct Budget {
    /// For catch-up and scrubbing.
    pub sweeps: Allowance,
    /// For chapters and rosters.
    pub chapters: Allowance,
    /// As much as one merge needs.
    pub merges: Allowance,
    pub snapshots: Allowance,
    pub heavy_reads: Duty,
    sweep_rate: Throttle,
    read_share: Throttle,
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
        let last = std::mem::replace(&mut self.last, (position.0 > 0).then_some((cx.now, position)));
        if let Some((then, before)) = last {
            let sample =
                (position - before) as f64 / (cx.now - then).max(cx.tuning.gossip_period()).as_secs_f64();
            self.smoothed += (sample - self.smoothed) / 4.0;
        }
        self.smoothed
    }
}

impl Budget {
    pub fn new() -> Self {
        Self {
            sweeps: Allowance::default(),
            chapters: Allowance::default(),
            merges: Allowance::default(),
            snapshots: Allowance::default(),
            heavy_reads: Duty::default(),
            sweep_rate: Throttle::new(SWEEPS),
            read_share: Throttle::new(READS),
            applied: Speed::default(),
            committed: Speed::default(),
        }
    }

    /// Takes the worst latency of the last gossip period, which is zero if there was no traffic.
    pub fn observe(&mut self, cx: &Context, latency: Duration, applied: Position, commit: Position) {
        let entries = self.applied.observe(cx, applied);
        let chores = |bytes: f64| CHORE_FLOOR.max(bytes * entries * (1.0 + entries / FLAT_OUT));
        // Not by what is applied: a snapshot takes turns with applying, and would slow a replay down.
        let snapshots = self.committed.observe(cx, commit) * SNAPSHOT_BYTES;
        let period = cx.tuning.gossip_period();
        let swept = std::mem::take(&mut self.sweeps.spent) as f64 / period.as_secs_f64();
        let read = std::mem::take(&mut self.heavy_reads.worked).div_duration_f64(period);
        let limited = cx.tuning.budget && !latency.is_zero();
        self.sweeps.bytes_per_second = limited.then(|| self.sweep_rate.adjust(latency, swept));
        self.heavy_reads.share = limited.then(|| self.read_share.adjust(latency, read));
        self.chapters.bytes_per_second = limited.then_some(chores(CHAPTER_BYTES));
        self.merges.bytes_per_second = limited.then_some(chores(MERGE_BYTES));
        self.snapshots.bytes_per_second = limited.then_some(SNAPSHOT_FLOOR.max(snapshots));
    }
}
