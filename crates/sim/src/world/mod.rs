//! The world around the replicas: one queue of events in simulated time.
//!
//! It does for a [`Replica`](mendlog_replica::Replica) what the server does, handing it messages, calls
//! and finished jobs and carrying out its effects, but with every delay drawn from the seed. A job runs
//! all at once at a drawn moment, and its result arrives after as long as its calls to the disk would
//! have taken. The world has no will of its own: a script or the random runs decide what goes wrong.

mod bucket;
mod disk;
mod machine;
mod medium;
mod network;
mod outage;
mod story;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::fmt::Arguments;
use std::sync::Arc;
use std::time::Duration;

pub use bucket::{BucketLie, Service, SimulatedBucket};
pub use disk::{Drive, Files, Lie, SimulatedDisk};
pub use machine::{Clock, Condition, Ending, Image, Machine};
pub use medium::{Medium, SECTOR_SIZE, Spot, is_record};
use mendlog_base::{Head, ReplicaId, ReplicaSet};
use mendlog_replica::{
    Call, Done, Effect, Founding, Job, Lane, Message, Note, Refusal, Reply, Role, Ticket, Unavailability,
};
use mendlog_store::{ClusterId, FileName, VolumeKind};
pub use network::{Fate, Link, Messages, Network, Packet, Weather};
pub use outage::Outage;
use story::Story;
pub use story::Trace;

use crate::check::{Brief, History, Promise, Stopwatch, Truth, ensure};
use crate::{Dice, Fault, Mark, Setup, Tally, micros, millis, seconds};

/// What a client gets back. A refused or broken connection is [`Refusal::Unavailable`].
pub type Response = Result<Reply, Refusal>;

#[allow(clippy::large_enum_variant, reason = "the large one is the common one")]
enum Event {
    Input(Input),
    Wake,
    Run(u64),
}

enum Input {
    Message(ReplicaId, Message),
    Call(Ticket, Call),
    CancelRead(Ticket),
    Done { boot: u64, lane: Lane, done: Box<Done> },
    Disconnected(ReplicaId),
    Retire,
}

/// When an event is due, its number, and its place in `events`: in one word, since the queue is much of a run.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn(u128);

impl Turn {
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

pub struct World {
    pub setup: Setup,
    pub machines: Vec<Machine>,
    pub network: Network,
    /// The archive's buckets. A replica is configured with those that are here when it starts.
    pub buckets: Vec<Arc<SimulatedBucket>>,
    pub dice: Dice,
    pub tally: Tally,
    pub truth: Truth,
    pub history: History,
    pub(crate) stopwatch: Stopwatch,
    /// Every note so far, in order.
    pub notes: Vec<(ReplicaId, Note)>,
    /// Responses that nobody has collected yet.
    pub responses: BTreeMap<Ticket, Response>,
    cluster: ClusterId,
    /// What the latest recovery made of the ledger, if there has been one.
    pub(crate) recovered: Option<Founding>,
    now: Duration,
    queue: BinaryHeap<Reverse<Turn>>,
    events: Vec<Option<(ReplicaId, Event)>>,
    vacant: Vec<usize>,
    sequence: u64,
    effects: Vec<Effect>,
    story: Story,
}

impl World {
    /// No run needs a hundredth as many, so a cluster that gets here is spinning.
    const EVENT_LIMIT: u64 = 50_000_000;

    /// The disks are formatted, and no replica is started.
    pub fn new(setup: Setup) -> Self {
        let (mut dice, cluster) = (Dice::new(setup.seed).fork(), setup.cluster());
        let machines: Vec<Machine> = (0..setup.replicas).map(|_| Machine::new(dice.fork())).collect();
        for (machine, me) in machines.iter().zip(setup.everyone().iter()) {
            let directory = setup.seed.rotate_left(8) ^ u64::from(me.0);
            mendlog_replica::format(&*machine.disk, &cluster, me, directory)
                .expect("a blank disk can be formatted");
        }
        Self {
            machines,
            network: Network::default(),
            buckets: (0..setup.buckets)
                .map(|number| Arc::new(SimulatedBucket::new(number, setup.seed)))
                .collect(),
            dice,
            tally: Tally::default(),
            truth: Truth::new(&setup),
            history: History::default(),
            stopwatch: Stopwatch::default(),
            notes: Vec::new(),
            responses: BTreeMap::new(),
            cluster: cluster.id(),
            recovered: None,
            now: Duration::ZERO,
            queue: BinaryHeap::new(),
            events: Vec::new(),
            vacant: Vec::new(),
            sequence: 0,
            effects: Vec::new(),
            story: Story::new(setup.trace),
            setup,
        }
    }

    /// How long it has existed.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// Of everything that has happened.
    pub fn digest(&self) -> u64 {
        self.story.digest
    }

    /// Adds a line to the trace.
    pub fn tell(&mut self, what: Arguments) {
        self.story.tell(self.now, what);
    }

    fn detail(&mut self, what: Arguments) {
        if self.story.trace == Trace::Everything {
            self.tell(what);
        }
    }

    /// Counts a fault, and tells of it.
    pub fn inject(&mut self, fault: Fault, whom: Arguments) {
        self.tally.inject(fault);
        self.story.absorb(fault as u64);
        self.tell(format_args!("!! {}: {whom}", <&str>::from(fault)));
    }

    /// Lets time pass until `limit`, or until there is a new response or note for someone to act on.
    pub fn advance(&mut self, limit: Duration) {
        let news = (self.responses.len(), self.notes.len());
        while let Some(&Reverse(turn)) = self.queue.peek().filter(|next| next.0.time() <= limit) {
            self.queue.pop();
            self.vacant.push(turn.slot());
            self.now = turn.time();
            let (me, event) = self.events[turn.slot()].take().expect("each event is queued once");
            self.story.absorb(self.now.as_nanos() as u64 ^ u64::from(me.0) << 56);
            self.handle(me, event);
            if news != (self.responses.len(), self.notes.len()) {
                return;
            }
        }
        self.now = self.now.max(limit);
    }

    /// Makes a call as a client would. The response turns up in [`responses`](Self::responses).
    pub fn call(&mut self, me: ReplicaId, call: Call) -> Ticket {
        let (ticket, limit) = (self.history.begin(me, call.clone()), self.now + self.time_limit());
        self.tell(format_args!("call {} to r{me}: {}", ticket.0, Brief(&call)));
        if let Call::Write(request) = &call {
            self.stopwatch.observe_sent(request.id(), self.now);
        }
        let Some(process) = &mut self.machine(me).process else {
            self.reply(ticket, Err(Refusal::Unavailable(Unavailability::Disconnected)));
            return ticket;
        };
        process.calls.insert(ticket, (!matches!(call, Call::StateHash | Call::Scrub)).then_some(limit));
        self.schedule(Duration::ZERO, me, Event::Input(Input::Call(ticket, call)));
        ticket
    }

    /// Tells a replica that the caller of a read has gone.
    pub fn cancel_read(&mut self, me: ReplicaId, ticket: Ticket) {
        self.schedule(Duration::ZERO, me, Event::Input(Input::CancelRead(ticket)));
    }

    /// A replica's patience, with allowance for a slow clock.
    fn time_limit(&self) -> Duration {
        self.setup.tuning.patience * 9 / 8 + millis(100)
    }

    fn schedule(&mut self, delay: Duration, me: ReplicaId, event: Event) {
        self.sequence += 1;
        ensure!(self.sequence < Self::EVENT_LIMIT, Promise::Live, "the cluster is busy without end");
        let slot = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[slot] = Some((me, event));
        self.queue.push(Reverse(Turn::new(self.now + delay, self.sequence, slot)));
    }

    fn handle(&mut self, me: ReplicaId, event: Event) {
        let Some(process) = &mut self.machines[me.index()].process else { return };
        match (&mut process.pause, event) {
            (Some(pause), event) => pause.backlog.push(event),
            (None, Event::Wake) if process.alarm == Some(self.now) => {
                process.alarm = None;
                self.poll(me);
            }
            (None, Event::Wake) => {}
            (None, Event::Run(job)) => self.run(me, job),
            (None, Event::Input(input)) => {
                self.feed(me, input);
                // The server polls once for all the inputs that were waiting, so sometimes let more come.
                if self.dice.one_in(8) { self.wake(me, micros(50)) } else { self.poll(me) }
            }
        }
    }

    fn feed(&mut self, me: ReplicaId, input: Input) {
        if let Input::Message(from, message) = &input {
            self.detail(format_args!("r{me} <- r{from} {message:?}"));
        }
        let machine = &mut self.machines[me.index()];
        let Some(process) = &mut machine.process else { return };
        let (now, replica) = (process.now(machine.clock, self.now), &mut process.replica);
        match input {
            Input::Message(from, message) => replica.receive(now, from, message),
            Input::Call(ticket, call) if process.calls.contains_key(&ticket) => {
                replica.call(now, ticket, call)
            }
            Input::Done { boot, lane, done } if boot == machine.boots => {
                let nth = process.busy.iter().position(|&busy| busy == lane).expect("it was handed out");
                process.busy.swap_remove(nth);
                replica.finish(now, *done);
            }
            Input::Disconnected(peer) => replica.disconnected(now, peer),
            Input::CancelRead(ticket) => replica.cancel_reads(&[ticket].into()),
            Input::Retire => replica.retire(now),
            // They were meant for an earlier process.
            Input::Call(..) | Input::Done { .. } => {}
        }
    }

    /// Sees to it that a replica is polled within `delay`.
    fn wake(&mut self, me: ReplicaId, delay: Duration) {
        let time = self.now + delay;
        let Some(process) = &mut self.machine(me).process else { return };
        if process.alarm.is_none_or(|alarm| time < alarm) {
            process.alarm = Some(time);
            self.schedule(delay, me, Event::Wake);
        }
    }

    fn poll(&mut self, me: ReplicaId) {
        let (machine, mut effects) = (&mut self.machines[me.index()], std::mem::take(&mut self.effects));
        let Some(process) = &mut machine.process else { return };
        let now = process.now(machine.clock, self.now);
        self.stopwatch.observe_clock(me, machine.clock);
        let ticks = process.replica.poll(now, &mut effects).0.saturating_sub(now.instant.0).min(1 << 40);
        let wait = Duration::from_nanos(ticks * 1024 / machine.clock.rate) + micros(1);
        // Limits rise with tickets, so only the oldest call that has one need be looked at.
        if let Some((ticket, &Some(limit))) = process.calls.iter().find(|(_, limit)| limit.is_some())
            && limit < self.now
        {
            Promise::Prompt.broken(format_args!("replica {me} has left call {} unanswered", ticket.0));
        }
        process.confirmed |= effects.iter().any(|effect| matches!(effect, Effect::Note(Note::Confirmed(_))));
        if process.confirmed {
            self.truth.observe_confirmed(me);
        }
        let committed = if machine.foreign { Head::GENESIS } else { process.replica.committed() };
        self.truth.observe_commit(me, committed, || {
            let status = process.replica.status();
            if status.role == Role::Backup {
                self.tally.reach(Mark::AcksCountedByBackup);
            }
            status.view
        });
        self.stopwatch.observe_commit(&self.setup, self.truth.commit_position(), self.now);
        for effect in effects.drain(..) {
            self.carry_out(me, effect);
        }
        self.effects = effects;
        self.machine(me).convalesce();
        self.wake(me, wait);
    }

    fn carry_out(&mut self, me: ReplicaId, effect: Effect) {
        match effect {
            Effect::Send(to, message) => self.send(me, ReplicaSet::NONE.with(to), message),
            Effect::Broadcast(receivers, message) => self.send(me, receivers, message),
            Effect::Reply(ticket, response) => {
                let call =
                    self.machine(me).process.as_mut().and_then(|process| process.calls.remove(&ticket));
                ensure!(call.is_some(), Promise::Prompt, "replica {me} answered call {} twice", ticket.0);
                self.reply(ticket, response);
            }
            Effect::Run(job) => self.start_job(me, job),
            Effect::Write(write) => {
                let (disk, separately) = (self.machine(me).disk.clone(), self.setup.separate_flushes);
                let job = write.into_job(move |data| {
                    if separately { disk.write_separately(data) } else { data.perform(&*disk) }
                });
                self.hand_out(me, job);
            }
            Effect::Note(note) => self.note(me, note),
        }
    }

    fn reply(&mut self, ticket: Ticket, response: Response) {
        self.tell(format_args!("call {} gets {}", ticket.0, Brief(&response)));
        self.story.absorb(ticket.0);
        self.history.end(ticket, &response, &mut self.tally);
        self.responses.insert(ticket, response);
    }

    fn rosters(&self, replica: ReplicaId) -> usize {
        let is_roster =
            |file: &&FileName| matches!(file, FileName::Volume(name) if name.kind == VolumeKind::Roster);
        self.drive(replica).medium.list().iter().filter(is_roster).count()
    }

    fn note(&mut self, me: ReplicaId, note: Note) {
        self.tell(format_args!("r{me}: {note}"));
        Mark::of_note(&note).into_iter().for_each(|mark| self.tally.reach(mark));
        if matches!(note, Note::Adopting(_))
            && self.setup.everyone().iter().all(|peer| peer == me || self.rosters(peer) > self.rosters(me))
        {
            self.tally.reach(Mark::AdoptedLackingRosters);
        }
        let some_disk_is_old = !self.those(|machine| machine.is_up() && machine.condition.old).is_empty();
        let machine = &mut self.machines[me.index()];
        match note {
            Note::Confirmed(_) if machine.foreign => {
                Promise::Wary.broken(format_args!("replica {me} counts, with another ledger on its disk"))
            }
            Note::Stopped(reason) => {
                ensure!(machine.foreign, Promise::Live, "replica {me} stopped on its own disk: {reason}")
            }
            // Its disk was too badly damaged to tell whose it was, and is now simply an empty one.
            // But messages from before a recovery can lead an empty one to join what has been superseded.
            Note::Joined(founding) => machine.foreign = self.recovered.is_some_and(|it| it != founding),
            Note::Confirmed(_) => {
                let process = machine.process.as_ref().expect("it has just been polled");
                let (holds, owes) = (process.replica.status().durable, process.committed_at_start);
                ensure!(
                    holds >= owes,
                    Promise::Wary,
                    "replica {me} counts at {holds}, but {owes} was committed before it started"
                );
            }
            Note::DivergedPeer { peer, .. } => {
                let is_forked = machine.foreign || self.machines[peer.index()].foreign;
                ensure!(
                    is_forked,
                    Promise::Live,
                    "replica {me} shut out replica {peer}, whose log is its own"
                );
            }
            Note::Leading { view, start, cold_start } => {
                self.truth.observe_start(view, start);
                if cold_start && some_disk_is_old {
                    self.tally.reach(Mark::ColdStartWithOldDisk);
                }
            }
            Note::Empty | Note::FormattedTooLate => {
                ensure!(machine.condition.empty, Promise::Durable, "replica {me} gave up a sound disk")
            }
            Note::Diverged(position) if !machine.forged => {
                Promise::Convergent.broken(format_args!("replica {me} computed its own books at {position}"));
            }
            _ => {}
        }
        self.notes.push((me, note));
    }

    /// Like the server, runs a job at once if it can be, except now and then, as when the server's loop is busy.
    fn start_job(&mut self, me: ReplicaId, job: Job) {
        let (name, lane) = (job.name(), job.lane());
        let machine = &mut self.machines[me.index()];
        if !job.may_run_inline() || machine.stalled_lanes.contains(&lane) || self.dice.one_in(3) {
            return self.hand_out(me, job);
        }
        machine.disk.drive().take_work();
        let result = job.try_inline();
        let (calls, _) = machine.disk.drive().take_work();
        ensure!(calls == 0, Promise::Prompt, "replica {me} called the disk on its own thread, to {name}");
        match result {
            Ok(done) => {
                let boot = machine.boots;
                machine.process.as_mut().expect("it has just been polled").busy.push(lane);
                self.tally.reach(Mark::JobRunInline);
                self.detail(format_args!("r{me} runs {name} inline"));
                self.schedule(micros(10), me, Event::Input(Input::Done { boot, lane, done: Box::new(done) }));
            }
            Err(job) => {
                self.tally.reach(Mark::InlineJobHandedOut);
                self.hand_out(me, job);
            }
        }
    }

    fn hand_out(&mut self, me: ReplicaId, job: Job) {
        let (number, delay) = (self.sequence, self.dice.about(self.setup.disk_latency));
        let process = self.machine(me).process.as_mut().expect("it has just been polled");
        process.busy.push(job.lane());
        process.jobs.insert(number, job);
        self.schedule(delay, me, Event::Run(number));
    }

    fn run(&mut self, me: ReplicaId, number: u64) {
        let machine = &mut self.machines[me.index()];
        let Some(process) = &mut machine.process else { return };
        let may_start =
            process.jobs.get(&number).is_some_and(|job| !machine.stalled_lanes.contains(&job.lane()));
        let Some(job) = may_start.then(|| process.jobs.remove(&number)).flatten() else { return };
        let (name, lane, boot) = (job.name(), job.lane(), machine.boots);
        if name == "recover" {
            machine.limit_ruin();
        }
        take_bucket_time(&self.buckets);
        let done = Box::new(job.run());
        let bucket_time = take_bucket_time(&self.buckets);

        let mut drive = machine.disk.drive();
        let (calls, blocks) = drive.take_work();
        let (dead, doom) = (drive.dead, machine.doom);
        drop(drive);
        let work = self.setup.disk_latency * calls + self.setup.block_time * blocks;
        // A job's delay is fixed here, so it must not outlast by much a slowness that ends meanwhile.
        let work = (work * machine.slowness).min(work + seconds(2));
        let stall = if calls > 0 { machine.stalled_until.saturating_sub(self.now) } else { Duration::ZERO };
        self.detail(format_args!("r{me} runs {name}, with {calls} calls to the disk"));
        self.observe_disk(me);
        if dead {
            self.inject(Fault::CrashMidWrite, format_args!("r{me}, in {name}"));
            return self.end(me, doom);
        }
        let delay = stall + bucket_time + self.dice.about(work + micros(10));
        self.schedule(delay, me, Event::Input(Input::Done { boot, lane, done }));
    }

    fn observe_disk(&mut self, me: ReplicaId) {
        let mut drive = self.machines[me.index()].disk.drive();
        drive.medium.settled.drain(..).for_each(|bytes| self.truth.observe_durable(me, bytes));
        if let Some(block) = drive.medium.flushed_record.take() {
            self.truth.observe_flushed_record(me, &block);
        }
        let struck = std::mem::take(&mut drive.medium.struck);
        drop(drive);
        struck.into_iter().for_each(|(fault, file)| self.inject(fault, format_args!("r{me}, {file}")));
    }
}

/// The time that calls to the buckets have taken since this was last called.
fn take_bucket_time(buckets: &[Arc<SimulatedBucket>]) -> Duration {
    buckets.iter().map(|bucket| std::mem::take(&mut bucket.service().time_spent)).sum()
}
