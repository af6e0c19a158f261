//! One random run: storms, and after each a calm in which the cluster owes what the contract
//! promises.
//!
//! In a storm nothing is asked of the cluster but that it never be wrong. A calm picks a bare
//! quorum or more, ends the passing faults among those alone, and puts back only the bytes without
//! which they would not hold every entry. All else stays broken, and they must serve. The run ends
//! with every replica mended, and with every answer checked against the log.

mod clients;
mod corruption;
mod disaster;
mod foundings;
mod limits;
mod nemesis;
mod quorum_stress;
mod startup;
mod targeted_faults;
mod trials;
mod workload;

use std::time::Duration;

pub(crate) use clients::Clients;
pub use disaster::simulate_disaster;
use mendlog_base::{Position, ReplicaId, ReplicaSet};
use mendlog_ledger::{BankId, Caller};
use mendlog_store::BLOCK_SIZE;
use nemesis::Nemesis;

use crate::check::{Promise, ensure};
use crate::{
    Cluster, Coverage, FollowerSpec, Harm, Mark, Rng, Setup, Trace, World, millis, numbers, seconds,
};

/// What came of a run that kept every promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// Of everything that happened.
    pub digest: u64,
    pub coverage: Coverage,
    pub simulated: Duration,
    /// How many entries were committed, and how many of those while faults were being dealt.
    pub entries: u64,
    pub entries_in_storms: u64,
    /// The longest that a calm waited for service.
    pub slowest_recovery: Duration,
    /// Whether it ran with the timeouts that the server runs with.
    pub shipped_timeouts: bool,
}

impl Run {
    /// Whether it took the cross-site commit path: a backup that counted acks was the first to know
    /// of a commit, and a backup answered a write from its own state without waiting for the
    /// primary.
    pub fn committed_across_sites(&self) -> bool {
        self.coverage.reached(Mark::AcksCountedByBackup) > 0
            && self.coverage.reached(Mark::WriteAnsweredByBackup) > 0
    }
}

/// Runs the cluster that a seed describes.
///
/// # Panics
///
/// If a promise is broken, or a replica panics.
pub fn simulate(seed: u64, replicas: u8, trace: Trace) -> Run {
    let mut rng = Rng::new(!seed);
    let setup = Setup {
        trace,
        ..Setup::draw(seed, replicas, &mut rng)
    };
    let mut cluster = Cluster::formatted(setup.clone());
    cluster.world.tell(format_args!("{:?}", setup.geometry));
    cluster.world.tell(format_args!("{:?}", setup.tuning));
    cluster.world.tell(format_args!(
        "links take {:?}, and disks {:?}",
        setup.network_latency, setup.disk_latency
    ));
    cluster.world.tell(format_args!(
        "the next site is {:?} away",
        setup.site_latency
    ));
    for machine in &mut cluster.world.machines {
        machine.clock.rate = rng.within(990..=1060);
        machine.clock.skew = rng.scale(1..=2_000_000_000) as i64 * rng.of(&[-1, 1]);
    }
    let mut clients = Clients::draw(rng.fork());
    if rng.one_in(100) {
        clients.send_largest(rng.about(seconds(2)));
    }
    // Not drawn from the dice, so that the other seeds keep their choices.
    if seed % 7 < 3 {
        clients.change_limits(Rng::new(seed.rotate_left(32) ^ u64::from(replicas)));
    }
    cluster.clients = Some(clients);
    cluster.start(cluster.all());
    draw_followers(&mut cluster, Rng::new(seed.rotate_left(41)));

    let mut nemesis = Nemesis::draw(rng.fork(), replicas);
    // Usually there is a log to damage before the first fault, but founding must survive them too.
    match rng.of(&[Duration::ZERO, seconds(1), seconds(1)]) {
        Duration::ZERO => nemesis.disturb_founding(&mut cluster),
        head_start => _ = cluster.run_for(head_start),
    }
    let (mut entries_in_storms, mut slowest_recovery) = (0, Duration::ZERO);
    for _ in 0..rng.within(1..=3) {
        let before = cluster.world.truth.commit_position();
        if rng.one_in(3) {
            nemesis.quorum_stress(&mut cluster, rng.within(8..=24));
        } else {
            nemesis.storm(&mut cluster, rng.about(seconds(3)));
        }
        entries_in_storms += cluster.world.truth.commit_position() - before;
        slowest_recovery = slowest_recovery.max(nemesis.calm(&mut cluster));
        if rng.one_in(4) {
            nemesis.hold_trial(&mut cluster);
        }
    }
    if rng.one_in(4) {
        nemesis.split_the_clocks(&mut cluster);
    }
    nemesis.finish(&mut cluster);
    let world = &cluster.world;
    let (digest, coverage, entries) = (
        world.digest(),
        world.coverage.clone(),
        world.truth.commit_position().0,
    );
    let shipped_timeouts = setup.has_shipped_timeouts();
    Run {
        digest,
        coverage,
        simulated: world.now(),
        entries,
        entries_in_storms,
        slowest_recovery,
        shipped_timeouts,
    }
}

/// In a third of the runs, consumers follow the whole log and the banks' feeds from start to end.
fn draw_followers(cluster: &mut Cluster, mut rng: Rng) {
    if !rng.one_in(3) {
        return;
    }
    let feeds = [Caller::Operator]
        .into_iter()
        .chain((1..=3).map(BankId).map(Caller::Bank));
    for feed in rng.several(3, feeds) {
        let replica = rng.of(&cluster.all());
        let pause = millis(rng.of(&[50, 100, 500]));
        cluster.follow(FollowerSpec {
            feed,
            replica,
            pause,
            limit: rng.of(&[None, None, Some(40)]),
        });
    }
}

impl Nemesis {
    /// Gives how long the cluster took to serve.
    fn calm(&mut self, cluster: &mut Cluster) -> Duration {
        let world = &cluster.world;
        let size = world.setup.quorum()
            + if self.rng.one_in(3) {
                self.rng.below(3)
            } else {
                0
            };
        let core = self
            .rng
            .several(size, world.those(|machine| !machine.condition.empty).iter());
        let core = self.restore(cluster, core.into_iter().collect());
        let began = cluster.world.now();
        cluster.assert_served_by(numbers(core));
        let took = cluster.world.now() - began;
        // Once could be luck, such as a failing primary's last breath.
        cluster
            .run_for(cluster.world.setup.tuning.timeout * 2)
            .assert_served_by(numbers(core));
        cluster.world.coverage.reach(Mark::ServedWithFaultsInPlace);
        took
    }

    /// Does the least after which the contract promises that these replicas serve. It may have to
    /// add some to them, and gives them all.
    fn restore(&mut self, cluster: &mut Cluster, mut core: ReplicaSet) -> ReplicaSet {
        let world = &mut cluster.world;
        for block in world.truth.committed() {
            if world.holders(block, core).is_empty() {
                let holder = self
                    .rng
                    .pick(world.holders(block, world.setup.everyone()).iter());
                core.insert(holder.unwrap_or_else(|| {
                    Promise::Durable.broken(format_args!(
                        "every replica has overwritten {:?}",
                        block.block()
                    ))
                }));
            }
        }
        world.tell(format_args!("== a calm among {core:?}"));
        self.spare(cluster, core);
        self.replace_foreign_disks(&mut cluster.world, core);
        self.put_back_what_is_needed(&mut cluster.world, core);
        core.iter().for_each(|replica| self.start(cluster, replica));
        core
    }

    fn put_back_what_is_needed(&mut self, world: &mut World, core: ReplicaSet) {
        let mut losses = world.committed_losses(core);
        let doubtful: Vec<_> = world
            .uncommitted(core)
            .iter()
            .flat_map(|block| world.losses(block, core))
            .collect();
        // If a quorum never wrote them, they were never acknowledged, and the cluster must find
        // that out.
        let sound = core.minus(world.those(|machine| machine.condition.empty));
        if doubtful
            .iter()
            .fold(sound, |rest, loss| rest.minus(loss.holders))
            .len()
            < world.setup.quorum()
        {
            losses.extend(doubtful);
        }
        for loss in losses {
            let holder = self
                .rng
                .pick(loss.holders.iter())
                .expect("the core holds every block");
            world.put_back(holder, &loss);
        }
    }

    fn finish(&mut self, cluster: &mut Cluster) {
        self.restore(cluster, cluster.world.setup.everyone());
        cluster.clients.iter_mut().for_each(Clients::wind_down);
        let done = |cluster: &Cluster| cluster.clients.as_ref().is_none_or(Clients::are_done);
        let served = cluster.wait(Cluster::RECOVERY * 2, millis(100), done);
        ensure!(
            served,
            Promise::Live,
            "some clients were never served\n{}",
            cluster.describe()
        );
        cluster.assert_followers_catch_up();
        // A scrub cannot check a table that is half written, and a lie may have struck one just
        // now.
        cluster.run_for(millis(500)).assert_converges().run_until(
            "no volume is being written",
            |cluster| {
                cluster
                    .all()
                    .into_iter()
                    .all(|replica| cluster.status(replica).maintenance == 0)
            },
        );
        let mended = cluster.world.truth.commit_position();
        cluster.assert_mends();

        let now = cluster.world.now();
        let walls = cluster
            .world
            .machines
            .iter()
            .map(|machine| machine.clock.wall(now));
        let overdue = walls.min().expect("there is a replica");
        cluster.run_for(seconds(1)).check_history(overdue);
        cluster.stop(cluster.all());
        self.check_tools(cluster, mended);

        // All that a replica has come to rely on must have been flushed.
        cluster.crash(cluster.all());
        for replica in cluster
            .world
            .those(|machine| !machine.disk.drive().medium.tampered)
            .iter()
        {
            cluster
                .assert_verifies(replica.0)
                .world
                .coverage
                .reach(Mark::VerifiedAfterCrash);
        }
    }

    /// `inspect` must point at an entry's own bytes, and `verify` must notice one bit of them.
    fn check_tools(&mut self, cluster: &mut Cluster, mended: Position) {
        let replica = ReplicaId(self.rng.below(cluster.all().len()) as u8);
        let position = Position(self.rng.within(1..=mended.0));
        let ((file, index), span) = cluster
            .world
            .find_entry(replica, position)
            .expect("it has the whole log");
        let place = cluster
            .inspect(replica.0, position)
            .map(|place| (place.file, place.offset, place.length));
        let truth = (
            file,
            index * BLOCK_SIZE as u64 + span.start as u64,
            span.len() as u64,
        );
        ensure!(
            place == Some(truth),
            Promise::Verified,
            "inspect puts {position} at {place:?}, not {truth:?}"
        );

        Harm::FlipBit.apply(
            &mut cluster.world.drive(replica).medium,
            (file, index),
            span,
            &mut self.rng,
        );
        let found = cluster.verify(replica.0).damage;
        let is_found = found
            .iter()
            .any(|finding| (finding.file, finding.offset / BLOCK_SIZE as u64) == (file, index));
        ensure!(
            is_found,
            Promise::Verified,
            "verify missed the damage to entry {position}, and found {found:?}"
        );
    }
}
