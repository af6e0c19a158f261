//! Copies a plan's checkpoint, history and log to new disks, and says beforehand how much that is.
//!
//! Each block is downloaded once, and verified then. So the copy may be the first to find that a table is
//! damaged. Tables are derived from the log, and each disk may start from any checkpoint on it. The copy
//! therefore tries the plan's checkpoint, then that without the epochs that have lost an index, and then
//! an earlier one. What a failed attempt has copied stays, like the files of an unfinished state transfer.

use std::io;

use mendlog_base::Head;
use mendlog_state::{Checkpoint, Epoch, Manifest};
use mendlog_store::{Address, BLOCK_SIZE, Block, BlockRef, LogBlock, PruneFloor, Store, Table};

use super::chain::{Chain, Run};
use super::extent::{
    Extent, Needed, epochs_left_to_archive, epochs_marked_in, newest_usable, pruned_epochs,
};
use super::source::{Source, Sources};
use super::walk::follow_back;
use super::{History, Host, Plan, RestoreError, Stage, map_with_progress, unless_missing};

/// One run of a copy.
pub(super) struct Copier<'a> {
    pub plan: &'a Plan,
    pub source: &'a Source,
    /// The new disks.
    pub stores: &'a [Store],
    pub history: History,
    pub host: &'a dyn Host,
}

/// What the new disks start from.
#[derive(Default)]
pub(super) struct Start {
    pub base: Option<Checkpoint>,
    pub floor: PruneFloor,
    /// See [`Installed::lost_blocks`](super::Installed::lost_blocks).
    pub lost_blocks: Vec<u64>,
    /// See [`Installed::unindexed_epochs`](super::Installed::unindexed_epochs).
    pub unindexed_epochs: Option<usize>,
}

impl Plan {
    /// About how many bytes [`install`](Self::install) writes to each disk, and so downloads.
    pub fn bytes_to_copy(
        &self,
        sources: &Sources,
        history: History,
        host: &dyn Host,
    ) -> Result<u64, RestoreError> {
        let mut blocks = self.head().blocks - self.chain.start().blocks;
        if let Some(base) = self.base {
            let source = &self.source(&sources.without_unused_stores()?)?;
            let manifest = &read_manifest(source, base)?;
            let archived = History::Recent.first_epoch(manifest);
            let recent = Needed::of(source, host, manifest, archived)?.blocks();
            let older = &manifest.epochs[self.first_epoch(source, manifest, history)?..archived];
            blocks += recent;
            // Years of epochs would take long to list, so the last stands for them all.
            if let Some((first, last)) = older.first().zip(older.last()) {
                let sample = Needed::of(source, host, manifest, archived - 1)?.blocks() - recent;
                let ratio = sample as f64 / (last.end.blocks - last.start.blocks) as f64;
                blocks += ((last.end.blocks - first.start.blocks) as f64 * ratio) as u64;
            }
        }
        Ok(blocks * BLOCK_SIZE as u64)
    }

    /// The first epoch to copy, unless some have lost an index.
    fn first_epoch(
        &self,
        source: &Source,
        manifest: &Manifest,
        history: History,
    ) -> Result<usize, RestoreError> {
        match self.has_archive {
            true => Ok(history.first_epoch(manifest)),
            false => pruned_epochs(source, manifest),
        }
    }
}

impl Copier<'_> {
    /// Copies a checkpoint, and the kept log after it.
    pub fn copy(&self) -> Result<Start, RestoreError> {
        let start = match self.plan.base {
            Some(base) => self.copy_best_checkpoint(&read_manifest(self.source, base)?)?,
            None => Start::default(),
        };
        self.copy_log(&self.plan.runs(0))?;
        Ok(start)
    }

    fn copy_best_checkpoint(&self, manifest: &Manifest) -> Result<Start, RestoreError> {
        let archived = History::Recent.first_epoch(manifest);
        let missing = match self.copy_checkpoint(manifest, archived) {
            Err(missing @ RestoreError::Missing(_)) if self.plan.has_archive => missing,
            other => return other,
        };
        let mut start = None;
        let left_out = epochs_left_to_archive(self.source, self.host, manifest)?;
        if left_out > archived && left_out <= self.marked_epochs()? {
            start = unless_missing(self.copy_checkpoint(manifest, left_out))?;
        }
        if start.is_none() {
            start = self.copy_earlier_checkpoint(manifest)?;
        }
        start.ok_or(missing)
    }

    /// Copies the newest usable checkpoint before this one, if any, and the log between them. Returns
    /// `None` if that log has a hole.
    fn copy_earlier_checkpoint(&self, later: &Manifest) -> Result<Option<Start>, RestoreError> {
        let end = later.checkpoint.head;
        let bases = later.epochs.iter().map(|it| it.base);
        let bases = Vec::from_iter(bases.filter(|it| it.head.blocks < end.blocks));
        let base = newest_usable(self.source, self.host, &bases)?;
        let from = base.map_or(Head::GENESIS, |it| it.head);
        let Some(chain) = Chain::between(self.source, self.host, from, end)? else {
            return Ok(None);
        };
        let mut start = Start::default();
        if let Some(base) = base {
            let manifest = read_manifest(self.source, base)?;
            start = self.copy_checkpoint(&manifest, History::Recent.first_epoch(&manifest))?;
        }
        self.copy_log(&chain.runs(0))?;
        Ok(Some(start))
    }

    /// Copies a checkpoint and its history. From epoch `first_whole` on, no table may be lost.
    fn copy_checkpoint(
        &self,
        manifest: &Manifest,
        first_whole: usize,
    ) -> Result<Start, RestoreError> {
        let &Self { source, host, .. } = self;
        // A replica cannot load a checkpoint without the indexes of the epochs that it holds.
        let mut unindexed_epochs =
            (first_whole > History::Recent.first_epoch(manifest)).then_some(first_whole);
        let mut first_epoch = match unindexed_epochs {
            Some(epochs) => epochs,
            None => self.plan.first_epoch(source, manifest, self.history)?,
        };
        let needed = Needed::of(source, host, manifest, first_epoch)?;
        let recent = Needed::of(source, host, manifest, first_whole)?;
        let copied = copy_needed(source, host, self.stores, needed, &recent.tables)?;
        let mut lost_blocks = copied.lost_blocks;
        // A replica recomputes a lost index by replaying all its log, and would stop at a hole.
        let first_hole = lost_blocks.first().filter(|_| self.plan.has_archive);
        let stuck_at = (copied.unindexed_end).filter(|end| first_hole.is_some_and(|it| it < end));
        if let Some(end) = stuck_at {
            let before = manifest.epochs.partition_point(|it| it.end.blocks < end);
            first_epoch = first_whole.min(before + 1);
            unindexed_epochs = Some(first_epoch);
        }
        let left_out = manifest.epochs[..first_epoch].last();
        let floor = left_out.map_or(PruneFloor::default(), Epoch::floor_after);
        lost_blocks.retain(|&it| it >= floor.blocks);
        Ok(Start {
            base: Some(manifest.checkpoint),
            floor,
            lost_blocks,
            unindexed_epochs,
        })
    }

    fn copy_log(&self, runs: &[Run]) -> Result<(), RestoreError> {
        let copy = |run: &Run| Ok(write_missing(self.stores, &run.read(self.source)?)?);
        map_with_progress(self.host, Stage::CopyingLog, runs, Run::blocks, copy).map(drop)
    }

    /// How many epochs the log after the base marks as archived. No disk may lack any other epoch.
    fn marked_epochs(&self) -> Result<usize, RestoreError> {
        let mut marked = 0;
        for run in self.plan.runs(0) {
            let blocks = run
                .read(self.source)?
                .into_iter()
                .filter_map(LogBlock::parse);
            marked = blocks
                .map(|it| epochs_marked_in(&it))
                .fold(marked, usize::max);
        }
        Ok(marked)
    }
}

fn read_manifest(source: &Source, base: Checkpoint) -> Result<Manifest, RestoreError> {
    Manifest::read_listing(source.store(), base).map_err(|it| source.explain(it))
}

/// What no source had of a checkpoint's history.
struct Copied {
    /// The indexes of the log blocks that are lost, in order.
    lost_blocks: Vec<u64>,
    /// The end of the last segment whose index is lost.
    unindexed_end: Option<u64>,
}

/// Copies a checkpoint's tables and history to each of `stores`. Any table but the `essential` ones, which are sorted, may be lost too:
/// it indexes old history, and the replicas compute it again from the log.
fn copy_needed(
    source: &Source,
    host: &dyn Host,
    stores: &[Store],
    needed: Needed,
    essential: &[Table],
) -> Result<Copied, RestoreError> {
    let mut extents = Extent::of_tables(source, needed.tables);
    extents.extend(Extent::of_log(source, &needed.segments));
    // Returns the extent's lost log blocks, or `None` if their hashes are lost.
    let copy = |extent: &Extent| {
        let table = extent.table().name;
        let may_be_lost = essential
            .binary_search_by_key(&table, |it| it.name)
            .is_err();
        let names = match extent.names(source) {
            Err(RestoreError::Missing(_)) if may_be_lost => return Ok(None),
            names => names?,
        };
        let mut blocks = Vec::new();
        let mut lost = Vec::new();
        for result in source.store().read_each(&names) {
            match result.map_err(|damage| source.explain(damage)) {
                Ok(block) => blocks.push(block),
                Err(RestoreError::Missing(Address::Log(index))) => lost.push(index),
                Err(RestoreError::Missing(_)) if may_be_lost => {}
                Err(error) => return Err(error),
            }
        }
        write_missing(stores, &blocks)?;
        Ok(Some(lost))
    };
    let stage = Stage::CopyingCheckpoint;
    let copied = map_with_progress(host, stage, &extents, Extent::blocks, copy)?;

    let mut lost = Vec::new();
    let mut unindexed = needed.unindexed;
    for (extent, copied) in extents.iter().zip(copied) {
        match copied {
            Some(blocks) => lost.extend(blocks),
            None => unindexed.extend(extent.segment().map(|it| (it.start.blocks, it.end))),
        }
    }
    unindexed.dedup();
    let unindexed_end = unindexed.iter().map(|it| it.1.blocks).max();
    for (first, end) in unindexed {
        let unlinked = follow_back(source, first, end, |it| Ok(write_missing(stores, it)?))?;
        lost.extend(first..first + unlinked);
    }
    lost.sort_unstable();
    lost.dedup();
    Ok(Copied {
        lost_blocks: lost,
        unindexed_end,
    })
}

/// Makes the blocks durable on each disk. Those that it already has are written again, safely against
/// a power cut, since a failed flush may have left them only in a cache.
pub(super) fn write_missing(stores: &[Store], blocks: &[Block]) -> io::Result<()> {
    let names: Vec<BlockRef> = blocks.iter().map(Block::name).collect();
    for store in stores {
        let found = store.check_durable(&names);
        let those = |is_found: bool| {
            let chosen = blocks
                .iter()
                .zip(&found)
                .filter(|it| it.1.is_ok() == is_found);
            Vec::from_iter(chosen.map(|it| it.0.clone()))
        };
        store.write(&those(false))?;
        store.repair(&those(true), true)?;
    }
    Ok(())
}
