//! The expected answer to each kind of read, computed from the log and the model at the answer's
//! position. The history checker compares every read with it.

use std::ops::RangeInclusive;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{AccountId, Caller, ClientId, Operation, Outcome, RequestId, TransferId};
use mendlog_state::{Entry, Found, Query};

use super::model::Model;

/// Whether `found` is a correct answer to `query`. `log` must end at the answer's position.
pub(crate) fn is_right(
    model: &Model,
    log: &[Entry],
    caller: Caller,
    query: &Query,
    found: &Found,
) -> bool {
    match (query, found) {
        (Query::Accounts(ids), Found::Accounts(states)) => {
            let visible = ids.iter().filter(|&&id| model.may_see(caller, id));
            visible
                .filter_map(|&id| model.account(id))
                .eq(states.iter().copied())
        }
        (_, Found::Transfers(_, horizon)) if *horizon != model.window.horizon => false,
        (Query::Transfers(ids), Found::Transfers(entries, _)) => {
            look_up(model, log, caller, (None, None), ids) == *entries
        }
        (Query::TransfersFrom(sender, ids), Found::Transfers(entries, _)) => {
            look_up(model, log, caller, (Some(*sender), None), ids) == *entries
        }
        (Query::TransfersDuring { sender, ids, times }, Found::Transfers(entries, _)) => {
            look_up(model, log, caller, (*sender, Some(times)), ids) == *entries
        }
        (&Query::Statement { account, .. }, Found::NoAccount) => !model.may_see(caller, account),
        (
            &Query::Statement {
                account,
                before,
                limit,
            },
            Found::Statement(state, entries),
        ) => {
            let earlier = log
                .iter()
                .rev()
                .filter(|entry| before.is_none_or(|before| entry.position < before));
            let lines = earlier
                .filter(|entry| is_accepted_transfer(entry) && names(entry, |id| id == account));
            model.may_see(caller, account)
                && model.account(account) == Some(*state)
                && lines
                    .take(limit)
                    .map(|entry| shown_to(caller, entry))
                    .eq(entries.iter().cloned())
        }
        (&Query::Log { after, limit }, Found::Log { entries, through }) => {
            let end = Position(log.len() as u64);
            if after >= end {
                return entries.is_empty() && *through == after;
            }
            let is_a_page = after < *through && *through <= end && entries.len() <= limit;
            is_a_page && feed(model, &log[after.0 as usize..through.0 as usize], caller) == *entries
        }
        (&Query::Limits(bank), Found::Limits(found)) => model.limits(caller, bank) == *found,
        (Query::Restores, Found::Restores(restores)) => restores.is_closed() == model.is_closed(),
        _ => false,
    }
}

/// The expected answer to `GetTransfers`.
fn look_up(
    model: &Model,
    log: &[Entry],
    caller: Caller,
    (sender, times): (Option<Caller>, Option<&RangeInclusive<Timestamp>>),
    ids: &[TransferId],
) -> Vec<Entry> {
    let mut answer = Vec::new();
    for (nth, &id) in ids.iter().enumerate() {
        let is_searched = |&(_, position): &(Caller, Position)| match times {
            Some(times) => times.contains(&log[position.0 as usize - 1].time),
            None => {
                position > model.window.horizon.position
                    || model.open_hold(sender.unwrap_or(caller), id) == Some(position)
            }
        };
        let owners: Vec<_> = model
            .owners(id)
            .iter()
            .copied()
            .filter(is_searched)
            .collect();
        let is_own = times.is_none() && owners.iter().any(|&(owner, _)| owner == caller);
        let only = sender.or(is_own.then_some(caller));
        let mut found = Vec::new();
        for &(owner, position) in owners
            .iter()
            .filter(|&&(owner, _)| only.is_none_or(|only| only == owner))
        {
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

/// An entry as `caller` may see it. A bank sees who sent another's entry, but not its client ID or
/// request number.
fn shown_to(caller: Caller, entry: &Entry) -> Entry {
    let request = entry.request.map(
        |id| match caller == Caller::Operator || caller == id.caller {
            true => id,
            false => RequestId {
                caller: id.caller,
                client: ClientId(0),
                number: 0,
            },
        },
    );
    Entry {
        request,
        ..entry.clone()
    }
}

/// A caller's feed over a stretch of the log. A bank's has exactly the entries, accepted or not,
/// that name an account which was the bank's at their position.
pub(crate) fn feed(model: &Model, stretch: &[Entry], caller: Caller) -> Vec<Entry> {
    let is_due = |entry: &&Entry| {
        let was_theirs = |id| model.may_see(caller, id) && model.opened_at[&id] <= entry.position;
        caller == Caller::Operator || names(entry, was_theirs)
    };
    stretch
        .iter()
        .filter(is_due)
        .map(|entry| shown_to(caller, entry))
        .collect()
}

fn is_accepted_transfer(entry: &Entry) -> bool {
    matches!(
        entry.result,
        Some((Operation::Transfer(_), Outcome::Accepted))
    )
}

fn names(entry: &Entry, wanted: impl Fn(AccountId) -> bool) -> bool {
    match entry.result {
        Some((Operation::Account(account), _)) => wanted(account.id),
        Some((Operation::Transfer(transfer), _)) => {
            wanted(transfer.debit) || wanted(transfer.credit)
        }
        Some((Operation::Control(_), _)) | None => false,
    }
}
