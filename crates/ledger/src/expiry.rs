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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct QueueId {
    by_operator: bool,
    /// The owner of the debit account.
    bank: BankId,
}

impl QueueId {
    /// The queue for a hold that `sender` opens on an account of `bank`.
    pub fn of(sender: Caller, bank: BankId) -> Self {
        Self { by_operator: sender == Caller::Operator, bank }
    }
}

/// A hold's queue, and its place there. Snapshots list holds in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Turn {
    pub queue: QueueId,
    pub deadline: Timestamp,
    /// Of the entry that opened the hold.
    pub position: Position,
}

/// Before every hold.
impl Default for Turn {
    fn default() -> Self {
        let queue = QueueId { by_operator: false, bank: BankId(0) };
        Self { queue, deadline: Timestamp(0), position: Position(0) }
    }
}

type Queue = BTreeMap<(Timestamp, Position), Slot>;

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
        self.queues.get(&QueueId::of(Caller::Bank(bank), bank)).map_or(0, Queue::len)
    }

    /// The banks that have holds open, in order, and how many each has.
    pub fn counts_by_bank(&self) -> impl Iterator<Item = (BankId, usize)> {
        self.queues.iter().take_while(|(id, _)| !id.by_operator).map(|(id, queue)| (id.bank, queue.len()))
    }

    pub fn insert(&mut self, turn: Turn, slot: Slot) {
        let queue = self.queues.entry(turn.queue).or_default();
        let before = earliest_in(queue);
        queue.insert((turn.deadline, turn.position), slot);
        if before.is_none_or(|before| turn.deadline < before) {
            self.move_earliest(turn.queue, before, Some(turn.deadline));
        }
        self.len += 1;
        self.opened_by_banks += usize::from(!turn.queue.by_operator);
    }

    pub fn remove(&mut self, turn: Turn) {
        let Entry::Occupied(mut queue) = self.queues.entry(turn.queue) else {
            unreachable!("an open hold is in a queue");
        };
        queue.get_mut().remove(&(turn.deadline, turn.position));
        let after = earliest_in(queue.get());
        if after.is_none() {
            queue.remove();
        }
        if after.is_none_or(|after| turn.deadline < after) {
            self.move_earliest(turn.queue, Some(turn.deadline), after);
        }
        self.len -= 1;
        self.opened_by_banks -= usize::from(!turn.queue.by_operator);
    }

    fn move_earliest(&mut self, id: QueueId, from: Option<Timestamp>, to: Option<Timestamp>) {
        if let Some(from) = from {
            self.earliest.remove(&(from, id));
        }
        self.earliest.extend(to.map(|to| (to, id)));
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.earliest.first().map(|&(deadline, _)| deadline)
    }

    /// Up to `limit` holds whose time is up, in order of deadline. If more are due, every overdue queue gets an
    /// equal share, and what one does not need goes to the others.
    pub fn due(&self, now: Timestamp, limit: usize) -> Vec<Slot> {
        let overdue = self.earliest.iter().take_while(|&&(deadline, _)| deadline <= now).take(limit);
        let mut queues: Vec<_> = overdue.map(|(_, id)| self.queues[id].iter()).collect();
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
        let rest =
            same_queue.flat_map(move |it| it.range((Excluded((turn.deadline, turn.position)), Unbounded)));
        let later_queues = self.queues.range((Excluded(turn.queue), Unbounded)).flat_map(|(_, queue)| queue);
        rest.chain(later_queues).map(|(_, &slot)| slot)
    }
}

fn earliest_in(queue: &Queue) -> Option<Timestamp> {
    queue.first_key_value().map(|(&(deadline, _), _)| deadline)
}
