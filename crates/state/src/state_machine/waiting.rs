//! Asks the ledger which of a request's transfers must wait for marks after a restore.

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{Caller, Request, Transfer};

use crate::StateMachine;

impl StateMachine {
    /// Whether nothing in `request` must wait in `incarnation`, as far as can be seen without blocking.
    /// This state machine may be behind.
    pub fn shows_no_wait(&self, request: &Request, incarnation: u64, now: Timestamp) -> bool {
        self.shared.state.try_read().is_some_and(|state| {
            let restores = state.ledger.restores();
            let is_opened = restores.incarnation() == incarnation && !restores.is_closed();
            is_opened && state.ledger.needs_no_more_marks(request, now)
        })
    }

    /// See [`Ledger::waiting`](mendlog_ledger::Ledger::waiting). Also returns the ledger's position. It blocks `apply`.
    pub fn waiting(
        &self,
        request: &Request,
        now: Timestamp,
    ) -> (Position, Vec<(Transfer, Caller)>) {
        self.with_ledger(|ledger| ledger.waiting(request, now))
    }
}
