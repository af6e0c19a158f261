//! Makes transfers idempotent across processes: a transfer that is resent with the same ID gets its
//! original outcome.
//!
//! The client's own retries end with its process. After a crash a payment goes in a new request,
//! and if it ran before, the ledger reports only a duplicate ID. That is not a refusal, because the
//! money may have moved. So the [`Client`](crate::Client) looks up the ID's owner, which is the
//! first transfer that used it, and this module compares the two.

use std::collections::HashMap;
use std::ops::Range;

use uuid::Uuid;

use crate::{Entry, Operation, Outcome, Receipt, Receipts, Transfer};

/// For each of some transfer IDs, the caller's transfer that first used it (its *owner*), with that
/// transfer's receipt. An ID has several owners if it was used again after leaving the ID window.
#[derive(Default)]
pub(crate) struct Owners(HashMap<Uuid, Vec<(Transfer, Receipt)>>);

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
                };
                self.0
                    .entry(transfer.id)
                    .or_default()
                    .push((transfer, receipt));
            }
        }
    }

    /// Whether the first transfer with `id` was found.
    pub fn contains(&self, id: Uuid) -> bool {
        self.0.contains_key(&id)
    }

    /// The position of the first owner of `id` whose outcome was not `TooOld`. Such an outcome is
    /// skipped because it does not show whether the ID had been used before.
    pub fn judged(&self, id: Uuid) -> Option<u64> {
        let mut receipts = self.0.get(&id)?.iter().map(|(_, receipt)| receipt);
        receipts
            .find(|receipt| receipt.outcome != Outcome::TooOld)
            .map(|receipt| receipt.position)
    }

    /// For each transfer of one chain, returns its original receipt if an identical transfer owns
    /// its ID.
    ///
    /// A chain must never appear partly accepted. That could happen if it shared some transfers
    /// with an earlier accepted chain, so those transfers get `None`.
    pub fn first_receipts(&self, chain: &[Transfer]) -> Vec<Option<Receipt>> {
        let first_receipt = |transfer: &Transfer| {
            let same = self
                .0
                .get(&transfer.id)?
                .iter()
                .filter(|(owner, _)| transfer.is_repeat_of(owner));
            let receipts = same.map(|&(_, receipt)| receipt);
            receipts.min_by_key(|it| {
                (
                    it.outcome != Outcome::Accepted,
                    it.outcome == Outcome::TooOld,
                )
            })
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

    /// If an ID in `chain` already has an owner here, returns the receipts that the ledger would
    /// give if it still remembered that ID: `DuplicateId` for the reused IDs, and `ChainFailed` for
    /// the rest.
    pub fn conflict(&self, chain: &[Transfer]) -> Option<Vec<Receipt>> {
        let owner = chain.iter().find_map(|transfer| self.judged(transfer.id))?;
        let receipt = |transfer: &Transfer| match self.judged(transfer.id) {
            Some(position) => Receipt {
                position,
                outcome: Outcome::DuplicateId,
                earlier: false,
            },
            None => Receipt {
                position: owner,
                outcome: Outcome::ChainFailed,
                earlier: false,
            },
        };
        Some(chain.iter().map(receipt).collect())
    }

    /// Replaces the receipt of each duplicate with the original one, if the two transfers are
    /// identical.
    pub fn restore_first_outcomes(&self, transfers: &[Transfer], receipts: &mut Receipts) {
        for chain in chains(transfers) {
            for (index, first) in chain.clone().zip(self.first_receipts(&transfers[chain])) {
                // Replace only duplicates. An ID can occur twice in one request, and its first
                // occurrence was not sent earlier.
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
