//! Random runs: everything about the cluster, its clients and its faults is drawn from a seed.
//!
//! A run alternates two phases. In a *fault phase* the [`Nemesis`] injects faults, and only safety
//! is checked. A *liveness phase* then picks at least a quorum of replicas, called the *core*. It
//! ends transient faults among the core only, and undoes just enough disk damage for the core to
//! have one intact copy of each entry. Everything else stays broken, and the core must serve. At
//! the end of the run, all replicas must repair themselves, and every answer is checked against the
//! log.

mod archive;
mod corruption;
mod disaster;
mod forks;
mod foundings;
mod member_changes;
mod members;
mod nemesis;
mod old_disks;
mod plans;
mod quorum_stress;
mod restore;
mod sites;
mod slips;
mod slow_disks;
mod special_scenarios;
mod startup;
mod targeted_faults;
mod upgrades;
mod wrong_disks;

use std::time::Duration;

pub use archive::scrub_despite_bucket_faults;
use archive::{BucketFaults, assert_archive_recovers, heal_buckets};
pub use disaster::{simulate_disaster, simulate_disaster_with_loss, start_after_disaster};
pub use forks::simulate_fork;
pub use members::{simulate_every_feature, simulate_loading, simulate_members};
use mendlog_base::{Position, ReplicaId, ReplicaSet};
use mendlog_ledger::{BankId, Caller};
use mendlog_store::BLOCK_SIZE;
use nemesis::Nemesis;
pub use old_disks::simulate_old_disks;
pub use plans::simulate_plans;
pub use sites::{Cover, Overlap, simulate_overlapping_sites, simulate_sites};
pub use slips::simulate_slips;
pub use special_scenarios::check_write_to_full_disks;
use upgrades::Upgrades;
pub use wrong_disks::{simulate_copy_in_flight, simulate_wrong_disks};

use crate::check::{Guarantee, ensure};
use crate::clients::{Clients, LateTraffic};
use crate::{
    Cluster, Corruption, Coverage, Mark, Rng, Setup, SubscriberSpec, Trace, World, millis, numbers,
    seconds,
};

/// The summary of a run in which every guarantee held.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// A hash of everything that happened.
    pub digest: u64,
    /// Counts of the faults that were injected and of the code paths that were reached.
    pub coverage: Coverage,
    /// How much simulated time passed.
    pub simulated: Duration,
    /// How many entries were committed.
    pub entries: u64,
    /// How many entries were committed during fault phases.
    pub entries_under_faults: u64,
    /// The longest that the cluster took to serve in a liveness phase.
    pub slowest_recovery: Duration,
    /// Whether the run used the server's default timeouts.
    pub shipped_timeouts: bool,
}

impl Run {
    /// Whether the run used the cross-site commit path. That is, a backup that counted acks was the
    /// first to know of a commit, and a backup answered a write from its own state without waiting
    /// for the primary.
    pub fn committed_across_sites(&self) -> bool {
        self.coverage.reached(Mark::AcksCountedByBackup) > 0
            && self.coverage.reached(Mark::WriteAnsweredByBackup) > 0
    }
}

/// Runs the cluster that a seed describes.
///
/// # Panics
///
/// If a guarantee is violated, or a replica panics.
pub fn simulate(seed: u64, replicas: u8, trace: Trace) -> Run {
    let mut run = simulate_with(seed, replicas, trace, |setup| setup);
    let coverage = &mut run.coverage;
    if seed % 8 == 5 && replicas > 2 {
        coverage.add(&simulate_fork(seed, replicas, trace));
    }
    if seed % 4 == 2 && replicas > 2 {
        coverage.add(&simulate_wrong_disks(seed, replicas, trace));
    }
    if seed % 8 == 3 && replicas >= mendlog_base::Roster::MIN_SEATS {
        coverage.add(&simulate_members(seed, replicas, trace));
    }
    if seed >= Setup::FIRST_FULL_SEED
        && seed.is_multiple_of(4)
        && replicas >= mendlog_base::Roster::MIN_SEATS
    {
        coverage.add(&simulate_every_feature(seed, replicas, trace));
    }
    if seed % 8 == 1 && replicas >= mendlog_base::Roster::MIN_SEATS {
        coverage.add(&simulate_loading(seed, replicas, trace));
    }
    if seed >= Setup::FIRST_FULL_SEED && seed % 8 == 6 && replicas >= 5 {
        coverage.add(&simulate_old_disks(seed, replicas, trace));
    }
    if seed % 8 == 7 {
        coverage.add(&simulate_statement_index(seed, replicas, trace));
    }
    run
}

/// Runs the seed's cluster with a statement index, which has little room, some or plenty.
///
/// # Panics
///
/// If a guarantee is violated, or a replica panics.
pub fn simulate_statement_index(seed: u64, replicas: u8, trace: Trace) -> Coverage {
    let with_index = |mut setup: Setup| {
        let mut rng = Rng::new(setup.seed.rotate_left(37));
        setup.tuning.statement_index_bytes = rng.of(&[1 << 20, 8 << 20, 1 << 30]);
        setup
    };
    simulate_with(seed, replicas, trace, with_index).coverage
}

/// Runs one cluster, with a change to the configuration that the seed has drawn.
fn simulate_with(seed: u64, replicas: u8, trace: Trace, change: fn(Setup) -> Setup) -> Run {
    let mut rng = Rng::new(!seed);
    let mut setup = Setup {
        trace,
        ..change(Setup::draw(seed, replicas, &mut rng))
    };
    let mut bucket_faults = BucketFaults::new(seed);
    bucket_faults.configure(&mut setup);
    setup.id_window = LateTraffic::draw_window(&setup);
    setup.tuning.first_unsettled_cycles = Rng::new(seed ^ 0x1417).of(&[0, 0, 0, 2, 30]);
    let mut cluster = Cluster::formatted(setup.clone());
    bucket_faults.prepare(&mut cluster.world);
    cluster.world.trace(format_args!(
        "{} buckets, keep {:?}",
        setup.buckets, setup.keep
    ));
    cluster.world.trace(format_args!("{:?}", setup.geometry));
    cluster.world.trace(format_args!("{:?}", setup.tuning));
    cluster.world.trace(format_args!(
        "links take {:?}, and disks {:?}",
        setup.network_latency, setup.disk_latency
    ));
    cluster.world.trace(format_args!(
        "the next site is {:?} away",
        setup.site_latency
    ));
    for machine in &mut cluster.world.machines {
        machine.clock.rate = rng.within(990..=1060);
        machine.clock.skew = rng.scale(1..=2_000_000_000) as i64 * rng.of(&[-1, 1]);
    }
    let mut clients = Clients::draw(rng.fork()).maybe_send_messages(seed);
    if rng.one_in(100) {
        clients.send_largest(rng.about(seconds(2)));
    }
    // Whether to add this traffic is derived from the seed instead of drawn from `rng`. An extra
    // draw would change all the later random choices, so the seeds that are kept as regression
    // tests would no longer reproduce their bugs.
    if seed % 7 < 3 {
        clients.change_limits(Rng::new(seed.rotate_left(32) ^ u64::from(replicas)));
    }
    if seed % 11 < 4 {
        clients.run_scheme(Rng::new(seed.rotate_left(16) ^ (u64::from(replicas) << 8)));
        clients.provoke_rare_refusals(Rng::new(seed.rotate_left(23)));
    }
    if seed % 13 >= 10 {
        clients.make_firm_payments(Rng::new(seed.rotate_left(41)));
    }
    if let Some(window) = setup.id_window {
        cluster.world.trace(format_args!("{window:?}"));
        clients.send_late_traffic(Rng::new(seed.rotate_left(17)));
    }
    cluster.clients = Some(clients);
    // No disk in this run is a copy's, so the latest log may always be accepted.
    cluster.always_end_waits(mendlog_replica::WaitKind::Log);
    cluster.always_end_waits(mendlog_replica::WaitKind::Store);
    cluster.always_end_waits(mendlog_replica::WaitKind::Time);
    let upgrades = Upgrades::draw(seed, &mut cluster.world);
    cluster.start(cluster.all());
    draw_subscribers(&mut cluster, Rng::new(seed.rotate_left(41)));

    let mut nemesis = Nemesis::draw(rng.fork(), replicas);
    nemesis.bucket_faults = Some(bucket_faults);
    nemesis.upgrades = upgrades;
    // Usually let the cluster build a log before the first fault. In a third of the runs, inject
    // faults while the cluster is starting for the first time instead.
    match rng.of(&[Duration::ZERO, seconds(1), seconds(1)]) {
        Duration::ZERO => nemesis.disturb_founding(&mut cluster),
        head_start => _ = cluster.run_for(head_start),
    }
    if seed >= 1000 && seed % 5 < 2 {
        change_addresses(&mut cluster, Rng::new(seed.rotate_left(29)));
    }
    let mut entries_under_faults = 0;
    let mut slowest_recovery = Duration::ZERO;
    for _ in 0..rng.within(1..=3) {
        let before = cluster.world.truth.commit_position();
        if rng.one_in(3) {
            nemesis.quorum_stress(&mut cluster, rng.within(8..=24));
        } else {
            nemesis.random_faults(&mut cluster, rng.about(seconds(3)));
        }
        entries_under_faults += cluster.world.truth.commit_position() - before;
        slowest_recovery = slowest_recovery.max(nemesis.check_liveness(&mut cluster));
        if rng.one_in(4) {
            nemesis.run_special_scenario(&mut cluster);
        }
    }
    if rng.one_in(4) {
        nemesis.split_clocks(&mut cluster);
    }
    // Seeds below 1,000 keep their workloads, since regression tests use them.
    if seed >= 1000 && seed.is_multiple_of(13) {
        nemesis.mislead_clocks_in_turn(&mut cluster);
    }
    // Draw the number of restores only if there is an archive. This is the last draw from `rng`, so
    // whether it happens does not affect the seed's other choices.
    let restores = if setup.buckets > 0 {
        rng.of(&[0, 0, 0, 1, 1, 2])
    } else {
        0
    };
    if (0..restores).all(|_| nemesis.destroy_and_restore(&mut cluster)) {
        nemesis.finish(&mut cluster);
    }
    let world = &cluster.world;
    let digest = world.digest();
    let coverage = world.coverage.clone();
    let entries = world.truth.commit_position().0;
    let shipped_timeouts = setup.has_shipped_timeouts();
    Run {
        digest,
        coverage,
        simulated: world.now(),
        entries,
        entries_under_faults,
        slowest_recovery,
        shipped_timeouts,
    }
}

/// Gives some or all replicas new addresses, which each takes up whenever it next starts. This is
/// done once: after two changes, "a new view may wait for a disk that has seen the first".
fn change_addresses(cluster: &mut Cluster, mut rng: Rng) {
    let has_own_lists = rng.one_in(2);
    let count = rng.of(&[1, cluster.all().len(), cluster.all().len()]);
    for replica in rng.several(count, cluster.all()) {
        let list = if has_own_lists { replica + 1 } else { 1 };
        cluster.readdress([replica], list.into());
    }
    // Every cold start of five or six then still has enough voters whose peer names are unchanged.
    if cluster.all().len() >= 5 {
        let renamed = ReplicaId(rng.of(&cluster.all()));
        cluster.world.machine(renamed).identity.name += 1;
    }
}

/// In a third of the runs, starts three feed subscribers, which read the whole log or a bank's feed
/// until the run ends.
fn draw_subscribers(cluster: &mut Cluster, mut rng: Rng) {
    if !rng.one_in(3) {
        return;
    }
    let feeds = [Caller::Operator]
        .into_iter()
        .chain((1..=3).map(BankId).map(Caller::Bank));
    for feed in rng.several(3, feeds) {
        let replica = rng.of(&cluster.all());
        let pause = millis(rng.of(&[50, 100, 500]));
        cluster.follow(SubscriberSpec {
            feed,
            replica,
            pause,
            limit: rng.of(&[None, None, Some(40)]),
        });
    }
}

impl Nemesis {
    /// Runs a liveness phase on a quorum or more of the replicas (the core), and returns how long
    /// they took to serve.
    fn check_liveness(&mut self, cluster: &mut Cluster) -> Duration {
        for replica in cluster.world.setup.everyone().iter() {
            cluster.world.count_a_hidden_superblock(replica);
        }
        let world = &cluster.world;
        let size = world.setup.quorum()
            + if self.rng.one_in(3) {
                self.rng.below(3)
            } else {
                0
            };
        let core = self.rng.several(
            size,
            world
                .staying_voters()
                .minus(world.those(|machine| machine.condition.empty))
                .iter(),
        );
        let core = self.prepare_core(cluster, core.into_iter().collect());
        let began = cluster.world.now();
        cluster.assert_served_by(numbers(core));
        let took = cluster.world.now() - began;
        // Check again after two timeouts. The first answer could have come from a primary that was
        // just about to fail.
        cluster
            .run_for(cluster.world.setup.tuning.timeout * 2)
            .assert_served_by(numbers(core));
        cluster.world.coverage.reach(Mark::ServedWithFaultsInPlace);
        slow_disks::check_liveness_on_slow_disks(cluster, core);
        took
    }

    /// Ends just enough faults that the guarantees require the replicas in `core` to serve, and
    /// starts those replicas. If none of them has some committed block that is not yet pruned, a
    /// replica that has the block is added to the set. Returns the final set.
    fn prepare_core(&mut self, cluster: &mut Cluster, mut core: ReplicaSet) -> ReplicaSet {
        let world = &mut cluster.world;
        for block in world.truth.unpruned() {
            if world.holders(block, world.unremoved(core)).is_empty() {
                let holder = self
                    .rng
                    .pick(world.holders(block, world.possible_voters()).iter());
                core.insert(holder.unwrap_or_else(|| {
                    Guarantee::Durable.broken(format_args!(
                        "every replica has overwritten {:?}",
                        block.block()
                    ))
                }));
            }
        }
        core = self.add_witnesses(world, core, ReplicaSet::NONE);
        // While a seat changes hands, neither its leaver nor its successor need be a witness.
        let unseated = world.setup.everyone().minus(world.staying_voters());
        let sure = self.add_witnesses(world, core, unseated);
        if sure != core {
            self.revive(cluster, core);
            cluster.assert_serves_or_says_why(core.minus(unseated));
        }
        self.revive(cluster, sure);
        sure
    }

    fn revive(&mut self, cluster: &mut Cluster, core: ReplicaSet) {
        cluster
            .world
            .trace(format_args!("== liveness check among {core:?}"));
        self.end_transient_faults(cluster, core);
        self.replace_foreign_disks(&mut cluster.world, core);
        let members = cluster.world.unremoved(core);
        self.put_back_what_is_needed(&mut cluster.world, members);
        if let Some(upgrades) = &self.upgrades {
            upgrades.prepare_core(&mut cluster.world, core);
        }
        core.iter().for_each(|replica| self.start(cluster, replica));
    }

    /// Adds replicas to `core` until it can form a view even if all of it has restarted (rule 3).
    /// That takes more than a quorum only in a cluster of odd size. The `unseated` do not count.
    fn add_witnesses(
        &mut self,
        world: &World,
        mut core: ReplicaSet,
        unseated: ReplicaSet,
    ) -> ReplicaSet {
        let empty = world
            .those(|machine| machine.condition.empty)
            .union(unseated);
        let needed = world.setup.cold_start_quorum();
        while needed > world.setup.quorum() && core.minus(empty).len() < needed {
            let others = world.possible_voters().minus(core);
            let Some(other) = self.rng.pick(others.iter()) else {
                break;
            };
            core.insert(other);
        }
        core
    }

    /// Restores one copy of each entry that `core` needs in order to serve, if no replica in `core`
    /// has the entry intact.
    fn put_back_what_is_needed(&mut self, world: &mut World, core: ReplicaSet) {
        let mut losses = world.committed_losses(core);
        let doubtful: Vec<_> = world
            .uncommitted(core)
            .iter()
            .flat_map(|block| world.losses(block, core))
            .collect();
        // An uncommitted entry with no intact copy can block a view change, if the replicas cannot
        // rule out that it was acknowledged. They can rule that out if a quorum of `core`, not counting
        // empty disks or standbys, never wrote such an entry, and must then drop the entries unaided.
        // Restore the entries only if there is no such quorum.
        let sound = core.minus(world.those(|machine| machine.condition.empty));
        let witnesses = sound.minus(core.minus(world.staying_voters()));
        if doubtful
            .iter()
            .fold(witnesses, |rest, loss| rest.minus(loss.holders))
            .len()
            < world.setup.cold_start_quorum()
        {
            losses.extend(doubtful);
        }
        if witnesses.len() < world.setup.cold_start_quorum() {
            for replica in core.minus(sound).iter() {
                world.put_back_recorded_blocks(replica, core);
            }
        }
        for mut loss in losses {
            let holder = self
                .rng
                .pick(loss.holders.iter())
                .expect("the core holds every block");
            // No superblock names an uncommitted block that only empty disks hold, so its header is
            // all that shows which log it continues.
            let is_unnamed = loss.position > world.truth.commit_position()
                && loss.holders.minus(sound) == loss.holders;
            if is_unnamed {
                loss.span = 0..mendlog_store::BLOCK_SIZE;
            }
            world.put_back(holder, &loss);
        }
    }

    /// Ends a run: heals everything, lets the clients finish, and makes the final checks.
    fn finish(&mut self, cluster: &mut Cluster) {
        self.prepare_core(cluster, cluster.world.setup.everyone());
        heal_buckets(&mut cluster.world);
        self.correct_too_many_wrong_clocks(cluster);
        cluster.clients.iter_mut().for_each(Clients::wind_down);
        let done = |cluster: &Cluster| cluster.clients.as_ref().is_none_or(Clients::are_done);
        let served = cluster.wait(Cluster::RECOVERY * 2, millis(100), done);
        ensure!(
            served,
            Guarantee::Live,
            "some clients were never served\n{}",
            cluster.describe()
        );
        cluster.assert_subscribers_catch_up();
        if self.member_changes.is_some() {
            // Let the last change finish, and then stop the machines that are not members.
            let roster = cluster.run_for(seconds(3)).world.roster();
            cluster.crash(cluster.all_but(roster.members().map(|it| it.1.0)));
        }
        // Wait for maintenance to finish before the final scrub. A scrub cannot check a table that
        // is still being written, and a pending disk fault may just have damaged one.
        cluster.run_for(millis(500)).assert_converges().run_until(
            "no table is being written",
            |cluster| {
                cluster
                    .running()
                    .iter()
                    .all(|replica| cluster.status(replica.0).maintenance == 0)
            },
        );
        let has_index = |it: ReplicaId| cluster.status(it.0).statement_index_entries > 0;
        if cluster.running().iter().any(has_index) {
            cluster.world.coverage.reach(Mark::StatementsIndexed);
        }
        let repaired = cluster.world.truth.commit_position();
        cluster.assert_repairs();
        assert_archive_recovers(cluster);

        let now = cluster.world.now();
        let walls = cluster
            .world
            .machines
            .iter()
            .map(|machine| machine.clock.wall(now));
        let overdue = walls.min().expect("there is a replica");
        cluster.run_for(seconds(1)).check_history(overdue);
        let absent = cluster.world.those(|machine| !machine.is_up());
        assert!(
            cluster
                .world
                .roster()
                .members()
                .all(|it| !absent.contains(it.1)),
            "a member is down"
        );
        cluster.stop(cluster.all());
        self.check_tools(cluster, repaired);

        // Cut the power, to check that everything a replica relies on has been flushed.
        cluster.crash(cluster.all());
        for replica in cluster
            .world
            .those(|machine| !machine.disk.drive().medium.tampered)
            .minus(absent)
            .iter()
        {
            cluster
                .assert_verifies(replica.0)
                .world
                .coverage
                .reach(Mark::VerifiedAfterCrash);
        }
    }

    /// Checks that `inspect` reports a random entry's true location on one disk, and that `verify`
    /// notices one flipped bit in that entry. The entry is at or before position `repaired`, up to
    /// which every disk is known to be intact.
    fn check_tools(&mut self, cluster: &mut Cluster, repaired: Position) {
        let voters = numbers(cluster.world.possible_voters());
        let replica = ReplicaId(voters[self.rng.below(voters.len())]);
        let kept = cluster.world.truth.pruned().0 + 1..=repaired.0;
        if kept.is_empty() {
            return;
        }
        let position = Position(self.rng.within(kept));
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
            Guarantee::Verified,
            "inspect puts {position} at {place:?}, not {truth:?}"
        );

        Corruption::FlipBit.apply(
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
            Guarantee::Verified,
            "verify missed the damage to entry {position}, and found {found:?}"
        );
    }
}
