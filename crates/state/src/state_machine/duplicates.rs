//! Keeps a request that repeats many old transfer IDs from delaying the batches after it.
//!
//! The filters in memory rule out a new ID, but an old one costs a read of the index, and batches
//! are applied in order. So the primary estimates that cost before it logs a request, and has a
//! costly request's IDs looked up first. [`resolve`](StateMachine::resolve) then reuses what was
//! found. No result depends on any of this.

use std::sync::{Arc, Weak};

use mendlog_base::Position;
use mendlog_ledger::{Operation, Request};
use mendlog_store::Damage;

use super::resolve::claim_of;
use crate::StateMachine;
use crate::catalog::Catalog;
use crate::index::{self, Key};

/// The IDs of one request that earlier entries own. The state machine uses them for as long as this
/// value exists.
pub struct KnownDuplicates {
    /// How many epochs had left the ID window. When more leave, these IDs may become free.
    horizon_epochs: u32,
    /// The IDs' keys in order, each with the position of its owner.
    owners: Vec<(Key, Position)>,
}

impl KnownDuplicates {
    fn owner(&self, key: Key) -> Option<Position> {
        let nth = self.owners.binary_search_by_key(&key, |it| it.0).ok()?;
        Some(self.owners[nth].1)
    }
}

impl StateMachine {
    /// Estimates how many reads of the disk it would take to look up a request's IDs. It tests one
    /// ID in every `stride`, from the one at index `first`. It does not block.
    pub fn estimate_id_reads(&self, request: &Request, first: usize, stride: usize) -> usize {
        let sample = request.items().skip(first).step_by(stride);
        let keys = keys_of(request, sample.filter_map(Operation::decode));
        if keys.is_empty() {
            return 0;
        }
        stride * index::count_reads(&self.shared.store, self.catalog().live_runs(), &keys)
    }

    /// Looks up a request's IDs before it is logged. Keep the result until the request is applied.
    pub fn find_duplicates(&self, request: &Request) -> Result<Arc<KnownDuplicates>, Damage> {
        let mut keys = keys_of(request, request.operations());
        keys.sort_unstable();
        keys.dedup();
        let known = self.with_catalog(|catalog| {
            let found = catalog.look_up_finished(&self.shared.store, &keys)?;
            let owners = keys.iter().zip(found);
            Ok(Arc::new(KnownDuplicates {
                horizon_epochs: catalog.horizon_epochs,
                owners: owners.filter_map(|(&key, at)| Some((key, at?))).collect(),
            }))
        })?;
        self.shared
            .known_duplicates
            .lock()
            .push(Arc::downgrade(&known));
        Ok(known)
    }

    /// Like [`Catalog::look_up_finished`], but reads nothing for keys that are known duplicates.
    pub(super) fn look_up_unknown(
        &self,
        catalog: &Catalog,
        keys: &[Key],
    ) -> Result<Vec<Option<Position>>, Damage> {
        let mut lists = self.shared.known_duplicates.lock();
        lists.retain(|list| list.strong_count() > 0);
        let mut known: Vec<_> = lists.iter().filter_map(Weak::upgrade).collect();
        drop(lists);
        known.retain(|list| list.horizon_epochs == catalog.horizon_epochs);
        if known.is_empty() {
            return catalog.look_up_finished(&self.shared.store, keys);
        }
        let owner = |&key| known.iter().find_map(|list| list.owner(key));
        let mut owners: Vec<_> = keys.iter().map(owner).collect();
        let unknown = keys.iter().zip(&owners).filter(|(_, it)| it.is_none());
        let unknown: Vec<_> = unknown.map(|(&key, _)| key).collect();
        let found = catalog.look_up_finished(&self.shared.store, &unknown)?;
        for (owner, found) in owners.iter_mut().filter(|it| it.is_none()).zip(found) {
            *owner = found;
        }
        Ok(owners)
    }
}

fn keys_of(request: &Request, operations: impl Iterator<Item = Operation>) -> Vec<Key> {
    let sender = request.id().caller;
    operations.filter_map(|it| claim_of(sender, &it)).collect()
}
