//! The interface between the store and a disk. The server implements it with real files, and the
//! simulator with a model that injects faults.

use std::io;

use bytes::Bytes;

use crate::FileName;

/// The size of the overflow area in blocks. It is twice the most that can be uncommitted with the
/// default replication window.
pub const OVERFLOW_BLOCKS: u64 = 8192;

/// A directory of files that are read and written in whole blocks. Any call may fail, and any may
/// report success and yet read or write the wrong bytes.
pub trait Disk: Send + Sync {
    /// Reads blocks from the device, bypassing any cache. The result is short if the file ends
    /// first, and empty if the file does not exist. Space that was never written reads as zeros,
    /// except that a table's file may be recycled, and then still holds blocks of the removed table
    /// beyond what has been written.
    fn read(&self, file: FileName, first_block: u64, blocks: usize) -> io::Result<Bytes>;

    /// A hint that [`read_buffered`](Self::read_buffered) will soon be asked for this block. It
    /// does not wait, so several hints make the device work on several blocks at once.
    fn prefetch(&self, _file: FileName, _block: u64) {}

    /// Like [`prefetch`](Self::prefetch), but the blocks around this one may be wanted soon too.
    fn prefetch_with_neighbors(&self, file: FileName, block: u64) {
        self.prefetch(file, block);
    }

    /// Reads one block through the operating system's page cache, so the result does not show
    /// whether the device still has it. If this returns `None` or the wrong bytes, the caller must
    /// fall back to [`read`](Self::read).
    fn read_buffered(&self, _file: FileName, _block: u64) -> Option<Bytes> {
        None
    }

    /// Like [`read_buffered`](Self::read_buffered), for consecutive blocks of a table that
    /// [`write_table`](Self::write_table) has left in the page cache. It is `None` for any other file.
    fn read_back(&self, _file: FileName, _first_block: u64, _blocks: usize) -> Option<Bytes> {
        None
    }

    /// Writes consecutive blocks, creating or extending the file as needed. Until the file is
    /// flushed, a crash may keep any subset of the written sectors.
    fn write(&self, file: FileName, first_block: u64, blocks: &[Bytes]) -> io::Result<()>;

    /// Like [`write`](Self::write), for the next blocks of a new table, which may be left in the page
    /// cache. `will_be_merged` is whether the whole table will soon be read again.
    fn write_table(
        &self,
        file: FileName,
        first_block: u64,
        blocks: &[Bytes],
        _will_be_merged: bool,
    ) -> io::Result<()> {
        self.write(file, first_block, blocks)
    }

    /// Makes the file's contents and its directory entry durable. If this fails, the caller must
    /// repeat the writes that it covered.
    fn flush(&self, file: FileName) -> io::Result<()>;

    /// Removes a file if it exists. The removal is not durable: after a crash the file may
    /// reappear, and a recycled table file may then hold another table's blocks.
    fn remove(&self, file: FileName) -> io::Result<()>;

    /// Lists mendlog's files in sorted order, ignoring any others.
    fn list(&self) -> io::Result<Vec<FileName>>;

    /// Returns the free space in bytes.
    fn free_bytes(&self) -> io::Result<u64>;

    /// Writes and flushes blocks of the [overflow area](OVERFLOW_BLOCKS), each with its index
    /// in that area. The area is allocated in advance, so this succeeds on a full disk.
    fn write_overflow(&self, _blocks: &[(u64, Bytes)]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Reads a block of the overflow area, or returns `None` if that fails or the area ends first.
    fn read_overflow(&self, _index: u64) -> Option<Bytes> {
        None
    }

    /// Like [`read_overflow`](Self::read_overflow), but reports a failure. An index beyond the area
    /// reads no sector, and so fails only if the area exists and cannot be opened.
    fn try_read_overflow(&self, index: u64) -> io::Result<Option<Bytes>> {
        Ok(self.read_overflow(index))
    }

    /// How many places of the overflow area, from the first, a search must read. The area is usually
    /// empty. If it cannot be examined, that is all of them, so that the reads report the failure.
    fn overflow_places(&self) -> u64 {
        OVERFLOW_BLOCKS
    }

    /// Reads the watermark file of the machine on which this disk last served. It is empty if the disk
    /// names none, or if this machine has no such file.
    fn read_watermark_file(&self) -> io::Result<Vec<u8>> {
        Ok(Vec::new())
    }

    /// Fails if the file exists and cannot be opened. The check reads no blocks, so a failure is
    /// never caused by a bad sector, and does not mean that the file's contents are damaged.
    fn check_access(&self, file: FileName) -> io::Result<()> {
        let opened = self.read(file, 0, 0).map(drop);
        opened.map_err(|error| io::Error::new(error.kind(), format!("cannot open {file}: {error}")))
    }
}
