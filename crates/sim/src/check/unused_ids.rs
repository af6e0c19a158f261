//! The reference model's version of what level 6 records in order to give `ID_UNVERIFIABLE`.

use std::collections::BTreeMap;

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{Caller, Horizon};

#[derive(Default)]
pub(crate) struct OldIdsModel {
    /// When each sender first used a random ID that a level below 6 forgets.
    forgettable: BTreeMap<Caller, Timestamp>,
    /// Whether entries from below level 4 left the ID window before the raise to level 5.
    forgot_early: bool,
    /// Whether a raise has said that their IDs were checked.
    pub has_checked_early: bool,
    /// The raise to level 6, or the operator's last transfer without an author after it.
    pub unshared_through: Position,
    /// The raise to level 6, if the ledger was founded below it.
    pub raised_at: Option<Position>,
}

impl OldIdsModel {
    /// Notes that a sender has used a random ID that will be forgotten.
    pub fn note_forgettable(&mut self, level: Level, sender: Caller, time: Timestamp) {
        if level < Level::V6 {
            self.forgettable.entry(sender).or_insert(time);
        }
    }

    /// Follows a control at `position`, which took a ledger that was `founded` at one level `from`
    /// another `to` a third.
    pub fn note_levels(
        &mut self,
        [founded, from, to]: [Level; 3],
        position: Position,
        horizon: Horizon,
    ) {
        if from < Level::V5 && to >= Level::V5 {
            self.forgot_early = founded < Level::V4 && horizon.epochs > 0;
        }
        if from < Level::V6 && to >= Level::V6 {
            self.unshared_through = position;
            self.raised_at = Some(position);
            if from < Level::V5 {
                self.forgettable
                    .retain(|_, time| horizon.epochs > 0 && *time <= horizon.time);
            }
        }
    }

    /// Whether any version 7 ID may have been forgotten before its date.
    pub fn has_unchecked_early_ids(&self) -> bool {
        self.forgot_early && !self.has_checked_early
    }

    /// Whether a lower level may have forgotten a random ID that any of `senders` used.
    pub fn may_have_forgotten(&self, senders: [Caller; 2], horizon: Horizon) -> bool {
        let mut firsts = senders.iter().filter_map(|it| self.forgettable.get(it));
        self.forgot_early || horizon.epochs > 0 && firsts.any(|&it| it <= horizon.time)
    }
}
