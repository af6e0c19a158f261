//! The receipt tree: an RFC 6962 Merkle tree with one leaf for each entry of the log.
//!
//! The tree begins with the batch that brings the ledger to the level of receipts. In a ledger that
//! is founded at that level, it begins with the operator's first request.
//!
//! `apply` only queues each batch. A maintenance task hashes the queue afterwards (`hasher`), so no
//! answer waits for the tree. Each segment's table stores the upper nodes that the segment completes
//! (`segment`). A proof reads those nodes, and recomputes the lower ones from the log (`proofs`).
//!
//! The replica signs the [`TreeHead`]s that the hasher produces, and hands each one back as a
//! [`SignedHead`] once a majority has signed it. See `docs/design/receipts.md`.

mod hasher;
mod proofs;
mod segment;

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Position;
use mendlog_receipt::{Frontier, SignedCheckpoint, TreeHash};

use crate::leaf::LeafEncoder;
pub(crate) use hasher::TreeQueue;
pub(crate) use proofs::Prover;

/// The key from which the salts of all leaves are derived. No call returns it. Without salts, a bank
/// could confirm a guess at another bank's payment from the sibling hashes in its own receipt.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReceiptSecret(pub [u8; 32]);

impl fmt::Debug for ReceiptSecret {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("ReceiptSecret")
    }
}

/// The facts about a tree that decide its leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TreeStart {
    /// The position of the entry whose leaf has index 0.
    pub first: Position,
    pub secret: ReceiptSecret,
    /// The tree's first position at level 4, from which a leaf hides its sender's lack of funds. A
    /// manifest stores this field apart, and only from that level.
    #[borsh(skip)]
    pub masked_from: Option<Position>,
    /// Likewise its first position at level 7, from which a leaf lacks a transfer's terms.
    #[borsh(skip)]
    pub public_from: Option<Position>,
}

impl TreeStart {
    /// An encoder of this tree's leaves.
    pub fn encoder(&self) -> LeafEncoder {
        LeafEncoder::new(&self.secret.0, self.masked_from).with_public_from(self.public_from)
    }

    /// The number of leaves that the tree has once the entry at `position` has been added.
    pub fn size_at(&self, position: Position) -> u64 {
        (position.0 + 1).saturating_sub(self.first.0)
    }
}

/// All that is needed to go on adding leaves to the tree. A manifest stores this.
#[derive(Clone, Debug)]
pub(crate) struct TreeState {
    pub start: TreeStart,
    pub frontier: Frontier,
}

impl TreeState {
    /// The position of the last entry in the tree.
    pub fn last(&self) -> Position {
        Position(self.start.first.0 + self.frontier.size() - 1)
    }
}

impl BorshSerialize for TreeState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.start, self.frontier.size(), self.frontier.hashes()).serialize(writer)
    }
}

impl BorshDeserialize for TreeState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (start, size, hashes) = <(TreeStart, u64, Vec<TreeHash>)>::deserialize_reader(reader)?;
        let is_in_range = start.first.0 > 0 && start.first.0.checked_add(size).is_some();
        let frontier = Frontier::from_hashes(size, hashes).filter(|_| is_in_range);
        let frontier = frontier.ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self { start, frontier })
    }
}

/// The tree as it was after one applied batch.
#[derive(Clone, Debug)]
pub struct TreeHead {
    /// The position of the tree's last entry.
    pub position: Position,
    /// The tree's right edge, which gives its size and its root.
    pub frontier: Frontier,
}

/// A tree head that a majority of the replicas has signed.
#[derive(Clone, Debug)]
pub struct SignedHead {
    /// The tree that was signed.
    pub head: TreeHead,
    /// The tree's origin, size and root with the replicas' signatures, as they appear in a receipt.
    pub checkpoint: SignedCheckpoint,
    /// How many replicas have signed `checkpoint`.
    pub signatures: usize,
}
