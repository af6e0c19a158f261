//! The hashes that the log's blocks must have, from the checkpoint to the head.

use std::collections::BTreeMap;
use std::ops::Range;

use mendlog_base::{Hash, Head};
use mendlog_store::{Address, BlockRef};

use crate::walk::{Walked, last_block};

const PAGE: u64 = 512;

/// After a start these are learned by walking back from the superblock, so for a while some are
/// unknown. Only those that are known take memory, however long the superblock says that the log
/// is.
pub(crate) struct Tail {
    base: u64,
    /// Zero where unknown.
    pages: BTreeMap<u64, Vec<Hash>>,
}

impl Tail {
    pub fn unknown(base: u64) -> Self {
        Self {
            base,
            pages: BTreeMap::new(),
        }
    }

    /// The first block that is not history.
    pub fn base(&self) -> u64 {
        self.base
    }

    pub fn name(&self, index: u64) -> Option<BlockRef> {
        let hash = self.pages.get(&(index / PAGE))?[(index % PAGE) as usize];
        (hash != Hash::ZERO).then_some(BlockRef {
            address: Address::Log(index),
            hash,
        })
    }

    /// The names of these blocks, as far as they are known without a break.
    pub fn names(&self, indexes: Range<u64>) -> Vec<BlockRef> {
        indexes.map_while(|index| self.name(index)).collect()
    }

    /// The names of all of these blocks that are known.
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

    pub fn has(&self, head: Head) -> bool {
        head.blocks > 0 && self.name(head.blocks - 1) == Some(last_block(head))
    }

    /// Takes the hash of a block, unless it is history.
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

    pub fn learn_head(&mut self, head: Head) {
        if head.blocks > 0 {
            self.learn(last_block(head));
        }
    }

    pub fn learn_walk(&mut self, walked: &Walked<Hash>) {
        for (&hash, index) in walked.found.iter().zip((0..=walked.from).rev()) {
            self.learn(BlockRef {
                address: Address::Log(index),
                hash,
            });
        }
        if let Some(damage) = walked.damage() {
            self.learn(damage.block);
        }
    }

    pub fn truncate(&mut self, end: u64) {
        self.pages.split_off(&(end / PAGE + 1));
        self.pages
            .entry(end / PAGE)
            .and_modify(|page| page[(end % PAGE) as usize..].fill(Hash::ZERO));
    }

    /// Moves the boundary with history, either way.
    pub fn rebase(&mut self, base: u64) {
        self.pages = self.pages.split_off(&(base / PAGE));
        self.pages
            .entry(base / PAGE)
            .and_modify(|page| page[..(base % PAGE) as usize].fill(Hash::ZERO));
        self.base = base;
    }
}
