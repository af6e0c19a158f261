//! An operator who slips: plans that are made from the wrong disks and stores.
//!
//! A cluster runs beside a copy of itself, and leaves snapshots behind. The operator then gives the
//! planner any mixture of those, and names any log if asked to. The planner may refuse, or keep the
//! wrong log. It must never give up a real payment without saying so.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use mendlog_archive::OutageCause;
use mendlog_base::{Hash, Head, ReplicaId, ReplicaSet};
use mendlog_offline::restore::{
    Assignment, Destination, History, Loss, LossKind, Plan, RestoreError, Sequential, Settings,
    Sources, Survey,
};
use mendlog_store::{BLOCK_SIZE, Block, Disk, FileName, LogBlock, MemoryDisk};

use crate::check::{Guarantee, ensure};
use crate::world::SimulatedBucket;
use crate::{Cluster, Coverage, Image, Mark, Rng, Setup, Trace, millis, seconds, transfer};

/// How many plans are made from what one cluster has left behind.
const PLANS: usize = 12;

/// Makes plans from wrong sources, and checks each report against what was really committed.
///
/// # Panics
///
/// If a plan gives up a payment in silence, or the right sources give no plan.
pub fn simulate_slips(seed: u64, replicas: u8, trace: Trace) -> Coverage {
    let mut rng = Rng::new(seed.rotate_left(23) ^ u64::from(replicas));
    let setup = Setup {
        seed,
        buckets: rng.of(&[0, 1, 2, 2]),
        keep: seconds(0),
        ..Setup::of(replicas).tiny()
    };
    let mut copy = Cluster::with(setup.clone());
    let mut cluster = Cluster::with(Setup { trace, ..setup });
    for it in [&mut cluster, &mut copy] {
        it.run_for(seconds(8));
    }
    if rng.one_in(2) {
        copy.readdress(copy.all(), 1);
    }
    copy.reboot(copy.all());
    let scene = Scene {
        real: live(&mut cluster, 100, &mut rng),
        copy: live(&mut copy, 7, &mut rng),
        copys_parents: (copy.world.truth.committed().iter())
            .map(|it| (it.block().hash(), it.block().parent()))
            .collect(),
        cluster,
    };
    let drill = scene.drill(&mut rng);

    let mut coverage = Coverage::default();
    let right = scene.gather(&Settings::default(), 0, &drill, &mut rng);
    let right = right.expect("the cluster's own disks can be read");
    let plan = Plan::new(&right.sources, &Settings::default(), &Sequential);
    let plan = plan.unwrap_or_else(|it| Guarantee::Live.broken(format_args!("no plan: {it:?}")));
    let is_whole = scene.lost(&plan, &right).is_empty();
    ensure!(
        is_whole,
        Guarantee::Durable,
        "the right sources lose entries"
    );
    for _ in 0..PLANS {
        if let Some(mark) = scene.slip(&right, &drill, &mut rng) {
            coverage.reach(mark);
        }
    }
    coverage
}

/// All of a cluster's disks and stores at one moment.
struct Snapshot {
    disks: Vec<Image>,
    stores: Vec<BTreeMap<String, Bytes>>,
}

/// Runs a cluster that pays `amount` at a time, while some replicas and stores fall behind. The last
/// snapshot is from after it has stopped.
fn live(cluster: &mut Cluster, amount: u64, rng: &mut Rng) -> Vec<Snapshot> {
    let all = cluster.all();
    let snapshot = |cluster: &Cluster| Snapshot {
        disks: all.iter().map(|&it| cluster.disk_image(it)).collect(),
        stores: (cluster.world.buckets.iter())
            .map(|bucket| bucket.objects.with_objects(|it| it.clone()))
            .collect(),
    };
    let mut snapshots = vec![snapshot(cluster)];
    for _ in 0..rng.within(1..=3) {
        cluster.world.buckets.iter().for_each(|it| it.heal());
        if rng.one_in(5) {
            cluster.crash(all.clone()).recover(all.clone());
        }
        cluster.start(all.clone()).assert_converges();
        for bucket in &cluster.world.buckets {
            bucket.service().outage = rng.one_in(3).then_some(OutageCause::Unreachable);
        }
        let count = rng.below(all.len() - cluster.world.setup.quorum() + 1);
        cluster.crash(rng.several(count, all.clone()));
        for _ in 0..rng.scale(1..=60) - 1 {
            cluster.commit(transfer(1, 2, amount));
        }
        snapshots.push(snapshot(cluster.run_for(rng.span(millis(1), seconds(8)))));
    }
    snapshots.push(snapshot(cluster.crash(all.clone())));
    snapshots
}

/// A stopped cluster, and all that it and its copy have left behind.
struct Scene {
    cluster: Cluster,
    real: Vec<Snapshot>,
    copy: Vec<Snapshot>,
    /// The parent of each block that the copy committed, by its hash.
    copys_parents: BTreeMap<Hash, Hash>,
}

/// What the operator gives the planner, and the truth about it.
#[derive(Default)]
struct Gathered {
    sources: Sources,
    /// The intact blocks of each source, by its name. They are found without the product's help.
    blocks: BTreeMap<String, Vec<Block>>,
    /// The names of the sources that are left out or blank.
    absent: Vec<String>,
    wrong_disks: ReplicaSet,
    slips: Vec<(String, Slip)>,
}

/// What is given in the place of one disk or store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Slip {
    LeftOut,
    Blank,
    Old,
    Copy,
    /// A rehearsal's disk, or a store to which the copy has written too.
    Polluted,
}

impl Scene {
    /// Makes and checks one plan. Returns what came of it, if that is of note.
    fn slip(&self, right: &Gathered, drill: &[Arc<dyn Disk>], rng: &mut Rng) -> Option<Mark> {
        let mut settings = Settings {
            is_in_place: rng.one_in(3),
            ..Settings::default()
        };
        let percent = rng.of(&[15, 30, 60, 90]);
        let planned = self
            .gather(&settings, percent, drill, rng)
            .and_then(|given| {
                let mut plan = Plan::new(&given.sources, &settings, &Sequential);
                if let Err(RestoreError::TwoLogs(branches)) = &plan {
                    settings.branch = rng.pick(branches).map(|it| it.hash);
                    plan = Plan::new(&given.sources, &settings, &Sequential);
                }
                Ok((plan?, given))
            });
        let Ok((plan, given)) = planned else {
            return Some(Mark::SlipRefused);
        };
        let lost = self.lost(&plan, &given);
        if let Err(problem) = check(&plan, lost, &given, right) {
            Guarantee::Durable.broken(format_args!(
                "{problem}, after the slips {:?}, with {settings:?}, keeping {:?}: {:#?}",
                given.slips,
                plan.kept,
                plan.report()
            ));
        }
        (!lost.is_empty()).then_some(Mark::SlipLostEntries)
    }

    /// Gathers the sources, with a slip in `percent` of them.
    fn gather(
        &self,
        settings: &Settings,
        percent: usize,
        drill: &[Arc<dyn Disk>],
        rng: &mut Rng,
    ) -> Result<Gathered, RestoreError> {
        use Slip::{Blank, Copy, LeftOut, Old, Polluted};
        let now = &self.real[self.real.len() - 1];
        let old = rng.pick(&self.real).expect("there is a snapshot");
        let copy = rng.pick(&self.copy).expect("there is a snapshot");
        let count = rng.of(&[1, 2, 5]);
        let kinds = rng.several(count, [LeftOut, Blank, Old, Copy, Polluted]);
        let are_surveys_saved = rng.one_in(2);
        let mut draw = || (rng.below(100) < percent).then(|| rng.of(&kinds));
        let mut given = Gathered::default();

        for replica in self.cluster.world.setup.everyone().iter() {
            let name = format!("replica {replica}");
            let nth = replica.index();
            let disk: Arc<dyn Disk> = match given.note(&name, draw()) {
                Some(LeftOut) => continue,
                Some(Blank) => Arc::new(MemoryDisk::default()),
                Some(Polluted) => drill[nth].clone(),
                None => self.mount(&now.disks[nth], name, &mut given),
                Some(slip) => {
                    given.wrong_disks = given.wrong_disks.with(replica);
                    let from = if slip == Old { old } else { copy };
                    self.mount(&from.disks[nth], name, &mut given)
                }
            };
            if settings.is_in_place {
                let survey = self.survey(disk, replica, are_surveys_saved)?;
                given.sources.surveys.push(survey);
            } else {
                given.sources.disks.push(disk);
            }
        }

        for nth in 0..now.stores.len() {
            let bucket = Arc::new(SimulatedBucket::new(nth as u8, 0));
            let link = bucket.link(ReplicaId(0));
            let parts = match given.note(link.name(), draw()) {
                Some(LeftOut) => continue,
                Some(Blank) => vec![],
                Some(Old) => vec![old],
                Some(Copy) => vec![copy],
                Some(Polluted) => vec![copy, now],
                None => vec![now],
            };
            let objects = BTreeMap::from_iter(parts.iter().flat_map(|it| it.stores[nth].clone()));
            let log = objects.keys().filter(|it| it.contains("/log/"));
            let log = Vec::from_iter(log.cloned().filter_map(mendlog_archive::Object::parse));
            bucket.objects.with_objects(|it| *it = objects);
            let mut blocks = Vec::new();
            for object in log {
                let all = object
                    .read(&*bucket.objects, object.blocks.clone())
                    .expect("it was just put there");
                blocks.extend(
                    all.chunks(BLOCK_SIZE)
                        .flat_map(|it| Block::verify(all.slice_ref(it))),
                );
            }
            given.blocks.insert(link.name().into(), blocks);
            given.sources.buckets.push(link);
        }
        Ok(given)
    }

    fn mount(&self, image: &Image, name: String, given: &mut Gathered) -> Arc<dyn Disk> {
        let medium = &image.medium;
        let blocks = given.blocks.entry(name).or_default();
        for file in medium.list() {
            if matches!(file, FileName::LogFile(_)) {
                let places = medium.written(file).into_iter();
                blocks.extend(
                    places
                        .flat_map(|it| medium.read(file, it, 1))
                        .flat_map(Block::verify),
                );
            }
        }
        self.cluster.restore_sources([image]).disks.remove(0)
    }

    fn survey(
        &self,
        disk: Arc<dyn Disk>,
        replica: ReplicaId,
        is_saved: bool,
    ) -> Result<Survey, RestoreError> {
        let assignment = Assignment {
            cluster: self.cluster.world.setup.cluster(),
            replica,
            label: 0,
        };
        let survey = Survey::take(disk, Some(&assignment))?;
        Ok(if is_saved {
            Survey::decode(&survey.encode(0)?)?
        } else {
            survey
        })
    }

    /// The disks of a rehearsal that was restored from the right sources.
    fn drill(&self, rng: &mut Rng) -> Vec<Arc<dyn Disk>> {
        let settings = Settings {
            is_rehearsal: true,
            ..Settings::default()
        };
        let destination = |replica| Destination {
            disk: Arc::new(MemoryDisk::default()),
            replica,
            seed: 1,
            machine: None,
        };
        let disks = Vec::from_iter(self.cluster.world.setup.everyone().iter().map(destination));
        let installed = self.gather(&settings, 0, &[], rng).and_then(|it| {
            let plan = Plan::new(&it.sources, &settings, &Sequential)?;
            plan.claim(&it.sources, &disks)?;
            plan.install(&it.sources, &disks, History::All, &Sequential)
        });
        if let Err(error) = installed {
            Guarantee::Live.broken(format_args!("no rehearsal: {error:?}"));
        }
        disks.into_iter().map(|it| it.disk).collect()
    }

    /// The blocks that the real cluster committed, and that a plan does not keep.
    fn lost(&self, plan: &Plan, given: &Gathered) -> &[LogBlock] {
        let real = self.cluster.world.truth.committed();
        let blocks = given.blocks.values().flatten();
        let mut parents = BTreeMap::from_iter(blocks.map(|it| (it.hash(), it.parent())));
        parents.extend(&self.copys_parents);
        let mut hash = plan.kept.hash;
        loop {
            if let Some(last) = real.iter().position(|it| it.block().hash() == hash) {
                return &real[last + 1..];
            }
            if hash == Head::GENESIS.hash {
                return real;
            }
            hash = *parents.get(&hash).expect("some source has each kept block");
        }
    }
}

impl Gathered {
    fn note(&mut self, name: &str, slip: Option<Slip>) -> Option<Slip> {
        self.slips.extend(slip.map(|it| (name.to_owned(), it)));
        if matches!(slip, Some(Slip::LeftOut | Slip::Blank)) {
            self.absent.push(name.to_owned());
        }
        slip
    }

    /// A source, and a lost block in it that is not among the losses that `concern` that source.
    fn unlisted(
        &self,
        plan: &Plan,
        lost: &[LogBlock],
        concern: impl Fn(&Loss, &str) -> bool,
    ) -> Option<(&str, u64)> {
        let lost = BTreeSet::from_iter(lost.iter().map(|it| it.block().hash()));
        self.blocks.iter().find_map(|(name, blocks)| {
            let held = blocks.iter().filter(|it| lost.contains(&it.hash()));
            let index = held.map(|it| it.address().index()).find(|index| {
                let mut losses = plan.report().given_up();
                !losses.any(|it| concern(it, name) && it.blocks.contains(index))
            });
            Some((name.as_str(), index?))
        })
    }
}

/// Checks the report of a plan that was made from `given` in place of the `right` sources.
fn check(plan: &Plan, lost: &[LogBlock], given: &Gathered, right: &Gathered) -> Result<(), String> {
    let report = plan.report();
    if let Some((name, index)) = given.unlisted(plan, lost, |it, name| it.source == name) {
        return Err(format!(
            "block {index} of {name} is neither kept nor listed"
        ));
    }
    for name in &given.absent {
        let is_store = right.sources.buckets.iter().any(|it| it.name() == name);
        // A recovered cluster records a store only once that works. Until then the store holds nothing
        // new.
        let is_lost = |block: &Block| lost.iter().any(|it| it.block().hash() == block.hash());

        let may_be_unrecorded = is_store && plan.founding.generation() > 1;
        if may_be_unrecorded && !right.blocks[name].iter().any(is_lost) {
            continue;
        }
        let unread = report.losses.iter().filter(|it| it.kind == LossKind::Gone);
        let unread = Vec::from_iter(unread.map(|it| &it.source));
        let clusters = &report.census.clusters;
        let is_listed = |incarnation| match is_store || incarnation == 0 && clusters.len() == 1 {
            true => unread.contains(&name),
            false => unread.contains(&&format!("{name} of incarnation {incarnation}")),
        };
        if !clusters.iter().all(|it| is_listed(it.incarnation)) {
            return Err(format!("{name} was not read, and is not listed"));
        }
        if is_store && plan.expect_stores_declared(&given.sources).is_ok() {
            return Err(format!("{name} need not be declared gone"));
        }
    }
    let wrong = report
        .witnesses
        .iter()
        .filter(|&it| given.wrong_disks.contains(it));
    if !lost.is_empty() && report.old_disks_tolerated() >= Some(wrong.count()) {
        return Err("entries are lost although the witnesses rule that out".into());
    }
    // The operator finds the right sources, and carries out the old plan all the same.
    if plan.expect_current(&right.sources).is_ok()
        && let Some((name, index)) = right.unlisted(plan, lost, |_, _| true)
    {
        return Err(format!("an old plan drops block {index} of {name}"));
    }
    Ok(())
}
