//! What each kind of read should have found, given the log up to its position and the model there.

use mendlog_base::Position;
use mendlog_books::{Entry, Found, Query};
use mendlog_ledger::{AccountId, Caller, ClientId, Operation, Outcome, RequestId, TransferId};

use super::model::Model;

/// Whether `found` is a right answer. `log` ends at the answer's position.
pub(crate) fn is_right(model: &Model, log: &[Entry], caller: Caller, query: &Query, found: &Found) -> bool {
    match (query, found) {
        (Query::Accounts(ids), Found::Accounts(states)) => {
            let visible = ids.iter().filter(|&&id| model.may_see(caller, id));
            visible.filter_map(|&id| model.account(id)).eq(states.iter().copied())
        }
        (Query::Transfers(ids), Found::Transfers(entries)) => {
            look_up(model, log, caller, None, ids) == *entries
        }
        (Query::TransfersFrom(sender, ids), Found::Transfers(entries)) => {
            look_up(model, log, caller, Some(*sender), ids) == *entries
        }
        (&Query::Statement { account, .. }, Found::NoAccount) => !model.may_see(caller, account),
        (&Query::Statement { account, before, limit }, Found::Statement(state, entries)) => {
            let earlier =
                log.iter().rev().filter(|entry| before.is_none_or(|before| entry.position < before));
            let lines =
                earlier.filter(|entry| is_accepted_transfer(entry) && names(entry, |id| id == account));
            model.may_see(caller, account)
                && model.account(account) == Some(*state)
                && lines.take(limit).map(|entry| shown_to(caller, entry)).eq(entries.iter().cloned())
        }
        (&Query::Log { after, limit }, Found::Log { entries, through }) => {
            let end = Position(log.len() as u64);
            if after >= end {
                return entries.is_empty() && *through == after;
            }
            let is_a_page = after < *through && *through <= end.min(after + limit as u64);
            is_a_page && shows(model, caller, log[after.0 as usize..through.0 as usize].iter(), entries)
        }
        (&Query::Limits(bank), Found::Limits(found)) => model.limits(caller, bank) == *found,
        _ => false,
    }
}

/// What `GetTransfers` must answer.
fn look_up(
    model: &Model,
    log: &[Entry],
    caller: Caller,
    sender: Option<Caller>,
    ids: &[TransferId],
) -> Vec<Entry> {
    let mut answer = Vec::new();
    for (nth, &id) in ids.iter().enumerate() {
        let owners = model.owners(id);
        let only = sender.or(owners.iter().map(|&(owner, _)| owner).find(|&owner| owner == caller));
        let mut found = Vec::new();
        for &(owner, position) in owners.iter().filter(|&&(owner, _)| only.is_none_or(|only| only == owner)) {
            let entry = &log[position.0 as usize - 1];
            let is_theirs = names(entry, |id| model.may_see(caller, id));
            let is_wanted = only.is_some() || is_accepted_transfer(entry);
            if caller == Caller::Operator || caller == owner || is_theirs && is_wanted {
                found.push(shown_to(caller, entry));
            }
        }
        if found.len() == 1 || !ids[..nth].contains(&id) {
            answer.extend(found);
        }
    }
    answer
}

/// A bank is told who sent another's entry, but not under which client ID and request number.
fn shown_to(caller: Caller, entry: &Entry) -> Entry {
    let request = entry.request.map(|id| match caller == Caller::Operator || caller == id.caller {
        true => id,
        false => RequestId { caller: id.caller, client: ClientId(0), number: 0 },
    });
    Entry { request, ..entry.clone() }
}

/// The operator is shown all of `due`. A bank is shown nothing that does not name one of its accounts, and
/// all that was accepted and does; the contract leaves open whether it sees refusals.
fn shows<'a>(
    model: &Model,
    caller: Caller,
    mut due: impl Iterator<Item = &'a Entry>,
    shown: &[Entry],
) -> bool {
    if caller == Caller::Operator {
        return due.eq(shown);
    }
    let mut shown = shown.iter().peekable();
    let all_in_order = due.all(|entry| {
        let (is_shown, is_theirs) = (
            shown.next_if_eq(&&shown_to(caller, entry)).is_some(),
            names(entry, |id| model.may_see(caller, id)),
        );
        let is_their_own = entry.request.is_some_and(|request| request.caller == caller);
        let was_accepted = matches!(entry.result, Some((_, Outcome::Accepted)));
        if is_shown { is_theirs || is_their_own } else { !(is_theirs && was_accepted) }
    });
    all_in_order && shown.next().is_none()
}

fn is_accepted_transfer(entry: &Entry) -> bool {
    matches!(entry.result, Some((Operation::Transfer(_), Outcome::Accepted)))
}

fn names(entry: &Entry, wanted: impl Fn(AccountId) -> bool) -> bool {
    match entry.result {
        Some((Operation::Account(account), _)) => wanted(account.id),
        Some((Operation::Transfer(transfer), _)) => wanted(transfer.debit) || wanted(transfer.credit),
        Some((Operation::Control(_), _)) | None => false,
    }
}
