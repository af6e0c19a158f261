//! Gathers the facts from which [`Permits`] are decided, and routes the operator's decisions.

use mendlog_archive::BucketId;
use mendlog_base::{Head, Level, Timestamp};
use mendlog_state::StateMachine;

use super::{Replica, stalemate};
use crate::archive::Subject;
use crate::fencing::{Recorded, StartFacts};
use crate::permits::{Facts, Permit, Permits};
use crate::{Blocked, Decision, Role, Wait, WaitKind};

impl Replica {
    /// Decides afresh what may be served.
    pub(super) fn update_permits(&mut self) {
        let cx = &self.cx;
        let halt = self.reason_to_halt();
        self.permits = Permits::decide(Facts {
            is_loss_acceptable: halt.is_some()
                && self.epoch_of_local_loss().is_some()
                && !self.health.must_not_grow(cx),
            halt,
            clearance: self.clearance(),
            has_archive_loss: self.archive_loss_halts(),
            has_room_for_controls: self.health.has_room_for_controls(cx),
            is_caught_up: self.node.is_caught_up(),
            is_commit_confirmed: self.commit_recorder.is_confirmed(cx, &self.log),
            is_anchored: self.log.is_anchored(),
        });
    }

    /// Whether the cluster is cleared to serve.
    fn clearance(&self) -> Permit {
        self.wait().map_or_else(
            || self.fencing.clearance(),
            |wait| Err(Blocked::Waiting(wait)),
        )
    }

    /// The doubt that keeps this replica from serving, if any part of it has one.
    fn wait(&self) -> Option<Wait> {
        self.stalemate().and_then(stalemate::wait).or_else(|| {
            let start = self.start_to_lead()?;
            self.time_note.wait(self.earliest_time()?, start.time)
        })
    }

    /// The log of the uncleared view that this replica leads. Only the primary judges the clocks,
    /// since a backup may merely have been away from a cluster that kept running.
    fn start_to_lead(&self) -> Option<Head> {
        self.fencing
            .uncleared_start()
            .filter(|_| self.sequencer.is_some())
    }

    /// The lower bound on the time, once enough clocks have been read.
    fn earliest_time(&self) -> Option<Timestamp> {
        let reachable = self.peers.detector.reachable(&self.cx);
        let time = self.clocks.time(&self.cx, reachable, self.log.head().time);
        time.map(|it| it.earliest)
    }

    /// Passes the operator's decision to the part that waits for it. Returns false if none does.
    pub(super) fn end_wait(&mut self, decision: &Decision) -> bool {
        if self.fencing.end_wait(decision) {
            return true;
        }
        let is_awaited = self.wait().is_some_and(|wait| wait.decision == *decision);
        if is_awaited && decision.kind == WaitKind::Log {
            self.candidacy.accept();
        }
        if is_awaited
            && decision.kind == WaitKind::Time
            && let Some(earliest) = self.earliest_time()
        {
            self.time_note.accept(earliest);
        }
        is_awaited
    }

    /// Lets [`Fencing`](crate::fencing::Fencing) clear the view, or work out what it waits for.
    pub(super) fn poll_fencing(&mut self) {
        self.archiver.keep_asking(self.fencing.owed_answers());
        if self.fencing.is_cleared() && !self.fencing.owed_answers().is_empty() {
            self.fencing
                .on_late_answers(&self.archiver.verdicts(Subject::RunningLog));
        }
        if self.fencing.is_revoked() && self.sequencer.is_some() {
            self.node.resign(crate::Reason::ForkedLog);
            self.run_protocol_effects();
            self.cx.wake = self.cx.now;
        }
        let facts = self.fencing.uncleared_start().map(|start| StartFacts {
            is_anchored: self.log.is_anchored()
                || self.active.is_some_and(|it| self.is_prefix_of(it)),
            head: self.log.head(),
            commit: self.log.commit(),
            answers: self
                .start_to_check()
                .map_or(Vec::new(), |it| self.archiver.verdicts(Subject::Start(it))),
            recorded: self.recorded_stores(start),
            has_other_wait: self.wait().is_some()
                || self.start_to_lead().is_some() && self.earliest_time().is_none(),
        });
        let was_uncleared = facts.is_some();
        self.fencing
            .poll(&mut self.cx, self.node.is_caught_up(), facts);
        if was_uncleared && self.fencing.is_cleared() {
            // The archive has already been polled, and may now write.
            self.cx.wake = self.cx.now;
        }
    }

    /// The log to compare the stores with, if any. No store knows anything of a rehearsal's log.
    pub(super) fn start_to_check(&self) -> Option<Head> {
        let is_rehearsal = self.cx.founding.is_some_and(|it| it.is_rehearsal());
        self.fencing.uncleared_start().filter(|_| !is_rehearsal)
    }

    /// The state machine, once it has applied the starting log of a view that is not cleared. A
    /// halted cluster may be unable to apply it all until it has logged a control, so there less will
    /// do, provided that the settings name a store.
    pub(super) fn state_at_start(&self) -> Option<&StateMachine> {
        let start = self.fencing.uncleared_start()?;
        let may_be_stuck = self.permits.halt().is_some() && self.archiver.is_configured();
        let is_enough = self.applier.applied()?.blocks >= start.blocks || may_be_stuck;
        self.applier
            .checkpoints
            .state_machine()
            .filter(|_| is_enough)
    }

    fn recorded_stores(&self, start: Head) -> Option<Recorded> {
        let set = self.state_at_start()?.stores();
        let required = set.required().filter(|_| self.start_to_check().is_some());
        Some(Recorded {
            stores: required
                .map(|it| (it.name.to_string(), BucketId(it.id)))
                .collect(),
            is_complete: self.cx.levels.in_force() >= Level::FINALITY || start.blocks == 0,
        })
    }

    /// The role to show operators. A process counts as recovering until it has served or has a wait,
    /// so that nobody takes it for one that can stand in for another.
    pub(super) fn shown_role(&self) -> Role {
        if self.fencing.has_served() || self.permits.wait().is_some() {
            self.role()
        } else {
            Role::Recovering
        }
    }

    /// The role to gossip. Peers take a process that offers an earlier level for one of the previous
    /// release, and infer from its role whether it has served.
    pub(super) fn gossiped_role(&self) -> Role {
        if self.fencing.has_served() || self.cx.offered >= Level::FINALITY {
            self.role()
        } else {
            Role::Recovering
        }
    }
}
