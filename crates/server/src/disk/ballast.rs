//! Ballast: disk space held in reserve so that the log can still be written when the disk fills.
//!
//! The replica stops accepting writes when free space falls below a threshold (the reserve), but
//! another program can use up the remaining space at once. A batch that has reached only some disks
//! by then can neither commit nor be dropped by the next view change, so reads would be blocked
//! behind it. To let such a batch finish, some space is held in a file, and released just as the
//! log needs it. The disk still looks full, so no new writes are accepted. The file has a
//! name, so that a restart keeps it. A few unlinked files hold inodes in the same way.

use std::fs::File;
use std::io;

use parking_lot::Mutex;
use rustix::fs::OFlags;

use super::directory::Directory;
use super::space::{allocated_bytes, is_lack_of_room, preallocate};
use crate::config::{BALLAST_DIVISOR, BALLAST_INODES};

/// The bytes of ballast that are released for a write, beyond the write's own size. It covers the
/// zeros that are written ahead of the log, and file system metadata.
const MARGIN: u64 = 1 << 20;

/// The file's name in the data directory.
pub const FILE: &str = "ballast";

/// The unlinked files. The lock on them also covers changes to the ballast file.
#[derive(Default)]
pub struct Ballast(Mutex<Vec<File>>);

impl Ballast {
    /// Grows the ballast to its full size, unless that would take free space below the reserve.
    /// Fails on file systems without `O_TMPFILE` or `fallocate`.
    pub fn top_up(
        &self,
        directory: &Directory,
        free_bytes: u64,
        reserve_bytes: u64,
    ) -> io::Result<()> {
        let mut inodes = self.0.lock();
        let wanted = reserve_bytes / BALLAST_DIVISOR;
        preallocate(
            directory,
            FILE,
            wanted,
            free_bytes.saturating_sub(reserve_bytes),
        )?;
        while inodes.len() < BALLAST_INODES && free_bytes > reserve_bytes {
            inodes.push(directory.open(".", OFlags::TMPFILE | OFlags::RDWR)?);
        }
        Ok(())
    }

    /// Runs a write of `bytes` bytes. If the disk is full, releases that much ballast and retries
    /// once.
    pub fn write_or_release(
        &self,
        directory: &Directory,
        bytes: usize,
        write: impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        let result = write();
        let is_full = result.as_ref().is_err_and(is_lack_of_room);
        if !is_full {
            return result;
        }
        let mut inodes = self.0.lock();
        let has_released = inodes.pop().is_some() | release(directory, bytes as u64);
        drop(inodes);
        if has_released { write() } else { result }
    }
}

/// Shrinks the ballast to make room for `bytes`. Returns false if there was none to release.
fn release(directory: &Directory, bytes: u64) -> bool {
    let held = allocated_bytes(directory, FILE);
    let shrink = |file: File| {
        // Space beyond a file's end is freed only by truncating the file, which frees all of it. So
        // first lengthen the file over the part that is to be kept.
        let kept = held.saturating_sub(bytes + MARGIN);
        file.set_len(held)?;
        file.set_len(kept)
    };
    held > 0
        && directory
            .open(FILE, OFlags::WRONLY)
            .and_then(shrink)
            .is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn a_full_disk_takes_writes_until_the_ballast_is_gone_and_again_once_it_has_been_topped_up() {
        let folder = tempfile::tempdir().unwrap();
        let directory = Directory::find(folder.path()).unwrap();
        let ballast = Ballast::default();
        let held_mib = || allocated_bytes(&directory, FILE) / MIB;
        // Simulates a full disk: the write succeeds only if ballast was released during it.
        let write = || {
            let before = held_mib();
            let attempt = || {
                (held_mib() < before)
                    .then_some(())
                    .ok_or(io::ErrorKind::StorageFull.into())
            };
            ballast
                .write_or_release(&directory, MIB as usize, attempt)
                .is_ok()
        };

        ballast.top_up(&directory, 66 * MIB, 64 * MIB).unwrap();
        assert!(!write(), "it took some of the reserve");
        for _ in 0..2 {
            ballast.top_up(&directory, 1000 * MIB, 64 * MIB).unwrap();
            assert_eq!([write(), write(), write()], [true, true, false]);
        }
        assert_eq!(directory.names().unwrap(), [FILE]);
    }
}
