//! Tells a file that cannot be opened apart from one that is damaged.
//!
//! A block store reports both as an unreadable block. A restore that took the first for the second
//! would give up entries that are intact, merely because it lacked a permission or a descriptor.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use mendlog_store::{Disk, FileName, check_overflow_access};
use parking_lot::Mutex;

/// A disk that remembers a failure to open one of its files.
pub(super) struct WatchedDisk {
    disk: Arc<dyn Disk>,
    failure: Mutex<Option<(io::ErrorKind, String)>>,
}

impl WatchedDisk {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            failure: Mutex::default(),
        }
    }

    /// Fails if some read has failed because its file could not be opened.
    pub fn expect_all_opened(&self) -> io::Result<()> {
        let failure = self.failure.lock().clone();
        failure.map_or(Ok(()), |(kind, text)| Err(io::Error::new(kind, text)))
    }
}

impl Disk for WatchedDisk {
    fn read(&self, file: FileName, first_block: u64, blocks: usize) -> io::Result<Bytes> {
        self.disk.read(file, first_block, blocks).or_else(|_| {
            if let Err(error) = self.disk.check_access(file) {
                *self.failure.lock() = Some((error.kind(), error.to_string()));
                return Err(error);
            }
            // The file is open now, though it may not have been at the first try.
            self.disk.read(file, first_block, blocks)
        })
    }

    fn write(&self, file: FileName, first_block: u64, blocks: &[Bytes]) -> io::Result<()> {
        self.disk.write(file, first_block, blocks)
    }

    fn flush(&self, file: FileName) -> io::Result<()> {
        self.disk.flush(file)
    }

    fn remove(&self, file: FileName) -> io::Result<()> {
        self.disk.remove(file)
    }

    fn list(&self) -> io::Result<Vec<FileName>> {
        self.disk.list()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }

    fn read_overflow(&self, index: u64) -> Option<Bytes> {
        self.try_read_overflow(index).ok()?
    }

    fn overflow_places(&self) -> u64 {
        self.disk.overflow_places()
    }

    fn try_read_overflow(&self, index: u64) -> io::Result<Option<Bytes>> {
        self.disk.try_read_overflow(index).or_else(|_| {
            if let Err(error) = check_overflow_access(&*self.disk) {
                *self.failure.lock() = Some((error.kind(), error.to_string()));
                return Err(error);
            }
            self.disk.try_read_overflow(index)
        })
    }
}
