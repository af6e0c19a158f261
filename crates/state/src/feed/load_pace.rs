//! Decides how long the loader of the [`Backlog`](super::Backlog) rests between chunks.
//!
//! It rests for as long as it has worked, which leaves most of a slow disk and of a busy machine to
//! payments. But on a busy log that may be slower than the log grows, and its followers would never
//! catch up. So it rests only while it is reading at least [`LEAST_SPEED`] times as fast, for each
//! group of followers. Otherwise it hurries.

use std::time::Duration;

use mendlog_base::Position;

use super::TailChunk;
use super::chunk::CHUNK_ENTRIES;

/// How many entries are loaded for each that the log gains, before the loader may rest.
/// Followers that are 20 s behind are then level in ten.
const LEAST_SPEED: u64 = 3;

/// The most entries that the loader makes up for. What the log gained while no follower was behind
/// is no reason to hurry.
const MAX_OWED: u64 = 8 * CHUNK_ENTRIES;

/// How far the loader is from its least speed.
#[derive(Default)]
pub struct LoadPace {
    /// Where the log ended when the last chunk was read.
    log_end: Position,
    /// How many entries must be loaded before the next rest.
    owed: u64,
}

impl LoadPace {
    /// Whether the loader is short of its least speed.
    pub fn hurries(&self) -> bool {
        self.owed > 0
    }

    /// How long to rest after `chunk`, which took `worked` to load, while there are so many `groups`.
    pub fn rest_after(&mut self, chunk: &TailChunk, worked: Duration, groups: u64) -> Duration {
        let log_end = chunk.through() + chunk.behind();
        self.rest(chunk.len() as u64, log_end, worked, groups)
    }

    fn rest(&mut self, loaded: u64, log_end: Position, worked: Duration, groups: u64) -> Duration {
        let grown = log_end.0.saturating_sub(self.log_end.0);
        self.log_end = self.log_end.max(log_end);
        let owed = self
            .owed
            .saturating_add(grown.saturating_mul(LEAST_SPEED * groups));
        self.owed = owed.min(MAX_OWED).saturating_sub(loaded);
        if self.owed > 0 && loaded > 0 {
            Duration::ZERO
        } else {
            worked
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a loader that can read `speed` entries a second, beside a log that gains `growth`. Returns
    /// how many it read in a second.
    fn loaded_a_second(speed: f64, growth: f64) -> f64 {
        let worked = Duration::from_secs_f64(CHUNK_ENTRIES as f64 / speed);
        let mut pace = LoadPace::default();
        let mut now = Duration::ZERO;
        for _ in 0..1000 {
            now += worked;
            let log_end = Position(50_000_000 + (now.as_secs_f64() * growth) as u64);
            now += pace.rest(CHUNK_ENTRIES, log_end, worked, 1);
        }
        1000.0 * CHUNK_ENTRIES as f64 / now.as_secs_f64()
    }

    #[test]
    fn a_loader_that_can_outrun_the_log_does_so() {
        assert!(loaded_a_second(1.8e6, 1e6) > 1.79e6);
        assert!((2.97e6..3.03e6).contains(&loaded_a_second(4e6, 1e6)));
    }

    #[test]
    fn beside_a_quiet_log_it_rests_half_of_the_time() {
        for growth in [0.0, 200e3] {
            assert!((0.89e6..0.91e6).contains(&loaded_a_second(1.8e6, growth)));
        }
    }
}
