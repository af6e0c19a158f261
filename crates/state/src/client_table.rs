//! Client tables: each client's lowest and highest request number in each epoch, on the local disk.
//!
//! Once an epoch has left the ID window, these rows are a replica's only local record of the
//! epoch's requests. A client's highest number in such epochs is its *request floor*. A request at
//! or below the request floor is never run, so deciding whether a request is new never needs the
//! archive. The rows also show which archived epochs to search for the original of a late retry.
//!
//! Each [flush](mendlog_ledger::Clients::flush) of the in-memory client table is written as a new
//! table. As it is written, the flush is compacted (merged) with the newest existing tables, for as
//! long as the next table covers fewer than twice as many segments as the output so far. So the
//! tables depend only on the log, and their number grows with the logarithm of the log's length.
//!
//! A table is a B-tree that is built from the bottom up: leaves of rows in order, and then each
//! level of the index, with the root last. No part of a table is kept in memory, except in the
//! block cache.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Hash;
use mendlog_ledger::{Activity, Caller, ClientId, RequestId};
use mendlog_store::{
    BODY_SIZE, Block, Damage, Fault, Store, Table, TableKind, TableName, TableWriter,
};

use crate::work::{BoxedWork, Work, malformed};

/// The size of a row in bytes: a client's key, an epoch, and the lowest and highest request number.
const ROW_SIZE: usize = Hash::SIZE + 4 + 8 + 8;
/// The size of a [`Child`] in bytes: a client's key and a leaf's number.
const CHILD_SIZE: usize = Hash::SIZE + 4;
/// The size of a leaf's header in bytes: the kind of leaf, and the count of its items.
const LEAF_HEADER_SIZE: usize = 1 + 4;
const ROWS_PER_LEAF: usize = (BODY_SIZE - LEAF_HEADER_SIZE) / ROW_SIZE;
const CHILDREN_PER_LEAF: usize = (BODY_SIZE - LEAF_HEADER_SIZE) / CHILD_SIZE;
/// How many leaves of each input a compaction holds in memory at a time. With a few inputs, one
/// step then reads about a megabyte.
const READ_AHEAD_LEAVES: usize = 64;

/// A hash of a caller and one of its client IDs, which identifies the client in the tables. It is
/// as collision-resistant as a block's hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct ClientKey([u8; Hash::SIZE]);

impl ClientKey {
    fn new(caller: Caller, client: ClientId) -> Self {
        let bytes = borsh::to_vec(&(caller, client)).expect("a Vec takes any write");
        Self(Hash::of(&bytes).0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Row {
    client: ClientKey,
    epoch: u32,
    lowest: u64,
    highest: u64,
}

/// An index leaf's pointer to a leaf of the level below.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Child {
    /// The highest key in the child's subtree.
    last: ClientKey,
    leaf: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Leaf {
    Rows(Vec<Row>),
    Index(Vec<Child>),
}

impl Leaf {
    fn decode(block: &Block, table: Table) -> Result<Self, Damage> {
        Self::try_from_slice(block.body()).map_err(|_| malformed(table))
    }

    fn read(store: &Store, table: Table, leaf: u32) -> Result<Self, Damage> {
        Self::decode(&table.block(store, leaf.into())?, table)
    }

    fn push_to(&self, writer: &mut TableWriter) {
        writer.push(&borsh::to_vec(self).expect("a Vec takes any write"));
    }
}

/// The rows from one flush of the in-memory client table, kept until they have been written to
/// disk.
pub(crate) struct Flush {
    /// How many segments the log had at the time of the flush.
    pub segments: u32,
    rows: Vec<Row>,
}

impl Flush {
    /// Converts the clients' `activity`, which must all be in `epoch`, to sorted rows.
    pub fn new(segments: u32, epoch: u32, activity: Vec<Activity>) -> Self {
        let row = |it: Activity| Row {
            client: ClientKey::new(it.caller, it.client),
            epoch,
            lowest: *it.numbers.start(),
            highest: *it.numbers.end(),
        };
        let mut rows: Vec<Row> = activity.into_iter().map(row).collect();
        rows.sort_unstable();
        Self { segments, rows }
    }
}

/// All the rows that have been flushed from the in-memory client table, whether or not they are on
/// disk yet.
#[derive(Clone, Default)]
pub(crate) struct ClientTables {
    /// The client tables on disk, oldest first.
    pub tables: Vec<Table>,
    /// The flushes that have not been written to `tables` yet, oldest first.
    pub pending: VecDeque<Arc<Flush>>,
}

/// One client's rows from all the client tables.
pub(crate) struct ClientHistory(Vec<Row>);

impl ClientHistory {
    /// The client's highest request number in any epoch, or 0.
    pub fn highest(&self) -> u64 {
        self.request_floor(u32::MAX)
    }

    /// The client's highest request number in the first `epochs` epochs, or 0. When `epochs` is the
    /// number of epochs that have left the ID window, the result is the client's request floor: no
    /// request at or below it may run.
    pub fn request_floor(&self, epochs: u32) -> u64 {
        let old = self.0.iter().filter(|row| row.epoch < epochs);
        old.map(|row| row.highest).max().unwrap_or(0)
    }

    /// The epochs in which the client may have used this request number, in order.
    pub fn epochs_of(&self, number: u64) -> Vec<u32> {
        let rows = self.0.iter().filter(|row| row.numbers().contains(&number));
        let mut epochs: Vec<u32> = rows.map(|row| row.epoch).collect();
        epochs.dedup();
        epochs
    }
}

impl Row {
    fn numbers(&self) -> RangeInclusive<u64> {
        self.lowest..=self.highest
    }
}

impl ClientTables {
    /// How many segments the log had at the last flush.
    pub fn flushed_through(&self) -> u32 {
        match self.pending.back() {
            Some(flush) => flush.segments,
            None => self.tables.last().map_or(0, |table| table.name.end),
        }
    }

    /// Reads all the rows for the client that sent request `id`, from the tables on disk and from
    /// the pending flushes.
    pub fn history(&self, store: &Store, id: RequestId) -> Result<ClientHistory, Damage> {
        let client = ClientKey::new(id.caller, id.client);
        let mut rows = Vec::new();
        for &table in &self.tables {
            find(store, table, client, &mut rows)?;
        }
        for flush in &self.pending {
            rows.extend(rows_of(&flush.rows, client));
        }
        Ok(ClientHistory(rows))
    }

    /// Returns the work that writes the oldest pending flush of request numbers to disk as a new
    /// table, or `None` if no flush is pending. The work merges the flush with the newest tables on
    /// disk, for as long as the next one covers fewer than twice as many segments as the output so
    /// far. Pass the resulting table to [`Self::install`].
    pub fn write_next(&self, store: &Store) -> Option<BoxedWork<Table>> {
        let flush = self.pending.front()?;
        let mut name = TableName {
            kind: TableKind::Clients,
            first: self.tables.last().map_or(0, |table| table.name.end),
            end: flush.segments,
        };
        let mut inputs = vec![Input::Memory(flush.clone(), 0)];
        for &table in self.tables.iter().rev() {
            if (table.name.end - table.name.first) / 2 >= name.end - name.first {
                break;
            }
            name.first = table.name.first;
            inputs.push(Input::Disk(table, 0));
        }
        let source = |input| Source {
            rows: VecDeque::new(),
            unread: Some(input),
        };
        Some(Box::new(Compaction {
            store: store.clone(),
            writer: TableWriter::new(store, name),
            sources: inputs.into_iter().map(source).collect(),
            leaf: Vec::new(),
            children: Vec::new(),
            is_filled: false,
        }))
    }

    /// Installs a newly written table, in place of the oldest pending flush and the tables that
    /// were compacted into it.
    pub fn install(&mut self, table: Table) {
        self.pending.pop_front();
        self.tables
            .retain(|older| older.name.end <= table.name.first);
        self.tables.push(table);
    }
}

fn rows_of(rows: &[Row], client: ClientKey) -> impl Iterator<Item = Row> {
    let start = rows.partition_point(|row| row.client < client);
    let rest = rows[start..].iter().copied();
    rest.take_while(move |row| row.client == client)
}

/// Adds a client's rows in one table to `found`.
fn find(
    store: &Store,
    table: Table,
    client: ClientKey,
    found: &mut Vec<Row>,
) -> Result<(), Damage> {
    let mut number = table.leaves.saturating_sub(1);
    let mut leaf = Leaf::read(store, table, number)?;
    while let Leaf::Index(children) = &leaf {
        let Some(child) = children.get(children.partition_point(|it| it.last < client)) else {
            return Ok(());
        };
        if child.leaf >= number {
            return Err(malformed(table));
        }
        number = child.leaf;
        leaf = Leaf::read(store, table, number)?;
    }
    // Read on through the following leaves, because the rows of a client that has been active in
    // many epochs may span several leaves.
    while let Leaf::Rows(rows) = &leaf {
        found.extend(rows_of(rows, client));
        number += 1;
        if number == table.leaves || rows.last().is_none_or(|last| last.client > client) {
            break;
        }
        leaf = Leaf::read(store, table, number)?;
    }
    Ok(())
}

/// A compaction that merges one flush and some client tables into a new table. Each step does all
/// its I/O before it consumes any row, so a failed step can be retried.
struct Compaction {
    store: Store,
    writer: TableWriter,
    sources: Vec<Source>,
    /// The rows of the leaf that is being filled.
    leaf: Vec<Row>,
    /// A pointer to each leaf of rows that has been written, from which the index levels are built.
    children: Vec<Child>,
    /// Whether every leaf has been given to the writer.
    is_filled: bool,
}

struct Source {
    /// The rows that have been read from this input and not merged yet.
    rows: VecDeque<Row>,
    unread: Option<Input>,
}

/// An input of a compaction, and how far it has been read: either a flush with the index of its
/// next row, or a table with the number of its next leaf.
enum Input {
    Memory(Arc<Flush>, usize),
    Disk(Table, u64),
}

impl Source {
    fn is_starved(&self) -> bool {
        self.rows.is_empty() && self.unread.is_some()
    }

    fn read_ahead(&mut self, store: &Store) -> Result<(), Damage> {
        let mut has_ended = false;
        match &mut self.unread {
            None => {}
            Some(Input::Memory(flush, next)) => {
                let end = flush
                    .rows
                    .len()
                    .min(*next + READ_AHEAD_LEAVES * ROWS_PER_LEAF);
                self.rows.extend(&flush.rows[*next..end]);
                *next = end;
                has_ended = end == flush.rows.len();
            }
            Some(Input::Disk(table, next)) => {
                for block in table.read_leaves(store, *next..*next + READ_AHEAD_LEAVES as u64)? {
                    match Leaf::decode(&block, *table)? {
                        Leaf::Rows(rows) => self.rows.extend(rows),
                        Leaf::Index(_) => has_ended = true,
                    }
                    *next += 1;
                }
                has_ended |= *next >= u64::from(table.leaves);
            }
        }
        self.unread.take_if(|_| has_ended);
        Ok(())
    }
}

impl Work for Compaction {
    type Output = Table;

    fn step(&mut self) -> Result<Option<Table>, Fault> {
        if !self.is_filled {
            if self.writer.buffered() > 0 {
                self.writer.drain()?;
            }
            for source in self.sources.iter_mut().filter(|source| source.is_starved()) {
                source.read_ahead(&self.store)?;
            }
            self.merge_what_is_read();
        }
        if self.is_filled {
            return Ok(Some(self.writer.finish()?));
        }
        Ok(None)
    }
}

impl Compaction {
    /// Merges the buffered rows in order, until an input needs more rows to be read or all inputs
    /// have ended.
    fn merge_what_is_read(&mut self) {
        while !self.sources.iter().any(Source::is_starved) {
            let ready = self.sources.iter_mut().filter(|it| !it.rows.is_empty());
            let lowest = ready.min_by_key(|source| source.rows[0]);
            match lowest.and_then(|source| source.rows.pop_front()) {
                Some(row) => self.add(row),
                None => return self.add_index(),
            }
        }
    }

    fn add(&mut self, row: Row) {
        if let Some(last) = self.leaf.last_mut()
            && (last.client, last.epoch) == (row.client, row.epoch)
        {
            last.lowest = last.lowest.min(row.lowest);
            last.highest = last.highest.max(row.highest);
            return;
        }
        if self.leaf.len() == ROWS_PER_LEAF {
            self.end_leaf();
        }
        self.leaf.push(row);
    }

    fn end_leaf(&mut self) {
        let leaf = self.writer.leaves();
        let last = self.leaf.last().map(|row| row.client);
        self.children.extend(last.map(|last| Child { last, leaf }));
        Leaf::Rows(std::mem::take(&mut self.leaf)).push_to(&mut self.writer);
    }

    /// Writes the last leaf of rows, and then each level of the B-tree's index, ending with the
    /// root.
    fn add_index(&mut self) {
        self.end_leaf();
        while self.children.len() > 1 {
            for children in std::mem::take(&mut self.children).chunks(CHILDREN_PER_LEAF) {
                self.children.push(Child {
                    last: children[children.len() - 1].last,
                    leaf: self.writer.leaves(),
                });
                Leaf::Index(children.to_vec()).push_to(&mut self.writer);
            }
        }
        self.is_filled = true;
    }
}

#[cfg(test)]
mod tests {
    use mendlog_store::{Geometry, LedgerId, MemoryDisk};

    use super::*;

    fn id(client: u128) -> RequestId {
        RequestId {
            caller: Caller::Operator,
            client: ClientId(client),
            number: 1,
        }
    }

    fn used(client: u128, numbers: RangeInclusive<u64>) -> Activity {
        Activity {
            caller: Caller::Operator,
            client: ClientId(client),
            numbers,
        }
    }

    /// Client 0 appears in every flush of the in-memory client table, and each epoch has two
    /// flushes. Every other client appears in only one flush, and there are enough such clients for
    /// the B-tree to need two index levels.
    #[test]
    fn every_row_is_found_in_a_few_reads_however_many_flushes_there_have_been() {
        const FLUSHES: u32 = 600;
        const NEW_CLIENTS: u128 = 50;
        let disk = Arc::new(MemoryDisk::default());
        let store = Store::new(disk.clone(), LedgerId(7), Geometry::default(), 0);
        let mut tables = ClientTables::default();
        for flush in 0..FLUSHES {
            let first = 1 + u128::from(flush) * NEW_CLIENTS;
            let visitors = (first..first + NEW_CLIENTS).map(|client| used(client, 3..=7));
            let regular = used(0, 10 * u64::from(flush) + 1..=10 * u64::from(flush) + 10);
            let activity = visitors.chain([regular]).collect();
            tables
                .pending
                .push_back(Arc::new(Flush::new(flush + 1, flush / 2, activity)));
            if flush + 1 < FLUSHES {
                let table = tables.write_next(&store).unwrap().finish().unwrap();
                tables.install(table);
            }
            assert!(tables.tables.len() <= 1 + FLUSHES.ilog2() as usize);
        }
        assert!(tables.tables[0].leaves as usize > CHILDREN_PER_LEAF);

        let regular = tables.history(&store, id(0)).unwrap();
        assert_eq!((regular.highest(), regular.request_floor(7)), (6000, 140));
        assert!((1..=6000).all(|number| regular.epochs_of(number) == [(number as u32 - 1) / 20]));
        for client in (1..=u128::from(FLUSHES) * NEW_CLIENTS).step_by(97) {
            let epoch = ((client - 1) / NEW_CLIENTS / 2) as u32;
            let history = tables.history(&store, id(client)).unwrap();
            assert_eq!(
                [epoch, epoch + 1].map(|it| history.request_floor(it)),
                [0, 7]
            );
            assert_eq!(
                [2, 3].map(|it| history.epochs_of(it)),
                [vec![], vec![epoch]]
            );
        }
        // With no cache, reading a block also reads the Merkle tree's nodes above it.
        let before = disk.blocks_read();
        assert_eq!(tables.history(&store, id(u128::MAX)).unwrap().highest(), 0);
        assert!(disk.blocks_read() - before <= 6 * tables.tables.len());
    }
}
