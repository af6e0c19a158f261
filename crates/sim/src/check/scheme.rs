//! The reference model's version of the payment scheme, as `ledger.proto` describes it: banks'
//! statuses, net debit caps and settlement totals, and returned payments. A failed chain of
//! transfers rolls this state back.

use std::collections::{BTreeMap, BTreeSet};

use mendlog_base::Timestamp;
use mendlog_ledger::{
    AccountRange, AccountState, BankId, BankStatus, Caller, Currency, Original, Outcome, Totals,
};

use crate::seconds;

/// How long after a payment it can still be returned, in seconds.
const RETURN_SECONDS: u64 = 30 * 24 * 3600;

#[derive(Clone, Default)]
pub(super) struct SchemeModel {
    pub statuses: BTreeMap<BankId, BankStatus>,
    pub own_accounts: BTreeMap<BankId, u64>,
    pub ranges: BTreeMap<BankId, AccountRange>,
    pub caps: BTreeMap<(BankId, Currency), u64>,
    /// Each bank's payment totals in each currency, for the open settlement cycle.
    pub totals: BTreeMap<(BankId, Currency), Totals>,
    /// Every accepted return: the payment that it returns, the return's sender, and the amount
    /// returned.
    pub returns: Vec<(Original, Caller, u64)>,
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
            .filter(|it| it.1 == caller && !is_too_late(it.0, now))
            .count() as u64
    }
}

/// Whether a payment is too old to return at `now`.
pub(super) fn is_too_late(original: Original, now: Timestamp) -> bool {
    original.time + seconds(RETURN_SECONDS) < now
}
