//! The hashes that the log's blocks must have, from the checkpoint to the head.

use std::collections::VecDeque;
use std::ops::Range;

use mendlog_base::{Hash, Head};
use mendlog_store::{Address, BlockRef};

use super::{Walked, last_block};

/// After a start these are learned by walking back from the record, so for a while some are unknown.
pub(crate) struct Tail {
    base: u64,
    /// Zero where unknown.
    hashes: VecDeque<Hash>,
}

impl Tail {
    pub fn unknown(base: u64, end: u64) -> Self {
        Self { base, hashes: vec![Hash::ZERO; (end - base) as usize].into() }
    }

    /// The first block that is not history.
    pub fn base(&self) -> u64 {
        self.base
    }

    pub fn name(&self, index: u64) -> Option<BlockRef> {
        let hash = *self.hashes.get(usize::try_from(index.checked_sub(self.base)?).ok()?)?;
        (hash != Hash::ZERO).then_some(BlockRef { address: Address::Log(index), hash })
    }

    /// The names of these blocks, as far as they are known without a break.
    pub fn names(&self, indexes: Range<u64>) -> Vec<BlockRef> {
        indexes.map_while(|index| self.name(index)).collect()
    }

    pub fn has(&self, head: Head) -> bool {
        head.blocks > 0 && self.name(head.blocks - 1) == Some(last_block(head))
    }

    /// Takes the hash of a block in the tail, or of the next.
    pub fn learn(&mut self, name: BlockRef) {
        match name.address.index().checked_sub(self.base).map(|nth| nth as usize) {
            Some(nth) if nth == self.hashes.len() => self.hashes.push_back(name.hash),
            Some(nth) => self.hashes[nth] = name.hash,
            None => {}
        }
    }

    pub fn learn_head(&mut self, head: Head) {
        if head.blocks > 0 {
            self.learn(last_block(head));
        }
    }

    pub fn learn_walk(&mut self, walked: &Walked<Hash>) {
        for (&hash, index) in walked.found.iter().zip((0..=walked.from).rev()) {
            self.learn(BlockRef { address: Address::Log(index), hash });
        }
        if let Some(damage) = walked.damage() {
            self.learn(damage.block);
        }
    }

    pub fn truncate(&mut self, end: u64) {
        self.hashes.truncate((end - self.base) as usize);
    }

    /// Moves the boundary with history, either way.
    pub fn rebase(&mut self, base: u64) {
        self.hashes.drain(..base.saturating_sub(self.base) as usize);
        (base..self.base).for_each(|_| self.hashes.push_front(Hash::ZERO));
        self.base = base;
    }
}
