//! Prefetches what a batch's operations will touch, a few dozen operations before they run.
//!
//! Closing a hold follows a chain of four cache misses: the debit account gives the bank, which
//! leads to the hold's index bucket, the hold's record, and its chunk in an expiry queue. Each step
//! here takes four windows of operations one link further, so that no step waits for memory.

use mendlog_base::hash_table::{Slot, Tag};
use mendlog_base::memory::{Burst, prefetch_all};

use crate::expiry::QueueId;
use crate::prepared::Kind;
use crate::{Caller, Ledger, Prepared, PreparedBatch, PreparedTransfer};

/// How many operations are in a window.
const WINDOW: usize = 16;
/// How many steps a window takes before its operations run.
const STEPS: usize = 4;

/// A batch's operations, and how far they have been prefetched.
pub struct Lookahead<'a> {
    pub(super) prepared: &'a PreparedBatch,
    /// The index of the first operation that no step has reached.
    next: usize,
    /// The holds to be closed whose index buckets the last step prefetched.
    tags: Vec<Tag>,
    /// The holds to be closed whose records the last step prefetched.
    holds: Vec<Slot>,
    /// How many holds are placed in each of the windows that have yet to run, the latest first.
    placed: [Slot; STEPS],
}

impl<'a> Lookahead<'a> {
    /// Begins a batch.
    pub fn new(prepared: &'a PreparedBatch) -> Self {
        prefetch_all(
            prepared
                .operations
                .chunks(2 * WINDOW)
                .next()
                .unwrap_or_default(),
        );
        Self {
            prepared,
            next: 0,
            tags: Vec::new(),
            holds: Vec::new(),
            placed: [0; STEPS],
        }
    }

    /// Call this before running the operations up to index `end`.
    #[inline(always)]
    pub(super) fn reach(&mut self, ledger: &Ledger, end: usize) {
        while self.next < end + STEPS * WINDOW {
            self.step(ledger);
        }
    }

    #[inline(never)]
    fn step(&mut self, ledger: &Ledger) {
        let newest = self.window_before(self.next + WINDOW);
        let older = self.window_before(self.next);
        prefetch_all(self.window_before(self.next + 3 * WINDOW));
        self.next += WINDOW;
        let [a, b, c, _] = self.placed;
        self.placed = [0, a, b, c];
        let records = &ledger.accounts.records;
        Burst::of(|burst| {
            for transfer in newest.iter().filter_map(Prepared::as_transfer) {
                let [debit, credit] = transfer.hints;
                if debit < records.len() && credit < records.len() {
                    burst.add(&records[debit]);
                    burst.add(&records[credit]);
                }
            }
            for slot in self.holds.drain(..) {
                burst.add(ledger.holds.queues().chunk(slot));
            }
            for tag in self.tags.drain(..) {
                self.holds.extend(ledger.holds.prefetch_record(tag, burst));
            }
            for transfer in older.iter().filter_map(Prepared::as_transfer) {
                self.follow_accounts(ledger, transfer, burst);
            }
            ledger
                .holds
                .prefetch_vacant(a + b + c, self.placed[0], burst);
        });
        if let [.., Prepared::Account(_)] = older {
            let ids = older.iter().filter_map(|operation| match operation {
                Prepared::Account(account) => Some(account.id),
                _ => None,
            });
            ledger.accounts.index.prefetch(ids);
        }
    }

    fn window_before(&self, end: usize) -> &'a [Prepared] {
        let count = self.prepared.operations.len();
        &self.prepared.operations[end.saturating_sub(WINDOW).min(count)..end.min(count)]
    }

    /// Prefetches what a transfer's accounts lead to: their banks' positions, and the index bucket
    /// of any hold that the transfer names.
    #[inline(always)]
    fn follow_accounts(&mut self, ledger: &Ledger, transfer: &PreparedTransfer, burst: &mut Burst) {
        let records = &ledger.accounts.records;
        let [debit, credit] = transfer.hints;
        if debit >= records.len() || credit >= records.len() {
            return;
        }
        let payer = &records[debit];
        prefetch_all(ledger.banks.row(payer.row));
        prefetch_all(ledger.banks.row(records[credit].row));
        let closes = transfer.kind.closes_hold();
        if !closes && !matches!(transfer.kind, Kind::Hold | Kind::FirmHold) {
            return;
        }
        self.placed[0] += Slot::from(!closes);
        for sender in [Caller::Bank(payer.account.bank), Caller::Operator] {
            if ledger.holds.may_have_any_from(sender) {
                let tag = ledger.holds.prefetch_index(sender, transfer.hold, burst);
                self.tags.extend(closes.then_some(tag));
            }
        }
    }
}

impl Ledger {
    /// How many steps [`Self::prefetch_sender`] has.
    pub const SENDER_STEPS: usize = 3;

    /// Prefetches what a request reads about its sender. Each `step` reads what the step before it
    /// fetched, so take them in order, and apply other requests in between.
    #[inline]
    pub fn prefetch_sender(&self, sender: Caller, step: usize) {
        let Caller::Bank(bank) = sender else {
            return;
        };
        if step == 0 {
            self.id_use.senders.prefetch(sender.number());
            self.window_shares.prefetch(bank);
        }
        self.holds
            .queues()
            .prefetch_queue(QueueId::of(sender, bank), step);
    }
}
