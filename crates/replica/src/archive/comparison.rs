//! The job that compares one bucket with the committed log. [`start_check`](super::start_check)
//! decides when it runs.
//!
//! It writes only to a bucket that has not contradicted the log: one object that shows whether the
//! listings are current, and one that says that the earlier incarnations have been compared.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use mendlog_archive::{
    Archive, Bucket, BucketId, Identity, MetadataError, Object, Outage, OutageCause, Roster,
};
use mendlog_base::{Hash, Head, Timestamp};
use mendlog_checker::{KeptLog, Loss, LossKind, Sources};
use mendlog_replica_api::config::{COLD_START_LOOKS, FOREIGN_OBJECTS_TO_READ};
use mendlog_replica_api::message::Verdict;
use mendlog_state::{Epoch, is_cut_from};
use mendlog_store::{Address, BlockRef, Damage, Flaw, LogBlock, Store};

use super::log_audit::OwnHashes;
use super::succession::{self, Lineage, Succession};
use crate::Founding;

/// The log that a bucket is compared with.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Subject {
    /// The log from which a view that is not cleared has started.
    Start(Head),
    /// The growing log of a cluster that is serving.
    RunningLog,
}

/// What a comparison found.
pub(super) enum Found {
    /// Any answer but an agreement.
    Verdict(Verdict),
    /// Nothing in the bucket differs from the committed log.
    Agrees {
        id: BucketId,
        /// Where its log ends, if that is later. A running cluster may have uploaded that meanwhile.
        beyond: Option<u64>,
        doubt: Option<Doubt>,
    },
    /// The bucket goes beyond the log of a start, and may only have newer entries of this cluster.
    Beyond(Option<BucketId>),
    /// The bucket lists entries that the log lacks, and they cannot be read.
    Unreadable(Option<BucketId>),
    /// The incarnation with this number has replaced the cluster.
    Superseded(u64),
}

/// Why a bucket that agrees must be compared again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Doubt {
    /// It has entries of an earlier incarnation, which `mendlog open` has yet to ask about.
    Closed,
    /// It refuses writes, so its listings cannot be shown to be current.
    Unwritable,
    /// It has old blocks for which the log's own hashes cannot be read.
    UnknownHash,
    /// An earlier incarnation has added entries to it, while this one was using it.
    EarlierLog,
}

/// What some objects that are not of the committed log turn out to be, least serious first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum OtherLog {
    /// There are none, or the operator has given them up.
    None,
    Unreadable,
    /// One is genuine, and ends after this many blocks.
    Genuine(u64),
}

/// What a comparison needs.
pub(super) struct Request {
    pub subject: Subject,
    pub founding: Founding,
    pub lineage: Lineage,
    /// Whether this replica has the log. If not, it only asks whose the bucket is.
    pub has_log: bool,
    pub commit: Head,
    /// The end of the archived epochs, or the prune floor if that is later.
    pub from: u64,
    pub own: OwnHashes,
    pub epochs: Vec<Epoch>,
    /// In how many of them the operator has accepted losses.
    pub loss_accepted_epochs: u32,
    /// Reads the indexes of those epochs from the disk or from any bucket.
    pub history: Store,
    /// This bucket, and any other that can be read.
    pub buckets: Vec<Arc<dyn Bucket>>,
    /// When the operator last gave up the entries that the disks lacked.
    pub accepted_at: Timestamp,
    /// Whether the ledger has yet to pass the check that `mendlog open` makes.
    pub is_closed: bool,
    /// The end of the committed log on this disk, once that has the ledger's opening.
    pub opened_on_disk: Option<Head>,
    /// The number of the twin object that this process writes, and then expects to see listed.
    pub twin: u64,
    /// Whether an earlier comparison may have written it.
    pub is_repeated: bool,
    /// The doubt that has arisen so far.
    pub doubt: Cell<Option<Doubt>>,
}

impl Request {
    /// Compares the bucket. This blocks until the bucket answers or its calls time out.
    pub fn run(&self, store: &Store, archive: &Archive) -> Result<Found, Outage> {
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
        if !self.has_log {
            return Ok(Found::Verdict(Verdict::Uncompared));
        }
        // Read the marker by name first, because a listing can be stale.
        if let Some(by) = archive.superseded_by()? {
            return Ok(Found::Superseded(by));
        }
        let was_listed = self.is_repeated && archive.lists_twin(self.twin)?;
        let roster = Roster::read(bucket)?;
        if let Some(by) = self.replacement(archive, &roster)? {
            return Ok(Found::Superseded(by));
        }
        let id = identity.map(|it| it.bucket);
        if matches!(self.subject, Subject::Start(_)) && self.has_successor(archive)? {
            return Ok(Found::Beyond(id));
        }
        let foreign = self.foreign_objects(store, archive)?;
        let (within, beyond) =
            (foreign.into_iter()).partition(|it| it.blocks.end <= self.commit.blocks);
        let (mut earlier, later) = self.other_incarnations(archive, &roster)?;
        let ends = archive.log_ends(&earlier)?;
        if !earlier.is_empty() && archive.has_compared(ends)? {
            earlier.clear();
        }
        let mut other = self.other_log(archive, within)?;
        for incarnation in later {
            let theirs = archive.for_incarnation(incarnation);
            let last = self.last_upload(
                store,
                &theirs,
                Founding {
                    incarnation,
                    ..self.founding
                },
            )?;
            other = other.max(self.other_log(&theirs, Vec::from_iter(last))?);
        }
        if matches!(other, OtherLog::Genuine(_)) {
            return Ok(Found::Verdict(Verdict::Contradicts(id)));
        }
        if self.has_unlisted_loss(store, archive, &roster, &earlier)? {
            // If the store has agreed before, they came later, from a cluster that should have stopped.
            if self.subject != Subject::RunningLog || !archive.has_ever_compared()? {
                return Ok(Found::Verdict(Verdict::Contradicts(id)));
            }
            self.doubt.set(Some(Doubt::EarlierLog));
        }
        let beyond = match self.other_log(archive, beyond)?.max(other) {
            OtherLog::Genuine(_) if self.subject != Subject::RunningLog => {
                return Ok(Found::Beyond(id));
            }
            OtherLog::Genuine(end) => Some(end),
            OtherLog::Unreadable => return Ok(Found::Unreadable(id)),
            OtherLog::None => None,
        };
        let Some(id) = id else {
            return Ok(Found::Verdict(Verdict::Unidentified));
        };
        if !was_listed {
            self.expect_current_listings(archive)?;
        }
        // A share that was unmounted meanwhile would have listed nothing.
        archive.expect_bucket(id)?;
        let doubt = self.doubt.get();
        if !earlier.is_empty() && !self.is_closed && doubt.is_none() {
            // Without this object, they are only compared again.
            _ = archive.put_compared(ends);
        }
        Ok(Found::Agrees { id, beyond, doubt })
    }

    /// Fails unless the bucket lists a new object at once. Otherwise it may have entries that it has
    /// not listed yet, and only a comparison that begins after the object is listed counts.
    fn expect_current_listings(&self, archive: &Archive) -> Result<(), Outage> {
        let was_written = self.is_repeated && archive.has_twin(self.twin)?;
        if !was_written && archive.put_twin(self.twin).is_err() {
            // A start after a power cut must not wait for a store that is full.
            self.doubt.set(Some(Doubt::Unwritable));
        } else if was_written || !archive.lists_twin(self.twin)? {
            let detail =
                "it does not list an object that it has stored, so it may hold more than it lists";
            return Err(Outage::new(OutageCause::Unreliable, detail));
        }
        Ok(())
    }

    /// The incarnation that has replaced this cluster, if any has.
    fn replacement(&self, archive: &Archive, roster: &Roster) -> Result<Option<u64>, Outage> {
        let succession = succession::check(
            archive,
            roster,
            self.founding,
            self.lineage.get(),
            self.lineage.unlogged_ancestor,
            &self.lineage.passed_over,
            false,
        )?;
        Ok(match succession {
            Succession::Superseded(by) => Some(by),
            Succession::Current | Succession::Undecided => None,
        })
    }

    /// The other incarnations to compare: those of earlier generations, and the rest. They are found
    /// by their blocks too, since their small objects may have been lost.
    fn other_incarnations(
        &self,
        archive: &Archive,
        roster: &Roster,
    ) -> Result<(Vec<u64>, Vec<u64>), Outage> {
        let own = self.founding;
        let founding = |incarnation| Founding { incarnation, ..own };
        let mut all = BTreeSet::from_iter(roster.named(own.ledger));
        all.extend(archive.incarnations_with_objects()?);
        all.retain(|&it| it != own.incarnation && !founding(it).is_rehearsal());
        let (earlier, later): (Vec<u64>, _) =
            (all.into_iter()).partition(|&it| founding(it).generation() < own.generation());
        Ok((earlier, later))
    }

    /// Whether a plan has marked an incarnation as superseded. With no list in the log, nothing else says
    /// that its entries were given up.
    fn is_marked(&self, roster: &Roster, incarnation: u64) -> bool {
        let own = (self.founding.ledger, incarnation);
        let mut all = roster.incarnations().into_iter();
        all.any(|it| (it.ledger, it.incarnation) == own && it.is_superseded)
    }

    /// Whether one of the `earlier` incarnations has archived entries that the log lacks, and that
    /// neither a plan nor `mendlog open` gave up.
    fn has_unlisted_loss(
        &self,
        store: &Store,
        archive: &Archive,
        roster: &Roster,
        earlier: &[u64],
    ) -> Result<bool, Outage> {
        let mut suspects = Vec::new();
        let mut unread = Vec::new();
        for &incarnation in earlier {
            let theirs = archive.for_incarnation(incarnation);
            let foreign = self.foreign_objects(store, &theirs)?;
            match self.other_log(&theirs, foreign) {
                Ok(OtherLog::None | OtherLog::Unreadable) => continue,
                Ok(OtherLog::Genuine(_)) => {}
                Err(it) if it.cause == OutageCause::Unreadable => unread.push((incarnation, it)),
                Err(outage) => return Err(outage),
            }
            suspects.push(Some(incarnation));
        }
        if suspects.is_empty() {
            return Ok(false);
        }
        if self.is_closed {
            self.doubt.set(Some(Doubt::Closed));
            return Ok(false);
        }
        let failure = |detail: String| Outage::new(OutageCause::Unreliable, detail);
        let head = self.opened_on_disk;
        let log = KeptLog {
            head: head.ok_or_else(|| failure("this replica's disk is behind".into()))?,
            blocks: Vec::new(),
            disks: vec![store.shared_disk()],
        };
        let sources = Sources {
            ledger: self.founding.ledger,
            geometry: store.geometry(),
            disks: Vec::new(),
            stores: self.buckets.clone(),
            gone: Vec::new(),
            compares_old_history: false,
        };
        let review = mendlog_checker::review(
            &sources,
            &log,
            self.founding.incarnation,
            self.founding.first_view(),
        );
        let review = review.map_err(|it| failure(it.to_string()))?;
        if review.may_lack_record {
            suspects.retain(|it| it.is_none_or(|it| !self.is_marked(roster, it)));
        }
        let name = archive.bucket().name();
        let is_here = |it: &Loss| {
            it.kind == LossKind::Branch
                && !review.remains.contains(&it.id)
                && it.source == name
                && suspects.contains(&it.incarnation)
        };
        let branches = Vec::from_iter(review.unrecorded.iter().filter(|it| is_here(it)).cloned());
        let here = archive.shared_bucket();
        let were_given_up = mendlog_checker::were_given_up(
            &sources,
            &log,
            &here,
            branches,
            Founding::first_view_before,
        );
        if !were_given_up.map_err(|it| failure(it.to_string()))? {
            return Ok(true);
        }
        // An object that cannot be read now may be read later, so only the log's record excuses it.
        let is_unrecorded = |incarnation| {
            let mut losses = review.unrecorded.iter();
            losses.any(|it| it.source == name && it.incarnation == Some(incarnation))
        };
        match unread.into_iter().find(|it| is_unrecorded(it.0)) {
            Some((_, outage)) => Err(failure(outage.detail)),
            None => Ok(false),
        }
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
        let listed = archive.list_log(archive.last_marked_block()?)?.into_iter();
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
                Some(it) if self.is_cut_from_own(store, &it) => return Ok(None),
                _ => break,
            }
            if !self.lacks(store, index, hash) {
                return Ok(None);
            }
        }
        Ok(Some(last.clone()))
    }

    /// Whether a block is one of the committed log's, which a restore to a position has cut short.
    fn is_cut_from_own(&self, store: &Store, block: &LogBlock) -> bool {
        let address = Address::Log(block.index());
        let hash = self.own.get(store, block.index());
        let own = hash.and_then(|hash| self.history.read(BlockRef { address, hash }).ok());
        own.and_then(LogBlock::parse)
            .is_some_and(|it| is_cut_from(block, &it))
    }

    /// The log objects whose keys name a block that is not in the committed log. The bucket's log
    /// may have left ours before the archived epochs ended.
    fn foreign_objects(&self, store: &Store, archive: &Archive) -> Result<Vec<Object>, Outage> {
        let mut from = self.from;
        if from > 0 {
            // A running cluster that has seen a fork may since have marked epochs beyond it.
            from = match archive.has_record_of_fork()? {
                true => 0,
                false => from.min(archive.last_marked_block()?),
            };
        }
        let listed = archive.list_log(from)?.into_iter();
        let own_uploads = listed.filter(|it| it.shared_blocks.is_none());
        let mut objects = Vec::from_iter(own_uploads.map(|it| it.object));
        let starts = BTreeSet::from_iter(objects.iter().map(|it| it.blocks.start));
        let ends = BTreeSet::from_iter(objects.iter().map(|it| it.blocks.end));
        let spanned = objects
            .iter()
            .flat_map(|it| ends.range(it.blocks.start + 1..it.blocks.end + 1));
        let mut seen = BTreeSet::new();
        let contested = BTreeSet::from_iter(spanned.filter(|&&end| !seen.insert(end)));
        objects.retain(|it| match it.blocks.end {
            end if end > self.from => self.lacks(store, end, it.root),
            // An old hash may cost a download, so compare only the objects that may end a log: those
            // that nothing follows, and those whose last block's place another object has too.
            end => {
                (!starts.contains(&end) || contested.contains(&end))
                    && self.old_hash(end - 1).is_some_and(|own| own != it.root)
            }
        });
        Ok(objects)
    }

    /// The hash of a block in an epoch that has ended, if its index can be read.
    fn old_hash(&self, index: u64) -> Option<Hash> {
        let epoch = self.epochs.iter().find(|it| index < it.end.blocks);
        let read = |epoch: &Epoch| {
            if epoch.end.blocks == index + 1 {
                return Ok(Some(epoch.end.hash));
            }
            let segments = epoch.segments(&self.history)?;
            let Some(segment) = segments.iter().find(|it| index < it.end.blocks) else {
                return Ok(None);
            };
            let mut names = segment.log_blocks(&self.history, index..index + 1)?;
            Ok::<_, Damage>(names.pop().map(|it| it.hash))
        };
        match epoch.map(|it| (it.number, read(it))) {
            Some((_, Ok(Some(hash)))) => return Some(hash),
            // No store has the index, and the operator has accepted that, so no later look would know more.
            Some((number, Err(it)))
                if it.flaw != Flaw::Unreachable && number < self.loss_accepted_epochs => {}
            _ => self.doubt.set(Some(Doubt::UnknownHash)),
        }
        None
    }

    /// Reads some of those objects, to find one that is genuine and has not been given up. An object
    /// that the store fails to return is an error only if no other is genuine.
    fn other_log(&self, archive: &Archive, mut foreign: Vec<Object>) -> Result<OtherLog, Outage> {
        // A log that was given up may have thousands of objects. One that went on from these disks
        // begins near their end, so read the nearest objects and the furthest.
        foreign.sort_by_key(|object| object.blocks.start.abs_diff(self.commit.blocks));
        let nearest = foreign.len().min(2 * FOREIGN_OBJECTS_TO_READ);
        let furthest = foreign.len().saturating_sub(FOREIGN_OBJECTS_TO_READ);
        foreign.drain(nearest..furthest.max(nearest));

        let mut found = OtherLog::None;
        let mut unread = None;
        for object in foreign.iter().rev() {
            let last = match archive.blocks_within(object, object.blocks.end - 1..object.blocks.end)
            {
                Err(outage) if outage.cause == OutageCause::Unreadable => {
                    unread = Some(outage);
                    continue;
                }
                other => other?,
            };
            let genuine = last.into_iter().find(|block| block.hash() == object.root);
            match genuine.and_then(LogBlock::parse) {
                // Times never go back in a log, so an earlier block cannot follow the decision.
                Some(block) if block.stamp().time < self.accepted_at => {}
                Some(_) => return Ok(OtherLog::Genuine(object.blocks.end)),
                None => found = OtherLog::Unreadable,
            }
        }
        unread.map_or(Ok(found), Err)
    }
}
