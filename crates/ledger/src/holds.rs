//! The open holds, found by sender and ID to close them and kept in order of deadline to expire them.
//!
//! Which slot a hold has depends on what was freed before it, which a restored ledger does not know. So nothing
//! outside sees slots: expiries and snapshots both go by [`Turn`].

use std::collections::BTreeMap;
use std::ops::Bound;

use mendlog_base::{Position, Timestamp};

use crate::table::{Burst, Hasher, Index, Pages, Slab, Slot, Tag};
use crate::{Caller, TransferId};

/// A hold's place in the queue for expiry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Turn {
    pub deadline: Timestamp,
    /// Of the entry that opened the hold.
    pub position: Position,
}

#[derive(Clone, Copy)]
pub(crate) struct Hold {
    /// Who placed it, and so whose ID it has: the operator, or the debit account's bank.
    pub sender: Caller,
    pub id: TransferId,
    pub debit: Slot,
    pub credit: Slot,
    pub amount: u64,
    pub turn: Turn,
}

pub(crate) struct Holds {
    records: Slab<Hold>,
    /// The first vacant slot. Each names the next in its `debit`, and the last names itself.
    vacant: Option<Slot>,
    index: Index,
    hasher: Hasher<3>,
    queue: BTreeMap<Turn, Slot>,
}

impl Holds {
    pub fn new(seed: u64) -> Self {
        let hasher = Hasher::new(seed);
        Self {
            records: Slab::new(Pages::Small),
            vacant: None,
            index: Index::new(Pages::Small),
            hasher,
            queue: BTreeMap::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }

    pub fn get(&self, sender: Caller, id: TransferId) -> Option<&Hold> {
        self.find(sender, id).map(|slot| &self.records[slot])
    }

    pub fn open(&mut self, hold: Hold) {
        let slot = match self.vacant {
            Some(slot) => {
                let next = std::mem::replace(&mut self.records[slot], hold).debit;
                self.vacant = (next != slot).then_some(next);
                slot
            }
            None => self.records.push(hold),
        };
        self.index.insert(self.tag(hold.sender, hold.id), slot);
        self.queue.insert(hold.turn, slot);
    }

    pub fn close(&mut self, hold: &Hold) {
        let slot = self.find(hold.sender, hold.id).expect("only an open hold is closed");
        self.index.remove(self.tag(hold.sender, hold.id), slot);
        self.queue.remove(&self.records[slot].turn);
        self.records[slot].debit = self.vacant.replace(slot).unwrap_or(slot);
    }

    /// The holds in order of expiry, starting at `start`.
    pub fn in_turn(&self, start: Bound<Turn>) -> impl Iterator<Item = &Hold> {
        self.queue.range((start, Bound::Unbounded)).map(|(_, &slot)| &self.records[slot])
    }

    pub fn prefetch_index(&self, sender: Caller, id: TransferId, burst: &mut Burst) {
        self.index.prefetch(self.tag(sender, id), burst);
    }

    pub fn prefetch_record(&self, sender: Caller, id: TransferId, burst: &mut Burst) {
        if let Some(slot) = self.index.find(self.tag(sender, id), |_| true) {
            burst.add(&self.records[slot].id);
            burst.add(&self.records[slot].turn);
        }
    }

    fn find(&self, sender: Caller, id: TransferId) -> Option<Slot> {
        let is_wanted = |hold: &Hold| hold.id == id && hold.sender == sender;
        self.index.find(self.tag(sender, id), |slot| is_wanted(&self.records[slot]))
    }

    fn tag(&self, sender: Caller, id: TransferId) -> Tag {
        self.hasher.tag([id.0 as u64, (id.0 >> 64) as u64, sender.number()])
    }
}
