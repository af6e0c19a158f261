//! The open holds, found by sender and ID to close them and kept in order of deadline to expire
//! them.
//!
//! Which slot a hold has depends on what was freed before it, which a restored ledger does not
//! know. So nothing outside sees slots: expiries and snapshots both go by [`ExpiryKey`].

use mendlog_base::Timestamp;

use crate::expiry::{ExpiryKey, ExpiryQueues};
use crate::hash_table::{Burst, Hasher, Index, Pages, Slab, Slot, Tag};
use crate::{Caller, TransferId};

#[derive(Clone, Copy)]
pub(crate) struct Hold {
    /// Who placed it, and so whose ID it has: the operator, or the debit account's bank.
    pub sender: Caller,
    pub id: TransferId,
    pub debit: Slot,
    pub credit: Slot,
    pub amount: u64,
    pub turn: ExpiryKey,
}

pub(crate) struct Holds {
    records: Slab<Hold>,
    /// The first vacant slot. Each names the next in its `debit`, and the last names itself.
    vacant: Option<Slot>,
    index: Index,
    hasher: Hasher<3>,
    queues: ExpiryQueues,
}

impl Holds {
    pub fn new(seed: u64) -> Self {
        let hasher = Hasher::new(seed);
        Self {
            records: Slab::new(Pages::Small),
            vacant: None,
            index: Index::new(Pages::Small),
            hasher,
            queues: ExpiryQueues::new(seed),
        }
    }

    /// The memory of the records and their index.
    pub fn bytes(&self) -> usize {
        self.records.bytes() + self.index.bytes()
    }

    pub fn len(&self) -> usize {
        self.queues.len()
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
        self.queues.insert(hold.turn, slot);
    }

    pub fn close(&mut self, hold: &Hold) {
        let slot = self
            .find(hold.sender, hold.id)
            .expect("only an open hold is closed");
        self.index.remove(self.tag(hold.sender, hold.id), slot);
        self.queues.remove(self.records[slot].turn);
        self.records[slot].debit = self.vacant.replace(slot).unwrap_or(slot);
    }

    pub fn queues(&self) -> &ExpiryQueues {
        &self.queues
    }

    /// The holds that come after `turn`, in order.
    pub fn after(&self, turn: ExpiryKey) -> impl Iterator<Item = &Hold> {
        self.queues.after(turn).map(|slot| &self.records[slot])
    }

    /// See [`ExpiryQueues::due`].
    pub fn due(&self, now: Timestamp, limit: usize) -> impl Iterator<Item = &Hold> {
        self.queues
            .due(now, limit)
            .into_iter()
            .map(|slot| &self.records[slot])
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

    /// False if no open hold is from this kind of sender. Nearly all of a ledger's holds are from
    /// one kind, banks or the operator, so this saves every second look-up.
    #[inline]
    pub fn may_have_any_from(&self, sender: Caller) -> bool {
        match sender {
            Caller::Bank(_) => self.queues.opened_by_banks() > 0,
            Caller::Operator => self.queues.opened_by_banks() < self.len(),
        }
    }

    fn find(&self, sender: Caller, id: TransferId) -> Option<Slot> {
        if !self.may_have_any_from(sender) {
            return None;
        }
        let is_wanted = |hold: &Hold| hold.id == id && hold.sender == sender;
        self.index
            .find(self.tag(sender, id), |slot| is_wanted(&self.records[slot]))
    }

    fn tag(&self, sender: Caller, id: TransferId) -> Tag {
        self.hasher
            .tag([id.0 as u64, (id.0 >> 64) as u64, sender.number()])
    }
}
