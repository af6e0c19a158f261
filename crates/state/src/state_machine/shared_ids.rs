//! Makes one ID one payment, whether a bank sends it or the operator does so for that bank.
//!
//! From level 5, a transfer that the operator sends over TLS also takes its ID among those of the
//! debit account's bank, and is a duplicate if that bank has used it. The banks' own payments pay
//! nothing for this. Without TLS there are no other senders. Posts and voids are left out: a hold
//! closes only once, and their IDs are often the payee's.
//!
//! The operator's keys from below level 5 name no account, so [no bank may use](super::unshared_ids) those IDs. An account
//! that is not open has no bank, so the operator then takes the ID on that account alone.
//!
//! A transfer that loses to the other sender still takes its own sender's key, within the ID window.
//! It keeps it for good if a repeat or a look-up will need it. The operator's also leaves a
//! [repeat key](Key::repeat), by which [look-ups](super::lookup) know which bank's ID it meant.

use std::collections::{BTreeMap, BTreeSet};

use mendlog_base::{Level, Position};
use mendlog_ledger::{AccountId, BankId, Caller, Ledger, Prepared, PreparedTransfer};
use mendlog_store::Damage;

use super::spent_names::{Names, Use};
use crate::StateMachine;
use crate::catalog::Catalog;
use crate::decode::{Decoded, Group};
use crate::index::Key;
use crate::open_segment::OpenSegment;
use crate::outcome::OutcomeRecord;

/// The keys that one batch's shared IDs may need, each with its owner in the finished segments.
#[derive(Clone, Default)]
pub(crate) struct SharedIds {
    owners: BTreeMap<Key, Option<Position>>,
    /// The duplicates that have [spent](super::spent_names) the names of the operator's transfers among a
    /// bank's IDs, by the transfer's position and the bank.
    spent: BTreeMap<(Position, BankId), Position>,
}

impl SharedIds {
    /// Takes the [`possible_keys`], and their owners in the finished segments.
    pub fn new(keys: Vec<Key>, owners: Vec<Option<Position>>) -> Self {
        Self {
            owners: keys.into_iter().zip(owners).collect(),
            spent: BTreeMap::new(),
        }
    }

    /// Adds to `names` what the finished segments have for the operator's transfers among the debited
    /// banks' IDs. Applying must not have begun.
    pub fn search_names(
        &mut self,
        state_machine: &StateMachine,
        catalog: &Catalog,
        decoded: &Decoded,
        names: &mut Names,
    ) -> Result<(), Damage> {
        if catalog.level < Level::V6 {
            return Ok(());
        }
        let mut sent_for = Vec::new();
        let mut uses = Vec::new();
        state_machine.with_ledger(|ledger| {
            let opening = opening(decoded);
            for group in authored(decoded) {
                for (nth, transfer) in sharing(decoded, group) {
                    for bank in possible_banks(ledger, &opening, transfer.debit) {
                        let among = Caller::Bank(bank);
                        sent_for.push((group.first + nth as u64, bank));
                        uses.push(Use {
                            among,
                            transfer,
                            owner: self.owners[&Key::transfer(among, transfer.id)],
                        });
                    }
                }
            }
        });
        let look_up = |among, keys: &[Key]| state_machine.look_up_unknown(catalog, among, keys);
        names.search(catalog, &uses, decoded.batch.stamp().time, look_up)?;
        let spent = uses
            .iter()
            .map(|it| names.spent_by(catalog, it.among, it.transfer));
        let spent = sent_for.into_iter().zip(spent);
        self.spent = spent.filter_map(|(key, by)| Some((key, by?))).collect();
        Ok(())
    }

    /// Whether the batch will claim none.
    pub fn is_empty(&self) -> bool {
        self.owners.is_empty()
    }

    /// Whether the batch may claim `key`.
    pub fn has(&self, key: Key) -> bool {
        self.owners.contains_key(&key)
    }

    /// Makes the claims of the request that is about to run, and adds to its `taken` flags.
    /// `claim_own` makes the [late claims](super::late_claims) among its sender's own IDs. The two kinds
    /// go in turn, because a transfer that loses here takes its own key from the transfers after it.
    #[inline]
    pub fn claim(
        &self,
        ledger: &Ledger,
        open: &OpenSegment,
        decoded: &Decoded,
        group: &Group,
        taken: &mut [bool],
        mut claim_own: impl FnMut(&mut [bool]),
    ) {
        let Some(request) = group.request.filter(|_| !self.is_empty()) else {
            return claim_own(taken);
        };
        let sender = request.caller;
        if sender == Caller::Operator && !decoded.authored.contains(&group.first) {
            return claim_own(taken);
        }
        let time = decoded.batch.stamp().time;
        let operations = &decoded.prepared.operations()[group.operations.clone()];
        let unused = ledger.unused_ids(sender, operations, time);
        for (nth, transfer) in sharing(decoded, group) {
            claim_own(&mut taken[..=nth]);
            let &PreparedTransfer { id, debit, .. } = transfer;
            let bank = ledger.bank_of(debit);
            let shared_key = match (sender, bank) {
                (Caller::Operator, Some(bank)) => Key::transfer(Caller::Bank(bank), id),
                (Caller::Operator, None) => Key::early_debit(debit, id),
                (Caller::Bank(it), _) if bank == Some(it) && ledger.was_debited_early(debit) => {
                    Key::early_debit(debit, id)
                }
                (Caller::Bank(_), _) => continue,
            };
            let sent_for = bank.filter(|_| sender == Caller::Operator);
            let own_key = Key::transfer(sender, id);
            let position = group.first + nth as u64;
            let owner = sent_for
                .and_then(|it| ledger.hold_owning(Caller::Bank(it), id))
                .or_else(|| self.owner(open, shared_key))
                .or_else(|| self.spent.get(&(position, sent_for?)).copied());
            if !taken[nth] {
                // At its limit, the sender has not claimed its own key.
                let key = match (owner, unused.refusal(nth).is_some()) {
                    (None, true) => continue,
                    (None, false) => Some(shared_key),
                    (Some(_), true) => Some(own_key),
                    (Some(_), false) => None,
                };
                open.claim(key.map(|it| (it, position)).as_slice());
                taken[nth] = owner.is_some();
                let must_last = || match sender {
                    // The bank may forget its own use, and then nothing else would refuse this transfer.
                    Caller::Operator => {
                        sent_for.is_some() && ledger.has_undated_id(sender, transfer, time)
                    }
                    // Only this key leads the bank's look-up to the account, and no date says where it is.
                    Caller::Bank(_) => {
                        id.date().is_none() || ledger.has_undated_id(sender, transfer, time)
                    }
                };
                if taken[nth] && must_last() {
                    open.claim_for_good(own_key, position);
                }
            } else if owner.is_none()
                && sent_for.is_some()
                && ledger.level() >= Level::V6
                && !ledger.is_before_window(sender, transfer, time)
            {
                // Only the operator's own key refuses this. It may pay under a new ID, so the bank's copy must not run.
                match ledger.has_undated_id(sender, transfer, time) {
                    true => open.claim_for_good(shared_key, position),
                    false => _ = open.claim(&[(shared_key, position)]),
                }
            }
            let may_repeat_bank = match owner {
                Some(_) => owner != self.owner(open, own_key),
                // The bank's use may have been forgotten, or be still to come.
                None => taken[nth] || ledger.is_before_window(sender, transfer, time),
            };
            if let Some(bank) = sent_for.filter(|_| may_repeat_bank) {
                let key = Key::repeat(bank, id);
                if self.owner(open, key).is_none() {
                    open.claim_for_good(key, position);
                }
            }
        }
        claim_own(taken);
    }

    fn owner(&self, open: &OpenSegment, key: Key) -> Option<Position> {
        let mut owner = [None];
        open.look_up(&[key], &mut owner);
        self.owners.get(&key).copied().flatten().or(owner[0])
    }

    /// Adds to the `records` of an operator's request that has just run what the debited banks would
    /// have been told. The operator's own outcome may give away the payee's standing.
    #[inline]
    pub fn note_payers_outcomes(
        &self,
        ledger: &Ledger,
        decoded: &Decoded,
        group: &Group,
        records: &mut [OutcomeRecord],
    ) {
        if self.is_empty() || !decoded.authored.contains(&group.first) {
            return;
        }
        for (nth, transfer) in sharing(decoded, group) {
            if records[nth].outcome().is_some_and(|it| it.tells_standing())
                && let Some(refusal) = ledger.block_for_payer(transfer.debit, transfer.credit)
            {
                records[nth].set_payers_outcome(refusal);
            }
        }
    }
}

/// A request's transfers that close no hold, each with its index.
pub(super) fn sharing<'a>(
    decoded: &'a Decoded,
    group: &Group,
) -> impl Iterator<Item = (usize, &'a PreparedTransfer)> + use<'a> {
    let operations = decoded.prepared.operations()[group.operations.clone()].iter();
    operations
        .enumerate()
        .filter_map(|(nth, it)| Some((nth, it.as_transfer()?)))
        .filter(|(_, it)| !it.closes_hold())
}

pub(super) fn is_banks(group: &&Group) -> bool {
    group
        .request
        .is_some_and(|it| it.caller != Caller::Operator)
}

/// The requests of transfers that the operator sent over TLS.
fn authored(decoded: &Decoded) -> impl Iterator<Item = &Group> {
    let groups = decoded.groups.iter();
    groups.filter(|it| decoded.authored.contains(&it.first))
}

/// The accounts that a batch tries to open, each with its bank.
fn opening(decoded: &Decoded) -> BTreeSet<(AccountId, BankId)> {
    let operations = decoded.prepared.operations().iter();
    operations
        .filter_map(|it| match it {
            Prepared::Account(account) => Some((account.id, account.bank)),
            _ => None,
        })
        .collect()
}

/// The banks that may own `account` at some point in a batch that tries to open the accounts `opening`.
fn possible_banks(
    ledger: &Ledger,
    opening: &BTreeSet<(AccountId, BankId)>,
    account: AccountId,
) -> impl Iterator<Item = BankId> {
    let opened = opening.range((account, BankId(0))..=(account, BankId(u32::MAX)));
    opened.map(|&(_, bank)| bank).chain(ledger.bank_of(account))
}

/// The keys that [`SharedIds::claim`] may need for a batch that `ledger` is about to apply.
pub(super) fn possible_keys(ledger: &Ledger, level: Level, decoded: &Decoded) -> Vec<Key> {
    // A raise is alone in its batch, so the level cannot change before the last transfer.
    if level < Level::EVIDENCE || decoded.authored.is_empty() && !ledger.has_early_debits() {
        return Vec::new();
    }
    let opening = opening(decoded);
    let mut keys = Vec::new();
    let mut unopened = BTreeSet::new();
    for (_, &PreparedTransfer { id, debit, .. }) in
        authored(decoded).flat_map(|it| sharing(decoded, it))
    {
        keys.push(Key::transfer(Caller::Operator, id));
        for bank in possible_banks(ledger, &opening, debit) {
            keys.extend([Key::transfer(Caller::Bank(bank), id), Key::repeat(bank, id)]);
        }
        if ledger.bank_of(debit).is_none() {
            unopened.insert(debit);
            keys.push(Key::early_debit(debit, id));
        }
    }
    let banks = decoded.groups.iter().filter(is_banks);
    for (_, &PreparedTransfer { id, debit, .. }) in banks.flat_map(|it| sharing(decoded, it)) {
        if ledger.was_debited_early(debit) || unopened.contains(&debit) {
            keys.push(Key::early_debit(debit, id));
        }
    }
    keys
}

/// The positions, in order, of the banks' transfers whose IDs the operator took before the raise to
/// level 5, while the ledger is at that level. `look_up` searches the finished segments.
pub(super) fn taken_before_raise<E>(
    catalog: &Catalog,
    decoded: &Decoded,
    look_up: impl FnOnce(&[Key]) -> Result<Vec<Option<Position>>, E>,
) -> Result<Vec<Position>, E> {
    let Some(raise) = catalog
        .raise_to_level_5()
        .filter(|_| catalog.level < Level::V6)
    else {
        return Ok(Vec::new());
    };
    let mut keys = Vec::new();
    let mut positions = Vec::new();
    for group in decoded.groups.iter().filter(is_banks) {
        // Even a version 7 ID of today may have been used long ago, when its date was far ahead.
        for (nth, transfer) in sharing(decoded, group) {
            keys.push(Key::transfer(Caller::Operator, transfer.id));
            positions.push(group.first + nth as u64);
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
