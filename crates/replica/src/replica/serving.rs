//! Gathers the facts from which [`Permits`] are decided, and routes the operator's decisions.

use super::{Replica, stalemate};
use crate::permits::{Facts, Permit, Permits};
use crate::{Blocked, Decision, Wait, WaitKind};

impl Replica {
    /// Decides afresh what may be served.
    pub(super) fn update_permits(&mut self) {
        let cx = &self.cx;
        let halt = self.reason_to_halt();
        let doubts_start = self.doubts_start();
        self.permits = Permits::decide(Facts {
            is_loss_acceptable: halt.is_some()
                && self.epoch_of_local_loss().is_some()
                && !self.health.must_not_grow(cx),
            halt,
            clearance: self.clearance(),
            has_archive_loss: self.archive_loss_halts() || doubts_start,
            has_room_for_controls: self.health.has_room_for_controls(cx),
            is_caught_up: self.node.is_caught_up(),
            is_commit_confirmed: self.commit_recorder.is_confirmed(cx, &self.log),
            is_anchored: self.log.is_anchored()
                && !doubts_start
                && self.archiver.said_replaced_by(cx).is_none()
                && !self.may_be_on_old_disks(),
        });
    }

    /// Whether the cluster is cleared to serve.
    fn clearance(&self) -> Permit {
        self.wait()
            .map_or(Ok(()), |wait| Err(Blocked::Waiting(wait)))
    }

    /// The doubt that keeps this replica from serving, if any part of it has one.
    fn wait(&self) -> Option<Wait> {
        self.stalemate().and_then(stalemate::wait)
    }

    /// Passes the operator's decision to the part that waits for it. Returns false if none does.
    pub(super) fn end_wait(&mut self, decision: &Decision) -> bool {
        let is_awaited = self.wait().is_some_and(|wait| wait.decision == *decision);
        if is_awaited && decision.kind == WaitKind::Log {
            self.candidacy.accept();
        }
        is_awaited
    }
}
