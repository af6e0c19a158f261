//! Snapshots of the accounts, holds and clients at one position: when a snapshot is due, and how it
//! is written, hashed and loaded.
//!
//! From level 4, a checkpoint is written from the changes alone: see [`crate::snapshot`]. A scan of
//! the whole state is needed below that level, once at the raise, and for the state hash.
//!
//! A scan reads the ledger in short slices while batches continue to be applied. If a batch changes
//! a record that the scan has not reached, the ledger saves the old value. Slice boundaries depend
//! on timing, so the output is divided into leaves by size alone, which gives the same leaves on
//! every replica.
//!
//! A step is a fixed number of slices, and a slice is a fixed number of accounts, however few bytes
//! they encode to. The replica paces steps against the growth of the log, so a snapshot is spread
//! over the same length of log whether the accounts are busy or unused.

use std::sync::Arc;

use mendlog_base::{Hash, Head, Level, Position};
use mendlog_ledger::parts::{Delta, FirstDelta};
use mendlog_ledger::{
    BadSnapshot, ClientLimits, Clients, ClientsLoader, ClientsScan, Ledger, ScanId, SnapshotLoader,
};
use mendlog_store::{
    BLOCK_SIZE, BODY_SIZE, Block, Damage, Geometry, Store, Table, TableKind, TableName,
};
use parking_lot::{RwLock, RwLockWriteGuard};

use super::{Shared, State};
use crate::Manifest;
use crate::snapshot::{self, Loaded, Snapshot, Unparsed};
use crate::work::{self, BoxedWork, STEP_BLOCKS, unparsable};

/// The values of a snapshot leaf's first byte, which says whether the leaf holds part of the ledger
/// or part of the client table.
const LEDGER: u8 = 0;
const CLIENTS: u8 = 1;

/// The most bytes of the ledger that a snapshot scans each time that it takes the ledger's lock.
/// One such slice holds the lock for about 0.1 ms.
const SLICE_BYTES: usize = 48 << 10;
const SLICES_PER_STEP: usize = STEP_BLOCKS * BLOCK_SIZE / SLICE_BYTES;

/// The next snapshot is due when the log has grown by this multiple of the snapshot's size.
const LOG_PER_SNAPSHOT: u64 = 8;
/// If a snapshot is smaller than this many bytes, the next one is scheduled as soon as the log has
/// grown by the snapshot's size, instead of by [`LOG_PER_SNAPSHOT`] times that size.
const CHEAP_SNAPSHOT: u64 = 4 << 20;
/// A number of entries that takes about five seconds to replay. Once the log has grown by this many
/// since the last checkpoint, the next is scheduled sooner than [`LOG_PER_SNAPSHOT`] alone would
/// require, to keep restarts short.
const LONG_REPLAY: u64 = 10_000_000;
/// From level 4, a checkpoint is due after this many entries, which take under a second to replay.
const SHORT_REPLAY: u64 = 1_500_000;
/// The same from level 6. Each snapshot writes the busy accounts again, so fewer snapshots take
/// less of the disk's bandwidth. See `journal/the-log-goes-first.md`.
const SHORT_REPLAY_V6: u64 = 2_400_000;
/// It is also due after this many full segments, since a replay reads their blocks however few
/// entries they hold.
const SHORT_REPLAY_SEGMENTS: u64 = 4;

/// A point at which a checkpoint could be taken: the end of a segment, and the estimated size in
/// bytes of a snapshot taken there. A replica that starts from a checkpoint can recompute that
/// checkpoint's mark, so all replicas agree on when the next checkpoint is due.
#[derive(Clone, Copy)]
pub(crate) struct CheckpointMark {
    head: Head,
    size: u64,
    /// How much of that even a snapshot of level 4 must encode.
    rest_size: u64,
}

impl CheckpointMark {
    /// Returns the mark for the current state, whose log ends at `head`.
    pub fn new(head: Head, ledger: &Ledger, clients: &Clients) -> Self {
        Self {
            head,
            size: ledger.scan_size_hint() + clients.scan_size_hint(),
            rest_size: ledger.rest_size_hint() + clients.scan_size_hint(),
        }
    }

    /// Returns whether a checkpoint is due at this mark, given the mark at which the `last`
    /// checkpoint was due. Normally the log must grow by several times the snapshot's size, so that
    /// snapshots are a small part of all writes. With very many accounts, that much log would take
    /// too long to replay, so a checkpoint is due sooner (see [`LONG_REPLAY`]).
    pub fn is_due_after(self, last: Self) -> bool {
        // Use the smaller of the current and previous snapshot sizes. While accounts are being
        // opened, the snapshot can grow faster than the log, so by its current size a checkpoint
        // would never be due.
        let size = self.size.min(last.size);
        let log = (self.head.blocks - last.head.blocks) * BLOCK_SIZE as u64;
        if self.head.position - last.head.position >= LONG_REPLAY {
            return log >= size / 4;
        }
        log >= if size < CHEAP_SNAPSHOT {
            size
        } else {
            size * LOG_PER_SNAPSHOT
        }
    }

    /// Whether a replay from `last` would be long enough for a checkpoint of level 4 to be due.
    pub fn is_far_from(self, last: Self, geometry: Geometry, level: Level) -> bool {
        let entries = if level >= Level::V6 {
            SHORT_REPLAY_V6
        } else {
            SHORT_REPLAY
        };
        let blocks = self.head.blocks - last.head.blocks;
        let is_long = self.head.position - last.head.position >= entries
            || blocks >= SHORT_REPLAY_SEGMENTS * u64::from(geometry.segment_blocks);
        is_long && blocks * BLOCK_SIZE as u64 >= self.rest_size.min(last.rest_size)
    }
}

/// Returns the limits on the size of the in-memory client table, for this cluster's geometry.
pub(crate) fn client_limits(store: &Store) -> ClientLimits {
    let clients = store.geometry().clients as usize;
    let ranges = store.geometry().client_ranges;
    ClientLimits {
        clients,
        ranges_per_client: ranges.into(),
        ranges: 4 * clients,
    }
}

/// A snapshot of the ledger and the client table that is being produced.
pub(crate) struct Scan {
    state: Arc<RwLock<State>>,
    position: Position,
    /// The ledger's scan. `None` once it is finished, and the client table is being scanned.
    ledger: Option<ScanId>,
    clients: ClientsScan,
    /// Bytes that have been scanned, but do not fill a leaf yet.
    bytes: Vec<u8>,
}

impl Scan {
    /// Begins a snapshot at the applied position. It leaves out the attributes that are in the
    /// first `account_tables` account tables.
    pub fn begin(state_machine: &Shared, account_tables: u32) -> Self {
        let tabled_accounts =
            account_tables * state_machine.store.geometry().account_table_accounts;
        let mut state = state_machine.state.write();
        let ledger = Some(state.ledger.begin_scan(tabled_accounts));
        let clients = state_machine.clients.read().begin_scan();
        Self {
            state: state_machine.state.clone(),
            position: state.position,
            ledger,
            clients,
            bytes: Vec::new(),
        }
    }

    /// Writes the snapshot's table, for the checkpoint that covers the first `segments` segments.
    pub fn write(mut self, store: &Store, segments: u32) -> BoxedWork<Table> {
        let name = TableName {
            kind: TableKind::Snapshot,
            first: 0,
            end: segments,
        };
        work::write_table(store, name, move |writer| {
            self.step(|leaf| writer.push(leaf))
        })
    }

    /// Turns the accounts and holds into patches for parts of `size`. The scan must leave out no
    /// attributes.
    pub fn pack(mut self, size: u32) -> BoxedWork<Delta> {
        let mut first = FirstDelta::new(size);
        work::steps(move || {
            let is_done = self.step(|leaf| first.feed(&leaf[1..]));
            Ok(is_done.then(|| std::mem::replace(&mut first, FirstDelta::new(size)).finish()))
        })
    }

    /// Hashes the snapshot instead of writing it, and returns its position and hash.
    pub fn hash(mut self) -> BoxedWork<(Position, Hash)> {
        let mut hasher = blake3::Hasher::new();
        work::steps(move || {
            let done = self.step(|leaf| _ = hasher.update(leaf));
            Ok(done.then(|| (self.position, hasher.finalize().into())))
        })
    }

    /// Scans one step's worth of the snapshot, and calls `emit` with each finished leaf. Returns
    /// true if the snapshot is complete.
    fn step(&mut self, mut emit: impl FnMut(&[u8])) -> bool {
        for _ in 0..SLICES_PER_STEP {
            let (stream, ended) = self.slice();
            let ready = self.bytes.len()
                - if ended {
                    0
                } else {
                    self.bytes.len() % (BODY_SIZE - 1)
                };
            for part in self.bytes[..ready].chunks(BODY_SIZE - 1) {
                emit(&[&[stream], part].concat());
            }
            self.bytes.drain(..ready);
            if ended && stream == CLIENTS {
                return true;
            }
        }
        false
    }

    /// Scans one more slice into `self.bytes`. Returns which part of the snapshot the slice is from
    /// ([`LEDGER`] or [`CLIENTS`]), and whether that part has ended.
    fn slice(&mut self) -> (u8, bool) {
        let Some(id) = self.ledger else {
            return (CLIENTS, self.clients.scan(&mut self.bytes, SLICE_BYTES));
        };
        let mut state = self.state.write();
        let ended = state.ledger.scan(id, &mut self.bytes, SLICE_BYTES);
        if ended {
            state.ledger.end_scan(id);
            self.ledger = None;
        }
        // Hand the lock directly to any waiting thread. With an ordinary unlock, this thread could
        // retake the lock before a waiting `apply` wakes up.
        RwLockWriteGuard::unlock_fair(state);
        (LEDGER, ended)
    }
}

impl Drop for Scan {
    fn drop(&mut self) {
        if let Some(id) = self.ledger {
            self.state.write().ledger.end_scan(id);
        }
    }
}

/// Loads a checkpoint's ledger and clients. The works may run at once, and one gives the result.
pub(crate) fn load(
    store: &Store,
    manifest: &Manifest,
    seed: u64,
) -> Vec<BoxedWork<Option<Loaded>>> {
    if manifest.level >= Level::V4 {
        snapshot::load(store, manifest, seed, client_limits(store))
    } else {
        vec![work::map(load_whole(store, manifest, seed), Some)]
    }
}

impl Manifest {
    /// Takes the first step of parsing the checkpoint's state, and returns what is left, if anything.
    /// From level 4, the account tables that `is_parsed` are left out.
    pub fn pieces(
        &self,
        store: &Store,
        is_parsed: impl Fn(&Table) -> bool,
    ) -> Result<Option<Unparsed>, Damage> {
        let all = if self.level >= Level::V4 {
            Unparsed::of_parts(store, self, client_limits(store), is_parsed)?
        } else {
            // Callers choose their client IDs, so they must not know how those are hashed.
            let seed = u64::from_le_bytes(
                *self
                    .snapshot
                    .root
                    .0
                    .first_chunk()
                    .expect("a hash is longer"),
            );
            let read = read_whole(store, self, SnapshotLoader::parsing_only(), seed, |_| true);
            Unparsed::of_whole(work::map(read, drop))
        };
        all.step(store)
    }

    /// Checks that all of the checkpoint's state can be parsed. Below level 4 that loads the ledger.
    pub fn parse_state(&self, store: &Store) -> Result<(), Damage> {
        let mut left = if self.level >= Level::V4 {
            self.pieces(store, |_| false)?
        } else {
            Some(Unparsed::of_whole(work::map(
                load_whole(store, self, 0),
                drop,
            )))
        };
        while let Some(pieces) = left {
            left = pieces.step(store)?;
        }
        Ok(())
    }
}

/// Loads a checkpoint from below level 4.
fn load_whole(store: &Store, manifest: &Manifest, seed: u64) -> BoxedWork<Loaded> {
    let geometry = store.geometry();
    let listed = manifest.clone();
    let fits = move |loaded: &Loaded| loaded.fits(&listed, geometry);
    read_whole(store, manifest, SnapshotLoader::new(seed), seed, fits)
}

/// Below level 4, reads a checkpoint's account tables, and then its snapshot.
fn read_whole(
    store: &Store,
    manifest: &Manifest,
    ledger: SnapshotLoader,
    seed: u64,
    fits: impl Fn(&Loaded) -> bool + Send + 'static,
) -> BoxedWork<Loaded> {
    let account_tables = manifest.account_tables.clone();
    let snapshot = manifest.snapshot;
    // `loader` becomes `None` permanently if the bytes are malformed, so every later step fails
    // too. The bytes matched their hash, so reading them again would not help.
    let mut loader = Some((ledger, ClientsLoader::new(seed, client_limits(store))));
    let store = store.clone();
    let mut done = 0;
    let mut next = 0;
    work::steps(move || {
        let account_table = account_tables.get(done).copied();
        let table = account_table.unwrap_or(snapshot);
        let leaves = table.read_leaves(&store, next..next + STEP_BLOCKS as u64)?;
        next += leaves.len() as u64;
        let mut streams = loader.take().ok_or(unparsable(table))?;
        let read = |leaf: &Block| match account_table {
            Some(_) => streams.0.load_account_page(leaf.body()),
            None => feed(&mut streams, leaf),
        };
        leaves
            .iter()
            .try_for_each(read)
            .map_err(|_| unparsable(table))?;
        if next >= u64::from(table.leaves) {
            (done, next) = (done + 1, 0);
        }
        if done <= account_tables.len() {
            loader = Some(streams);
            return Ok(None);
        }
        let loaded = Loaded {
            ledger: streams.0.finish().map_err(|_| unparsable(table))?,
            clients: streams.1.finish().map_err(|_| unparsable(table))?,
            snapshot: Snapshot::default(),
        };
        Ok(Some(
            fits(&loaded).then_some(loaded).ok_or(unparsable(table))?,
        ))
    })
}

fn feed(
    (ledger, clients): &mut (SnapshotLoader, ClientsLoader),
    leaf: &Block,
) -> Result<(), BadSnapshot> {
    match leaf.body() {
        [LEDGER, bytes @ ..] => ledger.feed(bytes),
        [_, bytes @ ..] => clients.feed(bytes),
        [] => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshots_are_a_small_part_of_what_is_written_unless_a_replay_would_be_long() {
        // Grow the log in steps of 100,000 entries, each of which fills 1,200 blocks.
        let first_due = |accounts: u64| {
            let mark = |steps: u64| CheckpointMark {
                head: Head {
                    blocks: steps * 1200,
                    position: Position(steps * 100_000),
                    ..Head::GENESIS
                },
                size: accounts * 27,
                rest_size: 0,
            };
            (1..)
                .find(|&steps| mark(steps).is_due_after(mark(0)))
                .unwrap()
                * 100_000
        };
        assert_eq!(
            [100_000, 1_000_000, 40_000_000].map(first_due),
            [100_000, 4_400_000, LONG_REPLAY]
        );
    }
}
