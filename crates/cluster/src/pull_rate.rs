//! Detects that a primary's batches keep failing to reach its backups.
//!
//! Links that flap faster than the timeout look alive. A primary behind such links looks merely
//! busy, though its throughput is a fraction of what another replica could achieve. The symptom is
//! that the backups keep pulling batches that the primary has already sent.

use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_replica_api::config::{LOSSY_LINK_MEMORY_PERIODS, LOSSY_LINK_PERIODS};

/// Counts the gossip periods in which too many backups had to pull.
#[derive(Default)]
pub struct PullRate {
    /// The backups that have pulled in the current period.
    pulling: ReplicaSet,
    bad_periods: u32,
    chronic: bool,
    /// How many times this primary has concluded that its links keep losing batches. Each time,
    /// more evidence is required for the next such conclusion. If every replica's links are equally
    /// bad, resigning does not help and only adds view changes.
    chronic_count: u32,
    good_in_a_row: u32,
}

impl PullRate {
    /// Records that a backup has had to pull batches from this primary in the current gossip
    /// period.
    pub fn on_pull(&mut self, from: ReplicaId) {
        self.pulling.insert(from);
    }

    /// Ends a gossip period. The period counts as bad if at least `witnesses` backups had to pull
    /// batches. If fewer had to, a majority still received the batches directly.
    pub fn end_period(&mut self, witnesses: usize) {
        let is_bad = std::mem::take(&mut self.pulling).len() >= witnesses;
        self.bad_periods = if is_bad {
            self.bad_periods + 1
        } else {
            self.bad_periods.saturating_sub(1)
        };
        self.good_in_a_row = if is_bad { 0 } else { self.good_in_a_row + 1 };
        if self.good_in_a_row == LOSSY_LINK_MEMORY_PERIODS {
            *self = Self::default();
        }
        if !self.chronic
            && self.bad_periods >= LOSSY_LINK_PERIODS << (2 * self.chronic_count).min(16)
        {
            self.chronic = true;
            self.chronic_count += 1;
        }
        if self.chronic {
            self.bad_periods = self.bad_periods.min(LOSSY_LINK_PERIODS);
            self.chronic = self.bad_periods > 0;
        }
    }

    /// Whether so many periods have been bad that the primary should resign.
    pub fn are_chronic(&self) -> bool {
        self.chronic
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many gossip periods with lost batches it takes for `are_chronic` to become true.
    /// Then lets `good_after` periods pass without losses.
    fn periods_until_chronic(pull_rate: &mut PullRate, good_after: u32) -> u32 {
        let mut bad = 0;
        while !pull_rate.are_chronic() {
            pull_rate.on_pull(ReplicaId(1));
            pull_rate.end_period(1);
            bad += 1;
        }
        (0..good_after).for_each(|_| pull_rate.end_period(1));
        bad
    }

    #[test]
    fn the_threshold_rises_each_time_and_resets_after_a_long_time_without_losses() {
        let mut pull_rate = PullRate::default();
        let thresholds = [
            LOSSY_LINK_PERIODS,
            LOSSY_LINK_PERIODS,
            LOSSY_LINK_MEMORY_PERIODS,
            0,
        ]
        .map(|good| periods_until_chronic(&mut pull_rate, good));

        assert_eq!(
            thresholds,
            [
                LOSSY_LINK_PERIODS,
                4 * LOSSY_LINK_PERIODS,
                16 * LOSSY_LINK_PERIODS,
                LOSSY_LINK_PERIODS
            ]
        );
    }
}
