//! What one replica tells the others' consoles about itself, once a second.
//!
//! Each replica sees only the calls that came to it, and an operator should not need six tabs.
//! Vitals go beside the protocol and not through it: nothing is decided by them, so they are JSON,
//! and a version that knows other fields does no harm.

use std::time::{Duration, Instant};

use mendlog_replica::{Role, Status};
use serde::{Deserialize, Serialize};

/// Days of disk are reckoned from the growth over about this long.
const HORIZON: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ConsoleSample {
    pub role: String,
    pub ready: bool,
    pub view: u64,
    pub commit: u64,
    /// Committed entries that it knows of and has not applied.
    pub lag: u64,
    pub trouble: String,
    pub damaged_blocks: u64,
    pub found_blocks: u64,
    pub mended_blocks: u64,
    pub missing_blocks: u64,
    pub catch_up_progress: Option<f64>,
    pub catch_up_seconds_left: Option<u64>,
    pub scrub_progress: f64,
    pub stored_bytes: u64,
    pub free_bytes: u64,
    pub disk_seconds_left: Option<f64>,
    /// For the entries that it acknowledged in the last second: a wait in microseconds, and how
    /// many had it.
    pub waits: Vec<(u64, u64)>,
}

impl ConsoleSample {
    pub fn new(status: &Status, disk_seconds_left: Option<f64>, waits: Vec<(u64, u64)>) -> Self {
        Self {
            role: role_name(status.role).into(),
            ready: super::readiness(status).is_ok(),
            view: status.view.0,
            commit: status.commit.0,
            lag: lag(status),
            trouble: status.trouble.clone(),
            damaged_blocks: status.damaged_blocks,
            found_blocks: status.counters.found_damaged_blocks,
            mended_blocks: status.counters.repaired_blocks,
            missing_blocks: status.missing_blocks,
            catch_up_progress: status.catch_up.map(|it| it.progress),
            catch_up_seconds_left: status
                .catch_up
                .and_then(|it| it.time_left)
                .map(|left| left.as_secs()),
            scrub_progress: status.scrub_progress,
            stored_bytes: status.stored_bytes,
            free_bytes: status.free_bytes,
            disk_seconds_left,
            waits,
        }
    }
}

pub fn role_name(role: Role) -> &'static str {
    match role {
        Role::Primary => "primary",
        Role::Backup => "backup",
        Role::ChangingView => "changing_view",
        Role::Recovering => "recovering",
    }
}

pub fn lag(status: &Status) -> u64 {
    let furthest = status
        .peers
        .iter()
        .map(|peer| peer.applied)
        .fold(status.commit, Ord::max);
    furthest.0.saturating_sub(status.applied.0)
}

/// How fast a replica's data grows, as an average in which the past fades.
#[derive(Default)]
pub struct Growth {
    last: Option<(Instant, u64)>,
    bytes: f64,
    seconds: f64,
}

impl Growth {
    /// `stored` is `None` while the replica catches up, which says nothing of how fast the log
    /// grows.
    pub fn observe(&mut self, now: Instant, stored: Option<u64>) {
        if let (Some((then, before)), Some(stored)) = (self.last, stored) {
            let passed = now - then;
            let kept = (-passed.div_duration_f64(HORIZON)).exp();
            self.bytes = self.bytes * kept + (stored as f64 - before as f64);
            self.seconds = self.seconds * kept + passed.as_secs_f64();
        }
        self.last = stored.map(|stored| (now, stored));
    }

    /// `None` if it is not growing.
    pub fn seconds_to_fill(&self, room: u64) -> Option<f64> {
        (self.bytes >= 1.0).then(|| room as f64 * self.seconds / self.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_forecast_follows_the_log_and_not_a_catch_up() {
        let (mut growth, start) = (Growth::default(), Instant::now());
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
