//! Lets each seat of a restored cluster be filled once, if the anchors could miss that cluster's start.
//!
//! A cluster whose log records no store may start on other stores, or on none. Its plan would then
//! look unused for ever, and a second set of directories would be a second ledger of one incarnation.
//! So each directory first takes its seat, by an object in the stores that names its owner.

use mendlog_base::ReplicaId;
use mendlog_vsr::Quorums;

use super::{Plan, RestoreError, Sources};

impl Plan {
    /// Whether the new cluster can start with no record in this plan's anchors.
    pub fn can_start_unseen(&self) -> bool {
        !self.is_rehearsal && self.recorded_stores().is_empty()
    }

    /// The owner of each seat, if it has been taken.
    pub(super) fn seat_owners(&self, sources: &Sources) -> Result<Vec<Option<u64>>, RestoreError> {
        let sources = sources.without_unused_stores()?;
        let mut owners = vec![None; self.cluster.replicas.into()];
        for archive in self.archives(&sources, self.founding.incarnation) {
            for (owner, seat) in owners.iter_mut().zip(0..) {
                *owner = owner.or(archive.seat_owner(seat)?);
            }
        }
        Ok(owners)
    }

    /// Whether so many of these seats are taken that the cluster could have started.
    pub(super) fn are_enough_to_start(&self, owners: &[Option<u64>]) -> bool {
        owners.iter().flatten().count() >= Quorums::of(self.cluster.replicas).cold_start()
    }

    /// Takes a seat in every store. Fails if another owner has it in any.
    pub(super) fn take_seat(
        &self,
        sources: &Sources,
        seat: ReplicaId,
        owner: u64,
    ) -> Result<(), RestoreError> {
        let sources = sources.without_unused_stores()?;
        let mut archives = self.archives(&sources, self.founding.incarnation);
        // In one order, so that one of two rivals gets them all.
        archives.sort_by(|a, b| a.bucket().name().cmp(b.bucket().name()));
        for archive in archives {
            if archive.take_seat(seat.0, owner)? != owner {
                return Err(RestoreError::SeatTaken(seat));
            }
        }
        Ok(())
    }
}
