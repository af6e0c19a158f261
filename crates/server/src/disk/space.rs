//! Works out how much room a disk has, when bytes are not all that it can run out of.
//!
//! The replica knows only free bytes, and stops accepting writes when they fall below its reserve.
//! A file system can also run out of inodes, or refuse a user who is over a quota, with many bytes
//! free. The replica would then seal a batch that it cannot write, and no view could start. So both
//! are reported as a lack of bytes.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use rustix::fs::{FallocateFlags, OFlags};

use super::directory::{Directory, free_bytes};
use crate::config::{BALLAST_DIVISOR, INODE_RESERVE};

/// What is known of a disk's room, besides what the file system reports.
#[derive(Default)]
pub struct Space {
    /// The replica's reserve, or 0 if no replica runs on this disk.
    reserve_bytes: AtomicU64,
    /// Whether a write has been refused for lack of room, and no room has been found since.
    was_refused: AtomicBool,
}

/// Whether an error means that the disk, or this user's share of it, is full.
pub fn is_lack_of_room(error: &io::Error) -> bool {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded)
}

/// The bytes that are allocated to a file, which may be more than its length, or 0 if it is absent.
pub fn allocated_bytes(directory: &Directory, name: &str) -> u64 {
    let metadata = directory
        .open(name, OFlags::PATH)
        .and_then(|file| file.metadata());
    metadata.map_or(0, |metadata| metadata.blocks() * 512)
}

/// Durably allocates `bytes` bytes to a file without lengthening it, unless that takes more than
/// `spare_bytes`. Returns the bytes taken.
pub fn preallocate(
    directory: &Directory,
    name: &str,
    bytes: u64,
    spare_bytes: u64,
) -> io::Result<u64> {
    let missing = bytes.saturating_sub(allocated_bytes(directory, name));
    if missing == 0 || missing > spare_bytes {
        return Ok(0);
    }
    let file = directory.open(name, OFlags::CREATE | OFlags::WRONLY)?;
    rustix::fs::fallocate(&file, FallocateFlags::KEEP_SIZE, 0, bytes)?;
    file.sync_all()?;
    directory.flush()?;
    Ok(missing)
}

impl Space {
    /// Sets the number of free bytes below which the replica takes the disk to be full.
    pub fn set_reserve(&self, bytes: u64) {
        self.reserve_bytes.store(bytes, Relaxed);
    }

    /// Takes note of the result of a write or a flush, and returns it.
    pub fn observe(&self, result: io::Result<()>) -> io::Result<()> {
        if result.as_ref().is_err_and(is_lack_of_room) {
            self.was_refused.store(true, Relaxed);
        }
        result
    }

    /// The bytes that can still be written.
    pub fn free_bytes(&self, directory: &Directory) -> io::Result<u64> {
        let usage = rustix::fs::fstatvfs(directory)?;
        let bytes = free_bytes(&usage);
        Ok(self.usable(bytes, usage.f_favail, usage.f_files))
    }

    /// A file system that does not count inodes, such as btrfs, reports 0 for `all_inodes`.
    fn usable(&self, bytes: u64, free_inodes: u64, all_inodes: u64) -> u64 {
        let reserve = self.reserve_bytes.load(Relaxed);
        let inode_reserve = INODE_RESERVE.min(all_inodes / 3);
        if reserve == 0 {
            bytes
        } else if free_inodes < inode_reserve {
            bytes.min(reserve / inode_reserve * free_inodes)
        } else if bytes >= reserve && self.was_refused.load(Relaxed) {
            0
        } else {
            bytes
        }
    }

    /// After a refusal, finds out whether there is room again, by making a file and removing it.
    pub fn probe(&self, directory: &Directory) {
        if !self.was_refused.load(Relaxed) {
            return;
        }
        let reserve = self.reserve_bytes.load(Relaxed);
        // While the file system itself reports too little, the probe would only take room from the log.
        if directory.free_bytes().is_ok_and(|free| free < reserve) {
            return;
        }
        let size = (reserve / BALLAST_DIVISOR).max(1);
        let made = directory
            .open(".", OFlags::TMPFILE | OFlags::RDWR)
            .and_then(|file| {
                Ok(rustix::fs::fallocate(
                    file,
                    FallocateFlags::empty(),
                    0,
                    size,
                )?)
            });
        if !made.as_ref().is_err_and(is_lack_of_room) {
            self.was_refused.store(false, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RESERVE: u64 = 1 << 20;
    const PLENTY: u64 = 1 << 40;

    #[test]
    fn the_last_inodes_count_as_the_reserve() {
        let space = Space::default();
        space.set_reserve(RESERVE);
        let usable = |inodes| space.usable(PLENTY, inodes, 1_000_000);
        assert_eq!(
            [INODE_RESERVE, INODE_RESERVE / 2, 0].map(usable),
            [PLENTY, RESERVE / 2, 0]
        );
        assert_eq!(space.usable(PLENTY, 0, 0), PLENTY);
    }

    #[test]
    fn a_file_system_that_reports_no_size_is_full_only_once_it_refuses_a_write() {
        let directory = Directory::find("/proc/self".as_ref()).unwrap();
        let space = Space::default();
        space.set_reserve(RESERVE);
        assert!(space.free_bytes(&directory).unwrap() > PLENTY);
        assert!(directory.free_bytes().unwrap() > PLENTY);
        space.observe(Err(io::ErrorKind::StorageFull.into())).ok();
        assert_eq!(space.free_bytes(&directory).unwrap(), 0);
    }

    #[test]
    fn a_disk_that_is_over_a_quota_is_full_until_a_file_can_be_made() {
        let folder = tempfile::tempdir().unwrap();
        let directory = Directory::find(folder.path()).unwrap();
        let space = Space::default();
        space.set_reserve(RESERVE);

        space
            .observe(Err(io::Error::from_raw_os_error(libc::EIO)))
            .ok();
        assert!(space.free_bytes(&directory).unwrap() > RESERVE);
        space
            .observe(Err(io::Error::from_raw_os_error(libc::EDQUOT)))
            .ok();
        assert_eq!(space.free_bytes(&directory).unwrap(), 0);
        space.probe(&directory);
        assert!(space.free_bytes(&directory).unwrap() > RESERVE);
    }
}
