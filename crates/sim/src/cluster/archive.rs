//! Operations and assertions on the archive, for scripted tests.

use std::sync::Arc;

use mendlog_replica::ArchiveStatus;

use super::Cluster;
use crate::check::{Guarantee, ensure};
use crate::{SimulatedBucket, millis};

impl Cluster {
    /// One of the archive's buckets.
    pub fn bucket(&self, nth: usize) -> Arc<SimulatedBucket> {
        self.world.buckets[nth].clone()
    }

    /// Adds an empty bucket to the archive. Each replica begins to use it after its next start.
    pub fn add_bucket(&mut self) -> &mut Self {
        let bucket = SimulatedBucket::new(self.world.buckets.len() as u8, self.world.setup.seed);
        self.world.buckets.push(Arc::new(bucket));
        self
    }

    /// The archive section of a replica's status.
    #[track_caller]
    pub fn archive_status(&self, replica: u8) -> ArchiveStatus {
        self.status(replica)
            .archive
            .expect("the replica has no archive")
    }

    /// How many epochs have ended, taking the highest count that any running replica reports.
    /// Returns 0 if no running replica has an archive.
    pub fn ended_epochs(&self) -> u32 {
        let statuses = self
            .running()
            .iter()
            .filter_map(|replica| self.status(replica.0).archive);
        statuses
            .map(|status| status.ended_epochs)
            .max()
            .unwrap_or(0)
    }

    /// Asserts that the archive catches up. Every bucket must eventually hold the whole committed
    /// log and every epoch that has ended. An `Archived` entry must record those epochs, and all
    /// running replicas must report a healthy archive with no lag.
    #[track_caller]
    pub fn assert_archived(&mut self) -> &mut Self {
        let has_converged = |cluster: &Self| {
            let epochs = cluster.ended_epochs();
            cluster.running().iter().all(|replica| {
                let status = cluster.archive_status(replica.0);
                status.lag.is_zero()
                    && status.archived_epochs == epochs
                    && cluster.status(replica.0).applied == cluster.world.truth.commit_position()
                    && status
                        .buckets
                        .iter()
                        .all(|it| it.health.label() == "healthy" && it.verified_epochs == epochs)
            })
        };
        let is_whole = |cluster: &Self, nth| {
            let (world, epochs) = (&cluster.world, cluster.ended_epochs());
            match world.archived_blocks(nth) {
                blocks if blocks < world.truth.committed().len() => {
                    Err(format!("the log stops at block {blocks}"))
                }
                _ if epochs > 0 => world.audit_epochs(nth, 0, epochs),
                _ => Ok(()),
            }
        };
        let buckets = 0..self.world.buckets.len();
        let is_done = |cluster: &Self| {
            has_converged(cluster) && buckets.clone().all(|nth| is_whole(cluster, nth).is_ok())
        };
        let deadline = self.world.now() + Self::RECOVERY * 4;
        while !is_done(self) {
            ensure!(
                self.world.now() < deadline,
                Guarantee::Durable,
                "the archive did not catch up: {:?}\n{:#?}\n{}",
                buckets.map(|nth| is_whole(self, nth)).collect::<Vec<_>>(),
                self.running()
                    .iter()
                    .map(|replica| format!("{:?}", self.archive_status(replica.0)))
                    .collect::<Vec<_>>(),
                self.describe()
            );
            self.run_for(millis(500));
        }
        self
    }
}
