//! [`Requests`], the owner of clients' calls from their arrival to their replies. `writes` and
//! `sealing` have the primary's part, and `reads` has queries and feeds.

mod reads;
mod sealing;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use mendlog_base::{Instant, ReplicaId, View};
use mendlog_cluster::clock::Arrival;
use mendlog_cluster::straggling::LeftBehind;
use mendlog_ledger::{Denials, Request};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Finished;
use mendlog_replica_api::message::Body;
use mendlog_store::NoteKind;
use mendlog_vsr::Node;

use super::apply::Apply;
use super::replication::{Leadership, Replication};
use super::support::Support;
use crate::apply::{Applied, Need};
use crate::budget::Budget;
use crate::permits::Permits;
use crate::request::{
    CallSource, Claim, DivisionNote, EarlyWrites, FinalTimes, Forwarded, Frontend, IdSpace,
    NO_ARCHIVE, QueryScheduler, Sequencer, TailReader,
};
use crate::request::{DenialFreshness, denial_guard};
use crate::{Call, FlowStatus, Unavailability};

/// Owns the frontend, the primary's sequencer and the queries.
pub(super) struct Requests {
    frontend: Frontend,
    /// Present only while this replica is the primary.
    sequencer: Option<Sequencer>,
    queries: QueryScheduler,
    final_times: FinalTimes,
    tail_reader: TailReader,
    id_space: IdSpace,
    division_note: DivisionNote,
    /// The shortest length, in blocks, that the primary's log has had while this process might answer
    /// reads. It covers every entry that was answered before the process started.
    first_served: Option<u64>,
    /// How many blocks had been applied when the denials were last enforced.
    enforced: Option<u64>,
    denial_freshness: DenialFreshness,
    /// Whether the ledger was seen to have banks' IDs, at level 6, while this replica runs without TLS.
    has_former_banks: bool,
    early_writes: EarlyWrites,
}

impl Requests {
    /// Starts with no calls, and reads how the ID window was last divided.
    pub fn open(cx: &Context) -> Self {
        Self {
            frontend: Frontend::default(),
            sequencer: None,
            queries: QueryScheduler::default(),
            final_times: FinalTimes::default(),
            tail_reader: TailReader::default(),
            id_space: IdSpace::default(),
            division_note: DivisionNote::open(cx),
            first_served: None,
            enforced: None,
            denial_freshness: DenialFreshness::default(),
            has_former_banks: false,
            early_writes: EarlyWrites::default(),
        }
    }

    /// The banks and certificates that the log denies, as far as this replica has applied it.
    pub fn denials(&self) -> &Arc<Denials> {
        self.frontend.denials()
    }

    /// Whether [`Self::denials`] has every denial that was answered before this process started.
    pub fn has_caught_up_with_denials(&self) -> bool {
        self.first_served.is_some() && self.enforced >= self.first_served
    }

    /// Whether [`Self::denials`] has every denial that was answered until a few seconds ago.
    pub fn has_fresh_denials(&self, cx: &Context) -> bool {
        self.has_caught_up_with_denials() && self.denial_freshness.is_fresh(cx)
    }

    /// What this replica knows about the room for more transfer IDs.
    pub fn id_space(&self) -> &IdSpace {
        &self.id_space
    }

    /// Notes the free space on this replica's disk, at `time` by its own clock.
    pub fn on_free_bytes(&mut self, free_bytes: Option<u64>, time: mendlog_base::Timestamp) {
        self.id_space.on_free_bytes(free_bytes, time);
    }

    /// Whether no call is waiting here.
    pub fn is_empty(&self) -> bool {
        self.frontend.is_empty()
    }

    /// See [`Frontend::next_forward`].
    pub fn next_forward(&self) -> Option<Instant> {
        self.frontend.next_forward()
    }

    /// Whether this replica is a primary with more requests than it can sequence.
    pub fn is_saturated(&self) -> bool {
        self.sequencer.as_ref().is_some_and(|it| it.is_saturated())
    }

    /// On the primary, the longest commit since the last call.
    pub fn take_worst_latency(&mut self) -> Option<Duration> {
        self.sequencer.as_mut().map(|it| it.take_worst_latency())
    }

    /// Keeps a sequencer for exactly the view that this replica leads. Call it whenever the protocol
    /// has run.
    pub fn follow(&mut self, leadership: Option<Leadership>) {
        if self.sequenced_view() != leadership.map(|it| it.view) {
            self.sequencer = leadership.map(|it| Sequencer::new(it.view, it.was_overdue));
        }
    }

    fn sequenced_view(&self) -> Option<View> {
        self.sequencer.as_ref().map(|it| it.view())
    }

    /// Takes a client's write, read or call for the tail of the log.
    pub fn on_call(
        &mut self,
        cx: &mut Context,
        replication: &mut Replication,
        support: &Support,
        source: CallSource,
        call: Call,
    ) {
        match call {
            Call::Write(request) => self.on_write(cx, replication, support, source, request, None),
            Call::WriteInIncarnation(request, named) => {
                self.on_write(cx, replication, support, source, request, Some(named));
            }
            Call::Deny(request, presented) => {
                let checked = denial_guard::check(&cx.roster, self.denials(), &request, &presented);
                if let Err(no_quorum) = checked {
                    let reply = Ok(crate::Reply::NoQuorum(no_quorum));
                    return cx.effects.push(crate::Effect::Reply(source.token, reply));
                }
                let source = CallSource {
                    is_for_one_revision: true,
                    ..source
                };
                self.on_write(cx, replication, support, source, request, None);
            }
            Call::FirstAnswer(request) => {
                self.frontend
                    .look_up(cx, source, request, replication.node_mut())
            }
            Call::Read(caller, query) => {
                if let Some(refusal) = self.queries.refusal(cx, caller, &query) {
                    return cx
                        .effects
                        .push(crate::Effect::Reply(source.token, Err(refusal)));
                }
                self.frontend
                    .read(cx, source, caller, query, replication.node_mut())
            }
            Call::Tail(after) => self.tail_reader.request(cx, source.token, after),
            _ => unreachable!("a call went to the wrong owner"),
        }
    }

    fn on_write(
        &mut self,
        cx: &mut Context,
        replication: &mut Replication,
        support: &Support,
        source: CallSource,
        request: Request,
        incarnation: Option<u64>,
    ) {
        // A replica that lags may have missed a denial, so it leaves retries to the primary.
        let state_machine = support.apply.state_machine().filter(|_| {
            replication.node().is_caught_up()
                && support.permits.forwarding.is_ok()
                && !support.cluster.lags(cx)
        });
        let may_have_fence = cx.founding.is_none_or(|it| it.generation() > 0);
        let latest = may_have_fence.then(|| support.cluster.latest_time(cx, replication.log()));
        let own = support.cluster.clocks().own_wall();
        let claim = Claim {
            incarnation,
            arrived_at: latest.flatten().map_or(own, |it| it.max(own)),
        };
        let (write, node) = ((request, claim), replication.node_mut());
        if let Some(retry) = self.frontend.write(cx, source, write, state_machine, node) {
            self.queries.submit(cx, retry);
        }
    }

    /// Handles forwarded writes, their answers, or news of the ID window.
    pub fn on_message(
        &mut self,
        cx: &mut Context,
        replication: &Replication,
        support: &Support,
        from: ReplicaId,
        body: Body,
    ) {
        let current = support
            .apply
            .state_machine()
            .filter(|_| replication.node().is_caught_up());
        let at = cx.now;
        let forwarded = |upper_bound, frontend, revision, requests| Forwarded {
            arrival: Arrival {
                at,
                from,
                upper_bound,
            },
            frontend,
            revision,
            requests,
        };
        match body {
            Body::Forward { frontend, requests } => {
                let writes = forwarded(None, frontend, 0, requests);
                self.on_forward(cx, current, &support.permits, writes)
            }
            Body::ForwardChecked {
                upper_bound: Some(time),
                requests,
                ..
            } if requests.is_empty() => {
                if let Some(sequencer) = &mut self.sequencer {
                    sequencer.await_time(time, replication.log().head().time);
                }
            }
            Body::ForwardChecked {
                frontend,
                revision,
                upper_bound,
                requests,
            } => {
                let writes = forwarded(upper_bound, frontend, revision, requests);
                self.on_forward(cx, current, &support.permits, writes)
            }
            Body::Answer { frontend, answers } if frontend == cx.boot => {
                let can_look_up = from != cx.me && current.is_some();
                for (call, answer) in answers {
                    if !can_look_up || answer != Err(NO_ARCHIVE) {
                        self.frontend.on_answer(cx, from, call, answer);
                    } else if let Some(retry) = self.frontend.look_up_instead(cx, call, NO_ARCHIVE)
                    {
                        self.queries.submit(cx, retry);
                    }
                }
            }
            Body::BatchSlots {
                frontend,
                head,
                slots,
            } if frontend == cx.boot => self.frontend.on_batch_slots(head, slots),
            Body::WindowCapacity { entries } => self.id_space.on_window_capacity(from, entries),
            Body::WindowDivision { entries, division } => {
                if let Some(state_machine) = support.apply.state_machine() {
                    self.id_space.adopt(state_machine, cx, entries, division);
                }
            }
            // These are addressed to this replica's previous process.
            Body::Answer { .. } | Body::BatchSlots { .. } => {}
            _ => unreachable!("a message went to the wrong owner"),
        }
    }

    /// Handles the result of one of this owner's jobs.
    pub fn on_finished(&mut self, cx: &mut Context, support: &mut Support, finished: Finished) {
        let applier = support.apply.applier();
        let repairer = support.upkeep.repairer_mut();
        match finished {
            Finished::NoteWritten(NoteKind::Division, result) => {
                self.division_note.on_written(cx, result)
            }
            Finished::LookupResult(generation, finished) => {
                let checkpoints =
                    (generation == applier.generation()).then_some(&applier.checkpoints);
                let missing = self.queries.on_results(
                    cx,
                    finished.unpack(),
                    checkpoints,
                    repairer,
                    &mut self.frontend,
                );
                if let Some(block) = missing.first() {
                    support
                        .upkeep
                        .suspect_archive(&applier.checkpoints, block.address);
                }
            }
            Finished::TailRead(generation, token, read) => {
                let read = (generation == applier.generation()).then_some(read);
                if let Some(Err(damage)) = read {
                    applier.checkpoints.report(cx, repairer, damage);
                }
                self.tail_reader.on_read(cx, token, read);
            }
            Finished::Screened(view, known) => {
                if let Some(sequencer) = self.sequencer.as_mut().filter(|it| it.view() == view) {
                    sequencer.on_screened(cx, known);
                }
            }
            Finished::Expiries(view, found) => {
                if let Some(sequencer) = self
                    .sequencer
                    .as_mut()
                    .filter(|sequencer| sequencer.view() == view)
                {
                    sequencer.on_expiries(cx, found);
                }
            }
            _ => unreachable!("a result went to the wrong owner"),
        }
    }

    /// Answers the writes in batches that have just been applied.
    pub fn on_applied(&mut self, cx: &mut Context, permits: &Permits, applied: Vec<Applied>) {
        // A new view may apply a batch before a majority has recorded it.
        if permits.reads.is_ok() {
            self.frontend.on_applied(cx, &applied);
        }
        if let Some(sequencer) = &mut self.sequencer {
            sequencer.on_applied(cx, applied, &mut self.queries);
        }
    }

    /// Ends the calls of whoever the log has come to deny.
    pub fn enforce_denials(&mut self, cx: &mut Context, apply: &Apply) {
        if let Some(state_machine) = apply.state_machine() {
            self.frontend.enforce(cx, state_machine.denials());
            self.has_former_banks |= cx.tuning.is_without_tls && state_machine.has_banks_ids();
            self.enforced = apply.applied().map(|it| it.blocks);
        }
        if let Some(sequencer) = &mut self.sequencer {
            sequencer.note_denials(cx, self.frontend.denials().revision());
        }
    }

    /// Advances clients' calls: forwards writes, forms and applies batches, and runs reads.
    pub fn poll(&mut self, cx: &mut Context, replication: &mut Replication, support: &mut Support) {
        let (log, cluster) = (replication.log(), &support.cluster);
        let led_since = cluster.active().map(|_| cluster.active_since());
        self.frontend
            .timeline
            .observe(cx, led_since, log.head().position, log.commit().position);
        let cause = unavailability(cx, replication.node(), support);
        let refusal = support.permits.refusal();
        self.frontend.expire(cx, refusal, cause, false);
        self.frontend
            .look_up_refused(cx, refusal, replication.node_mut());
        if let Some(view) = replication.node().active_view()
            && support.permits.forwarding.is_ok()
        {
            let read_clocks = |cx: &Context| support.cluster.latest_time(cx, replication.log());
            let first_burst = support.cluster.fitness().first_burst();
            self.frontend
                .forward(cx, view, first_burst, refusal, read_clocks);
        }
        self.deliver_loopback(cx, replication, support);
        self.admit_early_writes(cx, replication, support);
        self.admit_holds(cx, replication, support);
        self.seal_batches(cx, replication, support);
        self.answer_refused(cx, replication, support);
        let durable = replication.superblock_writer().durable().head;
        let need = if self.sequencer.is_some() || self.frontend.expects_results() {
            Need::Answers
        } else {
            Need::ToKeepUp { durable }
        };
        let (repairer, budget) = support.upkeep.for_applying();
        let log = replication.log_mut();
        support
            .apply
            .poll_state_machine(cx, log, repairer, budget, need);
        self.poll_reads(cx, replication, support);
        self.deliver_loopback(cx, replication, support);
    }

    /// Times out the calls of a replica that is not running, or rejects them if it `has_stopped`.
    pub fn poll_idle(&mut self, cx: &mut Context, apply: &Apply, has_stopped: bool) {
        self.frontend
            .expire(cx, None, Unavailability::Joining, has_stopped);
        self.tail_reader
            .poll(cx, None, apply.applier().generation(), 0);
    }

    /// Drops the calls for the log's tail, which the caller must then answer.
    pub fn forget_tail_calls(&mut self) {
        self.tail_reader = TailReader::default();
    }

    /// Delivers the messages that the frontend and the sequencer of one replica send each other.
    fn deliver_loopback(&mut self, cx: &mut Context, replication: &Replication, support: &Support) {
        while let Some(body) = cx.loopback.pop_front() {
            self.on_message(cx, replication, support, cx.me, body);
        }
    }

    /// The state of the queues, for operators.
    pub fn flow_status(&self, cx: &Context, budget: &Budget) -> FlowStatus {
        let sequencer = self.sequencer.as_ref();
        let (window_used, window_limit) = sequencer
            .map(|sequencer| sequencer.window_status(cx))
            .unwrap_or_default();
        let [point_reads, scans, old_reads] = self.queries.queue_status(cx.now);
        FlowStatus {
            point_reads,
            scans,
            old_reads,
            background_share: budget.share(),
            is_disk_strained: budget.is_strained(),
            admission: self.frontend.queue_status(cx.now),
            admission_limit: self.frontend.admission_limit(cx) as u64,
            sequencer: sequencer
                .map(|sequencer| sequencer.queue_status(cx.now))
                .unwrap_or_default(),
            window_used: window_used as u64,
            window_limit: window_limit as u64,
        }
    }

    /// Panics unless the sequencer agrees with the protocol and the log.
    pub fn check_invariants(&self, replication: &Replication) {
        assert_eq!(
            self.sequenced_view(),
            replication.leadership().map(|it| it.view),
            "only a primary has a sequencer, and only for its own view"
        );
        if let Some(sequencer) = &self.sequencer {
            sequencer.check_invariants(replication.log().head());
        }
    }
}

/// The reason to give for a call that times out now.
fn unavailability(cx: &Context, node: &Node, support: &Support) -> Unavailability {
    if support.cluster.left_behind(cx) == Some(LeftBehind::AllCalls) {
        return Unavailability::LeftBehind;
    }
    if node.active_view().is_some() {
        return if support.apply.applied().is_some() {
            Unavailability::Deadline
        } else {
            Unavailability::Reloading
        };
    }
    // `CutOff` tells callers to try another replica. Report it only if the replicas that this
    // one cannot hear are a majority, and so may be serving. Do not report it until this
    // replica has caught up after a restart, since it may not have had time to hear any peer.
    if node.is_caught_up() && support.cluster.peers().detector.is_cut_off(cx) {
        Unavailability::CutOff
    } else {
        Unavailability::NoPrimary
    }
}
