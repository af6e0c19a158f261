//! The file that holds the [overflow area](OVERFLOW_BLOCKS).
//!
//! Its space is allocated while the disk has room, and is never given back, so no other program can
//! take it. The allocation does not lengthen the file, which stays empty until the disk fills.

use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use mendlog_store::{BLOCK_SIZE, OVERFLOW_BLOCKS};
use rustix::fs::{Advice, OFlags, fadvise};

use super::directory::Directory;
use super::space::preallocate;
use crate::config::BALLAST_DIVISOR;

/// The file's name in the data directory.
pub const FILE: &str = "overflow";

const BLOCK: u64 = BLOCK_SIZE as u64;

/// Allocates the whole area as soon as it fits, and returns the bytes taken. It may come out of the
/// reserve, since a disk that is full already needs it most. But it leaves as much as the ballast
/// would hold, for the entry that lets history be pruned.
///
/// A file system of under three times the area's size would have too little left to end an epoch
/// and prune it. There the area is allocated only if the operator has set as large a reserve.
pub fn allocate(
    directory: &Directory,
    total_bytes: u64,
    free_bytes: u64,
    reserve_bytes: u64,
) -> io::Result<u64> {
    let size = OVERFLOW_BLOCKS * BLOCK;
    if size > reserve_bytes.max(total_bytes / 3) {
        return Ok(0);
    }
    let spare_bytes = free_bytes.saturating_sub(reserve_bytes / BALLAST_DIVISOR);
    preallocate(directory, FILE, size, spare_bytes)
}

/// Writes blocks at these indexes, and flushes the file.
pub fn write(directory: &Directory, blocks: &[(u64, Bytes)]) -> io::Result<()> {
    let file = directory.open(FILE, OFlags::CREATE | OFlags::WRONLY)?;
    for (index, bytes) in blocks {
        file.write_all_at(bytes, index * BLOCK)?;
    }
    file.sync_data()?;
    directory.flush()
}

/// How many blocks the file has, or the whole area if that cannot be told.
pub fn places(directory: &Directory) -> u64 {
    let opened = directory.open(FILE, OFlags::RDONLY);
    match opened.and_then(|file| file.metadata()) {
        Ok(found) if found.is_file() => found.len().div_ceil(BLOCK).min(OVERFLOW_BLOCKS),
        Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
        _ => OVERFLOW_BLOCKS,
    }
}

/// Reads the block at this index, unless the file is absent or ends before it. One that the file's
/// end cuts short is padded with zeros, since its entries may all be there.
pub fn read(directory: &Directory, index: u64) -> io::Result<Option<Bytes>> {
    let mut file = match directory.open(FILE, OFlags::RDONLY) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        opened => opened?,
    };
    // Read from the device. After a failed flush the page cache may hold a block that the device
    // lacks, and a restarted replica would vouch for it without writing it again.
    // That is slow on a busy machine, and needless past the end of the file, which is usually empty.
    if file.metadata()?.len() > index * BLOCK {
        fadvise(&file, 0, None, Advice::DontNeed).ok();
        fadvise(&file, 0, None, Advice::Random).ok();
    }
    let mut bytes = Vec::with_capacity(BLOCK_SIZE);
    file.seek(SeekFrom::Start(index * BLOCK))?;
    if file.take(BLOCK).read_to_end(&mut bytes)? == 0 {
        return Ok(None);
    }
    bytes.resize(BLOCK_SIZE, 0);
    Ok(Some(bytes.into()))
}
