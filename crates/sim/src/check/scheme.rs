//! The reference model's version of the payment scheme, as `ledger.proto` describes it: banks'
//! statuses, net debit caps and settlement totals, and returned payments. A failed chain of
//! transfers rolls this state back.

use std::collections::{BTreeMap, BTreeSet};

use mendlog_base::Timestamp;
use mendlog_ledger::{
    AccountRange, AccountState, BankId, BankStatus, Caller, Currency, Debt, Original, Outcome,
    Receiving, Settlement, Totals, Transfer, TransferKind,
};

use crate::seconds;

#[derive(Clone, Default)]
pub(super) struct SchemeModel {
    pub statuses: BTreeMap<BankId, BankStatus>,
    pub own_accounts: BTreeMap<BankId, u64>,
    pub ranges: BTreeMap<BankId, AccountRange>,
    pub caps: BTreeMap<(BankId, Currency), u64>,
    /// Each bank's payment totals in each currency, for the open settlement cycle.
    pub totals: BTreeMap<(BankId, Currency), Totals>,
    /// The net debits of closed cycles that have not been settled, oldest first.
    pub debts: Vec<Debt>,
    /// Every accepted return: the payment that it returns, the return's sender, and the amount
    /// returned.
    pub returns: Vec<(Original, Caller, u64)>,
    /// Each change of the period for returns: its time, and the new number of days.
    pub return_days: Vec<(Timestamp, u64)>,
    pub receiving: BTreeMap<BankId, Receiving>,
}

impl SchemeModel {
    pub fn status(&self, bank: BankId) -> BankStatus {
        self.statuses
            .get(&bank)
            .copied()
            .unwrap_or(BankStatus::Active)
    }

    pub fn totals(&self, bank: BankId, currency: Currency) -> Totals {
        let totals = self.totals.get(&(bank, currency)).copied();
        totals.unwrap_or(Totals::zero(bank, currency))
    }

    /// Replaces a bank's range of account numbers, unless the new one overlaps another bank's.
    pub fn set_range(&mut self, bank: BankId, range: Option<AccountRange>) -> Outcome {
        let Some(range) = range else {
            self.ranges.remove(&bank);
            return Outcome::Accepted;
        };
        let is_apart = |other: &AccountRange| other.last < range.first || other.first > range.last;
        if !self
            .ranges
            .iter()
            .all(|(&it, other)| it == bank || is_apart(other))
        {
            return Outcome::NotPermitted;
        }
        self.ranges.insert(bank, range);
        Outcome::Accepted
    }

    /// Takes the open cycle's totals, unless `most_unsettled` is above 0 and that many cycles have debts.
    pub fn close_cycle(&mut self, cycle: u64, most_unsettled: u64) -> Option<Vec<Totals>> {
        let unsettled = BTreeSet::from_iter(self.debts.iter().map(|it| it.cycle));
        if (1..=unsettled.len() as u64).contains(&most_unsettled) {
            return None;
        }
        let totals = Vec::from_iter(std::mem::take(&mut self.totals).into_values());
        for it in totals
            .iter()
            .filter(|it| most_unsettled > 0 && it.sent > it.received)
        {
            self.debts.push(Debt {
                cycle,
                bank: it.bank,
                currency: it.currency,
                amount: it.sent - it.received,
            });
        }
        Some(totals)
    }

    /// Removes the debts that `paid` covers.
    pub fn settle(&mut self, paid: Settlement) -> Outcome {
        let before = self.debts.len();
        self.debts.retain(|debt| {
            debt.cycle != paid.cycle
                || paid.bank.is_some_and(|bank| bank != debt.bank)
                || paid.currency.is_some_and(|code| code != debt.currency)
        });
        match self.debts.len() < before {
            true => Outcome::Accepted,
            false => Outcome::NotPermitted,
        }
    }

    pub fn debts_of(&self, bank: BankId) -> impl Iterator<Item = Debt> {
        self.debts.iter().copied().filter(move |it| it.bank == bank)
    }

    /// Counts a payment between two different banks.
    pub fn pay(&mut self, from: BankId, to: BankId, currency: Currency, amount: u64) {
        let mut payer = self.totals(from, currency);
        payer.sent += u128::from(amount);
        payer.sent_count += 1;
        let mut payee = self.totals(to, currency);
        payee.received += u128::from(amount);
        payee.received_count += 1;
        self.totals
            .extend([((from, currency), payer), ((to, currency), payee)]);
    }

    /// The refusal that `caller` gets for a transfer between these accounts because of a frozen
    /// account, a closed account or a suspended bank. A bank gets only `CounterpartyUnavailable` if
    /// the cause is on another bank's side. Returns `None` if none of those causes applies.
    pub fn status_refusal(
        &self,
        caller: Caller,
        debit: AccountState,
        credit: AccountState,
    ) -> Option<Outcome> {
        let mut refusals = BTreeSet::new();
        for (state, is_frozen) in [
            (debit, debit.status.debits_frozen),
            (credit, credit.status.credits_frozen),
        ] {
            let bank = state.account.bank;
            let is_own = caller == Caller::Operator || caller == Caller::Bank(bank);
            for (refusal, applies) in [
                (Outcome::AccountClosed, state.status.closed),
                (Outcome::AccountFrozen, is_frozen),
                (
                    Outcome::BankSuspended,
                    self.status(bank) != BankStatus::Active,
                ),
            ] {
                let shown = if is_own {
                    refusal
                } else {
                    Outcome::CounterpartyUnavailable
                };
                refusals.extend(applies.then_some(shown));
            }
        }
        refusals.first().copied()
    }

    /// The sum of a payment's returns.
    pub fn returned(&self, original: Original) -> u128 {
        let returns = self
            .returns
            .iter()
            .filter(|it| it.0.position == original.position);
        returns.map(|&(.., amount)| u128::from(amount)).sum()
    }

    /// How many payments count toward the limit on how many payments `caller` may have returned. A
    /// payment counts if `caller` sent its first return, and it is still recent enough to be
    /// returned.
    pub fn returned_payments(&self, caller: Caller, now: Timestamp) -> u64 {
        let mut seen = BTreeSet::new();
        let firsts = self.returns.iter().filter(|it| seen.insert(it.0.position));
        firsts
            .filter(|it| it.1 == caller && !self.has_aged_out(it.0, now))
            .count() as u64
    }

    /// Whether a payment is too old to return at `now`.
    pub fn is_too_late(&self, original: Original, now: Timestamp) -> bool {
        self.return_days.last().is_some_and(|it| it.1 == 0) || self.has_aged_out(original, now)
    }

    /// Whether a payment has ever been older than the period that was then in force.
    fn has_aged_out(&self, original: Original, now: Timestamp) -> bool {
        let periods = [30]
            .into_iter()
            .chain(self.return_days.iter().map(|it| it.1));
        let ends = self.return_days.iter().map(|it| it.0).chain([now]);
        periods
            .zip(ends)
            .any(|(days, end)| original.time + seconds(days.saturating_mul(24 * 3600)) < end)
    }

    pub fn receiving(&self, bank: BankId) -> Receiving {
        self.receiving.get(&bank).copied().unwrap_or_default()
    }

    /// The refusal that a transfer from another bank gets because of what `payee` has chosen.
    pub fn receiving_refusal(&self, payee: BankId, transfer: Transfer) -> Option<Outcome> {
        let Receiving {
            firm_only,
            signed_off,
        } = self.receiving(payee);
        match transfer.kind {
            TransferKind::FirmHold { .. } if signed_off => Some(Outcome::PayeeSignedOff),
            TransferKind::Immediate | TransferKind::Hold { .. } if firm_only || signed_off => {
                Some(Outcome::CounterpartyUnavailable)
            }
            _ => None,
        }
    }
}
