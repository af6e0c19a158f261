//! Refuses version 7 IDs until the operator has given back those that were forgotten before their own dates.
//!
//! Below level 4 nothing checked the date in an ID. One that was used far ahead of that date, and then left the ID
//! window, looks like a new one. Only the archive has it, so a command reads that history and logs each such ID again.
//! It then says so, with a raise to level 6 under a [special client ID](ClientId::after_early_ids_check). A restore
//! that gives up those entries gives up that word too, since it comes after them.
//!
//! The primary refuses any other raise to level 6, so a cluster that is upgraded while it serves refuses no payment.

use mendlog_base::Level;

use crate::{ClientId, Ledger};

/// The first eight bytes of the client ID of a raise that follows the check.
const CHECKED: u64 = u64::from_be_bytes(*b"early-id");

impl ClientId {
    /// A client ID with which a raise says that the check has been made. A raise has no field for that, and
    /// must be readable by the previous release.
    pub fn after_early_ids_check(random: u64) -> Self {
        Self(u128::from(CHECKED) << 64 | u128::from(random))
    }

    /// The client ID of the raises by which a replica's process has an older primary move the log's time.
    pub fn marking_time(process: u64) -> Self {
        Self(u128::from(u64::from_be_bytes(*b"timemark")) << 64 | u128::from(process))
    }

    /// Whether it is from [`Self::after_early_ids_check`].
    pub fn has_checked_early_ids(self) -> bool {
        (self.0 >> 64) as u64 == CHECKED
    }
}

impl Ledger {
    /// Whether entries from below level 4 have been forgotten, and their IDs have not been checked.
    #[inline]
    pub fn has_unchecked_early_ids(&self) -> bool {
        self.forgot_early_ids() && !self.id_use.marks.is_some_and(|it| it.has_checked_early_ids)
    }

    /// Takes note of a raise to `level` that `client` has just logged.
    pub fn note_raise_by(&mut self, client: ClientId, level: Level) {
        if level >= Level::V6 && client.has_checked_early_ids() {
            self.id_use
                .marks
                .get_or_insert_default()
                .has_checked_early_ids = true;
        }
    }
}
