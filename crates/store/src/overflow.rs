//! The overflow area: space that is allocated in advance, for log blocks that a full disk has no
//! other room for.
//!
//! The area is a ring, in which a block's place follows from its index. It needs no metadata,
//! because each block names its own address, and is trusted only by its hash.

use std::io;

use bytes::Bytes;

use crate::splice::bodies;
use crate::{Address, Block, BlockRef, Disk, LedgerId, OVERFLOW_BLOCKS, Store, splice};

/// For how many turns of the ring a damaged block's index is sought. That is 32 GiB of log.
const SEARCHED_TURNS: usize = 1024;

impl Store {
    /// Makes up to [`OVERFLOW_BLOCKS`] consecutive log blocks durable in the overflow area. A block
    /// that is there already is not written again, since a power cut could then destroy it, unless
    /// this is `after_failure`, when it may be only in a cache.
    pub fn write_overflow(&self, blocks: &[Block], after_failure: bool) -> io::Result<()> {
        let is_there = |block: &Block| {
            self.disk().read_overflow(place(block.address())).as_ref() == Some(block.bytes())
        };
        let missing = blocks.iter().filter(|it| after_failure || !is_there(it));
        let placed = missing.map(|block| (place(block.address()), block.bytes().clone()));
        self.disk().write_overflow(&placed.collect::<Vec<_>>())
    }

    /// Returns a log block if the overflow area has it intact, or has enough to rebuild it.
    pub fn read_overflow(&self, name: BlockRef) -> Option<Block> {
        let Address::Log(_) = name.address else {
            return None;
        };
        let block = verify_or_rebuild(self.disk().read_overflow(place(name.address))?)?;
        (block.name() == name).then_some(block)
    }

    /// The unverified bytes that the overflow area has for a log block, for splicing, unless they
    /// are blank or plainly another block's.
    pub(crate) fn raw_overflow(&self, index: u64) -> Option<Bytes> {
        let address = Address::Log(index);
        let bytes = self.disk().read_overflow(place(address));
        let bytes = bytes.filter(|it| !is_blank(it))?;
        let is_another = Block::verify(bytes.clone()).is_ok_and(|it| it.address() != address);
        (!is_another).then_some(bytes)
    }
}

/// Every log block in a disk's overflow area that is intact, or can be rebuilt from its own bytes.
/// Some may have been abandoned long ago.
pub fn overflowed_blocks(disk: &dyn Disk) -> impl Iterator<Item = Block> {
    (0..disk.overflow_places()).filter_map(|index| {
        let block = verify_or_rebuild(disk.read_overflow(index)?)?;
        matches!(block.address(), Address::Log(_)).then_some(block)
    })
}

/// The blocks of a ledger in a disk's overflow area that are damaged beyond rebuilding, each at the
/// address that its header claims. Other copies may have the entries that they lack. One whose
/// header is damaged gets the index that its first entry's checksum shows, if that is near the
/// claimed one or near `end`. Otherwise it is taken for the last block before `end` that has its
/// place. If `end` is 0, only the header is used. If no ledger is known, the place is the index.
pub fn damaged_overflow_blocks(
    disk: &dyn Disk,
    ledger: LedgerId,
    end: u64,
) -> impl Iterator<Item = (Address, Bytes)> {
    (0..disk.overflow_places()).filter_map(move |at| {
        let bytes = disk.read_overflow(at).filter(|it| !is_blank(it))?;
        if verify_or_rebuild(bytes.clone()).is_some() {
            return None;
        }
        let unknown = (ledger == LedgerId::NONE && end > 0).then_some(at);
        let index = unknown.or_else(|| damaged_overflow_index(ledger, at, &bytes, end))?;
        Some((Address::Log(index), bytes))
    })
}

/// The index that [`damaged_overflow_blocks`] gives to the `bytes` in place `at` of the area.
pub fn damaged_overflow_index(ledger: LedgerId, at: u64, bytes: &Bytes, end: u64) -> Option<u64> {
    let header = Block::claimed(bytes).filter(|it| {
        it.ledger == ledger && it.index < Block::INDEX_LIMIT && it.index % OVERFLOW_BLOCKS == at
    });
    let turns = end.checked_sub(at + 1).map(|it| it / OVERFLOW_BLOCKS);
    let by_place = turns.map(|it| it * OVERFLOW_BLOCKS + at);
    // The first entry's checksum covers the block's index.
    let fits = |&index: &u64| !bodies(ledger, index, std::slice::from_ref(bytes)).is_empty();
    // Without a superblock, `end` is only the end of the log, which may be far behind.
    let claimed = Block::claimed(bytes).map(|it| it.index % Block::INDEX_LIMIT);
    let later = (end / OVERFLOW_BLOCKS..).take(SEARCHED_TURNS);
    let others = claimed
        .map(|it| it / OVERFLOW_BLOCKS)
        .into_iter()
        .chain(later);
    let turns = turns.into_iter().chain(others.filter(|_| end > 0));
    let found = turns.map(|it| it * OVERFLOW_BLOCKS + at).find(fits);
    found.or(header.map(|it| it.index)).or(by_place)
}

/// Fails if a disk's overflow area exists and cannot be opened.
pub fn check_overflow_access(disk: &dyn Disk) -> io::Result<()> {
    let opened = disk.try_read_overflow(OVERFLOW_BLOCKS).map(drop);
    opened.map_err(|it| io::Error::new(it.kind(), format!("cannot open the file overflow: {it}")))
}

pub(crate) fn is_blank(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

/// The block in these bytes. It is rebuilt if only its padding or a part of its header is damaged,
/// or any one bit of its header, with or without the padding.
fn verify_or_rebuild(bytes: Bytes) -> Option<Block> {
    let whole = Block::verify(bytes.clone()).ok().or_else(|| {
        let header = Block::claimed(&bytes)
            .filter(|it| !is_blank(&bytes) && it.index < Block::INDEX_LIMIT)?;
        let wanted = BlockRef {
            address: Address::Log(header.index),
            hash: header.hash,
        };
        splice(header.ledger, wanted, std::slice::from_ref(&bytes), &[])
    });
    whole.or_else(|| Block::with_header_mended(&bytes))
}

fn place(address: Address) -> u64 {
    address.index() % OVERFLOW_BLOCKS
}
