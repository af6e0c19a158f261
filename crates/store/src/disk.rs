//! The little that mendlog asks of a disk.

use std::io;

use bytes::Bytes;

use crate::FileName;

/// One directory of files, read and written in whole blocks. Any call may fail, and any may lie.
pub trait Disk: Send + Sync {
    /// Reads from the medium, not from a cache. The result is short where the file ends, and empty
    /// if there is no such file. Space that was never written reads as zeros, though a table that
    /// was begun at its first block may go on with the blocks of one that was removed.
    fn read(&self, file: FileName, first_block: u64, blocks: usize) -> io::Result<Bytes>;

    /// A hint that [`read_buffered`](Self::read_buffered) will soon be asked for this block. It
    /// does not wait, so several hints make the device work on several blocks at once.
    fn prefetch(&self, _file: FileName, _block: u64) {}

    /// Reads one block through the operating system's cache, so the bytes say nothing about the
    /// medium. After `None`, or bytes that are wrong, the caller must use [`read`](Self::read).
    fn read_buffered(&self, _file: FileName, _block: u64) -> Option<Bytes> {
        None
    }

    /// Writes consecutive blocks, making or extending the file if need be. Until a flush, a crash
    /// may keep any of their sectors and lose the rest.
    fn write(&self, file: FileName, first_block: u64, blocks: &[Bytes]) -> io::Result<()>;

    /// Makes the file's contents durable, and its name in the directory too. After a failure, the
    /// writes that it covered must be made again.
    fn flush(&self, file: FileName) -> io::Result<()>;

    /// Removes a file if it is there. A crash may bring it back, and a table perhaps with another's
    /// blocks in it.
    fn remove(&self, file: FileName) -> io::Result<()>;

    /// The files whose names are mendlog's, in order.
    fn list(&self) -> io::Result<Vec<FileName>>;

    /// How many more bytes could be written.
    fn free_bytes(&self) -> io::Result<u64>;

    /// Fails if a file is there and cannot be opened, which says nothing about its contents. A read
    /// of no blocks shows that, as it meets no bad sector.
    fn check_access(&self, file: FileName) -> io::Result<()> {
        let opened = self.read(file, 0, 0).map(drop);
        opened.map_err(|error| io::Error::new(error.kind(), format!("cannot open {file}: {error}")))
    }
}
