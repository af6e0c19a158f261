//! The overflow area: space that is allocated in advance, for log blocks that a full disk has no
//! other room for.
//!
//! The area is a ring, in which a block's place follows from its index. It needs no metadata,
//! because each block names its own address, and is trusted only by its hash.

use std::io;

use crate::{Address, Block, BlockRef, Disk, Store};

/// The size of the overflow area in blocks. It is twice the most that can be uncommitted with the
/// default replication window.
pub const OVERFLOW_BLOCKS: u64 = 8192;

impl Store {
    /// Makes up to [`OVERFLOW_BLOCKS`] consecutive log blocks durable in the overflow area. A block
    /// that is there already is not written again, since a power cut could then destroy it, unless
    /// this is `after_failure`, when it may be only in a cache.
    pub fn write_overflow(&self, blocks: &[Block], after_failure: bool) -> io::Result<()> {
        let missing = blocks
            .iter()
            .filter(|block| after_failure || self.read_overflow(block.name()).is_none());
        let placed = missing.map(|block| (place(block.address()), block.bytes().clone()));
        self.disk().write_overflow(&placed.collect::<Vec<_>>())
    }

    /// Returns a log block if it is intact in the overflow area.
    pub fn read_overflow(&self, name: BlockRef) -> Option<Block> {
        let Address::Log(_) = name.address else {
            return None;
        };
        let block = Block::verify(self.disk().read_overflow(place(name.address))?).ok()?;
        (block.name() == name).then_some(block)
    }
}

/// Every intact log block in a disk's overflow area. Some may have been abandoned long ago.
pub fn overflowed_blocks(disk: &dyn Disk) -> impl Iterator<Item = Block> {
    (0..OVERFLOW_BLOCKS).filter_map(|index| {
        let block = Block::verify(disk.read_overflow(index)?).ok()?;
        matches!(block.address(), Address::Log(_)).then_some(block)
    })
}

fn place(address: Address) -> u64 {
    address.index() % OVERFLOW_BLOCKS
}
