//! Checks a plan against what the surveys do not carry: the hashes in the disks' history, and the
//! archive. Both could show that the plan keeps the wrong log, or too little of it.

use std::collections::BTreeSet;
use std::sync::Arc;

use mendlog_archive::{Archive, Bucket, Identity, MetadataError, Outage, Reader, incarnations};
use mendlog_base::{Head, ReplicaId, ReplicaSet};
use mendlog_store::{Address, Block, Disk, LogBlock, Store};

use super::survey::{CACHE_BLOCKS, Metadata};
use super::{Plan, RecoveryError};
use crate::Founding;

/// How many times a store is listed, since a single listing may be stale.
const LISTINGS: usize = 3;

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
                    self.expect_same_branch(in_store, &disks)?;
                }
                for bucket in buckets {
                    self.compare_with_other_incarnations(bucket)?;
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
            let candidates = listed.iter().map(|it| Founding {
                ledger: it.ledger,
                incarnation: it.incarnation,
            });
            let foundings: Vec<Founding> = match report.previous {
                Some(previous) => vec![previous],
                None => candidates
                    .filter(|it| {
                        (it.ledger, it.generation()) == (ledger, report.previous_generation)
                    })
                    .collect(),
            };
            archives.extend(foundings.into_iter().map(|founding| {
                let geometry = report.cluster.geometry;
                Archive::new(bucket.clone(), ledger, founding.incarnation, geometry)
                    .tolerating_lost_identity()
            }));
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

    /// Fails if a store's log ends within the committed one, but on another branch. That happens if
    /// the disks are old copies that have since taken payments of their own. `archives` are the
    /// incarnations in that store that the disks may have belonged to.
    fn expect_same_branch(
        &self,
        archives: &[Archive],
        disks: &[(ReplicaId, Arc<dyn Disk>)],
    ) -> Result<(), RecoveryError> {
        for archive in archives {
            let (end, theirs) = last_blocks(archive)?;
            let mut ours = self.prefixes.get(&end).copied();
            for (replica, disk) in disks.iter().filter(|_| !theirs.is_empty()) {
                if ours.is_none() {
                    let own = &self.steps[replica].evidence.metadata;
                    let store = own.store(disk, &self.report().cluster)?;
                    ours = own.committed_block(&store, end - 1).map(|it| it.hash);
                }
            }
            let is_other = |hash| theirs.iter().all(|it| it.head().hash != hash);
            if theirs.is_empty() || !ours.is_some_and(is_other) {
                return Ok(());
            }
        }
        Err(RecoveryError::OtherBranch(
            archives[0].bucket().name().into(),
        ))
    }

    /// Fails if another incarnation in a store has gone on after the end of the kept log. These
    /// disks then missed a recovery, which marks neither them nor the store.
    ///
    /// An incarnation that stopped earlier, and is no further on, was abandoned for this one.
    fn compare_with_other_incarnations(
        &self,
        bucket: &Arc<dyn Bucket>,
    ) -> Result<(), RecoveryError> {
        let report = self.report();
        let kept = report.kept;
        let mut listed = Vec::new();
        for _ in 0..LISTINGS {
            listed.extend(incarnations(&**bucket)?);
        }
        let superseded = listed.iter().filter(|it| it.is_superseded);
        let superseded: BTreeSet<u64> = superseded.map(|it| it.incarnation).collect();
        let ours = listed
            .iter()
            .filter(|it| it.ledger == report.founding.ledger);
        let numbers: BTreeSet<u64> = ours.map(|it| it.incarnation).collect();
        for &incarnation in numbers.difference(&superseded) {
            let other = Founding {
                incarnation,
                ..report.founding
            };
            // The cluster may be running already, if this plan is being applied to its last disk.
            let is_own = other == report.founding || Some(other) == report.previous;
            if is_own || other.is_rehearsal() != report.founding.is_rehearsal() {
                continue;
            }
            let geometry = report.cluster.geometry;
            let archive = Archive::new(bucket.clone(), other.ledger, incarnation, geometry);
            let (end, last) = last_blocks(&archive.tolerating_lost_identity())?;
            // Its `Restored` entry takes one block, and has the time of the entry before it.
            let is_further =
                other.generation() > report.previous_generation && end > kept.blocks + 1;
            let is_later = last.iter().any(|it| it.head().time > kept.time);
            if is_further || is_later {
                return Err(RecoveryError::WentOn(bucket.name().into(), incarnation));
            }
        }
        Ok(())
    }
}

/// How many blocks an archive's log has, by its listings, and the intact blocks in the last place.
fn last_blocks(archive: &Archive) -> Result<(u64, Vec<LogBlock>), Outage> {
    let mut end = 0;
    if let Some(newest) = archive.epoch_markers(0)?.last() {
        let marker = MetadataError::allow_lost(archive.read_epoch_marker(newest))?;
        end = marker.map_or(0, |it| it.head.blocks);
    }
    for _ in 0..LISTINGS {
        end = archive.last_listed(end..u64::MAX)?;
    }
    let mut last = Vec::new();
    for _ in 0..LISTINGS {
        if end > 0 && last.is_empty() {
            let part = archive.log_part((end - 1) / archive.part_blocks())?;
            let blocks = part.into_iter().filter_map(LogBlock::parse);
            last.extend(blocks.filter(|it| it.head().blocks == end));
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
