//! The two refusals that leave a transfer's ID unused, so that it can be sent again.
//!
//! [`Outcome::TooManyUndatedIds`] bounds the IDs that are kept for good. [`Outcome::IdUnverifiable`]
//! refuses an ID whose earlier use the index may not show, because older rules forgot it, or filed it
//! under the operator alone. Both are decided for a whole request before any of it runs, since the
//! state machine must know which IDs not to claim.

use std::collections::BTreeSet;

use mendlog_base::{Level, Position, Timestamp};

use super::are_linked;
use super::rules::EntryContext;
use crate::id_use::{Dating, IdMarks, NewIds, SenderIds};
use crate::prepared::Naming;
use crate::{Caller, IdBudget, Ledger, Limit, Outcome, Prepared, PreparedTransfer, TransferId};

/// Which of a request's transfers are refused without using their IDs, unless they are duplicates.
#[derive(Default)]
pub struct UnusedIds {
    /// The transfers' indexes, in order, each with its refusal.
    refusals: Vec<(usize, Outcome)>,
    /// Whether the sender has no room for the request's undated IDs.
    pub(super) is_at_limit: bool,
}

impl UnusedIds {
    /// The refusal of the request's `nth` operation, if it has one.
    #[inline]
    pub fn refusal(&self, nth: usize) -> Option<Outcome> {
        let found = self.refusals.binary_search_by_key(&nth, |it| it.0).ok()?;
        Some(self.refusals[found].1)
    }

    /// `taken` with a flag set for each refusal too, or `None` if there is no refusal. The rules then
    /// stop those transfers, and their chains, as they stop duplicates.
    #[inline]
    pub(super) fn added_to(&self, taken: &[bool]) -> Option<Vec<bool>> {
        let mut flags = (!self.refusals.is_empty()).then(|| taken.to_vec())?;
        self.refusals.iter().for_each(|it| flags[it.0] = true);
        Some(flags)
    }
}

impl Ledger {
    /// Decides which transfers of a request that is about to run get a refusal that leaves the ID
    /// unused. From level 5 one such transfer brings the rest of its chain with it, since the chain
    /// could not be sent again if any of its IDs were used up.
    #[inline]
    pub fn unused_ids(&self, sender: Caller, request: &[Prepared], time: Timestamp) -> UnusedIds {
        let is_at_limit = self.is_at_limit(sender, request, time);
        let mut refusals = Vec::new();
        if is_at_limit || self.may_doubt_ids_of(sender) {
            refusals = self.refusals_of(sender, request, time, is_at_limit);
        }
        UnusedIds {
            refusals,
            is_at_limit,
        }
    }

    fn refusals_of(
        &self,
        sender: Caller,
        request: &[Prepared],
        time: Timestamp,
        is_at_limit: bool,
    ) -> Vec<(usize, Outcome)> {
        let dating = |it: &Prepared| Some(self.dating_of(sender, it.as_transfer()?, time));
        let own_refusal = |operation: &Prepared| {
            let transfer = operation.as_transfer()?;
            let is_undated = dating(operation) == Some(Dating::Undated);
            let is_forgotten = is_undated && self.may_have_forgotten(sender, transfer);
            let is_in_doubt = is_forgotten
                || self.may_be_early(sender, transfer, time)
                || self.may_be_operators(sender, transfer);
            if is_in_doubt && transfer.naming != Naming::Checked {
                return Some(Outcome::IdUnverifiable);
            }
            (is_undated && is_at_limit).then_some(Outcome::TooManyUndatedIds)
        };
        let mut refusals = Vec::new();
        let mut indexes = 0..;
        for chain in request.chunk_by(|a, b| self.level >= Level::V5 && are_linked(a, b)) {
            // `IdUnverifiable` wins, since it warns that money may have moved.
            let refusal = chain.iter().filter_map(own_refusal).max();
            for (link, index) in chain.iter().zip(&mut indexes) {
                if let Some(refusal) = refusal
                    && (dating(link) != Some(Dating::TooOld) || own_refusal(link).is_some())
                {
                    refusals.push((index, refusal));
                }
            }
        }
        refusals
    }

    /// Whether [`Self::unused_ids`] could refuse part of `request`, at any point in a batch of
    /// `entries` transfers. It leaves out the [operator's IDs](Self::doubt_ids).
    #[inline]
    pub fn may_leave_ids_unused(
        &self,
        sender: Caller,
        request: &[Prepared],
        time: Timestamp,
        entries: usize,
    ) -> bool {
        let mut transfers = request.iter().filter_map(Prepared::as_transfer);
        let is_near_limit = self.room_for_undated_ids(sender) < entries as u64;
        (is_near_limit || self.may_doubt_ids_of(sender))
            && transfers.any(|it| {
                self.has_undated_id(sender, it, time)
                    || self.may_be_early(sender, it, time)
                    || self.may_be_operators(sender, it)
            })
    }

    /// Whether the sender has no room for a request's undated IDs. Below level 6 the request that
    /// reaches the limit may pass it.
    #[inline]
    fn is_at_limit(&self, sender: Caller, request: &[Prepared], time: Timestamp) -> bool {
        let room = self.room_for_undated_ids(sender);
        if self.level < Level::V6 {
            return room == 0;
        }
        if room >= request.len() as u64 {
            return false;
        }
        let mut new = NewIds::default();
        let transfers = request.iter().filter_map(Prepared::as_transfer);
        transfers
            .filter(|it| self.lasting_dating(sender, it, time) == Dating::Undated)
            .for_each(|it| new.add_undated(it, self.level));
        new.undated > self.room_in_budget(sender)
            || self.id_use.undated_after(sender, &new) > self.limit_of(sender, Limit::UndatedIds)
    }

    /// How many more undated IDs of any kind a sender may own before its undated transfers are refused.
    #[inline]
    pub fn room_for_undated_ids(&self, sender: Caller) -> u64 {
        let is_bounded = self.id_use.is_bounded || self.level >= Level::V6;
        if !is_bounded || self.is_keeping_refusals() {
            return u64::MAX;
        }
        let own_limit = self.limit_of(sender, Limit::UndatedIds);
        let own_room = own_limit.saturating_sub(self.id_use.undated(sender));
        match self.level >= Level::V6 {
            true => own_room.min(self.room_in_budget(sender)),
            false => own_room,
        }
    }

    /// What is left of the budget, or of the sender's reserve if that is more.
    #[inline]
    fn room_in_budget(&self, sender: Caller) -> u64 {
        let budget = self.limits.get(None, Limit::TotalUndatedIds);
        let own = self.id_use.senders.get(sender.number());
        let reserve = self.limit_of(sender, Limit::ReservedUndatedIds);
        let in_reserve = reserve.saturating_sub(own.map_or(0, SenderIds::all));
        budget.saturating_sub(self.id_use.total).max(in_reserve)
    }

    /// The budget for undated IDs, from level 6.
    pub fn id_budget(&self) -> Option<IdBudget> {
        (self.level >= Level::V6).then(|| IdBudget {
            used: self.id_use.total,
            limit: self.limits.get(None, Limit::TotalUndatedIds),
            growth: self.id_use.marks.unwrap_or_default().growth,
        })
    }

    /// Whether a sender's transfers may need [`id_checked`](crate::Transfer::id_checked), now or once
    /// the horizon has moved.
    pub fn may_need_checked_ids(&self, sender: Caller) -> bool {
        let may_forget = self.forgot_early_ids() || self.id_use.dated_random.is_some();
        self.unshared_through() > Position(0) && (sender != Caller::Operator || may_forget)
    }

    /// A quick test of whether any of a sender's transfers could get [`Outcome::IdUnverifiable`].
    #[inline]
    fn may_doubt_ids_of(&self, sender: Caller) -> bool {
        if self.level < Level::V6 {
            return false;
        }
        let has_operators = !self.doubted_ids.is_empty() || !self.id_use.carried_holds.is_empty();
        let has_forgotten = self.window.horizon.epochs > 0
            && (self.forgot_early_ids() || self.id_use.dated_random.is_some())
            && (sender == Caller::Operator || self.forgot_ids_usable_by(sender));
        has_operators || has_forgotten
    }

    /// Whether a lower level may have forgotten a use of a transfer's undated ID, by its sender or by
    /// the other one that can debit its account.
    fn may_have_forgotten(&self, sender: Caller, transfer: &PreparedTransfer) -> bool {
        let sent_for = transfer.shared_with().and_then(|it| self.bank_of(it));
        self.level >= Level::V6
            && !self.is_keeping_refusals()
            && self.limit_of(sender, Limit::UnverifiableIds) == 0
            && self.forgot_ids_usable_by(sent_for.map_or(sender, Caller::Bank))
    }

    /// Whether a transfer's version 7 ID may have been [forgotten before its date](Self::has_unchecked_early_ids).
    fn may_be_early(&self, sender: Caller, transfer: &PreparedTransfer, time: Timestamp) -> bool {
        self.level >= Level::V6
            && self.has_unchecked_early_ids()
            && transfer.id.date().is_some()
            && !transfer.closes_hold()
            && !self.is_keeping_refusals()
            && !self.is_before_window(sender, transfer, time)
    }

    /// Whether a lower level has forgotten any random ID that `sender` or the operator used.
    #[inline]
    fn forgot_ids_usable_by(&self, sender: Caller) -> bool {
        let forgot_own = |sender: Caller| {
            let ids = self.id_use.senders.get(sender.number());
            ids.and_then(|it| it.forgettable_since)
                .is_some_and(|time| self.window.has_forgotten(time))
        };
        self.forgot_early_ids() || forgot_own(sender) || forgot_own(Caller::Operator)
    }

    /// Whether entries from below level 4 left the ID window before the raise to level 5. Nothing
    /// recorded whose IDs they had.
    #[inline]
    pub fn forgot_early_ids(&self) -> bool {
        let carried = self.id_use.carried.as_ref();
        self.id_use.raised_at.is_some() && carried.is_some_and(|it| *it.start() > Position(1))
    }

    /// Whether a bank's transfer has an ID that the operator owns, and may have used for that bank.
    fn may_be_operators(&self, sender: Caller, transfer: &PreparedTransfer) -> bool {
        self.level >= Level::V6
            && sender != Caller::Operator
            && !transfer.closes_hold()
            && !self.is_keeping_refusals()
            && (self.doubted_ids.contains(&transfer.id)
                || self.carried_hold(Caller::Operator, transfer.id).is_some())
    }

    /// Gives the IDs in the next request that the operator owns by an entry which took no bank's key.
    /// Only the index knows those.
    #[inline]
    pub fn doubt_ids(&mut self, ids: BTreeSet<TransferId>) {
        self.doubted_ids = ids;
    }

    /// From level 6, the last position at which the operator may have used an ID without taking it for
    /// the debited bank. It is 0 if there is none.
    #[inline]
    pub fn unshared_through(&self) -> Position {
        self.id_use
            .marks
            .map_or(Position(0), |it| it.unshared_through)
    }

    /// How many epochs had left the ID window at the raise to level 6, or 0 if there was no such raise.
    pub fn epochs_at_level_6(&self) -> u32 {
        self.id_use.marks.map_or(0, |it| it.epochs_at_raise)
    }

    /// Records which IDs the raise to level 6 leaves beyond checking.
    pub(super) fn note_raise_to_level_6(&mut self, position: Position) {
        // A raise from below level 5 has just carried the IDs that are still in the window.
        let is_window_carried = self.level < Level::V5;
        for ids in self.id_use.senders.values_mut() {
            let first = ids.dated_random.as_ref().map(|it| *it.start());
            ids.forgettable_since =
                first.filter(|&it| !is_window_carried || self.window.has_forgotten(it));
        }
        self.id_use.marks = Some(IdMarks {
            epochs_at_raise: self.window.horizon.epochs,
            unshared_through: position,
            ..IdMarks::default()
        });
    }

    /// Records the IDs that a request has used, once it has run.
    #[inline]
    pub(super) fn note_request_ids(
        &mut self,
        first: EntryContext,
        request: &[Prepared],
        ids: NewIds,
    ) {
        if self.level >= Level::V6 {
            let is_unshared = |it: &PreparedTransfer| !it.has_author() && it.id != TransferId::NIL;
            if first.caller == Caller::Operator
                && let Some(Prepared::Transfer(transfer)) = request.first()
                && is_unshared(transfer)
            {
                let last = first.position + (request.len() as u64 - 1);
                self.id_use.marks.get_or_insert_default().unshared_through = last;
            }
        }
        self.count_ids(first.caller, first.time, ids);
    }

    /// Adds to a sender's IDs, and to the budget's forecast.
    #[inline]
    pub(super) fn count_ids(&mut self, sender: Caller, time: Timestamp, ids: NewIds) {
        if self.level >= Level::V6 && ids.undated > 0 {
            let growth = &mut self.id_use.marks.get_or_insert_default().growth;
            growth.sample(time, self.id_use.total);
        }
        self.id_use.add(sender, time, ids);
    }
}
