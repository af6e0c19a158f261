//! Makes transfers idempotent across processes: a transfer that is resent with the same ID gets its
//! original outcome.
//!
//! Within one process, the client retries with the same request number, and the cluster returns the
//! original answer. After a crash, a payment is sent in a new request, and if it ran before, the
//! ledger reports only a duplicate ID. The caller must not treat that as a refusal, because the
//! money may have moved. So the [`Client`](crate::Client) looks up the first transfer that used the
//! ID (the ID's *owner*), and this module compares that transfer with the resent one.

use std::collections::HashMap;
use std::ops::Range;

use uuid::Uuid;

use crate::{Entry, Operation, Outcome, Receipt, Receipts, Transfer};

/// Maps transfer IDs to the caller's earlier transfers that used them (their *owners*), with those
/// transfers' receipts. An ID has several owners if it was used again after leaving the ID window.
#[derive(Default)]
pub struct Owners {
    uses: HashMap<Uuid, Vec<(Transfer, Receipt)>>,
    /// The bank that sent the entry at each position, unless the operator did.
    senders: HashMap<u64, u32>,
}

impl Owners {
    /// Indexes `entries`, which must all have been sent by the caller.
    pub fn new(entries: Vec<Entry>) -> Self {
        let mut owners = Self::default();
        owners.extend(entries);
        owners
    }

    /// Adds more of the caller's own entries.
    pub fn extend(&mut self, entries: Vec<Entry>) {
        for entry in entries {
            if let (Some(Operation::Transfer(transfer)), Some(outcome)) =
                (entry.operation, entry.outcome)
            {
                let receipt = Receipt {
                    position: entry.position,
                    outcome,
                    earlier: true,
                    why_not_open: None,
                };
                self.senders
                    .extend(entry.sender_bank.map(|it| (entry.position, it)));
                self.uses
                    .entry(transfer.id)
                    .or_default()
                    .push((transfer, receipt));
            }
        }
    }

    /// Whether an earlier transfer with `id` was found.
    pub fn contains(&self, id: Uuid) -> bool {
        self.uses.contains_key(&id)
    }

    /// Whether any earlier transfer with `id` was accepted.
    pub fn was_accepted(&self, id: Uuid) -> bool {
        let mut uses = self.uses.get(&id).into_iter().flatten();
        uses.any(|(_, receipt)| receipt.outcome == Outcome::Accepted)
    }

    /// Whether `transfer`'s own leg was accepted: one with its ID and its debit account.
    pub(crate) fn has_paid_leg(&self, transfer: &Transfer) -> bool {
        let mut uses = self.uses.get(&transfer.id).into_iter().flatten();
        uses.any(|(owner, it)| it.outcome == Outcome::Accepted && owner.debit == transfer.debit)
    }

    /// Whether `transfer` may have run and been forgotten, before its ID was used again with another
    /// date. That later use's refusal, or its other contents, would then be a false answer.
    pub(crate) fn may_hide_first_use(&self, transfer: &Transfer, window_start: u64) -> bool {
        let mut uses = self.uses.get(&transfer.id).into_iter().flatten();
        transfer.created_at.is_some_and(|it| it <= window_start)
            && !uses.any(|(owner, it)| {
                owner.created_at == transfer.created_at
                    || it.outcome == Outcome::Accepted && transfer.is_repeat_of(owner)
            })
    }

    /// Whether all that is known of `transfer`'s ID is that different transfers were too old. Such a
    /// refusal takes the ID, and so hides a use that has been forgotten.
    pub(crate) fn has_only_late_rivals(&self, transfer: &Transfer) -> bool {
        let mut uses = self.uses.get(&transfer.id).into_iter().flatten();
        uses.all(|(owner, it)| it.outcome == Outcome::TooOld && !transfer.is_repeat_of(owner))
    }

    /// The position of the first earlier transfer with `id` whose outcome was not `TooOld`. A
    /// `TooOld` outcome is skipped because it does not show whether the ID had been used before.
    fn first_decided_at(&self, id: Uuid) -> Option<u64> {
        let mut receipts = self.uses.get(&id)?.iter().map(|(_, receipt)| receipt);
        receipts
            .find(|receipt| receipt.outcome != Outcome::TooOld)
            .map(|receipt| receipt.position)
    }

    /// For each transfer of one chain, returns the original receipt if an identical transfer was
    /// sent earlier with the same ID.
    ///
    /// A chain must never appear partly accepted. So if only some of the chain's transfers were
    /// accepted earlier, which means that they were sent in a different chain, this returns `None`
    /// for them.
    pub fn first_receipts(&self, chain: &[Transfer]) -> Vec<Option<Receipt>> {
        let first_receipt = |transfer: &Transfer| {
            let uses = self.uses.get(&transfer.id)?;
            // A refusal says that no money has moved under the ID. That is untrue if a different
            // transfer was accepted under it, other than another bank's leg of the same payment.
            let is_untrue = |refusal: &Receipt| {
                uses.iter().any(|(other, it)| {
                    let has_same_sender =
                        self.senders.get(&it.position) == self.senders.get(&refusal.position);
                    it.outcome == Outcome::Accepted
                        && (has_same_sender || other.debit == transfer.debit)
                })
            };
            let receipts = uses
                .iter()
                .filter(|(owner, it)| {
                    transfer.is_repeat_of(owner) && it.outcome != Outcome::DuplicateId
                })
                .filter(|(_, it)| it.outcome == Outcome::Accepted || !is_untrue(it));
            let first = receipts.min_by_key(|(owner, it)| {
                (
                    it.outcome != Outcome::Accepted,
                    it.outcome == Outcome::TooOld,
                    owner.created_at != transfer.created_at,
                )
            });
            first.map(|&(_, receipt)| receipt)
        };
        let is_accepted =
            |receipt: &Option<Receipt>| receipt.is_some_and(|it| it.outcome == Outcome::Accepted);
        let mut receipts: Vec<_> = chain.iter().map(first_receipt).collect();
        if !receipts.iter().all(is_accepted) {
            receipts
                .iter_mut()
                .filter(|receipt| is_accepted(receipt))
                .for_each(|receipt| *receipt = None);
        }
        receipts
    }

    /// If an earlier transfer has used an ID in `chain`, returns the receipts that the ledger would
    /// give if it still remembered that ID: `DuplicateId` for the reused IDs, and `ChainFailed` for
    /// the rest of the chain.
    pub fn conflict(&self, chain: &[Transfer]) -> Option<Vec<Receipt>> {
        let owner = chain
            .iter()
            .find_map(|transfer| self.first_decided_at(transfer.id))?;
        let receipt = |transfer: &Transfer| match self.first_decided_at(transfer.id) {
            Some(position) => Receipt {
                position,
                outcome: Outcome::DuplicateId,
                earlier: false,
                why_not_open: None,
            },
            None => Receipt {
                position: owner,
                outcome: Outcome::ChainFailed,
                earlier: false,
                why_not_open: None,
            },
        };
        Some(chain.iter().map(receipt).collect())
    }

    /// Replaces each `DuplicateId` receipt with the earlier transfer's receipt, if the two
    /// transfers are identical.
    pub(crate) fn restore_first_outcomes(&self, transfers: &[Transfer], receipts: &mut Receipts) {
        for chain in chains(transfers) {
            // A member that is too old leaves the whole chain's first outcome in doubt.
            let firsts = self.first_receipts(&transfers[chain.clone()]);
            let was_too_old = firsts
                .iter()
                .flatten()
                .any(|it| it.outcome == Outcome::TooOld);
            if was_too_old || receipts.outcomes[chain.clone()].contains(&Outcome::TooOld) {
                for index in chain.clone() {
                    let first = self.first_receipts(&transfers[index..=index])[0];
                    if receipts.outcomes[index] == Outcome::DuplicateId
                        && first.is_some_and(|it| it.outcome == Outcome::Accepted)
                    {
                        receipts.outcomes[index] = Outcome::TooOld;
                    }
                }
            }
            for (index, first) in chain.zip(firsts) {
                // Replace only `DuplicateId` receipts. If an ID occurs twice in this request, the
                // look-up finds the first occurrence. That one ran just now, and must not be marked
                // as sent earlier.
                if let Some(first) =
                    first.filter(|_| receipts.outcomes[index] == Outcome::DuplicateId)
                {
                    receipts.set_earlier(index, first);
                }
            }
        }
    }
}

/// The IDs that the ledger reported as duplicates.
pub(crate) fn duplicate_ids(transfers: &[Transfer], receipts: &Receipts) -> Vec<Uuid> {
    let sent = transfers.iter().zip(&receipts.outcomes);
    sent.filter(|&(_, &outcome)| outcome == Outcome::DuplicateId)
        .map(|(transfer, _)| transfer.id)
        .collect()
}

/// The index range of each chain. A transfer that is not linked to any other is a chain of one.
pub(crate) fn chains(transfers: &[Transfer]) -> impl Iterator<Item = Range<usize>> {
    transfers
        .split_inclusive(|transfer| !transfer.linked)
        .scan(0, |end, chain| {
            let start = *end;
            *end += chain.len();
            Some(start..*end)
        })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::AccountId;

    /// A transfer with no date runs again once its ID has left the ID window, so one transfer can
    /// have several outcomes. A caller who was told of a refusal although money moved would pay again.
    #[test]
    fn of_several_earlier_outcomes_an_acceptance_is_reported_first_and_too_old_last() {
        let ranked = [
            Outcome::Accepted,
            Outcome::InsufficientFunds,
            Outcome::TooOld,
        ];
        let transfer = Transfer::new(AccountId(1), AccountId(2), 5);
        for history in (0..27).map(|digits| [digits / 9, digits / 3 % 3, digits % 3]) {
            let receipts = (1..).zip(history).map(|(position, rank)| Receipt {
                position,
                outcome: ranked[rank],
                earlier: true,
                why_not_open: None,
            });
            let receipts: Vec<_> = receipts.collect();
            let uses = receipts.iter().map(|&it| (transfer.clone(), it)).collect();
            let owners = Owners {
                uses: HashMap::from([(transfer.id, uses)]),
                ..Owners::default()
            };

            let first_with = |&outcome| receipts.iter().find(|it| it.outcome == outcome);
            assert_eq!(
                owners.first_receipts(std::slice::from_ref(&transfer)),
                [ranked.iter().find_map(first_with).copied()],
                "{receipts:?}"
            );
        }
    }
}
