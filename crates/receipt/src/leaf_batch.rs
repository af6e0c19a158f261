//! Hashes many leaves together. Each is written once, in the place from which it is hashed.

use crate::leaf::{COMMITMENT_PREFIX, LEAF_VERSION};
use crate::sha256::{BLOCK_SIZE, Block, hash_each_padded, pad_in_place};
use crate::tree::LEAF_PREFIX;
use crate::{Opening, TreeHash, leaf_hash, start_leaf};

/// How many leaves are written and then hashed together. They fit in the processor's first cache.
const LEAVES_PER_PASS: usize = 128;

/// The room for a leaf and its padding. An odd number spreads the leaves over all of the cache's sets.
const LEAF_BLOCKS: usize = 7;

/// Where the entry starts in the hashed bytes: after the two prefixes and the commitment.
const ENTRY_START: usize = 2 + size_of::<TreeHash>();

/// Blocks that start at a cache line.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Aligned<const BLOCKS: usize>([Block; BLOCKS]);

/// Computes the hashes of consecutive leaves, faster than [`leaf_hash`] does one at a time.
pub struct LeafBatch {
    /// For each waiting leaf, the padded input of its commitment, and its own padded input.
    openings: Vec<Aligned<1>>,
    leaves: Vec<Aligned<LEAF_BLOCKS>>,
    /// The indexes of the waiting leaves that have each number of blocks. Leaves that are hashed together
    /// all take as long as the longest.
    by_length: [Vec<u8>; LEAF_BLOCKS + 1],
    count: usize,
    hashes: Vec<TreeHash>,
}

impl Default for LeafBatch {
    fn default() -> Self {
        let mut opening = [[0; BLOCK_SIZE]; 2];
        opening[0][0] = COMMITMENT_PREFIX;
        pad_in_place(&mut opening, 1 + Opening::SIZE);
        let mut leaf = [[0; BLOCK_SIZE]; LEAF_BLOCKS];
        leaf[0][..2].copy_from_slice(&[LEAF_PREFIX, LEAF_VERSION]);
        Self {
            openings: vec![Aligned([opening[0]]); LEAVES_PER_PASS],
            leaves: vec![Aligned(leaf); LEAVES_PER_PASS],
            by_length: Default::default(),
            count: 0,
            hashes: Vec::new(),
        }
    }
}

impl LeafBatch {
    /// The most bytes in an entry that is written in place.
    pub const ROOM: usize = (LEAF_BLOCKS - 1) * BLOCK_SIZE - ENTRY_START - 1;

    /// Where to write the next entry, before calling [`push_written`](Self::push_written).
    #[inline(always)]
    pub fn room(&mut self) -> &mut [u8] {
        let bytes = self.leaves[self.count].0.as_flattened_mut();
        &mut bytes[ENTRY_START..][..Self::ROOM]
    }

    /// Adds the leaf whose entry is the first `length` bytes of [`room`](Self::room).
    #[inline(always)]
    pub fn push_written(&mut self, opening: Opening, length: usize) {
        let nth = self.count;
        self.openings[nth].0[0][1..][..Opening::SIZE].copy_from_slice(&opening.to_bytes());
        let blocks = pad_in_place(&mut self.leaves[nth].0, ENTRY_START + length);
        self.by_length[blocks].push(nth as u8);
        self.count += 1;
        if self.count == LEAVES_PER_PASS {
            self.hash_waiting();
        }
    }

    /// Adds the leaf of an encoded entry of any size.
    pub fn push(&mut self, opening: Opening, entry: &[u8]) {
        if let Some(room) = self.room().get_mut(..entry.len()) {
            room.copy_from_slice(entry);
            return self.push_written(opening, entry.len());
        }
        self.hash_waiting();
        let mut leaf = Vec::with_capacity(ENTRY_START + entry.len());
        start_leaf(&mut leaf, opening);
        leaf.extend_from_slice(entry);
        self.hashes.push(leaf_hash(&leaf));
    }

    /// Takes the hashes of the leaves that have been added, in order.
    pub fn take_hashes(&mut self) -> Vec<TreeHash> {
        self.hash_waiting();
        std::mem::take(&mut self.hashes)
    }

    #[inline(never)]
    fn hash_waiting(&mut self) {
        let count = std::mem::take(&mut self.count);
        hash_each_padded(
            count,
            |nth| &self.openings[nth].0,
            |nth, hash| self.leaves[nth].0[0][2..ENTRY_START].copy_from_slice(&hash),
        );

        let mut sorted = Vec::with_capacity(count);
        for (length, leaves) in self.by_length.iter_mut().enumerate() {
            sorted.extend(leaves.drain(..).map(|nth| (usize::from(nth), length)));
        }
        let first = self.hashes.len();
        self.hashes.resize(first + count, TreeHash::default());
        hash_each_padded(
            count,
            |rank| &self.leaves[sorted[rank].0].0[..sorted[rank].1],
            |rank, hash| self.hashes[first + sorted[rank].0] = hash,
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leaves_of_every_length_hash_together_as_they_do_alone() {
        let bytes: Vec<u8> = (0..=255).cycle().take(2000).collect();
        let mut batch = LeafBatch::default();
        for longest in [LeafBatch::ROOM, LeafBatch::ROOM + 3] {
            let mut alone = Vec::new();
            for nth in 0..1000 {
                let entry = &bytes[nth..][..nth * 37 % (longest + 1)];
                let opening = Opening::from_bytes(&bytes[nth..][..Opening::SIZE]).unwrap();
                batch.push(opening, entry);
                let mut leaf = Vec::new();
                start_leaf(&mut leaf, opening);
                alone.push(leaf_hash(&[&leaf, entry].concat()));
            }
            assert_eq!(batch.take_hashes(), alone);
        }
    }
}
