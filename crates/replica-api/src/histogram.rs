//! A histogram of durations with fixed buckets. The replica fills it, and the server exports it as
//! a metric.

use std::time::Duration;

/// The buckets' upper bounds, in microseconds. The lowest suits a flush to a battery-backed disk
/// cache, and the highest a flush to a stalled disk.
const BOUNDS: [u64; 13] = [
    100, 250, 500, 1_000, 2_000, 5_000, 10_000, 20_000, 50_000, 100_000, 250_000, 1_000_000,
    5_000_000,
];

/// A histogram of how long an operation took.
#[derive(Clone, Copy, Debug, Default)]
pub struct DurationHistogram {
    /// One count for each bucket. The last is for durations above every bound.
    counts: [u64; BOUNDS.len() + 1],
    sum: Duration,
}

impl DurationHistogram {
    /// Counts one duration.
    pub fn observe(&mut self, duration: Duration) {
        self.counts[BOUNDS.partition_point(|&bound| Duration::from_micros(bound) < duration)] += 1;
        self.sum += duration;
    }

    /// Each bucket's inclusive upper bound and its count. The last bucket has no bound, and gives
    /// `None`. The counts are not cumulative.
    pub fn buckets(&self) -> impl Iterator<Item = (Option<Duration>, u64)> {
        let bounds = BOUNDS
            .into_iter()
            .map(|bound| Some(Duration::from_micros(bound)));
        bounds.chain([None]).zip(self.counts)
    }

    /// How many durations have been recorded.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// The sum of all recorded durations.
    pub fn sum(&self) -> Duration {
        self.sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_duration_counts_in_the_first_bucket_that_holds_it() {
        let millis = Duration::from_millis;
        let mut histogram = DurationHistogram::default();
        for duration in [millis(2), millis(3), millis(5), millis(60_000)] {
            histogram.observe(duration);
        }

        let used: Vec<_> = histogram
            .buckets()
            .filter(|&(_, count)| count > 0)
            .collect();
        assert_eq!(
            used,
            [(Some(millis(2)), 1), (Some(millis(5)), 2), (None, 1)]
        );
        assert_eq!((histogram.count(), histogram.sum()), (4, millis(60_010)));
    }
}
