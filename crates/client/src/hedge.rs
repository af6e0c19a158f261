//! The budget for hedges. A *hedge* is a copy of a slow write that is sent to another replica, the
//! *rival*, to learn whether that one is faster.
//!
//! When the whole cluster is slow, no hedge wins and each only adds load. So the gap between hedges
//! doubles until one does win.

use std::time::Duration;

use tokio::time::Instant;

/// The gap between hedges doubles at most this many times.
const MAX_DOUBLINGS: u32 = 6;

/// Decides when a client may hedge, and which replica is the rival.
#[derive(Default)]
pub(crate) struct HedgeBudget {
    last_at: Option<Instant>,
    /// How many hedges have been sent since one won, or since a long time without any.
    unrewarded: u32,
    sent: usize,
}

impl HedgeBudget {
    /// Takes one hedge, if the budget has one. Returns how many places after the replica in use the
    /// rival comes, which goes through all the `others` in turn.
    pub fn take(&mut self, now: Instant, unit: Duration, others: usize) -> Option<usize> {
        let gap = |doublings: u32| unit.saturating_mul(1 << doublings);
        let since = self.last_at.map_or(Duration::MAX, |last| now - last);
        if others == 0 || since < gap(self.unrewarded.min(MAX_DOUBLINGS)) {
            return None;
        }
        if since >= gap(MAX_DOUBLINGS + 1) {
            self.unrewarded = 0;
        }
        self.last_at = Some(now);
        self.unrewarded += 1;
        self.sent += 1;
        Some(1 + (self.sent - 1) % others)
    }

    /// Records that the last hedge found a faster replica.
    pub fn reward(&mut self) {
        self.unrewarded = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hedges_that_never_win_grow_rare_and_try_every_rival() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let mut budget = HedgeBudget::default();
        let hedges: Vec<_> = (0..200)
            .filter_map(|at| Some((at, budget.take(start + second * at, second, 3)?)))
            .collect();
        let expected = [
            (0, 1),
            (2, 2),
            (6, 3),
            (14, 1),
            (30, 2),
            (62, 3),
            (126, 1),
            (190, 2),
        ];
        assert_eq!(hedges, expected);

        budget.reward();
        assert!(budget.take(start + second * 191, second, 3).is_some());
    }
}
