//! Checks a plan against what the surveys do not carry: the hashes in the disks' history, and the
//! archive. Both could show that the plan keeps the wrong log, or too little of it.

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
            _ => Ok(unplaced),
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
