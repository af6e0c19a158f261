//! Conclusions drawn from the replica's [`Status`], shared by the probes, the metrics and the console.

use mendlog_base::ReplicaSet;
use mendlog_replica::{BucketHealth, Config, Role, Status};

use crate::config::READY_MAX_LAG;

/// Whether clients should be sent to this replica. The error says why not.
pub fn readiness(status: &Status) -> Result<(), String> {
    match status.role {
        _ if !status.trouble.is_empty() => Err(status.trouble.clone()),
        Role::Backup if lag(status) > READY_MAX_LAG => {
            Err(format!("{} entries behind", lag(status)))
        }
        Role::Primary | Role::Backup => Ok(()),
        Role::ChangingView => Err("changing view".into()),
        Role::Recovering => Err("recovering".into()),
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

/// The replicas that this one has heard from lately, with itself and any standbys.
pub fn in_touch(status: &Status, config: &Config) -> ReplicaSet {
    let heard = status
        .peers
        .iter()
        .filter(|peer| peer.silent_for < config.tuning.peer_down_after());
    heard
        .map(|peer| peer.replica)
        .chain([status.place])
        .collect()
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
