//! The disk on which a plan with a target replays the log.

use std::io;
use std::path::Path;
use std::sync::Arc;

use mendlog_offline::restore::{Host, Stage};
use mendlog_server::FileDisk;
use mendlog_store::{BLOCK_SIZE, Disk, MemoryDisk};
use parking_lot::Mutex;
use tempfile::TempDir;

use super::planning::OPEN_FILES_PER_DIRECTORY;
use crate::archive::Progress;
use crate::commands::archive::scratch_directory;

/// A replay of up to this many blocks (256 MiB) needs no directory, which a container may not have.
const BLOCKS_IN_MEMORY: u64 = (256 << 20) / BLOCK_SIZE as u64;

/// A [`Host`] that makes a directory for a large replay, and deletes it when it is dropped.
pub struct ScratchHost<'a> {
    progress: &'a Progress,
    parent: Option<&'a Path>,
    directory: Mutex<Option<TempDir>>,
}

impl<'a> ScratchHost<'a> {
    /// Creates a host whose directory is in `parent`, or else in `TMPDIR`.
    pub fn new(progress: &'a Progress, parent: Option<&'a Path>) -> Self {
        Self {
            progress,
            parent,
            directory: Mutex::default(),
        }
    }
}

impl Host for ScratchHost<'_> {
    fn run_all(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        self.progress.run_all(count, task);
    }

    fn progress(&self, stage: Stage, done: u64, total: u64) {
        self.progress.progress(stage, done, total);
    }

    fn scratch(&self, blocks: u64) -> io::Result<Arc<dyn Disk>> {
        if blocks <= BLOCKS_IN_MEMORY && self.parent.is_none() {
            return Ok(Arc::new(MemoryDisk::default()));
        }
        let directory = scratch_directory(self.parent)?;
        let disk = FileDisk::open(directory.path()).map_err(io::Error::other)?;
        *self.directory.lock() = Some(directory);
        Ok(Arc::new(disk.keeping_open(OPEN_FILES_PER_DIRECTORY)))
    }
}
