//! Checks a plan against what the surveys do not carry: the hashes in the disks' history, and the
//! archive. Both could show that the plan keeps the wrong log, or too little of it.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::ops::Range;
use std::sync::Arc;

use mendlog_archive::{Archive, Bucket, Identity, MetadataError, Outage, Reader, incarnations};
use mendlog_base::{Head, ReplicaId, ReplicaSet};
use mendlog_datadir::Founding;
use mendlog_datadir::superblock::{Superblock, read_own_superblock};
use mendlog_ledger::{Control, Operation};
use mendlog_store::{Address, Block, Disk, LogBlock, Store};
use mendlog_vsr::Quorums;

use super::survey::{CACHE_BLOCKS, Metadata};
use super::{Plan, RecoveryError};

/// How many times a store is listed, since a single listing may be stale.
const LISTINGS: usize = 3;

/// How many parts at the end of a store's log are searched for an intact block, or a second log.
const LAST_PARTS: usize = 16;

/// What [`Plan::verify`] has left to the machines that hold the kept log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Pending {
    /// The disks whose commit points are still to be found in the kept log.
    pub disks: ReplicaSet,
    /// Whether the end of some store's log is still to be found in the kept log.
    pub archive: bool,
}

impl Plan {
    /// Checks the plan against the archive's stores, and against those of its disks that are on
    /// this machine. It writes nothing. Call it before the plan is shown or applied.
    ///
    /// Every disk's commit point must be found in the kept log. A disk that has the furthest commit
    /// point must show that, and so must any that holds the kept log, since a view could start from
    /// it. The same goes for the end of each store's log. If no such disk is here, this returns what
    /// remains to be compared elsewhere.
    pub fn verify(
        &self,
        disks: &[(ReplicaId, Arc<dyn Disk>)],
        buckets: &[Arc<dyn Bucket>],
    ) -> Result<Pending, RecoveryError> {
        let archives = self.open_archives(buckets)?;
        for archive in &archives {
            if let Some(by) = MetadataError::allow_lost(archive.superseded_by())?.flatten() {
                return Err(mendlog_datadir::OpenError::Superseded(by).into());
            }
            self.compare_with_archive(archive)?;
        }
        let mut disks = disks.to_vec();
        disks.retain(|(replica, _)| self.steps.contains_key(replica));
        disks.sort_by_key(|&(replica, _)| std::cmp::Reverse(self.commit_of(replica).blocks));
        let mut unplaced = self.unplaced.minus(self.report().unchecked);
        for (replica, disk) in &disks {
            let found = self.find_commits(disk.clone(), *replica, &archives)?;
            if !unplaced.contains(*replica) && !self.report().unchecked.contains(*replica) {
                unplaced = unplaced.minus(found);
            }
        }
        let mut local = disks.iter().map(|&(replica, _)| replica);
        let report = self.report();
        let must_show = |&replica: &ReplicaId| {
            self.commit_of(replica) == report.committed || report.holders.contains(replica)
        };
        let holder = local.find(must_show);
        if let Some(furthest) = holder.filter(|_| !unplaced.is_empty()) {
            return Err(RecoveryError::Unchecked(furthest, unplaced));
        }

        // The operator may override a refusal with `--no-archive`, so none may hide another.
        let mut refusals = Vec::new();
        if !self.has_run_on(&disks)? {
            for bucket in buckets {
                refusals.extend(self.compare_with_own_incarnation(bucket)?);
            }
        }
        // An unchecked disk may hold another log, so its hashes say nothing about the kept one.
        disks.retain(|&(it, _)| !(self.unplaced.contains(it) && report.unchecked.contains(it)));
        for in_store in archives.chunk_by(|a, b| a.bucket().name() == b.bucket().name()) {
            refusals.extend(self.compare_branches(in_store, &disks, &archives)?);
        }
        for bucket in buckets {
            refusals.extend(self.compare_with_other_incarnations(bucket, &disks, &archives)?);
        }
        // No view can start without a holder, and only its machine is sure to have the hashes.
        for bucket in buckets.iter().filter(|_| holder.is_some()) {
            for other in self.rivals_in(bucket)? {
                let went_on =
                    |it: &_| matches!(it, RecoveryError::WentOn(_, it) if *it == other.incarnation);
                if !refusals.iter().any(went_on) {
                    let archive = self.archive_of(bucket, other);
                    refusals.extend(self.compare_history(&archive, other, &disks, &archives)?);
                }
            }
        }
        let mut refusals = without_repeats(refusals);
        let is_pending = holder.is_none() && matches!(refusals[..], [RecoveryError::Uncompared(_)]);
        match refusals.len() {
            count if count == 0 || is_pending => Ok(Pending {
                disks: unplaced,
                archive: is_pending,
            }),
            1 => Err(refusals.remove(0)),
            _ => Err(RecoveryError::Several(refusals)),
        }
    }

    /// Fails if the log on one of the plan's disks contradicts the commit point of a disk that is
    /// behind it. It writes nothing. Success is no proof that they agree: see
    /// [`verify`](Self::verify).
    pub fn compare_commits(
        &self,
        disk: Arc<dyn Disk>,
        replica: ReplicaId,
    ) -> Result<(), RecoveryError> {
        self.find_commits(disk, replica, &[]).map(drop)
    }

    fn commit_of(&self, replica: ReplicaId) -> Head {
        self.steps[&replica].evidence.metadata.commit()
    }

    /// The replicas whose commit points are shown to be in the committed log of one disk.
    fn find_commits(
        &self,
        disk: Arc<dyn Disk>,
        replica: ReplicaId,
        archives: &[Archive],
    ) -> Result<ReplicaSet, RecoveryError> {
        let step = self.steps.get(&replica);
        let own = &step
            .ok_or(RecoveryError::NotInPlan(replica))?
            .evidence
            .metadata;
        let local = own.store(&disk, &self.report().cluster)?;
        let store = local.read_through(Arc::new(Reader::new(archives.to_vec())), CACHE_BLOCKS);
        let mut found = ReplicaSet::NONE;
        for (&other, step) in &self.steps {
            let vouched = step.evidence.metadata.vouched_commit;
            if let Some(index) = vouched.blocks.checked_sub(1)
                && let Some(ours) = own.committed_block(&store, index)
                && ours.hash != vouched.hash
            {
                return Err(RecoveryError::Conflict(other, replica, vouched.position));
            }
            let commit = self.commit_of(other);
            let Some(index) = commit.blocks.checked_sub(1) else {
                continue;
            };
            match own.committed_block(&store, index) {
                Some(ours) if ours.hash != commit.hash => {
                    return Err(RecoveryError::Conflict(other, replica, commit.position));
                }
                None if !has_header_with(own, &local, commit) => {}
                _ => found.insert(other),
            }
        }
        Ok(found)
    }

    /// The archives, in each store, of the incarnation that the disks belonged to.
    fn open_archives(&self, buckets: &[Arc<dyn Bucket>]) -> Result<Vec<Archive>, RecoveryError> {
        let report = self.report();
        let ledger = report.founding.ledger;
        let mut archives = Vec::new();
        for bucket in buckets {
            let listed = incarnations(&**bucket)?;
            let is_ours = match Identity::read(&**bucket) {
                Ok(identity) => identity.ledger == ledger,
                Err(MetadataError::Unavailable(outage)) => return Err(outage.into()),
                Err(_) => listed.iter().any(|it| it.ledger == ledger),
            };
            if !is_ours {
                return Err(RecoveryError::OtherArchive(bucket.name().into()));
            }
            // Without a superblock, the disks show only how many recoveries they have been through.
            let foundings: Vec<Founding> = match report.previous {
                Some(previous) => vec![previous],
                None => (self.foundings_in(bucket)?.into_iter())
                    .map(|(founding, _)| founding)
                    .filter(|it| it.generation() == report.previous_generation)
                    .collect(),
            };
            archives.extend(foundings.into_iter().map(|it| self.archive_of(bucket, it)));
        }
        Ok(archives)
    }

    /// Fails if the archive has a block that the kept log lacks. Only committed blocks are
    /// archived, so applying the plan would give up acknowledged entries that still exist.
    fn compare_with_archive(&self, archive: &Archive) -> Result<(), RecoveryError> {
        let report = self.report();
        let ahead = || RecoveryError::ArchiveAhead(archive.bucket().name().into());
        let from = report.committed.blocks;
        let mut end = from;
        for _ in 0..LISTINGS {
            end = end.max(archive.last_listed(from..u64::MAX)?);
        }
        if end.max(last_checkpoint(archive)?.blocks) > report.kept.blocks {
            return Err(ahead());
        }
        // Beyond the commit point, the kept log may be a branch that the cluster abandoned.
        if end > from {
            let part = archive.log_part((end - 1) / archive.part_blocks())?;
            let mut heads = part
                .into_iter()
                .filter_map(LogBlock::parse)
                .map(|it| it.head());
            let differs = |head: Head| {
                let kept = self.prefixes.get(&head.blocks);
                kept.is_some_and(|&hash| hash != head.hash)
            };
            if heads.any(differs) {
                return Err(ahead());
            }
        }
        Ok(())
    }

    /// Whether the kept log passes through `head`, if the surveys or one of `disks` show it. The disks
    /// read what they lack from `archives`.
    fn is_kept(
        &self,
        head: Head,
        disks: &[(ReplicaId, Arc<dyn Disk>)],
        archives: &[Archive],
    ) -> Result<Option<bool>, RecoveryError> {
        if let Some(&hash) = self.prefixes.get(&head.blocks) {
            return Ok(Some(hash == head.hash));
        }
        let Some(index) = head.blocks.checked_sub(1) else {
            return Ok(Some(true));
        };
        if head.blocks > self.report().kept.blocks {
            return Ok(Some(false));
        }
        let mut has_header = false;
        for (replica, disk) in disks {
            let own = &self.steps[replica].evidence.metadata;
            let local = own.store(disk, &self.report().cluster)?;
            let store = local.read_through(Arc::new(Reader::new(archives.to_vec())), CACHE_BLOCKS);
            if let Some(block) = own.committed_block(&store, index) {
                return Ok(Some(block.hash == head.hash));
            }
            has_header |= has_header_with(own, &local, head);
        }
        Ok(has_header.then_some(true))
    }

    /// The refusal for a store whose log ends at `end`, if nothing here has the kept log's hash there.
    fn uncompared(
        &self,
        store: &str,
        end: u64,
        disks: &[(ReplicaId, Arc<dyn Disk>)],
    ) -> RecoveryError {
        // A disk prunes only what it has archived, so it wrote to some other store.
        let has_pruned = |replica| self.steps[replica].evidence.metadata.floor.blocks >= end;
        match disks.iter().any(|(replica, _)| has_pruned(replica)) {
            true => RecoveryError::PrunedPast(store.into()),
            false => RecoveryError::Uncompared(store.into()),
        }
    }

    /// Gives a refusal unless a store's log is shown to end on the kept branch. It is on another if
    /// the disks are old copies that have since taken payments of their own. `in_store` are the
    /// incarnations in that store that the disks may have belonged to, and `archives` those in all.
    fn compare_branches(
        &self,
        in_store: &[Archive],
        disks: &[(ReplicaId, Arc<dyn Disk>)],
        archives: &[Archive],
    ) -> Result<Option<RecoveryError>, RecoveryError> {
        let name = in_store[0].bucket().name();
        let mut refusal = RecoveryError::OtherBranch(name.into());
        for archive in in_store {
            let (_, theirs) = last_blocks(archive)?;
            if theirs.is_empty() {
                return Ok(None);
            }
            for head in theirs.iter().map(LogBlock::head) {
                match self.is_kept(head, disks, archives)? {
                    Some(true) => return Ok(None),
                    Some(false) => {}
                    None => refusal = self.uncompared(name, head.blocks, disks),
                }
            }
        }
        Ok(Some(refusal))
    }

    /// Whether all of these disks, or enough for a view, have installed a view of the cluster that
    /// this plan starts. Otherwise the rest could be snapshots, and the plan would let them vote.
    fn has_run_on(&self, disks: &[(ReplicaId, Arc<dyn Disk>)]) -> Result<bool, RecoveryError> {
        let report = self.report();
        let mut count = 0;
        for (replica, disk) in disks {
            let reading = read_own_superblock(&**disk, Some((&report.cluster, *replica)))?;
            if let Ok((Superblock { state, .. }, _)) = Superblock::decode(&reading)
                && state.critical.membership.founding() == Some(report.founding)
                && state.critical.hard_state.log_view > report.founding.first_view()
            {
                count += 1;
            }
        }
        let majority = Quorums::of(report.cluster.replicas).majority();
        Ok(count >= disks.len().clamp(1, majority))
    }

    /// Gives a refusal if the cluster that this plan starts has already archived entries of its own.
    /// Snapshots of a plan's disks lead to the same plan again, and so to the same incarnation.
    fn compare_with_own_incarnation(
        &self,
        bucket: &Arc<dyn Bucket>,
    ) -> Result<Option<RecoveryError>, Outage> {
        let (end, _) = last_blocks(&self.archive_of(bucket, self.report().founding))?;
        Ok((end > self.head().blocks).then(|| RecoveryError::AlreadyRun(bucket.name().into())))
    }

    /// Gives a refusal for each incarnation in a store that has entries which the kept log
    /// lacks. If it is not their own, these disks missed a recovery, which marks neither them nor
    /// the store.
    ///
    /// That goes for an earlier generation too. Its entries may have been given up on purpose, but
    /// the store looks the same if the disks are from a copy that was itself recovered.
    fn compare_with_other_incarnations(
        &self,
        bucket: &Arc<dyn Bucket>,
        disks: &[(ReplicaId, Arc<dyn Disk>)],
        archives: &[Archive],
    ) -> Result<Vec<RecoveryError>, RecoveryError> {
        let report = self.report();
        let kept = report.kept;
        let mut refusals = Vec::new();
        for other in self.rivals_in(bucket)? {
            let archive = self.archive_of(bucket, other);
            let (end, last) = last_blocks(&archive)?;
            // The last block speaks for neither a second log nor a checkpoint beyond it.
            let other_branch = || RecoveryError::OtherBranch(bucket.name().into());
            refusals.extend(has_two_logs(&archive, other, end)?.then(other_branch));
            let checkpoint = last_checkpoint(&archive)?;
            if last.iter().all(|it| it.head().blocks < checkpoint.blocks) {
                refusals.extend(match self.is_kept(checkpoint, disks, archives)? {
                    Some(is_kept) => (!is_kept).then(other_branch),
                    None => Some(self.uncompared(bucket.name(), checkpoint.blocks, disks)),
                });
            }
            // `compare_branches` has compared this one's last block.
            if Some(other) == report.previous {
                continue;
            }
            // One more block, if it cannot be read, may have held only a `Restored` entry.
            let mut has_more = end > kept.blocks + 1;
            let mut uncompared = None;
            for block in &last {
                let mut head = block.head();
                let mut generation = Founding::generation_of(block.stamp().view);
                // A `Restored` entry was acknowledged to nobody, so only the log before it counts.
                if begins_incarnation(block) {
                    head.blocks = block.index();
                    head.hash = block.block().parent();
                    generation = 0;
                }
                has_more |= head.blocks > kept.blocks || head.time > kept.time;
                // Disks without a superblock may belong to any of their generation.
                let is_foreign = match report.previous {
                    None => generation > report.previous_generation,
                    Some(_) => generation >= report.previous_generation.max(1),
                };
                // Clocks may be wrong, so an earlier time does not show that it was abandoned.
                let mut is_kept = self.is_kept(head, disks, archives)?;
                // The disks' own archives are compared separately, and have their ancestors' logs.
                if is_kept.is_none() && other.generation() < report.previous_generation {
                    is_kept = is_archived(head, archives)?;
                }
                match is_kept {
                    Some(is_kept) => has_more |= !is_kept,
                    None if is_foreign => has_more = true,
                    None => uncompared = Some(self.uncompared(bucket.name(), head.blocks, disks)),
                }
            }
            let went_on = || RecoveryError::WentOn(bucket.name().into(), other.incarnation);
            refusals.extend(has_more.then(went_on).or(uncompared));
        }
        Ok(refusals)
    }

    /// Gives a refusal unless all the log objects of one incarnation are in the kept log. A copy's
    /// log can go on for any length after the real one, so this lists them all. It reads only those
    /// whose keys do not have the kept log's hash.
    fn compare_history(
        &self,
        archive: &Archive,
        founding: Founding,
        disks: &[(ReplicaId, Arc<dyn Disk>)],
        archives: &[Archive],
    ) -> Result<Option<RecoveryError>, RecoveryError> {
        let reader = Arc::new(Reader::new(archives.to_vec()));
        let mut on_disks = Vec::new();
        for (replica, disk) in disks {
            let own = &self.steps[replica].evidence.metadata;
            let local = own.store(disk, &self.report().cluster)?;
            on_disks.push(own.committed_hashes(local.read_through(reader.clone(), CACHE_BLOCKS)));
        }
        let kept_hash = |blocks: u64| {
            self.prefixes.get(&blocks).copied().or_else(|| {
                let index = blocks.checked_sub(1)?;
                on_disks.iter().find_map(|hash_at| hash_at(index))
            })
        };
        let name = archive.bucket().name();
        let other_branch = Ok(Some(RecoveryError::OtherBranch(name.into())));
        let mut uncompared = None;
        let mut last_read = None;
        for object in archive.own_log() {
            let object = object?;
            if kept_hash(object.blocks.end) == Some(object.root) {
                continue;
            }
            // Anyone can make up a key, so only an intact block counts. A `Restored` entry was
            // acknowledged to nobody.
            let blocks = archive.blocks_within(&object, object.blocks.clone())?;
            let blocks = blocks.into_iter().filter_map(LogBlock::parse);
            let heads = blocks.filter(|it| !begins_incarnation(it));
            let heads: Vec<Head> = heads.map(|it| it.head()).collect();
            let differs = |it: &Head| kept_hash(it.blocks).is_some_and(|hash| hash != it.hash);
            if heads.iter().any(differs) {
                return other_branch;
            }
            let Some(last) = heads.last().filter(|it| kept_hash(it.blocks).is_none()) else {
                continue;
            };
            // The disks have lost this hash, so the store's next blocks must vouch for it.
            let part = object.blocks.start / archive.part_blocks();
            if last_read.replace(part) != Some(part)
                && has_two_logs_in(archive, founding, part..part + 2)?
            {
                return other_branch;
            }
            let end = object.blocks.end;
            if uncompared.is_none()
                && archive.last_listed(end..end + 1)? == end
                && archive.last_listed(end..u64::MAX)? > end
                && self.is_kept(*last, disks, archives)? != Some(true)
            {
                uncompared = Some(self.uncompared(name, last.blocks, disks));
            }
        }
        Ok(uncompared)
    }

    /// The incarnations in a store whose entries the plan must not give up. The plan's own has its
    /// own comparison.
    fn rivals_in(&self, bucket: &Arc<dyn Bucket>) -> Result<Vec<Founding>, Outage> {
        let own = self.report().founding;
        let mut found = self.foundings_in(bucket)?;
        found.retain(|&(other, is_superseded)| {
            other != own && !is_superseded && other.is_rehearsal() == own.is_rehearsal()
        });
        Ok(found.into_iter().map(|(other, _)| other).collect())
    }

    /// This ledger's incarnations in a store, each with whether a restore has replaced it.
    fn foundings_in(&self, bucket: &Arc<dyn Bucket>) -> Result<Vec<(Founding, bool)>, Outage> {
        let ledger = self.report().founding.ledger;
        let founding = |incarnation| Founding {
            ledger,
            incarnation,
        };
        let mut found = BTreeMap::new();
        for _ in 0..LISTINGS {
            let listed = incarnations(&**bucket)?.into_iter();
            for it in listed.filter(|it| it.ledger == ledger) {
                *found.entry(it.incarnation).or_default() |= it.is_superseded;
            }
        }
        // An incarnation whose origin object is lost is not listed. Nor is an interrupted restore,
        // but that has no block from a view that its cluster started.
        let mut next = Some(0);
        while let Some(incarnation) = next {
            let archive = self.archive_of(bucket, founding(incarnation));
            if !found.contains_key(&incarnation)
                && archive.has_log_after(founding(incarnation).first_view())?
            {
                found.insert(incarnation, false);
            }
            next = archive.next_incarnation()?;
        }
        Ok(found.into_iter().map(|it| (founding(it.0), it.1)).collect())
    }

    fn archive_of(&self, bucket: &Arc<dyn Bucket>, of: Founding) -> Archive {
        let geometry = self.report().cluster.geometry;
        Archive::new(bucket.clone(), of.ledger, of.incarnation, geometry).tolerating_lost_identity()
    }
}

/// Leaves out the refusals that differ from an earlier one only in the store's name.
fn without_repeats(refusals: Vec<RecoveryError>) -> Vec<RecoveryError> {
    let cause = |refusal: &RecoveryError| match refusal {
        RecoveryError::WentOn(_, incarnation) => (discriminant(refusal), *incarnation),
        _ => (discriminant(refusal), 0),
    };
    let mut distinct = Vec::new();
    for refusal in refusals {
        if distinct.iter().all(|it| cause(it) != cause(&refusal)) {
            distinct.push(refusal);
        }
    }
    distinct
}

/// Whether a block begins with a `Restored` entry.
fn begins_incarnation(block: &LogBlock) -> bool {
    let first = mendlog_state::operations(block).next();
    matches!(first, Some(Operation::Control(Control::Restored(_))))
}

/// The end of the log in an archive's newest checkpoint that has an intact marker. A restore can
/// start there even if the blocks before it are lost.
fn last_checkpoint(archive: &Archive) -> Result<Head, Outage> {
    for listed in archive.epoch_markers(0)?.iter().rev() {
        if let Some(marker) = MetadataError::allow_lost(archive.read_epoch_marker(listed))? {
            return Ok(marker.head);
        }
    }
    Ok(Head::GENESIS)
}

/// Whether two clusters have written different logs as this incarnation, by a replica's record or by
/// the last parts before `end`. One of the two is then not kept, and it may be the real one.
fn has_two_logs(archive: &Archive, founding: Founding, end: u64) -> Result<bool, Outage> {
    let end = end.div_ceil(archive.part_blocks());
    let parts = end.saturating_sub(LAST_PARTS as u64)..end;
    Ok(has_two_logs_in(archive, founding, parts)? || archive.has_record_of_fork()?)
}

/// Whether the blocks that an incarnation wrote in these parts contradict each other.
fn has_two_logs_in(
    archive: &Archive,
    founding: Founding,
    parts: Range<u64>,
) -> Result<bool, Outage> {
    let mut hashes = BTreeMap::new();
    for part in parts {
        let blocks = archive.log_part(part)?.into_iter();
        // A restore may have chosen between two logs that this incarnation inherits.
        let is_own = |it: &LogBlock| it.stamp().view >= founding.first_view();
        for block in blocks.filter_map(LogBlock::parse).filter(is_own) {
            let ends = [block.block().parent(), block.head().hash];
            for (blocks, hash) in (block.index()..).zip(ends) {
                if *hashes.entry(blocks).or_insert(hash) != hash {
                    return Ok(true);
                }
            }
        }
    }
    Ok(false)
}

/// How many blocks an archive's log has, by its listings, and the blocks in the last place that has
/// an intact one.
fn last_blocks(archive: &Archive) -> Result<(u64, Vec<LogBlock>), Outage> {
    let mut end = last_checkpoint(archive)?.blocks;
    for _ in 0..LISTINGS {
        end = archive.last_listed(end..u64::MAX)?;
    }
    let parts = 0..end.div_ceil(archive.part_blocks());
    let mut last: Vec<LogBlock> = Vec::new();
    for part in parts.rev().take(LAST_PARTS) {
        for _ in 0..LISTINGS {
            if last.iter().all(|it| it.head().blocks < end) {
                let blocks = archive.log_part(part)?.into_iter();
                last.extend(blocks.filter_map(LogBlock::parse));
            }
        }
        if let Some(index) = last.iter().map(LogBlock::index).max() {
            last.retain(|it| it.index() == index);
            break;
        }
    }
    Ok((end, last))
}

/// Whether these archives' log passes through `head`, if one of them has a block in that place.
fn is_archived(head: Head, archives: &[Archive]) -> Result<Option<bool>, Outage> {
    let mut found = None;
    for archive in archives {
        let part = archive.log_part(head.blocks.saturating_sub(1) / archive.part_blocks())?;
        let heads = part.into_iter().filter_map(LogBlock::parse);
        for it in heads
            .map(|it| it.head())
            .filter(|it| it.blocks == head.blocks)
        {
            found = Some(found.unwrap_or(true) && it.hash == head.hash);
        }
    }
    Ok(found)
}

/// Whether the header of a committed block on this disk has the hash of `head`, as its own or as its
/// parent's. That shows that the disk's log passes through `head` even if damage has broken the chain
/// of hashes from the disk's commit point, or the block itself.
fn has_header_with(own: &Metadata, store: &Store, head: Head) -> bool {
    let claim = |blocks: u64| {
        let bytes = store.raw_block(Address::Log(blocks - 1));
        Block::claimed(&bytes.filter(|_| blocks <= own.commit().blocks)?)
    };
    claim(head.blocks).is_some_and(|it| it.hash == head.hash)
        || claim(head.blocks + 1).is_some_and(|it| it.parent == head.hash)
}

impl From<Outage> for RecoveryError {
    fn from(outage: Outage) -> Self {
        Self::ArchiveUnavailable(outage)
    }
}
