//! The rules by which a transfer ID is never paid twice, although the ID window forgets IDs.
//!
//! From level 4, an ID is forgotten only if a date will refuse it when it comes again. Any other ID
//! is *undated*, and is kept for good. `docs/design/id-window.md` has the whole design.

use std::ops::RangeInclusive;

use mendlog_base::{Level, Timestamp};

use super::rules::{EntryContext, refuse_if};
use crate::{Caller, Ledger, Limit, Outcome, PreparedTransfer, Transfer, TransferId};

/// What a transfer's dates mean for its ID.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Dating {
    /// A date is outside the ID window, so the ID may have been used and forgotten.
    TooOld,
    /// The ID has this date in it, which will refuse any repeat.
    InId(Timestamp),
    /// The ID is random, and `created_at` will refuse a repeat that has the same date.
    CreatedAt,
    /// No date will refuse a repeat in time. That includes an ID whose own date is far ahead.
    Undated,
    /// The entry is an expiry, which has no ID, or the ledger is below level 4.
    Untracked,
}

/// The IDs that a request has used so far. Its sender's count changes only after the request, so
/// all of a request's undated transfers fit under the limit, or none does.
#[derive(Default)]
pub(super) struct NewIds {
    pub undated: u64,
    pub has_dated_random: bool,
}

/// How many undated IDs one sender owns, and how many it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UndatedIds {
    /// Whose IDs they are.
    pub sender: Caller,
    /// How many it owns.
    pub count: u64,
    /// Its [`Limit::UndatedIds`].
    pub limit: u64,
}

impl Ledger {
    /// Refuses a transfer whose ID is a duplicate, may be one, or could become one unnoticed. These
    /// checks come first because a sender takes any other refusal to mean that no money has ever
    /// moved under this ID, and that none will.
    #[inline(always)]
    pub(super) fn check_is_new(
        &self,
        context: EntryContext,
        transfer: &PreparedTransfer,
        taken: bool,
    ) -> Result<(), Outcome> {
        refuse_if(
            taken && transfer.id != TransferId::NIL,
            Outcome::DuplicateId,
        )?;
        match self.dating(transfer.id, transfer.created_at(), context.time) {
            Dating::TooOld => Err(Outcome::TooOld),
            Dating::Undated => refuse_if(
                self.room_for_undated_ids(context.caller) == 0,
                Outcome::TooManyUndatedIds,
            ),
            Dating::InId(_) | Dating::CreatedAt | Dating::Untracked => Ok(()),
        }
    }

    #[inline(always)]
    fn dating(&self, id: TransferId, created_at: Option<Timestamp>, time: Timestamp) -> Dating {
        let window = &self.window;
        if created_at.is_some_and(|date| window.is_outside(date, time)) {
            return Dating::TooOld;
        }
        if self.level < Level::FINALITY || id == TransferId::NIL {
            return Dating::Untracked;
        }
        match id.date() {
            Some(date) if window.has_forgotten(date) => Dating::TooOld,
            Some(date) if date <= time || date <= window.latest_date(time) => Dating::InId(date),
            None if created_at.is_some() => Dating::CreatedAt,
            Some(_) | None => Dating::Undated,
        }
    }

    /// Records the dates of a transfer that has just run, and counts its ID in `ids`. Returns
    /// whether the ID must be kept for good.
    #[inline(always)]
    pub(super) fn note_id(
        &mut self,
        transfer: &PreparedTransfer,
        time: Timestamp,
        outcome: Outcome,
        ids: &mut NewIds,
    ) -> bool {
        if let Some(date) = transfer.created_at() {
            self.window.note_date(date, time);
        }
        if matches!(outcome, Outcome::DuplicateId | Outcome::TooManyUndatedIds) {
            return false;
        }
        let dating = self.dating(transfer.id, transfer.created_at(), time);
        match dating {
            Dating::InId(date) => self.window.note_date(date, time),
            Dating::CreatedAt => ids.has_dated_random = true,
            Dating::Undated => ids.undated += 1,
            Dating::TooOld | Dating::Untracked => {}
        }
        dating == Dating::Undated
    }

    /// Whether the ID of a transfer that is logged at `time` would have to be kept for good.
    pub fn is_undated(&self, transfer: &Transfer, time: Timestamp) -> bool {
        self.dating(transfer.id, transfer.created_at, time) == Dating::Undated
    }

    /// Like [`Self::is_undated`], for a prepared transfer.
    pub fn has_undated_id(&self, transfer: &PreparedTransfer, time: Timestamp) -> bool {
        self.dating(transfer.id, transfer.created_at(), time) == Dating::Undated
    }

    /// Whether [`Limit::UndatedIds`] applies. It does once the ledger has archived some history.
    #[inline]
    pub fn bounds_undated_ids(&self) -> bool {
        self.id_use.is_bounded
    }

    /// How many more undated IDs a sender may own before its undated transfers are refused.
    #[inline]
    pub fn room_for_undated_ids(&self, sender: Caller) -> u64 {
        if !self.id_use.is_bounded {
            return u64::MAX;
        }
        self.undated_id_limit(sender)
            .saturating_sub(self.id_use.undated(sender))
    }

    /// The operator is held to the default, because without TLS every caller is the operator.
    fn undated_id_limit(&self, sender: Caller) -> u64 {
        let bank = match sender {
            Caller::Bank(bank) => Some(bank),
            Caller::Operator => None,
        };
        self.limits.get(bank, Limit::UndatedIds)
    }

    /// How many undated IDs a sender owns.
    pub fn undated_ids_of(&self, sender: Caller) -> u64 {
        self.id_use.undated(sender)
    }

    /// Iterates, in order, over the senders that own undated IDs.
    pub fn undated_ids(&self) -> impl Iterator<Item = UndatedIds> {
        let senders = self.id_use.senders.sorted();
        senders
            .filter(|(_, ids)| ids.undated > 0)
            .filter_map(|(number, ids)| Some((Caller::from_number(number)?, ids)))
            .map(|(sender, ids)| UndatedIds {
                sender,
                count: ids.undated,
                limit: self.undated_id_limit(sender),
            })
    }

    /// The time after which undated IDs have been kept for good, or `None` below level 4.
    pub fn keeps_ids_since(&self) -> Option<Timestamp> {
        (self.level >= Level::FINALITY).then(|| self.id_use.raised_at.unwrap_or_default())
    }

    /// A range of time with every entry of `sender`, or of all senders, whose ID has been forgotten
    /// and has no date in it. `None` if there is no such entry.
    pub fn forgotten_random_ids(
        &self,
        sender: Option<Caller>,
    ) -> Option<RangeInclusive<Timestamp>> {
        let horizon = self.window.horizon;
        let times = if self.level < Level::FINALITY {
            Timestamp(0)..=horizon.time
        } else {
            self.id_use.forgettable(sender)?
        };
        let forgotten = *times.start()..=horizon.time.min(*times.end());
        (horizon.epochs > 0 && !forgotten.is_empty()).then_some(forgotten)
    }
}
