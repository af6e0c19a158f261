//! Replays the whole log through the reference model at the end of a run, and checks each entry.

use std::collections::BTreeMap;

use mendlog_base::{Level, Position};
use mendlog_ledger::{Caller, Control, Operation, Outcome, Request, RequestId, TransferKind};
use mendlog_replica::CallToken;
use mendlog_state::{Answer, Entry, Found, Query, WriteAnswer};

use super::{History, Write};
use crate::check::fence::FenceModel;
use crate::check::model::Model;
use crate::check::model::loading::shown_time;
use crate::check::{Brief, Guarantee, ensure, finality, first_uses, reads};
use crate::{Coverage, Mark};

/// The state of a replay of the log through the reference model. `done` counts the entries replayed
/// so far, and `ran` holds each replayed request with the receipt that the model gave it.
pub(super) struct Replay<'a> {
    history: &'a History,
    log: &'a [Entry],
    pub model: Model,
    pub ran: BTreeMap<RequestId, (Request, WriteAnswer)>,
    fence: FenceModel,
    done: usize,
}

impl<'a> Replay<'a> {
    /// Begins to replay the log of a ledger that was founded at `level`.
    pub(super) fn new(history: &'a History, log: &'a [Entry], level: Level) -> Self {
        Self {
            history,
            log,
            model: Model::new(level),
            ran: BTreeMap::new(),
            fence: FenceModel::default(),
            done: 0,
        }
    }

    /// Replays the log through `position`, checking each entry. A request is replayed whole, so the
    /// replay goes past `position` if a request spans it.
    pub(super) fn run_to(&mut self, position: Position, coverage: &mut Coverage) {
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
                    self.fence.note_plan(entry.position, restored);
                    self.run(Caller::Operator, &operations, coverage).len()
                }
                (Some(id), Some((raise @ Operation::Control(Control::RaiseLevel(_)), _)))
                    if self.history.recoveries.contains(&(id.client.0 as u64)) =>
                {
                    self.run(Caller::Operator, &[raise], coverage).len()
                }
                (Some(id), Some((raise @ Operation::Control(Control::RaiseLevel(to)), _)))
                    if id.client == mendlog_ledger::ClientId::marking_time(id.client.0 as u64) =>
                {
                    let is_idle = to <= self.model.level() && to < Level::V7;
                    ensure!(is_idle, Guarantee::Once, "nobody asked for {entry:?}");
                    self.model.note_request(id, entry.time);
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
        ensure!(
            self.model.loadable_from().is_none()
                || self.model.loading.is_closed()
                || operations[0].as_transfer().is_none()
                || reads::is_loaded(&entries[0]),
            Guarantee::Ledger,
            "{:?} was logged while a load could still begin",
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

    pub(super) fn check_read(
        &self,
        token: CallToken,
        (caller, query): (Caller, &Query),
        answer: &Answer,
    ) {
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
        if let Some(time) = query.complete_through()
            && !matches!(found, Found::NotFinal(_))
            && *found != Found::Position(*position)
        {
            let late = (self.log[self.done..].iter()).find(|it| shown_time(it) <= time);
            ensure!(
                late.is_none(),
                Guarantee::Verified,
                "call {call}, {query:?}, was answered before {late:?} was in the log"
            );
        }
        ensure!(
            reads::is_right(model, log, caller, query, found),
            Guarantee::Verified,
            "call {call}, {query:?} by {caller:?}, got an answer that the log does not bear out: {answer:?}"
        );
    }
}
