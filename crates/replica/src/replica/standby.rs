//! What a replica does before it may run, and after it has stopped permanently.
//!
//! Every process starts on *standby*, where it only exchanges announcements of which ledger each
//! disk holds. It leaves standby once it belongs to a cluster and has reason to think that its
//! peers belong to the same one (see [`founder`](crate::cluster::founder)). So a replica that is
//! started on another cluster's disk stops without having written to that disk.

use std::io;

use mendlog_base::{Instant, ReplicaId};
use mendlog_datadir::Membership;
use mendlog_datadir::superblock::mark_superseded;
use mendlog_ledger::Credentials;

use super::Replica;
use super::divergence::OwnLog;
use crate::cluster::founder::Decision;
use crate::job::Finished;
use crate::message::Body;
use crate::{
    Call, CallToken, Effect, Event, Founding, Lane, Message, Rejection, StopReason, Unavailability,
};

/// The mark that a superseded replica has yet to flush to its disk.
pub(super) struct PendingMark {
    by: u64,
    /// When to write it, or `None` while a write is in flight.
    due_at: Option<Instant>,
}

impl Replica {
    /// Polls a replica that may be on standby or stopped. Returns whether it is running, so that
    /// the other modules may be polled.
    pub(super) fn poll_standby(&mut self) -> bool {
        if let Some(unreadable) = &mut self.unreadable {
            unreadable.poll(&mut self.cx);
        } else if self.stopped.is_none() {
            self.poll_founder();
        }
        if let Some(position) = self
            .applier
            .unknown_entry(self.log.commit())
            .filter(|_| self.stopped.is_none())
        {
            self.stop(StopReason::UnknownEntry(position));
        }
        if let Some(level) = self.cx.levels.refused().filter(|_| self.stopped.is_none()) {
            self.stop(StopReason::LevelNotOffered {
                level,
                offered: self.cx.offered,
            });
        }
        self.poll_mark();
        let stopped = self.stopped.is_some();
        if self.fencing.founder().is_running() && !stopped {
            while let Some((_, token, call)) = self.deferred.pop_front() {
                self.dispatch(token, call, Credentials::OPERATOR);
            }
            return true;
        }
        // Measure the free space here too, or the status would report a full disk.
        if !stopped {
            self.health.poll(&mut self.cx);
        }
        self.frontend
            .expire(&mut self.cx, None, Unavailability::Standby, stopped);
        self.tail_reader
            .poll(&mut self.cx, None, self.applier.generation());
        while let Some((_, token, _)) = self
            .deferred
            .pop_front_if(|call| stopped || self.cx.due(call.0))
        {
            self.cx.effects.push(Effect::Reply(
                token,
                Err(Rejection::Unavailable(Unavailability::Standby)),
            ));
        }
        false
    }

    /// Returns the call if it can be dispatched now, and otherwise queues or rejects it. Only calls
    /// for a scrub or a state hash are queued here, and they are given a deadline. Such calls
    /// normally have no deadline, so they would wait forever on a replica that never leaves
    /// standby.
    pub(super) fn defer(&mut self, token: CallToken, call: Call) -> Option<Call> {
        if self.unreadable.is_some() {
            self.cx.effects.push(Effect::Reply(
                token,
                Err(Rejection::Unavailable(Unavailability::Standby)),
            ));
            return None;
        }
        let has_deadline = !matches!(call, Call::Scrub | Call::StateHash);
        if self.stopped.is_none() && (self.fencing.founder().is_running() || has_deadline) {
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
        if let Some(unreadable) = &mut self.unreadable {
            unreadable.observe(self.cx.now, from, message);
            return false;
        }
        self.fencing.observe(&mut self.cx, from, message);
        let is_ours = message.founding.is_some() && message.founding == self.cx.founding;
        if !is_ours || matches!(message.body, Body::Announce(_)) {
            return false;
        }
        if !self.fencing.founder().is_verified(from, message.boot) {
            return false;
        }
        if message.levels.in_force > self.cx.offered {
            self.peers.detector.disconnected(from);
            return false;
        }
        let own = OwnLog {
            log: &self.log,
            checkpoints: &self.applier.checkpoints,
            archiver: &self.archiver,
        };
        self.divergence
            .observe(&mut self.cx, from, &message.body, own);
        // A forked peer is still a witness (rule 8).
        match &message.body {
            Body::Gossip(_) => self.candidacy.on_gossip(&self.cx, from, message.boot),
            Body::Testimony(testimony) => self.candidacy.on_testimony(&self.cx, from, testimony),
            _ => {}
        }
        if self.divergence.has_diverged(from) {
            // The peer's log has forked. Mark the peer as unreachable, so that its earlier gossip
            // is no longer used either.
            self.peers.detector.disconnected(from);
            return false;
        }
        // A stopped replica ignores the message, but only after the comparison of hashes above. Its
        // replies to that comparison let its peers report why it stopped.
        self.stopped.is_none()
    }

    /// Stops the replica permanently. Running jobs finish, and their results are dropped.
    pub(super) fn stop(&mut self, reason: StopReason) {
        self.stopped = Some(reason);
        self.cx.event(Event::Stopped(reason));
        self.cx.wake = self.cx.now;
    }

    /// Stops the replica because incarnation `by` has replaced its cluster, and starts to record
    /// that on the disk.
    pub(super) fn supersede(&mut self, by: u64) {
        self.stop(StopReason::Superseded(by));
        let due_at = Some(self.cx.now);
        self.pending_mark = Some(PendingMark { by, due_at });
    }

    fn poll_mark(&mut self) {
        let Some(PendingMark { by, due_at }) = &mut self.pending_mark else {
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
        match (result, &mut self.pending_mark) {
            (Err(error), Some(mark)) => mark.due_at = Some(self.cx.write_failed(&error)),
            _ => self.pending_mark = None,
        }
    }

    /// Applies the founder's decisions to join a cluster or to stop.
    fn poll_founder(&mut self) {
        if self.fencing.founder().is_running() {
            // Keep checking whether a majority holds another ledger. A replica on the wrong disk
            // can get this far if it starts while its peers are down.
            let foreign = self.fencing.reason_to_stop(&mut self.cx);
            if let Some(reason) = foreign.or_else(|| self.divergence.reason_to_stop(&self.cx)) {
                self.stop(reason);
            }
            return;
        }
        let recorded = match self.superblock_writer.state().critical.membership {
            // The superblock that was read at startup holds a proposed founding, but it may never
            // have been flushed. Peers rely on an announced proposal being durable, so announce
            // none until this process has flushed a superblock.
            Membership::Proposed(_) if !self.superblock_writer.has_flushed() => Membership::None,
            recorded => recorded,
        };
        self.cx.founding = recorded.founding();
        match self
            .fencing
            .poll_standby(&mut self.cx, recorded, self.node.hard_state().lost_state)
        {
            Some(Decision::Join { founding, empty }) => self.join(founding, empty),
            Some(Decision::Stop(reason)) => return self.stop(reason),
            None => {}
        }
        // On standby, write the superblock only to record a proposed or newly joined founding.
        if recorded.founding().is_none() && self.fencing.founder().membership() != Membership::None
        {
            let wanted = self.wanted_superblock();
            self.superblock_writer
                .poll(&mut self.cx, wanted, self.log.activity());
        }
    }

    fn join(&mut self, founding: Founding, empty: bool) {
        if empty && !self.node.hard_state().lost_state {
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
        self.node.join(empty);
        self.recall_remnant();
    }
}
