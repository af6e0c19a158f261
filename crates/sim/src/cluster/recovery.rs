//! Offline recovery in the simulator: the steps of `mendlog recover`, and the checks of its report
//! against what was really committed.

use std::sync::Arc;

use bytes::Bytes;
use mendlog_base::{Hash, ReplicaId, ReplicaSet, View};
use mendlog_ledger::{Control, Operation};
use mendlog_offline::restore::{
    Applied, Assignment, Member, Plan, RestoreError, Sequential, Settings, Sources, Survey,
    SurveyError, Unknown,
};
use mendlog_replica::{Call, Founding};
use mendlog_store::{Address, Block, FileName, LogBlock, OVERFLOW_BLOCKS, overflowed_blocks};

use super::Cluster;
use crate::check::{Guarantee, Loss, ensure};
use crate::{Machine, Mark, Rng, SimulatedDisk, World, numbers};

impl Cluster {
    /// Runs the first step of an offline recovery on a stopped replica's disk: the survey, which
    /// records what the disk holds. Checks that the survey writes nothing.
    pub fn survey(&self, replica: u8) -> Result<Survey, SurveyError> {
        let machine = &self.world.machines[usize::from(replica)];
        assert!(!machine.is_up(), "replica {replica} is running");
        let copy = Arc::new(SimulatedDisk::new(machine.image().medium, Rng::new(0)));
        copy.drive().crash_after_ops = Some(0);
        let survey = Survey::take(copy.clone(), Some(&self.assignment(replica)));
        assert!(!copy.drive().dead, "a survey tried to write");
        survey
    }

    /// The sources of a recovery: the disks of these stopped replicas, and the stores.
    pub fn recovery_sources(
        &self,
        whom: impl IntoIterator<Item = u8>,
    ) -> Result<Sources, SurveyError> {
        let surveys = whom.into_iter().map(|replica| self.survey(replica));
        let surveys: Vec<Survey> = surveys.collect::<Result<_, _>>()?;
        Ok(Sources {
            surveys,
            ..self.restore_sources([])
        })
    }

    /// Plans a recovery in place on the disks of these stopped replicas.
    pub fn plan_recovery(&self, whom: impl IntoIterator<Item = u8>) -> Result<Plan, RestoreError> {
        Self::plan_in_place(&self.recovery_sources(whom)?, None)
    }

    /// Plans a recovery in place that keeps `branch`, if one is named.
    pub fn plan_in_place(sources: &Sources, branch: Option<Hash>) -> Result<Plan, RestoreError> {
        Plan::new(
            sources,
            &Settings {
                is_in_place: true,
                branch,
                ..Settings::default()
            },
            &Sequential,
        )
    }

    /// Applies a plan to one disk. Before any replica starts, call
    /// [`accept_recovery`](Self::accept_recovery).
    pub fn apply_recovery(&mut self, plan: &Plan, replica: u8) -> Result<Applied, RestoreError> {
        let images: Vec<_> = plan
            .members()
            .iter()
            .map(|it| self.disk_image(it.0))
            .collect();
        let mut sources = self.restore_sources(&images);
        sources.buckets.retain(|it| {
            plan.report()
                .census
                .stores
                .iter()
                .any(|name| name == it.name())
        });
        self.apply_recovery_from(plan, &sources, replica)
    }

    /// Like [`apply_recovery`](Self::apply_recovery), on a machine that has only these sources.
    pub fn apply_recovery_from(
        &mut self,
        plan: &Plan,
        sources: &Sources,
        replica: u8,
    ) -> Result<Applied, RestoreError> {
        // A later plan may keep this one's `Restored` entry, even if this one is abandoned.
        self.world
            .history
            .observe_recovery(plan.founding.incarnation);
        self.world.observe_migration(plan.level);
        let id = ReplicaId(replica);
        let before = self.world.blocks_in_log(plan, id);
        let member = [Member {
            disk: self.world.machines[id.index()].disk.clone(),
            assignment: self.assignment(replica),
            machine: self.installer(id, plan.founding),
        }];
        let applied = plan
            .expect_unchanged(&member)
            .and_then(|()| self.fence(plan, sources))
            .and_then(|()| plan.claim_members(&member))
            .and_then(|()| plan.publish(sources, &Sequential))
            .and_then(|()| plan.apply(sources, &member[0]));
        self.world.ignore_operators_calls();
        // The plan may have replaced blocks, which `check_dropped` will then not find.
        for before in before.iter().filter(|it| !is_planned(it)) {
            let place = self.world.setup.geometry.place(before.block().address());
            let after = self.world.block_in_place(plan, id, place);
            if after.is_none_or(|it| it.head() != before.head()) {
                self.world.check_saved(plan, id, before);
            }
        }
        self.world.trace(format_args!(
            "plan {} is applied to r{replica}: {applied:?}",
            plan.report().token
        ));
        applied
    }

    /// Checks a recovery report's claims, and makes the checkers treat the log that the recovery
    /// kept as the committed log from now on.
    #[track_caller]
    pub fn accept_recovery(&mut self, plan: &Plan) {
        self.world.trace(format_args!(
            "== recovered to {:?}: {:?}",
            plan.kept,
            plan.report().losses
        ));
        self.world.accept_recovery(plan);
        let is_due = self.operator.to_open.is_some() || self.may_have_lost(plan);
        self.operator.to_open = is_due.then_some(plan.founding.incarnation);
        ensure!(
            plan.report().leaves_closed || !self.may_have_lost_more(plan),
            Guarantee::Durable,
            "a recovery that may have lost payments takes new ones at once"
        );
        self.operator.note_given_up(plan);
    }

    /// Whether a recovery's report leaves it possible that an acknowledged entry is lost.
    pub fn may_have_lost(&self, plan: &Plan) -> bool {
        plan.report().given_up().next().is_some() || self.may_have_lost_more(plan)
    }

    /// The same, apart from the entries that the operator has given up with an earlier plan.
    fn may_have_lost_more(&self, plan: &Plan) -> bool {
        let was_given_up = &self.operator.given_up;
        let report = plan.report();
        let census = &report.census;
        report.witnesses.len() < self.world.setup.cold_start_quorum()
            || (report.given_up()).any(|it| !was_given_up.contains(&(it.incarnation, it.id)))
            || !report.cautions.is_empty()
            || !census.unread_stores.is_empty()
            || census.clusters.len() > 1
            || (census.unknowns.iter()).any(|it| matches!(it, Unknown::Plan(_)))
    }

    /// If a recovery that may have lost entries has left the ledger closed, the operator opens it.
    #[track_caller]
    pub(super) fn open_if_due(&mut self, among: ReplicaSet) {
        if let Some(incarnation) = self.operator.to_open.take() {
            let open = self.request_all([Operation::Control(Control::Open { incarnation })]);
            self.call_until_answered(among, &Call::Write(open));
        }
    }

    /// Plans a recovery from these stopped replicas, and carries it out on all of them. The operator
    /// declares any store gone that is failing.
    #[track_caller]
    pub fn recover(&mut self, whom: impl IntoIterator<Item = u8>) -> Plan {
        let mut sources = self.recovery_sources(whom).expect("a survey failed");
        let mut is_working = self
            .world
            .buckets
            .iter()
            .map(|it| it.service().outage.is_none());
        sources.buckets.retain(|_| is_working.next() == Some(true));
        self.recover_from(&sources, None)
    }

    /// Like [`recover`](Self::recover), from these sources, keeping `branch` if one is named.
    #[track_caller]
    pub fn recover_from(&mut self, sources: &Sources, branch: Option<Hash>) -> Plan {
        let mut plan = Self::plan_in_place(sources, branch).expect("no plan could be made");
        self.confirm(&mut plan, sources)
            .expect("the plan could not be confirmed");
        for replica in plan.members().iter() {
            self.apply_recovery_from(&plan, sources, replica.0)
                .expect("the plan could not be applied");
        }
        self.accept_recovery(&plan);
        plan
    }

    /// Cuts these replicas' power, and deletes both their superblock files.
    pub fn lose_superblocks(&mut self, whom: impl IntoIterator<Item = u8> + Clone) -> &mut Self {
        self.crash(whom.clone())
            .may_be_empty(whom.clone())
            .tamper(whom, |drive| {
                drive.medium.lose_file(FileName::Superblock);
                drive.medium.lose_file(FileName::SpareSuperblock);
            })
    }

    fn assignment(&self, replica: u8) -> Assignment {
        // The label identifies a directory, and must change when the disk is wiped. The real
        // command derives it from the directory's inode and time. The simulator uses the machine's
        // boot count, which works because a replica always runs between two wipes.
        let label = self.world.machines[usize::from(replica)].boots();
        Assignment {
            cluster: self.world.setup.cluster(),
            replica: ReplicaId(replica),
            label,
        }
    }
}

impl World {
    fn accept_recovery(&mut self, plan: &Plan) {
        assert!(
            self.those(Machine::is_up).is_empty(),
            "some replica is running"
        );
        let report = plan.report();
        let members = plan.members();
        let before = self.truth.committed().to_vec();
        let lost = &before[self.truth.observe_recovery(plan.kept)..];
        self.check_losses(plan, lost, members);
        self.check_dropped(plan);
        self.restart_archive_checker();
        for block in self
            .truth
            .committed()
            .iter()
            .skip(report.committed.blocks as usize)
        {
            let mut gone = self.losses(block, members);
            let is_overflowed = |loss: &Loss, replica| {
                let copy = self.damaged_overflow_copy(replica, block);
                let right = &block.block().bytes()[loss.span.clone()];
                copy.is_some_and(|it| it.get(loss.span.clone()) == Some(right))
            };
            gone.retain(|loss| !members.iter().any(|it| is_overflowed(loss, it)));
            let survives = gone.is_empty()
                || members
                    .iter()
                    .any(|replica| self.has_saved_copy(replica, block));
            ensure!(
                survives,
                Guarantee::Verified,
                "recovery keeps entries that no disk has: {gone:?}"
            );
        }

        self.recovered = Some(plan.founding);
        if plan.has_archive {
            self.restored = Some(plan.founding);
        }
        if let Some(first) = lost.first() {
            self.history.forget_from(first.stamp().first);
            self.real_time.forget_from(first.stamp().first);
        }
        for replica in self.setup.everyone().iter() {
            let has_files = !self.drive(replica).medium.list().is_empty();
            let machine = self.machine(replica);
            machine.foreign = !members.contains(replica) && has_files;
            machine.condition.old = false;
            machine.condition.empty = !plan.holders().contains(replica);
        }
        self.coverage.reach(match report.old_disks_tolerated() {
            _ if !lost.is_empty() => Mark::RecoveryLostEntries,
            Some(_) => Mark::RecoveryProven,
            None => Mark::RecoveryUnprovenButWhole,
        });
        if report.losses.iter().any(|it| it.entries.is_some()) {
            self.coverage.reach(Mark::RecoveryDroppedBlocks);
        }
        if plan.founding.generation() > 1 {
            self.coverage.reach(Mark::RecoveredAgain);
        }
    }

    /// The overflow area's damaged copy of a block, from which a replica would splice. An intact
    /// copy does not count, since the plan must put it in the log.
    fn damaged_overflow_copy(&self, replica: ReplicaId, block: &LogBlock) -> Option<Bytes> {
        let overflow = &self.drive(replica).medium.overflow;
        let copy = overflow.get(&(block.index() % OVERFLOW_BLOCKS))?;
        Block::verify(copy.clone()).is_err().then(|| copy.clone())
    }

    /// Whether an interrupted repair has left an intact copy of a block in a repair file.
    fn has_saved_copy(&self, replica: ReplicaId, block: &LogBlock) -> bool {
        let medium = &self.drive(replica).medium;
        medium.list().into_iter().any(|file| {
            let FileName::Repair { blocks, .. } = file else {
                return false;
            };
            (0..blocks.into()).any(|index| {
                medium
                    .read(file, index, 1)
                    .is_ok_and(|it| it == block.block().bytes())
            })
        })
    }

    /// Checks a recovery's report against `lost`, the committed blocks that the recovery discarded.
    /// No entry may be lost that the report promised to keep. If the report claims a proof that
    /// nothing was lost, a loss is allowed only if more disks were rolled back than the proof
    /// tolerates. Without such a claim, the recovery must have kept as much as it could, so it must
    /// not have stopped just before an intact batch.
    fn check_losses(&self, plan: &Plan, lost: &[LogBlock], members: ReplicaSet) {
        let Some(first) = lost.first() else { return };
        let report = plan.report();
        let position = first.stamp().first;
        // A store may hold only the start of a batch. That cannot be kept, and must be listed.
        let known = report.committed.blocks;
        let is_listed_start_of_a_batch = lost
            .iter()
            .all(|it| it.index() >= known || !it.ends_batch())
            && report.losses.iter().any(|it| {
                it.blocks == (first.index()..known)
                    && self.buckets.iter().any(|store| store.name == it.source)
            });
        ensure!(
            position > report.committed.position || is_listed_start_of_a_batch,
            Guarantee::Durable,
            "recovery loses entry {position}, and promised all through {}",
            report.committed.position
        );
        match report.old_disks_tolerated() {
            Some(old_disks_tolerated) => {
                let old = report
                    .witnesses
                    .iter()
                    .filter(|it| self.machines[it.index()].condition.old);
                ensure!(
                    old.count() > old_disks_tolerated,
                    Guarantee::Durable,
                    "recovery loses entry {position}, though {:?} were to prove that it could not",
                    numbers(report.witnesses)
                );
            }
            None => {
                let batch = lost
                    .split_inclusive(LogBlock::ends_batch)
                    .next()
                    .unwrap_or(lost);
                let is_intact = batch
                    .iter()
                    .all(|block| !self.intact(block, members).is_empty());
                ensure!(
                    !is_intact || plan.kept.blocks > first.index(),
                    Guarantee::Durable,
                    "recovery stops short of entry {position}, which is intact"
                );
            }
        }
    }

    /// Checks that each intact block beyond its disk's commit point is either kept, or both reported
    /// as dropped and copied to the recovery file.
    fn check_dropped(&self, plan: &Plan) {
        let kept = self.truth.committed();
        for replica in plan.members().iter() {
            let name = format!("replica {replica}");
            let mut disks = plan.report().disks.iter();
            let disk = disks.find(|it| it.name == name);
            let committed = disk.map_or(0, |it| it.committed.blocks);
            let in_log = self.blocks_in_log(plan, replica).into_iter();
            for block in in_log.chain(self.blocks_in_overflow(plan, replica)) {
                let in_kept_log = kept.get(block.index() as usize);
                let is_kept = in_kept_log.is_some_and(|it| it.head() == block.head());
                let is_entry = block.stamp().view == plan.founding.first_view();
                if !is_kept && !is_entry && block.index() >= committed {
                    self.check_saved(plan, replica, &block);
                }
            }
        }
    }

    /// The intact blocks of the report's ledger that are in their own places in a disk's log.
    fn blocks_in_log(&self, plan: &Plan, replica: ReplicaId) -> Vec<LogBlock> {
        let locations: Vec<_> = {
            let medium = &self.drive(replica).medium;
            let files = medium.list().into_iter();
            let files = files.filter(|file| matches!(file, FileName::LogFile(_)));
            let written = |file| medium.written(file).into_iter().map(move |it| (file, it));
            files.flat_map(written).collect()
        };
        let block = |location| self.block_in_place(plan, replica, location);
        locations.into_iter().filter_map(block).collect()
    }

    /// The blocks of the report's ledger in a disk's overflow area that are intact or can be rebuilt.
    fn blocks_in_overflow(&self, plan: &Plan, replica: ReplicaId) -> Vec<LogBlock> {
        let medium = &self.drive(replica).medium;
        let disk = SimulatedDisk::new(medium.clone(), Rng::new(0));
        // The intact ones are found here, so that the product cannot hide them from the checks.
        let copies = medium.overflow.values().cloned();
        (copies.filter_map(|bytes| Block::verify(bytes).ok()))
            .chain(overflowed_blocks(&disk))
            .filter_map(LogBlock::parse)
            .filter(|it| it.block().ledger() == plan.founding.ledger)
            .collect()
    }

    /// The intact block of the report's ledger that is in its own place at `location`, if any.
    fn block_in_place(
        &self,
        plan: &Plan,
        replica: ReplicaId,
        location: (FileName, u64),
    ) -> Option<LogBlock> {
        let bytes = self.drive(replica).medium.read(location.0, location.1, 1);
        let block = LogBlock::parse(Block::verify(bytes.ok()?).ok()?)?;
        let is_in_place = self.setup.geometry.place(Address::Log(block.index())) == location;
        (is_in_place && block.block().ledger() == plan.founding.ledger).then_some(block)
    }

    /// Checks that a block is reported as dropped from a disk, and copied to its recovery file.
    fn check_saved(&self, plan: &Plan, replica: ReplicaId, block: &LogBlock) {
        let name = format!("replica {replica}");
        let mut losses = plan.report().losses.iter().filter(|it| it.source == name);
        let is_reported = losses.any(|loss| {
            loss.entries
                .is_some_and(|it| it.first <= block.stamp().first && block.last() <= it.last)
        });
        let medium = &self.drive(replica).medium;
        let mut backups = medium
            .list()
            .into_iter()
            .filter(|it| matches!(it, FileName::Recovery(_)));
        let is_copy =
            |file, at| medium.read(file, at, 1).ok().as_ref() == Some(block.block().bytes());
        let is_saved =
            backups.any(|file| medium.written(file).into_iter().any(|at| is_copy(file, at)));
        ensure!(
            is_reported && is_saved,
            Guarantee::Durable,
            "recovery drops {:?} from replica {replica} without reporting ({is_reported}) and copying ({is_saved}) it",
            block.block()
        );
    }
}

/// Whether a plan made this block, which then has the first view of a later incarnation.
fn is_planned(block: &LogBlock) -> bool {
    let view = block.stamp().view;
    Founding::generation_of(view) > Founding::generation_of(View(view.0.saturating_sub(1)))
}
