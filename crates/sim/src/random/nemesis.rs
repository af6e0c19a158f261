//! The nemesis, which chooses a random run's faults: which kinds, when, on which replicas and for
//! how long. The sibling modules implement the individual faults.
//!
//! Each seed enables only some kinds of fault (swarm testing), because some bugs appear only when a
//! certain fault is absent. Some faults are targeted: at the primary, at a burst of writes, or at a
//! replica that has just reported a risky step such as a new view or a checkpoint.

use std::time::Duration;

use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_replica::{Event, Lane};

use super::archive::BucketFaults;
use super::upgrades::Upgrades;
use crate::{
    Cluster, CrashKind, Fault, Image, Link, Machine, Mark, MessageFaultRates, Messages, Rng,
    SimulatedDisk, World,
};
use crate::{millis, numbers, seconds};

/// The faults that the nemesis injects one at a time, grouped into families. A seed tends to enable
/// or disable a whole family, and a fault that is listed twice is drawn more often. The other kinds
/// of [`Fault`] are applied to messages at random, affect the archive's buckets, or arise from the
/// faults listed here.
#[rustfmt::skip]
const FAULT_FAMILIES: [&[Fault]; 7] = {
    use Fault::*;
    [
        &[BitFlip, GarbledSector, ZeroedBlock, UnreadableSector, DamageOnEveryCopy, MissingFile, TruncatedFile,
          OverlongFile],
        &[LostWrite, MisdirectedWrite, MisdirectedRead, GarbledRead, FailedRead, FailedWrite, FailedFlush, FullDisk],
        &[ReadOutage, UnopenableFiles, UnlistableDirectory, DestroyedWrite, MissingMiddleFile, StraySuperblockSector],
        &[DestroyedSuperblock, LostSuperblockWrites, WipedDisk, RolledBackDisk, RolledBackDisk, RolledBackFiles,
          MisdirectedSuperblockWrites, ErasedLogEnd],
        &[Kill, PowerCut, PowerCut, CrashMidWrite, SharedPowerCut, GracefulShutdown, Pause, ClockJump, SlowDisk, StalledDisk,
          StalledJobs],
        &[Partition, OneWayPartition, FlappingLink, SlowLink, IsolatedPrimary, IsolatedPrimary, HeldMessages,
          HeldMessages, ReplayedMessage],
        &[MistakenFormat, ForeignDisk, ForeignBlocks],
    ]
};
/// The job lanes that can be stalled.
pub(super) const LANES: [Lane; 6] = [
    Lane::Log,
    Lane::Superblock,
    Lane::Apply,
    Lane::Resolve,
    Lane::Read,
    Lane::Background,
];

/// How many earlier images of each disk are kept for rollbacks.
const IMAGES: usize = 5;

/// Injects random faults into a cluster, and schedules the end of each.
pub(super) struct Nemesis {
    /// The source of faults in the archive's buckets. `None` in kinds of run that never have an
    /// archive.
    pub(super) bucket_faults: Option<BucketFaults>,
    /// The simulated operator who installs releases and raises the cluster's compatibility level,
    /// in the runs that have one.
    pub(super) upgrades: Option<Upgrades>,
    /// The operator who changes the members, in the runs that have one.
    pub(super) member_changes: Option<super::member_changes::MemberChanges>,
    pub(super) rng: Rng,
    /// The faults that this seed enables, each repeated in proportion to its probability.
    enabled_faults: Vec<Fault>,
    fault_rates: MessageFaultRates,
    /// The mean time between faults.
    gap: Duration,
    /// The longest that most kinds of transient fault last. A few, such as a stalled disk, draw
    /// their durations separately.
    longest: Duration,
    /// Whether damage may destroy an entry's last intact copy.
    pub(super) may_lose_entries: bool,
    /// For each replica, earlier images of its disk, to which a fault may roll the disk back.
    pub(super) images: Vec<Vec<Image>>,
    /// The disk images of an earlier cluster with the same name, used as foreign disks. They are
    /// created when first needed.
    pub(super) earlier_founding: Vec<Image>,
    /// The replicas whose disks have been given blocks from the earlier cluster in
    /// `earlier_founding`.
    pub(super) given_foreign_blocks: ReplicaSet,
    /// For each loss in a store that a restore has listed, its incarnation and where its blocks end.
    pub(super) listed_losses: Vec<(u64, u64)>,
    /// Whether a restore was planned while a store's listings hid some of the log that it gave up.
    pub(super) has_planned_blindly: bool,
    /// Whether a store denied having some object while the latest plan was made.
    pub(super) was_plan_misled: bool,
    scheduled: Vec<(Duration, Action)>,
}

/// Something that the nemesis (the fault injector) has scheduled for later, usually the end of a
/// fault.
#[derive(PartialEq)]
pub(super) enum Action {
    InjectFault(ReplicaId),
    Kill(ReplicaId),
    Start(ReplicaId),
    Pause(ReplicaId),
    Resume(ReplicaId),
    HealLinks(ReplicaSet, ReplicaSet),
    EndSlowDisk(ReplicaId),
    MakeRoom(ReplicaId),
    EndOutage(ReplicaId),
    Unstall(ReplicaId, Lane),
    Release(Messages),
    DamageUncommittedTail(ReplicaSet),
    ReturnToOwnMachine(ReplicaId),
}

impl Nemesis {
    pub(super) fn draw(mut rng: Rng, replicas: u8) -> Self {
        let mut enabled_faults =
            vec![rng.of(&[Fault::Kill, Fault::PowerCut, Fault::CrashMidWrite])];
        for family in FAULT_FAMILIES {
            let odds = rng.of(&[1, 2, 3, u64::MAX]);
            for &fault in family {
                let weight = if rng.one_in(odds) {
                    rng.scale(1..=4)
                } else {
                    0
                };
                enabled_faults.extend(std::iter::repeat_n(fault, weight as usize));
            }
        }
        let fault_rates = MessageFaultRates {
            loss: rng.of(&[0.0, 0.0, 0.005, 0.03, 0.2]),
            repetition: rng.of(&[0.0, 0.02, 0.02, 0.1]),
            delay: rng.of(&[0.0, 0.0, 0.01, 0.1]),
            garbling: rng.of(&[0.0, 0.0, 0.002]),
        };
        Self {
            bucket_faults: None,
            upgrades: None,
            member_changes: None,
            listed_losses: Vec::new(),
            has_planned_blindly: false,
            was_plan_misled: false,
            enabled_faults,
            fault_rates,
            gap: rng.span(millis(30), millis(600)),
            longest: millis(rng.of(&[100, 600, 600, 3000])),
            may_lose_entries: rng.one_in(6),
            images: vec![Vec::new(); usize::from(replicas)],
            earlier_founding: Vec::new(),
            given_foreign_blocks: ReplicaSet::NONE,
            scheduled: Vec::new(),
            rng,
        }
    }

    /// Injects random faults for `span`. Faults that are still active at the end are left in place.
    pub(super) fn random_faults(&mut self, cluster: &mut Cluster, span: Duration) {
        let mut next = cluster.world.now();
        let end = cluster.world.now() + span;
        let mut heard = cluster.world.replica_events.len();
        cluster.world.trace(format_args!(
            "== random faults, with {:?}",
            self.fault_rates
        ));
        cluster.world.network.fault_rates = self.fault_rates;
        while cluster.world.now() < end {
            let upgrade_due = self.upgrades.as_ref().map_or(end, Upgrades::next_due);
            let change_due = self.member_changes.as_ref().map_or(end, |it| it.due);
            cluster.step(
                self.next_action_due()
                    .min(next)
                    .min(end)
                    .min(upgrade_due)
                    .min(change_due),
            );
            if self
                .member_changes
                .as_mut()
                .is_some_and(|it| it.act(cluster))
                && self.rng.one_in(2)
            {
                next = next.min(
                    cluster.world.now() + self.rng.about(Self::round_trip(&cluster.world) * 2),
                );
            }
            if let Some(upgrades) = &mut self.upgrades {
                upgrades.act(&mut cluster.world);
            }
            let now = cluster.world.now();
            for nth in std::mem::replace(&mut heard, cluster.world.replica_events.len())..heard {
                self.maybe_target_event(&cluster.world, nth);
            }
            if now >= next {
                next = now + self.rng.about(self.gap);
                self.schedule_fault(cluster);
            }
            self.carry_out_due_actions(cluster);
            for replica in cluster.world.those(|machine| !machine.is_up()).iter() {
                if self
                    .scheduled
                    .iter()
                    .all(|(_, action)| *action != Action::Start(replica))
                {
                    // Sometimes restart quickly, so that the new process receives messages meant
                    // for the old one.
                    let longest = self.rng.of(&[self.longest, self.longest, millis(20)]);
                    self.scheduled.push((
                        now + self.rng.span(longest / 64, longest),
                        Action::Start(replica),
                    ));
                }
            }
        }
    }

    /// Runs until `deadline` or until a condition holds. Actions that are already scheduled are
    /// carried out, but no new fault is drawn.
    pub(super) fn pass_time(
        &mut self,
        cluster: &mut Cluster,
        deadline: Duration,
        condition: impl Fn(&World) -> bool,
    ) {
        let check_interval = Self::round_trip(&cluster.world) / 4;
        while cluster.world.now() < deadline && !condition(&cluster.world) {
            cluster.step(
                self.next_action_due()
                    .min(deadline)
                    .min(cluster.world.now() + check_interval),
            );
            self.carry_out_due_actions(cluster);
        }
    }

    fn next_action_due(&self) -> Duration {
        self.scheduled
            .iter()
            .map(|&(time, _)| time)
            .min()
            .unwrap_or(Duration::MAX)
    }

    fn carry_out_due_actions(&mut self, cluster: &mut Cluster) {
        let now = cluster.world.now();
        for (_, action) in self
            .scheduled
            .extract_if(.., |&mut (time, _)| time <= now)
            .collect::<Vec<_>>()
        {
            self.carry_out(cluster, action);
        }
    }

    /// Ends every transient fault on the replicas in `core` and on the links between them. Damage
    /// to their disks stays. On the whole network, it also releases held messages and stops random
    /// message faults other than duplication.
    pub(super) fn end_transient_faults(&mut self, cluster: &mut Cluster, core: ReplicaSet) {
        let world = &mut cluster.world;
        world.network.fault_rates = MessageFaultRates {
            repetition: self.fault_rates.repetition,
            ..MessageFaultRates::default()
        };
        world
            .network
            .change(core, core, |link| *link = Link::default());
        cluster.release(Messages::all()).world.network.rules.clear();
        let world = &mut cluster.world;
        for replica in core.iter() {
            world.return_to_own_machine(replica);
            LANES
                .into_iter()
                .for_each(|lane| world.stall(replica, lane, false));
            let machine = world.machine(replica);
            machine.slowness = 1;
            machine.stalled_until = Duration::ZERO;
            let mut drive = world.drive(replica);
            drive.crash_after_ops = None;
            drive.capacity = SimulatedDisk::UNLIMITED;
            drive.armed_faults.clear();
            drive.outage = None;
        }
        for replica in core.iter() {
            if self
                .scheduled
                .extract_if(.., |(_, action)| *action == Action::Kill(replica))
                .count()
                > 0
            {
                cluster.world.end(replica, CrashKind::Kill);
            }
            self.carry_out(cluster, Action::Resume(replica));
        }
    }

    /// Starts a replica. If the replica is down and its disk has been through crashes but has no
    /// injected damage, sometimes checks first that `verify` finds nothing wrong.
    pub(super) fn start(&mut self, cluster: &mut Cluster, replica: ReplicaId) {
        cluster.world.count_a_hidden_superblock(replica);
        let machine = &cluster.world.machines[replica.index()];
        let merely_crashed =
            !machine.is_up() && !machine.condition.empty && !machine.disk.drive().medium.tampered;
        if merely_crashed && self.rng.one_in(3) {
            cluster
                .assert_verifies(replica.0)
                .world
                .coverage
                .reach(Mark::VerifiedAfterCrash);
        }
        cluster.world.start(replica);
    }

    /// About how long a write takes from call to reply.
    pub(super) fn round_trip(world: &World) -> Duration {
        world.setup.longest_latency() * 4 + world.setup.disk_latency * 8 + world.setup.tuning.linger
    }

    /// Picks a victim, often the primary, and schedules a fault for it, often during a burst of
    /// writes.
    fn schedule_fault(&mut self, cluster: &mut Cluster) {
        let now = cluster.world.now();
        let round_trip = Self::round_trip(&cluster.world);
        let primary = cluster.leader().filter(|_| self.rng.one_in(4));
        let victim = primary.map_or(
            ReplicaId(self.rng.below(self.images.len()) as u8),
            ReplicaId,
        );
        if self.rng.one_in(2) {
            self.take_image(&cluster.world, victim);
        }
        if let Some(clients) = cluster.clients.as_mut().filter(|_| self.rng.one_in(2)) {
            clients.burst(now, round_trip, None);
        }
        self.scheduled.push((
            now + self.rng.about(round_trip) - round_trip / 2,
            Action::InjectFault(victim),
        ));
    }

    /// Saves an image of a replica's disk, to roll back to later, unless the disk holds another
    /// ledger. If the replica already has [`IMAGES`] images, a random one is discarded.
    pub(super) fn take_image(&mut self, world: &World, replica: ReplicaId) {
        if world.machines[replica.index()].foreign {
            return;
        }
        let images = &mut self.images[replica.index()];
        let image = world.machines[replica.index()].image();
        if images.len() == IMAGES {
            images.remove(self.rng.below(IMAGES));
        }
        images.push(image);
    }

    /// Forgets the disks that a restore has replaced, and the faults that were meant for them.
    pub(super) fn forget_old_disks(&mut self) {
        self.images.iter_mut().for_each(Vec::clear);
        self.given_foreign_blocks = ReplicaSet::NONE;
        self.scheduled.clear();
    }

    /// If the `nth` replica event marks a risky step, such as a new view, sometimes schedules a
    /// fault on the same replica just after the event.
    fn maybe_target_event(&mut self, world: &World, nth: usize) {
        let (replica, event) = &world.replica_events[nth];
        let odds = match event {
            Event::Leading { .. }
            | Event::StateTransferStarted(_)
            | Event::Recomputing(_)
            | Event::SetAside(_) => 3,
            Event::Truncated(_)
            | Event::Empty
            | Event::SuperblockRebuilt
            | Event::Resigned { .. } => 4,
            Event::Following { .. }
            | Event::RosterChanged(_)
            | Event::Rejoined(_)
            | Event::Damaged(_) => 16,
            Event::Checkpointed(_) => 60,
            _ => return,
        };
        if self.rng.one_in(odds) {
            let delay = self
                .rng
                .span(world.setup.disk_latency / 8, Self::round_trip(world));
            self.scheduled
                .push((world.now() + delay, Action::InjectFault(*replica)));
        }
    }

    /// Schedules an action for a given time.
    pub(super) fn at(&mut self, time: Duration, action: Action) {
        self.scheduled.push((time, action));
    }

    /// Schedules an action that ends a fault. Its delay from `now` is random, and at most
    /// `self.longest`.
    pub(super) fn later(&mut self, now: Duration, action: Action) {
        self.scheduled
            .push((now + self.rng.span(self.longest / 64, self.longest), action));
    }

    fn carry_out(&mut self, cluster: &mut Cluster, action: Action) {
        let world = &mut cluster.world;
        match action {
            Action::InjectFault(victim) => self.inject_fault(cluster, victim),
            Action::Kill(replica) => world.end(replica, CrashKind::Kill),
            Action::Start(replica) => self.start(cluster, replica),
            Action::Pause(replica) => world.pause(replica),
            Action::Resume(replica) => world.resume(replica, self.rng.one_in(3)),
            Action::HealLinks(some, others) => {
                world.trace(format_args!(
                    "the links between {some:?} and {others:?} are healed"
                ));
                world
                    .network
                    .change(some, others, |link| *link = Link::default());
                world
                    .network
                    .change(others, some, |link| *link = Link::default());
            }
            Action::Unstall(replica, lane) => world.stall(replica, lane, false),
            Action::Release(messages) => {
                world.network.rules.retain(|(held, _)| *held != messages);
                cluster.release(messages);
            }
            Action::DamageUncommittedTail(side) => self.damage_uncommitted_tail(world, side),
            Action::ReturnToOwnMachine(replica) => world.return_to_own_machine(replica),
            Action::EndOutage(replica) => world.drive(replica).outage = None,
            Action::EndSlowDisk(replica) => world.machine(replica).slowness = 1,
            Action::MakeRoom(replica) => world.drive(replica).capacity = SimulatedDisk::UNLIMITED,
        }
    }

    /// Injects one of the enabled faults, chosen at random.
    pub(super) fn inject_fault(&mut self, cluster: &mut Cluster, victim: ReplicaId) {
        use Fault::*;
        if let Some(faults) = &mut self.bucket_faults {
            faults.inject(&mut cluster.world);
        }
        if cluster.world.setup.has_machine_ids && self.rng.one_in(10) {
            return self.start_on_other_machine(&mut cluster.world, victim);
        }
        let fault = self.rng.of(&self.enabled_faults);
        let now = cluster.world.now();
        match fault {
            Kill | PowerCut | CrashMidWrite | SharedPowerCut | GracefulShutdown | Pause => {
                self.interrupt(&mut cluster.world, fault, victim);
            }
            Partition | OneWayPartition | FlappingLink | SlowLink => {
                self.disrupt_links(&mut cluster.world, fault, victim)
            }
            MistakenFormat | ForeignDisk | ForeignBlocks => {
                self.mix_foundings(cluster, fault, victim)
            }
            ReadOutage | UnopenableFiles | UnlistableDirectory => {
                self.begin_outage(&mut cluster.world, fault, victim)
            }
            DestroyedWrite => self.destroy_writes_in_flight(cluster),
            IsolatedPrimary => self.isolate_primary(cluster),
            HeldMessages => self.hold_messages(&mut cluster.world, victim),
            StalledJobs => self.stall_jobs(&mut cluster.world, victim),
            ReplayedMessage => {
                let world = &mut cluster.world;
                for packet in self.rng.several(12, world.network.old_messages.clone()) {
                    world.inject(
                        fault,
                        format_args!("r{} <- r{} {:?}", packet.to, packet.from, packet.message),
                    );
                    world.deliver(packet, self.rng.span(Duration::ZERO, self.gap));
                }
            }
            ClockJump => {
                cluster.jump_clock(
                    [victim.0],
                    self.rng.scale(1..=100_000) as i64 * self.rng.of(&[-1, 1]),
                );
            }
            SlowDisk => {
                cluster.slow_disk([victim.0], self.rng.of(&[10, 100, 100]));
                self.later(now, Action::EndSlowDisk(victim));
            }
            StalledDisk => {
                let stall = self.rng.span(millis(50), seconds(4));
                cluster
                    .world
                    .inject(fault, format_args!("r{victim}, for {stall:.1?}"));
                cluster.world.machine(victim).stalled_until = now + stall;
            }
            FullDisk => {
                let victims = self.victims_with(&cluster.world, victim);
                let reserve = cluster.world.setup.tuning.reserve_bytes;
                cluster.leave_room(numbers(victims), self.rng.of(&[0, 3, 8, 14]) * reserve / 12);
                victims
                    .iter()
                    .for_each(|victim| self.later(now, Action::MakeRoom(victim)));
            }
            _ => self.inject_disk_fault(&mut cluster.world, fault, victim),
        }
    }

    /// Returns the victim and, half the time, some other replicas to suffer the same fault.
    pub(super) fn victims_with(&mut self, world: &World, victim: ReplicaId) -> ReplicaSet {
        let others = if self.rng.one_in(2) {
            0
        } else {
            self.rng.below(world.machines.len())
        };
        self.rng
            .several(others, world.setup.everyone().iter())
            .into_iter()
            .chain([victim])
            .collect()
    }

    /// Crashes, shuts down or pauses the victim.
    fn interrupt(&mut self, world: &mut World, fault: Fault, victim: ReplicaId) {
        let now = world.now();
        let crash_kind = if fault == Fault::Kill {
            CrashKind::Kill
        } else {
            CrashKind::PowerCut
        };
        match fault {
            Fault::CrashMidWrite => {
                world.machine(victim).crash_kind =
                    self.rng
                        .of(&[CrashKind::Kill, CrashKind::PowerCut, CrashKind::PowerCut]);
                world.drive(victim).crash_after_ops = Some(self.rng.scale(0..=40) as u32);
                return;
            }
            Fault::GracefulShutdown => {
                world.retire(victim);
                self.later(now, Action::Kill(victim));
            }
            Fault::Pause => {
                world.pause(victim);
                self.later(now, Action::Resume(victim));
            }
            Fault::SharedPowerCut => {
                let victims = if self.rng.one_in(2) {
                    world.those(Machine::is_up)
                } else {
                    self.victims_with(world, victim)
                };
                victims
                    .iter()
                    .for_each(|victim| world.end(victim, crash_kind));
                return world.inject(fault, format_args!("{victims:?}"));
            }
            _ => world.end(victim, crash_kind),
        }
        world.inject(fault, format_args!("r{victim}"));
    }
}
