//! Looks for a copy of the superblock that a misdirected write has left outside the slots.
//!
//! If one write of a version is lost and the other is misdirected, both of its slots still hold an
//! older version, which seems to show that there was no newer one. The misdirected copy is the only
//! evidence to the contrary. This module also recognizes the reverse case, a log write in a slot.

use std::ops::Range;

use mendlog_base::Head;
use mendlog_store::superblock::{BETWEEN_SLOTS, Reading};
use mendlog_store::{
    Address, BLOCK_SIZE, Block, Disk, EndMark, FileName, LogBlock, MAX_BATCH_BLOCKS, Store,
};

use super::Superblock;
use super::log_end::STRIDE;
use crate::limits::UNRECORDED_BLOCKS;

/// After this many failed reads the search ends, so that it does not hold up a start on a disk that
/// is out of order.
const MAX_FAILED_READS: u32 = 32;

/// Gives `reading` any newer version that lies between the slots, or in the log near its head. The
/// log matters most, because one write that lands there can destroy both a batch and its record.
pub(super) fn find_misplaced_copies(disk: &dyn Disk, reading: &mut Reading) {
    let Ok((superblock, _)) = Superblock::decode(reading) else {
        return;
    };
    let mut search = Search {
        disk,
        reading,
        failed_reads: 0,
    };
    let geometry = superblock.cluster.geometry;
    let head = superblock.state.head.blocks;
    let mut index = head.saturating_sub(STRIDE);
    while index < head.saturating_add(UNRECORDED_BLOCKS) {
        let (file, offset) = geometry.place(Address::Log(index));
        let count = STRIDE.min(u64::from(geometry.log_file_blocks) - offset);
        let has_ended = search.read(file, offset..offset + count);
        if has_ended && index >= head {
            break;
        }
        index = index.saturating_add(count);
    }
    for (file, blocks) in BETWEEN_SLOTS {
        search.read(file, blocks);
    }
}

/// Whether a misdirected write has left, in this slot, a part of the first batch after `head`. A
/// superblock that recorded that batch would have been written later, and have overwritten it. So
/// the slot shows that there was none, just as an older superblock would.
pub(super) fn holds_next_batch(store: &Store, (file, slot): (FileName, u64), head: Head) -> bool {
    let read = |block| Block::verify_block_or_mark(store.disk().read(file, block, 1).ok()?).ok();
    let Some(stray) = read(slot).filter(|it| it.ledger() == store.ledger()) else {
        return false;
    };
    let last = stray.address().index();
    let mut parent = head.hash;
    // Follow the batch up to the stray. Its blocks are in the log, or came with the stray.
    for index in (head.blocks..=last).take(MAX_BATCH_BLOCKS) {
        let beside = slot.checked_sub(last - index).and_then(read);
        let in_log = store.survey(Address::Log(index), 1).remove(0).ok();
        let mut found = beside.into_iter().chain(in_log).filter_map(LogBlock::parse);
        let Some(block) = found.find(|it| it.index() == index && it.block().parent() == parent)
        else {
            return false;
        };
        parent = block.block().hash();
        if index == last || block.ends_batch() {
            let is_its_mark = EndMark::parse(&stray).is_some_and(|it| it.blocks == index + 1);
            return parent == stray.hash() || is_its_mark;
        }
    }
    false
}

struct Search<'a> {
    disk: &'a dyn Disk,
    reading: &'a mut Reading,
    failed_reads: u32,
}

impl Search<'_> {
    /// Searches some blocks of a file, and returns whether the file ends among them. A read that
    /// fails is repeated in halves, so that one bad sector does not hide its neighbours.
    fn read(&mut self, file: FileName, blocks: Range<u64>) -> bool {
        if self.failed_reads >= MAX_FAILED_READS {
            return true;
        }
        let count = blocks.end - blocks.start;
        if let Ok(bytes) = self.disk.read(file, blocks.start, count as usize) {
            self.reading.consider_misplaced(&bytes);
            return bytes.len() < count as usize * BLOCK_SIZE;
        }
        self.failed_reads += 1;
        let middle = blocks.start + count / 2;
        count > 1 && (self.read(file, blocks.start..middle) || self.read(file, middle..blocks.end))
    }
}
