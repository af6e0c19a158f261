//! Writes that can be run again, by a new process, without happening twice.
//!
//! The client's own retries end with its process. What outlasts it is that the ledger gives each ID to its
//! first entry alone. So a duplicate ID is looked up: if the entry that owns it asked for just the same
//! thing, it is an earlier run's, and its outcome is ours. If not, the refusal stands.

use std::collections::HashMap;
use std::hash::Hash;

use mendlog_client::{Account, AccountId, Client, Operation, Outcome, Receipts, Result, Transfer, Uuid};
use serde::Serialize;

/// What became of an item, in this run or an earlier one.
#[derive(Clone, Copy, Serialize)]
pub struct Verdict {
    pub outcome: Outcome,
    /// The ledger does not say where an account that was opened earlier is in the log.
    pub position: Option<u64>,
    pub earlier: bool,
}

/// An account or a transfer.
pub trait Item: Clone + PartialEq {
    type Id: Copy + Eq + Hash + std::fmt::Display;

    fn id(&self) -> Self::Id;
    fn is_linked(&self) -> bool;
    async fn send(client: &Client, items: Vec<Self>) -> Result<Receipts>;
    /// The owners of those of `ids` that have one.
    async fn find(client: &Client, ids: &[Self::Id]) -> Result<Vec<(Self, Verdict)>>;
}

/// Writes from 1 to 10,000 items, and gives the verdict on each.
pub async fn write<T: Item>(client: &Client, items: &[T]) -> Result<Vec<Verdict>> {
    // Looking first keeps a second run from filling the log with refusals.
    let mut verdicts = earlier(client, items.iter()).await?;
    let indexes: Vec<usize> = (0..items.len()).collect();
    let chains = indexes.split_inclusive(|&index| !items[index].is_linked());
    let new: Vec<usize> = chains
        .filter(|chain| chain.iter().any(|&index| verdicts[index].is_none()))
        .flatten()
        .copied()
        .collect();

    if !new.is_empty() {
        let receipts = T::send(client, new.iter().map(|&index| items[index].clone()).collect()).await?;
        let mut duplicates = Vec::new();
        for (&index, receipt) in new.iter().zip(receipts.iter()) {
            let position = Some(receipt.position);
            verdicts[index] = Some(Verdict { outcome: receipt.outcome, position, earlier: false });
            if receipt.outcome == Outcome::DuplicateId {
                duplicates.push(index);
            }
        }
        // The last request of an interrupted run may have landed after we looked.
        let found = earlier(client, duplicates.iter().map(|&index| &items[index])).await?;
        for (index, verdict) in duplicates.into_iter().zip(found) {
            verdicts[index] = verdict.or(verdicts[index]);
        }
    }
    Ok(verdicts.into_iter().map(|verdict| verdict.expect("each item was found or sent")).collect())
}

/// For each item, the verdict that it got before, if it did.
async fn earlier<'a, T: Item + 'a>(
    client: &Client,
    items: impl Iterator<Item = &'a T> + Clone,
) -> Result<Vec<Option<Verdict>>> {
    let ids: Vec<_> = items.clone().map(T::id).collect();
    let found = if ids.is_empty() { Vec::new() } else { T::find(client, &ids).await? };
    let owners: HashMap<_, _> = found.into_iter().map(|found| (found.0.id(), found)).collect();
    let verdict = |item: &T| owners.get(&item.id()).filter(|found| found.0 == *item).map(|found| found.1);
    Ok(items.map(verdict).collect())
}

impl Item for Transfer {
    type Id = Uuid;

    fn id(&self) -> Uuid {
        self.id
    }

    fn is_linked(&self) -> bool {
        self.linked
    }

    async fn send(client: &Client, items: Vec<Self>) -> Result<Receipts> {
        client.submit(items).await
    }

    async fn find(client: &Client, ids: &[Uuid]) -> Result<Vec<(Self, Verdict)>> {
        let owners = client.transfers(ids).await?.into_iter().filter_map(|entry| {
            let Operation::Transfer(transfer) = entry.operation? else { return None };
            Some((
                transfer,
                Verdict { outcome: entry.outcome?, position: Some(entry.position), earlier: true },
            ))
        });
        Ok(owners.collect())
    }
}

impl Item for Account {
    type Id = AccountId;

    fn id(&self) -> AccountId {
        self.id
    }

    fn is_linked(&self) -> bool {
        false
    }

    async fn send(client: &Client, items: Vec<Self>) -> Result<Receipts> {
        client.create_accounts(items).await
    }

    async fn find(client: &Client, ids: &[AccountId]) -> Result<Vec<(Self, Verdict)>> {
        let open = Verdict { outcome: Outcome::Accepted, position: None, earlier: true };
        Ok(client.accounts(ids).await?.into_iter().map(|state| (state.account, open)).collect())
    }
}
