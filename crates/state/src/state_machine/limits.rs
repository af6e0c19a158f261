//! Gives the rest of the replica access to banks' limits and usage.
//!
//! Clients read the limits with a linearizable query. The primary's admission control and the
//! metrics run on the replica's event loop, which must not wait for the ledger's lock, so they read
//! copies that may be slightly out of date.

use std::sync::Arc;

use mendlog_base::Position;
use mendlog_ledger::{BankId, BankPosition, Caller, Ledger, Limit, RequestId, Seen, UndatedIds};

use crate::index::IndexFootprint;
use crate::{BankLimits, LimitValue, StateMachine};

/// Each bank that has holds open, in order, and how many it has.
pub type HoldCounts = Arc<[(BankId, u64)]>;

/// Counts that take too long to compute after every batch.
#[derive(Default)]
pub(crate) struct BankCounts {
    /// The hold counts that [`StateMachine::hold_counts`] last computed, and the log position at
    /// which it computed them.
    pub hold_counts: (Position, HoldCounts),
    /// The same for [`StateMachine::capped_positions`].
    pub capped_positions: (Position, Arc<[BankPosition]>),
    /// The same for [`StateMachine::undated_ids`].
    pub undated_ids: (Position, Arc<[UndatedIds]>),
    /// The same for [`StateMachine::index_footprint`].
    pub index_footprint: (Position, IndexFootprint),
}

impl StateMachine {
    /// Returns how many holds each bank has open. It does not block: while a batch is being
    /// applied, it repeats its previous answer.
    pub fn hold_counts(&self) -> HoldCounts {
        self.recount(
            |counts| &mut counts.hold_counts,
            |ledger| {
                ledger
                    .hold_counts_by_bank()
                    .map(|(bank, n)| (bank, n as u64))
                    .collect()
            },
        )
    }

    /// Returns the settlement positions that have a net debit cap. It does not block either.
    pub fn capped_positions(&self) -> Arc<[BankPosition]> {
        self.recount(
            |counts| &mut counts.capped_positions,
            |ledger| ledger.capped_positions().copied().collect(),
        )
    }

    /// Brings one of the [`BankCounts`] up to date, unless the ledger is locked, and returns it.
    fn recount<T: Clone>(
        &self,
        slot: fn(&mut BankCounts) -> &mut (Position, T),
        count: fn(&Ledger) -> T,
    ) -> T {
        let (position, last) = slot(&mut self.shared.counts.lock()).clone();
        let state = self.shared.state.try_read();
        let Some(state) = state.filter(|state| state.position != position) else {
            return last;
        };
        let counted = count(&state.ledger);
        *slot(&mut self.shared.counts.lock()) = (state.position, counted.clone());
        counted
    }

    /// Returns true if some request from this client is known to have run. This does not block, so
    /// it may wrongly return false if the client table is locked, or if the client is no longer in
    /// memory.
    pub fn knows_client(&self, id: RequestId) -> bool {
        self.shared
            .clients
            .try_read()
            .is_some_and(|clients| clients.contains(id.caller, id.client))
    }

    /// Returns true if it is certain that no request with this ID has been applied. It does not
    /// block. If it returns false, only [`StateMachine::look_up_retry`] can give a definite answer.
    pub fn has_never_run(&self, id: RequestId) -> bool {
        self.shared
            .clients
            .try_read()
            .is_some_and(|clients| clients.check(id) == Seen::New)
    }
}

/// Answers [`Query::Limits`](crate::Query::Limits).
pub(crate) fn query(ledger: &Ledger, caller: Caller, asked: Option<BankId>) -> Vec<BankLimits> {
    let mut banks = match (caller, asked) {
        (Caller::Bank(own), Some(other)) if other != own => Vec::new(),
        (Caller::Bank(bank), _) | (Caller::Operator, Some(bank)) => vec![Some(bank)],
        (Caller::Operator, None) => {
            let with_settings = ledger.limits().settings().map(|setting| setting.bank);
            let with_holds = ledger.hold_counts_by_bank().map(|(bank, _)| Some(bank));
            with_settings.chain(with_holds).chain([None]).collect()
        }
    };
    banks.sort_unstable();
    banks.dedup();
    banks
        .into_iter()
        .map(|bank| limits_of(ledger, bank))
        .collect()
}

fn limits_of(ledger: &Ledger, bank: Option<BankId>) -> BankLimits {
    let value = |limit| LimitValue {
        limit,
        value: ledger.limits().at_level(ledger.level(), bank, limit),
        is_set: ledger.limits().setting(bank, limit).is_some(),
    };
    let open_holds = match bank {
        Some(bank) => ledger.holds_opened_by(bank),
        None => ledger.hold_counts_by_bank().map(|(_, count)| count).sum(),
    };
    BankLimits {
        bank,
        limits: Limit::ALL.map(value),
        open_holds: open_holds as u64,
        undated_ids: ledger.undated_ids_of(bank.map_or(Caller::Operator, Caller::Bank)),
    }
}
