//! Remembers the hashes of the log around the point at which each peer was last heard.
//!
//! A peer that comes back may take a checkpoint only once its commit point has been found in the
//! cluster's log (rule 17). If that history has been pruned meanwhile, the hash is in the archive.
//! With these hashes in memory, a peer that was merely away rejoins although the archive is down.

use std::collections::VecDeque;

use mendlog_base::ReplicaId;
use mendlog_store::BlockRef;

/// How many blocks are remembered on each side of a peer's last known commit point. The peer may
/// have committed more after its last gossip, and its disk may record less.
const REACH: u64 = 4096;

/// Some hashes of the committed log, which outlast pruning but not this process.
#[derive(Default)]
pub(super) struct PartingHashes {
    /// The newest committed blocks, in order.
    newest: VecDeque<BlockRef>,
    /// How many blocks were committed when `newest` was last extended.
    committed: u64,
    peers: [Parting; ReplicaId::LIMIT as usize],
}

#[derive(Default)]
struct Parting {
    /// The peer's last known commit point, in blocks.
    commit: Option<u64>,
    /// The blocks near it that are no longer among the newest, in order.
    blocks: VecDeque<BlockRef>,
}

impl PartingHashes {
    /// Records the commit point in a peer's gossip.
    pub fn on_peer_commit(&mut self, peer: ReplicaId, commit: u64) {
        let parting = &mut self.peers[peer.index()];
        parting.commit = Some(commit);
        parting.blocks.retain(|block| is_near(block, commit));
    }

    /// Records that the local log has committed this many blocks. `name` gives their hashes.
    pub fn on_commit(&mut self, committed: u64, name: impl Fn(u64) -> Option<BlockRef>) {
        let first = self.committed.max(committed.saturating_sub(2 * REACH));
        self.newest.extend((first..committed).filter_map(name));
        self.committed = self.committed.max(committed);
        let excess = self.newest.len().saturating_sub(REACH as usize);
        for block in self.newest.drain(..excess) {
            for parting in &mut self.peers {
                if parting.commit.is_some_and(|commit| is_near(&block, commit)) {
                    parting.blocks.push_back(block);
                }
            }
        }
    }

    /// The committed block at `index`, if it is remembered for this peer.
    pub fn name(&self, peer: ReplicaId, index: u64) -> Option<BlockRef> {
        let find = |blocks: &VecDeque<BlockRef>| {
            let at = blocks.binary_search_by_key(&index, |block| block.address.index());
            Some(blocks[at.ok()?])
        };
        find(&self.newest).or_else(|| find(&self.peers[peer.index()].blocks))
    }
}

fn is_near(block: &BlockRef, commit: u64) -> bool {
    block.address.index().abs_diff(commit) <= REACH
}

#[cfg(test)]
mod tests {
    use mendlog_base::Hash;
    use mendlog_store::Address;

    use super::*;

    fn name(index: u64) -> Option<BlockRef> {
        Some(BlockRef {
            address: Address::Log(index),
            hash: Hash::of(&index.to_le_bytes()),
        })
    }

    #[test]
    fn the_hashes_near_a_silent_peers_commit_point_are_kept_however_far_the_log_grows() {
        let (silent, live) = (ReplicaId(1), ReplicaId(2));
        let left_at = 2 * REACH;
        let mut hashes = PartingHashes::default();
        for committed in (0..20 * REACH).step_by(64) {
            hashes.on_commit(committed, name);
            hashes.on_peer_commit(live, committed);
            if committed <= left_at {
                hashes.on_peer_commit(silent, committed);
            }
        }

        for index in [left_at - REACH, left_at, left_at + REACH] {
            assert_eq!(hashes.name(silent, index), name(index));
        }
        assert_eq!(hashes.name(silent, left_at + REACH + 1), None);
        assert!(hashes.peers[live.index()].blocks.is_empty());
    }
}
