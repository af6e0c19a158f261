//! The mark that says that a restore has replaced this disk's cluster.
//!
//! A replica flushes the mark before it exits, and no replica starts on a disk that has it.
//! Otherwise the old cluster would acknowledge payments after every restart, until it reached the
//! archive again. The mark is a file whose name says everything, so no damage to a sector can erase
//! it, and it outlasts the loss of the superblock. Nothing removes it.

use std::io;

use bytes::Bytes;
use mendlog_store::{BLOCK_SIZE, Disk, FileName};

use super::OpenError;

/// Makes the mark durable. `by` is the incarnation that has replaced the cluster.
pub fn mark_superseded(disk: &dyn Disk, by: u64) -> io::Result<()> {
    write_mark(disk, FileName::Superseded(by))
}

/// Durably creates a file whose name says everything.
pub fn write_mark(disk: &dyn Disk, file: FileName) -> io::Result<()> {
    // A full disk may create the file and refuse its block. The name is enough.
    let written = disk.write(file, 0, &[Bytes::from(vec![0; BLOCK_SIZE])]);
    disk.flush(file)?;
    if disk.list()?.contains(&file) {
        return Ok(());
    }
    written.and(Err(io::Error::other(format!("{file} has vanished"))))
}

/// Fails if a disk with these files has the mark.
pub fn expect_not_superseded(files: &[FileName]) -> Result<(), OpenError> {
    for &file in files {
        if let FileName::Superseded(by) = file {
            return Err(OpenError::Superseded(by));
        }
    }
    Ok(())
}
