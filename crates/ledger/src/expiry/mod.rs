//! The order in which open holds expire.
//!
//! Each bank has a queue of its own, ordered by deadline, and queues with overdue holds are served
//! in turn. With a single queue, one bank with millions of overdue holds would delay every other
//! bank's expiries. A [recent hold](crate::holds) has not joined its queue yet.
//!
//! When the operator releases a bank's holds, every hold on the bank's accounts is treated as
//! overdue, whatever its deadline. The holds then expire like any others, in bounded batches.

mod queue;
mod tournament;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use mendlog_base::hash_table::Slot;
use mendlog_base::memory::Line;
use mendlog_base::{Position, Timestamp};

use crate::bank_map::BankMap;
use crate::{BankId, Caller};
use queue::{Key, Queues};
pub(crate) use tournament::Tournament;

/// How many holds a queue with a backlog contributes in one turn.
const LONG_TURN: usize = 64;

/// Identifies an expiry queue. Each bank has up to two queues: one for the holds that the bank
/// opens, and one for the holds that the operator opens on the bank's accounts. The operator's
/// holds therefore neither count toward the bank's limit nor delay the bank's expiries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueueId(u64);

impl QueueId {
    /// The bit of a [`QueueId`] that marks a queue of holds placed by the operator. It is packed
    /// above the bank's 32-bit number, because one word is quicker to compare than two fields.
    const OPERATORS: u64 = 1 << 32;

    /// The queue for a hold that `sender` opens on an account of `bank`.
    #[inline]
    pub(crate) fn of(sender: Caller, bank: BankId) -> Self {
        Self(
            u64::from(bank.0)
                | if sender == Caller::Operator {
                    Self::OPERATORS
                } else {
                    0
                },
        )
    }

    /// Who opened the holds in this queue.
    #[inline]
    pub(crate) fn sender(self) -> Caller {
        if self.is_operators() {
            Caller::Operator
        } else {
            Caller::Bank(self.bank())
        }
    }

    /// A number that no other queue has. A bank's own queue has the bank's number.
    #[inline]
    pub(crate) fn number(self) -> u64 {
        self.0
    }

    /// Whether the operator opened the holds in this queue.
    #[inline]
    pub(crate) fn is_operators(self) -> bool {
        self.0 & Self::OPERATORS != 0
    }

    #[inline]
    fn bank(self) -> BankId {
        BankId(self.0 as u32)
    }
}

/// The sort key of an open hold: by queue, then deadline, then position. Snapshots list holds in
/// this order. The default value sorts before every hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ExpiryKey {
    pub queue: QueueId,
    pub deadline: Timestamp,
    /// The position of the entry that opened the hold.
    pub position: Position,
}

impl ExpiryKey {
    /// The key within the queue.
    #[inline]
    pub fn key(self) -> Key {
        (self.deadline, self.position)
    }
}

/// How far a series of searches for overdue holds has got in each queue. With it, the next search
/// need not wait until the earlier searches' expiries have been applied.
#[derive(Debug, Default)]
pub struct ExpiryCursor(BTreeMap<QueueId, QueueProgress>);

#[derive(Clone, Copy, Debug, Default)]
struct QueueProgress {
    /// The last hold that was found.
    last: Key,
    /// How many searches have found some.
    searches: u64,
}

impl ExpiryCursor {
    fn of(&self, queue: QueueId) -> QueueProgress {
        self.0.get(&queue).copied().unwrap_or_default()
    }
}

/// All the expiry queues. They are numbered in order of first use, which a snapshot does not
/// preserve, so no result may depend on the numbers. Empty queues are kept, since there are at most
/// two for each bank.
pub(crate) struct ExpiryQueues {
    queues: Queues,
    /// Each queue's ID, by its number.
    ids: Vec<QueueId>,
    /// Each queue's number, by its ID.
    numbers: BankMap<usize>,
    /// The mapping from queue ID to queue number in sorted order, for iterating over the queues.
    ordered: BTreeMap<QueueId, usize>,
    earliest: Tournament,
    /// The banks whose holds the operator has released. Every hold that debits one of their
    /// accounts is due to expire at once.
    released: BTreeSet<BankId>,
}

impl ExpiryQueues {
    /// Creates an empty set of queues.
    pub fn new() -> Self {
        Self {
            queues: Queues::new(),
            ids: Vec::new(),
            numbers: BankMap::default(),
            ordered: BTreeMap::new(),
            earliest: Tournament::default(),
            released: BTreeSet::new(),
        }
    }

    /// Prefetches what [`Self::insert`] reads of a queue. Each `step`, from 0 to 2, reads
    /// what the step before it fetched.
    #[inline]
    pub fn prefetch_queue(&self, id: QueueId, step: usize) {
        if step == 0 {
            return self.numbers.prefetch(id.0);
        }
        match self.find(id) {
            Some(number) if step == 1 => {
                self.queues.prefetch_queue(number);
                self.earliest.prefetch(number);
            }
            Some(number) => self.queues.prefetch_last_chunk(number),
            None => {}
        }
    }

    /// Adds the hold in `slot` to its queue.
    #[inline]
    pub fn insert(&mut self, expiry_key: ExpiryKey, slot: Slot) {
        let number = self
            .find(expiry_key.queue)
            .unwrap_or_else(|| self.add_queue(expiry_key.queue));
        self.queues.insert(number, expiry_key.key(), slot);
        let due_at = self.due_at(expiry_key.queue, expiry_key.deadline);
        if self
            .earliest
            .get(number)
            .is_none_or(|earliest| due_at < earliest)
        {
            self.earliest.set(number, Some(due_at));
        }
    }

    /// The first thing that [`Self::remove`] reads, which [`Self::insert`] writes.
    #[inline]
    pub fn place_line(&self, slot: Slot) -> Line {
        self.queues.place_line(slot)
    }

    /// The second, for a hold that is in its queue. This reads the first.
    #[inline]
    pub fn chunk_line(&self, slot: Slot) -> Line {
        self.queues.chunk_line(slot)
    }

    /// Removes the hold in `slot` from its queue. It must be there.
    #[inline]
    pub fn remove(&mut self, expiry_key: ExpiryKey, slot: Slot) {
        let number = self.queues.remove(slot);
        if self.earliest.get(number) == Some(self.due_at(expiry_key.queue, expiry_key.deadline)) {
            self.update_earliest(number);
        }
    }

    /// If `is_released`, makes every hold on a bank's accounts due immediately. Otherwise restores
    /// the holds' normal deadlines.
    pub fn set_released(&mut self, bank: BankId, is_released: bool) {
        if is_released {
            self.released.insert(bank);
        } else {
            self.released.remove(&bank);
        }
        for number in self.queues_on(bank).into_iter().flatten() {
            self.update_earliest(number);
        }
    }

    /// Whether the operator has released the holds in this queue.
    #[inline]
    pub fn is_released(&self, queue: QueueId) -> bool {
        self.released.contains(&queue.bank())
    }

    fn queues_on(&self, bank: BankId) -> [Option<usize>; 2] {
        [Caller::Bank(bank), Caller::Operator].map(|sender| self.find(QueueId::of(sender, bank)))
    }

    /// When a hold with this deadline in this queue is due to expire.
    #[inline]
    fn due_at(&self, queue: QueueId, deadline: Timestamp) -> Timestamp {
        if self.is_released(queue) {
            Timestamp(0)
        } else {
            deadline
        }
    }

    fn update_earliest(&mut self, number: usize) {
        let deadline = self.queues.first_deadline(number);
        let due_at = deadline.map(|deadline| self.due_at(self.ids[number], deadline));
        self.earliest.set(number, due_at);
    }

    /// Returns the earliest time at which any open hold is due. A hold that the operator has
    /// released is due at time 0.
    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.earliest.earliest()
    }

    /// Returns the slots of up to `limit` holds that are due at `now`, in order of deadline. If
    /// more than `limit` holds are due, the queues take turns to contribute one hold each, starting
    /// with the queue that has been overdue longest. Only `wanted` queues take part, and only their
    /// holds after `cursor`, which is moved past those that are returned.
    ///
    /// A queue that the cursor has passed before has a backlog. Its turns are longer, and its holds
    /// are left together, which makes both finding and closing them cheaper.
    pub fn due(
        &self,
        now: Timestamp,
        limit: usize,
        wanted: impl Fn(QueueId) -> bool,
        cursor: &mut ExpiryCursor,
    ) -> Vec<Slot> {
        let mut overdue = self.earliest.overdue(now);
        overdue.retain(|&(_, number)| wanted(self.ids[number]));
        (overdue.iter()).for_each(|&(_, number)| self.queues.prefetch_queue(number));
        (overdue.iter()).for_each(|&(_, number)| self.queues.prefetch_first_chunk(number));
        // With more queues than `limit`, those that the cursor has not passed yet must get a turn.
        overdue.sort_by_cached_key(|&(deadline, number)| {
            let id = self.ids[number];
            (cursor.of(id).searches, deadline, id)
        });
        let mut unvisited = overdue.into_iter().map(|(_, number)| {
            let id = self.ids[number];
            let progress = cursor.of(id);
            let until = if self.is_released(id) {
                Timestamp(u64::MAX)
            } else {
                now
            };
            let holds = self.queues.between(number, progress.last, until);
            (id, progress, Box::new(holds))
        });
        let mut waiting = VecDeque::new();
        let mut emptied = Vec::new();
        let mut chosen = Vec::<(Key, Slot)>::new();
        let mut has_long_turns = false;
        while chosen.len() < limit
            && let Some((id, mut progress, mut holds)) =
                unvisited.next().or_else(|| waiting.pop_front())
        {
            has_long_turns |= progress.searches > 0;
            let turn = if progress.searches > 0 { LONG_TURN } else { 1 };
            let end = limit.min(chosen.len() + turn);
            let taken = holds.by_ref().take(end - chosen.len());
            chosen.extend(taken.inspect(|&(key, _)| progress.last = key));
            if chosen.len() == end {
                waiting.push_back((id, progress, holds));
            } else if progress.last != cursor.of(id).last {
                emptied.push((id, progress));
            }
        }
        for (id, mut progress) in waiting.into_iter().map(|it| (it.0, it.1)).chain(emptied) {
            progress.searches += 1;
            cursor.0.insert(id, progress);
        }
        if !has_long_turns {
            chosen.sort_unstable();
        }
        chosen.into_iter().map(|(_, slot)| slot).collect()
    }

    /// Iterates over the holds whose keys are above the given one, in order.
    pub fn after(&self, expiry_key: ExpiryKey) -> impl Iterator<Item = Slot> {
        let holds = self
            .ordered
            .range(expiry_key.queue..)
            .flat_map(move |(&id, &number)| {
                self.queues.after(
                    number,
                    if id == expiry_key.queue {
                        expiry_key.key()
                    } else {
                        Key::default()
                    },
                )
            });
        holds.map(|(_, slot)| slot)
    }

    #[inline]
    fn find(&self, id: QueueId) -> Option<usize> {
        self.numbers.get(id.0).copied()
    }

    #[cold]
    fn add_queue(&mut self, id: QueueId) -> usize {
        let number = self.queues.add_queue();
        self.ids.push(id);
        *self.numbers.get_or_default(id.0) = number;
        self.ordered.insert(id, number);
        number
    }
}
