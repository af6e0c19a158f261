//! Finds whether the ledger is sure to refuse some transfers as repeats.
//!
//! A restore's [fence](mendlog_ledger::Passage) need not stop those, since they cannot be paid. Once they are
//! logged, their senders get their first outcomes as after any crash.

use mendlog_ledger::{Caller, Transfer};
use mendlog_store::Damage;

use super::lookup::{entries_at, owners};
use crate::StateMachine;

impl StateMachine {
    /// Whether each of `sender`'s transfers will be a duplicate or too old, however late it is logged.
    pub fn are_unpayable(&self, sender: Caller, transfers: &[Transfer]) -> Result<bool, Damage> {
        let (position, horizon) = self.with_ledger(|it| it.window().horizon);
        let is_too_old = |it: &Transfer| {
            let mut dates = it.id.date().into_iter().chain(it.created_at);
            horizon.epochs > 0 && dates.any(|date| date <= horizon.time)
        };
        let recent = Vec::from_iter(transfers.iter().filter(|it| !is_too_old(it)));
        let ids = Vec::from_iter(recent.iter().map(|it| it.id));
        self.read(position, |reader| {
            let found = owners(reader, horizon.epochs..u32::MAX, true, sender, &ids)?;
            let Some(found) = found.into_iter().collect::<Option<Vec<_>>>() else {
                return Ok(false);
            };
            let mut positions = found.clone();
            positions.sort_unstable();
            positions.dedup();
            let entries = entries_at(reader, &positions)?;
            // An owner that is named by another date may leave the ID window before the transfer is logged.
            let lasts = |(transfer, at): (&&Transfer, _)| {
                let nth = entries.binary_search_by_key(&at, |it| it.position).ok();
                let owner = nth.and_then(|nth| entries[nth].result?.0.as_transfer().copied());
                owner.is_some_and(|it| {
                    it.id.date().is_some()
                        || it.created_at == transfer.created_at
                        || !it.named_by_date && it.created_at.is_none()
                })
            };
            Ok(recent.iter().zip(found).all(lasts))
        })
    }
}
