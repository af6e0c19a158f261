//! One replica's machine: a disk, a wall clock, a monotonic clock and, while it is up, a process.
//!
//! This module also has the [`World`]'s operations on machines, such as starting, crashing and
//! pausing a replica, or replacing its disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use mendlog_base::{Instant, Level, Position, ReplicaId, ReplicaSet};
use mendlog_replica::{
    ArchiveConfig, CallToken, Config, EpochReplay, Job, Lane, Now, OpenError, Rejection,
    ReplayFailure, ReplayRoom, Replica, Status, Unavailability, Uptime, WatermarkFile,
};
use parking_lot::MutexGuard;

use super::members::KeyOfPlace;
use super::write_order::WriteOrder;
use super::{Input, World, WorldEvent};
use crate::{Clock, Drive, Fault, KEY_SEED, Mark, Medium, Outage, Rng, SimulatedDisk, millis};

/// The hardware of one replica, and its process if that is up.
pub struct Machine {
    /// The machine's disk, which survives crashes.
    pub disk: Arc<SimulatedDisk>,
    /// The drift and skew of the machine's clocks.
    pub clock: Clock,
    /// Whether its wall clock has ever been set forward.
    pub(crate) has_stepped_forward: bool,
    /// Whether a fault has rolled the disk back or left it empty.
    pub condition: DiskCondition,
    /// How many times longer than usual the machine's disk operations take.
    pub slowness: u32,
    /// The time that each flush takes besides.
    pub flush_time: Duration,
    /// No disk operation on this machine completes before this simulated time.
    pub stalled_until: Duration,
    /// When the disk will have moved the blocks of the jobs so far, if they share its bandwidth.
    pub(super) busy_until: Duration,
    /// How the replica crashes when [`Drive::crash_after_ops`] runs out.
    pub crash_kind: CrashKind,
    /// Whether a test has deliberately corrupted this replica's state machine. The replica is then
    /// allowed to report that its checkpoint differs from its peers'.
    pub forged: bool,
    /// Whether the disk holds another ledger. If so, the replica must never count toward a quorum
    /// or answer a call.
    pub foreign: bool,
    /// Whether its note of cold starts has gone back to an earlier one, while its superblock has not.
    /// That can make a start wait, but the disk does not count toward the limit on old ones.
    pub has_old_lineage: bool,
    /// Whether it has started on a damaged superblock, and has not caught up since.
    pub(crate) has_lost_a_superblock: bool,
    /// The watermark on the machine's system disk. By default none is kept.
    pub watermark: WatermarkFile,
    /// The rest of its state directory, which counts if [`Setup::has_machine_ids`](crate::Setup::has_machine_ids).
    pub identity: Identity,
    /// A digest of the addresses with which the replica runs from its next start.
    pub environment: u64,
    /// The release that is installed, which the replica runs from its next start.
    pub offered: Level,
    pub(super) stalled_lanes: Vec<Lane>,
    pub(super) process: Option<Process>,
    pub(super) boots: u64,
    /// `None` from a power cut until the next start.
    kernel: Option<Kernel>,
}

/// What a simulated state directory says of its machine.
#[derive(Clone, Copy, Debug, Default)]
pub struct Identity {
    /// Tells apart the machines that one member has been started on. The first is 0.
    pub number: u64,
    /// Stands for the peer name that the replica has from its next start.
    pub name: u64,
    /// The latest founding for which the machine has been sealed.
    pub sealed: Option<mendlog_replica::Founding>,
    /// The number of the member's own machine, while it runs on another.
    pub(super) home: Option<u64>,
    /// The name with which its process was started.
    pub(super) running_as: u64,
    /// The founding that the machine last served, and its name at that time.
    pub(super) served_as: Option<(mendlog_replica::Founding, u64)>,
}

impl Identity {
    /// The founding that the machine last served.
    pub fn served(&self) -> Option<mendlog_replica::Founding> {
        self.served_as.map(|it| it.0)
    }

    /// Whether the member's files have been copied to a machine that must not count.
    pub fn is_copy(&self) -> bool {
        self.home.is_some()
    }
}

/// A machine's operating system, whose monotonic clock outlasts a process.
#[derive(Clone, Copy)]
struct Kernel {
    id: u64,
    /// What its clock read at the simulated time `started`.
    origin: Instant,
    started: Duration,
}

/// Whether a disk has been rolled back or emptied. The guarantees tolerate only a few such disks at
/// once. The condition ends when the replica has caught up and has an intact superblock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskCondition {
    /// The disk may have been rolled back, without the replica being able to tell.
    pub old: bool,
    /// The disk may be blank, or damaged beyond repair.
    pub empty: bool,
}

/// How a replica's process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashKind {
    /// The process is killed. Its unflushed writes stay in the page cache, and its peers see their
    /// connections close.
    Kill,
    /// The machine loses power. Unflushed writes may be lost or torn, and its peers notice only
    /// silence.
    PowerCut,
}

/// A copy of a disk, which can be restored later.
#[derive(Clone)]
pub struct Image {
    /// The disk's contents.
    pub medium: Medium,
    /// The disk's condition when it was copied.
    pub condition: DiskCondition,
}

/// A running replica, and the state that the server would keep around it.
pub(super) struct Process {
    pub(super) replica: Replica,
    /// The replica's boot ID when it was last polled.
    pub(super) boot: u64,
    pub(super) key: Arc<KeyOfPlace>,
    pub(super) offered: Level,
    pub(super) started: Duration,
    /// What the replica's monotonic clock read when the process started.
    pub(super) origin: Instant,
    /// The cluster's commit position when the process started. The replica must hold the log up to
    /// this position before it may count as caught up.
    pub(super) committed_at_start: Position,
    pub(super) caught_up: bool,
    /// When the replica is next to be polled.
    pub(super) next_poll: Option<Duration>,
    /// Jobs that have been scheduled but have not run yet, by number, each with the time at which it
    /// was handed out.
    pub(super) jobs: BTreeMap<u64, (Job, Duration)>,
    pub(super) write_order: WriteOrder,
    /// The lane of each job whose result the replica has not received yet.
    pub(super) busy: Vec<Lane>,
    /// The unanswered calls, each with the simulated time by which the replica must answer it.
    /// Scrubs and state hashes have no deadline.
    pub(super) calls: BTreeMap<CallToken, Option<Duration>>,
    pub(super) pause: Option<Pause>,
}

/// The state of a frozen process, with the events that have arrived for it meanwhile.
pub(super) struct Pause {
    since: Duration,
    pub(super) backlog: Vec<WorldEvent>,
}

impl Process {
    pub(super) fn votes(&self) -> bool {
        self.caught_up && self.replica.roster().is_seat(self.replica.place())
    }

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
            has_stepped_forward: false,
            condition: DiskCondition::default(),
            slowness: 1,
            flush_time: Duration::ZERO,
            stalled_until: Duration::ZERO,
            busy_until: Duration::ZERO,
            crash_kind: CrashKind::PowerCut,
            forged: false,
            foreign: false,
            has_old_lineage: false,
            has_lost_a_superblock: false,
            watermark: Default::default(),
            identity: Default::default(),
            environment: 0,
            offered: Level::NEWEST,
            stalled_lanes: Vec::new(),
            process: None,
            boots: 0,
            kernel: None,
        }
    }

    /// Sets the wall clock forward, or back if `nanoseconds` is negative.
    pub(crate) fn step_clock(&mut self, nanoseconds: i64) {
        self.clock.skew += nanoseconds;
        self.has_stepped_forward |= nanoseconds > 0;
    }

    /// Sets the wall clock to real time.
    pub(crate) fn correct_clock(&mut self) {
        self.step_clock(-self.clock.skew);
    }

    /// Whether this machine's replica has a process, paused or not.
    pub fn is_up(&self) -> bool {
        self.process.is_some()
    }

    /// How many times this machine's replica has been started.
    pub fn boots(&self) -> u64 {
        self.boots
    }

    /// Whether this machine's replica is up and not paused.
    pub fn is_running(&self) -> bool {
        self.process
            .as_ref()
            .is_some_and(|process| process.pause.is_none())
    }

    /// Whether the machine's replica is up, and has caught up since it started, so that it counts
    /// toward quorums.
    pub fn is_caught_up(&self) -> bool {
        self.process
            .as_ref()
            .is_some_and(|process| process.caught_up)
    }

    /// Whether it has caught up in a seat, as far as it knows.
    pub fn votes(&self) -> bool {
        self.process.as_ref().is_some_and(Process::votes)
    }

    /// The members' addresses that this machine's replica knows, or `None` if it is down.
    pub fn addresses(&self) -> Option<&mendlog_base::Addresses> {
        Some(self.process.as_ref()?.replica.addresses())
    }

    /// The status of this machine's replica, or `None` if the replica is down.
    pub fn status(&self) -> Option<Status> {
        Some(self.process.as_ref()?.replica.status())
    }

    /// How many members the running replica would pack a batch for.
    pub fn packed_links(&self) -> Option<usize> {
        Some(self.process.as_ref()?.replica.members_to_pack_for().len())
    }

    /// Copies this machine's disk as it is now, including its unflushed writes.
    pub fn image(&self) -> Image {
        Image {
            medium: self.disk.drive().medium.clone(),
            condition: self.condition,
        }
    }

    /// Keeps the combination of faults within the guarantees. Call this before a replica reads its
    /// superblock.
    ///
    /// A power cut may destroy the superblock that is being written on any number of disks, and
    /// replicas must recover from that alone. But if a disk's superblock or log has other damage
    /// too, the replica may have to start as empty, which the guarantees allow for only a few
    /// replicas. So unless this disk is already counted as empty, the destroyed superblock slot is
    /// restored to its previous contents.
    pub(super) fn limit_destroyed_writes(&mut self) {
        let medium = &mut self.disk.drive().medium;
        if medium.destroys_writes
            && !self.condition.empty
            && medium.has_damage_besides_destroyed_writes()
        {
            medium.undo_destroyed_superblock_writes();
        }
    }

    /// Clears the disk's [`DiskCondition`] once the replica is caught up and its superblock is
    /// intact. It waits while a superblock job is in progress or a disk fault is armed, since the
    /// superblock could still be damaged then.
    pub(super) fn clear_condition_if_recovered(&mut self) {
        let is_caught_up = self.process.as_ref().is_some_and(|it| it.caught_up);
        self.has_old_lineage &= !is_caught_up;
        self.has_lost_a_superblock &= !is_caught_up;
        let Some(process) = self
            .process
            .as_ref()
            .filter(|_| self.condition != DiskCondition::default())
        else {
            return;
        };
        let drive = self.disk.drive();
        let at_rest = !process.busy.contains(&Lane::Superblock) && drive.armed_faults.is_empty();
        if process.caught_up && at_rest && drive.medium.superblock_is_whole() {
            // A standby will take any seat as an empty replica.
            self.condition = DiskCondition {
                old: false,
                empty: !process.votes(),
            };
        }
    }
}

/// The scratch disk for a replay, which has no faults.
#[derive(Debug)]
struct MemoryScratch {
    room: Option<ReplayRoom>,
}

impl mendlog_replica::Scratch for MemoryScratch {
    fn recompute(&self, replay: EpochReplay<'_>) -> Result<(), ReplayFailure> {
        mendlog_offline::restore::recompute_epoch(replay)
    }

    fn room(&self) -> std::io::Result<ReplayRoom> {
        self.room.ok_or(std::io::ErrorKind::OutOfMemory.into())
    }

    fn open(&self, _: u64) -> std::io::Result<Arc<dyn mendlog_store::Disk>> {
        Ok(Arc::new(mendlog_store::MemoryDisk::default()))
    }

    fn clear(&self) {}
}

impl World {
    /// A replica's machine.
    pub fn machine(&mut self, replica: ReplicaId) -> &mut Machine {
        &mut self.machines[replica.index()]
    }

    /// Locks the state of a replica's disk.
    pub fn drive(&self, replica: ReplicaId) -> MutexGuard<'_, Drive> {
        self.machines[replica.index()].disk.drive()
    }

    /// The replicas whose machines pass `test`.
    pub fn those(&self, test: impl Fn(&Machine) -> bool) -> ReplicaSet {
        self.setup
            .everyone()
            .iter()
            .filter(|replica| test(&self.machines[replica.index()]))
            .collect()
    }

    /// Moves the disk of a replica that is down to a machine that has been up for `uptime`.
    pub fn move_to_machine(&mut self, me: ReplicaId, uptime: Duration) {
        assert!(!self.machine(me).is_up());
        self.machine(me).kernel = Some(Kernel {
            id: self.rng.any(),
            origin: Instant(0) + uptime,
            started: self.now,
        });
    }

    /// Moves a machine's monotonic clock forward, whether or not its replica is up.
    pub fn advance_monotonic_clock(&mut self, me: ReplicaId, by: Duration) {
        let machine = self.machine(me);
        if let Some(kernel) = &mut machine.kernel {
            kernel.origin = kernel.origin + by;
        }
        if let Some(process) = &mut machine.process {
            process.origin = process.origin + by;
        }
    }

    /// Whether some replica has heard, within this time, that a peer has yet to read its disk.
    pub(crate) fn has_heard_of_unread_disk_within(&self, time: Duration) -> bool {
        self.unread_disk_heard_at
            .is_some_and(|at| self.now - at < time)
    }

    /// Starts a replica, unless it is up already.
    pub fn start(&mut self, me: ReplicaId) {
        if self.machine(me).is_up() {
            return;
        }
        self.trace(format_args!("r{me} starts"));
        let buckets = self.buckets.iter().filter(|_| !self.omits_archive);
        let buckets = Vec::from_iter(buckets.map(|bucket| bucket.link(me)));
        let anchor = self.anchor.as_ref().filter(|_| buckets.len() == 2);
        let archive = ArchiveConfig {
            buckets,
            keep: self.setup.keep,
            scratch: Some(Arc::new(MemoryScratch {
                room: self.replay_room,
            })),
            addresses: Some(mendlog_archive::Addresses {
                replica: me.0,
                peer: format!("r{me}-{}:7500", self.machines[me.index()].identity.name),
                client: None,
            }),
            anchor: anchor.map(|it| it.link(me)),
        };
        let offered = self.machine(me).offered;
        let seed = self.rng.any();
        let origin = Instant(self.rng.scale(0..=1 << 50));
        let machine = &mut self.machines[me.index()];
        let kernel = *machine.kernel.get_or_insert(Kernel {
            id: seed,
            origin,
            started: self.now,
        });
        let ticks = (self.now - kernel.started).as_nanos() as u64 * machine.clock.rate / 1024;
        let key = Arc::<KeyOfPlace>::default();
        let config = Config {
            uptime: Some(Uptime {
                clock: kernel.id,
                offset: (kernel.origin.0 + ticks) as i64 - origin.0 as i64,
            }),
            cluster: self.setup.cluster(),
            me,
            expected_founding: None,
            watermark: match self.machines[me.index()].watermark {
                WatermarkFile::NotKept if self.setup.keeps_watermarks => WatermarkFile::Kept(None),
                file => file,
            },
            machine: self.machine_config(me),
            environment: self.machine(me).environment,
            tuning: self.setup.tuning.clone(),
            archive,
            key_seed: KEY_SEED,
            hash_seed: mendlog_replica::HashSeed(!seed),
            offered,
            receipt_key: key.clone(),
        };
        let machine = &mut self.machines[me.index()];
        let now = Now {
            instant: origin,
            wall: machine.clock.wall(self.now),
        };
        machine.limit_destroyed_writes();
        let replica = match Replica::open(config, machine.disk.clone(), seed, now) {
            Ok(replica) => replica,
            Err(OpenError::Level { required, .. }) => {
                self.trace(format_args!(
                    "r{me} refuses to start without level {required}"
                ));
                self.observe_outdated(me, required);
                return self.roll_outdated_forward();
            }
            Err(OpenError::Superseded(by)) if self.may_be_superseded(me, by) => {
                return self.trace(format_args!("r{me} refuses to start, replaced by {by}"));
            }
            Err(error) => panic!("replica {me} would not start on its own disk: {error}"),
        };
        machine.disk.drive().take_work();
        let is_whole = machine.disk.drive().medium.superblock_is_whole();
        machine.has_lost_a_superblock |= !is_whole;
        machine.boots += 1;
        machine.process = Some(Process {
            replica,
            boot: seed,
            key,
            offered,
            started: self.now,
            origin,
            committed_at_start: self.truth.commit_position(),
            caught_up: false,
            next_poll: None,
            jobs: BTreeMap::new(),
            write_order: WriteOrder::default(),
            busy: Vec::new(),
            calls: BTreeMap::new(),
            pause: None,
        });
        self.observe_release(me, offered);
        let machine = self.machine(me);
        if machine.disk.drive().dead {
            let crash_kind = machine.crash_kind;
            self.inject(Fault::CrashMidWrite, format_args!("r{me}, in its start"));
            return self.end(me, crash_kind);
        }
        self.poll(me);
    }

    /// Crashes a replica in the middle of whatever it is doing. A power cut also affects the disk
    /// of a replica that is already down.
    pub fn end(&mut self, me: ReplicaId, crash_kind: CrashKind) {
        let process = self.machine(me).process.take();
        let was_up = process.is_some();
        if let Some(process) = process {
            self.trace(format_args!("r{me} ends: {crash_kind:?}"));
            let counters = process.replica.status().counters;
            self.coverage
                .reach_times(Mark::WriteAnsweredByBackup, counters.early_answers);
            self.coverage
                .reach_times(Mark::RepairedFromArchive, counters.blocks_from_archive);
            self.coverage
                .reach_times(Mark::OldReadAnswered, counters.old_reads);
            let machine = &self.machines[me.index()];
            for job in process
                .jobs
                .into_values()
                .map(|(job, _)| job)
                .filter(|job| !machine.stalled_lanes.contains(&job.lane()))
            {
                // In the server, jobs run on their own threads and may be partway through at a
                // crash. To imitate that, run each pending job, but let only its first few disk
                // operations succeed.
                (
                    machine.disk.drive().crash_after_ops,
                    machine.disk.drive().dead,
                ) = (Some(self.rng.below(6) as u32), false);
                job.run();
            }
            // The interrupted jobs may have uploaded to the archive. Check those uploads now,
            // because the check depends on the replica's disk, and a later fault may replace the
            // disk.
            self.check_archive();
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
                .filter(|_| crash_kind == CrashKind::Kill)
            {
                let delay = self.rng.span(self.setup.network_latency, millis(20));
                if !self.network.link(me, peer).cut {
                    self.schedule(delay, peer, WorldEvent::Input(Input::Disconnected(me)));
                }
            }
        }
        {
            let drive = &mut *self.drive(me);
            drive.crash_after_ops = None;
            drive.dead = false;
            if crash_kind == CrashKind::PowerCut {
                drive.medium.lose_power(&mut drive.rng);
            }
        }
        if crash_kind == CrashKind::PowerCut {
            self.machine(me).kernel = None;
        }
        self.observe_disk(me, was_up);
    }

    /// Makes operations on a replica's disk fail, until [`Drive::outage`] is cleared or the outage
    /// ends by itself.
    pub fn begin_outage(&mut self, me: ReplicaId, outage: Outage) {
        self.inject(outage.fault(), format_args!("r{me}, {outage:?}"));
        self.drive(me).outage = Some(outage);
    }

    /// Tells a replica that a peer's connection has closed, although the peer may be up. This
    /// imitates the server reporting the close of an old connection late.
    pub fn hint_disconnected(&mut self, me: ReplicaId, peer: ReplicaId) {
        self.schedule(
            Duration::ZERO,
            me,
            WorldEvent::Input(Input::Disconnected(peer)),
        );
    }

    /// Tells a replica that a peer has refused its certificate. The link between them is not cut by this.
    pub fn hint_certificate_refused(&mut self, me: ReplicaId, peer: ReplicaId) {
        let input = Input::CertificateRefused(peer);
        self.schedule(Duration::ZERO, me, WorldEvent::Input(input));
    }

    /// Tells a replica that it is about to be shut down. If it is the primary, it gives up that
    /// role so that another replica can take over.
    pub fn retire(&mut self, me: ReplicaId) {
        self.schedule(Duration::ZERO, me, WorldEvent::Input(Input::Retire));
    }

    /// Freezes a replica's process. Events for it are queued until it is resumed.
    pub fn pause(&mut self, me: ReplicaId) {
        let since = self.now;
        if let Some(process) = &mut self.machine(me).process {
            process.pause.get_or_insert(Pause {
                since,
                backlog: Vec::new(),
            });
            self.trace(format_args!("r{me} is paused"));
        }
    }

    /// Resumes a paused replica. With `clock_stood_still`, its monotonic clock does not count the
    /// pause, as in a suspended virtual machine.
    pub fn resume(&mut self, me: ReplicaId, clock_stood_still: bool) {
        let now = self.now;
        let call_timeout = self.time_limit();
        let machine = self.machine(me);
        let Some(process) = &mut machine.process else {
            return;
        };
        let Some(Pause { since, backlog }) = process.pause.take() else {
            return;
        };
        if clock_stood_still {
            process.started += now - since;
            if let Some(kernel) = &mut machine.kernel {
                kernel.started += now - since;
            }
        }
        process
            .calls
            .values_mut()
            .flatten()
            .for_each(|limit| *limit = now + call_timeout);
        process.next_poll = None;
        if !clock_stood_still {
            process.replica.note_lateness(now - since);
        }
        self.trace(format_args!("r{me} resumes"));
        // A real process's threads wake in no particular order, so shuffle the queued events.
        for event in backlog {
            let delay = self.rng.span(Duration::ZERO, millis(1));
            self.schedule(delay, me, event);
        }
        self.wake(me, millis(1));
    }

    /// Stops a replica's jobs in one lane from starting, or lets them start again.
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

    /// Cuts the power, and replaces the disk with a blank one.
    pub fn wipe(&mut self, me: ReplicaId) {
        self.end(me, CrashKind::PowerCut);
        self.inject(Fault::WipedDisk, format_args!("r{me}"));
        self.drive(me).medium = Medium::default();
        self.machine(me).condition.empty = true;
        self.machine(me).foreign = false;
    }

    /// Cuts the power, and replaces the disk with a newly formatted disk. If the cluster already
    /// exists, the replica must treat such a disk as empty.
    pub fn format(&mut self, me: ReplicaId) {
        self.end(me, CrashKind::PowerCut);
        self.inject(Fault::MistakenFormat, format_args!("r{me}"));
        let disk = SimulatedDisk::new(Medium::default(), Rng::new(0));
        mendlog_offline::format(
            &disk,
            &self.setup.cluster(),
            me,
            self.setup.id_window,
            self.rng.any(),
        )
        .expect("a blank disk can be formatted");
        self.drive(me).medium = disk.drive().medium.clone();
        self.machine(me).condition.empty = true;
        self.machine(me).foreign = false;
    }

    /// Cuts the power, and replaces the disk with a disk that holds another ledger. It counts
    /// toward the limit on how many disks may be empty at once.
    pub fn mount_foreign(&mut self, me: ReplicaId, image: &Image) {
        self.end(me, CrashKind::PowerCut);
        // Check the crashed process's uploads before the disk is replaced. Otherwise the checker
        // would think that they were made from the other ledger's disk.
        self.check_archive();
        self.inject(Fault::ForeignDisk, format_args!("r{me}"));
        self.drive(me).medium = image.medium.clone();
        self.machine(me).condition.empty = true;
        self.machine(me).foreign = true;
    }

    /// Cuts the power, and restores an earlier image of the disk. The disk is marked as rolled back
    /// ([`DiskCondition::old`]).
    ///
    /// Armed faults outlast the rollback. So a disk that counts as empty goes on doing so if
    /// misdirected writes are still waiting for its superblock. That keeps random runs within
    /// `docs/guarantees.md`, by which "empty disks do not count" toward the four that keep serving.
    pub fn roll_back(&mut self, me: ReplicaId, image: &Image) {
        self.end(me, CrashKind::PowerCut);
        self.inject(Fault::RolledBackDisk, format_args!("r{me}"));
        self.drive(me).medium = image.medium.clone();
        let is_threatened = (self.drive(me).armed_faults.iter())
            .any(|it| it.fault == Fault::MisdirectedSuperblockWrites);
        let condition = &mut self.machine(me).condition;
        *condition = DiskCondition {
            old: true,
            empty: image.condition.empty || condition.empty && is_threatened,
        };
        self.machine(me).foreign = false;
    }
}
