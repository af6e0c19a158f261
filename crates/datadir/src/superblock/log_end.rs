//! Finds the end of the log at startup, by reading what the log's files hold beyond the head in the
//! superblock (rule 14).
//!
//! Only intact blocks are evidence. A block that is blank, damaged or missing could have held
//! anything, so it never shows that the log ends there.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use mendlog_base::{Hash, Head, View};
use mendlog_store::{Address, Block, BlockRef, EndMark, FileName, Flaw, LogBlock, Store, splice};
use mendlog_vsr::HardState;

use crate::{Founding, UNRECORDED_BLOCKS};

/// How many log blocks are read at a time when searching for the end of the log.
pub(super) const STRIDE: u64 = 256;

/// Splits a range of log blocks by file, leaving out the blocks whose files do not exist.
pub(super) fn log_files(store: &Store, within: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    let size = u64::from(store.geometry().log_file_blocks);
    let blocks = |file| {
        let FileName::LogFile(number) = file else {
            return None;
        };
        let start = number.checked_mul(size)?;
        Some(start.max(within.start)..start.checked_add(size)?.min(within.end))
    };
    Ok(store
        .disk()
        .list()?
        .into_iter()
        .filter_map(blocks)
        .filter(|blocks| !blocks.is_empty())
        .collect())
}

/// Reads up to [`STRIDE`] log blocks from `first`, within one file. It fails if that file cannot be
/// opened.
fn survey(store: &Store, first: u64, file: &Range<u64>) -> io::Result<Vec<Result<Block, Flaw>>> {
    let found = store.survey_with_marks(Address::Log(first), STRIDE.min(file.end - first) as usize);
    if found
        .iter()
        .any(|block| matches!(block, Err(Flaw::Unreadable)))
    {
        store
            .disk()
            .check_access(store.geometry().place(Address::Log(first)).0)?;
    }
    Ok(found)
}

/// Rebuilds a log block from its own bytes, given the hash that its parent may have.
pub(super) fn rebuild(store: &Store, address: Address, parent: Hash) -> Option<Block> {
    let bytes = store.raw_block(address)?;
    let hash = Hash(*bytes.first_chunk()?);
    let wanted = BlockRef { address, hash };
    splice(store.ledger(), wanted, &[bytes], &[parent])
}

/// How far the log's files are in use.
#[derive(Clone, Copy, Debug, Default)]
pub struct UsedBlocks {
    /// The index after the last block that is not blank.
    pub end: u64,
    /// The index after the last block that holds, or has held, anything but an end mark. Whatever
    /// lies between the head and here is *debris*.
    pub debris_end: u64,
    /// Whether both end marks follow `debris_end`.
    pub is_marked: bool,
    /// The highest view in the end marks.
    pub marked_view: View,
}

impl UsedBlocks {
    /// Reads the log's files backwards from their end, but no further than block `from`.
    pub fn find(store: &Store, from: u64) -> io::Result<Self> {
        let mut marks = Vec::new();
        let mut blocks_end = from;
        let mut marked_view = View(0);
        'files: for file in log_files(store, from..u64::MAX)?.iter().rev() {
            for nth in (0..(file.end - file.start).div_ceil(STRIDE)).rev() {
                let first = file.start + nth * STRIDE;
                for (offset, found) in survey(store, first, file)?.iter().enumerate().rev() {
                    let index = first + offset as u64;
                    match found.as_ref().map(EndMark::parse) {
                        Err(Flaw::Absent) => {}
                        Ok(Some(mark)) => {
                            marks.push((index, mark.blocks));
                            marked_view = marked_view.max(mark.view);
                        }
                        _ => {
                            blocks_end = index + 1;
                            break 'files;
                        }
                    }
                }
            }
        }
        let debris_end = marks.iter().map(|it| it.1).fold(blocks_end, u64::max);
        let copies = marks.iter().filter(|it| it.1 == debris_end).count();
        Ok(Self {
            end: marks.first().map_or(blocks_end, |it| it.0 + 1),
            debris_end,
            is_marked: copies as u64 == EndMark::COPIES,
            marked_view,
        })
    }
}

/// Whether the replica has installed the latest view that it has promised.
pub(super) fn is_installed(hard_state: HardState) -> bool {
    hard_state.view == hard_state.log_view && hard_state.log_view != View(0)
}

/// Whether a starting replica may move its head to the end of a batch that it has found beyond its
/// superblock's head. `view` is the view in which the batch was written.
fn may_adopt(hard_state: HardState, view: View) -> bool {
    // Taking a batch of a later view would raise the log view, which is not allowed in two cases.
    // If `lost_state` is set, the upper bound on what the replica acked (`max_acked_blocks`) is
    // valid only for its current log view. And if the view comes after an offline recovery, the
    // batch belongs to another incarnation. A view number does not name its incarnation, but it
    // does give the generation, which counts the ledger's offline recoveries and restores. Each of
    // those begins a new incarnation, so the generations are compared instead.
    let is_same_incarnation =
        Founding::generation_of(view) == Founding::generation_of(hard_state.log_view);
    view == hard_state.log_view && is_installed(hard_state)
        || view > hard_state.log_view && !hard_state.lost_state && is_same_incarnation
}

/// An intact block that the log would have overwritten, had it grown past `limit` blocks.
#[derive(Clone, Copy)]
struct Fence {
    index: u64,
    limit: u64,
}

/// What the log's files hold beyond the recorded head.
pub(super) struct UnrecordedTail {
    /// The head that the replica takes: the superblock's head, or the end of a later batch.
    pub head: Head,
    /// The log view that goes with `head`.
    pub log_view: View,
    pub used: UsedBlocks,
    pub last_unreadable: Option<u64>,
    /// The last intact blocks of the chain, as many as one write can have added.
    pub last_write: VecDeque<Block>,
    /// The log view in the superblock.
    recorded_view: View,
    /// How many blocks the log is known to have had, or to have been getting, in that view.
    reach: u64,
    /// The end marks, and the blocks that are left from earlier views, in order.
    fences: Vec<Fence>,
}

impl UnrecordedTail {
    /// Reads the log forward from the `recorded` head, and moves the head over whole batches of the
    /// replica's log view or a later view. Any other block is left over from an abandoned view. A
    /// batch of a later view also raises the log view, because a primary appends blocks only after
    /// the log that its view started from.
    ///
    /// If the superblock is known to be the newest, only batches that follow the head without a
    /// break are taken. After a crash, this replica never acked such batches. They are kept because
    /// they may be the only proof that a peer which is unsure of its own head has lost nothing. If
    /// instead the superblock was restored from a backup, this replica did ack the batches, and
    /// there may be any number of them.
    ///
    /// If a newer superblock may have been lost (`in_doubt`), every file is read to its end, and a
    /// block of the current log view is accepted even if blocks before it are missing. That is safe
    /// because a view has only one log, and this replica's log has grown only by that view's blocks
    /// since it installed the view.
    ///
    /// `was_marked` says whether the superblock was written with end marks after its head.
    pub fn scan(
        store: &Store,
        recorded: Head,
        hard_state: HardState,
        in_doubt: bool,
        was_marked: bool,
    ) -> io::Result<Self> {
        let mut tail = Self {
            head: recorded,
            log_view: hard_state.log_view,
            used: UsedBlocks::find(store, recorded.blocks)?,
            last_unreadable: None,
            last_write: VecDeque::new(),
            recorded_view: hard_state.log_view,
            reach: recorded.blocks,
            fences: Vec::new(),
        };
        let mut chain = recorded;
        for file in log_files(store, recorded.blocks..tail.used.end)? {
            for first in file.clone().step_by(STRIDE as usize) {
                if first > chain.blocks && !in_doubt {
                    return Ok(tail);
                }
                for (found, index) in survey(store, first, &file)?.into_iter().zip(first..) {
                    let is_intact = found.is_ok();
                    let block = match found {
                        Ok(block) => Some(block),
                        Err(flaw) if in_doubt => tail.salvage(store, index, chain.hash, flaw),
                        Err(_) => None,
                    };
                    let Some(block) = block.and_then(|it| tail.observe(it, was_marked)) else {
                        continue;
                    };
                    let follows = index == chain.blocks && block.block().parent() == chain.hash;
                    let view = block.stamp().view;
                    if follows || in_doubt && view == hard_state.log_view && view == tail.log_view {
                        chain = block.head();
                        tail.last_write
                            .extend(is_intact.then(|| block.block().clone()));
                        if tail.last_write.len() as u64 > UNRECORDED_BLOCKS {
                            tail.last_write.pop_front();
                        }
                        if block.ends_batch() && may_adopt(hard_state, view) {
                            tail.head = chain;
                            tail.log_view = view;
                        }
                    }
                }
            }
        }
        Ok(tail)
    }

    /// The most blocks that the log can have had, or `None` if nothing shows where it ended. This
    /// is valid only after a scan that was in doubt.
    pub fn ceiling(&self) -> Option<u64> {
        let fence = self.fences.iter().find(|it| it.index >= self.reach)?;
        Some(fence.limit.max(self.reach))
    }

    /// Notes what a block that is intact and in its own place shows about the end of the log.
    /// Returns the block if it holds entries.
    fn observe(&mut self, block: Block, was_marked: bool) -> Option<LogBlock> {
        let index = block.address().index();
        self.note_reach(&block);
        if let Some(mark) = EndMark::parse(&block) {
            // An append that writes marks overwrites both of the last ones. An append of one block
            // without marks, as an earlier release makes, overwrites only the first.
            let limit = if was_marked { mark.blocks } else { index };
            self.fences.push(Fence { index, limit });
        }
        let block = LogBlock::parse(block)?;
        if block.stamp().view < self.recorded_view {
            self.fences.push(Fence {
                index,
                limit: index,
            });
        }
        Some(block)
    }

    /// Notes how far an intact block shows the log to have reached, wherever the block was found.
    fn note_reach(&mut self, block: &Block) {
        let (view, blocks) = match (EndMark::parse(block), LogBlock::parse(block.clone())) {
            (Some(mark), _) => (mark.view, mark.blocks),
            (_, Some(it)) if it.ends_batch() => (it.stamp().view, it.index() + 1),
            (_, Some(it)) => (it.stamp().view, it.index() + 2),
            (None, None) => return,
        };
        if view >= self.recorded_view {
            self.reach = self.reach.max(blocks);
        }
    }

    /// Learns what it can from a bad block. Returns the block if it can be rebuilt from its own
    /// bytes, as it can if only its padding or a part of its header is damaged.
    fn salvage(&mut self, store: &Store, index: u64, parent: Hash, flaw: Flaw) -> Option<Block> {
        let address = Address::Log(index);
        match flaw {
            Flaw::Unreadable => self.last_unreadable = Some(index),
            Flaw::Misplaced => {
                let bytes = store.raw_block(address)?;
                self.note_reach(&Block::verify_block_or_mark(bytes).ok()?);
            }
            Flaw::Garbled => return rebuild(store, address, parent),
            _ => {}
        }
        None
    }
}
