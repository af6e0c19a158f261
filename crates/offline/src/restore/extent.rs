//! Splits the blocks that a checkpoint refers to into extents, which can be read or copied
//! independently.

use std::collections::BTreeSet;
use std::ops::Range;

use mendlog_base::Head;
use mendlog_ledger::{Control, Operation};
use mendlog_state::{Checkpoint, Epoch, Manifest, SegmentIndex};
use mendlog_store::{Address, Block, BlockRef, Damage, FileName, LogBlock, Table};

use super::plan::Scrutiny;
use super::source::Source;
use super::{History, Host, RestoreError, Stage, map_each, map_with_progress};

/// Consecutive blocks of a table or of a segment's log, which all lie in one archive part (the
/// aligned range of blocks that one object can hold).
#[derive(Clone)]
pub(super) struct Extent {
    owner: Owner,
    pub indexes: Range<u64>,
}

#[derive(Clone, Copy)]
enum Owner {
    Table(Table),
    Log(SegmentIndex),
}

impl Extent {
    /// Splits the blocks of these tables into extents.
    pub fn of_tables(source: &Source, tables: impl IntoIterator<Item = Table>) -> Vec<Self> {
        let split = |table: Table| Self::split(source, Owner::Table(table), 0..table.blocks());
        tables.into_iter().flat_map(split).collect()
    }

    /// Splits the log blocks of these segments into extents.
    pub fn of_log(source: &Source, segments: &[SegmentIndex]) -> Vec<Self> {
        let split = |it: &SegmentIndex| {
            Self::split(source, Owner::Log(*it), it.start.blocks..it.end.blocks)
        };
        segments.iter().flat_map(split).collect()
    }

    fn split(
        source: &Source,
        owner: Owner,
        indexes: Range<u64>,
    ) -> impl Iterator<Item = Self> + use<> {
        parts(indexes, source.part_blocks()).map(move |indexes| Self { owner, indexes })
    }

    /// How many blocks the extent has.
    pub fn blocks(&self) -> u64 {
        self.indexes.end - self.indexes.start
    }

    /// The segment whose log the extent is part of, unless it is part of a table.
    pub fn segment(&self) -> Option<SegmentIndex> {
        match self.owner {
            Owner::Table(_) => None,
            Owner::Log(segment) => Some(segment),
        }
    }

    /// The table that the extent is part of, or that indexes it.
    pub fn table(&self) -> Table {
        match self.owner {
            Owner::Table(table) => table,
            Owner::Log(segment) => segment.table,
        }
    }

    /// The address of the extent's first block.
    pub fn start(&self) -> Address {
        match self.owner {
            Owner::Table(table) => Address::Table(table.name, self.indexes.start),
            Owner::Log(_) => Address::Log(self.indexes.start),
        }
    }

    /// The addresses and expected hashes of the extent's blocks. This reads the index blocks that
    /// hold the hashes.
    pub fn names(&self, source: &Source) -> Result<Vec<BlockRef>, RestoreError> {
        let names: Result<_, Damage> = match self.owner {
            Owner::Table(table) => table.names(source.store(), self.indexes.clone()),
            Owner::Log(segment) => segment.log_blocks(source.store(), self.indexes.clone()),
        };
        names.map_err(|damage| source.explain(damage))
    }

    /// Reads and verifies all the extent's blocks.
    pub fn read(&self, source: &Source) -> Result<Vec<Block>, RestoreError> {
        source
            .store()
            .read_all(&self.names(source)?)
            .map_err(|damage| source.explain(damage))
    }
}

/// Splits a range of block indexes at every multiple of `part_blocks`.
pub(super) fn parts(indexes: Range<u64>, part_blocks: u64) -> impl Iterator<Item = Range<u64>> {
    let numbers = indexes.start / part_blocks..indexes.end.div_ceil(part_blocks);
    let part = move |number: u64| {
        (number * part_blocks).max(indexes.start)
            ..(number + 1).saturating_mul(part_blocks).min(indexes.end)
    };
    numbers.map(part).filter(|part| !part.is_empty())
}

/// The tables and log segments that a restore copies to a disk: those of a checkpoint, and those of
/// the history before the checkpoint, from a chosen epoch on.
pub(super) struct Needed {
    /// The checkpoint's own tables, and the epoch tables, segment indexes and index runs of the
    /// history to be copied.
    pub tables: Vec<Table>,
    /// The segments whose log blocks are to be copied.
    pub segments: Vec<SegmentIndex>,
    /// The first block and the end of each epoch that has lost the list of its segments.
    pub unindexed: Vec<(u64, Head)>,
}

impl Needed {
    /// Lists the tables of `manifest`, and its history from epoch `from_epoch` on. `manifest` must
    /// have been read with [`Manifest::read_listing`].
    pub fn of(
        source: &Source,
        host: &dyn Host,
        manifest: &Manifest,
        from_epoch: usize,
    ) -> Result<Self, RestoreError> {
        let epochs: &[Epoch] = &manifest.epochs[from_epoch..];
        let mut segments = Vec::new();
        let mut unindexed = Vec::new();
        let listings = map_each(host, epochs, |epoch| {
            let listed = epoch.segments(source.store());
            super::unless_missing(listed.map_err(|it| source.explain(it)))
        })?;
        for (epoch, listed) in epochs.iter().zip(listings) {
            match listed {
                Some(listed) => segments.extend(listed),
                None => unindexed.push((epoch.start.blocks, epoch.end)),
            }
        }
        segments.extend(&manifest.segments);
        let indexes = epochs
            .iter()
            .map(|it| it.table)
            .chain(segments.iter().flat_map(SegmentIndex::tables));
        // An epoch's run outlives the manifest's list of it. Late retries and look-ups need it.
        let runs = epochs.iter().filter_map(|it| it.run);
        let mut tables: Vec<Table> = manifest.tables().chain(indexes).chain(runs).collect();
        tables.sort_by_key(|it| it.name);
        tables.dedup();
        Ok(Self {
            tables,
            segments,
            unindexed,
        })
    }

    /// How many blocks that is.
    pub fn blocks(&self) -> u64 {
        let tables = self.tables.iter().map(|it| it.blocks());
        let indexed = self
            .segments
            .iter()
            .map(|it| it.end.blocks - it.start.blocks);
        let unindexed = self.unindexed.iter().map(|it| it.1.blocks - it.0);
        tables.chain(indexed).chain(unindexed).sum()
    }
}

/// The newest of these checkpoints whose tables can all be read. Falling back to an older
/// checkpoint, or to none, loses nothing: tables are derived from the log, so the only cost is a
/// longer replay.
pub(super) fn newest_usable(
    source: &Source,
    host: &dyn Host,
    checkpoints: &[Checkpoint],
) -> Result<Option<Checkpoint>, RestoreError> {
    for &checkpoint in checkpoints.iter().rev() {
        if is_usable(source, host, checkpoint, Scrutiny::Download)? {
            return Ok(Some(checkpoint));
        }
    }
    Ok(None)
}

/// Whether a checkpoint's tables can all be had.
pub(super) fn is_usable(
    source: &Source,
    host: &dyn Host,
    checkpoint: Checkpoint,
    scrutiny: Scrutiny,
) -> Result<bool, RestoreError> {
    match check_tables(source, host, checkpoint, scrutiny) {
        Err(RestoreError::Missing(_) | RestoreError::Unparsable(_)) => Ok(false),
        result => result.map(|()| true),
    }
}

/// How many epochs a restore without an archive must leave out: up to the last archived one that the
/// disks have pruned, so that they lack both some of its indexes and some of its log.
pub(super) fn pruned_epochs(source: &Source, manifest: &Manifest) -> Result<usize, RestoreError> {
    let mut files = BTreeSet::new();
    for disk in source.disks() {
        files.extend(disk.disk().list()?);
    }
    let file_blocks = u64::from(source.store().geometry().log_file_blocks);
    let archived = &manifest.epochs[..History::Recent.first_epoch(manifest)];
    for (nth, epoch) in archived.iter().enumerate().rev() {
        let mut log = epoch.start.blocks / file_blocks..epoch.end.blocks.div_ceil(file_blocks);
        if log.all(|it| files.contains(&FileName::LogFile(it))) {
            continue;
        }
        let segments = epoch
            .segments(source.store())
            .map_err(|it| source.explain(it));
        let is_held = |it: &SegmentIndex| files.contains(&FileName::Table(it.table.name));
        if !super::unless_missing(segments)?.is_some_and(|it| it.iter().all(is_held)) {
            return Ok(nth + 1);
        }
    }
    Ok(0)
}

/// How many epochs a restore with an archive leaves out: those that `manifest` counts as archived, and
/// any later ones up to the last that has lost an index. No balance depends on those indexes.
pub(super) fn epochs_left_to_archive(
    source: &Source,
    host: &dyn Host,
    manifest: &Manifest,
) -> Result<usize, RestoreError> {
    let archived = History::Recent.first_epoch(manifest);
    for (nth, epoch) in manifest.epochs.iter().enumerate().skip(archived).rev() {
        let segments = epoch.segments(source.store());
        let read = segments.map_err(|it| source.explain(it)).and_then(|it| {
            let indexes = it.iter().flat_map(SegmentIndex::tables);
            read_tables(source, host, indexes.chain([epoch.table]).chain(epoch.run))
        });
        if super::unless_missing(read)?.is_none() {
            return Ok(nth + 1);
        }
    }
    Ok(archived)
}

/// How many epochs this block marks as archived, which is 0 if it has no such entry.
pub(super) fn epochs_marked_in(block: &LogBlock) -> usize {
    let marks = mendlog_state::operations(block).filter_map(|it| match it {
        Operation::Control(Control::Archived { epochs }) => Some(epochs as usize),
        _ => None,
    });
    marks.max().unwrap_or(0)
}

/// If a checkpoint is usable but for the indexes of epochs that have ended, how many epochs a restore
/// from it must leave to the archive.
pub(super) fn usable_without_epochs(
    source: &Source,
    host: &dyn Host,
    checkpoint: Checkpoint,
) -> Result<Option<usize>, RestoreError> {
    let check = || {
        let manifest =
            Manifest::read_listing(source.store(), checkpoint).map_err(|it| source.explain(it))?;
        let first_epoch = epochs_left_to_archive(source, host, &manifest)?;
        check_tables_from(source, host, &manifest, first_epoch).map(|()| first_epoch)
    };
    match check() {
        Err(RestoreError::Missing(_) | RestoreError::Unparsable(_)) => Ok(None),
        result => result.map(Some),
    }
}

fn check_tables(
    source: &Source,
    host: &dyn Host,
    checkpoint: Checkpoint,
    scrutiny: Scrutiny,
) -> Result<(), RestoreError> {
    let manifest =
        Manifest::read_listing(source.store(), checkpoint).map_err(|it| source.explain(it))?;
    let first_epoch = match source.archives().is_empty() {
        true => pruned_epochs(source, &manifest)?,
        false => History::Recent.first_epoch(&manifest),
    };
    if let Scrutiny::ListBeyond(limit) = scrutiny {
        let tables = Needed::of(source, host, &manifest, first_epoch)?.tables;
        let blocks: u64 = tables.iter().map(|it| it.blocks()).sum();
        if blocks > limit && is_listed(source, &tables)? {
            // The plan needs the roster, which is in the snapshot.
            let roster = manifest.roster(source.store());
            return roster.map(drop).map_err(|it| source.explain(it));
        }
    }
    check_tables_from(source, host, &manifest, first_epoch)
}

/// Whether some store lists an object for every block of these tables.
fn is_listed(source: &Source, tables: &[Table]) -> Result<bool, RestoreError> {
    let whole = |it: &Table| (Address::Table(it.name, 0), it.blocks());
    let wanted = Vec::from_iter(tables.iter().map(whole));
    for archive in source.archives() {
        if archive.list_stock(&wanted)?.is_complete {
            return Ok(true);
        }
    }
    Ok(false)
}

fn check_tables_from(
    source: &Source,
    host: &dyn Host,
    manifest: &Manifest,
    first_epoch: usize,
) -> Result<(), RestoreError> {
    let needed = Needed::of(source, host, manifest, first_epoch)?;
    read_tables(source, host, needed.tables)?;
    manifest
        .parse_state(source.store())
        .map_err(|it| source.explain(it))
}

fn read_tables(
    source: &Source,
    host: &dyn Host,
    tables: impl IntoIterator<Item = Table>,
) -> Result<(), RestoreError> {
    let extents = Extent::of_tables(source, tables);
    map_with_progress(
        host,
        Stage::CheckingCheckpoint,
        &extents,
        Extent::blocks,
        |extent| extent.read(source).map(drop),
    )
    .map(drop)
}
