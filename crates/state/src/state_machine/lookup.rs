//! Finds transfers by their IDs, for [`Query::Transfers`](crate::Query) and `TransfersFrom`.
//!
//! Each sender has its own namespace of IDs, so one ID can match several entries. A query that
//! names the sender gets only that sender's entry. A query that names no sender gets the caller's
//! own entry if there is one, and otherwise all matching entries that the caller may see. Because
//! all matches are returned, a bank cannot hide another bank's payment by using the same ID first.
//! No query follows an ID from the namespace that it names into another.
//!
//! Both of those queries search the ID window, and `TransfersOrKept` adds the undated IDs from before
//! it. `TransfersDuring` searches a range of time instead.
//! A sender may have reused an ID within that range, so the query returns every use that the caller
//! may see.

mod shared;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{
    AllowedDates, BankId, Caller, Ledger, MAX_DATE_LEAD, MAX_ITEMS, Operation, Outcome, TransferId,
    WindowState,
};
use mendlog_store::Damage;

use crate::index::{AnyBankKey, Key};
use crate::reader::LogReader;
use crate::{Entry, ForgottenIds, Found, StateMachine};

impl StateMachine {
    /// Answers `caller`'s look-up of transfer IDs in the ID window, and if `include_kept` is true
    /// also among the IDs that are kept for good.
    pub(crate) fn transfers(
        &self,
        caller: Caller,
        sender: Option<Caller>,
        ids: &[TransferId],
        include_kept: bool,
    ) -> Result<(Position, Found), Damage> {
        let owner = sender.unwrap_or(caller);
        let (position, (horizon, old_holds, placed_for, forgotten)) = self.with_ledger(|ledger| {
            let forgotten = include_kept.then(|| {
                (
                    shared::forgotten_times(ledger, (caller, sender)),
                    ledger.keeps_ids_since(),
                    ledger.may_need_checked_ids(caller),
                    ledger.has_unchecked_early_ids(),
                )
            });
            (
                ledger.window().horizon,
                old_holds(ledger, owner, ids, include_kept),
                old_holds_placed_for(ledger, owner, ids),
                forgotten,
            )
        });
        let window = horizon.epochs..u32::MAX;
        let mut lost = Vec::new();
        let mut not_own = Vec::new();
        let mut candidates = Vec::from_iter(placed_for.values().copied());
        let in_index = self.read(position, |it| {
            owners(it, window.clone(), include_kept, owner, ids)
        })?;
        let holds = ids.iter().map(|id| old_holds.get(id).copied());
        let own = Vec::from_iter(holds.zip(in_index).map(|(hold, it)| hold.or(it)));
        let duplicates = self.duplicates_among(position, own.iter().flatten().copied())?;
        for (&id, &own) in ids.iter().zip(&own) {
            match own {
                Some(own) if !duplicates.contains(&own) => candidates.push(own),
                None if placed_for.contains_key(&id) => {}
                duplicate => {
                    lost.extend(duplicate);
                    not_own.push(id);
                }
            }
        }
        if sender.is_none() && caller == Caller::Operator {
            let own = ids.iter().copied().zip(own);
            candidates.extend(self.loaded_legs(position, window.clone(), include_kept, own)?);
        }
        let mut visible = Vec::new();
        if owner != Caller::Operator {
            let scope = (window.clone(), include_kept);
            candidates.extend(self.sent_before_raise(position, owner, scope.clone(), &not_own)?);
            if owner == caller {
                visible = self.first_uses(position, caller, scope, lost)?;
                visible.retain(|it| !is_duplicate(it) || include_kept && sender.is_some());
            }
        }
        if sender.is_none() {
            candidates.extend(self.read(position, |reader| {
                all_owners(reader, window.clone(), include_kept, not_own.clone())
            })?);
        }
        let found = self.visible_at(position, caller, sender, candidates)?;
        visible.extend(found.into_iter().filter(|it| !is_duplicate(it)));
        visible.sort_by_key(|entry| entry.position);
        visible.dedup_by_key(|entry| entry.position);
        let entries = in_order_asked(visible, ids);
        let Some((times, kept_since, may_need_checks, has_unchecked_early_ids)) = forgotten else {
            return Ok((position, Found::Transfers(entries, horizon)));
        };
        let epochs = self.read(position, |reader| {
            let ranges = times
                .iter()
                .flat_map(|it| epochs_during(reader, horizon.epochs, it));
            Ok(ranges.filter(|it| it.start < horizon.epochs).count() as u32)
        })?;
        let forgotten = ForgottenIds {
            times,
            epochs,
            kept_since,
            may_need_checks,
            has_unchecked_early_ids,
        };
        Ok((
            position,
            Found::TransfersOrKept(entries, horizon, forgotten),
        ))
    }

    /// The loaded entries of each ID whose use by the operator, which is in `own`, was loaded. The operator has sent
    /// every leg of such a payment, but only the first has its key.
    fn loaded_legs(
        &self,
        position: Position,
        epochs: Range<u32>,
        include_kept: bool,
        own: impl Iterator<Item = (TransferId, Option<Position>)> + Clone,
    ) -> Result<Vec<Position>, Damage> {
        self.read(position, |reader| {
            let Some(loaded) = (reader.loading)().stretches().last().copied() else {
                return Ok(Vec::new());
            };
            let own = own
                .clone()
                .filter(|it| it.1.is_some_and(|at| at <= loaded.last));
            let ids = Vec::from_iter(own.map(|it| it.0));
            let mut legs = all_owners(reader, epochs.clone(), include_kept, ids)?;
            legs.retain(|&it| it <= loaded.last);
            Ok(legs)
        })
    }

    /// The positions in `epochs` that a search of a range of time must read.
    pub(super) fn candidates_during(
        &self,
        position: Position,
        (caller, sender): (Caller, Option<Caller>),
        epochs: Range<u32>,
        ids: &[TransferId],
    ) -> Result<Vec<Position>, Damage> {
        let mut positions = self.read(position, |it| {
            candidates_in(it, epochs.clone(), false, sender, ids)
        })?;
        if sender == Some(caller) && caller != Caller::Operator {
            positions.extend(self.sent_before_raise(position, caller, (epochs, false), ids)?);
        }
        Ok(positions)
    }

    /// The positions of the loaded transfers that may have these IDs and a time in `times`. Their keys are
    /// kept for good, and the epochs' own times say nothing of them.
    pub(super) fn loaded_candidates(
        &self,
        position: Position,
        sender: Option<Caller>,
        ids: &[TransferId],
        times: &RangeInclusive<Timestamp>,
    ) -> Result<Vec<Position>, Damage> {
        self.read(position, |reader| {
            let last = (reader.loading)().stretches().last().copied();
            let Some(last) = last.filter(|it| it.latest >= *times.start()) else {
                return Ok(Vec::new());
            };
            let window = reader.catalog.horizon_epochs..u32::MAX;
            let mut positions = candidates_in(reader, window, true, sender, ids)?;
            positions.retain(|&it| it <= last.last);
            Ok(positions)
        })
    }

    /// The entries that a search of `times` finds, given its [candidates](Self::candidates_during).
    pub(super) fn found_during(
        &self,
        position: Position,
        (caller, sender): (Caller, Option<Caller>),
        times: &RangeInclusive<Timestamp>,
        candidates: Vec<Position>,
    ) -> Result<Vec<Entry>, Damage> {
        let mut found = self.visible_at(position, caller, sender, candidates)?;
        let is_senders = |it: &Entry| {
            sender.is_none()
                || it.sender() == sender
                || self.sent_for(it) == sender
                || is_loaded_closing(it)
        };
        let (_, allowed) = self.with_ledger(|it| it.window().allowed);
        found.retain(|it| {
            is_during(it, times, allowed) && (caller == Caller::Operator || is_senders(it))
        });
        let lost = found.iter().filter(|it| self.may_have_lost(it));
        let lost = Vec::from_iter(lost.map(|it| it.position));
        found.retain(|it| !is_duplicate(it));
        if caller != Caller::Operator && sender == Some(caller) && !lost.is_empty() {
            let horizon = self.read(position, |it| Ok(it.catalog.horizon_epochs))?;
            found.extend(self.first_uses(position, caller, (horizon..u32::MAX, true), lost)?);
        }
        found.sort_by_key(|entry| entry.position);
        found.dedup_by_key(|entry| entry.position);
        Ok(found)
    }

    /// Answers `caller`'s look-up of transfer IDs among the entries that were logged within
    /// `times`.
    pub(crate) fn transfers_during(
        &self,
        caller: Caller,
        sender: Option<Caller>,
        ids: &[TransferId],
        times: &RangeInclusive<Timestamp>,
    ) -> Result<(Position, Found), Damage> {
        let (position, window) = self.with_ledger(|ledger| ledger.window());
        let horizon = window.horizon;
        let searched = searched_times(window, times);
        let mut candidates = self.loaded_candidates(position, sender, ids, times)?;
        for epochs in self.read(position, |it| {
            Ok(epochs_during(it, horizon.epochs, &searched))
        })? {
            candidates.extend(self.candidates_during(position, (caller, sender), epochs, ids)?);
        }
        let visible = self.found_during(position, (caller, sender), times, candidates)?;
        Ok((
            position,
            Found::Transfers(in_order_asked(visible, ids), horizon),
        ))
    }

    /// Like [`entries_at`], but reads no outcome that the statement index has in memory.
    fn found_entries(
        &self,
        reader: &LogReader,
        positions: &[Position],
    ) -> Result<Vec<Entry>, Damage> {
        let index = &self.shared.statement_index;
        let (accepted, others): (Vec<_>, Vec<_>) =
            positions.iter().partition(|&&it| index.shows_accepted(it));
        let records = reader.scattered_records(&others)?;
        let others = others
            .into_iter()
            .zip(records)
            .map(|(it, record)| (it, record.outcome()));
        let accepted = accepted.into_iter().map(|it| (it, Some(Outcome::Accepted)));
        let mut wanted = Vec::from_iter(accepted.chain(others));
        wanted.sort_by_key(|&(position, _)| position);
        reader.entries(&wanted)
    }

    /// Reads the entries at the `candidates` positions, and returns those that `caller` may see.
    fn visible_at(
        &self,
        position: Position,
        caller: Caller,
        sender: Option<Caller>,
        mut candidates: Vec<Position>,
    ) -> Result<Vec<Entry>, Damage> {
        candidates.sort_unstable();
        candidates.dedup();
        let is_shared = |entry: &Entry| sender.is_some() && entry.is_operators_import_marker();
        let mut visible = Vec::new();
        // Filter in chunks, to bound memory: there can be a candidate for every ID at every bank.
        for candidates in candidates.chunks(MAX_ITEMS) {
            let entries = self.read(position, |reader| self.found_entries(reader, candidates))?;
            // Always show the caller its own entries, even if they name none of its accounts, so
            // that it can learn the outcome for each of its IDs.
            let (mut own, others): (Vec<_>, Vec<_>) = entries
                .into_iter()
                .partition(|entry| entry.sender() == Some(caller) || is_shared(entry));
            let (mut for_caller, mut others): (Vec<_>, Vec<_>) = others
                .into_iter()
                .partition(|it| self.sent_for(it) == Some(caller));
            if sender.is_none() && caller != Caller::Operator {
                // Hide other senders' refused transfers. Otherwise any bank could plant entries in
                // another bank's results, at no cost, by sending invalid transfers that name that
                // bank's accounts.
                others.retain(|entry| matches!(entry.result, Some((_, Outcome::Accepted))));
            }
            own.iter_mut().for_each(|entry| entry.redact_for(caller));
            visible.extend(own);
            visible.extend(self.visible_entries(position, caller, others)?);
            let in_feed = self.visible_entries(position, caller, for_caller.clone())?;
            let in_feed = BTreeSet::from_iter(in_feed.iter().map(|it| it.position));
            for_caller.retain(|it| in_feed.contains(&it.position));
            visible.extend(self.shown_to_payer(position, caller, for_caller)?);
        }
        Ok(visible)
    }
}

/// The holds from before the ID window that own any of these IDs of `sender`.
fn old_holds(
    ledger: &Ledger,
    sender: Caller,
    ids: &[TransferId],
    include_kept: bool,
) -> BTreeMap<TransferId, Position> {
    before_window(ledger, ids, |id| match include_kept {
        true => ledger.hold_owning(sender, id),
        false => ledger.open_hold(sender, id),
    })
}

/// The open holds from before the ID window that the operator has placed or loaded for `owner`, if that is a bank.
fn old_holds_placed_for(
    ledger: &Ledger,
    owner: Caller,
    ids: &[TransferId],
) -> BTreeMap<TransferId, Position> {
    before_window(ledger, ids, |id| match owner {
        Caller::Bank(bank) => ledger.operators_hold_for(bank, id),
        Caller::Operator => None,
    })
}

/// The IDs for which `find` gives a position before the ID window.
fn before_window(
    ledger: &Ledger,
    ids: &[TransferId],
    find: impl Fn(TransferId) -> Option<Position>,
) -> BTreeMap<TransferId, Position> {
    let horizon = ledger.window().horizon;
    let ids = ids.iter().filter(|_| horizon.epochs > 0);
    ids.filter_map(|&id| Some((id, find(id).filter(|&at| at <= horizon.position)?)))
        .collect()
}

/// Whether an entry has a key only because it lost a shared ID to the other sender.
fn is_duplicate(entry: &Entry) -> bool {
    matches!(entry.result, Some((_, Outcome::DuplicateId)))
}

/// Whether an entry is a loaded post or void, whose ID both its banks have.
fn is_loaded_closing(entry: &Entry) -> bool {
    matches!(entry.result, Some((Operation::Transfer(it), _)) if it.loaded && it.kind.closes().is_some())
}

/// Whether a search of `times` covers an entry. Callers search for a transfer from shortly before
/// its date, so one that was allowed a date far ahead counts as logged at any time up to that date.
/// A loaded transfer also counts at the time that it has kept.
fn is_during(entry: &Entry, times: &RangeInclusive<Timestamp>, allowed: AllowedDates) -> bool {
    let latest = allowed_date(entry, allowed).unwrap_or(entry.time);
    entry.time <= *times.end() && latest >= *times.start() || times.contains(&entry.shown_time())
}

/// The times at which the entries that a search of `times` [covers](is_during) can have been logged.
pub(super) fn searched_times(
    window: WindowState,
    times: &RangeInclusive<Timestamp>,
) -> RangeInclusive<Timestamp> {
    let mut since = *times.start();
    if since <= window.allowed.until {
        since.0 = since
            .0
            .saturating_sub(window.allowed.lead.as_nanos() as u64);
    }
    since..=*times.end()
}

/// A transfer's date, if only an `AllowDates` entry can have kept it from being too far ahead.
fn allowed_date(entry: &Entry, allowed: AllowedDates) -> Option<Timestamp> {
    let (operation, outcome) = entry.result?;
    let transfer = operation.as_transfer()?;
    // An ID is accepted with any date, but is then kept for good unless that date was allowed.
    let latest = allowed.until.min(entry.time + allowed.lead);
    let in_id = transfer.id.date().filter(|&it| it <= latest);
    let date = transfer.created_at.max(in_id)?;
    let was_judged = !matches!(outcome, Outcome::TooOld | Outcome::DuplicateId);
    (was_judged && date - entry.time > MAX_DATE_LEAD).then_some(date)
}

/// Returns the ranges of epochs to search for entries logged within `times`. Each epoch before the
/// ID window is a separate range, and the whole window is one range. Within one range, the index
/// has at most one entry for a given sender and transfer ID.
pub(super) fn epochs_during(
    reader: &LogReader,
    horizon: u32,
    times: &RangeInclusive<Timestamp>,
) -> Vec<Range<u32>> {
    let time_after = |epochs| reader.catalog.end_of_epochs(epochs).map(|end| end.time);
    let overlaps = |epochs: &Range<u32>| {
        time_after(epochs.start).is_some_and(|start| start <= *times.end())
            && time_after(epochs.end).is_none_or(|end| end >= *times.start())
    };
    let forgotten = (0..horizon).map(|epoch| epoch..epoch + 1);
    forgotten
        .chain(std::iter::once(horizon..u32::MAX))
        .filter(overlaps)
        .collect()
}

/// The positions of the entries with these IDs in these epochs, of one sender or of all.
fn candidates_in(
    reader: &LogReader,
    epochs: Range<u32>,
    include_kept: bool,
    sender: Option<Caller>,
    ids: &[TransferId],
) -> Result<Vec<Position>, Damage> {
    let Some(sender) = sender else {
        return all_owners(reader, epochs, include_kept, ids.to_vec());
    };
    let positions = owners(reader, epochs, include_kept, sender, ids)?;
    Ok(positions.into_iter().flatten().collect())
}

/// Fetches together what [`candidates_in`] will need from the archive, for each ID in its epoch.
pub(super) fn prefetch_candidates(
    reader: &LogReader,
    sender: Option<Caller>,
    ids: impl Iterator<Item = (u32, TransferId)>,
) {
    // All banks' keys for one ID are adjacent, so any bank stands for them all.
    let everyone = [Caller::Operator, Caller::Bank(BankId(0))];
    let senders = sender.as_ref().map_or(&everyone[..], std::slice::from_ref);
    reader.prefetch_look_ups(ids.flat_map(|(epoch, id)| {
        senders
            .iter()
            .map(move |&it| (epoch, Key::transfer(it, id)))
    }));
}

/// For each transfer ID, the position of the entry in these epochs with which the given sender used
/// that ID, if there is one.
pub(super) fn owners(
    reader: &LogReader,
    epochs: Range<u32>,
    include_kept: bool,
    sender: Caller,
    ids: &[TransferId],
) -> Result<Vec<Option<Position>>, Damage> {
    let keys: Vec<Key> = ids.iter().map(|&id| Key::transfer(sender, id)).collect();
    owners_of(reader, epochs, include_kept, &keys)
}

/// Like [`owners`], for any keys.
pub(super) fn owners_of(
    reader: &LogReader,
    epochs: Range<u32>,
    include_kept: bool,
    keys: &[Key],
) -> Result<Vec<Option<Position>>, Damage> {
    let mut owners = reader.look_up_in(epochs, keys)?;
    if include_kept {
        for (owner, kept) in owners.iter_mut().zip(reader.look_up_kept(keys)?) {
            *owner = owner.or(kept);
        }
    }
    Ok(owners)
}

/// The positions of every sender's entries with these IDs in these epochs, in no order.
fn all_owners(
    reader: &LogReader,
    epochs: Range<u32>,
    include_kept: bool,
    mut ids: Vec<TransferId>,
) -> Result<Vec<Position>, Damage> {
    ids.sort_unstable();
    ids.dedup();
    let of_operator = owners(reader, epochs.clone(), include_kept, Caller::Operator, &ids)?;
    let keys: Vec<AnyBankKey> = ids.into_iter().map(AnyBankKey::new).collect();
    let mut positions = reader.look_up_any_bank(epochs, &keys)?;
    if include_kept {
        positions.extend(reader.look_up_kept_any_bank(&keys)?);
    }
    positions.extend(of_operator.into_iter().flatten());
    Ok(positions)
}

/// Reads the entries at some ascending positions, with their outcomes.
pub(super) fn entries_at(reader: &LogReader, positions: &[Position]) -> Result<Vec<Entry>, Damage> {
    let outcomes = reader
        .scattered_records(positions)?
        .into_iter()
        .map(|record| record.outcome());
    reader.entries(&positions.iter().copied().zip(outcomes).collect::<Vec<_>>())
}

/// Orders the entries by the requested IDs. An ID with several entries is answered only at its
/// first occurrence, so that repeating it cannot multiply the answer's size.
pub(super) fn in_order_asked(mut entries: Vec<Entry>, ids: &[TransferId]) -> Vec<Entry> {
    entries.sort_by_cached_key(|entry| (id_of(entry), entry.position));
    let mut answered = BTreeSet::new();
    let mut answer = Vec::with_capacity(entries.len());
    for &id in ids {
        let start = entries.partition_point(|entry| id_of(entry) < Some(id));
        let count = entries[start..]
            .iter()
            .take_while(|entry| id_of(entry) == Some(id))
            .count();
        if count <= 1 || answered.insert(id) {
            answer.extend_from_slice(&entries[start..start + count]);
        }
    }
    answer
}

fn id_of(entry: &Entry) -> Option<TransferId> {
    match &entry.result {
        Some((Operation::Transfer(transfer), _)) => Some(transfer.id),
        _ => None,
    }
}
