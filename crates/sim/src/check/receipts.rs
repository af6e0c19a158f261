//! The checker of signatures, receipts and consistency proofs.
//!
//! The checker sees every signature that a replica sends, and checks at once that no two different
//! roots are signed for the same tree size and origin (the name of one incarnation of the log). At
//! the end of a run it builds the whole Merkle tree from the log's entries, without using the nodes
//! that replicas have stored. Every signed root must then be a root of that tree, and every proof
//! must pass the verifier that clients use.

use std::collections::BTreeMap;

use mendlog_base::{Position, ReplicaId};
use mendlog_ledger::{Caller, MacKey, Operation, Outcome};
use mendlog_receipt::{Checkpoint, Frontier, KeyName, Keys, Origin, Signer, TreeHash};
use mendlog_replica::FixedKey;
use mendlog_state::{Answer, Entry, Found, LeafEncoder, NoProof, Query};

use super::{Guarantee, ensure};
use crate::{Coverage, Mark};

/// A simulated replica's signing key.
pub(crate) fn key_of(replica: ReplicaId) -> FixedKey {
    FixedKey([replica.0; 32])
}

/// The public keys of a simulated cluster that has this origin and this many replicas.
pub fn public_keys(origin: Origin, replicas: u8) -> Keys {
    let key = |replica| {
        let name = KeyName {
            origin,
            replica,
            replicas,
        };
        *Signer::new(name, &key_of(ReplicaId(replica)).0).public_key()
    };
    Keys::new((0..replicas).map(key).collect()).expect("the keys differ")
}

/// Every tree that any replica has signed.
#[derive(Default)]
pub(crate) struct SignedTrees {
    /// The root that was first signed for each incarnation and size. Nothing is ever removed.
    roots: BTreeMap<(u64, u64), TreeHash>,
    /// The signed trees, by the position of their last entry. Unlike `roots`, this map forgets a
    /// tree when a recovery or a restore discards some of the tree's entries.
    kept: BTreeMap<Position, Checkpoint>,
    /// How many replicas the cluster has.
    replicas: u8,
}

impl SignedTrees {
    /// Records that a replica has signed `checkpoint`, and checks that no other root has been signed
    /// for the same origin and size. Returns whether the checkpoint is new.
    pub fn observe(&mut self, replica: ReplicaId, checkpoint: Checkpoint) -> bool {
        let name = (checkpoint.origin.incarnation, checkpoint.size);
        let earlier = self.roots.insert(name, checkpoint.root);
        ensure!(
            earlier.is_none_or(|root| root == checkpoint.root),
            Guarantee::Provable,
            "replica {replica} has signed a second root for {} at size {}",
            checkpoint.origin,
            checkpoint.size
        );
        earlier.is_none()
    }

    /// Records that a newly signed tree ends at position `last`.
    pub fn keep(&mut self, last: Position, checkpoint: Checkpoint, replicas: u8) {
        self.kept.insert(last, checkpoint);
        self.replicas = replicas;
    }

    /// Forgets the trees that include position `lost`, which a recovery or a restore has discarded.
    pub fn forget_from(&mut self, lost: Position) {
        self.kept.split_off(&lost);
    }

    /// Builds the tree of `log`, and checks every signed root against it. Returns `None` if nothing
    /// has been signed.
    pub fn check<'a>(&self, log: &'a [Entry], key: Option<MacKey>) -> Option<ModelTree<'a>> {
        let (last, checkpoint) = self.kept.first_key_value()?;
        let first = Position(last.0 + 1 - checkpoint.size);
        let key = key.expect("a tree begins only once the ledger has a key");
        let founding_level = mendlog_store::LedgerId(checkpoint.origin.ledger).founding_level();
        let model = super::model::Model::new(founding_level);
        let mut encoder = LeafEncoder::new(&key.receipt_secret(), model.masked_from(log))
            .with_public_from(model.first_at(mendlog_base::Level::V7, log));
        let mut frontier = Frontier::default();
        let entries = &log[first.0 as usize - 1..];
        let mut frontiers = Vec::with_capacity(entries.len());
        for entry in entries {
            frontier.push(encoder.hash(entry));
            frontiers.push(frontier.clone());
        }
        let tree = ModelTree {
            first,
            entries,
            frontiers,
            encoder,
            replicas: self.replicas,
            keys: BTreeMap::new(),
        };
        // Skip the trees that end beyond `log`, since the cluster may have signed more entries
        // after `log` was read.
        for (&last, checkpoint) in self.kept.range(..=Position(log.len() as u64)) {
            ensure!(
                last + 1 == first + checkpoint.size
                    && tree.root(checkpoint.size) == checkpoint.root,
                Guarantee::Provable,
                "the tree that was signed at position {last} is not the log's"
            );
        }
        Some(tree)
    }
}

/// The receipt tree, computed from the whole log.
pub(crate) struct ModelTree<'a> {
    first: Position,
    /// The entries from `first` on.
    entries: &'a [Entry],
    /// For each of `entries`, the right edge of the Merkle tree that ends with that entry. The edge
    /// is enough to compute that tree's root.
    frontiers: Vec<Frontier>,
    encoder: LeafEncoder,
    replicas: u8,
    /// The replicas' public keys, by incarnation.
    keys: BTreeMap<u64, Keys>,
}

impl ModelTree<'_> {
    /// Checks the proof in an answer, or the answer's reason for having none. (`reads.rs` checks
    /// `NoProof::NoEntry`.) `seen` is the highest position that any client had seen when the call
    /// began. Other kinds of answer are ignored.
    pub fn check_answer(
        &mut self,
        (caller, query): (Caller, &Query),
        answer: &Answer,
        seen: Position,
        coverage: &mut Coverage,
    ) {
        let size_at = |position: Position| (position.0 + 1).saturating_sub(self.first.0);
        let is_right = match (query, &answer.found) {
            (&Query::Receipt { with_request, .. }, Found::Receipt(found)) => {
                coverage.reach(Mark::ReceiptVerified);
                let (shown, receipt) = &**found;
                let entry = &self.entries[(shown.position - self.first) as usize];
                let (leaf, opening) = self.encoder.leaf(entry);
                let is_own = caller == Caller::Operator || entry.sender() == Some(caller);
                // Where the leaf's reason would mislead, the opening has to prove the true one.
                let needs_opening = match entry.result {
                    Some((_, Outcome::NeedsApproval | Outcome::ProposalNotOpen)) => true,
                    Some((Operation::Transfer(_), _)) | None => false,
                    Some((_, outcome)) => outcome.for_counterparty() != outcome,
                };
                let keys = self.keys(receipt.signed.checkpoint.origin);
                keys.verify_receipt(&receipt.to_string()).is_ok()
                    && receipt.leaf == leaf
                    && receipt.opening
                        == ((with_request || needs_opening) && is_own).then_some(opening)
            }
            (&Query::Consistency { old_size, .. }, Found::Consistency(consistency)) => {
                coverage.reach(Mark::ConsistencyVerified);
                let new = consistency.signed.checkpoint;
                let is_fresh = new.size >= size_at(seen);
                let old = (old_size > 0).then(|| Checkpoint {
                    size: old_size,
                    root: self.root(old_size),
                    ..new
                });
                let keys = self.keys(new.origin);
                let verified = keys.verify_consistency(old.as_ref(), &consistency.to_string());
                verified.is_ok() && is_fresh
            }
            (_, Found::NoProof(NoProof::LevelTooLow | NoProof::NoTree)) => {
                answer.position < self.first
            }
            (_, &Found::NoProof(NoProof::BeforeTree(first))) => first == self.first,
            (&Query::Consistency { old_size, .. }, &Found::NoProof(NoProof::BeyondTree(size))) => {
                size == size_at(answer.position) && size < old_size
            }
            _ => true,
        };
        ensure!(
            is_right,
            Guarantee::Provable,
            "{caller:?} asked {query:?}, and got {answer:?}"
        );
    }

    fn root(&self, size: u64) -> TreeHash {
        self.frontiers[size as usize - 1].root()
    }

    fn keys(&mut self, origin: Origin) -> &Keys {
        let keys = self.keys.entry(origin.incarnation);
        keys.or_insert_with(|| public_keys(origin, self.replicas))
    }
}
