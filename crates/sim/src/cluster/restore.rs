//! Restores in the simulator: the steps of `mendlog restore`, and the checks of each plan against
//! what was really committed.

use std::sync::Arc;

use mendlog_base::{Position, ReplicaId, ReplicaSet, Timestamp};
use mendlog_ledger::{Control, Operation, Outcome};
use mendlog_offline::restore::{
    ArchiveCheck, Destination, History, Installed, MissingBlocks, Plan, Replay, RestoreError,
    Sequential, Settings, Sources, Target,
};
use mendlog_replica::Founding;
use mendlog_store::{Disk, LogBlock, MemoryDisk};

use super::Cluster;
use crate::check::{Guarantee, ensure};
use crate::{CrashKind, Image, Machine, Mark, Rng, SimulatedDisk, World, replicas};

/// The operator's tools, such as `mendlog restore`, reach the simulated buckets through this
/// replica's connections.
const OPERATOR: ReplicaId = ReplicaId(0);

impl Cluster {
    /// Cuts every replica's power, and replaces its disk with a blank one. Returns the old disks.
    pub fn destroy_all_disks(&mut self) -> Vec<Image> {
        self.crash(self.all());
        let images = self.world.machines.iter().map(Machine::image).collect();
        self.wipe(self.all());
        images
    }

    /// The sources for a restore: the buckets, and read-only copies of the `salvaged` old disks.
    pub fn restore_sources<'a>(&self, salvaged: impl IntoIterator<Item = &'a Image>) -> Sources {
        let read_only = |image: &Image| {
            let disk = SimulatedDisk::new(image.medium.clone(), Rng::new(0));
            disk.drive().crash_after_ops = Some(0);
            Arc::new(disk) as Arc<dyn Disk>
        };
        Sources {
            buckets: self
                .world
                .buckets
                .iter()
                .map(|bucket| bucket.link(OPERATOR))
                .collect(),
            anchor: self.world.anchor.as_ref().map(|it| it.link(OPERATOR)),
            disks: salvaged.into_iter().map(read_only).collect(),
            ..Sources::default()
        }
    }

    /// Publishes a restore plan to the buckets, and installs the restored state on these stopped
    /// replicas' disks. Before any replica starts, call [`accept_restore`](Self::accept_restore).
    pub fn carry_out_restore(
        &mut self,
        plan: &Plan,
        sources: &Sources,
        whom: impl IntoIterator<Item = u8>,
        history: History,
    ) -> Result<Installed, RestoreError> {
        let destination = |replica: ReplicaId| {
            let machine = &self.world.machines[replica.index()];
            assert!(!machine.is_up(), "replica {replica} is running");
            let seed = plan.founding.incarnation ^ u64::from(replica.0);
            Destination {
                disk: machine.disk.clone(),
                replica,
                seed,
                machine: self.installer(replica, plan.founding),
            }
        };
        let destinations: Vec<_> = replicas(whom).iter().map(destination).collect();
        let result = plan
            .has_run_on(&destinations)
            .and_then(|_| self.fence(plan, sources))
            .and_then(|()| plan.claim(sources, &destinations))
            .and_then(|()| plan.publish(sources, &Sequential))
            .and_then(|()| plan.install(sources, &destinations, history, &Sequential));
        self.world.ignore_operators_calls();
        self.world.trace(format_args!(
            "the restore to {} gives {result:?}",
            plan.founding
        ));
        result
    }

    /// Checks a restore plan's claims, and makes the checkers treat the plan's log as the committed
    /// log from now on. `members` are the replicas on which the plan was installed, and `salvaged`
    /// are the old disks that the restore read.
    #[track_caller]
    pub fn accept_restore(&mut self, plan: &Plan, members: ReplicaSet, salvaged: &[Image]) {
        self.accept_plan(plan, members, salvaged, false)
    }

    /// [`Self::accept_restore`], for a plan that may have been asked to go back to an earlier incarnation's log.
    #[track_caller]
    fn accept_plan(&mut self, plan: &Plan, members: ReplicaSet, salvaged: &[Image], is_undo: bool) {
        self.world.trace(format_args!(
            "== restored to {:?} as {}",
            plan.kept, plan.founding
        ));
        // Cut the power, to check that the restore has flushed everything that it wrote.
        members
            .iter()
            .for_each(|member| self.world.end(member, CrashKind::PowerCut));
        self.operator.to_open = None;
        self.operator.note_given_up(plan);
        let unchanged = self.world.accept_restore(plan, members, salvaged, is_undo);
        self.subscribers.rewind(&mut self.world, unchanged);
    }

    /// Plans a restore from the buckets and the `salvaged` old disks, installs it on every
    /// replica's blank disk, and checks the plan. No replica is started.
    #[track_caller]
    pub fn restore(&mut self, settings: &Settings, salvaged: &[Image]) -> Plan {
        let sources = self.restore_sources(salvaged);
        let mut plan = Plan::new(&sources, settings, &Sequential).expect("no plan could be made");
        self.confirm(&mut plan, &sources)
            .expect("the plan could not be confirmed");
        // Only replica 0's machine has the old disks. The others restore from the archive alone,
        // unless there is no archive.
        let others = if sources.buckets.is_empty() {
            sources.clone()
        } else {
            self.restore_sources([])
        };
        for replica in self.all() {
            let sources = if replica == 0 { &sources } else { &others };
            let installed = self.carry_out_restore(&plan, sources, [replica], History::Recent);
            assert_eq!(
                installed.expect("the plan could not be carried out"),
                Installed::default()
            );
        }
        let is_undo = settings.from.is_some() && settings.brings_back;
        self.accept_plan(&plan, self.world.setup.everyone(), salvaged, is_undo);
        plan
    }

    /// Tells the checkers that a restore which they have not seen may have replaced this cluster.
    pub fn may_be_superseded_by_any_restore(&mut self) -> &mut Self {
        self.world.restored = None;
        self
    }

    /// Lets the restored ledger accept writes again, as `mendlog open` does.
    #[track_caller]
    pub fn open(&mut self, plan: &Plan) -> &mut Self {
        self.operator.to_open = None;
        let open = Control::Open {
            incarnation: plan.founding.incarnation,
        };
        let receipt = self.commit_all([Operation::Control(open)]);
        assert_eq!(receipt.outcomes[..], [Outcome::Accepted]);
        self
    }

    /// Gives up whatever the buckets hold and a closed ledger lacks, as `mendlog open --confirm` does.
    #[track_caller]
    pub fn confirm_losses(&mut self) -> &mut Self {
        let buckets = self.assert_archived().restore_sources([]).buckets;
        let check = ArchiveCheck::open(&buckets, None).expect("they hold a ledger");
        let review = check
            .review(&Sequential)
            .expect("the objects are in memory");
        let controls = review.controls(check.founding().incarnation, mendlog_base::Level::V4);
        self.commit_all(controls.into_iter().map(Operation::Control));
        self
    }

    /// Runs `mendlog archive verify` on one bucket, bypassing any injected faults, and returns the
    /// blocks that it finds missing.
    #[track_caller]
    pub fn verify_archive(&self, nth: usize) -> Vec<MissingBlocks> {
        let check = ArchiveCheck::open(&[self.world.buckets[nth].objects.clone()], None)
            .expect("it holds a ledger");
        let epochs = check
            .epochs()
            .iter()
            .map(|epoch| check.check_epoch(epoch, &Sequential));
        let newest = check.check_newest(&Sequential).map(|(checked, _)| checked);
        epochs
            .chain([newest])
            .flat_map(|checked| checked.expect("the objects are in memory").missing)
            .collect()
    }

    /// Replays one bucket's real contents from `first_epoch` on, as
    /// `mendlog archive verify --replay` does. Checks that the resulting state hash equals any that
    /// a replica has reported for the same position.
    pub fn replay_archive(
        &mut self,
        nth: usize,
        first_epoch: usize,
    ) -> Result<Position, RestoreError> {
        let check = ArchiveCheck::open(&[self.world.buckets[nth].objects.clone()], None)?;
        let scratch = Arc::new(MemoryDisk::default());
        let mut replay = Replay::start(
            &check,
            first_epoch,
            scratch,
            self.world.setup.seed,
            &Sequential,
        )?;
        for epoch in &check.epochs()[first_epoch..] {
            replay.replay_epoch(epoch, &Sequential)?;
        }
        let end = replay.finish(&Sequential)?;
        let agrees = self
            .world
            .history
            .agrees_on_hash(end.position, end.state_hash);
        ensure!(
            agrees,
            Guarantee::Convergent,
            "a replay has its own state hash at {}",
            end.position
        );
        Ok(end.position)
    }
}

impl World {
    /// Whether a restore to `incarnation` may have replaced this world's cluster. The restore
    /// that made the cluster has not, and nor has any before it. If only a wrong store says so,
    /// then only a replica that was given that store may believe it.
    pub(crate) fn may_be_superseded(&self, me: ReplicaId, incarnation: u64) -> bool {
        let is_later =
            |own: Founding| Founding { incarnation, ..own }.generation() > own.generation();
        let mut keys = self.buckets.iter().flat_map(|it| it.keys("-superseded"));
        let mut buckets = self.buckets.iter();
        let is_misled = buckets.any(|it| it.is_diverted_to_key(me, "-superseded"));
        // The first incarnation replaces none, so its own records excuse no stop.
        let is_anchored = incarnation != 0
            && (self.register())
                .is_some_and(|it| it.records().any(|it| it.incarnation == incarnation));
        (keys.next().is_some() || is_misled || is_anchored) && self.restored.is_none_or(is_later)
    }

    /// Checks a restore plan against what was really committed, and resets the checkers to the
    /// restored log. Returns the last position up to which the old and the restored log have the
    /// same entries.
    fn accept_restore(
        &mut self,
        plan: &Plan,
        members: ReplicaSet,
        salvaged: &[Image],
        is_undo: bool,
    ) -> Position {
        assert!(
            self.those(Machine::is_up).is_empty(),
            "some replica is running"
        );
        let before = self.truth.committed().to_vec();
        self.truth.observe_recovery(plan.head());
        let shared_with = |log: &[LogBlock]| {
            let pairs = entries(log).zip(entries(self.truth.committed()));
            Position(pairs.take_while(|(old, new)| old == new).count() as u64)
        };
        let unchanged = shared_with(&before);
        let old_end = before.last().map_or(Position(0), LogBlock::last);

        // The restored log must be a prefix of the committed log, unless old disks were salvaged.
        // Those disks may hold entries that were never committed, at positions where other entries
        // were. An undo keeps a prefix of what an earlier incarnation committed.
        let kept = plan.kept.position;
        let is_earlier_log = || (self.truth.replaced().iter()).any(|it| shared_with(it) >= kept);
        ensure!(
            unchanged >= kept || is_undo && is_earlier_log() || plan.salvage.is_some(),
            Guarantee::Durable,
            "the restore keeps {kept} entries, of which only {unchanged} were committed"
        );
        let has_old_disk = salvaged.iter().any(|image| image.condition.old);
        let is_proven = plan.salvage.is_some_and(|it| it.is_complete) && !has_old_disk;
        let is_within_target = match plan.target {
            Target::End => {
                ensure!(
                    unchanged >= old_end || !is_proven,
                    Guarantee::Durable,
                    "the restore loses the entries after {unchanged}, and claimed that it could not"
                );
                true
            }
            Target::Position(position) => kept <= position,
            Target::Time(time) => plan.kept.time <= time,
        };
        ensure!(
            is_within_target,
            Guarantee::Durable,
            "the restore to {:?} keeps {:?}",
            plan.target,
            plan.kept
        );

        self.recovered = Some(plan.founding);
        // A restore without the archive replaces no cluster, so it may itself be found replaced.
        if plan.has_archive {
            self.restored = Some(plan.founding);
        }
        self.history.forget_from(unchanged + 1);
        self.real_time.forget_from(unchanged + 1);
        self.history.observe_recovery(plan.founding.incarnation);
        self.observe_migration(plan.level);
        self.restart_archive_checker();
        let floor = self.highest_floor(members);
        self.check_floor(OPERATOR, floor.epochs(self.setup.geometry));
        self.truth.observe_restored_floor(floor.blocks);
        for replica in self.setup.everyone().iter() {
            let machine = self.machine(replica);
            machine.condition.old = false;
            machine.condition.empty = !members.contains(replica);
        }
        self.coverage.reach(match plan.target {
            Target::End if is_proven => Mark::RestoreProven,
            Target::End => Mark::RestoredToEnd,
            Target::Position(_) | Target::Time(_) => Mark::RestoredToPoint,
        });
        for (mark, is_reached) in [
            (Mark::RestoredFromCheckpoint, plan.base.is_some()),
            (
                Mark::RestoreSalvagedEntries,
                plan.salvage.is_some() && kept > plan.fork.position,
            ),
            (Mark::RestoredAgain, plan.parent != 0),
        ] {
            self.coverage.reach_times(mark, is_reached.into());
        }
        unchanged
    }
}

/// The timestamp and payload of each entry in `log`. Two logs for which these are equal give every
/// entry the same outcome, even if their blocks differ.
fn entries(log: &[LogBlock]) -> impl Iterator<Item = (Timestamp, &[u8])> {
    log.iter().flat_map(|block| {
        block
            .entries()
            .map(|entry| (block.stamp().time, entry.payload))
    })
}
