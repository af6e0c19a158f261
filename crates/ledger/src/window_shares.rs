//! How many of the ID window's entries each bank has sent.
//!
//! Every entry in the window takes memory on every replica, whatever its outcome. The primary uses
//! these counts to decide which banks to refuse as the window fills. They are part of the
//! replicated state, so that a restart or a new primary does not give a bank a fresh start. No
//! outcome depends on them.

use std::collections::BTreeMap;

use crate::BankId;
use crate::bank_map::BankMap;

/// Each bank's count of entries, for each epoch of the window in which it sent any, oldest first.
#[derive(Default)]
pub(crate) struct WindowShares(BankMap<Counts>);

/// One bank's epochs, each with its count.
#[derive(Default)]
struct Counts {
    earlier: Vec<(u32, u64)>,
    /// The newest epoch is kept apart, so that counting a request follows no pointer.
    last: Option<(u32, u64)>,
}

impl WindowShares {
    /// Counts entries of `epoch`, which must not be before any epoch that the bank has used.
    #[inline]
    pub fn add(&mut self, bank: BankId, epoch: u32, entries: u64) {
        let counts = self.0.get_or_default(bank.0.into());
        match &mut counts.last {
            Some((last, count)) if *last == epoch => *count += entries,
            last => counts.earlier.extend(last.replace((epoch, entries))),
        }
    }

    /// Whether no bank has been counted.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.len() == 0
    }

    /// Prefetches what [`Self::add`] changes.
    #[inline]
    pub fn prefetch(&self, bank: BankId) {
        self.0.prefetch(bank.0.into());
    }

    /// Forgets the first `count` epochs of the log, which have left the window.
    pub fn forget(&mut self, count: u32) {
        for counts in self.0.values_mut() {
            counts.earlier.retain(|&(epoch, _)| epoch >= count);
            counts.last.take_if(|(epoch, _)| *epoch < count);
        }
    }

    /// Iterates over the counts, in order of bank and then of epoch.
    pub fn rows(&self) -> impl Iterator<Item = (BankId, u32, u64)> {
        self.0.sorted().flat_map(|(bank, counts)| {
            let epochs = counts.earlier.iter().chain(&counts.last);
            epochs.map(move |&(epoch, count)| (BankId(bank as u32), epoch, count))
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
