//! Keeps a request that repeats many old transfer IDs from delaying the batches after it.
//!
//! The filters in memory rule out a new ID, but an old one costs a read of the index, and batches
//! are applied in order. So the primary estimates that cost before it logs a request, and has a
//! costly request's IDs looked up first. [`resolve`](StateMachine::resolve) then reuses what was
//! found. No result depends on any of this.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use mendlog_base::Position;
use mendlog_ledger::{Caller, Operation, Prepared, PreparedBatch, Request};
use mendlog_store::Damage;

use super::spent_names::{Among, Use};
use crate::StateMachine;
use crate::catalog::Catalog;
use crate::index::{self, Key};

/// The IDs of one request that earlier entries own. The state machine uses them for as long as this
/// value exists.
pub struct KnownDuplicates {
    /// How many epochs had left the ID window. When more leave, these IDs may become free.
    horizon_epochs: u32,
    /// The keys of those IDs, and of the request's spent names, each with the position of its owner.
    owners: BTreeMap<Key, Position>,
    /// For the IDs of which it matters, their owners if those are kept for good.
    kept: BTreeMap<Key, Option<Position>>,
}

impl KnownDuplicates {
    /// What a look-up of `key` would find, if that is known.
    fn found(&self, among: Among, key: Key) -> Option<Option<Position>> {
        match among {
            Among::InUse => self.owners.get(&key).copied().map(Some),
            Among::Kept => self.kept.get(&key).copied(),
        }
    }
}

impl StateMachine {
    /// Estimates how many reads of the disk it would take to look up a request's IDs. It tests one
    /// ID in every `stride`, from the one at index `first`. It does not block.
    pub fn estimate_id_reads(&self, request: &Request, first: usize, stride: usize) -> usize {
        if first >= request.count() {
            return 0;
        }
        request.prefetch_items();
        let sample = request.items().skip(first).step_by(stride);
        let sample = prepare(sample.filter_map(Operation::decode));
        let uses = uses_of(request.id().caller, &sample);
        if uses.is_empty() {
            return 0;
        }
        let catalog = self.catalog();
        let names = uses.iter().flat_map(|it| it.wanted_keys(&catalog));
        let keys = Vec::from_iter(uses.iter().map(Use::id_key).chain(names));
        stride * index::count_reads(&self.shared.store, catalog.live_runs(), &keys)
    }

    /// Looks up a request's IDs before it is logged. Keep the result until the request is applied.
    pub fn find_duplicates(&self, request: &Request) -> Result<Arc<KnownDuplicates>, Damage> {
        let store = &self.shared.store;
        let transfers = prepare(request.operations());
        let known = self.with_catalog(|catalog| {
            let mut uses = uses_of(request.id().caller, &transfers);
            let mut keys = Vec::from_iter(uses.iter().map(Use::id_key));
            let mut found = catalog.look_up_finished(store, &keys)?;
            for (it, &owner) in uses.iter_mut().zip(&found) {
                it.owner = owner;
            }
            let names = Vec::from_iter(uses.iter().flat_map(|it| it.wanted_keys(catalog)));
            found.extend(catalog.look_up_finished(store, &names)?);
            keys.extend(names);
            let owners = keys.into_iter().zip(found);

            uses.retain(|it| it.may_need_kept_owner(catalog, catalog.open().end().time));
            let doubtful = Vec::from_iter(uses.iter().map(Use::id_key));
            let kept = catalog.look_up_lasting(store, &doubtful)?;
            Ok(Arc::new(KnownDuplicates {
                horizon_epochs: catalog.horizon_epochs,
                owners: owners.filter_map(|(key, at)| Some((key, at?))).collect(),
                kept: doubtful.into_iter().zip(kept).collect(),
            }))
        })?;
        self.shared
            .known_duplicates
            .lock()
            .push(Arc::downgrade(&known));
        Ok(known)
    }

    /// Looks keys up in the finished segments, but reads nothing for those of known duplicates.
    pub(super) fn look_up_unknown(
        &self,
        catalog: &Catalog,
        among: Among,
        keys: &[Key],
    ) -> Result<Vec<Option<Position>>, Damage> {
        let look_up = |keys: &[Key]| match among {
            Among::InUse => catalog.look_up_finished(&self.shared.store, keys),
            Among::Kept => catalog.look_up_lasting(&self.shared.store, keys),
        };
        let mut lists = self.shared.known_duplicates.lock();
        lists.retain(|list| list.strong_count() > 0);
        let mut known: Vec<_> = lists.iter().filter_map(Weak::upgrade).collect();
        drop(lists);
        known.retain(|list| list.horizon_epochs == catalog.horizon_epochs);
        if known.is_empty() {
            return look_up(keys);
        }
        let recall = |&key| known.iter().find_map(|list| list.found(among, key));
        let recalled: Vec<_> = keys.iter().map(recall).collect();
        let unknown = keys.iter().zip(&recalled).filter(|(_, it)| it.is_none());
        let unknown: Vec<_> = unknown.map(|(&key, _)| key).collect();
        let mut found = look_up(&unknown)?.into_iter();
        let owners = recalled.into_iter().map(|it| it.or_else(|| found.next()));
        Ok(owners.map(Option::flatten).collect())
    }
}

fn prepare(operations: impl Iterator<Item = Operation>) -> PreparedBatch {
    let mut prepared = PreparedBatch::with_capacity(operations.size_hint().0);
    operations.for_each(|it| prepared.push(&it));
    prepared
}

/// A sender's transfers, before any owner of their IDs has been found.
fn uses_of(among: Caller, prepared: &PreparedBatch) -> Vec<Use<'_>> {
    let transfers = prepared
        .operations()
        .iter()
        .filter_map(Prepared::as_transfer);
    let unowned = |transfer| Use {
        among,
        transfer,
        owner: None,
    };
    transfers.map(unowned).collect()
}
