//! Checks each prune floor that a replica records, and each file of history that it removes. The
//! prune floor is the boundary below which a replica may delete its local history.
//!
//! Deleting history too early would affect clients only if the other copies were lost as well, so
//! this checker catches the deletion itself.

use std::collections::BTreeMap;

use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_replica::RecordedLog;
use mendlog_store::{FileName, PruneFloor, TableKind};

use super::World;
use crate::check::{Guarantee, ensure};

/// The prune floors that the replicas have recorded on their disks.
#[derive(Default)]
pub(super) struct PruningChecker {
    /// For each replica, the prune floor in the last superblock that it flushed.
    flushed: BTreeMap<ReplicaId, PruneFloor>,
}

impl PruningChecker {
    pub fn observe_flushed_superblock(&mut self, replica: ReplicaId, block: &[u8]) {
        self.flushed
            .extend(RecordedLog::decode(block).map(|recorded| (replica, recorded.floor)));
    }
}

impl World {
    /// The highest prune floor that any of these replicas has flushed.
    pub(crate) fn highest_floor(&self, among: ReplicaSet) -> PruneFloor {
        let floors = among
            .iter()
            .filter_map(|it| self.pruning_checker.flushed.get(&it));
        floors.copied().max().unwrap_or_default()
    }

    /// Checks that a prune floor of `epochs` epochs covers only epochs that the committed log
    /// declares archived.
    pub(crate) fn check_floor(&self, replica: ReplicaId, epochs: u32) {
        let archived = self.archive_checker.archived;
        ensure!(
            epochs <= archived,
            Guarantee::Durable,
            "replica {replica} pruned {epochs} epochs, and the log calls only {archived} archived"
        );
    }

    /// Checks the removal of a file. A replica may remove history only below the prune floor in its
    /// flushed superblock, and only if every bucket has that history. A bucket in which a fault has
    /// destroyed objects is exempt from the check.
    pub(super) fn check_removal(&self, replica: ReplicaId, file: FileName) {
        let geometry = self.setup.geometry;
        let is_history = match file {
            FileName::LogFile(_) => true,
            FileName::Table(name) => {
                matches!(name.kind, TableKind::SegmentIndex | TableKind::Epoch)
            }
            _ => false,
        };
        if !is_history {
            return;
        }
        let floor = self
            .pruning_checker
            .flushed
            .get(&replica)
            .copied()
            .unwrap_or_default();
        // The check is waived for a disk that has had faults injected, because a fault may have
        // dropped the superblock write that raised the prune floor.
        ensure!(
            floor.covers_file(file, geometry) || self.drive(replica).medium.tampered,
            Guarantee::Durable,
            "replica {replica} removed {file}, and its superblock has {floor:?}"
        );
        ensure!(
            !self.buckets.is_empty(),
            Guarantee::Durable,
            "replica {replica} removed {file}, with no archive"
        );
        let FileName::LogFile(number) = file else {
            return;
        };
        let blocks = self
            .truth
            .committed()
            .chunks(geometry.log_file_blocks as usize)
            .nth(number as usize);
        let names: Vec<_> = blocks
            .unwrap_or_default()
            .iter()
            .map(|block| block.block().name())
            .collect();
        for nth in (0..self.buckets.len()).filter(|&nth| !self.buckets[nth].service().is_harmed) {
            let has_all = self
                .archive(nth)
                .is_some_and(|archive| archive.read(&names).iter().all(Result::is_ok));
            ensure!(
                has_all,
                Guarantee::Durable,
                "replica {replica} removed {file}, which bucket {nth} lacks"
            );
        }
    }
}
