//! Parses a snapshot one piece at a time, without building its ledger. Hashes show only that the
//! bytes are those that were written, and not that anyone can read them.

use std::fmt;
use std::sync::Arc;

use mendlog_base::{Level, Roster};
use mendlog_ledger::parts::parse;
use mendlog_ledger::{ClientLimits, ClientsLoader};
use mendlog_store::{BODY_SIZE, Damage, Fault, Store, Table};
use parking_lot::Mutex;

use super::load::read_leaves;
use super::{Extent, Snapshot};
use crate::Manifest;
use crate::work::{BoxedWork, STEP_BLOCKS, unparsable};

/// What has yet to be parsed of a checkpoint.
#[derive(Clone)]
pub struct Unparsed(Left);

#[derive(Clone)]
enum Left {
    Pieces(Pieces),
    /// Below level 4 a snapshot is one stream. Clones share its reader, until that has finished.
    Whole(Arc<Mutex<Option<BoxedWork<()>>>>),
}

impl fmt::Debug for Unparsed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Unparsed")
    }
}

#[derive(Clone)]
struct Pieces {
    snapshot: Arc<Snapshot>,
    limits: ClientLimits,
    pieces: Vec<Piece>,
}

#[derive(Clone, Copy, Debug)]
enum Piece {
    AccountTable(Table),
    NewAccounts,
    Balances(usize),
    Holds(usize),
    Rest,
    Clients,
}

impl Unparsed {
    /// About how many blocks a step reads.
    pub const STEP_BLOCKS: u64 = STEP_BLOCKS as u64;

    /// All the pieces of a checkpoint from level 4, but for the account tables that `is_parsed`.
    pub(crate) fn of_parts(
        store: &Store,
        manifest: &Manifest,
        limits: ClientLimits,
        is_parsed: impl Fn(&Table) -> bool,
    ) -> Result<Self, Damage> {
        let snapshot = Snapshot::open(store, manifest)?;
        let tables = manifest.account_tables.iter().filter(|it| !is_parsed(it));
        let mut pieces = Vec::from_iter(tables.copied().map(Piece::AccountTable));
        pieces.extend((0..snapshot.directory.balances.len()).map(Piece::Balances));
        pieces.extend((0..snapshot.directory.holds.len()).map(Piece::Holds));
        pieces.extend([Piece::NewAccounts, Piece::Clients, Piece::Rest]);
        Ok(Self(Left::Pieces(Pieces {
            snapshot: Arc::new(snapshot),
            limits,
            pieces,
        })))
    }

    /// All of a checkpoint from below level 4, which `reader` parses.
    pub(crate) fn of_whole(reader: BoxedWork<()>) -> Self {
        Self(Left::Whole(Arc::new(Mutex::new(Some(reader)))))
    }

    /// Parses a step's worth, and returns what is left, if anything.
    pub fn step(&self, store: &Store) -> Result<Option<Self>, Damage> {
        let mut reader = match &self.0 {
            Left::Pieces(pieces) => return Ok(pieces.step(store)?.map(Left::Pieces).map(Self)),
            Left::Whole(reader) => reader.lock(),
        };
        match reader.as_mut().map(|it| it.step()) {
            Some(Ok(None)) => Ok(Some(self.clone())),
            Some(Ok(Some(()))) | None => {
                *reader = None;
                Ok(None)
            }
            Some(Err(Fault::Damage(damage))) => Err(damage),
            Some(Err(Fault::Write(_))) => unreachable!("parsing writes nothing"),
        }
    }
}

impl Pieces {
    fn step(&self, store: &Store) -> Result<Option<Self>, Damage> {
        let mut left = self.clone();
        let mut bytes = 0;
        while bytes < STEP_BLOCKS * BODY_SIZE
            && let Some(piece) = left.pieces.pop()
        {
            bytes += self.parse(store, piece)?;
        }
        Ok((!left.pieces.is_empty()).then_some(left))
    }

    /// Returns the piece's size.
    fn parse(&self, store: &Store, piece: Piece) -> Result<usize, Damage> {
        let directory = &self.snapshot.directory;
        let streams = &directory.streams;
        let mut bytes = Vec::new();
        let mut read = |extents: &[Extent]| self.snapshot.read(store, extents, &mut bytes);
        let extents = |stream: &[(_, Extent)]| Vec::from_iter(stream.iter().map(|it| it.1));
        let parsed = match piece {
            Piece::AccountTable(table) => {
                let leaves = read_leaves(store, table)?;
                for leaf in &leaves {
                    parse::attributes(leaf.body()).map_err(|_| unparsable(table))?;
                }
                return Ok(leaves.len() * BODY_SIZE);
            }
            Piece::NewAccounts => {
                read(&extents(&streams.new_accounts))?;
                parse::attributes(&bytes)
            }
            Piece::Balances(nth) => {
                let part = &directory.balances[nth];
                let size = store.geometry().account_table_accounts;
                read(&part.extents)?;
                parse::balances(
                    &bytes,
                    size.min(directory.accounts - part.key as u32 * size),
                )
            }
            Piece::Holds(nth) => {
                read(&directory.holds[nth].extents)?;
                parse::holds(&bytes, directory.holds[nth].holds)
            }
            Piece::Rest => {
                read(&extents(&streams.ledger))?;
                parse::rest(&bytes, directory.accounts)
            }
            Piece::Clients => {
                read(&extents(&streams.clients))?;
                let mut clients = ClientsLoader::new(directory.digest, self.limits);
                clients
                    .feed(&bytes)
                    .and_then(|()| clients.finish().map(drop))
            }
        };
        parsed.map_err(|_| unparsable(self.snapshot.table()))?;
        Ok(bytes.len())
    }
}

impl Manifest {
    /// The last roster that was logged before this checkpoint. It reads no balance and no hold.
    pub fn roster(&self, store: &Store) -> Result<Option<Roster>, Damage> {
        if self.level < Level::V4 {
            return Ok(None);
        }
        let snapshot = Snapshot::open(store, self)?;
        let directory = &snapshot.directory;
        let mut bytes = Vec::new();
        snapshot.read(
            store,
            directory.streams.ledger.iter().map(|it| &it.1),
            &mut bytes,
        )?;
        parse::roster(&bytes, directory.accounts).map_err(|_| unparsable(snapshot.table()))
    }
}
