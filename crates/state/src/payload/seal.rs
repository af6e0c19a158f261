//! Lays out requests and expiries as the entries of a new batch.

use mendlog_base::{Head, Level, Timestamp, View, x86_v3};
use mendlog_ledger::compact::{Compactor, Surroundings};
use mendlog_ledger::{
    Annex, Author, Caller, Control, KeySeed, Operation, Request, RequestId, Transfer,
};
use mendlog_store::{Batch, BatchWriter, LedgerId};

use super::label::{self, Label};
use super::{AUTHORED, CERTIFIED, FOLLOWING, LONG_REFERENCE, NAMED, OWN, SEEDED};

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

/// Appends the tag that comes before a long [`Label`], with the author if there is one.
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

/// What a primary knows of the ledger when it seals a batch.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sealing<'a> {
    /// A level that the log before the batch has reached. From level 6, transfers are compact.
    pub level: Level,
    /// The seed to log in the first entry of the operator's first request, if the batch has one.
    pub key_seed: Option<&'a KeySeed>,
}

/// Builds a batch from `requests`, in order, followed by one entry for each expiry. There must be
/// at least one entry, and the requests' total [`weight`] must be at most [`MAX_BATCH_WEIGHT`].
/// Every entry has the long form, which suits any level.
pub fn seal(
    ledger: LedgerId,
    parent: Head,
    view: View,
    now: Timestamp,
    requests: &[Request],
    expiries: &[Transfer],
) -> Batch {
    let sealing = Sealing::default();
    seal_with(ledger, parent, view, now, requests, expiries, sealing)
}

/// Like [`seal`], but as a primary does it.
pub fn seal_with(
    ledger: LedgerId,
    parent: Head,
    view: View,
    now: Timestamp,
    requests: &[Request],
    expiries: &[Transfer],
    sealing: Sealing,
) -> Batch {
    let entries = requests.iter().map(Request::count).sum::<usize>() + expiries.len();
    let mut sealer = Sealer {
        writer: BatchWriter::new(ledger, parent, view, now, entries),
        compactor: (sealing.level >= Level::V6).then(Compactor::default),
        clients: [0; CLIENT_HINTS],
        key_seed: sealing.key_seed,
        prefix: Vec::new(),
    };
    for (nth, request) in requests.iter().enumerate() {
        if let Some(later) = requests.get(nth + 6) {
            later.prefetch_header();
        }
        if let Some(soon) = requests.get(nth + 2) {
            soon.prefetch_items();
        }
        x86_v3!(sealer.push_request(request));
    }
    let mut bytes = Vec::new();
    for &expiry in expiries {
        bytes.clear();
        Operation::Transfer(expiry).encode(&mut bytes);
        sealer.writer.push(&[&[OWN], &bytes]);
    }
    sealer.writer.finish()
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

/// How many clients a [`Sealer`] can remember. A block has under 100 labels.
const CLIENT_HINTS: usize = 256;

/// Adds requests to a batch.
struct Sealer<'a> {
    writer: BatchWriter,
    /// It is `None` below level 6.
    compactor: Option<Compactor>,
    /// The offset in this block at which a label names a client, or 0, by the client's hash. It is
    /// only a hint, which [`Label::encode_short`] checks.
    clients: [u16; CLIENT_HINTS],
    key_seed: Option<&'a KeySeed>,
    /// What comes before the operation, in the payload that is being made.
    prefix: Vec<u8>,
}

impl Sealer<'_> {
    #[inline(always)]
    fn push_request(&mut self, request: &Request) {
        let labels_all = labels_every_entry(request);
        for ((item, annex), index) in request.annexed_items().zip(0..) {
            if index > 0 && !labels_all && self.push_following(item, annex) {
                continue;
            }
            let label = Label {
                request: request.id(),
                index,
                count: request.count() as u16,
            };
            let key_seed = (self.key_seed).take_if(|_| request.id().caller == Caller::Operator);
            // A later item needs a label only because it did not fit in the last block.
            let is_pushed = request.author().is_none()
                && key_seed.is_none()
                && (index == 0 && self.push_compact(label, item, annex, false)
                    || self.push_compact(label, item, annex, true));
            if !is_pushed {
                self.push_long(label, request.author(), key_seed, item, annex);
            }
        }
    }

    /// Adds an item with no label, and returns true, unless it would be the first in its block.
    #[inline(always)]
    fn push_following(&mut self, item: &[u8], annex: Annex) -> bool {
        start_prefix(&mut self.prefix, annex);
        let around = Surroundings {
            time: self.writer.time(),
            earlier: self.writer.body(),
        };
        let compact = (self.compactor.as_mut()).and_then(|it| it.shorten(item, around));
        let is_compact = compact.is_some();
        if !is_compact {
            self.prefix.push(FOLLOWING);
        }
        let operation = compact.unwrap_or(item);
        let size = self.prefix.len() + operation.len();
        if self.writer.would_start_block(size, annex.attachment.len()) {
            return false;
        }
        if self.prefix.is_empty() && annex.attachment.is_empty() {
            self.writer.push(&[operation]);
        } else {
            (self.writer).push_attached(&[&self.prefix, operation], annex.attachment);
        }
        if let Some(compactor) = self.compactor.as_mut().filter(|_| is_compact) {
            compactor.on_written(self.writer.payload_end());
        }
        true
    }

    /// Adds an item in the compact form with a short label, and returns true. Returns false if it
    /// has no such form, or if `starts_block` does not say where it would go.
    fn push_compact(
        &mut self,
        label: Label,
        item: &[u8],
        annex: Annex,
        starts_block: bool,
    ) -> bool {
        let Some(compactor) = &mut self.compactor else {
            return false;
        };
        let around = Surroundings {
            time: self.writer.time(),
            earlier: if starts_block {
                &[]
            } else {
                self.writer.body()
            },
        };
        let Some(operation) = compactor.shorten(item, around) else {
            return false;
        };
        start_prefix(&mut self.prefix, annex);
        let mark_at = self.prefix.len();
        let hint = client_hash(label.request);
        label.encode_short(self.clients[hint], around.earlier, &mut self.prefix);
        let size = self.prefix.len() + operation.len();
        if self.writer.would_start_block(size, annex.attachment.len()) != starts_block {
            return false;
        }
        (self.writer).push_attached(&[&self.prefix, operation], annex.attachment);
        let end = self.writer.payload_end();
        if starts_block {
            compactor.start_block();
            self.clients.fill(0);
        }
        compactor.on_written(end);
        if label::spells_out_client(self.prefix[mark_at]) {
            self.clients[hint] = (end - size + mark_at + 1) as u16;
        }
        true
    }

    /// Adds an item in the long form, with a long label.
    fn push_long(
        &mut self,
        label: Label,
        author: Option<&Author>,
        key_seed: Option<&KeySeed>,
        item: &[u8],
        annex: Annex,
    ) {
        start_prefix(&mut self.prefix, annex);
        if let Some(seed) = key_seed {
            self.prefix.push(SEEDED);
            self.prefix.extend_from_slice(&seed.0);
        }
        put_author(&mut self.prefix, author);
        label.encode(&mut self.prefix);
        let size = self.prefix.len() + item.len();
        if let Some(compactor) = &mut self.compactor
            && self.writer.would_start_block(size, annex.attachment.len())
        {
            compactor.start_block();
            self.clients.fill(0);
        }
        (self.writer).push_attached(&[&self.prefix, item], annex.attachment);
    }
}

/// Begins a payload, with its transfer's long reference if it has one.
#[inline]
fn start_prefix(prefix: &mut Vec<u8>, annex: Annex) {
    prefix.clear();
    let reference = annex.long_reference.as_bytes();
    if !reference.is_empty() {
        prefix.extend_from_slice(&[LONG_REFERENCE, reference.len() as u8]);
        prefix.extend_from_slice(reference);
    }
}

fn client_hash(request: RequestId) -> usize {
    let folded = (request.client.0 >> 64) as u64 ^ request.client.0 as u64;
    (folded.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - CLIENT_HINTS.ilog2())) as usize
}
