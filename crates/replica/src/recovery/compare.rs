//! Checks a plan against what the surveys do not carry: the hashes in the disks' history, and the
//! archive. Both could show that the plan keeps the wrong log, or too little of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use mendlog_archive::{Archive, Bucket, Identity, MetadataError, Outage, Reader, incarnations};
use mendlog_base::{Hash, Head, ReplicaId, ReplicaSet};
use mendlog_ledger::{Control, Operation};
use mendlog_store::{Address, Block, Disk, LogBlock, Store};

use super::survey::{CACHE_BLOCKS, Metadata};
use super::{Plan, RecoveryError};
use crate::Founding;

/// How many times a store is listed, since a single listing may be stale.
const LISTINGS: usize = 3;

/// How many parts at the end of a store's log are searched for an intact block.
const LAST_PARTS: usize = 16;

impl Plan {
    /// Checks the plan against the archive's stores, and against those of its disks that are on
    /// this machine. It writes nothing. Call it before the plan is shown or applied.
    ///
    /// Every disk's commit point must be found in the kept log. A disk that has the furthest commit
    /// point must show that, and so must any that holds the kept log, since a view could start from
    /// it. If no such disk is here, this returns the disks that remain to be compared elsewhere.
    pub fn verify(
        &self,
        disks: &[(ReplicaId, Arc<dyn Disk>)],
        buckets: &[Arc<dyn Bucket>],
    ) -> Result<ReplicaSet, RecoveryError> {
        let archives = self.open_archives(buckets)?;
        for archive in &archives {
            if let Some(by) = MetadataError::allow_lost(archive.superseded_by())?.flatten() {
                return Err(crate::OpenError::Superseded(by).into());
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
        match local.find(must_show) {
            Some(furthest) if !unplaced.is_empty() => {
                Err(RecoveryError::Unchecked(furthest, unplaced))
            }
            _ => {
                for in_store in archives.chunk_by(|a, b| a.bucket().name() == b.bucket().name()) {
                    self.expect_same_branch(in_store, &disks, &archives)?;
                }
                for bucket in buckets {
                    self.compare_with_other_incarnations(bucket, &disks, &archives)?;
                }
                Ok(unplaced)
            }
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
        for &other in self.steps.keys() {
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
        if end > report.kept.blocks {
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

    /// The hash of the kept log's first `blocks` blocks, if the surveys or one of `disks` show it.
    /// The disks read what they lack from `archives`.
    fn kept_hash(
        &self,
        blocks: u64,
        disks: &[(ReplicaId, Arc<dyn Disk>)],
        archives: &[Archive],
    ) -> Result<Option<Hash>, RecoveryError> {
        if let Some(&hash) = self.prefixes.get(&blocks) {
            return Ok(Some(hash));
        }
        let Some(index) = blocks.checked_sub(1) else {
            return Ok(None);
        };
        for (replica, disk) in disks {
            let own = &self.steps[replica].evidence.metadata;
            let local = own.store(disk, &self.report().cluster)?;
            let store = local.read_through(Arc::new(Reader::new(archives.to_vec())), CACHE_BLOCKS);
            if let Some(block) = own.committed_block(&store, index) {
                return Ok(Some(block.hash));
            }
        }
        Ok(None)
    }

    /// Fails if a store's log ends within the committed one, but on another branch. That happens if
    /// the disks are old copies that have since taken payments of their own. `in_store` are the
    /// incarnations in that store that the disks may have belonged to, and `archives` those in all.
    fn expect_same_branch(
        &self,
        in_store: &[Archive],
        disks: &[(ReplicaId, Arc<dyn Disk>)],
        archives: &[Archive],
    ) -> Result<(), RecoveryError> {
        let name = || in_store[0].bucket().name().into();
        for archive in in_store {
            let (_, theirs) = last_blocks(archive)?;
            let Some(end) = theirs.first().map(|it| it.head().blocks) else {
                return Ok(());
            };
            // A disk prunes only what it has archived, so it wrote to some other store.
            let has_pruned = |replica| self.steps[replica].evidence.metadata.floor.blocks >= end;
            match self.kept_hash(end, disks, archives)? {
                Some(ours) if theirs.iter().all(|it| it.head().hash != ours) => {}
                None if disks.iter().any(|(replica, _)| has_pruned(replica)) => {
                    return Err(RecoveryError::PrunedPast(name()));
                }
                _ => return Ok(()),
            }
        }
        Err(RecoveryError::OtherBranch(name()))
    }

    /// Fails if another incarnation in a store has entries that the kept log lacks. These disks then
    /// missed a recovery, which marks neither them nor the store.
    ///
    /// One of an earlier generation was abandoned for this one, unless it has gone on since.
    fn compare_with_other_incarnations(
        &self,
        bucket: &Arc<dyn Bucket>,
        disks: &[(ReplicaId, Arc<dyn Disk>)],
        archives: &[Archive],
    ) -> Result<(), RecoveryError> {
        let report = self.report();
        let kept = report.kept;
        for (other, is_superseded) in self.foundings_in(bucket)? {
            // The cluster may be running already, if this plan is being applied to its last disk.
            let is_own = other == report.founding || Some(other) == report.previous;
            if is_own || is_superseded || other.is_rehearsal() != report.founding.is_rehearsal() {
                continue;
            }
            let (end, last) = last_blocks(&self.archive_of(bucket, other))?;
            // One more block, if it cannot be read, may have held only a `Restored` entry.
            let mut has_more = end > kept.blocks + 1;
            for block in &last {
                // A `Restored` entry was acknowledged to nobody, so only the log before it counts.
                let (blocks, hash, generation) = match begins_incarnation(block) {
                    true => (block.index(), block.block().parent(), 0),
                    false => {
                        let generation = Founding::generation_of(block.stamp().view);
                        (block.head().blocks, block.head().hash, generation)
                    }
                };
                has_more |= blocks > kept.blocks || block.head().time > kept.time;
                // Clocks may be wrong, so an earlier time does not show that it was abandoned.
                if other.generation() >= report.previous_generation {
                    has_more |= match self.kept_hash(blocks, disks, archives)? {
                        Some(ours) => ours != hash,
                        // Disks without a superblock may belong to any of their generation.
                        None if report.previous.is_none() => {
                            generation > report.previous_generation
                        }
                        None => generation >= report.previous_generation.max(1),
                    };
                }
            }
            if has_more {
                let name = bucket.name().into();
                return Err(RecoveryError::WentOn(name, other.incarnation));
            }
        }
        Ok(())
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

/// Whether a block begins with a `Restored` entry.
fn begins_incarnation(block: &LogBlock) -> bool {
    let first = mendlog_state::operations(block).next();
    matches!(first, Some(Operation::Control(Control::Restored(_))))
}

/// How many blocks an archive's log has, by its listings, and the blocks in the last place that has
/// an intact one.
fn last_blocks(archive: &Archive) -> Result<(u64, Vec<LogBlock>), Outage> {
    let mut end = 0;
    if let Some(newest) = archive.epoch_markers(0)?.last() {
        let marker = MetadataError::allow_lost(archive.read_epoch_marker(newest))?;
        end = marker.map_or(0, |it| it.head.blocks);
    }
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
