//! Gathers the facts from which [`Permits`] are decided, and routes the operator's decisions.

use mendlog_archive::BucketId;
use mendlog_base::Head;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Gossip;
use mendlog_state::StateMachine;

use super::stalemate;
use super::upkeep::ServingFacts;
use super::{Replica, Support};
use crate::archive::{Hosts, Serving, Subject};
use crate::fencing::{Order, Recorded, StartFacts};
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
            is_prefix_verified: self.replication.log().is_prefix_verified(),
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
        if decision.kind == WaitKind::Store {
            return self.drop_anchor(decision);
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

    /// Takes the operator's word that an anchor is lost, if it gives no answer and the cluster may do without it.
    fn drop_anchor(&mut self, decision: &Decision) -> bool {
        // A backup would never act on it, and the operator must not be told that it has been taken.
        if self.replication.leadership().is_none() {
            return false;
        }
        let url = &decision.subject;
        let is_serving = self.support.fencing.is_cleared();
        let stores = self.state_at_start().map(StateMachine::stores);
        let archiver = self.support.upkeep.archiver_mut();
        let facts = archiver.anchor_facts(&self.cx, stores.as_deref(), is_serving);
        let is_known = facts.register.latest().is_some() || facts.is_store(url);
        let is_awaited = self
            .support
            .permits
            .wait()
            .is_some_and(|it| it.decision == *decision);
        let is_taken = !url.is_empty()
            && facts.may_drop(url)
            && (is_awaited || is_known && facts.is_missing(url));
        if is_taken {
            archiver.drop_anchor(&self.cx, url, is_serving);
        }
        is_taken
    }

    /// Lets [`Fencing`](crate::fencing::Fencing) rule on the view, and carries out what it orders.
    pub(super) fn poll_fencing(&mut self) {
        self.replication
            .resign_if_revoked(&mut self.cx, &mut self.support);
        self.requests.follow(self.replication.leadership());
        let start = self.support.fencing.uncleared_start();
        let facts = start.map(|it| self.start_facts(it));
        let archiver = self.support.upkeep.archiver();
        let order = self.support.fencing.poll(
            &mut self.cx,
            self.replication.node().is_caught_up(),
            archiver.successor(),
            facts,
            archiver.findings(),
        );
        match order {
            Some(Order::Exit(successor)) => return self.supersede(successor),
            Some(Order::Record(name, register)) => {
                let mut facts = self.start_facts(start.expect("only a start is recorded"));
                facts.anchors.register = register;
                let time = self.support.cluster.clocks().own_wall();
                let archiver = self.support.upkeep.archiver_mut();
                archiver.record_start(&mut self.cx, name, facts.anchors, &facts.hosts, time);
            }
            None => {}
        }
        self.review_anchors();
        let fencing = &self.support.fencing;
        let must_resign = fencing.is_revoked() && self.replication.leadership().is_some();
        if must_resign || start.is_some() != fencing.uncleared_start().is_some() {
            // The archive has already been polled, and may now write.
            self.cx.wake = self.cx.now;
        }
    }

    /// What this replica knows that bears on the uncleared view that began with the log `start`.
    fn start_facts(&self, start: Head) -> StartFacts {
        let Self {
            cx,
            support,
            replication,
            ..
        } = self;
        let archiver = support.upkeep.archiver();
        let is_prefix = |it| replication.is_prefix_of(cx, support, it);
        let stores = self.state_at_start().map(StateMachine::stores);
        let lacks_time = || {
            support
                .cluster
                .earliest_time(cx, replication.log())
                .is_none()
        };
        StartFacts {
            extends_own_log: replication.log().is_prefix_verified()
                || support.cluster.active().is_some_and(is_prefix),
            answers: (self.start_to_check())
                .map_or(Vec::new(), |it| archiver.verdicts(Subject::Start(it))),
            recorded: self.recorded_stores(start),
            anchors: archiver.anchor_facts(cx, stores.as_deref(), false),
            hosts: hosts(cx, support),
            keeps_names: support
                .members
                .machines()
                .unrenamed(cx, support.fencing.voters())
                >= cx.quorums.witnesses(),
            others_keep_names: support.members.machines().unrenamed_in_touch(cx)
                >= cx.quorums.witnesses(),
            has_other_wait: self.wait().is_some() || self.start_to_lead().is_some() && lacks_time(),
        }
    }

    /// Lets the archiver keep the anchors up to date, while this replica serves and has applied its view's log.
    fn review_anchors(&mut self) {
        if !self.support.upkeep.archiver().are_anchors_due(&mut self.cx) {
            return;
        }
        let support = &mut self.support;
        let is_serving = support.upkeep.archiver().is_up_to_date();
        let state_machine = support.apply.state_machine().filter(|_| is_serving);
        let hosts = hosts(&self.cx, support);
        let serving = state_machine.map(|it| {
            let serving = Serving {
                is_primary: self.replication.leadership().is_some(),
                peers_stores: support.fencing.peers_stores(&self.cx),
                hosts,
                time: support.cluster.clocks().own_wall(),
            };
            (serving, it.stores())
        });
        let archiver = support.upkeep.archiver_mut();
        archiver.review_anchors(&mut self.cx, support.cluster.peers(), serving);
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
        let required = set.required().filter(|_| self.start_to_check().is_some());
        // A plan clears the records, and the stores that they named may still hold payments. So may any
        // store if the disks are older than the archive. But without a rolling restart, the first is added by such a start.
        let has_rolling_restart = !self.cx.peers().is_empty() && !self.cx.tuning.always_starts_cold;
        let may_lack_records = set.records().is_empty()
            && (set.revision() > 0 || has_rolling_restart)
            && !self.state_at_start()?.stats().closed;
        Some(Recorded {
            stores: required
                .map(|it| (it.name.to_string(), BucketId(it.id)))
                .collect(),
            is_complete: !may_lack_records || start.blocks == 0,
        })
    }

    /// What the archiver must know about whether this replica may serve.
    pub(super) fn serving_facts(&self) -> ServingFacts {
        ServingFacts {
            is_cleared: self.support.fencing.is_cleared(),
            start_to_check: self.start_to_check(),
            can_judge_start: self.state_at_start().is_some(),
            can_be_spared: self.can_be_spared(),
            is_shedding: self.support.cluster.crowding().is_shedding(),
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

/// Where the members run, for the anchors' record.
fn hosts(cx: &Context, support: &Support) -> Hosts {
    let in_touch = support.cluster.peers().detector.reachable(cx);
    support.members.machines().hosts(cx, in_touch)
}
