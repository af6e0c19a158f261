//! Splicing a log block whose header is gone from every copy.
//!
//! The header holds the hash of the block before, which cannot be worked out from this block's
//! entries. It can from that block's, and so on back to one that is sound somewhere. So the copies
//! of a whole row of blocks are spliced forward, on guesses, and the one hash that is known vouches
//! for them all.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use mendlog_base::{Hash, Position, View};

use crate::block::Header;
use crate::splice::{bodies, intact_through, splice};
use crate::{Address, BLOCK_SIZE, Block, BlockRef, LedgerId, LogBlock};

/// The most different copies of one block that are kept, and the most parents tried for one body.
const COPIES: usize = 16;
const GUESSES: usize = 16;

/// Whatever some replicas have in the place of a wanted block, and of the blocks before it.
pub struct ChainSplicer {
    ledger: LedgerId,
    wanted: BlockRef,
    parent: Option<Hash>,
    copies: BTreeMap<u64, Vec<Bytes>>,
}

#[derive(Clone, Copy)]
struct Guess {
    hash: Hash,
    /// Of the entries that it was made from, if it was.
    view: Option<View>,
}

impl ChainSplicer {
    pub fn of(ledger: LedgerId, wanted: BlockRef) -> Self {
        Self {
            ledger,
            wanted,
            parent: None,
            copies: BTreeMap::new(),
        }
    }

    /// If the hash of the block before is known, nothing need be guessed.
    pub fn after(self, parent: Option<Hash>) -> Self {
        Self { parent, ..self }
    }

    pub fn add(&mut self, index: u64, copy: Bytes) {
        let copies = self.copies.entry(index).or_default();
        if copy.len() == BLOCK_SIZE && copies.len() < COPIES && !copies.contains(&copy) {
            copies.push(copy);
        }
    }

    /// The wanted block, and those before it that had to be spliced too, newest first. Empty if it
    /// failed.
    pub fn splice(&self) -> Vec<Block> {
        let index = self.wanted.address.index();
        if let Some(parent) = self.parent {
            return splice(self.ledger, self.wanted, self.at(index), &[parent])
                .into_iter()
                .collect();
        }
        let first = self
            .anchor()
            .unwrap_or_else(|| self.copies.keys().next().map_or(index, |&it| it.min(index)));
        let mut parents = vec![vec![Guess {
            hash: Hash::ZERO,
            view: None,
        }]];
        for earlier in first..index {
            parents.push(self.guesses(earlier, &parents[parents.len() - 1]));
        }
        let (mut blocks, mut wanted) = (Vec::new(), self.wanted);
        for (index, parents) in (first..=index).rev().zip(parents.iter().rev()) {
            let parents: Vec<Hash> = parents.iter().map(|parent| parent.hash).collect();
            let Some(block) = splice(self.ledger, wanted, self.at(index), &parents) else {
                break;
            };
            wanted = BlockRef {
                address: Address::Log(index.wrapping_sub(1)),
                hash: block.parent(),
            };
            blocks.push(block);
            if self
                .sound(wanted.address.index())
                .any(|hash| hash == wanted.hash)
            {
                break;
            }
        }
        blocks
    }

    /// Having failed with the copies of `reach` earlier blocks, whether those of more could help.
    pub fn needs_more_than(&self, reach: u64) -> bool {
        let index = self.wanted.address.index();
        let hopeless =
            self.parent.is_some() || bodies(self.ledger, index, self.at(index)).is_empty();
        !hopeless && reach < index && self.anchor().is_none_or(|anchor| anchor < index - reach)
    }

    /// The last of the wanted block's entries that can be reached.
    pub fn intact_through(&self) -> Option<Position> {
        let index = self.wanted.address.index();
        intact_through(self.ledger, index, self.at(index))
    }

    fn at(&self, index: u64) -> &[Bytes] {
        self.copies.get(&index).map_or(&[], Vec::as_slice)
    }

    fn sound(&self, index: u64) -> impl Iterator<Item = Hash> {
        let blocks = self
            .at(index)
            .iter()
            .filter_map(|copy| Block::verify(copy.clone()).ok());
        let is_in_place = move |block: &Block| {
            (block.ledger(), block.address()) == (self.ledger, Address::Log(index))
        };
        blocks.filter(is_in_place).map(|block| block.hash())
    }

    /// The nearest earlier block about which nothing before it could tell us more: it is sound and
    /// has no rival from another view, or none of its entries is left.
    fn anchor(&self) -> Option<u64> {
        let mut earlier = self.copies.range(..self.wanted.address.index()).rev();
        let settled =
            earlier.find(
                |&(&index, copies)| match bodies(self.ledger, index, copies).len() {
                    0 => true,
                    rivals => rivals == 1 && self.sound(index).next().is_some(),
                },
            );
        settled.map(|(&index, _)| index)
    }

    /// What a block's hash may be, given what its parent's may be.
    fn guesses(&self, index: u64, parents: &[Guess]) -> Vec<Guess> {
        let (copies, address) = (self.at(index), Address::Log(index));
        let headers = copies.iter().filter_map(|copy| Header::claimed(copy));
        let headers =
            headers.filter(|header| (header.hash, header.parent) != (Hash::ZERO, Hash::ZERO));
        let mut guesses = Vec::new();
        for body in bodies(self.ledger, index, copies) {
            let seal = |parent| Block::seal(self.ledger, address, parent, &body);
            let view = LogBlock::parse(seal(Hash::ZERO)).map(|block| block.stamp().view);
            // A view has only one log, so a block of the same view is the likeliest parent.
            let mut parents = parents.to_vec();
            parents.sort_by_key(|parent| parent.view != view);
            let inherited = parents.iter().take(GUESSES).map(|parent| parent.hash);
            let sealed = inherited
                .chain(headers.clone().map(|header| header.parent))
                .map(|parent| seal(parent).hash());
            guesses.extend(sealed.map(|hash| Guess { hash, view }));
        }
        guesses.extend(headers.map(|header| Guess {
            hash: header.hash,
            view: None,
        }));
        let (sound, mut seen): (Vec<Hash>, _) = (self.sound(index).collect(), BTreeSet::new());
        guesses.retain(|guess| seen.insert(guess.hash));
        guesses.sort_by_key(|guess| !sound.contains(&guess.hash));
        guesses
    }
}
