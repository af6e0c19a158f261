//! Judges whether a bucket still holds all the history, from this replica's
//! [inventory](crate::archive::inventory), its peers' reports and the log's record of the store.
//!
//! Being incomplete stops neither uploads nor pruning. Each epoch is rechecked before it is deleted,
//! and the disks would fill long before a large bucket was mended.

use std::collections::BTreeMap;

use mendlog_archive::{BucketId, Outage, OutageCause};
use mendlog_base::Instant;
use mendlog_ledger::{StoreRecord, StoreState};
use mendlog_replica_api::config::{
    BUCKET_PROBE_PERIOD, PASS_CACHE_BLOCKS, UNREADABLE_REPORT_PERIOD,
};
use mendlog_replica_api::context::Context;

use super::{Outcome, Target};
use crate::archive::idle::Attention;
use crate::archive::inventory::{Inventory, Surveyed, survey};
use crate::archive::news::{self, BucketNews};
use crate::archive::passes::{Ending, Step};
use crate::archive::task::{EpochContents, Goal, Tools};
use crate::archive::{ReplicaContext, Sources};
use crate::{BucketHealth, Event};

/// What is known of whether one bucket is whole.
#[derive(Default)]
pub(super) struct Wholeness {
    inventory: Inventory,
    /// What the log says about the bucket.
    record: Option<StoreRecord>,
    /// The ID of the last such record that this replica saw in use, while it was up to date.
    relied_on: Option<BucketId>,
    /// The last ID that the bucket was known by, and how many blocks were committed when this
    /// replica first saw that ID.
    first_seen: Option<(BucketId, u64)>,
    /// Whether a sweep is to begin as soon as the bucket's epoch markers are known.
    needs_sweep: bool,
    /// Whether the log doubted the bucket at the last review, and this replica was the primary.
    had_to_clear: bool,
    /// Until when a peer's report that the bucket is incomplete counts.
    reported_until: Instant,
    report_at: Instant,
    /// When each unreadable object was last reported, by key.
    unreadable: BTreeMap<String, Instant>,
}

impl Wholeness {
    /// The ID that the log records for the bucket.
    pub fn recorded_id(&self) -> Option<BucketId> {
        self.record.map(|it| BucketId(it.id))
    }

    /// Drops all that is known of the bucket's contents, except that they are in doubt.
    pub fn forget(&mut self) {
        self.needs_sweep |= std::mem::take(&mut self.inventory).is_sweeping();
    }
}

impl Target {
    /// Takes note of what the log says about this bucket.
    pub fn set_record(&mut self, replica: ReplicaContext, record: Option<StoreRecord>) {
        self.wholeness.record = record;
        if let Some(record) = record.filter(|it| it.state != StoreState::Dropped)
            && replica.is_up_to_date
        {
            self.wholeness.relied_on = Some(BucketId(record.id));
        }
    }

    /// Whether this process has seen the ledger rely on the store that is now at this URL.
    pub fn was_relied_on(&self) -> bool {
        self.id.is_some() && self.wholeness.relied_on == self.id
    }

    /// The bucket's ID, if the log records it or a majority has used it. Any other bucket may be a
    /// bare mount point, whose contents say nothing about the cluster's store.
    pub(super) fn confirmed_id(&self) -> Option<BucketId> {
        let recorded = self.wholeness.recorded_id();
        self.id
            .filter(|&id| [recorded, self.shared_id].contains(&Some(id)))
    }

    /// Whether the last audit missed blocks that had been uploaded.
    pub fn has_lost_uploads(&self) -> bool {
        self.audit.hole().is_some()
    }

    /// Starts a scrub of the bucket, and a survey.
    pub fn request_scrub(&mut self) {
        self.passes.request_scrub();
        self.wholeness.inventory.suspect(0);
    }

    /// Handles a peer's news of this bucket.
    pub fn on_news(&mut self, cx: &Context, news: BucketNews) {
        match news {
            BucketNews::Incomplete => self.wholeness.reported_until = cx.now + BUCKET_PROBE_PERIOD,
            BucketNews::Recheck { epoch, is_finished } => {
                self.rechecks.on_download(cx, epoch, is_finished)
            }
            BucketNews::Whole { epoch, twin } => self.rechecks.on_whole(cx, epoch, twin),
            BucketNews::Overtaken | BucketNews::AtHome => {}
        }
    }

    /// Whether the bucket lacks history, or has not been found whole since it did.
    pub fn is_incomplete(&self, cx: &Context) -> bool {
        self.is_found_incomplete(cx) || self.is_doubted_by_log()
    }

    /// Whether this replica or a peer finds the bucket incomplete, whatever the log says.
    pub fn is_found_incomplete(&self, cx: &Context) -> bool {
        self.has_own_doubt() || cx.now < self.wholeness.reported_until
    }

    fn has_own_doubt(&self) -> bool {
        self.wholeness.needs_sweep
            || self.wholeness.inventory.is_sweeping()
            || self.passes.unmended().is_some()
    }

    fn is_doubted_by_log(&self) -> bool {
        let is_replaced = |record: StoreRecord| self.id.is_some_and(|id| id.0 != record.id);
        (self.wholeness.record).is_some_and(|it| it.is_incomplete || is_replaced(it))
    }

    /// Whether this replica has no doubt of the bucket, and sees all the archived epochs in it, and
    /// the log up to when it first saw the bucket.
    pub fn is_whole(&self, replica: ReplicaContext) -> bool {
        self.is_usable()
            && !self.has_own_doubt()
            && self.epoch_markers.verified() >= replica.marks().archived_epochs
            && self.audit.hole().is_none()
            && (self.wholeness.first_seen).is_some_and(|it| it.1 <= self.log.end().blocks)
    }

    /// The health for the status, in which a bucket that answers may still be incomplete.
    pub(super) fn reported_health(&self, cx: &Context) -> BucketHealth {
        if self.is_failing() || !self.is_incomplete(cx) {
            return self.health.clone();
        }
        let detail = match self.passes.unmended() {
            Some(block) => format!("it lacks {block}, and no other copy can be read"),
            None => "it has lost history, and is being checked and filled again".into(),
        };
        BucketHealth::Failing(Outage::new(OutageCause::Incomplete, detail))
    }

    /// What to tell the operator, if the ledger relies on this bucket and it is incomplete.
    pub fn warning(&self, cx: &Context) -> Option<String> {
        let is_in_use = (self.wholeness.record).is_none_or(|it| it.state == StoreState::InUse);
        (is_in_use && self.is_incomplete(cx)).then(|| {
            format!(
                "the store {} is incomplete; keep every other store until it has been filled again",
                self.name()
            )
        })
    }

    /// How many epochs a proof must cover: up to the first epoch marker that has all the archived
    /// ones, since some of their tables are listed only there.
    pub fn epochs_to_prove(&self, replica: ReplicaContext) -> u32 {
        let Some(last) = replica.marks().archived_epochs.checked_sub(1) else {
            return 0;
        };
        self.epoch_markers
            .after(last)
            .next()
            .map_or(u32::MAX, |it| it.0)
    }

    /// See [`Passes::prove`](crate::archive::passes::Passes::prove).
    pub fn prove(
        &mut self,
        cx: &Context,
        replica: ReplicaContext,
        revision: u32,
        epoch: Option<u32>,
    ) -> Option<Ending> {
        let contents = epoch.and_then(|epoch| self.contents(replica, epoch));
        self.passes.prove(cx, revision, contents)
    }

    /// Begins a sweep if there is a new reason for one, and reports what this replica has found.
    pub(super) fn review_wholeness(&mut self, cx: &mut Context, replica: ReplicaContext) {
        self.report_unreadable(cx, replica);
        let Some(id) = self.id else { return };
        // Only the primary can end the log's doubt, so it must look for itself.
        let has_to_clear = self.is_doubted_by_log() && replica.primary == Some(cx.me);
        let state = &mut self.wholeness;
        state.needs_sweep |= has_to_clear && !state.had_to_clear;
        state.had_to_clear = has_to_clear;
        if state.first_seen.is_none_or(|it| it.0 != id) {
            // Whatever deleted the identity object may have left markers without their history.
            state.needs_sweep |= state.first_seen.is_some();
            state.first_seen = Some((id, replica.log.commit().blocks));
        }
        if std::mem::take(&mut state.needs_sweep) {
            state.inventory.begin_sweep(self.epoch_markers.verified());
        }
        if self.is_trusted && self.has_own_doubt() && cx.now >= self.wholeness.report_at {
            self.wholeness.report_at = cx.now + BUCKET_PROBE_PERIOD / 4;
            news::tell(cx, id, BucketNews::Incomplete);
        }
    }

    /// Names each object that a read has had to go around, and has its blocks checked and rewritten.
    fn report_unreadable(&mut self, cx: &mut Context, replica: ReplicaContext) {
        let is_recent = |_: &String, at: &mut Instant| cx.now - *at < UNREADABLE_REPORT_PERIOD;
        self.wholeness.unreadable.retain(is_recent);
        for (key, (address, outage)) in self.archive.take_unreadable() {
            if self.wholeness.unreadable.contains_key(&key) {
                continue;
            }
            self.wholeness.unreadable.insert(key, cx.now);
            let bucket = self.name();
            cx.event(Event::ObjectUnreadable { bucket, outage });
            if let Some(epoch) = replica.checkpoints.epoch_of(address) {
                self.passes.inspect(replica, epoch.number, address);
            }
        }
    }

    /// Drives the mending of an epoch, and starts a survey if one is due.
    pub(super) fn poll_inventory(
        &mut self,
        cx: &mut Context,
        replica: ReplicaContext,
        sources: &Sources,
        id: BucketId,
    ) {
        let to_mend = self.wholeness.inventory.to_mend();
        let to_mend = to_mend.and_then(|epoch| self.contents(replica, epoch));
        if let Some(ending) = self.passes.mend(cx, to_mend) {
            self.wholeness.inventory.on_mended(ending == Ending::GaveUp);
        }
        let verified = self.epoch_markers.verified();
        if self.is_failing() || replica.epochs().len() < verified as usize {
            return;
        }
        let is_idle = self.attention() != Attention::Full;
        if let Some(epoch) = self.wholeness.inventory.next(cx, verified, is_idle)
            && let Some(contents) = self.contents(replica, epoch)
        {
            let tools = self.tools(sources, id);
            self.spawn(cx, "survey epoch", move |disk, _| {
                // With a cache of its own, it does not evict what the passes are using.
                let store = disk.read_through(tools.reader.clone(), PASS_CACHE_BLOCKS);
                let tools = Tools { store, ..tools };
                Outcome::Surveyed(epoch, survey(contents, &tools))
            });
        }
    }

    pub(super) fn on_surveyed(
        &mut self,
        cx: &Context,
        epoch: u32,
        result: Result<Surveyed, Outage>,
    ) {
        self.wholeness.inventory.on_surveyed(cx.now, epoch, result);
    }

    /// Handles a step that has uploaded blocks which the bucket should have had.
    pub(super) fn on_repaired(&mut self, step: &Step) {
        let inventory = &mut self.wholeness.inventory;
        if step.goal == Goal::Mend {
            inventory.begin_sweep(self.epoch_markers.verified());
        } else if let Some(epoch) = step.task.epoch {
            inventory.suspect(epoch.number);
        }
    }

    fn contents(&self, replica: ReplicaContext, number: u32) -> Option<EpochContents> {
        let epoch = |number: u32| replica.epochs().get(number as usize).copied();
        let earlier = self.epoch_markers.before(number + 1).checked_sub(1);
        Some(EpochContents {
            epoch: epoch(number)?,
            is_marked: self.epoch_markers.before(number + 2) == number + 1,
            earlier: earlier.and_then(epoch).map(|it| it.base),
        })
    }
}
