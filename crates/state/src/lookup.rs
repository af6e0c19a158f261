//! Finding transfers by their IDs, for [`Query::Transfers`](crate::Query) and `TransfersFrom`.
//!
//! Each sender has its own IDs, so one ID can lead to several entries. A query that names the
//! sender gets that sender's entry alone. One that does not gets the caller's own entry if there is
//! one, and otherwise every other sender's that the caller may see. Nothing picks one of those over
//! another, so no bank can hide another's payment by using its ID first.

use std::collections::BTreeSet;

use mendlog_base::Position;
use mendlog_ledger::{Caller, MAX_ITEMS, Operation, Outcome, TransferId};
use mendlog_store::Damage;

use crate::index::{AnyBankKey, Key};
use crate::reader::LogReader;
use crate::{Entry, StateMachine};

impl StateMachine {
    /// The entries up to `position` that answer `caller`'s look-up, in the order of `ids`.
    pub(crate) fn transfers(
        &self,
        position: Position,
        caller: Caller,
        sender: Option<Caller>,
        ids: &[TransferId],
    ) -> Result<Vec<Entry>, Damage> {
        let candidates = self.read(position, |reader| candidates(reader, caller, sender, ids))?;
        let mut visible = Vec::new();
        // Filter in chunks, to bound memory: there can be a candidate for every ID at every bank.
        for candidates in candidates.chunks(MAX_ITEMS) {
            let entries = self.read(position, |reader| entries_at(reader, candidates))?;
            // A sender must see its own entry even if that names none of its accounts, to learn the
            // outcome for its ID.
            let (own, mut others): (Vec<_>, Vec<_>) = entries
                .into_iter()
                .partition(|entry| entry.sender() == Some(caller));
            if sender.is_none() && caller != Caller::Operator {
                // Hide other senders' refused transfers. Any bank could otherwise plant entries
                // that name any account, at no cost.
                others.retain(|entry| matches!(entry.result, Some((_, Outcome::Accepted))));
            }
            visible.extend(own);
            visible.extend(self.visible_entries(caller, others));
        }
        Ok(in_order_asked(visible, ids))
    }
}

/// Returns the positions of the entries that may answer a look-up, in ascending order.
fn candidates(
    reader: &LogReader,
    caller: Caller,
    sender: Option<Caller>,
    ids: &[TransferId],
) -> Result<Vec<Position>, Damage> {
    let look_up = |sender, ids: &[TransferId]| {
        reader.look_up(
            &ids.iter()
                .map(|&id| Key::transfer(sender, id))
                .collect::<Vec<_>>(),
        )
    };
    let owners = look_up(sender.unwrap_or(caller), ids)?;
    let mut positions: Vec<Position> = owners.iter().copied().flatten().collect();
    if sender.is_none() {
        let not_own = ids.iter().zip(&owners).filter(|(_, owner)| owner.is_none());
        let mut not_own: Vec<TransferId> = not_own.map(|(&id, _)| id).collect();
        not_own.sort_unstable();
        not_own.dedup();
        if caller != Caller::Operator {
            positions.extend(look_up(Caller::Operator, &not_own)?.into_iter().flatten());
        }
        let keys: Vec<AnyBankKey> = not_own.into_iter().map(AnyBankKey::new).collect();
        positions.extend(reader.look_up_any_bank(&keys)?);
    }
    positions.sort_unstable();
    positions.dedup();
    Ok(positions)
}

fn entries_at(reader: &LogReader, positions: &[Position]) -> Result<Vec<Entry>, Damage> {
    let outcomes = reader
        .scattered_records(positions)?
        .into_iter()
        .map(|record| record.outcome());
    reader.entries(&positions.iter().copied().zip(outcomes).collect::<Vec<_>>())
}

/// Orders the entries by the requested IDs. An ID with several entries is answered only at its
/// first occurrence, so that repeating it cannot multiply the answer's size.
fn in_order_asked(mut entries: Vec<Entry>, ids: &[TransferId]) -> Vec<Entry> {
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
