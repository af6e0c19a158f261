//! Sites that act without knowing of each other: sequences of restores, recoveries and undos, with
//! stores that are down, read-only or copied, and with copies of disks.
//!
//! Each incarnation really runs, and takes payments. Every plan must cover each acknowledged payment
//! that its log lacks, by an item of its own list or of one that was confirmed for the log that it keeps.

mod cover;
mod incarnation;
mod overlap;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
pub use cover::Cover;
use incarnation::{Incarnation, Outages, Step};
use mendlog_archive::OutageCause;
use mendlog_base::{Hash, ReplicaId};
use mendlog_offline::restore::{Plan, RestoreError, Sequential, Settings, Sources, Survey, Target};
use mendlog_store::{Block, FileName};
pub use overlap::{Overlap, simulate_overlapping_sites};

use crate::world::SimulatedBucket;
use crate::{Image, Rng, Setup, Trace};

const STORES: usize = 2;
const ROUNDS: usize = 4;
/// How many plans are checked in each round. At most one is carried out.
const PLANS: usize = 8;

type Objects = [BTreeMap<String, Bytes>; STORES];

/// Runs one sequence. Returns the kinds of item that covered its lost payments.
///
/// # Panics
///
/// If a plan gives up a payment or a store in silence.
pub fn simulate_sites(seed: u64, replicas: u8, trace: Trace) -> BTreeSet<Cover> {
    let mut sites = Sites::found(seed, replicas, trace);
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
    /// Whether a plan may be given the disks of two incarnations.
    mixes_disks: bool,
}

/// A plan, and the truth about what it was made from.
#[derive(Clone)]
struct Planned {
    plan: Plan,
    /// The real stores that it read.
    stores: Vec<usize>,
    disks: Vec<Image>,
    /// The incarnations that those disks are of, and whether they are copies of its disks.
    owners: BTreeMap<u64, bool>,
    /// The last part of each key in the stores that it read.
    object_ends: BTreeSet<String>,
    /// The incarnations that its sources name in a key or a file's name.
    named: BTreeSet<u64>,
    given_up: BTreeSet<Hash>,
    /// How many steps the kept incarnation had taken, and how many payments it had made.
    kept_steps: usize,
    kept_payments: usize,
}

impl Planned {
    fn can_be_carried_out(&self) -> bool {
        let reads_a_copy = self.plan.report().census.stores.len() > self.stores.len();
        let has_own_disks = self.owners.keys().eq([&self.plan.kept_incarnation()]);
        !reads_a_copy && (!self.plan.is_in_place() || has_own_disks)
    }
}

impl Sites {
    fn found(seed: u64, replicas: u8, trace: Trace) -> Self {
        let setup = Setup {
            seed,
            trace,
            buckets: STORES as u8,
            ..Setup::of(replicas).tiny()
        };
        let first = Incarnation::found(setup.clone());
        Self {
            rng: Rng::new(seed.rotate_left(41)),
            setup,
            objects: first.objects(),
            incarnations: BTreeMap::from([(0, first)]),
            parents: BTreeMap::new(),
            covers: BTreeSet::new(),
            mixes_disks: false,
        }
    }

    fn take(&mut self, incarnation: u64, step: &Step) {
        let it = self.incarnations.get_mut(&incarnation).expect("it exists");
        if matches!(step, Step::Run { .. } | Step::Slice { .. }) && !it.is_running() {
            it.copies.push(it.disks());
        }
        let paid = it.take(&self.objects, step);
        it.paid.extend(paid);
        self.objects = it.objects();
        let log = it.cluster.world.truth.committed().iter();
        self.parents
            .extend(log.map(|it| (it.block().hash(), it.block().parent())));
    }

    /// Each store that an incarnation can reach is full once in `odds`.
    fn draw_outages(&mut self, incarnation: u64, odds: u64) -> Outages {
        let reachable = &self.incarnations[&incarnation].stores;
        std::array::from_fn(|nth| match reachable.contains(&nth) {
            true => self.rng.one_in(odds).then_some(OutageCause::Full),
            false => Some(OutageCause::Unreachable),
        })
    }

    /// The incarnations that have disks.
    fn installed(&self) -> Vec<u64> {
        let installed = self.incarnations.iter().filter(|it| !it.1.is_unfinished);
        installed.map(|it| *it.0).collect()
    }

    /// An incarnation's disks or earlier copies of them, each with its owner. Those of a running cluster
    /// can only be copies.
    fn draw_disks(&mut self, owner: u64) -> Vec<(u64, Image)> {
        let of = &self.incarnations[&owner];
        let copies = self.rng.pick(&of.copies).filter(|_| self.rng.one_in(3));
        let are_copies = copies.is_some() || of.is_running();
        let mut disks = copies.cloned().unwrap_or_else(|| of.disks());
        for disk in &mut disks {
            disk.condition.old = are_copies;
        }
        disks.into_iter().map(|it| (owner, it)).collect()
    }

    /// The disks as a plan's sources. One in place has only their surveys, if those can be taken.
    fn disk_sources(&self, disks: &[Image], is_in_place: bool) -> Option<Sources> {
        let mut sources = self.incarnations[&0].cluster.restore_sources(disks);
        if is_in_place {
            let disks = sources.disks.drain(..);
            let surveys = disks.map(|it| Survey::take(it, None).ok());
            sources.surveys = surveys.collect::<Option<_>>()?;
        }
        sources.buckets.clear();
        Some(sources)
    }

    fn run(&mut self, incarnation: u64) {
        let outages = self.draw_outages(incarnation, 2);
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
        let numbers = Vec::from_iter(self.incarnations.keys().copied());
        let installed = self.installed();
        let owner = self.rng.of(&installed);
        let mut settings = Settings {
            is_in_place: self.rng.one_in(3),
            from: self.rng.one_in(3).then_some(owner),
            ..Settings::default()
        };
        let mut disks = self.draw_disks(owner);
        let other = self.mixes_disks.then(|| self.rng.of(&installed));
        if let Some(other) = other.filter(|&it| it != owner) {
            let others = self.draw_disks(other).into_iter().enumerate();
            let count = self.rng.below(disks.len());
            for (replica, disk) in self.rng.several(count, others) {
                disks[replica] = disk;
            }
        }
        let of = &self.incarnations[&owner];
        let rng = &mut self.rng;
        if !settings.is_in_place {
            let count = rng.of(&[0, disks.len() / 2, disks.len(), disks.len()]);
            disks = rng.several(count, disks);
            let cut = rng.pick(of.cluster.world.truth.committed());
            let cut = cut.filter(|it| it.ends_batch() && rng.one_in(5));
            settings.target = cut.map_or(Target::End, |it| Target::Position(it.last()));
        }

        let owners = disks.iter().map(|it| (it.0, it.1.condition.old)).collect();
        let disks = Vec::from_iter(disks.into_iter().map(|it| it.1));
        let mut sources = self.disk_sources(&disks, settings.is_in_place)?;
        let rng = &mut self.rng;
        let mut object_ends = BTreeSet::new();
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
            sources
                .buckets
                .push(store(number, &objects[nth]).link(ReplicaId(0)));
            let ends = objects[nth].keys().filter_map(|it| it.rsplit('-').next());
            object_ends.extend(ends.map(str::to_owned));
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
            settings.brings_back = true;
            plan = Plan::new(&sources, &settings, &Sequential);
        }
        // The same sources give the same plan, which is then resumed.
        let is_new = |it: &Plan| !numbers.contains(&it.founding.incarnation);
        let plan = plan.ok().filter(is_new)?;
        let kept = &self.incarnations[&plan.kept_incarnation()];
        let mut planned = Planned {
            kept_steps: kept.steps.len(),
            kept_payments: kept.paid.len(),
            plan,
            stores,
            disks,
            owners,
            object_ends,
            named,
            given_up: BTreeSet::new(),
        };
        self.check(&mut planned);
        Some(planned)
    }

    fn carry_out(&mut self, planned: Planned) {
        let census = &planned.plan.report().census;
        for cluster in &census.clusters {
            let listed = self.incarnations.entry(cluster.incarnation);
            listed.and_modify(|it| it.is_retired = true);
        }
        self.install(planned);
    }

    /// Makes the world of a plan's incarnation, from the kept one as it was when the plan was made.
    fn install(&mut self, mut planned: Planned) {
        let kept = planned.plan.kept_incarnation();
        let mut owners = planned.owners.keys().map(|it| &self.incarnations[it]);
        if self.mixes_disks && owners.any(|it| it.took_over.contains_key(&kept)) {
            // A recovery here takes over copies, and the cluster may go on with its own disks.
            for disk in &mut planned.disks {
                disk.condition.old = true;
            }
        }
        let census = &planned.plan.report().census;
        let parent = &self.incarnations[&kept];
        let mut new = Incarnation {
            stores: planned.stores.clone(),
            given_up: planned.given_up.clone(),
            gone: [&parent.gone[..], &census.unread_stores].concat(),
            ..Incarnation::found(self.setup.clone())
        };
        if planned.plan.is_in_place() {
            new.took_over.clone_from(&parent.took_over);
            new.took_over.insert(kept, planned.kept_payments);
        }
        for (objects, step) in &parent.steps[..planned.kept_steps] {
            new.take(objects, step);
        }
        if new.is_running() {
            new.take(&self.objects, &Step::PowerCut);
        }
        let incarnation = planned.plan.founding.incarnation;
        self.incarnations.insert(incarnation, new);
        self.take(incarnation, &Step::CarryOut(Box::new(planned)));
        // The plan's own entries are committed only once its cluster has run.
        for disk in self.incarnations[&incarnation].disks() {
            self.parents
                .extend(log_blocks(&disk).map(|it| (it.hash(), it.parent())));
        }
    }
}

/// The intact blocks in a disk's log.
fn log_blocks(disk: &Image) -> impl Iterator<Item = Block> {
    let medium = &disk.medium;
    let files = medium.list().into_iter();
    let files = files.filter(|it| matches!(it, FileName::LogFile(_)));
    files.flat_map(move |file| {
        let indexes = medium.written(file).into_iter();
        indexes.filter_map(move |it| Block::verify(medium.read(file, it, 1).ok()?).ok())
    })
}

/// A store that is apart from every world, and holds these objects.
fn store(number: usize, objects: &BTreeMap<String, Bytes>) -> Arc<SimulatedBucket> {
    let bucket = Arc::new(SimulatedBucket::new(number as u8, 0));
    bucket.objects.with_objects(|it| it.clone_from(objects));
    bucket
}
