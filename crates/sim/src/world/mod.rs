//! The environment around the replicas: a discrete-event simulation with one queue of events.
//!
//! The [`World`] takes the server's place. It passes messages, calls and finished jobs to each
//! [`Replica`](mendlog_replica::Replica) and carries out its effects, with every delay drawn from
//! the seed. A job runs atomically at a random moment, and its result arrives after the time that
//! its disk operations would have taken. The world reports all that happens to the checkers. It
//! does not choose faults itself: a scripted test or the nemesis does.

mod archive_checker;
mod bucket;
mod copies;
mod identity;
mod levels;
mod machine;
mod marks;
mod members;
mod network;
mod pruning_checker;
mod write_order;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::fmt::Arguments;
use std::sync::Arc;
use std::time::Duration;

use mendlog_base::{Head, ReplicaId, ReplicaSet};
use mendlog_replica::{
    Call, CallToken, Done, Effect, Event, Founding, Job, Lane, Message, Rejection, ReplayRoom,
    Role, StopReason, Unavailability,
};
use mendlog_store::{Address, ClusterId, FileName, TableKind};

use archive_checker::ArchiveChecker;
pub use bucket::{ANCHOR_KEYS, BucketLie, Service, SimulatedBucket};
use levels::LevelChecker;
pub use machine::{CrashKind, DiskCondition, Identity, Image, Machine};
pub use marks::{mark, named_operator};
pub use network::{Link, MessageFaultRates, Messages, Network, Packet, RuleAction};
use pruning_checker::PruningChecker;

use crate::check::{Brief, GroundTruth, Guarantee, History, RealTimeChecker, ensure};
use crate::trace::Tracer;
use crate::{Coverage, Fault, Mark, Response, Rng, Setup, Trace, micros, millis, seconds};

/// Something that is due to happen to one replica.
#[allow(clippy::large_enum_variant, reason = "the large one is the common one")]
enum WorldEvent {
    /// The replica receives an input.
    Input(Input),
    /// The replica is polled.
    Wake,
    /// The job with this number runs.
    Run(u64),
}

/// What the server would pass to a replica.
enum Input {
    Message(ReplicaId, Message),
    Call(CallToken, Call),
    CancelRead(CallToken),
    Done {
        boot: u64,
        lane: Lane,
        done: Box<Done>,
    },
    Disconnected(ReplicaId),
    CertificateRefused(ReplicaId),
    Retire,
}

/// The priority queue's key: an event's time, its sequence number and its index in `events`. The
/// three are packed into one integer for fast comparison, because queue operations take much of a
/// run's time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct QueueKey(u128);

impl QueueKey {
    fn new(time: Duration, sequence: u64, slot: usize) -> Self {
        Self(time.as_nanos() << 64 | u128::from(sequence) << 32 | slot as u128)
    }

    fn time(self) -> Duration {
        Duration::from_nanos((self.0 >> 64) as u64)
    }

    fn slot(self) -> usize {
        self.0 as u32 as usize
    }
}

/// The machines, the network, simulated time and the checkers of one cluster.
pub struct World {
    /// The run's configuration.
    pub setup: Setup,
    /// The machines, indexed by replica number.
    pub machines: Vec<Machine>,
    /// The links between the machines.
    pub network: Network,
    /// The archive's buckets. A replica uses the buckets that are in this list when it starts.
    pub buckets: Vec<Arc<SimulatedBucket>>,
    /// The anchor that holds no data. A replica uses it if it has two buckets.
    pub anchor: Option<Arc<SimulatedBucket>>,
    /// Whether replicas that start from now on are given no archive.
    pub omits_archive: bool,
    /// Whether a client that meets a restore's fence stops there. If not, it takes its records to show
    /// no failure, and goes past it.
    pub stops_at_fence: bool,
    marks: marks::Marks,
    /// How a replay of an archived epoch fits in the memory of replicas that start from now on.
    pub replay_room: Option<ReplayRoom>,
    /// Jobs with this name do not start, on any replica.
    pub stalled_job: Option<&'static str>,
    /// The source of the world's delays and of scripted tests' random choices.
    pub rng: Rng,
    /// Counts of the faults injected and of the code paths reached so far.
    pub coverage: Coverage,
    /// The checker that watches the disks, and knows what is really committed.
    pub truth: GroundTruth,
    /// The checker that watches clients' calls and responses.
    pub history: History,
    pub(crate) real_time: RealTimeChecker,
    archive_checker: ArchiveChecker,
    pruning_checker: PruningChecker,
    pub(crate) levels: LevelChecker,
    pub(crate) rosters: members::Rosters,
    /// Every event that any replica has reported, in order.
    pub replica_events: Vec<(ReplicaId, Event)>,
    /// The responses to calls, kept until a test or a simulated client removes them.
    pub responses: BTreeMap<CallToken, Response>,
    cluster: ClusterId,
    /// The cluster's identity after the latest offline recovery or restore, if there has been one.
    pub(crate) recovered: Option<Founding>,
    /// The founding that the last restore gave this world's own cluster.
    pub(crate) restored: Option<Founding>,
    unread_disk_heard_at: Option<Duration>,
    now: Duration,
    queue: BinaryHeap<Reverse<QueueKey>>,
    events: Vec<Option<(ReplicaId, WorldEvent)>>,
    free_slots: Vec<usize>,
    sequence: u64,
    effects: Vec<Effect>,
    tracer: Tracer,
}

impl World {
    /// The most events in a run. A healthy run needs less than 1% of this number, so a run that
    /// reaches the limit is in a livelock.
    const EVENT_LIMIT: u64 = 50_000_000;

    /// Creates a world with formatted disks, in which no replica has been started.
    pub fn new(setup: Setup) -> Self {
        let mut rng = Rng::new(setup.seed).fork();
        let cluster = setup.cluster();
        let mut machines: Vec<Machine> = (setup.everyone().iter())
            .map(|_| Machine::new(rng.fork()))
            .collect();
        for (machine, me) in machines.iter_mut().zip(setup.everyone().iter()) {
            if me.0 >= setup.replicas {
                machine.condition.empty = true;
                continue;
            }
            let directory = setup.seed.rotate_left(8) ^ u64::from(me.0);
            mendlog_offline::format(&*machine.disk, &cluster, me, setup.id_window, directory)
                .expect("a blank disk can be formatted");
        }
        Self {
            machines,
            network: Network::default(),
            omits_archive: false,
            replay_room: Some(ReplayRoom::Beside),
            stalled_job: None,
            anchor: None,
            buckets: (0..setup.buckets)
                .map(|number| Arc::new(SimulatedBucket::new(number, setup.seed)))
                .collect(),
            rng,
            coverage: Coverage::default(),
            truth: GroundTruth::new(&setup),
            history: History::new(setup.tuning.first_unsettled_cycles),
            real_time: RealTimeChecker::default(),
            archive_checker: ArchiveChecker::default(),
            pruning_checker: PruningChecker::default(),
            levels: LevelChecker::default(),
            rosters: Default::default(),
            replica_events: Vec::new(),
            responses: BTreeMap::new(),
            stops_at_fence: false,
            marks: Default::default(),
            cluster: cluster.id(),
            recovered: None,
            restored: None,
            unread_disk_heard_at: None,
            now: Duration::ZERO,
            queue: BinaryHeap::new(),
            events: Vec::new(),
            free_slots: Vec::new(),
            sequence: 0,
            effects: Vec::new(),
            tracer: Tracer::new(setup.trace),
            setup,
        }
    }

    /// The simulated time since the run began.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// A hash of everything that has happened. Two runs of one seed must have the same digest.
    pub fn digest(&self) -> u64 {
        self.tracer.digest
    }

    /// Adds a line to the trace.
    pub fn trace(&mut self, what: Arguments) {
        self.tracer.write(self.now, what);
    }

    fn detail(&mut self, what: Arguments) {
        if self.tracer.trace == Trace::Everything {
            self.trace(what);
        }
    }

    /// Counts a fault and adds it to the trace. This does not cause the fault: the caller must do
    /// that.
    pub fn inject(&mut self, fault: Fault, whom: Arguments) {
        self.coverage.inject(fault);
        self.tracer.absorb(fault as u64);
        self.trace(format_args!("!! {}: {whom}", <&str>::from(fault)));
    }

    /// Runs events until the time `limit`. Returns early when there is a new response or replica
    /// event, so that the caller can react to it.
    pub fn advance(&mut self, limit: Duration) {
        let news = (self.responses.len(), self.replica_events.len());
        while let Some(&Reverse(key)) = self.queue.peek().filter(|next| next.0.time() <= limit) {
            self.queue.pop();
            self.free_slots.push(key.slot());
            self.now = key.time();
            let (me, world_event) = self.events[key.slot()]
                .take()
                .expect("each event is queued once");
            self.tracer
                .absorb(self.now.as_nanos() as u64 ^ u64::from(me.0) << 56);
            self.handle(me, world_event);
            if news != (self.responses.len(), self.replica_events.len()) {
                return;
            }
        }
        self.now = self.now.max(limit);
    }

    /// Makes a call as a client would. The response appears later in
    /// [`responses`](Self::responses).
    pub fn call(&mut self, me: ReplicaId, call: Call) -> CallToken {
        let token = self.history.begin(me, call.clone());
        let limit = self.now + self.time_limit();
        self.trace(format_args!("call {} to r{me}: {}", token.0, Brief(&call)));
        if let Call::Write(request)
        | Call::WriteInIncarnation(request, _)
        | Call::Deny(request, _) = &call
        {
            self.real_time.observe_sent(request.id(), self.now);
        }
        let Some(process) = &mut self.machine(me).process else {
            self.reply(
                token,
                Err(Rejection::Unavailable(Unavailability::Disconnected)),
            );
            return token;
        };
        process.calls.insert(
            token,
            (!matches!(call, Call::StateHash | Call::Scrub)).then_some(limit),
        );
        self.schedule(
            Duration::ZERO,
            me,
            WorldEvent::Input(Input::Call(token, call)),
        );
        token
    }

    /// Tells a replica that the client of a read has disconnected.
    pub fn cancel_read(&mut self, me: ReplicaId, token: CallToken) {
        self.schedule(
            Duration::ZERO,
            me,
            WorldEvent::Input(Input::CancelRead(token)),
        );
    }

    /// How long a replica may take to answer a call: its own call timeout, plus an eighth and 100
    /// ms in case its clock runs slow.
    fn time_limit(&self) -> Duration {
        self.setup.tuning.call_timeout * 9 / 8 + millis(100)
    }

    fn schedule(&mut self, delay: Duration, me: ReplicaId, world_event: WorldEvent) {
        self.sequence += 1;
        ensure!(
            self.sequence < Self::EVENT_LIMIT,
            Guarantee::Live,
            "the cluster is busy without end"
        );
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[slot] = Some((me, world_event));
        self.queue.push(Reverse(QueueKey::new(
            self.now + delay,
            self.sequence,
            slot,
        )));
    }

    fn handle(&mut self, me: ReplicaId, world_event: WorldEvent) {
        let Some(process) = &mut self.machines[me.index()].process else {
            return;
        };
        match (&mut process.pause, world_event) {
            (Some(pause), world_event) => pause.backlog.push(world_event),
            (None, WorldEvent::Wake) if process.next_poll == Some(self.now) => {
                process.next_poll = None;
                self.poll(me);
            }
            (None, WorldEvent::Wake) => {}
            (None, WorldEvent::Run(job)) => self.run(me, job),
            (None, WorldEvent::Input(input)) => {
                self.feed(me, input);
                // The server polls once for all the inputs that are waiting. To imitate that,
                // sometimes delay the poll so that more inputs can arrive.
                if self.rng.one_in(8) {
                    self.wake(me, micros(50))
                } else {
                    self.poll(me)
                }
            }
        }
    }

    fn feed(&mut self, me: ReplicaId, input: Input) {
        if let Input::Message(from, message) = &input {
            if !self.can_carry(me, message) || !self.can_carry(*from, message) {
                return self.coverage.reach(Mark::NewerMessageWithheld);
            }
            self.detail(format_args!("r{me} <- r{from} {message:?}"));
            if message.kind() == "opening" {
                self.unread_disk_heard_at = Some(self.now);
            }
        }
        let machine = &mut self.machines[me.index()];
        let Some(process) = &mut machine.process else {
            return;
        };
        let now = process.now(machine.clock, self.now);
        let replica = &mut process.replica;
        match input {
            Input::Message(from, message) => replica.receive(now, from, message),
            Input::Call(token, call) if process.calls.contains_key(&token) => {
                replica.call(now, token, call)
            }
            Input::Done { boot, lane, done } if boot == machine.boots => {
                let nth = process
                    .busy
                    .iter()
                    .position(|&busy| busy == lane)
                    .expect("it was handed out");
                process.busy.swap_remove(nth);
                replica.finish(now, *done);
            }
            Input::Disconnected(peer) => replica.disconnected(now, peer),
            Input::CertificateRefused(peer) => replica.certificate_refused(now, peer),
            Input::CancelRead(token) => replica.cancel_reads(&[token].into()),
            Input::Retire => replica.retire(now),
            // Ignore a call or a job's result that was meant for an earlier process on this
            // machine, which has since crashed.
            Input::Call(..) | Input::Done { .. } => {}
        }
    }

    /// Makes sure that a replica is polled within `delay`.
    fn wake(&mut self, me: ReplicaId, delay: Duration) {
        let time = self.now + delay;
        let Some(process) = &mut self.machine(me).process else {
            return;
        };
        if process.next_poll.is_none_or(|next_poll| time < next_poll) {
            process.next_poll = Some(time);
            self.schedule(delay, me, WorldEvent::Wake);
        }
    }

    fn poll(&mut self, me: ReplicaId) {
        self.observe_place(me);
        let machine = &mut self.machines[me.index()];
        let mut effects = std::mem::take(&mut self.effects);
        let Some(process) = &mut machine.process else {
            return;
        };
        let now = process.now(machine.clock, self.now);
        self.real_time
            .observe_clock(&self.setup, me, machine.clock, self.now);
        let ticks = process
            .replica
            .poll(now, &mut effects)
            .0
            .saturating_sub(now.instant.0)
            .min(1 << 40);
        let wait = Duration::from_nanos(ticks * 1024 / machine.clock.rate) + micros(1);
        // Check that no call is overdue. Later calls have later deadlines, so only the oldest call
        // that has a deadline needs checking.
        if let Some((token, &Some(limit))) = process.calls.iter().find(|(_, limit)| limit.is_some())
            && limit < self.now
        {
            Guarantee::Prompt.broken(format_args!(
                "replica {me} has left call {} unanswered",
                token.0
            ));
        }
        process.caught_up |= effects
            .iter()
            .any(|effect| matches!(effect, Effect::Event(Event::Rejoined(_))));
        machine.watermark = process.replica.watermark();
        let place = process.replica.place();
        if process.votes() {
            self.truth.observe_caught_up(me, place);
        }
        let is_hearsay = self.truth.is_only_copys(process.replica.committed());
        let committed = if machine.foreign || is_hearsay {
            Head::GENESIS
        } else {
            process.replica.committed()
        };
        let mut found_in = None;
        if committed.position > self.truth.commit_position()
            && !process.caught_up
            && process.replica.status().counters.views == 0
        {
            let view = process.replica.log_view();
            let medium = &machine.disk.drive().medium;
            found_in = Some(
                self.truth
                    .observe_found_record(place, committed, view, medium),
            );
        }
        let mut is_counted_by_backup = false;
        self.truth.observe_commit(me, committed, || {
            let status = process.replica.status();
            is_counted_by_backup = status.role == Role::Backup;
            found_in.unwrap_or(status.view)
        });
        if is_counted_by_backup {
            self.coverage.reach(Mark::AcksCountedByBackup);
            self.truth.check_counted_commit(me, committed);
        }
        self.real_time
            .observe_commit(&self.setup, self.truth.commit_position(), self.now);
        for effect in effects.drain(..) {
            self.carry_out(me, effect);
        }
        self.effects = effects;
        self.check_levels(me);
        self.observe_name(me);
        self.check_archive();
        self.machine(me).clear_condition_if_recovered();
        self.wake(me, wait);
    }

    fn carry_out(&mut self, me: ReplicaId, effect: Effect) {
        match effect {
            Effect::Send(to, message) => self.send(me, ReplicaSet::NONE.with(to), message),
            Effect::Broadcast(receivers, message) => {
                self.send(me, receivers.iter().collect(), message)
            }
            Effect::Reply(token, response) => {
                let call = self
                    .machine(me)
                    .process
                    .as_mut()
                    .and_then(|process| process.calls.remove(&token));
                ensure!(
                    call.is_some(),
                    Guarantee::Prompt,
                    "replica {me} answered call {} twice",
                    token.0
                );
                if !self.resend_past_fence(me, token, &response) {
                    self.reply(token, response);
                }
            }
            Effect::Run(job) => self.start_job(me, job),
            Effect::Write(write) => {
                let disk = self.machine(me).disk.clone();
                let separately = self.setup.separate_flushes;
                let job = write.into_job(move |data| {
                    if separately {
                        disk.write_separately(data)
                    } else {
                        data.perform(&*disk)
                    }
                });
                self.hand_out(me, job);
            }
            Effect::Event(event) => self.event(me, event),
        }
    }

    /// If `message` signs a receipt tree, checks that every entry in the tree is committed, and
    /// that no other root has been signed for the same origin and size.
    fn check_signature(&mut self, me: ReplicaId, message: &mendlog_replica::Message) {
        let machine = &self.machines[me.index()];
        let (Some((size, root)), Some(founding), Some(process)) =
            (message.signed_tree(), message.founding(), &machine.process)
        else {
            return;
        };
        ensure!(
            !machine.foreign,
            Guarantee::Wary,
            "replica {me} signs, with another ledger on its disk"
        );
        let origin = founding.origin();
        let checkpoint = mendlog_receipt::Checkpoint { origin, size, root };
        let signed_trees = &mut self.history.signed_trees;
        if signed_trees.observe(me, checkpoint) {
            // The signer may have closed its state machine since, in the same step. The tree begins
            // at the same position on every replica.
            let peers = self.machines.iter().filter(|it| !it.foreign);
            let peers = peers.filter_map(|it| it.process.as_ref());
            let first = [process]
                .into_iter()
                .chain(peers)
                .map(|it| it.replica.status())
                .filter(|status| status.founding == Some(founding))
                .find_map(|status| status.receipts.first);
            let last = first.expect("a replica that signs has a tree") + (size - 1);
            ensure!(
                last <= self.truth.commit_position(),
                Guarantee::Provable,
                "replica {me} has signed position {last}, which is not committed"
            );
            signed_trees.keep(last, checkpoint, self.setup.replicas);
        }
    }

    fn reply(&mut self, token: CallToken, response: Response) {
        self.trace(format_args!("call {} gets {}", token.0, Brief(&response)));
        self.tracer.absorb(token.0);
        self.history.end(token, &response, &mut self.coverage);
        // The history has checked the first outcomes, and keeps them for the tests that want them.
        let response = response.map(|reply| match reply {
            mendlog_replica::Reply::Repeated(receipt, ..) => {
                mendlog_replica::Reply::Written(receipt)
            }
            other => other,
        });
        if !self.go_on_marking(token, &response) {
            self.responses.insert(token, response);
        }
    }

    fn account_tables(&self, replica: ReplicaId) -> usize {
        let is_account_table = |file: &&FileName| matches!(file, FileName::Table(name) if name.kind == TableKind::AccountTable);
        self.drive(replica)
            .medium
            .list()
            .iter()
            .filter(is_account_table)
            .count()
    }

    /// Records a replica's event, and checks it against what the world knows about that replica.
    fn event(&mut self, me: ReplicaId, event: Event) {
        self.trace(format_args!("r{me}: {event}"));
        Mark::of_event(&event)
            .into_iter()
            .for_each(|mark| self.coverage.reach(mark));
        if matches!(event, Event::StateTransferStarted(_))
            && self
                .setup
                .everyone()
                .iter()
                .all(|peer| peer == me || self.account_tables(peer) > self.account_tables(me))
        {
            self.coverage.reach(Mark::AdoptedLackingAccountTables);
        }
        let some_disk_is_old = !self
            .those(|machine| machine.is_up() && machine.condition.old)
            .is_empty();
        if let Event::Pruned { epochs, .. } = event {
            self.check_floor(me, epochs);
        }
        if let Event::RosterChanged(roster) = event
            && !self.machines[me.index()].foreign
        {
            self.observe_roster(me, roster);
        }
        let is_on_other_machine = self.explains_by_machine(me, &event);
        let is_rightly_removed =
            event == Event::Stopped(StopReason::Removed) && self.roster().is_removed(me);
        let is_rightly_superseded = matches!(event, Event::Stopped(StopReason::Superseded(by)) if self.may_be_superseded(me, by));
        let machine = &mut self.machines[me.index()];
        match event {
            Event::Rejoined(_) if machine.foreign => Guarantee::Wary.broken(format_args!(
                "replica {me} counts, with another ledger on its disk"
            )),
            Event::Pruned { through, .. } => self.truth.observe_pruned(through),
            // If a replica is waiting for the archive to supply a table that payments need, heal
            // the buckets, since nothing else could let payments continue. Payments do not need old
            // segment indexes or epoch tables, but do need every other kind of table.
            Event::AwaitingArchive(Address::Table(name, _))
                if !matches!(name.kind, TableKind::SegmentIndex | TableKind::Epoch) =>
            {
                self.buckets.iter().for_each(|bucket| bucket.on_needed());
            }
            Event::Recomputing(from) if from < self.truth.pruned() => {
                self.buckets.iter().for_each(|bucket| bucket.on_needed());
            }
            Event::Stopped(StopReason::Superseded(_)) if is_rightly_superseded => {}
            Event::Stopped(_) if is_rightly_removed || is_on_other_machine => {}
            Event::Stopped(StopReason::LevelNotOffered { level, .. }) => {
                self.observe_outdated(me, level)
            }
            Event::Stopped(reason) => {
                ensure!(
                    machine.foreign,
                    Guarantee::Live,
                    "replica {me} stopped on its own disk: {reason}"
                )
            }
            // Update whether the disk counts as another ledger's. If the disk was too damaged to
            // show which ledger it held, the replica joins this cluster as empty, and the disk is
            // no longer foreign. But if old messages led the replica to join the cluster as it was
            // before an offline recovery, the disk is foreign.
            Event::Joined(founding) => {
                machine.foreign = self.recovered.is_some_and(|it| it != founding)
            }
            Event::Rejoined(_) => {
                let process = machine.process.as_ref().expect("it has just been polled");
                let vouched = process.replica.vouched().map(|head| head.position);
                let holds = vouched.unwrap_or(process.replica.status().durable);
                let owes = process.committed_at_start;
                ensure!(
                    holds >= owes,
                    Guarantee::Wary,
                    "replica {me} counts at {holds}, but {owes} was committed before it started"
                );
            }
            Event::DivergedPeer { peer, .. } => {
                let is_forked = machine.foreign
                    || self.machines[self.roster().holder(peer).unwrap_or(me).index()].foreign;
                ensure!(
                    is_forked,
                    Guarantee::Live,
                    "replica {me} ignored replica {peer}, whose log is its own"
                );
            }
            Event::Leading {
                view,
                start,
                cold_start,
            } => {
                self.truth.observe_start(view, start);
                if cold_start && some_disk_is_old {
                    self.coverage.reach(Mark::ColdStartWithOldDisk);
                }
            }
            Event::Empty | Event::FormattedTooLate => {
                ensure!(
                    machine.condition.empty,
                    Guarantee::Durable,
                    "replica {me} gave up a sound disk"
                )
            }
            Event::ResultMismatch(position) if !machine.forged => {
                Guarantee::Durable.broken(format_args!(
                    "replica {me} had no result that matched a write near {position}"
                ));
            }
            Event::Diverged(position) if !machine.forged => {
                Guarantee::Convergent.broken(format_args!(
                    "replica {me} computed a different checkpoint at {position}"
                ));
            }
            _ => {}
        }
        self.replica_events.push((me, event));
    }

    /// Runs a job on the replica's own thread if the job allows that, as the server does, and
    /// otherwise hands it to a simulated thread pool. A third of the jobs that could run inline go
    /// to the pool anyway, as they would when the server's event loop is busy. So does a job that
    /// turns out to need the disk.
    fn start_job(&mut self, me: ReplicaId, job: Job) {
        let name = job.name();
        let lane = job.lane();
        let machine = &mut self.machines[me.index()];
        if !job.may_run_inline() || machine.stalled_lanes.contains(&lane) || self.rng.one_in(3) {
            return self.hand_out(me, job);
        }
        machine.disk.drive().take_work();
        let result = job.try_inline();
        let (calls, _) = machine.disk.drive().take_work();
        ensure!(
            calls == 0,
            Guarantee::Prompt,
            "replica {me} called the disk on its own thread, to {name}"
        );
        match result {
            Ok(done) => {
                let boot = machine.boots;
                machine
                    .process
                    .as_mut()
                    .expect("it has just been polled")
                    .busy
                    .push(lane);
                self.coverage.reach(Mark::JobRunInline);
                self.detail(format_args!("r{me} runs {name} inline"));
                self.schedule(
                    micros(10),
                    me,
                    WorldEvent::Input(Input::Done {
                        boot,
                        lane,
                        done: Box::new(done),
                    }),
                );
            }
            Err(job) => {
                self.coverage.reach(Mark::InlineJobHandedOut);
                self.hand_out(me, job);
            }
        }
    }

    /// Schedules a job to run soon, as if on a thread pool.
    fn hand_out(&mut self, me: ReplicaId, job: Job) {
        let number = self.sequence;
        let now = self.now;
        let delay = self.rng.about(self.setup.disk_latency);
        let process = self
            .machine(me)
            .process
            .as_mut()
            .expect("it has just been polled");
        process.busy.push(job.lane());
        process.jobs.insert(number, (job, now));
        self.schedule(delay, me, WorldEvent::Run(number));
    }

    /// Runs a scheduled job unless its lane is stalled, and schedules the delivery of its result.
    fn run(&mut self, me: ReplicaId, number: u64) {
        let machine = &mut self.machines[me.index()];
        let Some(process) = &mut machine.process else {
            return;
        };
        let may_start = process
            .jobs
            .get(&number)
            .map(|(job, _)| job)
            .filter(|job| Some(job.name()) != self.stalled_job)
            .is_some_and(|job| !machine.stalled_lanes.contains(&job.lane()));
        let Some((job, handed_out)) = may_start.then(|| process.jobs.remove(&number)).flatten()
        else {
            return;
        };
        let name = job.name();
        let lane = job.lane();
        let boot = machine.boots;
        if name == "recover" {
            process.write_order.on_reread();
            machine.limit_destroyed_writes();
        }
        take_bucket_time(self.buckets.iter().chain(&self.anchor));
        machine.disk.drive().job_writes = Some(Vec::new());
        let earlier_flushes = machine.disk.drive().flushes;
        let earlier_failures = machine.disk.drive().failed_changes;
        let done = Box::new(job.run());
        let bucket_time = take_bucket_time(self.buckets.iter().chain(&self.anchor));

        let mut drive = machine.disk.drive();
        let (calls, blocks) = drive.take_work();
        let writes = drive.job_writes.take().unwrap_or_default();
        // Tiny geometries spread one append over many files, which no real one does.
        let flush_time = machine.flush_time * (drive.flushes - earlier_flushes).min(4) as u32;
        let has_failed = drive.failed_changes > earlier_failures;
        let dead = drive.dead;
        let crash_kind = machine.crash_kind;
        drop(drive);
        let work = self.setup.disk_latency * calls + self.setup.block_time * blocks;
        // Cap the extra delay from a slow disk at two seconds. A job's delay is fixed when the job
        // runs, so without the cap, a slow disk would keep delaying the replica long after the
        // fault had ended.
        let work = (work * machine.slowness).min(work + seconds(2));
        let mut free_at = machine.stalled_until;
        if self.setup.shares_bandwidth && blocks > 0 {
            free_at = free_at.max(machine.busy_until);
            machine.busy_until = machine.busy_until.max(self.now) + self.setup.block_time * blocks;
        }
        let stall = if calls > 0 {
            free_at.saturating_sub(self.now)
        } else {
            Duration::ZERO
        };
        self.detail(format_args!(
            "r{me} runs {name}, with {calls} calls to the disk"
        ));
        self.observe_disk(me, true);
        if dead {
            self.inject(Fault::CrashMidWrite, format_args!("r{me}, in {name}"));
            return self.end(me, crash_kind);
        }
        let delay = stall + flush_time + bucket_time + self.rng.about(work + micros(10));
        if let Some(process) = &mut self.machines[me.index()].process {
            (process.write_order).observe(me, lane, handed_out..self.now + delay, &writes);
            process.write_order.end_job(me, has_failed);
        }
        self.schedule(
            delay,
            me,
            WorldEvent::Input(Input::Done { boot, lane, done }),
        );
    }

    /// Passes a disk's newly durable blocks and its removed files to the checkers, and adds its
    /// faults to the trace. `is_by_replica` is true if a replica wrote the blocks, and false if an
    /// offline tool did.
    fn observe_disk(&mut self, me: ReplicaId, is_by_replica: bool) {
        let mut drive = self.machines[me.index()].disk.drive();
        let settled = std::mem::take(&mut drive.medium.settled);
        let superblock = drive.medium.flushed_superblock.take();
        for bytes in &settled {
            self.truth.observe_durable(me, bytes.clone());
        }
        if let Some(block) = &superblock {
            self.truth.observe_flushed_superblock(me, block);
            self.pruning_checker.observe_flushed_superblock(me, block);
        }
        let side_records = std::mem::take(&mut drive.medium.flushed_side_records);
        if !side_records.is_empty() {
            self.truth.observe_flushed_side_records(me, side_records);
        }
        let struck = std::mem::take(&mut drive.medium.struck);
        let removed = std::mem::take(&mut drive.medium.unchecked_removals);
        drop(drive);
        self.check_durable_levels(me, &settled, superblock.as_ref(), is_by_replica);
        removed
            .into_iter()
            .for_each(|file| self.check_removal(me, file));
        struck
            .into_iter()
            .for_each(|(fault, file)| self.inject(fault, format_args!("r{me}, {file}")));
    }
}

/// The time that calls to the buckets have taken since this was last called.
fn take_bucket_time<'a>(buckets: impl Iterator<Item = &'a Arc<SimulatedBucket>>) -> Duration {
    buckets
        .map(|bucket| std::mem::take(&mut bucket.service().time_spent))
        .sum()
}
