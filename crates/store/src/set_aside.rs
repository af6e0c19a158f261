//! Keeps the blocks of an *unknown log*: one that was found on a disk with no usable superblock.
//!
//! Nothing says how much of such a log was committed, or in which cluster. It may hold the last
//! copy of another cluster's payments. So before one of its intact blocks is replaced or deleted,
//! that block is flushed to a [`FileName::SetAside`] file, at the offset that it had in its log file.

use std::io;

use crate::{Address, Block, FileName, Store};

/// How many blocks of a log file are set aside at a time.
const STRIDE: usize = 256;

impl Store {
    /// Sets aside the blocks of the unknown log that writing `blocks` would replace with others.
    pub fn set_aside_before_writing(&self, blocks: &[Block]) -> io::Result<()> {
        let unknown = self.unknown_log();
        let is_at_risk = |it: &&Block| matches!(it.address(), Address::Log(index) if unknown.blocks.contains(&index));
        let at_risk: Vec<_> = blocks.iter().filter(is_at_risk).collect();
        let mut replaced = Vec::new();
        for run in at_risk.chunk_by(|a, b| a.address().index() + 1 == b.address().index()) {
            let found = self.survey(run[0].address(), run.len());
            for (old, new) in found.into_iter().zip(run) {
                replaced.extend(old.ok().filter(|old| old.hash() != new.hash()));
            }
        }
        self.set_aside(unknown.id, &replaced)
    }

    /// Removes a file, after setting aside whatever it holds of the unknown log.
    pub fn remove(&self, file: FileName) -> io::Result<()> {
        if let FileName::LogFile(number) = file {
            let unknown = self.unknown_log();
            let size = u64::from(self.geometry().log_file_blocks);
            let start = number.saturating_mul(size);
            let end = start.saturating_add(size).min(unknown.blocks.end);
            for first in (start.max(unknown.blocks.start)..end).step_by(STRIDE) {
                let found = self.survey(Address::Log(first), STRIDE.min((end - first) as usize));
                let intact: Vec<_> = found.into_iter().flatten().collect();
                self.set_aside(unknown.id, &intact)?;
            }
        }
        self.disk().remove(file)
    }

    fn set_aside(&self, id: u64, blocks: &[Block]) -> io::Result<()> {
        let size = u64::from(self.geometry().log_file_blocks);
        let mut files = Vec::new();
        for block in blocks {
            let index = block.address().index();
            let file = FileName::SetAside {
                id,
                number: index / size,
            };
            // A place is set aside only once. If the file has another block there, `block` is one
            // that this replica has written since, and is now truncating.
            let kept = self.disk().read(file, index % size, 1).ok();
            let kept = kept.and_then(|bytes| Block::verify(bytes).ok());
            if kept.is_none_or(|it| it.address() != block.address() || it.hash() == block.hash()) {
                let bytes = std::slice::from_ref(block.bytes());
                self.disk().write(file, index % size, bytes)?;
                files.push(file);
            }
        }
        files.dedup();
        files
            .into_iter()
            .try_for_each(|file| self.disk().flush(file))
    }
}
