//! Gives a transfer that is sent again under its ID the outcome that it had the first time.
//!
//! The client's own retries end with its process. After a crash a payment goes in a new request,
//! and if it ran before, the ledger answers only that its ID is a duplicate. That is no refusal:
//! the money may have moved. So the [`Client`](crate::Client) looks up the entry that owns the ID,
//! and this module compares the two.

use std::collections::HashMap;
use std::ops::Range;

use uuid::Uuid;

use crate::{Entry, Operation, Outcome, Receipt, Receipts, Transfer};

/// The transfers that own some of the caller's IDs, and what came of them.
pub(crate) struct Owners(HashMap<Uuid, (Transfer, Receipt)>);

impl Owners {
    /// The entries must all be the caller's own.
    pub fn new(entries: Vec<Entry>) -> Self {
        let owners = entries.into_iter().filter_map(|entry| {
            let Operation::Transfer(transfer) = entry.operation? else {
                return None;
            };
            let receipt = Receipt {
                position: entry.position,
                outcome: entry.outcome?,
                earlier: true,
            };
            Some((transfer.id, (transfer, receipt)))
        });
        Self(owners.collect())
    }

    pub fn contains(&self, id: Uuid) -> bool {
        self.0.contains_key(&id)
    }

    /// For each transfer of one chain, its first receipt if it is the same as the owner of its ID.
    ///
    /// A chain is never reported as accepted in part. That would happen if it shared some transfers
    /// with an earlier chain that was accepted, so those get `None`.
    pub fn first_receipts(&self, chain: &[Transfer]) -> Vec<Option<Receipt>> {
        let first_receipt = |transfer: &Transfer| {
            let (owner, receipt) = self.0.get(&transfer.id)?;
            (owner == transfer).then_some(*receipt)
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

    /// Replaces the receipt of each duplicate that is the same as the owner of its ID.
    pub fn restore_first_outcomes(&self, transfers: &[Transfer], receipts: &mut Receipts) {
        for chain in chains(transfers) {
            for (index, first) in chain.clone().zip(self.first_receipts(&transfers[chain])) {
                // An ID can be in one request twice, and then its first use is not an earlier
                // transfer.
                if let Some(first) =
                    first.filter(|_| receipts.outcomes[index] == Outcome::DuplicateId)
                {
                    receipts.set_earlier(index, first);
                }
            }
        }
    }
}

/// The IDs whose owners must be looked up.
pub(crate) fn duplicate_ids(transfers: &[Transfer], receipts: &Receipts) -> Vec<Uuid> {
    let sent = transfers.iter().zip(&receipts.outcomes);
    sent.filter(|&(_, &outcome)| outcome == Outcome::DuplicateId)
        .map(|(transfer, _)| transfer.id)
        .collect()
}

/// The indexes of each chain. A transfer that is not linked to any other is a chain of one.
pub(crate) fn chains(transfers: &[Transfer]) -> impl Iterator<Item = Range<usize>> {
    transfers
        .split_inclusive(|transfer| !transfer.linked)
        .scan(0, |end, chain| {
            let start = *end;
            *end += chain.len();
            Some(start..*end)
        })
}
