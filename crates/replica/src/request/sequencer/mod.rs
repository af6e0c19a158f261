//! The primary's sequencer. It *seals* writes into batches, which fixes their positions in the log.
//! Each view has a new sequencer.
//!
//! This file decides only the order: the primary's own control entries, then a raise of the level,
//! and then queued requests and expiries. Each other decision belongs to one part.
//!
//! | Part | Decides |
//! |---|---|
//! | [`Intake`] | Which requests are admitted, and in what order they wait |
//! | [`Batcher`] | When a batch is due, and how much may be in flight |
//! | [`Stamper`] | Each batch's timestamp, and what must wait while the clocks disagree |
//! | [`Controls`] | Which control entries are due, and whether the level may be raised |
//! | [`Expiry`] | Which holds have expired |
//! | [`LoadOrder`] | What is logged while the ledger is being loaded |
//! | [`Answerer`] | Which calls get a request's result or refusal |

mod answers;
mod batcher;
mod controls;
mod expiry;
mod intake;
mod loading;
mod stamper;

use std::sync::Arc;
use std::time::Duration;

use mendlog_base::memory::prefetch_all;
use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, Timestamp, View};
use mendlog_cluster::clock::{Clocks, Time};
use mendlog_cluster::gossip::Peers;
use mendlog_ledger::{Control, IdWindow, Operation, QueueId, Request, Transfer};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::CallId;
use mendlog_state::{KnownDuplicates, Sealing, StateMachine, seal_control, seal_with};
use mendlog_store::Batch;
use mendlog_vsr::BootId;

use answers::Answerer;
use batcher::Batcher;
pub(crate) use controls::unlogged_recovery;
use controls::{Controls, OwnEntry};
use expiry::Expiry;
use intake::Intake;
use loading::{LoadOrder, Turn, changes_order};
use stamper::Stamper;

use super::batch_timer::DiskActivity;
use super::hold_gate::{HoldGate, WaitingHolds};
use super::matching::result_of;
use super::{Answers, Lookup, Origin, QueryScheduler};
use crate::apply::Applied;
use crate::{Overload, QueueStatus, Rejection};

/// The writes at the primary of one view.
pub(crate) struct Sequencer {
    view: View,
    /// The requests with holds that have yet to be admitted.
    pub hold_gate: HoldGate,
    intake: Intake,
    batcher: Batcher,
    stamper: Stamper,
    controls: Controls,
    expiry: Expiry,
    answerer: Answerer,
    /// The newest revision of the denials that is known. Every waiting request was checked against it.
    denials_revision: u64,
    /// The log length, in blocks, at the end of the last batch that may change the denials, or the
    /// loading phase.
    denials_end: u64,
}

/// The state of the primary that sealing a batch depends on.
pub(crate) struct PrimaryState<'a> {
    pub state_machine: &'a StateMachine,
    /// Whether the anchors could vouch for a cold start at level 6.
    pub anchors: crate::archive::Readiness,
    pub start: Head,
    pub head: Head,
    pub commit: Head,
    pub applied: Head,
    /// The end of the log that the primary has flushed, or the commit point if that is later.
    pub flushed: Head,
    /// How long the state machine has been trying to catch up with the commit point that it last
    /// fell behind. The time may have begun in an earlier view.
    pub apply_lag: Duration,
    /// The window to start with, from the rate at which this replica has lately applied the log.
    pub first_burst: usize,
    pub time: Time,
    pub disk: DiskActivity,
    /// A control entry, such as `Archived`, that the applied state shows to be due, and that the
    /// primary should log without a client's request.
    pub control: Option<Control>,
    /// If set, only control entries may be logged, and other writes are refused for this reason.
    pub controls_only: Option<Rejection>,
    /// The ID window that this replica was formatted with.
    pub id_window: Option<IdWindow>,
    /// What is known of the backups. Every backup must offer a level before the ledger is raised to
    /// that level.
    pub peers: &'a Peers,
}

/// The requests of one batch, and the call that sent each.
type Taken = (Vec<Origin>, Vec<Request>);

impl Sequencer {
    /// An empty sequencer for a view. `was_overdue` is whether this replica's state machine has
    /// lately been too slow for the callers, so that the window must start small.
    pub fn new(view: View, was_overdue: bool) -> Self {
        Self {
            view,
            hold_gate: HoldGate::default(),
            intake: Intake::default(),
            batcher: Batcher::new(was_overdue),
            stamper: Stamper::default(),
            controls: Controls::default(),
            expiry: Expiry::default(),
            answerer: Answerer::default(),
            denials_revision: 0,
            denials_end: 0,
        }
    }

    /// The view that this sequencer belongs to.
    pub fn view(&self) -> View {
        self.view
    }

    /// The latency of the slowest batch since this method was last called, measured from sealing to
    /// applying.
    pub fn take_worst_latency(&mut self) -> Duration {
        self.batcher.take_worst_latency()
    }

    /// The depth and recent delay of the queue, for metrics.
    pub fn queue_status(&self, now: Instant) -> QueueStatus {
        self.intake.queue_status(now)
    }

    /// How many transfers are sealed and not yet applied, and the replication window's current
    /// limit on that number.
    pub fn window_status(&self, cx: &Context) -> (usize, usize) {
        self.batcher.window_status(cx)
    }

    /// Whether requests are waiting for room in the replication window.
    pub fn is_saturated(&self) -> bool {
        self.batcher.is_saturated()
    }

    /// Records how long a majority took to answer a heartbeat. The replication window's size
    /// depends on this round trip.
    pub fn on_round_trip(&mut self, cx: &Context, round_trip: Duration) {
        self.batcher.on_round_trip(cx, round_trip);
    }

    /// Says whether the primary's thread is busy, so that batches should be further apart.
    pub fn set_busy(&mut self, is_busy: bool) {
        self.batcher.set_busy(is_busy);
    }

    /// Queues the writes that a frontend has forwarded, subject to their banks' rate limits.
    /// Returns look-ups for the writes that may have run already, which are not queued.
    pub fn admit(
        &mut self,
        cx: &mut Context,
        replica: ReplicaId,
        frontend: BootId,
        requests: Vec<(CallId, Request)>,
        state_machine: Option<&StateMachine>,
        id_space: &mut super::IdSpace,
    ) -> Vec<Lookup> {
        let mut answers = Answers::default();
        let mut lookups = Vec::new();
        requests.iter().for_each(|(_, it)| it.prefetch_header());
        for (call, request) in requests {
            let origin = Origin {
                replica,
                frontend,
                call,
            };
            // If the request has already run, look up its original answer instead of logging it
            // again. The frontend has already checked that, so a single transfer is checked again
            // only under overload, when it may have waited for long since.
            if (request.count() > 1 || self.batcher.is_saturated())
                && state_machine.is_some_and(|state_machine| state_machine.has_run(request.id()))
            {
                lookups.push(Lookup::Retry(origin, request));
                continue;
            }
            if request.raises_level().is_some() {
                self.controls.request_raise(origin, request);
                continue;
            }
            if self.answerer.absorb(origin, &request) {
                continue;
            }
            match self
                .intake
                .admit(cx, origin, &request, state_machine, id_space)
            {
                Ok(()) => self.answerer.expect(cx, &request),
                Err(over) if over.may_have_run => {
                    lookups.push(Lookup::OverLimit(origin, request, over.rejection))
                }
                Err(over) => answers.add(origin, Err(over.rejection)),
            }
        }
        answers.send(cx);
        lookups
    }

    /// Admits the holds and posts for which the clocks have been read, and asks for the readings
    /// that the others need. `logged` is the timestamp at the end of the log. Returns
    /// look-ups, as [`Self::admit`] does.
    pub fn admit_holds(
        &mut self,
        cx: &mut Context,
        clocks: &Clocks,
        reachable: ReplicaSet,
        logged: Timestamp,
        state_machine: Option<&StateMachine>,
        id_space: &mut super::IdSpace,
    ) -> Vec<Lookup> {
        let mut lookups = Vec::new();
        self.hold_gate.shed(cx);
        if self.hold_gate.is_empty() {
            return lookups;
        }
        let may_be_ready = self.hold_gate.has_earlier_than(clocks.asked_since(cx));
        if (may_be_ready || self.stamper.refusal().is_some())
            && let Some(time) = clocks.time(cx, reachable, logged)
        {
            while let Some((ready, stamp)) = self.hold_gate.pop_ready(cx, clocks, reachable, time) {
                self.stamper.advance(stamp);
                let from = ready.arrival.from;
                lookups.extend(self.admit(
                    cx,
                    from,
                    ready.frontend,
                    ready.requests,
                    state_machine,
                    id_space,
                ));
            }
            while let Some(rejection) = self.stamper.refusal()
                && let Some(holds) = self.hold_gate.pop_doubted(time)
            {
                self.refuse_holds(holds, rejection);
            }
        }
        let near = clocks.near_witnesses(cx, reachable);
        let asked = self.hold_gate.whom_to_ask(cx, near);
        if !asked.is_empty() {
            cx.broadcast(asked, clocks.message(cx, true));
        }
        lookups
    }

    /// Rejects some requests that were waiting for readings of the clocks.
    fn refuse_holds(&mut self, holds: WaitingHolds, rejection: Rejection) {
        for (call, request) in holds.requests {
            let origin = Origin {
                replica: holds.arrival.from,
                frontend: holds.frontend,
                call,
            };
            self.answerer.refuse(origin, request, rejection);
        }
    }

    /// Answers the requests that have been refused since the last call. One that has run must get
    /// its first answer instead, and only the disk may know whether it has. So this returns
    /// look-ups for those that may have.
    pub fn answer_refused(
        &mut self,
        cx: &mut Context,
        state_machine: Option<&StateMachine>,
    ) -> Vec<Lookup> {
        self.answerer.answer_refused(cx, state_machine)
    }

    /// Queues the request whose IDs have just been looked up.
    pub fn on_screened(&mut self, cx: &Context, known: Option<Arc<KnownDuplicates>>) {
        self.intake.on_screened(cx, known);
    }

    /// See [`Stamper::await_time`].
    pub fn await_time(&mut self, time: Timestamp, logged: Timestamp) {
        self.stamper.await_time(time, logged);
    }

    /// Handles the result of a search for expired holds.
    pub fn on_expiries(&mut self, cx: &Context, found: Vec<(QueueId, Transfer)>) {
        self.expiry.on_found(cx, found);
    }

    /// The revision of the denials against which a frontend must have checked its writes.
    pub fn denials_revision(&self) -> u64 {
        self.denials_revision
    }

    /// If this revision of the denials is new, drops every request that has not been sealed. Their
    /// frontends send again those that the new denials do not cover.
    pub fn note_denials(&mut self, cx: &mut Context, revision: u64) {
        if revision <= self.denials_revision {
            return;
        }
        self.denials_revision = revision;
        while self.hold_gate.pop().is_some() {}
        let mut waiting = self.intake.drain(cx.now);
        waiting.extend(self.intake.abandon_screening());
        waiting.extend(self.controls.take_raise());
        self.answerer.dismiss(cx, waiting, None);
    }

    /// Rejects every queued request.
    pub fn refuse(&mut self, cx: &mut Context, rejection: Rejection) {
        while let Some(holds) = self.hold_gate.pop() {
            self.refuse_holds(holds, rejection);
        }
        let mut waiting = self.intake.drain(cx.now);
        waiting.extend(self.controls.take_raise());
        self.answerer.dismiss(cx, waiting, Some(rejection));
    }

    /// Removes the requests that have waited too long. If the primary is able to seal batches
    /// (`is_sealing`), the requests are rejected as overloaded. If it is not, overload is not the
    /// cause, so the requests are dropped without an answer and their frontends will send them
    /// again.
    pub fn shed(&mut self, cx: &mut Context, is_sealing: bool) {
        // The wait for earlier views' batches may be the replay after a restart. That is not overload,
        // so do not tell callers that it is.
        let is_sealing = is_sealing && !self.batcher.waits_for_earlier_views();
        let overdue = self.intake.shed(cx);
        let rejection = is_sealing.then_some(Rejection::Overloaded(Overload::Sequencer));
        self.answerer.dismiss(cx, overdue, rejection);
    }

    /// Seals and returns the next batch, if one is due. A control entry of the primary's own goes
    /// first, then a request to raise the level, and then queued requests and expiries.
    pub fn seal(&mut self, cx: &mut Context, primary: &PrimaryState) -> Option<Batch> {
        self.stamper.update(cx, primary);
        self.intake
            .poll_screening(cx, self.view, primary.state_machine);
        if primary.controls_only.is_none() && !primary.state_machine.loading().is_closed() {
            self.expiry.seek(cx, self.view, primary);
        } else {
            self.expiry.discard(cx.now);
        }
        while let Some((origins, requests)) = self.batcher.pop_skipped(cx.now, primary.applied) {
            self.answerer
                .dismiss(cx, origins.into_iter().zip(requests), None);
        }
        self.batcher.update(cx, primary);
        self.intake.update_near_stall(cx, primary);
        self.expiry
            .set_room_before_stall(self.intake.room_before_stall());
        // Until the log that may hold a denial has been applied, any waiting request may be a denied
        // caller's. The view's starting log may also close the ledger.
        if primary.applied.blocks < self.denials_end.max(primary.start.blocks) {
            return None;
        }
        if self.controls.holds_requests(cx, primary) {
            return None;
        }
        self.seal_own_entry(cx, primary)
            .or_else(|| self.seal_raise(cx, primary))
            .or_else(|| self.seal_requests(cx, primary))
    }

    /// Tells the other frontends where their writes are in the batch that has just been sealed, so
    /// that each can answer from its own state machine.
    pub fn tell_frontends(&self, cx: &mut Context, head: Head) {
        super::batch_slots::announce(cx, head, self.batcher.origins_of_last(head));
    }

    /// Seals a batch that holds only an entry generated by the primary, if one is due.
    fn seal_own_entry(&mut self, cx: &mut Context, primary: &PrimaryState) -> Option<Batch> {
        let time = self.stamper.time();
        let allowance = || {
            let allowance = self.stamper.take_allowance(primary);
            allowance.or_else(|| self.stamper.take_time_mark(primary))
        };
        let batch = match self
            .controls
            .take_due(cx, self.view, primary, time, allowance)?
        {
            OwnEntry::Recovery(founding, request) => mendlog_state::seal(
                founding.ledger,
                primary.head,
                self.view,
                time,
                &[request],
                &[],
            ),
            // The ledger's secret key comes from the operator's first request, so this needs the seed.
            OwnEntry::FirstSettings(request) => self.build_batch(cx, primary, &[request], &[]),
            OwnEntry::Control(control) => {
                seal_control(cx.store.ledger(), primary.head, self.view, time, control)
            }
        };
        self.controls.on_sealed(batch.head());
        self.batcher.on_sealed(cx, batch.head(), Taken::default());
        Some(batch)
    }

    /// Seals the operator's request to raise the level, if one is waiting and is allowed. The raise
    /// gets a batch of its own, so that a backup can recognize it without decoding every entry of
    /// every batch.
    fn seal_raise(&mut self, cx: &mut Context, primary: &PrimaryState) -> Option<Batch> {
        // A refusal says that the request is not logged. So wait while the part of the log that has
        // not been applied may hold an earlier copy of it. `seal` waits for the view's starting log.
        let is_raise = |request: &Request| request.raises_level().is_some();
        if !self.controls.has_raise() || self.batcher.unapplied().any(is_raise) {
            return None;
        }
        let (origin, request) = self.controls.take_due_raise(cx, primary)?;
        if let Some(rejection) = self.controls.judge_raise(cx, primary, &request) {
            self.answerer
                .dismiss(cx, [(origin, request)], Some(rejection));
            return None;
        }
        self.batcher.reserve(&request);
        let requests = vec![request];
        let batch = self.build_batch(cx, primary, &requests, &[]);
        // The raise may let a ledger with no account load, and then no transfer may follow it.
        if primary.state_machine.stats().accounts == 0 && !primary.state_machine.can_load() {
            self.denials_end = batch.head().blocks;
        }
        self.batcher
            .on_sealed(cx, batch.head(), (vec![origin], requests));
        Some(batch)
    }

    /// Seals queued requests and expiries, if a batch of them is due.
    fn seal_requests(&mut self, cx: &mut Context, primary: &PrimaryState) -> Option<Batch> {
        let queue = self.intake.ready();
        let has_expiries = !self.expiry.found().is_empty();
        if !self.batcher.is_batch_due(cx, primary, queue, has_expiries) {
            return None;
        }
        let mut taken = self.batcher.take_batch(cx, queue);
        if let Some(rejection) = primary.controls_only {
            taken = self.only_controls(cx, taken, rejection);
        }
        taken = self.in_load_order(cx, primary, taken);
        self.keep_one_denial(cx, &mut taken);
        if primary.time.latest.is_none() {
            let doubted = self.stamper.doubted(primary, self.batcher.unapplied());
            let dismiss = |origin, request, rejection| {
                self.batcher.release(&request);
                self.answerer.dismiss(cx, [(origin, request)], rejection);
            };
            taken = self
                .stamper
                .without_holds(primary, taken, &doubted, dismiss);
        }
        let (_, requests) = &taken;
        if requests.is_empty() && !has_expiries {
            // Every request that was taken from the queue has been rejected or dropped, so there is
            // no batch. Poll again at once, for the requests queued behind them.
            cx.wake = cx.now;
            return None;
        }
        let batch = self.build_batch(cx, primary, requests, self.expiry.found());
        if (requests.iter()).any(|it| it.sets_access() || changes_order(primary.state_machine, it))
        {
            self.denials_end = batch.head().blocks;
        }
        self.expiry.on_sealed(cx.now, batch.head());
        self.batcher.restart_timer(cx.now, &batch);
        self.batcher.on_sealed(cx, batch.head(), taken);
        Some(batch)
    }

    /// Lays out requests and expiries as the batch that follows the primary's log.
    fn build_batch(
        &self,
        cx: &Context,
        primary: &PrimaryState,
        requests: &[Request],
        expiries: &[Transfer],
    ) -> Batch {
        let stats = primary.state_machine.stats();
        seal_with(
            cx.store.ledger(),
            primary.head,
            self.view,
            self.stamper.time(),
            requests,
            expiries,
            Sealing {
                level: stats.level,
                key_seed: (!stats.has_key).then_some(&cx.key_seed),
            },
        )
    }

    /// Drops all but the first of the requests that deny certificates. Each was checked without the
    /// others, and together they might leave no quorum. Their frontends check them again.
    fn keep_one_denial(&mut self, cx: &mut Context, (origins, requests): &mut Taken) {
        let denies = |request: &Request| {
            request.sets_access() && request.denied_certificates().next().is_some()
        };
        let Some(first) = requests.iter().position(denies) else {
            return;
        };
        while let Some(nth) = requests.iter().rposition(denies).filter(|&it| it > first) {
            let request = requests.remove(nth);
            self.batcher.release(&request);
            self.answerer
                .dismiss(cx, [(origins.remove(nth), request)], None);
        }
    }

    /// Removes the requests that the loading phase holds back or refuses.
    fn in_load_order(&mut self, cx: &mut Context, primary: &PrimaryState, taken: Taken) -> Taken {
        let applied = primary.state_machine;
        if !applied.loading().is_closed()
            && !applied.can_load()
            && !taken.1.iter().any(Request::is_loaded)
        {
            return taken;
        }
        let mut order = LoadOrder::new(applied, self.batcher.unapplied());
        let mut kept = Taken::default();
        for (origin, request) in taken.0.into_iter().zip(taken.1) {
            let rejection = match order.judge(&request) {
                Turn::Now => {
                    kept.extend([(origin, request)]);
                    continue;
                }
                Turn::Later => None,
                Turn::Never(rejection) => Some(rejection),
            };
            self.batcher.release(&request);
            self.answerer.dismiss(cx, [(origin, request)], rejection);
        }
        kept
    }

    /// Refuses every request except the operator's control entries. A control entry may be what
    /// ends the refusals, for example by opening a restored ledger.
    fn only_controls(
        &mut self,
        cx: &mut Context,
        (origins, requests): Taken,
        rejection: Rejection,
    ) -> Taken {
        let is_control = |(_, request): &(Origin, Request)| {
            request.id().caller == mendlog_ledger::Caller::Operator
                && matches!(request.operations().next(), Some(Operation::Control(_)))
        };
        let (controls, refused): (Vec<_>, Vec<_>) =
            origins.into_iter().zip(requests).partition(is_control);
        for (_, request) in &refused {
            self.batcher.release(request);
        }
        self.answerer.dismiss(cx, refused, Some(rejection));
        controls.into_iter().unzip()
    }

    /// Answers the requests in the batches that have been applied, and frees their room in the
    /// window.
    pub fn on_applied(
        &mut self,
        cx: &mut Context,
        applied: Vec<Applied>,
        queries: &mut QueryScheduler,
    ) {
        let mut answers = Answers::default();
        for (head, results) in applied {
            // Remove this batch, and also any earlier batches that are still in flight. A state
            // transfer must have skipped those, so they have no results, and their frontends will
            // send their requests again.
            while let Some((sealed, (origins, requests))) = self.batcher.pop_applied(cx, head) {
                let results = results.as_deref().filter(|_| sealed == head);
                prefetch_all(results.unwrap_or_default());
                requests.iter().for_each(Request::prefetch_header);
                for (nth, (origin, request)) in origins.into_iter().zip(requests).enumerate() {
                    let result = results.and_then(|it| result_of(cx, head, it, nth, &request));
                    if let Some(receipt) = result.and_then(|it| it.answer.as_ref()) {
                        self.intake.on_ran(&request, receipt);
                    }
                    self.answerer
                        .conclude(cx, (origin, request), result, &mut answers, queries);
                }
            }
        }
        answers.send(cx);
    }

    /// Panics if the batches in flight disagree with the replication window, or with the `head` of
    /// the log.
    pub fn check_invariants(&self, head: Head) {
        self.batcher.check_invariants(head);
    }
}
