//! An in-memory [`Disk`], for tests and for stores that need no real disk. It fails only when a
//! test makes it full or edits its files. The simulator has a separate disk that injects random
//! faults.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{BLOCK_SIZE, Disk, FileName};

/// A [`Disk`] whose files are byte vectors.
#[derive(Default)]
pub struct MemoryDisk {
    files: Mutex<BTreeMap<FileName, Vec<u8>>>,
    blocks_read: AtomicUsize,
    full: AtomicBool,
}

impl MemoryDisk {
    /// Lets a test look at, or tamper with, a file's bytes.
    pub fn edit<T>(&self, file: FileName, edit: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        edit(self.files.lock().entry(file).or_default())
    }

    /// Sets whether the disk is full. While it is, every write fails.
    pub fn set_full(&self, full: bool) {
        self.full.store(full, Ordering::Relaxed);
    }

    /// Returns the total number of blocks that have been requested by reads.
    pub fn blocks_read(&self) -> usize {
        self.blocks_read.load(Ordering::Relaxed)
    }
}

impl Disk for MemoryDisk {
    fn read(&self, file: FileName, first_block: u64, blocks: usize) -> io::Result<Bytes> {
        self.blocks_read.fetch_add(blocks, Ordering::Relaxed);
        let files = self.files.lock();
        let start = (first_block as usize).saturating_mul(BLOCK_SIZE);
        let rest = files
            .get(&file)
            .and_then(|bytes| bytes.get(start..))
            .unwrap_or_default();
        Ok(Bytes::copy_from_slice(
            &rest[..rest.len().min(blocks * BLOCK_SIZE)],
        ))
    }

    fn write(&self, file: FileName, first_block: u64, blocks: &[Bytes]) -> io::Result<()> {
        if self.full.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let start = first_block as usize * BLOCK_SIZE;
        let data = blocks.concat();
        self.edit(file, |bytes| {
            bytes.resize(bytes.len().max(start + data.len()), 0);
            bytes[start..][..data.len()].copy_from_slice(&data);
        });
        Ok(())
    }

    fn flush(&self, _: FileName) -> io::Result<()> {
        Ok(())
    }

    fn remove(&self, file: FileName) -> io::Result<()> {
        self.files.lock().remove(&file);
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<FileName>> {
        Ok(self.files.lock().keys().copied().collect())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(if self.full.load(Ordering::Relaxed) {
            0
        } else {
            u64::MAX
        })
    }
}
