//! How many large requests for blocks each peer may have outstanding.
//!
//! Two are few enough that a slow peer holds up little, but between sites they bring only 2 MiB for
//! each round trip. So a peer that answers promptly is given more, and one that lets them queue, on its
//! disk or its link, fewer. The peers with the most to spare then supply the most.

use std::time::Duration;

use mendlog_base::ReplicaId;
use mendlog_replica_api::config::{
    LARGE_PULL_BLOCKS, MAX_BLOCK_REQUESTS_PER_PEER, MAX_DEEP_BLOCK_REQUESTS, PROMPT_BLOCKS_TIME,
};

/// For each peer, the requests that it may have beyond [`MAX_BLOCK_REQUESTS_PER_PEER`].
#[derive(Default)]
pub(super) struct Depths([usize; ReplicaId::LIMIT as usize]);

impl Depths {
    /// How many requests `peer` may have outstanding.
    pub fn of(&self, peer: ReplicaId) -> usize {
        MAX_BLOCK_REQUESTS_PER_PEER + self.0[peer.index()]
    }

    /// How many requests all the peers together have earned.
    pub fn earned(&self) -> usize {
        self.0.iter().sum()
    }

    /// Notes an answer of `blocks` that `took` this long beyond a round trip. `depth` requests were
    /// outstanding when it was asked for, with itself.
    pub fn on_answer(&mut self, peer: ReplicaId, depth: usize, blocks: usize, took: Duration) {
        let earned = &mut self.0[peer.index()];
        if took > PROMPT_BLOCKS_TIME {
            *earned = earned.saturating_sub(1);
        } else if blocks as u64 >= LARGE_PULL_BLOCKS {
            // Only a depth that has been tried is known to be harmless.
            let next = (depth + 1).min(MAX_DEEP_BLOCK_REQUESTS);
            *earned = (*earned).max(next - MAX_BLOCK_REQUESTS_PER_PEER);
        }
    }

    /// Notes that a request to `peer` has gone unanswered.
    pub fn on_timeout(&mut self, peer: ReplicaId) {
        self.0[peer.index()] = 0;
    }
}
