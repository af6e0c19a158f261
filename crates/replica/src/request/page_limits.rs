//! Shortens a feed's pages after one has outlasted its call.
//!
//! A feed's cursor fits each page to the time that the last one took. But a page that times out
//! ends the feed, and the cursor with it. The feed is then opened again with the same first page,
//! so on a slow disk or archive it would never get further. The replica therefore remembers the
//! late page. A page of a feed may always be shorter than was asked, so no answer becomes wrong.

use std::collections::BTreeMap;

use mendlog_base::Position;
use mendlog_ledger::Caller;

/// The limits on the pages of the feeds that have had a late page.
#[derive(Default)]
pub(super) struct PageLimits(BTreeMap<Caller, Limit>);

struct Limit {
    /// The most entries in any page of the feed.
    entries: usize,
    /// Where the last late page began, and the most entries in that page. It is kept apart so that
    /// another reader of the same feed, whose pages are quick, cannot raise it.
    late_page: (Position, usize),
}

impl PageLimits {
    /// How many entries to read for the page of `feed` that starts after `after`.
    pub fn limit(&self, feed: Caller, after: Position, asked: usize) -> usize {
        match self.0.get(&feed) {
            Some(limit) if limit.late_page.0 == after => asked.min(limit.late_page.1),
            Some(limit) => asked.min(limit.entries),
            None => asked,
        }
    }

    /// Halves a feed's pages, because one with a limit of `tried` entries was too late.
    pub fn on_late(&mut self, feed: Caller, after: Position, tried: usize) {
        let entries = (tried / 2).max(1);
        let late_page = (after, entries);
        self.0.insert(feed, Limit { entries, late_page });
    }

    /// Lets a feed's pages grow again, because one of `entries` was read in good time.
    pub fn on_quick(&mut self, feed: Caller, entries: usize) {
        if let Some(limit) = self.0.get_mut(&feed) {
            limit.entries = limit.entries.max(2 * entries);
        }
    }
}

#[cfg(test)]
mod tests {
    use mendlog_ledger::BankId;

    use super::*;

    #[test]
    fn quick_pages_lift_the_limit_on_all_pages_but_the_late_one() {
        let feed = Caller::Bank(BankId(1));
        let mut limits = PageLimits::default();
        for expected in [12, 6, 3, 1, 1] {
            limits.on_late(feed, Position(7), limits.limit(feed, Position(7), 24));
            assert_eq!(limits.limit(feed, Position(7), 24), expected);
        }
        assert_eq!(limits.limit(feed, Position(8), 24), 1);
        assert_eq!(limits.limit(Caller::Operator, Position(7), 24), 24);

        for _ in 0..12 {
            limits.on_quick(feed, limits.limit(feed, Position(8), 4096));
        }
        assert_eq!(limits.limit(feed, Position(8), 4096), 4096);
        assert_eq!(limits.limit(feed, Position(7), 24), 1);
    }
}
