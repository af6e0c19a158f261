//! Snapshots from level 4, each of which holds only what has changed since the one before.
//!
//! A snapshot's table is one stream of bytes. It ends with a *directory*, which says where every
//! byte of the state is, in this table or an earlier one. Each snapshot also merges the parts that
//! reach furthest back, so old tables drop out at the rate at which new ones come.

mod load;
mod merge;
mod parse;
mod plan;
mod write;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Hash;
use mendlog_store::{BODY_SIZE, Damage, Store, Table};

use crate::Manifest;
use crate::work::{STEP_BLOCKS, unparsable};
pub(crate) use load::{Loaded, load};
pub use parse::Unparsed;
pub(crate) use write::{Contents, write};

/// Some consecutive bytes of a snapshot's table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extent {
    /// The table, by how many segments its checkpoint covers.
    pub segments: u32,
    pub offset: u64,
    pub length: u32,
}

/// The balances of a range of accounts, or the holds opened in a range of positions.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Part {
    /// The number of a part of balances, or the first position of a part of holds.
    pub key: u64,
    /// How many holds are open in it.
    pub holds: u32,
    /// Its patches, oldest first.
    pub extents: Vec<Extent>,
}

/// The state that is in no part. Each stream is cut into pieces, and a piece is written only if the
/// last snapshot had none with its hash.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Streams<T> {
    /// The attributes of the accounts that are in no account table.
    pub new_accounts: Vec<T>,
    pub ledger: Vec<T>,
    pub clients: Vec<T>,
}

/// Where each byte of the state is.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Directory {
    pub accounts: u32,
    /// See [`Delta::digest`](mendlog_ledger::parts::Delta::digest). A reader ignores it.
    pub digest: u64,
    /// The parts with an account that a transfer has named, in order.
    pub balances: Vec<Part>,
    /// The parts with an open hold, in order.
    pub holds: Vec<Part>,
    pub streams: Streams<(Hash, Extent)>,
}

/// A directory, and the tables that it refers to.
#[derive(Debug, Default)]
pub(crate) struct Snapshot {
    pub directory: Directory,
    /// Where the directory begins in the last table.
    pub directory_offset: u64,
    /// Oldest first.
    pub tables: Vec<Table>,
}

impl Snapshot {
    /// Reads a checkpoint's directory.
    pub fn open(store: &Store, manifest: &Manifest) -> Result<Self, Damage> {
        let table = manifest.snapshot;
        let mut bytes = Vec::new();
        let end = u64::from(table.leaves) * BODY_SIZE as u64;
        read_range(store, table, manifest.directory_offset, end, &mut bytes)?;
        let size = store.geometry().account_table_accounts;
        let directory = borsh::from_slice::<Directory>(&bytes).ok();
        let directory = directory.filter(|it| it.fits(manifest, size));
        Ok(Self {
            directory: directory.ok_or(unparsable(table))?,
            directory_offset: manifest.directory_offset,
            tables: [&manifest.earlier_snapshots[..], &[table]].concat(),
        })
    }

    /// The table with the directory.
    pub fn table(&self) -> Table {
        *self.tables.last().expect("it has been written")
    }

    /// Reads some extents, end to end.
    pub fn read<'a>(
        &self,
        store: &Store,
        extents: impl IntoIterator<Item = &'a Extent>,
        out: &mut Vec<u8>,
    ) -> Result<(), Damage> {
        out.clear();
        for extent in extents {
            let table = self.tables.iter().find(|it| it.name.end == extent.segments);
            let table = *table.ok_or(unparsable(self.table()))?;
            let length = out.len() + extent.length as usize;
            let end = extent.offset.saturating_add(extent.length.into());
            read_range(store, table, extent.offset, end, out)?;
            if out.len() != length {
                return Err(unparsable(self.table()));
            }
        }
        Ok(())
    }
}

/// Appends a table's bytes from `start` up to `end`, or as many of them as it has.
fn read_range(
    store: &Store,
    table: Table,
    start: u64,
    end: u64,
    out: &mut Vec<u8>,
) -> Result<(), Damage> {
    let size = BODY_SIZE as u64;
    let leaves = start / size..end.div_ceil(size).min(table.leaves.into());
    for first in leaves.clone().step_by(STEP_BLOCKS) {
        let step = first..leaves.end.min(first + STEP_BLOCKS as u64);
        for (leaf, index) in table.read_leaves(store, step)?.iter().zip(first..) {
            let body = leaf.body();
            let within = |offset: u64| offset.saturating_sub(index * size).min(body.len() as u64);
            out.extend_from_slice(&body[within(start) as usize..within(end.max(start)) as usize]);
        }
    }
    Ok(())
}

impl Part {
    /// The size of its patches.
    pub fn bytes(&self) -> u64 {
        self.extents.iter().map(|it| u64::from(it.length)).sum()
    }
}

impl<T> Streams<T> {
    fn iter(&self) -> impl Iterator<Item = &T> {
        (self.new_accounts.iter().chain(&self.ledger)).chain(&self.clients)
    }

    fn map<U>(self, mut each: impl FnMut(T) -> U) -> Streams<U> {
        Streams {
            new_accounts: self.new_accounts.into_iter().map(&mut each).collect(),
            ledger: self.ledger.into_iter().map(&mut each).collect(),
            clients: self.clients.into_iter().map(&mut each).collect(),
        }
    }
}

impl Directory {
    /// Whether the directory is consistent, with itself and with its manifest.
    fn fits(&self, manifest: &Manifest, size: u32) -> bool {
        let is_in_order = |parts: &[Part]| parts.is_sorted_by(|a, b| a.key < b.key);
        let parts = u64::from(self.accounts.div_ceil(size));
        (self.accounts / size) as usize == manifest.account_tables.len()
            && is_in_order(&self.balances)
            && is_in_order(&self.holds)
            && self
                .balances
                .iter()
                .all(|it| it.key < parts && it.holds == 0)
            && self.holds.iter().all(|it| it.holds > 0)
    }

    fn extents(&self) -> impl Iterator<Item = &Extent> {
        let parts = self.balances.iter().chain(&self.holds);
        (parts.flat_map(|it| &it.extents)).chain(self.streams.iter().map(|it| &it.1))
    }
}
