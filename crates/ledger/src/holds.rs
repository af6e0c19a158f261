//! The table of open holds. They are indexed by sender and ID, for posting and voiding, and queued
//! by deadline, for expiry.
//!
//! A hold's slot depends on which slots were freed earlier, which a snapshot does not preserve. So
//! no result may depend on slots: both expiries and snapshots use the order of [`ExpiryKey`].

use mendlog_base::Timestamp;
use mendlog_base::hash_table::{Hasher, Index, Pages, Slab, Slot, Tag};
use mendlog_base::memory::Burst;

use crate::expiry::{ExpiryCursor, ExpiryKey, ExpiryQueues, QueueId};
use crate::incoming_holds::{IncomingHolds, Key};
use crate::{BankId, Caller, TransferId};

/// One turn of a search for a bank's incoming holds reads this many slots, or fewer if it finds
/// some. That takes about 50 µs.
const SLOTS_PER_TURN: Slot = 8192;
/// Indexing a hold that the search has found takes as long as reading this many slots.
const SLOTS_PER_FIND: Slot = 32;

/// An open hold: funds reserved on the debit account until the hold is posted, voided or expired.
#[derive(Clone, Copy)]
pub(crate) struct Hold {
    /// The bank that owns the credit account.
    pub payee: BankId,
    pub is_firm: bool,
    /// The ID, in the namespace of the hold's sender.
    pub id: TransferId,
    pub debit: Slot,
    pub credit: Slot,
    pub amount: u64,
    pub expiry_key: ExpiryKey,
}

impl Hold {
    /// Who placed the hold: the operator, or the debit account's bank.
    #[inline]
    pub fn sender(&self) -> Caller {
        self.expiry_key.queue.sender()
    }
}

/// A hold in a cache line of its own.
#[repr(align(64))]
struct Record(Hold);

const _: () = assert!(size_of::<Record>() == 64);

/// All open holds.
pub(crate) struct Holds {
    records: Slab<Record>,
    /// A stack of the free slots, as deep as the number of records that have no open hold.
    vacant: Slab<Slot>,
    index: Index,
    hasher: Hasher<3>,
    queues: ExpiryQueues,
    incoming: IncomingHolds,
}

impl Holds {
    /// Creates an empty table. `seed` keys its hash function.
    pub fn new(seed: u64) -> Self {
        let hasher = Hasher::new(seed);
        Self {
            records: Slab::new(Pages::Huge),
            vacant: Slab::new(Pages::Small),
            index: Index::new(Pages::Huge),
            hasher,
            queues: ExpiryQueues::new(),
            incoming: IncomingHolds::default(),
        }
    }

    /// Returns the bytes of memory used by the records and their index.
    pub fn bytes(&self) -> usize {
        self.records.bytes() + self.index.bytes()
    }

    /// Returns the number of open holds.
    #[inline]
    pub fn len(&self) -> usize {
        self.queues.len()
    }

    /// Returns the open hold that `sender` placed with this ID.
    #[inline]
    pub fn get(&self, sender: Caller, id: TransferId) -> Option<&Hold> {
        self.find(sender, id).map(|slot| &self.records[slot].0)
    }

    /// Iterates over the open holds, in an order that differs between replicas.
    pub fn unordered(&self) -> impl Iterator<Item = &Hold> {
        let records = (0..self.records.len()).map(|slot| (slot, &self.records[slot].0));
        records
            .filter(|&(slot, it)| self.find(it.sender(), it.id) == Some(slot))
            .map(|it| it.1)
    }

    /// Adds a hold. Its sender must have no open hold with the same ID.
    #[inline]
    pub fn open(&mut self, hold: Hold) {
        let slot = match self.vacant_count().checked_sub(1) {
            Some(top) => {
                let slot = self.vacant[top];
                self.records[slot] = Record(hold);
                slot
            }
            None => self.records.push(Record(hold)),
        };
        self.index.insert(self.tag(hold.sender(), hold.id), slot);
        self.queues.insert(hold.expiry_key, slot);
        if !self.incoming.is_empty() {
            self.incoming.open(hold.payee, hold.expiry_key.key(), slot);
        }
    }

    /// Removes the open hold in `slot`.
    #[inline]
    pub fn close(&mut self, slot: Slot) {
        let hold = &self.records[slot].0;
        self.index.remove(self.tag(hold.sender(), hold.id), slot);
        if !self.incoming.is_empty() {
            self.incoming.close(hold.payee, hold.expiry_key.key());
        }
        match self.vacant_count() {
            top if top < self.vacant.len() => self.vacant[top] = slot,
            _ => _ = self.vacant.push(slot),
        }
        self.queues.remove(self.records[slot].0.expiry_key, slot);
    }

    #[inline]
    fn vacant_count(&self) -> Slot {
        self.records.len() - self.len() as Slot
    }

    /// Makes every hold on a bank's accounts due at once, or restores their normal deadlines. See
    /// [`ExpiryQueues::set_released`].
    pub fn set_released(&mut self, bank: BankId, is_released: bool) {
        self.queues.set_released(bank, is_released);
    }

    /// Returns the expiry queues.
    #[inline]
    pub fn queues(&self) -> &ExpiryQueues {
        &self.queues
    }

    /// Iterates over the holds whose keys are above the given one, in order.
    pub fn after(&self, expiry_key: ExpiryKey) -> impl Iterator<Item = &Hold> {
        self.queues
            .after(expiry_key)
            .map(|slot| &self.records[slot].0)
    }

    /// Takes one turn of the search that [`Self::incoming_after`] needs, if it needs one.
    pub fn search_incoming(&mut self, bank: BankId) {
        let slots = self.records.len();
        let mut slot = self.incoming.renew(bank, slots).searched;
        let end = slot.saturating_add(SLOTS_PER_TURN);
        let mut found = Vec::new();
        while slot < slots && slot + found.len() as Slot * SLOTS_PER_FIND < end {
            // A vacant slot still has the record of its last hold.
            let hold = self.in_slot(slot);
            if hold.payee == bank && self.find(hold.sender(), hold.id) == Some(slot) {
                found.push((hold.expiry_key.key(), slot));
            }
            slot += 1;
        }
        let index = self.incoming.renew(bank, slots);
        index.holds.extend(found);
        index.searched = if slot < slots { slot } else { Slot::MAX };
    }

    /// Iterates in order over the holds in a bank's favour that are above `key`, unless the search
    /// for them is unfinished.
    pub fn incoming_after(&self, bank: BankId, key: Key) -> Option<impl Iterator<Item = &Hold>> {
        Some(
            self.incoming
                .after(bank, key)?
                .map(|slot| self.in_slot(slot)),
        )
    }

    /// Returns up to `limit` holds that are due at `now`. See [`ExpiryQueues::due`].
    pub fn due(
        &self,
        now: Timestamp,
        limit: usize,
        wanted: impl Fn(QueueId) -> bool,
        cursor: &mut ExpiryCursor,
    ) -> impl Iterator<Item = &Hold> {
        self.queues
            .due(now, limit, wanted, cursor)
            .into_iter()
            .map(|slot| &self.records[slot].0)
    }

    /// Prefetches the index bucket for a hold, and returns the hold's tag.
    #[inline]
    pub fn prefetch_index(&self, sender: Caller, id: TransferId, burst: &mut Burst) -> Tag {
        let tag = self.tag(sender, id);
        self.index.prefetch(tag, burst);
        tag
    }

    /// Prefetches the first record with this tag, and returns its slot. Call
    /// [`Self::prefetch_index`] well before it.
    #[inline]
    pub fn prefetch_record(&self, tag: Tag, burst: &mut Burst) -> Option<Slot> {
        let slot = self.index.find(tag, |_| true)?;
        burst.add(&self.records[slot]);
        burst.add(self.queues.place(slot));
        Some(slot)
    }

    /// Prefetches the free slots that `count` new holds will take, after `earlier` others.
    #[inline]
    pub fn prefetch_vacant(&self, earlier: Slot, count: Slot, burst: &mut Burst) {
        let end = self.vacant_count().saturating_sub(earlier);
        for nth in end.saturating_sub(count)..end {
            let slot = self.vacant[nth];
            burst.add(&self.records[slot]);
            burst.add(self.queues.place(slot));
        }
    }

    /// Whether any open hold was placed by any bank, if `sender` is a bank, or by the operator, if
    /// `sender` is the operator. A post or void may name a hold from either, which would take two
    /// look-ups. Most ledgers have holds from only one of the two, so this test avoids half of the
    /// look-ups.
    #[inline]
    pub fn may_have_any_from(&self, sender: Caller) -> bool {
        match sender {
            Caller::Bank(_) => self.queues.opened_by_banks() > 0,
            Caller::Operator => self.queues.opened_by_banks() < self.len(),
        }
    }

    /// Returns the hold in `slot`.
    #[inline]
    pub fn in_slot(&self, slot: Slot) -> &Hold {
        &self.records[slot].0
    }

    /// Returns the slot of the open hold that `sender` placed with this ID.
    #[inline]
    pub fn find(&self, sender: Caller, id: TransferId) -> Option<Slot> {
        if !self.may_have_any_from(sender) {
            return None;
        }
        let is_wanted = |hold: &Hold| hold.id == id && hold.sender() == sender;
        self.index.find(self.tag(sender, id), |slot| {
            is_wanted(&self.records[slot].0)
        })
    }

    #[inline]
    fn tag(&self, sender: Caller, id: TransferId) -> Tag {
        self.hasher
            .tag([id.0 as u64, (id.0 >> 64) as u64, sender.number()])
    }
}
