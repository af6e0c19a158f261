//! Whether a primary's batches keep failing to arrive.
//!
//! Links that come and go faster than a timeout look alive, and a primary behind them looks merely busy, though
//! it serves a small part of what another could. What gives it away is that its backups have to pull what it pushed.

use mendlog_base::{ReplicaId, ReplicaSet};

use crate::context::Context;

/// How many more gossip periods must have been bad than good, the first time.
const PERIODS: u32 = 16;

#[derive(Default)]
pub(crate) struct Misses {
    /// In this period.
    pulling: ReplicaSet,
    bad_periods: u32,
    chronic: bool,
    /// If everyone's links are as bad, giving way only adds view changes, so each time it takes longer.
    times: u32,
}

impl Misses {
    pub fn on_pull(&mut self, from: ReplicaId) {
        self.pulling.insert(from);
    }

    pub fn end_period(&mut self, cx: &Context) {
        // Fewer would leave a majority that needs no pull.
        let is_bad = std::mem::take(&mut self.pulling).len() >= cx.quorums.witnesses();
        self.bad_periods = if is_bad { self.bad_periods + 1 } else { self.bad_periods.saturating_sub(1) };
        if !self.chronic && self.bad_periods >= PERIODS << (2 * self.times).min(16) {
            self.chronic = true;
            self.times += 1;
        }
        if self.chronic {
            self.bad_periods = self.bad_periods.min(PERIODS);
            self.chronic = self.bad_periods > 0;
        }
    }

    pub fn are_chronic(&self) -> bool {
        self.chronic
    }
}
