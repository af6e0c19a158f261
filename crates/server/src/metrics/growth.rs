//! Estimates how fast a replica's data grows, to forecast when its disk will be full.

use std::time::{Duration, Instant};

/// The time constant of the moving average from which the time until the disk fills is estimated.
const TIME_CONSTANT: Duration = Duration::from_secs(3600);

/// The growth rate of a replica's data, as an exponentially weighted moving average.
#[derive(Default)]
pub struct Growth {
    last: Option<(Instant, u64)>,
    bytes: f64,
    /// The exponentially weighted sum of increases in the stored bytes. Unlike `bytes`, it ignores
    /// decreases.
    added_bytes: f64,
    seconds: f64,
}

impl Growth {
    /// Records how many bytes the replica stores at time `now`. Pass `None` while the replica is
    /// catching up, since growth during a catch-up does not reflect the rate of new entries.
    pub fn observe(&mut self, now: Instant, stored: Option<u64>) {
        if let (Some((then, before)), Some(stored)) = (self.last, stored) {
            let passed = now - then;
            let kept = (-passed.div_duration_f64(TIME_CONSTANT)).exp();
            self.bytes = self.bytes * kept + (stored as f64 - before as f64);
            self.added_bytes = self.added_bytes * kept + stored.saturating_sub(before) as f64;
            self.seconds = self.seconds * kept + passed.as_secs_f64();
        }
        self.last = stored.map(|stored| (now, stored));
    }

    /// The seconds until `room` bytes are used at the current rate. `None` if the data is not
    /// growing.
    pub fn seconds_to_fill(&self, room: u64) -> Option<f64> {
        (self.bytes >= 1.0).then(|| room as f64 * self.seconds / self.bytes)
    }

    /// Like [`seconds_to_fill`](Self::seconds_to_fill), but assumes that no more history will be
    /// deleted.
    pub fn seconds_to_fill_without_deleting(&self, room: u64) -> Option<f64> {
        (self.added_bytes >= 1.0).then(|| room as f64 * self.seconds / self.added_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_is_pruned_as_it_grows_fills_only_if_the_pruning_stops() {
        let mut growth = Growth::default();
        let start = Instant::now();
        for second in 0..=100 {
            growth.observe(
                start + Duration::from_secs(second),
                Some(1000 * (second % 10)),
            );
        }
        assert_eq!(growth.seconds_to_fill(900_000), None);
        let left = growth.seconds_to_fill_without_deleting(900_000).unwrap();
        assert!((990.0..1010.0).contains(&left), "{left}");
    }

    #[test]
    fn the_forecast_follows_the_log_and_not_a_catch_up() {
        let mut growth = Growth::default();
        let start = Instant::now();
        assert_eq!(growth.seconds_to_fill(1_000_000), None);

        for second in 0..100 {
            let fetched = if second > 50 { 1 << 40 } else { 0 };
            let stored = Some(fetched + 1000 * second).filter(|_| second != 50);
            growth.observe(start + Duration::from_secs(second), stored);
        }
        assert_eq!(
            growth.seconds_to_fill(1_000_000).map(f64::round),
            Some(1000.0)
        );
    }
}
