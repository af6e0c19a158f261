//! What must hold before a plan changes anything: every store is accounted for, every old cluster
//! has stopped, and the sources hold nothing new.
//!
//! An old cluster that is running goes on acknowledging payments until it next reaches a store, and
//! the new ledger would lack them. Silence never shows that a replica has stopped, whether at an
//! address or in a store. Nor does a locked directory, which the replica may have left for a copy.
//! Only a [seal](super::seal) or the operator can say so.

use std::ops::Range;
use std::sync::Arc;

use mendlog_archive::{Addresses, Archive, MetadataError, Roster};
use mendlog_base::{Hash, ReplicaId, ReplicaSet};
use mendlog_checker::{Loss, LossKind};
use mendlog_datadir::superblock::mark_superseded;
use mendlog_store::{Disk, FileName};
use mendlog_vsr::Quorums;

use super::contents::Contents;
use super::marker::Marker;
use super::pool::Pool;
use super::source::Sources;
use super::{Plan, RestoreError, Survey, SurveyError, SurveyedDisk, unless_missing};

/// A replica of some incarnation.
pub type OldReplica = (u64, ReplicaId);

/// Surveys a disk, unless nothing says whose it is.
fn survey(disk: &Arc<dyn Disk>) -> Result<Option<Survey>, SurveyError> {
    match Survey::take_for_salvage(disk.clone(), None) {
        Err(SurveyError::Unassigned) => Ok(None),
        survey => survey.map(Some),
    }
}

impl Plan {
    /// Fails unless each of the ledger's stores was read, or is declared gone.
    pub fn expect_stores_declared(&self, sources: &Sources) -> Result<(), RestoreError> {
        // A stored plan may be resumed with other stores than it read.
        let census = &self.report().census;
        let given = sources.without_unused_stores()?.buckets;
        let is_left_out = |name: &&String| given.iter().all(|it| it.name() != *name);
        let left_out = census.stores.iter().filter(is_left_out);
        let mut unread = census.unread_stores.iter().chain(left_out);
        match unread.find(|it| !sources.is_gone(it)) {
            Some(name) => Err(RestoreError::UnreadStore(name.clone())),
            None => Ok(()),
        }
    }

    /// The members that a disk stands for, among those that this plan replaces.
    fn replaced_on(&self, survey: &Survey) -> Result<Vec<OldReplica>, RestoreError> {
        let evidence = &survey.evidence;
        if !evidence.is_used() || evidence.metadata.ledger != self.founding.ledger {
            return Ok(Vec::new());
        }
        let mut own = survey.incarnations()?;
        own.retain(|&own| self.report().census.incarnations().any(|it| it == own));
        Ok(own.into_iter().map(|it| (it, survey.replica())).collect())
    }

    /// Keeps any replica from starting on a salvaged disk, if this plan replaces its cluster. Call this
    /// before the plan is published. The mark holds the plan, since it changes the plan that the same
    /// sources would give.
    pub fn close(&self, disk: &Arc<dyn Disk>) -> Result<(), RestoreError> {
        let by = self.founding.incarnation;
        let file = FileName::Superseded(by);
        let Some(survey) = survey(disk)? else {
            return Ok(());
        };
        let replaced = self.replaced_on(&survey)?;
        let Some(&(_, replica)) = replaced.first().filter(|_| !self.is_rehearsal) else {
            return Ok(());
        };
        mark_superseded(&**disk, by)?;
        if Marker::read(&**disk, file)?.is_none() {
            // A full disk has room only for the name, which is enough to close it.
            Marker::write_to(&**disk, file, replica, self).ok();
        }
        Ok(())
    }

    /// Whether an earlier run of this plan has [closed](Self::close) one of the salvaged disks.
    pub(super) fn has_closed_any(&self, sources: &Sources) -> Result<bool, RestoreError> {
        let mark = FileName::Superseded(self.founding.incarnation);
        for disk in &sources.disks {
            if disk.list()?.contains(&mark) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails unless a majority of each cluster on the list are gone. Half are not enough, since the
    /// other half could go on with one that starts on an empty disk.
    pub fn expect_stopped(&self, is_gone: impl Fn(OldReplica) -> bool) -> Result<(), RestoreError> {
        for cluster in &self.report().census.clusters {
            let may_run = |&replica: &ReplicaId| !is_gone((cluster.incarnation, replica));
            let quorums = Quorums::of(cluster.replicas);
            let unknown: ReplicaSet = quorums.everyone().iter().filter(may_run).collect();
            if quorums.everyone().len() - unknown.len() < quorums.majority() {
                return Err(RestoreError::NotStopped(cluster.incarnation, unknown));
            }
        }
        Ok(())
    }

    /// Runs the checker again, and fails if the sources now hold anything that the plan neither
    /// keeps nor lists, or if they lack a disk on which its list rests.
    pub fn expect_current(&self, sources: &Sources) -> Result<(), RestoreError> {
        let mut pool = Pool::open(sources)?;
        // A salvaged disk's machine may run this restore's own cluster by now, on another disk.
        for disk in pool.disks.iter_mut().filter(|_| !self.is_in_place()) {
            disk.watermark.take_if(|it| it.founding == self.founding);
        }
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
        // Publishing would mark an earlier incarnation as replaced, and refuses any other.
        let is_unlisted = |&named: &u64| {
            pool.founding(named).generation() < self.founding.generation()
                && self.report().census.incarnations().all(|it| it != named)
        };
        let named = mendlog_checker::named_incarnations(&pool.for_checker())?;
        match named.into_iter().find(is_unlisted) {
            Some(it) => Err(RestoreError::UnlistedCluster(it)),
            None => self.expect_same_disks(&pool),
        }
    }

    /// Like [`expect_current`](Self::expect_current), but another machine may have confirmed the same
    /// plan meanwhile. What that one has written is then this plan's own.
    pub(super) fn expect_current_or_begun(
        &mut self,
        sources: &Sources,
    ) -> Result<(), RestoreError> {
        let checked = self.expect_current(sources);
        if checked.is_ok() || self.is_numbered() {
            return checked;
        }
        self.adopt_incarnation(sources)?;
        match self.is_numbered() {
            true => self.expect_current(sources),
            false => checked,
        }
    }

    /// Until a plan has taken effect, the old cluster may go on. So what the plan says of a disk holds
    /// only if that disk is read again.
    fn expect_same_disks(&self, pool: &Pool) -> Result<(), RestoreError> {
        let is_given = |old: &SurveyedDisk| {
            pool.disks.iter().any(|it| {
                let now = &it.survey.evidence;
                (&it.name, now.metadata.log_view(), now.last())
                    == (&old.name, old.log_view, old.last)
            })
        };
        let disks = self.report().disks.iter();
        let mut used = disks.filter(|it| it.is_witness || it.last.blocks > 0);
        let Some(left_out) = used.find(|it| !is_given(it)) else {
            return Ok(());
        };
        let has_taken_effect = self.is_published(&pool.sources)?
            || self.is_stored(&pool.sources)?
            || (pool.disks.iter()).any(|it| it.survey.founding() == Some(self.founding));
        match has_taken_effect {
            true => Ok(()),
            false => Err(RestoreError::DiskLeftOut(left_out.name.clone())),
        }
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

    /// Where each incarnation's replicas have said that they listen. The caller should ask there too,
    /// since a replica that can no longer write to the archive cannot answer the request.
    pub fn addresses(&self) -> Result<Vec<(u64, Addresses)>, RestoreError> {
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
