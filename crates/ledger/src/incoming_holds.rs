//! An index of the open holds in a bank's favour, which exists only while that bank lists them.
//!
//! Most banks never do, and an index of every hold would cost each one memory and cache misses. So
//! a bank's first listing has the table of holds searched, in short turns. From then on its holds
//! are indexed as they open and close, until that has cost more than another search would.
//!
//! This is not replicated state. No outcome, snapshot or answer depends on which banks are indexed.

use std::collections::BTreeMap;
use std::ops::Bound;

use mendlog_base::hash_table::Slot;
use mendlog_base::{Position, Timestamp};

use crate::BankId;

/// Searching this many slots costs about as much as indexing one hold from its opening to its close.
const SLOTS_PER_OPENING: Slot = 16;
/// However small the table is, an index takes this many new holds after a listing.
const MIN_OPENINGS: Slot = 64;

/// A hold's deadline and position.
pub(crate) type Key = (Timestamp, Position);

/// The indexes of the banks that have listed their incoming holds lately.
#[derive(Default)]
pub(crate) struct IncomingHolds(BTreeMap<BankId, BankIndex>);

/// Some or all of one bank's incoming holds. Every hold in it is open.
#[derive(Default)]
pub(crate) struct BankIndex {
    pub holds: BTreeMap<Key, Slot>,
    /// It has all the bank's holds in the slots below this one, which is `Slot::MAX` once a search
    /// has finished.
    pub searched: Slot,
    /// How many more new holds it takes, unless the bank lists them again.
    openings_left: Slot,
}

impl IncomingHolds {
    /// Whether no bank is indexed.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Starts or prolongs the index of a bank, in a table with this many `slots`.
    pub fn renew(&mut self, bank: BankId, slots: Slot) -> &mut BankIndex {
        let index = self.0.entry(bank).or_default();
        index.openings_left = MIN_OPENINGS + slots / SLOTS_PER_OPENING + index.holds.len() as Slot;
        index
    }

    /// Notes that a hold in favour of `bank` has opened.
    #[cold]
    pub fn open(&mut self, bank: BankId, key: Key, slot: Slot) {
        let Some(index) = self.0.get_mut(&bank) else {
            return;
        };
        if index.openings_left > 0 {
            index.openings_left -= 1;
            index.holds.insert(key, slot);
        } else {
            // Freeing a large index at once would hold up payments, so it drains as its holds close.
            index.searched = 0;
        }
    }

    /// Notes that a hold in favour of `bank` has closed.
    #[cold]
    pub fn close(&mut self, bank: BankId, key: Key) {
        let Some(index) = self.0.get_mut(&bank) else {
            return;
        };
        index.holds.remove(&key);
        if index.holds.is_empty() && index.openings_left == 0 {
            self.0.remove(&bank);
        }
    }

    /// The slots of a bank's holds above `key`, in order. `None` unless all its holds are indexed.
    pub fn after(&self, bank: BankId, key: Key) -> Option<impl Iterator<Item = Slot>> {
        let index = self.0.get(&bank).filter(|it| it.searched == Slot::MAX)?;
        let later = index.holds.range((Bound::Excluded(key), Bound::Unbounded));
        Some(later.map(|(_, &slot)| slot))
    }
}
