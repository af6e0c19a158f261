//! Ballast: disk space held in reserve so that the log can still be written when the disk fills.
//!
//! The replica stops accepting writes when free space falls below a threshold (the reserve), but
//! another program can use up the remaining space at once. A batch that has reached only some disks
//! by then can neither commit nor be dropped by the next view change, so reads would be blocked
//! behind it. To let such a batch finish, some space is held in a file, and released just as the
//! log needs it. The disk still looks full, so no new writes are accepted. The file is unlinked,
//! and disappears with the process. A few empty files hold inodes in the same way.

use std::fs::File;
use std::io;

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, OFlags};

use super::directory::Directory;
use super::space::is_lack_of_room;
use crate::config::{BALLAST_DIVISOR, BALLAST_INODES};

/// The bytes of ballast that are released for a write, beyond the write's own size. It covers the
/// zeros that are written ahead of the log, and file system metadata.
const MARGIN: u64 = 1 << 20;

/// The ballast file and its length, which is `None` until the file has been created, and the empty
/// files.
#[derive(Default)]
pub struct Ballast(Mutex<Option<(File, u64)>>, Mutex<Vec<File>>);

impl Ballast {
    /// Grows the ballast to its full size, unless that would take free space below the reserve.
    /// Fails on file systems without `O_TMPFILE` or `fallocate`.
    pub fn top_up(
        &self,
        directory: &Directory,
        free_bytes: u64,
        reserve_bytes: u64,
    ) -> io::Result<()> {
        let mut ballast = self.0.lock();
        let wanted = reserve_bytes / BALLAST_DIVISOR;
        let (file, length) = match &mut *ballast {
            Some(held) => held,
            none => none.insert((directory.open(".", OFlags::TMPFILE | OFlags::RDWR)?, 0)),
        };
        if *length < wanted && free_bytes > reserve_bytes.saturating_add(wanted) {
            rustix::fs::fallocate(file, FallocateFlags::empty(), 0, wanted)?;
            *length = wanted;
        }
        let mut inodes = self.1.lock();
        while inodes.len() < BALLAST_INODES && free_bytes > reserve_bytes {
            inodes.push(directory.open(".", OFlags::TMPFILE | OFlags::RDWR)?);
        }
        Ok(())
    }

    /// Runs a write of `bytes` bytes. If the disk is full, releases that much ballast and retries
    /// once.
    pub fn write_or_release(
        &self,
        bytes: usize,
        write: impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        let result = write();
        let is_full = result.as_ref().is_err_and(is_lack_of_room);
        if !is_full {
            return result;
        }
        let has_released = self.1.lock().pop().is_some() | self.release(bytes as u64);
        if has_released { write() } else { result }
    }

    /// Shrinks the ballast to make room for `bytes`. Returns false if there was none to release.
    fn release(&self, bytes: u64) -> bool {
        let mut ballast = self.0.lock();
        let Some((file, length @ 1..)) = &mut *ballast else {
            return false;
        };
        *length = length.saturating_sub(bytes + MARGIN);
        file.set_len(*length).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn a_full_disk_takes_writes_until_the_ballast_is_gone_and_again_once_it_has_been_topped_up() {
        let folder = tempfile::tempdir().unwrap();
        let directory = Directory::find(folder.path()).unwrap();
        let ballast = Ballast::default();
        let held_mib = || {
            ballast
                .0
                .lock()
                .as_ref()
                .unwrap()
                .0
                .metadata()
                .unwrap()
                .blocks()
                * 512
                / MIB
        };
        // Simulates a full disk: the write succeeds only if ballast was released during it.
        let write = || {
            let before = held_mib();
            let attempt = || {
                (held_mib() < before)
                    .then_some(())
                    .ok_or(io::ErrorKind::StorageFull.into())
            };
            ballast.write_or_release(MIB as usize, attempt).is_ok()
        };

        ballast.top_up(&directory, 66 * MIB, 64 * MIB).unwrap();
        assert!(!write(), "it took some of the reserve");
        for _ in 0..2 {
            ballast.top_up(&directory, 1000 * MIB, 64 * MIB).unwrap();
            assert_eq!([write(), write(), write()], [true, true, false]);
        }
        assert!(directory.names().unwrap().is_empty());
    }
}
