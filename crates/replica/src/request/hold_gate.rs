//! Keeps each request with a hold waiting on the primary until the peers' clocks have been read
//! after its arrival.
//!
//! A hold that is stamped too early expires too early. The primary's earlier readings prove nothing
//! about the present if its machine has been suspended since, so it takes a round trip, as a read
//! does. Requests wait here before the sequencer has any record of them, so dropping one is like
//! losing its message. See `docs/design/time.md`.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_base::{Instant, ReplicaId};
use mendlog_ledger::Request;
use mendlog_state::StateMachine;
use mendlog_vsr::BootId;

use crate::context::Context;
use crate::message::CallId;

/// The requests with holds from one `Forward` message.
pub(crate) struct WaitingHolds {
    pub arrived: Instant,
    pub replica: ReplicaId,
    pub frontend: BootId,
    pub requests: Vec<(CallId, Request)>,
}

/// The requests that wait for readings of the clocks, oldest first.
#[derive(Default)]
pub(crate) struct HoldGate {
    waiting: VecDeque<WaitingHolds>,
    /// When the peers were last asked for their clocks.
    asked_at: Instant,
}

impl HoldGate {
    /// Keeps the forwarded requests that have holds and have not run, and returns the others.
    pub fn divert(
        &mut self,
        cx: &Context,
        replica: ReplicaId,
        frontend: BootId,
        mut requests: Vec<(CallId, Request)>,
        state_machine: Option<&StateMachine>,
    ) -> Vec<(CallId, Request)> {
        if cx.peers().is_empty() {
            return requests;
        }
        let must_wait = |(_, request): &mut (CallId, Request)| {
            request.has_holds() && !state_machine.is_some_and(|it| it.has_run(request.id()))
        };
        let holds: Vec<_> = requests.extract_if(.., must_wait).collect();
        if !holds.is_empty() {
            self.waiting.push_back(WaitingHolds {
                arrived: cx.now,
                replica,
                frontend,
                requests: holds,
            });
        }
        requests
    }

    /// When the oldest waiting requests arrived.
    pub fn oldest(&self) -> Option<Instant> {
        self.waiting.front().map(|holds| holds.arrived)
    }

    /// Removes the oldest waiting requests.
    pub fn pop(&mut self) -> Option<WaitingHolds> {
        self.waiting.pop_front()
    }

    /// Drops the requests that have waited too long. Their frontends will send them again.
    pub fn shed(&mut self, cx: &Context) {
        let is_overdue = |holds: &mut WaitingHolds| cx.now - holds.arrived > cx.tuning.call_timeout;
        while self.waiting.pop_front_if(is_overdue).is_some() {}
    }

    /// Whether to ask the peers for their clocks now. New requests share one round in each
    /// `linger`, and the question is repeated in case it was lost.
    pub fn should_ask(&mut self, cx: &mut Context) -> bool {
        let Some(newest) = self.waiting.back() else {
            return false;
        };
        let due = if newest.arrived < self.asked_at {
            self.asked_at + cx.tuning.heartbeat
        } else {
            // A reading counts only if it was asked for strictly after the arrival.
            let first_unasked = self
                .waiting
                .partition_point(|it| it.arrived < self.asked_at);
            let after_arrival = self.waiting[first_unasked].arrived + Duration::from_nanos(1);
            after_arrival.max(self.asked_at + cx.tuning.linger.min(cx.tuning.heartbeat))
        };
        if !cx.due(due) {
            return false;
        }
        self.asked_at = cx.now;
        // Poll again, to schedule the next round.
        cx.wake = cx.now;
        true
    }
}
