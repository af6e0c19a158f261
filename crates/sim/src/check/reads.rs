//! What each kind of read should have found, given the log up to its position and the model there.

use mendlog_base::Position;
use mendlog_books::{Entry, Found, Query};
use mendlog_ledger::{AccountId, Caller, Operation, Outcome};

use super::model::Model;

/// Whether `found` is a right answer. `log` ends at the answer's position.
pub(crate) fn is_right(model: &Model, log: &[Entry], caller: Caller, query: &Query, found: &Found) -> bool {
    match (query, found) {
        (Query::Accounts(ids), Found::Accounts(states)) => {
            let visible = ids.iter().filter(|&&id| model.may_see(caller, id));
            visible.filter_map(|&id| model.account(id)).eq(states.iter().copied())
        }
        (Query::Transfers(ids), Found::Transfers(entries)) => {
            let owners = ids.iter().filter_map(|id| model.owners.get(id));
            shows(model, caller, owners.map(|position| &log[position.0 as usize - 1]), entries)
        }
        (&Query::Statement { account, .. }, Found::NoAccount) => !model.may_see(caller, account),
        (&Query::Statement { account, before, limit }, Found::Statement(state, entries)) => {
            let earlier =
                log.iter().rev().filter(|entry| before.is_none_or(|before| entry.position < before));
            let lines =
                earlier.filter(|entry| is_accepted_transfer(entry) && names(entry, |id| id == account));
            model.may_see(caller, account)
                && model.account(account) == Some(*state)
                && lines.take(limit).eq(entries)
        }
        (&Query::Log { after, limit }, Found::Log { entries, through }) => {
            let end = Position(log.len() as u64);
            if after >= end {
                return entries.is_empty() && *through == after;
            }
            let is_a_page = after < *through && *through <= end.min(after + limit as u64);
            is_a_page && shows(model, caller, log[after.0 as usize..through.0 as usize].iter(), entries)
        }
        _ => false,
    }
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
        let (is_shown, is_theirs) =
            (shown.next_if_eq(&entry).is_some(), names(entry, |id| model.may_see(caller, id)));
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
        None => false,
    }
}
