//! Sites whose steps overlap: clusters run at the same time, a replaced cluster is started again, and a
//! plan waits, is cut short at any write, and is resumed. A plan may read the disks of two incarnations.
//!
//! The clusters take turns, each for a slice of its own time, so each sees the others' writes to the
//! stores while it runs. The operator declares every old replica gone, whether or not it is. Besides the
//! plans' lists, three things are checked:
//!
//! - A plan never comes into force after a cluster whose stores it has all read has started and paid.
//! - It lists or has settled every cluster that shares a store with it.
//! - Such a cluster never pays after another start, if the plan has read all its stores.

use std::collections::{BTreeMap, BTreeSet};

use mendlog_base::ReplicaId;
use mendlog_offline::restore::{Plan, RestoreError, Sequential, Sources};

use super::{Cover, Planned, STORES, Sites, Step, store};
use crate::check::{Guarantee, ensure};
use crate::random::plans::interrupted;
use crate::{Trace, millis, seconds};

const STEPS: usize = 60;
/// Each incarnation replays all its ancestors' steps, so their number is limited.
const MOST_INCARNATIONS: usize = 6;

/// Something that a sequence of overlapping steps has reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Overlap {
    /// A plan lacked a payment, and this item covered it.
    Covered(Cover),
    /// A plan was made from the disks of two incarnations.
    MixedDisks,
    /// A plan kept the log of one that had been cut short.
    KeptUnfinishedPlan,
    /// A plan came into force after it had been cut short.
    Resumed,
    /// A plan was refused because a cluster had started since it was made.
    StartedSince,
    /// A cluster paid while another was running.
    TwoClusters,
    /// A cluster paid after a plan had listed it.
    ListedClusterPaid,
    /// A cluster was started after a plan had fenced all its stores, and did not pay.
    Fenced,
}

/// Runs one sequence.
///
/// # Panics
///
/// If a plan gives up a payment or a store in silence, or a cluster gets past a fence.
pub fn simulate_overlapping_sites(seed: u64, replicas: u8, trace: Trace) -> BTreeSet<Overlap> {
    let mut scene = Scene {
        sites: Sites::found(seed, replicas, trace),
        now: 0,
        waiting: Vec::new(),
        started: BTreeMap::new(),
        paid_after: BTreeMap::new(),
        fenced: BTreeMap::new(),
        reached: BTreeSet::new(),
    };
    scene.sites.mixes_disks = true;
    scene.sites.run(0);
    for now in 1..=STEPS {
        scene.now = now;
        match scene.sites.rng.below(8) {
            0 => scene.cut_power(),
            1 | 2 => scene.plan(),
            3 | 4 => scene.confirm(),
            _ => scene.run_slice(),
        }
    }
    (0..4).for_each(|_| scene.plan());
    let covers = scene.sites.covers.into_iter().map(Overlap::Covered);
    covers.chain(scene.reached).collect()
}

struct Scene {
    sites: Sites,
    /// The number of the present step.
    now: usize,
    waiting: Vec<Waiting>,
    /// The step in which each incarnation was last started.
    started: BTreeMap<u64, usize>,
    /// The last of those starts after which it has paid.
    paid_after: BTreeMap<u64, usize>,
    /// The step in which a plan that had read all of an incarnation's stores replaced it.
    fenced: BTreeMap<u64, usize>,
    reached: BTreeSet<Overlap>,
}

/// A plan that the operator has read, and that is not yet in force.
struct Waiting {
    planned: Planned,
    /// The step in which it was made.
    made: usize,
}

impl Scene {
    fn trace(&self, what: std::fmt::Arguments) {
        if self.sites.setup.trace >= Trace::Events {
            println!("== step {}: {what}", self.now);
        }
    }

    fn cut_power(&mut self) {
        let incarnation = self.sites.rng.of(&self.sites.installed());
        self.trace(format_args!("incarnation {incarnation} loses its power"));
        self.sites.take(incarnation, &Step::PowerCut);
    }

    fn run_slice(&mut self) {
        let sites = &mut self.sites;
        let incarnation = sites.rng.of(&sites.installed());
        let before = &sites.incarnations[&incarnation];
        let paid_before = before.paid.len();
        if !before.is_running() {
            self.started.insert(incarnation, self.now);
        }
        let outages = sites.draw_outages(incarnation, 3);
        let is_short = sites.rng.one_in(4);
        let span = match is_short {
            true => sites.rng.span(millis(1), seconds(1)),
            false => seconds(3),
        };
        let drops_anchors = sites.rng.one_in(2);
        let payments = if is_short { 0 } else { sites.rng.scale(1..=20) };
        let step = Step::Slice {
            incarnation,
            outages,
            span,
            drops_anchors,
            payments,
        };
        sites.take(incarnation, &step);

        let paid = sites.incarnations[&incarnation].paid.len() - paid_before;
        self.trace(format_args!(
            "incarnation {incarnation} ran for {span:?} with {outages:?}, dropping anchors: {drops_anchors}, and paid {paid}"
        ));
        let started = self.started[&incarnation];
        if self
            .fenced
            .get(&incarnation)
            .is_some_and(|&it| it < started)
        {
            ensure!(
                paid == 0,
                Guarantee::Wary,
                "incarnation {incarnation} was replaced, has started again, and pays"
            );
            self.reached
                .extend((payments > 0).then_some(Overlap::Fenced));
        }
        if paid > 0 {
            self.paid_after.insert(incarnation, started);
            let all = &self.sites.incarnations;
            if all.values().filter(|it| it.is_running()).count() > 1 {
                self.reached.insert(Overlap::TwoClusters);
            }
            if all[&incarnation].is_retired {
                self.reached.insert(Overlap::ListedClusterPaid);
            }
        }
    }

    /// Checks a few plans, and keeps one of them for later.
    fn plan(&mut self) {
        let plans = Vec::from_iter((0..4).filter_map(|_| self.sites.plan()));
        for planned in &plans {
            if planned.owners.len() > 1 {
                self.reached.insert(Overlap::MixedDisks);
            }
            if self.sites.incarnations[&planned.plan.kept_incarnation()].is_unfinished {
                self.reached.insert(Overlap::KeptUnfinishedPlan);
            }
        }
        let usable = plans.into_iter().filter(Planned::can_be_carried_out);
        if let Some(planned) = usable.max_by_key(|it| it.stores.len()) {
            let kept = planned.plan.kept_incarnation();
            self.trace(format_args!(
                "plan {} keeps {kept}, from stores {:?} and the disks of {:?}",
                planned.plan.report().token,
                planned.stores,
                planned.owners
            ));
            self.waiting.push(Waiting {
                made: self.now,
                planned,
            });
        }
    }

    /// Confirms and publishes a waiting plan, usually the newest. The stores may fail after any write.
    fn confirm(&mut self) {
        let sites = &mut self.sites;
        if self.waiting.is_empty() || sites.incarnations.len() >= MOST_INCARNATIONS {
            return;
        }
        let back = sites.rng.scale(1..=self.waiting.len() as u64) as usize;
        let mut waiting = self.waiting.remove(self.waiting.len() - back);
        let planned = &mut waiting.planned;
        let stores: [_; STORES] = std::array::from_fn(|nth| store(nth, &sites.objects[nth]));
        let sources = sites.disk_sources(&planned.disks, planned.plan.is_in_place());
        let mut sources = sources.expect("they were surveyed for the plan");
        for (nth, store) in stores.iter().enumerate() {
            match planned.stores.contains(&nth) {
                true => sources.buckets.push(store.link(ReplicaId(0))),
                false => sources.gone.push(store.name.clone()),
            }
        }
        let puts = sites.rng.one_in(2).then(|| sites.rng.below(24));
        let cut = interrupted(&sources, puts.unwrap_or(usize::MAX), None);
        let result = put_in_force(&mut planned.plan, &cut, sites.rng.any());
        let objects = stores.map(|it| it.objects.with_objects(|it| it.clone()));
        let token = planned.plan.report().token;
        let incarnation = planned.plan.founding.incarnation;
        let is_stored = Plan::published(&sources, &token.to_string()).is_ok_and(|it| it.is_some());
        self.trace(format_args!(
            "plan {token}, for incarnation {incarnation} and with {puts:?} writes, gives {result:?}"
        ));

        let sites = &mut self.sites;
        let is_new = !sites.incarnations.contains_key(&incarnation);
        if is_new && (result.is_ok() || is_stored) {
            // The disks are made beside stores that do not fail, and are used only once the plan is in force.
            if result.is_ok() {
                sites.objects.clone_from(&objects);
            }
            sites.install(waiting.planned.clone());
            let new = sites.incarnations.get_mut(&incarnation);
            new.expect("it was installed").is_unfinished = true;
        }
        sites.objects = objects;
        match result {
            Ok(()) if sites.incarnations[&incarnation].is_unfinished => {
                self.reached.extend((!is_new).then_some(Overlap::Resumed));
                self.come_into_force(&waiting);
            }
            Err(RestoreError::Unavailable(_)) => self.waiting.push(waiting),
            Err(RestoreError::StartedSince) => _ = self.reached.insert(Overlap::StartedSince),
            _ => {}
        }
    }

    fn come_into_force(&mut self, waiting: &Waiting) {
        let Planned { plan, stores, .. } = &waiting.planned;
        let census = &plan.report().census;
        for (&number, it) in &mut self.sites.incarnations {
            if number == plan.founding.incarnation {
                it.is_unfinished = false;
                continue;
            }
            let is_listed = census.incarnations().any(|listed| listed == number);
            it.is_retired |= is_listed;
            if it.is_unfinished || !it.stores.iter().any(|nth| stores.contains(nth)) {
                continue;
            }
            ensure!(
                is_listed,
                Guarantee::Durable,
                "a plan has come into force beside incarnation {number}, which it does not list: {census:?}"
            );
            if it.stores.iter().all(|nth| stores.contains(nth)) {
                ensure!(
                    self.paid_after.get(&number) < Some(&waiting.made),
                    Guarantee::Durable,
                    "a plan has come into force, although incarnation {number} has started and paid since it was made"
                );
                self.fenced.entry(number).or_insert(self.now);
            }
        }
    }
}

/// The steps of `--confirm` that write to the stores.
fn put_in_force(plan: &mut Plan, sources: &Sources, fresh: u64) -> Result<(), RestoreError> {
    plan.confirm(sources, |_| true, fresh)?;
    plan.publish(sources, &Sequential)
}
