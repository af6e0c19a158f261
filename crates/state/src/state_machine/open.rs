//! Opens a state machine, from a checkpoint or from an empty log.

use std::sync::Arc;

use mendlog_base::Head;
use mendlog_ledger::{Clients, Ledger};
use mendlog_store::{Store, TableKind};
use parking_lot::{Mutex, RwLock};

use super::balances::ChangeTrackers;
use super::maintenance::Maintenance;
use super::snapshot::{self, CheckpointMark};
use super::{Shared, State};
use crate::catalog::Catalog;
use crate::client_table::ClientTables;
use crate::index::{self, Directories, Run};
use crate::kept_ids::KeptIds;
use crate::open_segment::{self, OpenSegment};
use crate::work::{self, BoxedWork};
use crate::{Maintainer, Manifest, Published, StateMachine, WindowUse, Writer};

/// The three handles of a state machine that has just been opened.
pub struct Handles {
    /// Applies the log.
    pub writer: Writer,
    /// Answers queries, and resolves batches.
    pub reader: StateMachine,
    /// Gives out the background tasks.
    pub maintainer: Maintainer,
}

/// The parts of a checkpoint that have been loaded so far.
struct Loaded {
    store: Store,
    seed: u64,
    manifest: Manifest,
    snapshot: Option<crate::snapshot::Loaded>,
    directories: Directories,
    runs: Option<Vec<Run>>,
}

impl Loaded {
    /// Adds a loaded part of the checkpoint. Returns the state machine if no part is missing any
    /// more.
    fn add(&mut self, put: impl FnOnce(&mut Self)) -> Option<Handles> {
        put(self);
        let snapshot = self.snapshot.take_if(|_| self.runs.is_some())?;
        let runs = self.runs.take()?;
        let manifest = Some(self.manifest.clone());
        Some(Handles::new(
            self.store.clone(),
            self.seed,
            snapshot,
            manifest,
            self.directories.clone(),
            runs,
        ))
    }
}

impl StateMachine {
    /// Loads a checkpoint, or starts from an empty log if `manifest` is `None`. `seed` keys the
    /// in-memory hash tables, so that an attacker cannot choose colliding IDs, and has no effect on
    /// any result.
    ///
    /// Loading reads only the account tables, the snapshot and the runs' summaries. The checkpoint's
    /// other blocks need not be on this disk yet.
    pub fn open(store: &Store, manifest: Option<Manifest>, seed: u64) -> BoxedWork<Handles> {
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
    /// Parallel loading is needed because the fingerprints of a full ID window take 13 GB, which one
    /// thread could not read and verify within the time allowed for a restart.
    pub fn open_in_parts(
        store: &Store,
        manifest: Option<Manifest>,
        seed: u64,
    ) -> Vec<BoxedWork<Option<Handles>>> {
        let store = store.clone();
        let Some(manifest) = manifest else {
            return vec![work::steps(move || {
                let snapshot = crate::snapshot::Loaded {
                    ledger: Ledger::new(seed),
                    clients: Clients::new(seed, snapshot::client_limits(&store)),
                    snapshot: Default::default(),
                };
                let empty = Handles::new(
                    store.clone(),
                    seed,
                    snapshot,
                    None,
                    Directories::new(store.geometry()),
                    Vec::new(),
                );
                Ok(Some(Some(empty)))
            })];
        };
        let snapshot = snapshot::load(&store, &manifest, seed);
        let directories = Directories::new(store.geometry());
        let tables = [&manifest.kept_ids[..], &manifest.runs].concat();
        let segments = manifest.checkpoint.manifest.name.end;
        let runs = index::open(&store, &directories, &tables, segments);
        let loaded = Arc::new(Mutex::new(Loaded {
            store,
            seed,
            manifest,
            snapshot: None,
            directories,
            runs: None,
        }));
        let of_runs = runs.into_iter().map(|opening| {
            let loaded = loaded.clone();
            work::map(opening, move |runs| {
                let runs = runs?;
                loaded.lock().add(|it| it.runs = Some(runs))
            })
        });
        let of_runs: Vec<_> = of_runs.collect();
        let of_snapshot = snapshot.into_iter().map(|loading| {
            let loaded = loaded.clone();
            work::map(loading, move |snapshot| {
                let snapshot = snapshot?;
                loaded.lock().add(|it| it.snapshot = Some(snapshot))
            })
        });
        of_snapshot.chain(of_runs).collect()
    }
}

impl Handles {
    fn new(
        store: Store,
        seed: u64,
        crate::snapshot::Loaded {
            mut ledger,
            clients,
            snapshot,
        }: crate::snapshot::Loaded,
        manifest: Option<Manifest>,
        directories: Directories,
        runs: Vec<Run>,
    ) -> Self {
        #[cfg(feature = "aged-window")]
        index::aged::install(&store, &directories);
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
        if !snapshot.tables.is_empty() {
            ledger.swap_changes();
        }
        let tree = manifest.as_ref().and_then(|it| it.tree.as_deref().cloned());
        let (epochs, segments, account_tables, client_tables, key_tables) = manifest
            .map(|it| {
                (
                    it.epochs.into(),
                    it.segments.into(),
                    it.account_tables,
                    it.client_tables,
                    it.key_tables,
                )
            })
            .unwrap_or_default();
        let last_due = CheckpointMark::new(head, &ledger, &clients);
        let follows_packed = !key_tables.is_empty();
        let open_segments = vec![Arc::new(OpenSegment::new(
            written,
            head,
            ledger.open_cycle().number,
            seed,
            open_segment::is_packed(written, level, follows_packed, store.geometry()),
        ))];
        let horizon_epochs = ledger.window().horizon.epochs;
        let (kept, runs) = runs
            .into_iter()
            .partition(|run| run.table().name.kind == TableKind::KeptIds);
        let mut state = State {
            ledger,
            position: head.position,
            last_due,
            archive,
            loss_accepted_in_drop: 0,
            loss_consent: None,
            stores,
            level,
        };
        let window_use = Arc::new(WindowUse::of(&state.ledger, head.position));
        let published = Arc::new(Published::of(&mut state, window_use));
        let mut catalog = Catalog {
            geometry: store.geometry(),
            horizon_epochs,
            clients: ClientTables {
                tables: client_tables,
                ..ClientTables::default()
            },
            epochs,
            segments,
            runs,
            directories,
            kept_ids: KeptIds::new(store.geometry(), horizon_epochs, kept),
            kept_keys: Default::default(),
            spent_names: Arc::default(),
            level,
            undelayed_epochs: 0,
            kept_parts: Vec::new(),
            open_segments,
        };
        catalog.follow(&state.ledger, level);
        let shared = Shared {
            maintenance: Mutex::new(Maintenance::new(
                store.geometry(),
                catalog,
                account_tables,
                key_tables,
                snapshot,
                tree,
            )),
            counts: Mutex::default(),
            statement_index: Arc::default(),
            accounts: state.ledger.account_index(),
            unshared_through: state.ledger.unshared_through().0.into(),
            state: Arc::new(RwLock::new(state)),
            clients: RwLock::new(clients),
            change_trackers: ChangeTrackers::default(),
            known_duplicates: Mutex::default(),
            recent_batches: Default::default(),
            old_recipients: Default::default(),
            signed_heads: Mutex::default(),
            store,
            seed,
        };
        let shared = Arc::new(shared);
        let reader = StateMachine {
            shared: shared.clone(),
            published,
            history: None,
            memo: None,
        };
        Self {
            writer: Writer::new(reader.clone()),
            reader,
            maintainer: Maintainer { shared },
        }
    }
}
