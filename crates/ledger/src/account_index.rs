//! The hash index from an account's ID to its slot, which other threads can search while the ledger
//! applies entries.

use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};

use mendlog_base::hash_table::{Hasher, Index, Slot, Tag};
use mendlog_base::memory::Burst;
use mendlog_base::x86_v3;

use crate::{AccountId, Prepared, PreparedBatch};

/// How many transfers' accounts are looked up together, so that their cache misses overlap.
const PREFETCH_COUNT: usize = 64;

/// A handle to a ledger's index of accounts. Clones share the index.
#[derive(Clone)]
pub struct AccountIndex(Arc<Shared>);

struct Shared {
    hasher: Hasher<1>,
    index: RwLock<Index>,
}

impl AccountIndex {
    /// Wraps an index whose tags come from `hasher`.
    pub(crate) fn new(index: Index, hasher: Hasher<1>) -> Self {
        let index = RwLock::new(index);
        Self(Arc::new(Shared { hasher, index }))
    }

    /// Notes in each transfer from index `start` on where its accounts are. This never blocks: while an
    /// account is being added, it leaves some transfers' accounts for the ledger to find.
    pub fn find_slots(&self, batch: &mut PreparedBatch, start: usize) {
        x86_v3!(self.find_slots_of(&mut batch.operations[start..]));
    }

    #[inline(always)]
    fn find_slots_of(&self, operations: &mut [Prepared]) {
        let mut tags = [[0; 2]; PREFETCH_COUNT];
        let mut slots = [Slot::MAX; 2 * PREFETCH_COUNT];
        for operations in operations.chunks_mut(PREFETCH_COUNT) {
            if operations.iter().all(|it| it.as_transfer().is_none()) {
                continue;
            }
            let Ok(index) = self.0.index.try_read() else {
                continue;
            };
            let tags = &mut tags[..operations.len()];
            for (operation, tags) in operations.iter().zip(&mut *tags) {
                if let Prepared::Transfer(transfer) = operation {
                    *tags = [self.tag(transfer.debit), self.tag(transfer.credit)];
                }
            }
            index.find_each(tags.as_flattened(), &mut slots);
            for (operation, &hints) in operations.iter_mut().zip(slots.as_chunks().0) {
                if let Prepared::Transfer(transfer) = operation {
                    transfer.hints = hints;
                }
            }
        }
    }

    /// Returns the bytes of memory that the index uses.
    pub(crate) fn bytes(&self) -> usize {
        self.read().bytes()
    }

    /// Returns the slot of an account. `id_in` gives the ID of the account in a slot.
    pub(crate) fn find(&self, id: AccountId, id_in: impl Fn(Slot) -> AccountId) -> Option<Slot> {
        self.read().find(self.tag(id), |slot| id_in(slot) == id)
    }

    /// Adds an account, and returns true, unless [`Self::find`] would find it.
    #[inline]
    pub(crate) fn add(&self, id: AccountId, slot: Slot, id_in: impl Fn(Slot) -> AccountId) -> bool {
        let tag = self.tag(id);
        let mut index = self.0.index.write().unwrap_or_else(PoisonError::into_inner);
        let is_new = index.find(tag, |slot| id_in(slot) == id).is_none();
        if is_new {
            index.insert(tag, slot);
        }
        is_new
    }

    /// Prefetches the index buckets of a few dozen accounts.
    #[inline]
    pub(crate) fn prefetch(&self, ids: impl Iterator<Item = AccountId>) {
        let index = self.read();
        Burst::of(|burst| ids.for_each(|id| index.prefetch(self.tag(id), burst)));
    }

    fn read(&self) -> RwLockReadGuard<'_, Index> {
        self.0.index.read().unwrap_or_else(PoisonError::into_inner)
    }

    #[inline(always)]
    fn tag(&self, id: AccountId) -> Tag {
        self.0.hasher.tag([id.0])
    }
}
