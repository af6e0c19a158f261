//! Splicing a log block whose header is destroyed in every copy.
//!
//! The header holds the previous block's hash, which cannot be computed from this block's entries.
//! It can be computed by splicing the previous block, and so on back to a block that is intact on
//! some replica. So a whole range of blocks is spliced in order, trying each candidate for each
//! parent hash. The wanted block's known hash then verifies the entire chain.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use mendlog_base::{Hash, Head, Position, View};

use crate::block::Header;
use crate::splice::{bodies, intact_through, splice};
use crate::{Address, BLOCK_SIZE, Block, BlockRef, LedgerId, LogBlock};

/// The most distinct damaged copies that are kept for one block. It bounds the cost of the search.
const COPIES: usize = 16;
/// The most candidate hashes of the previous block that are tried for one block body, besides the
/// parent hashes in the copies' own headers. It bounds the cost of the search.
const GUESSES: usize = 16;

/// Collects the damaged copies that replicas hold of a wanted log block and of the blocks before
/// it, and rebuilds the block from them.
#[derive(Clone)]
pub struct ChainSplicer {
    ledger: LedgerId,
    wanted: BlockRef,
    parent: Option<Hash>,
    /// An earlier head of the log. It gives the hash of that head's last block, so splicing can
    /// start there without any copy of the block.
    known: Head,
    copies: BTreeMap<u64, Vec<Bytes>>,
}

#[derive(Clone, Copy)]
struct Guess {
    hash: Hash,
    /// The view of the entries that the hash was computed from. `None` if the hash was taken from a
    /// header.
    view: Option<View>,
}

impl ChainSplicer {
    /// Creates a splicer for the block `wanted`, with no copies yet.
    pub fn of(ledger: LedgerId, wanted: BlockRef) -> Self {
        Self {
            ledger,
            wanted,
            parent: None,
            known: Head::GENESIS,
            copies: BTreeMap::new(),
        }
    }

    /// Supplies the previous block's hash, if it is known. No earlier blocks are then needed.
    pub fn after(self, parent: Option<Hash>) -> Self {
        Self { parent, ..self }
    }

    /// Supplies an earlier head of the log, from which splicing can start. This is needed for the
    /// first block after pruned history, since no replica still has the block before it.
    pub fn knowing(self, known: Head) -> Self {
        Self { known, ..self }
    }

    /// Adds one replica's bytes for log block `index`. The copy is ignored if it has the wrong
    /// size, is a duplicate, or would exceed the limit on copies of one block.
    pub fn add(&mut self, index: u64, copy: Bytes) {
        let copies = self.copies.entry(index).or_default();
        if copy.len() == BLOCK_SIZE && copies.len() < COPIES && !copies.contains(&copy) {
            copies.push(copy);
        }
    }

    /// Returns the wanted block, followed by any earlier blocks that had to be spliced too, newest
    /// first. The result is empty if splicing failed.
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
        let known_parent = |index| {
            let hash = self.known.hash;
            (index == self.known.blocks).then(|| vec![Guess { hash, view: None }])
        };
        let unknown = Guess {
            hash: Hash::ZERO,
            view: None,
        };
        let mut parents = vec![known_parent(first).unwrap_or(vec![unknown])];
        for earlier in first..index {
            let guesses = known_parent(earlier + 1)
                .unwrap_or_else(|| self.guesses(earlier, &parents[parents.len() - 1]));
            parents.push(guesses);
        }
        let mut blocks = Vec::new();
        let mut wanted = self.wanted;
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

    /// After splicing has failed with copies of the `reach` previous blocks, returns whether copies
    /// of still earlier blocks could help.
    pub fn needs_more_than(&self, reach: u64) -> bool {
        let index = self.wanted.address.index();
        let hopeless =
            self.parent.is_some() || bodies(self.ledger, index, self.at(index)).is_empty();
        !hopeless && reach < index && self.anchor().is_none_or(|anchor| anchor < index - reach)
    }

    /// Returns the position of the last entry in the wanted block that can be recovered.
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

    /// Finds the earlier block at which splicing must start, because the blocks before it would add
    /// no information. That is the nearest block that is either intact in some copy, with no
    /// different block from another view at the same index, or so damaged that none of its entries
    /// survives.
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

    /// Returns the candidates for block `index`'s hash, given the candidates for its parent's.
    fn guesses(&self, index: u64, parents: &[Guess]) -> Vec<Guess> {
        let copies = self.at(index);
        let address = Address::Log(index);
        let headers = copies.iter().filter_map(|copy| Header::claimed(copy));
        let headers =
            headers.filter(|header| (header.hash, header.parent) != (Hash::ZERO, Hash::ZERO));
        let mut guesses = Vec::new();
        for body in bodies(self.ledger, index, copies) {
            let seal = |parent| Block::seal(self.ledger, address, parent, &body);
            let view = LogBlock::parse(seal(Hash::ZERO)).map(|block| block.stamp().view);
            // Try first the candidate parents from the same view as this block. A view has only one
            // log, so such a parent is the most likely to be right.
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
