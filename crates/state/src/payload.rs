//! The payload of a log entry: a tag byte, sometimes the ID of its request, and an operation.
//!
//! A request ID is half the size of a transfer, so it is written only on the request's first entry
//! and on the first entry of each block. Other entries inherit the ID from the previous entry. Any
//! block can therefore be decoded by itself.

use mendlog_base::memory::prefetch_all;
use mendlog_base::{Head, Level, Position, Timestamp, View, varint};
use mendlog_ledger::{
    Author, Caller, CertificateSerial, ClientId, Control, KeySeed, Operation, Request, RequestId,
    Step, Transfer,
};
use mendlog_store::{Batch, BatchWriter, LedgerId, LogBlock, Piece};

/// The tag of an entry that is the next item of the same request as the previous entry.
const FOLLOWING: u8 = 0;
/// The tag of an entry that begins with a [`Label`], which names the entry's request.
const NAMED: u8 = 1;
/// The tag of an entry that the cluster wrote itself, such as an expiry.
const OWN: u8 = 2;
/// The tag of an entry that begins with the serial number of its sender's certificate,
/// followed by a [`Label`].
const CERTIFIED: u8 = 3;
/// The tag of an entry that begins with a [`KeySeed`]. The rest of the entry is an ordinary
/// payload, with its own tag.
const SEEDED: u8 = 4;
/// The tag of an entry that begins with the length and the encoding of an [`Author`] who has a name,
/// followed by a [`Label`].
const AUTHORED: u8 = 5;
/// The tag of an entry that begins with the length and the text of a transfer's
/// [long reference](mendlog_ledger::Annex). The rest of the entry is a payload with another tag.
const LONG_REFERENCE: u8 = 8;
/// The most bytes that a certificate's serial number and a [`Label`] take together.
const CERTIFIED_SIZE: usize = 20 + 5 + 16 + 10 + 2 + 2;

/// If the total [`weight`] (an upper bound on encoded size) of some requests is at most this, they
/// are certain to fit in a batch of `MAX_BATCH_BLOCKS` blocks, along with `MAX_EXPIRIES` expiries.
/// Any single request weighs less than this.
pub const MAX_BATCH_WEIGHT: usize = 1_650_000;
/// The most expiries in one batch.
pub const MAX_EXPIRIES: usize = 2_000;

/// Returns an upper bound on the bytes of log that a request takes, not counting each block's own
/// overhead.
pub fn weight(request: &Request) -> usize {
    let wide = if request.has_annexes() { 9 } else { 0 };
    let authors = match request.author() {
        None => 0,
        Some(_) if labels_every_entry(request) => CERTIFIED_SIZE * request.count(),
        Some(_) => 1 + Author::MAX_SIZE,
    };
    request.size() + (8 + wide) * request.count() + authors + 40
}

/// Whether the request consists of controls whose author has no name. Below level 4, an entry does
/// not inherit its author from the one before.
#[inline]
fn labels_every_entry(request: &Request) -> bool {
    request.author().is_some_and(|it| it.name.is_none()) && request.has_controls()
}

/// Appends the tag that comes before a [`Label`], with the author if there is one.
#[inline]
fn put_author(out: &mut Vec<u8>, author: Option<&Author>) {
    match author {
        None => out.push(NAMED),
        Some(author) if author.name.is_none() => {
            out.push(CERTIFIED);
            author.encode(out);
        }
        Some(author) => {
            out.extend_from_slice(&[AUTHORED, 0]);
            let start = out.len();
            author.encode(out);
            out[start - 1] = (out.len() - start) as u8;
        }
    }
}

/// Builds a batch from `requests`, in order, followed by one entry for each expiry. There must be
/// at least one entry, and the requests' total [`weight`] must be at most [`MAX_BATCH_WEIGHT`].
pub fn seal(
    ledger: LedgerId,
    parent: Head,
    view: View,
    now: Timestamp,
    requests: &[Request],
    expiries: &[Transfer],
) -> Batch {
    seal_with_seed(ledger, parent, view, now, requests, expiries, None)
}

/// Like [`seal`], but also logs `seed` in the first entry of the operator's first request in the
/// batch, if the batch has such a request.
pub fn seal_with_seed(
    ledger: LedgerId,
    parent: Head,
    view: View,
    now: Timestamp,
    requests: &[Request],
    expiries: &[Transfer],
    mut seed: Option<&KeySeed>,
) -> Batch {
    let entries = requests.iter().map(Request::count).sum::<usize>() + expiries.len();
    let mut writer = BatchWriter::new(ledger, parent, view, now, entries);
    let mut bytes = Vec::new();
    for request in requests {
        let labels_all = labels_every_entry(request);
        for ((item, annex), index) in request.annexed_items().zip(0..) {
            let reference = annex.long_reference.as_bytes();
            let reference_tag = [LONG_REFERENCE, reference.len() as u8];
            let reference_tag = &reference_tag[..if reference.is_empty() { 0 } else { 2 }];
            let size = reference_tag.len() + reference.len() + 1 + item.len();
            if index == 0 || labels_all || writer.would_start_block(size, annex.attachment.len()) {
                bytes.clear();
                if let Some(seed) = seed.take_if(|_| request.id().caller == Caller::Operator) {
                    bytes.push(SEEDED);
                    bytes.extend_from_slice(&seed.0);
                }
                put_author(&mut bytes, request.author());
                Label {
                    request: request.id(),
                    index,
                    count: request.count() as u16,
                }
                .encode(&mut bytes);
                writer.push_attached(&[reference_tag, reference, &bytes, item], annex.attachment);
            } else if annex.size() > 0 {
                writer.push_attached(
                    &[reference_tag, reference, &[FOLLOWING], item],
                    annex.attachment,
                );
            } else {
                writer.push(&[&[FOLLOWING], item]);
            }
        }
    }
    for &expiry in expiries {
        bytes.clear();
        Operation::Transfer(expiry).encode(&mut bytes);
        writer.push(&[&[OWN], &bytes]);
    }
    writer.finish()
}

/// Builds a batch that holds only one [cluster-written](Control::is_cluster_written) control.
pub fn seal_control(
    ledger: LedgerId,
    parent: Head,
    view: View,
    now: Timestamp,
    control: Control,
) -> Batch {
    assert!(control.is_cluster_written());
    let mut bytes = Vec::new();
    Operation::Control(control).encode(&mut bytes);
    let mut writer = BatchWriter::new(ledger, parent, view, now, 1);
    writer.push(&[&[OWN], &bytes]);
    writer.finish()
}

/// The level that a log block raises the ledger to, if any. A primary seals each raise in a batch of
/// its own, so this parses only blocks with one entry, and is cheap enough to call on every batch.
pub fn raised_level(block: &LogBlock) -> Option<Level> {
    if block.stamp().first != block.head().position {
        return None;
    }
    let payload = payloads(block).next()?;
    Operation::decode(payload.operation)?.raises_level()
}

/// The operations in a log block, apart from any that this release cannot decode.
pub fn operations(block: &LogBlock) -> impl Iterator<Item = Operation> {
    payloads(block).filter_map(|payload| Operation::decode(payload.operation))
}

/// The controls in a log block, each with its position, apart from those that were only proposed.
pub fn unproposed_controls(block: &LogBlock) -> impl Iterator<Item = (Position, Control)> {
    let is_proposed =
        |it: &Payload| Author::decode(it.author).is_some_and(|it| it.step == Step::Proposes);
    payloads(block).filter_map(move |payload| match Operation::decode(payload.operation)? {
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

/// Identifies an entry as item `index` of a request that has `count` items.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Label {
    pub request: RequestId,
    pub index: u16,
    pub count: u16,
}

impl Label {
    fn encode(&self, out: &mut Vec<u8>) {
        varint::put(out, self.request.caller.number());
        out.extend_from_slice(&self.request.client.0.to_be_bytes());
        for number in [self.request.number, self.index.into(), self.count.into()] {
            varint::put(out, number);
        }
    }

    fn take(bytes: &mut &[u8]) -> Option<Self> {
        let caller = Caller::from_number(varint::take(bytes)?)?;
        let client = ClientId(u128::from_be_bytes(bytes.split_off(..16)?.try_into().ok()?));
        let request = RequestId {
            caller,
            client,
            number: varint::take(bytes)?,
        };
        let index = varint::take(bytes)?.try_into().ok()?;
        let count = varint::take(bytes)?.try_into().ok()?;
        (index < count).then_some(Self {
            request,
            index,
            count,
        })
    }

    /// Returns the label of the request's next item, if it has one.
    pub fn next(self) -> Option<Self> {
        (self.index + 1 < self.count).then_some(Self {
            index: self.index + 1,
            ..self
        })
    }
}

/// A parsed entry, with its operation still encoded.
pub(crate) struct Payload<'a> {
    pub position: Position,
    pub time: Timestamp,
    /// The entry's request, and the entry's index in that request. `None` for an entry that the
    /// primary logged on its own initiative, such as an expiry.
    pub label: Option<Label>,
    /// The encoded operation. It is empty only if the payload is malformed.
    pub operation: &'a [u8],
    /// The encoding of the request's [`Author`], or nothing if it has none.
    pub author: &'a [u8],
    /// The bytes of the [`KeySeed`] that the primary logged with this entry's request.
    pub key_seed: Option<&'a [u8; 32]>,
    /// See [`Annex::long_reference`](mendlog_ledger::Annex).
    pub long_reference: &'a str,
    /// What this block has of the entry's attachment.
    pub piece: Piece<'a>,
    has_unknown_mark: bool,
}

impl Payload<'_> {
    /// Whether the entry is of a kind that only a newer version could have written.
    pub fn is_of_unknown_kind(&self) -> bool {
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
    let time = block.stamp().time;
    let mut before = None::<Label>;
    let mut author: &[u8] = &[];
    block.entries().map(
        #[inline(always)]
        move |entry| {
            let mut rest = entry.payload;
            let mut long_reference = "";
            if let [LONG_REFERENCE, length, after_length @ ..] = rest
                && let Some((text, after_text)) =
                    after_length.split_at_checked(usize::from(*length))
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
            let mark = rest.split_off_first().copied();
            if mark != Some(FOLLOWING) {
                author = &[];
            }
            let label = match mark {
                Some(FOLLOWING) => before.and_then(Label::next),
                Some(NAMED) => Label::take(&mut rest),
                Some(tag @ (CERTIFIED | AUTHORED)) => {
                    take_author(tag, &mut rest).and_then(|bytes| {
                        author = bytes;
                        Label::take(&mut rest)
                    })
                }
                _ => None,
            };
            before = label;
            let operation = if label.is_some() || mark == Some(OWN) {
                rest
            } else {
                &[]
            };
            Payload {
                position: entry.position,
                time,
                label,
                operation,
                author,
                key_seed,
                long_reference,
                piece: entry.piece,
                has_unknown_mark: mark > Some(AUTHORED),
            }
        },
    )
}
