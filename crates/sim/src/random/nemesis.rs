//! The nemesis, which chooses a random run's faults: which kinds, when, on which replicas and for
//! how long. The sibling modules implement the individual faults.
//!
//! Each seed enables only some kinds (swarm testing), because a fault that is always present hides
//! the bugs that need its absence. Some faults are targeted: at the primary, at a burst of writes,
//! or at a replica that has just reported a risky step such as a new view or a checkpoint.

use std::time::Duration;

use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_replica::{Event, Lane};

use super::targeted_faults::LANES;
use crate::{
    Cluster, Ending, Fault, Image, Link, Machine, Mark, Messages, Rng, SimulatedDisk, Weather,
    World,
};
use crate::{millis, numbers, seconds};

/// The faults that the nemesis injects one at a time. A seed tends to enable or disable a family
/// together. The other kinds happen to messages at random, or result from a crash.
#[rustfmt::skip]
const DECK: [&[Fault]; 7] = {
    use Fault::*;
    [
        &[BitFlip, GarbledSector, ZeroedBlock, UnreadableSector, DamageOnEveryCopy, MissingFile, TruncatedFile,
          OverlongFile],
        &[LostWrite, MisdirectedWrite, MisdirectedRead, GarbledRead, FailedRead, FailedWrite, FailedFlush, FullDisk],
        &[ReadOutage, UnopenableFiles, UnlistableDirectory, RuinedWrite, MissingMiddleFile, StraySuperblockSector],
        &[RuinedSuperblock, LostSuperblockWrites, WipedDisk, RolledBackDisk, RolledBackDisk, RolledBackFiles],
        &[Kill, PowerCut, PowerCut, CrashMidWrite, Blackout, Retirement, Pause, ClockJump, SlowDisk, StalledDisk,
          StalledJobs],
        &[Partition, OneWayPartition, FlappingLink, SlowLink, StrandedPrimary, StrandedPrimary, HeldMessages,
          HeldMessages, ReplayedMessage],
        &[MistakenFormat, ForeignDisk, ForeignBlocks],
    ]
};
/// How many earlier images of each disk are kept for rollbacks.
const IMAGES: usize = 5;

/// Injects random faults into a cluster, and schedules their ends.
pub(super) struct Nemesis {
    pub(super) rng: Rng,
    /// The faults that this seed enables, each repeated in proportion to its probability.
    hand: Vec<Fault>,
    weather: Weather,
    /// The mean time between faults.
    gap: Duration,
    /// The longest that a transient fault lasts.
    longest: Duration,
    /// Whether damage may take an entry's last intact copy.
    pub(super) reckless: bool,
    /// Earlier copies of each disk.
    pub(super) images: Vec<Vec<Image>>,
    /// The disks of an earlier founding, made when they are first needed.
    pub(super) rehearsal: Vec<Image>,
    /// The replicas whose disks have been given blocks from the earlier founding.
    pub(super) given_foreign_blocks: ReplicaSet,
    plans: Vec<(Duration, Plan)>,
}

/// Something that the nemesis has scheduled for later, usually the end of a fault.
#[derive(PartialEq)]
pub(super) enum Plan {
    Strike(ReplicaId),
    Kill(ReplicaId),
    Start(ReplicaId),
    Pause(ReplicaId),
    Resume(ReplicaId),
    MendLinks(ReplicaSet, ReplicaSet),
    Hasten(ReplicaId),
    MakeRoom(ReplicaId),
    EndOutage(ReplicaId),
    Unstall(ReplicaId, Lane),
    Release(Messages),
    RuinTail(ReplicaSet),
}

impl Nemesis {
    pub(super) fn draw(mut rng: Rng, replicas: u8) -> Self {
        let mut hand = vec![rng.of(&[Fault::Kill, Fault::PowerCut, Fault::CrashMidWrite])];
        for family in DECK {
            let odds = rng.of(&[1, 2, 3, u64::MAX]);
            for &fault in family {
                let weight = if rng.one_in(odds) {
                    rng.scale(1..=4)
                } else {
                    0
                };
                hand.extend(std::iter::repeat_n(fault, weight as usize));
            }
        }
        let weather = Weather {
            loss: rng.of(&[0.0, 0.0, 0.005, 0.03, 0.2]),
            repetition: rng.of(&[0.0, 0.02, 0.02, 0.1]),
            delay: rng.of(&[0.0, 0.0, 0.01, 0.1]),
            garbling: rng.of(&[0.0, 0.0, 0.002]),
        };
        Self {
            hand,
            weather,
            gap: rng.span(millis(30), millis(600)),
            longest: millis(rng.of(&[100, 600, 600, 3000])),
            reckless: rng.one_in(6),
            images: vec![Vec::new(); usize::from(replicas)],
            rehearsal: Vec::new(),
            given_foreign_blocks: ReplicaSet::NONE,
            plans: Vec::new(),
            rng,
        }
    }

    /// Injects random faults for `span`. Faults that are still active at the end are left in place.
    pub(super) fn storm(&mut self, cluster: &mut Cluster, span: Duration) {
        let (mut next, end) = (cluster.world.now(), cluster.world.now() + span);
        let mut heard = cluster.world.replica_events.len();
        cluster
            .world
            .tell(format_args!("== a storm, with {:?}", self.weather));
        cluster.world.network.weather = self.weather;
        while cluster.world.now() < end {
            cluster.step(self.next_plan().min(next).min(end));
            let now = cluster.world.now();
            for nth in std::mem::replace(&mut heard, cluster.world.replica_events.len())..heard {
                self.overhear(&cluster.world, nth);
            }
            if now >= next {
                next = now + self.rng.about(self.gap);
                self.take_aim(cluster);
            }
            self.carry_out_plans(cluster);
            for replica in cluster.world.those(|machine| !machine.is_up()).iter() {
                if self
                    .plans
                    .iter()
                    .all(|(_, plan)| *plan != Plan::Start(replica))
                {
                    // Sometimes restart quickly, so that the new process receives messages meant
                    // for the old one.
                    let longest = self.rng.of(&[self.longest, self.longest, millis(20)]);
                    self.plans.push((
                        now + self.rng.span(longest / 64, longest),
                        Plan::Start(replica),
                    ));
                }
            }
        }
    }

    /// Runs until `deadline` or until a condition holds. Scheduled actions are carried out, but no
    /// new fault is drawn.
    pub(super) fn pass_time(
        &mut self,
        cluster: &mut Cluster,
        deadline: Duration,
        has_come: impl Fn(&World) -> bool,
    ) {
        let stats = Self::round_trip(&cluster.world) / 4;
        while cluster.world.now() < deadline && !has_come(&cluster.world) {
            cluster.step(
                self.next_plan()
                    .min(deadline)
                    .min(cluster.world.now() + stats),
            );
            self.carry_out_plans(cluster);
        }
    }

    fn next_plan(&self) -> Duration {
        self.plans
            .iter()
            .map(|&(time, _)| time)
            .min()
            .unwrap_or(Duration::MAX)
    }

    fn carry_out_plans(&mut self, cluster: &mut Cluster) {
        let now = cluster.world.now();
        for (_, plan) in self
            .plans
            .extract_if(.., |&mut (time, _)| time <= now)
            .collect::<Vec<_>>()
        {
            self.carry_out(cluster, plan);
        }
    }

    /// Ends every transient fault on these replicas and on the links between them. Damage to their
    /// disks stays.
    pub(super) fn spare(&mut self, cluster: &mut Cluster, core: ReplicaSet) {
        let world = &mut cluster.world;
        world.network.weather = Weather {
            repetition: self.weather.repetition,
            ..Weather::default()
        };
        world
            .network
            .change(core, core, |link| *link = Link::default());
        cluster.release(Messages::all()).world.network.rules.clear();
        let world = &mut cluster.world;
        for replica in core.iter() {
            LANES
                .into_iter()
                .for_each(|lane| world.stall(replica, lane, false));
            let machine = world.machine(replica);
            machine.slowness = 1;
            machine.stalled_until = Duration::ZERO;
            let mut drive = world.drive(replica);
            drive.fuse = None;
            drive.capacity = SimulatedDisk::ROOMY;
            drive.lies.clear();
            drive.outage = None;
        }
        for replica in core.iter() {
            if self
                .plans
                .extract_if(.., |(_, plan)| *plan == Plan::Kill(replica))
                .count()
                > 0
            {
                cluster.world.end(replica, Ending::Kill);
            }
            self.carry_out(cluster, Plan::Resume(replica));
        }
    }

    /// Starts a replica. If its disk has had nothing but crashes, sometimes checks first that
    /// `verify` finds no damage.
    pub(super) fn start(&mut self, cluster: &mut Cluster, replica: ReplicaId) {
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
    fn take_aim(&mut self, cluster: &mut Cluster) {
        let (now, round_trip) = (cluster.world.now(), Self::round_trip(&cluster.world));
        let primary = cluster.leader().filter(|_| self.rng.one_in(4));
        let victim = primary.map_or(
            ReplicaId(self.rng.below(self.images.len()) as u8),
            ReplicaId,
        );
        if self.rng.one_in(2) {
            self.take_image(&cluster.world, victim);
        }
        if let Some(clients) = cluster.clients.as_mut().filter(|_| self.rng.one_in(2)) {
            clients.rush(now, round_trip, None);
        }
        self.plans.push((
            now + self.rng.about(round_trip) - round_trip / 2,
            Plan::Strike(victim),
        ));
    }

    /// Saves an image of a replica's disk, to roll back to later.
    pub(super) fn take_image(&mut self, world: &World, replica: ReplicaId) {
        if world.machines[replica.index()].foreign {
            return;
        }
        let (images, image) = (
            &mut self.images[replica.index()],
            world.machines[replica.index()].image(),
        );
        if images.len() == IMAGES {
            images.remove(self.rng.below(IMAGES));
        }
        images.push(image);
    }

    /// If the `nth` replica event marks a risky step, sometimes schedules a fault on that replica
    /// right after it.
    fn overhear(&mut self, world: &World, nth: usize) {
        let (replica, event) = &world.replica_events[nth];
        let odds = match event {
            Event::Leading { .. }
            | Event::Adopting(_)
            | Event::Recomputing(_)
            | Event::SetAside(_) => 3,
            Event::Truncated(_)
            | Event::Empty
            | Event::SuperblockRebuilt
            | Event::Resigned { .. } => 4,
            Event::Following { .. } | Event::Confirmed(_) | Event::Damaged(_) => 16,
            Event::Checkpointed(_) => 60,
            _ => return,
        };
        if self.rng.one_in(odds) {
            let delay = self
                .rng
                .span(world.setup.disk_latency / 8, Self::round_trip(world));
            self.plans
                .push((world.now() + delay, Plan::Strike(*replica)));
        }
    }

    /// Schedules an action for a given time.
    pub(super) fn at(&mut self, time: Duration, plan: Plan) {
        self.plans.push((time, plan));
    }

    /// Schedules an action after a random fault duration.
    pub(super) fn later(&mut self, now: Duration, plan: Plan) {
        self.plans
            .push((now + self.rng.span(self.longest / 64, self.longest), plan));
    }

    fn carry_out(&mut self, cluster: &mut Cluster, plan: Plan) {
        let world = &mut cluster.world;
        match plan {
            Plan::Strike(victim) => self.strike(cluster, victim),
            Plan::Kill(replica) => world.end(replica, Ending::Kill),
            Plan::Start(replica) => self.start(cluster, replica),
            Plan::Pause(replica) => world.pause(replica),
            Plan::Resume(replica) => world.resume(replica, self.rng.one_in(3)),
            Plan::MendLinks(some, others) => {
                world.tell(format_args!(
                    "the links between {some:?} and {others:?} are mended"
                ));
                world
                    .network
                    .change(some, others, |link| *link = Link::default());
                world
                    .network
                    .change(others, some, |link| *link = Link::default());
            }
            Plan::Unstall(replica, lane) => world.stall(replica, lane, false),
            Plan::Release(messages) => {
                world.network.rules.retain(|(held, _)| *held != messages);
                cluster.release(messages);
            }
            Plan::RuinTail(side) => self.ruin_tail(world, side),
            Plan::EndOutage(replica) => world.drive(replica).outage = None,
            Plan::Hasten(replica) => world.machine(replica).slowness = 1,
            Plan::MakeRoom(replica) => world.drive(replica).capacity = SimulatedDisk::ROOMY,
        }
    }

    /// Injects one of the enabled faults, chosen at random.
    pub(super) fn strike(&mut self, cluster: &mut Cluster, victim: ReplicaId) {
        use Fault::*;
        let (fault, now) = (self.rng.of(&self.hand), cluster.world.now());
        match fault {
            Kill | PowerCut | CrashMidWrite | Blackout | Retirement | Pause => {
                self.interrupt(&mut cluster.world, fault, victim);
            }
            Partition | OneWayPartition | FlappingLink | SlowLink => {
                self.sever(&mut cluster.world, fault, victim)
            }
            MistakenFormat | ForeignDisk | ForeignBlocks => {
                self.mix_foundings(cluster, fault, victim)
            }
            ReadOutage | UnopenableFiles | UnlistableDirectory => {
                self.begin_outage(&mut cluster.world, fault, victim)
            }
            RuinedWrite => self.ruin_writes(cluster),
            StrandedPrimary => self.strand_primary(cluster),
            HeldMessages => self.hold_messages(&mut cluster.world, victim),
            StalledJobs => self.stall_jobs(&mut cluster.world, victim),
            ReplayedMessage => {
                let world = &mut cluster.world;
                for packet in self.rng.several(12, world.network.echoes.clone()) {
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
                self.later(now, Plan::Hasten(victim));
            }
            StalledDisk => {
                let stall = self.rng.span(millis(50), seconds(4));
                cluster
                    .world
                    .inject(fault, format_args!("r{victim}, for {stall:.1?}"));
                cluster.world.machine(victim).stalled_until = now + stall;
            }
            FullDisk => {
                let (victims, reserve) = (
                    self.company(&cluster.world, victim),
                    cluster.world.setup.tuning.reserve_bytes,
                );
                cluster.leave_room(numbers(victims), self.rng.of(&[0, 3, 8, 14]) * reserve / 12);
                victims
                    .iter()
                    .for_each(|victim| self.later(now, Plan::MakeRoom(victim)));
            }
            _ => self.vandalize(&mut cluster.world, fault, victim),
        }
    }

    /// Returns the victim and, half the time, some other replicas to suffer the same fault.
    pub(super) fn company(&mut self, world: &World, victim: ReplicaId) -> ReplicaSet {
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
        let (now, ending) = (
            world.now(),
            if fault == Fault::Kill {
                Ending::Kill
            } else {
                Ending::PowerCut
            },
        );
        match fault {
            Fault::CrashMidWrite => {
                world.machine(victim).doom =
                    self.rng
                        .of(&[Ending::Kill, Ending::PowerCut, Ending::PowerCut]);
                world.drive(victim).fuse = Some(self.rng.scale(0..=40) as u32);
                return;
            }
            Fault::Retirement => {
                world.retire(victim);
                self.later(now, Plan::Kill(victim));
            }
            Fault::Pause => {
                world.pause(victim);
                self.later(now, Plan::Resume(victim));
            }
            Fault::Blackout => {
                let victims = if self.rng.one_in(2) {
                    world.those(Machine::is_up)
                } else {
                    self.company(world, victim)
                };
                victims.iter().for_each(|victim| world.end(victim, ending));
                return world.inject(fault, format_args!("{victims:?}"));
            }
            _ => world.end(victim, ending),
        }
        world.inject(fault, format_args!("r{victim}"));
    }
}
