//! Remembers when the log reached each position, so that a slow write's wait can be divided into
//! stages afterwards. Other writes pay nothing for that.

use std::collections::VecDeque;

use mendlog_base::{Instant, Position};
use mendlog_ledger::Request;
use mendlog_replica_api::context::Context;

use crate::SlowWrite;

/// The last few seconds of this replica's log.
#[derive(Default)]
pub(crate) struct Timeline {
    /// Since when this replica has had its primary, if it has one.
    led_since: Option<Instant>,
    head: Steps,
    commit: Steps,
}

/// When a position rose, and to what.
#[derive(Default)]
struct Steps(VecDeque<(Position, Instant)>);

impl Steps {
    fn observe(&mut self, cx: &Context, position: Position) {
        while self.0.pop_back_if(|it| it.0 > position).is_some() {}
        if self.0.back().is_none_or(|it| it.0 < position) {
            while self
                .0
                .pop_front_if(|it| cx.now - it.1 > cx.tuning.call_timeout)
                .is_some()
            {}
            self.0.push_back((position, cx.now));
        }
    }

    fn reached_at(&self, position: Position) -> Option<Instant> {
        Some(self.0.get(self.0.partition_point(|it| it.0 < position))?.1)
    }
}

impl Timeline {
    /// Notes where the log and its commit point are now.
    pub fn observe(
        &mut self,
        cx: &Context,
        led_since: Option<Instant>,
        head: Position,
        commit: Position,
    ) {
        self.led_since = led_since;
        self.head.observe(cx, head);
        self.commit.observe(cx, commit);
    }

    /// Divides the wait of a write that is being answered. `sent_at` is when it was last forwarded.
    pub fn explain(
        &self,
        cx: &Context,
        request: &Request,
        arrived_at: Instant,
        sent_at: Option<Instant>,
        answer: Result<Position, &'static str>,
    ) -> SlowWrite {
        let reached = |steps: &Steps| steps.reached_at(answer.ok()?);
        let ends = [
            self.led_since,
            sent_at,
            reached(&self.head),
            reached(&self.commit),
            None,
        ];
        let mut began = arrived_at;
        let first = request.operations().next();
        SlowWrite {
            request: request.id(),
            transfer: first.and_then(|it| Some(it.as_transfer()?.id)),
            answer,
            stages: ends.map(|end| {
                let end = end.unwrap_or(cx.now).max(began);
                end - std::mem::replace(&mut began, end)
            }),
        }
    }
}
