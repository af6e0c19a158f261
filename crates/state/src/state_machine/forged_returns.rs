//! Compares a request's returns with the payments that they quote, before the request is logged.
//!
//! The ledger believes any payment that has a valid seal, since applying an entry may not read
//! history. But whoever can read a disk or the archive can derive the seals' key.

use mendlog_base::Position;
use mendlog_ledger::{Original, Request, Transfer, TransferKind};
use mendlog_store::Damage;

use super::returns::{accepted_transfer, entry_at};
use crate::{Entry, StateMachine};

impl StateMachine {
    /// The returns in `request` that the ledger could believe, although the applied log does not have
    /// their payments. A return that the ledger will refuse for its seal or its age costs no read.
    pub fn forged_returns(&self, request: &Request) -> Result<Vec<Transfer>, Damage> {
        let applied = self.position();
        let mut now = Default::default();
        if applied > Position(0)
            && let Some(last) = self.read(applied, |reader| entry_at(reader, applied))?
        {
            now = last.time;
        }
        let returns = Vec::from_iter(request.operations().filter_map(|operation| {
            let transfer = *operation.as_transfer()?;
            let TransferKind::Return { original, .. } = transfer.kind else {
                return None;
            };
            // The lock is taken for each return, so that a large request cannot hold up applying.
            let (_, may_believe) = self.with_ledger(|ledger| {
                ledger.may_believe(now, &original, transfer.credit, transfer.debit)
            });
            may_believe.then_some((original, transfer))
        }));

        let mut positions = Vec::from_iter(returns.iter().map(|(it, _)| it.position));
        positions.sort();
        positions.dedup();
        positions.retain(|it| (Position(1)..=applied).contains(it));
        let entries = self.read(applied, |reader| {
            let records = reader.scattered_records(&positions)?;
            let outcomes = records.iter().map(|it| it.outcome());
            reader.entries(&Vec::from_iter(positions.iter().copied().zip(outcomes)))
        })?;
        let forged = returns.iter().filter(|(original, transfer)| {
            let found = entries.binary_search_by_key(&original.position, |it| it.position);
            !found.is_ok_and(|nth| quotes(transfer, original, &entries[nth]))
        });
        Ok(forged.map(|it| it.1).collect())
    }
}

/// Whether `entry` is the payment that a return describes by its accounts and its `original`.
fn quotes(transfer: &Transfer, original: &Original, entry: &Entry) -> bool {
    accepted_transfer(entry).is_some_and(|payment| {
        payment.kind.is_returnable()
            && (payment.id == original.id || payment.kind.closes() == Some(original.id))
            && entry.shown_time() == original.time
            && payment.amount == original.amount
            && payment.debit == transfer.credit
            && payment.credit == transfer.debit
    })
}
