//! Puts a plan in force: asks first, then fences the anchors, and then reads the sources again.
//!
//! The *fence* is the anchors' record of the new incarnation. Every cold start and every other plan
//! writes to a majority of the same anchors, so none can miss it. It is final, and so comes only after
//! all that could still refuse the plan. Otherwise a mistaken plan would stop a healthy cluster.
//!
//! The operator says that the old cluster has stopped before the fence is written. That is safe because
//! the token covers the cluster's last cold start, and a later one refuses the plan.

use mendlog_archive::{
    Anchor, MetadataError, OutageCause, Record, Register, RegisterError, generation,
};

use super::register::{self, LastStart};
use super::{OldReplica, Plan, RestoreError, Sources};

/// The most stores that a cluster can have.
const MAX_STORES: usize = 2;

impl Plan {
    /// Checks that the plan is safe to carry out, draws its incarnation, and fences the anchors. Call
    /// this after the [roll call](super::RollCall), and before any disk is written to.
    ///
    /// `is_gone` is the operator's word on replicas that no seal accounts for. `fresh` must be random.
    /// After [`RestoreError::Outrun`], call it again.
    pub fn confirm(
        &mut self,
        sources: &Sources,
        is_gone: impl Fn(OldReplica) -> bool,
        fresh: u64,
    ) -> Result<(), RestoreError> {
        self.expect_stores_declared(sources)?;
        self.expect_current_or_begun(sources)?;
        let sealed = self.sealed_replicas(sources)?;
        let stopped = self.sealed_incarnations(sources)?;
        self.expect_stopped(|it| sealed.contains(&it) || stopped.contains(&it.0) || is_gone(it))?;
        self.adopt_incarnation(sources)?;
        self.register_to_fence(sources)?;
        self.draw_incarnation(sources, fresh)?;
        if self.fence(sources, fresh)? {
            // An upload may have been on its way while the sources were being read.
            let checked = self.expect_current(sources);
            checked.map_err(|it| RestoreError::AfterFence(Box::new(it)))?;
        }
        Ok(())
    }

    /// Writes the plan's record to a majority of the anchors, unless an earlier run has. Returns whether
    /// it wrote. Afterwards, [`has_run`](Self::has_run) sees every cold start of the new cluster.
    pub fn fence(&self, sources: &Sources, fresh: u64) -> Result<bool, RestoreError> {
        let Some(mut register) = self.register_to_fence(sources)? else {
            return Ok(false);
        };
        // The fence changes the plan that the same sources give, so a later run must find this one.
        self.store(sources)?;
        let clusters = self.report().census.clusters.iter();
        let record = Record {
            incarnation: self.founding.incarnation,
            token: Some(self.report().token.0),
            unsettled: clusters.map(|it| it.incarnation).collect(),
            sealed: self.sealed_incarnations(sources)?,
            anchors: match self.is_latest_in(&register) && !register.anchors().is_empty() {
                true => register.anchors(),
                false => self.enrol_anchors(&mut register, sources, fresh)?,
            },
            time: self.kept.time,
            ..Record::default()
        };
        register.write(record, fresh)?;
        Ok(true)
    }

    /// The register, if the plan has yet to be recorded in it. Fails if the plan may not be.
    fn register_to_fence(&self, sources: &Sources) -> Result<Option<Register>, RestoreError> {
        if self.is_rehearsal || !self.has_archive {
            return Ok(None);
        }
        let register = register::read(sources, self.founding.ledger)?;
        let own = self.founding.generation();
        // A rival that lost may have left its record in a minority, so only the latest one counts.
        let rival = (register.latest()).filter(|it| generation(it.incarnation) == own);
        let rival = rival.filter(|_| !self.is_latest_in(&register));
        let later = (register.records()).find(|it| generation(it.incarnation) > own);
        if let Some(other) = later.or(rival) {
            return Err(RestoreError::Overtaken(other.incarnation));
        }
        if !register.has_majority() {
            return Err(RestoreError::TooFewAnchors(register.missing()));
        }
        if self.is_latest_in(&register) {
            // The record alone may be in a minority. Each of these comes only after a whole fence.
            let is_in_force = register::has_started(&register, self.founding.incarnation)
                || self.is_published(sources)?
                || self.is_stored(sources)?;
            return Ok((!is_in_force).then_some(register));
        }
        if self.planned_after(sources)? != register::last_start(&register) {
            return Err(RestoreError::StartedSince);
        }
        Ok(Some(register))
    }

    fn is_latest_in(&self, register: &Register) -> bool {
        (register.latest()).is_some_and(|it| it.incarnation == self.founding.incarnation)
    }

    /// The last start that the token covers. A plan that no store has it for covers none.
    pub(super) fn planned_after(&self, sources: &Sources) -> Result<LastStart, RestoreError> {
        if self.follows.is_some() {
            return Ok(self.follows);
        }
        for archive in self.archives(sources, self.founding.incarnation) {
            if let Some(stored) = MetadataError::allow_lost(archive.last_start())? {
                return Ok(stored);
            }
        }
        Ok(None)
    }

    /// The new cluster's anchors: the stores that it will have, and the third anchor if those are two.
    fn enrol_anchors(
        &self,
        register: &mut Register,
        sources: &Sources,
        fresh: u64,
    ) -> Result<Vec<Anchor>, RestoreError> {
        let mut stores = self
            .lasting_sources(&sources.without_unused_stores()?)
            .buckets;
        stores.sort_by_key(|it| register.anchor_at(it.name()).is_none());
        let mut set: Vec<Anchor> = Vec::new();
        for store in stores.iter().take(MAX_STORES) {
            let known = register.anchor_at(store.name());
            match known.map_or_else(|| register.enrol(store.name(), true, fresh), Ok) {
                Ok(anchor) if set.contains(&anchor) => {}
                Ok(anchor) => set.push(anchor),
                Err(RegisterError::Unavailable(it))
                    if it.cause == OutageCause::Duplicate && !set.is_empty() => {}
                Err(error) => return Err(error.into()),
            }
        }
        if set.is_empty() {
            return Err(RestoreError::EmptyArchive);
        }
        let present = register.anchors();
        if set.len() == MAX_STORES {
            set.extend(present.iter().filter(|it| !it.is_store).cloned());
        }
        set.sort_by_key(|anchor| present.iter().position(|it| it == anchor));
        Ok(set)
    }
}
