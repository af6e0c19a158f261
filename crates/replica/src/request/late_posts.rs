//! Decides which posts and firm holds must wait while the clocks disagree. See `docs/design/time.md`.
//!
//! The ledger refuses a post by its entry's time. While the time is in doubt, entries are stamped
//! with the lower bound, so a post that is really late could be accepted. So could a firm hold.

use mendlog_base::Timestamp;
use mendlog_ledger::Request;
use mendlog_state::StateMachine;

/// The times between which the true time lies.
pub(super) struct DoubtedTime {
    /// The timestamp that the next batch gets.
    pub stamp: Timestamp,
    /// The upper bound on the time, if one is known.
    pub possible: Option<Timestamp>,
    /// Whether the log may have a hold that the state machine has yet to apply, and whose deadline
    /// may be in doubt.
    pub has_unapplied_holds: bool,
}

impl DoubtedTime {
    /// Whether a request has a firm hold whose deadline may or may not have passed.
    pub fn covers_a_firm_hold(&self, request: &Request) -> bool {
        request
            .operations()
            .filter_map(|it| {
                it.as_transfer()
                    .filter(|it| it.kind.is_firm())?
                    .deadline(self.stamp)
            })
            .any(|deadline| self.covers(deadline))
    }

    fn covers(&self, deadline: Timestamp) -> bool {
        self.stamp < deadline && self.possible.is_none_or(|possible| deadline <= possible)
    }

    /// Whether some post in a request might be accepted although its deadline has passed.
    pub fn covers_a_deadline(&self, request: &Request, state_machine: &StateMachine) -> bool {
        let is_in_doubt = |deadline: Option<Timestamp>| match deadline {
            Some(it) => self.covers(it),
            None => self.has_unapplied_holds,
        };
        let deadlines = state_machine.deadlines_of_posts(request);
        deadlines.into_iter().any(is_in_doubt)
    }
}
