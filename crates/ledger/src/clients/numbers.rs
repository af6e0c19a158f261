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

    /// Returns the smallest span that contains both `number` and all of `span`.
    fn covering(span: Option<Self>, number: u64) -> Self {
        let span = span.unwrap_or(Self::of(number));
        Self {
            first: span.first.min(number),
            last: span.last.max(number),
        }
    }

    fn contains(self, number: u64) -> bool {
        (self.first..=self.last).contains(&number)
    }
}

/// A request number that the client used in `epoch`. Once that epoch has left the ID window, all of
/// the client's requests at or below `number` are refused. That threshold is called the client's
/// *request floor*.
#[derive(Clone, Copy, Default)]
pub(super) struct NextRequestFloor {
    pub epoch: u32,
    pub number: u64,
}

/// What the client table remembers about one client's request numbers.
#[derive(Clone, Default)]
pub(super) struct Numbers {
    /// The request numbers that can no longer run: numbers that have been used, and numbers at or
    /// below the client's request floor. The ranges are sorted, and no two are adjacent. The list
    /// is empty for a client whose requests are all spilled to the ID index (a visitor).
    pub ranges: Vec<Span>,
    /// The range from the lowest to the highest request number that was recorded in the ID index
    /// (*spilled*) since the last flush, because the table had no room. A number outside this range
    /// cannot have been spilled, so the new requests of a client that counts upward need no disk
    /// read.
    pub spilled: Option<Span>,
    /// The range from the lowest to the highest request number used since the last flush.
    pub recent: Option<Span>,
    /// The client's highest request number in the client tables on disk, or 0.
    pub flushed: u64,
    /// The last epoch in which the client sent a request, as of the last flush.
    pub last_epoch: u32,
    /// A request number at or below which this client's requests will be refused, once a given
    /// epoch has left the ID window. When that happens, the ranges below the number are merged to
    /// save memory. Remembering the number here avoids reading it from the disk. No request's
    /// outcome depends on this field.
    pub next_request_floor: NextRequestFloor,
}

impl Numbers {
    /// Whether this client has no ranges in memory, because all of its requests are spilled.
    pub fn is_visitor(&self) -> bool {
        self.ranges.is_empty()
    }

    /// Returns whether the request with this number has run, or where on disk to find out.
    pub fn check(&self, number: u64) -> Seen {
        if self
            .ranges
            .get(self.ranges_below(number))
            .is_some_and(|range| range.contains(number))
        {
            Seen::Used
        } else if number <= self.flushed {
            Seen::AskTables
        } else if self.spilled.is_some_and(|spilled| spilled.contains(number)) {
            Seen::AskIndex
        } else {
            Seen::New
        }
    }

    /// Records a request number as used. `room` says whether a new range may be created for it. If
    /// the number needs a new range and there is no room, the caller must record it in the ID
    /// index.
    pub fn insert(&mut self, number: u64, room: bool) -> TrackedBy {
        self.recent = Some(Span::covering(self.recent, number));
        if room && self.is_visitor() {
            // Most clients never have a second range, so no space is reserved for one.
            self.ranges = vec![Span::of(number)];
            return TrackedBy::ClientTable;
        }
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
                self.spilled = Some(Span::covering(self.spilled, number));
                return TrackedBy::IdIndex;
            }
        }
        TrackedBy::ClientTable
    }

    /// Returns the span of request numbers that this client has used since the last flush. See
    /// [`Clients::flush`](super::Clients::flush).
    pub fn flush(&mut self, epoch: u32, horizon_epochs: u32) -> Option<Span> {
        let recent = self.recent.take();
        if let Some(recent) = recent {
            self.flushed = self.flushed.max(recent.last);
            self.last_epoch = epoch;
        }
        // Every number that was spilled to the ID index is now at or below `flushed`, so the
        // separate record of them is not needed.
        self.spilled = None;
        let has_lapsed = self.next_request_floor.epoch < horizon_epochs;
        if has_lapsed && !self.is_visitor() {
            self.close_gaps_through(self.next_request_floor.number);
        }
        if has_lapsed || self.next_request_floor.number == 0 {
            self.next_request_floor = NextRequestFloor {
                epoch,
                number: self.flushed,
            };
        }
        recent
    }

    /// Merges all the request numbers from 1 through `request_floor` into one range, since none of
    /// them may run any more.
    fn close_gaps_through(&mut self, request_floor: u64) {
        if request_floor == 0 {
            return;
        }
        let joined = self
            .ranges
            .partition_point(|range| range.first.saturating_sub(1) <= request_floor);
        let last = self.ranges[..joined]
            .last()
            .map_or(request_floor, |range| range.last.max(request_floor));
        self.ranges.splice(..joined, [Span { first: 1, last }]);
        self.ranges.shrink_to_fit();
    }

    fn ranges_below(&self, number: u64) -> usize {
        self.ranges.partition_point(|range| range.last < number)
    }
}
