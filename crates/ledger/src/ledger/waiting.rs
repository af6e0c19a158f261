//! Decides which transfers wait for marks after a restore, by their accounts and holds. See
//! [`fence`](crate::fence) for the rule.
//!
//! A sender *cancels* a transfer by linking it behind a void of a hold that is not open. That chain fails,
//! and so uses up the transfer's ID. It never waits, because the marks come after the cancellations.

use std::collections::BTreeSet;
use std::sync::Arc;

use mendlog_base::{Level, Position, Timestamp};

use super::EntryContext;
use crate::date_leads::{LONGEST_LEAD, TOLERATED_LEAD};
use crate::holds::Hold;
use crate::prepared::Kind;
use crate::{
    BankId, Caller, GaveUp, Ledger, Outcome, PreparedTransfer, Request, SetLimit, Step, Transfer,
    TransferId, TransferKind,
};

/// Whose marks a transfer needs, besides the operator's.
enum Needs {
    Nothing,
    /// That of this bank, since the restore at this position.
    Mark(BankId, Position),
    /// That of the bank of an account which does not exist, since the restore at this position.
    UnknownBank(Position),
}

impl Ledger {
    /// Applies an `Open` control.
    pub(super) fn open_restored(&mut self, incarnation: u64, time: Timestamp) -> Outcome {
        let restores = Arc::make_mut(&mut self.restores);
        let was_opened = restores.fenced_until().is_some();
        let outcome = restores.open(incarnation, time);
        if self.level >= Level::V7 && !was_opened && restores.fenced_until().is_some() {
            let deadlines = self.holds.unordered().map(|it| it.expiry_key.deadline);
            restores.begin_waits(deadlines.max().filter(|&it| it > time));
        }
        outcome
    }

    /// Whether a bank may give itself this mark. A mark that was queued before a later restore must not count.
    pub(super) fn may_mark(&self, mark: SetLimit) -> bool {
        let is_present = |it| self.restores.has_lost_nothing_since(it);
        self.level >= Level::V7 && mark.value.is_some_and(is_present)
    }

    /// Notes when no old hold can be posted any more, so that posts stop needing a look at their holds.
    #[inline]
    pub(super) fn note_end_of_old_holds(&mut self, time: Timestamp) {
        let until = self.restores.waits.and_then(|it| it.old_holds_until);
        if until.is_some_and(|it| time >= it)
            && let Some(waits) = &mut Arc::make_mut(&mut self.restores).waits
        {
            waits.old_holds_until = None;
        }
    }

    /// Notes whether a transfer that has used its ID was [dated ahead](crate::date_leads).
    #[inline(always)]
    pub(super) fn note_date_lead(&mut self, transfer: &PreparedTransfer, context: EntryContext) {
        let named_date = || transfer.created_at().filter(|_| transfer.named_by_date());
        if let Some(date) = transfer.id.date().or_else(named_date)
            && date > context.time + TOLERATED_LEAD
        {
            self.record_date_lead(transfer, date, context);
        }
    }

    #[cold]
    fn record_date_lead(&mut self, transfer: &PreparedTransfer, date: Timestamp, at: EntryContext) {
        // A kept refusal has the time of the restore's target, and a post may be dated by the payee.
        if self.level < Level::V7 || self.is_keeping_refusals() || transfer.kind.closes_hold() {
            return;
        }
        // No bank may make another's payments wait.
        let may_debit = |&it: &BankId| [Caller::Operator, Caller::Bank(it)].contains(&at.caller);
        if let Some(bank) = self.bank_of(transfer.debit).filter(may_debit)
            && let Some(lead) = self.restores.leads.news(bank, date, at.time)
        {
            Arc::make_mut(&mut self.restores).leads.0.insert(bank, lead);
        }
    }

    /// Applies a `GaveUp` control, which changes nothing unless it records a lead. A plan that logs one raises
    /// the ledger to level 7 in its next batch.
    pub(super) fn note_given_up(&mut self, entry: GaveUp, time: Timestamp) {
        if entry.loss == GaveUp::DATE_LEAD && self.restores.is_closed() {
            let leads = &mut Arc::make_mut(&mut self.restores).leads;
            leads.add_planned(entry, time);
        }
    }

    /// Remembers the hold of a void that found none open, if the last restore may have lost both.
    #[cold]
    pub(super) fn note_lost_void(&mut self, void: &PreparedTransfer, sender: Caller) {
        let restores = &self.restores;
        // While the ledger is closed, this is a refusal that the plan has kept.
        let counts = void.kind == Kind::Void && restores.waits.is_some() && !restores.is_closed();
        let Some(fence) = restores.fence.filter(|_| counts) else {
            return;
        };
        let named_date = void.created_at().filter(|_| void.named_by_date());
        let date = void.id.date().or(named_date);
        // A fast clock dates an old void after the opening, so until its sender is marked a later date proves little.
        let is_in_doubt = date <= fence.opened_at.map(|it| it + LONGEST_LEAD)
            && !restores.is_marked(sender, &self.limits, fence.restored_at);
        // A linked one begins a cancellation.
        let is_old = date.is_some() && date <= fence.opened_at || is_in_doubt && !void.linked;
        // Only those who share the hold's ID may use it up.
        let shares_ids = |&it: &BankId| [Caller::Operator, Caller::Bank(it)].contains(&sender);
        if is_old && let Some(bank) = self.bank_of(void.debit).filter(shares_ids) {
            let voids = &mut Arc::make_mut(&mut self.restores).lost_voids;
            voids.add(bank, fence.restored_at, void.hold);
        }
    }

    /// Whether nothing in `request` must wait, here or at any later position of this incarnation.
    pub fn needs_no_more_marks(&self, request: &Request, now: Timestamp) -> bool {
        transfers(request).all(|it| match self.needs(request.id().caller, &it, now) {
            Needs::Nothing => true,
            Needs::Mark(bank, since) => self.awaited(bank, since).is_none(),
            Needs::UnknownBank(_) => false,
        })
    }

    /// The transfers for which `request` must wait, each with a sender whose mark it lacks. This ledger
    /// must be up to date.
    pub fn waiting(&self, request: &Request, now: Timestamp) -> Vec<(Transfer, Caller)> {
        if self.restores.waits.is_none() || request.step() == Step::Proposes {
            return Vec::new();
        }
        let all = Vec::from_iter(transfers(request));
        let holds = all.iter().filter(|it| it.kind.timeout_seconds().is_some());
        let placed = BTreeSet::from_iter(holds.map(|it| it.id));
        let chains = all.chunk_by(|first, _| first.linked);
        let live = chains.filter(|it| !self.is_cancellation(it, &placed));
        let wait = |it: &Transfer| match self.needs(request.id().caller, it, now) {
            Needs::Mark(bank, since) => Some((*it, self.awaited(bank, since)?)),
            // No bank's mark could end this wait, and a mistyped account must get its refusal.
            Needs::UnknownBank(since) => {
                let is_marked = (self.restores).is_marked(Caller::Operator, &self.limits, since);
                (!is_marked).then_some((*it, Caller::Operator))
            }
            Needs::Nothing => None,
        };
        live.flatten().filter_map(wait).collect()
    }

    /// Whether a chain begins with a void that will fail. Its request places the holds `placed`.
    fn is_cancellation(&self, chain: &[Transfer], placed: &BTreeSet<TransferId>) -> bool {
        let void = &chain[0];
        let (TransferKind::Void { hold, .. }, Some(fence)) = (void.kind, self.restores.fence)
        else {
            return false;
        };
        // The void may be of a lost hold, which a bank that no longer waits can send again at any moment.
        let is_bank_free = |bank| self.awaited(bank, fence.restored_at).is_none();
        let may_be_placed =
            placed.contains(&hold) || self.bank_of(void.debit).is_some_and(is_bank_free);
        !may_be_placed && self.hold_closed_by(void).is_none()
    }

    fn needs(&self, sender: Caller, transfer: &Transfer, now: Timestamp) -> Needs {
        let needs_since = |bank| self.restores.needs_marks_since(transfer, bank, now);
        let Some(since) = needs_since(None) else {
            return Needs::Nothing;
        };
        if transfer.kind.closes().is_none() {
            // A bank can debit only its own accounts.
            let bank = match sender {
                Caller::Bank(bank) => Some(bank),
                Caller::Operator => self.bank_of(transfer.debit),
            };
            return match (bank, needs_since(bank)) {
                (_, None) => Needs::Nothing,
                (Some(bank), Some(since)) => Needs::Mark(bank, since),
                (None, Some(since)) => Needs::UnknownBank(since),
            };
        }
        let Some(hold) = self.hold_closed_by(transfer) else {
            return Needs::Nothing;
        };
        let payer = self.accounts.records[hold.debit].account.bank;
        let parties = [
            Caller::Operator,
            Caller::Bank(payer),
            Caller::Bank(hold.payee),
        ];
        let is_overdue = Some(hold.expiry_key.deadline) <= self.restores.fenced_until();
        // A stranger's post is refused anyway, and a wait would tell it that the hold exists.
        match hold.expiry_key.position < since && !is_overdue && parties.contains(&sender) {
            true => Needs::Mark(payer, since),
            false => Needs::Nothing,
        }
    }

    fn awaited(&self, bank: BankId, since: Position) -> Option<Caller> {
        self.restores.awaited(bank, &self.limits, since)
    }

    /// The open hold that a post or a void names, if there is one.
    pub(super) fn hold_closed_by(&self, transfer: &Transfer) -> Option<&Hold> {
        let id = transfer.kind.closes()?;
        let debit = self.accounts.find(transfer.debit)?;
        let credit = self.accounts.find(transfer.credit)?;
        self.hold_between(id, debit, credit)
    }
}

fn transfers(request: &Request) -> impl Iterator<Item = Transfer> {
    (request.operations()).filter_map(|it| it.as_transfer().copied())
}
