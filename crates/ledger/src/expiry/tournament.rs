//! Each queue's earliest deadline, arranged so that finding the overdue queues does not visit every
//! bank.
//!
//! The structure is a tournament tree in one array. A short queue's earliest deadline changes with
//! almost every hold, so updates must be cheap: an update usually touches one or two nodes, with no
//! search and no allocation.

use mendlog_base::Timestamp;
use mendlog_base::memory::prefetch;

/// The deadline that represents an empty queue. No real deadline is this late.
const NEVER: Timestamp = Timestamp(u64::MAX);

/// The earliest deadline of each expiry queue, indexed by queue number.
pub(crate) struct Tournament {
    /// The tree. The second half holds the queues' deadlines. In the first half, node `n` is the
    /// earlier of nodes `2n` and `2n + 1`.
    nodes: Vec<Timestamp>,
}

impl Default for Tournament {
    fn default() -> Self {
        Self {
            nodes: vec![NEVER; 2],
        }
    }
}

impl Tournament {
    /// Returns the earliest deadline of any queue.
    pub fn earliest(&self) -> Option<Timestamp> {
        Some(self.nodes[1]).filter(|&deadline| deadline != NEVER)
    }

    /// Returns the earliest deadline of any queue, and a queue that has it.
    pub fn winner(&self) -> Option<(Timestamp, usize)> {
        let earliest = self.earliest()?;
        let mut node = 1;
        while node < self.leaves() {
            node = 2 * node + usize::from(self.nodes[2 * node] != earliest);
        }
        Some((earliest, node - self.leaves()))
    }

    /// Returns a queue's earliest deadline.
    #[inline]
    pub fn get(&self, queue: usize) -> Option<Timestamp> {
        self.nodes
            .get(self.leaves() + queue)
            .copied()
            .filter(|&deadline| deadline != NEVER)
    }

    /// Prefetches a queue's earliest deadline.
    #[inline]
    pub fn prefetch(&self, queue: usize) {
        if let Some(node) = self.nodes.get(self.leaves() + queue) {
            prefetch(node);
        }
    }

    /// Sets a queue's earliest deadline, or `None` if it is now empty.
    #[inline]
    pub fn set(&mut self, queue: usize, deadline: Option<Timestamp>) {
        while queue >= self.leaves() {
            self.grow();
        }
        let mut node = self.leaves() + queue;
        let mut earliest = deadline.unwrap_or(NEVER);
        while node > 0 && self.nodes[node] != earliest {
            self.nodes[node] = earliest;
            earliest = earliest.min(self.nodes[node ^ 1]);
            node /= 2;
        }
    }

    /// The queues whose deadlines are at or before `now`, with those deadlines, in no particular
    /// order.
    pub fn overdue(&self, now: Timestamp) -> Vec<(Timestamp, usize)> {
        let mut found = Vec::new();
        let mut pending = vec![1];
        while let Some(node) = pending.pop() {
            let deadline = self.nodes[node];
            if deadline > now || deadline == NEVER {
                continue;
            }
            match node.checked_sub(self.leaves()) {
                Some(queue) => found.push((deadline, queue)),
                None => pending.extend([2 * node, 2 * node + 1]),
            }
        }
        found
    }

    fn leaves(&self) -> usize {
        self.nodes.len() / 2
    }

    #[cold]
    fn grow(&mut self) {
        let mut larger = Self {
            nodes: vec![NEVER; 2 * self.nodes.len()],
        };
        (0..self.leaves()).for_each(|queue| larger.set(queue, self.get(queue)));
        *self = larger;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agrees_with_a_list_as_it_grows() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut tournament = Tournament::default();
        let mut model = [None; 100];
        for step in 0..5000 {
            let queue = rng.usize(..=step / 50);
            model[queue] = rng.bool().then(|| Timestamp(rng.u64(..200)));
            tournament.set(queue, model[queue]);
            assert_eq!(tournament.earliest(), model.into_iter().flatten().min());

            let now = Timestamp([rng.u64(..200), u64::MAX][step % 2]);
            let mut overdue = tournament.overdue(now);
            overdue.sort_by_key(|&(_, queue)| queue);
            let all = model
                .into_iter()
                .zip(0..)
                .filter_map(|(deadline, queue)| Some((deadline?, queue)));
            assert_eq!(
                overdue,
                Vec::from_iter(all.filter(|&(deadline, _)| deadline <= now))
            );
        }
    }
}
