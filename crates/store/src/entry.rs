//! The framing of entries inside a log block. Each entry is tagged with its position, and has a
//! checksum that is chained to the previous entry's. An intact entry can therefore be recognized in
//! a block that is otherwise damaged.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, Position, Timestamp, View};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::block::HEADER_SIZE;
use crate::{Address, Block, LedgerId};

const PREFIX_SIZE: usize = 3;
const STAMP_SIZE: usize = 24;
const CHECKSUM_SIZE: usize = 4;
const ENDS_BATCH: u16 = 1 << 15;

/// The metadata that all entries of a block share. It is stored inside the block's first entry, not
/// in the header, so that it survives with that entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    /// The position of the block's first entry.
    pub first: Position,
    /// The view whose primary added the block's entries to the log.
    pub view: View,
    /// The time that the primary assigned to the batch.
    pub time: Timestamp,
}

/// One entry of a log block. The store does not interpret the payload.
#[derive(Clone, Debug)]
pub struct RawEntry<'a> {
    /// The entry's position in the log.
    pub position: Position,
    /// The bytes that the state machine decodes.
    pub payload: &'a [u8],
    /// The byte range of the whole entry, including its framing, within the block.
    pub span: Range<usize>,
}

/// One entry's bytes, parsed but not verified.
pub(crate) struct Frame<'a> {
    tag: u16,
    payload: &'a [u8],
    pub(crate) bytes: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Returns the framed size of an entry that starts at `offset` in the body. The first entry
    /// also holds the stamp.
    pub(crate) const fn size(offset: usize, payload: usize) -> usize {
        PREFIX_SIZE + if offset == 0 { STAMP_SIZE } else { 0 } + payload + CHECKSUM_SIZE
    }

    /// Parses the entry that starts at `offset` in `body`, if it fits.
    pub(crate) fn at(body: &'a [u8], offset: usize) -> Option<Self> {
        let &[length, low, high] = body.get(offset..)?.first_chunk()?;
        let bytes = body[offset..].get(..Self::size(offset, usize::from(length)))?;
        let end = bytes.len() - CHECKSUM_SIZE;
        Some(Self {
            tag: u16::from_le_bytes([low, high]),
            payload: &bytes[end - usize::from(length)..end],
            bytes,
        })
    }

    /// Appends an entry to `body`, and returns its checksum. `chain` is the previous entry's
    /// checksum, which seeds this one's. `last` marks the entry as the last of its batch.
    pub(crate) fn write(
        body: &mut Vec<u8>,
        stamp: Stamp,
        position: Position,
        parts: &[&[u8]],
        last: bool,
        chain: u32,
    ) -> u32 {
        let start = body.len();
        body.push(
            u8::try_from(parts.iter().map(|part| part.len()).sum::<usize>())
                .expect("entries are short"),
        );
        body.extend(
            (position.0 as u16 & !ENDS_BATCH | if last { ENDS_BATCH } else { 0 }).to_le_bytes(),
        );
        if start == 0 {
            stamp.serialize(body).expect("a Vec takes any write");
        }
        parts.iter().for_each(|part| body.extend_from_slice(part));
        let checksum = checksum(&body[start..], chain);
        body.extend(checksum.to_le_bytes());
        checksum
    }

    /// Returns whether the entry's tag matches the low 15 bits of `position`.
    pub(crate) fn is_tagged(&self, position: Position) -> bool {
        (self.tag ^ position.0 as u16) & !ENDS_BATCH == 0
    }

    /// Verifies the entry, given the previous entry's checksum `chain`. Returns its own checksum if
    /// it is intact.
    pub(crate) fn follows(&self, chain: u32) -> Option<u32> {
        let (covered, stored) = self.bytes.split_last_chunk()?;
        Some(u32::from_le_bytes(*stored)).filter(|&stored| stored == checksum(covered, chain))
    }
}

fn checksum(bytes: &[u8], chain: u32) -> u32 {
    xxh3_64_with_seed(bytes, u64::from(chain)) as u32
}

/// Returns the checksum seed for a block's first entry. It ties every entry to its ledger and its
/// block index.
pub(crate) fn chain_start(ledger: LedgerId, index: u64) -> u32 {
    xxh3_64_with_seed(&index.to_le_bytes(), ledger.0) as u32
}

/// A log block whose body is known to be a valid sequence of entries.
#[derive(Clone, Debug)]
pub struct LogBlock {
    block: Block,
    stamp: Stamp,
    count: u16,
    ends_batch: bool,
}

impl LogBlock {
    /// Parses a block's entries, without verifying their checksums. Returns `None` if the block is
    /// not a log block, or if its entries are not correctly framed and numbered.
    pub fn parse(block: Block) -> Option<Self> {
        let (Address::Log(_), body) = (block.address(), block.body()) else {
            return None;
        };
        let stamp = Stamp::try_from_slice(body.get(PREFIX_SIZE..PREFIX_SIZE + STAMP_SIZE)?).ok()?;
        if !(1..Position::LIMIT.0).contains(&stamp.first.0) {
            return None;
        }
        let mut offset = 0;
        let mut count = 0;
        let mut ends_batch = false;
        while offset < body.len() {
            let frame = Frame::at(body, offset)?;
            if ends_batch || !frame.is_tagged(stamp.first + u64::from(count)) {
                return None;
            }
            offset += frame.bytes.len();
            count += 1;
            ends_batch = frame.tag & ENDS_BATCH != 0;
        }
        Some(Self {
            block,
            stamp,
            count,
            ends_batch,
        })
    }

    /// Wraps a block that a [`BatchWriter`](crate::BatchWriter) has just built. The block is known
    /// to be valid, so it is not parsed.
    pub(crate) fn written(block: Block, stamp: Stamp, count: u16, ends_batch: bool) -> Self {
        Self {
            block,
            stamp,
            count,
            ends_batch,
        }
    }

    /// Returns the underlying block.
    pub fn block(&self) -> &Block {
        &self.block
    }

    /// Returns the block's index in the log.
    pub fn index(&self) -> u64 {
        self.block.address().index()
    }

    /// Returns the first position, the view and the time of the block's entries.
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// Returns the position of the block's last entry. A block has at least one.
    pub fn last(&self) -> Position {
        self.stamp.first + u64::from(self.count - 1)
    }

    /// Returns the head of a log that ends with this block.
    pub fn head(&self) -> Head {
        Head {
            blocks: self.index() + 1,
            position: self.last(),
            time: self.stamp.time,
            hash: self.block.hash(),
        }
    }

    /// Returns whether this is the last block of its batch.
    pub fn ends_batch(&self) -> bool {
        self.ends_batch
    }

    /// Iterates over the block's entries in order.
    pub fn entries(&self) -> impl Iterator<Item = RawEntry<'_>> {
        let body = self.block.body();
        let mut offset = 0;
        (0..u64::from(self.count)).map_while(move |nth| {
            let frame = Frame::at(body, offset)?;
            let start = HEADER_SIZE + offset;
            offset += frame.bytes.len();
            Some(RawEntry {
                position: self.stamp.first + nth,
                payload: frame.payload,
                span: start..HEADER_SIZE + offset,
            })
        })
    }
}
