//! The model of the loading phase, written from `BeginLoading` in `ledger.proto`.

use std::collections::BTreeSet;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{Caller, ClientId, Control, Operation, Outcome, RequestId, Transfer};
use mendlog_state::Entry;

use super::{Model, Owner};

/// What the log has shown of loading so far.
#[derive(Default)]
pub(crate) struct LoadingModel {
    has_begun: bool,
    has_ended: bool,
    was_restored: bool,
    /// The client that is loading, and how many of its requests have run.
    loader: Option<(ClientId, u64)>,
    latest: Timestamp,
    /// The positions of the loaded transfers that were accepted.
    pub(super) accepted: BTreeSet<Position>,
}

impl LoadingModel {
    /// Whether only the operator may write, and only to load.
    pub(crate) fn is_closed(&self) -> bool {
        self.has_begun && !self.has_ended
    }

    /// Takes note of an operator's control, or refuses it.
    pub(super) fn control(&mut self, control: Control, has_accounts: bool) -> Outcome {
        match control {
            Control::BeginLoading { client } => {
                if self.has_ended || self.was_restored || has_accounts && !self.has_begun {
                    return Outcome::NotPermitted;
                }
                self.has_begun = true;
                self.loader = Some((client, 0));
            }
            Control::EndLoading if !self.is_closed() => return Outcome::NotPermitted,
            Control::EndLoading => (self.has_ended, self.loader) = (true, None),
            Control::Restored(_) => (self.was_restored, self.loader) = (true, None),
            _ => {}
        }
        Outcome::Accepted
    }
}

/// The time that callers must be shown for an entry, and find it by.
pub(crate) fn shown_time(entry: &Entry) -> Timestamp {
    kept_time(entry).unwrap_or(entry.time)
}

fn kept_time(entry: &Entry) -> Option<Timestamp> {
    let (operation, outcome) = entry.result?;
    let loaded = operation.as_transfer().filter(|it| it.loaded)?;
    loaded.created_at.filter(|_| outcome == Outcome::Accepted)
}

/// The expected answer to `GetLogPosition`. The loaded transfers up to it must be those whose times have
/// come. Before the first of them, and after the last, entries go by when they were logged.
pub(crate) fn position_at(log: &[Entry], time: Timestamp) -> Position {
    let logged = Position(log.iter().filter(|it| it.time <= time).count() as u64);
    let loaded = log.iter().filter(|it| kept_time(it).is_some());
    let (come, later): (Vec<_>, Vec<_>) = loaded.partition(|it| shown_time(it) <= time);
    match (come.last(), later.first()) {
        (None, None) => logged,
        (None, Some(first)) => logged.min(Position(first.position.0 - 1)),
        (Some(last), Some(_)) => last.position,
        (Some(last), None) => logged.max(last.position),
    }
}

impl Model {
    /// Runs a request of loaded transfers, whose entries start with `entry`.
    pub(super) fn load(&mut self, entry: &Entry, operations: &[Operation]) -> Vec<Outcome> {
        let RequestId { client, number, .. } = entry.request.expect("a client sent it");
        if self.loading.loader != Some((client, number - 1)) {
            return vec![Outcome::NotPermitted; operations.len()];
        }
        self.loading.loader = None;
        if self.approvals.is_required {
            return vec![Outcome::NeedsApproval; operations.len()];
        }
        let mut outcomes = vec![Outcome::ChainFailed; operations.len()];
        for (nth, &transfer) in operations
            .iter()
            .filter_map(Operation::as_transfer)
            .enumerate()
        {
            outcomes[nth] = self.load_one(transfer, entry.position + nth as u64, entry.time);
            if outcomes[nth] != Outcome::Accepted {
                return outcomes;
            }
        }
        self.loading.loader = Some((client, number));
        outcomes
    }

    fn load_one(&mut self, transfer: Transfer, position: Position, now: Timestamp) -> Outcome {
        let parties = [
            Some(transfer.debit),
            transfer.kind.closes().map(|_| transfer.credit),
        ];
        let banks = parties.into_iter().filter_map(|it| self.account(it?));
        let banks =
            BTreeSet::from_iter(banks.map(|it| Owner::Sender(Caller::Bank(it.account.bank))));
        let mut owners = [Owner::Sender(Caller::Operator)]
            .into_iter()
            .chain(banks.iter().copied());
        if owners.any(|it| self.uses_among(it, transfer.id).next().is_some()) {
            return Outcome::DuplicateId;
        }
        let time = transfer.created_at.expect("it was validated");
        if time < self.loading.latest || time > now {
            return Outcome::TooOld;
        }
        let outcome = (self.money).transfer(Caller::Operator, time, transfer, 0, false);
        if outcome == Outcome::Accepted {
            self.loading.latest = time;
            self.loading.accepted.insert(position);
            let owners = self.owners.entry(transfer.id).or_default();
            owners.push((Caller::Operator, position));
            for bank in banks {
                self.take_for(bank, transfer.id, position, None);
            }
            self.note_accepted(transfer, position, time);
        }
        outcome
    }
}
