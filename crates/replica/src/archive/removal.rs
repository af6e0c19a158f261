//! Holds back the pruning of history until the buckets have been checked again.
//!
//! An epoch is read back when it is uploaded, and may be deleted a day later. A bucket can lose
//! objects in between, and the replicas all delete at about the same time. So just before a replica
//! prunes an epoch, it or a peer downloads that epoch from each bucket, checks it by hash, and
//! uploads whatever is lacking. This *recheck* is made for one epoch at a time, so that its result
//! is used while it is fresh. If the floor has risen without one, as it does on the peers' word, the
//! recheck comes before the files are removed.

use mendlog_store::{Address, FileName, Geometry, TableKind};

use crate::apply::CheckpointSet;

/// How far the removal of history has been allowed to go.
#[derive(Default)]
pub(super) struct Removal {
    /// How many epochs have no history left, or were rechecked just before their removal began. It is
    /// `None` until the disk has been listed.
    cleared: Option<u32>,
    /// Whether the next epoch has been rechecked in every bucket.
    pub is_next_rechecked: bool,
}

impl Removal {
    /// The number of the epoch to recheck next, if the replica has pruned it or `would_prune` it.
    pub fn next(&mut self, pruned_epochs: u32, would_prune: bool) -> Option<u32> {
        // The floor goes down for a replay, and the files then come back.
        if self.cleared > Some(pruned_epochs) {
            self.cleared = Some(pruned_epochs);
            self.is_next_rechecked = false;
        }
        self.cleared
            .filter(|&cleared| cleared < pruned_epochs || would_prune)
    }

    /// How many epochs' files may be removed.
    pub fn epochs(&self) -> u32 {
        self.cleared
            .map_or(0, |cleared| cleared + u32::from(self.is_next_rechecked))
    }

    /// Handles a listing of the disk, after which the files of [`Self::epochs`] are removed.
    pub fn on_listed(
        &mut self,
        files: &[FileName],
        checkpoints: &CheckpointSet,
        geometry: Geometry,
    ) {
        let floor = checkpoints.floor;
        let epoch_of = |file: &FileName| match *file {
            FileName::LogFile(number) => {
                let first = Address::Log(number * u64::from(geometry.log_file_blocks));
                checkpoints.epoch_of(first).map_or(0, |epoch| epoch.number)
            }
            FileName::Table(name) => name.first / geometry.epoch_segments(),
            _ => 0,
        };
        // A rebuilt replica has fetched the table of every epoch, and none of the history that those
        // tables list. To recheck such epochs, it would have to download the whole archive.
        let has_history = |file: &&FileName| !matches!(file, FileName::Table(name) if name.kind == TableKind::Epoch);
        let pruned = files
            .iter()
            .filter(has_history)
            .filter(|&&it| floor.covers_file(it, geometry));
        let oldest = pruned.map(epoch_of).min().unwrap_or(floor.epochs(geometry));
        let cleared = Some(self.epochs().max(oldest).min(floor.epochs(geometry)));
        self.is_next_rechecked &= cleared == self.cleared;
        self.cleared = cleared;
    }
}
