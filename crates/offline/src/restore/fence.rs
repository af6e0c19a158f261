//! What must hold before a plan changes anything: every store is accounted for, the old cluster
//! has stopped, and the sources hold nothing new.
//!
//! An old cluster that is running goes on acknowledging payments until it next reaches a store, and
//! the new ledger would lack them.

use std::ops::Range;

use mendlog_archive::{Addresses, Archive, MetadataError, Roster};
use mendlog_base::{Hash, ReplicaSet};
use mendlog_checker::{Loss, LossKind};
use mendlog_ledger::StoreName;
use mendlog_vsr::Quorums;

use super::contents::Contents;
use super::pool::Pool;
use super::source::Sources;
use super::{Plan, RestoreError, unless_missing};

impl Plan {
    /// Fails unless each of the ledger's stores was read, or is declared gone.
    pub fn expect_stores_declared(&self, sources: &Sources) -> Result<(), RestoreError> {
        let is_declared = |name: &str| {
            sources
                .gone
                .iter()
                .any(|it| StoreName::of(it) == StoreName::of(name))
        };
        // A stored plan may be resumed with fewer stores than it read, though perhaps by other URLs.
        let report = self.report();
        let given = sources.without_unused_stores()?.buckets;
        let is_left_out = |name: &&String| {
            given.len() < report.stores.len() && given.iter().all(|it| it.name() != *name)
        };
        let mut unread = report
            .unread_stores
            .iter()
            .chain(report.stores.iter().filter(is_left_out));
        match unread.find(|it| !is_declared(it)) {
            Some(name) => Err(RestoreError::UnreadStore(name.clone())),
            None => Ok(()),
        }
    }

    /// Fails unless a majority of the old replicas have stopped. Half are not enough, since the other
    /// half could go on with one that starts on an empty disk. `stopped` are those that were shown
    /// to be, or are declared gone. A replica whose own disk was read counts too.
    pub fn expect_stopped(&self, stopped: ReplicaSet) -> Result<(), RestoreError> {
        self.expect_stopped_despite(stopped, ReplicaSet::NONE)
    }

    /// Like [`expect_stopped`](Self::expect_stopped), but no disk counts for a replica whose machine
    /// is `unreachable`. That disk may be a snapshot, and the replica may still be running.
    pub fn expect_stopped_despite(
        &self,
        stopped: ReplicaSet,
        unreachable: ReplicaSet,
    ) -> Result<(), RestoreError> {
        let report = self.report();
        let locked = report.locked.minus(unreachable);
        let quorums = Quorums::of(report.old_replicas);
        let unknown = quorums.everyone().minus(stopped).minus(locked);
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
        // A hole has no hash, so it is known by its place.
        let key = |it: &Loss| {
            (
                it.id,
                it.incarnation,
                (it.kind == LossKind::Hole).then(|| it.blocks.clone()),
            )
        };
        let is_listed = |it: &Loss| self.report().losses.iter().any(|old| key(old) == key(it));
        for loss in now
            .losses
            .into_iter()
            .filter(|it| !is_own(it) && !is_listed(it))
        {
            let is_harmless = match loss.kind {
                // An interrupted run of this plan may have torn a block on a disk.
                LossKind::Unreadable => loss.incarnation.is_none() && loss.id == Hash::ZERO,
                LossKind::Hole => self.can_read(&pool.sources, &loss.blocks)?,
                _ => false,
            };
            if !is_harmless {
                return Err(RestoreError::StalePlan(Box::new(loss)));
            }
        }
        Ok(())
    }

    /// Runs [`expect_current`](Self::expect_current) if a published plan is given a store that it has
    /// not marked. Below level 4, a `superseded` object is the only record that a loss was accepted.
    pub(super) fn expect_further_stores_covered(
        &self,
        sources: &Sources,
    ) -> Result<(), RestoreError> {
        let sources = &sources.without_unused_stores()?;
        if self.is_rehearsal || !self.is_published(sources)? {
            return Ok(());
        }
        for earlier in Contents::read(&sources.buckets)?.foundings() {
            if earlier.is_rehearsal() || earlier.generation() >= self.founding.generation() {
                continue;
            }
            for archive in self.archives(sources, earlier.incarnation) {
                if MetadataError::allow_lost(archive.superseded_by())?
                    .flatten()
                    .is_none()
                {
                    return self.expect_current(sources);
                }
            }
        }
        Ok(())
    }

    /// Whether these blocks of the kept log can be had, if only by splicing more than the checker does.
    fn can_read(&self, sources: &Sources, blocks: &Range<u64>) -> Result<bool, RestoreError> {
        let source = self.source(sources)?;
        for run in self
            .runs(blocks.start)
            .iter()
            .filter(|it| it.first < blocks.end)
        {
            if unless_missing(run.read(&source))?.is_none() {
                return Ok(false);
            }
        }
        Ok(blocks.start >= self.chain.start().blocks)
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
