//! How fast background work may go. Live traffic comes first.
//!
//! A catch-up or a scrub should end soon, so its rate follows what clients feel: it creeps up while the
//! primary answers about as quickly as usual, and falls as soon as it does not. Chores never end, and
//! gain nothing by hurrying, so they go just fast enough to keep up with the log.

use std::time::Duration;

use mendlog_base::{Instant, Position};

use crate::context::Context;

const MB: f64 = 1e6;
/// In bytes a second. Even the floor keeps well ahead of the log at the usual rates.
const FLOOR: f64 = 64.0 * MB;
const CEILING: f64 = 400.0 * MB;
const STEP_UP: f64 = 12.0 * MB;
const STEP_DOWN: f64 = 0.75;
/// Latency may rise by half, or by this much if that is more.
const HEADROOM: Duration = Duration::from_millis(3);

/// What chores read and write for each entry, with some to spare, and the least that they are given.
const CHORE_BYTES: f64 = 200.0;
const CHORE_FLOOR: f64 = 24.0 * MB;
/// Likewise for a snapshot, whose size is not the log's. Entries that arrive while it is being written must
/// be replayed after a crash: at this pace, 3.5 million of them for 40 million accounts.
const SNAPSHOT_BYTES: f64 = 300.0;

/// A rate, spent in lumps. The default is no limit.
#[derive(Clone, Copy, Default)]
pub(crate) struct Allowance {
    bytes_per_second: Option<f64>,
    next: Instant,
}

impl Allowance {
    pub fn of(bytes_per_second: f64) -> Self {
        Self { bytes_per_second: Some(bytes_per_second), next: Instant(0) }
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
        }
        allowed
    }
}

pub(crate) struct Budget {
    /// For catch-up and scrubbing.
    pub sweeps: Allowance,
    /// For chapters and merges.
    pub chores: Allowance,
    pub snapshots: Allowance,
    rate: f64,
    /// The latency that goes with the present load.
    usual: Option<Duration>,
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
            chores: Allowance::default(),
            snapshots: Allowance::default(),
            rate: 2.0 * FLOOR,
            usual: None,
            applied: Speed::default(),
            committed: Speed::default(),
        }
    }

    /// Takes the worst latency of the last gossip period, which is zero if there was no traffic.
    pub fn observe(&mut self, cx: &Context, latency: Duration, applied: Position, commit: Position) {
        let chores = self.applied.observe(cx, applied) * CHORE_BYTES;
        // Not by what is applied: a snapshot takes turns with applying, and would slow a replay down.
        let snapshots = self.committed.observe(cx, commit) * SNAPSHOT_BYTES;
        let limit = (cx.tuning.budget && !latency.is_zero()).then(|| self.adjust(latency));
        self.sweeps.bytes_per_second = limit;
        self.chores.bytes_per_second = limit.map(|_| CHORE_FLOOR.max(chores));
        self.snapshots.bytes_per_second = limit.map(|_| CHORE_FLOOR.max(snapshots));
    }

    fn adjust(&mut self, latency: Duration) -> f64 {
        let usual = *self.usual.get_or_insert(latency);
        let strained = latency > usual + HEADROOM.max(usual / 2);
        // Quick to believe that things are better, and slow to accept that they are worse.
        self.usual = Some(if latency < usual {
            usual - (usual - latency) / 8
        } else {
            usual + (latency - usual).min(usual) / 128
        });
        self.rate =
            (if strained { self.rate * STEP_DOWN } else { self.rate + STEP_UP }).clamp(FLOOR, CEILING);
        self.rate
    }
}
