//! Makes one ID one payment, whether a bank sends it or the operator does so for that bank.
//!
//! A transfer that the operator sends over TLS has the same [owner](IdOwner) as that bank's own. It takes
//! its ID among the owner's, and is a duplicate if the owner has used it. The banks' own payments pay
//! nothing for this. Without TLS there are no other senders. Posts and voids are left out: a hold
//! closes only once, and their IDs are often the payee's.
//!
//! The operator's own key of the ID lets it look the transfer up, and refuses its use of that ID for a second
//! bank. From level 6 no promise rests on that key: every duplicate is [made final](super::spent_names) among its
//! owner's IDs. The operator's also leaves a [repeat key](Key::repeat), by which [look-ups](super::lookup)
//! know which bank's ID it meant.
//!
//! An account that is not open has no bank, and so is the owner itself. It keeps each ID until a date in the ID
//! refuses it, and whoever debits it later is refused those IDs too.
//!
//! The operator's keys from below level 5 name no account, so [no bank may use](super::unshared_ids) those IDs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{AccountId, BankId, Caller, IdOwner, Ledger, Prepared, PreparedTransfer};
use mendlog_store::Damage;

use super::spent_names::{Among, Names, Use};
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
    /// Looks the [`possible_keys`] up in the finished segments, and adds to `names`.
    pub fn search(
        state_machine: &StateMachine,
        catalog: &Catalog,
        (decoded, repeated): (&Decoded, &[bool]),
        keys: &[Key],
        names: &mut Names,
    ) -> Result<Self, Damage> {
        let owners = state_machine.look_up_unknown(catalog, Among::InUse, keys)?;
        let mut shared = Self {
            owners: keys.iter().copied().zip(owners).collect(),
            spent: BTreeMap::new(),
        };
        shared.search_names(state_machine, catalog, (decoded, repeated), names)?;
        Ok(shared)
    }

    /// Brings the search up to date with segments that have been finished since.
    pub fn search_also(&mut self, segments: &[Arc<OpenSegment>]) {
        for (&key, owner) in &mut self.owners {
            *owner = owner.or_else(|| segments.iter().find_map(|it| Some(it.owner_of(key)?.0)));
        }
    }

    /// Whether the search has covered all of `keys`.
    pub fn has_all(&self, keys: &[Key]) -> bool {
        keys.iter().all(|&it| self.has(it))
    }

    /// Adds to `names` what the finished segments have for the operator's transfers among the debited
    /// banks' IDs.
    fn search_names(
        &mut self,
        state_machine: &StateMachine,
        catalog: &Catalog,
        (decoded, repeated): (&Decoded, &[bool]),
        names: &mut Names,
    ) -> Result<(), Damage> {
        if catalog.level < Level::V6 {
            return Ok(());
        }
        let mut sent_for = Vec::new();
        let mut uses = Vec::new();
        state_machine.with_ledger(|ledger| {
            let opening = opening(decoded);
            for group in authored(decoded, repeated) {
                for (nth, transfer) in sharing(decoded, group) {
                    for bank in possible_banks(ledger, &opening, transfer.debit) {
                        let among = Caller::Bank(bank);
                        // If the account has just been opened, applying will search again.
                        let Some(&owner) = self.owners.get(&Key::transfer(among, transfer.id))
                        else {
                            continue;
                        };
                        sent_for.push((group.first + nth as u64, bank));
                        uses.push(Use {
                            among,
                            transfer,
                            owner,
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
            let turn = Turn {
                shared: self,
                ledger,
                open,
                sender,
                transfer,
                position: group.first + nth as u64,
                time,
                uses_id: unused.refusal(nth).is_none(),
            };
            taken[nth] = match sender {
                Caller::Operator => turn.claim_for_operator(taken[nth]),
                Caller::Bank(bank) => taken[nth] || turn.loses_to_account(bank),
            };
        }
        claim_own(taken);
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

/// One transfer whose turn has come, and that has made its claim among its sender's own IDs.
struct Turn<'a> {
    shared: &'a SharedIds,
    ledger: &'a Ledger,
    open: &'a OpenSegment,
    sender: Caller,
    transfer: &'a PreparedTransfer,
    position: Position,
    time: Timestamp,
    /// It is false if the transfer has a refusal that leaves its ID unused, unless it is a duplicate.
    uses_id: bool,
}

impl Turn<'_> {
    /// Takes the operator's ID among its owner's, and returns whether the transfer is a duplicate.
    /// `is_reused` says that the operator's own key refuses it.
    fn claim_for_operator(&self, is_reused: bool) -> bool {
        let &PreparedTransfer { id, debit, .. } = self.transfer;
        let is_level_6 = self.ledger.level() >= Level::V6;
        let owner = self.ledger.id_owner(self.sender, Some(debit));
        let first_use = self.first_use(owner);
        let is_duplicate = is_reused || first_use.is_some();
        if !is_reused && is_duplicate {
            // At level 5 the bank may forget its use, and then nothing else would refuse this transfer.
            let must_last = !is_level_6 && owner != IdOwner::Account(debit) && self.is_undated();
            self.claim(Key::transfer(self.sender, id), must_last);
        }
        let is_new = !is_duplicate && self.uses_id;
        match owner {
            IdOwner::Sender(bank) if is_new => self.claim(Key::transfer(bank, id), false),
            IdOwner::Account(_) if is_new && !is_level_6 => {
                self.claim(Key::early_debit(debit, id), false)
            }
            IdOwner::Account(_) if is_level_6 && (is_new || is_duplicate) => {
                let must_last = !self.ledger.is_refused_by_own_date(id, self.time);
                self.claim_if_free(Key::on_account(debit, id), must_last);
            }
            _ => {}
        }
        if let IdOwner::Sender(Caller::Bank(bank)) = owner
            && (is_new || is_duplicate)
            && self.may_repeat_bank(first_use, is_duplicate)
        {
            self.claim_if_free(Key::repeat(bank, id), true);
        }
        is_duplicate
    }

    /// The entry that has used the ID of the operator's transfer among `owner`'s, if any has.
    fn first_use(&self, owner: IdOwner) -> Option<Position> {
        let IdOwner::Sender(sender @ Caller::Bank(bank)) = owner else {
            return self.use_on_account();
        };
        let id = self.transfer.id;
        let checks_account =
            self.ledger.level() >= Level::V6 && self.ledger.was_debited_early(self.transfer.debit);
        self.ledger
            .hold_owning(sender, id)
            .or_else(|| self.owner_of(Key::transfer(sender, id)))
            .or_else(|| self.shared.spent.get(&(self.position, bank)).copied())
            .or_else(|| checks_account.then(|| self.use_on_account())?)
    }

    /// Whether the operator's own key may fail to lead its look-up to the bank's use of the ID.
    fn may_repeat_bank(&self, first_use: Option<Position>, is_duplicate: bool) -> bool {
        // The bank's use may have been forgotten.
        let is_old = (self.ledger).is_before_window(self.sender, self.transfer, self.time);
        let own_use = self.owner_of(Key::transfer(self.sender, self.transfer.id));
        match first_use {
            Some(_) => first_use != own_use || is_old && self.ledger.level() >= Level::V6,
            None => is_duplicate || is_old,
        }
    }

    /// Whether a bank's transfer has an ID that the operator used on its account before that was open.
    fn loses_to_account(&self, bank: BankId) -> bool {
        let &PreparedTransfer { id, debit, .. } = self.transfer;
        if !self.ledger.was_debited_early(debit) || self.ledger.bank_of(debit) != Some(bank) {
            return false;
        }
        let has_lost = self.use_on_account().is_some();
        if has_lost {
            // Only this key leads the bank's look-up to the account, and no date says where it is.
            let must_last = id.date().is_none() || self.is_undated();
            self.claim(Key::transfer(self.sender, id), must_last);
        } else if self.uses_id && self.ledger.level() < Level::V6 {
            self.claim(Key::early_debit(debit, id), false);
        }
        has_lost
    }

    fn use_on_account(&self) -> Option<Position> {
        let keys = Key::of_account(self.transfer.debit, self.transfer.id);
        keys.into_iter().find_map(|it| self.owner_of(it))
    }

    fn is_undated(&self) -> bool {
        (self.ledger).has_undated_id(self.sender, self.transfer, self.time)
    }

    fn owner_of(&self, key: Key) -> Option<Position> {
        let mut owner = [None];
        self.open.look_up(&[key], &mut owner);
        self.shared.owners.get(&key).copied().flatten().or(owner[0])
    }

    /// Takes a key that no other entry has. Unless it `must_last`, it is kept only if the entry's ID is.
    fn claim(&self, key: Key, must_last: bool) {
        match must_last {
            true => self.open.claim_for_good(key, self.position),
            false => _ = self.open.claim(&[(key, self.position)]),
        }
    }

    fn claim_if_free(&self, key: Key, must_last: bool) {
        if self.owner_of(key).is_none() {
            self.claim(key, must_last);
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

/// The requests that are not known to be `repeated`. Searching for a retry's IDs could cost several reads each, for nothing.
pub(super) fn new_groups<'a>(
    decoded: &'a Decoded,
    repeated: &[bool],
) -> impl Iterator<Item = &'a Group> {
    let groups = decoded.groups.iter().zip(repeated);
    groups.filter(|it| !it.1).map(|it| it.0)
}

/// The new requests of transfers that the operator sent over TLS.
fn authored<'a>(decoded: &'a Decoded, repeated: &[bool]) -> impl Iterator<Item = &'a Group> {
    new_groups(decoded, repeated).filter(|it| decoded.authored.contains(&it.first))
}

/// The accounts that a batch tries to open, each with its bank.
pub(super) fn opening(decoded: &Decoded) -> BTreeSet<(AccountId, BankId)> {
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
    opening_banks(opening, account).chain(ledger.bank_of(account))
}

/// The banks for which the accounts `opening` have `account`.
pub(super) fn opening_banks(
    opening: &BTreeSet<(AccountId, BankId)>,
    account: AccountId,
) -> impl Iterator<Item = BankId> {
    let opened = opening.range((account, BankId(0))..=(account, BankId(u32::MAX)));
    opened.map(|&(_, bank)| bank)
}

/// The keys that [`SharedIds::claim`] may need for a batch, if `ledger` is about to apply it.
pub(super) fn possible_keys(
    ledger: &Ledger,
    level: Level,
    (decoded, repeated): (&Decoded, &[bool]),
) -> Vec<Key> {
    // A raise is alone in its batch, so the level cannot change before the last transfer.
    if level < Level::V5 || decoded.authored.is_empty() && !ledger.has_early_debits() {
        return Vec::new();
    }
    let opening = opening(decoded);
    let mut keys = Vec::new();
    let mut unopened = BTreeSet::new();
    for (_, &PreparedTransfer { id, debit, .. }) in
        authored(decoded, repeated).flat_map(|it| sharing(decoded, it))
    {
        keys.push(Key::transfer(Caller::Operator, id));
        for bank in possible_banks(ledger, &opening, debit) {
            keys.extend([Key::transfer(Caller::Bank(bank), id), Key::repeat(bank, id)]);
        }
        if ledger.bank_of(debit).is_none() {
            unopened.insert(debit);
        }
        if unopened.contains(&debit) || ledger.was_debited_early(debit) {
            keys.extend(Key::of_account(debit, id));
        }
    }
    let banks = new_groups(decoded, repeated).filter(is_banks);
    for (_, &PreparedTransfer { id, debit, .. }) in banks.flat_map(|it| sharing(decoded, it)) {
        if ledger.was_debited_early(debit) || unopened.contains(&debit) {
            keys.extend(Key::of_account(debit, id));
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
