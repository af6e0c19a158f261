//! Shares the archive's work among the replicas without an election.
//!
//! Each replica ranks the replicas that gossip that they are fit to upload, in an order that
//! rotates from turn to turn. The first in the order does the work, and each later one takes over
//! after a longer wait. Two replicas may compute different orders, since they hear different peers.
//! The result is only a delay or a duplicate upload, so safety does not depend on this gossip.

use mendlog_archive::BucketId;
use mendlog_base::{ReplicaId, ReplicaSet};

use super::ReplicaContext;
use crate::context::Context;
use crate::message::BucketGossip;

/// The peers that use a given bucket, and what is needed to rank this replica among them.
pub(super) struct BucketPeers {
    /// The latest gossip about this bucket from each reachable peer that knows the bucket by the
    /// same ID.
    pub peers: Vec<(ReplicaId, BucketGossip)>,
    me: ReplicaId,
    fit: ReplicaSet,
    primary: Option<ReplicaId>,
}

impl BucketPeers {
    /// Collects the gossip about the bucket `id`. `is_fit` says whether this replica is able to
    /// upload to it.
    pub fn of(cx: &Context, replica: ReplicaContext, id: BucketId, is_fit: bool) -> Self {
        let peers = replica.peers.gossip(cx).filter_map(|(peer, gossip)| {
            Some((
                peer,
                gossip
                    .archive
                    .buckets
                    .into_iter()
                    .flatten()
                    .find(|bucket| bucket.id == id)?,
            ))
        });
        let peers: Vec<_> = peers.collect();
        let fit_peers = peers
            .iter()
            .filter(|(_, gossip)| gossip.is_fit)
            .map(|&(peer, _)| peer);
        let fit = fit_peers.chain(is_fit.then_some(cx.me)).collect();
        Self {
            peers,
            me: cx.me,
            fit,
            primary: replica.primary,
        }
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
