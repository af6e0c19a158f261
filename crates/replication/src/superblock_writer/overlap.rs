//! Decides whether superblocks are written between the log's appends, or beside them.
//!
//! A superblock that is written beside an append must be written twice, one pair after the other. That
//! pays only on a disk that is short of bandwidth. There the batches that arrive during a superblock's
//! turn lengthen the next append, and those that arrive during that append lengthen the one after.
//! Between distant sites batches are further apart, so appends must be longer before any pile up.

use std::time::Duration;

use mendlog_replica_api::config::{MAX_WRITE_BLOCKS, Tuning};
use mendlog_store::superblock::Change;

/// The time to write a pair of slots is averaged over about this many superblocks. It is fewer than
/// for appends, so that a disk which becomes slow at everything does not seem short of bandwidth.
const SMOOTHING: u32 = 8;
/// A quicker superblock counts as taking this long. On a fast disk the second write costs more than
/// the turn does, even beside a longer append.
const SHORTEST_TURN: Duration = Duration::from_micros(1700);

/// Compares the time of appends with that of superblocks.
#[derive(Default)]
pub(super) struct OverlapJudge {
    pair_time: Option<Duration>,
    pays: bool,
}

impl OverlapJudge {
    /// Notes how long a superblock took to write.
    pub fn on_written(&mut self, change: Change, took: Duration) {
        let latest = match change {
            Change::AppendOnly => took,
            Change::Critical => took / 2,
        };
        let usual = self.pair_time.unwrap_or(latest);
        self.pair_time = Some((usual * (SMOOTHING - 1) + latest) / SMOOTHING);
    }

    /// Notes how long recent appends took, and by how many blocks the log is beyond the superblock's
    /// head. A start assumes that those are no more than one write's. `round_trip` is that to a majority.
    pub fn observe_log(
        &mut self,
        tuning: &Tuning,
        append_time: Duration,
        unrecorded: u64,
        round_trip: Duration,
    ) {
        let shortest = SHORTEST_TURN.max(tuning.distant_batch_gap(round_trip));
        let is_long = |pair_time: Duration| {
            append_time * 100 > pair_time.max(shortest) * tuning.long_append_percent
        };
        self.pays = unrecorded < MAX_WRITE_BLOCKS as u64 && self.pair_time.is_some_and(is_long);
    }

    /// Whether the next write should overlap the other kind.
    pub fn pays(&self) -> bool {
        self.pays
    }
}
