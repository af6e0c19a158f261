//! Finds the nodes of the receipt tree that a proof needs.
//!
//! A node comes from the first of these that has it: the frontier of the signed tree; the frontier
//! at the start of the segment that the proof is about; the segment that completed the node; or,
//! for the lowest levels, the entries themselves.

use std::ops::Range;

use mendlog_base::Position;
use mendlog_receipt::{Frontier, Subtree, TreeHash, consistency_proof, inclusion_proof, node_hash};
use mendlog_store::Damage;

use super::TreeStart;
use super::segment::{STORED_LEVEL, find_in_frontier, offset_in_frontier, offset_of_stored};
use crate::feed_pages::whole_page;
use crate::reader::LogReader;

/// Builds one proof, along the path from one leaf to the root of a signed tree.
pub(crate) struct Prover<'a> {
    reader: &'a LogReader<'a>,
    start: TreeStart,
    signed: &'a Frontier,
    /// The index of the leaf that the path begins at.
    leaf: u64,
    /// The size of the tree before the segment that holds `leaf`.
    size_before_segment: u64,
    /// The indexes of the leaves in `leaf_hashes`.
    hashed: Range<u64>,
    /// The hashes of the leaves in the subtree at [`STORED_LEVEL`] that contains `leaf`, apart from
    /// any leaves that are in an earlier segment or beyond the signed tree.
    leaf_hashes: Vec<TreeHash>,
}

impl<'a> Prover<'a> {
    /// Prepares a proof about the entry at `position`, which must be in the `signed` tree.
    pub fn new(
        reader: &'a LogReader<'a>,
        start: TreeStart,
        signed: &'a Frontier,
        position: Position,
    ) -> Result<Self, Damage> {
        let leaf = position - start.first;
        let size_before_segment = start.size_at(reader.segment_start(position)?);
        let lowest_stored = leaf >> STORED_LEVEL;
        let hashed = size_before_segment.max(lowest_stored << STORED_LEVEL)
            ..signed.size().min((lowest_stored + 1) << STORED_LEVEL);
        Ok(Self {
            reader,
            start,
            signed,
            leaf,
            size_before_segment,
            leaf_hashes: hash_leaves(reader, start, hashed.clone())?,
            hashed,
        })
    }

    /// Proves that the entry is in the signed tree.
    pub fn inclusion(&self) -> Result<Vec<TreeHash>, Damage> {
        inclusion_proof(self.leaf, self.signed.size(), |node| self.node(node))
    }

    /// Proves that the signed tree extends the tree that ended with the entry.
    pub fn consistency(&self) -> Result<Vec<TreeHash>, Damage> {
        consistency_proof(self.leaf + 1, self.signed.size(), |node| self.node(node))
    }

    fn node(&self, node: Subtree) -> Result<TreeHash, Damage> {
        if let Some(hash) = find_in_frontier(self.signed, node) {
            return Ok(hash);
        }
        if let Some(offset) = offset_in_frontier(self.size_before_segment, node) {
            return self.reader.tree_node(self.start.first + self.leaf, offset);
        }
        if node.level >= STORED_LEVEL {
            let last = self.start.first + (node.leaves().end - 1);
            let size_before = self.start.size_at(self.reader.segment_start(last)?);
            return self
                .reader
                .tree_node(last, offset_of_stored(size_before, node));
        }
        if node.level == 0 {
            return Ok(self.leaf_hashes[(node.index - self.hashed.start) as usize]);
        }
        let child = |nth| {
            self.node(Subtree {
                level: node.level - 1,
                index: 2 * node.index + nth,
            })
        };
        Ok(node_hash(&child(0)?, &child(1)?))
    }
}

/// Reads the entries that have these leaf indexes, and returns the hashes of their leaves.
fn hash_leaves(
    reader: &LogReader,
    start: TreeStart,
    indexes: Range<u64>,
) -> Result<Vec<TreeHash>, Damage> {
    let mut encoder = start.encoder();
    let mut hashes = Vec::new();
    let mut after = Position(start.first.0 + indexes.start - 1);
    let last = Position(start.first.0 + indexes.end - 1);
    while after < last {
        let page = whole_page(reader, after, (last - after) as usize)?;
        hashes.extend(page.entries.iter().map(|entry| encoder.hash(entry)));
        after = page.through;
    }
    Ok(hashes)
}
