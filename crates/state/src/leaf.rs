//! Encodes log entries as leaves of the Merkle tree that receipts are proved against.
//!
//! A leaf holds the API's `Entry` message in protobuf, so a verifier in any language can read it
//! with its generated code. The bytes of an existing kind of entry must never change: see
//! [`protobuf`](crate::protobuf).

use std::borrow::Cow;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{Outcome, RequestId};
use mendlog_receipt::{LeafBatch, Opening, TreeHash, leaf_hash, start_leaf};

use crate::Entry;
use crate::plain_entry::{EntrySink, PlainEntry};
use crate::protobuf::{ENTRY_ROOM, Message, PLAIN_ENTRY_ROOM, TransferForm};
use crate::redaction::{public_operation, public_transfer};

const SALT_SIZE: usize = 16;

/// How many consecutive positions' salts are derived at once. BLAKE3 computes this much output in
/// parallel.
const SALTS_PER_GROUP: usize = 64;

/// Encodes and hashes leaves. It is fastest when given consecutive positions.
pub struct LeafEncoder {
    salt_key: [u8; 32],
    masked_from: Option<Position>,
    public_from: Option<Position>,
    /// The time and the group of positions whose salts are in `salts`.
    group: Option<(Timestamp, u64)>,
    salts: [[u8; SALT_SIZE]; SALTS_PER_GROUP],
    /// Room for any entry's message.
    buffer: Vec<u8>,
}

impl LeafEncoder {
    /// Creates an encoder whose salts are derived from `secret`. Every replica must use the same
    /// secret, and no bank may learn it. `masked_from` is the first position at level 4, if any.
    pub fn new(secret: &[u8; 32], masked_from: Option<Position>) -> Self {
        Self {
            masked_from,
            public_from: None,
            salt_key: blake3::derive_key("mendlog salts of receipt leaves", secret),
            group: None,
            salts: [[0; SALT_SIZE]; SALTS_PER_GROUP],
            buffer: Vec::new(),
        }
    }

    /// Gives the first position at level 7, if any. From there a leaf has only the fields of a transfer
    /// that its payee may see.
    pub fn with_public_from(self, public_from: Option<Position>) -> Self {
        Self {
            public_from,
            ..self
        }
    }

    /// Returns the hash of the leaf of `entry`, which must not have been redacted.
    pub fn hash(&mut self, entry: &Entry) -> TreeHash {
        leaf_hash(&self.leaf(entry).0)
    }

    /// Returns the leaf of `entry`, which must not have been redacted, and the opening of the
    /// leaf's commitment.
    pub fn leaf(&mut self, entry: &Entry) -> (Vec<u8>, Opening) {
        let (message, opening) = self.encode(entry);
        let mut leaf = Vec::with_capacity(64 + message.len());
        start_leaf(&mut leaf, opening);
        leaf.extend_from_slice(message);
        (leaf, opening)
    }

    /// Whether the leaf of `entry` gives a reason for its refusal that only its sender may know.
    pub(crate) fn reveals_reason(&self, entry: &Entry) -> bool {
        let outcome = entry.result.as_ref().map(|result| result.1);
        outcome.is_some_and(|it| self.outcome_in_leaf(entry.position, it) != it.for_counterparty())
    }

    /// Whether the leaf of `entry` has a field of its transfer that the payee may not see.
    pub(crate) fn reveals_field(&self, entry: &Entry) -> bool {
        has_private_field(entry) && !self.is_public(entry.position)
    }

    fn is_public(&self, position: Position) -> bool {
        self.public_from.is_some_and(|first| first <= position)
    }

    #[inline(always)]
    fn outcome_in_leaf(&self, position: Position, outcome: Outcome) -> Outcome {
        match self.masked_from {
            Some(first) if first <= position => outcome.for_counterparty(),
            _ => outcome.in_early_leaf(),
        }
    }

    /// Returns the message in the leaf of `entry`, and the opening of the leaf's commitment.
    fn encode(&mut self, entry: &Entry) -> (&[u8], Opening) {
        let mut entry = Cow::Borrowed(entry);
        if self.is_public(entry.position)
            && has_private_field(&entry)
            && let Some((operation, outcome)) = &mut entry.to_mut().result
        {
            *operation = public_operation(operation, *outcome);
        }
        let outcome = entry.result.as_ref().map(|result| result.1);
        let opening = self.opening(entry.time, entry.position, entry.request, outcome);
        let shown = outcome.map(|it| self.outcome_in_leaf(entry.position, it));
        // The payee may have this leaf, and a refused transfer delivers no attachment.
        let is_accepted = outcome == Some(Outcome::Accepted);
        let attachment = if is_accepted { entry.attachment() } else { &[] };
        self.buffer.resize(ENTRY_ROOM, 0);
        let message = Message::new(&mut self.buffer);
        let mut message = begin_entry(message, entry.position, entry.shown_time());
        message.body(&entry, shown, attachment, TransferForm::WHOLE);
        let length = message.length();
        (&self.buffer[..length], opening)
    }

    #[inline(always)]
    fn opening(
        &mut self,
        time: Timestamp,
        position: Position,
        request: Option<RequestId>,
        outcome: Option<Outcome>,
    ) -> Opening {
        Opening {
            salt: self.salt(time, position),
            client_id: request.map_or(0, |request| request.client.0),
            request_number: request.map_or(0, |request| request.number),
            outcome: outcome.map_or(0, |outcome| outcome as u8),
        }
    }

    /// Returns the 16 bytes at offset `16 * position` in BLAKE3's extendable output for `time`,
    /// keyed with `salt_key`. A restored log uses positions again, so without the time, the opening
    /// of a lost entry would reveal the salt of the entry that replaced it.
    #[inline(always)]
    fn salt(&mut self, time: Timestamp, position: Position) -> [u8; SALT_SIZE] {
        let group = position.0 / SALTS_PER_GROUP as u64;
        if self.group != Some((time, group)) {
            let salts = self.salts.as_flattened_mut();
            let mut hasher = blake3::Hasher::new_keyed(&self.salt_key);
            let mut stream = hasher.update(&time.0.to_le_bytes()).finalize_xof();
            stream.set_position(group * salts.len() as u64);
            stream.fill(salts);
            self.group = Some((time, group));
        }
        self.salts[position.0 as usize % SALTS_PER_GROUP]
    }
}

fn has_private_field(entry: &Entry) -> bool {
    let transfer = entry.result.as_ref().and_then(|it| it.0.as_transfer());
    transfer.is_some_and(|it| public_transfer(it) != *it)
}

#[inline(always)]
fn begin_entry<const SHORT: bool>(
    mut message: Message<SHORT>,
    position: Position,
    time: Timestamp,
) -> Message<SHORT> {
    message.number(1, position.0);
    message.time(2, time.0);
    message
}

/// Computes the same hashes as [`LeafEncoder::hash`], but faster, by hashing many leaves together.
/// The entries that it takes must not have been redacted.
pub(crate) struct LeafHasher {
    encoder: LeafEncoder,
    batch: LeafBatch,
}

impl LeafHasher {
    /// Creates a hasher of the leaves that `encoder` makes.
    pub fn new(encoder: LeafEncoder) -> Self {
        Self {
            encoder,
            batch: LeafBatch::default(),
        }
    }

    /// Takes the hashes of the leaves that have been added, in order.
    pub fn take_hashes(&mut self) -> Vec<TreeHash> {
        self.batch.take_hashes()
    }
}

impl EntrySink for LeafHasher {
    #[inline(always)]
    fn plain(&mut self, entry: PlainEntry) {
        const { assert!(PLAIN_ENTRY_ROOM <= LeafBatch::ROOM) };
        let PlainEntry { position, time, .. } = entry;
        let shown = self.encoder.outcome_in_leaf(position, entry.outcome);
        let mut message = begin_entry(Message::short(self.batch.room()), position, time);
        message.plain_body(&entry, shown, TransferForm::WHOLE);
        let length = message.length();
        let opening = (self.encoder).opening(time, position, entry.request, Some(entry.outcome));
        self.batch.push_written(opening, length);
    }

    fn other(&mut self, entry: Entry) {
        let (message, opening) = self.encoder.encode(&entry);
        self.batch.push(opening, message);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::applied_batch::tests::mixed_batch;

    #[test]
    fn leaves_hash_together_as_they_do_alone() {
        let applied = mixed_batch();
        for masked_from in [None, Some(Position(300))] {
            let mut encoder = LeafEncoder::new(&[7; 32], masked_from);
            let mut alone = Vec::new();
            applied.visit(|view| alone.push(encoder.hash(&view.into_entry())));

            let mut hasher = LeafHasher::new(LeafEncoder::new(&[7; 32], masked_from));
            applied.visit(|view| hasher.applied(view));
            assert_eq!(hasher.take_hashes(), alone);
        }
    }
}
