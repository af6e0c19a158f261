//! The checker of everything that clients sent and received.
//!
//! Every write's receipt and every read's answer includes a log position, so checking
//! linearizability needs no search. When an answer arrives, its position is compared with the
//! highest position that any client had seen when the call began. At the end of a run, the whole
//! log is read through the API and replayed through the model, and every answer must equal the
//! model's at its position.

use std::collections::{BTreeMap, BTreeSet};

use mendlog_base::{Hash, Level, Position, ReplicaId, Timestamp};
use mendlog_ledger::{Caller, Control, Operation, Outcome, Request, RequestId, TransferKind};
use mendlog_replica::{Call, CallToken, Rejection, Reply};
use mendlog_state::feed::Page;
use mendlog_state::{Answer, Entry, Found, Query, Repeat, WriteAnswer};

use super::fence::{FenceModel, Fenced};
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
        let mut replay = Replay {
            history: self,
            log,
            model: Model::new(level),
            ran: BTreeMap::new(),
            fence: FenceModel::default(),
            done: 0,
        };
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
        ensure!(
            ran == request,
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
            .find(|(sent, _)| sent == request)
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

/// The state of a replay of the log through the reference model. `done` counts the entries replayed
/// so far, and `ran` holds each replayed request with the receipt that the model gave it.
struct Replay<'a> {
    history: &'a History,
    log: &'a [Entry],
    model: Model,
    ran: BTreeMap<RequestId, (Request, WriteAnswer)>,
    fence: FenceModel,
    done: usize,
}

impl Replay<'_> {
    /// Replays the log through `position`, checking each entry. A request is replayed whole, so the
    /// replay goes past `position` if a request spans it.
    fn run_to(&mut self, position: Position, coverage: &mut Coverage) {
        while self.done < position.0 as usize {
            let entry = &self.log[self.done];
            let count = match (entry.request, entry.result) {
                (id, Some((Operation::Control(Control::Restored(restored)), _)))
                    if self.history.recoveries.contains(&restored.incarnation) =>
                {
                    let rest = self.log[self.done..].iter();
                    let entries = rest.take_while(|entry| entry.request == id);
                    let operations: Vec<_> = entries.filter_map(|it| Some(it.result?.0)).collect();
                    let incarnation = restored.incarnation;
                    let open = Operation::Control(Control::Open { incarnation });
                    let is_loss =
                        |it: &&Operation| matches!(it, Operation::Control(Control::GaveUp(_)));
                    let others: Vec<_> = operations[1..].iter().skip_while(is_loss).collect();
                    assert!(
                        others.is_empty() || others == [&open],
                        "a plan logged more than Restored, GaveUp and Open"
                    );
                    self.fence.note_plan(incarnation);
                    self.run(Caller::Operator, &operations, coverage).len()
                }
                (Some(id), Some((raise @ Operation::Control(Control::RaiseLevel(_)), _)))
                    if self.history.recoveries.contains(&(id.client.0 as u64)) =>
                {
                    self.run(Caller::Operator, &[raise], coverage).len()
                }
                (Some(id), Some((first @ Operation::Control(Control::SetLimit(change)), _)))
                    if self.done < 2 && !self.history.writes.contains_key(&id) =>
                {
                    let value = self.history.first_unsettled_cycles;
                    let is_expected = value.is_some()
                        && (change.bank, change.limit, change.value)
                            == (None, mendlog_ledger::Limit::UnsettledCycles, value);
                    ensure!(is_expected, Guarantee::Once, "nobody asked for {entry:?}");
                    self.model.note_request(id, entry.time);
                    self.run(Caller::Operator, &[first], coverage).len()
                }
                (Some(id), Some(_)) => {
                    self.check_first_limit();
                    self.run_request(id, coverage)
                }
                (None, Some((Operation::Control(Control::RecordStore(change)), outcome))) => {
                    if outcome == Outcome::Accepted {
                        self.model.record_store(change);
                    }
                    1
                }
                (None, Some((Operation::Control(control), _))) if control.is_cluster_written() => {
                    if matches!(control, Control::MoveHorizon(_)) {
                        coverage.reach(Mark::HorizonMoved);
                    }
                    let level = self.model.level();
                    self.model.window.observe(&self.log[..=self.done], level);
                    1
                }
                (None, Some(_)) => self.run_expiry(coverage),
                (id, None) => {
                    coverage.reach(Mark::RetryReachedLog);
                    let is_retry = id.is_none_or(|id| {
                        self.ran.contains_key(&id) || self.model.window.has_lapsed(id)
                    });
                    ensure!(
                        is_retry,
                        Guarantee::Once,
                        "{entry:?} holds a place for a request that never ran"
                    );
                    1
                }
            };
            for nth in self.done..self.done + count {
                let entry = &self.log[nth];
                let before = &self.log[nth.saturating_sub(1)];
                ensure!(
                    entry.position.0 == nth as u64 + 1,
                    Guarantee::Ordered,
                    "{entry:?} is entry {}",
                    nth + 1
                );
                ensure!(
                    entry.time >= before.time,
                    Guarantee::Ordered,
                    "time runs backward at {entry:?}"
                );
            }
            self.done += count;
        }
    }

    /// Checks that a ledger that was founded at level 6 has its configured limit before its first request, unless
    /// a plan has cut the log before that.
    fn check_first_limit(&self) {
        if !self.ran.is_empty()
            || self.history.first_unsettled_cycles.is_none()
            || !self.model.was_at_level_6(Position(1))
        {
            return;
        }
        let mut earlier = self.log[..self.done].iter().filter_map(|it| it.result);
        ensure!(
            earlier.any(|it| matches!(
                it.0,
                Operation::Control(Control::SetLimit(_) | Control::Restored(_))
            )),
            Guarantee::Ledger,
            "{:?} came before the ledger's limit of unsettled cycles",
            self.log[self.done]
        );
    }

    /// Replays the request that starts at the next entry, and returns its number of entries.
    fn run_request(&mut self, id: RequestId, coverage: &mut Coverage) -> usize {
        let rest = &self.log[self.done..];
        let first = self.log[self.done].position;
        ensure!(
            !self.ran.contains_key(&id),
            Guarantee::Once,
            "{} ran again, at position {first}",
            Brief(&id)
        );
        ensure!(
            !self.model.window.has_lapsed(id),
            Guarantee::Once,
            "{} ran at position {first}, after its number had lapsed",
            Brief(&id)
        );
        let entries = rest.iter().take_while(|entry| entry.request == Some(id));
        let operations: Vec<Operation> = entries
            .map_while(|entry| Some(entry.result?.0.as_sent()))
            .collect();
        let step = rest[0]
            .author
            .as_ref()
            .map_or(mendlog_ledger::Step::Alone, |it| it.step);
        let sent = self
            .history
            .writes
            .get(&id)
            .into_iter()
            .flat_map(|write| &write.contents);
        let annexes = rest
            .iter()
            .map(|entry| entry.annex.get())
            .take(operations.len());
        if annexes
            .clone()
            .any(|it| it.attachment.len() > mendlog_store::BODY_SIZE)
        {
            coverage.reach(Mark::AttachmentSpannedBlocks);
        }
        let sent = sent
            .filter(|(request, _)| request.step() == step)
            .find(|(request, _)| {
                request.operations().eq(operations.iter().copied())
                    && request.annexed_items().map(|it| it.1).eq(annexes.clone())
            });
        let unsent = self.kept_refusals(id, &rest[..operations.len()]);
        let Some(request) = sent.map(|it| &it.0).or(unsent.as_ref()) else {
            Guarantee::Verified.broken(format_args!(
                "no client sent the request at position {first}"
            ));
        };
        let author = request.author();
        ensure!(
            rest[..operations.len()]
                .iter()
                .all(|it| it.author.as_deref() == author),
            Guarantee::Verified,
            "the request at position {first} is not all by {author:?}"
        );
        self.model.note_request(id, rest[0].time);
        let named = self.history.writes.get(&id).map_or(&[][..], |it| &it.named);
        let fenced = self
            .history
            .writes
            .get(&id)
            .into_iter()
            .flat_map(|it| &it.fenced);
        fenced.for_each(|it| self.fence.check_was_needed(it));
        self.fence
            .check(&self.model, &rest[..operations.len()], named);
        let outcomes = self.run(id.caller, &operations, coverage);
        if outcomes.contains(&Outcome::ChainFailed) {
            coverage.reach(Mark::ChainUndone);
        }
        if outcomes.len() == mendlog_ledger::MAX_ITEMS {
            coverage.reach(Mark::LargestRequest);
        }
        let swept = self.model.swept.range(first..);
        let moved = swept
            .map(|(&at, &amount)| ((at - first) as usize, amount))
            .collect();
        self.ran.insert(
            id,
            (
                request.clone(),
                WriteAnswer {
                    first,
                    outcomes: outcomes.into(),
                    moved,
                },
            ),
        );
        operations.len()
    }

    /// The request of `entries`, if a plan has logged it to keep refusals. Its sender must have sent
    /// each transfer with that annex, and have got that refusal or no answer in a given-up log.
    fn kept_refusals(&self, id: RequestId, entries: &[Entry]) -> Option<Request> {
        let operations = Vec::from_iter(entries.iter().filter_map(|it| Some(it.result?.0)));
        let asked = self.model.asked_refusals(&entries[0], &operations)?;
        for (entry, asked) in entries.iter().zip(asked) {
            // The restored ID window is older, so it may have an owner of the ID that the given-up
            // log had forgotten. The model checks that it has.
            let refusals = match entry.result?.1 {
                Outcome::DuplicateId if asked == Outcome::TooOld => [asked; 2],
                // With another date, a forgotten ID was a new transfer there.
                Outcome::DuplicateId => [Outcome::DuplicateId, asked],
                logged => [logged; 2],
            };
            let was_given =
                |write: &Write| refusals.iter().any(|&it| write.may_have_given(entry, it));
            let mut writes = self.history.writes.iter();
            ensure!(
                writes.any(|it| it.0.caller == id.caller && was_given(it.1)),
                Guarantee::Verified,
                "a plan keeps a refusal that no given-up log had: {entry:?}"
            );
        }
        let mut request =
            Request::with_annexes(id, &operations, entries.iter().map(|it| it.annex.get()));
        if let Some(author) = &entries[0].author {
            request = request.and_then(|it| it.with_author(**author));
        }
        request.ok()
    }

    /// Replays the next entry, which must be the expiry of a hold whose deadline had passed.
    /// Returns the number of entries replayed, which is 1.
    fn run_expiry(&mut self, coverage: &mut Coverage) -> usize {
        let entry = &self.log[self.done];
        let Some((operation @ Operation::Transfer(transfer), _)) = entry.result else {
            Guarantee::Verified.broken(format_args!("no client sent {entry:?}"));
        };
        let is_due = matches!(transfer.kind, TransferKind::Expire { .. })
            && self.model.was_due(transfer, entry.time);
        ensure!(
            is_due,
            Guarantee::Ledger,
            "the cluster wrote {entry:?}, which is not an expiry that was due"
        );
        if self.run(Caller::Operator, &[operation], coverage) == [Outcome::Accepted] {
            coverage.reach(Mark::HoldExpired);
        }
        1
    }

    fn run(
        &mut self,
        caller: Caller,
        operations: &[Operation],
        coverage: &mut Coverage,
    ) -> Vec<Outcome> {
        let entries = &self.log[self.done..];
        let is_allowed = !self.model.is_closed()
            || matches!(operations[0], Operation::Control(_))
            || self.model.kept_refusal(&entries[0]).is_some();
        ensure!(
            is_allowed,
            Guarantee::Ledger,
            "{:?} was logged while the ledger was closed",
            entries[0]
        );
        // Only a request that was sealed together with `BeginLoading` can slip in.
        let is_set_up = caller == Caller::Operator && operations[0].as_transfer().is_none();
        let same_batch = self.log[..self.done].iter().rev();
        let mut same_batch = same_batch.take_while(|it| it.time == entries[0].time);
        let begins = |it: &Entry| {
            matches!(
                it.result,
                Some((Operation::Control(Control::BeginLoading { .. }), _))
            )
        };
        ensure!(
            !self.model.loading.is_closed()
                || is_set_up
                || reads::is_loaded(&entries[0])
                || self.model.kept_refusal(&entries[0]).is_some()
                || same_batch.any(begins),
            Guarantee::Ledger,
            "{:?} was logged while the ledger was loading",
            entries[0]
        );
        let outcomes = self.model.run(caller, &entries[0], operations);
        for (entry, operation) in entries.iter().zip(operations) {
            let Some(transfer) = operation.as_transfer() else {
                continue;
            };
            let first = self.model.owners(transfer.id).first().map(|it| it.1);
            if let Some(first) = first.filter(|it| reads::is_loaded(&self.log[it.0 as usize - 1])) {
                if first == entry.position {
                    coverage.reach(Mark::TransferLoaded);
                } else if first <= self.model.window.horizon.position {
                    coverage.reach(Mark::LoadedIdOutlastedWindow);
                }
            }
            let mut own = self
                .model
                .owners(transfer.id)
                .iter()
                .filter(|it| it.0 == caller);
            if own.clone().count() > 1 && own.any(|it| it.1 == entry.position) {
                coverage.reach(Mark::ForgottenIdReused);
            }
        }
        for (entry, &outcome) in entries.iter().zip(&outcomes) {
            coverage.check(outcome);
            let agrees = entry.result.is_some_and(|(_, logged)| logged == outcome);
            ensure!(
                agrees,
                Guarantee::Ledger,
                "the model gives {outcome:?} for {entry:?}{}",
                (entry
                    .result
                    .and_then(|it| it.0.as_transfer().map(|it| it.id)))
                .map_or(String::new(), |id| finality::history_of(self.log, id))
            );
            if let Some((Operation::Transfer(sweep), _)) = entry.result
                && let Some(most) = sweep.terms.up_to
            {
                let moved = self.model.swept.get(&entry.position).copied().unwrap_or(0);
                ensure!(
                    sweep.amount == moved,
                    Guarantee::Ledger,
                    "the model moves {moved} for {entry:?}"
                );
                if (1..most.get()).contains(&moved) {
                    coverage.reach(Mark::SweepMovedLess);
                }
            }
        }
        outcomes
    }

    fn check_read(&self, token: CallToken, (caller, query): (Caller, &Query), answer: &Answer) {
        let (Answer { position, found }, call) = (answer, token.0);
        ensure!(
            position.0 == self.done as u64,
            Guarantee::Ordered,
            "call {call} saw half a request, at {position}"
        );
        let (model, log) = (&self.model, &self.log[..self.done]);
        if let (Query::FirstOutcomes(question), Found::FirstOutcomes { repeats, moved, .. }) =
            (query, found)
        {
            first_uses::check_moved(model, repeats, moved);
            return first_uses::check_unsent(model, log, caller, question, repeats);
        }
        ensure!(
            reads::is_right(model, log, caller, query, found),
            Guarantee::Verified,
            "call {call}, {query:?} by {caller:?}, got an answer that the log does not bear out: {answer:?}"
        );
    }
}
