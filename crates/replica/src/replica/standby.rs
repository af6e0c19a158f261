//! What a replica does before it may run, and after it has stopped for good.
//!
//! Every boot starts on standby, in which the replica only exchanges announcements. It stays there
//! until it belongs to a founding and has reason to think that its peers do too (see
//! [`founding`](crate::founding)). A disk of another founding therefore stops without having been
//! written to.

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
    /// Gives whether the other parts of the replica may be polled.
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

    /// Gives a call back if it can be dispatched now. The frontend can hold its own calls through
    /// standby, but a scrub or a state hash has no deadline there, and would wait for ever on a
    /// replica that never runs.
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
            .push_back((self.cx.now + self.cx.tuning.patience, token, call));
        None
    }

    /// Notes who sent a message, and gives whether to act on it. Nothing is acted on that comes
    /// from another founding, from a process that may not hear this replica, or from a peer that
    /// has committed another log.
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
            // What it said before it was found out must not be used either.
            self.peers.detector.disconnected(from);
            return false;
        }
        // A replica that has stopped still compares hashes, so that all its peers can report why.
        self.stopped.is_none()
    }

    /// Stops for good. Jobs that are under way run to their end, and their results are dropped.
    pub(super) fn stop(&mut self, reason: StopReason) {
        self.stopped = Some(reason);
        self.cx.event(Event::Stopped(reason));
        self.cx.wake = self.cx.now;
    }

    fn poll_founder(&mut self) {
        if self.founder.is_running() {
            // A foreign disk gets this far if it started while its peers were down.
            let foreign = self.founder.reason_to_stop(&mut self.cx);
            if let Some(reason) = foreign.or_else(|| self.divergence.reason_to_stop(&self.cx)) {
                self.stop(reason);
            }
            return;
        }
        let recorded = match self.superblock_writer.state().critical.membership {
            // What a start reads may not have been flushed, and others found the cluster on the
            // strength of this.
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
        // A member writes nothing on standby, and nor does a replica that has agreed to nothing.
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
