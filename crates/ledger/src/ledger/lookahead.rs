//! Prefetches what a batch's operations will touch, a few dozen operations before they run.
//!
//! Closing a hold follows a chain of cache misses: the debit account gives the bank, which leads to the
//! hold's index bucket and its record. An old hold also has a place in an expiry queue, and a chunk.
//! Each step takes several windows of operations one link further, so that no step waits for memory.
//!
//! A step gathers its addresses with hardly a branch, and then fetches them back to back, because a
//! prefetch that misses the TLB stalls the processor unless it overlaps with others.

use std::hint::select_unpredictable;

use mendlog_base::hash_table::{Slot, Tag};
use mendlog_base::memory::{Burst, Line, prefetch_all};

use crate::{BankId, Caller, Ledger, Prepared, PreparedBatch, PreparedTransfer};

/// How many operations are in a window.
const WINDOW: usize = 16;
/// How far ahead of the running operation the first link is fetched. The chain has five.
const LEAD: usize = 5 * WINDOW;
/// For how many windows the findings are kept.
const KEPT: usize = 8;

/// A batch's operations, and how far they have been prefetched.
pub struct Lookahead<'a> {
    pub(super) prepared: &'a PreparedBatch,
    /// The index of the first operation that no step has reached.
    next: usize,
    /// The tag of the hold that each operation of one window names.
    tags: [Tag; WINDOW],
    /// Where the hold that each operation closes probably is, or `Slot::MAX`.
    holds: [[Slot; WINDOW]; KEPT],
    /// A bit for each hold of one window that is in an expiry queue.
    queued: u32,
}

impl<'a> Lookahead<'a> {
    /// Begins a batch.
    pub fn new(prepared: &'a PreparedBatch) -> Self {
        let operations = &prepared.operations;
        prefetch_all(&operations[..operations.len().min(2 * WINDOW)]);
        Self {
            prepared,
            next: 0,
            tags: [0; WINDOW],
            holds: [[Slot::MAX; WINDOW]; KEPT],
            queued: 0,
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
        self.holds[index / WINDOW % KEPT][index % WINDOW]
    }

    #[inline(never)]
    fn step(&mut self, ledger: &Ledger) {
        let newest = self.next / WINDOW;
        self.next += WINDOW;
        let accounts = &ledger.accounts;
        let mut lines = [[Line::of(ledger); WINDOW]; 4];
        let [debits, credits, buckets, records] = &mut lines;
        for (nth, transfer) in self.transfers(newest) {
            debits[nth] = accounts.records.line(transfer.hints[0]);
            credits[nth] = accounts.records.line(transfer.hints[1]);
        }
        let names_holds = self.prepared.names_holds;
        if names_holds {
            self.follow_records(ledger, newest.wrapping_sub(3));
            self.follow_buckets(ledger, newest.wrapping_sub(2), records);
        }
        self.follow_accounts(ledger, newest.wrapping_sub(1), buckets);
        Line::fetch_all(lines[..if names_holds { 4 } else { 2 }].as_flattened());

        prefetch_all(self.window(newest + 2));
        if let [.., Prepared::Account(_)] = self.window(newest) {
            let ids = self.window(newest).iter().filter_map(|it| match it {
                Prepared::Account(account) => Some(account.id),
                _ => None,
            });
            accounts.index.prefetch(ids);
        }
    }

    /// The window with this number. It is empty if that is outside the batch.
    #[inline(always)]
    fn window(&self, number: usize) -> &'a [Prepared] {
        let later = self.prepared.operations.get(number.wrapping_mul(WINDOW)..);
        later.map_or(&[], |it| &it[..it.len().min(WINDOW)])
    }

    #[inline(always)]
    fn transfers(
        &self,
        window: usize,
    ) -> impl Iterator<Item = (usize, &'a PreparedTransfer)> + use<'a> {
        let operations = self.window(window).iter().enumerate();
        operations.filter_map(|(nth, it)| Some((nth, it.as_transfer()?)))
    }

    /// Prefetches the positions of the accounts' banks, and finds the index buckets of the holds that
    /// the transfers name.
    #[inline(always)]
    fn follow_accounts(&mut self, ledger: &Ledger, window: usize, buckets: &mut [Line; WINDOW]) {
        let records = ledger.accounts.records.as_slice();
        let names_holds = self.prepared.names_holds;
        let has_banks = ledger.holds.may_have_any_from(Caller::Bank(BankId(1)));
        let has_both = has_banks && ledger.holds.may_have_any_from(Caller::Operator);
        for (nth, transfer) in self.transfers(window) {
            let [debit, credit] = transfer.hints.map(|it| records.get(it as usize));
            let Some((payer, payee)) = debit.zip(credit) else {
                continue;
            };
            prefetch_all(ledger.banks.row(payer.row));
            prefetch_all(ledger.banks.row(payee.row));
            if names_holds {
                let bank = Caller::Bank(payer.account.bank);
                let sender = if has_banks { bank } else { Caller::Operator };
                (self.tags[nth], buckets[nth]) = ledger.holds.index_line(sender, transfer.hold);
                if has_both {
                    (ledger.holds.index_line(Caller::Operator, transfer.hold).1).fetch();
                }
            }
        }
    }

    /// Finds the records of the holds that the transfers close.
    #[inline(always)]
    fn follow_buckets(&mut self, ledger: &Ledger, window: usize, records: &mut [Line; WINDOW]) {
        for (nth, transfer) in self.transfers(window) {
            let slot = ledger.holds.likely_slot(self.tags[nth]);
            let slot = select_unpredictable(transfer.closes_hold(), slot, Slot::MAX);
            self.holds[window % KEPT][nth] = slot;
            records[nth] = ledger.holds.record_line(slot);
        }
    }

    /// Prefetches the places of a window's holds that are in queues, and the chunks of those in the
    /// window before it.
    #[inline(always)]
    fn follow_records(&mut self, ledger: &Ledger, window: usize) {
        let holds = &ledger.holds;
        let slots = &self.holds[window % KEPT];
        let earlier = &self.holds[window.wrapping_sub(1) % KEPT];
        let lanes = |mut bits: u32| {
            std::iter::from_fn(move || {
                let lane = bits.checked_ilog2()?;
                bits ^= 1 << lane;
                Some(lane as usize % WINDOW)
            })
        };
        let is_queued = |bits, &slot| bits << 1 | u32::from(holds.is_queued(slot));
        let queued = slots.iter().rfold(0, is_queued);
        if queued | self.queued != 0 {
            Burst::of(|burst| {
                let queues = holds.queues();
                lanes(queued).for_each(|it| burst.add_line(queues.place_line(slots[it])));
                lanes(self.queued).for_each(|it| burst.add_line(queues.chunk_line(earlier[it])));
            });
        }
        self.queued = queued;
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
