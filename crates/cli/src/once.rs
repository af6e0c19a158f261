//! Idempotent writes: a command that is run again, in a new process, does not write anything twice.
//!
//! For transfers the client does this itself ([`Client::resubmit_by_id`]). An account counts as already
//! written if one with the same number and attributes exists. This module gives the commands one
//! interface for both.

use std::collections::HashMap;
use std::hash::Hash;

use mendlog_client::{Account, AccountId, Client, Outcome, Receipt, Result, Transfer, Uuid};
use serde::Serialize;

use crate::refusals::{transfer_verdict, why_not_opened};

/// The result of writing an item, in this run or an earlier one.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
pub struct WriteResult {
    /// Whether the item was accepted, and if not, why.
    pub outcome: Outcome,
    /// The item's log position. `None` for an account that was opened earlier, whose position the
    /// ledger does not report.
    pub position: Option<u64>,
    /// Whether an earlier run wrote the item.
    pub earlier: bool,
    /// What an accepted sweep moved.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub moved: Option<u64>,
}

impl WriteResult {
    /// The result of a line that was not sent, since it waits for marks after a restore, or depends on one that does.
    pub const HELD_BACK: Self = Self {
        outcome: Outcome::NotSent,
        position: None,
        earlier: false,
        moved: None,
    };
}

impl From<Receipt> for WriteResult {
    fn from(receipt: Receipt) -> Self {
        Self {
            outcome: receipt.outcome,
            position: Some(receipt.position),
            earlier: receipt.earlier,
            moved: receipt.moved,
        }
    }
}

/// Something that can be written idempotently: an account or a transfer.
pub trait Item: Sized {
    /// The type of the item's ID.
    type Id: Copy + Eq + Hash + std::fmt::Display;
    /// Whether a different item that already has this ID may have moved money.
    const MOVES_MONEY: bool;

    /// The item's ID.
    fn id(&self) -> Self::Id;
    /// Whether the item is chained to the next one.
    fn is_linked(&self) -> bool;
    /// Whether the item is a post, whose refusal leaves its hold open.
    fn is_post(&self) -> bool {
        false
    }
    /// Says why the ledger refused the item.
    fn verdict(&self, refusal: Outcome) -> String;
    /// Writes each of `items` that has not been written before, and returns a result for every
    /// item. There must be from 1 to 10,000 items.
    async fn write(client: &Client, items: &[Self]) -> Result<Vec<WriteResult>>;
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

    fn is_post(&self) -> bool {
        self.may_leave_hold_open(None)
    }

    fn verdict(&self, refusal: Outcome) -> String {
        transfer_verdict(self, refusal)
    }

    async fn write(client: &Client, transfers: &[Self]) -> Result<Vec<WriteResult>> {
        Ok(client
            .resubmit_by_id(transfers)
            .await?
            .into_iter()
            .map(WriteResult::from)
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

    fn verdict(&self, refusal: Outcome) -> String {
        why_not_opened(refusal)
    }

    async fn write(client: &Client, accounts: &[Self]) -> Result<Vec<WriteResult>> {
        // Look the accounts up first, so that a second run does not fill the log with refusals.
        let mut results = already_open(client, accounts).await?;
        let new: Vec<usize> = (0..accounts.len())
            .filter(|&index| results[index].is_none())
            .collect();
        if !new.is_empty() {
            let receipts = client
                .create_accounts(new.iter().map(|&index| accounts[index].clone()).collect())
                .await?;
            // Look again after a duplicate: the last request of an interrupted run may have
            // committed since the first look-up.
            if receipts.outcomes.contains(&Outcome::DuplicateId) {
                results = already_open(client, accounts).await?;
            }
            for (index, receipt) in new.into_iter().zip(receipts.iter()) {
                let earlier = results[index].filter(|_| receipt.outcome == Outcome::DuplicateId);
                results[index] = Some(earlier.unwrap_or(receipt.into()));
            }
        }
        Ok(results
            .into_iter()
            .map(|result| result.expect("each account was found or sent"))
            .collect())
    }
}

/// For each account, returns a result of "accepted earlier" if the account is open with the same
/// attributes, and otherwise `None`.
async fn already_open(client: &Client, accounts: &[Account]) -> Result<Vec<Option<WriteResult>>> {
    let ids: Vec<AccountId> = accounts.iter().map(|account| account.id).collect();
    let states = client.accounts(&ids).await?;
    let open: HashMap<_, _> = states
        .iter()
        .filter(|state| !state.closed)
        .map(|state| (state.account.id, &state.account))
        .collect();
    let result = WriteResult {
        moved: None,
        outcome: Outcome::Accepted,
        position: None,
        earlier: true,
    };
    Ok(accounts
        .iter()
        .map(|account| (open.get(&account.id) == Some(&account)).then_some(result))
        .collect())
}
