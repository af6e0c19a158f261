//! The [`Store`]'s writes: which extents of which files hold some blocks, and flushing those files.

use std::io;
use std::sync::atomic::Ordering;

use super::{Store, is_next};
use crate::meter;
use crate::{
    Address, BLOCK_SIZE, Block, DurableWrite, EndMark, Extent, LogBlock, TableKind, TableName,
};

impl Store {
    /// Writes blocks at their addresses, and flushes them.
    pub fn write(&self, blocks: &[Block]) -> io::Result<()> {
        self.set_aside_before_writing(blocks)?;
        self.write_unflushed(blocks)?;
        self.flush_blocks(blocks)
    }

    /// Like [`write`](Self::write), for the next blocks of the new table `name`.
    pub(crate) fn write_table(&self, name: TableName, blocks: &[Block]) -> io::Result<()> {
        let segments = name.end.saturating_sub(name.first);
        let will_be_merged = name.kind == TableKind::Snapshot
            || name.kind == TableKind::Run && segments < self.0.geometry.epoch_segments();
        meter::count_written(blocks.len());
        for it in self.plan_write(blocks).extents {
            self.disk()
                .write_table(it.file, it.first_block, &it.blocks, will_be_merged)?;
        }
        self.flush_blocks(blocks)
    }

    /// Flushes the files that hold `blocks`, and caches those that belong to an index run which has
    /// been merged at most once.
    pub(crate) fn flush_blocks(&self, blocks: &[Block]) -> io::Result<()> {
        let mut files: Vec<_> = blocks
            .iter()
            .map(|block| self.0.geometry.place(block.address()).0)
            .collect();
        files.dedup();
        files
            .into_iter()
            .try_for_each(|file| self.0.disk.flush(file))?;
        for block in blocks
            .iter()
            .filter(|block| self.is_in_short_run(block.address()))
        {
            self.0.fresh_runs.insert(block.clone());
        }
        Ok(())
    }

    /// Flushes the files of some log blocks, which an earlier process may have written and not
    /// flushed.
    pub fn flush_log(&self, indexes: impl Iterator<Item = u64>) -> io::Result<()> {
        let mut files: Vec<_> = indexes
            .map(|index| self.0.geometry.place(Address::Log(index)).0)
            .collect();
        files.dedup();
        files
            .into_iter()
            .try_for_each(|log_file| self.0.disk.flush(log_file))
    }

    /// Writes blocks at their addresses, without flushing.
    pub(crate) fn write_unflushed(&self, blocks: &[Block]) -> io::Result<()> {
        meter::count_written(blocks.len());
        self.plan_write(blocks).write_unflushed(self.disk())
    }

    /// Maps `blocks` to file extents, for the caller to write. They are counted in
    /// [`written_bytes`](Self::written_bytes).
    pub fn plan_write(&self, blocks: &[Block]) -> DurableWrite {
        self.0
            .written
            .fetch_add((blocks.len() * BLOCK_SIZE) as u64, Ordering::Relaxed);
        let mut extents = Vec::new();
        for mut run in blocks.chunk_by(|a, b| is_next(a.address(), b.address())) {
            while let Some(first) = run.first() {
                let (file, first_block) = self.0.geometry.place(first.address());
                let (now, later) = run.split_at(run.len().min(self.stride_from(first.address())));
                let blocks = now.iter().map(|block| block.bytes().clone()).collect();
                extents.push(Extent {
                    file,
                    first_block,
                    blocks,
                });
                run = later;
            }
        }
        DurableWrite { extents }
    }

    /// Like [`plan_write`](Self::plan_write) for log blocks that end with `last`, but also marks
    /// the end of the log after them.
    ///
    /// The second mark has an extent of its own, so that no single lost or misdirected write takes
    /// both the blocks and all the evidence that they were written.
    pub fn plan_marked_append(&self, mut blocks: Vec<Block>, last: &LogBlock) -> DurableWrite {
        let mark = EndMark {
            blocks: last.index() + 1,
            view: last.stamp().view,
        };
        blocks.push(mark.seal(self.ledger(), 0));
        let mut write = self.plan_write(&blocks);
        let second = self.plan_write(&[mark.seal(self.ledger(), 1)]);
        write.extents.extend(second.extents);
        write
    }
}
