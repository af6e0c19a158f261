//! The payload of a log entry: a tag byte, sometimes the ID of its request, and an operation.
//!
//! A request ID is half the size of a transfer, so it is written only on the request's first entry
//! and on the first entry of each block. Other entries inherit the ID from the previous entry. Any
//! block can therefore be decoded by itself.
//!
//! From level 6 most transfers are [`compact`]. Such a transfer follows a short label, or else
//! its own first byte serves as the tag of a request's next item.

mod label;
pub mod packed;
mod seal;
#[cfg(test)]
pub(crate) mod tests;

use mendlog_base::memory::prefetch_all;
use mendlog_base::{Head, Level, Position, Timestamp};
use mendlog_ledger::compact::{self, Surroundings};
use mendlog_ledger::{Author, CertificateSerial, Control, Operation, Step};
use mendlog_store::{Batch, BatchWriter, LogBlock, Piece, RawEntry};

pub(crate) use self::label::Label;
pub use self::seal::{
    MAX_BATCH_WEIGHT, MAX_EXPIRIES, Sealing, seal, seal_control, seal_with, weight,
};

/// The tag of an entry that is the next item of the same request as the previous entry.
const FOLLOWING: u8 = 0;
/// The tag of an entry that begins with a [`Label`], which names the entry's request.
const NAMED: u8 = 1;
/// The tag of an entry that the cluster wrote itself, such as an expiry.
const OWN: u8 = 2;
/// The tag of an entry that begins with the serial number of its sender's certificate,
/// followed by a [`Label`].
const CERTIFIED: u8 = 3;
/// The tag of an entry that begins with a [`KeySeed`](mendlog_ledger::KeySeed). The rest of the entry is an ordinary
/// payload, with its own tag.
const SEEDED: u8 = 4;
/// The tag of an entry that begins with the length and the encoding of an [`Author`] who has a name,
/// followed by a [`Label`].
const AUTHORED: u8 = 5;
/// The tag of an entry that begins with the length and the text of a transfer's
/// [long reference](mendlog_ledger::Annex). The rest of the entry is a payload with another tag.
const LONG_REFERENCE: u8 = 8;

/// The level that a log block raises the ledger to, if any. A primary seals each raise in a batch of
/// its own, so this parses only blocks with one entry, and is cheap enough to call on every batch.
pub fn raised_level(block: &LogBlock) -> Option<Level> {
    if block.stamp().first != block.head().position {
        return None;
    }
    let payload = payloads(block).next()?;
    payload.decode()?.raises_level()
}

/// The operations in a log block, apart from any that this release cannot decode.
pub fn operations(block: &LogBlock) -> impl Iterator<Item = Operation> {
    payloads(block).filter_map(|payload| payload.decode())
}

/// Whether every entry in a log block is a control. A transfer, an account or an expiry is not.
pub fn has_only_controls(block: &LogBlock) -> bool {
    payloads(block).all(|it| matches!(it.decode(), Some(Operation::Control(_))))
}

/// The controls among those operations. It passes over most transfers without decoding them.
pub fn controls(block: &LogBlock) -> impl Iterator<Item = Control> {
    let long = payloads(block).filter(|it| it.compact().is_none());
    long.filter_map(|payload| match payload.decode()? {
        Operation::Control(control) => Some(control),
        _ => None,
    })
}

/// The controls in a log block, each with its position, apart from those that were only proposed.
pub fn unproposed_controls(block: &LogBlock) -> impl Iterator<Item = (Position, Control)> {
    let is_proposed =
        |it: &Payload| Author::decode(it.author).is_some_and(|it| it.step == Step::Proposes);
    payloads(block).filter_map(move |payload| match payload.decode()? {
        Operation::Control(control) if !is_proposed(&payload) => Some((payload.position, control)),
        _ => None,
    })
}

/// Builds a shorter batch from the first requests of an existing batch, for a restore to a position
/// inside that batch.
///
/// `blocks` are the first blocks of the existing batch, and follow `parent`. `through` must be
/// before that batch's end. The new batch has each request that ends at or before `through`, with
/// the same positions and time. Returns `None` if there is no such request.
pub fn seal_prefix(parent: Head, blocks: &[LogBlock], through: Position) -> Option<Batch> {
    let ends_request = |payload: &Payload| payload.label.and_then(Label::next).is_none();
    let reached = blocks
        .iter()
        .flat_map(payloads)
        .take_while(|it| it.position <= through);
    let last = reached.filter(ends_request).last()?.position;
    let count = (last - parent.position) as usize;
    let stamp = blocks[0].stamp();
    let mut writer = BatchWriter::new(
        blocks[0].block().ledger(),
        parent,
        stamp.view,
        stamp.time,
        count,
    );
    for (nth, block) in blocks.iter().enumerate() {
        for entry in block.entries().take_while(|it| it.position <= last) {
            writer.push_attached(
                &[entry.payload],
                &entry.piece.joined(blocks[..nth].iter().rev()),
            );
        }
    }
    Some(writer.finish())
}

/// Whether `cut` holds nothing but the first entries of `whole`, in the same place of the same log.
/// That is so of the last block from [`seal_prefix`], which is the only one that it changes.
pub fn is_cut_from(cut: &LogBlock, whole: &LogBlock) -> bool {
    let place = |it: &LogBlock| (it.index(), it.block().parent(), it.stamp());
    let mut originals = whole.entries();
    place(cut) == place(whole)
        && cut.entries().all(|entry| {
            let original = originals.next();
            original.is_some_and(|it| {
                it.payload == entry.payload && it.piece.bytes == entry.piece.bytes
            })
        })
}

/// A parsed entry, with its operation still encoded.
#[derive(Clone, Copy)]
pub(crate) struct Payload<'a> {
    pub position: Position,
    pub time: Timestamp,
    /// The entry's request, and the entry's index in that request. `None` for an entry that the
    /// primary logged on its own initiative, such as an expiry.
    pub label: Option<Label>,
    /// The encoded operation. It is empty only if the payload is malformed.
    operation: &'a [u8],
    /// If the operation is compact, the bytes of the block that it may refer to.
    earlier: Option<&'a [u8]>,
    /// The encoding of the request's [`Author`], or nothing if it has none.
    pub author: &'a [u8],
    /// The bytes of the [`KeySeed`](mendlog_ledger::KeySeed) that the primary logged with this entry's request.
    pub key_seed: Option<&'a [u8; 32]>,
    /// See [`Annex::long_reference`](mendlog_ledger::Annex).
    pub long_reference: &'a str,
    /// What this block has of the entry's attachment.
    pub piece: Piece<'a>,
    has_unknown_mark: bool,
}

impl Payload<'_> {
    /// Decodes the operation. Returns `None` if it is malformed, or of an unknown kind.
    #[inline]
    pub fn decode(&self) -> Option<Operation> {
        match self.compact() {
            Some((bytes, around)) => compact::decode(bytes, around),
            None => Operation::decode(self.operation),
        }
    }

    /// The operation's bytes and what they refer to, if it is a compact transfer.
    #[inline]
    pub fn compact(&self) -> Option<(&[u8], Surroundings<'_>)> {
        let around = Surroundings {
            time: self.time,
            earlier: self.earlier?,
        };
        Some((self.operation, around))
    }

    /// Appends the operation's long form, which is how its request had it. That has nothing of a
    /// compact transfer that is malformed.
    pub fn put_long_form(&self, out: &mut Vec<u8>) {
        if self.earlier.is_none() {
            out.extend_from_slice(self.operation);
        } else if let Some(operation) = self.decode() {
            operation.encode(out);
        }
    }

    /// Whether the entry is of a kind that only a newer version could have written.
    pub fn is_of_unknown_kind(&self) -> bool {
        if self.earlier.is_some() {
            return compact::is_of_unknown_kind(self.operation);
        }
        self.has_unknown_mark || Operation::is_of_unknown_kind(self.operation)
    }
}

/// Iterates over blocks that another core has touched last, fetching each into the processor's
/// cache while the one before it is being used.
pub(crate) fn prefetched(blocks: &[LogBlock]) -> impl Iterator<Item = &LogBlock> {
    let mut fetches = blocks
        .iter()
        .map(|it| prefetch_all(&it.block().bytes()[..]));
    fetches.next();
    blocks.iter().inspect(move |_| _ = fetches.next())
}

/// Calls `visit` with each entry that ends in some consecutive blocks, and with its attachment. That
/// is whole if it begins in those blocks.
#[inline]
pub(crate) fn visit_whole(blocks: &[LogBlock], mut visit: impl FnMut(&Payload, Vec<u8>)) {
    for (nth, block) in prefetched(blocks).enumerate() {
        for payload in payloads(block) {
            let attachment = match payload.piece.end() {
                0 => Vec::new(),
                _ => payload.piece.joined(blocks[..nth].iter().rev()),
            };
            visit(&payload, attachment);
        }
    }
}

/// Removes the encoding of the author that follows `tag` from the front of `bytes`.
#[inline]
fn take_author<'a>(tag: u8, bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = match tag {
        CERTIFIED => size_of::<CertificateSerial>(),
        _ => usize::from(*bytes.split_off_first()?),
    };
    bytes.split_off(..length)
}

/// Parses the entries of a block, in order.
#[inline]
pub(crate) fn payloads(block: &LogBlock) -> impl Iterator<Item = Payload<'_>> {
    let mut parser = Parser::new(block);
    block.entries().map(
        #[inline(always)]
        move |entry| parser.parse(&entry),
    )
}

/// Parses one block's entries, and keeps what each inherits from the one before.
pub(crate) struct Parser<'a> {
    time: Timestamp,
    before: Option<Label>,
    author: &'a [u8],
}

impl<'a> Parser<'a> {
    /// Starts before the block's first entry.
    #[inline(always)]
    pub fn new(block: &LogBlock) -> Self {
        Self {
            time: block.stamp().time,
            before: None,
            author: &[],
        }
    }

    /// If `entry` is nothing but a compact transfer, returns that and what it refers to. Such an entry
    /// is the next item of the request before it, and has the same author.
    #[inline(always)]
    pub fn bare_transfer(&self, entry: &RawEntry<'a>) -> Option<(&'a [u8], Surroundings<'a>)> {
        let around = Surroundings {
            time: self.time,
            earlier: entry.earlier,
        };
        let is_bare = compact::is_head(*entry.payload.first()?) && entry.piece.end() == 0;
        is_bare.then_some((entry.payload, around))
    }

    /// Passes over [bare transfers](Self::bare_transfer), of which the last has this label.
    #[inline(always)]
    pub fn skip_through(&mut self, label: Label) {
        self.before = Some(label);
    }

    /// Parses the next entry.
    #[inline(always)]
    pub fn parse(&mut self, entry: &RawEntry<'a>) -> Payload<'a> {
        let mut rest = entry.payload;
        let mut long_reference = "";
        if let [LONG_REFERENCE, length, after_length @ ..] = rest
            && let Some((text, after_text)) = after_length.split_at_checked(usize::from(*length))
            && let Ok(text) = str::from_utf8(text)
        {
            long_reference = text;
            rest = after_text;
        }
        let mut key_seed = None;
        if let [SEEDED, after_mark @ ..] = rest
            && let Some((seed, after_seed)) = after_mark.split_first_chunk()
        {
            key_seed = Some(seed);
            rest = after_seed;
        }
        let mut is_compact = rest.first().is_some_and(|&it| compact::is_head(it));
        let mark = match is_compact {
            true => Some(FOLLOWING),
            false => rest.split_off_first().copied(),
        };
        if mark != Some(FOLLOWING) {
            self.author = &[];
        }
        let label = match mark {
            Some(FOLLOWING) => self.before.and_then(Label::next),
            Some(NAMED) => Label::take(&mut rest),
            Some(tag @ (CERTIFIED | AUTHORED)) => take_author(tag, &mut rest).and_then(|bytes| {
                self.author = bytes;
                Label::take(&mut rest)
            }),
            Some(tag) if label::is_short(tag) => {
                is_compact = true;
                Label::take_short(tag, &mut rest, entry.earlier)
            }
            _ => None,
        };
        self.before = label;
        let operation = if label.is_some() || mark == Some(OWN) {
            rest
        } else {
            &[]
        };
        Payload {
            position: entry.position,
            time: self.time,
            label,
            operation,
            earlier: is_compact.then_some(entry.earlier),
            author: self.author,
            key_seed,
            long_reference,
            piece: entry.piece,
            has_unknown_mark: mark > Some(AUTHORED),
        }
    }
}
