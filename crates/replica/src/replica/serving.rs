//! Gathers the facts from which [`Permits`] are decided, and routes the operator's decisions.

use mendlog_archive::BucketId;
use mendlog_base::{Head, Level};
use mendlog_ledger::{StoreName, StoreState};
use mendlog_state::StateMachine;

use super::Replica;
use super::stalemate;
use super::upkeep::Standing;
use crate::archive::Subject;
use crate::fencing::{Recorded, StartFacts};
use crate::message::Gossip;
use crate::permits::{Facts, Permit, Permits};
use crate::{Blocked, Decision, Role, Wait, WaitKind};

impl Replica {
    /// Decides afresh what may be served.
    pub(super) fn update_permits(&mut self) {
        let cx = &self.cx;
        let halt = self.support.cluster.reason_to_halt(
            &self.cx,
            self.replication.log(),
            self.support.upkeep.repairer(),
        );
        self.support.permits = Permits::decide(Facts {
            is_loss_acceptable: halt.is_some()
                && self
                    .support
                    .upkeep
                    .epoch_of_local_loss(&self.support.apply)
                    .is_some()
                && !self.support.cluster.health().must_not_grow(cx),
            halt,
            clearance: self.clearance(),
            is_closed: self
                .support
                .apply
                .state_machine()
                .is_some_and(|it| it.stats().closed),
            has_archive_loss: self
                .support
                .cluster
                .archive_loss_halts(&self.cx, self.support.upkeep.archiver()),
            has_room_for_controls: self.support.cluster.health().has_room_for_controls(cx),
            is_caught_up: self.replication.node().is_caught_up(),
            is_commit_confirmed: self.replication.is_commit_confirmed(cx),
            is_anchored: self.replication.log().is_anchored(),
        });
    }

    /// Whether the cluster is cleared to serve.
    fn clearance(&self) -> Permit {
        self.wait().map_or_else(
            || self.support.fencing.clearance(),
            |wait| Err(Blocked::Waiting(wait)),
        )
    }

    /// The doubt that keeps this replica from serving, if any part of it has one.
    fn wait(&self) -> Option<Wait> {
        self.replication
            .stalemate(&self.cx, &self.support.cluster)
            .and_then(stalemate::wait)
            .or_else(|| self.start_to_lead().and_then(|_| self.time_wait()))
    }

    /// The wait for a leap of the clocks. Only the primary has it, since only it uses the time. It
    /// keeps a view from being cleared, but does not stop one that has been.
    pub(super) fn time_wait(&self) -> Option<Wait> {
        self.replication.leadership()?;
        self.support
            .cluster
            .time_wait(&self.cx, self.replication.log())
    }

    /// The log of the uncleared view that this replica leads.
    fn start_to_lead(&self) -> Option<Head> {
        self.support
            .fencing
            .uncleared_start()
            .filter(|_| self.replication.leadership().is_some())
    }

    /// Passes the operator's decision to the part that waits for it. Returns false if none does.
    pub(super) fn end_wait(&mut self, decision: &Decision) -> bool {
        if self.support.fencing.end_wait(decision) {
            return true;
        }
        if decision.kind == WaitKind::Move {
            return decision.subject.is_empty() && self.support.upkeep.accept_move();
        }
        let wait = self.wait().or_else(|| self.time_wait());
        let is_awaited = wait.is_some_and(|wait| wait.decision == *decision);
        if is_awaited && decision.kind == WaitKind::Log {
            self.replication.accept_log();
        }
        if is_awaited && decision.kind == WaitKind::Time {
            self.support
                .cluster
                .accept_time(&self.cx, self.replication.log());
        }
        let cluster = &mut self.support.cluster;
        let ends_doubt = decision.kind == WaitKind::Time
            && cluster.accept_step(&self.cx, self.replication.log());
        is_awaited || ends_doubt
    }

    /// Lets [`Fencing`](crate::fencing::Fencing) clear the view, or work out what it waits for.
    pub(super) fn poll_fencing(&mut self) {
        self.replication
            .resign_if_revoked(&mut self.cx, &mut self.support);
        self.requests.follow(self.replication.leadership());
        let facts = self
            .support
            .fencing
            .uncleared_start()
            .map(|start| StartFacts {
                is_anchored: self.replication.log().is_anchored()
                    || self.support.cluster.active().is_some_and(|it| {
                        self.replication.is_prefix_of(&self.cx, &self.support, it)
                    }),
                answers: self.start_to_check().map_or(Vec::new(), |it| {
                    self.support
                        .upkeep
                        .archiver()
                        .verdicts(self.cx.now, Subject::Start(it))
                }),
                recorded: self.recorded_stores(start),
                whereabouts: self.support.upkeep.archiver().whereabouts(),
                unsettled: self.support.upkeep.archiver().unsettled(self.cx.now),
                has_other_wait: self.wait().is_some()
                    || self.start_to_lead().is_some()
                        && self
                            .support
                            .cluster
                            .earliest_time(&self.cx, self.replication.log())
                            .is_none(),
            });
        let was_uncleared = facts.is_some();
        self.support.fencing.poll(
            &mut self.cx,
            self.replication.node().is_caught_up(),
            facts,
            self.support.cluster.peers(),
            self.support.upkeep.archiver().findings(),
        );
        self.support
            .upkeep
            .set_checked_stores(self.support.fencing.checked_stores());
        if was_uncleared != self.support.fencing.uncleared_start().is_some() {
            // The archive has already been polled, and may now write. Or the primary must now resign.
            self.cx.wake = self.cx.now;
        }
    }

    /// The log to compare the stores with, if any. No store knows anything of a rehearsal's log.
    fn start_to_check(&self) -> Option<Head> {
        let is_rehearsal = self.cx.founding.is_some_and(|it| it.is_rehearsal());
        self.support
            .fencing
            .uncleared_start()
            .filter(|_| !is_rehearsal)
    }

    /// The state machine, once it has applied the starting log of a view that is not cleared. A
    /// halted cluster may be unable to apply it all until it has logged a control, so there less will
    /// do, provided that the settings name a store.
    fn state_at_start(&self) -> Option<&StateMachine> {
        let start = self.support.fencing.uncleared_start()?;
        let may_be_stuck =
            self.support.permits.halt().is_some() && self.support.upkeep.archiver().is_configured();
        let is_enough = self.support.apply.applied()?.blocks >= start.blocks || may_be_stuck;
        self.support.apply.state_machine().filter(|_| is_enough)
    }

    fn recorded_stores(&self, start: Head) -> Option<Recorded> {
        let set = self.state_at_start()?.stores();
        // A dropped store that is still in the settings takes uploads, which may be the only ones.
        let buckets = &self.support.upkeep.archiver().config().buckets;
        let is_in_settings = |name| buckets.iter().any(|it| StoreName::of(it.name()) == name);
        let required = (set.records().iter())
            .filter(|it| it.state != StoreState::Dropped || is_in_settings(it.name))
            .filter(|_| self.start_to_check().is_some());
        // A plan clears the records, and the stores that they named may still hold payments.
        let was_cleared = set.records().is_empty()
            && set.revision() > 0
            && !self.state_at_start()?.stats().closed;
        let mut stores = Vec::from_iter(required.map(|it| (it.name.to_string(), BucketId(it.id))));
        if set.records().is_empty() {
            stores = self.support.upkeep.archiver().left_out_stores(&self.cx);
        }
        Some(Recorded {
            stores,
            is_complete: self.cx.levels.in_force() >= Level::FINALITY && !was_cleared
                || start.blocks == 0,
        })
    }

    /// What the archiver must know about whether this replica may serve.
    pub(super) fn standing(&self) -> Standing {
        Standing {
            is_cleared: self.support.fencing.is_cleared(),
            start_to_check: self.start_to_check(),
            can_judge_start: self.state_at_start().is_some(),
            is_halted: (self.start_to_check())
                .is_some_and(|it| Some(it.blocks) <= self.support.fencing.halted_at()),
            agreed_elsewhere: self.support.fencing.stores_agreed_elsewhere(),
            are_peers_at_home: self.support.fencing.are_peers_at_home(&self.cx),
            displaced_by: self.support.fencing.displaced_by(),
            new_stores: self.support.fencing.new_stores(),
            waived: self.support.fencing.waived_stores().to_vec(),
            can_be_spared: self.can_be_spared(),
            wall: self.support.cluster.clocks().own_wall(),
        }
    }

    /// Whether this replica is a sound backup, and a majority serves without counting it. Its state
    /// machine may then be closed for a while.
    fn can_be_spared(&self) -> bool {
        let is_serving = |gossip: &Gossip| {
            matches!(gossip.role, Role::Primary | Role::Backup)
                && !gossip.alarms.full
                && !gossip.alarms.archive_lost
        };
        let serving = self
            .support
            .cluster
            .peers()
            .gossip(&self.cx)
            .filter(|it| is_serving(it.1));
        self.support.cluster.active().is_some()
            && self.replication.leadership().is_none()
            && self.support.permits.halt().is_none()
            && !self.support.cluster.alarms().full
            && !self.support.cluster.alarms().archive_lost
            && self.support.apply.applier().can_suspend()
            && serving.count() >= self.cx.quorums.majority()
    }
}
