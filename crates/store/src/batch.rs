//! Batches. A batch is the group of log blocks that a primary seals and replicates together, like
//! one Prepare in VSR. The log is appended to, truncated and committed only in whole batches, and a
//! request is never split between two.

use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, Head, Position, Timestamp, View};

use crate::entry::{CHECKSUM_SIZE, Contents, Frame, chain_start};
use crate::{Address, BODY_SIZE, Block, LedgerId, LogBlock, Stamp};

/// The most blocks in one batch. The largest request fits with room to spare.
pub const MAX_BATCH_BLOCKS: usize = 512;

/// A non-empty sequence of hash-chained log blocks, of which only the last is marked as the end of
/// a batch.
#[derive(Clone)]
pub struct Batch(Arc<[LogBlock]>);

impl Batch {
    /// Groups `blocks` into whole batches, stopping at the first block that is malformed, breaks
    /// the hash chain or an attachment, or makes a batch too long. Blocks after the last whole batch
    /// are dropped. The
    /// caller must know that the first block starts a batch, for example by checking that the
    /// result [`follows`](Self::follows) a head.
    pub fn split(blocks: impl IntoIterator<Item = Block>) -> Vec<Self> {
        let mut batches = Vec::<Self>::new();
        let mut open = Vec::<LogBlock>::new();
        for block in blocks.into_iter().map_while(LogBlock::parse) {
            let before = open.last().or(batches.last().map(Self::last_block));
            let begun = open.last().and_then(LogBlock::last_piece);
            if open.len() == MAX_BATCH_BLOCKS
                || usize::from(block.first_piece().offset) != begun.map_or(0, |it| it.0.end())
                || before.is_some_and(|before| !continues(&block, before.head()))
            {
                break;
            }
            let ends_batch = block.ends_batch();
            open.push(block);
            if ends_batch {
                batches.push(Self(std::mem::take(&mut open).into()));
            }
        }
        batches
    }

    /// Returns the batch's blocks, in order.
    pub fn blocks(&self) -> &[LogBlock] {
        &self.0
    }

    /// Returns the log index of the batch's first block.
    pub fn start(&self) -> u64 {
        self.0[0].index()
    }

    /// Returns the batch's first position, view and time.
    #[inline]
    pub fn stamp(&self) -> Stamp {
        self.0[0].stamp()
    }

    /// Returns the head of a log that ends with this batch.
    #[inline]
    pub fn head(&self) -> Head {
        self.last_block().head()
    }

    /// Returns whether this batch can be appended to a log that ends at `head`.
    pub fn follows(&self, head: Head) -> bool {
        continues(&self.0[0], head)
    }

    fn last_block(&self) -> &LogBlock {
        self.0.last().expect("a batch is never empty")
    }
}

fn continues(block: &LogBlock, head: Head) -> bool {
    block.index() == head.blocks
        && block.block().parent() == head.hash
        && block.stamp().first == head.position + 1
        && block.stamp().time >= head.time
}

impl fmt::Debug for Batch {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}b..{:?}", self.start(), self.head())
    }
}

impl BorshSerialize for Batch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.0.len() as u32).serialize(writer)?;
        self.0
            .iter()
            .try_for_each(|block| block.block().serialize(writer))
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let blocks = Vec::<Block>::deserialize_reader(reader)?;
        let count = blocks.len();
        let batch = Self::split(blocks)
            .pop()
            .filter(|batch| batch.0.len() == count);
        batch.ok_or_else(|| io::Error::other("the blocks are not one batch"))
    }
}

/// Packs entries into the blocks of a new batch.
pub struct BatchWriter {
    ledger: LedgerId,
    sealed: Vec<LogBlock>,
    /// The log index of the block being filled. `parent`, `stamp`, `body`, `count` and `chain`
    /// describe the same block.
    index: u64,
    parent: Hash,
    stamp: Stamp,
    body: Vec<u8>,
    count: u16,
    chain: u32,
    /// How many entries have yet to be pushed.
    left: usize,
}

impl BatchWriter {
    /// Starts a batch of exactly `entries` entries after `parent`. Its time is `now`, or the
    /// parent's time if that is later, so that time in the log never runs backward.
    pub fn new(ledger: LedgerId, parent: Head, view: View, now: Timestamp, entries: usize) -> Self {
        assert!(entries > 0);
        Self {
            ledger,
            sealed: Vec::new(),
            index: parent.blocks,
            parent: parent.hash,
            stamp: Stamp {
                first: parent.position + 1,
                view,
                time: now.max(parent.time),
            },
            body: Vec::with_capacity(BODY_SIZE),
            count: 0,
            chain: chain_start(ledger, parent.blocks),
            left: entries,
        }
    }

    /// Whether a batch of so many entries can follow `parent`, within the limits of positions and
    /// of blocks' indexes. Only a head that comes from outside can fail this.
    pub fn can_follow(parent: Head, entries: usize) -> bool {
        parent.blocks < Block::INDEX_LIMIT - MAX_BATCH_BLOCKS as u64
            && parent.position + (entries as u64) < Position::LIMIT
    }

    /// How many blocks the batch has so far.
    #[inline]
    pub fn blocks(&self) -> usize {
        self.sealed.len() + 1
    }

    /// The batch's time.
    #[inline]
    pub fn time(&self) -> Timestamp {
        self.stamp.time
    }

    /// The body so far of the block that is being filled.
    #[inline]
    pub fn body(&self) -> &[u8] {
        &self.body
    }

    /// The offset in that body at which the payload that was pushed last ends.
    #[inline]
    pub fn payload_end(&self) -> usize {
        self.body.len() - CHECKSUM_SIZE
    }

    /// Returns whether an entry with a payload and an attachment of these sizes would be the first
    /// in its block.
    #[inline]
    pub fn would_start_block(&self, payload: usize, attachment: usize) -> bool {
        self.body.is_empty() || !self.fits(payload, (attachment > 0).then_some(attachment))
    }

    #[inline]
    fn fits(&self, payload: usize, piece: Option<usize>) -> bool {
        self.body.len() + Frame::size(self.body.len(), payload, piece) <= BODY_SIZE
    }

    /// Appends an entry, and returns its position. The payload is the concatenation of `parts`, and
    /// must fit in a block. Below level 4 it may have at most 254 bytes.
    #[inline(always)]
    pub fn push(&mut self, parts: &[&[u8]]) -> Position {
        self.push_attached(parts, &[])
    }

    /// Like [`push`](Self::push), for an entry that may have an attachment, which needs level 4.
    #[inline(always)]
    pub fn push_attached(&mut self, parts: &[&[u8]], attachment: &[u8]) -> Position {
        let mut contents = Contents {
            parts,
            piece: attachment,
            offset: 0,
        };
        if !attachment.is_empty() {
            self.spill(&mut contents);
        } else if !self.fits(contents.payload_size(), None) {
            self.seal_block(self.body.len());
        }
        self.left = self
            .left
            .checked_sub(1)
            .expect("more entries than were announced");
        let position = self.write(contents);
        self.count += 1;
        position
    }

    /// Fills blocks with the start of an attachment, until the rest fits with the payload.
    fn spill(&mut self, contents: &mut Contents) {
        let payload = contents.payload_size();
        assert!((1..BODY_SIZE / 2).contains(&payload));
        while !self.fits(payload, Some(contents.piece.len())) {
            let used = self.body.len();
            let room = BODY_SIZE.saturating_sub(used + Frame::size(used, 0, Some(0)));
            let (piece, rest) = contents.piece.split_at(room.min(contents.piece.len()));
            if !piece.is_empty() {
                self.write(Contents {
                    parts: &[],
                    piece,
                    offset: contents.offset,
                });
            }
            contents.piece = rest;
            contents.offset += piece.len();
            self.seal_block(used);
        }
    }

    /// Appends a frame of the next entry, and returns that entry's position.
    #[inline(always)]
    fn write(&mut self, contents: Contents) -> Position {
        let position = self.stamp.first + u64::from(self.count);
        self.chain = Frame::write(
            &mut self.body,
            self.stamp,
            self.parent,
            position,
            contents,
            self.left == 0,
            self.chain,
        );
        position
    }

    /// Seals the last block, and returns the batch. Panics unless all the announced entries were
    /// pushed.
    pub fn finish(mut self) -> Batch {
        assert_eq!(self.left, 0, "fewer entries than were announced");
        self.seal_block(self.body.len());
        assert!(self.sealed.len() <= MAX_BATCH_BLOCKS);
        Batch(self.sealed.into())
    }

    fn seal_block(&mut self, entries_end: usize) {
        let block = Block::seal(
            self.ledger,
            Address::Log(self.index),
            self.parent,
            &self.body,
        );
        self.index += 1;
        self.parent = block.hash();
        self.sealed.push(LogBlock::written(
            block,
            self.stamp,
            self.count,
            entries_end,
            self.left == 0,
        ));
        self.stamp.first = self.stamp.first + u64::from(self.count);
        self.count = 0;
        self.chain = chain_start(self.ledger, self.index);
        self.body.clear();
    }
}
