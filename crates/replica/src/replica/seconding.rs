//! The two-person rule for ending a wait.
//!
//! Nothing can be logged while a start waits, so there can be no proposal. Instead, each replica whose state has the
//! rule in force takes such a decision only once operators with two names have sent it.

use std::time::Duration;

use mendlog_base::Instant;
use mendlog_ledger::{Credentials, Holder, Name};

use super::Replica;
use crate::{Decision, WaitKind};

/// How long one operator's word waits for another's.
const LIFE: Duration = Duration::from_secs(3600);

/// How many decisions are remembered in all. The oldest gives way.
const MAX_REMEMBERED: usize = 64;

/// The decisions that operators have sent, oldest first.
#[derive(Default)]
pub(super) struct Seconding(Vec<(Name, Decision, Instant)>);

impl Replica {
    /// Notes who has sent a decision, and returns whether it must wait for a second operator.
    pub(super) fn lacks_second(&mut self, sender: Credentials, decision: &Decision) -> bool {
        let state_machine = self.support.apply.state_machine();
        state_machine.is_some_and(|it| it.stats().requires_approval)
            && !self.seconding.admits(self.cx.now, sender, decision)
    }
}

impl Seconding {
    fn admits(&mut self, now: Instant, sender: Credentials, decision: &Decision) -> bool {
        // A wrong word about the time loses no entry. Without TLS, anyone can be the operator.
        if decision.kind == WaitKind::Time || sender.certificate.is_none() {
            return true;
        }
        let Holder::Operator(Some(name)) = sender.holder else {
            return false;
        };
        // A start may wait for several stores, but it has one log, so a second choice replaces the first.
        let is_replaced = |earlier: &Decision| {
            earlier == decision || earlier.kind == WaitKind::Log && decision.kind == WaitKind::Log
        };
        self.0
            .retain(|it| now - it.2 < LIFE && !(it.0 == name && is_replaced(&it.1)));
        let is_seconded = self.0.iter().any(|it| it.1 == *decision);
        if self.0.len() == MAX_REMEMBERED {
            self.0.remove(0);
        }
        self.0.push((name, decision.clone(), now));
        is_seconded
    }
}
