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
    /// Whether it has a random ID, whose owner the ID window may forget without refusing this transfer.
    #[inline]
    pub fn has_random_id(&self) -> bool {
        self.id.date().is_none() && self.id != crate::TransferId::NIL
    }

    /// Its names if its ID is random, apart from a date that a horizon at `too_old` refuses.
    #[inline]
    pub fn names(&self, too_old: Timestamp) -> impl Iterator<Item = TransferName> + use<> {
        let date = self.created_at().filter(|&it| it > too_old);
        let undated = (self.naming != Naming::ByDate).then_some(TransferName::Undated);
        date.map(TransferName::Date).into_iter().chain(undated)
    }
}

impl Ledger {
    /// Records that a duplicate has spent `name` among the IDs of `owner`.
    pub fn note_spent(&mut self, owner: Caller, name: TransferName) {
        self.id_use.marks.get_or_insert_default();
        let spent = &mut self.id_use.senders.get_or_default(owner.number()).spent;
        match name {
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

    /// The senders that have spent any name which still matters.
    pub fn spent_names(&self) -> BTreeMap<Caller, SpentNames> {
        let matters =
            |it: &SpentNames| it.has_undated || it.latest_date > Some(self.window.horizon.time);
        let senders = self.id_use.senders.sorted();
        senders
            .filter(|(_, ids)| matters(&ids.spent))
            .filter_map(|(number, ids)| Some((Caller::from_number(number)?, ids.spent)))
            .collect()
    }
}
