//! A careless operator, who upgrades the cluster while the nemesis injects its faults. The operator
//! restarts replicas with the newer or the older release, and tries to raise the cluster's
//! compatibility level at any moment, even while downgrading a replica. `world/levels.rs` has the
//! checks.

use std::time::Duration;

use mendlog_base::{Level, ReplicaId, ReplicaSet};
use mendlog_ledger::{Caller, ClientId, Control, Operation, Request, RequestId};
use mendlog_replica::Call;

use crate::{CrashKind, Mark, Rng, World, millis};

/// The operator's client ID, which no simulated client uses.
const CLIENT: ClientId = ClientId(0x0075_7067_7261_6465);

/// The level of the older release in the run with this seed. It may be any at which this build serves.
pub(super) fn older_level(seed: u64) -> Level {
    let older = Vec::from_iter(Level::OLDEST_SERVED.0..Level::NEWEST.0);
    Level(Rng::new(seed.rotate_left(41)).of(&older))
}

/// The state of the simulated operator who upgrades and downgrades replicas.
pub(super) struct Upgrades {
    rng: Rng,
    /// The level that the older release offers.
    older: Level,
    /// The mean time between the operator's steps.
    gap: Duration,
    next_at: Duration,
    requests: u64,
    /// Whether the operator's next step is to restart a replica with the older release, so as to
    /// race with the request to raise the level that it has just sent.
    is_racing: bool,
}

impl Upgrades {
    /// In a third of the runs, chooses the release that each machine starts with, and returns an
    /// operator. In the other runs, returns `None`. Seeds below 1,000 never have an operator, so
    /// that the regression tests that use those seeds keep their workloads.
    pub(super) fn draw(seed: u64, world: &mut World) -> Option<Self> {
        let mut rng = Rng::new(seed.rotate_left(23));
        if seed < 1000 || !rng.one_in(3) {
            return None;
        }
        world.levels.rolls_forward = true;
        let older = older_level(seed);
        let share_of_old = rng.of(&[0.0, 0.2, 0.2, 0.5, 1.0]);
        for machine in &mut world.machines {
            if rng.chance(share_of_old) {
                machine.offered = older;
            }
        }
        Some(Self {
            gap: millis(rng.of(&[50, 150, 400])),
            next_at: Duration::ZERO,
            requests: 0,
            is_racing: false,
            older,
            rng,
        })
    }

    /// When the operator next acts.
    pub(super) fn next_due(&self) -> Duration {
        self.next_at
    }

    /// Takes the operator's next step, if it is due.
    pub(super) fn act(&mut self, world: &mut World) {
        if world.now() < self.next_at {
            return;
        }
        self.next_at = world.now() + self.rng.about(self.gap);
        let anyone = ReplicaId(self.rng.below(world.machines.len()) as u8);
        let old = self
            .rng
            .pick(world.those(|it| it.offered != Level::NEWEST).iter());
        if std::mem::take(&mut self.is_racing) || self.rng.one_in(6) {
            world.coverage.reach(Mark::ReleaseRolledBack);
            self.restart(world, anyone, self.older);
        } else if let Some(old) = old.filter(|_| !self.rng.one_in(4)) {
            self.restart(world, old, Level::NEWEST);
        } else {
            self.raise(world, anyone);
        }
    }

    fn restart(&mut self, world: &mut World, replica: ReplicaId, offered: Level) {
        world.trace(format_args!("r{replica} gets {offered:?}"));
        let crash_kind = self.rng.of(&[CrashKind::Kill, CrashKind::PowerCut]);
        world.end(replica, crash_kind);
        world.machine(replica).offered = offered;
        world.start(replica);
    }

    fn raise(&mut self, world: &mut World, via: ReplicaId) {
        self.requests += 1;
        let id = RequestId {
            caller: Caller::Operator,
            client: CLIENT,
            number: self.requests,
        };
        // Every other request is for the next level, so that some ledgers pass each level in turn.
        let level = match self.requests % 2 {
            0 => Level(self.older.0 + 1),
            _ => Level::NEWEST,
        };
        let raise = Operation::Control(Control::RaiseLevel(level));
        world.call(
            via,
            Call::Write(Request::new(id, &[raise]).expect("a raise is well-formed")),
        );
        if self.rng.one_in(3) {
            self.is_racing = true;
            let commit_time = world.setup.longest_latency() * 4 + world.setup.disk_latency * 8;
            self.next_at = world.now() + self.rng.span(commit_time / 16, commit_time);
        }
    }

    /// Once any replica has logged an entry that raises the compatibility level, installs the
    /// newest release on the replicas in `core`, which must serve. An older release stops, and so
    /// gets upgraded, only if it hears enough newer replicas. Otherwise it would stay up without
    /// serving.
    pub(super) fn prepare_core(&self, world: &mut World, core: ReplicaSet) {
        if world.levels.highest_required > self.older {
            let old = world.those(|it| it.offered != Level::NEWEST);
            for replica in core.iter().filter(|&it| old.contains(it)) {
                world.roll_forward(replica);
            }
        }
    }
}
