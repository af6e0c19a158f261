//! What a look-up shows of an ID that a bank and the operator [share](crate::state_machine::shared_ids).
//!
//! Whoever is told that its ID is used or too old must be able to find the entry that used it, at any
//! age. Otherwise it would pay again under a new ID.
//!
//! A shared ID is the debited bank's, and a look-up has no debit account. So the operator must name the bank
//! of an ID that it has [repeated](StateMachine::repeated_ids).

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{Caller, Ledger, MAX_DATE_LEAD, Outcome, Transfer, TransferId};
use mendlog_store::Damage;

use super::{entries_at, epochs_during, is_duplicate, owners, owners_of, searched_times};
use crate::index::{AnyBankKey, Key};
use crate::{Entry, Found, StateMachine};

/// Some epochs, and whether the IDs that are kept for good from before them count too.
type Scope = (Range<u32>, bool);

impl StateMachine {
    /// The bank that shares an entry's ID, if the operator sent it for one.
    pub(in crate::state_machine) fn sent_for(&self, entry: &Entry) -> Option<Caller> {
        let transfer = transfer_of(entry)
            .filter(|it| entry.sender() == Some(Caller::Operator) && it.kind.closes().is_none())?;
        let (_, bank) = self.with_ledger(|it| it.sharing_bank(transfer.debit));
        bank.map(Caller::Bank)
    }

    fn shares_ids(&self) -> bool {
        self.with_ledger(Ledger::shares_ids).1
    }

    /// Finds those of `ids` that have a [repeat key](Key::repeat). It reads no entry, and so needs no archive.
    pub(crate) fn repeated_ids(
        &self,
        caller: Caller,
        ids: &[TransferId],
    ) -> Result<(Position, Found), Damage> {
        let position = self.position();
        let has_any = |ids: &[TransferId]| {
            let keys = Vec::from_iter(ids.iter().copied().map(AnyBankKey::repeats));
            self.read(position, |reader| {
                let window = reader.catalog.horizon_epochs..u32::MAX;
                Ok(!reader.look_up_any_bank(window, &keys)?.is_empty()
                    || !reader.look_up_kept_any_bank(&keys)?.is_empty())
            })
        };
        let mut repeated = Vec::new();
        if caller == Caller::Operator && self.shares_ids() && has_any(ids)? {
            for &id in ids {
                repeated.extend(has_any(&[id])?.then_some(id));
            }
        }
        Ok((position, Found::RepeatedIds(repeated)))
    }

    /// The last position at which the operator may have used an ID for a bank without taking that bank's key.
    pub(in crate::state_machine) fn last_unshared(&self) -> Position {
        let (_, raise) = self.with_ledger(|it| it.carried_ids().map(|carried| *carried.end()));
        raise.unwrap_or_default().max(self.unshared_through())
    }

    /// The entries among `owners` that lost their IDs to the other sender.
    pub(super) fn duplicates_among(
        &self,
        position: Position,
        owners: impl Iterator<Item = Position>,
    ) -> Result<BTreeSet<Position>, Damage> {
        if !self.shares_ids() {
            return Ok(BTreeSet::new());
        }
        let doubtful = owners.filter(|&it| !self.shared.statement_index.shows_accepted(it));
        let doubtful = Vec::from_iter(BTreeSet::from_iter(doubtful));
        let records = self.read(position, |it| it.scattered_records(&doubtful))?;
        let outcomes = doubtful.into_iter().zip(records);
        let lost = outcomes.filter(|(_, it)| it.outcome() == Some(Outcome::DuplicateId));
        Ok(lost.map(|(at, _)| at).collect())
    }

    /// Whether an entry that has its sender's key may repeat one that only [`Self::first_uses`] finds.
    pub(super) fn may_have_lost(&self, entry: &Entry) -> bool {
        let was_debited_early = |it: Transfer| {
            self.with_ledger(|ledger| ledger.was_debited_early(it.debit))
                .1
        };
        is_duplicate(entry)
            || !is_decided(entry) && transfer_of(entry).is_some_and(was_debited_early)
    }

    /// The positions at which the operator used these IDs for `bank` when it may have taken no key of
    /// the bank's: before the raise to level 5, and from level 6 also [without TLS](Ledger::unshared_through).
    pub(super) fn sent_before_raise(
        &self,
        position: Position,
        bank: Caller,
        (epochs, include_kept): Scope,
        ids: &[TransferId],
    ) -> Result<Vec<Position>, Damage> {
        let unshared_through = self.unshared_through().min(position);
        let mut early = self.read(position, |reader| {
            let start = reader
                .catalog
                .end_of_epochs(epochs.start)
                .map(|it| it.position);
            let raise = reader
                .catalog
                .raise_to_level_5()
                .filter(|&it| it <= position);
            let last = raise.unwrap_or_default().max(unshared_through);
            if last == Position(0) || !include_kept && start >= Some(last) {
                return Ok(Vec::new());
            }
            let owners = owners(reader, epochs.clone(), include_kept, Caller::Operator, ids)?;
            Ok(Vec::from_iter(
                owners.into_iter().flatten().filter(|&it| it <= last),
            ))
        })?;
        if include_kept {
            self.with_ledger(|ledger| {
                early.extend(
                    ids.iter()
                        .filter_map(|&it| ledger.carried_hold(Caller::Operator, it)),
                );
            });
        }
        let mut entries = self.entries_in_order(position, early)?;
        entries.retain(|it| self.sent_for(it) == Some(bank));
        Ok(entries.iter().map(|it| it.position).collect())
    }

    /// What `bank` is shown in the place of its transfers that have `lost` their IDs to the operator:
    /// the earlier entries that either sent for it. One with none lost to a transfer that is not the
    /// bank's business, and is shown itself. The archive is searched only if the scope has kept IDs.
    pub(super) fn first_uses(
        &self,
        position: Position,
        bank: Caller,
        (window, include_kept): Scope,
        lost: Vec<Position>,
    ) -> Result<Vec<Entry>, Damage> {
        let mut shown = Vec::new();
        for duplicate in self.entries_in_order(position, lost)? {
            let Some(Transfer { id, debit, .. }) = transfer_of(&duplicate) else {
                continue;
            };
            let mut keys = vec![Key::transfer(bank, id)];
            keys.extend(Key::of_account(debit, id));
            let uses = |epochs: Range<u32>, include_kept| {
                let owners = self.read(position, |it| {
                    owners_of(it, epochs.clone(), include_kept, &keys)
                })?;
                let mut found =
                    self.sent_before_raise(position, bank, (epochs, include_kept), &[id])?;
                found.extend(
                    owners
                        .into_iter()
                        .flatten()
                        .filter(|&it| it < duplicate.position),
                );
                let mut entries = self.entries_in_order(position, found)?;
                entries.retain(|it| self.sent_for(it).or(it.sender()) == Some(bank));
                Ok::<_, Damage>(entries)
            };
            let mut firsts = uses(window.clone(), include_kept)?;
            if firsts.is_empty() && include_kept {
                for epoch in self.epochs_that_forgot(position, bank, id, duplicate.time)? {
                    firsts.extend(
                        uses(epoch..epoch + 1, false)?
                            .into_iter()
                            .filter(is_decided),
                    );
                }
            }
            if firsts.is_empty() {
                firsts.push(duplicate);
            }
            shown.extend(firsts);
        }
        self.shown_to_payer(position, bank, shown)
    }

    /// The epochs before the ID window that may have a forgotten use of `id` for `bank`, up to `until`.
    fn epochs_that_forgot(
        &self,
        position: Position,
        bank: Caller,
        id: TransferId,
        until: Timestamp,
    ) -> Result<BTreeSet<u32>, Damage> {
        let (_, (window, random)) = self.with_ledger(|it| {
            (
                it.window(),
                it.forgotten_random_ids(Some(&[bank, Caller::Operator])),
            )
        });
        let dated = id
            .date()
            .filter(|&it| it <= window.horizon.time)
            .map(|date| {
                let since = Timestamp(date.0.saturating_sub(MAX_DATE_LEAD.as_nanos() as u64));
                searched_times(window, &(since..=until))
            });
        self.read(position, |reader| {
            let horizon = window.horizon.epochs;
            let ranges = random
                .iter()
                .chain(&dated)
                .flat_map(|it| epochs_during(reader, horizon, it));
            Ok(ranges
                .map(|it| it.start)
                .filter(|&it| it < horizon)
                .collect())
        })
    }

    /// Redacts entries that `bank` sent, or that the operator sent for it. A bank that repeats one needs the
    /// outcome that it would have been told itself.
    pub(super) fn shown_to_payer(
        &self,
        position: Position,
        bank: Caller,
        mut entries: Vec<Entry>,
    ) -> Result<Vec<Entry>, Damage> {
        for entry in &mut entries {
            let mut result = entry.result;
            if let Some((operation, outcome)) = &mut result
                && outcome.tells_standing()
                && entry.sender() != Some(bank)
                && let Some(transfer) = operation.as_transfer()
            {
                let (_, payee) = self.with_ledger(|it| it.bank_of(transfer.credit));
                if payee.map(Caller::Bank) != Some(bank) {
                    let record = self.read(position, |it| it.record(entry.position))?;
                    *outcome = record
                        .payers_outcome()
                        .unwrap_or(outcome.for_counterparty());
                }
            }
            entry.redact_for_payer(bank, result.map(|it| it.1));
        }
        Ok(entries)
    }

    /// The unredacted entries at some positions.
    pub(in crate::state_machine) fn entries_in_order(
        &self,
        position: Position,
        mut wanted: Vec<Position>,
    ) -> Result<Vec<Entry>, Damage> {
        if wanted.is_empty() {
            return Ok(Vec::new());
        }
        wanted.sort_unstable();
        wanted.dedup();
        self.read(position, |reader| entries_at(reader, &wanted))
    }
}

/// A range of time with every forgotten random ID that a search of `sender`'s IDs could find.
pub(super) fn forgotten_times(
    ledger: &Ledger,
    (caller, sender): (Caller, Option<Caller>),
) -> Option<RangeInclusive<Timestamp>> {
    // A bank is not told when one other bank was active.
    let Some(sender) =
        sender.filter(|&it| it == caller || [it, caller].contains(&Caller::Operator))
    else {
        return ledger.forgotten_random_ids(None);
    };
    let mut senders = vec![sender];
    senders.extend(ledger.shares_ids().then_some(Caller::Operator));
    ledger.forgotten_random_ids(Some(&senders))
}

fn transfer_of(entry: &Entry) -> Option<Transfer> {
    entry.result?.0.as_transfer().copied()
}

/// Whether an entry's outcome says what became of its ID.
fn is_decided(entry: &Entry) -> bool {
    !matches!(
        entry.result,
        Some((_, Outcome::TooOld | Outcome::DuplicateId))
    )
}
