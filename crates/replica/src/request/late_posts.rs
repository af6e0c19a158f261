//! Decides which posts must wait while the clocks disagree. See `docs/design/time.md`.
//!
//! The ledger refuses a post by its entry's time. While the time is in doubt, entries are stamped
//! with the lower bound, so a post that is really late could be accepted.

use mendlog_base::{Level, Timestamp};
use mendlog_ledger::Request;
use mendlog_state::StateMachine;

/// The times between which the true time lies.
pub(super) struct DoubtedTime {
    /// The timestamp that the next batch gets.
    pub stamp: Timestamp,
    /// The upper bound on the time, if one is known.
    pub possible: Option<Timestamp>,
    /// Whether the log may have holds that the state machine has yet to apply.
    pub has_unapplied_holds: bool,
}

impl DoubtedTime {
    /// Whether some post in a request might be accepted although its deadline has passed.
    pub fn covers_a_deadline(&self, request: &Request, state_machine: &StateMachine) -> bool {
        let is_in_doubt = |deadline: Option<Timestamp>| match deadline {
            Some(it) => self.stamp < it && self.possible.is_none_or(|possible| it <= possible),
            None => self.has_unapplied_holds,
        };
        let deadlines = state_machine.deadlines_of_posts(request);
        deadlines.into_iter().any(is_in_doubt) && state_machine.stats().level >= Level::FINALITY
    }
}
