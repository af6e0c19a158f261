//! Splicing a log block whose header is gone from every copy.
//!
//! The header holds the hash of the block before, which cannot be worked out from this block's entries.
//! It can from that block's, and so on back to one that is sound somewhere. So the copies of a whole row
//! of blocks are spliced forward, on guesses, and the one hash that is known vouches for them all.

use std::collections::BTreeMap;

use bytes::Bytes;
use mendlog_base::{Hash, Position};

use crate::block::Header;
use crate::splice::{bodies, intact_through, splice};
use crate::{Address, BLOCK_SIZE, Block, BlockRef, ClusterId};

/// The most different copies of one block that are kept, and the most guesses carried to the next.
const COPIES: usize = 16;
const GUESSES: usize = 16;

/// Whatever some replicas have in the place of a wanted block, and of the blocks before it.
pub struct Lineage {
    cluster: ClusterId,
    wanted: BlockRef,
    copies: BTreeMap<u64, Vec<Bytes>>,
}

impl Lineage {
    pub fn of(cluster: ClusterId, wanted: BlockRef) -> Self {
        Self { cluster, wanted, copies: BTreeMap::new() }
    }

    pub fn add(&mut self, index: u64, copy: Bytes) {
        let copies = self.copies.entry(index).or_default();
        if copy.len() == BLOCK_SIZE && copies.len() < COPIES && !copies.contains(&copy) {
            copies.push(copy);
        }
    }

    /// The wanted block, and those before it that had to be spliced too, newest first. Empty if it failed.
    pub fn splice(&self) -> Vec<Block> {
        let index = self.wanted.address.index();
        let first =
            self.anchor().unwrap_or_else(|| self.copies.keys().next().map_or(index, |&it| it.min(index)));
        let mut parents = vec![vec![Hash::ZERO]];
        for earlier in first..index {
            parents.push(self.guesses(earlier, &parents[parents.len() - 1]));
        }
        let (mut blocks, mut wanted) = (Vec::new(), self.wanted);
        for (index, parents) in (first..=index).rev().zip(parents.iter().rev()) {
            let Some(block) = splice(self.cluster, wanted, self.at(index), parents) else { break };
            wanted = BlockRef { address: Address::Log(index.wrapping_sub(1)), hash: block.parent() };
            blocks.push(block);
            if self.sound(wanted.address.index()).any(|hash| hash == wanted.hash) {
                break;
            }
        }
        blocks
    }

    /// Having failed with the copies of `reach` earlier blocks, whether those of more could help.
    pub fn needs_more_than(&self, reach: u64) -> bool {
        let index = self.wanted.address.index();
        let hopeless = bodies(self.cluster, index, self.at(index)).is_empty();
        !hopeless && reach < index && self.anchor().is_none_or(|anchor| anchor < index - reach)
    }

    /// The last of the wanted block's entries that can be reached.
    pub fn intact_through(&self) -> Option<Position> {
        let index = self.wanted.address.index();
        intact_through(self.cluster, index, self.at(index))
    }

    fn at(&self, index: u64) -> &[Bytes] {
        self.copies.get(&index).map_or(&[], Vec::as_slice)
    }

    fn sound(&self, index: u64) -> impl Iterator<Item = Hash> {
        let blocks = self.at(index).iter().filter_map(|copy| Block::verify(copy.clone()).ok());
        blocks.filter(move |block| block.address() == Address::Log(index)).map(|block| block.hash())
    }

    /// The nearest earlier block about which nothing before it could tell us more: it is sound and has no
    /// rival from another view, or none of its entries is left.
    fn anchor(&self) -> Option<u64> {
        let mut earlier = self.copies.range(..self.wanted.address.index()).rev();
        let settled = earlier.find(|&(&index, copies)| match bodies(self.cluster, index, copies).len() {
            0 => true,
            rivals => rivals == 1 && self.sound(index).next().is_some(),
        });
        settled.map(|(&index, _)| index)
    }

    /// What a block's hash may be, the likeliest first, given what its parent's may be.
    fn guesses(&self, index: u64, parents: &[Hash]) -> Vec<Hash> {
        let (copies, address) = (self.at(index), Address::Log(index));
        let (headers, bodies) =
            (copies.iter().filter_map(|copy| Header::claimed(copy)), bodies(self.cluster, index, copies));
        let seal =
            |parent| bodies.iter().map(move |body| Block::seal(self.cluster, address, parent, body).hash());
        let inherited = parents.iter().copied().flat_map(seal).take(GUESSES);
        let claimed = headers.flat_map(|header| seal(header.parent).chain([header.hash]));
        let mut guesses = Vec::new();
        for guess in self.sound(index).chain(inherited).chain(claimed) {
            if !guesses.contains(&guess) {
                guesses.push(guess);
            }
        }
        guesses
    }
}
