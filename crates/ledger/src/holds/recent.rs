//! The holds that were opened lately, in a ring indexed by position.
//!
//! Most holds are posted within moments, and never need a place in the order of deadlines. So a new
//! hold only sets a bit here, and joins its [expiry queue](crate::expiry) if it is still open when
//! the ring moves on, or when something needs that order. Replicas may differ in which holds are here.

use mendlog_base::hash_table::Slot;
use mendlog_base::{Position, Timestamp};

use crate::expiry::Tournament;

/// How many positions the ring has room for. They take 2 MiB.
const POSITIONS: u64 = 1 << 19;
/// How many positions a block has: one for each bit of a word.
const BLOCK: u64 = u64::BITS as u64;
const BLOCKS: u64 = POSITIONS / BLOCK;
/// The most entries in one request, with ample slack.
const MAX_REQUEST: u64 = POSITIONS / 16;
/// How many positions a hold stays for, in a long log. That is half a second at a million a second.
const MAX_AGE: u64 = POSITIONS - 2 * MAX_REQUEST;
/// In a short log a hold stays for this fraction of the log, so that small tests see holds leave.
const AGE_DIVISOR: u64 = 8;
/// Holds leave early while there are more than this. Queueing this many at once takes a few milliseconds.
const MAX_HOLDS: usize = 1 << 17;
/// How many positions usually leave together, so that their holds' cache misses overlap.
const STRIDE: u64 = 1024;

/// The open holds from one position on.
pub(super) struct RecentHolds {
    /// An open hold is here if and only if its position is this or later.
    start: Position,
    /// Every hold here is before this position.
    end: Position,
    len: usize,
    /// For each block, a bit for each position that has an open hold.
    open: Vec<u64>,
    slots: Vec<Slot>,
    /// For each block, a time that none of its deadlines is before. Closing a hold leaves it alone.
    bounds: Tournament,
}

impl RecentHolds {
    /// Creates a ring that takes no hold until [`Self::begin_request`] is called.
    pub fn new() -> Self {
        Self {
            start: Position(u64::MAX),
            end: Position(u64::MAX),
            len: 0,
            open: Vec::new(),
            slots: Vec::new(),
            bounds: Tournament::default(),
        }
    }

    /// Whether an open hold at this position belongs here.
    #[inline(always)]
    pub fn covers(&self, position: Position) -> bool {
        position >= self.start
    }

    /// Prepares for a request of `count` entries from `first`. Returns a position if the holds before it
    /// must [leave](Self::take_before) first, and must then be called again.
    #[inline(always)]
    pub fn begin_request(&mut self, first: Position, count: usize) -> Option<Position> {
        assert!(count as u64 <= MAX_REQUEST);
        if self.len == 0 {
            self.start = first;
            self.end = first;
        }
        let age = MAX_AGE.min(first.0 / AGE_DIVISOR);
        let must_move = first - self.start > age || self.len > MAX_HOLDS;
        must_move.then(|| self.start + STRIDE.min(age / 2 + 1))
    }

    /// Adds a hold of the present request, or one that a failed chain had closed.
    #[inline(always)]
    pub fn insert(&mut self, position: Position, deadline: Timestamp, slot: Slot) {
        let place = (position.0 % POSITIONS) as usize;
        let block = place / BLOCK as usize;
        if block >= self.open.len() {
            self.grow(block + 1);
        }
        self.slots[place] = slot;
        self.open[block] |= 1 << (position.0 % BLOCK);
        if self.bounds.get(block).is_none_or(|it| deadline < it) {
            self.bounds.set(block, Some(deadline));
        }
        self.end = self.end.max(position + 1);
        self.len += 1;
    }

    #[cold]
    fn grow(&mut self, blocks: usize) {
        self.open.resize(blocks, 0);
        self.slots.resize(blocks * BLOCK as usize, 0);
    }

    /// Removes the hold at `position`, which must be here.
    #[inline(always)]
    pub fn remove(&mut self, position: Position) {
        let open = &mut self.open[block_of(position)];
        let bit = 1 << (position.0 % BLOCK);
        assert!(*open & bit != 0, "a recent hold is in the ring");
        *open ^= bit;
        self.len -= 1;
    }

    /// Removes the holds before `limit`, and appends their slots to `out` in order of position.
    pub fn take_before(&mut self, limit: Position, out: &mut Vec<Slot>) {
        let limit = limit.min(self.end);
        while self.start < limit {
            let block = block_of(self.start);
            let next = limit.min(Position((self.start.0 / BLOCK + 1) * BLOCK));
            if let Some(open) = self.open.get_mut(block) {
                let leaving = *open & u64::MAX >> (BLOCK - 1 - (next.0 - 1) % BLOCK);
                *open ^= leaving;
                if *open == 0 {
                    self.bounds.set(block, None);
                }
                self.len -= leaving.count_ones() as usize;
                out.extend(self.slots_in(block, leaving));
            }
            self.start = next;
        }
    }

    /// Iterates over the holds' slots, in order of position.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        let blocks = self.start.0 / BLOCK..self.end.0.div_ceil(BLOCK);
        blocks.take_while(|_| self.len > 0).flat_map(|number| {
            let block = (number % BLOCKS) as usize;
            self.slots_in(block, self.open.get(block).copied().unwrap_or(0))
        })
    }

    /// A position that every hold which is due at `now` is before, if any may be due.
    pub fn end_of_due(&self, now: Timestamp) -> Option<Position> {
        let first = self.start.0 / BLOCK;
        let due = self.bounds.overdue(now).into_iter();
        let with_holds = due.filter(|&(_, block)| self.open[block] != 0);
        let last = with_holds.map(|(_, block)| (block as u64).wrapping_sub(first) % BLOCKS);
        Some(Position((first + last.max()? + 1) * BLOCK))
    }

    /// The earliest of `other` and the holds' deadlines, which `deadline_in` reads.
    pub fn earliest(
        &mut self,
        other: Option<Timestamp>,
        deadline_in: impl Fn(Slot) -> Timestamp,
    ) -> Option<Timestamp> {
        while let Some((bound, block)) = self.bounds.winner()
            && other.is_none_or(|other| bound < other)
        {
            let exact = self.slots_in(block, self.open[block]).map(&deadline_in);
            match exact.min() {
                Some(exact) if exact == bound => return Some(exact),
                exact => self.bounds.set(block, exact),
            }
        }
        other
    }

    fn slots_in(&self, block: usize, mut bits: u64) -> impl Iterator<Item = Slot> {
        (0..bits.count_ones()).map(move |_| {
            let lane = bits.trailing_zeros() as usize;
            bits &= bits - 1;
            self.slots[block * BLOCK as usize + lane]
        })
    }
}

#[inline(always)]
fn block_of(position: Position) -> usize {
    (position.0 / BLOCK % BLOCKS) as usize
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// Runs requests from `first`, with gaps between them, and compares the ring with a map. Each
    /// hold's slot is its deadline, and `close_share` of the holds are closed.
    fn agrees_with_a_map(mut first: Position, largest: usize, close_share: f32, requests: u32) {
        let mut rng = fastrand::Rng::with_seed(first.0);
        let mut ring = RecentHolds::new();
        let mut model = BTreeMap::<Position, Slot>::new();
        let take = |ring: &mut RecentHolds, model: &mut BTreeMap<Position, Slot>, limit| {
            let mut taken = Vec::new();
            ring.take_before(limit, &mut taken);
            let later = model.split_off(&limit);
            assert!(taken.iter().eq(std::mem::replace(model, later).values()));
        };
        for nth in 0..requests {
            let count = rng.usize(1..=largest);
            while let Some(limit) = ring.begin_request(first, count) {
                take(&mut ring, &mut model, limit);
            }
            assert!(model.len() <= MAX_HOLDS);
            for position in (0..count as u64).map(|it| first + it) {
                let deadline = nth + rng.u32(1..requests);
                ring.insert(position, Timestamp(deadline.into()), deadline);
                model.insert(position, deadline);
                let near = Position(position.0.saturating_sub(rng.u64(..200)));
                let closing = model.range(near..).next().map(|it| *it.0);
                if let Some(closing) = closing.filter(|_| rng.f32() < close_share) {
                    assert!(ring.covers(closing));
                    ring.remove(closing);
                    model.remove(&closing);
                }
            }
            first = first + count as u64 + u64::from(rng.u8(..200) == 0) * rng.u64(..2 * POSITIONS);

            let earliest = model.values().min().map(|&it| Timestamp(it.into()));
            assert_eq!(ring.earliest(None, |it| Timestamp(it.into())), earliest);
            if rng.u8(..100) == 0 {
                assert!(ring.slots().eq(model.values().copied()));
                if let Some(limit) = ring.end_of_due(Timestamp(nth.into())) {
                    take(&mut ring, &mut model, limit);
                }
                assert!(model.values().all(|&deadline| deadline > nth));
            }
        }
    }

    #[test]
    fn holds_leave_a_short_log_early() {
        agrees_with_a_map(Position(1), 20, 0.8, 3000);
    }

    #[test]
    fn the_ring_wraps_around() {
        agrees_with_a_map(Position(1 << 40), 8000, 0.99, 500);
    }

    #[test]
    fn a_flood_of_long_holds_is_bounded() {
        agrees_with_a_map(Position(1 << 30), 8000, 0.0, 120);
    }
}
