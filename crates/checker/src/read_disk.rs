//! Reads whatever log blocks and checkpoints a disk holds, whatever its superblock says.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use mendlog_state::{Checkpoint, Manifest};
use mendlog_store::{
    Address, BLOCK_SIZE, Block, Disk, FileName, Flaw, LedgerId, LogBlock, Store, TableKind,
    check_overflow_access, damaged_overflow_index, overflowed_blocks,
};

use crate::sources::Sources;

/// How many blocks one read covers (1 MiB).
const STRIDE: u64 = 256;

/// What a source has in the place of a log block.
#[derive(Clone)]
pub(crate) enum Found {
    Intact(LogBlock),
    /// The block's index, and any bytes that could be read.
    Damaged(u64, Bytes),
}

/// The log block of `ledger` that these bytes are, if they are one.
pub(crate) fn log_block(ledger: LedgerId, bytes: Bytes) -> Option<LogBlock> {
    let block = Block::verify(bytes).ok()?;
    let is_ours = block.ledger() == ledger && matches!(block.address(), Address::Log(_));
    is_ours.then_some(block).and_then(LogBlock::parse)
}

/// One disk, opened for a check.
pub(crate) struct DiskReader {
    pub store: Store,
    /// The checkpoints whose manifests are intact.
    pub checkpoints: Vec<Checkpoint>,
    /// The log blocks outside the log's files, once [`Self::read_loose`] has found them.
    pub loose: Vec<Found>,
    /// Whether some place outside the log's files cannot be read, and may hold any block.
    pub has_unplaced_damage: bool,
    files: Vec<FileName>,
}

impl DiskReader {
    /// Lists the disk's files and checkpoints.
    pub fn open(disk: Arc<dyn Disk>, sources: &Sources) -> io::Result<Self> {
        let files = disk.list()?;
        let store = Store::new(disk, sources.ledger, sources.geometry, 0);
        let checkpoints = files.iter().filter_map(|file| match *file {
            FileName::Table(name) if name.kind == TableKind::Manifest => {
                Manifest::find(&store, name)
            }
            _ => None,
        });
        Ok(Self {
            checkpoints: checkpoints.collect(),
            store,
            loose: Vec::new(),
            has_unplaced_damage: false,
            files,
        })
    }

    /// Reads the overflow area, and the copies that repairs and recoveries have set aside. A damaged
    /// block that has lost its index is looked for near block `near`.
    pub fn read_loose(mut self, near: u64) -> io::Result<Self> {
        self.read_overflow(near)?;
        for file in self.files.clone() {
            if matches!(file, FileName::Repair { .. } | FileName::Recovery(_)) {
                self.read_copies(file)?;
            }
        }
        Ok(self)
    }

    fn read_overflow(&mut self, near: u64) -> io::Result<()> {
        let disk = self.store.disk();
        let ledger = self.store.ledger();
        check_overflow_access(disk)?;
        // These include the blocks whose damaged headers can be rebuilt.
        let rebuilt =
            overflowed_blocks(disk).filter_map(|it| log_block(ledger, it.bytes().clone()));
        self.loose.extend(rebuilt.map(Found::Intact));
        for place in 0..disk.overflow_places() {
            let read = || disk.try_read_overflow(place);
            let bytes = match read().or_else(|_| read()) {
                Ok(None) => continue,
                Ok(Some(bytes)) if bytes.iter().all(|&byte| byte == 0) => continue,
                Ok(Some(bytes)) => bytes,
                Err(_) => {
                    self.has_unplaced_damage = true;
                    continue;
                }
            };
            if let Some(block) = log_block(ledger, bytes.clone()) {
                self.loose.push(Found::Intact(block));
            } else if let Some(index) = damaged_overflow_index(ledger, place, &bytes, near) {
                self.loose.push(Found::Damaged(index, bytes));
            } else {
                self.has_unplaced_damage = true;
            }
        }
        Ok(())
    }

    /// Reads the intact log blocks of a file that also holds other things.
    fn read_copies(&mut self, file: FileName) -> io::Result<()> {
        let disk = self.store.disk();
        disk.check_access(file)?;
        let mut failures_in_a_row = 0;
        for place in 0.. {
            let read = || disk.read(file, place, 1);
            match read().or_else(|_| read()) {
                Ok(bytes) if bytes.len() < BLOCK_SIZE => break,
                Ok(bytes) => {
                    failures_in_a_row = 0;
                    let block = log_block(self.store.ledger(), bytes);
                    self.loose.extend(block.map(Found::Intact));
                }
                // A disk that has been disconnected never shows where the file ends.
                Err(error) if failures_in_a_row == STRIDE => return Err(error),
                Err(_) => {
                    failures_in_a_row += 1;
                    self.has_unplaced_damage = true;
                }
            }
        }
        Ok(())
    }

    /// Calls `visit` for each place among `indexes` in the log's files that is not blank.
    pub fn read_log(&self, indexes: Range<u64>, mut visit: impl FnMut(Found)) -> io::Result<()> {
        let file_blocks = u64::from(self.store.geometry().log_file_blocks);
        for &file in &self.files {
            let FileName::LogFile(number) = file else {
                continue;
            };
            let file_start = number.saturating_mul(file_blocks);
            let start = indexes.start.max(file_start);
            let end = indexes.end.min(file_start.saturating_add(file_blocks));
            if start < end {
                self.store.disk().check_access(file)?;
            }
            for first in (start..end).step_by(STRIDE as usize) {
                let count = STRIDE.min(end - first) as usize;
                let blocks = self.store.survey(Address::Log(first), count);
                for (index, block) in (first..end).zip(blocks) {
                    match block.map(LogBlock::parse) {
                        Ok(Some(block)) => visit(Found::Intact(block)),
                        Err(Flaw::Absent) => {}
                        _ => self.read_damaged(index, &mut visit),
                    }
                }
            }
        }
        Ok(())
    }

    fn read_damaged(&self, index: u64, visit: &mut impl FnMut(Found)) {
        let bytes = self
            .store
            .raw_block(Address::Log(index))
            .unwrap_or_default();
        // A misdirected write may have left the only copy of another block here.
        if let Some(block) = log_block(self.store.ledger(), bytes.clone()) {
            visit(Found::Intact(block));
        }
        visit(Found::Damaged(index, bytes));
    }
}
