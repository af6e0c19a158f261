//! How many of the ID window's entries each bank has sent.
//!
//! Every entry in the window takes memory on every replica, whatever its outcome. The primary uses
//! these counts to decide which banks to refuse as the window fills. They are part of the
//! replicated state, so that a restart or a new primary does not give a bank a fresh start. No
//! outcome depends on them.

use std::collections::{BTreeMap, VecDeque};

use crate::BankId;

/// Each bank's count of entries, for each epoch of the window in which it sent any, oldest first.
#[derive(Default)]
pub(crate) struct WindowShares(BTreeMap<BankId, VecDeque<(u32, u64)>>);

impl WindowShares {
    /// Counts entries of `epoch`, which must not be before any epoch that the bank has used.
    #[inline]
    pub fn add(&mut self, bank: BankId, epoch: u32, entries: u64) {
        let epochs = self.0.entry(bank).or_default();
        match epochs.back_mut() {
            Some((last, count)) if *last == epoch => *count += entries,
            _ => epochs.push_back((epoch, entries)),
        }
    }

    /// Forgets the first `count` epochs of the log, which have left the window.
    pub fn forget(&mut self, count: u32) {
        self.0.retain(|_, epochs| {
            epochs.retain(|&(epoch, _)| epoch >= count);
            !epochs.is_empty()
        });
    }

    /// Iterates over the counts, in order of bank and then of epoch.
    pub fn rows(&self) -> impl Iterator<Item = (BankId, u32, u64)> {
        self.0.iter().flat_map(|(&bank, epochs)| {
            epochs
                .iter()
                .map(move |&(epoch, count)| (bank, epoch, count))
        })
    }

    /// Returns each bank's count over the whole window.
    pub fn totals(&self) -> BTreeMap<BankId, u64> {
        let mut totals = BTreeMap::<BankId, u64>::new();
        for (bank, _, count) in self.rows() {
            let total = totals.entry(bank).or_default();
            *total = total.saturating_add(count);
        }
        totals
    }
}
