//! The primary's sequencer. It queues forwarded writes, *seals* them into batches (which fixes
//! their positions in the log), and answers them once they are applied. Each view has a new
//! sequencer.
//!
//! Requests leave the [`FairQueue`] only when the [`ReplicationWindow`] has room for them, so one
//! bank's backlog cannot delay the other banks' payments. The sequencer also logs the expiry of
//! holds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use mendlog_base::{Head, Instant, Level, ReplicaId, ReplicaSet, Timestamp, View};
use mendlog_ledger::{
    Control, CursorLimits, IdWindow, MAX_ALLOWED_LEAD, MAX_DATE_LEAD, Operation, QueueId, Request,
    RequestId, Restored, Transfer,
};
use mendlog_state::{KnownDuplicates, RequestResult, StateMachine, seal_control, seal_with_seed};
use mendlog_store::{BLOCK_SIZE, Batch};
use mendlog_vsr::BootId;

use super::batch_timer::{BatchTimer, DiskActivity};
use super::fair_queue::{FairQueue, SMALL_ITEMS, Tenant};
use super::hold_gate::HoldGate;
use super::inflight_dedup::InflightDedup;
use super::late_posts::DoubtedTime;
use super::rate_limits::RateLimits;
use super::screening::{MIN_SCREENED_READS, Screening};
use super::window::{Limits, ReplicationWindow};
use super::{Answers, Lookup, Origin, QueryScheduler, own_raise};
use crate::apply::Applied;
use crate::cluster::clock::{Clocks, Time};
use crate::cluster::gossip::Peers;
use crate::config::{
    DATE_ALLOWANCE_MARGIN, EXPIRY_BATCH_INTERVAL, FULL_BATCH_TRANSFERS, LOGGED_ENTRY_OVERHEAD,
    LOGGED_EXPIRY_SIZE, MAX_BATCH_TRANSFERS, NEAR_STALL_EXPIRIES, NEAR_STALL_EXPIRY_SHARES,
    NEAR_STALL_SHARES,
};
use crate::context::Context;
use crate::job::Finished;
use crate::message::CallId;
use crate::{Event, Founding, Lane, Overload, QueueStatus, Rejection, Unavailability};

/// The writes at the primary of one view.
pub(crate) struct Sequencer {
    view: View,
    /// The requests with holds that have yet to be admitted.
    pub hold_gate: HoldGate,
    /// The requests that are being refused for the state of the cluster, and have no answer yet.
    refused: Vec<(Origin, Request, Rejection)>,
    queue: FairQueue<(Origin, Request)>,
    /// The operator's request to raise the level. It bypasses the queue, because it is sealed in a
    /// batch of its own.
    raise: Option<(Origin, Request)>,
    /// The raises that were refused within the last call timeout. Another copy of one may still be
    /// on its way, and must be refused too, since the operator was told that it is not logged.
    refused_raises: Vec<(Instant, RequestId, Rejection)>,
    /// Whether this primary has logged a raise of its own.
    has_raised: bool,
    inflight: VecDeque<InflightBatch>,
    window: ReplicationWindow,
    /// Whether the replication window is the bottleneck: a request has found no room in it, and no
    /// room has been freed since.
    is_saturated: bool,
    /// Whether the replication window is closed to new requests until it is empty. This is set when
    /// a batch stays unapplied for longer than the call timeout.
    is_draining: bool,
    duplicates: InflightDedup,
    rate_limits: RateLimits,
    screening: Screening,
    /// If the state machine is about to stop applying until it has flushed a segment, how many more
    /// bytes of requests it can take, beyond those that have been queued since then.
    room_before_stall: Option<usize>,
    /// The size of the open segment then, in bytes.
    open_segment_bytes: usize,
    /// How many bytes of requests each tenant has had queued since then.
    sent_near_stall: BTreeMap<Tenant, usize>,
    /// How many expiries have been found in each bank's queue since then.
    expired_near_stall: BTreeMap<QueueId, usize>,
    /// The requests that are held back meanwhile. They wait apart from `queue`, where they would in
    /// time block the requests behind them.
    parked: FairQueue<(Origin, Request)>,
    timer: BatchTimer,
    expiries: Expiries,
    /// The next search for expired holds waits until this many log blocks have been applied. A
    /// state machine that is further behind may not know that a hold has already been closed, and
    /// would expire it again.
    seek_from: u64,
    /// The log length, in blocks, at the end of the last batch with a control entry that this
    /// primary generated itself.
    control_end: u64,
    /// The newest revision of the denials that is known. Every waiting request was checked against it.
    denials_revision: u64,
    /// The log length, in blocks, at the end of the last batch that may change the denials.
    denials_end: u64,
    /// The timestamp for the next batch. It never goes back, so a hold's expiry is never stamped
    /// earlier than the time at which the hold was found to be due.
    time: Timestamp,
    /// Set while the replicas' clocks disagree, with the time at which the disagreement was last
    /// seen. It stays set for `clock_doubt_timeout` after that, so that disagreements in quick
    /// succession count as one.
    doubt: Option<(Doubt, Instant)>,
    /// The latest date, among those of recent transfers, for which an `AllowDates` entry is due.
    wanted_date: Option<Timestamp>,
    worst_latency: Duration,
}

/// The state of the primary that sealing a batch depends on.
pub(crate) struct PrimaryState<'a> {
    pub state_machine: &'a StateMachine,
    pub start: Head,
    pub head: Head,
    pub applied: Head,
    /// The end of the log that the primary has flushed, or the commit point if that is later.
    pub flushed: Head,
    /// How long the state machine has been trying to catch up with the commit point that it last
    /// fell behind. The time may have begun in an earlier view.
    pub apply_lag: Duration,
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

type Taken = (Vec<Origin>, Vec<Request>);

/// The size of the request that is next in the fair queue, and whether the replication window has
/// room for that request.
#[derive(Clone, Copy)]
struct NextRequest {
    transfers: usize,
    has_room: bool,
}

/// A batch that has been sealed and not yet applied.
struct InflightBatch {
    head: Head,
    sealed_at: Instant,
    origins: Vec<Origin>,
    requests: Vec<Request>,
}

/// What to do with requests for holds while the clocks disagree, since a hold cannot be given a
/// reliable timestamp then.
#[derive(Clone, Copy)]
enum Doubt {
    /// Requests with holds are dropped without an answer, so that their frontends send them again
    /// later. This lasts until the given time. They are not rejected yet, because the cause may
    /// only be that a peer's clock has not been heard.
    Until(Instant),
    /// The disagreement has lasted too long. Requests with holds are rejected, so that they do not
    /// pile up in the frontends.
    Lasting,
}

/// The state of the search for expired holds. A search starts only after the expiries from the
/// previous search have been applied.
enum Expiries {
    NotBefore(Instant),
    Seeking,
    Found(Vec<Transfer>),
}

impl Sequencer {
    /// An empty sequencer for a view. `was_overdue` is whether this replica's state machine has
    /// lately been too slow for the callers, so that the window must start small.
    pub fn new(view: View, was_overdue: bool) -> Self {
        let mut window = ReplicationWindow::default();
        if was_overdue {
            window.start_slowly();
        }
        Self {
            view,
            hold_gate: HoldGate::default(),
            refused: Vec::new(),
            queue: FairQueue::default(),
            raise: None,
            refused_raises: Vec::new(),
            has_raised: false,
            inflight: VecDeque::new(),
            window,
            is_saturated: false,
            is_draining: false,
            duplicates: InflightDedup::default(),
            rate_limits: RateLimits::default(),
            screening: Screening::default(),
            room_before_stall: None,
            open_segment_bytes: 0,
            sent_near_stall: BTreeMap::new(),
            expired_near_stall: BTreeMap::new(),
            parked: FairQueue::default(),
            timer: BatchTimer::default(),
            expiries: Expiries::NotBefore(Instant(0)),
            seek_from: 0,
            control_end: 0,
            denials_revision: 0,
            denials_end: 0,
            time: Timestamp(0),
            doubt: None,
            wanted_date: None,
            worst_latency: Duration::ZERO,
        }
    }

    /// The view that this sequencer belongs to.
    pub fn view(&self) -> View {
        self.view
    }

    /// The latency of the slowest batch since this method was last called, measured from sealing to
    /// applying.
    pub fn take_worst_latency(&mut self) -> Duration {
        std::mem::take(&mut self.worst_latency)
    }

    /// The depth and recent delay of the queue, for metrics.
    pub fn queue_status(&self, now: Instant) -> QueueStatus {
        self.queue.status(now)
    }

    /// How many transfers are sealed and not yet applied, and the replication window's current
    /// limit on that number.
    pub fn window_status(&self, cx: &Context) -> (usize, usize) {
        (self.window.in_flight(), self.window.limits(&cx.tuning).all)
    }

    /// Whether requests are waiting for room in the replication window.
    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }

    /// Records how long a majority took to answer a heartbeat. The replication window's size
    /// depends on this round trip.
    pub fn on_round_trip(&mut self, cx: &Context, round_trip: Duration) {
        self.window.on_round_trip(cx.now, round_trip);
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
    ) -> Vec<Lookup> {
        let mut answers = Answers::default();
        let mut lookups = Vec::new();
        for (call, request) in requests {
            let origin = Origin {
                replica,
                frontend,
                call,
            };
            // If the request has already run, look up its original answer instead of logging it
            // again. Skip this check for a single transfer. The frontend has already made it, and
            // repeating it would cost more than occasionally logging a duplicate, which has no
            // effect.
            if request.count() > 1
                && state_machine.is_some_and(|state_machine| state_machine.has_run(request.id()))
            {
                lookups.push(Lookup::Retry(origin, request));
                continue;
            }
            if request.raises_level().is_some() {
                // This replaces any earlier request to raise the level that is still waiting. That
                // request gets no answer, so its frontend sends it again.
                self.raise = Some((origin, request));
                continue;
            }
            if self.duplicates.absorb(origin, &request) {
                continue;
            }
            match self.rate_limits.charge(cx, state_machine, &request) {
                Ok(id_reads) if id_reads >= MIN_SCREENED_READS => {
                    self.duplicates.expect(&request);
                    self.screening.push(cx.now, origin, request);
                }
                Ok(_) => {
                    self.duplicates.expect(&request);
                    self.enqueue(cx, origin, request);
                }
                Err(over) if over.may_have_run => {
                    lookups.push(Lookup::OverLimit(origin, request, over.rejection))
                }
                Err(over) => answers.add(origin, Err(over.rejection)),
            }
        }
        answers.send(cx);
        lookups
    }

    /// Admits the requests with holds for which the clocks have been read, and asks for the readings
    /// that the others need. `logged` is the timestamp at the end of the log. Returns
    /// look-ups, as [`Self::admit`] does.
    pub fn admit_holds(
        &mut self,
        cx: &mut Context,
        clocks: &Clocks,
        reachable: ReplicaSet,
        logged: Timestamp,
        state_machine: Option<&StateMachine>,
    ) -> Vec<Lookup> {
        let mut lookups = Vec::new();
        self.hold_gate.shed(cx);
        if self.hold_gate.should_ask(cx) {
            cx.broadcast(cx.peers(), clocks.message(cx, true));
        }
        let time = self
            .hold_gate
            .oldest()
            .and_then(|_| clocks.time(cx, reachable, logged));
        let Some(time) = time else {
            return lookups;
        };
        while let Some(arrived) = self.hold_gate.oldest()
            && let Some(latest) = clocks.latest_after(cx, reachable, time, arrived)
            && time.latest.is_some()
            && let Some(holds) = self.hold_gate.pop()
        {
            self.time = self.time.max(latest);
            lookups.extend(self.admit(
                cx,
                holds.replica,
                holds.frontend,
                holds.requests,
                state_machine,
            ));
        }
        if time.latest.is_none() && matches!(self.doubt, Some((Doubt::Lasting, _))) {
            self.refuse_holds(Rejection::Unavailable(Unavailability::ClockInDoubt));
        }
        lookups
    }

    /// Rejects the requests that wait for readings of the clocks.
    fn refuse_holds(&mut self, rejection: Rejection) {
        while let Some(holds) = self.hold_gate.pop() {
            for (call, request) in holds.requests {
                let origin = Origin {
                    replica: holds.replica,
                    frontend: holds.frontend,
                    call,
                };
                self.refused.push((origin, request, rejection));
            }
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
        let mut answers = Answers::default();
        let mut lookups = Vec::new();
        for (origin, request, rejection) in std::mem::take(&mut self.refused) {
            if state_machine.is_some_and(|it| !it.has_never_run(request.id())) {
                lookups.push(Lookup::OverLimit(origin, request, rejection));
            } else {
                answers.add(origin, Err(rejection));
            }
        }
        answers.send(cx);
        lookups
    }

    /// Queues the request whose IDs have just been looked up.
    pub fn on_screened(&mut self, cx: &Context, known: Option<Arc<KnownDuplicates>>) {
        if let Some((origin, request)) = self.screening.finish(cx.now, known) {
            self.enqueue(cx, origin, request);
        }
    }

    fn enqueue(&mut self, cx: &Context, origin: Origin, request: Request) {
        let tenant = Tenant::of(&request);
        let mut queue = &mut self.queue;
        if let Some(room) = &mut self.room_before_stall {
            let segment_bytes = cx.store.geometry().segment_blocks as usize * BLOCK_SIZE;
            let sent = self.sent_near_stall.entry(tenant).or_default();
            // Fixed shares alone would let a few tenants use all the room between them. What is
            // left in the end is for tenants' first small requests. In a ledger's first, short
            // segments, a request may be larger than any share, and holding it back would only
            // leave the disk idle.
            let fits_no_share = request.size() > self.open_segment_bytes / NEAR_STALL_SHARES;
            let is_exempt = *sent == 0 && (request.count() <= SMALL_ITEMS || fits_no_share);
            let leaves_too_little = !is_exempt && *sent + 2 * request.size() > *room;
            if *sent >= segment_bytes / NEAR_STALL_SHARES || leaves_too_little {
                queue = &mut self.parked;
            } else {
                *sent += request.size();
                let logged = request.size() + request.count() * LOGGED_ENTRY_OVERHEAD;
                *room = room.saturating_sub(logged);
            }
        }
        queue.push(cx.now, tenant, request.count(), (origin, request));
    }

    /// While the state machine is about to stall, each tenant may use only a share of what is left
    /// of its open segment. Otherwise one bank's flood could outrun the flushes, and every bank
    /// would wait for them.
    fn update_near_stall(&mut self, cx: &Context, primary: &PrimaryState) {
        let blocks = primary.state_machine.blocks_before_stall(primary.head);
        let room = blocks.map(|blocks| blocks as usize * BLOCK_SIZE);
        let has_begun = room.is_some() && self.room_before_stall.is_none();
        self.room_before_stall = room.map(|it| it.min(self.room_before_stall.unwrap_or(it)));
        if has_begun {
            self.expired_near_stall.clear();
            let blocks = primary.state_machine.open_segment_blocks();
            self.open_segment_bytes = blocks as usize * BLOCK_SIZE;
            // The queue may already hold more than there is room for.
            for (origin, request) in self.queue.drain(cx.now) {
                self.enqueue(cx, origin, request);
            }
        }
        if room.is_none() && !self.sent_near_stall.is_empty() {
            self.sent_near_stall.clear();
            for (origin, request) in self.parked.drain(cx.now) {
                self.enqueue(cx, origin, request);
            }
        }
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
        let waiting = self.queue.drain(cx.now).chain(self.raise.take());
        let waiting = waiting.chain(self.screening.abandon_running());
        let waiting = waiting.chain(self.screening.queue.drain(cx.now));
        let waiting = waiting.chain(self.parked.drain(cx.now));
        self.dismiss(cx, waiting, None);
    }

    /// Rejects every queued request.
    pub fn refuse(&mut self, cx: &mut Context, rejection: Rejection) {
        self.refuse_holds(rejection);
        let waiting = self.queue.drain(cx.now).chain(self.raise.take());
        let waiting = waiting.chain(self.screening.queue.drain(cx.now));
        let waiting = waiting.chain(self.parked.drain(cx.now));
        self.dismiss(cx, waiting, Some(rejection));
    }

    /// Removes the requests that have waited too long. If the primary is able to seal batches
    /// (`is_sealing`), the requests are rejected as overloaded. If it is not, overload is not the
    /// cause, so the requests are dropped without an answer and their frontends will send them
    /// again.
    pub fn shed(&mut self, cx: &mut Context, is_sealing: bool) {
        // If the window is closed only because batches from earlier views are still being applied,
        // the cause may be the replay after a restart. That is not overload, so do not tell callers
        // that it is.
        let is_sealing = is_sealing && !(self.is_draining && self.window.in_flight() == 0);
        let mut overdue = Vec::new();
        for queue in [&mut self.queue, &mut self.screening.queue, &mut self.parked] {
            overdue.extend(queue.shed(cx.now, cx.tuning.max_queue_delay));
            cx.wake_by(queue.shed_at(cx.tuning.max_queue_delay));
        }
        self.dismiss(
            cx,
            overdue,
            is_sealing.then_some(Rejection::Overloaded(Overload::Sequencer)),
        );
    }

    /// Stops tracking requests that will not be logged. Their callers get `rejection`, or no answer
    /// if it is `None`.
    fn dismiss(
        &mut self,
        cx: &mut Context,
        requests: impl IntoIterator<Item = (Origin, Request)>,
        rejection: Option<Rejection>,
    ) {
        let mut answers = Answers::default();
        for (origin, request) in requests {
            let origins = self.duplicates.conclude(origin, &request);
            match rejection {
                Some(rejection @ (Rejection::Overloaded(_) | Rejection::LevelNotOffered(_))) => {
                    origins.for_each(|origin| answers.add(origin, Err(rejection)));
                }
                Some(rejection) => {
                    let refused = origins.map(|origin| (origin, request.clone(), rejection));
                    self.refused.extend(refused);
                }
                None => {}
            }
        }
        answers.send(cx);
    }

    /// Seals and returns the next batch, if one is due. A control entry of the primary's own goes
    /// first, then a request to raise the level, and then queued requests and expiries.
    pub fn seal(&mut self, cx: &mut Context, primary: &PrimaryState) -> Option<Batch> {
        self.time = self
            .time
            .max(primary.time.latest.unwrap_or(primary.time.earliest))
            .max(primary.head.time);
        self.update_clock_doubt(cx, primary.time);
        self.screening.poll(cx, self.view, primary.state_machine);
        let closed =
            is_closed(cx, primary)?.then_some(Rejection::Unavailable(Unavailability::Closed));
        let controls_only = primary.controls_only.or(closed);
        if controls_only.is_none() {
            self.seek_expiries(cx, primary);
        } else if matches!(self.expiries, Expiries::Found(_)) {
            self.expiries = Expiries::NotBefore(cx.now);
        }
        self.forget_skipped(cx, primary.applied);
        self.update_draining(cx, primary);
        let unflushed = primary.head.position - primary.flushed.position;
        self.window.set_unflushed(unflushed as usize);
        self.update_near_stall(cx, primary);
        // Until the log that may hold a denial has been applied, any waiting request may be a denied
        // caller's.
        if primary.applied.blocks < self.denials_end.max(primary.start.blocks) {
            return None;
        }
        if let Some(batch) = self
            .seal_control(cx, primary)
            .or_else(|| self.seal_raise(cx, primary))
        {
            return Some(batch);
        }
        if !self.is_batch_due(cx, primary) {
            return None;
        }
        let mut taken = self.take_batch(cx);
        if let Some(rejection) = controls_only {
            taken = self.only_controls(cx, taken, rejection);
        }
        let (origins, requests) = if primary.time.latest.is_none() {
            self.without_holds(primary, taken)
        } else {
            taken
        };
        let expiries = match &mut self.expiries {
            Expiries::Found(found) => std::mem::take(found),
            _ => Vec::new(),
        };
        if requests.is_empty() && expiries.is_empty() {
            // Every request that was taken from the queue has been rejected or dropped, so there is
            // no batch. Poll again at once, for the requests queued behind them.
            cx.wake = cx.now;
            return None;
        }
        let batch = self.build_batch(cx, primary, &requests, &expiries);
        if requests.iter().any(Request::sets_access) {
            self.denials_end = batch.head().blocks;
        }
        if !expiries.is_empty() {
            let more = expiries.len() == mendlog_state::MAX_EXPIRIES;
            self.expiries = Expiries::NotBefore(if more {
                cx.now
            } else {
                cx.now + EXPIRY_BATCH_INTERVAL
            });
            self.seek_from = batch.head().blocks;
        }
        self.timer.on_sealed(cx.now, &batch);
        self.inflight.push_back(InflightBatch {
            head: batch.head(),
            sealed_at: cx.now,
            origins,
            requests,
        });
        cx.counters.batches += 1;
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
        let needs_seed = !primary.state_machine.stats().has_key;
        seal_with_seed(
            cx.store.ledger(),
            primary.head,
            self.view,
            self.time,
            requests,
            expiries,
            needs_seed.then_some(&cx.key_seed),
        )
    }

    /// Seals a batch that holds only a control entry generated by the primary, if one is due.
    ///
    /// Nothing is sealed until the previous such entry and the view's starting log have been
    /// applied. Before that, the applied state may call for a control entry that is already in the
    /// log.
    fn seal_control(&mut self, cx: &mut Context, primary: &PrimaryState) -> Option<Batch> {
        let is_current = primary.applied.blocks >= self.control_end.max(primary.start.blocks);
        if !is_current {
            return None;
        }
        let batch = if let Some(founding) = unlogged_recovery(cx, self.view, primary.state_machine)
        {
            self.seal_recovery(founding, primary)
        } else if !self.has_raised
            && primary.controls_only.is_none()
            && let Some(raise) = own_raise::due(cx, primary.peers, primary.state_machine)
        {
            self.has_raised = true;
            self.build_batch(cx, primary, &[raise], &[])
        } else {
            let control = primary
                .control
                .or_else(|| self.id_window_control(primary))
                .or_else(|| self.take_allowance(primary))?;
            seal_control(
                cx.store.ledger(),
                primary.head,
                self.view,
                self.time,
                control,
            )
        };
        self.control_end = batch.head().blocks;
        let inflight_batch = InflightBatch {
            head: batch.head(),
            sealed_at: cx.now,
            origins: Vec::new(),
            requests: Vec::new(),
        };
        self.inflight.push_back(inflight_batch);
        cx.counters.batches += 1;
        Some(batch)
    }

    /// Seals the `Restored` entry that follows a recovery which may have given up entries. Such an
    /// entry closes the ledger, so the same request opens it again if it was open.
    fn seal_recovery(&self, founding: Founding, primary: &PrimaryState) -> Batch {
        let applied = primary.state_machine.stats();
        let incarnation = founding.incarnation;
        let mut cursors = CursorLimits::NONE;
        if applied.level >= Level::SAFEGUARDS {
            cursors.unproven = founding.unproven();
            cursors.is_recovery = true;
        }
        let restored = Control::Restored(Restored {
            incarnation,
            parent: applied.incarnation,
            parent_hash: primary.head.hash,
            cursors,
        });
        let open = (!applied.closed).then_some(Control::Open { incarnation });
        let controls: Vec<_> = [restored]
            .into_iter()
            .chain(open)
            .map(Operation::Control)
            .collect();
        let request = Request::new(founding.restore_request(), &controls);
        let requests = [request.expect("a recovered incarnation is not 0")];
        mendlog_state::seal(
            founding.ledger,
            primary.head,
            self.view,
            self.time,
            &requests,
            &[],
        )
    }

    /// Seals the operator's request to raise the level, if one is waiting. A request for a level
    /// above the current one is rejected unless every replica offers that level (rule 18). The
    /// raise gets a batch of its own, so that a backup can recognize it without decoding every
    /// entry of every batch.
    fn seal_raise(&mut self, cx: &mut Context, primary: &PrimaryState) -> Option<Batch> {
        let (origin, request) = self.raise.take_if(|_| {
            // A refusal says that the request is not logged. So wait while the part of the log
            // that has not been applied may hold an earlier copy of it.
            let mut sealed = self.inflight.iter().flat_map(|batch| &batch.requests);
            primary.applied.blocks >= primary.start.blocks
                && sealed.all(|request| request.raises_level().is_none())
        })?;
        if let Some(rejection) = self.judge_raise(cx, primary, &request) {
            self.dismiss(cx, [(origin, request)], Some(rejection));
            return None;
        }
        self.window.reserve(&request);
        let requests = vec![request];
        let batch = self.build_batch(cx, primary, &requests, &[]);
        self.inflight.push_back(InflightBatch {
            head: batch.head(),
            sealed_at: cx.now,
            origins: vec![origin],
            requests,
        });
        cx.counters.batches += 1;
        Some(batch)
    }

    /// Decides whether to refuse a request to raise the level, and remembers a refusal.
    fn judge_raise(
        &mut self,
        cx: &Context,
        primary: &PrimaryState,
        request: &Request,
    ) -> Option<Rejection> {
        let level = request.raises_level()?;
        if level <= primary.state_machine.stats().level {
            return None;
        }
        let refused = &mut self.refused_raises;
        refused.retain(|&(at, ..)| cx.now - at < cx.tuning.call_timeout);
        if let Some(&(.., rejection)) = refused.iter().find(|it| it.1 == request.id()) {
            return Some(rejection);
        }
        let lacking = primary.peers.not_offering(cx, level);
        if lacking.is_empty() {
            return None;
        }
        let rejection = Rejection::LevelNotOffered(lacking);
        refused.push((cx.now, request.id(), rejection));
        Some(rejection)
    }

    /// The control entry to log next for the ID window, if any: one that changes its size, or one
    /// that moves its start (the horizon) forward.
    fn id_window_control(&self, primary: &PrimaryState) -> Option<Control> {
        let position = primary.head.position + 1;
        let window = primary.state_machine.stats().window;
        let is_due = |&new: &IdWindow| new != window.policy && window.allows_policy(new, position);
        if let Some(policy) = primary.id_window.filter(is_due) {
            return Some(Control::SetIdWindow(policy));
        }
        let horizon = primary.state_machine.next_horizon(position, self.time);
        horizon.map(Control::MoveHorizon)
    }

    /// The control entry that allows the dates which transfers have asked for, if one is due.
    fn take_allowance(&mut self, primary: &PrimaryState) -> Option<Control> {
        let date = self.wanted_date.take()?;
        let until = (date + 2 * DATE_ALLOWANCE_MARGIN).min(self.time + MAX_ALLOWED_LEAD);
        let allowed = primary.state_machine.stats().window.latest_date(self.time);
        // Near the limit each entry adds little, so log one only when a transfer needs it.
        (date > allowed || until - allowed >= DATE_ALLOWANCE_MARGIN)
            .then_some(Control::AllowDates { until })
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
            while let Some(inflight_batch) = self
                .inflight
                .pop_front_if(|inflight_batch| inflight_batch.head.blocks <= head.blocks)
            {
                let results = if inflight_batch.head == head {
                    &results[..]
                } else {
                    &[]
                };
                self.window.on_applied(cx.now, &inflight_batch.requests);
                self.is_saturated = false;
                let latency = cx.now - inflight_batch.sealed_at;
                let transfers = inflight_batch.requests.iter().map(Request::count).sum();
                self.window.on_latency(&cx.tuning, transfers, latency);
                // `update_draining` misses an overdue batch if the log is so far ahead of the state
                // machine that nothing may be sealed, and one job then applies the whole backlog.
                if latency > cx.tuning.call_timeout {
                    self.window.start_slowly();
                }
                self.worst_latency = self.worst_latency.max(latency);
                for (nth, (origin, request)) in inflight_batch
                    .origins
                    .into_iter()
                    .zip(inflight_batch.requests)
                    .enumerate()
                {
                    if let Some(RequestResult::Ran(receipt)) = results.get(nth) {
                        self.rate_limits
                            .charge_refusals(&request, &receipt.outcomes);
                    }
                    for origin in self.duplicates.conclude(origin, &request) {
                        match results.get(nth) {
                            Some(RequestResult::Ran(receipt)) => {
                                answers.add(origin, Ok(receipt.clone()))
                            }
                            Some(RequestResult::Repeated) => {
                                queries.submit(cx, Lookup::Retry(origin, request.clone()))
                            }
                            None => {}
                        }
                    }
                }
            }
        }
        answers.send(cx);
    }

    /// Frees the replication window's room for batches that a state transfer has skipped, since
    /// those will never be reported as applied. `on_applied` frees such room too, but only when a
    /// later batch is applied. If the skipped batches fill the window, no later batch can be
    /// sealed, and the primary would be stuck.
    fn forget_skipped(&mut self, cx: &mut Context, applied: Head) {
        while let Some(inflight_batch) = self
            .inflight
            .pop_front_if(|inflight_batch| inflight_batch.head.blocks <= applied.blocks)
        {
            self.window.on_applied(cx.now, &inflight_batch.requests);
            self.is_saturated = false;
            self.dismiss(
                cx,
                inflight_batch
                    .origins
                    .into_iter()
                    .zip(inflight_batch.requests),
                None,
            );
        }
    }

    /// Panics if the batches in flight disagree with the replication window, or with the `head` of
    /// the log.
    pub fn check_invariants(&self, head: Head) {
        match self.inflight.back() {
            Some(last) => assert!(
                last.head.blocks <= head.blocks,
                "a sealed batch is not in the log"
            ),
            None => assert_eq!(
                self.window.in_flight(),
                0,
                "room in the replication window has leaked"
            ),
        }
    }

    /// Handles the result of a search for expired holds.
    pub fn on_expiries(&mut self, cx: &Context, found: Vec<(QueueId, Transfer)>) {
        if self.room_before_stall.is_some() {
            for (queue, _) in &found {
                *self.expired_near_stall.entry(*queue).or_default() += 1;
            }
        }
        self.expiries = if found.is_empty() {
            Expiries::NotBefore(cx.now + EXPIRY_BATCH_INTERVAL)
        } else {
            Expiries::Found(found.into_iter().map(|(_, expiry)| expiry).collect())
        };
    }

    /// Protects a very slow machine from overload. If a batch has gone unapplied for a whole call
    /// timeout, the replication window is closed until it is empty, and then reopens from a size of
    /// one transfer. Without this, even a window of `Tuning::min_window_transfers` could make every
    /// answer miss its deadline, and the retries would keep the window full for ever.
    ///
    /// Unapplied batches from earlier views count too. Otherwise each new primary would add to the
    /// backlog.
    fn update_draining(&mut self, cx: &Context, primary: &PrimaryState) {
        let is_overdue = |batch: &InflightBatch| cx.now - batch.sealed_at > cx.tuning.call_timeout;
        self.is_draining |= self.inflight.front().is_some_and(is_overdue);
        let has_inherited = primary.applied.blocks < primary.start.blocks;
        self.is_draining |= has_inherited && primary.apply_lag > cx.tuning.call_timeout;
        self.is_draining &= has_inherited || self.window.in_flight() > 0;
        if self.is_draining {
            self.window.start_slowly();
        }
    }

    /// The replication window's current limits. They are zero while the window is closed to let a
    /// backlog drain (see `update_draining`).
    fn limits(&self, cx: &Context) -> Limits {
        if self.is_draining {
            Limits::CLOSED
        } else {
            self.window.limits(&cx.tuning)
        }
    }

    /// Tracks how long the clocks have disagreed, and emits an event when the disagreement becomes
    /// lasting.
    fn update_clock_doubt(&mut self, cx: &mut Context, time: Time) {
        let span = cx.tuning.clock_doubt_timeout();
        self.doubt.take_if(|(_, seen_at)| cx.now - *seen_at > span);
        if time.latest.is_some() {
            return;
        }
        let doubt = match self.doubt {
            None => Doubt::Until(cx.now + span),
            Some((Doubt::Until(end), _)) if cx.now >= end => {
                cx.event(Event::TimeInDoubt);
                Doubt::Lasting
            }
            Some((doubt, _)) => doubt,
        };
        self.doubt = Some((doubt, cx.now));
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
            matches!(request.operations().next(), Some(Operation::Control(_)))
        };
        let (controls, refused): (Vec<_>, Vec<_>) =
            origins.into_iter().zip(requests).partition(is_control);
        for (_, request) in &refused {
            self.window.release(request);
        }
        self.dismiss(cx, refused, Some(rejection));
        controls.into_iter().unzip()
    }

    /// Removes the requests that cannot be decided while the clocks disagree: holds, posts that may be
    /// late, and transfers whose `created_at` appears to be far in the future. Logging such a transfer would reject it
    /// permanently, although the fault may be in the cluster's clock and not in the transfer.
    ///
    /// If the clocks leave it possible that such a date is right, an `AllowDates` entry is logged,
    /// and the request is taken when its frontend sends it again.
    fn without_holds(&mut self, primary: &PrimaryState, (origins, requests): Taken) -> Taken {
        let stats = primary.state_machine.stats();
        let latest_date = stats.window.latest_date(self.time);
        let possible = primary
            .time
            .possible
            .filter(|_| stats.level >= Level::SAFEGUARDS);
        let allowable = possible.map(|it| (it + MAX_DATE_LEAD).min(self.time + MAX_ALLOWED_LEAD));
        let mut unapplied = self.inflight.iter().flat_map(|batch| &batch.requests);
        let doubted = DoubtedTime {
            stamp: self.time,
            possible: primary.time.possible,
            has_unapplied_holds: primary.applied.blocks < primary.start.blocks
                || unapplied.any(Request::has_holds),
        };
        let mut kept = Taken::default();
        for (origin, request) in origins.into_iter().zip(requests) {
            let dates = request
                .operations()
                .filter_map(|it| it.as_transfer()?.created_at);
            // An ID that only seemed to be dated far ahead would use up its sender's undated IDs.
            let in_ids = request
                .operations()
                .filter_map(|it| it.as_transfer()?.id.date())
                .filter(|&date| stats.level >= Level::FINALITY && Some(date) <= allowable);
            let date = dates.chain(in_ids).max();
            let is_early = date > Some(latest_date);
            let is_refused = request.has_holds()
                || doubted.covers_a_deadline(&request, primary.state_machine)
                || is_early && date > allowable;
            if !is_refused && date > Some(self.time + MAX_DATE_LEAD) && date <= allowable {
                self.wanted_date = self.wanted_date.max(date);
            }
            if is_refused || is_early {
                self.window.release(&request);
                let waiting = self.duplicates.conclude(origin, &request);
                if is_refused && matches!(self.doubt, Some((Doubt::Lasting, _))) {
                    let rejection = Rejection::Unavailable(Unavailability::ClockInDoubt);
                    self.refused
                        .extend(waiting.map(|origin| (origin, request.clone(), rejection)));
                }
            } else {
                kept.extend([(origin, request)]);
            }
        }
        kept
    }

    /// Whether a batch should be sealed now: some request or expiry can go in it, and either it
    /// would be full or its timer is due.
    fn is_batch_due(&mut self, cx: &mut Context, primary: &PrimaryState) -> bool {
        let limits = self.limits(cx);
        let next = if self.all_fit(limits) {
            None
        } else {
            self.next_request(limits)
        };
        let is_blocked = next.is_some_and(|next| !next.has_room);
        self.is_saturated |= is_blocked;
        // When judging whether a batch would be full, count only the requests that have room in the
        // window. Otherwise a long queue would always seem to make a full batch, and a tiny batch
        // would be sealed whenever a little room was freed.
        let room = if self.is_saturated {
            0
        } else {
            limits.all.saturating_sub(self.window.in_flight())
        };
        let next_transfers = next
            .filter(|next| next.has_room)
            .map_or(0, |next| next.transfers);
        let is_full = self.queue.items().min(room).max(next_transfers) >= FULL_BATCH_TRANSFERS;
        let has_requests = !self.queue.is_empty() && !is_blocked;
        if !has_requests && !matches!(self.expiries, Expiries::Found(_)) {
            return false;
        }
        is_full
            || cx.due(
                self.timer
                    .due_at(&cx.tuning, primary.disk, self.is_saturated),
            )
    }

    /// The size of the request whose turn is next in the fair queue, and whether the replication
    /// window has room for it.
    fn next_request(&mut self, limits: Limits) -> Option<NextRequest> {
        let backlog = self.queue.next_backlog();
        let (_, request) = self.queue.peek()?;
        Some(NextRequest {
            transfers: request.count(),
            has_room: self.window.has_room(limits, request, backlog),
        })
    }

    /// Whether all the queued requests fit in one batch and in the window, as they usually do.
    fn all_fit(&self, limits: Limits) -> bool {
        self.queue.items() <= MAX_BATCH_TRANSFERS
            && self.window.has_room_for_all(limits, self.queue.items())
    }

    /// Takes requests in their fair order, for as long as they fit in the batch and in the window.
    fn take_batch(&mut self, cx: &Context) -> Taken {
        let limits = self.limits(cx);
        let mut taken = Taken::default();
        if self.all_fit(limits) {
            taken.extend(
                self.queue
                    .drain(cx.now)
                    .inspect(|(_, request)| self.window.reserve(request)),
            );
            return taken;
        }
        let mut transfers = 0;
        while let Some(next) = self.next_request(limits)
            && next.has_room
            && (transfers == 0 || transfers + next.transfers <= MAX_BATCH_TRANSFERS)
            && let Some((origin, request)) = self.queue.pop_if(cx.now, |_| true)
        {
            self.window.reserve(&request);
            transfers += request.count();
            taken.extend([(origin, request)]);
        }
        taken
    }

    /// Starts a job to find expired holds, if some hold's deadline has passed and the state machine
    /// is up to date.
    fn seek_expiries(&mut self, cx: &mut Context, primary: &PrimaryState) {
        self.seek_from = self
            .seek_from
            .max(primary.start.blocks)
            .max(primary.applied.blocks);
        let Expiries::NotBefore(at) = self.expiries else {
            return;
        };
        let caught_up = primary.applied.blocks == self.seek_from;
        if caught_up
            && primary
                .state_machine
                .stats()
                .next_deadline
                .is_some_and(|deadline| deadline <= primary.time.earliest)
            && cx.due(at)
        {
            let state_machine = primary.state_machine.clone();
            let view = self.view;
            let time = primary.time.earliest;
            let rationed = self.rationed_queues();
            self.expiries = Expiries::Seeking;
            cx.run(Lane::Read, "seek expiries", move |_| {
                let found = state_machine.rationed_expiries(time, &rationed, NEAR_STALL_EXPIRIES);
                Finished::Expiries(view, found)
            });
        }
    }

    /// The queues of expiries that have used their shares of the room near a stall. One bank's
    /// overdue holds could otherwise fill the open segment. The others' still expire on time.
    fn rationed_queues(&self) -> BTreeSet<QueueId> {
        let Some(room) = self.room_before_stall else {
            return BTreeSet::new();
        };
        let share = room / NEAR_STALL_EXPIRY_SHARES / LOGGED_EXPIRY_SIZE;
        let over = self
            .expired_near_stall
            .iter()
            .filter(|(_, count)| **count > share);
        over.map(|(queue, _)| *queue).collect()
    }
}

/// This replica's founding, if a recovery that may have given up entries made it, and the applied log
/// does not say so yet. Until it does, cursors and returns from the lost entries would be accepted.
pub(crate) fn unlogged_recovery(
    cx: &Context,
    view: View,
    state_machine: &StateMachine,
) -> Option<Founding> {
    cx.founding.filter(|founding| {
        founding.generation() > 0
            && Founding::follows_loss(view)
            && founding.incarnation != state_machine.stats().incarnation
    })
}

/// Whether the ledger is closed to writes after a restore. Returns `None` if the primary cannot
/// tell yet, because a `Restored` entry could be in the part of the log that it has not applied.
fn is_closed(cx: &Context, primary: &PrimaryState) -> Option<bool> {
    let applied = primary.state_machine.stats();
    let has_applied_restore = cx
        .founding
        .is_some_and(|it| it.incarnation == applied.incarnation);
    let is_known_open = has_applied_restore && !applied.closed;
    (is_known_open || primary.applied.blocks >= primary.start.blocks).then_some(applied.closed)
}
