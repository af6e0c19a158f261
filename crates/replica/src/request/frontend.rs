//! The frontend holds the calls that clients have made to this replica. Every replica has one.
//!
//! The frontend forwards writes to the primary, and sends them again to each new primary, which
//! hides a failover from clients. Resending is safe because a request runs at most once, however
//! often it is logged. Reads wait here for their read index.
//!
//! A refusal such as "the disks are full" is held back until a linearizable read has shown that the
//! request has not run. The replica that refused it may be loading its state, or have been deposed.
//!
//! A write with returns is forwarded only once the payments that they quote have been read, and one with
//! a hold of over 30 days only if that is a repeat. Other writes pass it meanwhile, since those reads may
//! need the archive.
//!
//! A write with a duplicate or a transfer that is too old stays open after its answer has come, while
//! its [first outcomes](super::repeats) are read.
//!
//! Only the frontend knows a call's certificate, so it enforces the log's denials. It tells the
//! primary which revision of them it has applied, and the primary ignores it while that is old.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use mendlog_base::{Head, Instant, Position, ReplicaId, Timestamp, View};
use mendlog_ledger::{Caller, Credentials, Denials, Request};
use mendlog_replica_api::config::MAX_FORWARD_BYTES;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Body, CallId, SlotList};
use mendlog_state::{Query, StateMachine, WriteAnswer, weight};
use mendlog_vsr::{Node, ReadId};

use super::admission::{Admission, Admitted};
use super::batch_slots::BatchSlots;
use super::fence::{Claim, Fence, Verdict};
use super::matching::{fits, result_of};
use super::repeats::{Next, Repeats};
use super::timeline::Timeline;
use super::{Lookup, Origin};
use crate::apply::Applied;
use crate::{CallToken, Effect, Event, Overload, QueueStatus, Rejection, Reply, Unavailability};

/// The open calls at this replica.
#[derive(Default)]
pub(crate) struct Frontend {
    /// The calls numbered `first` and later, in order of number and therefore of deadline. A call
    /// that has been answered is replaced by `None`.
    calls: VecDeque<Option<Open>>,
    first: u64,
    admission: Admission,
    batch_slots: BatchSlots,
    /// The number of the first call that has not been offered to `admission` yet.
    unoffered: u64,
    /// Calls before `unoffered` whose writes were held back then, and have yet to be offered.
    checked: Vec<u64>,
    /// The view whose primary the writes in flight were sent to.
    sent_in: Option<View>,
    forward_at: Instant,
    /// Whether more calls will probably have come by then.
    expects_calls: bool,
    resend_at: Instant,
    /// Refused writes that must be looked up, and have yet to ask for a read index.
    refused: Vec<(CallId, Request, Rejection)>,
    /// Questions about the first outcomes of writes that the primary has just answered. Each waits
    /// only until the state machine has applied its write, which ends at this position.
    unexplained: VecDeque<(Position, CallId, Lookup)>,
    /// Other questions about first outcomes, which have yet to ask for a read index. The primary has
    /// not vouched for this replica's denials in the case of a retry that is answered here.
    questions: Vec<(CallId, Lookup)>,
    /// When to stop waiting for the first outcomes of requests that have new payments too, in order.
    hurried: VecDeque<(Instant, CallId)>,
    /// Reads that are waiting for a read index (rule 12).
    ungranted: VecDeque<(ReadId, CallId, Read)>,
    /// Reads that have a read index, in blocks, and are waiting for the state machine to apply the log that
    /// far.
    unapplied: VecDeque<(u64, CallId, Read)>,
    /// The newest denials that this replica has applied. They cover no open call.
    denials: Arc<Denials>,
    fence: Fence,
    pub timeline: Timeline,
}

/// A call's token, and who made the call.
#[derive(Clone, Copy)]
pub(crate) struct CallSource {
    pub token: CallToken,
    pub credentials: Credentials,
    /// Whether the call must end when the denials change.
    pub is_for_one_revision: bool,
}

struct Open {
    source: CallSource,
    arrived_at: Instant,
    write: Option<Write>,
    /// The request of a write that is not being forwarded.
    held: Option<Box<Repeats>>,
    /// Whether the caller has disconnected or given up on the call.
    is_cancelled: bool,
    /// Whether the call has read some of the archive that another call need not read again.
    has_progressed: bool,
}

/// What a call does once the state machine has reached its read index.
enum Read {
    /// Runs a client's query, looks up a refused write, or validates a write against history.
    Query(Lookup),
    /// Checks a write against the ledger's level and a restore's fence, since what this replica knew of
    /// those did not let it through.
    Check(Request, Claim),
}

/// A write that must be forwarded to the primary.
struct Write {
    request: Request,
    /// The write's share of the admission limit, and when the write was last sent. It is `None`
    /// until the write has been admitted in the current view.
    in_flight: Option<(Admitted, Instant)>,
}

impl Frontend {
    /// Whether no call is open.
    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// When the next writes will be forwarded, if calls are so frequent that some will be waiting.
    pub fn next_forward(&self) -> Option<Instant> {
        self.expects_calls.then_some(self.forward_at)
    }

    /// The depth and recent delay of the admission queues, for metrics.
    pub fn queue_status(&self, now: Instant) -> QueueStatus {
        self.admission.status(now)
    }

    /// The current admission limit on transfers in flight to the primary, summed over small and
    /// large requests.
    pub fn admission_limit(&self, cx: &Context) -> usize {
        self.admission.limit(&cx.tuning)
    }

    /// The newest denials that this replica has applied.
    pub fn denials(&self) -> &Arc<Denials> {
        &self.denials
    }

    /// Rejects the open calls that `denials` covers, if it is newer than the last set. Call this
    /// after applying, and before any read is run.
    pub fn enforce(&mut self, cx: &mut Context, denials: Arc<Denials>) {
        if denials.revision() <= self.denials.revision() {
            return;
        }
        for call in (self.first..self.end()).map(CallId) {
            if matches!(self.slot(call), Some(Some(open)) if denials.covers(open.source.credentials))
            {
                self.answer(
                    cx,
                    call,
                    Err(Rejection::Unavailable(Unavailability::Denied)),
                );
            } else if matches!(self.slot(call), Some(Some(open)) if open.source.is_for_one_revision)
            {
                self.answer(cx, call, Ok(Reply::DenialsChanged));
            }
        }
        self.denials = denials;
        // The primary drops the writes that were checked against the earlier set.
        self.restart_admission(cx, 0);
    }

    /// Registers a client's write. If `state_machine` shows that the request has already run, the
    /// write is not forwarded. A look-up for its original answer is returned instead.
    pub fn write(
        &mut self,
        cx: &mut Context,
        source: CallSource,
        (request, claim): (Request, Claim),
        state_machine: Option<&StateMachine>,
        node: &mut Node,
    ) -> Option<Lookup> {
        if request.level() > cx.levels.in_force()
            || !self
                .fence
                .is_known_to_pass(cx, &request, claim, state_machine)
        {
            // An older primary could not decode the request, or it may be from before a restore, so it
            // must not be forwarded. But this replica may only be behind, and another copy may have
            // run. So make a read before saying that nothing ran.
            let call = self.hold(cx, source, &request);
            self.ungranted
                .push_back((node.begin_query(), call, Read::Check(request, claim)));
            return None;
        }
        if !state_machine.is_some_and(|state_machine| state_machine.has_run(request.id())) {
            if request.needs_history() {
                // A payment may be later than this replica's state, so it needs a read index.
                let call = self.hold(cx, source, &request);
                let read = Read::Query(Lookup::Validate(call, request));
                self.ungranted.push_back((node.begin_query(), call, read));
            } else {
                self.open(cx, source, Some(request));
            }
            return None;
        }
        let origin = Origin::local(cx, self.hold(cx, source, &request));
        Some(Lookup::Retry(origin, request))
    }

    /// Registers a client's read, and asks the protocol for a read index.
    pub fn read(
        &mut self,
        cx: &mut Context,
        source: CallSource,
        caller: Caller,
        query: Query,
        node: &mut Node,
    ) {
        let call = self.open(cx, source, None);
        let read = Read::Query(Lookup::Query(call, caller, query));
        self.ungranted.push_back((node.begin_query(), call, read));
    }

    /// Registers a look-up of a request's first answer, and asks the protocol for a read index.
    pub fn look_up(&mut self, cx: &Context, source: CallSource, request: Request, node: &mut Node) {
        let call = self.hold(cx, source, &request);
        let read = Read::Query(Lookup::FirstAnswer(call, request));
        self.ungranted.push_back((node.begin_query(), call, read));
    }

    /// Marks the calls whose callers have disconnected, without answering them yet. The server
    /// counts a call's memory against its bank's quota until the reply. A queued read still holds
    /// that memory, so answering it early would let the bank exceed its quota.
    pub fn cancel(&mut self, tokens: &BTreeSet<CallToken>) {
        for open in self.calls.iter_mut().flatten() {
            open.is_cancelled |= tokens.contains(&open.source.token);
        }
    }

    /// Notes that some of a read's work has been saved for a later call.
    pub fn note_progress(&mut self, call: CallId) {
        if let Some(Some(open)) = self.slot(call) {
            open.has_progressed = true;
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

    /// Answers a call, and releases its share of the admission limit. Does nothing if the call has
    /// already been answered. A write's reply may first have to wait for its first outcomes.
    pub fn answer(&mut self, cx: &mut Context, call: CallId, reply: Result<Reply, Rejection>) {
        let Some(Some(open)) = self.slot(call) else {
            return;
        };
        let has_repeats = matches!(&reply, Ok(Reply::Written(it)) if it.repeats().next().is_some());
        if !has_repeats && open.held.is_none() {
            return self.end_call(cx, call, reply);
        }
        let was_forwarded = self.stop_forwarding(cx, call, true).is_some();
        let held = self.slot(call).and_then(|it| it.as_mut()?.held.as_mut());
        let held = held.expect("a write has its request");
        match held.on_reply(reply) {
            Next::Reply(reply) => self.end_call(cx, call, reply),
            Next::Ask(caller, query, last) => {
                if was_forwarded && held.delays_others() {
                    let limit = cx.now + cx.tuning.max_queue_delay;
                    self.hurried.push_back((limit, call));
                }
                let question = Lookup::Query(call, caller, query);
                if was_forwarded {
                    self.unexplained.push_back((last, call, question));
                } else {
                    self.questions.push((call, question));
                }
                cx.wake = cx.now;
            }
            Next::Wait => {}
        }
    }

    fn end_call(&mut self, cx: &mut Context, call: CallId, reply: Result<Reply, Rejection>) {
        let Some(open) = self.slot(call).and_then(Option::take) else {
            return;
        };
        if cx.now - open.arrived_at > cx.tuning.slow_write {
            self.report_if_write(cx, &open, &reply);
        }
        if let Some(Write {
            in_flight: Some((admitted, _)),
            ..
        }) = open.write
        {
            self.admission
                .finish(cx.now, &cx.tuning, admitted, reply.is_ok());
        }
        cx.effects.push(Effect::Reply(open.source.token, reply));
        while self.calls.pop_front_if(|open| open.is_none()).is_some() {
            self.first += 1;
        }
    }

    fn report_if_write(&self, cx: &mut Context, open: &Open, reply: &Result<Reply, Rejection>) {
        let Some(write) = &open.write else { return };
        let answer = match reply {
            Ok(Reply::Written(receipt)) => Ok(receipt.first),
            Ok(_) => return,
            Err(refusal) => Err(refusal.reason()),
        };
        let sent_at = write.in_flight.map(|(_, at)| at);
        let report = self
            .timeline
            .explain(cx, &write.request, open.arrived_at, sent_at, answer);
        cx.event(Event::SlowWrite(Box::new(report)));
    }

    /// Passes on the answer that replica `from` has given to a write.
    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        call: CallId,
        answer: Result<WriteAnswer, Rejection>,
    ) {
        // A write that was sent twice is answered twice.
        if matches!(self.slot(call), Some(Some(Open { held: Some(it), .. })) if it.is_answered()) {
            return;
        }
        if let Ok(answer) = &answer
            && !self.request_of(call).is_some_and(|it| fits(cx, answer, it))
        {
            return;
        }
        if let Err(refusal) = answer
            && refusal.needs_look_up()
        {
            return self.refuse(cx, call, refusal);
        }
        // An earlier primary's refusal of a raise is not final, because the request has since been
        // sent to a later primary, which may log it.
        let is_current = self.sent_in.map(|view| cx.members.primary_of(view)) == Some(from);
        if is_current || !matches!(answer, Err(Rejection::LevelNotOffered(_))) {
            self.answer(cx, call, answer.map(Reply::Written));
        }
    }

    /// Refuses a write. If the refusal would tell the caller that the request has not run, the
    /// request is looked up first, and gets its first answer if it has one.
    fn refuse(&mut self, cx: &mut Context, call: CallId, refusal: Rejection) {
        if !refusal.needs_look_up() {
            self.answer(cx, call, Err(refusal));
        } else if let Some(request) = self.stop_forwarding(cx, call, false) {
            self.refused.push((call, request, refusal));
            cx.wake = cx.now;
        }
    }

    /// Takes a call's write, unless the call has ended or is already being looked up.
    fn stop_forwarding(&mut self, cx: &Context, call: CallId, has_run: bool) -> Option<Request> {
        let open = self.slot(call)?.as_mut()?;
        let write = open.write.take()?;
        open.held = Some(Repeats::of(&write.request));
        if let Some((admitted, _)) = write.in_flight {
            self.admission.finish(cx.now, &cx.tuning, admitted, has_run);
        }
        Some(write.request)
    }

    /// Asks for read indexes for the writes that have been refused, or have repeats. If writes are
    /// halted, those that the primary has not answered are refused too, while there is still time to
    /// look them up.
    pub fn look_up_refused(&mut self, cx: &mut Context, halt: Option<Rejection>, node: &mut Node) {
        if let Some(halt) = halt.filter(|it| it.needs_look_up()) {
            for call in (self.first..self.end()).map(CallId) {
                if let Some(Some(open)) = self.slot(call) {
                    if !cx.due(open.arrived_at + cx.tuning.call_timeout / 2) {
                        break;
                    }
                    self.refuse(cx, call, halt);
                }
            }
        }
        for (call, request, refusal) in self.refused.drain(..) {
            let read = Read::Query(Lookup::Refused(call, request, refusal));
            self.ungranted.push_back((node.begin_query(), call, read));
            cx.wake = cx.now;
        }
        for (call, question) in self.questions.drain(..) {
            let read = Read::Query(question);
            self.ungranted.push_back((node.begin_query(), call, read));
            cx.wake = cx.now;
        }
    }

    /// Stops forwarding a write that the primary has refused for want of the archive, and returns a
    /// look-up of it, since this replica's stores may answer although the primary's do not.
    ///
    /// This replica may be behind. So if it does not find the request, the caller gets the primary's
    /// `refusal`, which leaves open whether the request has run. Returns `None` if the call has
    /// ended or is already being looked up: a write that was sent twice is refused twice.
    pub fn look_up_instead(
        &mut self,
        cx: &Context,
        call: CallId,
        refusal: Rejection,
    ) -> Option<Lookup> {
        let request = self.stop_forwarding(cx, call, false)?;
        let origin = Origin::local(cx, call);
        Some(Lookup::OverLimit(origin, request, refusal))
    }

    /// Records where the primary has put some of this frontend's writes.
    pub fn on_batch_slots(&mut self, head: Head, slots: SlotList) {
        self.batch_slots.add(head, slots);
    }

    /// Whether the frontend needs the results of locally applied batches, so that it can answer
    /// writes before the primary does.
    pub fn expects_results(&self) -> bool {
        !self.batch_slots.is_empty()
    }

    /// Answers this frontend's writes that the primary has said are in these applied batches. A request
    /// that turns out to be a retry gets no answer here: the primary looks its original answer up.
    pub fn on_applied(&mut self, cx: &mut Context, applied: &[Applied]) {
        for (head, results) in applied {
            let slots = self.batch_slots.take(*head);
            let Some(results) = results else { continue };
            for (nth, call) in slots {
                let request = self.request_of(call);
                let result = request.and_then(|it| result_of(cx, *head, results, nth as usize, it));
                if let Some(answer) = result.and_then(|it| it.answer.clone()) {
                    cx.counters.early_answers += 1;
                    self.answer(cx, call, Ok(Reply::Written(answer)));
                }
            }
        }
    }

    /// Rejects the calls that have reached their deadline. `halt` is the reason that writes are
    /// halted, if they are. A call is rejected with that reason if it leaves open whether a write
    /// has run, and otherwise with `cause`.
    ///
    /// If this replica is cut off or `has_stopped`, all calls are rejected at once, so that their
    /// callers can try another replica.
    pub fn expire(
        &mut self,
        cx: &mut Context,
        halt: Option<Rejection>,
        cause: Unavailability,
        has_stopped: bool,
    ) {
        let reject_all =
            has_stopped || matches!(cause, Unavailability::CutOff | Unavailability::LeftBehind);
        while let Some(Some(open)) = self.calls.front()
            && (reject_all || cx.due(open.arrived_at + cx.tuning.call_timeout))
        {
            let reason = halt.filter(|it| !it.needs_look_up());
            let cause = match cause {
                Unavailability::Deadline if open.has_progressed => Unavailability::Unfinished,
                cause => cause,
            };
            self.answer(
                cx,
                CallId(self.first),
                Err(reason.unwrap_or(Rejection::Unavailable(cause))),
            );
        }
        while let Some((_, call)) = self.hurried.pop_front_if(|it| cx.due(it.0)) {
            self.answer(cx, call, Err(Rejection::Unavailable(cause)));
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
        while self
            .unexplained
            .pop_front_if(|(_, call, _)| call.0 < self.first)
            .is_some()
        {}
    }

    /// Forwards admitted writes to this view's primary, and resends those that seem lost. A write
    /// that waits too long for admission is rejected: with `halt` if writes are halted, and
    /// otherwise as overloaded. `read_clocks` gives the upper bound on the time. A new primary
    /// may seal `first_burst` transfers at once.
    pub fn forward(
        &mut self,
        cx: &mut Context,
        view: View,
        first_burst: usize,
        halt: Option<Rejection>,
        read_clocks: impl FnOnce(&Context) -> Option<Timestamp>,
    ) {
        if self.sent_in.replace(view) != Some(view) {
            self.restart_admission(cx, first_burst);
        }
        let mut outgoing = Vec::new();
        if !self.calls.is_empty() && cx.due(self.resend_at) {
            self.resend_at = cx.now + cx.tuning.gossip_period();
            self.collect_unanswered(cx, &mut outgoing);
        }
        let has_work = self.unoffered < self.end()
            || !self.checked.is_empty()
            || self.admission.shed_at(&cx.tuning).is_some();
        if has_work && (cx.members.primary_of(view) == cx.me || cx.due(self.forward_at)) {
            self.collect_admitted(cx, halt, &mut outgoing);
            cx.wake_by(self.admission.shed_at(&cx.tuning));
        }
        if !outgoing.is_empty() {
            let interval = (cx.tuning).forward_interval(self.admission.unloaded_latency());
            self.forward_at = cx.now + interval;
            self.expects_calls =
                outgoing.len() > 1 && interval >= 2 * cx.tuning.forward_interval(Duration::ZERO);
            let is_wanted = cx.members.primary_of(view) != cx.me;
            let upper_bound = is_wanted.then(|| read_clocks(cx)).flatten();
            send(cx, view, self.denials.revision(), upper_bound, outgoing);
        }
    }

    /// Takes the next read whose read index has been applied. `applied` is `None` while this
    /// replica may not answer from its own state machine.
    pub fn next_ready_read(
        &mut self,
        cx: &mut Context,
        node: &Node,
        applied: Option<(&StateMachine, Head)>,
    ) -> Option<Lookup> {
        while let Some(point) = self
            .ungranted
            .front()
            .and_then(|&(read, ..)| node.query_bound(read))
        {
            self.unapplied.extend(
                self.ungranted
                    .pop_front()
                    .map(|(_, call, lookup)| (point, call, lookup)),
            );
        }
        let (state_machine, applied) = applied?;
        if let Some((.., question)) = self
            .unexplained
            .pop_front_if(|(last, ..)| applied.position >= *last)
        {
            return Some(question);
        }
        loop {
            match self
                .unapplied
                .pop_front_if(|(point, ..)| applied.blocks >= *point)?
            {
                // Most refused requests are new, and a flood of them must not fill the queues of reads.
                (_, call, Read::Query(Lookup::Refused(_, request, refusal)))
                    if state_machine.has_never_run(request.id()) =>
                {
                    self.answer(cx, call, Err(refusal))
                }
                (_, _, Read::Query(lookup)) => return Some(lookup),
                (_, call, Read::Check(request, claim)) => {
                    if request.level() > state_machine.stats().level {
                        let refusal = match request.has_long_holds() {
                            true => Rejection::HoldTooLong,
                            false => Rejection::LevelTooLow(request.level()),
                        };
                        self.answer(cx, call, Err(refusal));
                        continue;
                    }
                    match (self.fence).check(&request, claim, state_machine, applied.position) {
                        Verdict::Undecided(check) => {
                            return Some(Lookup::Fenced(call, request, check));
                        }
                        Verdict::Refused(refusal) if state_machine.has_never_run(request.id()) => {
                            self.answer(cx, call, Err(refusal))
                        }
                        Verdict::Refused(refusal) => {
                            return Some(Lookup::Refused(call, request, refusal));
                        }
                        Verdict::Free if request.needs_history() => {
                            return Some(Lookup::Validate(call, request));
                        }
                        Verdict::Free => self.release(cx, call, request),
                    }
                }
            }
        }
    }

    /// Rejects the reads whose read index is beyond `reach`, or all that have one if it is `None`.
    /// Their callers can then try another replica, instead of waiting for the deadline.
    pub fn reject_reads_beyond(
        &mut self,
        cx: &mut Context,
        reach: Option<Head>,
        cause: Unavailability,
    ) {
        let is_beyond = |point: u64| reach.is_none_or(|it| point > it.blocks);
        while let Some((_, call, _)) = self.unapplied.pop_back_if(|it| is_beyond(it.0)) {
            self.answer(cx, call, Err(Rejection::Unavailable(cause)));
        }
        let is_beyond = |last: Position| reach.is_none_or(|it| last > it.position);
        while let Some((_, call, _)) = self.unexplained.pop_back_if(|it| is_beyond(it.0)) {
            self.answer(cx, call, Err(Rejection::Unavailable(cause)));
        }
    }

    /// Has a write forwarded that was held back for a check, unless its call has ended.
    pub fn release(&mut self, cx: &mut Context, call: CallId, request: Request) {
        if let Some(Some(open)) = self.slot(call) {
            open.held = None;
            open.write = Some(Write {
                request,
                in_flight: None,
            });
            if call.0 < self.unoffered {
                self.checked.push(call.0);
            }
            cx.wake = cx.now;
        }
    }

    /// The number that the next new call will get.
    fn end(&self) -> u64 {
        self.first + self.calls.len() as u64
    }

    fn slot(&mut self, call: CallId) -> Option<&mut Option<Open>> {
        self.calls
            .get_mut(usize::try_from(call.0.checked_sub(self.first)?).ok()?)
    }

    /// The request of a call, if that is an open write.
    fn request_of(&mut self, call: CallId) -> Option<&Request> {
        let open = self.slot(call)?.as_ref()?;
        let forwarded = open.write.as_ref().map(|it| &it.request);
        forwarded.or(open.held.as_ref().map(|it| it.request()))
    }

    /// Opens a call for a write that is not forwarded yet.
    fn hold(&mut self, cx: &Context, source: CallSource, request: &Request) -> CallId {
        let call = self.open(cx, source, None);
        if let Some(Some(open)) = self.slot(call) {
            open.held = Some(Repeats::of(request));
        }
        call
    }

    fn open(&mut self, cx: &Context, source: CallSource, request: Option<Request>) -> CallId {
        let write = request.map(|request| Write {
            request,
            in_flight: None,
        });
        self.calls.push_back(Some(Open {
            source,
            arrived_at: cx.now,
            write,
            held: None,
            is_cancelled: false,
            has_progressed: false,
        }));
        CallId(self.end() - 1)
    }

    /// Puts every open write through admission again, because the primary has changed. The new
    /// primary has none of these writes and its throughput is unknown, so it should not be sent
    /// the backlog of a long outage at once while it is starting its view.
    fn restart_admission(&mut self, cx: &Context, first_burst: usize) {
        self.admission.restart(cx.now, &cx.tuning, first_burst);
        self.unoffered = self.first;
        self.checked.clear();
        for write in self
            .calls
            .iter_mut()
            .flatten()
            .filter_map(|open| open.write.as_mut())
        {
            write.in_flight = None;
        }
    }

    /// Adds to `outgoing` the writes that were sent so long ago that they, or their answers, were
    /// probably lost.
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

    /// Adds to `outgoing` the writes that admission lets through: first those that were queued, and
    /// then new ones.
    fn collect_admitted(
        &mut self,
        cx: &mut Context,
        halt: Option<Rejection>,
        outgoing: &mut Vec<(CallId, Request)>,
    ) {
        self.admission.set_disk_delay(cx.disk_delay);
        let mut released = self.admission.release(cx.now, &cx.tuning);
        let held_back = std::mem::take(&mut self.checked).into_iter();
        let held_back = held_back.filter(|&number| number >= self.first);
        for number in held_back.chain(self.unoffered.max(self.first)..self.end()) {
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
                // The call was answered while it was queued, either by a timeout or by an earlier
                // primary. There is nothing to forward, so give back its share of the admission
                // limit.
                self.admission.finish(cx.now, &cx.tuning, admitted, false);
                cx.wake = cx.now;
            }
        }
        for call in released.shed {
            let refusal = halt.unwrap_or(Rejection::Overloaded(Overload::Admission));
            self.refuse(cx, call, refusal);
        }
    }
}

/// Sends writes to the primary of a view, in messages of a bounded size. Their callers have been
/// checked against this `revision` of the denials.
fn send(
    cx: &mut Context,
    view: View,
    revision: u64,
    upper_bound: Option<Timestamp>,
    mut requests: Vec<(CallId, Request)>,
) {
    while !requests.is_empty() {
        let mut total = 0;
        let fit = requests.iter().take_while(|(_, request)| {
            let has_room = total < MAX_FORWARD_BYTES;
            total += weight(request);
            has_room
        });
        let rest = requests.split_off(fit.count());
        let frontend = cx.boot;
        let body = match (revision, upper_bound) {
            (0, None) => Body::Forward { frontend, requests },
            _ => Body::ForwardChecked {
                frontend,
                revision,
                upper_bound,
                requests,
            },
        };
        cx.send(cx.members.primary_of(view), body);
        requests = rest;
    }
}
