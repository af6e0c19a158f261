//! What must hold before a plan changes anything: every store is accounted for, the old cluster
//! has stopped, and the sources hold nothing new.
//!
//! An old cluster that is running goes on acknowledging payments until it next reaches a store, and
//! the new ledger would lack them.

use mendlog_archive::{Addresses, Archive, Roster};
use mendlog_base::ReplicaSet;
use mendlog_checker::{Loss, LossKind};
use mendlog_ledger::StoreName;
use mendlog_vsr::Quorums;

use super::pool::Pool;
use super::source::Sources;
use super::{Plan, RestoreError};

impl Plan {
    /// Fails unless each of the ledger's stores was read, or is declared gone.
    pub fn expect_stores_declared(&self, sources: &Sources) -> Result<(), RestoreError> {
        // A stored plan may be resumed with other flags.
        if let Some(name) = self.report().stores.first()
            && sources.without_unused_stores()?.buckets.is_empty()
        {
            return Err(RestoreError::UnreadStore(name.clone()));
        }
        let is_declared = |name: &str| {
            sources
                .gone
                .iter()
                .any(|it| StoreName::of(it) == StoreName::of(name))
        };
        match self
            .report()
            .unread_stores
            .iter()
            .find(|it| !is_declared(it))
        {
            Some(name) => Err(RestoreError::UnreadStore(name.clone())),
            None => Ok(()),
        }
    }

    /// Fails unless a majority of the old replicas have stopped. Half are not enough, since the other
    /// half could go on with one that starts on an empty disk. `stopped` are those that were shown
    /// to be, or are declared gone. A replica whose own disk was read counts too.
    pub fn expect_stopped(&self, stopped: ReplicaSet) -> Result<(), RestoreError> {
        let report = self.report();
        let quorums = Quorums::of(report.old_replicas);
        let unknown = quorums.everyone().minus(stopped).minus(report.locked);
        if quorums.everyone().len() - unknown.len() < quorums.majority() {
            return Err(RestoreError::NotStopped(unknown));
        }
        Ok(())
    }

    /// Runs the checker again, and fails if the sources now hold anything that the plan neither
    /// keeps nor lists.
    pub fn expect_current(&self, sources: &Sources) -> Result<(), RestoreError> {
        let pool = Pool::open(sources)?;
        let now = mendlog_checker::check(&pool.for_checker(), &self.kept_log())?;
        let is_own = |it: &Loss| {
            it.incarnation == Some(self.founding.incarnation) || it.id == self.head().hash
        };
        let is_listed = |it: &Loss| {
            self.report()
                .losses
                .iter()
                .any(|old| (old.id, old.incarnation) == (it.id, it.incarnation))
        };
        // An interrupted run of this plan may have torn a block on a disk. A hole is no new entry.
        let is_torn = |it: &Loss| {
            matches!(it.kind, LossKind::Unreadable | LossKind::Hole) && it.incarnation.is_none()
        };
        let mut losses = now.losses.into_iter();
        match losses.find(|it| !is_own(it) && !is_listed(it) && !is_torn(it)) {
            Some(loss) => Err(RestoreError::StalePlan(Box::new(loss))),
            None => Ok(()),
        }
    }
}

/// A request, written to the archive, that every running replica of the ledger show itself.
pub struct RollCall {
    archives: Vec<Archive>,
    number: u64,
}

impl RollCall {
    /// Writes the request. `number` must be freshly random.
    pub fn begin(plan: &Plan, sources: &Sources, number: u64) -> Result<Self, RestoreError> {
        let archives = plan.archives(&sources.without_unused_stores()?, plan.parent);

        for archive in &archives {
            archive.call_roll(number)?;
        }
        Ok(Self { archives, number })
    }

    /// Where the ledger's replicas have said that they listen. The caller should ask there too,
    /// since a replica that can no longer write to the archive cannot answer the request.
    pub fn addresses(&self) -> Result<Vec<Addresses>, RestoreError> {
        let mut found = Vec::new();
        for bucket in self.archives.iter().map(|it| it.bucket()) {
            found.extend(Roster::read(bucket)?.addresses(bucket)?);
        }
        Ok(found)
    }

    /// Whether a replica has shown itself. A running one does so at its next probe of a store that it
    /// can write to.
    pub fn is_answered(&self) -> Result<bool, RestoreError> {
        for archive in &self.archives {
            if archive.is_call_answered(self.number)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
