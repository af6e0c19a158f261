//! Random runs under load in which several disks are old at once, as many as the guarantees allow.
//!
//! The nemesis keeps to one old disk, since its partitions can leave any four replicas as the only
//! witnesses. Here the other replicas stay in reach whenever a disk is old. Before each rollback, the
//! victims acknowledge entries and join views that as few of the others as possible know of.

use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_replica::{Call, WaitKind};

use super::archive::BucketFaults;
use super::nemesis::Nemesis;
use crate::clients::Clients;
use crate::{
    Cluster, Coverage, Image, Machine, Mark, Messages, Rng, Setup, Trace, millis, numbers, seconds,
};

/// Runs a cluster of five or six through a few rounds of rollbacks.
///
/// # Panics
///
/// If a guarantee is violated, or a replica panics.
pub fn simulate_old_disks(seed: u64, replicas: u8, trace: Trace) -> Coverage {
    let mut rng = Rng::new(seed.rotate_left(27) ^ u64::from(replicas));
    let mut setup = Setup {
        trace,
        ..Setup::draw(seed, replicas, &mut rng)
    };
    BucketFaults::new(seed).configure(&mut setup);
    let mut cluster = Cluster::formatted(setup);
    cluster.clients = Some(Clients::draw(rng.fork()));
    cluster.start(cluster.all()).assert_serves();
    cluster.world.network.fault_rates.repetition = rng.of(&[0.0, 0.05]);
    let mut scene = Scene {
        cluster,
        rng,
        snapshots: Vec::new(),
    };
    for _ in 0..scene.rng.within(2..=5) {
        scene.run_round();
    }
    Nemesis::draw(scene.rng.fork(), replicas).finish(&mut scene.cluster);
    scene.cluster.world.coverage.clone()
}

struct Scene {
    cluster: Cluster,
    rng: Rng,
    /// Every replica's disk, at several moments.
    snapshots: Vec<Vec<Image>>,
}

impl Scene {
    fn run_round(&mut self) {
        // A replica that votes may still lack history, and Durable needs one copy of each entry to survive.
        self.cluster.run_until("every disk is whole", |it| {
            let is_whole = |it: &Machine| it.status().is_some_and(|it| it.missing_blocks == 0);
            let mut machines = it.world.machines.iter();
            machines.all(|it| it.is_caught_up() && !it.condition.old && is_whole(it))
        });
        self.take_snapshot();
        let setup = &self.cluster.world.setup;
        let everyone = setup.everyone();
        let most = setup.quorum() - 1;
        let count = self.rng.within(2..=most as u64) as usize;
        let victims: ReplicaSet = self
            .rng
            .several(count, everyone.iter())
            .into_iter()
            .collect();
        let others = everyone.minus(victims);
        let behind = self
            .rng
            .several(everyone.len() - setup.quorum(), others.iter());
        self.run_without(behind.into_iter().collect());

        // Each old disk fewer than the most allows for one witness fewer.
        let absent = self.rng.several(most - count, others.iter());
        let absent: ReplicaSet = absent.into_iter().filter(|_| self.rng.one_in(2)).collect();
        self.cluster.crash(numbers(absent));
        let is_cold = self.rng.one_in(3);
        if is_cold {
            self.cluster.crash(numbers(everyone));
        }
        self.roll_back(victims);
        self.cluster.heal();
        if is_cold {
            // The right disks start first, because only those that answer in time are witnesses.
            let right = others.minus(absent);
            self.cluster.start(numbers(right)).run_for(seconds(1));
        }
        self.start_one_by_one(victims);
        self.cluster.release(Messages::all());
        for _ in 0..self.rng.below(3) {
            let again = self.rng.pick(victims.iter()).into_iter().collect();
            self.roll_back(again);
            self.start_one_by_one(again);
        }
        if is_cold {
            self.accept_any_log();
        }
        // Beside replicas that have not restarted, no wait is allowed.
        let mark = match is_cold {
            true => Mark::ColdStartWithOldDisks,
            false => Mark::ServedBesideOldDisks,
        };
        self.cluster.assert_serves().world.coverage.reach(mark);
        self.cluster.start(numbers(absent));
    }

    fn take_snapshot(&mut self) {
        let machines = self.cluster.world.machines.iter();
        self.snapshots.push(machines.map(|it| it.image()).collect());
    }

    /// Cuts off the replicas that are to be `behind`, and has the rest commit. The messages between the
    /// two sides may be held, and arrive after the rollback.
    fn run_without(&mut self, behind: ReplicaSet) {
        let cluster = &mut self.cluster;
        let rest = cluster.all_but(numbers(behind));
        if self.rng.one_in(2) {
            cluster.hold(Messages::all().from(rest.clone()).to(numbers(behind)));
            cluster.hold(Messages::all().from(numbers(behind)).to(rest.clone()));
        } else {
            cluster.partition(numbers(behind));
        }
        for _ in 0..self.rng.within(1..=3) {
            let cluster = &mut self.cluster;
            let round_trip = Nemesis::round_trip(&cluster.world);
            let now = cluster.world.now();
            if let Some(clients) = &mut cluster.clients {
                clients.burst(now, round_trip, None);
            }
            cluster.assert_served_by(rest.clone());
            cluster.run_for(self.rng.about(round_trip));
            if self.rng.one_in(2) {
                self.take_snapshot();
            }
        }
    }

    /// Rolls the victims back, to one moment or each to its own.
    fn roll_back(&mut self, victims: ReplicaSet) {
        let shared = self.rng.one_in(2).then(|| self.draw_snapshot());
        for victim in victims.iter() {
            let snapshot = shared.unwrap_or_else(|| self.draw_snapshot());
            let image = &self.snapshots[snapshot][victim.index()];
            self.cluster.roll_back(victim.0, image);
        }
    }

    /// Recent snapshots are the likeliest.
    fn draw_snapshot(&mut self) -> usize {
        self.snapshots.len() - self.rng.scale(1..=self.snapshots.len() as u64) as usize
    }

    fn start_one_by_one(&mut self, victims: ReplicaSet) {
        for ReplicaId(victim) in self.rng.several(victims.len(), victims.iter()) {
            let pause = self.rng.span(millis(1), millis(600));
            self.cluster.start([victim]).run_for(pause);
        }
    }

    /// Lets a cold start form a view, and accepts the log that it offers if it waits. No disk is a copy's.
    fn accept_any_log(&mut self) {
        let cluster = &mut self.cluster;
        let deadline = cluster.world.now() + Cluster::RECOVERY;
        let has_started = |it: &Cluster| {
            it.running()
                .iter()
                .all(|replica| it.is_caught_up(replica.0))
        };
        while !has_started(cluster) && cluster.world.now() < deadline {
            for replica in cluster.run_for(millis(500)).running().iter() {
                let wait = cluster.status(replica.0).wait;
                if let Some(wait) = wait.filter(|it| it.decision.kind == WaitKind::Log) {
                    cluster.world.coverage.reach(Mark::LogAccepted);
                    cluster.world.call(replica, Call::EndWait(wait.decision));
                }
            }
        }
    }
}
