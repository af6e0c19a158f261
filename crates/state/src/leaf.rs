//! Encodes log entries as leaves of the Merkle tree that receipts are proved against.
//!
//! A leaf holds the API's `Entry` message in protobuf, so a verifier in any language can read it
//! with its generated code. The bytes of an existing kind of entry must never change: see
//! [`protobuf`](crate::protobuf).

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{Operation, Outcome, TransferKind};
use mendlog_receipt::{Opening, TreeHash, hash_leaves, leaf_hash, start_leaf};

use crate::Entry;
use crate::protobuf::{ENTRY_ROOM, IdForm, Message, PLAIN_ENTRY_ROOM};

const SALT_SIZE: usize = 16;

/// How many consecutive positions' salts are derived at once. BLAKE3 computes this much output in
/// parallel.
const SALTS_PER_GROUP: usize = 64;

/// How many leaves are encoded and then hashed together. They fit in the processor's first cache.
const LEAVES_PER_PASS: usize = 64;

/// Enough bytes for most encoded entries.
const USUAL_ENTRY_SIZE: usize = 160;

/// Encodes and hashes leaves. It is fastest when given consecutive positions.
pub struct LeafEncoder {
    salt_key: [u8; 32],
    masked_from: Option<Position>,
    /// The time and the group of positions whose salts are in `salts`.
    group: Option<(Timestamp, u64)>,
    salts: [[u8; SALT_SIZE]; SALTS_PER_GROUP],
    leaf: Vec<u8>,
}

impl LeafEncoder {
    /// Creates an encoder whose salts are derived from `secret`. Every replica must use the same
    /// secret, and no bank may learn it. `masked_from` is the first position at level 4, if any.
    pub fn new(secret: &[u8; 32], masked_from: Option<Position>) -> Self {
        Self {
            masked_from,
            salt_key: blake3::derive_key("mendlog salts of receipt leaves", secret),
            group: None,
            salts: [[0; SALT_SIZE]; SALTS_PER_GROUP],
            leaf: Vec::new(),
        }
    }

    /// Returns the hash of the leaf of `entry`, which must not have been redacted.
    pub fn hash(&mut self, entry: &Entry) -> TreeHash {
        self.encode(entry);
        leaf_hash(&self.leaf)
    }

    /// Returns the leaf of `entry`, which must not have been redacted, and the opening of the
    /// leaf's commitment.
    pub fn leaf(&mut self, entry: &Entry) -> (Vec<u8>, Opening) {
        let opening = self.encode(entry);
        (self.leaf.clone(), opening)
    }

    /// Whether the leaf of `entry` gives a reason for its refusal that only its sender may know.
    pub(crate) fn reveals_reason(&self, entry: &Entry) -> bool {
        let outcome = entry.result.as_ref().map(|result| result.1);
        self.outcome_in_leaf(entry) != outcome.map(Outcome::for_counterparty)
    }

    #[inline]
    fn outcome_in_leaf(&self, entry: &Entry) -> Option<Outcome> {
        let outcome = entry.result.as_ref()?.1;
        Some(match self.masked_from {
            Some(first) if first <= entry.position => outcome.for_counterparty(),
            _ => outcome.in_early_leaf(),
        })
    }

    fn encode(&mut self, entry: &Entry) -> Opening {
        let opening = self.opening(entry);
        self.leaf.clear();
        start_leaf(&mut self.leaf, opening);
        append_entry(self.outcome_in_leaf(entry), entry, &mut self.leaf);
        opening
    }

    #[inline]
    fn opening(&mut self, entry: &Entry) -> Opening {
        Opening {
            salt: self.salt(entry.time, entry.position),
            client_id: entry.request.map_or(0, |request| request.client.0),
            request_number: entry.request.map_or(0, |request| request.number),
            outcome: entry.result.as_ref().map_or(0, |result| result.1 as u8),
        }
    }

    /// Returns the 16 bytes at offset `16 * position` in BLAKE3's extendable output for `time`,
    /// keyed with `salt_key`. A restored log uses positions again, so without the time, the opening
    /// of a lost entry would reveal the salt of the entry that replaced it.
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

/// Appends the message of `entry`'s leaf, which shows `outcome`.
#[inline]
fn append_entry(outcome: Option<Outcome>, entry: &Entry, leaf: &mut Vec<u8>) {
    let plain = match (&entry.result, outcome) {
        (Some((Operation::Transfer(transfer), _)), Some(outcome))
            if entry.author.is_none()
                && entry.annex.bytes() == 0
                && !matches!(
                    transfer.kind,
                    TransferKind::Note | TransferKind::Return { .. }
                ) =>
        {
            Some((transfer, outcome))
        }
        _ => None,
    };
    let start = leaf.len();
    let is_small = plain.is_some()
        || matches!(entry.result, Some((Operation::Account(_), _)) if entry.author.is_none());
    leaf.resize(
        start
            + if is_small {
                PLAIN_ENTRY_ROOM
            } else {
                ENTRY_ROOM
            },
        0,
    );
    let mut message = Message::new(&mut leaf[start..]);
    message.number(1, entry.position.0);
    message.number(2, entry.time.0);
    if let Some((transfer, outcome)) = plain {
        let reference = entry.reference().as_bytes();
        message.plain_body(
            &transfer.into(),
            reference,
            outcome,
            entry.sender(),
            IdForm::Text,
        );
    } else {
        // The payee may have this leaf, and a refused transfer delivers no attachment.
        let is_accepted = matches!(entry.result, Some((_, Outcome::Accepted)));
        let attachment = if is_accepted { entry.attachment() } else { &[] };
        message.body(entry, outcome, attachment, IdForm::Text);
    }
    let length = start + message.length();
    leaf.truncate(length);
}

/// Computes the same hashes as [`LeafEncoder::hash`], but faster, by hashing many leaves together.
pub(crate) struct LeafHasher {
    encoder: LeafEncoder,
    /// The openings of the leaves that have not been hashed yet.
    openings: Vec<Opening>,
    /// The encoded entry for each of `openings`. The other buffers are spare.
    entries: [Vec<u8>; LEAVES_PER_PASS],
    hashes: Vec<TreeHash>,
}

impl LeafHasher {
    /// Creates a hasher of the leaves that `encoder` makes.
    pub fn new(encoder: LeafEncoder) -> Self {
        Self {
            encoder,
            openings: Vec::new(),
            entries: std::array::from_fn(|_| Vec::with_capacity(USUAL_ENTRY_SIZE)),
            hashes: Vec::new(),
        }
    }

    /// Adds the leaf of `entry`, which must not have been redacted.
    pub fn push(&mut self, entry: &Entry) {
        let bytes = &mut self.entries[self.openings.len()];
        bytes.clear();
        append_entry(self.encoder.outcome_in_leaf(entry), entry, bytes);
        self.openings.push(self.encoder.opening(entry));
        if self.openings.len() == LEAVES_PER_PASS {
            self.hash_waiting();
        }
    }

    /// Takes the hashes of the leaves that have been added, in order.
    pub fn take_hashes(&mut self) -> Vec<TreeHash> {
        self.hash_waiting();
        std::mem::take(&mut self.hashes)
    }

    fn hash_waiting(&mut self) {
        let entries = &self.entries[..self.openings.len()];
        self.hashes.extend(hash_leaves(&self.openings, entries));
        self.openings.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leaves_hash_together_as_they_do_alone() {
        let entry = |position| Entry {
            position: Position(position),
            time: Timestamp(position / 50),
            request: None,
            author: None,
            result: None,
            annex: Default::default(),
        };
        let mut encoder = LeafEncoder::new(&[7; 32], None);
        let mut hasher = LeafHasher::new(LeafEncoder::new(&[7; 32], None));
        for count in [0, 1, 63, 64, 65, 200] {
            (1..=count).for_each(|position| hasher.push(&entry(position)));
            let alone = (1..=count).map(|position| encoder.hash(&entry(position)));
            assert_eq!(hasher.take_hashes(), alone.collect::<Vec<_>>());
        }
    }
}
