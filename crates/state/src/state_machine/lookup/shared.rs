//! What a look-up shows of an ID that a bank and the operator [share](crate::state_machine::shared_ids).
//!
//! Whoever is told that its ID is used must be able to find the entry that used it, at any age and
//! with its true outcome. Otherwise it would pay again under a new ID.

use std::ops::Range;

use mendlog_base::Position;
use mendlog_ledger::{
    AccountId, Caller, Operation, Outcome, Reference, Transfer, TransferId, TransferKind,
};
use mendlog_store::Damage;

use super::{entries_at, owners};
use crate::reader::LogReader;
use crate::{Entry, StateMachine};

impl StateMachine {
    /// The bank that shares an entry's ID, if the operator sent it for one.
    pub(super) fn sent_for(&self, entry: &Entry) -> Option<Caller> {
        let transfer = operators_transfer(entry).filter(|it| it.kind.closes().is_none())?;
        let (_, bank) = self.with_ledger(|it| it.sharing_bank(transfer.debit));
        bank.map(Caller::Bank)
    }

    /// The operator's entries from below level 5 that keep `bank` from using these IDs. Returns the
    /// positions of those that name its accounts, and the others with nothing but their IDs.
    pub(super) fn owners_from_before_raise(
        &self,
        position: Position,
        bank: Caller,
        window: Range<u32>,
        ids: &[TransferId],
    ) -> Result<(Vec<Position>, Vec<Entry>), Damage> {
        let (_, holds) = self.with_ledger(|ledger| {
            Vec::from_iter(
                ids.iter()
                    .filter_map(|&it| ledger.carried_hold(Caller::Operator, it)),
            )
        });
        let entries = self.read(position, |reader| {
            let mut early = operators_before_raise(reader, window.clone(), true, ids)?;
            early.extend(&holds);
            early.sort_unstable();
            early.dedup();
            entries_at(reader, &early)
        })?;
        let mut named = Vec::new();
        let mut hidden = Vec::new();
        for entry in entries {
            let Some(transfer) = operators_transfer(&entry) else {
                continue;
            };
            let (_, banks) = self.with_ledger(|ledger| {
                [transfer.debit, transfer.credit].map(|it| ledger.bank_of(it).map(Caller::Bank))
            });
            match transfer.kind.closes() {
                None if banks.contains(&Some(bank)) => named.push(entry.position),
                // Both senders log the markers of `mendlog import` under one ID.
                Some(_) if transfer.credit == AccountId(u64::MAX) => {}
                None | Some(_) => hidden.push(only_id(entry, transfer.id, bank)),
            }
        }
        Ok((named, hidden))
    }

    /// The positions in `epochs` at which the other sender may have used `ids` in the place of `sender`.
    pub(super) fn shared_candidates(
        &self,
        position: Position,
        sender: Option<Caller>,
        epochs: Range<u32>,
        ids: &[TransferId],
    ) -> Result<Vec<Position>, Damage> {
        match sender {
            None => return Ok(Vec::new()),
            Some(Caller::Bank(_)) => {
                return self.read(position, |it| {
                    operators_before_raise(it, epochs.clone(), false, ids)
                });
            }
            Some(Caller::Operator) => {}
        }
        // Only the operator's own repeat says which bank's payment it means.
        let repeats = self.read(position, |reader| {
            let window = reader.catalog.horizon_epochs..u32::MAX;
            let mut own = Vec::from_iter(
                owners(reader, window, true, Caller::Operator, ids)?
                    .into_iter()
                    .flatten(),
            );
            own.sort_unstable();
            own.dedup();
            entries_at(reader, &own)
        })?;
        let mut positions = Vec::new();
        for entry in &repeats {
            if let Some((Operation::Transfer(transfer), Outcome::TooOld | Outcome::DuplicateId)) =
                entry.result
                && let Some(bank) = self.sent_for(entry)
            {
                let owner = self.read(position, |it| {
                    owners(it, epochs.clone(), false, bank, &[transfer.id])
                })?;
                positions.extend(owner[0].filter(|&it| it < entry.position));
            }
        }
        Ok(positions)
    }

    /// Replaces each duplicate of the operator's with the bank's entry to which it lost its ID. Unless
    /// `may_search_archive`, one stays if the ledger has since forgotten that entry.
    pub(crate) fn follow_duplicates(
        &self,
        position: Position,
        entries: &mut [Entry],
        may_search_archive: bool,
    ) -> Result<(), Damage> {
        for entry in entries {
            let Some((Operation::Transfer(transfer), Outcome::DuplicateId)) = entry.result else {
                continue;
            };
            let Some(bank) = self.sent_for(entry) else {
                continue;
            };
            let (_, hold) = self.with_ledger(|it| it.hold_owning(bank, transfer.id));
            let is_earlier = |it: &Position| *it < entry.position;
            let first = self.read(position, |reader| {
                let horizon = reader.catalog.horizon_epochs;
                let mut owner = owners(reader, horizon..u32::MAX, true, bank, &[transfer.id])?[0]
                    .or(hold)
                    .filter(is_earlier);
                for epoch in (0..horizon).rev() {
                    if owner.is_some() || !may_search_archive {
                        break;
                    }
                    if reader
                        .catalog
                        .end_of_epochs(epoch)
                        .is_some_and(|it| is_earlier(&it.position))
                    {
                        owner = owners(reader, epoch..epoch + 1, false, bank, &[transfer.id])?[0]
                            .filter(is_earlier);
                    }
                }
                Ok(entries_at(reader, owner.as_slice())?.pop())
            })?;
            if let Some(first) = first {
                *entry = first;
            }
        }
        Ok(())
    }
}

fn operators_transfer(entry: &Entry) -> Option<Transfer> {
    let (operation, _) = entry
        .result
        .as_ref()
        .filter(|_| entry.sender() == Some(Caller::Operator))?;
    operation.as_transfer().copied()
}

/// The positions at which the operator used these IDs in `epochs`, before the raise to level 5.
fn operators_before_raise(
    reader: &LogReader,
    epochs: Range<u32>,
    include_kept: bool,
    ids: &[TransferId],
) -> Result<Vec<Position>, Damage> {
    let start = reader
        .catalog
        .end_of_epochs(epochs.start)
        .map(|it| it.position);
    let raise = reader.catalog.raise_to_level_5();
    let Some(raise) = raise.filter(|_| include_kept || start < raise) else {
        return Ok(Vec::new());
    };
    let owners = owners(reader, epochs, include_kept, Caller::Operator, ids)?;
    Ok(owners
        .into_iter()
        .flatten()
        .filter(|&it| it < raise)
        .collect())
}

/// What `bank` is shown of an entry that is not its business: only that the ID is used.
fn only_id(mut entry: Entry, id: TransferId, bank: Caller) -> Entry {
    entry.redact_for(bank);
    let blank = Transfer {
        id,
        kind: TransferKind::Immediate,
        debit: AccountId(0),
        credit: AccountId(0),
        amount: 0,
        linked: false,
        reference: Reference::EMPTY,
        created_at: None,
    };
    Entry {
        result: Some((Operation::Transfer(blank), Outcome::DuplicateId)),
        annex: Default::default(),
        author: None,
        ..entry
    }
}
