//! Tables: immutable files of blocks under a Merkle tree, so that one root hash verifies the whole
//! file.
//!
//! The leaves come first, and hold the writer's data. The tree follows, level by level: each of its
//! blocks holds hashes of the level below, and the last block is the root. So the expected hash of
//! any block can be found with a few reads, which usually hit the cache.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Hash;

use crate::{Address, BODY_SIZE, Block, BlockRef, Damage, Flaw, Store, TableName};

const FAN_OUT: u64 = (BODY_SIZE / Hash::SIZE) as u64;

/// A reference to a table: enough to read and verify any of its blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Table {
    /// The table's name, which determines its file.
    pub name: TableName,
    /// The number of leaf blocks. At least 1.
    pub leaves: u32,
    /// The hash of the root block.
    pub root: Hash,
}

impl Table {
    /// Returns the total number of blocks, counting both the leaves and the tree.
    pub fn blocks(&self) -> u64 {
        self.levels().last().map_or(0, |root| root.end)
    }

    /// The indexes of the blocks of each level, from the leaves up to the root.
    fn levels(&self) -> impl Iterator<Item = Range<u64>> {
        std::iter::successors(Some(0..u64::from(self.leaves.max(1))), |below| {
            let width = below.end - below.start;
            (width > 1).then(|| below.end..below.end + width.div_ceil(FAN_OUT))
        })
    }

    /// Returns the address and expected hash of each block in `indexes`, which may be leaves or
    /// part of the tree. Indexes past the end are left out.
    pub fn names(&self, store: &Store, indexes: Range<u64>) -> Result<Vec<BlockRef>, Damage> {
        let mut names = Vec::new();
        for level in self.levels() {
            let mut index = indexes.start.max(level.start);
            let end = indexes.end.min(level.end);
            while index < end {
                let address = |index| Address::Table(self.name, index);
                if level.end - level.start == 1 {
                    names.push(BlockRef {
                        address: address(index),
                        hash: self.root,
                    });
                    break;
                }
                let parent = (index - level.start) / FAN_OUT;
                let slot = (index - level.start) % FAN_OUT;
                let parent = self.directory_block(store, level.end + parent)?;
                let count = (end - index).min(FAN_OUT - slot);
                let hashes = parent
                    .body()
                    .as_chunks()
                    .0
                    .get(slot as usize..(slot + count) as usize);
                let hashes = hashes.ok_or(Damage {
                    block: parent.name(),
                    flaw: Flaw::Garbled,
                })?;
                names.extend(hashes.iter().zip(index..).map(|(&hash, index)| BlockRef {
                    address: address(index),
                    hash: Hash(hash),
                }));
                index += count;
            }
        }
        Ok(names)
    }

    /// Returns the address and expected hash of one block.
    pub fn block_name(&self, store: &Store, index: u64) -> Result<BlockRef, Damage> {
        let name = self.names(store, index..index.saturating_add(1))?.pop();
        name.ok_or_else(|| Damage {
            block: self.root_name(),
            flaw: Flaw::Garbled,
        })
    }

    /// Reads one block, through the cache.
    pub fn block(&self, store: &Store, index: u64) -> Result<Block, Damage> {
        store.read(self.block_name(store, index)?)
    }

    /// Like [`block`](Self::block), for a block that points to other blocks. Those have their own
    /// cache, and so stay cached for longer.
    pub fn directory_block(&self, store: &Store, index: u64) -> Result<Block, Damage> {
        store.read_directory(self.block_name(store, index)?)
    }

    /// Returns whether the Merkle tree blocks above a leaf are all cached, so that the leaf's hash
    /// can be found without reading the disk.
    pub fn is_name_cached(&self, store: &Store, leaf: u64) -> bool {
        self.cached_name(store, leaf).is_some()
    }

    fn cached_name(&self, store: &Store, index: u64) -> Option<BlockRef> {
        let level = self.levels().find(|level| level.contains(&index))?;
        if level.end - level.start == 1 {
            return Some(self.root_name());
        }
        let offset = index - level.start;
        let parent = store.cached(self.cached_name(store, level.end + offset / FAN_OUT)?)?;
        let hash = *parent
            .body()
            .as_chunks()
            .0
            .get((offset % FAN_OUT) as usize)?;
        Some(BlockRef {
            address: Address::Table(self.name, index),
            hash: Hash(hash),
        })
    }

    /// Starts reading these leaves and the tree above them, all at once. Otherwise each level would
    /// be asked for only when the one above had been read.
    pub fn prefetch(&self, store: &Store, leaves: &[u64]) {
        store.prefetch_all(self.uncached_paths(store, leaves));
    }

    /// The addresses of these leaves and of the Merkle tree blocks above them, leaving out any that
    /// are known to be cached.
    pub fn uncached_paths(&self, store: &Store, leaves: &[u64]) -> Vec<Address> {
        let mut addresses = Vec::new();
        let mut offsets = leaves.to_vec();
        for level in self.levels() {
            offsets.dedup();
            for offset in &mut offsets {
                let index = level.start.saturating_add(*offset);
                if self.cached_block(store, index).is_none() {
                    addresses.push(Address::Table(self.name, index));
                }
                *offset /= FAN_OUT;
            }
        }
        addresses
    }

    fn root_name(&self) -> BlockRef {
        BlockRef {
            address: Address::Table(self.name, self.blocks() - 1),
            hash: self.root,
        }
    }

    /// Returns block `index` if it and the Merkle tree blocks above it are all in the cache. It
    /// never reads the disk.
    pub fn cached_block(&self, store: &Store, index: u64) -> Option<Block> {
        let level = self.levels().find(|level| level.contains(&index))?;
        let hash = if level.end - level.start == 1 {
            self.root
        } else {
            let offset = index - level.start;
            let parent = self.cached_block(store, level.end + offset / FAN_OUT)?;
            Hash(
                *parent
                    .body()
                    .as_chunks()
                    .0
                    .get((offset % FAN_OUT) as usize)?,
            )
        };
        store.cached(BlockRef {
            address: Address::Table(self.name, index),
            hash,
        })
    }

    /// Reads a range of leaves, without adding them to the cache. Indexes past the last leaf are
    /// left out.
    pub fn read_leaves(&self, store: &Store, indexes: Range<u64>) -> Result<Vec<Block>, Damage> {
        store.read_all(&self.names(
            store,
            indexes.start..indexes.end.min(u64::from(self.leaves)),
        )?)
    }
}

/// Writes a table incrementally. The same leaves always produce the same bytes, so it is safe to
/// write over a complete or partial earlier copy.
pub struct TableWriter {
    store: Store,
    name: TableName,
    hashes: Vec<Hash>,
    unwritten: Vec<Block>,
    /// The finished table. It is set once the Merkle tree has been appended.
    table: Option<Table>,
}

impl TableWriter {
    /// Starts writing the table `name`.
    pub fn new(store: &Store, name: TableName) -> Self {
        Self {
            store: store.clone(),
            name,
            hashes: Vec::new(),
            unwritten: Vec::new(),
            table: None,
        }
    }

    /// Adds a leaf of at most [`BODY_SIZE`] bytes. It stays in memory until the next `drain`.
    pub fn push(&mut self, body: &[u8]) {
        assert!(self.table.is_none());
        let index = self.hashes.len() as u64;
        let parent = self.hashes.last().copied().unwrap_or(Hash::ZERO);
        let block = Block::seal(
            self.store.ledger(),
            Address::Table(self.name, index),
            parent,
            body,
        );
        self.hashes.push(block.hash());
        self.unwritten.push(block);
    }

    /// How many leaves have been added.
    pub fn leaves(&self) -> u32 {
        self.table
            .map_or(self.hashes.len() as u32, |table| table.leaves)
    }

    /// Returns the number of blocks that have not been written yet.
    pub fn buffered(&self) -> usize {
        self.unwritten.len()
    }

    /// Writes and flushes the buffered blocks. They stay buffered after a failure, so the call can
    /// be retried.
    pub fn drain(&mut self) -> io::Result<()> {
        self.store.write_table(self.name, &self.unwritten)?;
        self.unwritten.clear();
        Ok(())
    }

    /// Appends the Merkle tree, and makes the whole table durable. The call can be retried after a
    /// failure.
    pub fn finish(&mut self) -> io::Result<Table> {
        let table = self.table.unwrap_or_else(|| self.add_tree());
        self.table = Some(table);
        self.drain()?;
        Ok(table)
    }

    fn add_tree(&mut self) -> Table {
        if self.hashes.is_empty() {
            self.push(&[]);
        }
        let mut table = Table {
            name: self.name,
            leaves: self.leaves(),
            root: Hash::ZERO,
        };
        for level in table.levels().filter(|level| level.end - level.start > 1) {
            for first in level.clone().step_by(FAN_OUT as usize) {
                let children =
                    &self.hashes[first as usize..level.end.min(first + FAN_OUT) as usize];
                let body: Vec<u8> = children.iter().flat_map(|hash| hash.0).collect();
                self.push(&body);
            }
        }
        table.root = *self.hashes.last().expect("there is a leaf");
        table
    }
}
