//! Every replica is a front door. It hides a fail-over from its clients by sending their writes again
//! to each new primary, which is safe because a request runs at most once however often it is logged.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_base::{Head, Instant, Position, View};
use mendlog_books::{Books, Query, weight};
use mendlog_ledger::{Caller, Request};
use mendlog_vsr::{Node, ReadId};

use super::congestion::Congestion;
use super::placings::{Places, Placings};
use super::{CallId, Errand, Origin, Reader, is_small};
use crate::context::Context;
use crate::message::Body;
use crate::shelf::Applied;
use crate::{Effect, Refusal, Reply, Ticket};

/// A message to the primary is closed once it weighs this much.
const FORWARD_WEIGHT: usize = 1 << 20;
/// The most reads that may be waiting to be safe to answer.
const WAITING_READS: usize = 8192;
const AWAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Door {
    /// From number `first` on, so also in order of their deadlines. `None` once answered.
    calls: VecDeque<Option<Open>>,
    first: u64,
    /// Of the writes among them: the large, and the small.
    weights: [usize; 2],
    congestion: Congestion,
    placings: Placings,
    /// Writes from this number on have not been sent to the present primary.
    unsent: u64,
    sent_in: Option<View>,
    forward_at: Instant,
    resend_at: Instant,
    /// Rule 12: first the primary says how far to apply, and then that much is applied.
    ungranted: VecDeque<(ReadId, CallId, Errand)>,
    unapplied: VecDeque<(Head, CallId, Errand)>,
    awaiting: Vec<(Position, Ticket, Instant)>,
}

struct Open {
    ticket: Ticket,
    deadline: Instant,
    /// A write that is for the primary, and when it was last sent.
    write: Option<(Request, Instant)>,
}

impl Door {
    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// With `books`, a retry of what they have already run is answered from them, and never logged.
    pub fn write(
        &mut self,
        cx: &mut Context,
        ticket: Ticket,
        request: Request,
        books: Option<&Books>,
        halt: Option<Refusal>,
        reader: &mut Reader,
    ) {
        if books.is_some_and(|books| books.has_run(request.id())) {
            let call = self.open(cx, ticket, None);
            reader.send_on(cx, self, Errand::Recall(Origin { replica: cx.me, door: cx.boot, call }, request));
        } else if !self.has_room_for(cx, &request) {
            cx.effects.push(Effect::Reply(ticket, Err(halt.unwrap_or(Refusal::Overloaded))));
        } else {
            *self.weight_beside(&request) += weight(&request);
            self.open(cx, ticket, Some(request));
        }
    }

    pub fn read(&mut self, cx: &mut Context, ticket: Ticket, caller: Caller, query: Query, node: &mut Node) {
        if self.ungranted.len() + self.unapplied.len() >= WAITING_READS {
            return cx.effects.push(Effect::Reply(ticket, Err(Refusal::Overloaded)));
        }
        let call = self.open(cx, ticket, None);
        self.ungranted.push_back((node.begin_read(), call, Errand::Query(call, caller, query)));
    }

    pub fn await_beyond(&mut self, cx: &Context, ticket: Ticket, position: Position) {
        self.awaiting.push((position, ticket, cx.now + AWAIT));
    }

    /// Does nothing if the call has been answered already.
    pub fn answer(&mut self, cx: &mut Context, call: CallId, reply: Result<Reply, Refusal>) {
        let slot =
            call.0.checked_sub(self.first).and_then(|nth| self.calls.get_mut(usize::try_from(nth).ok()?));
        let Some(open) = slot.and_then(Option::take) else { return };
        if let Some((request, _)) = &open.write {
            *self.weight_beside(request) -= weight(request);
            if is_small(request) && reply.is_ok() {
                self.congestion.on_answered(cx, cx.now + cx.tuning.patience - open.deadline);
            }
        }
        cx.effects.push(Effect::Reply(open.ticket, reply));
        while self.calls.pop_front_if(|open| open.is_none()).is_some() {
            self.first += 1;
        }
    }

    pub fn on_placed(&mut self, head: Head, places: Places) {
        self.placings.add(head, places);
    }

    /// Whether it can answer some writes sooner than the primary will, if it is told what came of them here.
    pub fn expects_verdicts(&self) -> bool {
        !self.placings.is_empty()
    }

    pub fn on_applied(&mut self, cx: &mut Context, applied: &[Applied]) {
        for (head, verdicts) in applied {
            for (call, receipt) in self.placings.conclude(*head, verdicts) {
                cx.counters.early_answers += 1;
                self.answer(cx, call, Ok(Reply::Written(receipt)));
            }
        }
    }

    /// Refuses the calls that are out of time, with the reason that writes are halted if it is to blame.
    /// A door that is `cut_off` refuses them all at once, so that their callers can try another.
    pub fn expire(&mut self, cx: &mut Context, halt: Option<Refusal>, cut_off: bool) {
        while let Some(Some(open)) = self.calls.front()
            && (cut_off || cx.due(open.deadline))
        {
            let reason = halt.filter(|&reason| open.write.is_some() || reason == Refusal::DataLoss);
            self.answer(cx, CallId(self.first), Err(reason.unwrap_or(Refusal::Unavailable)));
        }
        while self.ungranted.pop_front_if(|(_, call, _)| call.0 < self.first).is_some() {}
        while self.unapplied.pop_front_if(|(_, call, _)| call.0 < self.first).is_some() {}
    }

    /// Sends writes to the primary of this view, a few times in each batch's time.
    pub fn forward(&mut self, cx: &mut Context, view: View) {
        if self.sent_in.replace(view) != Some(view) {
            self.unsent = self.first;
        }
        let end = self.first + self.calls.len() as u64;
        if !self.calls.is_empty() && cx.due(self.resend_at) {
            self.resend_at = cx.now + cx.tuning.gossip_period();
            self.send(cx, view, self.first..self.unsent, cx.tuning.timeout * 6);
        }
        if self.unsent < end && (cx.quorums.owner(view) == cx.me || cx.due(self.forward_at)) {
            if self.send(cx, view, self.unsent.max(self.first)..end, Duration::ZERO) {
                self.forward_at = cx.now + cx.tuning.linger / 3;
            }
            self.unsent = end;
        }
    }

    /// `applied` is `None` while this replica may not answer from its own state.
    pub fn release_reads(
        &mut self,
        cx: &mut Context,
        node: &Node,
        applied: Option<Head>,
        reader: &mut Reader,
    ) {
        while let Some(point) = self.ungranted.front().and_then(|&(read, ..)| node.read_point(read)) {
            self.unapplied.extend(self.ungranted.pop_front().map(|(_, call, errand)| (point, call, errand)));
        }
        let reached = |point: Head| applied.is_some_and(|applied| applied.blocks >= point.blocks);
        while let Some((_, _, errand)) = self.unapplied.pop_front_if(|(point, ..)| reached(*point)) {
            reader.send_on(cx, self, errand);
        }
        self.awaiting.retain(|&(position, ticket, deadline)| {
            let over = applied.is_some_and(|applied| applied.position > position) || cx.due(deadline);
            cx.effects.extend(over.then_some(Effect::Reply(ticket, Ok(Reply::Awaited))));
            !over
        });
    }

    fn has_room_for(&mut self, cx: &Context, request: &Request) -> bool {
        let waiting = *self.weight_beside(request);
        waiting <= cx.tuning.queue_bytes && !(is_small(request) && self.congestion.sheds(cx, waiting))
    }

    fn weight_beside(&mut self, request: &Request) -> &mut usize {
        &mut self.weights[usize::from(is_small(request))]
    }

    fn open(&mut self, cx: &Context, ticket: Ticket, write: Option<Request>) -> CallId {
        let (deadline, write) = (cx.now + cx.tuning.patience, write.map(|request| (request, cx.now)));
        self.calls.push_back(Some(Open { ticket, deadline, write }));
        CallId(self.first + self.calls.len() as u64 - 1)
    }

    /// Sends those of these writes that have gone unanswered for so long. False if there were none.
    fn send(
        &mut self,
        cx: &mut Context,
        view: View,
        numbers: std::ops::Range<u64>,
        unanswered: Duration,
    ) -> bool {
        let (mut messages, mut room) = (Vec::new(), 0);
        for number in numbers {
            let Some(Open { write: Some((request, sent_at)), .. }) =
                &mut self.calls[(number - self.first) as usize]
            else {
                continue;
            };
            if cx.now - *sent_at >= unanswered {
                if room == 0 {
                    messages.push(Vec::new());
                    room = FORWARD_WEIGHT;
                }
                *sent_at = cx.now;
                room = room.saturating_sub(weight(request));
                messages.last_mut().expect("one was begun").push((CallId(number), request.clone()));
            }
        }
        let any = !messages.is_empty();
        for requests in messages {
            cx.send(cx.quorums.owner(view), Body::Forward { door: cx.boot, requests });
        }
        any
    }
}
