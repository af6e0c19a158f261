//! Look-ups and receipts of a [contested](Model::is_contested) ID, which both a bank and the operator have used.
//!
//! The answer must have every entry in the ID window that any look-up would find, and the entry that has
//! decided the ID for its owner. It may have older or repeated uses too, but only that owner's.

use std::ops::RangeInclusive;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{Caller, Outcome, TransferId};
use mendlog_state::{Entry, Found, ReceiptOf};

use super::{id_of, is_accepted_transfer, is_loaded, is_sent_for, look_up, looked_up, names};
use crate::check::model::loading::shown_time;
use crate::check::model::{Model, Owner};

/// Whether `found` is a right answer to `GetTransfers`.
pub(super) fn is_look_up(
    model: &Model,
    log: &[Entry],
    caller: Caller,
    (sender, times): (Option<Caller>, Option<&RangeInclusive<Timestamp>>),
    include_kept: bool,
    ids: &[TransferId],
    found: &[Entry],
) -> bool {
    let at = |position: Position| &log[position.0 as usize - 1];
    let is_found = |position| found.iter().any(|it| it.position == position);
    // A bank is shown a duplicate only if it asks for its own use at any age, which may have no other entry.
    let shows_duplicates =
        caller != Caller::Operator && sender == Some(caller) && (include_kept || times.is_some());
    let is_shown_rightly = |shown: &Entry| {
        let entry = at(shown.position);
        let may_see = caller == Caller::Operator
            || entry.sender() == Some(caller)
            || names(entry, |id| model.may_see(caller, id));
        may_see
            && *shown == looked_up(model, caller, entry)
            && is_asked_for(model, caller, sender, entry)
            && (shows_duplicates || !has_outcome(entry, Outcome::DuplicateId))
    };
    let owner = sender.unwrap_or(caller);
    let has_first_use = |&id: &TransferId| {
        let mut uses = model.uses_among(Owner::Sender(owner), id);
        uses.all(|position| {
            let is_searched = match times {
                Some(times) => {
                    let own = [at(position).time, shown_time(at(position))];
                    sender.is_some() && own.iter().any(|it| times.contains(it))
                }
                None => include_kept || position > model.window.horizon.position,
            };
            !is_searched || has_outcome(at(position), Outcome::DuplicateId) || is_found(position)
        })
    };
    let is_entitled = caller == Caller::Operator || caller == owner;
    let has_window = || {
        let due = in_window(model, log, caller, (sender, include_kept), ids);
        due.iter().all(|it| is_found(it.position))
    };
    found.iter().all(is_shown_rightly)
        && (!is_entitled || ids.iter().all(has_first_use))
        && (times.is_some() || has_window())
}

/// Whether `found` is a right answer to `GetReceipt`. A sender's own entry in the ID window must be proved.
pub(super) fn is_receipt(
    model: &Model,
    log: &[Entry],
    caller: Caller,
    (sender, id): (Caller, TransferId),
    found: &Found,
) -> bool {
    let is_receipt_of = |it| super::is_receipt(model, log, caller, ReceiptOf::Position(it), found);
    let mut due = in_window(model, log, caller, (Some(sender), false), &[id]).into_iter();
    let own = due.find(|it| it.sender() == Some(sender) && !has_outcome(it, Outcome::TooOld));
    match (own, found) {
        (Some(own), _) => is_receipt_of(own.position),
        (None, Found::Receipt(shown)) => {
            let entry = &log[shown.0.position.0 as usize - 1];
            id_of(entry) == Some(id)
                && is_asked_for(model, caller, Some(sender), entry)
                && !has_outcome(entry, Outcome::DuplicateId)
                && is_receipt_of(entry.position)
        }
        (None, _) => matches!(found, Found::NoProof(_)),
    }
}

/// What a look-up of uncontested IDs would find in the ID window, apart from duplicates.
fn in_window(
    model: &Model,
    log: &[Entry],
    caller: Caller,
    (sender, include_kept): (Option<Caller>, bool),
    ids: &[TransferId],
) -> Vec<Entry> {
    let mut due = look_up(model, log, caller, (sender, None), include_kept, ids);
    due.retain(|it| {
        it.position > model.window.horizon.position && !has_outcome(it, Outcome::DuplicateId)
    });
    due
}

/// Whether an entry is among the uses of `sender`, or of anyone if no sender is named. No bank is shown another
/// sender's refusal unasked.
fn is_asked_for(model: &Model, caller: Caller, sender: Option<Caller>, entry: &Entry) -> bool {
    let is_of = |owner: Caller| {
        entry.sender() == Some(owner)
            || is_sent_for(model, entry, owner)
            || is_loaded(entry) && names(entry, |id| model.may_see(owner, id))
    };
    match sender {
        Some(sender) => is_of(sender),
        None => caller == Caller::Operator || is_of(caller) || is_accepted_transfer(entry),
    }
}

fn has_outcome(entry: &Entry, outcome: Outcome) -> bool {
    entry.result.is_some_and(|it| it.1 == outcome)
}
