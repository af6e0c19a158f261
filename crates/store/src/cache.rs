//! An in-memory cache of verified blocks, keyed by hash. A hash always refers to the same bytes, so
//! entries never need to be invalidated.

use std::hash::{BuildHasherDefault, Hasher};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use mendlog_base::Hash;
use parking_lot::Mutex;

use crate::Block;

const SHARDS: usize = 16;

type Blocks = hashbrown::HashMap<u64, Block, BuildHasherDefault<AlreadyHashed>>;

#[derive(Default)]
struct AlreadyHashed(u64);

impl Hasher for AlreadyHashed {
    fn write(&mut self, _: &[u8]) {
        unreachable!("keys are single words");
    }

    fn write_u64(&mut self, key: u64) {
        self.0 = key;
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

/// The part of the cache that is under one lock. It has two generations, which approximate LRU.
/// When `young` fills, it replaces `old`. A hit in `old` moves the block back to `young`.
#[derive(Default)]
struct Shard {
    young: Blocks,
    old: Blocks,
    /// Blocks that have not reached the disk yet, and so must not be evicted.
    pinned: Blocks,
}

/// A sharded block cache that threads can share.
pub(crate) struct Cache {
    shards: [Mutex<Shard>; SHARDS],
    /// How many blocks each shard had when it was last counted.
    counts: [AtomicUsize; SHARDS],
    generation: AtomicUsize,
}

impl Cache {
    /// Creates a cache that holds about `blocks` blocks.
    pub(crate) fn new(blocks: usize) -> Self {
        let cache = Self {
            shards: Default::default(),
            counts: Default::default(),
            generation: 0.into(),
        };
        cache.resize(blocks);
        cache
    }

    /// Changes the capacity to about `blocks` blocks. Excess blocks are evicted as new ones are
    /// inserted.
    pub(crate) fn resize(&self, blocks: usize) {
        self.generation.store(blocks / SHARDS / 2, Relaxed);
    }

    /// Returns about how many blocks are cached. It does not block, since a thread of low priority may
    /// hold a shard for longer than the backups wait for a silent primary.
    pub(crate) fn blocks(&self) -> usize {
        for (shard, count) in self.shards.iter().zip(&self.counts) {
            if let Some(shard) = shard.try_lock() {
                count.store(
                    shard.young.len() + shard.old.len() + shard.pinned.len(),
                    Relaxed,
                );
            }
        }
        self.counts.iter().map(|it| it.load(Relaxed)).sum()
    }

    fn shard(&self, hash: Hash) -> &Mutex<Shard> {
        &self.shards[usize::from(hash.0[Hash::SIZE - 1]) % SHARDS]
    }

    /// Returns the block with this hash, if it is cached.
    pub(crate) fn get(&self, hash: Hash) -> Option<Block> {
        let mut shard = self.shard(hash).lock();
        let key = hash.short();
        let block = match shard.young.get(&key).or_else(|| shard.pinned.get(&key)) {
            Some(block) => block.clone(),
            None => {
                let block = shard.old.remove(&key)?;
                drop(shard);
                // Move the block back to the young generation, as a copy. The original may be a
                // slice of a larger read buffer, and keeping it would keep that whole buffer in
                // memory after the other blocks in it were evicted.
                self.insert(block.detached());
                block
            }
        };
        (block.hash() == hash).then_some(block)
    }

    /// Caches a block, evicting the old generation if the young one is now full.
    pub(crate) fn insert(&self, block: Block) {
        let generation = self.generation.load(Relaxed);
        if generation == 0 {
            return;
        }
        let mut shard = self.shard(block.hash()).lock();
        shard.young.insert(block.hash().short(), block);
        if shard.young.len() >= generation {
            let young = std::mem::take(&mut shard.young);
            let evicted = std::mem::replace(&mut shard.old, young);
            drop(shard); // Freeing them need not keep others waiting.
            drop(evicted);
        }
    }

    /// Evicts the blocks for which `is_unwanted` returns true, unless they are pinned.
    pub(crate) fn evict_if(&self, is_unwanted: impl Fn(&Block) -> bool) {
        for shard in &self.shards {
            let mut shard = shard.lock();
            shard.young.retain(|_, block| !is_unwanted(block));
            shard.old.retain(|_, block| !is_unwanted(block));
        }
    }

    /// Caches a block, and protects it from eviction until [`unpin`](Self::unpin).
    pub(crate) fn pin(&self, block: Block) {
        self.shard(block.hash())
            .lock()
            .pinned
            .insert(block.hash().short(), block);
    }

    /// Makes a block an ordinary cache entry, whether or not it was pinned.
    pub(crate) fn unpin(&self, block: &Block) {
        self.insert(block.clone());
        self.shard(block.hash())
            .lock()
            .pinned
            .remove(&block.hash().short());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counting_waits_for_no_thread_that_holds_a_shard() {
        let cache = Cache::new(1000);
        let _held = cache.shards[0].lock();
        assert_eq!(cache.blocks(), 0);
    }
}
