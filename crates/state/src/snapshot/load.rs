//! Loads a snapshot. Several workers take parts of accounts until none is left, and the last to
//! finish goes on with the holds and the rest.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

use mendlog_base::Position;
use mendlog_ledger::parts::{AccountsLoader, HoldsLoader};
use mendlog_ledger::{ClientLimits, Clients, ClientsLoader, Ledger};
use mendlog_store::{Block, Damage, Geometry, Store, Table};

use super::Snapshot;
use crate::Manifest;
use crate::work::{self, BoxedWork, STEP_BLOCKS, unparsable};

/// How many workers load accounts. More would gain little, since the kernel's clearing of new pages
/// is then the limit.
const WORKERS: usize = 16;

/// All that a snapshot holds.
pub(crate) struct Loaded {
    pub ledger: Ledger,
    pub clients: Clients,
    /// What the next snapshot is written from. It is empty below level 4.
    pub snapshot: Snapshot,
}

impl Loaded {
    /// Whether the ledger agrees with the manifest that led to it.
    pub fn fits(&self, manifest: &Manifest, geometry: Geometry) -> bool {
        let tables = self.ledger.account_count() / geometry.account_table_accounts as usize;
        self.ledger.applied() <= manifest.checkpoint.head.position
            && self.ledger.window().horizon.epochs == manifest.horizon_epochs(geometry)
            && tables == manifest.account_tables.len()
    }
}

/// What the workers share.
struct Loading {
    store: Store,
    manifest: Manifest,
    seed: u64,
    limits: ClientLimits,
    begun: OnceLock<(Snapshot, AccountsLoader)>,
    next_part: AtomicU32,
    loaded_parts: AtomicU32,
}

enum Stage {
    /// The worker has taken this part, if any, and has yet to load it.
    Accounts(Arc<Loading>, Option<u32>),
    Holds(Box<Remainder>),
    /// Bytes had the right hash and made no sense, so reading them again would not help.
    Failed(Damage),
}

struct Remainder {
    loading: Loading,
    snapshot: Snapshot,
    holds: HoldsLoader,
    next_part: usize,
}

/// Returns the workers, which may run at once. Exactly one gives the result, unless another fails
/// or is dropped.
pub(crate) fn load(
    store: &Store,
    manifest: &Manifest,
    seed: u64,
    limits: ClientLimits,
) -> Vec<BoxedWork<Option<Loaded>>> {
    let loading = Arc::new(Loading {
        store: store.clone(),
        manifest: manifest.clone(),
        seed,
        limits,
        begun: OnceLock::new(),
        next_part: AtomicU32::new(0),
        loaded_parts: AtomicU32::new(0),
    });
    let garbled = unparsable(manifest.snapshot);
    let worker = |loading| {
        let mut stage = Stage::Accounts(loading, None);
        let mut bytes = Vec::new();
        work::steps(move || Ok(stage.step(&mut bytes, garbled)?))
    };
    let count = WORKERS.min(manifest.account_tables.len() / 2 + 1);
    std::iter::repeat_n(loading, count).map(worker).collect()
}

impl Stage {
    /// Loads one part. After damage it can be called again, since each part is read whole before
    /// any of it is used.
    fn step(
        &mut self,
        bytes: &mut Vec<u8>,
        garbled: Damage,
    ) -> Result<Option<Option<Loaded>>, Damage> {
        let fail = |stage: &mut Self, damage| {
            *stage = Self::Failed(damage);
            Err(damage)
        };
        match self {
            Self::Failed(damage) => return Err(*damage),
            Self::Accounts(loading, taken) => {
                let parts = loading.begin()?;
                let part =
                    *taken.get_or_insert_with(|| loading.next_part.fetch_add(1, Ordering::Relaxed));
                if part < parts {
                    let is_valid = loading.load_accounts(part, bytes)?;
                    *taken = None;
                    (loading.loaded_parts).fetch_add(is_valid.into(), Ordering::Relaxed);
                    return if is_valid {
                        Ok(None)
                    } else {
                        fail(self, garbled)
                    };
                }
            }
            Self::Holds(remainder)
                if remainder.next_part < remainder.snapshot.directory.holds.len() =>
            {
                let is_valid = remainder.load_holds(bytes)?;
                return if is_valid {
                    Ok(None)
                } else {
                    fail(self, garbled)
                };
            }
            Self::Holds(remainder) => {
                let streams = &remainder.snapshot.directory.streams;
                let extents = streams
                    .ledger
                    .iter()
                    .chain(&streams.clients)
                    .map(|it| &it.1);
                remainder
                    .snapshot
                    .read(&remainder.loading.store, extents, bytes)?;
            }
        }
        match std::mem::replace(self, Self::Failed(garbled)) {
            Self::Accounts(loading, _) => {
                let Some(mut loading) = Arc::into_inner(loading) else {
                    return Ok(Some(None));
                };
                // A worker that has failed or been dropped may have left its part unloaded.
                if loading.loaded_parts.load(Ordering::Relaxed) < loading.begin()? {
                    return Ok(Some(None));
                }
                let (snapshot, accounts) = loading.begun.take().expect("this worker has begun");
                *self = Self::Holds(Box::new(Remainder {
                    loading,
                    snapshot,
                    holds: accounts.finish().map_err(|_| garbled)?,
                    next_part: 0,
                }));
                Ok(None)
            }
            Self::Holds(remainder) => Ok(Some(Some(remainder.finish(bytes).ok_or(garbled)?))),
            Self::Failed(damage) => Err(damage),
        }
    }
}

impl Loading {
    /// Reads the directory, unless another worker has. Returns the number of parts of accounts.
    fn begin(&self) -> Result<u32, Damage> {
        let size = self.store.geometry().account_table_accounts;
        if self.begun.get().is_none() {
            let snapshot = Snapshot::open(&self.store, &self.manifest)?;
            let count = snapshot.directory.accounts;
            self.begun
                .get_or_init(|| (snapshot, AccountsLoader::new(self.seed, count, size)));
        }
        Ok(self.begun.wait().0.directory.accounts.div_ceil(size))
    }

    /// Returns whether the part was valid.
    fn load_accounts(&self, number: u32, patches: &mut Vec<u8>) -> Result<bool, Damage> {
        let (snapshot, accounts) = self.begun.wait();
        let parts = &snapshot.directory.balances;
        let part = parts.binary_search_by_key(&number.into(), |it| it.key).ok();
        snapshot.read(
            &self.store,
            part.iter().flat_map(|&it| &parts[it].extents),
            patches,
        )?;
        if let Some(&table) = self.manifest.account_tables.get(number as usize) {
            let leaves = read_leaves(&self.store, table)?;
            return Ok(accounts
                .load(number, leaves.iter().map(Block::body), patches)
                .is_ok());
        }
        let mut page = Vec::new();
        let extents = snapshot
            .directory
            .streams
            .new_accounts
            .iter()
            .map(|it| &it.1);
        snapshot.read(&self.store, extents, &mut page)?;
        Ok(accounts.load(number, [&page[..]], patches).is_ok())
    }
}

pub(super) fn read_leaves(store: &Store, table: Table) -> Result<Vec<Block>, Damage> {
    let mut leaves = Vec::new();
    for first in (0..u64::from(table.leaves)).step_by(STEP_BLOCKS) {
        leaves.extend(table.read_leaves(store, first..first + STEP_BLOCKS as u64)?);
    }
    Ok(leaves)
}

impl Remainder {
    /// Loads the next part of holds, and returns whether it was valid.
    fn load_holds(&mut self, patches: &mut Vec<u8>) -> Result<bool, Damage> {
        let parts = &self.snapshot.directory.holds;
        let part = &parts[self.next_part];
        self.snapshot
            .read(&self.loading.store, &part.extents, patches)?;
        self.next_part += 1;
        let end = parts.get(self.next_part).map_or(u64::MAX, |it| it.key);
        let positions = Position(part.key)..Position(end);
        Ok(self.holds.load(patches, part.holds, positions).is_ok())
    }

    /// Loads the ledger's stream and then the clients'.
    fn finish(self, bytes: &[u8]) -> Option<Loaded> {
        let pieces = self.snapshot.directory.streams.ledger.iter();
        let (of_ledger, of_clients) = bytes.split_at(pieces.map(|it| it.1.length as usize).sum());
        let mut ledger = self.holds.finish();
        ledger.feed(of_ledger).ok()?;
        let mut clients = ClientsLoader::new(self.loading.seed, self.loading.limits);
        clients.feed(of_clients).ok()?;
        let loaded = Loaded {
            ledger: ledger.finish().ok()?,
            clients: clients.finish().ok()?,
            snapshot: self.snapshot,
        };
        let fits = loaded.fits(&self.loading.manifest, self.loading.store.geometry());
        fits.then_some(loaded)
    }
}
