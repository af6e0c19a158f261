//! The buckets of a replica that knows its ledger, and the checks that span them all.

use std::sync::Arc;

use mendlog_archive::{Archive, BucketId, Identity, Reader};
use mendlog_base::Instant;
use mendlog_replica_api::config::{OLD_READ_CACHE_BLOCKS, PASS_CACHE_BLOCKS};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::ArchiveGossip;
use mendlog_store::{Address, Store};

use super::backlog::Backlog;
use super::context::{ReplicaContext, Sources};
use super::recompute::Recompute;
use super::target::Target;
use super::turns::BucketIds;
use crate::{ArchiveConfig, Cluster, Founding};

/// The archiver's state once it knows which ledger it holds, and so which keys to use.
pub(super) struct Connected {
    pub targets: Vec<Target>,
    pub sources: Sources,
    /// The store for clients' reads of pruned history. It has its own cache, so that uploading or
    /// scrubbing does not evict the blocks that a client's next try will need.
    pub old_reads: Store,
    pub backlog: Backlog,
    /// The epoch number and address of [`Archiver::lost_block`].
    pub lost: Option<(u32, Address)>,
    /// A block that a client's read could not find in any bucket, and the number of its epoch. It
    /// is waiting to be checked.
    pub suspect: Option<(u32, Address)>,
    /// When this replica may next look for a block that is missing from the archive.
    inspect_at: Instant,
}

impl Connected {
    /// Opens each bucket under the keys of `founding`.
    pub fn new(
        cx: &Context,
        config: &ArchiveConfig,
        cluster: &Cluster,
        founding: Founding,
    ) -> Self {
        let open = |bucket| {
            Archive::new(
                bucket,
                founding.ledger,
                founding.incarnation,
                cluster.geometry,
            )
        };
        let archives: Vec<Archive> = config.buckets.iter().cloned().map(open).collect();
        let identity = Identity {
            ledger: founding.ledger,
            bucket: BucketId(0),
            cluster: cluster.name.clone(),
            replicas: cluster.replicas,
            geometry: cluster.geometry,
        };
        let target = |(nth, archive): (usize, &Archive)| {
            let mut target = Target::new(cx, nth, archive.clone(), identity.clone());
            target.addresses.clone_from(&config.addresses);
            target
        };
        let targets = archives.iter().enumerate().map(target).collect();
        let reader = Arc::new(Reader::new(archives));
        Self {
            targets,
            old_reads: cx.store.read_through(reader.clone(), OLD_READ_CACHE_BLOCKS),
            sources: Sources {
                store: cx.store.read_through(reader.clone(), PASS_CACHE_BLOCKS),
                reader,
            },
            backlog: Backlog::default(),
            lost: None,
            suspect: None,
            inspect_at: cx.now,
        }
    }

    /// Updates the backlog, and polls each bucket. Returns the index of a log block that the passes
    /// show to be lost, if any.
    pub fn review(
        &mut self,
        cx: &mut Context,
        replica: ReplicaContext,
        recompute: &Recompute,
    ) -> Option<u64> {
        let uploaded = self
            .targets
            .iter()
            .map(|target| target.log_end().blocks)
            .min()
            .unwrap_or(0);
        self.backlog
            .observe(cx.now, replica.wall, replica.log.commit(), uploaded);
        if let Some(healthy) = self
            .targets
            .iter()
            .position(|target| !target.is_unreadable())
            && self.targets.iter().any(Target::is_unreadable)
        {
            self.sources.reader.prefer(healthy);
        }
        self.inspect_missing(cx, replica, recompute);
        if let [first, second] = &mut self.targets[..] {
            second.compare_with(cx, first);
        }
        let ids: BucketIds = std::array::from_fn(|nth| self.targets.get(nth)?.id());
        for target in &mut self.targets {
            target.poll(cx, replica, &self.backlog, &self.sources, ids);
        }
        let passes = self.targets.iter().map(|target| &target.passes);
        let lost = passes.filter_map(|it| it.lost_block(cx, replica)).min();
        lost.filter(|_| self.speaks_for_archive(cx, replica, ids))
    }

    /// Whether a block that none of this replica's buckets has is not in the cluster's archive. That
    /// needs a majority to use the same buckets, and no peer to be content with another.
    fn speaks_for_archive(&self, cx: &Context, replica: ReplicaContext, ids: BucketIds) -> bool {
        let may_have_it = |gossip: &ArchiveGossip| {
            let mut buckets = gossip.buckets.iter().flatten();
            gossip.missing.is_none() && buckets.any(|bucket| !ids.contains(&Some(bucket.id)))
        };
        let mut peers = replica.peers.gossip(cx);
        self.targets.iter().all(Target::is_shared) && !peers.any(|it| may_have_it(&it.1.archive))
    }

    /// The epoch number and address of a block that one of this replica's passes needs, that this
    /// replica has pruned, and that no bucket has.
    pub fn missing(&self) -> Option<(u32, Address)> {
        self.targets
            .iter()
            .find_map(|target| target.passes.missing())
            .or(self.lost)
    }

    /// Schedules a check of a block that a read or a peer could not find in the archive. If this
    /// replica still has the block, the check uploads it again. If not, this replica records the
    /// loss too, so that the loss is still known after the peer that reported it restarts.
    ///
    /// A table that is known to be lost is not checked again. Each check would make the peers check
    /// it too, for ever, and the checks would keep the scrub from running.
    fn inspect_missing(&mut self, cx: &Context, replica: ReplicaContext, recompute: &Recompute) {
        self.suspect
            .take_if(|&mut (epoch, address)| recompute.covers(epoch, address));
        let missing = replica
            .peers
            .gossip(cx)
            .filter_map(|(_, gossip)| gossip.archive.missing)
            .filter(|&(epoch, address)| !recompute.covers(epoch, address))
            .find(|&(epoch, _)| (epoch as usize) < replica.epochs().len());
        if cx.now >= self.inspect_at
            && let Some((epoch, address)) = self.suspect.take().or(self.lost).or(missing)
        {
            self.inspect_at = cx.now + cx.tuning.archive_inspection_period();
            for target in &mut self.targets {
                target.passes.inspect(replica, epoch, address);
            }
        }
    }
}
