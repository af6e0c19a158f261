//! Signed receipts: proofs, which anyone can check without the cluster, that an entry is in the
//! log. Replicas use this crate to make them, and clients to verify them. It does no I/O.
//!
//! Each entry is a leaf of an RFC 6962 Merkle tree. Each replica signs [`Checkpoint`]s, which give
//! the tree's size and root hash. A [`Receipt`] has one leaf, its inclusion proof, and a checkpoint
//! with the signatures of a majority of the replicas. A [`Consistency`] proof shows that a later
//! checkpoint extends an earlier one. [`Keys`] verifies both.
//!
//! The text formats are C2SP's `signed-note`, `tlog-checkpoint` and `tlog-proof`.
//! `docs/design/format.md` gives every byte. Banks keep receipts for years, so these formats must
//! never change.

#![warn(missing_docs)]

mod checkpoint;
mod error;
mod key;
mod key_order;
mod leaf;
mod leaf_batch;
mod name;
mod proof;
mod sha256;
mod text;
mod tree;
mod verify;

pub use checkpoint::{Checkpoint, SignedCheckpoint};
pub use error::Error;
pub use key::{PublicKey, Signature, Signer};
pub use leaf::{Opening, start_leaf};
pub use leaf_batch::LeafBatch;
pub use name::{KeyName, Origin};
pub use proof::{Consistency, Receipt};
pub use text::MAX_TEXT_SIZE;
pub use tree::{
    CompactRange, Frontier, Subtree, TreeHash, consistency_proof, inclusion_proof, is_consistent,
    leaf_hash, node_hash, root_hash,
};
pub use verify::{Keys, ProvedKey, VerifiedCheckpoint, VerifiedLeaf};
