//! Decides how fast one maintenance task runs: just fast enough to meet its [`Deadline`], which is a
//! length of the log. Any faster, it would take bandwidth from the log in bursts.
//!
//! While the log's own writes are slow, a compaction may end up to [`MAX_YIELDED_SEGMENTS`] late, and a
//! checkpoint then waits for it. A flush never yields, since applying would have to wait for it.

use std::time::Duration;

use mendlog_base::Instant;
use mendlog_replica_api::config::{DEFAULT_MAINTENANCE_RATIO, MAX_YIELDED_SEGMENTS};
use mendlog_state::{Deadline, MaintenanceKind};
use mendlog_store::Traffic;

/// A task aims to end with one part in this many of its time left.
const MARGIN: u64 = 8;
/// A step that moves nothing costs one part in this many of a segment, so that such steps are spread too.
const LEAST_STEP: u64 = 768;
/// A task has fallen behind once it must go this many times as fast as it had planned to.
const BEHIND: f64 = 1.5;

/// What a task's pace depends on, besides its own progress.
#[derive(Clone, Copy)]
pub(super) struct Pressure {
    /// The length of the applied log, in blocks.
    pub log_blocks: u64,
    pub segment_blocks: u64,
    /// Whether the log's own writes are slow.
    pub is_strained: bool,
    /// See [`StateMachine::backlog`](mendlog_state::StateMachine::backlog).
    pub backlog: usize,
    /// By how many segments the oldest unfinished checkpoint is late.
    pub checkpoint_lag: u32,
}

/// How fast a task must go.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Need {
    /// The blocks that it must move for each block that is added to the log.
    pub ratio: f64,
    /// By how much it is late. Its rate is multiplied by this, even if the log has stopped.
    pub haste: f64,
    /// Whether it is far enough on to let other work go first.
    pub has_time_to_spare: bool,
}

/// One task's progress.
pub(super) struct Pace {
    kind: MaintenanceKind,
    deadline: Option<Deadline>,
    has_yielded: bool,
    moved: u64,
    last_step_began: Instant,
    /// The blocks that the last step is charged for.
    last_step_cost: u64,
}

impl Pace {
    /// The pace of a task that has not begun.
    pub fn new(kind: MaintenanceKind, deadline: Option<Deadline>) -> Self {
        Self {
            kind,
            deadline,
            has_yielded: false,
            moved: 0,
            last_step_began: Instant(0),
            last_step_cost: 0,
        }
    }

    /// Gives a compaction more time if the disk is strained. It keeps that time when the strain ends,
    /// or it would catch up in a burst and strain the disk again.
    pub fn yield_if_strained(&mut self, pressure: Pressure) {
        if pressure.is_strained
            && self.kind == MaintenanceKind::Compaction
            && !std::mem::replace(&mut self.has_yielded, true)
            && let Some(deadline) = &mut self.deadline
        {
            deadline.during.end += u64::from(MAX_YIELDED_SEGMENTS) * pressure.segment_blocks;
        }
    }

    /// How fast the task must go from here on.
    pub fn need(&self, pressure: Pressure) -> Need {
        let is_compaction = self.kind == MaintenanceKind::Compaction;
        let Some(Deadline { blocks, during }) = &self.deadline else {
            let is_excused = is_compaction && pressure.checkpoint_lag <= MAX_YIELDED_SEGMENTS;
            let backlog = if is_excused { 0 } else { pressure.backlog };
            return Need {
                ratio: DEFAULT_MAINTENANCE_RATIO,
                haste: haste(2 * backlog as u64),
                has_time_to_spare: backlog == 0,
            };
        };
        let time = (during.end - during.start).max(MARGIN);
        let margin = time / MARGIN;
        let time_left = (during.end.saturating_sub(pressure.log_blocks + margin)).max(margin);
        let work_left = blocks.saturating_sub(self.moved).max(blocks / MARGIN);
        let mut ratio = work_left as f64 / time_left as f64;
        let planned = *blocks as f64 / (time - margin) as f64;
        let is_behind = ratio > BEHIND * planned;
        // The traffic has changed since the estimate, and nothing says how much is left.
        if self.moved > blocks + blocks / MARGIN {
            ratio = ratio.max(DEFAULT_MAINTENANCE_RATIO);
        }
        let mut doublings = pressure
            .log_blocks
            .checked_sub(during.end)
            .map_or(0, |late| 1 + late / pressure.segment_blocks);
        // A compaction cannot end a stall, and would only take the disk from the tasks that can.
        if !is_compaction && pressure.backlog > 1 {
            doublings = doublings.max(2 * pressure.backlog as u64);
        }
        Need {
            ratio,
            haste: haste(doublings),
            has_time_to_spare: !is_behind && doublings == 0,
        }
    }

    /// When the next step may begin, at this rate.
    pub fn next_step_at(&self, blocks_per_second: f64) -> Instant {
        let wait = self.last_step_cost as f64 / blocks_per_second;
        self.last_step_began + Duration::from_secs_f64(wait)
    }

    /// Notes that a step is beginning.
    pub fn on_step_began(&mut self, now: Instant) {
        self.last_step_began = now;
    }

    /// Charges the task for the step that has ended. A merge reads about as much as it writes, at
    /// other times, so only what it writes shows its progress.
    pub fn on_step_ended(&mut self, traffic: Traffic, segment_blocks: u64) {
        self.moved += traffic.written;
        let cost = match traffic.written {
            0 => traffic.read,
            written => written,
        };
        self.last_step_cost = cost.max(segment_blocks / LEAST_STEP);
    }
}

fn haste(doublings: u64) -> f64 {
    f64::from(1 << doublings.min(8))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEGMENT: u64 = 12_288;

    /// Runs a task that is estimated at a segment's size and has four segments of time. Returns how
    /// many segments it took, and its highest speed in blocks for each block of the log.
    fn run(kind: MaintenanceKind, size: f64, is_strained: impl Fn(u64) -> bool) -> (f64, f64) {
        let deadline = Deadline {
            blocks: SEGMENT,
            during: 0..4 * SEGMENT,
        };
        let mut pace = Pace::new(kind, Some(deadline));
        let mut log_blocks = 0;
        let mut highest = 0.0_f64;
        while (pace.moved as f64) < size * SEGMENT as f64 {
            let pressure = Pressure {
                log_blocks,
                segment_blocks: SEGMENT,
                is_strained: is_strained(log_blocks),
                backlog: 0,
                checkpoint_lag: 0,
            };
            pace.yield_if_strained(pressure);
            let need = pace.need(pressure);
            highest = highest.max(need.ratio * need.haste);
            let step = Traffic {
                read: 64,
                written: 64,
            };
            pace.on_step_ended(step, SEGMENT);
            log_blocks += (64.0 / (need.ratio * need.haste)) as u64;
        }
        (log_blocks as f64 / SEGMENT as f64, highest)
    }

    #[test]
    fn a_task_is_spread_evenly_over_nearly_all_of_its_time() {
        let (took, highest) = run(MaintenanceKind::Compaction, 1.0, |_| false);
        assert!((3.3..3.8).contains(&took), "{took}");
        assert!(highest < 0.3, "{highest}");
    }

    #[test]
    fn only_a_compaction_yields_and_only_so_far_and_with_no_burst_afterwards() {
        let latest = f64::from(4 + MAX_YIELDED_SEGMENTS);
        for strain in [0..u64::MAX, SEGMENT..2 * SEGMENT] {
            let is_strained = |at| strain.contains(&at);
            let (took, highest) = run(MaintenanceKind::Compaction, 1.0, is_strained);
            assert!((5.0..latest).contains(&took) && highest < 0.3, "{took}");
            assert!(run(MaintenanceKind::SegmentIndex, 1.0, is_strained).0 < 4.0);
            assert!(run(MaintenanceKind::Checkpoint, 1.0, is_strained).0 < 4.0);
        }
    }

    #[test]
    fn a_task_that_is_ten_times_its_estimate_is_little_late() {
        assert!(run(MaintenanceKind::Compaction, 10.0, |_| false).0 < 6.5);
    }
}
