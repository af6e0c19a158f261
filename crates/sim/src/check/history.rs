//! The checker of everything that clients sent and received.
//!
//! Every write's receipt and every read's answer includes a log position, so checking
//! linearizability needs no search. When an answer arrives, its position is compared with the
//! highest position that any client had seen when the call began. At the end of a run, the whole
//! log is read through the API and replayed through the model, and every answer must equal the
//! model's at its position.

mod replay;

use std::collections::{BTreeMap, BTreeSet};

use mendlog_base::{Hash, Level, Position, ReplicaId, Timestamp};
use mendlog_ledger::{Caller, Operation, Outcome, Request, RequestId};
use mendlog_replica::{Call, CallToken, Rejection, Reply};
use mendlog_state::feed::Page;
use mendlog_state::{Answer, Entry, Repeat, WriteAnswer};

use self::replay::Replay;
use super::fence::Fenced;
use super::model::Model;
use super::receipts::SignedTrees;
use super::{Brief, Guarantee, caps, ensure, finality, first_uses, reads};
use crate::{Coverage, Mark, Response};

/// A record of all clients' calls and responses, which checks them as they arrive.
#[derive(Default)]
pub struct History {
    calls: Vec<Begun>,
    writes: BTreeMap<RequestId, Write>,
    reads: Vec<(CallToken, Answer)>,
    /// For each write with repeats: its first position, and what it was told of them.
    repeats: BTreeMap<CallToken, (Position, Vec<Repeat>, mendlog_state::Moved)>,
    hashes: BTreeMap<Position, Hash>,
    /// For each feed subscriber: the caller whose feed it reads, and all the pages that it has
    /// received, joined into one.
    feeds: Vec<(Caller, Page)>,
    /// The highest log position that any client has been told of so far.
    seen: Position,
    /// The IDs that have been acknowledged as loaded, since the last restore.
    loaded_ids: std::collections::BTreeSet<mendlog_ledger::TransferId>,
    /// The incarnations whose `Restored` entries a plan has logged, which no client's request accounts for.
    recoveries: BTreeSet<u64>,
    /// The limit of unsettled cycles that the first primary logs among the first two entries.
    first_unsettled_cycles: Option<u64>,

    pub(crate) signed_trees: SignedTrees,
}

/// A call that has begun, with the highest log position that any client had seen at that moment. If
/// the call is a read, its answer must not be from an earlier position.
struct Begun {
    replica: ReplicaId,
    call: Call,
    seen: Position,
}

/// Every attempt to send a write under one request ID, and the answers that those attempts got.
#[derive(Default)]
struct Write {
    /// Each distinct content that was sent under this request ID, with the highest log position
    /// that any client had seen when it was first sent.
    contents: Vec<(Request, Position)>,
    acknowledged: Option<(Request, WriteAnswer)>,
    told_number_used: Vec<Request>,
    /// The incarnations that its attempts have named.
    named: Vec<u64>,
    /// Each attempt that named none and was fenced.
    fenced: Vec<Fenced>,
    /// The acknowledgments that plans have given up.
    given_up: Vec<(Request, WriteAnswer)>,
    awaits_receipt: bool,
    /// Whether a plan was carried out while the request awaited a receipt.
    outcome_was_unknown: bool,
}

impl History {
    /// The history of a cluster whose first primary logs this limit of unsettled cycles, unless it is 0.
    pub fn new(first_unsettled_cycles: u8) -> Self {
        Self {
            first_unsettled_cycles: (first_unsettled_cycles > 0)
                .then_some(first_unsettled_cycles.into()),
            ..Self::default()
        }
    }

    /// The highest log position that any client has been told of so far.
    pub fn seen(&self) -> Position {
        self.seen
    }

    /// Whether any request to open an account has been answered.
    pub(crate) fn has_opened_accounts(&self) -> bool {
        let answered =
            (self.writes.values()).flat_map(|it| it.acknowledged.iter().chain(&it.given_up));
        let mut firsts = answered.filter_map(|it| it.0.operations().next());
        firsts.any(|it| matches!(it, mendlog_ledger::Operation::Account(_)))
    }

    /// What the answer to a write said of its duplicates, and of its transfers that were too old.
    pub fn repeats(&self, write: CallToken) -> &[Repeat] {
        self.repeats.get(&write).map_or(&[], |it| &it.1)
    }

    /// Records the start of a call, and returns its token.
    pub(crate) fn begin(&mut self, replica: ReplicaId, call: Call) -> CallToken {
        if let Call::Write(request)
        | Call::WriteInIncarnation(request, _)
        | Call::Deny(request, _) = &call
        {
            let write = self.writes.entry(request.id()).or_default();
            write.awaits_receipt = write.acknowledged.is_none();
            if let Call::WriteInIncarnation(_, incarnation) = call {
                write.named.push(incarnation);
            }
            let contents = &mut write.contents;
            if contents.iter().all(|(earlier, _)| earlier != request) {
                contents.push((request.clone(), self.seen));
            }
        }
        self.calls.push(Begun {
            replica,
            call,
            seen: self.seen,
        });
        CallToken(self.calls.len() as u64 - 1)
    }

    /// The call that began with `token`.
    pub(crate) fn call(&self, token: CallToken) -> &Call {
        &self.calls[token.0 as usize].call
    }

    /// Returns an open write that names no incarnation as one that does, and records that.
    pub(crate) fn name_incarnation(&mut self, token: CallToken, incarnation: u64) -> Option<Call> {
        let Call::Write(request) = &self.calls[token.0 as usize].call else {
            return None;
        };
        self.writes.get_mut(&request.id())?.named.push(incarnation);
        Some(Call::WriteInIncarnation(request.clone(), incarnation))
    }

    /// Records that `request`, which was first `sent` at that true time if it is known, has met the fence.
    pub(crate) fn note_fenced(
        &mut self,
        request: &Request,
        incarnation: u64,
        sent: Option<Timestamp>,
    ) {
        ensure!(
            incarnation != 0,
            Guarantee::Live,
            "{request:?} was fenced on a ledger that has never been restored"
        );
        let write = self.writes.entry(request.id()).or_default();
        write.fenced.push(Fenced {
            request: request.clone(),
            incarnation,
            sent,
        });
    }

    /// Registers a feed subscriber, and returns the number under which it reports its pages.
    pub(crate) fn begin_feed(&mut self, feed: Caller) -> usize {
        self.feeds.push((
            feed,
            Page {
                entries: Vec::new(),
                through: Position(0),
            },
        ));
        self.feeds.len() - 1
    }

    /// Appends a page to what a feed subscriber has received, and checks that the feed has not
    /// moved backward.
    pub(crate) fn receive_page(&mut self, subscriber: usize, page: Page) {
        let (feed, received) = &mut self.feeds[subscriber];
        ensure!(
            page.through >= received.through,
            Guarantee::Ordered,
            "the feed of {feed:?} went back from {} to {}",
            received.through,
            page.through
        );
        received.entries.extend(page.entries);
        received.through = page.through;
        self.seen = self.seen.max(page.through);
    }

    /// Forgets what a feed subscriber has received after position `last`.
    pub(crate) fn rewind_feed(&mut self, subscriber: usize, last: Position) {
        let (_, received) = &mut self.feeds[subscriber];
        received.entries.retain(|entry| entry.position <= last);
        received.through = received.through.min(last);
    }

    /// Returns whether `hash` equals the first state hash that was reported for `position`. If none
    /// has been reported yet, records `hash` and returns true.
    pub(crate) fn agrees_on_hash(&mut self, position: Position, hash: Hash) -> bool {
        *self.hashes.entry(position).or_insert(hash) == hash
    }

    /// Records that a plan logs a `Restored` entry for this incarnation.
    pub(crate) fn observe_recovery(&mut self, incarnation: u64) {
        self.recoveries.insert(incarnation);
        for write in self.writes.values_mut() {
            write.outcome_was_unknown |= write.awaits_receipt;
        }
    }

    /// Records a call's response, and makes the checks that do not need the log.
    pub(crate) fn end(&mut self, token: CallToken, response: &Response, coverage: &mut Coverage) {
        let Begun {
            replica,
            ref call,
            seen,
        } = self.calls[token.0 as usize];
        match (call, response) {
            (Call::Deny(..), Ok(Reply::DenialsChanged | Reply::NoQuorum(_))) => {}
            (
                Call::Write(request)
                | Call::WriteInIncarnation(request, _)
                | Call::Deny(request, _),
                Ok(reply @ (Reply::Written(receipt) | Reply::Repeated(receipt, ..))),
            ) => {
                let repeats = match reply {
                    Reply::Repeated(_, repeats, _) => &repeats[..],
                    _ => &[],
                };
                first_uses::check_complete(request, receipt, repeats, coverage);
                if let Reply::Repeated(_, _, moved) = reply
                    && !repeats.is_empty()
                {
                    if !moved.is_empty() {
                        coverage.reach(Mark::RepeatGotSweptAmount);
                    }
                    self.repeats
                        .insert(token, (receipt.first, repeats.to_vec(), moved.clone()));
                }
                let write = self.writes.get_mut(&request.id()).expect("it was sent");
                coverage.reach(if write.acknowledged.is_some() {
                    Mark::RetryAnswered
                } else {
                    Mark::WriteAcknowledged
                });
                write.acknowledge(request, receipt);
                if request.is_loaded() {
                    let results = request.operations().zip(receipt.outcomes.iter());
                    let accepted = results.filter(|it| *it.1 == mendlog_ledger::Outcome::Accepted);
                    (self.loaded_ids)
                        .extend(accepted.filter_map(|it| Some(it.0.as_transfer()?.id)));
                }
                self.seen = self.seen.max(receipt.first + (request.count() as u64 - 1));
            }
            (
                Call::Write(request) | Call::WriteInIncarnation(request, _),
                Err(Rejection::NumberUsed),
            ) => {
                coverage.reach(Mark::RefusedNumberUsed);
                self.writes
                    .entry(request.id())
                    .or_default()
                    .told_number_used
                    .push(request.clone());
            }
            (Call::Read(..), Ok(Reply::Read(answer))) => {
                coverage.reach(Mark::ReadAnswered);
                ensure!(
                    answer.position >= seen,
                    Guarantee::Ordered,
                    "replica {replica} answered call {} as of position {}, but {seen} was seen before it began",
                    token.0,
                    answer.position
                );
                self.seen = self.seen.max(answer.position);
                self.reads.push((token, answer.clone()));
            }
            (Call::StateHash, &Ok(Reply::StateHash(position, hash))) => {
                ensure!(
                    self.agrees_on_hash(position, hash),
                    Guarantee::Convergent,
                    "replica {replica} has its own state hash at {position}"
                );
            }
            (Call::Tail(_), Ok(Reply::Tail(_))) | (Call::Scrub, Ok(Reply::Scrubbed(_))) => {}
            (Call::ChangeMembers(_), Ok(Reply::MembersProposed(_))) => {}
            (Call::LinkDelay, Ok(Reply::LinkDelay(_))) => {}
            (Call::HandOver(_), Ok(Reply::HandedOver(_))) => {}
            (Call::EndWait(_), Ok(Reply::WaitEnded { .. })) => {}
            (
                _,
                &Err(
                    refusal @ (Rejection::TransferRateLimit
                    | Rejection::AttachmentRateLimit
                    | Rejection::NewClientLimit),
                ),
            ) => {
                let is_banks_write =
                    matches!(call, Call::Write(request) if request.id().caller != Caller::Operator);
                ensure!(
                    is_banks_write,
                    Guarantee::Prompt,
                    "{} has no limit, but got {refusal:?}",
                    Brief(call)
                );
                coverage.reach(Mark::of_refusal(refusal));
            }
            (
                Call::Write(request) | Call::WriteInIncarnation(request, _),
                Err(Rejection::HoldTooLong),
            ) => {
                let transfers = request
                    .operations()
                    .filter_map(|it| it.as_transfer().copied());
                let mut long_holds = transfers.filter(|it| it.is_long_hold());
                ensure!(
                    long_holds.any(|it| !self.loaded_ids.contains(&it.id)),
                    Guarantee::Once,
                    "{} repeats a loaded hold, but was called invalid",
                    Brief(call)
                );
            }
            (_, &Err(refusal)) if refusal != Rejection::NumberUsed => {
                coverage.reach(Mark::of_refusal(refusal))
            }
            _ => Guarantee::Prompt.broken(format_args!(
                "{} was answered with {}",
                Brief(call),
                Brief(response)
            )),
        }
    }

    /// Forgets the answers that concern entries from position `lost` on, because an offline
    /// recovery or a restore has discarded those entries.
    pub(crate) fn forget_from(&mut self, lost: Position) {
        let last = Position(lost.0 - 1);
        self.loaded_ids.clear();
        self.seen = self.seen.min(last);
        self.reads.retain(|(_, answer)| answer.position <= last);
        self.repeats.retain(|_, (first, ..)| *first <= last);
        self.hashes.split_off(&lost);

        self.signed_trees.forget_from(lost);
        for write in self.writes.values_mut() {
            let given_up = write.acknowledged.take_if(|it| it.1.first > last);
            write.given_up.extend(given_up);
            write
                .contents
                .iter_mut()
                .for_each(|(_, seen)| *seen = last.min(*seen));
            if write.acknowledged.is_none() {
                write.told_number_used.clear();
            }
        }
    }

    /// Checks the signed tree roots, and the receipts and consistency proofs that reads returned,
    /// against a Merkle tree built from the whole log. Does nothing if no tree has been signed.
    fn check_proofs(&self, log: &[Entry], model: &Model, coverage: &mut Coverage) {
        let Some(mut tree) = self.signed_trees.check(log, model.mac_key) else {
            return;
        };
        for (token, answer) in &self.reads {
            let begun = &self.calls[token.0 as usize];
            if let Call::Read(caller, query) = &begun.call {
                tree.check_answer((*caller, query), answer, begun.seen, coverage);
            }
        }
    }

    /// Checks every answer so far against the whole log, which must have been read after the last
    /// answer. Also checks that no hold with a deadline before `overdue` is still open. The ledger
    /// was founded at `level`.
    pub(crate) fn check(
        &self,
        level: Level,
        log: &[Entry],
        overdue: Timestamp,
        coverage: &mut Coverage,
    ) {
        let end = Position(log.len() as u64);
        ensure!(
            end >= self.seen,
            Guarantee::Durable,
            "the log ends at {end}, but {} was seen",
            self.seen
        );
        let mut replay = Replay::new(self, log, level);
        let mut reads: Vec<_> = self.reads.iter().collect();
        reads.sort_by_key(|(_, answer)| answer.position);
        for (token, answer) in reads {
            replay.run_to(answer.position, coverage);
            let Call::Read(caller, query) = &self.calls[token.0 as usize].call else {
                unreachable!()
            };
            replay.check_read(*token, (*caller, query), answer);
        }
        replay.run_to(end, coverage);
        for (first, repeats, moved) in self.repeats.values() {
            first_uses::check_moved(&replay.model, repeats, moved);
            first_uses::check_logged(&replay.model, log, *first, repeats);
        }
        let answers = self.repeats.values().map(|it| (it.0, &it.1[..]));
        finality::check(&replay.model, log, answers);
        caps::check(level, log);
        self.check_proofs(log, &replay.model, coverage);
        for (feed, Page { entries, through }) in &self.feeds {
            let due = reads::feed(&replay.model, &log[..through.0 as usize], *feed);
            let same = due
                .iter()
                .zip(entries)
                .take_while(|(due, got)| due == got)
                .count();
            ensure!(
                due == *entries,
                Guarantee::Ordered,
                "a subscriber of {feed:?} got {:?} where {:?} was due",
                entries.get(same).map(|entry| entry.position),
                due.get(same)
            );
        }
        for (id, write) in &self.writes {
            let has_lapsed = replay.model.window.has_lapsed(*id);
            write.check(id, replay.ran.get(id), has_lapsed);
            if has_lapsed && !write.told_number_used.is_empty() && !replay.ran.contains_key(id) {
                coverage.reach(Mark::NumberLapsed);
            }
        }
        if let Some((hold, _)) = replay
            .model
            .deadlines()
            .find(|&(_, deadline)| deadline < overdue)
        {
            Guarantee::Ledger.broken(format_args!(
                "hold {:x} is long past its timeout, and still open",
                hold.0
            ));
        }
    }
}

impl Write {
    /// Whether this request may have given the transfer of `entry` this outcome, in a log that a
    /// plan gave up. If its sender got a receipt, that decides.
    fn may_have_given(&self, entry: &Entry, outcome: Outcome) -> bool {
        let places = |request: &Request| {
            let items = request.annexed_items().enumerate();
            Vec::from_iter(items.zip(request.operations()).filter_map(
                |((nth, item), operation)| {
                    let transfer = *operation.as_transfer()?;
                    // A chain ends early if its last member's ID was another entry's.
                    let last = mendlog_ledger::Transfer {
                        linked: false,
                        ..transfer
                    };
                    let is_same = [transfer, last]
                        .map(Operation::Transfer)
                        .contains(&entry.result?.0);
                    (is_same && item.1 == entry.annex.get()).then_some(nth)
                },
            ))
        };
        let was_told = self.given_up.iter().any(|(request, receipt)| {
            places(request)
                .iter()
                .any(|&nth| receipt.outcomes[nth] == outcome)
        });
        let mut sent = self.contents.iter();
        was_told || self.outcome_was_unknown && sent.any(|it| !places(&it.0).is_empty())
    }

    fn acknowledge(&mut self, request: &Request, receipt: &WriteAnswer) {
        self.awaits_receipt = false;
        let id = request.id();
        let first = receipt.first;
        let (ran, original) = self
            .acknowledged
            .get_or_insert_with(|| (request.clone(), receipt.clone()));
        // The certificate comes from the connection, so a retry may have another or none.
        let step = |it: &Request| {
            it.author()
                .map_or(mendlog_ledger::Step::Alone, |it| it.step)
        };
        let is_same = |it: &Request| {
            it.annexed_items().eq(request.annexed_items()) && step(it) == step(request)
        };
        ensure!(
            is_same(ran),
            Guarantee::Once,
            "{} was acknowledged for two different contents",
            Brief(&id)
        );
        ensure!(
            original == receipt,
            Guarantee::Once,
            "{} got {original:?}, and then {receipt:?}",
            Brief(&id)
        );
        let &(_, seen) = self
            .contents
            .iter()
            .find(|it| is_same(&it.0))
            .expect("it was sent");
        ensure!(
            first > seen,
            Guarantee::Ordered,
            "{} is at {first}, but was sent after {seen} was seen",
            Brief(&id)
        );
    }

    /// Checks the answers that clients got for request `id`. `ran` is the request and the receipt
    /// that the log shows under that ID, if any. `has_lapsed` is true if the request may no longer
    /// run, because a higher-numbered request from the same client has left the ID window.
    fn check(&self, id: &RequestId, ran: Option<&(Request, WriteAnswer)>, has_lapsed: bool) {
        if let Some((_, receipt)) = &self.acknowledged {
            ensure!(
                ran == self.acknowledged.as_ref(),
                Guarantee::Durable,
                "{} was acknowledged at position {}, but the log has {:?}",
                Brief(id),
                receipt.first,
                ran.map(|(_, receipt)| receipt)
            );
        }
        for refused in &self.told_number_used {
            let rightly = ran.map_or(has_lapsed, |(other, _)| other != refused);
            ensure!(
                rightly,
                Guarantee::Once,
                "{} was told that its number had been used for other contents",
                Brief(id)
            );
        }
    }
}
