//! Merges the parts of one snapshot. A second task works ahead of the one that writes, which spends
//! half its time waiting for the disk. Whichever reaches a part first merges it.

use std::sync::Arc;

use mendlog_ledger::parts::{BalanceMerger, merge_holds};
use mendlog_store::{Damage, Store};
use parking_lot::Mutex;

use super::plan::Planned;
use super::{Part, Snapshot};
use crate::work::{self, BoxedWork, unparsable};

/// One task's handle on the parts.
pub(super) struct Merger {
    store: Store,
    previous: Arc<Snapshot>,
    parts: Arc<[Mutex<Planned>]>,
    next: usize,
    balances: BalanceMerger,
    patches: Vec<u8>,
}

impl Merger {
    pub fn new(store: Store, previous: Arc<Snapshot>, parts: Arc<[Mutex<Planned>]>) -> Self {
        Self {
            store,
            previous,
            parts,
            next: 0,
            balances: BalanceMerger::default(),
            patches: Vec::new(),
        }
    }

    /// The work of the second task, if there is enough for one.
    pub fn ahead(&self) -> Option<BoxedWork<()>> {
        self.parts.iter().filter(|it| it.lock().must_merge).nth(2)?;
        let mut merger = Self::new(
            self.store.clone(),
            self.previous.clone(),
            self.parts.clone(),
        );
        Some(work::steps(move || {
            let is_left = |it: &Mutex<Planned>| it.try_lock().is_some_and(|it| it.must_merge);
            let Some(skipped) = merger.parts[merger.next..].iter().position(is_left) else {
                return Ok(Some(()));
            };
            merger.next += skipped;
            // The writer will meet any damage too, and report it.
            Ok(merger.merge_next().is_err().then_some(()))
        }))
    }

    /// The next part, with the extents that it keeps, and the bytes to add to it.
    pub fn take_next(&mut self) -> Result<Option<(Part, Vec<u8>)>, Damage> {
        if self.next == self.parts.len() {
            return Ok(None);
        }
        self.merge_next()?;
        let Planned { part, patch, .. } = &mut *self.parts[self.next].lock();
        self.next += 1;
        Ok(Some((std::mem::take(part), std::mem::take(patch))))
    }

    fn merge_next(&mut self) -> Result<(), Damage> {
        let Planned {
            part,
            patch,
            must_merge,
        } = &mut *self.parts[self.next].lock();
        if !*must_merge {
            return Ok(());
        }
        self.previous
            .read(&self.store, &part.extents, &mut self.patches)?;
        self.patches.extend_from_slice(patch);
        let size = self.store.geometry().account_table_accounts;
        let merged = match part.holds {
            0 => self.balances.merge(&self.patches, size),
            _ => merge_holds(&self.patches),
        };
        *patch = merged.map_err(|_| unparsable(self.previous.table()))?;
        part.extents.clear();
        *must_merge = false;
        Ok(())
    }
}
