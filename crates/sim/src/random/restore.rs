//! Restores in random runs. Every disk is lost while other faults are active. An operator then
//! restores the cluster from buckets that may still be misbehaving, and sometimes also from some of
//! the old disks. [`Cluster::accept_restore`] checks the plan, and the run then goes on as usual.

use mendlog_base::{Position, ReplicaId, ReplicaSet};
use mendlog_offline::restore::{
    Branch, History, Plan, RestoreError, Scrutiny, Sequential, Settings, Sources, Target,
};
use mendlog_replica::WaitKind;
use mendlog_store::FileName;

use super::archive::heal_buckets;
use super::nemesis::Nemesis;
use crate::check::{Guarantee, ensure};
use crate::{BucketLie, Cluster, CrashKind, Fault, Image, Mark, World, millis, numbers, seconds};

/// How many times the operator tries a step of the restore before the simulator heals the buckets.
const TRIES: usize = 3;

impl Nemesis {
    /// Destroys every disk, restores the cluster and opens it for writes. If there is nothing to
    /// restore from, the disks are left as they are. Returns false, meaning that the run must end,
    /// if part of the restored history has no copy left. It also ends if a store hid entries from the
    /// plan and halts the cluster, but only after a recovery to the cluster's own log, and the final checks.
    pub(super) fn destroy_and_restore(&mut self, cluster: &mut Cluster) -> bool {
        let everyone = cluster.world.setup.everyone();
        let span = self.rng.span(millis(50), seconds(1));
        self.random_faults(cluster, span);
        cluster.world.trace(format_args!("== every disk is lost"));
        self.stop_all(cluster);
        self.replace_foreign_disks(&mut cluster.world, everyone);

        let some = self.rng.below(everyone.len()) + 1;
        let count = self.rng.of(&[0, some]);
        let survivors = self.rng.several(count, cluster.all());
        let mut salvaged: Vec<Image> = survivors.iter().map(|&it| cluster.disk_image(it)).collect();
        let Some(mut plan) = self.plan_restore(cluster, &mut salvaged) else {
            // No restore is possible, so the run continues on the old disks, which have not been
            // wiped yet.
            return true;
        };
        let (members, is_whole, is_blind) = loop {
            confirm(cluster, &mut plan, &salvaged);
            let listed = self.listed_losses.clone();
            let losses = plan.report().losses.iter();
            let losses = losses.filter_map(|it| Some((it.incarnation?, it.blocks.end)));
            self.listed_losses.extend(losses);
            let is_blind = has_missed_a_tip(&cluster.world, plan.kept.blocks, &self.listed_losses);
            self.has_planned_blindly |= is_blind;
            if let Some((members, is_whole)) = self.install_on_some(cluster, &plan, &salvaged) {
                break (members, is_whole, is_blind);
            }
            self.listed_losses = listed;
            let again = self.plan_restore(cluster, &mut salvaged);
            plan = again.unwrap_or_else(|| Guarantee::Live.broken(format_args!("no second plan")));
        };
        cluster.accept_restore(&plan, members, &salvaged);
        if is_whole {
            cluster
                .start(numbers(members))
                .run_for(self.rng.span(millis(5), seconds(1)));
            let setup = &cluster.world.setup;
            if members.len() < setup.cold_start_quorum() {
                // The first view needs the empty replicas too (rule 3). A message from the old
                // cluster may lead one of them to join that instead, so the operator empties it.
                cluster.start(cluster.all()).run_for(seconds(1));
                self.replace_foreign_disks(&mut cluster.world, everyone);
            }
            // The ledger cannot be opened while the clocks disagree.
            self.correct_too_many_wrong_clocks(cluster.start(cluster.all()));
            cluster.open(&plan);
        }
        if is_whole && is_blind && self.halts_once_healed(cluster) {
            mend_buckets(&mut cluster.world);
            self.finish(cluster.end_wait(WaitKind::OldDisks));
            return false;
        }
        is_whole
    }

    /// Empties every disk, and carries out the plan on at least a quorum. Returns those members, and whether
    /// every block was found, or `None` if the plan must be made again.
    fn install_on_some(
        &mut self,
        cluster: &mut Cluster,
        plan: &Plan,
        salvaged: &[Image],
    ) -> Option<(ReplicaSet, bool)> {
        let everyone = cluster.world.setup.everyone();
        cluster.wipe(cluster.all());
        self.forget_old_disks();
        let count = self
            .rng
            .within(cluster.world.setup.quorum() as u64..=everyone.len() as u64);
        let members = self.rng.several(count as usize, everyone.iter());
        let mut is_whole = true;
        for (nth, &member) in members.iter().enumerate() {
            // Only the first machine can read the old disks. The others restore from the archive.
            let sources = cluster.restore_sources(salvaged.iter().filter(|_| nth == 0));
            is_whole &= self.install(cluster, plan, &sources, member)?;
        }
        Some((members.into_iter().collect(), is_whole))
    }

    /// Whether the cluster halts when it can see all that its stores hold. Only another plan ends that.
    fn halts_once_healed(&mut self, cluster: &mut Cluster) -> bool {
        self.prepare_core(cluster, cluster.world.setup.everyone());
        heal_buckets(&mut cluster.world);
        cluster.wait(seconds(15), millis(100), |it| {
            it.find_wait(WaitKind::OldDisks).is_some()
        })
    }

    /// Plans a restore from the buckets and the `salvaged` old disks. If the planner refuses any of
    /// those disks, `salvaged` is cleared and the plan uses the buckets alone. Returns `None` if
    /// there is no ledger to restore.
    fn plan_restore(&mut self, cluster: &mut Cluster, salvaged: &mut Vec<Image>) -> Option<Plan> {
        let mut settings = Settings {
            target: self.draw_target(&cluster.world),
            // This takes no draw, so that each seed keeps its history.
            scrutiny: match cluster.world.truth.committed().len() % 2 {
                0 => Scrutiny::Download,
                _ => Scrutiny::ListBeyond(0),
            },
            ..Settings::default()
        };
        let mut has_new_tip = false;
        for tries in 0.. {
            if tries == TRIES {
                let before = earlier_log_objects(&cluster.world);
                mend_buckets(&mut cluster.world);
                has_new_tip = earlier_log_objects(&cluster.world) < before;
            }
            let omissions = count_omissions(&cluster.world);
            let result = Plan::new(&cluster.restore_sources(&*salvaged), &settings, &Sequential);
            self.was_plan_misled = count_omissions(&cluster.world) > omissions;
            cluster.world.ignore_operators_calls();
            cluster.world.trace(format_args!(
                "planning {settings:?} gives {:?}",
                result.as_ref().err()
            ));
            match result {
                // The only bucket is another ledger's, which the operator sees from the plan.
                Ok(plan) if !is_own_ledger(&cluster.world, &plan) => {
                    let mut own = cluster
                        .world
                        .buckets
                        .iter()
                        .filter(|it| it.service().foreign_objects.is_none());
                    let has_log = |it: &Image| it.medium.length(FileName::LogFile(0)) > 0;
                    ensure!(
                        own.all(|it| it.keys("/log/").is_empty()) && !salvaged.iter().any(has_log),
                        Guarantee::Wary,
                        "the plan is for another ledger, although a source has this one"
                    );
                    break;
                }
                // Only the first machine has the disks, so the others need the archive.
                Ok(plan) => return plan.has_archive.then_some(plan),
                Err(_) if tries < TRIES => {}
                Err(RestoreError::EmptyArchive) => break,
                Err(RestoreError::BeyondEnd(_)) => settings.target = Target::End,
                Err(
                    RestoreError::Salvage(..) | RestoreError::NoLedger | RestoreError::TwoLogs(_),
                ) if !salvaged.is_empty() => salvaged.clear(),
                // A log that was given up now ends at a block that no list names, or a hole has cut
                // this cluster's log in two.
                Err(RestoreError::TwoLogs(branches))
                    if settings.branch.is_none()
                        && self.explains_branches(&cluster.world, &branches, has_new_tip) =>
                {
                    settings.branch = Some(branches[0].hash);
                }
                Err(error) => Guarantee::Live.broken(format_args!("no plan: {error}")),
            }
        }
        None
    }

    /// Whether the first branch is this cluster's log, and a fault explains why each other one is listed.
    /// `has_deleted_object` is whether the operator has just deleted an earlier incarnation's log object.
    fn explains_branches(
        &self,
        world: &World,
        branches: &[Branch],
        has_deleted_object: bool,
    ) -> bool {
        let [own, others @ ..] = branches else {
            return false;
        };
        let is_cut = has_deleted_object || has_cut_objects(world);
        // The restore that gave up a log names it, unless an object has been cut from it or a listing hid it.
        let may_be_unnamed = is_cut || self.has_planned_blindly;
        let is_explained = |other: &Branch| {
            may_be_unnamed && is_given_up(world, other)
                || is_cut && is_parted_by_a_hole(world, other, own)
        };
        !is_given_up(world, own) && others.iter().all(is_explained)
    }

    fn draw_target(&mut self, world: &World) -> Target {
        let log = world.truth.committed();
        let back = self.rng.scale(1..=200) as usize;
        let Some(block) = log.get(log.len().saturating_sub(back)) else {
            return Target::End;
        };
        let position = Position(
            self.rng
                .within(block.stamp().first.0.min(block.last().0)..=block.last().0),
        );
        self.rng.of(&[
            Target::End,
            Target::End,
            Target::Position(position),
            Target::Time(block.stamp().time),
        ])
    }

    /// Carries out the plan on one disk, starting again after each interruption. Returns whether
    /// every block of the plan's log was found, or `None` if the anchors have lost or hidden their last record.
    fn install(
        &mut self,
        cluster: &mut Cluster,
        plan: &Plan,
        sources: &Sources,
        member: ReplicaId,
    ) -> Option<bool> {
        let history = self
            .rng
            .of(&[History::Recent, History::Recent, History::All]);
        for tries in 0.. {
            if tries == TRIES {
                mend_buckets(&mut cluster.world);
            }
            cluster.world.drive(member).crash_after_ops =
                self.rng.one_in(6).then(|| self.rng.scale(1..=100) as u32);
            let result = cluster.carry_out_restore(plan, sources, [member.0], history);
            let was_interrupted = cluster.world.drive(member).dead;
            cluster
                .world
                .end(member, self.rng.of(&[CrashKind::Kill, CrashKind::PowerCut]));
            match result {
                Ok(installed) => return Some(installed.lost_blocks.is_empty()),
                Err(_) if was_interrupted => cluster.world.coverage.reach(Mark::RestoreInterrupted),
                Err(_) if tries < TRIES => {}
                Err(RestoreError::StartedSince)
                    if self.was_plan_misled || has_lost_every_record(&cluster.world) =>
                {
                    return None;
                }
                Err(error) => {
                    Guarantee::Live.broken(format_args!("the restore failed on {member}: {error}"))
                }
            }
        }
        unreachable!()
    }
}

/// How often a store has left keys out of a listing, or falsely said "not found".
fn count_omissions(world: &World) -> usize {
    let is_omission =
        |it: &&BucketLie| matches!(it, BucketLie::StaleList | BucketLie::FalseNotFound);
    let anchors = world.buckets.iter().chain(&world.anchor);
    anchors
        .map(|it| it.service().told.iter().filter(is_omission).count())
        .sum()
}

/// Whether the last record of every anchor was garbled as it was put.
fn has_lost_every_record(world: &World) -> bool {
    let mut anchors = world.buckets.iter().chain(&world.anchor);
    anchors.all(|it| it.has_garbled_record())
}

/// Confirms a plan, and tries again while the buckets fail.
fn confirm(cluster: &mut Cluster, plan: &mut Plan, salvaged: &[Image]) {
    for tries in 0.. {
        if tries == TRIES {
            mend_buckets(&mut cluster.world);
        }
        let sources = cluster.restore_sources(salvaged);
        match cluster.confirm(plan, &sources) {
            Ok(()) => return,
            Err(_) if tries < TRIES => {}
            Err(error) => {
                Guarantee::Live.broken(format_args!("the plan was not confirmed: {error}"))
            }
        }
    }
}

/// Whether a plan is for the ledger that this run has been checking.
fn is_own_ledger(world: &World, plan: &Plan) -> bool {
    let first = world.truth.committed().first();
    first.is_none_or(|it| it.block().ledger() == plan.founding.ledger)
}

/// Whether a branch is from a log that an earlier restore gave up.
fn is_given_up(world: &World, branch: &Branch) -> bool {
    let founding = world.recovered;
    founding.is_some_and(|it| world.truth.was_given_up(branch.hash, it.first_view()))
}

/// Whether both branches are parts of this cluster's log, and no bucket has some block between the end of
/// the `shorter` and that of the `longer`. No hash leads across such a hole, so the planner cannot compare them.
fn is_parted_by_a_hole(world: &World, shorter: &Branch, longer: &Branch) -> bool {
    let log = world.truth.committed();
    let end_of = |branch: &Branch| log.iter().position(|it| it.head().hash == branch.hash);
    let Some((shorter, longer)) = end_of(shorter).zip(end_of(longer)) else {
        return false;
    };
    let held = Vec::from_iter((0..world.buckets.len()).map(|nth| world.is_archived(nth)));
    (shorter + 1..longer).any(|block| held.iter().all(|it| !it[block]))
}

fn has_cut_objects(world: &World) -> bool {
    let faults = [Fault::LostObject, Fault::CorruptObject];
    faults.iter().any(|&it| world.coverage.injected(it) > 0)
}

/// Whether the listings of one of this ledger's buckets leave out keys, and it has a block that a plan
/// has not `kept`, and that neither it nor an earlier plan has `listed`.
fn has_missed_a_tip(world: &World, kept: u64, listed: &[(u64, u64)]) -> bool {
    let is_missed = |key: &String| {
        let is_its_own = |incarnation: u64| key.contains(&format!("-{incarnation:016x}/log/"));
        let own = listed.iter().filter(|it| is_its_own(it.0));
        let seen = own.fold(kept, |end, it| end.max(it.1));
        key.rsplit('-').nth(1).and_then(|it| it.parse().ok()) > Some(seen)
    };
    world.buckets.iter().any(|bucket| {
        let omits_keys = (bucket.service().lies.iter()).any(|it| it.0 == BucketLie::StaleList);
        let is_foreign = bucket.service().foreign_objects.is_some();
        omits_keys && !is_foreign && bucket.keys("/log/").iter().any(is_missed)
    })
}

/// How many log objects the buckets have of the incarnations before the present one.
fn earlier_log_objects(world: &World) -> usize {
    let own = format!("-{:016x}/", world.recovered.map_or(0, |it| it.incarnation));
    let keys = world.buckets.iter().flat_map(|it| it.keys("/log/"));
    keys.filter(|it| !it.contains(&own)).count()
}

/// Heals the buckets, and deletes each unreadable object that no other bucket has, since a restore never
/// takes that for lost. Tables stay, because a restore must do without them.
fn mend_buckets(world: &mut World) {
    heal_buckets(world);
    for bucket in &world.buckets {
        let mut keys = bucket.service().unreadable.clone();
        let others = || world.buckets.iter().filter(|it| it.name != bucket.name);
        keys.retain(|key| {
            !key.contains("/tables/") && others().all(|it| !it.keys(key).contains(key))
        });
        bucket
            .objects
            .with_objects(|objects| objects.retain(|key, _| !keys.contains(key)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Setup;

    /// Bug W268.
    #[test]
    fn the_operator_names_the_log_only_if_an_earlier_plan_could_not_see_the_other() {
        let plans_again = |is_known_to_be_blind| {
            let mut cluster = Cluster::with(Setup {
                buckets: 1,
                ..Setup::of(1)
            });
            for _ in 0..2 {
                cluster.commit_blocks(2).run_for(seconds(5));
            }
            cluster.destroy_all_disks();
            let bucket = cluster.bucket(0);
            let tip = bucket.keys("/log/").pop().unwrap();
            let hidden = bucket.objects.with_objects(|it| it.remove(&tip)).unwrap();
            let plan = cluster.restore(&Settings::default(), &[]);
            cluster.start([0]).open(&plan).commit_blocks(8);
            cluster.run_for(seconds(5)).destroy_all_disks();
            bucket.objects.with_objects(|it| it.insert(tip, hidden));

            let mut nemesis = Nemesis::draw(crate::Rng::new(0), 1);
            nemesis.has_planned_blindly = is_known_to_be_blind;
            nemesis
                .plan_restore(&mut cluster, &mut Vec::new())
                .is_some()
        };

        assert!(plans_again(true));
        let failure = std::panic::catch_unwind(|| plans_again(false)).unwrap_err();
        let failure = failure.downcast::<String>().unwrap();
        assert!(failure.contains("hold different logs"), "{failure}");
    }

    /// Bug W263.
    #[test]
    fn a_hole_in_every_store_explains_only_the_branches_that_end_before_it() {
        let mut cluster = Cluster::with(Setup {
            buckets: 1,
            ..Setup::of(1)
        });
        let mut ends = Vec::new();
        let mut keys = Vec::new();
        for _ in 0..4 {
            cluster.commit_blocks(1).run_for(seconds(5));
            let log = cluster.world.truth.committed();
            ends.push(log[log.len() - 1].head());
            keys.extend(cluster.bucket(0).keys("/log/").pop());
        }
        let nemesis = Nemesis::draw(crate::Rng::new(0), 1);
        let is_explained = |order: &[usize]| {
            let branch = |&nth: &usize| Branch {
                hash: ends[nth].hash,
                position: ends[nth].position,
                time: ends[nth].time,
                sources: Vec::new(),
            };
            let branches = Vec::from_iter(order.iter().map(branch));
            nemesis.explains_branches(&cluster.world, &branches, true)
        };
        assert!(!is_explained(&[3, 0]));

        cluster
            .bucket(0)
            .objects
            .with_objects(|it| it.remove(&keys[1]));

        assert!(is_explained(&[3, 0]));
        assert!(!is_explained(&[3, 2, 0]));
        assert!(!is_explained(&[0, 3]));
    }

    /// Bug W264.
    #[test]
    fn a_stale_listing_excuses_a_halt_only_beside_own_blocks_that_no_plan_has_seen() {
        let mut cluster = Cluster::with(Setup {
            buckets: 1,
            ..Setup::of(1)
        });
        cluster.commit_blocks(4).run_for(seconds(5));
        let end = cluster.world.archived_blocks(0) as u64;
        assert!(!has_missed_a_tip(&cluster.world, 1, &[]));
        let bucket = cluster.bucket(0);
        bucket.service().lies.push((BucketLie::StaleList, 0.1));

        let is_excused = |listed: &[_]| has_missed_a_tip(&cluster.world, 1, listed);

        assert!(is_excused(&[(0, end - 1), (7, end)]));
        assert!(!is_excused(&[(0, end)]));
        bucket.service().foreign_objects = Some(Default::default());
        assert!(!is_excused(&[]));
    }
}
