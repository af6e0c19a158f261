//! A little space that no other program can take, for the log.
//!
//! The reserve is only a threshold, and another program can cross it at a stroke. A batch that has
//! by then reached some disks and not the rest can be neither committed nor left out of the next
//! view, and reads wait for it. So some space is held in a file, and let go just as the log needs
//! it. The disk goes on looking full, so no new writes are taken. The file has no name, and goes
//! when the process does.

use std::fs::File;
use std::io;

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, OFlags};

use super::directory::Directory;

/// Of the reserve. At the usual size that is twice what may be uncommitted.
const SHARE: u64 = 16;
/// What a write may need besides its own bytes: zeros ahead of it, and the file system's
/// bookkeeping.
const MARGIN: u64 = 1 << 20;

/// The file, once it has been made, and how long it is.
#[derive(Default)]
pub struct Ballast(Mutex<Option<(File, u64)>>);

impl Ballast {
    /// Takes on what is lacking, if that leaves the reserve alone. Not every file system can do
    /// this.
    pub fn top_up(
        &self,
        directory: &Directory,
        free_bytes: u64,
        reserve_bytes: u64,
    ) -> io::Result<()> {
        let (mut ballast, wanted) = (self.0.lock(), reserve_bytes / SHARE);
        let (file, length) = match &mut *ballast {
            Some(held) => held,
            none => none.insert((directory.open(".", OFlags::TMPFILE | OFlags::RDWR)?, 0)),
        };
        if *length < wanted && free_bytes > reserve_bytes.saturating_add(wanted) {
            rustix::fs::fallocate(file, FallocateFlags::empty(), 0, wanted)?;
            *length = wanted;
        }
        Ok(())
    }

    /// Makes a write of so many bytes, and if there is no room for it, makes some and tries once
    /// more.
    pub fn make_way_for(&self, bytes: usize, write: impl Fn() -> io::Result<()>) -> io::Result<()> {
        match write() {
            Err(error)
                if error.kind() == io::ErrorKind::StorageFull && self.release(bytes as u64) =>
            {
                write()
            }
            result => result,
        }
    }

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
        let (directory, ballast) = (Directory::find(folder.path()).unwrap(), Ballast::default());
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
        // A disk whose only room is what is let go during the write.
        let write = || {
            let before = held_mib();
            let attempt = || {
                (held_mib() < before)
                    .then_some(())
                    .ok_or(io::ErrorKind::StorageFull.into())
            };
            ballast.make_way_for(MIB as usize, attempt).is_ok()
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
