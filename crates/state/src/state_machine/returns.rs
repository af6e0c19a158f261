//! Answers the queries for what a return needs, and for a payment's returns. A bank is shown only
//! payments that it sent or received.

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{Caller, Operation, Outcome, Transfer};
use mendlog_store::Damage;

use super::holds::look_up_forgotten;
use super::settlement::may_see;
use crate::index::Key;
use crate::reader::LogReader;
use crate::{Entry, Found, Returnable, StateMachine};

/// A payment, and what is known of its returns.
struct Payment {
    returnable: Returnable,
    /// When it becomes too old to return.
    deadline: Timestamp,
}

impl StateMachine {
    /// Answers [`Query::Returnable`](crate::Query::Returnable).
    pub(crate) fn returnable(
        &self,
        caller: Caller,
        at: Position,
    ) -> Result<(Position, Found), Damage> {
        let (position, payment) = self.payment(caller, at)?;
        Ok((position, Found::Returnable(payment.map(|it| it.returnable))))
    }

    /// Answers [`Query::Returns`](crate::Query::Returns).
    pub(crate) fn returns(
        &self,
        caller: Caller,
        at: Position,
        after: u64,
        limit: usize,
    ) -> Result<(Position, Found), Damage> {
        let (position, payment) = self.payment(caller, at)?;
        let Some(payment) = payment else {
            return Ok((position, Found::Returns(None, Vec::new())));
        };
        let mut entries = self.read(position, |reader| {
            returns_of(reader, &payment, after, limit)
        })?;
        Entry::screen(&mut entries, caller);
        Ok((position, Found::Returns(Some(payment.returnable), entries)))
    }

    /// The payment that was made by the entry `at`, or by the post of the hold there.
    fn payment(&self, caller: Caller, at: Position) -> Result<(Position, Option<Payment>), Damage> {
        let (position, paid) = self.paying_entry(caller, at)?;
        let Some((entry, payment)) = paid else {
            return Ok((position, None));
        };
        let (position, mut found) = self.with_ledger(|ledger| {
            let owns = |account| {
                ledger
                    .bank_of(account)
                    .is_some_and(|bank| may_see(caller, bank))
            };
            let original = ledger.original(&payment, entry.position, entry.shown_time());
            (owns(payment.debit) || owns(payment.credit)).then_some(Payment {
                returnable: Returnable {
                    original,
                    debit: payment.credit,
                    credit: payment.debit,
                    remaining: payment.amount.saturating_sub(ledger.returned(&original)),
                },
                deadline: ledger.return_deadline(&original),
            })
        });
        // If the payment is too old to return, report that nothing remains. The ledger no longer
        // keeps the total returned for such a payment, so without this check the whole amount would
        // seem to remain.
        if let Some(found) = &mut found {
            let last = self.read(position, |reader| entry_at(reader, position))?;
            if last.is_none_or(|last| last.time >= found.deadline) {
                found.returnable.remaining = 0;
            }
        }
        Ok((position, found))
    }

    /// The entry that moved the money, and its transfer with the ID of the entry `at`.
    fn paying_entry(
        &self,
        caller: Caller,
        at: Position,
    ) -> Result<(Position, Option<(Entry, Transfer)>), Damage> {
        let mut position = self.position();
        if !(Position(1)..=position).contains(&at) {
            return Ok((position, None));
        }
        let mut entry = self.read(position, |reader| entry_at(reader, at))?;
        let Some(first) = entry.as_ref().and_then(accepted_transfer) else {
            return Ok((position, None));
        };
        if first.kind.timeout_seconds().is_some()
            && let (later, Found::Holds(mut holds)) = self.holds(caller, &[at])?
        {
            position = later;
            entry = holds.pop().and_then(|hold| hold.closed_by);
        }
        let paying = entry
            .as_ref()
            .and_then(accepted_transfer)
            .filter(|it| it.kind.is_returnable());
        Ok((
            position,
            entry.zip(paying.map(|it| Transfer { id: first.id, ..it })),
        ))
    }
}

/// Up to `limit` of a payment's returns, from the one that followed returns of `earlier` in all.
fn returns_of(
    reader: &LogReader,
    payment: &Payment,
    mut earlier: u64,
    limit: usize,
) -> Result<Vec<Entry>, Damage> {
    let Returnable {
        original,
        remaining,
        ..
    } = payment.returnable;
    let mut entries = Vec::<Entry>::new();
    while earlier < original.amount - remaining && entries.len() < limit {
        let key = Key::payment_return(original.position, earlier);
        let mut found = reader.look_up(&[key])?[0];
        if found.is_none() {
            let previous = entries.last().map_or(original.position, |it| it.position);
            found = look_up_forgotten(reader, key, previous, payment.deadline)?;
        }
        let Some(position) = found.filter(|&it| it <= reader.position) else {
            break;
        };
        let entry = reader
            .entries(&[(position, Some(Outcome::Accepted))])?
            .pop();
        let Some(transfer) = entry.as_ref().and_then(accepted_transfer) else {
            break;
        };
        earlier += transfer.amount;
        entries.extend(entry);
    }
    Ok(entries)
}

/// The entry's transfer, if it has one that was accepted.
pub(super) fn accepted_transfer(entry: &Entry) -> Option<Transfer> {
    match entry.result {
        Some((Operation::Transfer(transfer), Outcome::Accepted)) => Some(transfer),
        _ => None,
    }
}

/// Reads one applied entry, with its outcome.
pub(super) fn entry_at(reader: &LogReader, position: Position) -> Result<Option<Entry>, Damage> {
    let outcome = reader.record(position)?.outcome();
    Ok(reader.entries(&[(position, outcome)])?.pop())
}
