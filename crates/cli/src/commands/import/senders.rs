//! Works out who else could have sent the lines of a file.
//!
//! An account can be debited by its bank and by the operator. Each has its own transfer IDs, so the
//! ledger would pay a line once for each of them.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use mendlog_client::{AccountId, Client, Sender, Transfer};

use super::LINES_PER_REQUEST;
use crate::error::Result;

/// The caller's role, and the banks of the accounts that a file debits. The default suits a cluster
/// without TLS, which has only one sender.
#[derive(Default)]
pub struct Senders {
    is_bank: bool,
    banks: HashMap<AccountId, u32>,
}

impl Senders {
    /// Asks the cluster about the caller, and about the accounts that `lines` debit.
    pub async fn read(client: &Client, lines: &[Transfer]) -> Result<Self> {
        let is_bank = client.is_bank().await?;
        let debited: BTreeSet<AccountId> = lines.iter().map(|it| it.debit).collect();
        let mut banks = HashMap::new();
        for accounts in Vec::from_iter(debited).chunks(LINES_PER_REQUEST) {
            let states = client.accounts(accounts).await?;
            banks.extend(states.iter().map(|it| (it.account.id, it.account.bank)));
        }
        Ok(Self { is_bank, banks })
    }

    /// The bank of `account`, if the caller can debit it and the cluster has TLS.
    pub fn bank_of(&self, account: AccountId) -> Option<u32> {
        self.banks.get(&account).copied()
    }

    /// Notes the bank of an account that an earlier version of the file may have debited.
    pub fn add(&mut self, account: AccountId, bank: u32) {
        if !self.banks.is_empty() {
            self.banks.insert(account, bank);
        }
    }

    /// Whether the caller is a bank, and not the operator.
    pub fn is_bank(&self) -> bool {
        self.is_bank
    }

    /// The caller, as a look-up names it. The operator's look-up of its "own" IDs would fail for one
    /// that it has only repeated, and so hide every other line.
    pub fn own(&self) -> Sender {
        match self.is_bank {
            true => Sender::Own,
            false => Sender::Operator,
        }
    }

    /// Who, besides the caller, can debit the accounts of `bank`.
    pub fn other(&self, bank: u32) -> Sender {
        match self.is_bank {
            true => Sender::Operator,
            false => Sender::Bank(bank),
        }
    }

    /// What a message calls [that sender](Self::other).
    pub fn name_of_other(&self, bank: u32) -> String {
        match self.is_bank {
            true => "the operator".to_owned(),
            false => format!("bank {bank}"),
        }
    }

    /// The indexes of `lines`, by the bank that each debits. Lines that the caller cannot pay,
    /// because the account is another bank's or does not exist, are left out.
    pub fn by_bank(&self, lines: &[Transfer]) -> BTreeMap<u32, Vec<usize>> {
        let mut by_bank = BTreeMap::<u32, Vec<usize>>::new();
        for (index, line) in lines.iter().enumerate() {
            if let Some(&bank) = self.banks.get(&line.debit) {
                by_bank.entry(bank).or_default().push(index);
            }
        }
        by_bank
    }
}
