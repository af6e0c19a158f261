//! The expected answer to each kind of read, computed from the log and the model at the answer's
//! position. The history checker compares every actual answer with the expected answer.

mod contested;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{
    AccountId, BankId, Caller, ClientId, Operation, Outcome, PlacedHold, RequestId, Terms,
    Transfer, TransferId, TransferKind,
};
use mendlog_state::{Entry, Found, HoldStatus, NoProof, NotFinal, Query, ReceiptOf};

use super::model::loading::{is_feed_range, position_at, shown_time};
use super::model::{Model, Owner, deadline_of, moves_money};

/// Whether `found` is a correct answer to `query`. `log` must end at the answer's position.
pub(crate) fn is_right(
    model: &Model,
    log: &[Entry],
    caller: Caller,
    query: &Query,
    found: &Found,
) -> bool {
    match (query, found) {
        (_, Found::NotFinal(why)) => {
            let open_from = model.loadable_from();
            let logged = log.last().map_or(Timestamp(0), |it| it.time);
            query.complete_through() >= Some(open_from.unwrap_or(logged))
                && open_from.is_some() == (*why == NotFinal::Loading)
        }
        (Query::Accounts(ids), Found::Accounts(states)) => {
            let visible = ids.iter().filter(|&&id| model.may_see(caller, id));
            visible
                .filter_map(|&id| model.account(id))
                .eq(states.iter().copied())
        }
        (_, Found::Transfers(_, horizon)) if *horizon != model.window.horizon => false,
        (Query::Transfers(ids), Found::Transfers(entries, _)) => {
            is_look_up(model, log, caller, (None, None), false, ids, entries)
        }
        (Query::TransfersFrom(sender, ids), Found::Transfers(entries, _)) => is_look_up(
            model,
            log,
            caller,
            (Some(*sender), None),
            false,
            ids,
            entries,
        ),
        (
            Query::TransfersOrKept { sender, ids },
            Found::TransfersOrKept(entries, horizon, forgotten),
        ) => {
            *horizon == model.window.horizon
                && is_look_up(model, log, caller, (*sender, None), true, ids, entries)
                && ids
                    .iter()
                    .all(|&id| covers_forgotten_uses(model, log, *sender, id, forgotten))
        }
        (Query::TransfersDuring { sender, ids, times }, Found::Transfers(entries, _)) => {
            is_look_up(
                model,
                log,
                caller,
                (*sender, Some(times)),
                false,
                ids,
                entries,
            )
        }
        (
            &Query::Statement {
                account,
                before,
                limit,
            },
            _,
        ) => {
            let times = Timestamp(0)..=Timestamp(u64::MAX);
            statement(model, log, caller, account, (before, &times), limit) == *found
        }
        (
            &Query::StatementDuring {
                account,
                before,
                limit,
                ref times,
            },
            _,
        ) => statement(model, log, caller, account, (before, times), limit) == *found,
        (Query::Holds(positions), Found::Holds(found)) => {
            let asked = positions
                .iter()
                .filter_map(|it| log.get((it.0 as usize).checked_sub(1)?));
            let visible = asked.filter(|entry| names(entry, |id| model.may_see(caller, id)));
            let status = |hold: PlacedHold| HoldStatus {
                hold,
                reference: log[hold.position.0 as usize - 1].reference().to_owned(),
                closed_by: closed_by(log, hold).map(|entry| shown_to(caller, entry)),
            };
            visible
                .filter_map(placed_hold)
                .map(status)
                .eq(found.iter().cloned())
        }
        (
            &(Query::OpenHolds { bank, after, limit }
            | Query::IncomingHolds { bank, after, limit }),
            Found::OpenHolds(found),
        ) => {
            let mut open: Vec<PlacedHold> = log.iter().filter_map(placed_hold).collect();
            open.retain(|hold| {
                let account = match query {
                    Query::OpenHolds { .. } => hold.debit,
                    _ => hold.credit,
                };
                model.may_see(Caller::Bank(bank), account)
                    && model.may_see(caller, account)
                    && (hold.deadline, hold.position) > after
                    && model.open_hold(hold.sender, hold.id) == Some(hold.position)
            });
            open.sort_by_key(|hold| (hold.deadline, hold.position));
            open.iter().take(limit).eq(found)
        }
        (&Query::AccountList { bank, after, limit }, _) => {
            account_list(model, log, caller, bank, after, limit) == *found
        }
        (&Query::PositionAt(time), Found::Position(found)) => position_at(log, time) == *found,
        (Query::FeedRange { times, after }, &Found::Range { after: start, last }) => {
            is_feed_range(log, (times, *after), (start, last))
        }
        (
            Query::SearchLog(search),
            Found::Searched {
                entries, through, ..
            },
        ) => {
            let end = search.last.min(Position(log.len() as u64));
            if search.after >= end {
                return entries.is_empty() && *through == search.after;
            }
            if !(search.after + 1..=end).contains(through) || entries.len() > search.limit {
                return false;
            }
            let mut due = feed(
                model,
                &log[search.after.0 as usize..through.0 as usize],
                caller,
            );
            due.retain(|entry| is_sought(&search.filter, entry));
            due == *entries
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
        (&Query::Positions(bank), Found::Positions(cycle, banks)) => {
            model.open_cycle() == *cycle && model.banks(caller, bank) == *banks
        }
        (&Query::Cycle { number, bank }, Found::Cycle(cycle)) => {
            model.cycle(caller, number, bank) == *cycle
        }
        (&Query::Returnable(payment), Found::Returnable(found)) => {
            let now = log.last().map_or(Timestamp(0), |entry| entry.time);
            model.returnable(caller, payment, now) == *found
        }
        (
            &Query::Returns {
                payment,
                after,
                limit,
            },
            Found::Returns(found, returns),
        ) => {
            let now = log.last().map_or(Timestamp(0), |entry| entry.time);
            let paid_at = found.map(|it| it.original.position);
            let mut sum = 0;
            let all = log
                .iter()
                .filter_map(|entry| match accepted_transfer(entry)? {
                    Transfer {
                        kind: TransferKind::Return { original, .. },
                        amount,
                        ..
                    } if Some(original.position) == paid_at => {
                        sum += amount;
                        Some((sum - amount, shown_to(caller, entry)))
                    }
                    _ => None,
                });
            let is_indexed = |it: &Entry| {
                model
                    .masked_from(log)
                    .is_some_and(|first| first <= it.position)
            };
            let page = all
                .skip_while(|it| it.0 != after)
                .map(|it| it.1)
                .take_while(is_indexed)
                .take(limit);
            model.returnable(caller, payment, now) == *found && page.eq(returns.iter().cloned())
        }
        (
            &Query::Receipt {
                of: ReceiptOf::Transfer(sender, id),
                ..
            },
            _,
        ) if model.is_contested(id) => {
            contested::is_receipt(model, log, caller, (sender, id), found)
        }
        (&Query::Receipt { of, .. }, _) => is_receipt(model, log, caller, of, found),
        // Any proof is accepted here, because `receipts.rs` checks it against the whole log. The
        // proof may cover entries after the answer's position, which `log` does not include.
        (Query::Consistency { .. }, Found::Consistency(_)) => true,
        (Query::Consistency { .. }, Found::NoProof(reason)) => {
            matches!(
                reason,
                NoProof::LevelTooLow | NoProof::NoTree | NoProof::BeyondTree(_)
            )
        }
        (Query::Approvals, Found::Approvals(found, _)) => model
            .approvals
            .agrees_with(found, log.last().map_or(Timestamp(0), |it| it.time)),
        (Query::Restores, Found::Restores(restores)) => restores.is_closed() == model.is_closed(),
        _ => false,
    }
}

/// Whether `found` is a right answer to `GetReceipt`.
fn is_receipt(model: &Model, log: &[Entry], caller: Caller, of: ReceiptOf, found: &Found) -> bool {
    let due = entry_for_receipt(model, log, caller, of);
    match found {
        Found::Receipt(found) => due.as_ref() == Some(&found.0),
        Found::NoProof(NoProof::NoEntry) => due.is_none(),
        &Found::NoProof(NoProof::BeforeTree(first)) => due.is_none_or(|it| it.position < first),
        _ => matches!(
            found,
            Found::NoProof(NoProof::LevelTooLow | NoProof::NoTree)
        ),
    }
}

/// The entry that `GetReceipt` must show, if any. A bank may have a receipt for what it sent, and
/// for what is in its feed, unless the leaf is from before level 4 and gives a private reason, or is from
/// before level 7 and has the terms on which another bank's account paid.
fn entry_for_receipt(model: &Model, log: &[Entry], caller: Caller, of: ReceiptOf) -> Option<Entry> {
    let position = match of {
        ReceiptOf::Position(position) => position,
        ReceiptOf::Transfer(sender, id) => {
            let found = look_up(model, log, caller, (Some(sender), None), false, &[id]);
            let may_be_retry = |it: &&Entry| {
                model.window.horizon.epochs > 0 && matches!(it.result, Some((_, Outcome::TooOld)))
            };
            found.first().filter(|it| !may_be_retry(it))?.position
        }
    };
    let entry = log.get((position.0 as usize).checked_sub(1)?)?;
    if entry.sender() == Some(caller) {
        return Some(entry.clone());
    }
    if is_accepted_transfer(entry) && is_loaded(entry) {
        return names(entry, |id| model.may_see(caller, id)).then(|| shown_to(caller, entry));
    }
    let is_revealing = caller != Caller::Operator
        && entry
            .result
            .is_some_and(|it| matches!(it.1 as u8, 8 | 9 | 11))
        && model.masked_from(log).is_none_or(|first| position < first);
    let transfer = entry.result.and_then(|it| it.0.as_transfer().copied());
    let has_others_terms =
        transfer.is_some_and(|it| it.terms != Terms::NONE && !model.may_see(caller, it.debit));
    let hides_terms_from = model.first_at(mendlog_base::Level::V7, log);
    let reveals_terms = caller != Caller::Operator
        && has_others_terms
        && hides_terms_from.is_none_or(|first| position < first);
    let shown = feed(model, std::slice::from_ref(entry), caller).pop();
    shown.filter(|_| !is_revealing && !reveals_terms)
}

/// The expected answer to `GetStatement`: up to `limit` of the account's accepted transfers, newest
/// first, each with the account's balance after it. Only transfers before position `before` and
/// within `times` are listed, but the balances count every earlier transfer.
fn statement(
    model: &Model,
    log: &[Entry],
    caller: Caller,
    account: AccountId,
    (before, times): (Option<Position>, &RangeInclusive<Timestamp>),
    limit: usize,
) -> Found {
    let Some(state) = model
        .account(account)
        .filter(|_| model.may_see(caller, account))
    else {
        return Found::NoAccount;
    };
    let mut balance = 0;
    let mut lines = Vec::new();
    for entry in log.iter().filter(|entry| names(entry, |id| id == account)) {
        let Some(transfer) = accepted_transfer(entry).filter(|it| it.kind != TransferKind::Note)
        else {
            continue;
        };
        if moves_money(transfer) {
            let sign = if transfer.debit == account { -1 } else { 1 };
            balance += sign * transfer.amount as i64;
        }
        if times.contains(&shown_time(entry)) && before.is_none_or(|before| entry.position < before)
        {
            lines.push((shown_to(caller, entry), balance));
        }
    }
    let (entries, balances) = lines.into_iter().rev().take(limit).unzip();
    Found::Statement(state, entries, balances)
}

/// The expected answer to `ListAccounts`.
fn account_list(
    model: &Model,
    log: &[Entry],
    caller: Caller,
    bank: Option<BankId>,
    after: Option<AccountId>,
    limit: usize,
) -> Found {
    if caller != Caller::Operator && bank.is_some_and(|bank| Caller::Bank(bank) != caller) {
        return Found::Accounts(Vec::new());
    }
    let owner = bank.map_or(caller, Caller::Bank);
    let opened = log.iter().filter_map(|entry| match entry.result {
        Some((Operation::Account(account), Outcome::Accepted)) => Some(account.id),
        _ => None,
    });
    let mut list = opened.filter(|&id| model.may_see(owner, id));
    if after.is_some_and(|after| !list.any(|id| id == after)) {
        return Found::NoAccount;
    }
    Found::Accounts(
        list.take(limit)
            .filter_map(|id| model.account(id))
            .collect(),
    )
}

fn placed_hold(entry: &Entry) -> Option<PlacedHold> {
    let transfer = accepted_transfer(entry)?;
    Some(PlacedHold {
        position: entry.position,
        sender: entry.sender()?,
        id: transfer.id,
        debit: transfer.debit,
        credit: transfer.credit,
        amount: transfer.amount,
        deadline: deadline_of(transfer, entry.time)?,
        is_firm: transfer.kind.is_firm(),
    })
}

/// The entry that closed a hold: the first accepted post, void or expiry after the hold that has
/// the hold's ID and accounts.
fn closed_by(log: &[Entry], hold: PlacedHold) -> Option<&Entry> {
    let name = (Some(hold.id), hold.debit, hold.credit);
    log[hold.position.0 as usize..].iter().find(|entry| {
        accepted_transfer(entry).is_some_and(|it| (it.kind.closes(), it.debit, it.credit) == name)
    })
}

fn accepted_transfer(entry: &Entry) -> Option<Transfer> {
    match entry.result {
        Some((Operation::Transfer(transfer), Outcome::Accepted)) => Some(transfer),
        _ => None,
    }
}

/// Whether `forgotten` leads a caller to every payment under a random ID that has been forgotten.
fn covers_forgotten_uses(
    model: &Model,
    log: &[Entry],
    sender: Option<Caller>,
    id: TransferId,
    forgotten: &mendlog_state::ForgottenIds,
) -> bool {
    model.owners(id).iter().all(|&(owner, position)| {
        let entry = &log[position.0 as usize - 1];
        let is_lost = position <= model.window.horizon.position
            && !model.keeps(id, position)
            && super::id_window::date_in(id).is_none()
            && sender.is_none_or(|it| it == owner || is_sent_for(model, entry, it))
            && matches!(entry.result, Some((_, Outcome::Accepted)));
        let mut times = forgotten.times.iter();
        !is_lost || forgotten.epochs > 0 && times.any(|times| times.contains(&entry.time))
    })
}

/// Whether, from level 5, the operator's `entry` shares its ID with `bank`.
pub(super) fn is_sent_for(model: &Model, entry: &Entry, bank: Caller) -> bool {
    let transfer = entry.result.and_then(|it| it.0.as_transfer().copied());
    model.level() >= mendlog_base::Level::V5
        && entry.sender() == Some(Caller::Operator)
        && bank != Caller::Operator
        && transfer.is_some_and(|it| it.kind.closes().is_none() && model.may_see(bank, it.debit))
}

/// An entry as a look-up shows it. Of what the operator sent for it, a bank sees the outcome that it
/// would have been told itself. That never has another bank's standing in it, or the lack of an approval.
pub(super) fn looked_up(model: &Model, caller: Caller, entry: &Entry) -> Entry {
    let mut shown = shown_to(caller, entry);
    if let Some((operation @ Operation::Transfer(transfer), outcome)) = entry.result
        && is_sent_for(model, entry, caller)
        && !matches!(outcome as u8, 41 | 42)
    {
        if !matches!(outcome as u8, 16..=18) || model.may_see(caller, transfer.credit) {
            shown.result = entry.result;
        } else {
            let told = model.told_to_payer.get(&entry.position).copied();
            shown.result = Some((operation, told.unwrap_or(Outcome::CounterpartyUnavailable)));
        }
    }
    shown
}

fn id_of(entry: &Entry) -> Option<TransferId> {
    Some(entry.result?.0.as_transfer()?.id)
}

/// Whether `found` is a right answer to `GetTransfers`.
fn is_look_up(
    model: &Model,
    log: &[Entry],
    caller: Caller,
    (sender, times): (Option<Caller>, Option<&RangeInclusive<Timestamp>>),
    include_kept: bool,
    ids: &[TransferId],
    found: &[Entry],
) -> bool {
    let (shared_ids, other_ids): (Vec<_>, Vec<_>) =
        ids.iter().partition(|&&it| model.is_contested(it));
    let is_shared = |it: &Entry| id_of(it).is_some_and(|id| shared_ids.contains(&id));
    let (shared, others): (Vec<_>, Vec<_>) = found.iter().cloned().partition(is_shared);
    let search = (sender, times);
    others == look_up(model, log, caller, search, include_kept, &other_ids)
        && contested::is_look_up(
            model,
            log,
            caller,
            search,
            include_kept,
            &shared_ids,
            &shared,
        )
}

/// The expected answer to `GetTransfers`, for IDs that are not contested.
fn look_up(
    model: &Model,
    log: &[Entry],
    caller: Caller,
    (sender, times): (Option<Caller>, Option<&RangeInclusive<Timestamp>>),
    include_kept: bool,
    ids: &[TransferId],
) -> Vec<Entry> {
    let mut answer = Vec::new();
    for (nth, &id) in ids.iter().enumerate() {
        let at = |position: Position| &log[position.0 as usize - 1];
        let has = |position, outcome| at(position).result.is_some_and(|it| it.1 == outcome);
        let owner = sender.unwrap_or(caller);
        let is_held_for = |position| {
            times.is_none()
                && position <= model.window.horizon.position
                && model.open_hold(Caller::Operator, id) == Some(position)
                && is_sent_for(model, at(position), owner)
        };
        let is_in_use = |position, include_kept: bool| {
            position > model.window.horizon.position
                || include_kept && model.keeps(id, position)
                || model.open_hold(owner, id) == Some(position)
                || is_held_for(position)
        };
        let is_searched = |&(_, position): &(Caller, Position)| match times {
            Some(times) => is_searched_during(model, at(position), times),
            None => is_in_use(position, include_kept),
        };
        let searched = model.owners(id).iter().copied().filter(is_searched);
        let (lost, owners): (Vec<_>, Vec<_>) =
            searched.partition(|it| has(it.1, Outcome::DuplicateId));
        let is_own = |it: &(Caller, Position)| {
            it.0 == owner || model.took_for(Owner::Sender(owner), id, it.1) || is_held_for(it.1)
        };
        let has_own = times.is_none() && owners.iter().any(is_own);
        let only = sender.or(has_own.then_some(caller));
        // What the operator sent for a bank below level 5, or without TLS, stands in for that bank's own entry.
        let is_early = |it| {
            (it < model.window.carried.end || it <= model.old_ids.unshared_through)
                && is_sent_for(model, at(it), owner)
        };
        let stands_in = |it| is_early(it) && !has_own && (times.is_none() || owner == caller);
        let mut found = BTreeSet::new();
        for &(sent_by, position) in &owners {
            let entry = at(position);
            let was_theirs = |id| model.may_see(caller, id) && model.opened_at[&id] <= position;
            let is_wanted =
                only.is_some() || is_accepted_transfer(entry) || is_sent_for(model, entry, caller);
            let is_later_leg = model.loading.later_legs.contains(&position) && sender.is_some();
            let is_for = |it| {
                it == sent_by && !is_later_leg || model.took_for(Owner::Sender(it), id, position)
            };
            if (only.is_none_or(is_for) || stands_in(position) || is_held_for(position))
                && (caller == Caller::Operator
                    || caller == sent_by
                    || names(entry, was_theirs) && is_wanted)
            {
                found.insert(position);
            }
        }
        // A bank that lost the ID to the operator is shown its earlier uses, or else that loss.
        if owner == caller
            && lost.iter().any(|it| it.0 == caller)
            && (times.is_none() || sender.is_some())
        {
            let at_any_age = include_kept || times.is_some();
            let uses = model
                .owners(id)
                .iter()
                .filter(|it| it.0 == caller || is_early(it.1));
            let uses = uses
                .map(|it| it.1)
                .filter(|&it| !has(it, Outcome::DuplicateId));
            let mut firsts = Vec::from_iter(uses.clone().filter(|&it| is_in_use(it, at_any_age)));
            if firsts.is_empty() && at_any_age {
                firsts.extend(uses.filter(|&it| !has(it, Outcome::TooOld)));
            }
            if firsts.is_empty() && at_any_age && sender.is_some() {
                firsts.extend(lost.iter().filter(|it| it.0 == caller).map(|it| it.1));
            }
            found.extend(firsts);
        }
        let found = Vec::from_iter(found.into_iter().map(|it| looked_up(model, caller, at(it))));
        if found.len() == 1 || !ids[..nth].contains(&id) {
            answer.extend(found);
        }
    }
    answer
}

/// Returns an entry as `caller` may see it. In another sender's entry, a bank sees who the sender
/// is. It does not see the client ID or the request number, nor that a lack of funds, a freeze, a
/// suspension or a limit caused a refusal, nor a transfer's terms.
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
    let is_own = caller == Caller::Operator || entry.sender() == Some(caller);
    let mut result = entry.result;
    if let Some((Operation::Transfer(transfer), _)) = &mut result
        && !is_own
    {
        transfer.terms = Terms::NONE;
    }
    let result = result.map(|(operation, outcome)| match outcome as u8 {
        8 | 9 | 11 | 16..=18 | 23..=25 | 28.. if !is_own => {
            (operation, Outcome::CounterpartyUnavailable)
        }
        _ => (operation, outcome),
    });
    // A refused transfer delivers no attachment.
    let mut annex = entry.annex.get();
    if !is_own && accepted_transfer(entry).is_none() {
        annex.attachment = &[];
    }
    Entry {
        request,
        result,
        annex: annex.into(),
        ..entry.clone()
    }
}

/// The entries in `stretch`, a range of the log, that belong in a caller's feed. The operator's
/// feed has every entry. A bank's feed has the transfers and account openings, accepted or not,
/// that name an account which the bank owned when the entry was logged. It lacks other senders'
/// refused openings, and loaded transfers.
pub(crate) fn feed(model: &Model, stretch: &[Entry], caller: Caller) -> Vec<Entry> {
    let is_due = |entry: &&Entry| {
        let was_theirs = |id| model.may_see(caller, id) && model.opened_at[&id] <= entry.position;
        let is_private = entry.sender() != Some(caller)
            && matches!(entry.result, Some((Operation::Account(_), it)) if it != Outcome::Accepted);
        caller == Caller::Operator || names(entry, was_theirs) && !is_private && !is_loaded(entry)
    };
    stretch
        .iter()
        .filter(is_due)
        .map(|entry| shown_to(caller, entry))
        .collect()
}

pub(super) fn is_loaded(entry: &Entry) -> bool {
    matches!(entry.result, Some((Operation::Transfer(it), _)) if it.loaded)
}

/// Whether an entry passes a search's filter, as `ledger.proto` describes it.
fn is_sought(filter: &mendlog_state::TransferFilter, entry: &Entry) -> bool {
    let Some((Operation::Transfer(transfer), outcome)) = entry.result else {
        return false;
    };
    let amount = match transfer.terms.up_to {
        Some(most) if outcome == Outcome::Proposed => most.get(),
        _ => transfer.amount,
    };
    let part = filter.reference_part.to_ascii_lowercase();
    filter
        .account
        .is_none_or(|it| [transfer.debit, transfer.credit].contains(&it))
        && ["", entry.reference()].contains(&&*filter.reference)
        && entry.reference().to_ascii_lowercase().contains(&part)
        && filter.amounts.contains(&amount)
        && filter.times.contains(&shown_time(entry))
        && (outcome == Outcome::Accepted || !filter.accepted_only)
}

fn is_accepted_transfer(entry: &Entry) -> bool {
    accepted_transfer(entry).is_some()
}

fn names(entry: &Entry, wanted: impl Fn(AccountId) -> bool) -> bool {
    match entry.result {
        Some((_, Outcome::Proposed)) => false,
        Some((Operation::Account(account), _)) => wanted(account.id),
        Some((Operation::Transfer(transfer), _)) => {
            wanted(transfer.debit) || wanted(transfer.credit)
        }
        Some((Operation::Control(_), _)) | None => false,
    }
}

/// Whether a look-up of a range of times covers an entry: it was logged then, or it was logged
/// earlier, and allowed a date that is over an hour ahead and not before that range.
fn is_searched_during(model: &Model, entry: &Entry, times: &RangeInclusive<Timestamp>) -> bool {
    let judged = entry.result.filter(|it| it.1 != Outcome::TooOld);
    let date = judged.and_then(|(operation, _)| {
        let transfer = operation.as_transfer()?;
        let in_id = super::id_window::date_in(transfer.id);
        let in_id = in_id.filter(|&it| model.window.may_have_allowed(it, entry.time));
        transfer.created_at.max(in_id)
    });
    let is_allowed = date > Some(entry.time + crate::seconds(3600));
    times.contains(&entry.time)
        || times.contains(&shown_time(entry))
        || is_allowed && entry.time <= *times.end() && date >= Some(*times.start())
}
