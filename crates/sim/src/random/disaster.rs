//! Random runs with more damage than the guarantees tolerate, to test `mendlog recover`.
//!
//! Random faults first leave the replicas with different logs. Then all replicas stop, and any
//! number of disks are destroyed. An operator recovers the cluster from any majority of the disks,
//! with interruptions. [`Cluster::accept_recovery`] checks the report. The recovered cluster must
//! then serve the kept log. The replicas that were left out of the recovery must not rejoin, and
//! their committed entries must stay unchanged. Some runs do all this twice.

use std::time::Duration;

use mendlog_base::{ReplicaId, ReplicaSet};

use mendlog_offline::restore::{LossKind, Plan, RestoreError, Sources, Survey, SurveyError};
use mendlog_store::{Address, FileName, LogBlock};

use super::nemesis::Nemesis;
use crate::check::{Guarantee, ensure};
use crate::clients::Clients;
use crate::{
    Cluster, Corruption, CrashKind, Mark, Rng, Run, Setup, Trace, World, millis, numbers, seconds,
};

/// Runs the cluster that a seed describes, destroys some or all of its disks, and recovers it
/// offline. The run ends early if no ledger is left to recover, or if a committed entry has no
/// intact copy after the recovery.
///
/// # Panics
///
/// If a report is untrue, a guarantee is violated, or a replica panics.
pub fn simulate_disaster(seed: u64, replicas: u8, trace: Trace) -> Run {
    run_disaster(seed, replicas, trace, false)
}

/// The same, but every disk is first put back to before the faults, so that most runs lose an entry.
///
/// # Panics
///
/// If a report is untrue, a guarantee is violated, or a replica panics.
pub fn simulate_disaster_with_loss(seed: u64, replicas: u8, trace: Trace) -> Run {
    run_disaster(seed, replicas, trace, true)
}

fn run_disaster(seed: u64, replicas: u8, trace: Trace, rolls_all_back: bool) -> Run {
    let mut rng = Rng::new(seed.rotate_left(32) ^ u64::from(replicas));
    let mut setup = Setup {
        trace,
        ..Setup::draw(seed, replicas, &mut rng)
    };
    // Derive this from the seed, so that a seed's other choices stay as they were.
    if seed % 3 == 2 {
        setup.buckets = 1;
    }
    let mut cluster = Cluster::formatted(setup);
    cluster.always_end_waits(mendlog_replica::WaitKind::Log);
    cluster.always_end_waits(mendlog_replica::WaitKind::Time);
    // These ledgers are at an earlier level, so that a plan may migrate them.
    if seed >= 1000 && seed % 7 < 2 {
        cluster.install(cluster.all(), super::upgrades::older_level(seed));
    }
    cluster.start(cluster.all()).assert_serves();
    let mut entries_under_faults = 0;
    let mut slowest_recovery = Duration::ZERO;
    for _ in 0..rng.of(&[1, 1, 2]) {
        cluster.clients = Some(Clients::draw(rng.fork()).maybe_send_messages(seed));
        let mut nemesis = Nemesis::draw(rng.fork(), replicas);
        let before = cluster
            .run_for(rng.about(millis(300)))
            .world
            .truth
            .commit_position();
        let victims = cluster.all().into_iter().filter(|_| rolls_all_back);
        let images: Vec<_> = victims.map(|it| (it, cluster.disk_image(it))).collect();
        nemesis.random_faults(&mut cluster, rng.span(millis(50), seconds(2)));
        entries_under_faults += cluster.world.truth.commit_position() - before;
        for (victim, image) in &images {
            cluster.roll_back(*victim, image);
        }
        nemesis.destroy_disks(&mut cluster);
        let Some(plan) = nemesis.recover(&mut cluster) else {
            break;
        };
        let old_log = cluster.world.truth.committed().to_vec();
        cluster.accept_recovery(&plan);
        let Some(took) = nemesis.restart(&mut cluster, &plan, &old_log) else {
            break;
        };
        slowest_recovery = slowest_recovery.max(took);
    }
    let world = &cluster.world;
    let digest = world.digest();
    let mut coverage = world.coverage.clone();
    if seed % 4 == 1 {
        coverage.add(&super::simulate_slips(seed, replicas, trace));
    }
    if seed % 4 == 2 {
        coverage.add(&super::simulate_plans(seed, replicas, trace));
    }
    if seed % 4 == 3 {
        super::simulate_sites(seed, replicas, trace);
    }
    if seed >= Setup::FIRST_FULL_SEED && seed.is_multiple_of(8) {
        super::simulate_overlapping_sites(seed, replicas, trace);
    }
    let entries = world.truth.commit_position().0;
    let shipped_timeouts = world.setup.has_shipped_timeouts();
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

/// Starts every replica, after keeping count of each disk that its faults may have made empty.
pub fn start_after_disaster(cluster: &mut Cluster) -> &mut Cluster {
    for replica in cluster.world.setup.everyone().iter() {
        cluster.world.count_a_hidden_superblock(replica);
    }
    cluster.start(cluster.all())
}

impl Nemesis {
    /// Crashes every replica, and then damages their disks without regard to the guarantees'
    /// limits.
    fn destroy_disks(&mut self, cluster: &mut Cluster) {
        let everyone = cluster.world.setup.everyone();
        cluster.world.trace(format_args!("== a disaster"));
        self.stop_all(cluster);
        self.replace_foreign_disks(&mut cluster.world, everyone);
        let odds = self.rng.of(&[1, 2, 2, 4]);
        for victim in everyone.iter() {
            if self.rng.one_in(odds) {
                self.destroy_disk(cluster, victim);
            }
        }
        if self.rng.one_in(3) {
            let index = cluster.world.truth.committed().len() as u64 + self.rng.within(0..=3);
            let corruption = self.rng.of(&[
                Corruption::FlipBit,
                Corruption::GarbleSector,
                Corruption::Zero,
                Corruption::Unreadable,
            ]);
            everyone.iter().for_each(|victim| {
                corrupt_log(
                    &mut cluster.world,
                    victim,
                    index.saturating_sub(2),
                    corruption,
                )
            });
        }
        // Sometimes start the replicas before the recovery, since that is how an operator usually
        // discovers the damage. Skip this if the rolled-back disks could make up the whole overlap
        // of two quorums, because the replicas could then legitimately lose entries. Also skip it
        // if no log is left, because the replicas could then start a new ledger.
        let old = cluster.world.those(|machine| machine.condition.old).len();
        let overlap = 2 * cluster.world.setup.quorum() - everyone.len();
        let has_log = |replica| {
            cluster
                .files(replica)
                .iter()
                .any(|file| matches!(file, FileName::LogFile(_)))
        };
        let is_safe = old < overlap && cluster.all().into_iter().any(has_log);
        if is_safe && self.rng.one_in(2) {
            start_after_disaster(cluster).run_for(self.rng.span(millis(10), seconds(2)));
            self.stop_all(cluster);
        }
    }

    pub(super) fn stop_all(&mut self, cluster: &mut Cluster) {
        let everyone = cluster.world.setup.everyone();
        for replica in everyone.iter() {
            cluster.world.end(
                replica,
                self.rng.of(&[CrashKind::Kill, CrashKind::PowerCut]),
            );
        }
        self.end_transient_faults(cluster, everyone);
    }

    fn destroy_disk(&mut self, cluster: &mut Cluster, victim: ReplicaId) {
        let end = cluster.world.truth.committed().len() as u64;
        let has_whole_superblock = cluster.world.drive(victim).medium.superblock_is_whole();
        match self.rng.below(8) {
            0 | 1 => cluster.world.wipe(victim),
            2 => cluster.world.format(victim),
            // If the disk has blocks from another ledger, wipe it instead of deleting its
            // superblocks. Without superblocks, the disk could look like the other ledger's disk,
            // and would be refused.
            3..=5 if self.given_foreign_blocks.contains(victim) => cluster.world.wipe(victim),
            3 | 4 => _ = cluster.lose_superblocks([victim.0]),
            // Delete the main superblock file only if all copies are intact. Otherwise stray
            // sectors in the spare file could make the disk look like another replica's.
            5 if has_whole_superblock => {
                cluster.crash([victim.0]).may_be_empty([victim.0]);
                cluster
                    .world
                    .drive(victim)
                    .medium
                    .lose_file(FileName::Superblock);
            }
            6 => {
                if let Some(image) = self.rng.pick(&self.images[victim.index()]) {
                    cluster.world.roll_back(victim, image);
                }
            }
            _ => {}
        }
        if self.rng.one_in(3) {
            let index = end.saturating_sub(self.rng.scale(1..=8)) + 1;
            corrupt_log(
                &mut cluster.world,
                victim,
                index,
                self.rng
                    .of(&[Corruption::FlipBit, Corruption::GarbleSector]),
            );
        }
    }

    /// Plans a recovery from a random majority or more of the disks, and applies it to each of
    /// them. After an interruption it starts again with a new plan. Returns the plan that was
    /// completed, or `None` if those disks hold no ledger, or the operator must restore instead.
    fn recover(&mut self, cluster: &mut Cluster) -> Option<Plan> {
        let everyone = cluster.world.setup.everyone();
        let quorum = cluster.world.setup.quorum();
        let count = self
            .rng
            .of(&[quorum, quorum + 1, everyone.len(), everyone.len()]);
        let mut members = self.rng.several(count, cluster.all());
        // The operator replaces any disk that cannot be read.
        for &member in &members {
            if let Err(SurveyError::Open(_)) = cluster.survey(member) {
                cluster.wipe([member]);
            }
        }
        // Derive this from the seed, so that a seed's other choices stay as they were.
        let seed = cluster.world.setup.seed;
        if cluster.world.setup.has_machine_ids && !seed.is_multiple_of(5) {
            let passed_over = seed / 5 % 10;
            for &member in members.iter().filter(|&&it| u64::from(it) != passed_over) {
                // A disk that cannot be sealed needs the operator's word.
                cluster.try_seal(member).ok();
            }
        }
        let has_one_machine = self.rng.one_in(2);
        loop {
            let sources = cluster.recovery_sources(members.clone());
            let mut sources = sources
                .unwrap_or_else(|error| Guarantee::Live.broken(format_args!("no survey: {error}")));
            for survey in sources.surveys.iter_mut().filter(|_| !has_one_machine) {
                let bytes = survey.encode(0).expect("it has just been read");
                *survey = Survey::decode(&bytes).expect("it has just been written");
            }
            let mut plan = plan(cluster, &sources, crate::replicas(members.clone()))?;
            if let Err(error) = cluster.confirm(&mut plan, &sources) {
                Guarantee::Live.broken(format_args!("the plan was not confirmed: {error}"));
            }
            members = self.rng.several(members.len(), members);
            if members
                .iter()
                .all(|&member| self.apply(cluster, &plan, &sources, ReplicaId(member)))
            {
                return Some(plan);
            }
            cluster.world.coverage.reach(Mark::RecoveryInterrupted);
        }
    }

    /// Applies the recovery plan to one disk, possibly crashing partway, and returns whether the
    /// plan was fully applied. In either case the machine may then lose power, which tests that the
    /// recovery flushed its writes.
    fn apply(
        &mut self,
        cluster: &mut Cluster,
        plan: &Plan,
        sources: &Sources,
        member: ReplicaId,
    ) -> bool {
        cluster.world.drive(member).crash_after_ops =
            self.rng.one_in(8).then(|| self.rng.below(12) as u32);
        let applied = cluster.apply_recovery_from(plan, sources, member.0);
        let was_interrupted = cluster.world.drive(member).dead;
        ensure!(
            applied.is_ok() || was_interrupted,
            Guarantee::Live,
            "the plan failed on {member}: {applied:?}"
        );
        cluster
            .world
            .end(member, self.rng.of(&[CrashKind::Kill, CrashKind::PowerCut]));
        applied.is_ok()
    }

    /// Starts the recovered replicas, gradually and with some crashes. Returns how long the cluster
    /// took to serve, or `None` if it cannot because some committed entry has no intact copy.
    fn restart(
        &mut self,
        cluster: &mut Cluster,
        plan: &Plan,
        old_log: &[LogBlock],
    ) -> Option<Duration> {
        let members = plan.members();
        let left_out = cluster.world.setup.everyone().minus(members);
        let held: Vec<_> = left_out
            .iter()
            .map(|it| intact_on(&cluster.world, it, old_log))
            .collect();
        let is_whole = cluster.world.committed_losses(members).is_empty();
        for _ in 0..self.rng.below(4) {
            let count = self.rng.below(members.len() + 1);
            cluster.start(self.rng.several(count, numbers(members)));
            cluster.run_for(self.rng.span(millis(5), seconds(2)));
            let count = self.rng.below(3);
            cluster.crash(self.rng.several(count, numbers(members)));
        }
        // At an odd size a bare quorum is too few for a cold start (rule 3). The replicas that were
        // left out must then be given empty disks first.
        let setup = &cluster.world.setup;
        let needs_others = setup.cold_start_quorum() > setup.quorum() && !left_out.is_empty();
        let began = start_after_disaster(cluster).world.now();
        let serve = |cluster: &mut Cluster| {
            if plan.report().leaves_closed {
                let has_reason = plan.founding.generation() > 1 || cluster.may_have_lost(plan);
                assert!(has_reason, "a recovery that lost nothing closed the ledger");
                cluster.open(plan);
            }
            cluster.assert_served_by(numbers(members)).world.now() - began
        };
        if is_whole && !needs_others && plan.report().leaves_closed {
            // The ledger cannot be opened while the clocks disagree.
            self.correct_too_many_wrong_clocks(cluster);
        }
        let mut took = (is_whole && !needs_others).then(|| serve(cluster));
        cluster.run_for(seconds(1));
        for (replica, held) in left_out
            .iter()
            .zip(held)
            .filter(|(_, held)| !held.is_empty())
        {
            let is_unharmed = intact_on(&cluster.world, replica, &held).len() == held.len();
            let has_joined = cluster.status(replica.0).founding == Some(plan.founding);
            ensure!(
                is_unharmed && !has_joined,
                Guarantee::Durable,
                "replica {replica} was left out, and taken over"
            );
            cluster.world.coverage.reach(Mark::RecoveryLeftOutReplica);
        }
        if is_whole {
            let everyone = cluster.all();
            let refused = cluster.world.those(|machine| machine.foreign);
            cluster.wipe(numbers(refused)).start(everyone.clone());
            self.correct_too_many_wrong_clocks(cluster);
            took = took.or_else(|| Some(serve(cluster)));
            cluster.run_until("all replicas count", |cluster| {
                everyone.iter().all(|&it| cluster.is_caught_up(it))
            });
            cluster.clients.iter_mut().for_each(Clients::wind_down);
            cluster.run_until("the clients are done", |cluster| {
                cluster.clients.iter().all(Clients::are_done)
            });
            cluster.assert_serves().assert_guarantees_hold();
        } else {
            cluster.world.coverage.reach(Mark::RecoveryLeftNoIntactCopy);
        }
        took
    }
}

/// Makes a plan that keeps all that the archive has. Returns `None` if there is no ledger, or if the
/// operator must restore from the archive instead.
fn plan(cluster: &mut Cluster, sources: &Sources, read: ReplicaSet) -> Option<Plan> {
    let world = &mut cluster.world;
    let archived = (0..world.buckets.len()).map(|nth| world.archived_blocks(nth));
    let archived = archived.max().unwrap_or(0) as u64;
    let mut planned = Cluster::plan_in_place(sources, None);
    // No disk in these runs is from a copy, so the operator names the furthest log.
    if let Err(RestoreError::TwoLogs(branches)) = &planned {
        world.coverage.reach(Mark::RecoveryLeftUnchecked);
        planned = Cluster::plan_in_place(sources, Some(branches[0].hash));
        let mut losses = planned.iter().flat_map(|it| &it.report().losses);
        let has_reason = losses.any(|it| it.kind == LossKind::Uncompared)
            || !world.those(|it| it.condition.old).is_empty()
            || (world.those(|it| it.has_old_lineage).iter()).any(|it| read.contains(it));
        ensure!(
            has_reason || planned.is_err(),
            Guarantee::Live,
            "the operator had to choose, although there is one log"
        );
    }
    match planned {
        Ok(plan) => {
            ensure!(
                plan.report().committed.blocks >= archived,
                Guarantee::Durable,
                "recovery gives up archived entries: {:?}",
                plan.report().losses
            );
            Some(plan)
        }
        Err(RestoreError::NoLedger) => None,
        Err(RestoreError::OutOfReach) if archived > 0 && !has_current_disk(world, sources) => {
            world.coverage.reach(Mark::RecoveryRefusedForArchive);
            None
        }
        Err(error) => Guarantee::Live.broken(format_args!("no plan: {error}")),
    }
}

/// Whether some surveyed disk is sound, and has every committed block intact.
fn has_current_disk(world: &World, sources: &Sources) -> bool {
    let log = world.truth.committed();
    sources.surveys.iter().map(Survey::replica).any(|it| {
        let machine = &world.machines[it.index()];
        machine.condition == Default::default() && intact_on(world, it, log).len() == log.len()
    })
}

/// Damages block number `index` of the victim's log, if the victim has written that block.
fn corrupt_log(world: &mut World, victim: ReplicaId, index: u64, corruption: Corruption) {
    let location = world.setup.geometry.place(Address::Log(index));
    let Some(block) = world.log_block(victim, location) else {
        return;
    };
    let used = block.entries().last().map_or(1, |entry| entry.span.end);
    let used = block.last_piece().map_or(used, |it| it.1.end);
    world.corrupt(victim, corruption, location, 0..used);
}

/// The blocks, of those given, that are intact on a replica's disk.
fn intact_on(world: &World, replica: ReplicaId, blocks: &[LogBlock]) -> Vec<LogBlock> {
    let only = ReplicaSet::NONE.with(replica);
    blocks
        .iter()
        .filter(|block| !world.intact(block, only).is_empty())
        .cloned()
        .collect()
}
