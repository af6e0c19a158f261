//! Checkpoints and manifests. A manifest lists the tables that make up a checkpoint.
//!
//! The manifest holds each table's hash, each epoch's table holds its segments' hashes, and each
//! segment's table holds its log blocks' hashes. So the one hash in a [`Checkpoint`] verifies all
//! the history before it, and replicas that agree on that hash agree on everything.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, Head, Level};
use mendlog_ledger::StoreSet;
use mendlog_store::{
    Address, BODY_SIZE, Damage, Flaw, Geometry, Store, Table, TableKind, TableName,
};

use crate::epoch::{SegmentRow, advances};
use crate::index::{key_table_name, schedule};
use crate::receipt_tree::TreeState;
use crate::work::{self, BoxedWork, STEP_BLOCKS, malformed};
use crate::{ArchiveMarks, Checkpoint, Epoch, SegmentIndex};

/// The decoded list of everything that a checkpoint consists of.
#[derive(Clone, Debug)]
pub struct Manifest {
    /// The checkpoint that this manifest describes.
    pub checkpoint: Checkpoint,
    /// The ledger's level at this checkpoint.
    pub level: Level,
    /// All the epochs that have ended, in order from epoch 0.
    pub epochs: Vec<Epoch>,
    /// The newest segments, without a gap: the segments of every epoch that had not been pruned
    /// when the manifest was read, and then the segments since the last epoch ended.
    pub segments: Vec<SegmentIndex>,
    /// The index runs that cover the ID window, oldest first.
    pub runs: Vec<Table>,
    /// The key table of each segment in the ID window that has one, oldest first. The newest are also
    /// among `runs`, and the merged runs refer to the others.
    pub key_tables: Vec<Table>,
    /// The runs of the IDs that are kept for good, from before the ID window, oldest first.
    pub kept_ids: Box<[Table]>,
    /// All the account tables, oldest first.
    pub account_tables: Vec<Table>,
    /// The client tables, oldest first.
    pub client_tables: Vec<Table>,
    /// The snapshot of balances, holds and clients.
    pub snapshot: Table,
    /// From level 4, the earlier snapshots that this one refers to, oldest first.
    pub earlier_snapshots: Box<[Table]>,
    /// From level 4, the byte at which the snapshot's directory begins.
    pub(crate) directory_offset: u64,
    /// What the log had recorded about the archive, as of this checkpoint.
    pub archive: ArchiveMarks,
    /// The stores that the log had recorded, as of this checkpoint.
    pub stores: Arc<StoreSet>,
    /// The receipt tree, if it had begun by this checkpoint.
    pub(crate) tree: Option<Box<TreeState>>,
}

/// A manifest in its serialized form.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Listing {
    /// The ledger's level at this checkpoint. It is the manifest's first byte at every level, so
    /// that any build can tell a manifest that is too new for it from a malformed one.
    pub level: Level,
    pub epochs: Vec<EpochRow>,
    /// The segments since the last epoch.
    pub segments: Vec<SegmentRow>,
    pub runs: Vec<Table>,
    pub account_tables: Vec<Table>,
    pub client_tables: Vec<Table>,
    pub snapshot: Table,
    /// What the log had recorded about the archive, as of this checkpoint.
    pub archive: ArchiveMarks,
    /// The receipt tree, if it had begun by this checkpoint. [`Self::encode`] appends this field
    /// only from [`Level::RECEIPTS`] on.
    #[borsh(skip)]
    pub tree: Option<TreeState>,
    /// [`Self::encode`] appends this field only from [`Level::V4`] on.
    #[borsh(skip)]
    pub kept_ids: Vec<Table>,
    /// Those of [`Manifest::key_tables`] whose epochs have ended. [`Self::encode`] appends this field only
    /// from [`Level::V6`] on.
    #[borsh(skip)]
    pub key_tables: Vec<Table>,
    /// [`Manifest::earlier_snapshots`] and [`Manifest::directory_offset`]. [`Self::encode`] appends
    /// this field only from [`Level::V4`] on.
    #[borsh(skip)]
    pub parts: (Vec<Table>, u64),
    /// The stores that the log had recorded. [`Self::encode`] appends this field only from
    /// [`Level::V4`] on.
    #[borsh(skip)]
    pub stores: Arc<StoreSet>,
}

/// How a manifest lists an [`Epoch`].
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct EpochRow {
    pub end: Head,
    pub table: Table,
    /// The manifest of the checkpoint at the end of the epoch (its base checkpoint). It is `None`
    /// if that is the very manifest that holds this row, because a manifest cannot contain its own
    /// hash.
    pub base: Option<Table>,
    pub run: Option<Table>,
}

impl Manifest {
    /// Reads a manifest, along with the segment list of each epoch that this replica has not
    /// pruned.
    pub fn read(store: &Store, checkpoint: Checkpoint) -> Result<Self, Damage> {
        let mut manifest = Self::read_listing(store, checkpoint)?;
        let mut segments = Vec::new();
        for epoch in manifest.local_epochs(store) {
            segments.extend(epoch.segments(store)?);
        }
        manifest.segments.splice(..0, segments);
        Ok(manifest)
    }

    /// Reads only the manifest's own file, so the result has only the segments since the last
    /// epoch.
    pub fn read_listing(store: &Store, checkpoint: Checkpoint) -> Result<Self, Damage> {
        let table = checkpoint.manifest;
        let mut bytes = Vec::new();
        for first in (0..u64::from(table.leaves)).step_by(STEP_BLOCKS) {
            let leaves = table.read_leaves(store, first..first + STEP_BLOCKS as u64)?;
            leaves
                .iter()
                .for_each(|leaf| bytes.extend_from_slice(leaf.body()));
        }
        if let Some(&level) = bytes.first().filter(|&&it| Level(it) > Level::NEWEST) {
            return Err(Damage {
                flaw: Flaw::NewerLevel(Level(level)),
                ..malformed(table)
            });
        }
        let listing = Listing::decode(&bytes);
        let manifest = listing.and_then(|listing| listing.into_manifest(table, store.geometry()));
        manifest
            .filter(|it| it.checkpoint == checkpoint && it.is_whole(store.geometry()))
            .ok_or_else(|| malformed(table))
    }

    /// Reconstructs a checkpoint from its manifest's file, if the file is intact. This is used when
    /// the superblock is lost. There is then no expected hash to compare with, so the file is
    /// checked only against its own internal hashes.
    pub fn find(store: &Store, name: TableName) -> Option<Checkpoint> {
        let blocks =
            (0..).map_while(|index| store.survey(Address::Table(name, index), 1).remove(0).ok());
        let blocks: Vec<_> = blocks.collect();
        let root = blocks.last()?.hash();
        let mut shapes = (1..=blocks.len() as u32)
            .rev()
            .map(|leaves| Table { name, leaves, root });
        let table = shapes.find(|table| table.blocks() == blocks.len() as u64)?;
        let bytes: Vec<u8> = blocks[..table.leaves as usize]
            .iter()
            .flat_map(|leaf| leaf.body())
            .copied()
            .collect();
        let listing = Listing::decode(&bytes)?;
        let checkpoint = listing.into_manifest(table, store.geometry())?.checkpoint;
        Self::read_listing(store, checkpoint)
            .ok()
            .map(|manifest| manifest.checkpoint)
    }

    /// The epochs that this replica has not pruned from its local disk.
    pub fn local_epochs(&self, store: &Store) -> &[Epoch] {
        self.epochs
            .get(store.floor().epochs(store.geometry()) as usize..)
            .unwrap_or_default()
    }

    /// The segment with this number, if it is among [`segments`](Self::segments).
    pub fn segment(&self, number: u32) -> Option<&SegmentIndex> {
        self.segments
            .get(number.checked_sub(self.segments.first()?.number())? as usize)
    }

    /// The tables that are needed to load the checkpoint, which excludes segment indexes and epoch
    /// tables. The tables that replicas delete soonest come first, starting with the manifest
    /// itself.
    pub fn tables(&self) -> impl Iterator<Item = Table> {
        self.tables_with(&self.key_tables)
    }

    /// Whether a table with this name is among [`Self::tables`]. It does not go through the key tables,
    /// of which there may be thousands.
    pub fn lists(&self, name: TableName) -> bool {
        let first = self.key_tables.first().map_or(0, |it| it.name.first);
        let nth = name.first.saturating_sub(first) as usize;
        let key_table = self.key_tables.get(nth..=nth).unwrap_or_default();
        self.tables_with(key_table).any(|it| it.name == name)
    }

    fn tables_with<'a>(&'a self, key_tables: &'a [Table]) -> impl Iterator<Item = Table> {
        let runs = self
            .runs
            .iter()
            .filter(|it| it.name.kind != TableKind::Keys);
        let runs = self.kept_ids.iter().chain(runs).rev();
        let older = runs
            .chain(key_tables.iter().rev())
            .chain(&self.account_tables);
        let older = older.copied();
        let older = self.client_tables.iter().rev().copied().chain(older);
        std::iter::once(self.checkpoint.manifest)
            .chain(self.snapshots())
            .chain(older)
    }

    /// The snapshot and those that it refers to, oldest first.
    pub fn snapshots(&self) -> impl Iterator<Item = Table> {
        self.earlier_snapshots
            .iter()
            .copied()
            .chain([self.snapshot])
    }

    /// Estimates how many blocks are read to load the ledger from this checkpoint. The last leaf of
    /// each older table is not counted, as it may be nearly empty.
    pub fn load_blocks(&self) -> u64 {
        self.snapshot.blocks()
            + self
                .account_tables
                .iter()
                .chain(&self.earlier_snapshots)
                .map(|table| u64::from(table.leaves.saturating_sub(1)))
                .sum::<u64>()
    }

    /// A hash of the ledger, the clients and the receipt tree, which covers every outcome. It leaves out the ID
    /// index, and the lists of segments and epochs that refer to that.
    pub fn ledger_digest(&self) -> Hash {
        let ledger = (
            (self.checkpoint.head, self.level, self.archive),
            Vec::from_iter(self.snapshots()),
            (&self.account_tables, &self.client_tables),
            (&*self.stores, self.tree.as_deref()),
        );
        Hash::of(&borsh::to_vec(&ledger).expect("a Vec takes any write"))
    }

    /// How many epochs had left the ID window at this checkpoint.
    pub fn horizon_epochs(&self, geometry: Geometry) -> u32 {
        self.runs
            .first()
            .map_or(0, |run| run.name.first / geometry.epoch_segments())
    }

    /// Whether the manifest is consistent. The tables of each kind must follow one another without
    /// gaps, the runs must cover exactly the segments in the ID window, and each epoch before the
    /// window must have a run.
    fn is_whole(&self, geometry: Geometry) -> bool {
        let end_of = |tables: &[Table], start| {
            tables.iter().try_fold(start, |end, table| {
                (table.name.first == end && table.name.end > end).then_some(table.name.end)
            })
        };
        let horizon = self.horizon_epochs(geometry);
        let forgotten = self.epochs.get(..horizon as usize);
        let segments = self.checkpoint.manifest.name.end;
        let covered = end_of(&self.runs, horizon * geometry.epoch_segments());
        let is_kept_run = |Table { name, .. }: &Table| {
            name.kind == TableKind::KeptIds
                && name.end / geometry.epoch_segments() <= horizon
                && schedule::is_kept_run_needed(&(name.first..name.end), horizon, geometry)
        };
        let keyed = segments.saturating_sub(self.key_tables.len() as u32)..segments;
        let is_key_table = |run: &Table| {
            let nth = run.name.first.checked_sub(keyed.start);
            nth.and_then(|it| self.key_tables.get(it as usize)) == Some(run)
        };
        let names = self.key_tables.iter().map(|it| it.name);
        names.eq(keyed.clone().map(key_table_name))
            && (self.runs.iter()).all(|it| it.name.kind != TableKind::Keys || is_key_table(it))
            && self.kept_ids.iter().all(is_kept_run)
            && self
                .kept_ids
                .is_sorted_by(|a, b| a.name.end <= b.name.first)
            && forgotten.is_some_and(|epochs| epochs.iter().all(|epoch| epoch.run.is_some()))
            && end_of(&self.client_tables, 0).is_some_and(|end| end <= segments)
            && covered == Some(segments)
            && self
                .tree
                .as_ref()
                .is_none_or(|tree| tree.last() == self.checkpoint.head.position)
            && self
                .account_tables
                .iter()
                .zip(0..)
                .all(|(it, number)| it.name == account_table_name(number))
    }
}

impl Listing {
    fn encode(&self) -> Vec<u8> {
        let bytes = if self.level >= Level::RECEIPTS {
            borsh::to_vec(&(self, &self.tree))
        } else {
            borsh::to_vec(self)
        };
        let mut bytes = bytes.expect("a Vec takes any write");
        if self.level >= Level::V4 {
            borsh::to_writer(&mut bytes, &(&*self.stores, &self.kept_ids, &self.parts))
                .expect("a Vec takes any write");
            if let Some(tree) = &self.tree {
                borsh::to_writer(&mut bytes, &tree.start.masked_from)
                    .expect("a Vec takes any write");
            }
        }
        if let Some(tree) = &self.tree
            && self.level >= Level::V7
        {
            borsh::to_writer(&mut bytes, &tree.start.public_from).expect("a Vec takes any write");
        }
        if self.level >= Level::V6 {
            borsh::to_writer(&mut bytes, &self.key_tables).expect("a Vec takes any write");
            SegmentRow::encode_additions(&self.segments, &mut bytes);
        }
        bytes
    }

    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let mut listing = Self::deserialize(&mut bytes).ok()?;
        if listing.level >= Level::RECEIPTS {
            listing.tree = BorshDeserialize::deserialize(&mut bytes).ok()?;
        }
        if listing.level >= Level::V4 {
            listing.stores = Arc::new(StoreSet::deserialize(&mut bytes).ok()?);
            listing.kept_ids = BorshDeserialize::deserialize(&mut bytes).ok()?;
            listing.parts = BorshDeserialize::deserialize(&mut bytes).ok()?;
        }
        if let Some(tree) = &mut listing.tree
            && listing.level >= Level::V4
        {
            tree.start.masked_from = BorshDeserialize::deserialize(&mut bytes).ok()?;
        }
        if let Some(tree) = &mut listing.tree
            && listing.level >= Level::V7
        {
            tree.start.public_from = BorshDeserialize::deserialize(&mut bytes).ok()?;
        }
        if listing.level >= Level::V6 {
            listing.key_tables = BorshDeserialize::deserialize(&mut bytes).ok()?;
            SegmentRow::decode_additions(&mut listing.segments, &mut bytes)?;
        }
        bytes.is_empty().then_some(listing)
    }

    /// Writes the manifest of the checkpoint that covers the first `segments` segments.
    pub fn write(self, store: &Store, segments: u32) -> BoxedWork<Manifest> {
        let name = TableName {
            kind: TableKind::Manifest,
            first: 0,
            end: segments,
        };
        let bytes = self.encode();
        let writing = work::write_leaves(
            store,
            name,
            bytes.chunks(BODY_SIZE).map(<[u8]>::to_vec).collect(),
        );
        let geometry = store.geometry();
        work::map(writing, move |table| {
            self.into_manifest(table, geometry)
                .expect("our own listing is in order")
        })
    }

    /// Converts the listing to a [`Manifest`]. Returns `None` unless its epochs and segments follow
    /// one another, and add up to the segment count in the manifest's name.
    fn into_manifest(self, manifest: Table, geometry: Geometry) -> Option<Manifest> {
        let count = manifest.name.end;
        if self.epochs.len() != (count / geometry.epoch_segments()) as usize {
            return None;
        }
        let mut head = Head::GENESIS;
        let mut epochs = Vec::with_capacity(self.epochs.len());
        for (
            EpochRow {
                end,
                table,
                base,
                run,
            },
            number,
        ) in self.epochs.into_iter().zip(0..)
        {
            let start = std::mem::replace(&mut head, end);
            let base = Checkpoint {
                head: end,
                manifest: base.unwrap_or(manifest),
            };
            let name = Epoch::table_name(number, geometry);
            if !advances(start, end) || table.name != name || base.manifest.name.end != name.end {
                return None;
            }
            epochs.push(Epoch {
                number,
                start,
                end,
                table,
                base,
                run,
            });
        }
        let segments = SegmentRow::link(
            head,
            count - count % geometry.epoch_segments()..count,
            &self.segments,
        )?;
        let mut key_tables = self.key_tables;
        key_tables.extend(segments.iter().filter_map(|it| it.keys));
        Some(Manifest {
            checkpoint: Checkpoint {
                head: segments.last().map_or(head, |segment| segment.end),
                manifest,
            },
            level: self.level,
            epochs,
            segments,
            runs: self.runs,
            key_tables,
            kept_ids: self.kept_ids.into(),
            account_tables: self.account_tables,
            client_tables: self.client_tables,
            snapshot: self.snapshot,
            earlier_snapshots: self.parts.0.into(),
            directory_offset: self.parts.1,
            archive: self.archive,
            stores: self.stores,
            tree: self.tree.map(Box::new),
        })
    }
}

/// Returns the name of account table `number`.
pub(crate) fn account_table_name(number: u32) -> TableName {
    TableName {
        kind: TableKind::AccountTable,
        first: number,
        end: number + 1,
    }
}
