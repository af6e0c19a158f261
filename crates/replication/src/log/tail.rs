//! The expected hashes of the log's *tail*: the blocks between the newest checkpoint and the head.

use std::collections::BTreeMap;
use std::ops::Range;

use mendlog_base::{Hash, Head};
use mendlog_datadir::walk::{Walked, last_block};
use mendlog_store::{Address, BlockRef};

/// How many hashes are allocated at a time.
const PAGE: u64 = 512;

/// The hashes of the log blocks after the checkpoint, by block index. After a restart they are
/// learned by walking back from the head, so some are unknown for a while. Only pages that contain
/// a known hash take memory, so a very long log in the superblock costs nothing up front.
pub struct Tail {
    base: u64,
    /// The hashes, in pages of [`PAGE`] keyed by page number. A zero hash stands for an unknown
    /// one.
    pages: BTreeMap<u64, Vec<Hash>>,
    /// Hashes that only damaged headers give. They are good for asking for a block, and nothing else.
    guesses: BTreeMap<u64, BlockRef>,
}

impl Tail {
    /// A tail that starts at block `base`, with no hashes known.
    pub fn unknown(base: u64) -> Self {
        Self {
            base,
            pages: BTreeMap::new(),
            guesses: BTreeMap::new(),
        }
    }

    /// The index of the first block after the checkpoint.
    pub fn base(&self) -> u64 {
        self.base
    }

    /// A block's address and hash, if the hash is known.
    pub fn name(&self, index: u64) -> Option<BlockRef> {
        let hash = self.pages.get(&(index / PAGE))?[(index % PAGE) as usize];
        (hash != Hash::ZERO).then_some(BlockRef {
            address: Address::Log(index),
            hash,
        })
    }

    /// The addresses and hashes of the blocks at `indexes`, stopping at the first whose hash is
    /// unknown.
    pub fn names(&self, indexes: Range<u64>) -> Vec<BlockRef> {
        indexes.map_while(|index| self.name(index)).collect()
    }

    /// Like [`Self::names`], but goes on over hashes that have only been guessed.
    pub fn likely_names(&self, indexes: Range<u64>) -> Vec<BlockRef> {
        let likely = |index| {
            self.name(index)
                .or_else(|| self.guesses.get(&index).copied())
        };
        indexes.map_while(likely).collect()
    }

    /// Whether only damaged headers give this block's hash.
    pub fn is_guess(&self, block: BlockRef) -> bool {
        let index = block.address.index();
        self.guesses.get(&index) == Some(&block) && self.name(index) != Some(block)
    }

    /// The addresses and hashes of the blocks at `indexes`, skipping any whose hash is unknown.
    pub fn known(&self, indexes: Range<u64>) -> impl Iterator<Item = BlockRef> {
        let Range { start, end } = indexes;
        let pages = self
            .pages
            .range(start / PAGE..)
            .map(|(page, _)| page * PAGE);
        let indexes = pages.flat_map(move |first| first.max(start)..first + PAGE);
        indexes
            .take_while(move |&index| index < end)
            .filter_map(|index| self.name(index))
    }

    /// Whether the log that ends at `head` is known to be a prefix of this log. It is false if
    /// `head` is at or before the checkpoint, since the tail has no hashes there.
    pub fn has(&self, head: Head) -> bool {
        head.blocks > 0 && self.name(head.blocks - 1) == Some(last_block(head))
    }

    /// Records a block's hash, unless the block is before the checkpoint.
    pub fn learn(&mut self, name: BlockRef) {
        let index = name.address.index();
        if index >= self.base {
            let page = self
                .pages
                .entry(index / PAGE)
                .or_insert_with(|| vec![Hash::ZERO; PAGE as usize]);
            page[(index % PAGE) as usize] = name.hash;
        }
    }

    /// Records the hash of a head's last block.
    pub fn learn_head(&mut self, head: Head) {
        if head.blocks > 0 {
            self.learn(last_block(head));
        }
    }

    /// Records the hashes that a backward walk has learned.
    pub fn learn_walk(&mut self, walked: &Walked<Hash>) {
        for (&hash, index) in walked.found.iter().zip((0..=walked.from).rev()) {
            let address = Address::Log(index);
            if walked.from - index < walked.guessed as u64 {
                self.guesses.insert(index, BlockRef { address, hash });
            } else {
                self.learn(BlockRef { address, hash });
            }
        }
        if let Some(damage) = walked.damage() {
            self.learn(damage.block);
        }
    }

    /// Forgets the hashes from block `end` on.
    pub fn truncate(&mut self, end: u64) {
        self.pages.split_off(&(end / PAGE + 1));
        self.pages
            .entry(end / PAGE)
            .and_modify(|page| page[(end % PAGE) as usize..].fill(Hash::ZERO));
    }

    /// Moves the start of the tail to another checkpoint, earlier or later.
    pub fn rebase(&mut self, base: u64) {
        self.pages = self.pages.split_off(&(base / PAGE));
        self.pages
            .entry(base / PAGE)
            .and_modify(|page| page[..(base % PAGE) as usize].fill(Hash::ZERO));
        self.base = base;
    }
}
