//! The model's rules for accounts, controls and transfers, which change only [`Money`].

use std::collections::BTreeSet;

use mendlog_base::{Level, Timestamp};
use mendlog_ledger::{
    Account, AccountId, AccountRange, AccountState, AccountStatus, BankId, BankPosition,
    BankStatus, Caller, Control, Currency, Limit, Outcome, StoreName, Transfer, TransferKind,
};

use super::{BANK_RANGE, Money, bank_of, date_in, deadline_of, hold_name, moves_money, owns};

impl Money {
    pub(super) fn open(&mut self, caller: Caller, account: Account) -> Outcome {
        if self.accounts.contains_key(&account.id) {
            return Outcome::DuplicateId;
        }
        if let Caller::Bank(bank) = caller {
            let is_admitted = self.currencies(bank).contains(&account.currency);
            if account.bank != bank || account.overdraft_limit > 0 || !is_admitted {
                return Outcome::NotPermitted;
            }
            let [first, last] = AccountRange::ends(self.scheme.ranges.get(&bank).copied());
            if self.level >= Level::SAFEGUARDS && !(first..=last).contains(&account.id.0) {
                return Outcome::NotPermitted;
            }
            if self.scheme.status(bank) != BankStatus::Active {
                return Outcome::BankSuspended;
            }
            let quota = self.limit(Some(bank), Limit::OwnAccounts);
            let opened = self.scheme.own_accounts.entry(bank).or_default();
            if *opened >= quota {
                return Outcome::TooManyAccounts;
            }
            *opened += 1;
        }
        let state = AccountState {
            account,
            balance: 0,
            held: 0,
            status: AccountStatus::default(),
        };
        self.accounts.insert(account.id, state);
        Outcome::Accepted
    }

    /// The currencies in which a bank has an account.
    pub(super) fn currencies(&self, bank: BankId) -> BTreeSet<Currency> {
        let accounts = self.accounts.values().map(|state| state.account);
        accounts
            .filter(|it| it.bank == bank)
            .map(|it| it.currency)
            .collect()
    }

    pub(super) fn position(&self, bank: BankId, currency: Currency) -> BankPosition {
        let counts = |hold: &Transfer| {
            let [debit, credit] = [hold.debit, hold.credit].map(|id| self.accounts[&id].account);
            debit.bank == bank && credit.bank != bank && debit.currency == currency
        };
        let holds = self
            .open_holds
            .values()
            .map(|(_, hold, _)| hold)
            .filter(|hold| counts(hold));
        BankPosition {
            totals: self.scheme.totals(bank, currency),
            held: holds.map(|hold| u128::from(hold.amount)).sum(),
            unsettled: (self.scheme.debts_of(bank))
                .filter(|it| it.currency == currency)
                .map(|it| it.amount)
                .sum(),
            cap: self.scheme.caps.get(&(bank, currency)).copied(),
        }
    }

    /// Whether paying or holding `amount` from `debit` to `credit` would take the debit account's
    /// bank over its net debit cap. From level 3, the bank's holds alone must fit in the cap too.
    fn passes_cap(&self, debit: Account, credit: Account, amount: i128, is_hold: bool) -> bool {
        let Some(&cap) = self.scheme.caps.get(&(debit.bank, debit.currency)) else {
            return false;
        };
        let BankPosition {
            totals,
            held,
            unsettled,
            ..
        } = self.position(debit.bank, debit.currency);
        let lasting = held + unsettled + amount as u128;
        let owed = totals.sent + lasting;
        let holds_too_much = is_hold && self.level >= Level::SAFEGUARDS && lasting > cap.into();
        debit.bank != credit.bank && (owed > totals.received + u128::from(cap) || holds_too_much)
    }

    fn amend(&mut self, id: AccountId, change: impl FnOnce(&mut AccountState)) -> Outcome {
        let Some(&(mut state)) = self.accounts.get(&id) else {
            return Outcome::AccountNotFound;
        };
        if state.status.closed {
            return Outcome::AccountClosed;
        }
        change(&mut state);
        if state.status.closed && (state.balance != 0 || state.held != 0) {
            return Outcome::AccountNotEmpty;
        }
        self.accounts.insert(id, state);
        Outcome::Accepted
    }

    /// Changes a bank's status. Changing it to `Releasing` also makes every hold that debits one of
    /// the bank's accounts due at `time`, unless it is due already. A bank cannot leave `Releasing`
    /// while such a hold is still open.
    fn set_status(&mut self, bank: BankId, status: BankStatus, time: Timestamp) -> Outcome {
        let was_releasing = self.scheme.status(bank) == BankStatus::Releasing;
        for (_, hold, deadline) in self.open_holds.values_mut() {
            if self.accounts[&hold.debit].account.bank != bank {
                continue;
            }
            if status == BankStatus::Releasing {
                *deadline = time.min(*deadline);
            } else if was_releasing {
                return Outcome::ReleaseInProgress;
            }
        }
        self.scheme.statuses.insert(bank, status);
        Outcome::Accepted
    }

    fn drop_store(&mut self, name: StoreName, cancel: bool) -> Outcome {
        match self.stores.iter_mut().find(|it| it.0 == name) {
            Some((_, is_in_use)) => *is_in_use = cancel,
            _ => return Outcome::NotPermitted,
        }
        Outcome::Accepted
    }

    pub(super) fn control(&mut self, caller: Caller, time: Timestamp, control: Control) -> Outcome {
        let is_own =
            matches!(control, Control::SetReceiving { bank, .. } if caller == Caller::Bank(bank));
        let is_own_mark = matches!(control, Control::SetLimit(it)
            if self.level >= Level::V7
                && it.limit == Limit::Reconciled
                && it.bank.map(Caller::Bank) == Some(caller)
                && it.value.is_some_and(|it| it == self.incarnation || self.since_loss.contains(&it)));
        if caller != Caller::Operator && !is_own && !is_own_mark {
            return Outcome::NotPermitted;
        }
        match control {
            Control::SetLimit(it) if it.limit == Limit::IdWithDate && self.level >= Level::V6 => {
                return Outcome::NotPermitted;
            }
            Control::SetLimit(change) => {
                self.limit_changes.push(change);
                if change.limit == Limit::ReturnDays {
                    self.scheme
                        .return_days
                        .push((time, change.value.unwrap_or(30)));
                }
            }
            Control::SetReceiving {
                bank,
                firm_only,
                signed_off,
            } => {
                assert!(self.level >= Level::V4, "{control:?} was logged too soon");
                let choices = self.scheme.receiving.entry(bank).or_default();
                choices.firm_only = firm_only.unwrap_or(choices.firm_only);
                choices.signed_off = signed_off.unwrap_or(choices.signed_off);
            }
            Control::Restored(restored) => {
                self.incarnation = restored.incarnation;
                self.closed = true;
                if !self.since_loss.is_empty() {
                    self.since_loss.push(restored.incarnation);
                }
                self.stores.clear();
            }
            Control::GaveUp(_) => {
                assert!(self.level >= Level::V4, "{control:?} was logged too soon")
            }
            Control::Open { incarnation } if incarnation == self.incarnation => {
                if self.closed && self.since_loss.first() == Some(&incarnation) {
                    self.opened_at = Some(time).filter(|_| self.level >= Level::V7);
                }
                self.closed = false;
            }
            Control::SetAccess { .. }
            | Control::RequireApproval { .. }
            | Control::WithdrawProposal(_)
            | Control::MemberAddress { .. }
            | Control::AcceptArchiveLoss { .. }
            | Control::BeginLoading { .. }
            | Control::EndLoading
            | Control::CloseCycle { .. } => {}
            Control::RaiseLevel(level) => self.level = self.level.max(level),
            Control::SetAccountRange { bank, range } => {
                assert!(
                    self.level >= Level::SAFEGUARDS,
                    "{control:?} was logged too soon"
                );
                return self.scheme.set_range(bank, range);
            }
            Control::FreezeAccount {
                account,
                debits,
                credits,
            } => {
                return self.amend(account, |state| {
                    state.status.debits_frozen = debits;
                    state.status.credits_frozen = credits;
                });
            }
            Control::SetFrozen {
                account,
                debits,
                credits,
            } => {
                assert!(self.level >= Level::V7, "{control:?} was logged too soon");
                return self.amend(account, |state| {
                    let status = &mut state.status;
                    status.debits_frozen = debits.unwrap_or(status.debits_frozen);
                    status.credits_frozen = credits.unwrap_or(status.credits_frozen);
                });
            }
            Control::CloseAccount(account) => {
                return self.amend(account, |state| state.status.closed = true);
            }
            Control::SetOverdraftLimit { account, limit } => {
                return self.amend(account, |state| state.account.overdraft_limit = limit);
            }
            Control::SetBankStatus { bank, status } => return self.set_status(bank, status, time),
            Control::SetNetDebitCap {
                bank,
                currency,
                cap,
            } => {
                self.scheme.caps.remove(&(bank, currency));
                self.scheme
                    .caps
                    .extend(cap.map(|cap| ((bank, currency), cap)));
            }
            Control::SettleCycle(paid) => {
                assert!(self.level >= Level::V6, "{control:?} was logged too soon");
                return self.scheme.settle(paid);
            }
            Control::DropStore { name, cancel } => return self.drop_store(name, cancel),
            Control::Archived { .. }
            | Control::RecordStore(_)
            | Control::Members(_)
            | Control::MemberKey(_)
            | Control::Machines(_)
            | Control::AcceptDisks { .. }
            | Control::SetIdWindow(_)
            | Control::MoveHorizon(_)
            | Control::AllowDates { .. } => {
                unreachable!("no request has {control:?}")
            }
            Control::Open { .. } => return Outcome::NotPermitted,
        }
        Outcome::Accepted
    }

    pub(super) fn setting(&self, bank: Option<BankId>, limit: Limit) -> Option<u64> {
        self.limit_changes
            .iter()
            .filter(|_| limit != Limit::IdWithDate || self.level < Level::V6)
            .rfind(|change| change.bank == bank && change.limit == limit)?
            .value
    }

    pub(super) fn limit(&self, bank: Option<BankId>, limit: Limit) -> u64 {
        self.setting(bank, limit)
            .or(self
                .setting(None, limit)
                .filter(|_| limit != Limit::Reconciled))
            .unwrap_or_else(|| match limit {
                Limit::UndatedIds if self.level >= Level::V7 && bank.is_some() => {
                    let total = self.limit(None, Limit::TotalUndatedIds);
                    (total - total / 5).max(self.limit(bank, Limit::ReservedUndatedIds))
                }
                Limit::UndatedIds if self.level >= Level::V6 => self
                    .limit(None, Limit::TotalUndatedIds)
                    .max(self.limit(bank, Limit::ReservedUndatedIds)),
                _ => limit.built_in(),
            })
    }

    /// The bank that sent each open hold, leaving out the operator's.
    pub(super) fn hold_senders(&self) -> impl Iterator<Item = BankId> {
        self.open_holds
            .values()
            .filter_map(|&(sender, ..)| match sender {
                Caller::Bank(bank) => Some(bank),
                Caller::Operator => None,
            })
    }

    /// The number of open holds that `bank` has placed. With `None`, the number that all banks have
    /// placed.
    pub(super) fn holds_of(&self, bank: Option<BankId>) -> u64 {
        self.hold_senders()
            .filter(|&sender| bank.is_none_or(|bank| bank == sender))
            .count() as u64
    }

    fn is_at_hold_limit(&self, caller: Caller) -> bool {
        let Caller::Bank(bank) = caller else {
            return false;
        };
        let has_reached = |limit| self.holds_of(Some(bank)) >= self.limit(Some(bank), limit);
        let own_setting = self.setting(Some(bank), Limit::OpenHolds);
        let setting = own_setting.or(self.setting(None, Limit::OpenHolds));
        let kept_for_others = match setting {
            None if self.level >= Level::V7 => 2 * self.holds_of(Some(bank)),
            _ => 0,
        };
        let total_reached =
            self.holds_of(None) + kept_for_others >= self.limit(None, Limit::TotalOpenHolds);
        has_reached(Limit::OpenHolds) || has_reached(Limit::ReservedHolds) && total_reached
    }

    /// Remembers the hold of a void that found none, if the void may be from before the last restore.
    pub(super) fn note_lost_void(&mut self, caller: Caller, void: Transfer) {
        let (TransferKind::Void { hold, .. }, Some(opened_at)) = (void.kind, self.opened_at) else {
            return;
        };
        let mark = self.setting(bank_of(caller), Limit::Reconciled);
        let is_old = match date_in(void.id).or(void.created_at.filter(|_| void.named_by_date)) {
            Some(date) if date <= opened_at => true,
            Some(date) if date > opened_at + std::time::Duration::from_secs(26 * 3600) => false,
            _ => !void.linked && !mark.is_some_and(|it| self.since_loss.contains(&it)),
        };
        let debit = self.accounts[&void.debit];
        if is_old && owns(caller, debit) {
            self.lost_voids.insert((debit.account.bank, hold));
        }
    }

    /// Gives a sweep the amount that it comes to now. If that is nothing, it is tried with 1, and refused.
    pub(super) fn size_sweep(&self, transfer: Transfer) -> Transfer {
        let Some(most) = transfer.terms.up_to else {
            return transfer;
        };
        let mut bounds = vec![i128::from(most.get())];
        let debit = self.accounts.get(&transfer.debit);
        bounds.extend(debit.map(|it| i128::from(it.balance) - i128::from(it.held)));
        if let TransferKind::Return { original, .. } = transfer.kind {
            bounds.push(i128::from(original.amount) - self.scheme.returned(original) as i128);
        }
        Transfer {
            amount: bounds.into_iter().min().map_or(1, |it| it.max(1) as u64),
            ..transfer
        }
    }

    /// Applies one transfer. `chain_total` is the amount that the transfer's chain moves or holds,
    /// up to and including this transfer. `is_genuine` says whether the transfer is a return of a
    /// real payment.
    pub(super) fn transfer(
        &mut self,
        caller: Caller,
        time: Timestamp,
        transfer: Transfer,
        chain_total: i128,
        is_genuine: bool,
    ) -> Outcome {
        let accounts = (
            self.accounts.get(&transfer.debit),
            self.accounts.get(&transfer.credit),
        );
        let (Some(&(mut debit)), Some(&(mut credit))) = accounts else {
            return Outcome::AccountNotFound;
        };
        if let Some(refusal) = self.refusal(
            (caller, time),
            transfer,
            debit,
            credit,
            chain_total,
            is_genuine,
        ) {
            return refusal;
        }
        if let Some((_, hold, _)) = transfer
            .kind
            .closes()
            .and_then(|_| self.open_holds.remove(&hold_name(transfer)))
        {
            debit.held -= hold.amount;
        }
        if let Some(deadline) = deadline_of(transfer, time) {
            debit.held += transfer.amount;
            self.post_before
                .retain(|name, _| self.open_holds.contains_key(name));
            self.post_before.insert(hold_name(transfer), deadline);
            self.open_holds
                .insert(hold_name(transfer), (caller, transfer, deadline));
        }
        if moves_money(transfer) {
            debit.balance -= transfer.amount as i64;
            credit.balance += transfer.amount as i64;
            let Account { bank, currency, .. } = debit.account;
            if bank != credit.account.bank
                && transfer.kind != TransferKind::Funding
                && !transfer.loaded
            {
                self.scheme
                    .pay(bank, credit.account.bank, currency, transfer.amount);
            }
        }
        if let TransferKind::Return { original, .. } = transfer.kind {
            self.scheme
                .returns
                .push((original, caller, transfer.amount));
        }
        self.accounts
            .extend([(transfer.debit, debit), (transfer.credit, credit)]);
        Outcome::Accepted
    }

    /// The reason to refuse a transfer, if any. If several reasons apply, returns the first in
    /// `ledger.proto`'s order.
    fn refusal(
        &self,
        (caller, time): (Caller, Timestamp),
        transfer: Transfer,
        debit: AccountState,
        credit: AccountState,
        chain_total: i128,
        is_genuine: bool,
    ) -> Option<Outcome> {
        let closes = transfer.kind.closes();
        let amount = i128::from(transfer.amount);
        let named = self.open_holds.get(&hold_name(transfer));
        let own = || {
            self.open_holds
                .values()
                .find(|(sender, hold, _)| (*sender, Some(hold.id)) == (caller, closes))
        };
        let hold = match transfer.kind {
            TransferKind::Immediate
            | TransferKind::Funding
            | TransferKind::Hold { .. }
            | TransferKind::FirmHold { .. }
            | TransferKind::Return { .. }
            | TransferKind::Note => None,
            TransferKind::Post { .. } if self.level >= Level::V4 => named
                .or_else(own)
                .filter(|it| time < self.post_before[&hold_name(it.1)]),
            TransferKind::Post { .. } | TransferKind::Void { .. } => named.or_else(own),
            TransferKind::Expire { .. } => named.filter(|&&(.., deadline)| deadline <= time),
        };
        let hold = hold.map(|&(_, hold, _)| hold);
        let closes_firm = hold.is_some() && named.is_some_and(|it| it.1.kind.is_firm());
        let lacks_reason = matches!(transfer.kind, TransferKind::Void { reason, .. } if reason.as_str().is_empty());
        let is_firm = transfer.kind.is_firm();
        let is_funding = transfer.kind == TransferKind::Funding;
        assert!(
            !(is_firm || is_funding) || self.level >= Level::V4,
            "{transfer:?} was logged too soon"
        );
        let receiving_refusal = self
            .scheme
            .receiving_refusal(credit.account.bank, transfer)
            .filter(|_| debit.account.bank != credit.account.bank && !transfer.loaded);
        let fits = |hold: Transfer| {
            let in_part = moves_money(transfer) && transfer.amount < hold.amount && !closes_firm;
            (hold.debit, hold.credit) == (transfer.debit, transfer.credit)
                && (in_part || transfer.amount == hold.amount)
        };
        let has_terms = transfer.terms != mendlog_ledger::Terms::NONE;
        assert!(
            !has_terms || self.level >= Level::V6,
            "{transfer:?} was logged too soon"
        );
        let overdraft = if has_terms {
            0
        } else {
            debit.account.overdraft_limit
        };
        let available = i128::from(debit.balance) - i128::from(debit.held) + i128::from(overdraft);
        let mut thawed = debit;
        thawed.status.debits_frozen &= !transfer.terms.despite_freeze;
        let room = i128::from(i64::MAX) - i128::from(credit.balance);
        let overdrawn = amount + i128::from(debit.held) - i128::from(debit.balance);
        let beyond_banks = chain_total > BANK_RANGE || closes.is_none() && overdrawn > BANK_RANGE;
        let is_release = closes.is_some() && !moves_money(transfer);
        let status_refusal = self
            .scheme
            .status_refusal(caller, thawed, credit)
            .filter(|_| !is_release);
        let original = match transfer.kind {
            TransferKind::Return { original, .. } => Some(original),
            _ => None,
        };
        let is_at_return_limit = |original| match caller {
            Caller::Bank(bank) if self.scheme.returned(original) == 0 => {
                self.scheme.returned_payments(caller, time)
                    >= self.limit(Some(bank), Limit::ReturnedPayments)
            }
            _ => false,
        };
        let is_hold = deadline_of(transfer, time).is_some();
        let refusals = [
            (
                Outcome::NotPermitted,
                !(owns(caller, debit) || closes.is_some() && owns(caller, credit))
                    || (is_funding || transfer.terms.despite_freeze) && caller != Caller::Operator,
            ),
            (
                Outcome::CurrencyMismatch,
                debit.account.currency != credit.account.currency,
            ),
            (Outcome::HoldNotOpen, closes.is_some() && hold.is_none()),
            (
                Outcome::HoldNotOpen,
                is_hold && self.lost_voids.contains(&(debit.account.bank, transfer.id)),
            ),
            (Outcome::NotPermitted, closes_firm && !owns(caller, credit)),
            (Outcome::HoldMismatch, closes_firm && lacks_reason),
            (Outcome::HoldMismatch, hold.is_some_and(|hold| !fits(hold))),
            (
                status_refusal.unwrap_or(Outcome::Accepted),
                status_refusal.is_some(),
            ),
            (
                Outcome::DeadlinePassed,
                is_firm && deadline_of(transfer, time) <= Some(time),
            ),
            (
                receiving_refusal.unwrap_or(Outcome::Accepted),
                receiving_refusal.is_some(),
            ),
            (
                Outcome::ReturnTooLate,
                original.is_some_and(|it| self.scheme.is_too_late(it, time)),
            ),
            (Outcome::OriginalNotFound, original.is_some() && !is_genuine),
            (
                Outcome::ReturnExceedsOriginal,
                original
                    .is_some_and(|it| self.scheme.returned(it) + amount as u128 > it.amount.into()),
            ),
            (
                Outcome::InsufficientFunds,
                closes.is_none() && amount > available && !transfer.loaded,
            ),
            (
                Outcome::Overflow,
                transfer.loaded && closes.is_none() && overdrawn > i64::MAX.into(),
            ),
            (Outcome::Overflow, moves_money(transfer) && amount > room),
            (
                Outcome::Overflow,
                caller != Caller::Operator && beyond_banks,
            ),
            (Outcome::NotPermitted, transfer.is_long_hold()),
            (
                Outcome::TooManyHolds,
                is_hold && self.is_at_hold_limit(caller),
            ),
            (Outcome::HoldIdInUse, is_hold && named.is_some()),
            (
                Outcome::NetDebitCapExceeded,
                closes.is_none()
                    && !is_funding
                    && !transfer.loaded
                    && self.passes_cap(debit.account, credit.account, amount, is_hold),
            ),
            (
                Outcome::TooManyReturns,
                original.is_some_and(is_at_return_limit),
            ),
        ];
        // Only the first two apply to a note.
        let is_note = transfer.kind == TransferKind::Note;
        refusals
            .into_iter()
            .take(if is_note { 2 } else { usize::MAX })
            .find_map(|(outcome, applies)| applies.then_some(outcome))
    }
}
