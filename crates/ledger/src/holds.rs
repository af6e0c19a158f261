//! The table of open holds. They are indexed by sender and ID, for posting and voiding, and queued
//! by deadline, for expiry. A [recent] hold joins its queue only if it stays open for a while.
//!
//! A hold's slot depends on which slots were freed earlier, which a snapshot does not preserve. So
//! no result may depend on slots: both expiries and snapshots use the order of [`ExpiryKey`].

mod counts;
mod recent;

use mendlog_base::hash_table::{Hasher, Index, Pages, Slab, Slot, Tag};
use mendlog_base::memory::{Burst, Line};
use mendlog_base::{Position, Timestamp};

use self::counts::OpenCounts;
use self::recent::RecentHolds;
use crate::expiry::{ExpiryCursor, ExpiryKey, ExpiryQueues, QueueId};
use crate::incoming_holds::{IncomingHolds, Key};
use crate::{BankId, Caller, TransferId};

/// One turn of a search for a bank's incoming holds reads this many slots, or fewer if it finds
/// some. That takes about 50 µs.
const SLOTS_PER_TURN: Slot = 8192;
/// Indexing a hold that the search has found takes as long as reading this many slots.
const SLOTS_PER_FIND: Slot = 32;

/// How many holds join their queues together, so that their cache misses overlap.
const QUEUED_TOGETHER: usize = 64;
/// How far down the stack of free slots a record is prefetched.
const VACANT_LEAD: Slot = 12;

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

/// A hold in a cache line of its own. A vacant slot has its last hold, with an amount of 0.
#[repr(align(64))]
struct Record(Hold);

const _: () = assert!(size_of::<Record>() == 64);

impl Record {
    #[inline(always)]
    fn open(&self) -> Option<&Hold> {
        (self.0.amount != 0).then_some(&self.0)
    }
}

/// All open holds.
pub(crate) struct Holds {
    records: Slab<Record>,
    /// A stack of the free slots, as deep as the number of records that have no open hold.
    vacant: Slab<Slot>,
    index: Index,
    hasher: Hasher<3>,
    counts: OpenCounts,
    recent: RecentHolds,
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
            counts: OpenCounts::default(),
            recent: RecentHolds::new(),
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
        self.counts.all()
    }

    /// Returns the open hold that `sender` placed with this ID.
    #[inline]
    pub fn get(&self, sender: Caller, id: TransferId) -> Option<&Hold> {
        self.find(sender, id).map(|slot| &self.records[slot].0)
    }

    /// Iterates over the open holds, in an order that differs between replicas.
    pub fn unordered(&self) -> impl Iterator<Item = &Hold> {
        self.records.as_slice().iter().filter_map(Record::open)
    }

    /// Adds a hold. Its sender must have no open hold with the same ID.
    #[inline(always)]
    pub fn open(&mut self, hold: Hold) {
        let slot = match self.vacant_count().checked_sub(1) {
            Some(top) => {
                let slot = self.vacant[top];
                self.records[slot] = Record(hold);
                let later = self.vacant[top.saturating_sub(VACANT_LEAD)];
                self.records.line(later).fetch();
                slot
            }
            None => self.records.push(Record(hold)),
        };
        self.index.insert(self.tag(hold.sender(), hold.id), slot);
        self.counts.add(hold.expiry_key.queue);
        let (deadline, position) = hold.expiry_key.key();
        if self.recent.covers(position) {
            self.recent.insert(position, deadline, slot);
        } else {
            self.queues.insert(hold.expiry_key, slot);
        }
        if !self.incoming.is_empty() {
            self.incoming.open(hold.payee, hold.expiry_key.key(), slot);
        }
    }

    /// Removes the open hold in `slot`.
    #[inline(always)]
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
        let hold = &mut self.records[slot].0;
        hold.amount = 0;
        self.counts.remove(hold.expiry_key.queue);
        if self.recent.covers(hold.expiry_key.position) {
            self.recent.remove(hold.expiry_key.position);
        } else {
            self.queues.remove(hold.expiry_key, slot);
        }
    }

    /// Whether an open hold at this position has yet to join its queue.
    #[inline(always)]
    pub fn is_recent(&self, position: Position) -> bool {
        self.recent.covers(position)
    }

    /// Shows those holds to `visit`, in order of position.
    pub fn visit_recent(&self, mut visit: impl FnMut(&Hold)) {
        for slots in Vec::from_iter(self.recent.slots()).chunks(QUEUED_TOGETHER) {
            slots.iter().for_each(|&it| self.records.line(it).fetch());
            slots.iter().for_each(|&it| visit(self.in_slot(it)));
        }
    }

    /// Prepares for a request of `count` entries from `first`. Returns a position if the holds before it
    /// must be [queued](Self::queue_before) first, and must then be called again.
    #[inline(always)]
    pub fn begin_request(&mut self, first: Position, count: usize) -> Option<Position> {
        self.recent.begin_request(first, count)
    }

    /// A position that every recent hold which is due at `now` is before, if any may be due.
    pub fn end_of_recent_due(&self, now: Timestamp) -> Option<Position> {
        self.recent.end_of_due(now)
    }

    /// Adds the recent holds before `limit` to their queues, and shows them to `visit` in order.
    pub fn queue_before(&mut self, limit: Position, mut visit: impl FnMut(&Hold)) {
        let mut slots = Vec::with_capacity(QUEUED_TOGETHER);
        self.recent.take_before(limit, &mut slots);
        for slots in slots.chunks(QUEUED_TOGETHER) {
            for &slot in slots {
                self.records.line(slot).fetch();
                self.queues.place_line(slot).fetch();
            }
            let queue_of = |&slot: &Slot| self.in_slot(slot).expiry_key.queue;
            for step in 0..3 {
                for alike in slots.chunk_by(|a, b| queue_of(a) == queue_of(b)) {
                    self.queues.prefetch_queue(queue_of(&alike[0]), step);
                }
            }
            for &slot in slots {
                let hold = &self.records[slot].0;
                self.queues.insert(hold.expiry_key, slot);
                visit(hold);
            }
        }
    }

    /// Returns the earliest time at which any open hold is due.
    pub fn next_deadline(&mut self) -> Option<Timestamp> {
        let deadline_in = |slot| self.records[slot].0.expiry_key.deadline;
        (self.recent).earliest(self.queues.next_deadline(), deadline_in)
    }

    /// Returns the counts of open holds.
    #[inline(always)]
    pub fn counts(&self) -> &OpenCounts {
        &self.counts
    }

    #[inline]
    fn vacant_count(&self) -> Slot {
        self.records.len() - self.len() as Slot
    }

    /// Makes every hold on a bank's accounts due at once, or restores their normal deadlines. See
    /// [`ExpiryQueues::set_released`]. No hold may be recent, and a released bank can open none.
    pub fn set_released(&mut self, bank: BankId, is_released: bool) {
        self.queues.set_released(bank, is_released);
    }

    /// Returns the expiry queues.
    #[inline]
    pub fn queues(&self) -> &ExpiryQueues {
        &self.queues
    }

    /// Iterates over the holds whose keys are above the given one, in order. It leaves out recent ones.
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
            if let Some(hold) = self.records[slot].open().filter(|it| it.payee == bank) {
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

    /// Returns up to `limit` holds that are due at `now`. See [`ExpiryQueues::due`]. No such hold may be recent.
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

    /// Returns a hold's tag, and the index bucket in which it is looked for first.
    #[inline(always)]
    pub fn index_line(&self, sender: Caller, id: TransferId) -> (Tag, Line) {
        let tag = self.tag(sender, id);
        (tag, self.index.home_line(tag))
    }

    /// Prefetches the index buckets for a hold.
    #[inline]
    pub fn prefetch_index(&self, sender: Caller, id: TransferId, burst: &mut Burst) {
        self.index.prefetch(self.tag(sender, id), burst);
    }

    /// Returns a bit for each of up to 64 senders and IDs, which is clear only if no open hold has them.
    #[inline]
    pub fn may_have_each(&self, ids: impl ExactSizeIterator<Item = (Caller, TransferId)>) -> u64 {
        let mut tags = [0; u64::BITS as usize];
        let tags = &mut tags[..ids.len()];
        for (tag, (sender, id)) in tags.iter_mut().zip(ids) {
            *tag = self.tag(sender, id);
        }
        self.index.may_have_each(tags)
    }

    /// The slot that the hold with this tag is likely to be in, or `Slot::MAX`. It reads the
    /// [index's line](Self::index_line).
    #[inline(always)]
    pub fn likely_slot(&self, tag: Tag) -> Slot {
        self.index.find_at_home(tag)
    }

    /// The record in any slot.
    #[inline(always)]
    pub fn record_line(&self, slot: Slot) -> Line {
        self.records.line(slot)
    }

    /// Whether a slot has an open hold that has joined its queue. It reads the record.
    #[inline(always)]
    pub fn is_queued(&self, slot: Slot) -> bool {
        let records = self.records.as_slice();
        let Some(last) = records.len().checked_sub(1) else {
            return false;
        };
        // This takes no branch, since whether the slot exists is unpredictable.
        let hold = &records[last.min(slot as usize)].0;
        (slot as usize <= last) & (hold.amount != 0) & !self.is_recent(hold.expiry_key.position)
    }

    /// Whether any open hold was placed by any bank, if `sender` is a bank, or by the operator, if
    /// `sender` is the operator. A post or void may name a hold from either, which would take two
    /// look-ups. Most ledgers have holds from only one of the two, so this test avoids half of the
    /// look-ups.
    #[inline]
    pub fn may_have_any_from(&self, sender: Caller) -> bool {
        match sender {
            Caller::Bank(_) => self.counts.opened_by_banks() > 0,
            Caller::Operator => self.counts.opened_by_banks() < self.len(),
        }
    }

    /// Returns the hold in `slot`.
    #[inline]
    pub fn in_slot(&self, slot: Slot) -> &Hold {
        &self.records[slot].0
    }

    /// Returns the open hold in `slot`, if there is such a slot and it is not vacant.
    #[inline(always)]
    pub fn open_in(&self, slot: Slot) -> Option<&Hold> {
        self.records.as_slice().get(slot as usize)?.open()
    }

    /// Returns the slot of the open hold that `sender` placed with this ID.
    #[inline(always)]
    pub fn find(&self, sender: Caller, id: TransferId) -> Option<Slot> {
        if !self.may_have_any_from(sender) {
            return None;
        }
        let is_wanted = |hold: &Hold| hold.id == id && hold.sender() == sender;
        self.index.find(self.tag(sender, id), |slot| {
            is_wanted(&self.records[slot].0)
        })
    }

    #[inline(always)]
    fn tag(&self, sender: Caller, id: TransferId) -> Tag {
        self.hasher
            .tag([id.0 as u64, (id.0 >> 64) as u64, sender.number()])
    }
}
