//! The summary of the ledger that the replica's event loop reads, in place of the ledger itself.
//!
//! The job that applies batches returns a new summary with its results. So the event loop takes no
//! lock to read it, and never sees the effects of a batch before it has that batch's results.

use std::sync::Arc;

use mendlog_base::{Addresses, Level, Position, Roster, Timestamp};
use mendlog_ledger::{
    Denials, IdBudget, Ledger, Limits, Loading, Members, Restores, StoreSet, WindowState,
};

use super::State;
use crate::{ArchiveMarks, LossConsent, StateMachine, WindowUse};

/// An immutable summary of the ledger at one position.
pub struct Published {
    position: Position,
    has_banks_ids: bool,
    stats: Stats,
    limits: Arc<Limits>,
    denials: Arc<Denials>,
    members: Arc<Members>,
    restores: Arc<Restores>,
    loading: Arc<Loading>,
    can_load: bool,
    stores: Arc<StoreSet>,
    loss_accepted_in_drop: u32,
    loss_consent: Option<LossConsent>,
    pub(super) window_use: Arc<WindowUse>,
}

impl Published {
    pub(super) fn of(state: &mut State, window_use: Arc<WindowUse>) -> Self {
        Self {
            position: state.position,
            has_banks_ids: state.ledger.has_banks_ids(),
            stats: Stats::at(&mut state.ledger, state.archive, state.level),
            limits: state.ledger.limits().clone(),
            denials: state.ledger.denials().clone(),
            members: state.ledger.members().clone(),
            restores: state.ledger.restores().clone(),
            loading: state.ledger.loading().clone(),
            can_load: state.ledger.can_load(),
            stores: state.stores.clone(),
            loss_accepted_in_drop: state.loss_accepted_in_drop,
            loss_consent: state.loss_consent,
            window_use,
        }
    }
}

impl StateMachine {
    /// Gives this handle a newer summary, from [`Writer::published`](crate::Writer::published).
    /// Earlier clones of the handle keep the summary that they have.
    pub fn advance(&mut self, published: Arc<Published>) {
        assert!(
            published.position >= self.published.position,
            "summaries arrive in log order"
        );
        self.published = published;
    }

    /// Returns the statistics in this handle's summary.
    pub fn stats(&self) -> Stats {
        self.published.stats.clone()
    }

    /// Returns the budget for undated IDs in this handle's summary, from level 6.
    pub fn id_budget(&self) -> Option<IdBudget> {
        self.published.stats.id_budget
    }

    /// [`Ledger::has_banks_ids`] in this handle's summary.
    pub fn has_banks_ids(&self) -> bool {
        self.published.has_banks_ids
    }

    /// Whether this handle's summary says that some epoch has been archived.
    pub fn has_archived(&self) -> bool {
        self.published.stats.archive.archived_epochs > 0
    }

    /// Returns the archive's stores in this handle's summary.
    pub fn stores(&self) -> Arc<StoreSet> {
        self.published.stores.clone()
    }

    /// For how many epochs the operator has accepted losses since the present drop of a store began.
    /// No checkpoint keeps this, so after a restart the operator may be asked again.
    pub fn loss_accepted_in_drop(&self) -> u32 {
        self.published.loss_accepted_in_drop
    }

    /// The latest consent to a loss that this state machine has applied. No checkpoint keeps it.
    pub fn loss_consent(&self) -> Option<LossConsent> {
        self.published.loss_consent
    }

    /// Returns all that this handle's summary says about the cluster's members.
    pub fn members(&self) -> &Arc<Members> {
        &self.published.members
    }

    /// Returns the last roster that was logged, if any was.
    pub fn roster(&self) -> Option<Roster> {
        self.members().roster
    }

    /// Returns the members' addresses that the log has.
    pub fn addresses(&self) -> Arc<Addresses> {
        self.members().addresses.clone()
    }

    /// Returns the denials in this handle's summary.
    pub fn denials(&self) -> Arc<Denials> {
        self.published.denials.clone()
    }

    /// Returns the history of restores in this handle's summary.
    pub fn restores(&self) -> Arc<Restores> {
        self.published.restores.clone()
    }

    /// Returns the loading phase in this handle's summary.
    pub fn loading(&self) -> &Arc<Loading> {
        &self.published.loading
    }

    /// [`Ledger::can_load`] in this handle's summary.
    pub fn can_load(&self) -> bool {
        self.published.can_load
    }

    /// Returns the limits in this handle's summary.
    pub fn limits(&self) -> Arc<Limits> {
        self.published.limits.clone()
    }

    /// Returns how full the ID window was when the last segment ended, or when the window last
    /// moved if that was later.
    pub fn window_use(&self) -> Arc<WindowUse> {
        self.published.window_use.clone()
    }
}

/// Statistics about the ledger at one position.
#[derive(Clone, Debug, Default)]
pub struct Stats {
    /// The number of accounts.
    pub accounts: u64,
    /// The number of open holds.
    pub open_holds: u64,
    /// The bytes of memory used by the accounts.
    pub account_bytes: u64,
    /// The bytes of memory used by the open holds.
    pub hold_bytes: u64,
    /// The earliest deadline of any open hold.
    pub next_deadline: Option<Timestamp>,
    /// The log's current incarnation. Each restore from the archive begins a new incarnation, and a
    /// log that has never been restored has incarnation 0.
    pub incarnation: u64,
    /// See [`Restores::last_restores`](mendlog_ledger::Restores::last_restores).
    pub last_restores: [u64; 2],
    /// See [`Restores::unlogged_ancestor`](mendlog_ledger::Restores::unlogged_ancestor).
    pub unlogged_ancestor: Option<u64>,
    /// See [`Restores::passed_over`](mendlog_ledger::Restores::passed_over).
    pub passed_over: Vec<u64>,
    /// The position of the last `Restored` entry.
    pub restored_at: Option<Position>,
    /// Whether the ledger has been restored and the operator has not yet reopened it for writes.
    pub closed: bool,
    /// The archive's progress, as recorded in the log.
    pub archive: ArchiveMarks,
    /// The ID window's minimum size and its current start.
    pub window: WindowState,
    /// See [`Ledger::id_budget`].
    pub id_budget: Option<IdBudget>,
    /// See [`Ledger::forgot_early_ids`].
    pub forgot_early_ids: bool,
    /// See [`Ledger::has_unchecked_early_ids`].
    pub has_unchecked_early_ids: bool,
    /// Whether the ledger has derived its secret key. Until then, the primary logs a
    /// [`KeySeed`](mendlog_ledger::KeySeed) with the operator's requests.
    pub has_key: bool,
    /// Whether the two-person rule is in force.
    pub requires_approval: bool,
    /// The level whose rules the next batch is applied under.
    pub level: Level,
}

impl Stats {
    /// Collects the statistics from the ledger.
    fn at(ledger: &mut Ledger, archive: ArchiveMarks, level: Level) -> Self {
        let accounts = ledger.account_count() as u64;
        let open_holds = ledger.hold_count() as u64;
        Self {
            accounts,
            open_holds,
            account_bytes: ledger.account_bytes() as u64,
            hold_bytes: ledger.hold_bytes() as u64,
            next_deadline: ledger.next_deadline(),
            incarnation: ledger.restores().incarnation(),
            last_restores: ledger.restores().last_restores(),
            unlogged_ancestor: ledger.restores().unlogged_ancestor(),
            passed_over: ledger.restores().passed_over(),
            restored_at: ledger.restores().restored_at(),
            closed: ledger.restores().is_closed(),
            archive,
            window: ledger.window(),
            id_budget: ledger.id_budget(),
            forgot_early_ids: ledger.forgot_early_ids(),
            has_unchecked_early_ids: ledger.has_unchecked_early_ids(),
            has_key: ledger.key().is_some(),
            requires_approval: ledger.approvals().is_required(),
            level,
        }
    }
}
