//! Shares the archive's work among the replicas without an election.
//!
//! Each replica ranks the replicas that gossip that they are fit to upload, in an order that
//! rotates from turn to turn. The first in the order does the work, and each later one takes over
//! after a longer wait. Two replicas may compute different orders, since they hear different peers.
//! The result is only a delay or a duplicate upload, so safety does not depend on this gossip.

use mendlog_archive::BucketId;
use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::BucketGossip;

use super::ReplicaContext;
use crate::ArchiveConfig;

/// The turn by which replicas are ranked to upload the log, and to read an epoch back. It never
/// changes, so that one backup uploads a whole epoch's log and is then one of its readers.
pub(super) const LOG_TURN: u64 = 0;

/// The ID of each of a replica's buckets, where it is known.
pub(super) type BucketIds = [Option<BucketId>; ArchiveConfig::MAX_BUCKETS];

/// The peers that use a given bucket, and what is needed to rank this replica among them.
pub(super) struct BucketPeers {
    /// The latest gossip about this bucket from each reachable peer that knows the bucket by the
    /// same ID.
    pub peers: Vec<(ReplicaId, BucketGossip)>,
    /// The peers that use another bucket in this one's place, which this replica does not use.
    elsewhere: ReplicaSet,
    /// Those of `elsewhere` that are fit to upload to that other bucket.
    fit_elsewhere: ReplicaSet,
    me: ReplicaId,
    fit: ReplicaSet,
    primary: Option<ReplicaId>,
}

impl BucketPeers {
    /// Collects the gossip about this replica's `nth` bucket. `is_fit` says whether this replica is
    /// able to upload to it.
    pub fn of(
        cx: &Context,
        replica: ReplicaContext,
        ids: BucketIds,
        nth: usize,
        is_fit: bool,
    ) -> Self {
        let gossip = replica.peers.gossip(cx);
        let gossip = gossip.map(|(peer, gossip)| (peer, gossip.archive.buckets));
        let is_same = |bucket: &BucketGossip| Some(bucket.id) == ids[nth];
        // A bucket that began as a copy of the other has the same ID. The two can then be told
        // apart only by their places in the configuration.
        let is_id_unique = ids.iter().filter(|&&id| id == ids[nth]).count() == 1;
        let peers = gossip.clone().filter_map(|(peer, buckets)| {
            let in_any_place = buckets.into_iter().flatten().find(is_same);
            let same = buckets[nth].filter(is_same);
            Some((peer, same.or(in_any_place.filter(|_| is_id_unique))?))
        });
        let peers: Vec<_> = peers.collect();
        let others = gossip
            .filter(|(_, buckets)| !buckets.iter().flatten().any(is_same))
            .filter_map(|(peer, buckets)| Some((peer, buckets[nth]?)))
            .filter(|(_, bucket)| !ids.contains(&Some(bucket.id)));
        let fit_peers = peers
            .iter()
            .filter(|(_, gossip)| gossip.is_fit)
            .map(|&(peer, _)| peer);
        let fit = fit_peers.chain(is_fit.then_some(cx.me)).collect();
        Self {
            peers,
            elsewhere: others.clone().map(|(peer, _)| peer).collect(),
            fit_elsewhere: others.filter(|it| it.1.is_fit).map(|it| it.0).collect(),
            me: cx.me,
            fit,
            primary: replica.primary,
        }
    }

    /// The replicas that are fit to upload to this bucket.
    pub fn fit(&self) -> ReplicaSet {
        self.fit
    }

    /// How many peers are fit to upload to this bucket, or to another in its place.
    pub fn uploaders(&self) -> usize {
        self.fit.without(self.me).len() + self.fit_elsewhere.len()
    }

    /// Whether at least as many replicas use another bucket in this one's place as use this one.
    pub fn is_outnumbered(&self) -> bool {
        self.elsewhere.len() > self.peers.len()
    }

    /// This replica's place in the order for the given `turn`, from 0, ignoring the replicas in
    /// `excused`. Backups that are fit to upload come first. The primary comes next, since it has
    /// the least time to spare. Replicas that are not fit come last.
    pub fn rank(&self, turn: u64, excused: ReplicaSet) -> u32 {
        let fit = self.fit.minus(excused);
        let backups = self.primary.map_or(fit, |primary| fit.without(primary));
        let rank = match backups.iter().position(|backup| backup == self.me) {
            Some(place) => {
                (place + backups.len() - (turn % backups.len() as u64) as usize) % backups.len()
            }
            None if fit.contains(self.me) => backups.len(),
            None => fit.len() + self.me.index(),
        };
        rank as u32
    }
}
