//! The order in which open holds expire.
//!
//! Each bank has a queue of its own, ordered by deadline, and overdue queues take turns. With a single queue, a bank
//! whose holds fell due by the million would delay everyone else's expiries until all of its own had been logged.
//! The length of a bank's queue is also what its limit on open holds is compared with.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use mendlog_base::{Position, Timestamp};

use crate::table::Slot;
use crate::{BankId, Caller};

/// Names a queue. Holds that the operator opens on a bank's accounts are kept apart from the bank's own, so that they
/// neither count toward its limit nor delay its expiries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct QueueId(u64);

impl QueueId {
    /// Above the bank's number. One word is quicker to compare than two fields.
    const OPERATORS: u64 = 1 << 32;

    /// The queue for a hold that `sender` opens on an account of `bank`.
    pub fn of(sender: Caller, bank: BankId) -> Self {
        Self(u64::from(bank.0) | if sender == Caller::Operator { Self::OPERATORS } else { 0 })
    }

    fn is_operators(self) -> bool {
        self.0 & Self::OPERATORS != 0
    }

    fn bank(self) -> BankId {
        BankId(self.0 as u32)
    }
}

/// A hold's queue, and its place there. Snapshots list holds in this order, and the default is before them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Turn {
    pub queue: QueueId,
    pub deadline: Timestamp,
    /// Of the entry that opened the hold.
    pub position: Position,
}

#[derive(Default)]
struct Queue {
    holds: BTreeMap<(Timestamp, Position), Slot>,
    /// The first hold's deadline. Finding it in the tree at every change would cost cache misses.
    earliest: Option<Timestamp>,
}

/// All the queues. None is empty.
#[derive(Default)]
pub(crate) struct ExpiryQueues {
    queues: BTreeMap<QueueId, Queue>,
    /// Each queue's earliest deadline, so that finding what is due does not visit every bank.
    earliest: BTreeSet<(Timestamp, QueueId)>,
    len: usize,
    opened_by_banks: usize,
}

impl ExpiryQueues {
    pub fn len(&self) -> usize {
        self.len
    }

    /// How many open holds were opened by a bank, and not by the operator.
    pub fn opened_by_banks(&self) -> usize {
        self.opened_by_banks
    }

    pub fn opened_by(&self, bank: BankId) -> usize {
        self.queues.get(&QueueId::of(Caller::Bank(bank), bank)).map_or(0, |queue| queue.holds.len())
    }

    /// The banks that have holds open, in order, and how many each has.
    pub fn counts_by_bank(&self) -> impl Iterator<Item = (BankId, usize)> {
        self.queues
            .iter()
            .take_while(|(id, _)| !id.is_operators())
            .map(|(id, queue)| (id.bank(), queue.holds.len()))
    }

    pub fn insert(&mut self, turn: Turn, slot: Slot) {
        let queue = self.queues.entry(turn.queue).or_default();
        queue.holds.insert((turn.deadline, turn.position), slot);
        if queue.earliest.is_none_or(|earliest| turn.deadline < earliest) {
            queue.update_earliest(turn.queue, &mut self.earliest);
        }
        self.len += 1;
        self.opened_by_banks += usize::from(!turn.queue.is_operators());
    }

    pub fn remove(&mut self, turn: Turn) {
        let Entry::Occupied(mut queue) = self.queues.entry(turn.queue) else {
            unreachable!("an open hold is in a queue");
        };
        queue.get_mut().holds.remove(&(turn.deadline, turn.position));
        if queue.get().earliest == Some(turn.deadline) {
            queue.get_mut().update_earliest(turn.queue, &mut self.earliest);
        }
        if queue.get().holds.is_empty() {
            queue.remove();
        }
        self.len -= 1;
        self.opened_by_banks -= usize::from(!turn.queue.is_operators());
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.earliest.first().map(|&(deadline, _)| deadline)
    }

    /// Up to `limit` holds whose time is up, in order of deadline. If more are due, every overdue queue gets an
    /// equal share, and what one does not need goes to the others.
    pub fn due(&self, now: Timestamp, limit: usize) -> Vec<Slot> {
        let overdue = self.earliest.iter().take_while(|&&(deadline, _)| deadline <= now).take(limit);
        let mut queues: Vec<_> = overdue.map(|(_, id)| self.queues[id].holds.iter()).collect();
        let mut chosen = Vec::new();
        while !queues.is_empty() {
            queues.retain_mut(|queue| {
                let next = queue.next().filter(|((deadline, _), _)| *deadline <= now && chosen.len() < limit);
                chosen.extend(next);
                next.is_some()
            });
        }
        chosen.sort_unstable();
        chosen.into_iter().map(|(_, &slot)| slot).collect()
    }

    /// The holds that come after `turn`, in order.
    pub fn after(&self, turn: Turn) -> impl Iterator<Item = Slot> {
        let same_queue = self.queues.get(&turn.queue).into_iter();
        let rest = same_queue
            .flat_map(move |it| it.holds.range((Excluded((turn.deadline, turn.position)), Unbounded)));
        let later_queues =
            self.queues.range((Excluded(turn.queue), Unbounded)).flat_map(|(_, queue)| &queue.holds);
        rest.chain(later_queues).map(|(_, &slot)| slot)
    }
}

impl Queue {
    /// Brings `earliest` up to date, and this queue's entry in the set of `all` queues.
    fn update_earliest(&mut self, id: QueueId, all: &mut BTreeSet<(Timestamp, QueueId)>) {
        let earliest = self.holds.first_key_value().map(|(&(deadline, _), _)| deadline);
        if earliest != self.earliest {
            if let Some(old) = std::mem::replace(&mut self.earliest, earliest) {
                all.remove(&(old, id));
            }
            all.extend(earliest.map(|deadline| (deadline, id)));
        }
    }
}
