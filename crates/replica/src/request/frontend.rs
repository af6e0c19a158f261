//! Every replica is a front frontend. It hides a fail-over from its clients by sending their writes
//! again to each new primary, which is safe because a request runs at most once however often it is
//! logged.

use std::collections::{BTreeSet, VecDeque};

use mendlog_base::{Head, Instant, View};
use mendlog_ledger::{Caller, Request};
use mendlog_state::{Query, StateMachine, weight};
use mendlog_vsr::{Node, ReadId};

use super::admission::{Admission, Admitted};
use super::batch_slots::BatchSlots;
use super::{Lookup, Origin};
use crate::apply::Applied;
use crate::config::MAX_FORWARD_BYTES;
use crate::context::Context;
use crate::message::{Body, CallId, SlotList};
use crate::{CallToken, Effect, Overload, QueueStatus, Rejection, Reply, Unavailability};

#[derive(Default)]
pub(crate) struct Frontend {
    /// From number `first` on, so also in order of their deadlines. `None` once answered.
    calls: VecDeque<Option<Open>>,
    first: u64,
    admission: Admission,
    batch_slots: BatchSlots,
    /// Writes from this number on have not been offered to `admission`, which serves the view
    /// `sent_in`.
    unoffered: u64,
    sent_in: Option<View>,
    forward_at: Instant,
    resend_at: Instant,
    /// Rule 12: first the primary says how far to apply, and then that much is applied.
    ungranted: VecDeque<(ReadId, CallId, Lookup)>,
    unapplied: VecDeque<(Head, CallId, Lookup)>,
}

struct Open {
    token: CallToken,
    deadline: Instant,
    write: Option<Write>,
    /// Its caller has gone.
    is_cancelled: bool,
}

/// A write that is for the primary.
struct Write {
    request: Request,
    /// Once it has been admitted in the present view: its part of the limit, and when it was last
    /// sent.
    in_flight: Option<(Admitted, Instant)>,
}

impl Frontend {
    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// The depth and recent delay of the admission queues, for metrics.
    pub fn queue_status(&self, now: Instant) -> QueueStatus {
        self.admission.status(now)
    }

    /// The most transfers that may be in flight to the primary at present.
    pub fn admission_limit(&self, cx: &Context) -> usize {
        self.admission.limit(cx.now, &cx.tuning)
    }

    /// With `state_machine`, a retry of what they have already run is answered from them, and never
    /// logged.
    pub fn write(
        &mut self,
        cx: &mut Context,
        token: CallToken,
        request: Request,
        state_machine: Option<&StateMachine>,
    ) -> Option<Lookup> {
        if !state_machine.is_some_and(|state_machine| state_machine.has_run(request.id())) {
            self.open(cx, token, Some(request));
            return None;
        }
        let origin = Origin {
            replica: cx.me,
            frontend: cx.boot,
            call: self.open(cx, token, None),
        };
        Some(Lookup::Retry(origin, request))
    }

    pub fn read(
        &mut self,
        cx: &mut Context,
        token: CallToken,
        caller: Caller,
        query: Query,
        node: &mut Node,
    ) {
        let call = self.open(cx, token, None);
        self.ungranted
            .push_back((node.begin_read(), call, Lookup::Query(call, caller, query)));
    }

    /// Marks calls whose callers have gone. They are not answered yet: a call stays charged to its
    /// bank until its reply, and a read that is in a queue still holds its memory.
    pub fn cancel(&mut self, tokens: &BTreeSet<CallToken>) {
        for open in self.calls.iter_mut().flatten() {
            open.is_cancelled |= tokens.contains(&open.token);
        }
    }

    /// Whether anybody is still waiting for the answer to a call.
    pub fn is_awaited(&self, call: CallId) -> bool {
        let nth = call
            .0
            .checked_sub(self.first)
            .and_then(|nth| usize::try_from(nth).ok());
        nth.and_then(|nth| self.calls.get(nth)?.as_ref())
            .is_some_and(|open| !open.is_cancelled)
    }

    /// Does nothing if the call has been answered already.
    pub fn answer(&mut self, cx: &mut Context, call: CallId, reply: Result<Reply, Rejection>) {
        let Some(open) = self.slot(call).and_then(Option::take) else {
            return;
        };
        if let Some(Write {
            in_flight: Some((admitted, _)),
            ..
        }) = open.write
        {
            self.admission
                .finish(cx.now, &cx.tuning, admitted, reply.is_ok());
        }
        cx.effects.push(Effect::Reply(open.token, reply));
        while self.calls.pop_front_if(|open| open.is_none()).is_some() {
            self.first += 1;
        }
    }

    pub fn on_batch_slots(&mut self, head: Head, places: SlotList) {
        self.batch_slots.add(head, places);
    }

    /// Whether it can answer some writes sooner than the primary will, if it is told what came of
    /// them here.
    pub fn expects_verdicts(&self) -> bool {
        !self.batch_slots.is_empty()
    }

    pub fn on_applied(&mut self, cx: &mut Context, applied: &[Applied]) {
        for (head, verdicts) in applied {
            for (call, receipt) in self.batch_slots.conclude(*head, verdicts) {
                cx.counters.early_answers += 1;
                self.answer(cx, call, Ok(Reply::Written(receipt)));
            }
        }
    }

    /// Refuses the calls that are out of time, with the reason that writes are halted if it is to
    /// blame. Otherwise the reason is `cause`. If that is [`Unavailability::CutOff`], or the
    /// replica `has_stopped`, all calls are refused at once, so that their callers can try another.
    pub fn expire(
        &mut self,
        cx: &mut Context,
        halt: Option<Rejection>,
        cause: Unavailability,
        has_stopped: bool,
    ) {
        let is_hopeless = has_stopped || cause == Unavailability::CutOff;
        while let Some(Some(open)) = self.calls.front()
            && (is_hopeless || cx.due(open.deadline))
        {
            let reason =
                halt.filter(|&reason| open.write.is_some() || reason == Rejection::DataLoss);
            self.answer(
                cx,
                CallId(self.first),
                Err(reason.unwrap_or(Rejection::Unavailable(cause))),
            );
        }
        while self
            .ungranted
            .pop_front_if(|(_, call, _)| call.0 < self.first)
            .is_some()
        {}
        while self
            .unapplied
            .pop_front_if(|(_, call, _)| call.0 < self.first)
            .is_some()
        {}
    }

    /// Sends writes to the primary of this view, a few times in each batch's time. Those that wait
    /// too long for admission are refused, with the reason that writes are halted if there is one.
    pub fn forward(&mut self, cx: &mut Context, view: View, halt: Option<Rejection>) {
        if self.sent_in.replace(view) != Some(view) {
            self.restart_admission();
        }
        let mut outgoing = Vec::new();
        if !self.calls.is_empty() && cx.due(self.resend_at) {
            self.resend_at = cx.now + cx.tuning.gossip_period();
            self.collect_unanswered(cx, &mut outgoing);
        }
        let has_work = self.unoffered < self.end() || self.admission.shed_at(&cx.tuning).is_some();
        if has_work && (cx.quorums.owner(view) == cx.me || cx.due(self.forward_at)) {
            self.collect_admitted(cx, halt, &mut outgoing);
            cx.wake_by(self.admission.shed_at(&cx.tuning));
        }
        if !outgoing.is_empty() {
            self.forward_at = cx.now + cx.tuning.forward_interval();
            send(cx, view, outgoing);
        }
        // More calls are likely by then. With a poll already due, the server need not wake this
        // thread for each.
        if cx.quorums.owner(view) != cx.me && cx.now < self.forward_at {
            cx.wake_by(Some(self.forward_at));
        }
    }

    /// `applied` is `None` while this replica may not answer from its own state.
    pub fn next_ready_read(&mut self, node: &Node, applied: Option<Head>) -> Option<Lookup> {
        while let Some(point) = self
            .ungranted
            .front()
            .and_then(|&(read, ..)| node.read_point(read))
        {
            self.unapplied.extend(
                self.ungranted
                    .pop_front()
                    .map(|(_, call, lookup)| (point, call, lookup)),
            );
        }
        let reached = |point: Head| applied.is_some_and(|applied| applied.blocks >= point.blocks);
        let (_, _, lookup) = self.unapplied.pop_front_if(|(point, ..)| reached(*point))?;
        Some(lookup)
    }

    /// The number of the next call.
    fn end(&self) -> u64 {
        self.first + self.calls.len() as u64
    }

    fn slot(&mut self, call: CallId) -> Option<&mut Option<Open>> {
        self.calls
            .get_mut(usize::try_from(call.0.checked_sub(self.first)?).ok()?)
    }

    fn open(&mut self, cx: &Context, token: CallToken, request: Option<Request>) -> CallId {
        let write = request.map(|request| Write {
            request,
            in_flight: None,
        });
        self.calls.push_back(Some(Open {
            token,
            deadline: cx.now + cx.tuning.patience,
            write,
            is_cancelled: false,
        }));
        CallId(self.end() - 1)
    }

    /// A new primary has none of our writes, and its rate is unknown. They all go through admission
    /// again, so that it is not sent every replica's backlog at once while it is starting its view.
    fn restart_admission(&mut self) {
        self.admission = Admission::default();
        self.unoffered = self.first;
        for write in self
            .calls
            .iter_mut()
            .flatten()
            .filter_map(|open| open.write.as_mut())
        {
            write.in_flight = None;
        }
    }

    /// Adds the writes that were sent so long ago that they, or their answers, were probably lost.
    fn collect_unanswered(&mut self, cx: &Context, outgoing: &mut Vec<(CallId, Request)>) {
        for write in self
            .calls
            .iter_mut()
            .flatten()
            .filter_map(|open| open.write.as_mut())
        {
            if let Some((admitted, sent_at)) = &mut write.in_flight
                && cx.now - *sent_at >= cx.tuning.resend_after()
            {
                *sent_at = cx.now;
                outgoing.push((admitted.call, write.request.clone()));
            }
        }
    }

    /// Adds the writes that admission lets through: first from the backlogs, and then the new ones.
    fn collect_admitted(
        &mut self,
        cx: &mut Context,
        halt: Option<Rejection>,
        outgoing: &mut Vec<(CallId, Request)>,
    ) {
        let mut released = self.admission.release(cx.now, &cx.tuning);
        for number in self.unoffered.max(self.first)..self.end() {
            if let Some(Open {
                write: Some(write), ..
            }) = &self.calls[(number - self.first) as usize]
            {
                let admitted =
                    self.admission
                        .offer(cx.now, &cx.tuning, CallId(number), &write.request);
                released.admitted.extend(admitted);
            }
        }
        self.unoffered = self.end();
        for admitted in released.admitted {
            if let Some(Some(Open {
                write: Some(write), ..
            })) = self.slot(admitted.call)
            {
                write.in_flight = Some((admitted, cx.now));
                outgoing.push((admitted.call, write.request.clone()));
            } else {
                // While it waited, it ran out of time or was answered by an earlier primary.
                self.admission.finish(cx.now, &cx.tuning, admitted, false);
                cx.wake = cx.now;
            }
        }
        for call in released.shed {
            self.answer(
                cx,
                call,
                Err(halt.unwrap_or(Rejection::Overloaded(Overload::Admission))),
            );
        }
    }
}

/// Sends writes to the primary of a view, in messages of a bounded size.
fn send(cx: &mut Context, view: View, mut requests: Vec<(CallId, Request)>) {
    while !requests.is_empty() {
        let mut total = 0;
        let fit = requests.iter().take_while(|(_, request)| {
            let has_room = total < MAX_FORWARD_BYTES;
            total += weight(request);
            has_room
        });
        let rest = requests.split_off(fit.count());
        cx.send(
            cx.quorums.owner(view),
            Body::Forward {
                frontend: cx.boot,
                requests,
            },
        );
        requests = rest;
    }
}
