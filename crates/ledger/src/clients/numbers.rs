//! The request numbers that one client has used.

use super::{Seen, TrackedBy};

/// From `first` to `last`, both included.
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

#[derive(Clone)]
pub(super) struct Numbers {
    /// At least one, in order, with a gap between each and the next.
    pub ranges: Vec<Span>,
    /// From the lowest number that was spilled to the highest. A client that counts upward is
    /// always above it, so even one that spills all the time is not looked for on disk.
    pub spilled: Option<Span>,
}

impl Numbers {
    pub fn of(number: u64) -> Self {
        Self {
            ranges: vec![Span::of(number)],
            spilled: None,
        }
    }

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

    /// `room` says whether there may be one more range.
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
                // Otherwise clients could take turns to swell, and together keep far more than the
                // limit.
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
