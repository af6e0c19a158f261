//! The ledger's part in making a duplicate final, from level 6.
//!
//! A sender that is told `DuplicateId` may pay under a new ID, so that transfer must never run. A random
//! ID's owner leaves the ID window, and the horizon then refuses only the dates up to that owner's. So a
//! duplicate with a later date, or with none, *spends* its own name. The ID index holds those names.
//! The ledger notes only which senders have any, so that nobody else's payments look for them.

use std::collections::BTreeMap;

use mendlog_base::Timestamp;

use crate::id_use::NewIds;
use crate::prepared::Naming;
use crate::{Caller, Ledger, PreparedTransfer, SpentNames, TransferName};

impl PreparedTransfer {
    /// The name that it spends if it is a duplicate, unless that is a date which a horizon at `too_old` refuses.
    #[inline]
    pub fn name(&self, too_old: Timestamp) -> Option<TransferName> {
        let own_date = self.created_at().filter(|_| self.naming == Naming::ByDate);
        match self.id.date().or(own_date) {
            // Until the horizon has moved it refuses nothing, not even an ID with the date 0.
            Some(date) if date <= too_old && too_old > Timestamp(0) => None,
            Some(date) => Some(TransferName::Date(date)),
            None => Some(TransferName::Undated),
        }
    }

    /// The names that refuse it once they have been spent. A retry may add or drop `named_by_date`, so that
    /// matters only if the date refuses it anyway.
    #[inline]
    pub fn refusing_names(&self, too_old: Timestamp) -> impl Iterator<Item = TransferName> + use<> {
        let in_id = self.id.date();
        let date = in_id.or(self.created_at()).filter(|&it| it > too_old);
        let is_too_old = self.naming == Naming::ByDate && date.is_none();
        let undated = (in_id.is_none() && !is_too_old).then_some(TransferName::Undated);
        undated.into_iter().chain(date.map(TransferName::Date))
    }
}

impl Ledger {
    /// Records that a duplicate has spent `name` among the IDs of `owner`, at `time`.
    pub fn note_spent(&mut self, owner: Caller, name: TransferName, time: Timestamp) {
        self.id_use.marks.get_or_insert_default();
        let spent = &mut self.id_use.senders.get_or_default(owner.number()).spent;
        match name {
            TransferName::Date(date) if date > self.window.latest_date(time) => {
                let (first, last) = spent.far_dates.unwrap_or((date, date));
                spent.far_dates = Some((first.min(date), last.max(date)));
            }
            TransferName::Date(date) => spent.latest_date = spent.latest_date.max(Some(date)),
            TransferName::Undated => spent.has_undated = true,
        }
    }

    /// Counts a duplicate that keeps its ID for good as one of its sender's undated IDs. Returns false,
    /// and counts nothing, if there is no room.
    pub fn keep_duplicates_id(&mut self, sender: Caller, time: Timestamp) -> bool {
        let has_room = self.room_for_undated_ids(sender) > 0;
        if has_room {
            let ids = NewIds {
                undated: 1,
                ..NewIds::default()
            };
            self.count_ids(sender, time, ids);
        }
        has_room
    }

    /// Records that a duplicate has taken a random ID for the window, so that later repeats search the archive for it.
    pub fn note_forgettable_duplicate(&mut self, sender: Caller, time: Timestamp) {
        let ids = NewIds {
            has_dated_random: true,
            ..NewIds::default()
        };
        self.count_ids(sender, time, ids);
    }

    /// Whether the ID window may forget IDs of `sender` that a level below 6 logged, although it did not ask for that.
    pub fn has_forgettable_ids(&self, sender: Caller) -> bool {
        [sender, Caller::Operator].iter().any(|it| {
            let ids = self.id_use.senders.get(it.number());
            ids.is_some_and(|it| it.forgettable_since.is_some())
        })
    }

    /// The senders that have spent any name which still matters.
    pub fn spent_names(&self) -> BTreeMap<Caller, SpentNames> {
        let matters = |it: &SpentNames| {
            it.has_undated
                || it.latest_date.max(it.far_dates.map(|far| far.1))
                    > Some(self.window.horizon.time)
        };
        let senders = self.id_use.senders.sorted();
        senders
            .filter(|(_, ids)| matters(&ids.spent))
            .filter_map(|(number, ids)| Some((Caller::from_number(number)?, ids.spent)))
            .collect()
    }
}
