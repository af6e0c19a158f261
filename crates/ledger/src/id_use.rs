//! What kinds of transfer ID each sender has used, from level 4.
//!
//! The ID index holds the IDs themselves. The ledger only counts the undated ones, which are kept
//! for good, so that it can bound them. It also notes when each sender used *random* IDs with a
//! date. If those are named by their dates, or from below level 5, they are forgotten, and nothing in such an ID
//! says where the archive has it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Level, Position, Timestamp};

use crate::bank_map::BankMap;
use crate::id_budget::Growth;
use crate::{AccountId, Caller, PreparedTransfer, TransferId};

/// How many imported lines count as one undated ID, if they were logged at level 5 or 6. Anyone can make
/// such IDs, so later ones count in full.
const LINES_PER_UNDATED_ID: u64 = 100;

/// How many imported lines of all senders together count at that rate. Their IDs take about 2.5 GB of
/// memory. Any further ones count in full.
const MAX_DISCOUNTED_LINES: u64 = 1_000_000_000;

/// What a transfer's dates mean for its ID.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Dating {
    /// A date is before the ID window, so the ID may have been used and forgotten. Below level 5,
    /// a `created_at` that is too far ahead is treated alike.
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
pub(crate) struct NewIds {
    /// How many are kept for good.
    pub undated: u64,
    /// How many of those look like an import's lines. It stays 0 from level 7.
    pub imported: u64,
    pub has_dated_random: bool,
}

impl NewIds {
    /// Counts a transfer whose ID is kept for good.
    #[inline]
    pub fn add_undated(&mut self, transfer: &PreparedTransfer, level: Level) {
        self.undated += 1;
        // Below level 5 an ID with `created_at` is not undated, so this counts none.
        let is_line = transfer.id.is_derived() && transfer.created_at().is_some();
        self.imported += u64::from(is_line && level < Level::V7);
    }
}

/// What names a transfer, together with its ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferName {
    /// The date in its ID, or else its `created_at`. The name is needed only until the horizon passes that date.
    Date(Timestamp),
    /// Nothing, since it is not [named by its date](crate::Transfer::named_by_date). The name is kept for good.
    Undated,
}

/// Bounds on the names that have been spent among one sender's IDs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SpentNames {
    /// The latest [`TransferName::Date`], apart from those in `far_dates`.
    pub(crate) latest_date: Option<Timestamp>,
    /// The first and the last that were too far ahead. They are apart so that today's payments are not within the bounds.
    pub(crate) far_dates: Option<(Timestamp, Timestamp)>,
    /// Whether there is any [`TransferName::Undated`].
    pub(crate) has_undated: bool,
}

impl SpentNames {
    /// Whether `name` may be one of them.
    #[inline]
    pub fn may_include(&self, name: TransferName) -> bool {
        match name {
            TransferName::Date(date) => {
                Some(date) <= self.latest_date
                    || self
                        .far_dates
                        .is_some_and(|it| (it.0..=it.1).contains(&date))
            }
            TransferName::Undated => self.has_undated,
        }
    }
}

/// One sender's use of transfer IDs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct SenderIds {
    /// How many undated IDs the sender owns, apart from `imported`.
    pub undated: u64,
    /// How many more it owns that count at the rate of [`LINES_PER_UNDATED_ID`], from level 5.
    pub imported: u64,
    /// The times of its first and last entries whose only date was `created_at`.
    pub dated_random: Option<RangeInclusive<Timestamp>>,
    /// From level 6, the time of the first of those entries, if it was before that level. The sender
    /// did not ask for such an ID to be forgotten.
    pub forgettable_since: Option<Timestamp>,
    /// From level 6, the names that duplicates have spent among its IDs.
    pub spent: SpentNames,
}

impl SenderIds {
    /// How many undated IDs the sender owns.
    #[inline]
    pub fn all(&self) -> u64 {
        self.undated + self.imported
    }

    /// What counts toward the sender's own limit.
    #[inline]
    pub fn count(&self) -> u64 {
        self.undated + self.imported.div_ceil(LINES_PER_UNDATED_ID)
    }
}

/// Every sender's use of transfer IDs. It stays at its default below level 4.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct IdUse {
    /// When the ledger was raised to level 4, or `None` if it has not been or was founded there.
    /// Any ID that was logged until then is forgotten when it leaves the ID window.
    pub raised_at: Option<Timestamp>,
    /// Whether [`Limit::UndatedIds`](crate::Limit) applies. Below level 6 it does not until some
    /// history has been archived, since a ledger with no archive keeps all its IDs anyway.
    pub is_bounded: bool,
    /// The keys are from [`Caller::number`].
    pub senders: BankMap<SenderIds>,
    /// The range that covers every sender's `dated_random`. It is derived, and not stored.
    pub dated_random: Option<RangeInclusive<Timestamp>>,
    /// The sum of every sender's `imported`. It is derived, and not stored.
    pub imported: u64,
    /// The positions that were in the ID window at the raise to level 5. Their IDs are *carried*:
    /// each stays in use unless its own date refuses it. They count toward no limit.
    pub carried: Option<RangeInclusive<Position>>,
    /// The holds that were open at that raise, and older than the ID window. The index no longer had
    /// their keys, so their IDs are carried here, unless a date in the ID already refused it.
    pub carried_holds: BTreeMap<(Caller, TransferId), Position>,
    /// The accounts on which the operator used a shared ID before they were open, from level 5.
    pub debited_early: BTreeSet<AccountId>,
    /// How many undated IDs all senders own. It is derived, and not stored.
    pub total: u64,
    /// It stays `None` below level 6, whose snapshots have no place for it.
    pub marks: Option<IdMarks>,
}

/// The points in the ledger's history that the rules for IDs refer to from level 6.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct IdMarks {
    /// How many epochs had left the ID window at the raise to level 6.
    pub epochs_at_raise: u32,
    /// The last position at which the operator may have used an ID without taking it for a bank, or
    /// 0. That is its last transfer without TLS, or the raise, since level 5 did not record those.
    pub unshared_through: Position,
    pub growth: Growth,
    /// Whether the IDs from below level 4 [have been checked](crate::Ledger::has_unchecked_early_ids).
    pub has_checked_early_ids: bool,
}

impl IdUse {
    /// Records a request that was logged at `time`.
    #[inline]
    pub fn add(&mut self, sender: Caller, time: Timestamp, new: NewIds) {
        if new.undated == 0 && !new.has_dated_random {
            return;
        }
        let discounted = self.discounted(&new);
        self.imported += discounted;
        self.total += new.undated;
        let ids = self.senders.get_or_default(sender.number());
        ids.imported += discounted;
        ids.undated += new.undated - discounted;
        if new.has_dated_random {
            ids.dated_random = covering(ids.dated_random.take(), Some(time..=time));
            self.dated_random = covering(self.dated_random.take(), Some(time..=time));
        }
    }

    /// How many of a request's IDs count at the rate of [`LINES_PER_UNDATED_ID`].
    fn discounted(&self, new: &NewIds) -> u64 {
        MAX_DISCOUNTED_LINES
            .saturating_sub(self.imported)
            .min(new.imported)
    }

    /// What [`Self::undated`] would be after a request.
    pub fn undated_after(&self, sender: Caller, new: &NewIds) -> u64 {
        let mut ids = self
            .senders
            .get(sender.number())
            .cloned()
            .unwrap_or_default();
        let discounted = self.discounted(new);
        ids.imported += discounted;
        ids.undated += new.undated - discounted;
        ids.count()
    }

    /// How many undated IDs count toward a sender's own limit.
    #[inline]
    pub fn undated(&self, sender: Caller) -> u64 {
        self.senders
            .get(sender.number())
            .map_or(0, SenderIds::count)
    }

    /// A range of time with every entry of `senders`, or of all senders, whose random ID is not kept.
    pub fn forgettable(&self, senders: Option<&[Caller]>) -> Option<RangeInclusive<Timestamp>> {
        let dated_random = match senders {
            Some(senders) => senders
                .iter()
                .map(|it| self.senders.get(it.number())?.dated_random.clone())
                .fold(None, covering),
            None => self.dated_random.clone(),
        };
        covering(dated_random, self.raised_at.map(|time| Timestamp(0)..=time))
    }
}

/// The shortest range of time that covers both.
pub(crate) fn covering(
    one: Option<RangeInclusive<Timestamp>>,
    other: Option<RangeInclusive<Timestamp>>,
) -> Option<RangeInclusive<Timestamp>> {
    let both = one.into_iter().chain(other);
    both.reduce(|a, b| *a.start().min(b.start())..=*a.end().max(b.end()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BankId;

    #[test]
    fn imported_lines_count_in_full_once_all_senders_have_used_the_discount() {
        let lines = |count| NewIds {
            undated: count,
            imported: count,
            has_dated_random: false,
        };
        let bank = Caller::Bank(BankId(1));
        let mut id_use = IdUse::default();
        id_use.add(
            Caller::Operator,
            Timestamp(1),
            lines(MAX_DISCOUNTED_LINES - 200),
        );
        id_use.add(bank, Timestamp(1), lines(250));
        assert_eq!(id_use.undated(bank), 2 + 50);
    }
}
