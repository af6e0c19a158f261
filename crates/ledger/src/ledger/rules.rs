//! The rules for applying transfers and controls, as `ledger.proto` states them.
//!
//! A transfer is applied in two steps. `check_transfer` changes nothing, and tests for each refusal
//! in the API's order. If none applies, it returns a [`Change`], which `apply_change`
//! carries out without further checks and `undo` can reverse exactly.

use std::sync::Arc;

use mendlog_base::hash_table::Slot;
use mendlog_base::{Level, Position, Timestamp};

use super::outcome_of;
use crate::accounts::{Balances, Record};
use crate::banks::Flow;
use crate::expiry::{ExpiryKey, QueueId};
use crate::holds::Hold;
use crate::id_use::Dating;
use crate::prepared::Kind;
use crate::returns::Refund;
use crate::{
    BankId, Caller, Control, Ledger, Limit, LoadingPhase, MAX_AMOUNT, MAX_BANK_AMOUNT,
    MAX_TIMEOUT_SECONDS, Original, Outcome, Posting, Prepared, PreparedTransfer, Side,
    StatementLink, Terms, Transfer, TransferId,
};

/// Who sent an entry, and the time and position at which it was logged.
#[derive(Clone, Copy)]
pub struct EntryContext {
    /// The entry's sender. The cluster's own entries count as the operator's.
    pub caller: Caller,
    /// The time of the entry's batch.
    pub time: Timestamp,
    /// The entry's position in the log.
    pub position: Position,
}

/// A transfer that is about to be checked, with what is already known of it.
#[derive(Clone, Copy)]
pub(super) struct Attempt<'a> {
    pub transfer: &'a PreparedTransfer,
    /// The transfer's kind, which the compiler may know to be a constant.
    pub kind: Kind,
    /// Whether its ID is in use.
    pub taken: bool,
    pub dating: Dating,
    /// The amount that earlier transfers in its chain have moved or held.
    pub chain_total: u64,
    /// Where any hold that it closes probably is.
    pub hold_hint: Slot,
    /// The [bits](Terms::bits) of its terms, which the compiler may know to be 0.
    pub terms: u8,
    /// Whether it is [loaded](Transfer::loaded). The compiler knows that an ordinary one is not.
    pub is_loaded: bool,
}

/// The effect of an accepted transfer.
pub(super) struct Change {
    debit: Slot,
    credit: Slot,
    moved: u64,
    is_funding: bool,
    is_loaded: bool,
    opened: Option<Hold>,
    closed: Option<Slot>,
    refund: Option<Refund>,
}

/// What a [`Change`] overwrites.
struct Before {
    balances: [(Slot, Balances); 2],
    closed: Option<Hold>,
}

/// The lists that running a chain needs. They are kept from one chain to the next, to save allocating them.
#[derive(Default)]
pub(super) struct ChainRoom {
    made: Vec<(Change, Before)>,
    /// The posting of each link of the last chain.
    pub postings: Vec<Posting>,
}

impl Ledger {
    /// Applies a control. One that its caller may not send, or of a higher level, is refused as
    /// `NotPermitted`.
    pub(crate) fn run_control(&mut self, context: EntryContext, control: Control) -> Outcome {
        if !control.is_permitted_to(context.caller) || control.level() > self.level {
            return Outcome::NotPermitted;
        }
        match control {
            Control::SetLimit(change) if change.limit.is_retired_at(self.level) => {
                return Outcome::NotPermitted;
            }
            Control::SetLimit(mark)
                if context.caller != Caller::Operator && !self.may_mark(mark) =>
            {
                return Outcome::NotPermitted;
            }
            Control::SetLimit(change) => {
                if change.limit == Limit::ReturnDays {
                    self.close_old_returns(context.time);
                }
                Arc::make_mut(&mut self.limits).set(change)
            }
            Control::SetReceiving {
                bank,
                firm_only,
                signed_off,
            } => self.set_receiving(bank, firm_only, signed_off),
            Control::SetAccess {
                subject,
                is_allowed,
            } => {
                Arc::make_mut(&mut self.denials).set_access(subject, is_allowed);
                if !is_allowed {
                    self.approvals.withdraw_all_of(subject);
                }
            }
            Control::RequireApproval { is_required } => self.approvals.is_required = is_required,
            Control::WithdrawProposal(position) => {
                if !self.approvals.close(position, context.time, |_| true) {
                    return Outcome::ProposalNotOpen;
                }
            }
            Control::Restored(restored) => {
                // A proposal may have been withdrawn in the entries that were lost.
                self.approvals.proposals.clear();
                _ = self.stop_loading(LoadingPhase::Interrupted);
                Arc::make_mut(&mut self.restores).restore(context.position, restored)
            }
            Control::Members(roster) => {
                if !Arc::make_mut(&mut self.members).set_roster(roster) {
                    return Outcome::NotPermitted;
                }
            }
            Control::MemberAddress { member, address } => {
                Arc::make_mut(&mut self.members).set_address(member, address)
            }
            Control::Machines(machines) => {
                if !Arc::make_mut(&mut self.members).add_machines(&machines) {
                    return Outcome::NotPermitted;
                }
            }
            Control::MemberKey(key) => {
                if !Arc::make_mut(&mut self.members).add_key(context.position, key) {
                    return Outcome::NotPermitted;
                }
            }
            Control::GaveUp(entry) => self.note_given_up(entry, context.time),
            Control::Archived { .. } if self.level >= Level::V4 => self.id_use.is_bounded = true,
            Control::RaiseLevel(to) if to > self.level => self.note_raise(context, to),
            // These controls change nothing in the ledger. They concern the archive and the level,
            // which the enclosing state machine keeps track of.
            Control::Archived { .. }
            | Control::AcceptArchiveLoss { .. }
            | Control::RecordStore(_)
            | Control::AcceptDisks { .. }
            | Control::DropStore { .. }
            | Control::RaiseLevel(_) => {}
            Control::Open { incarnation } => return self.open_restored(incarnation, context.time),
            Control::BeginLoading { client } => return outcome_of(self.begin_loading(client)),
            Control::EndLoading => return outcome_of(self.stop_loading(LoadingPhase::Ended)),
            Control::SetIdWindow(policy)
                if !self.window.allows_policy(policy, context.position) =>
            {
                return Outcome::NotPermitted;
            }
            Control::SetIdWindow(policy) => self.window.policy = policy,
            Control::MoveHorizon(to) if !self.window.allows(to, context.position, context.time) => {
                return Outcome::NotPermitted;
            }
            Control::MoveHorizon(to) => {
                self.window.horizon = to;
                self.window_shares.forget(to.epochs);
            }
            Control::AllowDates { until } => {
                if !self.window.allow_dates(until, context.time) {
                    return Outcome::NotPermitted;
                }
            }
            Control::FreezeAccount {
                account,
                debits,
                credits,
            } => return outcome_of(self.set_frozen(account, Some(debits), Some(credits))),
            Control::SetFrozen {
                account,
                debits,
                credits,
            } => return outcome_of(self.set_frozen(account, debits, credits)),
            Control::CloseAccount(account) => {
                return outcome_of(self.amend_account(account, |amendment, balances| {
                    let is_empty = balances.balance == 0 && balances.held == 0;
                    refuse_if(!is_empty, Outcome::AccountNotEmpty)?;
                    amendment.status.closed = true;
                    Ok(())
                }));
            }
            Control::SetOverdraftLimit { account, limit } => {
                return outcome_of(self.amend_account(account, |amendment, _| {
                    amendment.overdraft_limit = limit;
                    Ok(())
                }));
            }
            Control::SetBankStatus { bank, status } => {
                return outcome_of(self.set_bank_status(bank, status));
            }
            Control::SetNetDebitCap {
                bank,
                currency,
                cap,
            } => self.banks.position_mut(bank, currency).cap = cap,
            Control::SetAccountRange { bank, range } => {
                return outcome_of(self.set_account_range(bank, range));
            }
            Control::CloseCycle { cycle } => return outcome_of(self.close_cycle(context, cycle)),
            Control::SettleCycle(settlement) => {
                if !self.banks.settle(settlement) {
                    return Outcome::NotPermitted;
                }
            }
        }
        Outcome::Accepted
    }

    /// Carries out the change of a transfer that is not part of a chain.
    #[inline(always)]
    pub(super) fn accept(&mut self, change: &Change, position: Position) -> Posting {
        if self.scans.are_any_open() {
            let before = self.before(change);
            self.scans.preserve(before.balances, before.closed);
        }
        let posting = self.apply_change(change, position);
        self.record(change, &posting);
        posting
    }

    /// Runs a chain of linked transfers in order. If one is refused, those before it are undone,
    /// and the chain's other transfers get `ChainFailed`, unless their own IDs or dates refuse
    /// them. A transfer that has [`Terms`] and no link runs here too, as a chain of one.
    pub(super) fn run_chain(
        &mut self,
        first: EntryContext,
        chain: &[Prepared],
        originals: &[Original],
        taken: &[bool],
        room: &mut ChainRoom,
    ) {
        let ChainRoom {
            made,
            postings: out,
        } = room;
        made.clear();
        out.clear();
        let transfers = chain
            .iter()
            .filter_map(Prepared::as_transfer)
            .zip(taken.iter().copied());
        let mut chain_total = 0u64;
        for (index, (transfer, is_taken)) in transfers.clone().enumerate() {
            let position = first.position + index as u64;
            let context = EntryContext { position, ..first };
            let swept = transfer
                .is_sweep()
                .then(|| self.size_sweep(transfer, originals));
            let transfer = swept.as_ref().unwrap_or(transfer);
            let checked = match transfer.kind {
                Kind::Note => self.check_note(context, transfer, is_taken).map(|()| None),
                kind => {
                    let attempt = Attempt {
                        transfer,
                        kind,
                        taken: is_taken,
                        dating: self.dating_of(first.caller, transfer, first.time),
                        chain_total,
                        hold_hint: Slot::MAX,
                        terms: transfer.marks & (Terms::UP_TO | Terms::DESPITE_FREEZE),
                        is_loaded: false,
                    };
                    self.check_transfer(context, attempt, originals).map(Some)
                }
            };
            match checked {
                Ok(None) => out.push(Outcome::Accepted.into()),
                Ok(Some(change)) => {
                    chain_total = chain_total.saturating_add(moved_or_held(transfer));
                    let before = self.before(&change);
                    out.push(self.apply_change(&change, position));
                    made.push((change, before));
                }
                Err(refusal) => {
                    made.iter()
                        .rev()
                        .for_each(|(change, before)| self.undo(change, before));
                    out.clear();
                    out.extend(transfers.map(|(transfer, taken)| {
                        let doubt = self.check_is_new(first, transfer, taken).err();
                        Posting::from(doubt.unwrap_or(Outcome::ChainFailed))
                    }));
                    out[index] = refusal.into();
                    return;
                }
            }
        }
        let postings = out.iter().filter(|it| it.debit.is_some());
        for ((change, before), posting) in made.iter().zip(postings) {
            self.scans.preserve(before.balances, before.closed);
            self.record(change, posting);
        }
    }

    /// Returns a sweep with the amount that it would move now. That is at least 1, so a sweep with nothing
    /// to move gets the refusal that a transfer of 1 on the same terms would.
    #[cold]
    fn size_sweep(&self, sweep: &PreparedTransfer, originals: &[Original]) -> PreparedTransfer {
        let payer = self.accounts.find_at(sweep.debit, sweep.hints[0]);
        let free = payer.map_or(0, |slot| self.accounts.records[slot].unheld_balance());
        let mut amount = sweep.amount.min(free);
        if sweep.kind == Kind::Return {
            let original = &originals[sweep.detail as usize];
            amount = amount.min(original.amount.saturating_sub(self.returned(original)));
        }
        let mut sized = *sweep;
        sized.amount = amount.max(1);
        sized
    }

    /// Reads what a change is about to overwrite.
    #[inline(always)]
    fn before(&self, change: &Change) -> Before {
        Before {
            balances: [change.debit, change.credit]
                .map(|slot| (slot, self.accounts.records[slot].balances)),
            closed: change.closed.map(|slot| *self.holds.in_slot(slot)),
        }
    }

    /// Records a change for the next checkpoint, once it has been applied for good.
    #[inline(always)]
    fn record(&mut self, change: &Change, posting: &Posting) {
        let Some(changes) = &mut self.changes else {
            return;
        };
        let changed = |slot, link: Option<StatementLink>| {
            let previous = link.map_or(Position(0), |it| it.previous.position());
            (slot, &self.accounts.records[slot], previous)
        };
        changes.add_accounts([
            changed(change.debit, posting.debit),
            changed(change.credit, posting.credit),
        ]);
        if let Some(opened_at) = posting.closed_hold {
            changes.add_closed(opened_at, self.holds.is_recent(opened_at));
        }
    }

    /// Decides whether a note is accepted. It changes nothing, and is on no statement. A recall is
    /// often about an account that is frozen or closed, so neither stops it, nor does a suspension.
    #[cold]
    pub(super) fn check_note(
        &self,
        context: EntryContext,
        note: &PreparedTransfer,
        taken: bool,
    ) -> Result<(), Outcome> {
        self.check_is_new(context, note, taken)?;
        let account = |id| {
            let slot = self.accounts.find(id).ok_or(Outcome::AccountNotFound)?;
            Ok(self.accounts.records[slot].account)
        };
        let (from, to) = (account(note.debit)?, account(note.credit)?);
        let may_send = [Caller::Operator, Caller::Bank(from.bank)].contains(&context.caller);
        refuse_if(!may_send || self.level < Level::V4, Outcome::NotPermitted)?;
        refuse_if(from.currency != to.currency, Outcome::CurrencyMismatch)
    }

    /// Decides whether a transfer other than a note is accepted, without changing anything.
    #[inline(always)]
    pub(super) fn check_transfer(
        &self,
        context: EntryContext,
        attempt: Attempt,
        originals: &[Original],
    ) -> Result<Change, Outcome> {
        let Attempt {
            transfer,
            kind,
            chain_total,
            hold_hint,
            is_loaded,
            ..
        } = attempt;
        let &PreparedTransfer { id, amount, .. } = transfer;
        self.check_is_new_with(context, transfer, attempt.taken, attempt.dating)?;

        let debit = self
            .accounts
            .find_at(transfer.debit, transfer.hints[0])
            .ok_or(Outcome::AccountNotFound)?;
        let credit = self
            .accounts
            .find_at(transfer.credit, transfer.hints[1])
            .ok_or(Outcome::AccountNotFound)?;
        let payer = &self.accounts.records[debit];
        let payee = &self.accounts.records[credit];
        let is_funding = kind == Kind::Funding;
        let despite_freeze = attempt.terms & Terms::DESPITE_FREEZE != 0;
        refuse_if(is_funding && self.level < Level::V4, Outcome::NotPermitted)?;
        if let Caller::Bank(bank) = context.caller {
            let permitted =
                payer.account.bank == bank || kind.closes_hold() && payee.account.bank == bank;
            refuse_if(!permitted || is_funding, Outcome::NotPermitted)?;
            refuse_if(despite_freeze, Outcome::NotPermitted)?;
        }
        refuse_if(
            payer.account.currency != payee.account.currency,
            Outcome::CurrencyMismatch,
        )?;

        if matches!(kind, Kind::Hold | Kind::FirmHold) {
            let is_voided = self.restores.lost_voids.contains(payer.account.bank, id);
            refuse_if(is_voided, Outcome::HoldNotOpen)?;
        }

        let moves = kind.moves_money();
        let closed = match kind.closes_hold() {
            true => {
                Some(self.hold_to_close(context, kind, transfer.hold, debit, credit, hold_hint)?)
            }
            false => None,
        };
        if let Some(hold) = closed.map(|slot| self.holds.in_slot(slot)) {
            if hold.is_firm {
                hold.check_answer(context.caller, transfer)?;
            }
            let fits = if moves {
                amount <= hold.amount
            } else {
                amount == hold.amount
            };
            refuse_if(!fits, Outcome::HoldMismatch)?;
        }
        if moves || closed.is_none() {
            self.check_unblocked(context.caller, payer, payee, despite_freeze)?;
        }
        if kind == Kind::FirmHold {
            let is_late = context.time >= transfer.deadline(context.time);
            refuse_if(self.level < Level::V4, Outcome::NotPermitted)?;
            refuse_if(is_late, Outcome::DeadlinePassed)?;
        }
        if payer.row != payee.row && !is_loaded {
            self.banks.row(payee.row).receiving.check(kind)?;
        }
        let original = (kind == Kind::Return).then(|| &originals[transfer.detail as usize]);
        if let Some(original) = original {
            self.check_return(context.time, transfer, original)?;
        }
        if closed.is_none() && is_loaded {
            refuse_if(
                left_after(transfer, payer) < -i128::from(MAX_AMOUNT),
                Outcome::Overflow,
            )?;
        } else if closed.is_none() {
            refuse_if(
                i128::from(amount) > payer.available(),
                Outcome::InsufficientFunds,
            )?;
            refuse_if(
                attempt.terms != 0 && amount > payer.unheld_balance(),
                Outcome::InsufficientFunds,
            )?;
        }
        if context.caller != Caller::Operator {
            refuse_if(
                exceeds_bank_range(transfer, payer, chain_total),
                Outcome::Overflow,
            )?;
        }
        let moved = if moves { amount } else { 0 };
        refuse_if(
            payee.balances.balance.checked_add_unsigned(moved).is_none(),
            Outcome::Overflow,
        )?;

        let opened = match kind {
            Kind::Hold | Kind::FirmHold => {
                // A frontend lets a long hold through only as a repeat, which has been refused above.
                refuse_if(
                    transfer.detail > MAX_TIMEOUT_SECONDS && !is_loaded,
                    Outcome::NotPermitted,
                )?;
                if let Caller::Bank(bank) = context.caller {
                    refuse_if(!self.has_room_for_hold(bank), Outcome::TooManyHolds)?;
                }
                refuse_if(
                    self.hold_between(id, debit, credit).is_some(),
                    Outcome::HoldIdInUse,
                )?;
                let deadline = transfer.deadline(context.time);
                let queue = QueueId::of(context.caller, payer.account.bank);
                let expiry_key = ExpiryKey {
                    queue,
                    deadline,
                    position: context.position,
                };
                Some(Hold {
                    payee: payee.account.bank,
                    is_firm: kind == Kind::FirmHold,
                    id,
                    debit,
                    credit,
                    amount,
                    expiry_key,
                })
            }
            Kind::Immediate
            | Kind::Funding
            | Kind::Return
            | Kind::Post
            | Kind::Void
            | Kind::Expire
            | Kind::Note => None,
        };
        // Check the net debit cap, unless the transfer is funding, stays within one bank or closes a
        // hold. The cap already counted the hold when it was placed.
        if closed.is_none() && payer.row != payee.row && !is_funding && !is_loaded {
            let position = &self.banks.row(payer.row).position;
            refuse_if(
                position.would_pass_cap(amount),
                Outcome::NetDebitCapExceeded,
            )?;
            // The cycle may close before a hold is posted, and the cap never refuses a post. So
            // what the bank has received in this cycle cannot cover a hold.
            if opened.is_some() && self.level >= Level::SAFEGUARDS {
                refuse_if(
                    position.would_pass_next_cap(amount),
                    Outcome::NetDebitCapExceeded,
                )?;
            }
        }
        let refund = match original {
            Some(original) => {
                let has_room = self.has_room_for_return(context.caller, original);
                refuse_if(!has_room, Outcome::TooManyReturns)?;
                Some(Refund::new(original, context.caller, amount))
            }
            None => None,
        };
        Ok(Change {
            debit,
            credit,
            moved,
            is_funding,
            is_loaded,
            opened,
            closed,
            refund,
        })
    }

    /// Returns the open hold with this ID between these accounts. Only the debit account's bank or
    /// the operator can have placed the hold. There is at most one match, because a second such
    /// hold is refused with [`Outcome::HoldIdInUse`].
    #[inline(always)]
    pub(crate) fn hold_between(&self, id: TransferId, debit: Slot, credit: Slot) -> Option<&Hold> {
        self.slot_between(id, debit, credit)
            .map(|slot| self.holds.in_slot(slot))
    }

    #[inline(always)]
    fn slot_between(&self, id: TransferId, debit: Slot, credit: Slot) -> Option<Slot> {
        let bank = Caller::Bank(self.accounts.records[debit].account.bank);
        let is_between = |hold: &Hold| (hold.debit, hold.credit) == (debit, credit);
        for sender in [bank, Caller::Operator] {
            let slot = self.holds.find(sender, id);
            if slot.is_some_and(|slot| is_between(self.holds.in_slot(slot))) {
                return slot;
            }
        }
        None
    }

    /// The deadline of the open hold that a post or a void names, if there is one.
    pub fn deadline_for(&self, transfer: &Transfer) -> Option<Timestamp> {
        Some(self.hold_closed_by(transfer)?.expiry_key.deadline)
    }

    /// Finds the hold that a post, void or expiry names, or the outcome to refuse it with.
    #[inline(always)]
    fn hold_to_close(
        &self,
        context: EntryContext,
        kind: Kind,
        id: TransferId,
        debit: Slot,
        credit: Slot,
        hint: Slot,
    ) -> Result<Slot, Outcome> {
        let is_expiry = matches!(kind, Kind::Expire);
        // The expiry may be logged much later than the deadline, as after an outage.
        let is_late = |hold: &Hold| {
            kind.moves_money()
                && context.time >= hold.expiry_key.deadline
                && self.level >= Level::V4
        };
        let is_named = |hold: &Hold| (hold.id, hold.debit, hold.credit) == (id, debit, credit);
        let slot = match self.holds.open_in(hint).is_some_and(is_named) {
            true => Some(hint),
            false => self.slot_between(id, debit, credit),
        };
        match slot.map(|slot| (slot, self.holds.in_slot(slot))) {
            Some((_, hold)) if is_late(hold) => Err(Outcome::HoldNotOpen),
            Some((slot, hold)) if self.holds.queues().is_released(hold.expiry_key.queue) => {
                Ok(slot)
            }
            // An expiry has found a hold that is not due yet. So the expiry was meant for an
            // earlier hold with the same ID, which has been closed since. The other possible sender
            // (the operator or the account's bank) has then placed this hold, which must not expire
            // early.
            Some((_, hold)) if is_expiry && hold.expiry_key.deadline > context.time => {
                Err(Outcome::HoldNotOpen)
            }
            Some((slot, _)) => Ok(slot),
            // The caller has a hold with this ID, but between different accounts. Report the
            // mismatch only to the hold's sender, so that nobody else can learn that the ID is in
            // use.
            None if !is_expiry
                && self
                    .holds
                    .get(context.caller, id)
                    .is_some_and(|it| !is_late(it)) =>
            {
                Err(Outcome::HoldMismatch)
            }
            None => Err(Outcome::HoldNotOpen),
        }
    }

    #[inline(always)]
    fn has_room_for_hold(&self, bank: BankId) -> bool {
        let open = self.holds_opened_by(bank) as u64;
        let total = self.holds.counts().opened_by_banks() as u64;
        self.limits.has_room_for_hold(self.level, bank, open, total)
    }

    /// Applies a change that `check_transfer` has approved. The arithmetic cannot overflow:
    /// `balance - held` never falls below the negative of an overdraft limit, which fits in 63
    /// bits.
    #[inline(always)]
    fn apply_change(&mut self, change: &Change, position: Position) -> Posting {
        let closed = change.closed.map(|slot| self.holds.in_slot(slot));
        let closed_hold = closed.map(|hold| hold.expiry_key.position);
        if let Some(flow) = self.flow_of(change, closed) {
            self.banks.add(flow);
        }
        if let Some(refund) = change.refund {
            self.returns.add(refund, position);
        }
        let Record {
            account,
            balances: payer,
            ..
        } = &mut self.accounts.records[change.debit];
        if let Some(hold) = change.opened {
            payer.held += hold.amount;
            self.holds.open(hold);
        }
        if let Some(slot) = change.closed {
            payer.held -= self.holds.in_slot(slot).amount;
            self.holds.close(slot);
        }
        payer.balance -= change.moved.cast_signed();
        let debit = Some(payer.extend(position, Side::Debit, account.bank));

        let Record {
            account,
            balances: payee,
            ..
        } = &mut self.accounts.records[change.credit];
        payee.balance += change.moved.cast_signed();
        let credit = Some(payee.extend(position, Side::Credit, account.bank));
        Posting {
            outcome: Outcome::Accepted,
            debit,
            credit,
            moved: change.moved,
            closed_hold,
            keeps_id: false,
        }
    }

    /// What a change does to the banks' settlement positions, or `None` if it is funding or both
    /// accounts belong to one bank, since such a transfer does not affect them.
    #[inline(always)]
    fn flow_of(&self, change: &Change, closed: Option<&Hold>) -> Option<Flow> {
        if change.is_funding {
            return None;
        }
        let (from, to) = self.rows_between(change.debit, change.credit)?;
        Some(Flow {
            from,
            to,
            // A loaded hold is still reserved, since it counts in the cycle in which a bank posts it.
            moved: if change.is_loaded { 0 } else { change.moved },
            reserved: change.opened.as_ref().map_or(0, |hold| hold.amount),
            released: closed.map_or(0, |hold| hold.amount),
        })
    }

    fn undo(&mut self, change: &Change, before: &Before) {
        if let Some(flow) = self.flow_of(change, before.closed.as_ref()) {
            self.banks.undo(flow);
        }
        if let Some(refund) = change.refund {
            self.returns.undo(refund);
        }
        for (slot, before) in before.balances {
            self.accounts.records[slot].balances = before;
        }
        if let Some(hold) = change.opened {
            let slot = self.holds.find(hold.sender(), hold.id);
            self.holds.close(slot.expect("the change opened it"));
        }
        if let Some(hold) = before.closed {
            self.holds.open(hold);
        }
    }
}

/// Returns whether a bank's transfer would take its chain's total, or the payer's overdraft
/// (counting its holds), above [`MAX_BANK_AMOUNT`]. The result must not depend on the payee's
/// balance, or a refusal would leak that balance to the paying bank.
#[inline]
fn exceeds_bank_range(transfer: &PreparedTransfer, payer: &Record, chain_total: u64) -> bool {
    let too_large = chain_total.saturating_add(moved_or_held(transfer)) > MAX_BANK_AMOUNT;
    // A post or a void draws no new funds, because its hold has already reserved them.
    let draws_funds = !transfer.kind.closes_hold();
    too_large || draws_funds && left_after(transfer, payer) < -i128::from(MAX_BANK_AMOUNT)
}

/// The payer's balance, less its holds and the transfer's amount.
#[inline]
fn left_after(transfer: &PreparedTransfer, payer: &Record) -> i128 {
    let Balances { balance, held, .. } = payer.balances;
    i128::from(balance) - i128::from(held) - i128::from(transfer.amount)
}

#[inline]
fn moved_or_held(transfer: &PreparedTransfer) -> u64 {
    match transfer.kind {
        Kind::Immediate
        | Kind::Funding
        | Kind::Hold
        | Kind::FirmHold
        | Kind::Post
        | Kind::Return => transfer.amount,
        Kind::Void | Kind::Expire | Kind::Note => 0,
    }
}

#[inline(always)]
pub(super) fn refuse_if(condition: bool, refusal: Outcome) -> Result<(), Outcome> {
    if condition { Err(refusal) } else { Ok(()) }
}
