//! The set of request numbers that one client has used, stored as ranges.

use super::{Seen, TrackedBy};

/// An inclusive range of request numbers.
#[derive(Clone, Copy)]
pub(super) struct Span {
    pub first: u64,
    pub last: u64,
}

impl Span {
    fn of(number: u64) -> Self {
        Self {
            first: number,
            last: number,
        }
    }

    fn contains(self, number: u64) -> bool {
        (self.first..=self.last).contains(&number)
    }
}

/// One client's used request numbers.
#[derive(Clone)]
pub(super) struct Numbers {
    /// The used numbers, as one or more sorted ranges that neither overlap nor touch.
    pub ranges: Vec<Span>,
    /// The range from the lowest spilled number to the highest. A client that counts upward is
    /// always above it, so its new requests need no disk read even if every one of them spills.
    pub spilled: Option<Span>,
}

impl Numbers {
    /// Creates the set for a client whose first request has this number.
    pub fn of(number: u64) -> Self {
        Self {
            ranges: vec![Span::of(number)],
            spilled: None,
        }
    }

    /// Returns whether the number has been used.
    pub fn check(&self, number: u64) -> Seen {
        if self
            .ranges
            .get(self.ranges_below(number))
            .is_some_and(|range| range.contains(number))
        {
            Seen::Used
        } else if self.spilled.is_some_and(|spilled| spilled.contains(number)) {
            Seen::AskIndex
        } else {
            Seen::New
        }
    }

    /// Adds a number. `room` says whether a new range may be created for it.
    pub fn insert(&mut self, number: u64, room: bool) -> TrackedBy {
        let at = self.ranges_below(number);
        let (below, above) = self.ranges.split_at_mut(at);
        let below = below.last_mut().filter(|range| range.last + 1 == number);
        let above = above
            .first_mut()
            .filter(|range| range.first.saturating_sub(1) <= number);
        match (below, above) {
            (Some(below), Some(above)) => {
                below.last = above.last;
                self.ranges.remove(at);
                // Release unused capacity. Otherwise clients could grow their vectors one after
                // another, and together hold far more memory than the limit allows.
                if self.ranges.capacity() > 4 * self.ranges.len().max(2) {
                    self.ranges.shrink_to(2 * self.ranges.len());
                }
            }
            (Some(below), None) => below.last = number,
            (None, Some(above)) => above.first = above.first.min(number),
            (None, None) if room => self.ranges.insert(at, Span::of(number)),
            (None, None) => {
                let spilled = self.spilled.get_or_insert(Span::of(number));
                *spilled = Span {
                    first: spilled.first.min(number),
                    last: spilled.last.max(number),
                };
                return TrackedBy::Spilled;
            }
        }
        TrackedBy::Kept
    }

    fn ranges_below(&self, number: u64) -> usize {
        self.ranges.partition_point(|range| range.last < number)
    }
}
