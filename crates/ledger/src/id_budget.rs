//! The ledger's one budget for undated IDs, and the forecast of when it will run out.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Timestamp;

/// How often the count is sampled. The forecast covers from one to two such periods, so that it
/// includes both the day's peak and its night.
const SAMPLE_PERIOD: Duration = Duration::from_secs(24 * 3600);
/// The shortest time over which the newer sample gives a rate.
const SHORTEST_TREND: Duration = Duration::from_secs(3600);

/// The last two samples of the count of undated IDs, oldest first, each with its time. They are
/// replicated state, so that a restart does not lose the forecast. No outcome depends on them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Growth([(Timestamp, u64); 2]);

impl Growth {
    /// Notes the count just before it grows.
    #[inline]
    pub fn sample(&mut self, time: Timestamp, count: u64) {
        if *self == Self::default() {
            self.0 = [(time, count); 2];
        } else if time - self.0[1].0 >= SAMPLE_PERIOD {
            self.0 = [self.0[1], (time, count)];
        }
    }
}

/// How much of [`Limit::TotalUndatedIds`](crate::Limit) has been used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdBudget {
    /// How many undated IDs all senders own.
    pub used: u64,
    /// How many they may own, apart from their reserves.
    pub limit: u64,
    pub(crate) growth: Growth,
}

impl IdBudget {
    /// How long after `now` the budget will run out at the recent rate. `None` if it is not being used.
    pub fn time_left(&self, now: Timestamp) -> Option<Duration> {
        let left = self.limit.saturating_sub(self.used);
        if left == 0 {
            return Some(Duration::ZERO);
        }
        if self.growth == Growth::default() {
            return None;
        }
        let at_rate_since = |(time, count): (Timestamp, u64), shortest: Duration| {
            let added = self.used.checked_sub(count).filter(|&it| it > 0)?;
            let span = (now - time).max(shortest);
            Duration::try_from_secs_f64(span.as_secs_f64() * left as f64 / added as f64).ok()
        };
        let [older, newer] = self.growth.0;
        let mean = at_rate_since(older, Duration::from_secs(1));
        // After a quiet time, the mean would hide a new sender's traffic for a day.
        mean.into_iter()
            .chain(at_rate_since(newer, SHORTEST_TREND))
            .min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// The forecast in hours, after hours in which these numbers of IDs were used.
    fn hours_left(limit: u64, hours: impl IntoIterator<Item = u64>) -> Option<u64> {
        let mut budget = IdBudget {
            used: 0,
            limit,
            growth: Growth::default(),
        };
        let mut now = Timestamp(1 << 60);
        for count in hours {
            if count > 0 {
                budget.growth.sample(now, budget.used);
            }
            budget.used += count;
            now = now + HOUR;
        }
        Some(budget.time_left(now)?.as_secs() / 3600)
    }

    #[test]
    fn the_forecast_follows_the_recent_rate() {
        assert_eq!(hours_left(1000, [0; 5]), None);
        assert_eq!(hours_left(1000, [10; 60]), Some(40));
        assert_eq!(hours_left(1000, [10; 101]), Some(0));
        let after_a_quiet_year = [1].into_iter().chain([0; 9000]).chain([100; 2]);
        assert_eq!(hours_left(1001, after_a_quiet_year), Some(8));
        let long_after_a_burst = [900].into_iter().chain([1; 50]);
        assert_eq!(hours_left(1000, long_after_a_burst), Some(50));
    }
}
