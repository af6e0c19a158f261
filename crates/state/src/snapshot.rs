//! The accounts, holds and clients as they stood at one position: written out, hashed, or loaded.
//!
//! A scan visits the ledger in short slices while batches go on being applied; the ledger keeps the
//! old figures of whatever changes ahead of it. Where the slices end depends on timing, so the
//! bytes are cut into leaves by their count alone.
//!
//! A step is so many slices, and a slice so many accounts, however few bytes they come to. So the
//! replica's pace spreads a snapshot over the same stretch of the log whether the accounts are busy
//! or untouched.

use std::sync::Arc;

use mendlog_base::{Hash, Head, Position};
use mendlog_ledger::{
    BadSnapshot, ClientLimits, Clients, ClientsRestore, ClientsScan, Ledger, Restore, ScanId,
};
use mendlog_store::{BLOCK_SIZE, BODY_SIZE, Block, Store, Table, TableKind, TableName};
use parking_lot::{RwLock, RwLockWriteGuard};

use crate::state_machine::{Shared, State};
use crate::work::{self, BoxedWork, STEP_BLOCKS, nonsense};
use crate::{Manifest, account_table};

/// The first byte of a leaf says which of the two streams it carries on.
const LEDGER: u8 = 0;
const CLIENTS: u8 = 1;

/// About a tenth of a millisecond of the ledger's time.
const SLICE_BYTES: usize = 48 << 10;
const SLICES_PER_STEP: usize = STEP_BLOCKS * BLOCK_SIZE / SLICE_BYTES;

/// How many times a snapshot's weight the log grows by before the next.
const LOG_PER_SNAPSHOT: u64 = 8;
/// One smaller than this is worth making as soon as the log has grown by as much.
const CHEAP_SNAPSHOT: u64 = 4 << 20;
/// About as many entries as are replayed in five seconds.
const LONG_REPLAY: u64 = 10_000_000;

/// A segment's end, and about how much work a snapshot would be there, in bytes. Books that start
/// from a checkpoint can work its mark out again, so they agree with all others on when the next is
/// due.
#[derive(Clone, Copy)]
pub(crate) struct Mark {
    head: Head,
    size: u64,
}

impl Mark {
    pub fn new(head: Head, ledger: &Ledger, clients: &Clients) -> Self {
        Self {
            head,
            size: ledger.scan_size_hint() + clients.scan_size_hint(),
        }
    }

    /// Snapshots should be a small part of what is written. But with very many accounts the log
    /// between them would then take too long to replay, and they come sooner.
    pub fn is_due_after(self, last: Self) -> bool {
        // While accounts are being opened the snapshot can outgrow the log, which would then never
        // catch up.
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
}

pub(crate) fn client_limits(store: &Store) -> ClientLimits {
    let (clients, ranges) = (
        store.geometry().clients as usize,
        store.geometry().client_ranges,
    );
    ClientLimits {
        clients,
        ranges_per_client: ranges.into(),
        ranges: 4 * clients,
    }
}

pub(crate) struct Scan {
    state: Arc<RwLock<State>>,
    position: Position,
    /// `None` once the ledger is done, and the clients' turn has come.
    ledger: Option<ScanId>,
    clients: ClientsScan,
    /// Scanned, but too few yet to fill a leaf.
    bytes: Vec<u8>,
}

impl Scan {
    /// It leaves out the terms that are in so many account tables.
    pub fn begin(state_machine: &Shared, account_tables: u32) -> Self {
        let rostered = account_tables * state_machine.store.geometry().account_table_accounts;
        let mut state = state_machine.state.write();
        let (ledger, clients) = (
            Some(state.ledger.begin_scan(rostered)),
            state_machine.clients.read().begin_scan(),
        );
        Self {
            state: state_machine.state.clone(),
            position: state.position,
            ledger,
            clients,
            bytes: Vec::new(),
        }
    }

    /// Writes the snapshot that follows this many segments.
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

    pub fn hash(mut self) -> BoxedWork<(Position, Hash)> {
        let mut hasher = blake3::Hasher::new();
        work::steps(move || {
            let done = self.step(|leaf| _ = hasher.update(leaf));
            Ok(done.then(|| (self.position, hasher.finalize().into())))
        })
    }

    /// Gives `emit` the next leaves, and says whether they were the last.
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

    /// Scans a little more of one stream, and says which, and whether that has ended.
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
        // Or else this thread could take the lock again before a waiting `apply` had woken.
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

/// Reads a checkpoint's account tables, and then its snapshot.
pub(crate) fn load(store: &Store, manifest: &Manifest, seed: u64) -> BoxedWork<(Ledger, Clients)> {
    let (account_tables, snapshot) = (manifest.account_tables.clone(), manifest.snapshot);
    let (position, geometry) = (manifest.checkpoint.head.position, store.geometry());
    // Gone for good if the bytes make no sense, since reading them again would not help.
    let mut loader = Some((
        Restore::new(seed),
        ClientsRestore::new(seed, client_limits(store)),
    ));
    let (store, mut done, mut next) = (store.clone(), 0, 0);
    work::steps(move || {
        let account_table = account_tables.get(done).copied();
        let table = account_table.unwrap_or(snapshot);
        let leaves = table.read_leaves(&store, next..next + STEP_BLOCKS as u64)?;
        next += leaves.len() as u64;
        let mut streams = loader.take().ok_or(nonsense(table))?;
        let read = |leaf: &Block| match account_table {
            Some(_) => streams.0.enroll(leaf.body()),
            None => feed(&mut streams, leaf),
        };
        leaves
            .iter()
            .try_for_each(read)
            .map_err(|_| nonsense(table))?;
        if next >= u64::from(table.leaves) {
            (done, next) = (done + 1, 0);
        }
        if done <= account_tables.len() {
            loader = Some(streams);
            return Ok(None);
        }
        let fits = |ledger: &Ledger| {
            ledger.applied() <= position
                && account_table::count(ledger, geometry) as usize == account_tables.len()
        };
        let ledger = streams.0.finish().ok().filter(fits);
        Ok(Some(
            ledger.zip(streams.1.finish().ok()).ok_or(nonsense(table))?,
        ))
    })
}

fn feed(
    (ledger, clients): &mut (Restore, ClientsRestore),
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
        // In steps of 100,000 entries, which fill 1,200 blocks.
        let first_due = |accounts: u64| {
            let mark = |steps: u64| Mark {
                head: Head {
                    blocks: steps * 1200,
                    position: Position(steps * 100_000),
                    ..Head::GENESIS
                },
                size: accounts * 27,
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
