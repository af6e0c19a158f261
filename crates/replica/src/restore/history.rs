//! Puts back into the archive the history that only the salvaged disks still have.
//!
//! A restored cluster reads old history from the archive, and the old disks may then be erased. So
//! an object that the archive has lost since it was read back would otherwise be lost for good.

use mendlog_archive::{Archive, Outage};
use mendlog_base::Head;
use mendlog_state::{Checkpoint, Manifest, SegmentIndex};
use mendlog_store::{Block, BlockRef, FileName, Table};

use super::extent::{Extent, Needed};
use super::source::Source;
use super::{Host, RestoreError, Stage, map_in_waves};

/// Says which of some blocks an archive has: [`Archive::listed`] or [`Archive::intact`].
type Has = fn(&Archive, &[BlockRef]) -> Result<Vec<bool>, Outage>;

/// Uploads to `archives` each block of the history before `base` that the disks have and that none
/// of `parents` has.
pub(super) fn upload_lacking(
    source: &Source,
    host: &dyn Host,
    base: Checkpoint,
    parents: &[Archive],
    archives: &[Archive],
    has: Has,
) -> Result<(), RestoreError> {
    let extents = held_extents(source, base)?;
    map_in_waves(
        host,
        Stage::Publishing,
        &extents,
        Extent::blocks,
        |extent| {
            let Some(mut names) = unless_missing(extent.names(source))? else {
                return Ok(());
            };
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
        },
    )?;
    Ok(())
}

/// Reads the whole log before `base`, and counts the blocks of which no source has an intact copy.
pub(super) fn count_lost(
    source: &Source,
    host: &dyn Host,
    base: Checkpoint,
) -> Result<u64, RestoreError> {
    let manifest = Manifest::read_listing(source.store(), base).map_err(|it| source.explain(it))?;
    let extents = Extent::of_log(source, &Needed::of(source, &manifest, 0)?.segments);
    let count = |extent: &Extent| {
        let mut lost = 0;
        for result in source.store().read_each(&extent.names(source)?) {
            let block = unless_missing(result.map_err(|it| source.explain(it)))?;
            lost += u64::from(block.is_none());
        }
        Ok(lost)
    };
    let counts = map_in_waves(host, Stage::Verifying, &extents, Extent::blocks, count)?;
    Ok(counts.into_iter().sum())
}

/// The tables and log of each epoch before `base` of which some disk has a log file.
fn held_extents(source: &Source, base: Checkpoint) -> Result<Vec<Extent>, RestoreError> {
    let file_blocks = u64::from(source.store().geometry().log_file_blocks);
    let mut first_held = u64::MAX;
    for disk in source.disks() {
        for file in disk.disk().list()? {
            if let FileName::LogFile(number) = file {
                first_held = first_held.min(number.saturating_mul(file_blocks));
            }
        }
    }
    let is_held = |end: Head| end.blocks > first_held;
    let manifest = Manifest::read_listing(source.store(), base).map_err(|it| source.explain(it))?;
    let mut tables: Vec<Table> = Vec::new();
    let mut segments: Vec<SegmentIndex> = manifest.segments.clone();
    for epoch in manifest.epochs.iter().filter(|it| is_held(it.end)) {
        let listed = epoch.segments(source.store());
        segments
            .extend(unless_missing(listed.map_err(|it| source.explain(it)))?.unwrap_or_default());
        tables.extend([epoch.table].into_iter().chain(epoch.run));
    }
    tables.extend(segments.iter().map(|it| it.table));
    let mut extents = Extent::of_tables(source, tables);
    extents.extend(Extent::of_log(source, &segments));
    Ok(extents)
}

/// Turns the error for a block that no source has into `None`.
fn unless_missing<T>(result: Result<T, RestoreError>) -> Result<Option<T>, RestoreError> {
    match result {
        Err(RestoreError::Missing(_)) => Ok(None),
        other => other.map(Some),
    }
}
