//! Whether a primary's batches keep failing to arrive.
//!
//! Links that come and go faster than a timeout look alive, and a primary behind them looks merely
//! busy, though it serves a small part of what another could. What gives it away is that its
//! backups have to pull what it pushed.

use mendlog_base::{ReplicaId, ReplicaSet};

use crate::config::{LOSSY_LINK_MEMORY_PERIODS, LOSSY_LINK_PERIODS};

#[derive(Default)]
pub(crate) struct PullRate {
    /// In this period.
    pulling: ReplicaSet,
    bad_periods: u32,
    chronic: bool,
    /// If everyone's links are as bad, giving way only adds view changes, so each time it takes
    /// longer.
    times: u32,
    good_in_a_row: u32,
}

impl PullRate {
    pub fn on_pull(&mut self, from: ReplicaId) {
        self.pulling.insert(from);
    }

    /// It takes as many pullers as `witnesses` to make a period bad. Fewer leave a majority that
    /// needs no pull.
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
        if !self.chronic && self.bad_periods >= LOSSY_LINK_PERIODS << (2 * self.times).min(16) {
            self.chronic = true;
            self.times += 1;
        }
        if self.chronic {
            self.bad_periods = self.bad_periods.min(LOSSY_LINK_PERIODS);
            self.chronic = self.bad_periods > 0;
        }
    }

    pub fn are_chronic(&self) -> bool {
        self.chronic
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Counts the bad periods that it takes, and then lets so many good ones pass.
    fn spell(pull_rate: &mut PullRate, good_after: u32) -> u32 {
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
    fn each_spell_takes_longer_to_tell_unless_there_has_been_a_long_calm() {
        let mut pull_rate = PullRate::default();
        let spells = [
            LOSSY_LINK_PERIODS,
            LOSSY_LINK_PERIODS,
            LOSSY_LINK_MEMORY_PERIODS,
            0,
        ]
        .map(|good| spell(&mut pull_rate, good));

        assert_eq!(
            spells,
            [
                LOSSY_LINK_PERIODS,
                4 * LOSSY_LINK_PERIODS,
                16 * LOSSY_LINK_PERIODS,
                LOSSY_LINK_PERIODS
            ]
        );
    }
}
