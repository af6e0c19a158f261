//! Random sequences of an operator's steps: restore, recover, interrupt a restore, run it again,
//! start the old cluster again, abandon a recovery, and start a copy with the real store, while the
//! store lags or loses objects. One test also cuts the power in the middle of either command.
//!
//! Two things are checked against the truth. A plan keeps or lists every acknowledged entry
//! within its target that the store or a given disk holds. And a replica that has seen itself
//! superseded never starts again.
//!
//! The checkers follow one log. So the copy, or the recovery that is abandoned, runs in a twin with
//! the same seed, whose uploads are added to the real store. That comes last in each sequence, and
//! the plans after it are checked but not carried out. `OPERATOR_SEEDS=FIRST..END` runs other seeds.

use std::sync::Arc;

use mendlog_archive::OutageCause;
use mendlog_base::{Position, ReplicaId};

use mendlog_ledger::{Control, Operation};
use mendlog_offline::restore::{
    Destination, History, Plan, RestoreError, Sequential, Settings, Sources, Target,
};
use mendlog_replica::{Call, Founding, Reply};
use mendlog_sim::{
    Cluster, Cover, Coverage, Image, Mark, Overlap, Rng, Setup, Trace, millis, replicas, seconds,
    simulate_overlapping_sites, simulate_sites, simulate_slips, transfer,
};
use mendlog_store::{FileName, MemoryDisk};
use rayon::prelude::*;

use crate::fixtures::*;
use crate::recovery::recover_without_the_archive;

/// A cluster that is stopped between the steps, and its operator.
struct Operator {
    cluster: Cluster,
    rng: Rng,
    /// The positions of the acknowledged payments that no restore has given up.
    acknowledged: Vec<Position>,
    /// A plan that was written to a new disk and never published, and the disks that it read.
    begun: Option<(Plan, Vec<u8>)>,
    /// The last position that the log shared with a twin's, once the twin has written to the store.
    forked_at: Option<Position>,
    /// Whether a log that was given up now ends elsewhere in the store, so that a plan asks again.
    has_unlisted_tip: bool,
}

impl Operator {
    /// An operator who has taken this many steps. The same arguments give the same cluster.
    fn after(seed: u64, steps: u64) -> Self {
        let setup = Setup {
            seed,
            buckets: 1,
            keep: seconds(0),
            ..Setup::of(6).tiny()
        };
        let mut operator = Self {
            cluster: Cluster::with(setup),
            rng: Rng::new(seed),
            acknowledged: Vec::new(),
            begun: None,
            forked_at: None,
            has_unlisted_tip: false,
        };
        operator.cluster.commit(transfer(1, 2, 1));
        operator.cluster.assert_archived().stop(ALL);
        (0..steps).for_each(|_| operator.step());
        operator
    }

    /// Runs `twin`, a copy of the stopped cluster, with the real store, and perhaps after a
    /// recovery. The real cluster goes on from its own disks before that, after it, or both.
    fn fork(&mut self, mut twin: Cluster) {
        self.forked_at = Some(self.cluster.world.truth.commit_position());
        for _ in 0..self.rng.below(3) {
            self.run_cluster();
        }
        // Two clusters that run at once see each other's uploads only after a while.
        let is_at_once = self.rng.one_in(3);
        if !is_at_once {
            add_uploads(&self.cluster, &twin);
        }
        let recoveries = self.rng.of(&[0, 0, 1, 1, 2]);
        for nth in 0..recoveries.max(1) {
            if nth < recoveries {
                let incarnation = recover_without_the_archive(&mut twin).founding.incarnation;
                let open = twin.request_all([Operation::Control(Control::Open { incarnation })]);
                _ = twin
                    .start(ALL)
                    .run_for(seconds(2))
                    .ask(A, Call::Write(open));
            }
            run_beside_another(&mut twin, &mut self.rng, 9);
        }
        add_uploads(&twin, &self.cluster);
        if is_at_once {
            self.cluster.start(ALL).run_for(seconds(7)).stop(ALL);
        }
        for _ in 0..self.rng.below(3) {
            let outage = self.rng.of(&[
                None,
                None,
                Some(OutageCause::Full),
                Some(OutageCause::Unreachable),
            ]);
            self.cluster.bucket(0).service().outage = outage;
            let paid = run_beside_another(&mut self.cluster, &mut self.rng, 1);
            self.acknowledged.extend(paid);
            self.cluster.bucket(0).heal();
        }
    }

    /// Starts the cluster, makes some payments, and stops it.
    fn run_cluster(&mut self) {
        let cluster = &mut self.cluster;
        cluster.start(ALL).assert_converges();
        for _ in 0..self.rng.within(1..=3) {
            let outage = self.rng.one_in(3).then_some(OutageCause::Full);
            cluster.bucket(0).service().outage = outage;
            for _ in 0..self.rng.below(8) {
                let paid = cluster.commit(transfer(1, 2, 1));
                self.acknowledged.push(paid.position);
            }
            cluster.run_for(self.rng.span(millis(1), seconds(2)));
        }
        cluster.stop(ALL).bucket(0).heal();
    }

    fn images(&self, salvaged: &[u8]) -> Vec<Image> {
        salvaged
            .iter()
            .map(|&it| self.cluster.disk_image(it))
            .collect()
    }

    fn sources(&self, salvaged: &[u8]) -> Sources {
        self.cluster.restore_sources(&self.images(salvaged))
    }

    /// Makes a plan to any target from any disks, and checks it.
    fn plan(&mut self) -> Option<(Plan, Vec<u8>)> {
        let count = self.rng.of(&[0, 0, 1, 2, 3, 6]);
        let salvaged = self.rng.several(count, ALL);
        let log = self.cluster.world.truth.committed();
        let block = &log[self.rng.below(log.len())];
        let targets = [
            Target::End,
            Target::End,
            Target::Position(block.last()),
            Target::Time(block.stamp().time),
        ];
        let mut settings = Settings {
            target: self.rng.of(&targets),
            ..Settings::default()
        };
        let mut planned = Plan::new(&self.sources(&salvaged), &settings, &Sequential);
        if let Err(RestoreError::TwoLogs(branches)) = &planned
            && self.has_unlisted_tip
            && self.forked_at.is_none()
        {
            settings.branch = Some(branches[0].hash);
            planned = Plan::new(&self.sources(&salvaged), &settings, &Sequential);
        }
        match planned {
            Ok(plan) => {
                self.check(&plan, &salvaged);
                Some((plan, salvaged))
            }
            Err(RestoreError::BeyondEnd(_)) => None,
            Err(RestoreError::TwoLogs(_)) if self.forked_at.is_some() => None,
            Err(error) => panic!("no plan for {settings:?} from {salvaged:?}: {error:?}"),
        }
    }

    fn check(&self, plan: &Plan, salvaged: &[u8]) {
        let report = plan.report();
        let log = self.cluster.world.truth.committed();
        let keys = self.cluster.bucket(0).keys("/log/");
        let is_archived = |hash: String| keys.iter().any(|key| key.ends_with(&hash));
        let last_archived = log
            .iter()
            .rfind(|it| is_archived(it.block().hash().to_string()));
        // A salvage may also keep a last entry that the real cluster had yet to commit.
        let is_real = log.iter().any(|it| it.head() == plan.kept)
            || self.cluster.world.truth.continues_committed(plan.kept);
        let shared = self.forked_at.filter(|_| !is_real);
        let kept = shared.map_or(plan.kept.position, |it| it.min(plan.kept.position));
        for &position in self.acknowledged.iter().filter(|&&it| it > kept) {
            let block = log.iter().find(|it| it.last() >= position).unwrap();
            let is_wanted = match plan.target {
                Target::End => true,
                Target::Position(last) => position <= last,
                Target::Time(last) => block.stamp().time <= last,
            };
            let is_on = |&disk: &u8| {
                if self.cluster.files(disk).contains(&FileName::Superblock) {
                    return self.cluster.inspect(disk, position).is_some();
                }
                let (file, index) = self.cluster.world.truth.location(block);
                let found = self.cluster.disk_image(disk).medium.read(file, index, 1);
                found.is_ok_and(|it| it == block.block().bytes())
            };
            let is_held =
                last_archived.is_some_and(|it| it.last() >= position) || salvaged.iter().any(is_on);
            // Nothing can show that the only log in the sources is the twin's.
            if !is_held && self.forked_at.is_some() {
                continue;
            }
            let is_listed = report
                .given_up()
                .any(|it| it.blocks.contains(&block.index()));
            let is_after_a_hole = plan.stranded_blocks > 0 && !report.cautions.is_empty();
            assert!(
                !is_wanted
                    || (is_listed
                        || is_after_a_hole
                        || !is_held && report.old_disks_tolerated().is_none())
                        && report.may_lose_entries(),
                "{report:?} for {:?} from {salvaged:?} lacks position {position}",
                plan.target
            );
        }
    }

    /// Carries out a plan on the cluster's own machines, and opens the ledger.
    fn finish(&mut self, plan: &Plan, salvaged: &[u8]) {
        let old = self.images(salvaged);
        let sources = self.sources(salvaged);
        if self.rng.one_in(2) {
            let published = self
                .cluster
                .carry_out_restore(plan, &sources, [], History::Recent);
            published.unwrap();
            self.restart_replaced_cluster();
        }
        let cluster = self.cluster.wipe(ALL);
        let installed = cluster.carry_out_restore(plan, &sources, ALL, History::Recent);
        assert_eq!(installed.unwrap().lost_blocks, []);
        cluster.accept_restore(plan, replicas(ALL), &old);
        cluster.start(ALL).open(plan).stop(ALL);
        self.acknowledged.retain(|&it| it <= plan.kept.position);
    }

    /// Starts the replaced cluster, and then starts it again while the store is down.
    fn restart_replaced_cluster(&mut self) {
        // The checkers would look in the new incarnation for epochs that the old one calls archived.
        self.cluster.bucket(0).service().is_harmed = true;
        let before = self.cluster.bucket(0).keys("/log/");
        let cluster = self.cluster.start(ALL).run_for(seconds(4));
        self.has_unlisted_tip |= cluster.bucket(0).keys("/log/") != before;
        let mut saw_it = ALL.to_vec();
        saw_it.retain(|&it| cluster.status(it).stopped.is_some());
        assert!(saw_it.len() >= 3, "only {saw_it:?} have stopped");
        cluster.crash(ALL).bucket(0).service().outage = Some(OutageCause::Unreachable);
        cluster.start(ALL).assert_refuses_writes();
        for replica in saw_it {
            assert!(!cluster.world.machines[usize::from(replica)].is_up());
            assert!(cluster.survey(replica).is_err());
        }
        cluster.crash(ALL).bucket(0).heal();
        cluster.bucket(0).service().is_harmed = false;
    }

    /// Plans a restore while the store lacks one of its objects, which is then put back.
    fn plan_without_an_object(&mut self) {
        let keys = self.cluster.bucket(0).keys("/");
        let key = &keys[self.rng.below(keys.len())];
        let objects = self.cluster.bucket(0).objects.clone();
        let lost = objects.with_objects(|it| it.remove_entry(key));
        let before = self.has_unlisted_tip;
        self.has_unlisted_tip |= key.contains("/log/");
        if !key.starts_with("incarnations/") {
            self.plan();
        }
        self.has_unlisted_tip = before;
        objects.with_objects(|it| it.extend(lost));
    }

    fn step(&mut self) {
        match self.rng.below(7) {
            0 | 1 => self.run_cluster(),
            2 => {
                self.cluster.recover(ALL);
                self.run_cluster();
            }
            3 => (0..4).for_each(|_| self.plan_without_an_object()),
            4 => {
                self.begun = self
                    .plan()
                    .filter(|(plan, salvaged)| self.claim(plan, salvaged))
            }
            5 => {
                let Some((begun, salvaged)) = self.begun.take() else {
                    return;
                };
                let sources = self.sources(&salvaged);
                if begun.expect_current(&sources).is_err() {
                    return;
                }
                let founding = |incarnation| Founding {
                    incarnation,
                    ..begun.founding
                };
                let listed = mendlog_archive::incarnations(&*sources.buckets[0]).unwrap();
                if listed
                    .iter()
                    .any(|it| founding(it.incarnation).generation() >= begun.founding.generation())
                {
                    let published = begun.publish(&sources, &Sequential);
                    assert!(
                        matches!(published, Err(RestoreError::Overtaken(_))),
                        "{published:?}"
                    );
                } else {
                    self.check(&begun, &salvaged);
                    self.finish(&begun, &salvaged);
                }
            }
            _ => {
                if let Some((plan, salvaged)) = self.plan() {
                    self.finish(&plan, &salvaged);
                }
            }
        }
    }

    /// Like `step`, but a recovery or a restore may be cut short at any write, and may have no proof.
    fn rough_step(&mut self) {
        match self.rng.below(5) {
            0 => self.step(),
            1 => self.run_cluster(),
            2 | 3 => {
                // A restore that was begun would now salvage other disks than it did.
                self.begun = None;
                let count = self.rng.of(&[0, 2, 4, 5]);
                let damaged = self.rng.several(count, ALL);
                self.cluster.lose_superblocks(damaged);
                let is_abandoned = self.rng.one_in(3);
                if is_abandoned {
                    let count = self.rng.of(&[1, 2, 3, 6]);
                    let disks = self.rng.several(count, ALL);
                    self.try_to_recover(&disks);
                }
                if !(is_abandoned && self.restore_with_interruptions()) {
                    self.recover_with_interruptions();
                }
            }
            _ => _ = self.restore_with_interruptions(),
        }
    }

    /// Applies a new plan to these disks, until a power cut stops it. Returns it if none did.
    fn try_to_recover(&mut self, disks: &[u8]) -> Option<Plan> {
        let plan = self.cluster.plan_recovery(ALL).unwrap();

        for &disk in disks {
            let is_interrupted = self.rng.one_in(8);
            if is_interrupted {
                self.cluster.crash_after([disk], self.rng.below(24) as u32);
            }
            let applied = self.cluster.apply_recovery(&plan, disk);
            assert!(applied.is_ok() || is_interrupted, "{applied:?}");
            self.cluster.crash([disk]);
            applied.ok()?;
        }
        Some(plan)
    }

    fn recover_with_interruptions(&mut self) {
        let report = loop {
            if let Some(report) = self.try_to_recover(&ALL) {
                break report;
            }
        };
        self.cluster.accept_recovery(&report);
        let last = self.acknowledged.last();
        assert!(last.is_none_or(|&it| it <= report.kept.position));
        let may_have_lost = self.cluster.may_have_lost(&report);
        // `accept_recovery` has checked that it stays closed if it may have lost anything new.
        assert!(may_have_lost || !report.report().leaves_closed);
        self.run_cluster();
    }

    /// Returns whether there was a plan to carry out.
    fn restore_with_interruptions(&mut self) -> bool {
        let Some((plan, salvaged)) = self.plan() else {
            return false;
        };
        let old = self.images(&salvaged);
        let sources = self.sources(&salvaged);
        let cluster = self.cluster.wipe(ALL);
        for _ in 0..self.rng.below(4) {
            let outage = self.rng.one_in(4).then_some(OutageCause::Full);
            cluster.bucket(0).service().outage = outage;
            cluster.crash_after([self.rng.of(&ALL)], self.rng.scale(1..=60) as u32);
            _ = cluster.carry_out_restore(&plan, &sources, ALL, History::Recent);
            cluster.crash(ALL).bucket(0).heal();
            // The command goes on with an unpublished plan only if the sources hold nothing new.
            plan.expect_current(&sources).unwrap();
        }
        let installed = cluster.carry_out_restore(&plan, &sources, ALL, History::Recent);
        assert_eq!(installed.unwrap().lost_blocks, []);
        cluster.accept_restore(&plan, replicas(ALL), &old);
        cluster.start(ALL).open(&plan).stop(ALL);
        self.acknowledged.retain(|&it| it <= plan.kept.position);
        true
    }

    fn claim(&self, plan: &Plan, salvaged: &[u8]) -> bool {
        let destination = Destination {
            disk: Arc::new(MemoryDisk::default()),
            replica: ReplicaId(0),
            seed: 1,
            machine: None,
        };
        plan.claim(&self.sources(salvaged), &[destination]).is_ok()
    }
}

/// Adds to one cluster's store the objects that only another's has.
fn add_uploads(from: &Cluster, to: &Cluster) {
    let mut all = from.bucket(0).objects.with_objects(|it| it.clone());
    to.bucket(0).service().is_harmed = true;
    to.bucket(0).objects.with_objects(|objects| {
        all.append(objects);
        *objects = all;
    });
}

/// Runs a cluster that may refuse payments because of what its store holds. Returns the positions of
/// those that it acknowledges.
fn run_beside_another(cluster: &mut Cluster, rng: &mut Rng, amount: u64) -> Vec<Position> {
    cluster.start(ALL).run_for(seconds(2));
    let mut paid = Vec::new();
    for _ in 0..rng.of(&[0, 1, 5, 40]) {
        let token = cluster.submit(A, transfer(1, 2, amount));
        match cluster.response(token) {
            Ok(Reply::Written(receipt)) => paid.push(receipt.first),
            _ => break,
        }
    }
    cluster.run_for(rng.span(millis(1), seconds(5))).stop(ALL);
    paid
}

fn seeds(default: &str) -> impl Iterator<Item = u64> {
    let range = std::env::var("OPERATOR_SEEDS").unwrap_or(default.into());
    let (first, end) = range.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).inspect(|seed| println!("seed {seed}"))
}

#[test]
fn no_sequence_of_an_operators_steps_loses_an_entry_without_a_warning() {
    for seed in seeds("0..25") {
        Operator::after(seed, 10);
    }
}

#[test]
fn no_copy_or_abandoned_recovery_makes_a_plan_lose_an_entry_without_a_warning() {
    for seed in seeds("0..25") {
        let [mut operator, twin] = [(); 2].map(|()| Operator::after(seed, seed % 5));
        operator.fork(twin.cluster);
        (0..12).for_each(|_| _ = operator.plan());
    }
}

#[test]
fn no_interrupted_or_abandoned_step_loses_an_entry_without_a_warning() {
    for seed in seeds("0..25") {
        let mut operator = Operator::after(seed, 0);
        (0..8).for_each(|_| operator.rough_step());
    }
}

#[test]
fn no_slip_of_the_operator_gives_up_a_payment_in_silence() {
    let mut coverage = Coverage::default();
    for seed in 0..40 {
        coverage.add(&simulate_slips(seed, 6, Trace::Off));
    }
    for mark in [Mark::SlipRefused, Mark::SlipLostEntries] {
        assert!(coverage.reached(mark) > 0, "never reached: {mark:?}");
    }
}

#[test]
fn sites_that_act_alone_give_up_no_payment_that_a_confirmed_list_does_not_cover() {
    let covers = seeds("0..20").flat_map(|seed| simulate_sites(seed, 6, Trace::Off));
    let covers = Vec::from_iter(covers);
    for cover in [
        Cover::Inherited,
        Cover::GivenUp,
        Cover::NotRead,
        Cover::Copies,
        Cover::NoTrace,
    ] {
        assert!(covers.contains(&cover), "never reached: {cover:?}");
    }
}

#[test]
fn sites_whose_steps_overlap_get_past_no_fence_and_give_up_no_payment_in_silence() {
    let run = |seed| simulate_overlapping_sites(seed, 3, Trace::Off);
    let seeds = Vec::from_iter(seeds("0..16")).into_par_iter();
    let reached: Vec<_> = seeds.flat_map(run).collect();
    for wanted in [
        Overlap::MixedDisks,
        Overlap::KeptUnfinishedPlan,
        Overlap::Resumed,
        Overlap::TwoClusters,
        Overlap::Fenced,
    ] {
        assert!(reached.contains(&wanted), "never reached: {wanted:?}");
    }
}

#[test]
fn a_plan_that_stops_at_a_hole_lists_every_cluster_whose_payments_it_gives_up() {
    simulate_sites(909_000_060_001_159, 6, Trace::Off);
}

#[test]
fn a_recovery_that_never_ran_settles_nothing_for_a_plan_that_keeps_its_entry() {
    simulate_sites(170_067, 6, Trace::Off);
}
