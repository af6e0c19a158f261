//! Writes that can be run again, by a new process, without happening twice.
//!
//! For transfers, the client does this itself ([`Client::resubmit`]). An account is the same as one
//! that is already open if it has the same attributes. This module gives the commands one way to
//! write both.

use std::collections::HashMap;
use std::hash::Hash;

use mendlog_client::{Account, AccountId, Client, Outcome, Receipt, Result, Transfer, Uuid};
use serde::Serialize;

/// What became of an item, in this run or an earlier one.
#[derive(Clone, Copy, Serialize)]
pub struct Verdict {
    pub outcome: Outcome,
    /// The ledger does not say where an account that was opened earlier is in the log.
    pub position: Option<u64>,
    pub earlier: bool,
}

impl From<Receipt> for Verdict {
    fn from(receipt: Receipt) -> Self {
        Self {
            outcome: receipt.outcome,
            position: Some(receipt.position),
            earlier: receipt.earlier,
        }
    }
}

/// An account or a transfer.
pub trait Item: Sized {
    type Id: Copy + Eq + Hash + std::fmt::Display;
    /// Whether an earlier item that owns an ID may have moved money.
    const MOVES_MONEY: bool;

    fn id(&self) -> Self::Id;
    fn is_linked(&self) -> bool;
    /// Writes those of 1 to 10,000 items that have not been written, and gives the verdict on each.
    async fn write(client: &Client, items: &[Self]) -> Result<Vec<Verdict>>;
}

impl Item for Transfer {
    type Id = Uuid;
    const MOVES_MONEY: bool = true;

    fn id(&self) -> Uuid {
        self.id
    }

    fn is_linked(&self) -> bool {
        self.linked
    }

    async fn write(client: &Client, transfers: &[Self]) -> Result<Vec<Verdict>> {
        Ok(client
            .resubmit(transfers)
            .await?
            .into_iter()
            .map(Verdict::from)
            .collect())
    }
}

impl Item for Account {
    type Id = AccountId;
    const MOVES_MONEY: bool = false;

    fn id(&self) -> AccountId {
        self.id
    }

    fn is_linked(&self) -> bool {
        false
    }

    async fn write(client: &Client, accounts: &[Self]) -> Result<Vec<Verdict>> {
        // Looking first keeps a second run from filling the log with refusals.
        let mut verdicts = already_open(client, accounts).await?;
        let new: Vec<usize> = (0..accounts.len())
            .filter(|&index| verdicts[index].is_none())
            .collect();
        if !new.is_empty() {
            let receipts = client
                .create_accounts(new.iter().map(|&index| accounts[index].clone()).collect())
                .await?;
            // The last request of an interrupted run may have landed after we looked.
            if receipts.outcomes.contains(&Outcome::DuplicateId) {
                verdicts = already_open(client, accounts).await?;
            }
            for (index, receipt) in new.into_iter().zip(receipts.iter()) {
                let earlier = verdicts[index].filter(|_| receipt.outcome == Outcome::DuplicateId);
                verdicts[index] = Some(earlier.unwrap_or(receipt.into()));
            }
        }
        Ok(verdicts
            .into_iter()
            .map(|verdict| verdict.expect("each account was found or sent"))
            .collect())
    }
}

/// A verdict for each account that is open with the same attributes.
async fn already_open(client: &Client, accounts: &[Account]) -> Result<Vec<Option<Verdict>>> {
    let ids: Vec<AccountId> = accounts.iter().map(|account| account.id).collect();
    let states = client.accounts(&ids).await?;
    let open: HashMap<_, _> = states
        .iter()
        .map(|state| (state.account.id, &state.account))
        .collect();
    let verdict = Verdict {
        outcome: Outcome::Accepted,
        position: None,
        earlier: true,
    };
    Ok(accounts
        .iter()
        .map(|account| (open.get(&account.id) == Some(&account)).then_some(verdict))
        .collect())
}
