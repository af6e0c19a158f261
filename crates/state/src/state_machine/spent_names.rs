//! Makes a duplicate final, from level 6: a transfer that got `DuplicateId` never runs later.
//!
//! That is done among the IDs of its one [owner](IdOwner), whoever sent it. Usually the ID's first use sees to it,
//! by being kept for good or by leaving the ID window only after the duplicate's date has. Otherwise the duplicate
//! *spends its name*: it takes a [key](Key::name) of its ID and its own date for the window. With no date, or one that
//! is too far ahead, the key is kept for good, and counts as an undated ID. A duplicate that has no room for that is
//! marked [provisional](crate::FirstUse::Provisional). One whose ID has no key among its owner's takes that key instead.
//!
//! A spent name matters only once the first use has gone. So the catalog takes its [bounds](Catalog::spent_names)
//! from the ledger when the horizon moves, and a payment outside them looks no name up.

use std::collections::BTreeMap;

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{
    Caller, IdOwner, Ledger, MAX_DATE_LEAD, Outcome, PreparedTransfer, TransferName,
};

use super::results::Results;
use crate::catalog::Catalog;
use crate::decode::{Decoded, Group};
use crate::index::Key;

/// Which keys a look-up of the finished segments finds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Among {
    /// All that are in use.
    InUse,
    /// Only those that will stay in use after the ID window.
    Kept,
}

/// A transfer, among the IDs of one sender that can use its ID.
#[derive(Clone, Copy)]
pub(crate) struct Use<'a> {
    pub among: Caller,
    pub transfer: &'a PreparedTransfer,
    /// The entry in the finished segments that owns the ID.
    pub owner: Option<Position>,
}

/// An entry that has a key.
#[derive(Clone, Copy)]
struct Owner {
    position: Position,
    /// It is false if nothing depends on it.
    is_kept: bool,
}

/// What the index had, when a batch was searched, of its transfers' names and of its duplicates' owners.
#[derive(Clone, Default)]
pub(crate) struct Names(BTreeMap<Key, Owner>);

impl Use<'_> {
    /// The key of the ID itself.
    pub fn id_key(&self) -> Key {
        Key::transfer(self.among, self.transfer.id)
    }

    fn name_key(&self, name: TransferName) -> Key {
        Key::name(self.among, self.transfer.id, name)
    }

    /// The names that may have been spent, or that the transfer may have to spend.
    fn wanted_names(&self, catalog: &Catalog) -> impl Iterator<Item = TransferName> {
        let spent = catalog.spent_names.get(&self.among);
        let too_old = catalog.kept_keys.too_old;
        let may_have_to_spend = move |name| {
            self.owner.is_some_and(|it| {
                self.transfer.name(too_old) == Some(name)
                    && (may_be_lasting(name, catalog.open().end().time)
                        || outlasts(catalog, name, it))
            })
        };
        let names = self.transfer.refusing_names(too_old);
        names.filter(move |&name| {
            spent.is_some_and(|it| it.may_include(name)) || may_have_to_spend(name)
        })
    }

    /// The keys of [`Self::wanted_names`].
    pub fn wanted_keys(&self, catalog: &Catalog) -> impl Iterator<Item = Key> {
        let names = self.wanted_names(catalog);
        names
            .filter(|_| catalog.level >= Level::V6)
            .map(|it| self.name_key(it))
    }

    /// Whether it may matter that the ID's owner is kept for good, for an entry at `time` or later.
    pub fn may_need_kept_owner(&self, catalog: &Catalog, time: Timestamp) -> bool {
        let name = self.transfer.name(catalog.kept_keys.too_old);
        catalog.level >= Level::V6
            && self.owner.is_some()
            && name.is_some_and(|it| may_be_lasting(it, time))
    }
}

impl Names {
    /// Adds what the finished segments have for `uses`, which are logged at `time`.
    pub fn search<E>(
        &mut self,
        catalog: &Catalog,
        uses: &[Use],
        time: Timestamp,
        look_up: impl Fn(Among, &[Key]) -> Result<Vec<Option<Position>>, E>,
    ) -> Result<(), E> {
        let owner = |position, is_kept| Owner { position, is_kept };
        for (key, at) in uses.iter().filter_map(|it| Some((it.id_key(), it.owner?))) {
            self.0.entry(key).or_insert(owner(at, false));
        }

        let doubtful = uses
            .iter()
            .filter(|it| it.may_need_kept_owner(catalog, time));
        let ids = Vec::from_iter(doubtful.map(Use::id_key));
        let names = Vec::from_iter(uses.iter().flat_map(|it| it.wanted_keys(catalog)));
        for (among, keys) in [(Among::Kept, ids), (Among::InUse, names)] {
            if keys.is_empty() {
                continue;
            }
            let mut found = look_up(among, &keys)?;
            if among == Among::InUse {
                // A name that was spent before the horizon last moved can still be in the open segment.
                catalog.open().look_up(&keys, &mut found);
            }
            let found = keys.into_iter().zip(found);
            let is_kept = among == Among::Kept;
            (self.0).extend(found.filter_map(|(key, at)| Some((key, owner(at?, is_kept)))));
        }
        Ok(())
    }

    /// Searches for the names of a batch's transfers among their own senders' IDs, and returns the positions
    /// of those that have been spent. `owned` has each duplicate that has been found, with its owner, in order.
    pub fn search_batch<E>(
        &mut self,
        catalog: &Catalog,
        decoded: &Decoded,
        owned: &[(Position, Position)],
        look_up: impl Fn(Among, &[Key]) -> Result<Vec<Option<Position>>, E>,
    ) -> Result<Vec<Position>, E> {
        if catalog.level < Level::V6 || owned.is_empty() && catalog.spent_names.is_empty() {
            return Ok(Vec::new());
        }
        let mut owned = owned.iter().peekable();
        let mut positions = Vec::new();
        let mut uses = Vec::new();
        for group in &decoded.groups {
            let Some(among) = group.request.map(|it| it.caller) else {
                continue;
            };
            let has_spent = catalog.spent_names.contains_key(&among);
            let operations = &decoded.prepared.operations()[group.operations.clone()];
            for (operation, nth) in operations.iter().zip(0..) {
                let position = group.first + nth;
                let owner = owned.next_if(|it| it.0 == position).map(|it| it.1);
                if (has_spent || owner.is_some())
                    && let Some(transfer) = operation.as_transfer()
                    // The operator's duplicate for another owner spends nothing among its own IDs.
                    && (owner.is_none() || transfer.shared_with().is_none())
                    && let found = (Use {
                        among,
                        transfer,
                        owner,
                    })
                    && (owner.is_some() || found.wanted_names(catalog).next().is_some())
                {
                    positions.push(position);
                    uses.push(found);
                }
            }
        }
        self.search(catalog, &uses, decoded.batch.stamp().time, look_up)?;
        let mut spent = uses
            .iter()
            .map(|it| self.spent_by(catalog, it.among, it.transfer));
        positions.retain(|_| spent.next().flatten().is_some());
        Ok(positions)
    }

    /// The duplicate that has spent a name of `transfer` among the IDs of a sender, if the search found one.
    pub fn spent_by(
        &self,
        catalog: &Catalog,
        among: Caller,
        transfer: &PreparedTransfer,
    ) -> Option<Position> {
        let spent = catalog.spent_names.get(&among)?;
        let names = transfer.refusing_names(catalog.kept_keys.too_old);
        let mut names = names.filter(|&it| spent.may_include(it));
        names.find_map(|it| Some(self.0.get(&Key::name(among, transfer.id, it))?.position))
    }

    /// Makes the duplicates final in a request that has just run, or marks them as provisional. It also marks a
    /// transfer that was too old, and had no room to keep its ID.
    #[cold]
    pub(super) fn spend(
        &self,
        ledger: &mut Ledger,
        catalog: &Catalog,
        decoded: &Decoded,
        group: &Group,
        results: &mut Results,
    ) {
        let Some(request) = group.request.filter(|_| ledger.level() >= Level::V6) else {
            return;
        };
        let operations = &decoded.prepared.operations()[group.operations.clone()];
        for (operation, nth) in operations.iter().zip(0..) {
            let position = group.first + nth;
            let offset = decoded.offset(position);
            let Some(transfer) = operation.as_transfer() else {
                continue;
            };
            let time = decoded.batch.stamp().time;
            let is_final = match results.records[offset].outcome() {
                Some(Outcome::DuplicateId) => {
                    let duplicate = Duplicate {
                        names: self,
                        catalog,
                        sender: request.caller,
                        transfer,
                        position,
                        time,
                        kept: &results.kept,
                    };
                    duplicate.make_final(ledger)
                }
                // It could come again with another date.
                Some(Outcome::TooOld) => {
                    !ledger.must_keep_id(request.caller, transfer, time)
                        || results.kept.binary_search(&position).is_ok()
                }
                _ => true,
            };
            if !is_final {
                results.records[offset].set_provisional();
            }
        }
    }
}

/// A transfer that has just got `DuplicateId`.
struct Duplicate<'a> {
    names: &'a Names,
    catalog: &'a Catalog,
    sender: Caller,
    transfer: &'a PreparedTransfer,
    position: Position,
    time: Timestamp,
    /// The batch's entries so far that own their IDs for good. The index does not show that yet.
    kept: &'a [Position],
}

impl Duplicate<'_> {
    /// Takes the key that will refuse the transfer for ever, whichever sender of its ID repeats it.
    /// Returns false if there is no room for that.
    fn make_final(&self, ledger: &mut Ledger) -> bool {
        let id = self.transfer.id;
        let too_old = ledger.window().horizon.time;
        // An account has just taken the ID for as long as it needs to.
        let IdOwner::Sender(among) = ledger.id_owner(self.sender, self.transfer.shared_with())
        else {
            return true;
        };
        let Some(name) = self.transfer.name(too_old) else {
            return true;
        };
        // The horizon does not wait for a date that is too far ahead, so that name must be kept for good too.
        let latest = ledger.window().latest_date(self.time);
        let is_lasting = !matches!(name, TransferName::Date(date) if date <= latest);
        let is_spent = |name| self.owner_of(Key::name(among, id, name)).is_some();

        let id_key = Key::transfer(among, id);
        let Some(first_use) = self.owner_of(id_key) else {
            let mut spent = self.transfer.refusing_names(too_old);
            if let Some(spent) = spent.find(|&it| is_spent(it)) {
                return spent == name || spent == TransferName::Undated;
            }
            // What refused it may go at any time, with no move of the horizon to make payments look for a name.
            // That is an open hold from before the window, or a use by the operator that is not the owner's.
            if ledger.carried_hold(among, id).is_some() {
                return true;
            }
            if !is_lasting && id.date().is_none() {
                ledger.note_forgettable_duplicate(self.sender, self.time);
            }
            return self.claim(id_key, is_lasting, ledger);
        };
        let need = if is_lasting {
            TransferName::Undated
        } else {
            name
        };
        if first_use.is_kept && is_lasting || !outlasts(self.catalog, need, first_use.position) {
            return true;
        }
        let is_final = is_spent(name) || self.claim(Key::name(among, id, name), is_lasting, ledger);
        if is_final {
            ledger.note_spent(among, name, self.time);
        }
        is_final
    }

    /// Takes `key`, for the window or for good. Returns false if the sender has no room for that.
    fn claim(&self, key: Key, is_for_good: bool, ledger: &mut Ledger) -> bool {
        let open = self.catalog.open();
        if !is_for_good {
            open.claim(&[(key, self.position)]);
            return true;
        }
        let has_room = ledger.keep_duplicates_id(self.sender, self.time);
        if has_room {
            open.claim_for_good(key, self.position);
        }
        has_room
    }

    /// The entry up to this one that has `key`. The search has covered every segment that is not in memory.
    fn owner_of(&self, key: Key) -> Option<Owner> {
        let mut segments = self.catalog.window().open_segments.iter();
        let in_memory = segments.find_map(|it| it.owner_of(key));
        let in_memory = in_memory.map(|(position, is_kept)| Owner { position, is_kept });
        let owner = in_memory.or_else(|| self.names.0.get(&key).copied());
        let owner = owner.filter(|it| it.position <= self.position)?;
        let carried = self.catalog.kept_keys.carried.as_ref();
        let is_kept = owner.is_kept
            || self.kept.binary_search(&owner.position).is_ok()
            || carried.is_some_and(|it| it.contains(&owner.position));
        Some(Owner { is_kept, ..owner })
    }
}

/// Whether an entry at `time` or later may have to keep `name` for good.
fn may_be_lasting(name: TransferName, time: Timestamp) -> bool {
    !matches!(name, TransferName::Date(date) if date <= time + MAX_DATE_LEAD)
}

/// Whether the entry at `owner` could leave the ID window without the horizon refusing `name`. An owner that
/// has already left it is kept for good.
fn outlasts(catalog: &Catalog, name: TransferName, owner: Position) -> bool {
    let end_of = |epochs| {
        let end = catalog.end_of_epochs(epochs);
        end.expect("the epochs have ended")
    };
    // Find how many epochs end before the owner.
    let open_epoch = catalog.open().number / catalog.geometry.epoch_segments();
    let mut counts = catalog.horizon_epochs..open_epoch;
    if owner <= end_of(counts.start).position {
        return false;
    }
    while !counts.is_empty() {
        let middle = counts.start.midpoint(counts.end);
        match end_of(middle + 1).position < owner {
            true => counts.start = middle + 1,
            false => counts.end = middle,
        }
    }
    match name {
        // Within the open epoch, the owner leaves together with the duplicate, whose date the horizon covers.
        TransferName::Date(date) => {
            counts.start < open_epoch && end_of(counts.start + 1).time < date
        }
        TransferName::Undated => true,
    }
}
