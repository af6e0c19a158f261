//! Finds the reads whose callers have gone, so that the replica does not run them.
//!
//! A client that gives up on a slow read usually sends it again. If the first were still run, a
//! backlog would be made of reads that nobody wants, and every new one would wait behind it and be
//! given up on too.

use std::collections::BTreeSet;
use std::time::Duration;

use mendlog_base::Instant;
use mendlog_replica::{Call, CallToken, Replica};

use super::waiters::Waiters;
use crate::rpc::Waiter;

/// How often open reads are looked at. It is a small part of any client's timeout.
const CHECK_PERIOD: Duration = Duration::from_millis(20);

/// The reads that have not yet been seen to be answered or abandoned.
#[derive(Default)]
pub struct OpenReads {
    tokens: Vec<CallToken>,
    next_check: Instant,
}

impl OpenReads {
    /// Starts watching a call, if it is a read.
    pub fn track(&mut self, token: CallToken, call: &Call) {
        if matches!(call, Call::Read(..)) {
            self.tokens.push(token);
        }
    }

    /// Tells the replica of the reads that have been abandoned, if a check is due.
    pub fn cancel_abandoned(
        &mut self,
        now: Instant,
        waiters: &Waiters<Waiter>,
        replica: &mut Replica,
    ) {
        if now < self.next_check {
            return;
        }
        self.next_check = now + CHECK_PERIOD;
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
