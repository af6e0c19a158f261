//! Asks each bucket, after a cold start, whether it contradicts the log that the cluster starts from.
//!
//! Only a bucket can show that the disks are old copies, or that a restore has replaced the cluster.
//! This module only asks. [`Fencing`](crate::fencing::Fencing) decides what the answers mean. The
//! question is repeated for as long as the cluster waits, so that no answer is stale when it serves.
//!
//! Its only write is the new addresses of a replica that has moved, to a bucket that agrees.

use std::collections::BTreeSet;

use mendlog_archive::{
    Addresses, Archive, BucketId, Identity, MetadataError, Object, Outage, OutageCause, Roster,
};
use mendlog_base::{Hash, Head, Instant, Timestamp};
use mendlog_store::{LogBlock, Store};

use super::log_audit::{OwnHashes, reach};
use super::succession::{self, Lineage, Standing};
use super::target::Target;
use super::{ArchiveJob, JobResult, ReplicaContext};
use crate::config::{
    BUCKET_PROBE_PERIOD, COLD_START_LOOKS, FOREIGN_OBJECTS_TO_READ, MAX_BUCKET_RETRY_WAIT,
};
use crate::context::Context;
use crate::job::{Finished, Payload};
use crate::message::Verdict;
use crate::{Founding, Lane};

/// The log that a bucket is compared with.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Subject {
    /// The log from which a view that is not cleared has started.
    Start(Head),
    /// The growing log of a cluster that has started without the bucket's answer.
    RunningLog,
}

/// The checks of one bucket.
#[derive(Default)]
pub(super) struct StartCheck {
    /// Whether the bucket was waived, and has not answered since.
    pub is_owed: bool,
    /// The log that `verdict` is about.
    subject: Option<Subject>,
    verdict: Verdict,
    is_running: bool,
    due_at: Instant,
    /// A result that the next poll will judge.
    finished: Option<Checked>,
}

/// The result of one check.
pub(super) struct Checked {
    subject: Subject,
    /// The end of the committed log that the bucket was compared with.
    commit: Head,
    found: Result<Found, Outage>,
}

enum Found {
    Verdict(Verdict),
    /// The bucket goes beyond the committed log, and may only have newer entries of this cluster.
    Beyond(Option<BucketId>),
    /// The incarnation with this number has replaced the cluster.
    Superseded(u64),
}

/// What a check's job needs.
struct Request {
    subject: Subject,
    founding: Founding,
    lineage: Lineage,
    commit: Head,
    /// The first block to compare. Earlier ones have been read back from every bucket.
    from: u64,
    own: OwnHashes,
    /// When the operator last gave up the entries that the disks lacked.
    accepted_at: Timestamp,
    /// Whether the ledger has yet to pass the check that `mendlog open` makes.
    is_closed: bool,
    /// Where this replica listens, if the cluster waits for the bucket to know that.
    addresses: Option<Addresses>,
}

impl StartCheck {
    /// The bucket's latest answer about the log `start`.
    pub fn verdict(&self, subject: Subject) -> Verdict {
        if self.subject == Some(subject) {
            self.verdict
        } else {
            Verdict::Asking
        }
    }

    /// Starts a check of the bucket at index `nth`, if the replica awaits one and it is due.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        replica: ReplicaContext,
        nth: usize,
        target: &Target,
        lineage: &Lineage,
    ) {
        let owed = self.is_owed.then_some(Subject::RunningLog);
        let wanted = replica.uncleared_start.map(Subject::Start).or(owed);
        if self.subject != wanted {
            self.subject = wanted;
            self.verdict = Verdict::Asking;
            self.due_at = cx.now;
        }
        if let Some(checked) = self.finished.take() {
            self.judge(cx, replica, checked);
        }
        let Some((subject, founding)) = self.subject.zip(cx.founding) else {
            return;
        };
        let commit = replica.log.commit();
        let has_log = match subject {
            Subject::Start(start) => commit.blocks >= start.blocks && replica.can_judge_start,
            Subject::RunningLog => replica.is_trusted && replica.primary.is_some(),
        };
        let can_compare = replica.log.is_anchored()
            && has_log
            && replica.checkpoints.knows_tail()
            && lineage.get().is_some();
        if self.is_running || !can_compare || !cx.due(self.due_at) {
            return;
        }
        let marks = replica.marks();
        let archived = replica.epochs().iter().take(marks.archived_epochs as usize);
        let from = archived.fold(cx.store.floor().blocks, |from, it| from.max(it.end.blocks));
        let request = Request {
            subject,
            founding,
            lineage: lineage.clone(),
            commit,
            from,
            own: OwnHashes::from(replica, from),
            accepted_at: replica.stores().disks_accepted_at(),
            is_closed: (replica.checkpoints.state_machine()).is_some_and(|it| it.stats().closed),
            addresses: (target.addresses.clone()).filter(|_| subject != Subject::RunningLog),
        };
        self.is_running = true;
        let archive = target.archive().clone();
        cx.run(Lane::Archive, "check start", move |store| {
            let found = request.run(store, &archive);
            let checked = Checked {
                subject,
                commit,
                found,
            };
            Finished::Archive(Payload::new(ArchiveJob(JobResult::Checked(nth, checked))))
        });
    }

    /// Handles the result of a check. Returns the incarnation that has replaced the cluster, if any.
    pub fn on_checked(&mut self, checked: Checked) -> Option<u64> {
        self.is_running = false;
        if let Ok(Found::Superseded(by)) = checked.found {
            return Some(by);
        }
        self.finished = Some(checked);
        None
    }

    fn judge(&mut self, cx: &Context, replica: ReplicaContext, checked: Checked) {
        if self.subject != Some(checked.subject) {
            return;
        }
        // A backup of a running cluster may merely lag.
        let may_lag = checked.subject == Subject::RunningLog && replica.primary != Some(cx.me);
        let has_majority = replica.peers.detector.has_majority(cx);
        let has_log_grown = reach(cx, replica.log, replica.peers) > checked.commit.blocks;
        self.verdict = match checked.found {
            Ok(Found::Beyond(_)) if has_log_grown || may_lag || !has_majority => Verdict::Asking,
            Ok(Found::Beyond(id)) => Verdict::Contradicts(id),
            Ok(Found::Verdict(verdict)) => verdict,
            Err(outage) if outage.cause == OutageCause::Foreign => Verdict::Foreign,
            Ok(Found::Superseded(_)) | Err(_) => Verdict::Failing,
        };
        let pause = match self.verdict {
            Verdict::Agrees(_) | Verdict::Contradicts(_) => BUCKET_PROBE_PERIOD,
            _ => MAX_BUCKET_RETRY_WAIT,
        };
        self.due_at = cx.now + pause;
    }
}

impl Request {
    /// Checks the bucket. This blocks until the bucket answers or its calls time out.
    fn run(&self, store: &Store, archive: &Archive) -> Result<Found, Outage> {
        let bucket = archive.bucket();
        let identity = MetadataError::allow_lost(Identity::read(bucket))?;
        let ledger = match &identity {
            Some(identity) => Some(identity.ledger),
            None => Identity::ledger_of_objects(bucket)?,
        };
        match ledger {
            None => return Ok(Found::Verdict(Verdict::Empty)),
            Some(it) if it != self.founding.ledger => return Ok(Found::Verdict(Verdict::Foreign)),
            Some(_) => {}
        }
        // Read the marker by name first, because a listing can be stale.
        if let Some(by) = archive.superseded_by()? {
            return Ok(Found::Superseded(by));
        }
        let roster = Roster::read(bucket)?;
        if let Some(by) = self.replacement(archive, &roster)? {
            return Ok(Found::Superseded(by));
        }
        let id = identity.map(|it| it.bucket);
        if matches!(self.subject, Subject::Start(_)) && self.has_successor(archive)? {
            return Ok(Found::Beyond(id));
        }
        let foreign = self.foreign_objects(store, archive)?.into_iter();
        let (within, beyond) = foreign.partition(|it| it.blocks.end <= self.commit.blocks);
        if self.has_other_log(archive, within)?
            || self.has_other_cluster(store, archive, &roster)?
        {
            return Ok(Found::Verdict(Verdict::Contradicts(id)));
        }
        if self.has_other_log(archive, beyond)? {
            return Ok(Found::Beyond(id));
        }
        let Some(id) = id else {
            return Ok(Found::Verdict(Verdict::Unidentified));
        };
        // A share that was unmounted meanwhile would have listed nothing.
        archive.expect_bucket(id)?;
        if let Some(addresses) = &self.addresses {
            let roster = Roster::read(bucket)?;
            if roster.has_moved(archive, addresses)?
                && roster.record_addresses(archive, addresses).is_err()
            {
                return Ok(Found::Verdict(Verdict::Unrecorded));
            }
        }
        Ok(Found::Verdict(Verdict::Agrees(id)))
    }

    /// The incarnation that has replaced this cluster, if any has.
    fn replacement(&self, archive: &Archive, roster: &Roster) -> Result<Option<u64>, Outage> {
        let standing = succession::check(
            archive,
            roster,
            self.founding,
            self.lineage.get(),
            self.lineage.unlogged_ancestor,
            &self.lineage.passed_over,
            false,
        )?;
        Ok(match standing {
            Standing::Superseded(by) => Some(by),
            Standing::Current | Standing::Undecided => None,
        })
    }

    /// Whether another incarnation has archived entries that the log lacks, and that nobody has given
    /// up. A plan that did not read this bucket has left no mark that would say so.
    fn has_other_cluster(
        &self,
        store: &Store,
        archive: &Archive,
        roster: &Roster,
    ) -> Result<bool, Outage> {
        let own = self.founding;
        let mut listed = roster.incarnations();
        listed.retain(|it| it.ledger == own.ledger);
        // A bucket lists this cluster only after its plan or its first cold start. `mendlog open`
        // compares the earlier incarnations for a closed ledger.
        let was_compared = listed.iter().any(|it| it.incarnation == own.incarnation);
        for incarnation in BTreeSet::from_iter(roster.named(own.ledger)) {
            let other = Founding { incarnation, ..own };
            let theirs = archive.for_incarnation(incarnation);
            let is_superseded =
                (listed.iter()).any(|it| it.incarnation == incarnation && it.is_superseded);
            let foreign = if other == own || other.is_rehearsal() || own.is_rehearsal() {
                continue;
            } else if other.generation() >= own.generation() {
                Vec::from_iter(self.last_upload(store, &theirs, other)?)
            } else if is_superseded || was_compared || self.is_closed {
                continue;
            } else {
                self.foreign_objects(store, &theirs)?
            };
            if self.has_other_log(&theirs, foreign)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the bucket has a block that follows the committed log. This finds most old disks
    /// without listing all that was uploaded after them.
    fn has_successor(&self, archive: &Archive) -> Result<bool, Outage> {
        for _ in 0..COLD_START_LOOKS {
            let next = archive.blocks_at(self.commit.blocks, Some(self.commit.hash))?;
            if !next.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the committed log is known not to begin with the one of `blocks` that ends in `hash`.
    fn lacks(&self, store: &Store, blocks: u64, hash: Hash) -> bool {
        blocks > self.from
            && match self.own.get(store, blocks - 1) {
                Some(own) => own != hash,
                None => blocks > self.commit.blocks,
            }
    }

    /// The object with which an incarnation's log ends, unless that log adds only its plan to ours.
    fn last_upload(
        &self,
        store: &Store,
        archive: &Archive,
        founding: Founding,
    ) -> Result<Option<Object>, Outage> {
        let mut from = 0;
        if let Some(listed) = archive.epoch_markers(0)?.last()
            && let Some(marker) = MetadataError::allow_lost(archive.read_epoch_marker(listed))?
        {
            from = marker.head.blocks.saturating_sub(1);
        }
        let listed = archive.list_log(from)?.into_iter();
        let own = Vec::from_iter(
            listed
                .filter(|it| it.shared_blocks.is_none())
                .map(|it| it.object),
        );
        let Some(last) = own.iter().max_by_key(|it| it.blocks.end) else {
            return Ok(None);
        };
        // Go back through the plan's blocks, to the log that it kept.
        let mut hash = last.root;
        for index in (0..last.blocks.end).rev() {
            let mut copies = Vec::new();
            for object in own.iter().filter(|it| it.blocks.contains(&index)) {
                copies.extend(archive.blocks_within(object, index..index + 1)?);
            }
            let block = copies.into_iter().find(|it| it.hash() == hash);
            match block.and_then(LogBlock::parse) {
                Some(it) if it.stamp().view == founding.first_view() => hash = it.block().parent(),
                _ => break,
            }
            if !self.lacks(store, index, hash) {
                return Ok(None);
            }
        }
        Ok(Some(last.clone()))
    }

    /// The log objects whose keys name a block that is not in the committed log.
    fn foreign_objects(&self, store: &Store, archive: &Archive) -> Result<Vec<Object>, Outage> {
        let is_foreign = |object: &Object| self.lacks(store, object.blocks.end, object.root);
        let listed = archive.list_log(self.from)?.into_iter();
        let own_uploads = listed.filter(|it| it.shared_blocks.is_none());
        Ok(own_uploads.map(|it| it.object).filter(is_foreign).collect())
    }

    /// Whether any of those objects is genuine, and has not been given up by the operator. It fails
    /// if one cannot be read, since that is no agreement.
    fn has_other_log(&self, archive: &Archive, mut foreign: Vec<Object>) -> Result<bool, Outage> {
        // A log that was given up may have thousands of objects. One that went on from these disks
        // begins near their end, so read the nearest objects and the furthest.
        foreign.sort_by_key(|object| object.blocks.start.abs_diff(self.commit.blocks));
        let nearest = foreign.len().min(2 * FOREIGN_OBJECTS_TO_READ);
        let furthest = foreign.len().saturating_sub(FOREIGN_OBJECTS_TO_READ);
        foreign.drain(nearest..furthest.max(nearest));

        let mut is_any_unreadable = false;
        for object in &foreign {
            let last = archive.blocks_within(object, object.blocks.end - 1..object.blocks.end)?;
            let genuine = last.into_iter().find(|block| block.hash() == object.root);
            match genuine.and_then(LogBlock::parse) {
                // Times never go back in a log, so an earlier block cannot follow the decision.
                Some(block) if block.stamp().time < self.accepted_at => {}
                Some(_) => return Ok(true),
                None => is_any_unreadable = true,
            }
        }
        if is_any_unreadable {
            let detail = "it lists entries that the disks lack, and they cannot be read";
            return Err(Outage::new(OutageCause::Unreliable, detail));
        }
        Ok(false)
    }
}
