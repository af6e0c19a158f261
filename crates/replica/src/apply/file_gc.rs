//! Deletes the tables that neither of the last two checkpoints needs, and the history below the
//! prune floor.
//!
//! The tables of a checkpoint that a peer is fetching are kept. Otherwise each new checkpoint could
//! delete the tables before the peer had them all, and the peer might never finish.

use std::collections::BTreeMap;
use std::io;

use mendlog_base::Instant;
use mendlog_datadir::superblock::Critical;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Finished;
use mendlog_state::index::schedule;
use mendlog_store::{FileName, Geometry, PruneFloor, TableKind, TableName};

use super::{CheckpointSet, lists};
use crate::Lane;

/// The most log files that one job removes. The disk frees their space slowly, so as not to delay
/// commits, and the state machine cannot be opened until the job ends. The limit keeps that wait
/// short.
const LOG_FILES_PER_JOB: usize = 16;

/// Lists the disk after each new checkpoint, and deletes what is obsolete.
#[derive(Default)]
pub(super) struct FileGc {
    /// How many segments the current checkpoint covered when files were last deleted. A different
    /// count now means that there is a new checkpoint to clean up after.
    cleaned_up_to_segments: u32,
    /// The prune floor up to which history has been deleted.
    removed: PruneFloor,
    /// Records how the start of the ID window (the *horizon*) has moved. Each key is a number of
    /// epochs that have left the window. Its value is the first checkpoint, identified by its
    /// segment count, at which that many had left.
    ///
    /// A checkpoint needs only the index runs that are inside its own window. So this map tells
    /// which runs to keep for a peer that is still fetching an older checkpoint.
    first_checkpoint_by_horizon: BTreeMap<u32, u32>,
    listing: bool,
    /// When the files may be listed again, after a listing that failed or left work undone.
    not_before: Instant,
    /// Whether a job is deleting files.
    pub removing: bool,
}

impl FileGc {
    /// Whether the history below this floor has been deleted.
    pub fn has_removed(&self, floor: PruneFloor) -> bool {
        self.removed >= floor && !self.removing
    }

    /// Starts a job to list the disk's files, if there is a new checkpoint or more history may be
    /// deleted. `removable` is the boundary below which history may be deleted now.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        checkpoints: &CheckpointSet,
        recorded: Option<&Critical>,
        removable: PruneFloor,
    ) {
        self.removed = self.removed.min(checkpoints.floor);
        if (self.cleaned_up_to_segments != checkpoints.segments() || self.removed < removable)
            && !self.listing
            && !self.removing
            && is_safe(checkpoints, recorded)
            && cx.due(self.not_before)
        {
            self.listing = true;
            cx.run(Lane::Background, "list files", |store| {
                Finished::Listed(store.disk().list())
            });
        }
    }

    /// Starts deleting the obsolete files in a listing. `wanted` lists the checkpoints, besides the
    /// current and previous ones, whose files must be kept, each identified by its segment count.
    pub fn on_listed(
        &mut self,
        cx: &mut Context,
        files: io::Result<Vec<FileName>>,
        checkpoints: &CheckpointSet,
        recorded: Option<&Critical>,
        wanted: &[u32],
        removable: PruneFloor,
    ) {
        self.listing = false;
        if !is_safe(checkpoints, recorded) {
            return;
        }
        let Ok(mut files) = files else {
            self.not_before = cx.now + cx.tuning.timeout;
            return;
        };
        let geometry = cx.store.geometry();
        if let Some(manifest) = checkpoints.manifest() {
            let first_seen = self
                .first_checkpoint_by_horizon
                .entry(manifest.horizon_epochs(geometry));
            first_seen.or_insert(checkpoints.segments());
        }
        let client_tables = tables_among(&files, TableKind::Clients);
        let snapshots = tables_among(&files, TableKind::Snapshot);
        // The previous checkpoint's manifest may be damaged now and repaired later. While the
        // manifest is unreadable, keep every table that it could list.
        let manifests = checkpoints.manifests.as_ref();
        let unread = checkpoints
            .previous
            .filter(|_| manifests.is_none_or(|it| it.previous.is_none()));
        let wanted = wanted
            .iter()
            .copied()
            .chain(unread.map(|it| it.manifest.name.end));
        let wanted: Vec<(u32, u32)> = wanted.map(|it| (it, self.horizon_epochs_at(it))).collect();
        let is_wanted = |name: TableName| {
            wanted
                .iter()
                .any(|&(segments, horizon_epochs)| match name.kind {
                    TableKind::Run | TableKind::Keys
                        if name.first / geometry.epoch_segments() < horizon_epochs =>
                    {
                        false
                    }
                    TableKind::KeptIds => schedule::is_kept_run_needed(
                        &(name.first..name.end),
                        horizon_epochs,
                        geometry,
                    ),
                    TableKind::Clients => is_uncompacted(name, segments, &client_tables),
                    // A snapshot's name begins with the oldest that it refers to, or with 0 for none.
                    TableKind::Snapshot if name.end < segments => snapshots
                        .iter()
                        .any(|it| it.end == segments && (1..=name.end).contains(&it.first)),
                    _ => is_part(name, segments, geometry),
                })
        };
        files.retain(|&file| {
            removable.covers_file(file, geometry)
                || matches!(file, FileName::Table(name) if is_obsolete(cx, checkpoints, name) && !is_wanted(name))
        });
        // Move the log files to the end of the list, so that tables are deleted first. If the
        // superblock is later lost, the next start works out how much history had been pruned from
        // which tables are missing.
        let is_log = |file: &mut FileName| matches!(file, FileName::LogFile(_));
        let log_files: Vec<FileName> = files.extract_if(.., is_log).collect();
        files.extend(log_files.iter().take(LOG_FILES_PER_JOB));
        if log_files.len() <= LOG_FILES_PER_JOB {
            self.removed = removable;
        } else {
            self.not_before = cx.now + cx.tuning.timeout;
        }
        self.cleaned_up_to_segments = checkpoints.segments();
        self.removing = true;
        cx.run(Lane::Background, "remove files", move |store| {
            // Ignore errors. A file that cannot be deleted now is found and tried again after the
            // next checkpoint.
            files.iter().for_each(|&file| _ = store.remove(file));
            store.evict_tables(&files.into_iter().collect());
            Finished::Removed
        });
    }

    /// A lower bound on how many epochs had left the ID window at the checkpoint that covers
    /// `segments` segments.
    fn horizon_epochs_at(&self, segments: u32) -> u32 {
        let reached = self
            .first_checkpoint_by_horizon
            .iter()
            .rfind(|&(_, &first)| first <= segments);
        reached.map_or(0, |(&horizon_epochs, _)| horizon_epochs)
    }
}

fn tables_among(files: &[FileName], kind: TableKind) -> Vec<TableName> {
    let tables = files.iter().filter_map(|file| match *file {
        FileName::Table(name) if name.kind == kind => Some(name),
        _ => None,
    });
    tables.collect()
}

/// Whether the client table `name` was live at the checkpoint that covers `segments` segments:
/// already written, and not yet merged into another table in `all`.
fn is_uncompacted(name: TableName, segments: u32, all: &[TableName]) -> bool {
    let replaces = |other: &TableName| {
        other.first <= name.first && (name.end + 1..=segments).contains(&other.end)
    };
    name.end <= segments && !all.iter().any(replaces)
}

/// Whether files may be deleted: the state machine is open, and the superblock on the disk names
/// the current checkpoints. Until the superblock is updated, a restart would need the older
/// checkpoints' tables.
fn is_safe(checkpoints: &CheckpointSet, recorded: Option<&Critical>) -> bool {
    checkpoints.state_machine.is_some()
        && recorded.is_some_and(|critical| checkpoints.is_recorded(critical))
}

/// Whether a table is no longer needed by the state machine, by either checkpoint, or by a
/// checkpoint that is still being written.
fn is_obsolete(cx: &Context, checkpoints: &CheckpointSet, name: TableName) -> bool {
    let previous = checkpoints
        .manifests
        .as_ref()
        .and_then(|manifests| manifests.previous.as_ref());
    let geometry = cx.store.geometry();
    let horizon_epochs = checkpoints
        .manifest()
        .map_or(0, |it| it.horizon_epochs(geometry));
    // A newer checkpoint may have been written but not installed yet. Keep any table that such a
    // checkpoint could list, even if the state machine no longer uses the table.
    let may_be_listed = match name.kind {
        TableKind::SegmentIndex | TableKind::Epoch | TableKind::AccountTable => true,
        TableKind::KeptIds => {
            schedule::is_kept_run_needed(&(name.first..name.end), horizon_epochs, geometry)
        }
        TableKind::Keys => name.first / geometry.epoch_segments() >= horizon_epochs,
        TableKind::Run => {
            name.first / geometry.epoch_segments() >= horizon_epochs
                && schedule::is_needed(&(name.first..name.end), checkpoints.segments(), geometry)
        }
        TableKind::Snapshot | TableKind::Manifest | TableKind::Clients => {
            name.end > checkpoints.segments()
        }
    };
    let is_previous = || previous.is_some_and(|manifest| lists(manifest, name));
    !(may_be_listed
        || checkpoints.is_in_use(name)
        || is_previous()
        || checkpoints.may_be_unarchived_index(name))
}

/// Whether a table (an index run, a key table, a snapshot or a manifest) may belong to the checkpoint that
/// covers `segments` segments.
fn is_part(name: TableName, segments: u32, geometry: Geometry) -> bool {
    match name.kind {
        TableKind::Run => schedule::is_listed(&(name.first..name.end), segments, geometry),
        TableKind::Keys => name.end <= segments,
        _ => name.end == segments,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A peer may claim to be fetching a checkpoint of billions of segments. Listing that
    /// checkpoint's index runs for each file would block the replica for many seconds.
    #[test]
    fn a_peer_that_claims_to_be_fetching_billions_of_segments_costs_no_more_than_any_other() {
        let run = TableName {
            kind: TableKind::Run,
            first: 0,
            end: 512,
        };
        let bytes = |segments| {
            allocation_counter::measure(|| assert!(is_part(run, segments, Geometry::STANDARD)))
                .bytes_total
        };

        assert_eq!(bytes(u32::MAX), bytes(4000));
    }
}
