//! Cancels reads whose callers have disconnected or given up, so that the replica does not run
//! them.
//!
//! A client that gives up on a slow read usually retries it. If the first attempt still ran, a
//! backlog would fill with reads that nobody wants, and every new read would wait behind them and
//! time out too.

use std::collections::BTreeSet;

use mendlog_base::Instant;
use mendlog_replica::{Call, CallToken, Replica};

use super::waiters::Waiters;
use crate::config::ABANDONED_READ_CHECK_PERIOD;
use crate::inbox::Waiter;

/// The reads that were still open at the last check, or have arrived since.
#[derive(Default)]
pub struct OpenReads {
    tokens: Vec<CallToken>,
    next_check: Instant,
}

impl OpenReads {
    /// Starts tracking a call, if it is a read.
    pub fn track(&mut self, token: CallToken, call: &Call) {
        if matches!(call, Call::Read(..)) {
            self.tokens.push(token);
        }
    }

    /// If a check is due, tells the replica to cancel the reads that their callers have abandoned.
    pub fn cancel_abandoned(
        &mut self,
        now: Instant,
        waiters: &Waiters<Waiter>,
        replica: &mut Replica,
    ) {
        if now < self.next_check {
            return;
        }
        self.next_check = now + ABANDONED_READ_CHECK_PERIOD;
        self.tokens.retain(|&token| waiters.get(token).is_some());
        let abandoned: BTreeSet<CallToken> = self
            .tokens
            .extract_if(.., |token| {
                waiters.get(*token).is_some_and(Waiter::is_abandoned)
            })
            .collect();
        if !abandoned.is_empty() {
            replica.cancel_reads(&abandoned);
        }
    }
}
