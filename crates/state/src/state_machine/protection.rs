//! Finds for how long the ledger would refuse some transfers that have not been logged.
//!
//! Only logging a duplicate [makes it final](super::spent_names). So whatever answers for a transfer without
//! logging it asks here first: `CheckTransfers` before it reports a refusal or a conflict, and a restore's
//! [fence](mendlog_ledger::Passage) before it lets a repeat through.

use mendlog_base::Position;
use mendlog_ledger::{Caller, Ledger, Outcome, Transfer, TransferName};
use mendlog_store::Damage;

use super::lookup::{entries_at, owners, owners_of};
use crate::index::Key;
use crate::{Entry, StateMachine};

/// For how long the ledger would call a transfer a duplicate, or too old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Protection {
    /// It would not.
    None,
    /// It would now, but perhaps not once the ID's owner has left the ID window.
    ForNow,
    /// However late it came.
    ForEver,
}

impl StateMachine {
    /// Whether each of `sender`'s transfers will be a duplicate or too old, however late it is logged.
    pub fn are_unpayable(&self, sender: Caller, transfers: &[Transfer]) -> Result<bool, Damage> {
        let protections = self.protections(sender, transfers)?;
        Ok(protections.iter().all(|&it| it == Protection::ForEver))
    }

    /// Whether the operator owns the ID of a bank's transfer for good, by an entry from below level 5. Every bank
    /// is [refused](super::unshared_ids) such an ID, until a check has found nothing.
    pub(super) fn is_reserved_by_operator(&self, transfer: &Transfer) -> Result<bool, Damage> {
        let (position, carried) = self.with_ledger(Ledger::carried_ids);
        let Some(raise) = carried.filter(|_| transfer.kind.closes().is_none()) else {
            return Ok(false);
        };
        let owner = self.read(position, |reader| {
            let window = reader.catalog.horizon_epochs..u32::MAX;
            Ok(owners(reader, window, true, Caller::Operator, &[transfer.id])?[0])
        })?;
        // The raise kept every ID that no date in it will refuse.
        Ok(!transfer.id_checked && owner.is_some_and(|it| it <= *raise.end()))
    }

    /// Whether a duplicate has [spent](super::spent_names) the name of each transfer among the IDs of `sender`.
    fn are_names_spent<'a>(
        &self,
        position: Position,
        sender: Caller,
        transfers: impl Iterator<Item = &'a Transfer>,
    ) -> Result<Vec<bool>, Damage> {
        let keys = |it: &Transfer| {
            let in_id = it.id.date().map(TransferName::Date);
            let beside_id = it.created_at.filter(|_| it.named_by_date);
            let names = [beside_id.map(TransferName::Date), None];
            let names = names.map(|name| in_id.or(name).unwrap_or(TransferName::Undated));
            names.map(|name| Key::name(sender, it.id, name))
        };
        let keys = Vec::from_iter(transfers.flat_map(keys));
        let found = self.read(position, |reader| {
            owners_of(reader, reader.catalog.horizon_epochs..u32::MAX, true, &keys)
        })?;
        Ok(Vec::from_iter(found.chunks(2).map(|it| it != [None, None])))
    }

    /// What the IDs of `sender` do for each transfer. Accounts' keys are left out, so this may say too little.
    pub(super) fn protections(
        &self,
        sender: Caller,
        transfers: &[Transfer],
    ) -> Result<Vec<Protection>, Damage> {
        let (position, (horizon, may_forget_unnamed)) =
            self.with_ledger(|it| (it.window().horizon, it.has_forgettable_ids(sender)));
        let is_too_old = |it: &Transfer| {
            let mut dates = it.id.date().into_iter().chain(it.created_at);
            horizon.epochs > 0 && dates.any(|date| date <= horizon.time)
        };
        let recent = transfers.iter().filter(|it| !is_too_old(it));
        let ids = Vec::from_iter(recent.clone().map(|it| it.id));
        let (found, entries) = self.read(position, |reader| {
            let found = owners(reader, horizon.epochs..u32::MAX, true, sender, &ids)?;
            let mut positions = Vec::from_iter(found.iter().flatten().copied());
            positions.sort_unstable();
            positions.dedup();
            Ok((found, entries_at(reader, &positions)?))
        })?;
        let mut spent = self.are_names_spent(position, sender, recent)?.into_iter();
        let mut found = found.into_iter();
        let protection = |transfer: &Transfer| {
            if is_too_old(transfer) {
                return Protection::ForEver;
            }
            let owner = found.next().flatten();
            // An owner that has left the window is kept for good.
            if spent.next() == Some(true) || owner.is_some_and(|it| it <= horizon.position) {
                return Protection::ForEver;
            }
            let nth = owner.and_then(|at| entries.binary_search_by_key(&at, |it| it.position).ok());
            match nth.map(|it| &entries[it]) {
                Some(owner) if outlasts(owner, transfer, may_forget_unnamed) => Protection::ForEver,
                Some(_) => Protection::ForNow,
                None => match self.with_ledger(|it| it.hold_owning(sender, transfer.id)).1 {
                    Some(_) => Protection::ForNow,
                    None => Protection::None,
                },
            }
        };
        Ok(transfers.iter().map(protection).collect())
    }
}

/// Whether `owner` keeps its ID for good, or for as long as `transfer` is not too old.
fn outlasts(owner: &Entry, transfer: &Transfer, may_forget_unnamed: bool) -> bool {
    let Some((Some(&first), outcome)) = owner.result.as_ref().map(|it| (it.0.as_transfer(), it.1))
    else {
        return false;
    };
    // An entry that was too old or a duplicate may own its ID only for the window, whatever its dates.
    let is_decided = !matches!(outcome, Outcome::TooOld | Outcome::DuplicateId);
    let refused_until = owner
        .time
        .max(first.created_at.filter(|_| is_decided).unwrap_or_default());
    if let Some(date) = transfer.id.date() {
        return is_decided || date <= owner.time;
    }
    let is_forgettable = first.named_by_date || may_forget_unnamed && first.created_at.is_some();
    let is_covered = transfer.named_by_date && transfer.created_at <= Some(refused_until);
    is_covered || is_decided && !is_forgettable
}
