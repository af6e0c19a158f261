//! The model of the loading phase, written from `BeginLoading` in `ledger.proto`.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use mendlog_base::{Level, Position, Timestamp};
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
    /// Those of them whose IDs the operator owned already, and which only their banks own.
    pub(crate) later_legs: BTreeSet<Position>,
}

impl LoadingModel {
    /// Whether only the operator may write, and only to load.
    pub(crate) fn is_closed(&self) -> bool {
        self.has_begun && !self.has_ended
    }

    /// The kept time of the last loaded transfer, if more can be loaded.
    pub(super) fn open_from(&self, has_accounts: bool) -> Option<Timestamp> {
        let is_over = self.has_ended || self.was_restored || has_accounts && !self.has_begun;
        (!is_over).then_some(self.latest)
    }

    /// Takes note of an operator's control, or refuses it.
    pub(super) fn control(&mut self, control: Control, has_accounts: bool) -> Outcome {
        match control {
            Control::BeginLoading { client } => {
                if self.open_from(has_accounts).is_none() {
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

/// Whether a feed from `after` that keeps to `times` may be confined to the positions after `start`, and
/// through `last`. Without loaded transfers, those must have no entry of another time either.
pub(crate) fn is_feed_range(
    log: &[Entry],
    (times, after): (&RangeInclusive<Timestamp>, Position),
    (start, last): (Position, Position),
) -> bool {
    let has_loaded = log.iter().any(|it| kept_time(it).is_some());
    let is_placed = |entry: &Entry| {
        let is_inside = start < entry.position && entry.position <= last;
        is_inside == times.contains(&shown_time(entry)) || is_inside && has_loaded
    };
    start >= after && log.iter().filter(|it| it.position > after).all(is_placed)
}

impl Model {
    /// The earliest time that a loaded transfer can still have, if any can be loaded.
    pub(crate) fn loadable_from(&self) -> Option<Timestamp> {
        let from = self.loading.open_from(!self.money.accounts.is_empty());
        from.filter(|_| self.level() >= Level::V6)
    }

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
        let has_used = |owner| self.uses_among(owner, transfer.id).next().is_some();
        let is_later_leg = has_used(Owner::Sender(Caller::Operator));
        if banks.iter().copied().any(has_used) || is_later_leg && self.level() < Level::V7 {
            return Outcome::DuplicateId;
        }
        let time = transfer.created_at.expect("it was validated");
        if time < self.loading.latest || time > now {
            return Outcome::TooOld;
        }
        let is_hold = transfer.kind.timeout_seconds().is_some();
        if is_hold && self.open_hold(Caller::Operator, transfer.id).is_some() {
            return Outcome::HoldIdInUse;
        }
        let outcome = (self.money).transfer(Caller::Operator, time, transfer, 0, false);
        if outcome == Outcome::Accepted {
            self.loading.latest = time;
            self.loading.accepted.insert(position);
            self.loading
                .later_legs
                .extend(is_later_leg.then_some(position));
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
