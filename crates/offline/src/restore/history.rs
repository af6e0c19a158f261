//! Checks the history before a plan's base checkpoint, and copies the part of it that only the salvaged
//! disks or a store that is left behind still have to the archive, or to the disks that a recovery takes over.
//!
//! A restored cluster reads old history from the archive, and the old disks may then be erased. So
//! an object that the archive has lost since it was read back would otherwise be lost for good.

use std::collections::BTreeSet;
use std::ops::RangeBounds;

use mendlog_archive::{Archive, Identity, MetadataError, Outage};
use mendlog_base::Head;
use mendlog_ledger::StoreName;
use mendlog_state::{Checkpoint, Manifest, SegmentIndex};
use mendlog_store::{Block, BlockRef, FileName, Store, Table};

use super::copy::write_missing;
use super::extent::{Extent, parts};
use super::source::{Source, Sources};
use super::walk::follow_back;
use super::{History, Host, Plan, RestoreError, Stage, map_with_progress, unless_missing};

/// Says which of some blocks an archive has: [`Archive::listed`] or [`Archive::intact`].
type Has = fn(&Archive, &[BlockRef]) -> Result<Vec<bool>, Outage>;

/// Uploads to `archives` each block of `held` that some source has and that none of `parents` has.
pub(super) fn upload_lacking(
    source: &Source,
    host: &dyn Host,
    held: Held,
    parents: &[Archive],
    archives: &[Archive],
    has: Has,
) -> Result<(), RestoreError> {
    let upload = |mut names: Vec<BlockRef>| {
        let mut is_archived = vec![false; names.len()];
        for parent in parents {
            let found = is_archived.iter_mut().zip(has(parent, &names)?);
            found.for_each(|(is_archived, is_here)| *is_archived |= is_here);
        }
        let mut is_archived = is_archived.into_iter();
        names.retain(|_| is_archived.next() == Some(false));
        let mut blocks = Vec::new();
        for result in source.store().read_each(&names) {
            blocks.extend(unless_missing(result.map_err(|it| source.explain(it)))?);
        }
        let follows = |a: &Block, b: &Block| a.address().index() + 1 == b.address().index();
        for run in blocks.chunk_by(follows) {
            archives.iter().try_for_each(|it| it.put_and_verify(run))?;
        }
        Ok(())
    };
    // Returns the extent's segment if that has lost its index.
    let upload_extent = |extent: &Extent| match unless_missing(extent.names(source))? {
        Some(names) => upload(names).map(|()| None),
        None => Ok(extent.segment().map(|it| (it.start.blocks, it.end))),
    };
    let Held {
        extents,
        mut unindexed,
    } = held;
    let stage = Stage::Publishing;
    let segments = map_with_progress(host, stage, &extents, Extent::blocks, upload_extent)?;
    unindexed.extend(segments.into_iter().flatten());
    unindexed.dedup();
    // A plan counts such blocks as kept if their parent hashes lead to them.
    for (first, end) in unindexed {
        follow_back(source, first, end, |blocks| {
            upload(blocks.iter().map(Block::name).collect())
        })?;
    }
    Ok(())
}

/// Writes to `store` each block of `held` that it has no intact copy of, and that some source has.
pub(super) fn copy_lacking(source: &Source, held: Held, store: &Store) -> Result<(), RestoreError> {
    let mut unindexed = held.unindexed;
    for extent in held.extents {
        let Some(names) = unless_missing(extent.names(source))? else {
            unindexed.extend(extent.segment().map(|it| (it.start.blocks, it.end)));
            continue;
        };
        let lacking = store.check_durable(&names).into_iter().zip(names);
        let lacking = Vec::from_iter(lacking.filter(|it| it.0.is_err()).map(|it| it.1));
        let mut blocks = Vec::new();
        for result in source.store().read_each(&lacking) {
            blocks.extend(unless_missing(result.map_err(|it| source.explain(it)))?);
        }
        store.write(&blocks)?;
    }
    unindexed.dedup();
    for (first, end) in unindexed {
        follow_back(source, first, end, |blocks| {
            Ok(write_missing(std::slice::from_ref(store), blocks)?)
        })?;
    }
    Ok(())
}

/// How many log blocks are in the epochs that a checkpoint counts as archived.
pub(super) fn archived_blocks(manifest: &Manifest) -> u64 {
    let archived = &manifest.epochs[..History::Recent.first_epoch(manifest)];
    archived.last().map_or(0, |it| it.end.blocks)
}

/// Reads the whole log before `base`, and counts the blocks of which no source has a copy that can
/// be verified.
pub(super) fn count_lost(
    source: &Source,
    host: &dyn Host,
    base: Checkpoint,
) -> Result<u64, RestoreError> {
    let manifest = Manifest::read_listing(source.store(), base).map_err(|it| source.explain(it))?;
    let mut lost = 0;
    let mut segments = Vec::new();
    for epoch in &manifest.epochs {
        let listed = epoch.segments(source.store());
        match unless_missing(listed.map_err(|it| source.explain(it)))? {
            Some(listed) => segments.extend(listed),
            None => lost += count_unlinked(source, epoch.start.blocks, epoch.end)?,
        }
    }
    segments.extend(&manifest.segments);
    let count = |segment: &SegmentIndex| {
        let mut lost = 0;
        for extent in Extent::of_log(source, &[*segment]) {
            let Some(names) = unless_missing(extent.names(source))? else {
                return count_unlinked(source, segment.start.blocks, segment.end);
            };
            for result in source.store().check(&names) {
                let block = unless_missing(result.map_err(|it| source.explain(it)))?;
                lost += u64::from(block.is_none());
            }
        }
        Ok(lost)
    };
    let blocks = |it: &SegmentIndex| it.end.blocks - it.start.blocks;
    let counts = map_with_progress(host, Stage::Verifying, &segments, blocks, count)?;
    Ok(lost + counts.into_iter().sum::<u64>())
}

/// Counts the log blocks in `indexes` for which none of the disks has a file.
pub(super) fn count_without_files(
    source: &Source,
    indexes: std::ops::Range<u64>,
) -> Result<u64, RestoreError> {
    let file_blocks = u64::from(source.store().geometry().log_file_blocks);
    let mut files = BTreeSet::new();
    for disk in source.disks() {
        files.extend(disk.disk().list()?);
    }
    let missing = parts(indexes, file_blocks)
        .filter(|it| !files.contains(&FileName::LogFile(it.start / file_blocks)));
    Ok(missing.map(|it| it.end - it.start).sum())
}

/// Follows the log back from `end` to block `first` by its parent hashes, and counts the blocks
/// that cannot be reached. This is for history whose index is lost, which by itself loses no entry.
pub(super) fn count_unlinked(source: &Source, first: u64, end: Head) -> Result<u64, RestoreError> {
    follow_back(source, first, end, |_| Ok(()))
}

/// The tables and log of the epochs that a source which is about to be erased may hold.
pub(super) struct Held {
    extents: Vec<Extent>,
    /// The first block and the end of each epoch that has lost the list of its segments.
    unindexed: Vec<(u64, Head)>,
}

impl Held {
    /// The log from block `first` to `end`, for a checkpoint whose manifest is lost.
    pub fn unindexed(first: u64, end: Head) -> Self {
        Self {
            extents: Vec::new(),
            unindexed: vec![(first, end)],
        }
    }

    /// What the disks may hold of the history before a checkpoint, in the epochs that end `within` these
    /// lengths of the log. The checkpoint's own tables count as history that ends where it does.
    /// If the plan `leaves_a_store`, that store may hold any epoch.
    pub fn of(
        source: &Source,
        manifest: &Manifest,
        within: impl RangeBounds<u64>,
        leaves_a_store: bool,
    ) -> Result<Self, RestoreError> {
        let file_blocks = u64::from(source.store().geometry().log_file_blocks);
        let mut first_held = if leaves_a_store { 0 } else { u64::MAX };
        for disk in source.disks() {
            for file in disk.disk().list()? {
                if let FileName::LogFile(number) = file {
                    first_held = first_held.min(number.saturating_mul(file_blocks));
                }
            }
        }
        let is_held = |end: Head| end.blocks > first_held && within.contains(&end.blocks);
        let mut tables: Vec<Table> = Vec::new();
        let mut segments: Vec<SegmentIndex> = Vec::new();
        if within.contains(&manifest.checkpoint.head.blocks) {
            tables.extend(manifest.tables());
            segments.extend(&manifest.segments);
        }
        let mut unindexed = Vec::new();
        for epoch in manifest.epochs.iter().filter(|it| is_held(it.end)) {
            let listed = epoch.segments(source.store());
            match unless_missing(listed.map_err(|it| source.explain(it)))? {
                Some(listed) => segments.extend(listed),
                None => unindexed.push((epoch.start.blocks, epoch.end)),
            }
            tables.extend([epoch.table].into_iter().chain(epoch.run));
        }
        tables.extend(segments.iter().flat_map(SegmentIndex::tables));
        tables.sort_by_key(|it| it.name);
        tables.dedup();
        let mut extents = Extent::of_tables(source, tables);
        extents.extend(Extent::of_log(source, &segments));
        Ok(Self { extents, unindexed })
    }
}

impl Plan {
    /// The sources without the stores that the operator may erase afterwards: those that the plan does
    /// not record, and those that only a disk names. Neither rule applies if it would leave no store.
    pub(super) fn lasting_sources(&self, sources: &Sources) -> Sources {
        let mut lasting = sources.clone();
        let mut keep = |is_kept: &dyn Fn(&str) -> bool| {
            if lasting.buckets.iter().any(|it| is_kept(it.name())) {
                lasting.buckets.retain(|it| is_kept(it.name()));
            }
        };
        let recorded = self.recorded_stores();
        keep(&|name| recorded.iter().any(|it| it.name == StoreName::of(name)));
        keep(&|name| sources.unnamed.iter().all(|it| it != name));
        lasting
    }

    /// Whether the stores have fewer than two copies of the history that [`History::Recent`] leaves
    /// to them. A store that is known to be incomplete, or is still being filled, is no copy.
    pub fn lacks_second_copy(&self, sources: &Sources) -> Result<bool, RestoreError> {
        let Some(base) = self.base.filter(|_| self.has_archive) else {
            return Ok(false);
        };
        let sources = &sources.without_unused_stores()?;
        let source = self.source(sources)?;
        let manifest = Manifest::read_listing(source.store(), base);
        let manifest = manifest.map_err(|it| source.explain(it))?;
        let archived = archived_blocks(&manifest);
        let planned = self.recorded_stores();
        let mut copies = BTreeSet::new();
        for archive in self.archives(&self.lasting_sources(sources), self.parent) {
            let identity = MetadataError::allow_lost(Identity::read(archive.bucket()))?;
            let Some(id) = identity.map(|it| it.bucket.0) else {
                continue;
            };
            let is_relied_on =
                planned.is_empty() || planned.iter().any(|it| it.id == id && !it.is_incomplete);
            if is_relied_on && archive.last_marked_block()? + 1 >= archived {
                copies.insert(id);
            }
        }
        Ok(archived > 0 && copies.len() < 2)
    }
}
