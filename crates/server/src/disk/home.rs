//! Tells the directory in which a replica ran, its *home*, from a copy or snapshot of it.
//!
//! A replica that serves stamps its directory with the machine's boot, the device, the inode and
//! its birth time. A copy differs in at least one of these, so a stamp that it inherits does not fit.
//! The stamp also covers the superblock's ID, since a directory can be emptied and filled with a copy.
//! The stamp is an extended attribute, so that a start on the wrong directory changes no file. It
//! is never flushed, since it fits only until the machine restarts.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use mendlog_base::Hash;
use mendlog_store::superblock;
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};

use super::FileDisk;

const ATTRIBUTE: &str = "user.mendlog.home";

impl FileDisk {
    /// Records that a replica runs in this very directory.
    pub(crate) fn stamp_home(&self) -> io::Result<()> {
        let place = self.place()?;
        Ok(fsetxattr(
            &self.directory,
            ATTRIBUTE,
            &place.0,
            XattrFlags::empty(),
        )?)
    }

    /// Whether a replica has served from this very directory, since this machine booted.
    pub fn is_home(&self) -> bool {
        let mut stamp = Hash::ZERO;
        fgetxattr(&self.directory, ATTRIBUTE, &mut stamp.0).is_ok()
            && self.place().is_ok_and(|it| it == stamp)
    }

    fn place(&self) -> io::Result<Hash> {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        if boot.is_empty() {
            return Err(io::ErrorKind::NotFound.into());
        }
        let metadata = self.directory.reopen()?.metadata()?;
        // A deleted directory's inode can be used again.
        let born = metadata.created()?.duration_since(UNIX_EPOCH);
        let born = born.unwrap_or_default().as_nanos();
        let newest = superblock::read(self).newest;
        let id = newest.ok_or(io::ErrorKind::NotFound)?.directory.0;
        let place = format!("{boot} {} {} {born} {id}", metadata.dev(), metadata.ino());
        Ok(Hash::of(place.as_bytes()))
    }
}
