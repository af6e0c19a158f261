//! What a replica does before it may run, and after it has stopped for good.
//!
//! Every process starts on standby, in which it only exchanges announcements. It stays there until
//! it belongs to a founding and has reason to think that its peers do too (see
//! [`founder`](crate::cluster::founder)). A disk of another founding therefore stops without having
//! been written to.

use mendlog_base::ReplicaId;

use super::Replica;
use super::divergence::OwnLog;
use crate::cluster::founder::Decision;
use crate::founding::Membership;
use crate::message::Body;
use crate::{
    Call, CallToken, Effect, Event, Founding, Message, Rejection, StopReason, Unavailability,
};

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
        let stopped = self.stopped.is_some();
        if self.founder.is_running() && !stopped {
            while let Some((_, token, call)) = self.deferred.pop_front() {
                self.dispatch(token, call);
            }
            return true;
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

    /// Returns the call if it can be dispatched now, and otherwise queues or rejects it. Only
    /// scrubs and state hashes are queued here. They have no deadline of their own, and would
    /// otherwise wait forever on a replica that never leaves standby.
    pub(super) fn defer(&mut self, token: CallToken, call: Call) -> Option<Call> {
        if self.unreadable.is_some() {
            self.cx.effects.push(Effect::Reply(
                token,
                Err(Rejection::Unavailable(Unavailability::Standby)),
            ));
            return None;
        }
        let has_deadline = !matches!(call, Call::Scrub | Call::StateHash);
        if self.stopped.is_none() && (self.founder.is_running() || has_deadline) {
            return Some(call);
        }
        self.deferred
            .push_back((self.cx.now + self.cx.tuning.call_timeout, token, call));
        None
    }

    /// Records who sent a message, and returns whether to act on it. Messages are dropped if they
    /// come from another founding, from a process that may not hear this replica, or from a peer
    /// whose log has forked.
    pub(super) fn accepts(&mut self, from: ReplicaId, message: &Message) -> bool {
        if let Some(unreadable) = &mut self.unreadable {
            unreadable.observe(self.cx.now, from, message);
            return false;
        }
        self.founder.observe(&mut self.cx, from, message);
        let is_ours = message.founding.is_some() && message.founding == self.cx.founding;
        if !is_ours || matches!(message.body, Body::Announce(_)) {
            return false;
        }
        if !self.founder.is_verified(from, message.boot) {
            return false;
        }
        let own = OwnLog {
            log: &self.log,
            checkpoints: &self.applier.checkpoints,
            archive: self.archiver.reads(),
        };
        self.divergence
            .observe(&mut self.cx, from, &message.body, own);
        if self.divergence.has_diverged(from) {
            // Marking the peer as unreachable also discards its earlier gossip.
            self.peers.detector.disconnected(from);
            return false;
        }
        // The hashes above are compared even by a stopped replica, so that its peers can report why
        // it stopped.
        self.stopped.is_none()
    }

    /// Stops the replica permanently. Running jobs finish, and their results are dropped.
    pub(super) fn stop(&mut self, reason: StopReason) {
        self.stopped = Some(reason);
        self.cx.event(Event::Stopped(reason));
        self.cx.wake = self.cx.now;
    }

    fn poll_founder(&mut self) {
        if self.founder.is_running() {
            // Keep checking for a foreign majority. A disk of another founding can leave standby if
            // it starts while its peers are down.
            let foreign = self.founder.reason_to_stop(&mut self.cx);
            if let Some(reason) = foreign.or_else(|| self.divergence.reason_to_stop(&self.cx)) {
                self.stop(reason);
            }
            return;
        }
        let recorded = match self.superblock_writer.state().critical.membership {
            // A proposal that was read at startup may never have been flushed. Do not announce it
            // until it has been written again, since the peers rely on it when they found the
            // cluster.
            Membership::Proposed(_) if !self.superblock_writer.has_booted() => Membership::None,
            recorded => recorded,
        };
        self.cx.founding = recorded.founding();
        match self
            .founder
            .poll(&mut self.cx, recorded, self.node.hard_state().empty)
        {
            Some(Decision::Join { founding, empty }) => self.join(founding, empty),
            Some(Decision::Stop(reason)) => return self.stop(reason),
            None => {}
        }
        // On standby, only a replica that is joining a founding writes its superblock.
        if recorded.founding().is_none() && self.founder.membership() != Membership::None {
            let wanted = self.wanted_superblock();
            self.superblock_writer
                .poll(&mut self.cx, wanted, self.log.activity());
        }
    }

    fn join(&mut self, founding: Founding, empty: bool) {
        if empty && !self.node.hard_state().empty {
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
        self.node.join(empty);
    }
}
