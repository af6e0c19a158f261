//! The rules of the [loading phase](crate::loading).
//!
//! A loaded transfer goes through the same [rules](super::rules) as a payment, as of its kept time. It
//! has already happened, so no overdraft limit or cap refuses it, and it counts in no cycle.

use std::ops::Range;
use std::sync::Arc;

use mendlog_base::hash_table::Slot;
use mendlog_base::memory::Burst;
use mendlog_base::{Level, Timestamp};

use super::rules::{Attempt, refuse_if};
use super::{Applied, EntryContext, Lookahead};
use crate::id_use::Dating;
use crate::prepared::Kind;
use crate::{
    BankId, ClientId, Ledger, Loading, LoadingPhase, Outcome, Posting, Prepared, PreparedTransfer,
    RequestId,
};

/// How many accounts are read together.
const PREFETCH_ACCOUNTS: usize = 64;

impl Ledger {
    /// The state of the loading phase.
    #[inline]
    pub fn loading(&self) -> &Arc<Loading> {
        &self.loading
    }

    /// The bank that owns each operation's debit account, if it has one. This is several times quicker than
    /// [`Self::bank_of`] for each, since it uses the hints and lets the cache misses overlap.
    pub fn debited_banks(&self, operations: &[Prepared]) -> Vec<Option<BankId>> {
        let records = &self.accounts.records;
        let mut banks = Vec::with_capacity(operations.len());
        for operations in operations.chunks(PREFETCH_ACCOUNTS) {
            let transfers = operations.iter().map(Prepared::as_transfer);
            let hints = transfers.clone().flatten().map(|it| it.hints[0]);
            let slots = hints.filter(|&it| it < records.len());
            Burst::of(|burst| slots.for_each(|slot| burst.add(&records[slot])));
            banks.extend(transfers.map(|it| {
                let slot = self.accounts.find_at(it?.debit, it?.hints[0])?;
                Some(records[slot].account.bank)
            }));
        }
        banks
    }

    /// Whether history can still be loaded: a load is under way, or one could begin. Until that ends,
    /// the primary logs no ordinary transfer, and no time after the last loaded one is final. So the
    /// ledger has given no answer that a load could contradict, unless a restore has lost its accounts.
    pub fn can_load(&self) -> bool {
        let is_new = self.loading.phase == LoadingPhase::Unused
            && self.level >= Level::V6
            && self.account_count() == 0
            && self.restores.restored_at().is_none();
        is_new || self.loading.phase == LoadingPhase::Loading
    }

    /// Whether loaded transfers that debit different banks may have one ID, as the legs of a payment do.
    pub fn loads_ids_by_bank(&self) -> bool {
        self.level >= Level::V7
    }

    /// Makes final which payments are too old to return, before the period for returns changes. From
    /// level 7 that is skipped while payments can still be loaded. None has been returned then, and
    /// their age must be judged by the period that the operator has chosen.
    pub(super) fn close_old_returns(&mut self, now: Timestamp) {
        if self.level < Level::V7 || !self.can_load() {
            self.returns.close_old(now, &self.limits);
        }
    }

    /// Begins the loading phase, or hands it to another client.
    pub(super) fn begin_loading(&mut self, client: ClientId) -> Result<(), Outcome> {
        refuse_if(!self.can_load(), Outcome::NotPermitted)?;
        let loading = Arc::make_mut(&mut self.loading);
        loading.phase = LoadingPhase::Loading;
        loading.next = Some((client, 1));
        Ok(())
    }

    /// Moves to a phase in which nothing can be loaded. It is refused if the ledger is open.
    pub(super) fn stop_loading(&mut self, phase: LoadingPhase) -> Result<(), Outcome> {
        refuse_if(!self.loading.is_closed(), Outcome::NotPermitted)?;
        let loading = Arc::make_mut(&mut self.loading);
        loading.phase = phase;
        loading.next = None;
        Ok(())
    }

    /// Like [`Self::apply_from`], for a request of loaded transfers. They run in order until one is
    /// refused, and the rest get [`Outcome::ChainFailed`]. Returns how many were accepted. Only those
    /// come to own their IDs, so that a bad one can be corrected and sent again.
    ///
    /// `is_taken` says whether the ID of the request's `nth` transfer is in use. It is asked only
    /// once all the transfers before that one have been accepted.
    pub fn load(
        &mut self,
        batch: &mut Lookahead,
        (id, request): (RequestId, Range<usize>),
        first: EntryContext,
        mut is_taken: impl FnMut(usize) -> bool,
        mut emit: impl FnMut(Applied),
    ) -> usize {
        let operations = &batch.prepared.operations[request.clone()];
        self.begin_request(first, operations.len());
        let is_next = self.loading.next_request() == Some(id);
        let mut stopped = match is_next {
            false => Some(Outcome::NotPermitted),
            true => self.approvals.is_required.then_some(Outcome::NeedsApproval),
        };
        let mut accepted = 0;
        for (nth, operation) in operations.iter().enumerate() {
            batch.reach(self, request.start + nth + 1);
            let position = first.position + nth as u64;
            let transfer = operation.as_transfer().expect("the request has transfers");
            let result = stopped.map_or_else(
                || self.load_one(EntryContext { position, ..first }, transfer, is_taken(nth)),
                Err,
            );
            match result {
                Ok(_) => accepted += 1,
                Err(_) => stopped = stopped.or(Some(Outcome::ChainFailed)),
            }
            emit(Applied {
                position,
                operation,
                posting: result.unwrap_or_else(Posting::from),
                // No bank's feed has it, since a bank would take it for a new payment.
                owners: [None; 2],
            });
            self.applied = position;
        }
        if is_next {
            let next = (id.client, id.number + 1);
            Arc::make_mut(&mut self.loading).next = stopped.is_none().then_some(next);
        }
        accepted
    }

    fn load_one(
        &mut self,
        context: EntryContext,
        transfer: &PreparedTransfer,
        is_taken: bool,
    ) -> Result<Posting, Outcome> {
        refuse_if(is_taken, Outcome::DuplicateId)?;
        let time = transfer.created_at().expect("a loaded transfer is dated");
        refuse_if(
            !(self.loading.latest()..=context.time).contains(&time),
            Outcome::TooOld,
        )?;
        // Every loaded hold is the operator's, and open holds are found by their sender and ID.
        refuse_if(
            matches!(transfer.kind, Kind::Hold | Kind::FirmHold)
                && self.holds.get(context.caller, transfer.id).is_some(),
            Outcome::HoldIdInUse,
        )?;
        let attempt = Attempt {
            transfer,
            kind: transfer.kind,
            taken: false,
            // The ID is kept for good, so the ID window does not matter to it.
            dating: Dating::Untracked,
            chain_total: 0,
            hold_hint: Slot::MAX,
            is_loaded: true,
            terms: 0,
        };
        let change = self.check_transfer(EntryContext { time, ..context }, attempt, &[])?;
        Arc::make_mut(&mut self.loading).add(context.position, time);
        Ok(Posting {
            keeps_id: true,
            ..self.accept(&change, context.position)
        })
    }
}
