//! Finds for how long the ledger would refuse some transfers that have not been logged.
//!
//! Only logging a duplicate [makes it final](super::spent_names). So whatever answers for a transfer without
//! logging it asks here first: `CheckTransfers` before it reports a refusal or a conflict, and a restore's
//! [fence](mendlog_ledger::Passage) before it lets a repeat through.

use mendlog_ledger::{Caller, Outcome, Transfer};
use mendlog_store::Damage;

use super::lookup::{entries_at, owners};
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

    /// What the IDs of `sender` do for each transfer. Spent names are left out, so this may say too little.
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
        let ids = Vec::from_iter(recent.map(|it| it.id));
        let (found, entries) = self.read(position, |reader| {
            let found = owners(reader, horizon.epochs..u32::MAX, true, sender, &ids)?;
            let mut positions = Vec::from_iter(found.iter().flatten().copied());
            positions.sort_unstable();
            positions.dedup();
            Ok((found, entries_at(reader, &positions)?))
        })?;
        let mut found = found.into_iter();
        let protection = |transfer: &Transfer| {
            if is_too_old(transfer) {
                return Protection::ForEver;
            }
            let owner = found.next().flatten();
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
