//! The replica's inputs, which are calls, messages and finished jobs, and the owner that each is
//! routed to.

use std::collections::BTreeSet;
use std::sync::Arc;

use mendlog_base::{Instant, MemberId, ReplicaId};
use mendlog_ledger::{Caller, Credentials, Denials};
use mendlog_replica_api::job::Finished;
use mendlog_replica_api::message::Body;
use mendlog_store::NoteKind;

use super::Replica;
use super::life_cycle::Stage;
use crate::request::CallSource;
use crate::{
    Call, CallToken, Done, Effect, Event, Message, Now, Rejection, Reply, StopReason,
    Unavailability,
};

impl Replica {
    /// Accepts a client's call. Its reply will be an [`Effect::Reply`](crate::Effect::Reply) with
    /// the same token.
    pub fn call(&mut self, now: Now, token: CallToken, call: Call) {
        let caller = match &call {
            Call::Write(request) | Call::WriteInIncarnation(request, _) => request.id().caller,
            Call::Read(caller, _) => *caller,
            _ => Caller::Operator,
        };
        let certificate = None;
        self.call_as(
            now,
            token,
            call,
            Credentials {
                holder: caller.into(),
                certificate,
            },
        );
    }

    /// Like [`Self::call`], for a connection that was authenticated with these credentials.
    pub fn call_as(&mut self, now: Now, token: CallToken, call: Call, credentials: Credentials) {
        self.call_all(now, [(token, credentials, call)]);
    }

    /// Like [`Self::call_as`], for calls that have come together.
    pub fn call_all(
        &mut self,
        now: Now,
        calls: impl IntoIterator<Item = (CallToken, Credentials, Call)>,
    ) {
        self.tick(now);
        for (token, credentials, call) in calls {
            if self.denials().covers(credentials) {
                let denied = Rejection::Unavailable(Unavailability::Denied);
                self.cx.effects.push(Effect::Reply(token, Err(denied)));
            } else if let Some(call) = self.defer(token, call) {
                self.dispatch(token, call, credentials);
            }
        }
    }

    /// A time until which the host may keep new calls, and so be woken less often. Calls are then
    /// frequent, and writes would not be forwarded any sooner.
    pub fn takes_calls_at(&self) -> Option<Instant> {
        self.requests.next_forward().filter(|&at| at > self.cx.now)
    }

    /// The banks and certificates that the log denies, as far as this replica has applied it.
    pub fn denials(&self) -> &Arc<Denials> {
        self.requests.denials()
    }

    /// Whether [`Self::denials`] has every denial that was answered before this process started.
    pub fn has_caught_up_with_denials(&self) -> bool {
        self.requests.has_caught_up_with_denials()
    }

    /// Reports that the callers of these reads have disconnected. Reads that have not started will
    /// be rejected instead of run. This scans all open calls, so report many at a time.
    pub fn cancel_reads(&mut self, tokens: &BTreeSet<CallToken>) {
        self.requests.cancel_reads(tokens);
    }

    /// Passes a call to the owner that answers it.
    pub(super) fn dispatch(&mut self, token: CallToken, call: Call, credentials: Credentials) {
        self.reopener.on_call(token, &call);
        match call {
            Call::Write(_)
            | Call::WriteInIncarnation(..)
            | Call::Deny(..)
            | Call::FirstAnswer(_)
            | Call::Read(..)
            | Call::Tail(_) => {
                let source = CallSource {
                    token,
                    credentials,
                    is_for_one_revision: false,
                };
                self.requests.on_call(
                    &mut self.cx,
                    &mut self.replication,
                    &self.support,
                    source,
                    call,
                );
            }
            Call::LinkDelay => {
                let mut delay = std::time::Duration::ZERO;
                if self.cx.is_voter() {
                    let clocks = self.support.cluster.clocks();
                    delay = clocks.link_delay(&self.cx);
                    let probe = clocks.message(&self.cx, true);
                    self.cx.broadcast(self.cx.peers(), probe);
                }
                let reply = Ok(Reply::LinkDelay(delay));
                self.cx.effects.push(Effect::Reply(token, reply));
            }
            Call::StateHash => self.support.apply.request_hash(token),
            Call::EndWait(decision) if self.lacks_second(credentials, &decision) => {
                let reply = Ok(Reply::NeedsSecondOperator);
                self.cx.effects.push(Effect::Reply(token, reply));
            }
            Call::EndWait(decision) => {
                let was_waiting = self.end_wait(&decision);
                if was_waiting {
                    self.cx.event(Event::WaitEnded(decision));
                }
                let reply = Ok(Reply::WaitEnded { was_waiting });
                self.cx.effects.push(Effect::Reply(token, reply));
            }
            Call::HandOver(wanted) => {
                let successor = self
                    .replication
                    .hand_over(&mut self.cx, &mut self.support, wanted);
                self.requests.follow(self.replication.leadership());
                let reply = Ok(Reply::HandedOver(successor));
                self.cx.effects.push(Effect::Reply(token, reply));
            }
            Call::ChangeMembers(change) => {
                let reply = Ok(Reply::MembersProposed(self.change_members(&change)));
                self.cx.effects.push(Effect::Reply(token, reply));
            }
            Call::Scrub => {
                // The operator has asked for this disk to be repaired.
                self.cx.may_write = true;
                self.support.upkeep.request_scrub(token);
            }
        }
    }

    /// Handles a message from a peer. The host must have authenticated the connection as that of
    /// `from`.
    pub fn receive(&mut self, now: Now, from: MemberId, message: Message) {
        self.tick(now);
        if let Stage::Opening(unreadable) = &mut self.stage {
            return unreadable.observe(&mut self.cx, from, &message);
        }
        if let Body::Opening = message.body {
            return self.opening_peers.hear(&self.cx, from);
        }
        if !self.support.members.admit(&mut self.cx, from, &message) {
            return;
        }
        let place = self.support.members.hear(&self.cx, from, &message);
        self.compare_across_rosters(from, place, &message);
        let Some(from) = place else { return };
        let is_allowed = self.cx.peers().contains(from) || message.body.is_open_to_standbys();
        if is_allowed && self.accepts(from, &message) {
            self.support.cluster.hear(&self.cx, from, &message);
            if message.body.is_counted() && !self.support.members.may_count(&self.cx, &message) {
                return;
            }
            self.replication.hear(from, &message);
            let fencing = &mut self.support.fencing;
            fencing.hear(&mut self.cx, from, &message);
            let promised = self.replication.node().hard_state().view;
            if !fencing.lacks_lineage(&self.cx, &message, promised) {
                self.deliver(from, message.body);
            }
        }
    }

    /// Routes an accepted message to the owner that handles it.
    fn deliver(&mut self, from: ReplicaId, body: Body) {
        let Self {
            cx,
            replication,
            requests,
            support,
            ..
        } = self;
        match body {
            Body::Protocol(_)
            | Body::WithLineage(_)
            | Body::RecordCommit { .. }
            | Body::Prepare { .. }
            | Body::Expect { .. }
            | Body::Passed { .. }
            | Body::Pull { .. }
            | Body::PullPart { .. }
            | Body::Pulled { .. } => {
                replication.on_message(cx, support, from, body);
                requests.follow(replication.leadership());
            }
            Body::Forward { .. }
            | Body::ForwardChecked { .. }
            | Body::Answer { .. }
            | Body::BatchSlots { .. }
            | Body::WindowCapacity { .. }
            | Body::WindowDivision { .. } => {
                requests.on_message(cx, replication, support, from, body)
            }
            Body::Gossip(_)
            | Body::Place(_)
            | Body::DiskPace(_)
            | Body::Lateness { .. }
            | Body::Clock { .. }
            | Body::ClockWithBound { .. }
            | Body::KnownTime { .. }
            | Body::AcceptedTime(_) => {
                support
                    .cluster
                    .on_message(cx, replication.log(), from, body)
            }
            Body::TreeRoot(_) | Body::Archived { .. } | Body::LedgerDigests(_) => {
                support.apply.on_message(cx, from, body)
            }
            Body::BucketNews(..) | Body::RequestBlocks(_) | Body::Blocks(_) => {
                let peers = support.cluster.peers_mut();
                support
                    .upkeep
                    .on_message(cx, from, body, replication.log(), peers);
            }
            // `Self::receive` has already handled these.
            Body::Announce(_)
            | Body::Opening
            | Body::Withdrawn
            | Body::Roster(_)
            | Body::Machine(_)
            | Body::Watermark(_)
            | Body::CommitHash(_)
            | Body::DiskReport(_)
            | Body::EarlierHash(_)
            | Body::Clearance { .. }
            | Body::NamedClearance { .. }
            | Body::CommitRecorded { .. }
            | Body::Environment(_) => {}
        }
    }

    /// Handles the result of a job or a write.
    pub fn finish(&mut self, now: Now, done: Done) {
        self.tick(now);
        if !self.reopener.on_done(self.cx.boot, done.1) || matches!(self.stage, Stage::Moving) {
            return;
        }
        let outlasts_stop = matches!(
            done.0,
            Finished::HashLookedUp(..) | Finished::MarkedSuperseded(_)
        );
        if self.stage.stopped().is_some() && !outlasts_stop {
            return;
        }
        let Self {
            cx,
            replication,
            requests,
            support,
            ..
        } = self;
        let repairer = support.upkeep.repairer_mut();
        let finished = done.0;
        match finished {
            Finished::Nothing => {}
            Finished::Recovered(attempt) => self.on_recovered(now, attempt.unpack()),
            Finished::MarkedSuperseded(result) => self.on_marked_superseded(result),
            Finished::SuperblockWritten(..)
            | Finished::SuperblockChecked(..)
            | Finished::SideRecordWritten(_)
            | Finished::Appended(_)
            | Finished::TailChecked(_)
            | Finished::Fetched(..)
            | Finished::Overflowed(..)
            | Finished::NoteWritten(NoteKind::Wait | NoteKind::Shortfall, _) => {
                replication.on_finished(cx, finished, repairer)
            }
            Finished::LookupResult(..)
            | Finished::TailRead(..)
            | Finished::Screened(..)
            | Finished::Expiries(..)
            | Finished::NoteWritten(NoteKind::Division, _) => {
                requests.on_finished(cx, support, finished)
            }
            Finished::StateMachine(..) | Finished::KeyLoaded(_) | Finished::Removed => {
                let applied =
                    support
                        .apply
                        .on_finished(cx, finished, replication.log_mut(), repairer);
                requests.on_applied(cx, &support.permits, applied);
            }
            Finished::FreeSpace(_) | Finished::NoteWritten(NoteKind::Time, _) => {
                support.cluster.on_finished(cx, finished);
                let time = support.cluster.clocks().own_wall();
                requests.on_free_bytes(support.cluster.health().free_bytes(), time);
            }
            Finished::Served(_)
            | Finished::Examined(_)
            | Finished::Repaired(..)
            | Finished::Swept(_)
            | Finished::NotesScrubbed(_)
            | Finished::FetchedFromArchive(_)
            | Finished::Archive(_)
            | Finished::StatementsIndexed(_)
            | Finished::Listed(_) => {
                let peers = support.cluster.peers();
                let recorded = replication.superblock_writer().critical();
                let reason = support.upkeep.on_finished(
                    cx,
                    finished,
                    replication.log(),
                    &mut support.apply,
                    peers,
                    recorded,
                );
                match reason {
                    Some(StopReason::Superseded(by)) => self.supersede(by),
                    Some(reason) => self.stop(reason),
                    None => {}
                }
            }
            Finished::HashLookedUp(..)
            | Finished::HashesCollected(..)
            | Finished::NoteWritten(..) => {
                let has_saved_hashes =
                    matches!(finished, Finished::NoteWritten(NoteKind::Hashes, _));
                let damage = support.fencing.on_finished(cx, finished);
                if let Some(damage) = damage.filter(|_| self.stage.stopped().is_none()) {
                    support.apply.checkpoints().report(cx, repairer, damage);
                }
                if has_saved_hashes {
                    self.prune();
                }
            }
        }
    }

    /// Reports that a peer has refused this replica's certificate. It is only a hint, on which a primary
    /// hands over to a backup that the peer accepts.
    pub fn certificate_refused(&mut self, now: Now, member: MemberId) {
        self.tick(now);
        if let Some(peer) = self.cx.roster.place_of(member) {
            self.support.cluster.on_certificate_refused(&self.cx, peer);
        }
    }

    /// Reports that a peer's connection has closed. It is only a hint, which saves waiting for a
    /// timeout.
    pub fn disconnected(&mut self, now: Now, member: MemberId) {
        self.tick(now);
        if let Some(peer) = self.cx.roster.place_of(member)
            && self.cx.audience().contains(peer)
        {
            self.support.cluster.disconnect(peer);
            self.replication.disconnect(peer);
        }
    }

    /// Prepares for a clean shutdown: resigns as primary, and never campaigns again. The only
    /// replica of a one-replica cluster keeps leading, since no other could take over.
    pub fn retire(&mut self, now: Now) {
        self.tick(now);
        self.support.cluster.retire();
        if !self.cx.peers().is_empty() {
            self.replication.retire(&mut self.cx, &mut self.support);
            self.requests.follow(self.replication.leadership());
        }
    }

    /// Whether it is safe to exit after [`retire`](Self::retire). That requires that no call is
    /// waiting here, and that either a view is active or too few replicas are reachable to form
    /// one.
    pub fn has_retired(&self) -> bool {
        let succeeded = self.replication.node().active_view().is_some()
            || !self.support.cluster.peers().detector.has_majority(&self.cx);
        self.support.cluster.is_retiring() && succeeded && self.requests.is_empty()
    }
}
