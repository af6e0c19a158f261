//! The payment scheme's rules: who may open accounts, the operator's controls on accounts and
//! banks, and the extra checks on a transfer for freezes, suspensions and returns. `rules.rs` calls
//! them.

use mendlog_base::hash_table::Slot;
use mendlog_base::{Level, Position, Timestamp};

use super::rules::{EntryContext, refuse_if};
use crate::accounts::{Amendment, Balances, Record};
use crate::banks::BankStanding;
use crate::{
    AcceptedReturn, Account, AccountId, AccountRange, BankId, BankPosition, BankState, BankStatus,
    Caller, Cycle, CycleStart, KeySeed, Ledger, Limit, MacKey, Original, Outcome, PreparedTransfer,
    RequestId, Transfer,
};

impl Ledger {
    /// Returns one bank's status and positions.
    pub fn bank_state(&self, bank: BankId) -> BankState {
        self.banks.state(bank)
    }

    /// Returns the state of every bank that has an account, a cap or a range of account numbers, or
    /// is not active.
    pub fn bank_states(&self) -> Vec<BankState> {
        self.banks.states()
    }

    /// Returns the settlement positions that have a net debit cap.
    pub fn capped_positions(&self) -> impl Iterator<Item = &BankPosition> {
        self.banks.positions().filter(|it| it.cap.is_some())
    }

    /// Returns where the open settlement cycle began.
    pub fn open_cycle(&self) -> CycleStart {
        self.banks.cycle
    }

    /// Removes and returns the settlement cycles that have been closed since the last call.
    /// Snapshots do not include closed cycles, so the caller must store them.
    pub fn take_closed_cycles(&mut self) -> Vec<Cycle> {
        std::mem::take(&mut self.banks.closed)
    }

    /// Derives the secret key that authenticates returnable payments (see [`Original::mac`]), if
    /// this is the operator's first request, and notes that a plan has left the ledger closed. Call this
    /// before applying each request.
    #[inline]
    pub fn note_request(&mut self, id: RequestId, time: Timestamp, seed: Option<&KeySeed>) {
        if self.restores.is_closed() && self.level >= Level::V6 {
            std::sync::Arc::make_mut(&mut self.restores).raise_fence(self.level, time);
        }
        // The refusals that a restore keeps have no seed and a public client ID.
        if self.restores.is_closed()
            && self.level >= Level::V5
            && id.kept_refusal(self.restores.incarnation()).is_some()
        {
            return;
        }
        // Nor have the requests with which a plan migrates the ledger.
        let is_plans =
            self.restores.is_closed() && id.client.0 as u64 == self.restores.incarnation();
        if is_plans && seed.is_none() {
            return;
        }
        if self.returns.key.is_none() && id.caller == Caller::Operator {
            self.returns.key = Some(MacKey::derive(id, time, seed));
        }
    }

    /// The secret key, once [`Self::note_request`] has derived it.
    pub fn key(&self) -> Option<MacKey> {
        self.returns.key
    }

    /// Returns the [`Original`], with its MAC, that a return of `payment` must carry. The caller
    /// must have verified that `payment` was accepted at this position and time.
    pub fn original(&self, payment: &Transfer, position: Position, time: Timestamp) -> Original {
        let mut original = Original {
            id: payment.id,
            position,
            time,
            amount: payment.amount,
            mac: 0,
        };
        original.mac = self.mac(&original, payment.debit, payment.credit);
        original
    }

    /// Returns how much of a payment has been returned. The total is forgotten, and reads as 0,
    /// once the payment [is too old](Self::return_deadline) to return.
    pub fn returned(&self, original: &Original) -> u64 {
        self.returns.returned(original)
    }

    /// The time from which a payment is too old to return, unless the period for returns changes.
    pub fn return_deadline(&self, original: &Original) -> Timestamp {
        self.returns.deadline(original.time, &self.limits)
    }

    /// Removes and returns the returns that have been accepted since the last call.
    pub fn take_accepted_returns(&mut self) -> Vec<AcceptedReturn> {
        std::mem::take(&mut self.returns.accepted)
    }

    /// Whether a return that quotes `original`, as a payment from `payer` to `payee`, could be
    /// believed at `now` or later. A raise of the level may come first, so the MAC of either rule counts.
    pub fn may_believe(
        &self,
        now: Timestamp,
        original: &Original,
        payer: AccountId,
        payee: AccountId,
    ) -> bool {
        let key = self.returns.key.unwrap_or_default();
        let incarnation = self.restores.sealed_in(original.position);
        let is_sealed = original.mac == self.mac(original, payer, payee)
            || original.mac == key.mac(original, payer, payee, incarnation);
        is_sealed && now < self.return_deadline(original)
    }

    /// Computes the message authentication code that proves that the ledger accepted the payment
    /// `original`, from `payer` to `payee`.
    fn mac(&self, original: &Original, payer: AccountId, payee: AccountId) -> u64 {
        let incarnation = match self.level >= Level::SAFEGUARDS {
            true => self.restores.sealed_in(original.position),
            false => self.restores.incarnation_at(original.position),
        };
        let key = self.returns.key.unwrap_or_default();
        key.mac(original, payer, payee, incarnation)
    }

    /// Opens an account, unless its ID is in use. A bank may open only its own accounts, with no
    /// overdraft, while it is active and within [`Limit::OwnAccounts`]. From level 3, the ID must
    /// also be in the bank's range.
    pub(super) fn open_account(&mut self, caller: Caller, account: Account) -> Result<(), Outcome> {
        if let Caller::Bank(bank) = caller {
            refuse_if(
                self.accounts.find(account.id).is_some(),
                Outcome::DuplicateId,
            )?;
            // A bank may open accounts only in currencies in which it already has an account.
            // Otherwise the bank could evade its net debit caps by choosing a currency for which
            // the operator has set no cap.
            let is_admitted = self.banks.has_account(bank, account.currency);
            let is_permitted = account.bank == bank && account.overdraft_limit == 0 && is_admitted;
            refuse_if(!is_permitted, Outcome::NotPermitted)?;
            let mut standing = self.banks.standing(bank);
            // A payment does not name the payee's bank, so a bank that could open a number which is
            // meant for another would be paid that bank's money.
            let is_in_range = standing
                .account_range
                .is_some_and(|it| it.contains(account.id));
            refuse_if(
                self.level >= Level::SAFEGUARDS && !is_in_range,
                Outcome::NotPermitted,
            )?;
            refuse_if(
                standing.status != BankStatus::Active,
                Outcome::BankSuspended,
            )?;
            let quota = self.limits.get(Some(bank), Limit::OwnAccounts);
            refuse_if(standing.own_accounts >= quota, Outcome::TooManyAccounts)?;
            standing.own_accounts += 1;
            self.banks.set_standing(bank, standing);
        }
        let is_new = self.add_account(account, Balances::default());
        refuse_if(!is_new, Outcome::DuplicateId)
    }

    /// Replaces the range of numbers in which a bank may open accounts, unless the new range
    /// overlaps another bank's.
    pub(super) fn set_account_range(
        &mut self,
        bank: BankId,
        range: Option<AccountRange>,
    ) -> Result<(), Outcome> {
        let others = self.banks.standings.iter().filter(|&(&it, _)| it != bank);
        let mut taken = others.filter_map(|(_, standing)| standing.account_range);
        let overlaps = range.is_some_and(|range| taken.any(|other| other.overlaps(range)));
        refuse_if(overlaps, Outcome::NotPermitted)?;
        let mut standing = self.banks.standing(bank);
        standing.account_range = range;
        self.banks.set_standing(bank, standing);
        Ok(())
    }

    /// Adds an account to the table and to its bank. Returns false if its ID is in use.
    #[inline(always)]
    pub(crate) fn add_account(&mut self, account: Account, balances: Balances) -> bool {
        self.accounts.add(account.id, || {
            let row = self.banks.slot_of(account.bank, account.currency);
            self.banks.rows[row as usize].has_account = true;
            Record::new(account, balances, row)
        })
    }

    /// Changes the status or the overdraft limit of an account that is open.
    pub(super) fn amend_account(
        &mut self,
        id: AccountId,
        change: impl FnOnce(&mut Amendment, &Balances) -> Result<(), Outcome>,
    ) -> Result<(), Outcome> {
        let slot = self.accounts.find(id).ok_or(Outcome::AccountNotFound)?;
        let record = &self.accounts.records[slot];
        refuse_if(record.status.closed, Outcome::AccountClosed)?;
        let mut amendment = self.accounts.amendment(slot);
        change(&mut amendment, &record.balances)?;
        self.accounts.amend(slot, amendment);
        Ok(())
    }

    /// Freezes or unfreezes each side of an account that is given.
    pub(super) fn set_frozen(
        &mut self,
        id: AccountId,
        debits: Option<bool>,
        credits: Option<bool>,
    ) -> Result<(), Outcome> {
        self.amend_account(id, |Amendment { status, .. }, _| {
            status.debits_frozen = debits.unwrap_or(status.debits_frozen);
            status.credits_frozen = credits.unwrap_or(status.credits_frozen);
            Ok(())
        })
    }

    /// Suspends or resumes a bank, or begins to release its holds. Once a release has begun, a
    /// change to another status is refused until all of those holds have closed.
    pub(crate) fn set_bank_status(
        &mut self,
        bank: BankId,
        status: BankStatus,
    ) -> Result<(), Outcome> {
        let standing = self.banks.standing(bank);
        let ends_release = standing.status == BankStatus::Releasing && status != standing.status;
        refuse_if(
            ends_release && self.holds.counts().has_any_on(bank),
            Outcome::ReleaseInProgress,
        )?;
        self.banks
            .set_standing(bank, BankStanding { status, ..standing });
        self.queue_all_holds();
        self.holds
            .set_released(bank, status == BankStatus::Releasing);
        Ok(())
    }

    /// Closes the open settlement cycle. Refuses unless `number` is the open cycle's number, or 0
    /// for any cycle, or if as many cycles are unsettled as may be.
    pub(super) fn close_cycle(
        &mut self,
        context: EntryContext,
        number: u64,
    ) -> Result<(), Outcome> {
        refuse_if(
            number != 0 && number != self.banks.cycle.number,
            Outcome::NotPermitted,
        )?;
        let most_unsettled = self.limits.get(None, Limit::UnsettledCycles);
        let keeps_debts = most_unsettled > 0;
        refuse_if(
            keeps_debts && self.banks.debts.cycles() >= most_unsettled,
            Outcome::TooManyUnsettledCycles,
        )?;
        self.banks
            .close_cycle(context.position, context.time, keeps_debts);
        Ok(())
    }

    /// Refuses to move or hold money if either account is closed, is frozen on the side that the
    /// transfer uses, or belongs to a suspended bank. A bank is told the exact reason only if it
    /// concerns one of its own accounts. With `despite_freeze`, a freeze of the payer is ignored.
    #[inline(always)]
    pub(super) fn check_unblocked(
        &self,
        caller: Caller,
        payer: &Record,
        payee: &Record,
        despite_freeze: bool,
    ) -> Result<(), Outcome> {
        let statuses = payer.status.to_bits() | payee.status.to_bits();
        let is_suspended = |record: &Record| self.banks.row(record.row).is_suspended;
        if statuses == 0 && !is_suspended(payer) && !is_suspended(payee) {
            return Ok(());
        }
        self.check_standings(caller, payer, payee, despite_freeze)
    }

    #[cold]
    fn check_standings(
        &self,
        caller: Caller,
        payer: &Record,
        payee: &Record,
        despite_freeze: bool,
    ) -> Result<(), Outcome> {
        let block = |record: &Record, is_frozen: bool| {
            let refusal = if record.status.closed {
                Outcome::AccountClosed
            } else if is_frozen {
                Outcome::AccountFrozen
            } else if self.banks.row(record.row).is_suspended {
                Outcome::BankSuspended
            } else {
                return None;
            };
            let may_know = [Caller::Operator, Caller::Bank(record.account.bank)].contains(&caller);
            Some(if may_know {
                refusal
            } else {
                Outcome::CounterpartyUnavailable
            })
        };
        let blocks = [
            block(payer, payer.status.debits_frozen && !despite_freeze),
            block(payee, payee.status.credits_frozen),
        ];
        blocks.into_iter().flatten().min().map_or(Ok(()), Err)
    }

    /// Refuses a return if the payment that it quotes is too old to return, if the MAC does not
    /// prove that payment to be real, or if the amount exceeds the part of the payment that has not
    /// been returned yet. The MAC is checked before the amount, so that a bank learns nothing about
    /// other banks' payments.
    pub(super) fn check_return(
        &self,
        time: Timestamp,
        transfer: &PreparedTransfer,
        original: &Original,
    ) -> Result<(), Outcome> {
        refuse_if(
            time >= self.return_deadline(original),
            Outcome::ReturnTooLate,
        )?;
        let is_genuine = original.mac == self.mac(original, transfer.credit, transfer.debit);
        refuse_if(!is_genuine, Outcome::OriginalNotFound)?;
        let remaining = original.amount.saturating_sub(self.returned(original));
        refuse_if(transfer.amount > remaining, Outcome::ReturnExceedsOriginal)
    }

    /// Whether returning this payment keeps the caller within [`Limit::ReturnedPayments`]. A
    /// payment that has already had a return does not count again.
    pub(super) fn has_room_for_return(&self, caller: Caller, original: &Original) -> bool {
        let Caller::Bank(bank) = caller else {
            return true;
        };
        let limit = self.limits.get(Some(bank), Limit::ReturnedPayments);
        self.returned(original) > 0 || self.returns.count(bank) < limit
    }

    /// Finds the settlement positions of the two accounts' banks, and returns their slots. Returns
    /// `None` if both accounts belong to one bank, since such a transfer needs no settlement.
    #[inline(always)]
    pub(crate) fn rows_between(&self, debit: Slot, credit: Slot) -> Option<(Slot, Slot)> {
        let from = self.accounts.records[debit].row;
        let to = self.accounts.records[credit].row;
        (from != to).then_some((from, to))
    }
}
