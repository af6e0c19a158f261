//! What comes in from the world, and which part it goes to.

use std::collections::BTreeSet;

use mendlog_base::ReplicaId;
use mendlog_ledger::Request;
use mendlog_store::Address;
use mendlog_vsr::{BootId, Office};

use super::Replica;
use crate::job::Finished;
use crate::log::pass_on;
use crate::message::{Ask, Body};
use crate::service::CallId;
use crate::{Call, Done, Message, Now, Reply, Ticket};

/// No file has this many blocks. Requests for blocks beyond it are ignored, so that no offset can overflow.
const MAX_BLOCK_INDEX: u64 = 1 << 40;

impl Replica {
    pub fn call(&mut self, now: Now, ticket: Ticket, call: Call) {
        self.tick(now);
        if let Some(call) = self.defer(ticket, call) {
            self.dispatch(ticket, call);
        }
    }

    /// Says that the callers of these reads have gone. Those that have not begun are refused at their turn instead
    /// of being run. It takes a pass over all open calls, so gather the tickets for a while.
    pub fn cancel_reads(&mut self, tickets: &BTreeSet<Ticket>) {
        self.door.cancel(tickets);
    }

    pub(super) fn dispatch(&mut self, ticket: Ticket, call: Call) {
        let cx = &mut self.cx;
        match call {
            Call::Write(request) => {
                let books = self.keeper.shelf.books().filter(|_| self.node.is_confirmed());
                self.door.write(cx, ticket, request, books, &mut self.reader);
            }
            Call::Read(caller, query) => self.door.read(cx, ticket, caller, query, &mut self.node),
            Call::Tail(after) => self.tail_reader.request(cx, ticket, after),
            Call::StateHash => self.keeper.request_hash(ticket),
            Call::Scrub => self.scrubber.request(Some(ticket)),
        }
    }

    /// `from` is who the connection was found to be from.
    pub fn receive(&mut self, now: Now, from: ReplicaId, message: Message) {
        self.tick(now);
        if self.cx.peers().contains(from) && self.accepts(from, &message) {
            self.peers.hear(&self.cx, from);
            self.detector.hear(&self.cx, from);
            self.deliver(from, message.body);
        }
    }

    pub fn finish(&mut self, now: Now, done: Done) {
        self.tick(now);
        if self.stopped.is_some() && !matches!(done.0, Finished::HashLookedUp(..)) {
            return;
        }
        let (cx, keeper, mender) = (&mut self.cx, &mut self.keeper, &mut self.mender);
        match done.0 {
            Finished::Nothing => {}
            Finished::FreeSpace(free) => self.health.on_measured(cx, free),
            Finished::Recovered(attempt) => self.on_recovered(now, *attempt),
            Finished::RecordWritten(writer, result) => self.recorder.on_written(cx, writer, result),
            Finished::RecordChecked(writer, reading) => self.recorder.on_checked(cx, writer, &reading),
            Finished::Appended(result) => self.log.on_appended(cx, result),
            Finished::TailChecked(walked) => self.log.on_checked(cx, &walked),
            Finished::Fetched(from, walked) => {
                if let Some(fetch) = &mut self.fetch {
                    fetch.on_walked(cx, from, walked, mender);
                }
            }
            Finished::Served(served) => {
                if let Some(damage) = self.donor.on_served(cx, served) {
                    keeper.shelf.report(cx, mender, damage);
                }
            }
            Finished::HashLookedUp(comparison, ours) => self.divergence.on_looked_up(cx, comparison, ours),
            Finished::Examined(examined) => mender.on_examined(cx, examined),
            Finished::Mended(blocks, result) => mender.on_written(cx, &blocks, result),
            Finished::Swept(id, swept) => {
                keeper.on_swept(cx, id, &swept, mender);
                self.scrubber.on_swept(cx, id, &swept, mender, &keeper.shelf);
            }
            Finished::Looked(edition, looked) => {
                let shelf = (edition == keeper.edition()).then_some(&keeper.shelf);
                self.reader.on_looked(cx, looked, shelf, mender, &mut self.door);
            }
            Finished::TailRead(edition, ticket, read) => {
                let read = (edition == keeper.edition()).then_some(read);
                if let Some(Err(damage)) = read {
                    keeper.shelf.report(cx, mender, damage);
                }
                self.tail_reader.on_read(cx, ticket, read);
            }
            Finished::Expiries(view, found) => {
                if let Some(desk) = self.desk.as_mut().filter(|desk| desk.view() == view) {
                    desk.on_expiries(cx, found);
                }
            }
            Finished::Listed(files) => {
                keeper.on_listed(cx, files, self.recorder.terms(), &self.peers.fetching(cx))
            }
            Finished::Removed => keeper.on_removed(),
            Finished::Books(edition, _) if edition != keeper.edition() => {}
            Finished::Books(_, finished) => {
                let applied = keeper.on_finished(cx, finished, &mut self.log, mender);
                if self.node.is_confirmed() {
                    self.door.on_applied(cx, &applied);
                }
                if let Some(desk) = &mut self.desk {
                    desk.on_applied(cx, applied, &mut self.reader);
                }
            }
        }
    }

    /// A hint that a peer's live connection has closed, which saves waiting for a timeout.
    pub fn disconnected(&mut self, now: Now, peer: ReplicaId) {
        self.tick(now);
        if self.cx.peers().contains(peer) {
            self.peers.disconnected(peer);
            self.detector.disconnected(peer);
            self.node.disconnected(peer);
        }
    }

    /// Before a stop: gives up being primary, and stands no more.
    pub fn retire(&mut self, now: Now) {
        self.tick(now);
        self.retiring = true;
        if !self.cx.peers().is_empty() {
            self.node.retire();
            self.carry_out();
        }
    }

    /// Whether, after `retire`, another replica leads if any can, and no call is waiting here.
    pub fn has_retired(&self) -> bool {
        let succeeded = self.node.working_view().is_some() || !self.peers.has_majority(&self.cx);
        self.retiring && succeeded && self.door.is_empty()
    }

    pub(super) fn deliver_loopback(&mut self) {
        while let Some(body) = self.cx.loopback.pop_front() {
            self.deliver(self.cx.me, body);
        }
    }

    fn deliver(&mut self, from: ReplicaId, body: Body) {
        let cx = &mut self.cx;
        let followed = if let Office::Backup { view, .. } = self.node.office() { Some(view) } else { None };
        match body {
            // Rule 17: an ack of another log of the same length is no ack.
            Body::Protocol(message) if message.ack().is_some_and(|ack| self.log.contradicts(ack)) => {}
            Body::Protocol(message) => {
                self.node.receive(from, message, &self.local());
                self.carry_out();
            }
            Body::Gossip(gossip) => {
                self.clocks.on_chime(cx, from, gossip.chime);
                self.detector.on_gossip(cx, from, gossip.timeouts);
                self.peers.on_gossip(cx, from, *gossip);
            }
            Body::Forward { door, requests } => self.on_forward(from, door, requests),
            Body::Answer { door, answers } if door == cx.boot => {
                for (call, answer) in answers {
                    self.door.answer(cx, call, answer.map(Reply::Written));
                }
            }
            Body::Placed { door, head, places } if door == cx.boot => self.door.on_placed(head, places),
            Body::Prepare { view, commit, batch, onward } if from == cx.quorums.owner(view) => {
                if self.node.hear_prepare(view, batch.head(), commit) {
                    pass_on(cx, view, &batch, onward);
                    self.follower.offer(cx, batch);
                    self.carry_out();
                }
            }
            Body::Expect { view, commit, relay, start, head } if from == cx.quorums.owner(view) => {
                if cx.peers().contains(relay) && self.node.hear_prepare(view, head, commit) {
                    self.follower.expected.add(cx, start, relay);
                    self.carry_out();
                }
            }
            Body::Passed { view, batch } if followed == Some(view) => {
                self.follower.expected.on_passed(cx, batch.start(), from);
                self.follower.offer(cx, batch);
            }
            Body::Pull { view, from: start } => {
                if self.desk.is_some() {
                    self.misses.on_pull(from);
                }
                let (ours, manifest) = (self.node.oath().view, self.keeper.shelf.manifest());
                self.donor.on_pull(from, view, start, ours, &self.log, manifest);
            }
            Body::Pulled { view, from: start, batches } if followed == Some(view) => {
                self.follower.on_pulled(cx, from, start, batches, &mut self.log);
            }
            Body::Ask(ask) => self.on_ask(from, ask),
            Body::Give(give) if give.asker == cx.boot => self.mender.on_give(cx, from, give),
            // `accepts` has dealt with these.
            Body::Announce(_) | Body::CommitHash(_) => {}
            // From a stranger to the view, or for an earlier boot.
            Body::Answer { .. }
            | Body::Placed { .. }
            | Body::Prepare { .. }
            | Body::Expect { .. }
            | Body::Passed { .. }
            | Body::Pulled { .. }
            | Body::Give(_) => {}
        }
    }

    /// With no desk here, the door will learn of the real primary, and send them there.
    fn on_forward(&mut self, from: ReplicaId, door: BootId, requests: Vec<(CallId, Request)>) {
        let Some(desk) = &mut self.desk else { return };
        let books = self.keeper.shelf.books().filter(|_| self.node.is_confirmed());
        for recall in desk.admit(&mut self.cx, from, door, requests, books) {
            self.reader.send_on(&self.cx, recall);
        }
    }

    fn on_ask(&mut self, from: ReplicaId, mut ask: Ask) {
        ask.blocks.retain(|block| block.address.index() < MAX_BLOCK_INDEX);
        if self.peers.gossip(&self.cx).any(|(peer, gossip)| peer == from && gossip.alarms.lost) {
            self.mender.look_into(&ask.blocks);
            for &block in &ask.blocks {
                if matches!(block.address, Address::Log(index) if index >= self.log.commit().blocks) {
                    self.mender.search_for_peer(&mut self.cx, from, ask.asker, block);
                }
            }
        }
        self.donor.on_ask(from, ask);
    }
}
