//! The replica's inputs, which are calls, messages and finished jobs, and the module that each is
//! routed to.

use std::collections::BTreeSet;
use std::sync::Arc;

use mendlog_base::ReplicaId;
use mendlog_ledger::{Caller, Credentials, Denials, Request};
use mendlog_store::{Address, NoteKind};
use mendlog_vsr::{self as vsr, BootId, RoleInfo};

use super::Replica;
use super::lineage::Lineages;
use crate::apply::Swept;
use crate::archive::{Discovery, removable};
use crate::config::MAX_BLOCK_INDEX;
use crate::job::Finished;
use crate::log::pass_on;
use crate::message::{Body, CallId, RequestBlocks};
use crate::repair::StepId;
use crate::request::CallSource;
use crate::request::{NO_ARCHIVE, WindowRoom};
use crate::{Call, CallToken, Done, Effect, Event, Message, Now, Rejection, Reply, Unavailability};

impl Replica {
    /// Accepts a client's call. Its reply will be an [`Effect::Reply`](crate::Effect::Reply) with
    /// the same token.
    pub fn call(&mut self, now: Now, token: CallToken, call: Call) {
        let caller = match &call {
            Call::Write(request) => request.id().caller,
            Call::Read(caller, _) => *caller,
            _ => Caller::Operator,
        };
        let certificate = None;
        self.call_as(
            now,
            token,
            call,
            Credentials {
                caller,
                certificate,
            },
        );
    }

    /// Like [`Self::call`], for a connection that was authenticated with these credentials.
    pub fn call_as(&mut self, now: Now, token: CallToken, call: Call, credentials: Credentials) {
        self.tick(now);
        if self.denials().covers(credentials) {
            let denied = Rejection::Unavailable(Unavailability::Denied);
            self.cx.effects.push(Effect::Reply(token, Err(denied)));
        } else if let Some(call) = self.defer(token, call) {
            self.dispatch(token, call, credentials);
        }
    }

    /// The banks and certificates that the log denies, as far as this replica has applied it.
    pub fn denials(&self) -> &Arc<Denials> {
        self.frontend.denials()
    }

    /// Reports that the callers of these reads have disconnected. Reads that have not started will
    /// be rejected instead of run. This scans all open calls, so report many at a time.
    pub fn cancel_reads(&mut self, tokens: &BTreeSet<CallToken>) {
        self.frontend.cancel(tokens);
    }

    /// Passes a call to the module that answers it.
    pub(super) fn dispatch(&mut self, token: CallToken, call: Call, credentials: Credentials) {
        let source = CallSource { token, credentials };
        let cx = &mut self.cx;
        match call {
            Call::Write(request) => {
                let state_machine = self
                    .applier
                    .checkpoints
                    .state_machine()
                    .filter(|_| self.node.is_caught_up() && self.permits.forwarding.is_ok());
                if let Some(retry) =
                    self.frontend
                        .write(cx, source, request, state_machine, &mut self.node)
                {
                    self.queries.submit(cx, retry);
                }
            }
            Call::Read(caller, query) => {
                self.frontend
                    .read(cx, source, caller, query, &mut self.node)
            }
            Call::Tail(after) => self.tail_reader.request(cx, token, after),
            Call::StateHash => self.applier.request_hash(token),
            Call::EndWait(decision) => {
                let was_waiting = self.end_wait(&decision);
                if was_waiting {
                    self.cx.event(Event::WaitEnded(decision));
                }
                let reply = Ok(Reply::WaitEnded { was_waiting });
                self.cx.effects.push(Effect::Reply(token, reply));
            }
            Call::Scrub => {
                self.scrubber.request(Some(token));
                self.archiver.request_scrub();
            }
        }
    }

    /// Handles a message from a peer. The host must have authenticated the connection as that of
    /// `from`.
    pub fn receive(&mut self, now: Now, from: ReplicaId, message: Message) {
        self.tick(now);
        if self.cx.peers().contains(from) && self.accepts(from, &message) {
            self.peers.hear(&self.cx, from, message.levels.offered);
            self.commit_recorder.hear(from, &message);
            if let Body::Environment(claim) = &message.body {
                self.environments
                    .on_claim(&mut self.cx, from, message.boot, **claim);
            }
            self.fencing.hear(&mut self.cx, from, &message);
            self.lineages.hear(from, &message);
            if let Body::Testimony(testimony) = &message.body {
                self.lineages.on_testimony(from, message.boot, testimony);
            }
            if let Some(view) = Lineages::withheld_view(&self.cx, &message)
                && view >= self.node.hard_state().view
                && !self.lineages.has_reached(view)
            {
                return;
            }
            self.deliver(from, message.body);
        }
    }

    /// Handles the result of a job or a write.
    pub fn finish(&mut self, now: Now, done: Done) {
        self.tick(now);
        let outlasts_stop = matches!(
            done.0,
            Finished::HashLookedUp(..) | Finished::MarkedSuperseded(_)
        );
        if self.stopped.is_some() && !outlasts_stop {
            return;
        }
        let cx = &mut self.cx;
        let applier = &mut self.applier;
        let repairer = &mut self.repairer;
        match done.0 {
            Finished::Nothing => {}
            Finished::KeyLoaded(loaded) => self.notary.on_key_loaded(cx, loaded),
            Finished::FreeSpace(free) => self.health.on_measured(cx, free),
            Finished::Recovered(attempt) => self.on_recovered(now, attempt.unpack()),
            Finished::SuperblockWritten(writer, result) => {
                self.superblock_writer.on_written(cx, writer, result)
            }
            Finished::SuperblockChecked(writer, reading) => {
                self.superblock_writer.on_checked(cx, writer, &reading)
            }
            Finished::Appended(result) => self.log.on_appended(cx, result),
            Finished::TailChecked(walked) => self.log.on_checked(cx, &walked),
            Finished::Fetched(from, walked, overflowed) => {
                if let Some(fetch) = self
                    .candidacy
                    .fetch
                    .as_mut()
                    .or(self.overflow.fetch.as_mut())
                {
                    fetch.on_walked(cx, from, walked, overflowed, repairer);
                }
            }
            Finished::Overflowed(view, result) => self.overflow.on_written(cx, view, result),
            Finished::Served(served) => {
                if let Some(damage) = self.block_server.on_served(cx, served.unpack()) {
                    applier.checkpoints.report(cx, repairer, damage);
                }
            }
            Finished::HashLookedUp(comparison, ours) => {
                let damage = self.divergence.on_looked_up(cx, comparison.unpack(), ours);
                if let Some(damage) = damage.filter(|_| self.stopped.is_none()) {
                    applier.checkpoints.report(cx, repairer, damage);
                }
            }
            Finished::Examined(examined) => {
                repairer.on_examined(cx, examined.unpack(), applier.checkpoints.head_at_floor())
            }
            Finished::FetchedFromArchive(fetched) => {
                repairer.on_fetched_from_archive(cx, fetched.unpack())
            }
            Finished::Archive(job) => {
                match self
                    .archiver
                    .on_finished(cx, job.unpack(), &applier.checkpoints)
                {
                    Some(Discovery::Damage(damage)) => {
                        applier.checkpoints.report(cx, repairer, damage)
                    }
                    Some(Discovery::Superseded(by)) => self.supersede(by),
                    _ => {}
                }
            }
            Finished::NoteWritten(NoteKind::Environment, result) => {
                self.environments.on_written(cx, result)
            }
            Finished::NoteWritten(NoteKind::Lineage, result) => {
                self.lineages.on_written(cx, result)
            }
            Finished::NoteWritten(NoteKind::UnknownLog, result) => {
                self.unknown_log.on_written(cx, result)
            }
            Finished::NoteWritten(NoteKind::Wait, result) => self.candidacy.on_written(cx, result),
            Finished::NoteWritten(NoteKind::Time, result) => self.time_note.on_written(cx, result),
            Finished::NoteWritten(NoteKind::Division, result) => {
                self.division_note.on_written(cx, result)
            }
            Finished::NoteWritten(kind, result) => {
                self.divergence.parting.on_written(cx, kind, result);
                if kind == NoteKind::Hashes {
                    self.prune();
                }
            }
            Finished::HashesCollected(until, found) => {
                self.divergence.parting.on_collected(cx, until, found)
            }
            Finished::MarkedSuperseded(result) => self.on_marked_superseded(result),
            Finished::Repaired(blocks, result) => repairer.on_written(cx, &blocks, result),
            Finished::Swept(step) => {
                let (id, swept): (StepId, Swept) = step.unpack();
                applier.on_swept(cx, id, &swept, repairer);
                self.scrubber
                    .on_swept(cx, id, &swept, repairer, &applier.checkpoints);
            }
            Finished::LookupResult(generation, finished) => {
                let checkpoints =
                    (generation == applier.generation()).then_some(&applier.checkpoints);
                let missing = self.queries.on_results(
                    cx,
                    finished.unpack(),
                    checkpoints,
                    repairer,
                    &mut self.frontend,
                );
                if let Some(block) = missing.first() {
                    self.archiver.suspect(&applier.checkpoints, block.address);
                }
            }
            Finished::TailRead(generation, token, read) => {
                let read = (generation == applier.generation()).then_some(read);
                if let Some(Err(damage)) = read {
                    applier.checkpoints.report(cx, repairer, damage);
                }
                self.tail_reader.on_read(cx, token, read);
            }
            Finished::Screened(view, known) => {
                if let Some(sequencer) = self.sequencer.as_mut().filter(|it| it.view() == view) {
                    sequencer.on_screened(cx, known);
                }
            }
            Finished::Expiries(view, found) => {
                if let Some(sequencer) = self
                    .sequencer
                    .as_mut()
                    .filter(|sequencer| sequencer.view() == view)
                {
                    sequencer.on_expiries(cx, found);
                }
            }
            Finished::Listed(files) => {
                let mut wanted = self.peers.fetching(cx);
                if self.archiver.is_configured() {
                    wanted.extend(applier.checkpoints.unarchived_bases());
                }
                if let Ok(files) = &files {
                    self.archiver.on_listed(cx, files, &applier.checkpoints);
                }
                let removable = removable(&applier.checkpoints, self.archiver.removable_epochs());
                applier.on_listed(
                    cx,
                    files,
                    self.superblock_writer.critical(),
                    &wanted,
                    removable,
                );
            }
            Finished::Removed => applier.on_removed(),
            Finished::StateMachine(generation, _) if generation != applier.generation() => {}
            Finished::StateMachine(_, finished) => {
                let applied = applier.on_finished(cx, finished.unpack(), &mut self.log, repairer);
                if self.node.is_caught_up() {
                    self.frontend.on_applied(cx, &applied);
                }
                if let Some(sequencer) = &mut self.sequencer {
                    sequencer.on_applied(cx, applied, &mut self.queries);
                }
            }
        }
    }

    /// Reports that a peer's connection has closed. It is only a hint, which saves waiting for a
    /// timeout.
    pub fn disconnected(&mut self, now: Now, peer: ReplicaId) {
        self.tick(now);
        if self.cx.peers().contains(peer) {
            self.peers.detector.disconnected(peer);
            self.node.disconnected(peer);
        }
    }

    /// Prepares for a clean shutdown: resigns as primary, and never campaigns again. The only
    /// replica of a one-replica cluster keeps leading, since no other could take over.
    pub fn retire(&mut self, now: Now) {
        self.tick(now);
        self.retiring = true;
        if !self.cx.peers().is_empty() {
            self.node.retire();
            self.run_protocol_effects();
        }
    }

    /// Whether it is safe to exit after [`retire`](Self::retire). That requires that no call is
    /// waiting here, and that either a view is active or too few replicas are reachable to form
    /// one.
    pub fn has_retired(&self) -> bool {
        let succeeded =
            self.node.active_view().is_some() || !self.peers.detector.has_majority(&self.cx);
        self.retiring && succeeded && self.frontend.is_empty()
    }

    /// Delivers the messages that this replica has sent to itself.
    pub(super) fn deliver_loopback(&mut self) {
        while let Some(body) = self.cx.loopback.pop_front() {
            self.deliver(self.cx.me, body);
        }
    }

    /// Routes an accepted message to the module that handles it.
    fn deliver(&mut self, from: ReplicaId, body: Body) {
        let cx = &mut self.cx;
        let followed = if let RoleInfo::Backup { view, .. } = self.node.role_info() {
            Some(view)
        } else {
            None
        };
        match body {
            // Drop an ack whose hash conflicts with the local log (rule 17). The protocol compares
            // acks only by length, so it would otherwise count an ack for a different log.
            Body::Protocol(message)
                if message.ack().is_some_and(|ack| self.log.contradicts(ack)) => {}
            Body::Protocol(message) => {
                self.place_remnant(&message);
                self.node.receive(from, message, &self.log_state());
                self.run_protocol_effects();
            }
            Body::WithLineage(pair) => {
                let (message, lineage) = *pair;
                if let vsr::Message::Heartbeat { view, .. } = message {
                    self.lineages.on_heartbeat(view, lineage);
                } else if let vsr::Message::DoViewChange { view, report, .. } = message
                    && view == self.node.hard_state().view
                    && let Some(findings) = self.node.findings()
                {
                    findings.lineages.insert(report.boot.0, lineage);
                }
                self.deliver(from, Body::Protocol(message));
            }
            Body::Gossip(gossip) => {
                self.clocks.on_clock_sample(cx, from, gossip.clock_sample);
                self.peers.on_gossip(cx, from, *gossip);
            }
            Body::Clock {
                sample,
                wants_reply,
            } => {
                self.clocks.on_clock_sample(cx, from, *sample);
                if wants_reply {
                    cx.send(from, self.clocks.message(cx, false));
                }
            }
            Body::KnownTime { earliest } => {
                self.clocks
                    .on_known_time(cx, self.peers.detector.reachable(cx), earliest)
            }
            Body::RecordCommit { view, commit } if from == cx.quorums.owner(view) => {
                self.commit_recorder.on_request(view, commit)
            }
            Body::Forward { frontend, requests } => self.on_forward(from, frontend, 0, requests),
            Body::ForwardChecked {
                frontend,
                revision,
                requests,
            } => self.on_forward(from, frontend, revision, requests),
            Body::Answer { frontend, answers } if frontend == cx.boot => {
                let can_look_up = from != cx.me
                    && self.node.is_caught_up()
                    && self.applier.checkpoints.state_machine().is_some();
                for (call, answer) in answers {
                    if !can_look_up || answer != Err(NO_ARCHIVE) {
                        self.frontend.on_answer(cx, from, call, answer);
                    } else if let Some(retry) = self.frontend.look_up_instead(cx, call, NO_ARCHIVE)
                    {
                        self.queries.submit(cx, retry);
                    }
                }
            }
            Body::BatchSlots {
                frontend,
                head,
                slots,
            } if frontend == cx.boot => self.frontend.on_batch_slots(head, slots),
            Body::Prepare {
                view,
                commit,
                batch,
                onward,
            } if from == cx.quorums.owner(view) => {
                if self.node.on_prepare(view, batch.head(), commit) {
                    pass_on(cx, view, &batch, onward);
                    self.puller.offer(cx, batch);
                    self.run_protocol_effects();
                }
            }
            Body::Expect {
                view,
                commit,
                relay,
                start,
                head,
            } if from == cx.quorums.owner(view) => {
                if cx.peers().contains(relay) && self.node.on_prepare(view, head, commit) {
                    self.puller.expected.add(cx, start, relay);
                    self.run_protocol_effects();
                }
            }
            Body::Passed { view, batch } if followed == Some(view) => {
                self.puller.expected.on_passed(cx, batch.start(), from);
                self.puller.offer(cx, batch);
            }
            Body::Pull { view, from: start } => {
                if self.sequencer.is_some() {
                    self.fitness.on_pull(from);
                }
                self.block_server.on_pull(
                    from,
                    view,
                    start,
                    self.node.hard_state().view,
                    &self.log,
                    self.applier.checkpoints.history(),
                    self.applier.checkpoints.floor,
                );
            }
            Body::Pulled {
                view,
                from: start,
                batches,
            } => {
                self.puller
                    .timer
                    .on_answer(cx.now, from, view, start, &batches);
                if followed == Some(view) {
                    self.puller
                        .on_pulled(cx, from, start, batches, &mut self.log);
                }
            }
            Body::FirstLook(_) | Body::ServingSince { .. } => {}
            Body::TreeRoot(root) => {
                let state_machine = self.applier.checkpoints.state_machine();
                self.notary.on_root(cx, from, *root, state_machine);
            }
            Body::Archived { epochs } => self.applier.checkpoints.archived_at_primary = epochs,
            Body::BucketNews(id, news) => self.archiver.on_news(cx, id, news),
            Body::WindowCapacity { entries } => cx.window_capacities[from.index()] = Some(entries),
            Body::WindowDivision { entries, division } => {
                if let Some(state_machine) = self.applier.checkpoints.state_machine() {
                    WindowRoom::adopt(state_machine, cx, entries, division);
                }
            }
            Body::RequestBlocks(request) => self.on_request_blocks(from, request),
            Body::Blocks(response) if response.asker == cx.boot => {
                self.repairer
                    .on_blocks(cx, from, response, &mut self.peers.detector)
            }
            // `Self::receive` has already handled these.
            Body::Announce(_)
            | Body::CommitHash(_)
            | Body::Testimony(_)
            | Body::EarlierHash(_)
            | Body::Clearance { .. }
            | Body::RecordCommit { .. }
            | Body::CommitRecorded { .. }
            | Body::Environment(_) => {}
            // Drop any message that failed its guard above. Such a message is from a replica that
            // does not lead the view, is for another view, or is addressed to this replica's
            // previous process.
            Body::Answer { .. }
            | Body::BatchSlots { .. }
            | Body::Prepare { .. }
            | Body::Expect { .. }
            | Body::Passed { .. }
            | Body::Blocks(_) => {}
        }
    }

    /// Queues forwarded writes at the primary. A replica that is not the primary drops them, and
    /// the sender will resend them to the actual primary.
    fn on_forward(
        &mut self,
        from: ReplicaId,
        frontend: BootId,
        revision: u64,
        requests: Vec<(CallId, Request)>,
    ) {
        let Some(sequencer) = &mut self.sequencer else {
            return;
        };
        sequencer.note_denials(&mut self.cx, revision);
        // A frontend that has missed a denial sends its writes again once it has applied that.
        if revision < sequencer.denials_revision() {
            return;
        }
        let state_machine = self
            .applier
            .checkpoints
            .state_machine()
            .filter(|_| self.node.is_caught_up());
        let requests =
            sequencer
                .hold_gate
                .divert(&self.cx, from, frontend, requests, state_machine);
        for lookup in sequencer.admit(&mut self.cx, from, frontend, requests, state_machine) {
            self.queries.submit(&self.cx, lookup);
        }
    }

    /// Queues a peer's request for blocks. If the peer has lost entries, this replica also helps to
    /// search for them.
    fn on_request_blocks(&mut self, from: ReplicaId, mut request: RequestBlocks) {
        request
            .blocks
            .retain(|block| block.address.index() < MAX_BLOCK_INDEX);
        if self
            .peers
            .gossip(&self.cx)
            .any(|(peer, gossip)| peer == from && gossip.alarms.lacks_entries())
        {
            self.repairer.check_own_copies(&request.blocks);
            for &block in &request.blocks {
                if matches!(block.address, Address::Log(index) if index >= self.log.commit().blocks)
                {
                    self.repairer
                        .search_for_peer(&mut self.cx, from, request.asker, block);
                }
            }
        }
        self.block_server.on_request_blocks(from, request);
    }
}
