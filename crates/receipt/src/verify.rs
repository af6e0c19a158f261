//! Verifies receipts, consistency proofs and checkpoints against a list of trusted public keys.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use crate::key_order::KeyOrder;
use crate::leaf::split_leaf;
use crate::tree::{is_consistent, is_included};
use crate::{
    Checkpoint, Consistency, Error, KeyName, Opening, PublicKey, Receipt, SignedCheckpoint,
    leaf_hash,
};

/// The public keys that a verifier trusts, all for one ledger. As text, they are one to a line.
/// Lines that start with `#` are comments, and only [`Keys::with_proved_key`] reads some of them.
///
/// The list may have several keys for one replica, so that receipts from before the replica was
/// replaced still verify. The replica still counts once. Its last key in the list is *current*, and
/// its others are *retired*. Nobody guards a retired key, so one signer's key must be current. A list that has a restored log's keys
/// verifies no receipt of another origin, since that restore may have given its entry up. The key of a cluster of one counts
/// only in a list that has no larger cluster's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keys(KeyOrder);

/// What a proof says of a replica's key.
pub struct ProvedKey {
    /// The replica's number.
    pub replica: u8,
    /// The Ed25519 public key.
    pub bytes: [u8; 32],
    /// The position of the entry that has the key.
    pub position: u64,
}

/// A checkpoint that a majority of the replicas have signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedCheckpoint {
    /// The checkpoint, with all of the signatures that came with it.
    pub signed: SignedCheckpoint,
    /// The numbers of the replicas whose signatures were verified.
    pub signers: BTreeSet<u8>,
}

/// The contents of a leaf that is in a verified checkpoint's tree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedLeaf {
    /// The API's `Entry` message in protobuf, as a bank that did not send the entry is shown it.
    pub entry: Vec<u8>,
    /// The fields that only the entry's sender is shown, if the receipt discloses them.
    pub opening: Option<Opening>,
    /// The checkpoint whose tree includes the leaf.
    pub checkpoint: VerifiedCheckpoint,
}

impl Receipt {
    /// Whether the proof leads from the leaf to the root in the receipt's checkpoint. This checks no
    /// signature, so use [`Keys::verify_receipt`] unless the checkpoint is verified in another way.
    pub fn is_included(&self) -> bool {
        let Checkpoint { size, root, .. } = self.signed.checkpoint;
        is_included(leaf_hash(&self.leaf), self.index, &self.proof, size, &root)
    }
}

impl Keys {
    /// Checks that the list is not empty, and that its keys agree with each other.
    pub fn new(keys: Vec<PublicKey>) -> Result<Self, Error> {
        Self::checked(KeyOrder::new(keys, []))
    }

    fn checked(order: KeyOrder) -> Result<Self, Error> {
        let keys = &order.keys;
        if keys.is_empty() {
            return Err(Error::BadKeys("is empty"));
        }
        for (index, key) in keys.iter().enumerate() {
            if let Some(flaw) = keys[..index].iter().find_map(|other| conflict(key, other)) {
                return Err(Error::BadKeys(flaw));
            }
        }
        Ok(Self(order))
    }

    /// This list, with the key that the receipt `proof` gives to a replica. `read` finds it in the
    /// verified leaf. It becomes the current key, unless the list shows that the seat has had a later one.
    pub fn with_proved_key(
        &self,
        proof: &str,
        read: impl FnOnce(&VerifiedLeaf) -> Result<ProvedKey, Error>,
    ) -> Result<Self, Error> {
        let leaf = self.verify_leaf(proof)?;
        let ProvedKey {
            replica,
            bytes,
            position,
        } = read(&leaf)?;
        let origin = leaf.checkpoint.signed.checkpoint.origin;
        let known = self.0.keys.iter().find(|key| key.name.origin == origin);
        let name = KeyName {
            replica,
            ..known.ok_or(Error::UnknownOrigin(origin))?.name
        };
        if replica >= name.replicas {
            return Err(Error::Malformed("a public key"));
        }
        let key = PublicKey { name, bytes };
        let mut order = self.0.clone();
        match self.require_current_signer(&leaf.checkpoint.signed) {
            Ok(()) => order.insert(key, position),
            // A proof that was added long ago may be given again, when all its signers have retired.
            // They may also have forged it, so it must move no key.
            Err(_) if order.keys.contains(&key) => {}
            Err(error) => return Err(error),
        }
        Self::checked(order)
    }

    /// Verifies the text of a receipt: its inclusion proof, its opening if it has one, and the
    /// signatures of a majority of the replicas.
    pub fn verify_receipt(&self, receipt: &str) -> Result<VerifiedLeaf, Error> {
        let leaf = self.verify_leaf(receipt)?;
        self.require_current_signer(&leaf.checkpoint.signed)?;
        Ok(leaf)
    }

    fn verify_leaf(&self, receipt: &str) -> Result<VerifiedLeaf, Error> {
        let receipt: Receipt = receipt.parse()?;
        if !receipt.is_included() {
            return Err(Error::NotIncluded);
        }
        let (commitment, entry) = split_leaf(&receipt.leaf).ok_or(Error::Malformed("the leaf"))?;
        if let Some(opening) = receipt.opening
            && opening.commitment() != *commitment
        {
            return Err(Error::NotIncluded);
        }
        let origin = receipt.signed.checkpoint.origin;
        let checkpoint = self.verify_majority(receipt.signed)?;
        // Incarnations have no order, except that 0 is the first.
        let mut origins = self.0.keys.iter().map(|key| key.name.origin);
        if let Some(restored) = origins.find(|&it| it != origin && it.incarnation != 0) {
            return Err(Error::MayBeGivenUp(restored));
        }
        Ok(VerifiedLeaf {
            entry: entry.to_vec(),
            opening: receipt.opening,
            checkpoint,
        })
    }

    /// Verifies the text of a consistency proof from `trusted`, and returns the later checkpoint.
    /// With no trusted checkpoint, the proof must start from size 0, and only the signatures are
    /// checked.
    ///
    /// The two checkpoints may be from different incarnations of the ledger. The proof then shows
    /// that the restore kept every entry that `trusted` covers.
    pub fn verify_consistency(
        &self,
        trusted: Option<&Checkpoint>,
        proof: &str,
    ) -> Result<VerifiedCheckpoint, Error> {
        let consistency: Consistency = proof.parse()?;
        let verified = self.verify_checkpoint(consistency.signed)?;
        let new = verified.signed.checkpoint;
        let extends = match trusted {
            None => consistency.old_size == 0 && consistency.proof.is_empty(),
            Some(old) => {
                old.origin.ledger == new.origin.ledger
                    && old.size == consistency.old_size
                    && is_consistent(old.size, &old.root, &consistency.proof, new.size, &new.root)
            }
        };
        extends.then_some(verified).ok_or(Error::Inconsistent)
    }

    /// Checks that a majority of the replicas have signed the checkpoint, one of them with its
    /// current key. As `signed-note`
    /// specifies, signatures by unknown keys are ignored, and a wrong signature by a known key is
    /// an error.
    pub fn verify_checkpoint(&self, signed: SignedCheckpoint) -> Result<VerifiedCheckpoint, Error> {
        let verified = self.verify_majority(signed)?;
        self.require_current_signer(&verified.signed)?;
        Ok(verified)
    }

    /// Fails if only retired keys have signed. The signatures must have been verified, which those
    /// by keys for another log never are.
    fn require_current_signer(&self, signed: &SignedCheckpoint) -> Result<(), Error> {
        let is_current =
            |key: &&PublicKey| self.0.keys.iter().rfind(|it| it.name == key.name) == Some(key);
        let origin = signed.checkpoint.origin;
        let own = self.0.keys.iter().filter(|key| key.name.origin == origin);
        let mut current = own.filter(is_current);
        let has_signed = current.any(|key| signed.signatures_of(key).next().is_some());
        has_signed.then_some(()).ok_or(Error::RetiredSigners)
    }

    fn verify_majority(&self, signed: SignedCheckpoint) -> Result<VerifiedCheckpoint, Error> {
        let origin = signed.checkpoint.origin;
        let keys = || self.0.keys.iter().filter(|key| key.name.origin == origin);
        let first = keys().next().ok_or(Error::UnknownOrigin(origin))?;
        // One dishonest replica can call itself a restored cluster of one, and would sign alone.
        if first.name.replicas == 1 && self.0.keys.iter().any(|key| key.name.replicas > 1) {
            return Err(Error::LoneSigner(origin));
        }
        let mut signers = BTreeSet::new();
        for key in keys() {
            for signature in signed.signatures_of(key) {
                if !key.verify(&signed.checkpoint, signature) {
                    return Err(Error::BadSignature(key.name));
                }
                signers.insert(key.name.replica);
            }
        }
        let needed = first.name.quorum();
        if signers.len() < needed {
            let found = signers.len();
            return Err(Error::TooFewSigners { found, needed });
        }
        Ok(VerifiedCheckpoint { signed, signers })
    }
}

/// Says why two keys must not be in the same list, if there is a reason. Each mistake that this
/// function detects could let fewer than a majority of the ledger's replicas make a receipt that
/// verifies.
fn conflict(a: &PublicKey, b: &PublicKey) -> Option<&'static str> {
    if a.name.origin.ledger != b.name.origin.ledger {
        Some("has keys of more than one ledger")
    } else if a.name.origin != b.name.origin {
        None
    } else if a.name.replicas != b.name.replicas {
        Some("has keys that disagree about the number of replicas")
    } else if a.name.replica != b.name.replica && a.bytes == b.bytes {
        Some("has the same key for two replicas")
    } else {
        None
    }
}

impl fmt::Display for Keys {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for Keys {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let lines = text.lines().map(str::trim_ascii);
        let (comments, keys): (Vec<_>, Vec<_>) =
            lines.partition(|it| it.is_empty() || it.starts_with('#'));
        let keys = keys.into_iter().map(str::parse).collect::<Result<_, _>>()?;
        Self::checked(KeyOrder::new(keys, comments))
    }
}
