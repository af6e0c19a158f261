//! Verified blocks in memory, by hash. A hash never changes its meaning, so nothing is ever
//! invalidated.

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

/// When `young` fills it becomes `old`, and a hit in `old` makes a block young again.
#[derive(Default)]
struct Shard {
    young: Blocks,
    old: Blocks,
    /// Blocks that are not on the disk yet, and so cannot be let go.
    pinned: Blocks,
}

pub(crate) struct Cache {
    shards: [Mutex<Shard>; SHARDS],
    generation: AtomicUsize,
}

impl Cache {
    pub(crate) fn new(blocks: usize) -> Self {
        let cache = Self {
            shards: Default::default(),
            generation: 0.into(),
        };
        cache.resize(blocks);
        cache
    }

    pub(crate) fn resize(&self, blocks: usize) {
        self.generation.store(blocks / SHARDS / 2, Relaxed);
    }

    /// How many blocks it holds.
    pub(crate) fn blocks(&self) -> usize {
        let shards = self.shards.iter().map(Mutex::lock);
        shards
            .map(|shard| shard.young.len() + shard.old.len() + shard.pinned.len())
            .sum()
    }

    fn shard(&self, hash: Hash) -> &Mutex<Shard> {
        &self.shards[usize::from(hash.0[Hash::SIZE - 1]) % SHARDS]
    }

    pub(crate) fn get(&self, hash: Hash) -> Option<Block> {
        let (mut shard, key) = (self.shard(hash).lock(), hash.short());
        let block = match shard.young.get(&key).or_else(|| shard.pinned.get(&key)) {
            Some(block) => block.clone(),
            None => {
                let block = shard.old.remove(&key)?;
                drop(shard);
                // It is about to outlive its neighbours.
                self.insert(block.detached());
                block
            }
        };
        (block.hash() == hash).then_some(block)
    }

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

    pub(crate) fn pin(&self, block: Block) {
        self.shard(block.hash())
            .lock()
            .pinned
            .insert(block.hash().short(), block);
    }

    pub(crate) fn unpin(&self, block: &Block) {
        self.insert(block.clone());
        self.shard(block.hash())
            .lock()
            .pinned
            .remove(&block.hash().short());
    }
}
