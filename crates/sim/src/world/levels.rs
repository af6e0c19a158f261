//! The releases that the machines run, and the checks on compatibility levels (rule 18). A release
//! *offers* the highest level that it supports, and a *raise* is a log entry that increases the
//! cluster's level. The checks are:
//!
//! - A raise is logged only if every replica has offered its level.
//! - No process holds data of a level that it does not offer.
//! - A replica claims a level only if the committed log, or a plan, reaches it.
//! - A raise reaches a disk only after that disk's superblock requires its level.
//! - A process stops, or refuses to start, over its level only if the cluster has begun a raise.
//!
//! The numbered rules are in `docs/design/protocol.md`.

use bytes::Bytes;
use mendlog_base::{Level, ReplicaId};
use mendlog_replica::{Message, RecordedLog, WireVersion};
use mendlog_state::raised_level;
use mendlog_store::superblock;

use super::{CrashKind, World};
use crate::check::{Guarantee, ensure, parse};
use crate::disk::{Medium, SimulatedDisk};
use crate::{Mark, Rng};

/// What the checks remember about one machine.
#[derive(Clone, Copy, Default)]
struct Seen {
    /// The highest level that any of the machine's processes has offered.
    offered: Level,
    /// The highest level that the machine's running process has claimed to be in force. That claim
    /// has already been checked against the committed log.
    claimed: Level,
    /// The level required by the last superblock that the machine's process has flushed, or else by
    /// the one that was on the disk when the process started.
    required_on_disk: Level,
    /// Whether the machine's process has stopped, or has refused to start, because it does not
    /// offer the cluster's level.
    is_outdated: bool,
}

/// The state of the checks on levels.
#[derive(Default)]
pub(crate) struct LevelChecker {
    machines: [Seen; ReplicaId::LIMIT as usize],
    /// The highest level that any replica has required, which it does from the moment that a raise
    /// enters its log.
    pub highest_required: Level,
    /// The level to which a recovery or a restore has raised the ledger.
    planned: Level,
    /// Whether a simulated operator installs the newest release on any machine that needs it.
    pub rolls_forward: bool,
}

impl World {
    /// Records that a process that offers this level has started on machine `me`.
    pub(super) fn observe_release(&mut self, me: ReplicaId, offered: Level) {
        let seen = &mut self.levels.machines[me.index()];
        seen.offered = seen.offered.max(offered);
        seen.claimed = Level::OLDEST_SERVED;
        seen.is_outdated = false;
        // Do not rely on the last flush that was seen. The disk may have been rolled back or
        // replaced since then, or an unflushed superblock may have survived a power cut.
        seen.required_on_disk = required_level(&self.machines[me.index()].disk.drive().medium);
    }

    /// Records that a plan leaves the ledger at `level`, for which the operator installs a release that offers it.
    pub(crate) fn observe_migration(&mut self, level: Level) {
        self.levels.planned = level;
        self.levels.highest_required = level;
        for machine in &mut self.machines {
            machine.offered = machine.offered.max(level);
        }
    }

    /// Whether a link to the replica `to` would carry this message. A real link drops the kinds of
    /// message that the receiver's wire version lacks. A process that offers an earlier level
    /// speaks the version of the previous release.
    pub(super) fn can_carry(&self, to: ReplicaId, message: &Message) -> bool {
        let receiver = self.machines[to.index()].process.as_ref();
        let spoken = match receiver.map_or(Level::NEWEST, |process| process.offered) {
            Level::NEWEST => WireVersion::NEWEST,
            _ => WireVersion::OLDEST,
        };
        message.since() <= spoken
    }

    /// After a replica has been polled, checks the compatibility level that its data requires and
    /// the level that it claims to be in force. The module's documentation lists the rules.
    pub(super) fn check_levels(&mut self, me: ReplicaId) {
        let machine = &self.machines[me.index()];
        let Some(process) = machine.process.as_ref().filter(|_| !machine.foreign) else {
            return;
        };
        let required = process.replica.required_level();
        let claimed = process.replica.level();
        ensure!(
            required <= process.offered,
            Guarantee::Compatible,
            "replica {me} holds data of level {required}, which it does not offer"
        );
        if required > self.levels.highest_required.max(Level::OLDEST_SERVED) {
            ensure!(
                self.has_everyone_offered(required),
                Guarantee::Compatible,
                "replica {me} requires level {required}, which some replica has never offered"
            );
            self.levels.highest_required = required;
        }
        if claimed > self.levels.machines[me.index()].claimed {
            let founding = process.replica.status().founding;
            let founded_at = founding.map_or(claimed, |it| it.ledger.founding_level());
            let raises = self.truth.committed().iter().filter_map(raised_level);
            ensure!(
                claimed <= raises.fold(founded_at.max(self.levels.planned), Level::max),
                Guarantee::Compatible,
                "replica {me} claims level {claimed}, but no raise to it is committed"
            );
            self.levels.machines[me.index()].claimed = claimed;
        }
    }

    /// Checks that no log block in `blocks`, which have just become durable, raises the
    /// compatibility level beyond what the disk's superblock requires. `superblock` is the
    /// superblock that was flushed with them, if any. `is_by_replica` is false if an offline tool
    /// made the writes.
    pub(super) fn check_durable_levels(
        &mut self,
        me: ReplicaId,
        blocks: &[Bytes],
        superblock: Option<&Bytes>,
        is_by_replica: bool,
    ) {
        let seen = &mut self.levels.machines[me.index()];
        if let Some(recorded) = superblock.and_then(|block| RecordedLog::decode(block)) {
            seen.required_on_disk = recorded.required_level;
        }
        // Skip an offline tool's writes. A restore writes the superblock last, which is safe
        // because a disk with no superblock counts as empty. Also skip damaged disks, which may
        // have lost a superblock write.
        let machine = &self.machines[me.index()];
        if !is_by_replica || machine.disk.drive().medium.tampered {
            return;
        }
        let blocks = blocks.iter().cloned().filter_map(parse);
        for level in blocks.filter_map(|block| raised_level(&block)) {
            ensure!(
                level <= seen.required_on_disk,
                Guarantee::Compatible,
                "replica {me} wrote a raise to level {level} before its superblock required that"
            );
        }
    }

    /// Records that a process has stopped, or refused to start, because it does not support
    /// `level`. Checks that this was justified: a raise to `level` has been logged, the cluster is
    /// being founded at `level`, or the disk holds another ledger.
    pub(super) fn observe_outdated(&mut self, me: ReplicaId, level: Level) {
        let machine = &self.machines[me.index()];
        let is_being_founded =
            self.truth.committed().is_empty() && self.has_everyone_offered(level);
        ensure!(
            level <= self.levels.highest_required || is_being_founded || machine.foreign,
            Guarantee::Live,
            "replica {me} wants level {level}, which the cluster has no need of"
        );
        self.coverage.reach(Mark::OldReleaseTurnedAway);
        self.levels.machines[me.index()].is_outdated = true;
    }

    fn has_everyone_offered(&self, level: Level) -> bool {
        let machines = &self.levels.machines[..usize::from(self.setup.replicas)];
        machines.iter().all(|seen| seen.offered >= level)
    }

    /// Restarts with the newest release each replica that has stopped, or has refused to start,
    /// because of its level. This does nothing unless the run has an operator who would do so.
    pub(crate) fn roll_outdated_forward(&mut self) {
        if !self.levels.rolls_forward {
            return;
        }
        for me in self.setup.everyone().iter() {
            if self.levels.machines[me.index()].is_outdated {
                self.roll_forward(me);
            }
        }
    }

    /// Restarts a replica with the newest release.
    pub(crate) fn roll_forward(&mut self, me: ReplicaId) {
        self.end(me, CrashKind::Kill);
        self.machine(me).offered = Level::NEWEST;
        self.start(me);
    }
}

/// The level that the newest superblock on a disk requires. It reads a copy of the disk, so that it
/// sets off no fault and does not change the run.
fn required_level(medium: &Medium) -> Level {
    let disk = SimulatedDisk::new(medium.superblock_files(), Rng::new(0));
    let newest = superblock::read(&disk).newest;
    let recorded = newest.and_then(|copy| RecordedLog::from_contents(&copy.contents));
    recorded.map_or(Level::FIRST, |it| it.required_level)
}
