//! Prefetches what a batch's operations will touch, a few dozen operations before they run.
//!
//! Closing a hold follows a chain of cache misses: the debit account gives the bank, which leads to the
//! hold's index bucket and its record. An old hold also has a place in an expiry queue, and a chunk.
//! Each step takes several windows of operations one link further, so that no step waits for memory.
//!
//! Windows are small, so that the misses overlap with the rules' own work. A burst of more misses than
//! the processor can have in flight would stall it.

use mendlog_base::hash_table::{Slot, Tag};
use mendlog_base::memory::prefetch_all;

use crate::{Caller, Ledger, Prepared, PreparedBatch, PreparedTransfer};

/// How many operations are in a window.
const WINDOW: usize = 4;
/// How many operations run while one link is fetched.
const GAP: usize = 2 * WINDOW;
/// How far ahead of the running operation the first link is fetched.
const LEAD: usize = 5 * GAP;
/// For how many operations the findings are kept.
const KEPT: usize = (LEAD + WINDOW).next_power_of_two();

/// A batch's operations, and how far they have been prefetched.
pub struct Lookahead<'a> {
    pub(super) prepared: &'a PreparedBatch,
    /// The index of the first operation that no step has reached.
    next: usize,
    /// The tag of the hold that each operation names.
    tags: [Tag; KEPT],
    /// Where the hold that each operation closes probably is, or `Slot::MAX`.
    holds: [Slot; KEPT],
}

impl<'a> Lookahead<'a> {
    /// Begins a batch.
    pub fn new(prepared: &'a PreparedBatch) -> Self {
        let operations = &prepared.operations;
        prefetch_all(&operations[..operations.len().min(2 * GAP)]);
        Self {
            prepared,
            next: 0,
            tags: [0; KEPT],
            holds: [Slot::MAX; KEPT],
        }
    }

    /// Call this before running the operations up to index `end`.
    #[inline(always)]
    pub(super) fn reach(&mut self, ledger: &Ledger, end: usize) {
        while self.next < end + LEAD {
            self.step(ledger);
        }
    }

    /// Where the hold that operation `index` closes probably is. The ledger checks that.
    #[inline(always)]
    pub(super) fn hold_hint(&self, index: usize) -> Slot {
        self.holds[index % KEPT]
    }

    #[inline(never)]
    fn step(&mut self, ledger: &Ledger) {
        let start = self.next;
        self.next += WINDOW;
        let accounts = &ledger.accounts;
        for (_, transfer) in self.transfers(start) {
            accounts.records.prefetch(transfer.hints[0]);
            accounts.records.prefetch(transfer.hints[1]);
        }
        if let [.., Prepared::Account(_)] = self.window(start) {
            let ids = self
                .window(start)
                .iter()
                .filter_map(|operation| match operation {
                    Prepared::Account(account) => Some(account.id),
                    _ => None,
                });
            accounts.index.prefetch(ids);
        }
        prefetch_all(self.window(start + 2 * GAP));

        let behind = |links: usize| start.wrapping_sub(links * GAP);
        for (index, transfer) in self.transfers(behind(1)) {
            self.follow_accounts(ledger, index, transfer);
        }
        if !self.prepared.names_holds {
            return;
        }
        let holds = &ledger.holds;
        for (index, transfer) in self.transfers(behind(2)) {
            let slot = holds.likely_slot(self.tags[index % KEPT]);
            let slot = std::hint::select_unpredictable(transfer.closes_hold(), slot, Slot::MAX);
            self.holds[index % KEPT] = slot;
            holds.prefetch_record(slot);
        }
        for nth in 0..WINDOW {
            holds.prefetch_place(self.hold_hint(behind(3).wrapping_add(nth)));
            holds.prefetch_chunk(self.hold_hint(behind(4).wrapping_add(nth)));
        }
    }

    /// The window that begins at `start`. It is empty if that is outside the batch.
    #[inline(always)]
    fn window(&self, start: usize) -> &'a [Prepared] {
        let later = self.prepared.operations.get(start..).unwrap_or_default();
        &later[..later.len().min(WINDOW)]
    }

    #[inline(always)]
    fn transfers(
        &self,
        start: usize,
    ) -> impl Iterator<Item = (usize, &'a PreparedTransfer)> + use<'a> {
        let operations = self.window(start).iter().enumerate();
        operations.filter_map(move |(nth, it)| Some((start + nth, it.as_transfer()?)))
    }

    /// Prefetches what a transfer's accounts lead to: their banks' positions, and the index bucket
    /// of any hold that the transfer names.
    #[inline(always)]
    fn follow_accounts(&mut self, ledger: &Ledger, index: usize, transfer: &PreparedTransfer) {
        let records = ledger.accounts.records.as_slice();
        let [Some(payer), Some(payee)] = transfer.hints.map(|it| records.get(it as usize)) else {
            return;
        };
        prefetch_all(ledger.banks.row(payer.row));
        prefetch_all(ledger.banks.row(payee.row));
        if !self.prepared.names_holds {
            return;
        }
        for sender in [Caller::Operator, Caller::Bank(payer.account.bank)] {
            if ledger.holds.may_have_any_from(sender) {
                self.tags[index % KEPT] = ledger.holds.prefetch_index(sender, transfer.hold);
            }
        }
    }
}

impl Ledger {
    /// Prefetches what a request reads about its sender.
    #[inline]
    pub fn prefetch_sender(&self, sender: Caller) {
        if let Caller::Bank(bank) = sender {
            self.id_use.senders.prefetch(sender.number());
            self.window_shares.prefetch(bank);
            self.holds.counts().prefetch(bank);
        }
    }
}
