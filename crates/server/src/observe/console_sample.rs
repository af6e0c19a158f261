//! The status summary that each replica sends to its peers once a second, for the web console.
//!
//! It lets any replica's console show the whole cluster. Samples travel on the peer links but are
//! not part of the replication protocol, and nothing is decided from them. They are therefore JSON,
//! and unknown or missing fields are tolerated.

use std::time::{Duration, Instant};

use mendlog_replica::{BucketHealth, Role, Status};
use serde::{Deserialize, Serialize};

/// The time constant of the moving average from which the time until the disk fills is estimated.
const HORIZON: Duration = Duration::from_secs(3600);

/// One replica's status at one moment, as the console shows it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ConsoleSample {
    /// The replica's role, as in the `role` metric.
    pub role: String,
    /// Whether `/readyz` would succeed.
    pub ready: bool,
    /// The replica's view number.
    pub view: u64,
    /// The last position that the replica knows to be committed.
    pub commit: u64,
    /// Committed entries that the replica knows of and has not applied.
    pub lag: u64,
    /// What is wrong with the replica, in words. Empty if nothing is.
    pub trouble: String,
    /// Blocks that failed verification and are not yet repaired.
    pub damaged_blocks: u64,
    /// Blocks found damaged since the replica started.
    pub found_blocks: u64,
    /// Damaged blocks repaired since the replica started.
    pub mended_blocks: u64,
    /// Blocks that the replica has yet to fetch in order to catch up.
    pub missing_blocks: u64,
    /// The fraction of a catch-up that is done. `None` if none is running.
    pub catch_up_progress: Option<f64>,
    /// The estimated time until the catch-up ends.
    pub catch_up_seconds_left: Option<u64>,
    /// The fraction of the current scrub cycle that is done.
    pub scrub_progress: f64,
    /// Bytes stored in the data directory.
    pub stored_bytes: u64,
    /// Bytes free on the disk.
    pub free_bytes: u64,
    /// The estimated time until the disk is full. `None` if the data is not growing.
    pub disk_seconds_left: Option<f64>,
    /// `None` without an archive.
    pub archive_lag_seconds: Option<f64>,
    /// Why calls to a store of the archive fail, if they do.
    pub archive_trouble: Option<String>,
    /// The latencies of the entries acknowledged in the last second, as pairs of microseconds and a
    /// count.
    pub waits: Vec<(u64, u64)>,
}

impl ConsoleSample {
    /// Summarizes the core's `status`, with two figures that the server measures.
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
            archive_lag_seconds: status.archive.as_ref().map(|it| it.lag.as_secs_f64()),
            archive_trouble: archive_trouble(status),
            waits,
        }
    }
}

/// Describes the first store of the archive whose calls fail.
pub fn archive_trouble(status: &Status) -> Option<String> {
    let buckets = status.archive.iter().flat_map(|archive| &archive.buckets);
    buckets
        .enumerate()
        .find_map(|(nth, bucket)| match &bucket.health {
            BucketHealth::Failing(outage) => Some(format!(
                "store {nth} of the archive is failing ({})",
                outage.cause.label()
            )),
            _ => None,
        })
}

/// The name of a role in metrics and on the console.
pub fn role_name(role: Role) -> &'static str {
    match role {
        Role::Primary => "primary",
        Role::Backup => "backup",
        Role::ChangingView => "changing_view",
        Role::Recovering => "recovering",
    }
}

/// How many entries the replica has yet to apply, judging by its own commit position and its peers'
/// applied positions.
pub fn lag(status: &Status) -> u64 {
    let furthest = status
        .peers
        .iter()
        .map(|peer| peer.applied)
        .fold(status.commit, Ord::max);
    furthest.0.saturating_sub(status.applied.0)
}

/// The growth rate of a replica's data, as an exponentially weighted moving average.
#[derive(Default)]
pub struct Growth {
    last: Option<(Instant, u64)>,
    bytes: f64,
    /// Like `bytes`, but leaving out each moment at which it shrank.
    added_bytes: f64,
    seconds: f64,
}

impl Growth {
    /// Records the stored bytes. `stored` is `None` while the replica catches up, since that growth
    /// does not reflect the rate of new entries.
    pub fn observe(&mut self, now: Instant, stored: Option<u64>) {
        if let (Some((then, before)), Some(stored)) = (self.last, stored) {
            let passed = now - then;
            let kept = (-passed.div_duration_f64(HORIZON)).exp();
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

    /// [`seconds_to_fill`](Self::seconds_to_fill), if nothing more is ever deleted.
    pub fn seconds_to_fill_without_deleting(&self, room: u64) -> Option<f64> {
        (self.added_bytes >= 1.0).then(|| room as f64 * self.seconds / self.added_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_is_pruned_as_it_grows_fills_only_if_the_pruning_stops() {
        let (mut growth, start) = (Growth::default(), Instant::now());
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
