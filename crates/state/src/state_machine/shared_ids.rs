//! Makes one ID one payment, whether a bank sends it or the operator does so for that bank.
//!
//! From level 5, a transfer that the operator sends over TLS also takes its ID among those of the
//! debit account's bank, and is a duplicate if that bank has used it. The banks' own payments pay
//! nothing for this. Without TLS there are no other senders. Posts and voids are left out: a hold
//! closes only once, and their IDs are often the payee's.
//!
//! The operator's keys from below level 5 name no account, so no bank may use those IDs.

use std::collections::{BTreeMap, BTreeSet};

use mendlog_base::{Level, Position};
use mendlog_ledger::{BankId, Caller, Ledger, MAX_DATE_LEAD, Prepared};

use super::decode::{Decoded, Group};
use crate::catalog::Catalog;
use crate::index::Key;
use crate::open_segment::OpenSegment;

/// The banks' keys that one batch's operator's transfers may claim, and for each, whether a finished
/// segment has it.
#[derive(Clone, Default)]
pub(crate) struct SharedIds(BTreeMap<Key, bool>);

impl SharedIds {
    /// Takes the [`possible_keys`], and their owners in the finished segments.
    pub fn new(keys: Vec<Key>, owners: &[Option<Position>]) -> Self {
        Self(
            keys.into_iter()
                .zip(owners.iter().map(Option::is_some))
                .collect(),
        )
    }

    /// Whether the batch will claim none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the batch may claim `key`.
    pub fn has(&self, key: Key) -> bool {
        self.0.contains_key(&key)
    }

    /// Makes the claims of the request that is about to run, and adds to its `taken` flags. The
    /// request must have made its claims among its sender's own IDs. `kept` gets the duplicates whose
    /// IDs stay the operator's for good.
    #[inline]
    pub fn claim(
        &self,
        ledger: &Ledger,
        open: &OpenSegment,
        decoded: &Decoded,
        group: &Group,
        taken: &mut [bool],
        kept: &mut Vec<Position>,
    ) {
        if self.is_empty() || !decoded.authored.contains(&group.first) {
            return;
        }
        let time = decoded.batch.stamp().time;
        let operations = &decoded.prepared.operations()[group.operations.clone()];
        let unused = ledger.unused_ids(Caller::Operator, operations, time);
        for ((operation, taken), nth) in operations.iter().zip(taken).zip(0..) {
            let Some(transfer) = operation
                .as_transfer()
                .filter(|it| !*taken && !it.closes_hold())
            else {
                continue;
            };
            let Some(bank) = ledger.bank_of(transfer.debit).map(Caller::Bank) else {
                continue;
            };
            let key = Key::transfer(bank, transfer.id);
            let position = group.first + nth;
            let is_at_limit = unused.binary_search(&(nth as usize)).is_ok();
            let mut owner = [ledger.hold_owning(bank, transfer.id)];
            open.look_up(&[key], &mut owner);
            *taken = self.0[&key] || owner[0].is_some();
            if !*taken && !is_at_limit {
                open.claim(&[(key, position)]);
            }
            // The operator's look-up finds the bank's entry through its own duplicate.
            if *taken && is_at_limit {
                open.claim(&[(Key::transfer(Caller::Operator, transfer.id), position)]);
            }
            if *taken && ledger.has_undated_id(Caller::Operator, transfer, time) {
                kept.push(position);
            }
        }
    }
}

/// The keys that [`SharedIds::claim`] may need for a batch that `ledger` is about to apply.
pub(super) fn possible_keys(ledger: &Ledger, level: Level, decoded: &Decoded) -> Vec<Key> {
    let operations = decoded.prepared.operations();
    // A raise is alone in its batch, so the level cannot change before the last transfer.
    if level < Level::EVIDENCE {
        return Vec::new();
    }
    let mut opening = BTreeSet::new();
    for operation in operations {
        if let Prepared::Account(account) = operation {
            opening.insert((account.id, account.bank));
        }
    }
    let authored = decoded
        .groups
        .iter()
        .filter(|it| decoded.authored.contains(&it.first));
    let transfers = authored.flat_map(|it| &operations[it.operations.clone()]);
    let mut keys = Vec::new();
    for transfer in transfers
        .filter_map(Prepared::as_transfer)
        .filter(|it| !it.closes_hold())
    {
        let debit = transfer.debit;
        let opened = opening.range((debit, BankId(0))..=(debit, BankId(u32::MAX)));
        let banks = opened.map(|&(_, bank)| bank).chain(ledger.bank_of(debit));
        keys.extend(banks.map(|bank| Key::transfer(Caller::Bank(bank), transfer.id)));
    }
    keys
}

/// The positions, in order, of the banks' transfers whose IDs the operator took before the raise to
/// level 5. `look_up` searches the finished segments.
pub(super) fn taken_before_raise<E>(
    catalog: &Catalog,
    decoded: &Decoded,
    look_up: impl FnOnce(&[Key]) -> Result<Vec<Option<Position>>, E>,
) -> Result<Vec<Position>, E> {
    let Some(raise) = catalog.raise_to_level_5() else {
        return Ok(Vec::new());
    };
    let horizon = catalog.end_of_epochs(catalog.horizon_epochs);
    let has_left_window = horizon.is_some_and(|it| it.position >= raise);
    let latest_date = decoded.batch.stamp().time + MAX_DATE_LEAD;
    let mut keys = Vec::new();
    let mut positions = Vec::new();
    let is_banks = |group: &&Group| {
        group
            .request
            .is_some_and(|it| it.caller != Caller::Operator)
    };
    for group in decoded.groups.iter().filter(is_banks) {
        let operations = &decoded.prepared.operations()[group.operations.clone()];
        for (operation, nth) in operations.iter().zip(0..) {
            // Once the raise has left the window, a version 7 ID from before it is too old anyway. So
            // the usual payment then needs no second look-up.
            if let Some(transfer) = operation.as_transfer().filter(|it| !it.closes_hold())
                && !(has_left_window && transfer.id.date().is_some_and(|it| it <= latest_date))
            {
                keys.push(Key::transfer(Caller::Operator, transfer.id));
                positions.push(group.first + nth);
            }
        }
    }
    if keys.is_empty() {
        return Ok(positions);
    }
    let mut owners = look_up(&keys)?;
    if catalog.open().start.position < raise {
        catalog.open().look_up(&keys, &mut owners);
    }
    let mut owners = owners.into_iter();
    positions.retain(|_| owners.next().flatten().is_some_and(|it| it < raise));
    Ok(positions)
}
