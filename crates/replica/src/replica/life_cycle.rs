//! The stages of a replica's process, and what it does in those in which it does not run.
//!
//! A process that has read its disk is *joining*: it only exchanges announcements of which ledger
//! each disk holds. It runs once it belongs to a cluster and has reason to think that its peers
//! belong to the same one (see [`founder`](mendlog_cluster::founder)). So a replica that is started
//! on another cluster's disk stops without having written to that disk.

use std::io;

use mendlog_base::{Instant, MemberId, ReplicaId};
use mendlog_cluster::founder::Decision;
use mendlog_datadir::Membership;
use mendlog_datadir::superblock::mark_superseded;
use mendlog_ledger::Credentials;
use mendlog_replica_api::job::Finished;
use mendlog_replica_api::message::Body;

use super::Replica;
use super::unreadable::Attempt;
use super::unreadable::Unreadable;
use crate::fencing::OwnLog;
use crate::{
    Call, CallToken, Effect, Event, Founding, Lane, Message, Now, OpenError, Rejection, StopReason,
    Unavailability,
};

/// Where a process is in its life. It moves down this list, except from `Moving` to `Opening`.
pub(super) enum Stage {
    /// The superblock cannot be read yet. The owners are those of a blank disk, and are not polled.
    Opening(Box<Unreadable>),
    /// The process is finding out whether its peers hold the same ledger.
    Joining,
    /// The process takes part in the protocol.
    Running,
    /// The member has another place, and waits for its jobs to end before it takes it.
    Moving,
    /// The process has stopped for good.
    Stopped {
        reason: StopReason,
        /// Whether it had read its disk. If so, it still tells its peers what the disk holds.
        has_opened: bool,
        pending_mark: Option<PendingMark>,
    },
}

/// The mark that a superseded replica has yet to flush to its disk.
pub(super) struct PendingMark {
    by: u64,
    /// When to write it, or `None` while a write is in flight.
    due_at: Option<Instant>,
}

impl Stage {
    /// Why the process has stopped, if it has.
    pub fn stopped(&self) -> Option<StopReason> {
        match self {
            Self::Stopped { reason, .. } => Some(*reason),
            _ => None,
        }
    }

    /// Why the process must exit, if it must. One that exited before it had flushed its mark would
    /// start again without it.
    pub fn reason_to_exit(&self) -> Option<StopReason> {
        match self {
            Self::Stopped {
                reason,
                pending_mark: None,
                ..
            } => Some(*reason),
            _ => None,
        }
    }

    fn has_opened(&self) -> bool {
        !matches!(
            self,
            Self::Opening(_)
                | Self::Moving
                | Self::Stopped {
                    has_opened: false,
                    ..
                }
        )
    }
}

impl Replica {
    /// Moves to the next stage if it is time to. Returns whether the replica is running, so that the
    /// owners may be polled.
    pub(super) fn poll_life_cycle(&mut self) -> bool {
        // Peers ignore this process until they know its machine, so that goes first.
        if let Stage::Joining | Stage::Running = self.stage {
            self.poll_machines();
        }
        if let Stage::Joining | Stage::Running = self.stage {
            self.poll_roster();
        }
        match &mut self.stage {
            Stage::Opening(unreadable) => unreadable.poll(&mut self.cx),
            Stage::Joining if self.cx.roster.holder(self.cx.me) != Some(self.cx.member) => {}
            Stage::Joining => self.poll_joining(),
            // Keep checking whether a majority holds another ledger. A replica on the wrong disk
            // can get this far if it starts while its peers are down.
            Stage::Running => {
                if let Some(reason) = self.support.fencing.reason_to_stop(&mut self.cx) {
                    self.stop(reason);
                }
            }
            Stage::Moving | Stage::Stopped { .. } => {}
        }
        if self.stage.stopped().is_none()
            && let Some(reason) = self.reason_to_upgrade()
        {
            self.stop(reason);
        }
        self.poll_mark();
        let stopped = matches!(self.stage, Stage::Moving | Stage::Stopped { .. });
        if let Stage::Running = self.stage {
            self.cx.may_write = self.cx.may_write || self.is_among_its_own();
            while let Some((_, token, call)) = self.deferred.pop_front() {
                self.dispatch(token, call, Credentials::OPERATOR);
            }
            return true;
        }
        // Measure the free space here too, or the status would report a full disk.
        if !stopped {
            self.support.cluster.poll_health(&mut self.cx);
        }
        self.requests
            .poll_idle(&mut self.cx, &self.support.apply, stopped);
        while let Some((_, token, _)) = self
            .deferred
            .pop_front_if(|call| stopped || self.cx.due(call.0))
        {
            self.cx.effects.push(Effect::Reply(
                token,
                Err(Rejection::Unavailable(Unavailability::Joining)),
            ));
        }
        if let Stage::Moving = self.stage {
            self.poll_move();
        }
        false
    }

    /// Whether enough replicas are known to share this disk's founding. A view change shows that too,
    /// since its candidate has heard a majority.
    fn is_among_its_own(&self) -> bool {
        let node = self.replication.node();
        let stored = self.replication.superblock_writer().durable().hard_state;
        self.support.fencing.founder().is_confirmed(&self.cx)
            || node.active_view().is_some()
            || node.hard_state().view > stored.view
    }

    /// Why this release cannot go on with the log, if it cannot.
    fn reason_to_upgrade(&self) -> Option<StopReason> {
        let commit = self.replication.log().commit();
        if let Some(position) = self.support.apply.applier().unknown_entry(commit) {
            return Some(StopReason::UnknownEntry(position));
        }
        Some(StopReason::LevelNotOffered {
            level: self.cx.levels.refused()?,
            offered: self.cx.offered,
        })
    }

    /// Returns the call if it can be dispatched now, and otherwise queues or rejects it. Only calls
    /// for a scrub or a state hash are queued here, and they are given a deadline. Such calls
    /// normally have no deadline, so they would wait forever on a replica that never joins.
    pub(super) fn defer(&mut self, token: CallToken, call: Call) -> Option<Call> {
        if !self.stage.has_opened() {
            self.cx.effects.push(Effect::Reply(
                token,
                Err(Rejection::Unavailable(Unavailability::Joining)),
            ));
            return None;
        }
        let has_deadline = !matches!(call, Call::Scrub | Call::StateHash);
        if matches!(
            (&self.stage, has_deadline),
            (Stage::Running, _) | (Stage::Joining, true)
        ) {
            return Some(call);
        }
        self.deferred
            .push_back((self.cx.now + self.cx.tuning.call_timeout, token, call));
        None
    }

    /// Records who sent a message, and returns whether to act on the message. A message is dropped
    /// if its sender holds another ledger or incarnation, has not echoed this replica's boot ID, is
    /// at a level that this process does not offer, or has a forked log.
    pub(super) fn accepts(&mut self, from: ReplicaId, message: &Message) -> bool {
        if !self.stage.has_opened() {
            return false;
        }
        self.support.fencing.observe(&mut self.cx, from, message);
        let is_ours = message.founding.is_some() && message.founding == self.cx.founding;
        if !is_ours {
            return false;
        }
        let founder = self.support.fencing.founder();
        let is_verified = founder.is_verified(from, message.boot);
        if self.cx.peers().contains(from) {
            let is_listed = self.is_listed(from, message);
            self.replication
                .hear_caller(&self.cx, from, message, is_verified);
            if is_listed && !is_verified {
                self.replication.hear_listed_caller(from, message);
            }
        }
        if !is_verified || matches!(message.body, Body::Announce(_)) {
            return false;
        }
        if message.levels.in_force > self.cx.offered {
            self.support.cluster.disconnect(from);
            return false;
        }
        let own = OwnLog {
            log: self.replication.log(),
            checkpoints: self.support.apply.checkpoints(),
            archiver: self.support.upkeep.archiver(),
        };
        let is_same_log = self
            .support
            .fencing
            .compare_logs(&mut self.cx, from, &message.body, own);
        if self.cx.peers().contains(from) {
            self.replication.hear_witness(&self.cx, from, message);
        }
        if !is_same_log {
            // The peer's log has forked. Mark the peer as unreachable, so that its earlier gossip
            // is no longer used either.
            self.support.cluster.disconnect(from);
            return false;
        }
        // A stopped replica ignores the message, but only after the comparison of hashes above. Its
        // replies to that comparison let its peers report why it stopped.
        self.stage.stopped().is_none()
    }

    /// Compares logs with a member whose messages are not accepted because the two have different
    /// rosters. Otherwise a copy that has changed its members would never be found to have forked.
    /// `counts_as` is the replica that the message counts as coming from, if any.
    pub(super) fn compare_across_rosters(
        &mut self,
        member: MemberId,
        counts_as: Option<ReplicaId>,
        message: &Message,
    ) {
        let founder = self.support.fencing.founder();
        if counts_as.is_some_and(|it| founder.is_verified(it, message.boot))
            || !self.stage.has_opened()
            || !self.support.members.is_verified(&self.cx, member, message)
        {
            return;
        }
        let place = self.cx.roster.place_of(member);
        let Some(place) = place.filter(|&it| it != self.cx.me) else {
            return;
        };
        let own = OwnLog {
            log: self.replication.log(),
            checkpoints: self.support.apply.checkpoints(),
            archiver: self.support.upkeep.archiver(),
        };
        let divergence = self.support.fencing.divergence_mut();
        divergence.observe_hashes(&mut self.cx, place, &message.body, own);
    }

    /// Stops the replica permanently. Running jobs finish, and their results are dropped.
    pub(super) fn stop(&mut self, reason: StopReason) {
        assert!(self.stage.stopped().is_none(), "a replica stopped twice");
        self.stage = Stage::Stopped {
            reason,
            has_opened: self.stage.has_opened(),
            pending_mark: None,
        };
        self.cx.event(Event::Stopped(reason));
        self.cx.wake = self.cx.now;
    }

    /// Stops the replica because incarnation `by` has replaced its cluster, and starts to record
    /// that on the disk.
    pub(super) fn supersede(&mut self, by: u64) {
        self.stop(StopReason::Superseded(by));
        let due_at = Some(self.cx.now);
        if let Stage::Stopped { pending_mark, .. } = &mut self.stage {
            *pending_mark = Some(PendingMark { by, due_at });
        }
    }

    fn poll_mark(&mut self) {
        let Stage::Stopped {
            pending_mark: Some(PendingMark { by, due_at }),
            ..
        } = &mut self.stage
        else {
            return;
        };
        if due_at.take_if(|at| self.cx.due(*at)).is_some() {
            let by = *by;
            self.cx
                .run(Lane::Superblock, "mark as superseded", move |store| {
                    Finished::MarkedSuperseded(mark_superseded(store.disk(), by))
                });
        }
    }

    /// Handles the result of writing the mark. A failed write is retried for as long as it takes.
    pub(super) fn on_marked_superseded(&mut self, result: io::Result<()>) {
        let Stage::Stopped { pending_mark, .. } = &mut self.stage else {
            unreachable!("only a stopped replica writes the mark");
        };
        match (result, pending_mark.as_mut()) {
            (Err(error), Some(mark)) => mark.due_at = Some(self.cx.write_failed(&error)),
            _ => *pending_mark = None,
        }
    }

    /// Applies the founder's decisions to join a cluster or to stop.
    fn poll_joining(&mut self) {
        let recorded = match self
            .replication
            .superblock_writer()
            .state()
            .critical
            .membership
        {
            // The superblock that was read at startup holds a proposed founding, but it may never
            // have been flushed. Peers rely on an announced proposal being durable, so announce
            // none until this process has flushed a superblock.
            Membership::Proposed(_) if !self.replication.superblock_writer().has_flushed() => {
                Membership::None
            }
            recorded => recorded,
        };
        self.cx.founding = recorded.founding();
        match self.support.fencing.poll_joining(
            &mut self.cx,
            recorded,
            self.replication.node().hard_state().lost_state,
        ) {
            Some(Decision::Join { founding, empty }) => self.join(founding, empty),
            Some(Decision::Stop(reason)) => return self.stop(reason),
            None => {}
        }
        if self.support.fencing.founder().is_running() {
            self.stage = Stage::Running;
        }
        // While joining, write the superblock only to record a proposed or newly joined founding.
        if recorded.founding().is_none()
            && self.support.fencing.founder().membership() != Membership::None
        {
            self.replication
                .record_founding(&mut self.cx, &self.support);
        }
    }

    fn join(&mut self, founding: Founding, empty: bool) {
        if empty && !self.replication.node().hard_state().lost_state {
            self.cx.event(Event::FormattedTooLate);
        }
        self.cx.event(if empty {
            Event::Joined(founding)
        } else {
            Event::Founded(founding)
        });
        self.cx.store = self
            .cx
            .store
            .for_ledger(founding.ledger, self.cx.tuning.cache_blocks);
        self.cx.levels.learn(founding.ledger.founding_level());
        self.replication.join(&self.cx, empty);
    }

    /// Handles the result of an attempt to read the disk. If it succeeded, the owners are built
    /// afresh. That is safe because none of their jobs can still write to the disk.
    pub(super) fn on_recovered(&mut self, now: Now, attempt: Attempt) {
        let Stage::Opening(unreadable) = &mut self.stage else {
            return;
        };
        match unreadable.conclude(&mut self.cx, attempt) {
            Ok(None) => {}
            Ok(Some(found)) => {
                let (config, disk) = unreadable.start_with();
                let now = Now {
                    instant: self.cx.now,
                    ..now
                };
                let members = Some(&self.support.members);
                let mut started = Self::boot(config, disk, found, members, self.cx.boot.0, now);
                std::mem::swap(&mut started.reopener, &mut self.reopener);
                started.cx.effects.splice(..0, self.cx.effects.drain(..));
                if self.support.cluster.is_retiring() {
                    started.retire(now);
                }
                *self = started;
            }
            Err(OpenError::Level { required, offered }) => self.stop(StopReason::LevelNotOffered {
                level: required,
                offered,
            }),
            Err(OpenError::Superseded(by)) => self.stop(StopReason::Superseded(by)),
            Err(error) => {
                self.cx.event(Event::Unreadable(error.to_string()));
                self.stop(StopReason::WrongDirectory);
            }
        }
    }
}
