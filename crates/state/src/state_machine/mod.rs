//! The state machine's three handles, and how threads share the data behind them.
//!
//! - The one [`Writer`] applies batches. Nothing else changes the ledger.
//! - Any number of readers, of type [`StateMachine`], answer queries and resolve batches.
//! - The one [`Maintainer`] gives out the tasks that write tables and checkpoints.
//!
//! The replica's event loop must not wait for any of them, so it reads a [`Published`] summary.
//! There are three main locks, taken in this order and never held across I/O:
//!
//! - `state`, which `apply` holds for a whole batch.
//! - `clients`, which the event loop takes only with a non-blocking try-lock.
//! - `maintenance`, which is held only briefly.
//!
//! The event loop resolves and applies small batches itself, but only if it gets the first two
//! locks without waiting.

mod account_table;
mod apply;
pub(crate) mod attachments;
mod balances;
mod deadlines;
mod duplicates;
mod first_outcomes;
mod forged_returns;
mod holds;
mod id_window;
mod late_claims;
mod limits;
mod loading;
mod lookup;
mod maintenance;
mod open;
mod protection;
mod published;
mod queries;
#[cfg(test)]
mod race_tests;
mod receipts;
mod resolve;
mod results;
mod retry_lookup;
mod returns;
mod search;
mod segment_end;
mod settlement;
mod shared_ids;
mod snapshot;
mod spent_names;
mod unshared_ids;
mod waiting;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use mendlog_base::{Hash, Level, Position, Timestamp};
use mendlog_ledger::{
    AccountIndex, Clients, ExpiryCursor, Ledger, QueueId, RequestId, Seen, StoreSet, Transfer,
};
use mendlog_store::{Damage, Flaw, Store};
use parking_lot::{Mutex, RwLock};

pub use self::apply::Writer;
use self::balances::ChangeTrackers;
pub use self::duplicates::KnownDuplicates;
pub use self::id_window::WindowUse;
use self::limits::BankCounts;
pub use self::limits::HoldCounts;
use self::maintenance::Maintenance;
pub use self::maintenance::{Deadline, Maintainer, MaintenanceKind, MaintenanceTask};
pub use self::open::Handles;
pub use self::published::{Published, Stats};
pub use self::resolve::Resolved;
pub use self::results::{RequestResult, WriteAnswer};
pub use self::retry_lookup::RetryLookup;
pub use self::search::{MAX_SEARCH_ENTRIES, SearchProgress, SearchStep};
use self::snapshot::{CheckpointMark, Scan};
use crate::catalog::Catalog;
use crate::memo::Memo;
use crate::open_segment::OpenSegment;
use crate::reader::LogReader;
use crate::statement_index::StatementIndex;
use crate::work::{self, BoxedWork};
use crate::{ArchiveMarks, LossConsent, MAX_EXPIRIES, SignedHead};

/// The size of the first segment, in blocks. Each segment is twice as large as the previous one, up
/// to the geometry's limit. So even a small ledger has segments, runs and checkpoints, and bugs in
/// that code show up early instead of only at scale.
const FIRST_SEGMENT_BLOCKS: u64 = 64;

/// A reader's handle to the state machine. Clones share the same state.
#[derive(Clone)]
pub struct StateMachine {
    pub(crate) shared: Arc<Shared>,
    /// The summary that this handle was last [given](Self::advance).
    published: Arc<Published>,
    /// The store through which this handle's queries read history, or `None` to use
    /// [`Shared::store`]. See [`StateMachine::reading_through`].
    history: Option<Store>,
    /// Where this handle's query remembers what it has read, if it can be resumed.
    memo: Option<Arc<Memo>>,
}

/// The data behind a state machine's handles.
pub(crate) struct Shared {
    pub store: Store,
    pub seed: u64,
    /// The ledger and its applied position. Snapshot scans that are in progress hold clones of this
    /// `Arc`.
    pub state: Arc<RwLock<State>>,
    /// The ledger's index of accounts, which needs no lock on `state`.
    pub accounts: AccountIndex,
    /// See [`StateMachine::unshared_through`].
    pub unshared_through: std::sync::atomic::AtomicU64,
    pub clients: RwLock<Clients>,
    pub change_trackers: ChangeTrackers,
    pub known_duplicates: Mutex<Vec<Weak<KnownDuplicates>>>,
    pub maintenance: Mutex<Maintenance>,
    pub counts: Mutex<BankCounts>,
    pub statement_index: Arc<StatementIndex>,
    pub recent_batches: crate::recent_batches::RecentBatches,
    pub old_recipients: crate::bank_index::RecipientsCache,
    /// The newest tree heads that a majority has signed, by position.
    pub signed_heads: Mutex<BTreeMap<Position, Arc<SignedHead>>>,
}

impl Shared {
    /// Returns the current catalog.
    fn catalog(&self) -> Arc<Catalog> {
        self.maintenance.lock().catalog.clone()
    }

    /// How many blocks fill the open segment.
    fn segment_blocks(&self, open: &OpenSegment) -> u64 {
        let limit = u64::from(self.store.geometry().segment_blocks);
        limit.min(FIRST_SEGMENT_BLOCKS << open.number.min(32))
    }
}

/// The ledger and its applied position, which change together under one lock.
pub(crate) struct State {
    pub ledger: Ledger,
    pub position: Position,
    /// The point in the log at which the last checkpoint was scheduled, whether this replica wrote
    /// that checkpoint or skipped it. The next checkpoint is scheduled from this point.
    pub last_due: CheckpointMark,
    pub archive: ArchiveMarks,
    /// See [`StateMachine::loss_accepted_in_drop`].
    pub loss_accepted_in_drop: u32,
    /// See [`StateMachine::loss_consent`].
    pub loss_consent: Option<LossConsent>,
    pub stores: Arc<StoreSet>,
    pub level: Level,
}

impl StateMachine {
    /// Returns a handle whose queries and [retry look-ups](Self::look_up_retry) read through
    /// `store`, so that they can reach archived history. Queries and retry look-ups may then wait
    /// for the network. Resolving and applying never use `store`.
    pub fn reading_through(&self, store: Store) -> Self {
        Self {
            history: Some(store),
            memo: None,
            ..self.clone()
        }
    }

    /// Returns true if this request has certainly run. It does not block, so it may wrongly return
    /// false if the client table is locked, or does not have the answer in memory.
    pub fn has_run(&self, id: RequestId) -> bool {
        self.shared
            .clients
            .try_read()
            .is_some_and(|clients| clients.check(id) == Seen::Used)
    }

    /// Returns the bytes of memory used by the ID index's runs, without blocking.
    pub fn index_bytes(&self) -> u64 {
        let catalog = self.catalog();
        let runs = catalog.kept_ids.live().iter().chain(&catalog.runs);
        (runs.map(|run| run.memory()).sum::<usize>() + catalog.directories.memory()) as u64
    }

    /// Returns expiry transfers for up to `MAX_EXPIRIES` overdue holds, shared fairly among banks.
    /// Log the expiries in a batch whose time is `now` or later.
    pub fn expiries(&self, now: Timestamp) -> Vec<Transfer> {
        self.with_ledger_mut(|ledger| ledger.due(now, MAX_EXPIRIES))
            .1
    }

    /// Like [`Self::expiries`], for up to `limit` holds that `cursor` has not passed. It takes at
    /// most `ration` from all the `rationed` queues together. Each expiry comes with its queue.
    pub fn rationed_expiries(
        &self,
        now: Timestamp,
        limit: usize,
        cursor: &mut ExpiryCursor,
        rationed: &BTreeSet<QueueId>,
        ration: usize,
    ) -> Vec<(QueueId, Transfer)> {
        let due = |ledger: &mut Ledger| {
            let mut due =
                ledger.due_in(now, ration.min(limit), |it| rationed.contains(&it), cursor);
            let left = limit - due.len();
            due.extend(ledger.due_in(now, left, |it| !rationed.contains(&it), cursor));
            due
        };
        self.with_ledger_mut(due).1
    }

    /// Computes the state hash: a hash of the accounts, holds, limits and clients as they are when
    /// the work takes its first step.
    pub fn state_hash(&self) -> BoxedWork<(Position, Hash)> {
        let shared = self.shared.clone();
        work::lazily(move || Scan::begin(&shared, 0).hash())
    }

    /// Returns the applied position.
    pub(crate) fn position(&self) -> Position {
        self.shared.state.read().position
    }

    /// Calls `look` with the ledger locked, and returns its result with the applied position.
    /// `apply` is blocked meanwhile.
    pub(crate) fn with_ledger<T>(&self, look: impl FnOnce(&Ledger) -> T) -> (Position, T) {
        let state = self.shared.state.read();
        (state.position, look(&state.ledger))
    }

    /// Like [`Self::with_ledger`], for a query that first puts holds in order. It must change no result.
    pub(crate) fn with_ledger_mut<T>(&self, look: impl FnOnce(&mut Ledger) -> T) -> (Position, T) {
        let mut state = self.shared.state.write();
        (state.position, look(&mut state.ledger))
    }

    /// Reads history up to a position that has been applied.
    pub(crate) fn read<T>(
        &self,
        position: Position,
        read: impl Fn(&LogReader) -> Result<T, Damage>,
    ) -> Result<T, Damage> {
        let store = self.history.as_ref().unwrap_or(&self.shared.store);
        let memo = self.memo.as_deref();
        let loading = || self.with_ledger(|it| it.loading().clone()).1;
        self.with_catalog(|catalog| {
            let mut reader = LogReader::new(store, catalog, position).with_memo(memo);
            reader.loading = &loading;
            read(&reader)
        })
    }

    /// Calls `read` with the current catalog. Compaction may delete a run while a slow reader is
    /// using it, which looks like damage to the reader. So after an error, the read is retried if
    /// the catalog has changed in the meantime.
    pub(crate) fn with_catalog<T>(
        &self,
        read: impl Fn(&Arc<Catalog>) -> Result<T, Damage>,
    ) -> Result<T, Damage> {
        loop {
            let catalog = self.catalog();
            let result = read(&catalog);
            // Do not retry if the archive was unreachable. A call to a hung archive takes so long
            // to time out that the catalog has always changed in the meantime, so the retries would
            // never end.
            let is_final = result
                .as_ref()
                .map_or_else(|damage| damage.flaw == Flaw::Unreachable, |_| true);
            if is_final || Arc::ptr_eq(&catalog, &self.catalog()) {
                return result;
            }
        }
    }

    /// Returns the current catalog.
    pub(crate) fn catalog(&self) -> Arc<Catalog> {
        self.shared.catalog()
    }
}
