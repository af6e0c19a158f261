//! What banks owe from settlement cycles that are closed and not yet settled.
//!
//! While [`Limit::UnsettledCycles`](crate::Limit::UnsettledCycles) is above 0, closing a cycle turns each
//! net debit into a [`Debt`]. A debt counts against its bank's cap until the operator records its
//! settlement. A net credit frees no cap, because the bank has not been paid it yet.

use std::collections::BTreeMap;

use mendlog_base::varint;

use super::{keys_of, put_sum, take_count, take_sum};
use crate::codec::{take_array, take_u32};
use crate::{BankId, Currency, Settlement};

/// A bank's net debit in one currency, in a closed cycle whose settlement has not been recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Debt {
    /// The cycle's number.
    pub cycle: u64,
    /// The bank that owes.
    pub bank: BankId,
    /// The currency.
    pub currency: Currency,
    /// What the bank sent in the cycle, less what it received. Never 0.
    pub amount: u128,
}

impl Debt {
    pub(crate) fn key(&self) -> (u64, BankId, Currency) {
        (self.cycle, self.bank, self.currency)
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        varint::put(out, self.cycle);
        varint::put(out, self.bank.0.into());
        out.extend_from_slice(&self.currency.0);
        put_sum(out, self.amount);
    }

    pub(crate) fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            cycle: take_count(bytes)?,
            bank: BankId(take_u32(bytes)?),
            currency: Currency(take_array(bytes)?),
            amount: take_sum(bytes).filter(|&amount| amount > 0)?,
        })
    }
}

/// The debts of each unsettled cycle, by bank and then currency. A cycle with none is absent.
#[derive(Default)]
pub(crate) struct Debts(BTreeMap<u64, BTreeMap<(BankId, Currency), Debt>>);

impl Debts {
    /// How many cycles have a debt.
    pub fn cycles(&self) -> u64 {
        self.0.len() as u64
    }

    /// All debts, by cycle, bank and currency.
    pub fn iter(&self) -> impl Iterator<Item = &Debt> {
        self.0.values().flat_map(BTreeMap::values)
    }

    /// One bank's debts, by cycle and then currency.
    pub fn of(&self, bank: BankId) -> Vec<Debt> {
        let cycles = self.0.values();
        let debts = cycles.flat_map(|debts| debts.range(keys_of(bank)));
        debts.map(|(_, &debt)| debt).collect()
    }

    /// Adds a debt that is not there yet.
    pub fn add(&mut self, debt: Debt) {
        let debts = self.0.entry(debt.cycle).or_default();
        debts.insert((debt.bank, debt.currency), debt);
    }

    /// Removes and returns the debts that `settlement` covers.
    pub fn settle(&mut self, settlement: Settlement) -> Vec<Debt> {
        let Some(debts) = self.0.get_mut(&settlement.cycle) else {
            return Vec::new();
        };
        let first = keys_of(settlement.bank.unwrap_or(BankId(0)));
        let last = keys_of(settlement.bank.unwrap_or(BankId(u32::MAX)));
        let is_covered = |debt: &Debt| settlement.currency.is_none_or(|it| it == debt.currency);
        let settled = debts.extract_if(*first.start()..=*last.end(), |_, debt| is_covered(debt));
        let settled = settled.map(|(_, debt)| debt).collect();
        if debts.is_empty() {
            self.0.remove(&settlement.cycle);
        }
        settled
    }
}
