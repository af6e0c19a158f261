//! The rules by which a transfer ID is never paid twice, although the ID window forgets IDs.
//!
//! From level 5, an ID is forgotten only if a date in the ID itself will refuse it when it comes
//! again. From level 6, `created_at` counts as such a date too if the transfer is
//! [named by it](crate::Transfer::named_by_date). Any other ID is *undated*, and is kept for good.
//! `docs/design/transfer-ids.md` has the whole design.

use std::ops::RangeInclusive;
use std::sync::Arc;

use mendlog_base::{Level, Position, Timestamp};

use super::rules::{EntryContext, refuse_if};
use crate::id_use::{Dating, NewIds};
use crate::prepared::Naming;
use crate::{AccountId, Caller, Ledger, Limit, Outcome, PreparedTransfer, TransferId};

/// How many undated IDs one sender owns, and how many it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UndatedIds {
    /// Whose IDs they are.
    pub sender: Caller,
    /// How many it owns.
    pub owned: u64,
    /// How many of those count toward its limit.
    pub count: u64,
    /// Its [`Limit::UndatedIds`].
    pub limit: u64,
    /// Whether the ID window has random IDs of its that are not counted, because they came with dates.
    pub has_dated_random: bool,
    /// Whether its undated IDs will get [`Outcome::IdUnverifiable`] because of its own earlier ones,
    /// and do not yet.
    pub will_be_unverifiable: bool,
}

/// Whose IDs decide whether a transfer is a repeat. From level 6, only those.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdOwner {
    /// A bank's, for what it sends and what the operator sends from its accounts. Or the operator's own,
    /// for a post, a void, or anything without TLS.
    Sender(Caller),
    /// Those of the account that the operator debits, since it is not open and so has no bank.
    Account(AccountId),
}

impl Ledger {
    /// The owner of the ID of a transfer that is about to run, from level 5.
    #[inline]
    pub fn id_owner(&self, sender: Caller, shared_with: Option<AccountId>) -> IdOwner {
        let Some(debit) = shared_with else {
            return IdOwner::Sender(sender);
        };
        match self.bank_of(debit) {
            Some(bank) => IdOwner::Sender(Caller::Bank(bank)),
            None => IdOwner::Account(debit),
        }
    }

    /// Refuses a transfer whose ID is a duplicate, or whose date says that it may be one. These
    /// checks come first because a sender takes any other refusal to mean that no money has ever
    /// moved under this ID, and that none will.
    #[inline(always)]
    pub(super) fn check_is_new(
        &self,
        context: EntryContext,
        transfer: &PreparedTransfer,
        taken: bool,
    ) -> Result<(), Outcome> {
        let dating = self.dating_of(context.caller, transfer, context.time);
        self.check_is_new_with(context, transfer, taken, dating)
    }

    /// [`Self::check_is_new`], given the transfer's [dating](Self::dating_of).
    #[inline(always)]
    pub(super) fn check_is_new_with(
        &self,
        context: EntryContext,
        transfer: &PreparedTransfer,
        taken: bool,
        dating: Dating,
    ) -> Result<(), Outcome> {
        refuse_if(
            taken && transfer.id != TransferId::NIL,
            Outcome::DuplicateId,
        )?;
        let created_at = transfer.created_at();
        refuse_if(dating == Dating::TooOld, Outcome::TooOld)?;
        // A kept refusal has the time of the restore's target, which can be long before its date.
        refuse_if(
            self.is_far_ahead(created_at, context.time) && !self.is_keeping_refusals(),
            Outcome::TooOld,
        )
    }

    /// Whether a transfer can only be a [refusal that a restore keeps](crate::kept_refusals).
    #[inline]
    pub(super) fn is_keeping_refusals(&self) -> bool {
        self.restores.is_closed() && self.level >= Level::V5
    }

    #[inline(always)]
    fn is_far_ahead(&self, date: Option<Timestamp>, time: Timestamp) -> bool {
        date.is_some_and(|date| date > time && date > self.window.latest_date(time))
    }

    #[inline(always)]
    pub(super) fn dating_of(
        &self,
        sender: Caller,
        transfer: &PreparedTransfer,
        time: Timestamp,
    ) -> Dating {
        let is_named = || self.is_named_by_date(sender, transfer);
        self.dating(transfer.id, transfer.created_at(), is_named, time)
    }

    #[inline(always)]
    fn dating(
        &self,
        id: TransferId,
        created_at: Option<Timestamp>,
        is_named_by_date: impl FnOnce() -> bool,
        time: Timestamp,
    ) -> Dating {
        let window = &self.window;
        let is_far_ahead = self.is_far_ahead(created_at, time);
        if created_at.is_some_and(|date| date <= window.horizon.time)
            || is_far_ahead && self.level < Level::V5
        {
            return Dating::TooOld;
        }
        if self.level < Level::V4 || id == TransferId::NIL {
            return Dating::Untracked;
        }
        match id.date() {
            Some(date) if window.has_forgotten(date) => Dating::TooOld,
            Some(date) if date <= time || date <= window.latest_date(time) => Dating::InId(date),
            None if created_at.is_some() && !is_far_ahead && is_named_by_date() => {
                Dating::CreatedAt
            }
            Some(_) | None => Dating::Undated,
        }
    }

    /// Whether a random ID names a payment only together with its `created_at`.
    #[inline]
    fn is_named_by_date(&self, sender: Caller, transfer: &PreparedTransfer) -> bool {
        if self.level >= Level::V6 {
            return transfer.naming == Naming::ByDate;
        }
        self.was_chosen_for(sender, transfer.shared_with())
    }

    /// [`Self::is_named_by_date`] below level 6, where the sender had no say. An ID that is shared
    /// with an account's bank needs the operator's choice for that bank too.
    fn was_chosen_for(&self, sender: Caller, shared_with: Option<AccountId>) -> bool {
        let has_choice = |sender| self.limit_of(sender, Limit::IdWithDate) != 0;
        let bank_has_choice = |debit| {
            self.bank_of(debit)
                .map(Caller::Bank)
                .is_some_and(has_choice)
        };
        self.level < Level::V5 || has_choice(sender) && shared_with.is_none_or(bank_has_choice)
    }

    /// Records what a raise to a higher level means for the IDs that came before it.
    pub(super) fn note_raise(&mut self, context: EntryContext, to: Level) {
        if self.level < Level::V4 && to >= Level::V4 {
            self.id_use.raised_at = Some(context.time);
        }
        if self.level < Level::V5 && to >= Level::V5 {
            self.id_use.carried = Some(self.window.horizon.position + 1..=context.position);
            let holds = self
                .holds
                .unordered()
                .map(|it| ((it.sender(), it.id), it.expiry_key.position));
            let window = &self.window;
            self.id_use.carried_holds = holds
                .filter(|&(_, at)| at <= window.horizon.position)
                .filter(|&((_, id), _)| !id.date().is_some_and(|it| window.has_forgotten(it)))
                .collect();
        }
        if self.level < Level::V6 && to >= Level::V6 {
            self.note_raise_to_level_6(context.position);
            Arc::make_mut(&mut self.limits).retire(to);
        }
        if self.level < Level::V7 && to >= Level::V7 {
            self.window.let_lead_lapse(context.time);
            Arc::make_mut(&mut self.restores).note_raise();
        }
    }

    /// The positions that were in the ID window at the raise to level 5, if there has been one.
    /// Their IDs stay in use, unless a date in the ID refuses it.
    pub fn carried_ids(&self) -> Option<RangeInclusive<Position>> {
        self.id_use.carried.clone()
    }

    /// The position of the hold, open or not, whose ID the raise to level 5 carried from before the ID
    /// window.
    #[inline]
    pub fn carried_hold(&self, sender: Caller, id: TransferId) -> Option<Position> {
        self.id_use.carried_holds.get(&(sender, id)).copied()
    }

    /// The position of the hold that owns an ID without the index, because it is open or carried.
    #[inline]
    pub fn hold_owning(&self, sender: Caller, id: TransferId) -> Option<Position> {
        self.open_hold(sender, id)
            .or_else(|| self.carried_hold(sender, id))
    }

    /// Returns a bit for each of up to 64 senders and IDs, which is clear only if neither
    /// [`Self::hold_owning`] nor the operator's [`Self::carried_hold`] would find a hold.
    #[inline]
    pub fn may_be_held(&self, ids: impl ExactSizeIterator<Item = (Caller, TransferId)>) -> u64 {
        match self.id_use.carried_holds.is_empty() {
            true => self.holds.may_have_each(ids),
            false => u64::MAX,
        }
    }

    /// From level 5, the bank that shares the IDs of the operator's transfers from `debit`.
    pub fn sharing_bank(&self, debit: AccountId) -> Option<crate::BankId> {
        self.bank_of(debit).filter(|_| self.shares_ids())
    }

    /// The position of the operator's open hold with this ID, if it debits an account of `bank`, which then shares the ID.
    pub fn operators_hold_for(&self, bank: crate::BankId, id: TransferId) -> Option<Position> {
        let hold = self.holds.get(Caller::Operator, id)?;
        let is_banks = self.accounts.records[hold.debit].account.bank == bank;
        (is_banks && self.shares_ids()).then_some(hold.expiry_key.position)
    }

    /// From level 6, whether any bank may have an ID in use. No outcome may depend on this, since a
    /// snapshot leaves out the banks whose entries have all left the window.
    #[inline]
    pub fn has_banks_ids(&self) -> bool {
        let senders = &self.id_use.senders;
        let operators = usize::from(senders.get(Caller::Operator.number()).is_some());
        self.level >= Level::V6 && (!self.window_shares.is_empty() || senders.len() > operators)
    }

    /// Whether the level is one at which the operator shares IDs with the banks.
    pub fn shares_ids(&self) -> bool {
        self.level >= Level::V5
    }

    /// Whether the operator has used a shared ID on `account` before it was open.
    #[inline]
    pub fn was_debited_early(&self, account: AccountId) -> bool {
        self.id_use.debited_early.contains(&account)
    }

    /// Whether [`Self::was_debited_early`] is true of any account.
    pub fn has_early_debits(&self) -> bool {
        !self.id_use.debited_early.is_empty()
    }

    /// What the bank of `debit` is told if the standing of either account stops a payment.
    pub fn block_for_payer(&self, debit: AccountId, credit: AccountId) -> Option<Outcome> {
        let payer = &self.accounts.records[self.accounts.find(debit)?];
        let payee = &self.accounts.records[self.accounts.find(credit)?];
        self.check_unblocked(Caller::Bank(payer.account.bank), payer, payee, false)
            .err()
    }

    /// Whether [`Self::hold_owning`] can find anything.
    pub fn has_owning_holds(&self) -> bool {
        self.hold_count() > 0 || !self.id_use.carried_holds.is_empty()
    }

    /// Records the dates of a transfer that has just run, and counts its ID in `ids`. Returns
    /// whether the ID must be kept for good. `is_at_limit` says that its sender has no room for that.
    /// `lasting` is its [lasting dating](Self::lasting_dating).
    #[inline(always)]
    pub(super) fn note_id(
        &mut self,
        transfer: &PreparedTransfer,
        context: EntryContext,
        outcome: Outcome,
        lasting: Dating,
        is_at_limit: bool,
        ids: &mut NewIds,
    ) -> bool {
        let time = context.time;
        if let Some(date) = transfer.created_at() {
            self.window.note_date(date, time, self.level);
        }
        let is_duplicate = outcome == Outcome::DuplicateId;
        if let IdOwner::Account(debit) = self.id_owner(context.caller, transfer.shared_with())
            && self.level >= Level::V5
            && (self.level >= Level::V6 || !is_duplicate)
            && !outcome.leaves_id_unused()
        {
            self.id_use.debited_early.insert(debit);
        }
        if is_duplicate || outcome.leaves_id_unused() {
            // The ID's owner may have come when this date was too far ahead to be noted.
            if let Some(date) = transfer.id.date().filter(|_| self.level >= Level::V6) {
                self.window.note_date(date, time, self.level);
            }
            return false;
        }
        self.note_date_lead(transfer, context);
        if outcome == Outcome::HoldNotOpen {
            self.note_lost_void(transfer, context.caller);
        }
        let mut dating = lasting;
        if dating == Dating::Undated && is_at_limit {
            // Only a transfer that is too old comes here. Its ID cannot be kept, so look-ups must
            // at least be told to search the archive for it.
            dating = Dating::CreatedAt;
            self.has_unkept_id = true;
        }
        match dating {
            Dating::InId(date) => self.window.note_date(date, time, self.level),
            Dating::CreatedAt => ids.has_dated_random = true,
            Dating::Undated => ids.add_undated(transfer, self.level),
            Dating::TooOld | Dating::Untracked => {}
        }
        dating == Dating::Undated
    }

    /// What will refuse a repeat of a transfer that comes to own its ID. From level 5 that is not
    /// simply a date that is too old already, since the ID could come again with another.
    #[inline(always)]
    pub(super) fn lasting_dating(
        &self,
        sender: Caller,
        transfer: &PreparedTransfer,
        time: Timestamp,
    ) -> Dating {
        let dating = self.dating_of(sender, transfer, time);
        if dating != Dating::TooOld || self.level < Level::V5 {
            return dating;
        }
        // From level 6 a version 7 ID is never named by another date.
        let may_be_named = self.level < Level::V6 || transfer.id.date().is_none();
        match self.dating(transfer.id, None, || false, time) {
            Dating::Undated if may_be_named && self.is_named_by_date(sender, transfer) => {
                Dating::CreatedAt
            }
            by_itself => by_itself,
        }
    }

    /// Whether the ID of a transfer that is logged at `time` would have to be kept for good.
    pub fn has_undated_id(
        &self,
        sender: Caller,
        transfer: &PreparedTransfer,
        time: Timestamp,
    ) -> bool {
        self.dating_of(sender, transfer, time) == Dating::Undated
    }

    /// Whether, since this was last asked, a transfer has been too old and had no room to keep its ID.
    #[inline]
    pub fn take_unkept_id(&mut self) -> bool {
        std::mem::take(&mut self.has_unkept_id)
    }

    /// Whether a transfer that comes to own its ID must keep it for good, even if it is too old.
    pub fn must_keep_id(
        &self,
        sender: Caller,
        transfer: &PreparedTransfer,
        time: Timestamp,
    ) -> bool {
        self.lasting_dating(sender, transfer, time) == Dating::Undated
    }

    /// Whether the date in an ID will refuse it by the time that an entry at `time` has left the ID window.
    pub fn is_refused_by_own_date(&self, id: TransferId, time: Timestamp) -> bool {
        self.dating(id, None, || false, time) != Dating::Undated
    }

    /// Whether a transfer's dates say that its ID may have been used and forgotten.
    #[inline(always)]
    pub fn is_before_window(
        &self,
        sender: Caller,
        transfer: &PreparedTransfer,
        time: Timestamp,
    ) -> bool {
        self.dating_of(sender, transfer, time) == Dating::TooOld
    }

    /// The operator is held to the default, because without TLS every caller is the operator.
    #[inline]
    pub(super) fn limit_of(&self, sender: Caller, limit: Limit) -> u64 {
        let bank = match sender {
            Caller::Bank(bank) => Some(bank),
            Caller::Operator => None,
        };
        self.limits.at_level(self.level, bank, limit)
    }

    /// How many undated IDs a sender owns.
    pub fn undated_ids_of(&self, sender: Caller) -> u64 {
        self.id_use.undated(sender)
    }

    /// Iterates, in order, over the senders that own undated IDs, or have random IDs with dates in
    /// the ID window.
    pub fn undated_ids(&self) -> impl Iterator<Item = UndatedIds> {
        let senders = self.id_use.senders.sorted();
        senders
            .filter_map(|(number, ids)| Some((Caller::from_number(number)?, ids)))
            .map(|(sender, ids)| UndatedIds {
                sender,
                owned: ids.all(),
                count: ids.count(),
                limit: self.limit_of(sender, Limit::UndatedIds),
                has_dated_random: ids
                    .dated_random
                    .as_ref()
                    .is_some_and(|it| *it.end() > self.window.horizon.time),
                will_be_unverifiable: match ids.forgettable_since {
                    Some(time) => {
                        !self.window.has_forgotten(time)
                            && self.limit_of(sender, Limit::UnverifiableIds) == 0
                    }
                    None => self.level < Level::V6 && ids.dated_random.is_some(),
                },
            })
            .filter(|ids| ids.count > 0 || ids.has_dated_random || ids.will_be_unverifiable)
    }

    /// The time after which undated IDs have been kept for good, or `None` below level 4.
    pub fn keeps_ids_since(&self) -> Option<Timestamp> {
        (self.level >= Level::V4).then(|| self.id_use.raised_at.unwrap_or_default())
    }

    /// A range of time with every entry of `senders`, or of all senders, whose ID has been forgotten
    /// and has no date in it. `None` if there is no such entry.
    pub fn forgotten_random_ids(
        &self,
        senders: Option<&[Caller]>,
    ) -> Option<RangeInclusive<Timestamp>> {
        let horizon = self.window.horizon;
        let times = if self.level < Level::V4 {
            Timestamp(0)..=horizon.time
        } else {
            self.id_use.forgettable(senders)?
        };
        let forgotten = *times.start()..=horizon.time.min(*times.end());
        (horizon.epochs > 0 && !forgotten.is_empty()).then_some(forgotten)
    }
}
