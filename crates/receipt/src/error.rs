//! The reasons for which a receipt, a consistency proof or a list of keys is refused.

use crate::name::{KeyName, Origin};

/// Why a receipt, a consistency proof or a list of keys was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The named part of the text is missing, or is not in its one canonical form.
    #[error("{0} is malformed")]
    Malformed(&'static str),
    /// The list of public keys is empty, or contradicts itself.
    #[error("the list of keys {0}")]
    BadKeys(&'static str),
    /// None of the public keys is for the log that the checkpoint names.
    #[error("the checkpoint is from {0}, and none of the keys is for that log")]
    UnknownOrigin(Origin),
    /// The checkpoint is from a cluster of one replica, and the list shows that the ledger has
    /// been on a larger one.
    #[error(
        "the checkpoint is from {0}, a cluster of one, but the list has a larger cluster's keys"
    )]
    LoneSigner(Origin),
    /// The list shows a restore, which may have come after the receipt.
    #[error(
        "the list also has keys of {0}, a restored log that may have given this entry up; keep only the current keys in the list"
    )]
    MayBeGivenUp(Origin),
    /// A signature names a known key, but was not made with that key over this checkpoint.
    #[error("the signature of {0} is wrong")]
    BadSignature(KeyName),
    /// Fewer than a majority of the replicas signed with known keys.
    #[error("the checkpoint needs the signatures of {needed} replicas, and has {found}")]
    TooFewSigners {
        /// How many different replicas' signatures were verified.
        found: usize,
        /// A majority of the cluster's replicas.
        needed: usize,
    },
    /// The list has a later key for every signer, so whoever now has the old keys may have signed.
    #[error(
        "only retired keys have signed the checkpoint; ask for a new receipt of the same entry"
    )]
    RetiredSigners,
    /// The leaf, its opening and the inclusion proof do not lead to the signed root hash.
    #[error("the entry is not in the log that the replicas signed")]
    NotIncluded,
    /// The receipt is authentic, but its entry is of a kind that was added after this version.
    #[error("the entry is of a kind that this version does not know")]
    UnknownEntry,
    /// The receipt is authentic, but its entry is not an accepted payment, post or return.
    #[error("the receipt is authentic, but its entry moved no money")]
    NoPayment,
    /// The receipt is authentic, but its entry is not a member's key that this incarnation accepted.
    #[error("the receipt is authentic, but its entry gives no member a key")]
    NoMemberKey,
    /// The proof does not show that the new checkpoint extends the trusted one.
    #[error("the signed log does not extend the trusted checkpoint")]
    Inconsistent,
}
