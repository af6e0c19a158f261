//! Which nodes of the receipt tree a segment stores, and where each one is.
//!
//! A segment stores one list of hashes. The list begins with the tree's frontier at the start of
//! the segment, so that a proof for a recent entry never needs an earlier segment, which may have
//! been pruned. Then come the nodes at [`STORED_LEVEL`] and above whose last leaf is in the
//! segment, in the order in which they were completed.

use mendlog_receipt::{Frontier, Subtree, TreeHash};

/// The lowest level of the tree that is stored. A node at this level covers 64 entries, so the
/// stored nodes take about one byte for each entry. Storing the whole tree would take 64 bytes for
/// each entry.
pub(super) const STORED_LEVEL: u32 = 6;

/// Returns the offset of `node` among the hashes of the frontier of a tree of `size` leaves, or
/// `None` if that frontier does not include the node. The largest subtree comes first.
pub(super) fn offset_in_frontier(size: u64, node: Subtree) -> Option<u64> {
    let complete = size >> node.level;
    let is_included = complete % 2 == 1 && node.index == complete - 1;
    is_included.then(|| u64::from(complete.count_ones()) - 1)
}

/// Returns the hash of `node`, if the node is part of `frontier`.
pub(super) fn find_in_frontier(frontier: &Frontier, node: Subtree) -> Option<TreeHash> {
    offset_in_frontier(frontier.size(), node).map(|offset| frontier.hashes()[offset as usize])
}

/// Returns the offset of a stored node in the list of the segment that holds the node's last leaf.
/// `start` is the size of the tree before that segment.
pub(super) fn offset_of_stored(start: u64, node: Subtree) -> u64 {
    let last_leaf = node.leaves().end - 1;
    let completed_before = stored_nodes(last_leaf) - stored_nodes(start);
    u64::from(start.count_ones()) + completed_before + u64::from(node.level - STORED_LEVEL)
}

/// How many nodes at [`STORED_LEVEL`] and above are complete in a tree of `size` leaves.
fn stored_nodes(size: u64) -> u64 {
    let lowest = size >> STORED_LEVEL;
    2 * lowest - u64::from(lowest.count_ones())
}
