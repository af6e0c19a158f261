//! The [`StateMachine`] type: what it holds, and how threads share it.
//!
//! One thread applies batches, many threads read, and the replica's event loop must not wait for
//! any of them. There are three main locks, taken in this order and never held across I/O:
//!
//! - `state`, which `apply` holds for a whole batch.
//! - `clients`, which the event loop takes only with a non-blocking try-lock.
//! - `maintenance`, which is held only briefly.
//!
//! The event loop resolves and applies small batches itself, but only if it gets the first two
//! locks without waiting.

mod account_table;
mod apply;
mod balances;
mod deadlines;
mod duplicates;
mod holds;
mod id_window;
mod late_claims;
mod limits;
mod lookup;
mod maintenance;
mod queries;
mod receipts;
mod resolve;
mod retry_lookup;
mod search;
mod settlement;
mod snapshot;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use mendlog_base::{Hash, Head, Level, Position, Timestamp};
use mendlog_ledger::{Clients, Ledger, QueueId, RequestId, Seen, StoreSet, Transfer, WindowState};
use mendlog_store::{Damage, Flaw, Store, TableKind};
use parking_lot::{Mutex, RwLock};

pub use self::apply::{Receipt, RequestResult};
use self::balances::ChangeTrackers;
pub use self::duplicates::KnownDuplicates;
pub use self::id_window::WindowUse;
pub use self::limits::HoldCounts;
use self::limits::Published;
use self::maintenance::Maintenance;
pub use self::maintenance::{MaintenanceKind, MaintenanceTask};
pub use self::resolve::Resolved;
pub use self::retry_lookup::RetryLookup;
pub use self::search::{MAX_SEARCH_ENTRIES, SearchProgress, SearchStep};
use self::snapshot::{CheckpointMark, Scan};
use crate::catalog::Catalog;
use crate::client_table::ClientTables;
use crate::index::Run;
use crate::kept_ids::KeptIds;
use crate::memo::Memo;
use crate::open_segment::OpenSegment;
use crate::reader::LogReader;
use crate::work::{self, BoxedWork};
use crate::{ArchiveMarks, MAX_EXPIRIES, Manifest, SignedHead};

/// A handle to the state machine. Clones share the same state.
#[derive(Clone)]
pub struct StateMachine(
    pub(crate) Arc<Shared>,
    /// The store through which this handle's queries read history, or `None` to use
    /// [`Shared::store`]. See [`StateMachine::reading_through`].
    Option<Store>,
    /// Where this handle's query remembers what it has read, if it can be resumed.
    Option<Arc<Memo>>,
);

/// The data behind every clone of a [`StateMachine`].
pub(crate) struct Shared {
    pub store: Store,
    pub seed: u64,
    /// The ledger and its applied position. Snapshot scans that are in progress hold clones of this
    /// `Arc`.
    pub state: Arc<RwLock<State>>,
    pub clients: RwLock<Clients>,
    pub change_trackers: ChangeTrackers,
    pub known_duplicates: Mutex<Vec<Weak<KnownDuplicates>>>,
    pub maintenance: Mutex<Maintenance>,
    pub stats: Mutex<Stats>,
    pub published: Mutex<Published>,
    /// The newest tree heads that a majority has signed, by position.
    pub signed_heads: Mutex<BTreeMap<Position, Arc<SignedHead>>>,
}

/// Statistics about the ledger as of the last batch applied, which can be read without waiting for
/// its lock.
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
    /// Whether the ledger has derived its secret key. Until then, the primary logs a
    /// [`KeySeed`](mendlog_ledger::KeySeed) with the operator's requests.
    pub has_key: bool,
    /// The level whose rules the next batch is applied under.
    pub level: Level,
    /// Whether the ledger is below level 3, and a raise to that level could stop no bank.
    pub is_ready_for_safeguards: bool,
}

impl Stats {
    /// Collects the statistics from the ledger.
    pub(crate) fn at(ledger: &Ledger, archive: ArchiveMarks, level: Level) -> Self {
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
            has_key: ledger.key().is_some(),
            is_ready_for_safeguards: level < Level::SAFEGUARDS
                && !ledger.has_caps_or_own_accounts(),
            level,
        }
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
    pub stores: Arc<StoreSet>,
    pub level: Level,
}

/// The parts of a checkpoint that have been loaded so far.
struct Loaded {
    store: Store,
    seed: u64,
    manifest: Manifest,
    snapshot: Option<(Ledger, Clients)>,
    /// The index runs that have been loaded, in the order in which they finished loading.
    runs: Vec<Run>,
}

impl Loaded {
    /// Adds a loaded part of the checkpoint. Returns the state machine if no part is missing any
    /// more.
    fn add(&mut self, put: impl FnOnce(&mut Self)) -> Option<StateMachine> {
        put(self);
        let has_all_runs =
            self.runs.len() == self.manifest.runs.len() + self.manifest.kept_ids.len();
        let (ledger, clients) = self.snapshot.take_if(|_| has_all_runs)?;
        let mut runs = std::mem::take(&mut self.runs);
        runs.sort_by_key(|run| run.segments().start);
        let manifest = Some(self.manifest.clone());
        Some(StateMachine::new(
            self.store.clone(),
            self.seed,
            ledger,
            clients,
            manifest,
            runs,
        ))
    }
}

impl StateMachine {
    /// Loads a checkpoint, or starts from an empty log if `manifest` is `None`. `seed` keys the
    /// in-memory hash tables, so that an attacker cannot choose colliding IDs, and has no effect on
    /// any result.
    ///
    /// Loading reads only the account tables, the snapshot and the runs' filters. The checkpoint's
    /// other blocks need not be on this disk yet.
    pub fn open(store: &Store, manifest: Option<Manifest>, seed: u64) -> BoxedWork<Self> {
        let parts = work::each(Self::open_in_parts(store, manifest, seed));
        work::map(parts, |mut results| {
            results
                .pop()
                .flatten()
                .expect("the last part has the result")
        })
    }

    /// Like [`open`](Self::open), but split into parts that may run in parallel. The part that
    /// finishes last returns the state machine. The longest parts come first in the list.
    ///
    /// Parallel loading is needed because the filters of a full ID window take 9 GB, which one
    /// thread could not read and verify within the time allowed for a restart.
    pub fn open_in_parts(
        store: &Store,
        manifest: Option<Manifest>,
        seed: u64,
    ) -> Vec<BoxedWork<Option<Self>>> {
        let store = store.clone();
        let Some(manifest) = manifest else {
            return vec![work::steps(move || {
                let clients = Clients::new(seed, snapshot::client_limits(&store));
                let empty = Self::new(
                    store.clone(),
                    seed,
                    Ledger::new(seed),
                    clients,
                    None,
                    Vec::new(),
                );
                Ok(Some(Some(empty)))
            })];
        };
        let snapshot = snapshot::load(&store, &manifest, seed);
        let runs: Vec<_> = manifest
            .kept_ids
            .iter()
            .chain(&manifest.runs)
            .map(|&table| Run::open(&store, table))
            .collect();
        let loaded = Arc::new(Mutex::new(Loaded {
            store,
            seed,
            manifest,
            snapshot: None,
            runs: Vec::new(),
        }));
        let of_runs = runs.into_iter().map(|opening| {
            let loaded = loaded.clone();
            work::map(opening, move |run| {
                loaded.lock().add(|it| it.runs.push(run))
            })
        });
        let of_runs: Vec<_> = of_runs.collect();
        let of_snapshot = work::map(snapshot, move |snapshot| {
            loaded.lock().add(|it| it.snapshot = Some(snapshot))
        });
        std::iter::once(of_snapshot).chain(of_runs).collect()
    }

    fn new(
        store: Store,
        seed: u64,
        mut ledger: Ledger,
        clients: Clients,
        manifest: Option<Manifest>,
        runs: Vec<Run>,
    ) -> Self {
        let checkpoint = manifest.as_ref().map(|manifest| manifest.checkpoint);
        let head = checkpoint.map_or(Head::GENESIS, |checkpoint| checkpoint.head);
        let written = checkpoint.map_or(0, |checkpoint| checkpoint.manifest.name.end);
        let archive = manifest
            .as_ref()
            .map(|manifest| manifest.archive)
            .unwrap_or_default();
        let stores = manifest
            .as_ref()
            .map(|manifest| manifest.stores.clone())
            .unwrap_or_default();
        let level = manifest
            .as_ref()
            .map_or(store.ledger().founding_level(), |manifest| manifest.level);
        ledger.set_level(level);
        let tree = manifest.as_ref().and_then(|it| it.tree.as_deref().cloned());
        let (epochs, segments, account_tables, client_tables) = manifest
            .map(|it| {
                (
                    it.epochs.into(),
                    it.segments.into(),
                    it.account_tables,
                    it.client_tables,
                )
            })
            .unwrap_or_default();
        let last_due = CheckpointMark::new(head, &ledger, &clients);
        let open_segments = vec![Arc::new(OpenSegment::new(
            written,
            head,
            ledger.open_cycle().number,
            seed,
        ))];
        let horizon_epochs = ledger.window().horizon.epochs;
        let (kept, runs) = runs
            .into_iter()
            .partition(|run| run.table().name.kind == TableKind::KeptIds);
        let shared = Shared {
            maintenance: Mutex::new(Maintenance::new(
                store.geometry(),
                Catalog {
                    geometry: store.geometry(),
                    horizon_epochs,
                    clients: ClientTables {
                        tables: client_tables,
                        ..ClientTables::default()
                    },
                    epochs,
                    segments,
                    runs,
                    kept_ids: KeptIds::new(horizon_epochs, kept),
                    uncopied: Vec::new(),
                    open_segments,
                },
                account_tables,
                tree,
            )),
            stats: Mutex::new(Stats::at(&ledger, archive, level)),
            published: Mutex::new(Published {
                limits: ledger.limits().clone(),
                denials: ledger.denials().clone(),
                stores: stores.clone(),
                window_use: Arc::new(WindowUse::of(&ledger, head.position)),
                ..Published::default()
            }),
            state: Arc::new(RwLock::new(State {
                ledger,
                position: head.position,
                last_due,
                archive,
                stores,
                level,
            })),
            clients: RwLock::new(clients),
            change_trackers: ChangeTrackers::default(),
            known_duplicates: Mutex::default(),
            signed_heads: Mutex::default(),
            store,
            seed,
        };
        Self(Arc::new(shared), None, None)
    }

    /// Returns a handle whose queries and [retry look-ups](Self::look_up_retry) read through
    /// `store`, so that they can reach archived history. Queries and retry look-ups may then wait
    /// for the network. Resolving and applying never use `store`.
    pub fn reading_through(&self, store: Store) -> Self {
        Self(self.0.clone(), Some(store), None)
    }

    /// Returns true if this request has certainly run. It does not block, so it may wrongly return
    /// false if the client table is locked, or does not have the answer in memory.
    pub fn has_run(&self, id: RequestId) -> bool {
        self.0
            .clients
            .try_read()
            .is_some_and(|clients| clients.check(id) == Seen::Used)
    }

    /// Returns the current statistics, without blocking.
    pub fn stats(&self) -> Stats {
        self.0.stats.lock().clone()
    }

    /// Returns the bytes of memory used by the ID index's runs, without blocking.
    pub fn index_bytes(&self) -> u64 {
        let catalog = self.catalog();
        let runs = catalog.kept_ids.all().chain(&catalog.runs);
        runs.map(|run| run.memory() as u64).sum()
    }

    /// Returns expiry transfers for up to `MAX_EXPIRIES` overdue holds, shared fairly among banks.
    /// Log the expiries in a batch whose time is `now` or later.
    pub fn expiries(&self, now: Timestamp) -> Vec<Transfer> {
        self.with_ledger(|ledger| ledger.due(now, MAX_EXPIRIES)).1
    }

    /// Like [`Self::expiries`], but takes at most `ration` from all the `rationed` queues together.
    /// Each expiry comes with its queue.
    pub fn rationed_expiries(
        &self,
        now: Timestamp,
        rationed: &BTreeSet<QueueId>,
        ration: usize,
    ) -> Vec<(QueueId, Transfer)> {
        let due = |ledger: &Ledger| {
            let mut due = ledger.due_in(now, ration.min(MAX_EXPIRIES), |it| rationed.contains(&it));
            let left = MAX_EXPIRIES - due.len();
            due.extend(ledger.due_in(now, left, |it| !rationed.contains(&it)));
            due
        };
        self.with_ledger(due).1
    }

    /// Computes the state hash: a hash of the accounts, holds, limits and clients as they are when
    /// the work takes its first step.
    pub fn state_hash(&self) -> BoxedWork<(Position, Hash)> {
        self.lazily(|state_machine| Scan::begin(&state_machine.0, 0).hash())
    }

    /// Returns the applied position.
    pub(crate) fn position(&self) -> Position {
        self.0.state.read().position
    }

    /// Calls `look` with the ledger locked, and returns its result with the applied position.
    /// `apply` is blocked meanwhile.
    pub(crate) fn with_ledger<T>(&self, look: impl FnOnce(&Ledger) -> T) -> (Position, T) {
        let state = self.0.state.read();
        (state.position, look(&state.ledger))
    }

    /// Reads history up to a position that has been applied.
    pub(crate) fn read<T>(
        &self,
        position: Position,
        read: impl Fn(&LogReader) -> Result<T, Damage>,
    ) -> Result<T, Damage> {
        let store = self.1.as_ref().unwrap_or(&self.0.store);
        let memo = self.2.as_deref();
        self.with_catalog(|catalog| read(&LogReader::new(store, catalog, position).with_memo(memo)))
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
        self.0.maintenance.lock().catalog.clone()
    }
}
