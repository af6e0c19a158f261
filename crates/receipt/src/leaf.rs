//! The layout of a leaf: a version byte, a commitment, and then the API's `Entry` message in
//! protobuf, as a bank that did not send the entry is shown it.
//!
//! The commitment is the hash of an [`Opening`], which has the fields that only the sender may see
//! and a secret salt. Because of the salt, someone who has only a leaf's hash, as a sibling in a
//! proof, cannot test guesses at the leaf's contents.

use crate::TreeHash;
use crate::sha256::sha256;

pub(crate) const LEAF_VERSION: u8 = 1;

/// The first byte that is hashed for a commitment. RFC 6962 uses 0 for leaves and 1 for nodes.
pub(crate) const COMMITMENT_PREFIX: u8 = 2;

/// The fields of an entry that only its sender and the operator may see. A receipt that includes
/// the opening proves these fields too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opening {
    /// Bytes that are different for each entry, and that only the replicas can compute.
    pub salt: [u8; 16],
    /// The ID of the client that sent the entry, or 0 if the cluster wrote it.
    pub client_id: u128,
    /// The number of the client's request that the entry came from, or 0 if the cluster wrote the
    /// entry.
    pub request_number: u64,
    /// The outcome that the sender was given, numbered as in the API, or 0 if the entry has no
    /// operation.
    pub outcome: u8,
}

impl Opening {
    /// The size in bytes of an encoded opening.
    pub(crate) const SIZE: usize = 41;

    /// Encodes the fields in order, with big-endian numbers.
    #[inline]
    pub(crate) fn to_bytes(self) -> [u8; Self::SIZE] {
        let mut bytes = [0; Self::SIZE];
        bytes[..16].copy_from_slice(&self.salt);
        bytes[16..32].copy_from_slice(&self.client_id.to_be_bytes());
        bytes[32..40].copy_from_slice(&self.request_number.to_be_bytes());
        bytes[40] = self.outcome;
        bytes
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (salt, bytes) = bytes.split_first_chunk()?;
        let (client_id, bytes) = bytes.split_first_chunk()?;
        let (request_number, &[outcome]) = bytes.split_first_chunk()? else {
            return None;
        };
        Some(Self {
            salt: *salt,
            client_id: u128::from_be_bytes(*client_id),
            request_number: u64::from_be_bytes(*request_number),
            outcome,
        })
    }

    #[inline]
    pub(crate) fn commitment(self) -> TreeHash {
        sha256::<1>(&[&[COMMITMENT_PREFIX], &self.to_bytes()])
    }
}

/// Appends the version byte and the commitment to `leaf`. The caller then appends the entry.
#[inline]
pub fn start_leaf(leaf: &mut Vec<u8>, opening: Opening) {
    leaf.push(LEAF_VERSION);
    leaf.extend_from_slice(&opening.commitment());
}

/// Splits a leaf into its commitment and its entry. Returns `None` if the leaf is too short, or of
/// an unknown version.
pub(crate) fn split_leaf(leaf: &[u8]) -> Option<(&TreeHash, &[u8])> {
    leaf.strip_prefix(&[LEAF_VERSION])?.split_first_chunk()
}
