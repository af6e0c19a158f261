//! The Merkle tree of RFC 6962, section 2.1: its hashes, and its inclusion and consistency proofs.
//!
//! This module stores no tree. The functions that make proofs ask the caller for the hashes of
//! complete [`Subtree`]s, which never change as the tree grows.

use std::ops::Range;

use crate::sha256::{hash_each_prefixed, sha256};

/// The first byte that is hashed for a leaf.
pub(crate) const LEAF_PREFIX: u8 = 0;
/// The first byte that is hashed for an interior node.
const NODE_PREFIX: u8 = 1;

/// A SHA-256 hash of a leaf or of an interior node.
pub type TreeHash = [u8; 32];

/// The hash of a leaf.
#[inline]
pub fn leaf_hash(leaf: &[u8]) -> TreeHash {
    sha256::<3>(&[&[LEAF_PREFIX], leaf])
}

/// The hash of an interior node.
#[inline]
pub fn node_hash(left: &TreeHash, right: &TreeHash) -> TreeHash {
    sha256::<2>(&[&[NODE_PREFIX], left, right])
}

/// A complete subtree, with 2^`level` leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subtree {
    /// The subtree's height, which is 0 for a single leaf.
    pub level: u32,
    /// The subtree's number among those of its level, from 0 at the left.
    pub index: u64,
}

impl Subtree {
    /// The indexes of the subtree's leaves.
    pub fn leaves(self) -> Range<u64> {
        self.index << self.level..(self.index + 1) << self.level
    }
}

/// The right edge of a growing tree: the hashes of its largest complete subtrees, from the left.
/// These are enough to append leaves and to compute the root hash.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frontier {
    size: u64,
    hashes: Vec<TreeHash>,
}

impl Frontier {
    /// Rebuilds a frontier from its [`size`](Self::size) and [`hashes`](Self::hashes). Returns
    /// `None` unless there is one hash for each bit that is set in `size`.
    pub fn from_hashes(size: u64, hashes: Vec<TreeHash>) -> Option<Self> {
        (hashes.len() == size.count_ones() as usize).then_some(Self { size, hashes })
    }

    /// How many leaves the tree has.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// The hashes of the largest complete subtrees, from the left.
    pub fn hashes(&self) -> &[TreeHash] {
        &self.hashes
    }

    /// Appends a leaf's hash.
    pub fn push(&mut self, leaf: TreeHash) {
        self.push_subtree(0, leaf, |_, _| {});
    }

    /// Appends a range of leaves, which must start at the tree's size. Calls `completed` with each
    /// subtree that begins before the range and ends in it.
    pub fn append(&mut self, range: CompactRange, mut completed: impl FnMut(Subtree, &TreeHash)) {
        assert_eq!(range.start, self.size, "ranges are appended in order");
        for (level, hash) in range.subtrees {
            self.push_subtree(level, hash, &mut completed);
        }
    }

    fn push_subtree(
        &mut self,
        level: u32,
        mut hash: TreeHash,
        mut completed: impl FnMut(Subtree, &TreeHash),
    ) {
        for level in level + 1..=level + (self.size >> level).trailing_ones() {
            let left = self.hashes.pop().expect("each set bit has a hash");
            hash = node_hash(&left, &hash);
            let index = self.size >> level;
            completed(Subtree { level, index }, &hash);
        }
        self.hashes.push(hash);
        self.size += 1 << level;
    }

    /// The tree's root hash.
    pub fn root(&self) -> TreeHash {
        join(&self.hashes)
    }
}

/// Consecutive leaves, reduced to the fewest complete subtrees that cover them. A range needs no
/// earlier hash, so many can be hashed at once and then [appended](Frontier::append) in order.
#[derive(Clone, Debug)]
pub struct CompactRange {
    start: u64,
    /// Each subtree's level and hash, from the left.
    subtrees: Vec<(u32, TreeHash)>,
}

impl CompactRange {
    /// Hashes `leaves`, of which the first has index `start`. Calls `completed` with each subtree
    /// that lies within them, level by level from the leaves up.
    pub fn new(
        start: u64,
        leaves: Vec<TreeHash>,
        mut completed: impl FnMut(Subtree, &TreeHash),
    ) -> Self {
        let mut subtrees = Vec::new();
        let mut right_edge = Vec::new();
        let mut level = 0;
        let mut row = leaves;
        while !row.is_empty() {
            let first = start.div_ceil(1 << level);
            for (index, hash) in (first..).zip(&row) {
                completed(Subtree { level, index }, hash);
            }
            let (left, middle) = row.split_at((first % 2) as usize);
            let (pairs, right) = middle.as_chunks::<2>();
            subtrees.extend(left.iter().map(|&hash| (level, hash)));
            right_edge.extend(right.iter().map(|&hash| (level, hash)));
            row = parents(pairs);
            level += 1;
        }
        subtrees.extend(right_edge.iter().rev());
        Self { start, subtrees }
    }
}

fn parents(pairs: &[[TreeHash; 2]]) -> Vec<TreeHash> {
    let bytes = pairs.as_flattened().as_flattened();
    hash_each_prefixed(NODE_PREFIX, bytes.as_chunks().0)
}

/// Combines the hashes of adjacent complete subtrees, given from the largest to the smallest.
fn join(hashes: &[TreeHash]) -> TreeHash {
    let from_right = hashes.iter().rev().copied();
    from_right
        .reduce(|right, left| node_hash(&left, &right))
        .unwrap_or_else(|| sha256::<1>(&[]))
}

/// Computes the root hash of the tree of the first `size` leaves. `read` returns the hash of a
/// complete subtree.
pub fn root_hash<E>(
    size: u64,
    mut read: impl FnMut(Subtree) -> Result<TreeHash, E>,
) -> Result<TreeHash, E> {
    hash_of_node(0..size, &mut read)
}

/// Makes the proof that leaf `index` is in the tree of the first `size` leaves. `read` returns the
/// hash of a complete subtree. Panics unless `index < size`.
pub fn inclusion_proof<E>(
    index: u64,
    size: u64,
    mut read: impl FnMut(Subtree) -> Result<TreeHash, E>,
) -> Result<Vec<TreeHash>, E> {
    assert!(index < size, "the leaf must be in the tree");
    let nodes = siblings(index, size).into_iter();
    nodes.map(|node| hash_of_node(node, &mut read)).collect()
}

/// Makes the proof that the tree of the first `size` leaves extends the tree of the first
/// `old_size`. `read` returns the hash of a complete subtree. The proof is empty if `old_size` is 0
/// or equal to `size`. Panics if `old_size > size`.
pub fn consistency_proof<E>(
    old_size: u64,
    size: u64,
    mut read: impl FnMut(Subtree) -> Result<TreeHash, E>,
) -> Result<Vec<TreeHash>, E> {
    assert!(old_size <= size, "the old tree must not be the larger");
    if old_size == 0 || old_size == size {
        return Ok(Vec::new());
    }
    let (shared, siblings) = consistency_nodes(old_size, size);
    // The proof starts with the hash of `shared`, a subtree of both trees. If that subtree starts
    // at leaf 0, it is the old root, which the verifier already has, so it is left out.
    let nodes = (shared.start > 0)
        .then_some(shared)
        .into_iter()
        .chain(siblings);
    nodes.map(|node| hash_of_node(node, &mut read)).collect()
}

/// Whether `proof` shows that `leaf` is the hash at `index` in the tree with this size and root.
pub(crate) fn is_included(
    leaf: TreeHash,
    index: u64,
    proof: &[TreeHash],
    size: u64,
    root: &TreeHash,
) -> bool {
    if index >= size {
        return false;
    }
    let siblings = siblings(index, size);
    let mut hash = leaf;
    for (sibling, sibling_hash) in siblings.iter().zip(proof) {
        hash = if sibling.start < index {
            node_hash(sibling_hash, &hash)
        } else {
            node_hash(&hash, sibling_hash)
        };
    }
    proof.len() == siblings.len() && hash == *root
}

/// Whether `proof` shows that the tree with `size` and `root` extends the tree with `old_size` and
/// `old_root`. The old tree must have at least one leaf.
pub fn is_consistent(
    old_size: u64,
    old_root: &TreeHash,
    proof: &[TreeHash],
    size: u64,
    root: &TreeHash,
) -> bool {
    if old_size == 0 || old_size >= size {
        return old_size == size && proof.is_empty() && old_root == root;
    }
    let (shared, siblings) = consistency_nodes(old_size, size);
    let (shared_hash, proof) = match proof {
        _ if shared.start == 0 => (old_root, proof),
        [first, rest @ ..] => (first, rest),
        [] => return false,
    };
    let mut old_hash = *shared_hash;
    let mut new_hash = *shared_hash;
    for (sibling, sibling_hash) in siblings.iter().zip(proof) {
        if sibling.start < old_size {
            old_hash = node_hash(sibling_hash, &old_hash);
            new_hash = node_hash(sibling_hash, &new_hash);
        } else {
            new_hash = node_hash(&new_hash, sibling_hash);
        }
    }
    proof.len() == siblings.len() && old_hash == *old_root && new_hash == *root
}

/// The siblings of the nodes on the path from leaf `index` up to the root. Each node is given as
/// the range of its leaves.
fn siblings(index: u64, size: u64) -> Vec<Range<u64>> {
    let mut siblings = Vec::new();
    let mut node = 0..size;
    while node.end - node.start > 1 {
        // The left child's size is the largest power of two that is less than the node's size.
        let middle = node.start + (1 << (node.end - node.start - 1).ilog2());
        if index < middle {
            siblings.push(middle..node.end);
            node.end = middle;
        } else {
            siblings.push(node.start..middle);
            node.start = middle;
        }
    }
    siblings.reverse();
    siblings
}

/// Returns the last of the old tree's largest complete subtrees, which is a node of both trees, and
/// the siblings on its path to the new root. Requires `0 < old_size < size`.
fn consistency_nodes(old_size: u64, size: u64) -> (Range<u64>, Vec<Range<u64>>) {
    let level = old_size.trailing_zeros();
    let above_shared = siblings(old_size - 1, size).split_off(level as usize);
    (old_size - (1 << level)..old_size, above_shared)
}

/// Computes the hash of a node from the complete subtrees that make up its leaves.
fn hash_of_node<E>(
    mut leaves: Range<u64>,
    read: &mut impl FnMut(Subtree) -> Result<TreeHash, E>,
) -> Result<TreeHash, E> {
    let mut hashes = Vec::new();
    while !leaves.is_empty() {
        let level = (leaves.end - leaves.start).ilog2();
        let index = leaves.start >> level;
        hashes.push(read(Subtree { level, index })?);
        leaves.start += 1 << level;
    }
    Ok(join(&hashes))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    const LEAVES: u64 = 40;

    /// The root hash, computed directly from the RFC's recursive definition.
    fn defined_root(leaves: Range<u64>) -> TreeHash {
        let count = leaves.end - leaves.start;
        if count == 1 {
            return leaf_hash(&leaves.start.to_be_bytes());
        }
        let middle = leaves.start + count.next_power_of_two() / 2;
        let left = defined_root(leaves.start..middle);
        node_hash(&left, &defined_root(middle..leaves.end))
    }

    fn read(subtree: Subtree) -> Result<TreeHash, ()> {
        Ok(defined_root(subtree.leaves()))
    }

    /// Returns wrong versions of `proof`: one with a hash appended, and for each of its hashes, one
    /// with that hash changed and one with it removed.
    fn wrong_proofs(proof: &[TreeHash]) -> Vec<Vec<TreeHash>> {
        let mut wrong = vec![[proof, &[[0; 32]]].concat()];
        for index in 0..proof.len() {
            let (before, after) = (&proof[..index], &proof[index + 1..]);
            wrong.push([before, &[[0; 32]], after].concat());
            wrong.push([before, after].concat());
        }
        wrong
    }

    fn extend(
        frontier: &mut Frontier,
        leaves: Vec<TreeHash>,
        mut completed: impl FnMut(Subtree, &TreeHash),
    ) {
        let range = CompactRange::new(frontier.size(), leaves, &mut completed);
        frontier.append(range, completed);
    }

    #[test]
    fn a_frontier_has_the_root_and_the_subtrees_that_the_rfc_defines() {
        let mut frontier = Frontier::default();
        let mut stored = BTreeMap::new();
        for size in 1..=LEAVES {
            extend(
                &mut frontier,
                vec![defined_root(size - 1..size)],
                |subtree, hash| {
                    assert_eq!(*hash, defined_root(subtree.leaves()));
                    stored.insert(subtree, *hash);
                },
            );
            assert_eq!(frontier.root(), defined_root(0..size));
            let from_stored = root_hash(size, |subtree| stored.get(&subtree).copied().ok_or(()));
            assert_eq!(from_stored, Ok(frontier.root()));
        }
    }

    #[test]
    fn leaves_give_the_same_frontier_and_subtrees_however_they_are_grouped() {
        let leaves: Vec<_> = (0..300).map(|i| defined_root(i..i + 1)).collect();
        let mut pushed = Frontier::default();
        leaves.iter().for_each(|&leaf| pushed.push(leaf));
        for group in (1..=70).chain([128, 300]) {
            let mut frontier = Frontier::default();
            let mut subtrees = BTreeMap::new();
            for leaves in leaves.chunks(group) {
                extend(&mut frontier, Vec::new(), |_, _| {
                    panic!("no subtree is completed")
                });
                extend(&mut frontier, leaves.to_vec(), |subtree, hash| {
                    assert_eq!(*hash, defined_root(subtree.leaves()));
                    assert_eq!(subtrees.insert(subtree, *hash), None);
                });
            }
            assert_eq!(frontier, pushed);
            assert_eq!(subtrees.len() + frontier.hashes().len(), 2 * leaves.len());
        }
    }

    #[test]
    fn an_inclusion_proof_verifies_only_unchanged_and_at_its_own_index() {
        for size in 1..=LEAVES {
            let root = defined_root(0..size);
            for index in 0..size {
                let leaf = defined_root(index..index + 1);
                let proof = inclusion_proof(index, size, read).unwrap();
                for claimed in 0..=size {
                    let verified = is_included(leaf, claimed, &proof, size, &root);
                    assert_eq!(verified, claimed == index);
                }
                for wrong in wrong_proofs(&proof) {
                    assert!(!is_included(leaf, index, &wrong, size, &root));
                }
            }
        }
    }

    #[test]
    fn a_consistency_proof_verifies_only_unchanged_and_between_its_own_roots() {
        for size in 1..=LEAVES {
            let root = defined_root(0..size);
            for old_size in 1..=size {
                let old_root = defined_root(0..old_size);
                let proof = consistency_proof(old_size, size, read).unwrap();
                assert!(is_consistent(old_size, &old_root, &proof, size, &root));
                assert!(!is_consistent(old_size, &[0; 32], &proof, size, &root));
                assert!(!is_consistent(old_size, &old_root, &proof, size, &[0; 32]));
                for wrong in wrong_proofs(&proof) {
                    assert!(!is_consistent(old_size, &old_root, &wrong, size, &root));
                }
            }
            assert!(!is_consistent(size + 1, &root, &[], size, &root));
        }
    }
}
