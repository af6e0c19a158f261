//! Finds the banks' transfers whose IDs the operator has used without naming a bank, from level 6.
//!
//! Below level 5, and without TLS, the operator's transfer takes only the operator's key. Only its entry
//! says whose account it debited, and that may be in the archive, which applying may not read. So a
//! bank's transfer with that ID may be a repeat, or the next leg of the payment, and gets
//! [`IdUnverifiable`](mendlog_ledger::Outcome). A [shared](super::shared_ids) use is told apart by
//! the bank's key that it took or lost to. That does not cover a second bank for which level 5 refused the
//! operator the same ID, since it left only a [repeat key](Key::repeat).
//!
//! A ledger that was founded at level 6, and has always had TLS, makes none of these look-ups.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use mendlog_base::Position;
use mendlog_ledger::{Caller, Ledger, TransferId};
use mendlog_store::Damage;

use super::shared_ids::{is_banks, new_groups, sharing};
use crate::StateMachine;
use crate::catalog::Catalog;
use crate::decode::{Decoded, Group};
use crate::index::{AnyBankKey, Key};
use crate::reader::LogReader;

/// The banks' IDs in one batch that the operator owns, or may by the time that they run.
#[derive(Clone, Default)]
pub(crate) struct UnsharedIds {
    owners: BTreeMap<TransferId, Owners>,
    /// The repeat keys of those IDs, for the banks that have sent them.
    repeats: BTreeMap<Key, Position>,
    validity: Validity,
}

/// Who owned an ID before the batch.
#[derive(Clone, Copy)]
struct Owners {
    operator: Option<Position>,
    first_bank: Option<Position>,
}

/// How long a search stays complete.
#[derive(Clone, Copy, Default)]
enum Validity {
    /// No bank sent part of the batch.
    #[default]
    Always,
    /// Until [`Ledger::unshared_through`] moves from here.
    Through(Position),
    /// The batch moves that mark itself, so it must be searched in its turn. A primary never seals
    /// such a batch unless some of its callers have TLS and others do not.
    InTurn,
}

impl StateMachine {
    /// [`Ledger::unshared_through`] after the last batch that was applied. It takes no lock.
    pub(super) fn unshared_through(&self) -> Position {
        Position(self.shared.unshared_through.load(Ordering::Acquire))
    }

    /// The first position that any bank's key of `id` has, among the IDs in use.
    pub(super) fn first_use_by_a_bank(
        &self,
        catalog: &Catalog,
        id: TransferId,
    ) -> Result<Option<Position>, Damage> {
        let reader = LogReader::new(&self.shared.store, catalog, catalog.open().end().position);
        let keys = [AnyBankKey::new(id)];
        let in_window = reader.look_up_any_bank(catalog.horizon_epochs..u32::MAX, &keys)?;
        let kept = reader.look_up_kept_any_bank(&keys)?;
        Ok(in_window.into_iter().chain(kept).min())
    }
}

impl UnsharedIds {
    /// Searches for a batch's IDs, while `through` is [`Ledger::unshared_through`]. `look_up` searches
    /// the finished segments.
    pub fn search<E>(
        catalog: &Catalog,
        (decoded, repeated): (&Decoded, &[bool]),
        through: Position,
        look_up: impl Fn(&[Key]) -> Result<Vec<Option<Position>>, E>,
        first_use_by_a_bank: impl Fn(TransferId) -> Result<Option<Position>, E>,
    ) -> Result<Self, E> {
        if !decoded.groups.iter().any(|it| is_banks(&it)) {
            return Ok(Self::default());
        }
        // The catalog may be older than the mark.
        let applied = catalog.open().end().position;
        let through = through.min(applied);
        let in_batch = operators_ids(decoded);
        let validity = match in_batch.is_empty() {
            true => Validity::Through(through),
            false => Validity::InTurn,
        };
        let mut owners = BTreeMap::new();
        if through == Position(0) && in_batch.is_empty() {
            return Ok(Self {
                validity,
                ..Self::default()
            });
        }
        let banks = new_groups(decoded, repeated).filter(is_banks);
        let ids = Vec::from_iter(banks.flat_map(|it| sharing(decoded, it)).map(|it| it.1.id));
        let keys = Vec::from_iter(ids.iter().map(|&it| Key::transfer(Caller::Operator, it)));
        let mut found = look_up(&keys)?;
        if catalog.open().start.position < through || !in_batch.is_empty() {
            catalog.open().look_up(&keys, &mut found);
        }
        for (id, operator) in ids.into_iter().zip(found) {
            // The open segment also has claims that were made early, and may be taken back.
            let operator = operator.filter(|&it| it <= applied);
            let may_count = operator.is_some_and(|it| it <= through || !in_batch.is_empty());
            if (may_count || in_batch.contains(&id)) && !owners.contains_key(&id) {
                let first_bank = first_use_by_a_bank(id)?;
                owners.insert(
                    id,
                    Owners {
                        operator,
                        first_bank,
                    },
                );
            }
        }
        let mut repeat_keys = Vec::new();
        for group in decoded.groups.iter().filter(|_| !owners.is_empty()) {
            let owned = sharing(decoded, group).filter(|it| owners.contains_key(&it.1.id));
            repeat_keys.extend(owned.filter_map(|it| repeat_key(group, it.1.id)));
        }
        let mut repeats = BTreeMap::new();
        if !repeat_keys.is_empty() {
            let found = repeat_keys.iter().zip(look_up(&repeat_keys)?);
            repeats.extend(found.filter_map(|(&key, at)| Some((key, at?))));
        }
        Ok(Self {
            owners,
            repeats,
            validity,
        })
    }

    /// Whether the search is complete for a ledger whose [`Ledger::unshared_through`] is `through`.
    pub fn is_current(&self, through: Position) -> bool {
        match self.validity {
            Validity::Always => true,
            Validity::Through(searched) => searched == through,
            Validity::InTurn => false,
        }
    }

    /// Whether no request of the batch can be affected.
    pub fn is_empty(&self) -> bool {
        self.owners.is_empty()
    }

    /// Whether a request has an ID that may be [in doubt](Self::in_doubt) when its turn comes.
    pub fn may_affect(&self, decoded: &Decoded, group: &Group) -> bool {
        !self.is_empty()
            && is_banks(&group)
            && sharing(decoded, group).any(|it| self.owners.contains_key(&it.1.id))
    }

    /// The IDs for [`Ledger::doubt_ids`], of the request that is about to run.
    pub fn in_doubt(
        &self,
        ledger: &Ledger,
        catalog: &Catalog,
        decoded: &Decoded,
        group: &Group,
    ) -> BTreeSet<TransferId> {
        let open = catalog.open();
        let is_unshared = |id: &TransferId| {
            let Some(before) = self.owners.get(id) else {
                return false;
            };
            let mut operator = [before.operator];
            open.look_up(&[Key::transfer(Caller::Operator, *id)], &mut operator);
            let Some(used_at) = operator[0].filter(|&it| it <= ledger.unshared_through()) else {
                return false;
            };
            let mut banks = Vec::from_iter(before.first_bank);
            open.look_up_any_bank(&[AnyBankKey::new(*id)], &mut banks);
            let was_repeated = repeat_key(group, *id).is_some_and(|key| {
                let mut segments = catalog.window().open_segments.iter();
                let in_memory = segments.find_map(|it| Some(it.owner_of(key)?.0));
                let repeat = self.repeats.get(&key).copied().or(in_memory);
                repeat.is_some_and(|it| it <= ledger.unshared_through())
            });
            // Below level 5 an earlier use by a bank did not stop the operator's.
            Some(used_at) < catalog.raise_to_level_5()
                || was_repeated
                || banks.iter().all(|&it| it > used_at)
        };
        let ids = sharing(decoded, group).map(|it| it.1.id);
        ids.filter(is_unshared).collect()
    }
}

/// The repeat key of `id` for the sender of a request, if that is a bank.
fn repeat_key(group: &Group, id: TransferId) -> Option<Key> {
    match group.request?.caller {
        Caller::Bank(bank) => Some(Key::repeat(bank, id)),
        Caller::Operator => None,
    }
}

/// The IDs of all the operator's transfers in a batch, if it sent any of them without TLS.
fn operators_ids(decoded: &Decoded) -> BTreeSet<TransferId> {
    let is_operators = |group: &&Group| group.request.is_some() && !is_banks(group);
    let is_unshared = |group: &Group| {
        let first = &decoded.prepared.operations()[group.operations.start];
        first.as_transfer().is_some() && !decoded.authored.contains(&group.first)
    };
    let groups = decoded.groups.iter().filter(is_operators);
    if !groups.clone().any(is_unshared) {
        return BTreeSet::new();
    }
    let operations = groups.flat_map(|it| &decoded.prepared.operations()[it.operations.clone()]);
    operations
        .filter_map(|it| Some(it.as_transfer()?.id))
        .collect()
}
