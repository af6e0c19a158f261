//! The size of the pulls of a backup that the cluster can spare.
//!
//! A whole answer has 2 MiB, and everything else that its sender has to send waits behind it, such as
//! the acks that every commit needs. So such a backup asks for small parts, at an even pace.

use std::time::Duration;

use mendlog_base::{Level, ReplicaId, View};
use mendlog_cluster::gossip::Peers;
use mendlog_replica_api::config::LARGE_PULL_BLOCKS;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Body;
use mendlog_store::{BLOCK_SIZE, MAX_BATCH_BLOCKS};

use crate::rate_limit::RateLimit;

/// The most blocks in an answer.
pub(super) const ANSWER_BLOCKS: u64 = MAX_BATCH_BLOCKS as u64;
/// A part is what the pace allows in this time.
const PART_TIME: Duration = Duration::from_millis(8);
/// How late answers may be, beyond a round trip, before that slows the pulls. Serving is background work,
/// which a busy machine delays. But on a full link all that is in flight would queue, so a queue on any
/// link takes this many times its length off the slack.
const SLACK: Duration = Duration::from_millis(400);
const LEAST_SLACK: Duration = Duration::from_millis(100);
const SLACK_PER_QUEUE: u32 = 10;
/// A neighbour that is behind by what the pace allows in this time is still worth waiting for.
const NEAR_TIME: Duration = Duration::from_millis(500);

/// Lengths in blocks, which follow from the pace.
#[derive(Clone, Copy)]
pub(super) struct Parts {
    /// That of one part.
    pub blocks: u64,
    /// How far beyond the log the pulls may go.
    pub window: u64,
    /// How far a neighbour may be behind, if it is to fetch for this backup.
    pub near: u64,
}

impl Parts {
    /// The lengths for this pace. It is `None` if there is no limit, or a peer may be of a release that
    /// serves only whole answers.
    pub fn at(cx: &Context, peers: &Peers, primary: ReplicaId, pace: &RateLimit) -> Option<Self> {
        let blocks_in = |time| Some(pace.bytes_in(time)? / BLOCK_SIZE as u64);
        let blocks = blocks_in(PART_TIME)?.clamp(LARGE_PULL_BLOCKS, ANSWER_BLOCKS / 2);
        let older = peers.not_offering(cx, Level::V7);
        if (peers.detector.reachable(cx).iter()).any(|peer| older.contains(peer)) {
            return None;
        }
        let backups = peers.detector.reachable(cx).without(primary);
        let queue = backups.iter().map(|it| peers.sites.queue(it)).max();
        let slack = SLACK.saturating_sub(queue.unwrap_or_default() * SLACK_PER_QUEUE);
        let window = blocks_in(peers.sites.shortest_round_trip(primary) + slack.max(LEAST_SLACK))?;
        Some(Self {
            blocks,
            window: window.min(cx.tuning.max_lag_blocks()).max(blocks),
            near: blocks_in(NEAR_TIME)?,
        })
    }
}

/// The pull of a part, or of a whole answer, that begins at block `from`.
pub(super) fn request(view: View, from: u64, parts: Option<Parts>) -> Body {
    match parts {
        Some(it) => Body::PullPart {
            view,
            from,
            until: from + it.blocks,
        },
        None => Body::Pull { view, from },
    }
}
