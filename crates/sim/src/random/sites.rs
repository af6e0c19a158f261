//! Sites that act without knowing of each other: sequences of restores, recoveries and undos, with
//! stores that are down, read-only or copied, and with copies of disks.
//!
//! Each incarnation really runs, and takes payments. Every plan must cover each acknowledged payment
//! that its log lacks, by an item of its own list or of one that was confirmed for the log that it keeps.
//!
//! The checkers follow one log, so each incarnation has a world of its own. That is made by replaying the
//! steps of the incarnation whose log it keeps. Only the stores' objects pass between the worlds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use mendlog_archive::OutageCause;
use mendlog_base::{Hash, Head, ReplicaId, ReplicaSet};
use mendlog_ledger::{Control, Operation};
use mendlog_offline::restore::{
    History, Loss, LossKind, Plan, RestoreError, Sequential, Settings, Survey, Target, Unknown,
};
use mendlog_replica::{Call, Reply, WaitKind};
use mendlog_store::FileName;

use crate::check::{Guarantee, ensure};
use crate::world::SimulatedBucket;
use crate::{Cluster, Image, Rng, Setup, Trace, millis, seconds, transfer};

const STORES: usize = 2;
const ROUNDS: usize = 4;
/// How many plans are checked in each round. At most one is carried out.
const PLANS: usize = 8;

type Objects = [BTreeMap<String, Bytes>; STORES];

/// The item of a list that covers a lost payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cover {
    /// One that was confirmed for the kept log.
    Inherited,
    /// The payment's block, as given up.
    GivenUp,
    /// So many replicas of its cluster, as not read, that they could have acknowledged it alone.
    NotRead,
    /// That the disks may be copies, which they are.
    Copies,
    /// That a cluster may have left no trace in the sources, as its cluster has not.
    NoTrace,
}

/// Runs one sequence. Returns the kinds of item that covered its lost payments.
///
/// # Panics
///
/// If a plan gives up a payment or a store in silence.
pub fn simulate_sites(seed: u64, replicas: u8, trace: Trace) -> BTreeSet<Cover> {
    let setup = Setup {
        seed,
        trace,
        buckets: STORES as u8,
        ..Setup::of(replicas).tiny()
    };
    let first = Incarnation::found(setup.clone());
    let mut sites = Sites {
        rng: Rng::new(seed.rotate_left(41)),
        setup,
        objects: first.objects(),
        incarnations: BTreeMap::from([(0, first)]),
        parents: BTreeMap::new(),
        covers: BTreeSet::new(),
    };
    sites.run(0);
    for _ in 0..ROUNDS {
        let plans = Vec::from_iter((0..PLANS).filter_map(|_| sites.plan()));
        if let Some(planned) = plans.into_iter().find(Planned::can_be_carried_out) {
            sites.carry_out(planned);
        }
        let alive = sites.incarnations.iter().filter(|it| !it.1.is_retired);
        for incarnation in Vec::from_iter(alive.map(|it| *it.0)) {
            sites.run(incarnation);
        }
    }
    (0..2 * PLANS).for_each(|_| _ = sites.plan());
    sites.covers
}

struct Sites {
    rng: Rng,
    setup: Setup,
    objects: Objects,
    incarnations: BTreeMap<u64, Incarnation>,
    /// The parent of each block that any incarnation has committed.
    parents: BTreeMap<Hash, Hash>,
    covers: BTreeSet<Cover>,
}

struct Incarnation {
    cluster: Cluster,
    /// Each step since the founding, with the stores as they were before it.
    steps: Vec<(Objects, Step)>,
    /// The stores that its plan read. It can reach no other.
    stores: Vec<usize>,
    /// Its disks as they were before each run.
    copies: Vec<Vec<Image>>,
    /// The blocks of the payments that it has acknowledged.
    paid: Vec<Hash>,
    /// The payments and the stores that confirmed lists have given up on the way to its log.
    given_up: BTreeSet<Hash>,
    gone: Vec<String>,
    /// Whether a confirmed plan has listed it, so that the operator has stopped it for good.
    is_retired: bool,
}

#[derive(Clone)]
enum Step {
    /// Starts the cluster, opens it, pays and stops it.
    Run {
        incarnation: u64,
        outages: [Option<OutageCause>; STORES],
        payments: u64,
    },
    CarryOut(Box<Planned>),
}

/// A plan, and the truth about what it was made from.
#[derive(Clone)]
struct Planned {
    plan: Plan,
    /// The real stores that it read.
    stores: Vec<usize>,
    disks: Vec<Image>,
    /// The incarnation that those disks are of.
    owner: u64,
    are_copies: bool,
    /// The incarnations that its sources name in a key or a file's name.
    named: BTreeSet<u64>,
    given_up: BTreeSet<Hash>,
}

impl Planned {
    fn can_be_carried_out(&self) -> bool {
        let reads_a_copy = self.plan.report().census.stores.len() > self.stores.len();
        !reads_a_copy && (!self.plan.is_in_place() || self.owner == self.plan.kept_incarnation())
    }
}

impl Incarnation {
    fn found(setup: Setup) -> Self {
        let mut cluster = Cluster::with(setup);
        cluster.run_for(seconds(8)).assert_archived();
        cluster.crash(cluster.all());
        Self {
            cluster,
            steps: Vec::new(),
            stores: (0..STORES).collect(),
            copies: Vec::new(),
            paid: Vec::new(),
            given_up: BTreeSet::new(),
            gone: Vec::new(),
            is_retired: false,
        }
    }

    fn objects(&self) -> Objects {
        let buckets = &self.cluster.world.buckets;
        std::array::from_fn(|nth| buckets[nth].objects.with_objects(|it| it.clone()))
    }

    fn disks(&self) -> Vec<Image> {
        let all = self.cluster.all().into_iter();
        all.map(|it| self.cluster.disk_image(it)).collect()
    }

    /// Takes a step, and returns the blocks of the payments that it acknowledged.
    fn take(&mut self, objects: &Objects, step: &Step) -> Vec<Hash> {
        self.steps.push((objects.clone(), step.clone()));
        let cluster = &mut self.cluster;
        for (bucket, objects) in cluster.world.buckets.iter().zip(objects) {
            bucket.heal();
            bucket.service().is_harmed = true;
            bucket.objects.with_objects(|it| it.clone_from(objects));
        }
        match step {
            &Step::Run {
                incarnation,
                outages,
                payments,
            } => {
                for (bucket, outage) in cluster.world.buckets.iter().zip(outages) {
                    bucket.service().outage = outage;
                }
                pay(cluster, incarnation, payments)
            }
            Step::CarryOut(planned) => {
                carry_out(cluster, planned);
                Vec::new()
            }
        }
    }
}

/// Runs a cluster that may refuse payments because of what its stores hold.
fn pay(cluster: &mut Cluster, incarnation: u64, payments: u64) -> Vec<Hash> {
    let all = cluster.all();
    cluster
        .may_be_superseded_by_any_restore()
        .start(all.clone());
    for _ in 0..=STORES {
        for replica in cluster.run_for(seconds(2)).running().iter() {
            let wait = cluster.status(replica.0).wait;
            if let Some(wait) = wait.filter(|it| it.decision.kind == WaitKind::Store) {
                cluster.world.call(replica, Call::EndWait(wait.decision));
            }
        }
    }
    let open = (incarnation > 0).then_some(Operation::Control(Control::Open { incarnation }));
    let payments = (0..payments).map(|_| Operation::Transfer(transfer(1, 2, 1)));
    let mut paid = Vec::new();
    for operation in open.into_iter().chain(payments) {
        let Some(leader) = cluster.leader() else {
            break;
        };
        let is_payment = matches!(operation, Operation::Transfer(_));
        let request = cluster.request_all([operation]);
        let Ok(Reply::Written(receipt)) = cluster.ask(leader, Call::Write(request)) else {
            break;
        };
        let log = cluster.world.truth.committed();
        let block = &log[log.partition_point(|it| it.last() < receipt.first)];
        paid.extend(is_payment.then(|| block.block().hash()));
    }
    cluster.run_for(millis(1500)).crash(all);
    paid
}

fn carry_out(cluster: &mut Cluster, planned: &Planned) {
    let Planned { plan, disks, .. } = planned;
    let all = cluster.all();
    let mut sources = cluster.restore_sources(disks);
    sources.buckets = Vec::from_iter(planned.stores.iter().map(|&it| sources.buckets[it].clone()));
    if plan.is_in_place() {
        for (replica, image) in all.into_iter().zip(disks) {
            let applied = cluster
                .roll_back(replica, image)
                .apply_recovery_from(plan, &sources, replica);
            applied.expect("the recovery failed");
        }
        cluster.accept_recovery(plan);
    } else {
        let installed =
            cluster
                .wipe(all.clone())
                .carry_out_restore(plan, &sources, all, History::Recent);
        installed.expect("the restore failed");
        cluster.accept_restore(plan, cluster.world.setup.everyone(), disks);
    }
}

impl Sites {
    fn take(&mut self, incarnation: u64, step: &Step) {
        let it = self.incarnations.get_mut(&incarnation).expect("it exists");
        if matches!(step, Step::Run { .. }) {
            it.copies.push(it.disks());
        }
        let paid = it.take(&self.objects, step);
        it.paid.extend(paid);
        self.objects = it.objects();
        let log = it.cluster.world.truth.committed().iter();
        self.parents
            .extend(log.map(|it| (it.block().hash(), it.block().parent())));
    }

    fn run(&mut self, incarnation: u64) {
        let reachable = &self.incarnations[&incarnation].stores;
        let outages = std::array::from_fn(|nth| match reachable.contains(&nth) {
            true => self.rng.one_in(2).then_some(OutageCause::Full),
            false => Some(OutageCause::Unreachable),
        });
        let payments = self.rng.scale(1..=30);
        self.take(
            incarnation,
            &Step::Run {
                incarnation,
                outages,
                payments,
            },
        );
    }

    /// Makes a plan from any sources, and checks it. The planner may refuse.
    fn plan(&mut self) -> Option<Planned> {
        let rng = &mut self.rng;
        let numbers = Vec::from_iter(self.incarnations.keys().copied());
        let owner = rng.of(&numbers);
        let of = &self.incarnations[&owner];
        let mut settings = Settings {
            is_in_place: rng.one_in(3),
            from: rng.one_in(3).then_some(owner),
            ..Settings::default()
        };
        let copies = rng.pick(&of.copies).filter(|_| rng.one_in(3)).cloned();
        let are_copies = copies.is_some();
        let mut disks = copies.unwrap_or_else(|| of.disks());
        disks
            .iter_mut()
            .for_each(|it| it.condition.old = are_copies);
        if !settings.is_in_place {
            let count = rng.of(&[0, disks.len() / 2, disks.len(), disks.len()]);
            disks = rng.several(count, disks);
            let cut = rng.pick(of.cluster.world.truth.committed());
            let cut = cut.filter(|it| it.ends_batch() && rng.one_in(5));
            settings.target = cut.map_or(Target::End, |it| Target::Position(it.last()));
        }

        let mut sources = of.cluster.restore_sources(&disks);
        if settings.is_in_place {
            let surveys = sources
                .disks
                .drain(..)
                .map(|it| Survey::take(it, None).ok());
            sources.surveys = surveys.collect::<Option<_>>()?;
        }
        sources.buckets.clear();
        let mut stores = Vec::new();
        let mut named = BTreeSet::new();
        for file in disks.iter().flat_map(|it| it.medium.list()) {
            if let FileName::Recovery(it) | FileName::Superseded(it) = file {
                named.insert(it);
            }
        }
        for nth in 0..STORES {
            let (number, objects) = match rng.below(8) {
                0..3 => continue,
                3 => (nth + STORES, &rng.pick(&of.steps)?.0),
                _ => (nth, &self.objects),
            };
            let bucket = Arc::new(SimulatedBucket::new(number as u8, 0));
            bucket
                .objects
                .with_objects(|it| it.clone_from(&objects[nth]));
            sources.buckets.push(bucket.link(ReplicaId(0)));
            named.extend(numbers.iter().filter(|it| {
                let text = format!("-{it:016x}");
                objects[nth].keys().any(|key| key.contains(&text))
            }));
            stores.extend((number == nth).then_some(nth));
        }

        let mut plan = Plan::new(&sources, &settings, &Sequential);
        if let Err(RestoreError::TwoLogs(branches)) = &plan {
            settings.branch = rng.pick(branches).map(|it| it.hash);
            plan = Plan::new(&sources, &settings, &Sequential);
        }
        if let Err(RestoreError::Revives(_)) = &plan {
            settings.brings_back_resent = true;
            plan = Plan::new(&sources, &settings, &Sequential);
        }
        // The same sources give the same plan, which is then resumed.
        let is_new = |it: &Plan| !numbers.contains(&it.founding.incarnation);
        let mut planned = Planned {
            plan: plan.ok().filter(is_new)?,
            stores,
            disks,
            owner,
            are_copies,
            named,
            given_up: BTreeSet::new(),
        };
        self.check(&mut planned);
        Some(planned)
    }

    /// The committed blocks of the log that ends with `last`, newest first.
    fn log(&self, last: Hash) -> impl Iterator<Item = Hash> {
        std::iter::successors(Some(last), |it| self.parents.get(it).copied())
    }

    /// Checks a plan's list, and notes which payments it gives up.
    fn check(&mut self, planned: &mut Planned) {
        let plan = &planned.plan;
        let report = plan.report();
        // A plan may keep or list blocks that were never committed.
        for it in self.incarnations.values() {
            let ends = report.losses.iter().map(|it| it.id).chain([plan.kept.hash]);
            let tails = ends.flat_map(|hash| {
                it.cluster
                    .world
                    .truth
                    .uncommitted_through(Head { hash, ..plan.kept })
            });
            self.parents
                .extend(tails.map(|it| (it.block().hash(), it.block().parent())));
        }
        let gone = &self.incarnations[&plan.kept_incarnation()].gone;
        for nth in (0..STORES).filter(|it| !planned.stores.contains(it)) {
            let name = &self.incarnations[&0].cluster.world.buckets[nth].name;
            ensure!(
                report.census.unread_stores.contains(name) || gone.contains(name),
                Guarantee::Durable,
                "{name} was not read, and is not listed: {report:?}"
            );
        }
        let kept = BTreeSet::from_iter(self.log(plan.kept.hash));
        let blocks_of = |it: &Loss| self.log(it.id).take(it.blocks.clone().count());
        let listed = BTreeSet::from_iter(report.given_up().flat_map(blocks_of));
        for (&payer, it) in &self.incarnations {
            for payment in it.paid.iter().filter(|it| !kept.contains(it)) {
                let cover = self.cover(planned, &listed, payer, payment);
                let cover = cover.unwrap_or_else(|| {
                    Guarantee::Durable.broken(format_args!(
                        "no item covers block {payment} of incarnation {payer}, from sources that name {:?}: {report:?}", planned.named
                    ))
                });
                self.covers.insert(cover);
                // A plan that does find a trace of the cluster must list it.
                planned
                    .given_up
                    .extend((cover != Cover::NoTrace).then_some(payment));
            }
        }
    }

    /// The item that covers a payment which a plan lacks. An item on what is not known counts only if
    /// the sources really cannot show it.
    fn cover(
        &self,
        planned: &Planned,
        listed: &BTreeSet<Hash>,
        payer: u64,
        payment: &Hash,
    ) -> Option<Cover> {
        let report = planned.plan.report();
        let kept = &self.incarnations[&planned.plan.kept_incarnation()];
        let is_unread = |replica: &ReplicaId| {
            let mut unread = report.losses.iter().filter(|it| it.kind == LossKind::Gone);
            unread.any(|it| {
                it.source == format!("replica {replica} of incarnation {payer}")
                    || payer == 0 && it.source == format!("replica {replica}")
            })
        };
        let unread: ReplicaSet = self.setup.everyone().iter().filter(is_unread).collect();
        let has_its_disks = planned.owner == payer && !planned.disks.is_empty();
        let mut its_stores = self.incarnations[&payer].stores.iter();
        let has_trace = payer == 0
            || has_its_disks
            || planned.named.contains(&payer)
            || its_stores.any(|it| planned.stores.contains(it));
        let admits = |unknown| report.census.unknowns.contains(&unknown);
        let is_unproven = report.old_disks_tolerated().is_none();
        // Until a recovered cluster has run, its disks still stand for those that it took over.
        let were_copies = self.incarnations[&planned.owner].given_up.contains(payment)
            && (report.census.clusters.iter())
                .any(|it| it.incarnation == payer && !it.read.is_empty());
        let covers = [
            (Cover::Inherited, kept.given_up.contains(payment)),
            (Cover::Copies, were_copies && admits(Unknown::Copies)),
            (
                Cover::GivenUp,
                listed.contains(payment) && report.may_lose_entries(),
            ),
            (
                Cover::NotRead,
                unread.len() >= self.setup.quorum() && is_unproven && report.may_lose_entries(),
            ),
            (
                Cover::Copies,
                has_its_disks && planned.are_copies && admits(Unknown::Copies),
            ),
            (Cover::NoTrace, !has_trace && admits(Unknown::OtherCluster)),
        ];
        covers.into_iter().find(|it| it.1).map(|it| it.0)
    }

    fn carry_out(&mut self, planned: Planned) {
        let census = &planned.plan.report().census;
        for cluster in &census.clusters {
            let listed = self.incarnations.entry(cluster.incarnation);
            listed.and_modify(|it| it.is_retired = true);
        }
        let parent = &self.incarnations[&planned.plan.kept_incarnation()];
        let mut new = Incarnation {
            stores: planned.stores.clone(),
            given_up: planned.given_up.clone(),
            gone: [&parent.gone[..], &census.unread_stores].concat(),
            ..Incarnation::found(self.setup.clone())
        };
        for (objects, step) in &parent.steps {
            new.take(objects, step);
        }
        let incarnation = planned.plan.founding.incarnation;
        self.incarnations.insert(incarnation, new);
        self.take(incarnation, &Step::CarryOut(Box::new(planned)));
    }
}
