//! Notices that replicas have different checkpoints for one log, and decides which one they all keep.
//!
//! A checkpoint that a majority has replaces any other at once. Without such a majority the replicas are *split*.
//! They could then neither repair each other's tables nor agree on what is archived. So they tell each other a
//! [digest of the ledger](mendlog_state::Manifest::ledger_digest) in each checkpoint. If a majority agrees on that,
//! its checkpoints differ only in how they index the same IDs, and the most common one is kept. Otherwise nothing shows
//! which ledger is right, so the split is only reported.

use mendlog_base::{Hash, Head, Instant, ReplicaId, ReplicaSet};
use mendlog_cluster::gossip::Peers;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Body, LedgerDigests};
use mendlog_state::Checkpoint;
use mendlog_vsr::Membership;

use super::CheckpointSet;

/// How many replicas must agree on a ledger before a checkpoint of it is kept without a majority. With two, a
/// checkpoint whose index one replica's memory has spoiled could win the tie.
const LEAST_AGREEING: usize = 3;

/// One of the checkpoints that the voters have at one head.
#[derive(Clone, Copy, Debug)]
struct Variant {
    checkpoint: Checkpoint,
    holders: ReplicaSet,
    /// The digest of its ledger, if a holder has told it.
    ledger: Option<Hash>,
    /// The most epochs that a holder has pruned, and so left to this variant's tables in the archive.
    pruned_epochs: u32,
}

/// Which variant every replica should have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ruling {
    /// A majority has it.
    Majority(Checkpoint),
    /// It is the most common of those with the majority's ledger.
    TieBreak(Checkpoint),
    /// No ledger is known to be a majority's.
    Undecided,
}

fn rule(variants: &[Variant], members: Membership) -> Ruling {
    if let Some(held) = variants.iter().find(|it| members.is_majority(it.holders)) {
        return Ruling::Majority(held.checkpoint);
    }
    let has_agreed_ledger = |variant: &&Variant| {
        let alike = variants.iter().filter(|it| it.ledger == variant.ledger);
        let agreeing: ReplicaSet = alike.flat_map(|it| it.holders.iter()).collect();
        variant.ledger.is_some()
            && agreeing.len() >= LEAST_AGREEING
            && members.is_majority(agreeing)
    };
    let rank = |it: &&Variant| {
        let root = it.checkpoint.manifest.root;
        (it.holders.len(), it.pruned_epochs, root)
    };
    let kept = variants.iter().filter(has_agreed_ledger).max_by_key(rank);
    kept.map_or(Ruling::Undecided, |it| Ruling::TieBreak(it.checkpoint))
}

/// What is known of the checkpoints that differ from this replica's.
#[derive(Default)]
pub(crate) struct Split {
    /// What each peer last said of its checkpoints.
    digests: [LedgerDigests; ReplicaId::LIMIT as usize],
    /// The peers that have lately had another checkpoint, and when one was last seen.
    rivals: Option<(ReplicaSet, Instant)>,
    /// When the split began, or a replica was last seen reloading.
    unsettled_at: Instant,
    tell_at: Instant,
}

impl Split {
    /// The peers whose checkpoints differ from this replica's.
    pub fn rivals(&self) -> ReplicaSet {
        self.rivals.map_or(ReplicaSet::NONE, |it| it.0)
    }

    /// What the status says of a split.
    pub fn notice(&self) -> Option<String> {
        let (rivals, _) = self.rivals?;
        Some(format!(
            "replicas {rivals:?} have other checkpoints for the same log; if that lasts, see \
             \"Checkpoints that differ\" in docs/troubleshooting.md"
        ))
    }

    /// Records what a peer says of its checkpoints.
    pub fn on_digests(&mut self, from: ReplicaId, digests: LedgerDigests) {
        self.digests[from.index()] = digests;
    }

    /// Returns the checkpoint that should now replace this replica's, if any.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        checkpoints: &CheckpointSet,
        primary: ReplicaId,
    ) -> Option<Checkpoint> {
        // Compare only checkpoints with the same log head. Different heads at the same position
        // would mean that the log itself has forked, and a forked log is never overwritten.
        let rivals_of = |own: Checkpoint| -> ReplicaSet {
            let differs = |held: &[_; 2]| at_head(held, own.head).is_some_and(|it| it != own);
            let rivals = peers.gossip(cx).filter(|it| differs(&it.1.checkpoints));
            rivals.map(|it| it.0).collect()
        };
        let own = [checkpoints.current, checkpoints.previous];
        let mut contested = own.into_iter().flatten().map(|it| (it, rivals_of(it)));
        let Some((own, rivals)) = contested.find(|it| !it.1.is_empty()) else {
            // Under load, the replicas often have no head in common for a moment.
            self.rivals
                .take_if(|it| cx.now - it.1 > cx.tuning.split_memory());
            return None;
        };
        let is_reloading =
            (peers.gossip(cx)).any(|it| it.1.alarms.loading || it.1.alarms.fetching.is_some());
        if self.rivals.replace((rivals, cx.now)).is_none() || is_reloading {
            self.unsettled_at = cx.now;
        }
        if cx.due(self.tell_at) {
            self.tell_at = cx.now + cx.tuning.gossip_period();
            self.digests[cx.me.index()] = checkpoints.ledger_digests();
            let digests = Box::new(self.digests[cx.me.index()]);
            cx.broadcast(cx.audience(), Body::LedgerDigests(digests));
        }
        // A replica answers nothing while it reloads, so without a majority they take turns, with the primary last.
        let turn = u32::from(cx.members.turn(primary, cx.me));
        let has_turn = cx.now >= self.unsettled_at + cx.tuning.recompute_delay(turn);
        let kept = match rule(&self.variants(cx, peers, checkpoints, own), cx.members) {
            Ruling::Majority(kept) => kept,
            Ruling::TieBreak(kept) if has_turn => kept,
            Ruling::TieBreak(_) | Ruling::Undecided => own,
        };
        (kept != own).then_some(kept)
    }

    /// The checkpoints that the voters have at the head of `own`.
    fn variants(
        &self,
        cx: &Context,
        peers: &Peers,
        checkpoints: &CheckpointSet,
        own: Checkpoint,
    ) -> Vec<Variant> {
        let theirs = peers.gossip(cx).filter_map(|(peer, gossip)| {
            let checkpoint = at_head(&gossip.checkpoints, own.head)?;
            Some((peer, checkpoint, gossip.pruned_epochs))
        });
        let ours = (cx.me, own, checkpoints.floor.epochs(cx.store.geometry()));
        let held = theirs.chain([ours]);
        let held = held.filter(|it| cx.members.voters().contains(it.0));
        let mut variants: Vec<Variant> = Vec::new();
        for (_, checkpoint, _) in held.clone() {
            if variants.iter().all(|it| it.checkpoint != checkpoint) {
                let holders = held.clone().filter(|it| it.1 == checkpoint);
                let mut told = self.digests.iter().flatten().flatten();
                variants.push(Variant {
                    checkpoint,
                    holders: holders.clone().map(|it| it.0).collect(),
                    ledger: told.find(|it| it.0 == checkpoint).map(|it| it.1),
                    pruned_epochs: holders.map(|it| it.2).max().unwrap_or(0),
                });
            }
        }
        variants
    }
}

fn at_head(checkpoints: &[Option<Checkpoint>; 2], head: Head) -> Option<Checkpoint> {
    checkpoints
        .iter()
        .flatten()
        .copied()
        .find(|it| it.head == head)
}

#[cfg(test)]
mod tests {
    use mendlog_store::{Table, TableKind, TableName};

    use super::*;

    fn checkpoint(letter: u8) -> Checkpoint {
        let name = TableName {
            kind: TableKind::Manifest,
            first: 0,
            end: 1,
        };
        Checkpoint {
            head: Head::GENESIS,
            manifest: Table {
                name,
                leaves: 1,
                root: Hash([letter; Hash::SIZE]),
            },
        }
    }

    /// Each letter is a voter's checkpoint. Small letters share one ledger, capitals share another, the ledger of `?`
    /// has not been told, and `-` is a voter that is down.
    fn ruling(held: &str) -> Ruling {
        let letters = std::collections::BTreeSet::from_iter(held.bytes().filter(|&it| it != b'-'));
        let variants = Vec::from_iter(letters.into_iter().map(|letter| {
            Variant {
                checkpoint: checkpoint(letter),
                holders: (0..)
                    .zip(held.bytes())
                    .filter(|it| it.1 == letter)
                    .map(|it| ReplicaId(it.0))
                    .collect(),
                ledger: (letter != b'?').then(|| Hash::of(&[letter.is_ascii_uppercase().into()])),
                pruned_epochs: u32::from(letter == b'a'),
            }
        }));
        rule(&variants, Membership::of(held.len() as u8))
    }

    #[test]
    fn a_checkpoint_is_kept_only_if_a_majority_has_its_ledger() {
        let majority = |letter| Ruling::Majority(checkpoint(letter));
        let tie_break = |letter| Ruling::TieBreak(checkpoint(letter));
        for (held, expected) in [
            ("bbbbaA", majority(b'b')),
            ("????aa", majority(b'?')),
            ("bbbccc", tie_break(b'c')),
            ("aaaccc", tie_break(b'a')),
            ("bbbaz-", tie_break(b'b')),
            ("bcdefg", tie_break(b'g')),
            ("bcdeAA", tie_break(b'e')),
            ("bcd", tie_break(b'd')),
            ("bbbAAA", Ruling::Undecided),
            ("bbb???", Ruling::Undecided),
            ("bbbA--", Ruling::Undecided),
            ("bbc---", Ruling::Undecided),
            ("bc-", Ruling::Undecided),
        ] {
            assert_eq!(ruling(held), expected, "{held}");
        }
    }
}
