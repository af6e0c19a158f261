//! Splicing a log block whose header is destroyed in every copy.
//!
//! The header holds the previous block's hash, which cannot be computed from this block's entries.
//! It can be computed by splicing the previous block, and so on back to a block that is intact on
//! some replica. So a whole range of blocks is spliced in order, trying each candidate for each
//! parent hash. The wanted block's known hash then verifies the entire chain.
//!
//! A row that is too long to hold in memory is read in *pieces*: backward until a piece has a block
//! to start from, and then forward again, keeping only the candidates for the latest block's hash.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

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
    earlier: Option<Earlier>,
}

/// How far the blocks before those that are held in memory have been read.
#[derive(Clone)]
struct Earlier {
    /// The index of the first block whose copies stay in memory.
    held_from: u64,
    /// The blocks whose copies are being collected. It is empty once all have been read.
    piece: Range<u64>,
    /// The candidates for the hash of the block before `piece`. It is `None` while going backward.
    parents: Option<Vec<Guess>>,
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
            earlier: None,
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
        if self.piece().is_some() {
            return Vec::new();
        }
        let (first, start) = match &self.earlier {
            Some(earlier) => (earlier.held_from, earlier.parents.clone()),
            None => {
                let oldest = self.copies.keys().next().map_or(index, |&it| it.min(index));
                (self.anchor(0..index).unwrap_or(oldest), None)
            }
        };
        let mut parents = vec![start.unwrap_or_else(|| self.first_parents(first))];
        for earlier in first..index {
            parents.push(self.parents_after(earlier, &parents[parents.len() - 1]));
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
        let is_far = |anchor| anchor < index - reach;
        !hopeless && reach < index && self.anchor(0..index).is_none_or(is_far)
    }

    /// Goes on beyond the `reach` previous blocks, in pieces of up to `size` blocks. Call it again
    /// whenever the copies of [`piece`](Self::piece) have been added, until there is no piece. Then
    /// [`splice`](Self::splice) gives the wanted block and at most `reach` before it.
    pub fn next_piece(&mut self, reach: u64, size: u64) {
        let before = |end: u64| end.saturating_sub(size)..end;
        let Some(mut earlier) = self.earlier.take() else {
            let held_from = self.wanted.address.index().saturating_sub(reach);
            self.earlier = Some(Earlier {
                held_from,
                piece: before(held_from),
                parents: None,
            });
            return;
        };
        let piece = earlier.piece.clone();
        let start = match earlier.parents.take() {
            Some(parents) => Some((piece.start, parents)),
            None => (self.start_in(piece.clone())).map(|it| (it, self.first_parents(it))),
        };
        earlier.piece = match start {
            Some((first, parents)) => {
                let step = |parents: Vec<Guess>, index| self.parents_after(index, &parents);
                earlier.parents = Some((first..piece.end).fold(parents, step));
                piece.end..earlier.held_from.min(piece.end.saturating_add(size))
            }
            None => before(piece.start),
        };
        self.copies.retain(|&index, _| index >= earlier.held_from);
        self.earlier = Some(earlier);
    }

    /// The earlier blocks whose copies are to be added next, if any.
    pub fn piece(&self) -> Option<Range<u64>> {
        let piece = self.earlier.as_ref().map(|it| it.piece.clone());
        piece.filter(|it| !it.is_empty())
    }

    /// Whether every piece has been read.
    pub fn has_read_pieces(&self) -> bool {
        self.earlier.is_some() && self.piece().is_none()
    }

    /// The block of `piece` before which no block can help, if it has one.
    fn start_in(&self, piece: Range<u64>) -> Option<u64> {
        let is_first = |&it: &u64| it == 0 || it == self.known.blocks || self.at(it).is_empty();
        piece.clone().rfind(is_first).max(self.anchor(piece))
    }

    /// The candidates for the parent hash of block `index`, if splicing starts there.
    fn first_parents(&self, index: u64) -> Vec<Guess> {
        let is_known = index == self.known.blocks;
        let hash = if is_known {
            self.known.hash
        } else {
            Hash::ZERO
        };
        vec![Guess { hash, view: None }]
    }

    /// The candidates for the parent hash of the block after `index`, given those for `index`.
    fn parents_after(&self, index: u64, parents: &[Guess]) -> Vec<Guess> {
        match index + 1 == self.known.blocks {
            true => self.first_parents(index + 1),
            false => self.guesses(index, parents),
        }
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
    fn anchor(&self, within: Range<u64>) -> Option<u64> {
        let mut earlier = self.copies.range(within).rev();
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
