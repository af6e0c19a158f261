//! Offline recovery in the simulator: the steps of `mendlog recover`, and the checks of its report
//! against what was really committed.

use std::sync::Arc;

use bytes::Bytes;
use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_ledger::{Control, Operation};
use mendlog_offline::recovery::{
    Applied, Assignment, Plan, RecoveryError, Report, Survey, Verdict,
};
use mendlog_store::{Address, Block, FileName, LogBlock, OVERFLOW_BLOCKS, overflowed_blocks};

use super::Cluster;
use crate::check::{Guarantee, Loss, ensure};
use crate::{Machine, Mark, Rng, SimulatedDisk, World, numbers};

impl Cluster {
    /// Runs the first step of an offline recovery on a stopped replica's disk: the survey, which
    /// records what the disk holds. Checks that the survey writes nothing. The result is encoded
    /// and decoded again, as it would be when an operator copies it between machines.
    pub fn survey(&self, replica: u8) -> Result<Survey, RecoveryError> {
        let machine = &self.world.machines[usize::from(replica)];
        assert!(!machine.is_up(), "replica {replica} is running");
        let copy = Arc::new(SimulatedDisk::new(machine.image().medium, Rng::new(0)));
        copy.drive().crash_after_ops = Some(0);
        let survey = Survey::take(copy.clone(), Some(&self.assignment(replica)));
        assert!(!copy.drive().dead, "a survey tried to write");
        Survey::decode(&survey?.encode())
    }

    /// Plans a recovery from the disks of these stopped replicas.
    pub fn plan_recovery(&self, whom: impl IntoIterator<Item = u8>) -> Result<Plan, RecoveryError> {
        Plan::new(
            &whom
                .into_iter()
                .map(|replica| self.survey(replica))
                .collect::<Result<Vec<_>, _>>()?,
        )
    }

    /// Checks a plan against its disks and the archive, as the command does before it shows a plan.
    pub fn verify_recovery(&self, plan: &Plan) -> Result<ReplicaSet, RecoveryError> {
        let members: Vec<_> = plan.report().disks.iter().map(|it| it.replica).collect();
        let images: Vec<_> = members
            .iter()
            .map(|it| self.world.machines[it.index()].image())
            .collect();
        let sources = self.restore_sources(&images);
        let disks: Vec<_> = members.into_iter().zip(sources.disks).collect();
        Ok(plan.verify(&disks, &sources.buckets)?.disks)
    }

    /// Applies a plan to one disk. Before any replica starts, call
    /// [`accept_recovery`](Self::accept_recovery).
    pub fn apply_recovery(&mut self, plan: &Plan, replica: u8) -> Result<Applied, RecoveryError> {
        // A later plan may keep this one's `Restored` entry, even if this one is abandoned.
        if plan.report().refuses_old_cursors {
            let incarnation = plan.report().founding.incarnation;
            self.world.history.observe_recovery(incarnation);
        }
        let report = plan.report();
        let id = ReplicaId(replica);
        let before = self.world.blocks_in_log(report, id);
        let applied = plan.apply(
            self.world.machines[usize::from(replica)].disk.clone(),
            &self.assignment(replica),
        );
        // The plan may have replaced blocks, which `check_dropped` will then not find.
        for before in before.iter().filter(|it| plan_of(it).is_none()) {
            let place = self.world.setup.geometry.place(before.block().address());
            let after = self.world.block_in_place(report, id, place);
            if after.is_none_or(|it| it.head() != before.head()) {
                self.world.check_saved(report, id, before);
            }
        }
        self.world.trace(format_args!(
            "plan {} is applied to r{replica}: {applied:?}",
            plan.token()
        ));
        applied
    }

    /// Checks a recovery report's claims, and makes the checkers treat the log that the recovery
    /// kept as the committed log from now on.
    #[track_caller]
    pub fn accept_recovery(&mut self, report: &Report) {
        self.world.trace(format_args!("== recovered: {report:?}"));
        self.world.accept_recovery(report);
    }

    /// Plans a recovery from these stopped replicas, and carries it out on all of them.
    #[track_caller]
    pub fn recover(&mut self, whom: impl IntoIterator<Item = u8> + Clone) -> Report {
        let plan = self
            .plan_recovery(whom.clone())
            .expect("no plan could be made");
        for replica in whom {
            self.apply_recovery(&plan, replica)
                .expect("the plan could not be applied");
        }
        self.accept_recovery(plan.report());
        plan.report().clone()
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
    fn accept_recovery(&mut self, report: &Report) {
        assert!(
            self.those(Machine::is_up).is_empty(),
            "some replica is running"
        );
        let members: ReplicaSet = report.disks.iter().map(|disk| disk.replica).collect();
        let before = self.truth.committed().to_vec();
        let lost = &before[self.truth.observe_recovery(report.kept)..];
        self.check_losses(report, lost, members);
        self.check_dropped(report);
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

        self.recovered = Some(report.founding);
        if report.refuses_old_cursors {
            self.history.observe_recovery(report.founding.incarnation);
        }
        if let Some(first) = lost.first() {
            self.history.forget_from(first.stamp().first);
            self.real_time.forget_from(first.stamp().first);
        }
        for replica in self.setup.everyone().iter() {
            let has_files = !self.drive(replica).medium.list().is_empty();
            let machine = self.machine(replica);
            machine.foreign = report.left_out.contains(replica) && has_files;
            machine.condition.old = false;
            machine.condition.empty = !report.holders.contains(replica);
        }
        self.coverage.reach(match report.verdict {
            _ if !lost.is_empty() => Mark::RecoveryLostEntries,
            Verdict::Proven { .. } => Mark::RecoveryProven,
            Verdict::NotProven => Mark::RecoveryUnprovenButWhole,
        });
        if report
            .disks
            .iter()
            .any(|disk| disk.dropped.intact_blocks > 0)
        {
            self.coverage.reach(Mark::RecoveryDroppedBlocks);
        }
        if report.recovered_before {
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
    fn check_losses(&self, report: &Report, lost: &[LogBlock], members: ReplicaSet) {
        let Some(first) = lost.first() else { return };
        let position = first.stamp().first;
        ensure!(
            position > report.committed.position,
            Guarantee::Durable,
            "recovery loses entry {position}, and promised all through {}",
            report.committed.position
        );
        match report.verdict {
            Verdict::Proven {
                old_disks_tolerated,
            } => {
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
            Verdict::NotProven => {
                let batch = lost
                    .split_inclusive(LogBlock::ends_batch)
                    .next()
                    .unwrap_or(lost);
                let is_intact = batch
                    .iter()
                    .all(|block| !self.intact(block, members).is_empty());
                ensure!(
                    !is_intact || report.kept.blocks > first.index(),
                    Guarantee::Durable,
                    "recovery stops short of entry {position}, which is intact"
                );
            }
        }
    }

    /// Checks that each intact block beyond its disk's commit point is either kept, or both reported
    /// as dropped and copied to the recovery file.
    fn check_dropped(&self, report: &Report) {
        let kept = self.truth.committed();
        for disk in &report.disks {
            let committed = kept.partition_point(|it| it.last() <= disk.committed) as u64;
            let in_log = self.blocks_in_log(report, disk.replica).into_iter();
            for block in in_log.chain(self.blocks_in_overflow(report, disk.replica)) {
                let in_kept_log = kept.get(block.index() as usize);
                let is_kept = in_kept_log.is_some_and(|it| it.head() == block.head());
                let is_entry = plan_of(&block) == Some(report.founding.incarnation);
                if !is_kept && !is_entry && block.index() >= committed {
                    self.check_saved(report, disk.replica, &block);
                }
            }
        }
    }

    /// The intact blocks of the report's ledger that are in their own places in a disk's log.
    fn blocks_in_log(&self, report: &Report, replica: ReplicaId) -> Vec<LogBlock> {
        let locations: Vec<_> = {
            let medium = &self.drive(replica).medium;
            let files = medium.list().into_iter();
            let files = files.filter(|file| matches!(file, FileName::LogFile(_)));
            let written = |file| medium.written(file).into_iter().map(move |it| (file, it));
            files.flat_map(written).collect()
        };
        let block = |location| self.block_in_place(report, replica, location);
        locations.into_iter().filter_map(block).collect()
    }

    /// The blocks of the report's ledger in a disk's overflow area that are intact or can be rebuilt.
    fn blocks_in_overflow(&self, report: &Report, replica: ReplicaId) -> Vec<LogBlock> {
        let medium = &self.drive(replica).medium;
        let disk = SimulatedDisk::new(medium.clone(), Rng::new(0));
        // The intact ones are found here, so that the product cannot hide them from the checks.
        let copies = medium.overflow.values().cloned();
        (copies.filter_map(|bytes| Block::verify(bytes).ok()))
            .chain(overflowed_blocks(&disk))
            .filter_map(LogBlock::parse)
            .filter(|it| it.block().ledger() == report.founding.ledger)
            .collect()
    }

    /// The intact block of the report's ledger that is in its own place at `location`, if any.
    fn block_in_place(
        &self,
        report: &Report,
        replica: ReplicaId,
        location: (FileName, u64),
    ) -> Option<LogBlock> {
        let bytes = self.drive(replica).medium.read(location.0, location.1, 1);
        let block = LogBlock::parse(Block::verify(bytes.ok()?).ok()?)?;
        let is_in_place = self.setup.geometry.place(Address::Log(block.index())) == location;
        (is_in_place && block.block().ledger() == report.founding.ledger).then_some(block)
    }

    /// Checks that a block is reported as dropped from a disk, and copied to its recovery file.
    fn check_saved(&self, report: &Report, replica: ReplicaId, block: &LogBlock) {
        let disk = report.disks.iter().find(|it| it.replica == replica);
        let disk = disk.expect("the disk is in the plan");
        let is_reported = disk.dropped.positions.as_ref().is_some_and(|positions| {
            positions.contains(&block.stamp().first) && positions.contains(&block.last())
        });
        let backup = FileName::Recovery(report.founding.incarnation);
        let mut places = vec![(1 + block.index()).saturating_sub(disk.first_copy)];
        // A block of the overflow area may go at the end, and so may one that a later view's hides.
        let overflowed = self.blocks_in_overflow(report, replica);
        let medium = &self.drive(replica).medium;
        let displaces = |it: &LogBlock| {
            it.head() == block.head()
                || it.index() == block.index() && it.stamp().view > block.stamp().view
        };
        if overflowed.iter().any(displaces) {
            places.extend(medium.written(backup));
        }
        let is_copy = |at| medium.read(backup, at, 1).ok().as_ref() == Some(block.block().bytes());
        ensure!(
            is_reported && places.into_iter().any(is_copy),
            Guarantee::Durable,
            "recovery drops {:?} from replica {replica} without reporting and copying it",
            block.block()
        );
    }
}

/// The incarnation whose `Restored` entry begins this block, if one does.
fn plan_of(block: &LogBlock) -> Option<u64> {
    match mendlog_state::operations(block).next()? {
        Operation::Control(Control::Restored(restored)) => Some(restored.incarnation),
        _ => None,
    }
}
