//! Finds out whether holds are still open, and which entries closed them, for
//! [`Query::Holds`](crate::Query).
//!
//! The ledger knows which holds are open. For a closed hold, the closing entry's position is
//! recorded in one of two places: in an [annotation](crate::annotations) if the closing entry comes
//! soon after the hold, and otherwise under a [key](Key::closing) in the index. Both are
//! archived with the log, so a hold of any age can be queried.

use std::collections::BTreeMap;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{BankId, Caller, Operation, Outcome, PlacedHold};
use mendlog_store::Damage;
use parking_lot::RwLockWriteGuard;

use super::balances::ITEMS_PER_TURN;
use super::lookup::entries_at;
use crate::index::Key;
use crate::reader::LogReader;
use crate::{Entry, Found, HoldStatus, StateMachine};

/// How many epochs' archived index runs are searched together for a hold's closing entry.
const PARALLEL_EPOCHS: usize = 16;

impl StateMachine {
    /// Answers `caller`'s query about the holds at some positions.
    pub(crate) fn holds(
        &self,
        caller: Caller,
        asked: &[Position],
    ) -> Result<(Position, Found), Damage> {
        let position = self.position();
        let mut positions = asked.to_vec();
        positions.retain(|it| (Position(1)..=position).contains(it));
        positions.sort_unstable();
        positions.dedup();
        let mut entries = self.read(position, |reader| entries_at(reader, &positions))?;
        entries.retain(|entry| placed_hold(entry).is_some());
        let entries = self.visible_entries(position, caller, entries)?;
        let holds: Vec<PlacedHold> = entries.iter().filter_map(placed_hold).collect();

        // Find which holds are closed now. More batches may have been applied since `position`, but
        // the answer is still right for `position`. A hold that is open now was also open then. A
        // hold that was closed after `position` is reported as open, because `closing_entries`
        // ignores later entries.
        let mut closed = Vec::new();
        for holds in holds.chunks(ITEMS_PER_TURN) {
            self.with_ledger(|ledger| {
                let is_closed =
                    |it: &&PlacedHold| ledger.open_hold(it.sender, it.id) != Some(it.position);
                closed.extend(holds.iter().filter(is_closed));
            });
        }
        let closings = self.read(position, |reader| closing_entries(reader, &closed))?;

        let status_at = |position: &Position| {
            let nth = holds
                .binary_search_by_key(position, |it| it.position)
                .ok()?;
            let mut closed_by = closings.get(position).cloned();
            closed_by.iter_mut().for_each(|it| it.redact_for(caller));
            Some(HoldStatus {
                hold: holds[nth],
                reference: entries[nth].reference().to_owned(),
                closed_by,
            })
        };
        let statuses = asked.iter().filter_map(status_at).collect();
        Ok((position, Found::Holds(statuses)))
    }

    /// Answers a query for the open holds in a bank's favour. The search for them releases the
    /// ledger after each turn.
    pub(crate) fn incoming_holds(
        &self,
        bank: BankId,
        after: (Timestamp, Position),
        limit: usize,
    ) -> (Position, Found) {
        let mut state = self.shared.state.write();
        loop {
            if let Some(holds) = state.ledger.list_incoming_holds(bank, after, limit) {
                return (state.position, Found::OpenHolds(holds));
            }
            RwLockWriteGuard::bump(&mut state);
        }
    }
}

/// The hold that an entry placed, if it is an accepted hold.
fn placed_hold(entry: &Entry) -> Option<PlacedHold> {
    let Some((Operation::Transfer(transfer), Outcome::Accepted)) = &entry.result else {
        return None;
    };
    Some(PlacedHold {
        position: entry.position,
        sender: entry.sender()?,
        id: transfer.id,
        debit: transfer.debit,
        credit: transfer.credit,
        amount: transfer.amount,
        deadline: transfer.deadline(entry.time)?,
        is_firm: transfer.kind.is_firm(),
    })
}

/// Maps the position of each of these holds to the entry that closed it, if that entry is at or
/// before the reader's position.
fn closing_entries(
    reader: &LogReader,
    holds: &[PlacedHold],
) -> Result<BTreeMap<Position, Entry>, Damage> {
    let keys: Vec<Key> = holds.iter().map(|it| Key::closing(it.position)).collect();
    let mut hold_closed_at = BTreeMap::new();
    for (hold, in_window) in holds.iter().zip(reader.look_up(&keys)?) {
        let mut found = in_window;
        if found.is_none() {
            found = reader.closed_soon(hold.position)?;
        }
        if found.is_none() {
            found = look_up_forgotten(
                reader,
                Key::closing(hold.position),
                hold.position,
                hold.deadline,
            )?;
        }
        let found = found.filter(|&position| position <= reader.position);
        hold_closed_at.extend(found.map(|position| (position, hold.position)));
    }
    let positions = hold_closed_at.keys();
    let wanted: Vec<_> = positions.map(|&it| (it, Some(Outcome::Accepted))).collect();
    let entries = reader.entries(&wanted)?;
    Ok(hold_closed_at.into_values().zip(entries).collect())
}

/// Searches the archived index runs for the entry that closed a hold or returned a payment, which
/// is after `first`. Most come either soon after it or near their deadline, so the epochs of those
/// two are searched first. The others are then searched in groups, which share their round trips.
pub(super) fn look_up_forgotten(
    reader: &LogReader,
    key: Key,
    first: Position,
    deadline: Timestamp,
) -> Result<Option<Position>, Damage> {
    let epochs = &reader.catalog.epochs;
    let placed = epochs.partition_point(|epoch| epoch.end.position < first) as u32;
    let due = epochs.partition_point(|epoch| epoch.end.time < deadline) as u32;
    let forgotten = placed..reader.catalog.horizon_epochs;
    let likely = [placed, due];
    let others = forgotten.clone().filter(|epoch| !likely.contains(epoch));
    let likely = likely.into_iter().filter(|epoch| forgotten.contains(epoch));
    let likely: Vec<u32> = likely.collect();
    let others: Vec<u32> = others.collect();
    for epochs in likely.chunks(1).chain(others.chunks(PARALLEL_EPOCHS)) {
        reader.prefetch_look_ups(epochs.iter().map(|&epoch| (epoch, key)));
        for &epoch in epochs {
            let found = reader.look_up_in(epoch..epoch + 1, &[key])?[0];
            if found.is_some() {
                return Ok(found);
            }
        }
    }
    Ok(None)
}
