//! The framing of entries inside a log block. Each entry is tagged with its position, and has a
//! checksum that is chained to the previous entry's. An intact entry can therefore be recognized in
//! a block that is otherwise damaged.
//!
//! An entry may have an *attachment*, which can be larger than a block. What does not fit in the
//! entry's own frame comes *before* it, in frames with no payload that fill up the earlier blocks.
//! So an entry belongs to the block in which it ends, and every prefix of a log has whole entries.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, Head, Position, Timestamp, View};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::block::HEADER_SIZE;
use crate::{Address, Block, LedgerId};

const PREFIX_SIZE: usize = 3;
const STAMP_SIZE: usize = 24;
pub(crate) const CHECKSUM_SIZE: usize = 4;
const ENDS_BATCH: u16 = 1 << 15;
/// The length byte of a *wide* frame, whose lengths are in a header after any stamp.
const WIDE: u8 = u8::MAX;
/// That header has the lengths of the payload and of the [`Piece`], and the piece's other fields.
const WIDE_HEADER_SIZE: usize = 2 + 2 + 2 + 4;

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
    /// The bytes of the block's body before the entry, which its payload may refer to.
    pub earlier: &'a [u8],
    /// The end of the entry's attachment. It is empty and at offset 0 if there is none.
    pub piece: Piece<'a>,
    /// The byte range of the whole entry, including its framing, within the block.
    pub span: Range<usize>,
}

/// The part of an attachment that is in one block.
#[derive(Clone, Copy, Debug, Default)]
pub struct Piece<'a> {
    /// The attachment's bytes in this block.
    pub bytes: &'a [u8],
    /// How many of its bytes are in earlier blocks.
    pub offset: u16,
    /// If there are any, the start of the previous block's hash. Positions alone would not show
    /// that a rebuilt copy of that block lacks its last piece.
    parent: u32,
}

impl Piece<'_> {
    /// How many bytes the attachment has, up to the end of this piece.
    #[inline]
    pub fn end(&self) -> usize {
        usize::from(self.offset) + self.bytes.len()
    }

    /// The whole attachment that ends with this piece. `earlier` are the blocks before the piece's
    /// own, newest first, and only as many are taken as the attachment reaches into.
    pub fn joined<'b>(&self, earlier: impl IntoIterator<Item = &'b LogBlock>) -> Vec<u8> {
        let mut whole = vec![0; self.end()];
        let mut earlier = earlier.into_iter();
        let mut piece = Some(*self);
        while let Some(Piece { bytes, offset, .. }) = piece {
            whole[offset.into()..][..bytes.len()].copy_from_slice(bytes);
            let before = (offset > 0).then(|| earlier.next()?.last_piece()).flatten();
            piece = before
                .map(|it| it.0)
                .filter(|it| it.end() == usize::from(offset));
        }
        whole
    }
}

/// The bytes that one entry has in one block, parsed but not verified.
pub(crate) struct Frame<'a> {
    tag: u16,
    payload: &'a [u8],
    piece: Piece<'a>,
    /// Whether the entry ends with this frame. If not, the frame has only a piece.
    ends_entry: bool,
    pub(crate) bytes: &'a [u8],
}

/// What a new frame holds.
#[derive(Clone, Copy)]
pub(crate) struct Contents<'a> {
    /// The payload is the concatenation of these.
    pub parts: &'a [&'a [u8]],
    /// See [`Piece::bytes`].
    pub piece: &'a [u8],
    /// See [`Piece::offset`].
    pub offset: usize,
}

impl Contents<'_> {
    #[inline]
    pub(crate) fn payload_size(&self) -> usize {
        self.parts.iter().map(|part| part.len()).sum()
    }
}

#[inline]
const fn is_wide(payload: usize, piece: Option<usize>) -> bool {
    piece.is_some() || payload >= WIDE as usize
}

/// Where the wide header or the payload begins, in a frame that starts at `offset` in the body.
#[inline]
const fn contents_start(offset: usize) -> usize {
    PREFIX_SIZE + if offset == 0 { STAMP_SIZE } else { 0 }
}

impl<'a> Frame<'a> {
    /// Returns the size of a frame that starts at `offset` in the body. `piece` is the size of its
    /// piece, if its entry has an attachment. The first frame also holds the stamp.
    #[inline]
    pub(crate) fn size(offset: usize, payload: usize, piece: Option<usize>) -> usize {
        let header = usize::from(is_wide(payload, piece)) * WIDE_HEADER_SIZE;
        contents_start(offset) + header + piece.unwrap_or(0) + payload + CHECKSUM_SIZE
    }

    /// Parses the frame that starts at `offset` in `body`, if it fits.
    #[inline(always)]
    pub(crate) fn at(body: &'a [u8], offset: usize) -> Option<Self> {
        let rest = body.get(offset..)?;
        let &[length, low, high] = rest.first_chunk()?;
        let tag = u16::from_le_bytes([low, high]);
        let mut start = contents_start(offset);
        let mut payload_size = usize::from(length);
        let mut piece = Piece::default();
        if length == WIDE {
            let header: &[u8; WIDE_HEADER_SIZE] = rest.get(start..)?.first_chunk()?;
            let number = |at: usize| u16::from_le_bytes([header[at], header[at + 1]]);
            start += WIDE_HEADER_SIZE;
            payload_size = number(0).into();
            piece = Piece {
                bytes: rest[start..].get(..number(2).into())?,
                offset: number(4),
                parent: u32::from_le_bytes(*header.last_chunk()?),
            };
            start += piece.bytes.len();
        }
        let bytes = rest.get(..start + payload_size + CHECKSUM_SIZE)?;
        Some(Self {
            tag,
            payload: &bytes[start..][..payload_size],
            piece,
            ends_entry: length != WIDE || payload_size > 0,
            bytes,
        })
    }

    /// Appends a frame to the `body` of the block after `parent`, and returns its checksum. `chain`
    /// is the previous frame's checksum, which seeds this one's. `last` marks the entry as the last
    /// of its batch.
    #[inline(always)]
    pub(crate) fn write(
        body: &mut Vec<u8>,
        stamp: Stamp,
        parent: Hash,
        position: Position,
        contents: Contents,
        last: bool,
        chain: u32,
    ) -> u32 {
        let Contents {
            parts,
            piece,
            offset,
        } = contents;
        let start = body.len();
        let payload = contents.payload_size();
        let is_wide = is_wide(payload, (offset + piece.len() > 0).then_some(piece.len()));
        body.push(if is_wide { WIDE } else { payload as u8 });
        body.extend(
            (position.0 as u16 & !ENDS_BATCH | if last { ENDS_BATCH } else { 0 }).to_le_bytes(),
        );
        if start == 0 {
            stamp.serialize(body).expect("a Vec takes any write");
        }
        if is_wide {
            for number in [payload, piece.len(), offset] {
                let number = u16::try_from(number).expect("attachments are short");
                body.extend(number.to_le_bytes());
            }
            let parent = if offset > 0 { parent.short() as u32 } else { 0 };
            body.extend(parent.to_le_bytes());
            body.extend_from_slice(piece);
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

#[inline]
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
    /// Where the last entry ends in the body. Any more bytes are a piece of the next entry.
    entries_end: u16,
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
            if offset > 0 && frame.piece.offset > 0 {
                return None;
            }
            if !frame.ends_entry {
                let is_last = offset + frame.bytes.len() == body.len();
                if is_last && frame.tag & ENDS_BATCH == 0 && !frame.piece.bytes.is_empty() {
                    break;
                }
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
            entries_end: offset as u16,
            ends_batch,
        })
    }

    /// Wraps a block that a [`BatchWriter`](crate::BatchWriter) has just built. The block is known
    /// to be valid, so it is not parsed.
    pub(crate) fn written(
        block: Block,
        stamp: Stamp,
        count: u16,
        entries_end: usize,
        ends_batch: bool,
    ) -> Self {
        Self {
            entries_end: entries_end as u16,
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

    /// Returns the position of the block's last entry. A block in the middle of an attachment has no
    /// entry, and this is then the position before its [first](Stamp::first).
    pub fn last(&self) -> Position {
        Position(self.stamp.first.0 - 1) + u64::from(self.count)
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

    /// The piece of the next entry's attachment with which the block ends, if any, and the byte
    /// range of its frame within the block.
    pub fn last_piece(&self) -> Option<(Piece<'_>, Range<usize>)> {
        let (body, start) = (self.block.body(), usize::from(self.entries_end));
        let frame = Frame::at(body, start)?;
        Some((frame.piece, HEADER_SIZE + start..HEADER_SIZE + body.len()))
    }

    /// The piece in the block's first frame. It is empty and at offset 0 if there is none.
    pub(crate) fn first_piece(&self) -> Piece<'_> {
        Frame::at(self.block.body(), 0).map_or_else(Piece::default, |frame| frame.piece)
    }

    /// Whether this block continues an entry that began in the block before it.
    pub fn begins_inside_entry(&self) -> bool {
        self.first_piece().offset != 0
    }

    /// Whether the block goes on with an attachment from some block other than its parent.
    pub(crate) fn continues_another_block(&self) -> bool {
        let piece = self.first_piece();
        piece.offset > 0 && piece.parent != self.block.parent().short() as u32
    }

    /// Iterates in order over the entries that end in the block.
    #[inline]
    pub fn entries(&self) -> impl Iterator<Item = RawEntry<'_>> {
        Entries {
            body: self.block.body(),
            offset: 0,
            positions: self.stamp.first.0..self.stamp.first.0 + u64::from(self.count),
        }
    }
}

/// The entries of a block from one on. A type of its own can be inlined into every loop.
struct Entries<'a> {
    body: &'a [u8],
    offset: usize,
    positions: Range<u64>,
}

impl<'a> Iterator for Entries<'a> {
    type Item = RawEntry<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<RawEntry<'a>> {
        let position = Position(self.positions.next()?);
        let start = self.offset;
        let frame = Frame::at(self.body, start)?;
        self.offset += frame.bytes.len();
        Some(RawEntry {
            position,
            payload: frame.payload,
            earlier: &self.body[..start],
            piece: frame.piece,
            span: HEADER_SIZE + start..HEADER_SIZE + self.offset,
        })
    }
}
