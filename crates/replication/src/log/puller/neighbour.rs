//! Has one backup of a returning site fetch the log, and the others copy it from that one.
//!
//! They have missed the same blocks. If each fetched them, the replicas that are serving would send
//! everything twice, and so would the line between the sites. The backup with the lowest number
//! fetches. The others wait for it only while the cluster can spare them, and it gains on the log.

use std::ops::Range;
use std::time::Duration;

use mendlog_base::{Instant, ReplicaId, ReplicaSet, View};
use mendlog_cluster::gossip::Peers;
use mendlog_replica_api::context::Context;

use super::parts::Parts;

/// A neighbour's speed is judged over this time, which is long beside the age of its gossip.
const TRIAL: Duration = Duration::from_secs(1);
/// It must fetch this many times as fast as the log grows.
const LEAST_SPEED: f64 = 1.2;

/// The progress of the neighbour that fetches for this backup.
#[derive(Default)]
pub(super) struct Neighbour {
    trial: Option<Trial>,
    /// Whether it failed its last trial.
    is_slow: bool,
}

struct Trial {
    peer: ReplicaId,
    began: Instant,
    /// The blocks that it lacked then.
    missing: Range<u64>,
}

impl Neighbour {
    /// Whether a neighbour will soon have the first of the `missing` blocks, or has it. One that has
    /// `failed` to pass blocks on is not relied on.
    pub fn is_fetching(
        &mut self,
        cx: &Context,
        peers: &Peers,
        view: View,
        missing: Range<u64>,
        parts: Parts,
        failed: ReplicaSet,
    ) -> bool {
        let candidates = peers.sites.neighbours(cx).minus(failed);
        let found = peers.gossip(cx).find(|&(peer, it)| {
            candidates.contains(peer)
                && peer < cx.me
                && it.view <= view
                && it.hears.contains(cx.members.primary_of(view))
                && missing.start.saturating_sub(it.commit.blocks) <= parts.near
                && missing.end.saturating_sub(it.commit.blocks) > cx.tuning.long_pull_blocks()
        });
        let Some((peer, gossip)) = found else {
            self.trial = None;
            return false;
        };
        let lacked = gossip.commit.blocks..missing.end;
        if let Some(trial) = self
            .trial
            .take_if(|it| it.peer != peer || cx.now - it.began >= TRIAL)
        {
            let fetched = lacked.start.saturating_sub(trial.missing.start);
            let grown = lacked.end.saturating_sub(trial.missing.end);
            self.is_slow = trial.peer == peer && fetched as f64 <= grown as f64 * LEAST_SPEED;
        }
        self.trial.get_or_insert(Trial {
            peer,
            began: cx.now,
            missing: lacked,
        });
        !self.is_slow
    }
}
