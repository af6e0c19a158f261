//! A machine: a disk, two clocks and, at times, a running replica.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use mendlog_base::{Instant, Position, ReplicaId, ReplicaSet, Timestamp};
use mendlog_replica::{
    ArchiveConfig, CallToken, Config, Job, Lane, Now, Rejection, Replica, Status, Unavailability,
};
use parking_lot::MutexGuard;

use super::disk::{Drive, SimulatedDisk};
use super::medium::Medium;
use super::{Input, Outage, World, WorldEvent};
use crate::{Fault, Mark, Rng, millis};

/// The start of 2027.
const EPOCH: Duration = Duration::from_secs(1_798_761_600);

pub struct Machine {
    pub disk: Arc<SimulatedDisk>,
    pub clock: Clock,
    pub condition: Condition,
    /// How many times longer than usual its disk takes.
    pub slowness: u32,
    /// No call to its disk returns before this.
    pub stalled_until: Duration,
    /// What happens when the disk's fuse burns down.
    pub doom: Ending,
    /// A script has forged its state machine, so it is right to find that they differ from the
    /// others'.
    pub forged: bool,
    /// Its disk holds another ledger than the cluster's, so it must never count, answer or be
    /// believed.
    pub foreign: bool,
    pub(super) stalled_lanes: Vec<Lane>,
    pub(super) process: Option<Process>,
    pub(super) boots: u64,
}

/// What the world has done to a disk that the contract puts a limit on. It lasts until the replica
/// has been confirmed and has a whole record again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Condition {
    /// It may have silently forgotten something.
    pub old: bool,
    /// It may be blank, or damaged beyond repair.
    pub empty: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The process dies. Its unflushed writes stay unflushed, and its peers see their connections
    /// close.
    Kill,
    PowerCut,
}

/// A copy of a disk, to be put back later.
#[derive(Clone)]
pub struct Image {
    pub medium: Medium,
    pub condition: Condition,
}

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// The monotonic clock's ticks in 1,024 of the world's.
    pub rate: u64,
    /// Nanoseconds by which the wall clock is ahead.
    pub skew: i64,
}

pub(super) struct Process {
    pub(super) replica: Replica,
    pub(super) started: Duration,
    pub(super) origin: Instant,
    pub(super) committed_at_start: Position,
    pub(super) confirmed: bool,
    /// When it is next to be polled.
    pub(super) alarm: Option<Duration>,
    /// Handed out and not yet run.
    pub(super) jobs: BTreeMap<u64, Job>,
    /// The lanes of the jobs whose results it has yet to be given.
    pub(super) busy: Vec<Lane>,
    /// Unanswered calls, and for those with a time limit, when it ends.
    pub(super) calls: BTreeMap<CallToken, Option<Duration>>,
    pub(super) pause: Option<Pause>,
}

pub(super) struct Pause {
    since: Duration,
    pub(super) backlog: Vec<WorldEvent>,
}

impl Clock {
    pub const TRUE: Self = Self {
        rate: 1024,
        skew: 0,
    };

    pub fn wall(&self, now: Duration) -> Timestamp {
        Timestamp(
            (Timestamp(0) + EPOCH + now)
                .0
                .saturating_add_signed(self.skew),
        )
    }
}

impl Process {
    pub(super) fn now(&self, clock: Clock, now: Duration) -> Now {
        let ticks = (now - self.started).as_nanos() as u64 * clock.rate / 1024;
        Now {
            instant: Instant(self.origin.0 + ticks),
            wall: clock.wall(now),
        }
    }
}

impl Machine {
    pub(super) fn new(rng: Rng) -> Self {
        Self {
            disk: Arc::new(SimulatedDisk::new(Medium::default(), rng)),
            clock: Clock::TRUE,
            condition: Condition::default(),
            slowness: 1,
            stalled_until: Duration::ZERO,
            doom: Ending::PowerCut,
            forged: false,
            foreign: false,
            stalled_lanes: Vec::new(),
            process: None,
            boots: 0,
        }
    }

    pub fn is_up(&self) -> bool {
        self.process.is_some()
    }

    /// How many times its replica has been started.
    pub fn boots(&self) -> u64 {
        self.boots
    }

    /// Up, and not paused.
    pub fn is_running(&self) -> bool {
        self.process
            .as_ref()
            .is_some_and(|process| process.pause.is_none())
    }

    pub fn is_confirmed(&self) -> bool {
        self.process
            .as_ref()
            .is_some_and(|process| process.confirmed)
    }

    pub fn status(&self) -> Option<Status> {
        Some(self.process.as_ref()?.replica.status())
    }

    pub fn image(&self) -> Image {
        Image {
            medium: self.disk.drive().medium.clone(),
            condition: self.condition,
        }
    }

    /// A power cut may destroy the superblock in flight on any number of disks, and a replica must
    /// make up for that. If its superblock or log has other damage as well, it may have to count as
    /// empty, which the contract limits. So on a disk that is not within that limit, the write is
    /// then taken to have been merely dropped.
    pub(super) fn limit_ruin(&mut self) {
        let medium = &mut self.disk.drive().medium;
        if medium.ruins_writes && !self.condition.empty && medium.has_damage_besides_ruin() {
            medium.undo_ruin_of_superblock();
        }
    }

    /// Lets a disk's condition lapse once the replica has made up for it.
    pub(super) fn convalesce(&mut self) {
        let Some(process) = self
            .process
            .as_ref()
            .filter(|_| self.condition != Condition::default())
        else {
            return;
        };
        let drive = self.disk.drive();
        let at_rest = !process.busy.contains(&Lane::Superblock) && drive.lies.is_empty();
        if process.confirmed && at_rest && drive.medium.superblock_is_whole() {
            self.condition = Condition::default();
        }
    }
}

impl World {
    pub fn machine(&mut self, replica: ReplicaId) -> &mut Machine {
        &mut self.machines[replica.index()]
    }

    pub fn drive(&self, replica: ReplicaId) -> MutexGuard<'_, Drive> {
        self.machines[replica.index()].disk.drive()
    }

    pub fn those(&self, test: impl Fn(&Machine) -> bool) -> ReplicaSet {
        self.setup
            .everyone()
            .iter()
            .filter(|replica| test(&self.machines[replica.index()]))
            .collect()
    }

    /// Starts a replica, unless it is up already.
    pub fn start(&mut self, me: ReplicaId) {
        if self.machine(me).is_up() {
            return;
        }
        self.tell(format_args!("r{me} starts"));
        let buckets = self.buckets.iter().map(|bucket| bucket.link(me)).collect();
        let archive = ArchiveConfig {
            buckets,
            keep: self.setup.keep,
        };
        let config = Config {
            cluster: self.setup.cluster(),
            me,
            tuning: self.setup.tuning.clone(),
            archive,
        };
        let (seed, origin) = (self.rng.any(), Instant(self.rng.scale(0..=1 << 50)));
        let machine = &mut self.machines[me.index()];
        let now = Now {
            instant: origin,
            wall: machine.clock.wall(self.now),
        };
        machine.limit_ruin();
        let replica =
            Replica::open(config, machine.disk.clone(), seed, now).unwrap_or_else(|error| {
                panic!("replica {me} would not start on its own disk: {error}")
            });
        machine.disk.drive().take_work();
        machine.boots += 1;
        machine.process = Some(Process {
            replica,
            started: self.now,
            origin,
            committed_at_start: self.truth.commit_position(),
            confirmed: false,
            alarm: None,
            jobs: BTreeMap::new(),
            busy: Vec::new(),
            calls: BTreeMap::new(),
            pause: None,
        });
        if machine.disk.drive().dead {
            let doom = machine.doom;
            self.inject(Fault::CrashMidWrite, format_args!("r{me}, in its start"));
            return self.end(me, doom);
        }
        self.poll(me);
    }

    /// Ends a replica in the middle of whatever it is doing. A power cut also strikes a machine
    /// whose replica is already down.
    pub fn end(&mut self, me: ReplicaId, ending: Ending) {
        let process = self.machine(me).process.take();
        if let Some(process) = process {
            self.tell(format_args!("r{me} ends: {ending:?}"));
            let early_answers = process.replica.status().counters.early_answers;
            self.coverage
                .reach_times(Mark::WriteAnsweredByBackup, early_answers);
            let machine = &self.machines[me.index()];
            for job in process
                .jobs
                .into_values()
                .filter(|job| !machine.stalled_lanes.contains(&job.lane()))
            {
                // Each was on its own thread, and had got somewhere.
                (machine.disk.drive().fuse, machine.disk.drive().dead) =
                    (Some(self.rng.below(6) as u32), false);
                job.run();
            }
            process.calls.into_keys().for_each(|token| {
                self.reply(
                    token,
                    Err(Rejection::Unavailable(Unavailability::Disconnected)),
                )
            });
            for peer in self
                .setup
                .everyone()
                .without(me)
                .iter()
                .filter(|_| ending == Ending::Kill)
            {
                let delay = self.rng.span(self.setup.network_latency, millis(20));
                if !self.network.link(me, peer).cut {
                    self.schedule(delay, peer, WorldEvent::Input(Input::Disconnected(me)));
                }
            }
        }
        {
            let drive = &mut *self.drive(me);
            drive.fuse = None;
            drive.dead = false;
            if ending == Ending::PowerCut {
                drive.medium.lose_power(&mut drive.rng);
            }
        }
        self.observe_disk(me);
    }

    /// Has calls to a replica's disk fail, until [`Drive::outage`] is cleared or the outage has run
    /// its course.
    pub fn begin_outage(&mut self, me: ReplicaId, outage: Outage) {
        self.inject(outage.fault(), format_args!("r{me}, {outage:?}"));
        self.drive(me).outage = Some(outage);
    }

    /// Tells a replica that a peer's connection has closed, as it might an old one's long after.
    pub fn hint_disconnected(&mut self, me: ReplicaId, peer: ReplicaId) {
        self.schedule(
            Duration::ZERO,
            me,
            WorldEvent::Input(Input::Disconnected(peer)),
        );
    }

    /// Tells a replica that it is about to be stopped.
    pub fn retire(&mut self, me: ReplicaId) {
        self.schedule(Duration::ZERO, me, WorldEvent::Input(Input::Retire));
    }

    pub fn pause(&mut self, me: ReplicaId) {
        let since = self.now;
        if let Some(process) = &mut self.machine(me).process {
            process.pause.get_or_insert(Pause {
                since,
                backlog: Vec::new(),
            });
            self.tell(format_args!("r{me} is paused"));
        }
    }

    /// A paused process finds that time has passed; a paused virtual machine may not even know
    /// that.
    pub fn resume(&mut self, me: ReplicaId, clock_stood_still: bool) {
        let (now, patience) = (self.now, self.time_limit());
        let Some(process) = &mut self.machine(me).process else {
            return;
        };
        let Some(Pause { since, backlog }) = process.pause.take() else {
            return;
        };
        if clock_stood_still {
            process.started += now - since;
        }
        process
            .calls
            .values_mut()
            .flatten()
            .for_each(|limit| *limit = now + patience);
        process.alarm = None;
        self.tell(format_args!("r{me} resumes"));
        // Its threads wake in no particular order.
        for event in backlog {
            let delay = self.rng.span(Duration::ZERO, millis(1));
            self.schedule(delay, me, event);
        }
        self.wake(me, millis(1));
    }

    /// Keeps a replica's jobs of one lane from starting, or lets them go again.
    pub fn stall(&mut self, me: ReplicaId, lane: Lane, stalled: bool) {
        let machine = self.machine(me);
        machine.stalled_lanes.retain(|&other| other != lane);
        machine.stalled_lanes.extend(stalled.then_some(lane));
        let waiting: Vec<u64> = machine
            .process
            .iter()
            .flat_map(|process| process.jobs.keys())
            .copied()
            .collect();
        waiting
            .into_iter()
            .for_each(|job| self.schedule(Duration::ZERO, me, WorldEvent::Run(job)));
    }

    /// Cuts the power, and leaves a blank disk.
    pub fn wipe(&mut self, me: ReplicaId) {
        self.end(me, Ending::PowerCut);
        self.inject(Fault::WipedDisk, format_args!("r{me}"));
        self.drive(me).medium = Medium::default();
        self.machine(me).condition.empty = true;
        self.machine(me).foreign = false;
    }

    /// Cuts the power, and leaves a newly formatted disk. Once the cluster is founded, that is an
    /// empty one.
    pub fn format(&mut self, me: ReplicaId) {
        self.end(me, Ending::PowerCut);
        self.inject(Fault::MistakenFormat, format_args!("r{me}"));
        let disk = SimulatedDisk::new(Medium::default(), Rng::new(0));
        mendlog_replica::format(&disk, &self.setup.cluster(), me, self.rng.any())
            .expect("a blank disk can be formatted");
        self.drive(me).medium = disk.drive().medium.clone();
        self.machine(me).condition.empty = true;
        self.machine(me).foreign = false;
    }

    /// Cuts the power, and mounts a disk that holds another ledger. To the cluster that is no
    /// better than an empty one.
    pub fn mount_foreign(&mut self, me: ReplicaId, image: &Image) {
        self.end(me, Ending::PowerCut);
        self.inject(Fault::ForeignDisk, format_args!("r{me}"));
        self.drive(me).medium = image.medium.clone();
        self.machine(me).condition.empty = true;
        self.machine(me).foreign = true;
    }

    /// Cuts the power, and leaves the disk as it was when the image was taken.
    pub fn roll_back(&mut self, me: ReplicaId, image: &Image) {
        self.end(me, Ending::PowerCut);
        self.inject(Fault::RolledBackDisk, format_args!("r{me}"));
        self.drive(me).medium = image.medium.clone();
        self.machine(me).condition = Condition {
            old: true,
            ..image.condition
        };
        self.machine(me).foreign = false;
    }
}
