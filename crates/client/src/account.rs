//! The [`Account`] types, and their conversion to and from the API's messages.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use mendlog_api as api;
use serde::{Deserialize, Serialize};

/// An account number. It is never 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AccountId(pub u64);

impl fmt::Display for AccountId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for AccountId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        text.parse().map(Self)
    }
}

/// An account's attributes. Only its overdraft limit can change once it is open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Account {
    /// The account number, chosen by whoever opens the account.
    pub id: AccountId,
    /// The number of the bank that owns the account. It is never 0.
    pub bank: u32,
    /// The currency code: three capital letters, as in ISO 4217.
    pub currency: String,
    /// How far below zero the balance may go once open holds are subtracted, in the currency's
    /// minor units.
    pub overdraft_limit: u64,
}

impl Account {
    /// An account that cannot be overdrawn.
    pub fn new(id: AccountId, bank: u32, currency: impl Into<String>) -> Self {
        Self {
            id,
            bank,
            currency: currency.into(),
            overdraft_limit: 0,
        }
    }

    /// Allows the account to be overdrawn. Money enters a ledger through such accounts.
    pub fn with_overdraft_limit(self, overdraft_limit: u64) -> Self {
        Self {
            overdraft_limit,
            ..self
        }
    }

    pub(crate) fn to_wire(&self) -> api::Account {
        api::Account {
            id: self.id.0,
            bank: self.bank,
            currency: self.currency.clone(),
            overdraft_limit: self.overdraft_limit,
            ..Default::default()
        }
    }

    pub(crate) fn from_wire(wire: &api::AccountView) -> Self {
        Self::new(AccountId(wire.id), wire.bank, wire.currency)
            .with_overdraft_limit(wire.overdraft_limit)
    }
}

/// An account with its balance. Amounts are in the currency's minor units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AccountState {
    /// The account's attributes, with the overdraft limit that is now in force.
    #[serde(flatten)]
    pub account: Account,
    /// Total credits minus total debits.
    pub balance: i64,
    /// The sum of the open holds that debit the account.
    pub held: u64,
    /// Whether the operator has stopped money from leaving the account.
    pub debits_frozen: bool,
    /// Whether the operator has stopped money from entering the account.
    pub credits_frozen: bool,
    /// Whether the operator has closed the account.
    pub closed: bool,
}

impl AccountState {
    /// The most that the balance, the open holds and the overdraft limit allow to be debited now.
    /// This ignores freezes and net debit caps, and is negative if the account is beyond its
    /// overdraft limit.
    pub fn available(&self) -> i128 {
        i128::from(self.balance) - i128::from(self.held) + i128::from(self.account.overdraft_limit)
    }

    pub(crate) fn from_wire(wire: &api::AccountStateView) -> Self {
        Self {
            account: Account::from_wire(&wire.account),
            balance: wire.balance,
            held: wire.held,
            debits_frozen: wire.debits_frozen,
            credits_frozen: wire.credits_frozen,
            closed: wire.closed,
        }
    }
}
