//! The status summary (a *sample*) that each replica sends to its peers once a second, for the web
//! console.
//!
//! Samples let any replica's console show the whole cluster. They travel on the peer links but are
//! not part of the replication protocol, and no decision depends on them. They are therefore JSON,
//! and unknown or missing fields are tolerated.

use mendlog_replica::{BucketHealth, BucketStatus, Role, Status};
use serde::{Deserialize, Serialize};

use super::console_banks::BankTable;
use crate::metrics::ConsoleEvent;
use crate::status::{archive_trouble, lag, readiness};
use crate::verdict::{ReplicaReport, StoreProgress};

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
    /// The peers that are near enough to be at the same site.
    pub neighbours: Vec<u8>,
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
    pub repaired_blocks: u64,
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
    /// How far the archive is behind the committed log, in seconds. `None` without an archive.
    pub archive_lag_seconds: Option<f64>,
    /// Why calls to a store of the archive fail, if they do.
    pub archive_trouble: Option<String>,
    /// How far each store of the archive is. An earlier release does not say.
    pub stores: Vec<StoreProgress>,
    /// Whether the ledger is in its loading phase.
    pub is_loading: bool,
    /// The replica's founding. It is empty if there is none, or for an earlier release.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub founding: String,
    /// The latencies of the entries acknowledged in the last second, as pairs of microseconds and a
    /// count.
    pub latencies: Vec<(u64, u64)>,
    /// The free space below which the disk counts as full.
    pub reserve_bytes: u64,
    /// The name of the replica's machine.
    pub host: String,
    /// The address on which the replica listens for clients.
    pub address: String,
    /// The version and build that the replica runs.
    pub version: String,
    /// The oldest and the newest wire version that the replica speaks.
    pub wire_versions: (u8, u8),
    /// The highest level that the replica can run at.
    pub offered_level: u8,
    /// The ledger's level, as far as the replica knows.
    pub level: u8,
    /// How long the replica's process has been running.
    pub uptime_seconds: u64,
    /// The replica's events that are new since its previous sample. Every few seconds, a sample has
    /// all the events that the replica keeps instead.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub events: Vec<ConsoleEvent>,
    /// Each caller's traffic statistics at this replica. They are sent only periodically, so most
    /// samples have `None`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub banks: Option<BankTable>,
}

impl ConsoleSample {
    /// Summarizes the core's `status`, with the disk forecast and the latencies that the server
    /// measures. The caller fills in the fields that describe the process.
    pub fn new(
        status: &Status,
        disk_seconds_left: Option<f64>,
        latencies: Vec<(u64, u64)>,
    ) -> Self {
        let store = |it: &BucketStatus| StoreProgress {
            is_healthy: it.health == BucketHealth::Healthy,
            uploaded: it.uploaded.0,
            lag_milliseconds: it.lag.as_millis() as u64,
        };
        Self {
            role: role_name(status.role).into(),
            ready: readiness(status).is_ok(),
            view: status.view.0,
            neighbours: status.neighbours.iter().map(|it| it.0).collect(),
            level: status.level.0,
            commit: status.commit.0,
            lag: lag(status),
            trouble: status.trouble.clone(),
            damaged_blocks: status.damaged_blocks,
            found_blocks: status.counters.found_damaged_blocks,
            repaired_blocks: status.counters.repaired_blocks,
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
            stores: status
                .archive
                .iter()
                .flat_map(|it| &it.buckets)
                .map(store)
                .collect(),
            is_loading: status.loading.is_closed(),
            founding: status.founding.map(|it| it.to_string()).unwrap_or_default(),
            latencies,
            ..Self::default()
        }
    }

    /// What this sample of `replica` tells the verdict.
    pub fn report(&self, replica: u8) -> ReplicaReport {
        let is_primary = self.role == role_name(Role::Primary);
        ReplicaReport {
            replica: replica.into(),
            founding: self.founding.clone(),
            view: self.view,
            is_primary,
            is_in_view: is_primary || self.role == role_name(Role::Backup),
            is_catching_up: self.catch_up_progress.is_some(),
            is_loading: self.is_loading,
            trouble: self.trouble.clone(),
            commit: self.commit,
            stores: self.stores.clone(),
        }
    }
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
