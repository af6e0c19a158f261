//! One open data file, read and written in aligned blocks with direct I/O.
//!
//! [`FileDisk`](super::FileDisk) caches an [`OpenFile`] for each file in use. The io_uring writer
//! has its own descriptor, a [`RingFile`].

use std::fs::File;
use std::io::{self, IoSlice, Seek, SeekFrom};
use std::num::NonZero;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::{BufMut, Bytes};
use mendlog_store::{BLOCK_SIZE, Extent, FileName};
use parking_lot::Mutex;
use rustix::fs::{Advice, FallocateFlags, OFlags};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::directory::Directory;
use super::page_cache::BufferedFile;
use super::prezero::{self, Ahead};
use super::unhurried;

/// Tables are written in pieces of this many blocks, so that a log write never queues behind a
/// larger write at the device.
const TABLE_PIECE_BLOCKS: usize = 64;

/// The numbers by which `statfs` names file systems.
const EXT4_MAGIC: u32 = 0xef53;
const XFS_MAGIC: u32 = 0x5846_5342;

/// The mode in which a file is opened.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// Read-only. The file must exist.
    Read,
    /// Read and write. The file must exist.
    Write,
    /// Read and write, creating the file if it does not exist.
    Create,
}

/// The write strategy, which depends on the kind of file.
enum Pattern {
    /// A log file grows a little at each commit, so it is zero-filled ahead (see [`prezero`]).
    Log(Mutex<prezero::Growth>),
    /// A superblock update writes two distant blocks and then flushes. It goes through the page
    /// cache, so that the flush sends both to the device at once. Reads still use direct I/O.
    Superblock {
        cached: File,
    },
    Table,
}

/// An open file of the data directory.
pub struct OpenFile {
    file: File,
    pattern: Pattern,
    inode: u64,
    direct: bool,
    buffered: OnceLock<BufferedFile>,
    is_written_through: AtomicBool,
    /// Whether the directory has been flushed since this file was opened, so that the file's name
    /// survives a power cut. This starts as false even for an existing file, because the process
    /// that created the file may have died before flushing the directory.
    name_is_durable: AtomicBool,
    flushing: Mutex<()>,
}

impl OpenFile {
    /// Opens a file, with direct I/O if the file system supports it. `None` if the file does not
    /// exist.
    pub fn open(directory: &Directory, name: FileName, access: Access) -> io::Result<Option<Self>> {
        let flags = match access {
            Access::Read => OFlags::RDONLY,
            Access::Write => OFlags::RDWR,
            Access::Create => OFlags::RDWR | OFlags::CREATE,
        };
        // Without `O_NONBLOCK`, opening a named pipe would hang. The flag has no effect on a
        // regular file.
        let open = || directory.open(&name.to_string(), flags | OFlags::NONBLOCK);
        let file = match open() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                // A dangling symbolic link, such as one to an unmounted disk, also gives
                // `NotFound`. That must not be mistaken for a missing file.
                if directory.is_link(&name.to_string())? {
                    return Err(io::Error::other("it is a symbolic link that leads nowhere"));
                }
                return Ok(None);
            }
            opened => opened?,
        };
        if !file.metadata()?.is_file() {
            return Err(io::Error::other("it is not a regular file"));
        }
        let direct = rustix::fs::fcntl_setfl(&file, OFlags::DIRECT).is_ok();
        let inode = file.metadata()?.ino();
        let pattern = match name {
            FileName::LogFile(_) => Pattern::Log(Mutex::default()),
            FileName::Repair { .. } | FileName::Note(..) | FileName::Directory(_) => Pattern::Table,
            FileName::Superblock | FileName::SpareSuperblock | FileName::SideRecords => {
                Pattern::Superblock { cached: open()? }
            }
            FileName::Table(_)
            | FileName::Recovery(_)
            | FileName::Superseded(_)
            | FileName::Sealed(_)
            | FileName::Statements { .. }
            | FileName::SetAside { .. } => Pattern::Table,
        };
        if matches!(&pattern, Pattern::Superblock { cached } if cached.metadata()?.ino() != inode) {
            return Err(io::Error::other(format!(
                "{name} was replaced as it was being opened"
            )));
        }
        Ok(Some(Self {
            file,
            pattern,
            inode,
            direct,
            buffered: OnceLock::new(),
            is_written_through: false.into(),
            name_is_durable: false.into(),
            flushing: Mutex::new(()),
        }))
    }

    /// The inode number that the file had when it was opened.
    pub fn inode(&self) -> u64 {
        self.inode
    }

    /// A second descriptor that reads this file through the page cache. It is opened on first use.
    /// `None` if it cannot be opened, or if `name` now refers to another file.
    pub fn buffered(&self, directory: &Directory, name: FileName) -> Option<&BufferedFile> {
        if self.buffered.get().is_none() {
            let file = self.reopen(directory, name, OFlags::RDONLY)?;
            self.buffered.get_or_init(|| BufferedFile::new(file));
        }
        self.buffered.get()
    }

    /// Another descriptor of this file. `None` if it cannot be opened, or if `name` now refers to
    /// another file.
    pub fn reopen(&self, directory: &Directory, name: FileName, flags: OFlags) -> Option<File> {
        let file = directory.open(&name.to_string(), flags).ok()?;
        (file.metadata().ok()?.ino() == self.inode).then_some(file)
    }

    /// Reads up to `blocks` blocks from the device. The result is short if the file ends sooner.
    pub fn read(&self, first_block: u64, blocks: usize) -> io::Result<Bytes> {
        let start = offset(first_block)?;
        let mut pages = Pages::zeroed(blocks)?;
        let buffer = pages.0.as_mut_bytes();
        if !self.direct {
            // Without direct I/O, drop the cached pages so that the read reaches the device. This
            // is only a hint, so failure is ignored.
            rustix::fs::fadvise(
                &self.file,
                start,
                NonZero::new(buffer.len() as u64),
                Advice::DontNeed,
            )
            .ok();
        }
        let mut filled = 0;
        // A partial block means the end of the file. Direct I/O cannot continue from an unaligned
        // offset anyway.
        while filled < buffer.len() && filled.is_multiple_of(BLOCK_SIZE) {
            let end = (filled + unhurried::piece_blocks(blocks) * BLOCK_SIZE).min(buffer.len());
            let piece = &mut buffer[filled..end];
            match unhurried::in_turn(|| self.file.read_at(piece, start + filled as u64)) {
                Ok(0) => break,
                Ok(length) => filled += length,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(Bytes::from_owner(pages).slice(..filled))
    }

    /// Writes consecutive blocks, and returns how many bytes of zeros it added after them. They are not
    /// durable until [`Self::flush`].
    pub fn write(&self, first_block: u64, blocks: &[Bytes]) -> io::Result<usize> {
        let start = offset(first_block)?;
        match &self.pattern {
            Pattern::Log(growth) => return self.append(start, blocks, growth),
            Pattern::Superblock { cached } => cached.write_all_at(&blocks.concat(), start)?,
            Pattern::Table => in_pieces(start, blocks, |start, piece| {
                self.write_padded(start, piece, 0)
            })?,
        }
        Ok(0)
    }

    /// Writes a table's blocks with `file`, a descriptor that uses the page cache. Like a direct write, it waits
    /// until the device has each piece, and the blocks are not durable until [`Self::flush`].
    pub fn write_through(&self, file: &File, first_block: u64, blocks: &[Bytes]) -> io::Result<()> {
        self.is_written_through.store(true, Ordering::Relaxed);
        in_pieces(offset(first_block)?, blocks, |start, piece| {
            let mut slices = Vec::from_iter(piece.iter().map(|block| IoSlice::new(block)));
            let mut rest = slices.as_mut_slice();
            let mut end = start;
            while !rest.is_empty() {
                let written = rustix::io::retry_on_intr(|| rustix::io::pwritev(file, rest, end))?;
                if written == 0 {
                    return Err(io::ErrorKind::WriteZero.into());
                }
                IoSlice::advance_slices(&mut rest, written);
                end += written as u64;
            }
            // This only spaces the writes out. The flush uses another descriptor, which is told of any error too.
            let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
            // SAFETY: the call takes no pointer.
            unsafe {
                libc::sync_file_range(file.as_raw_fd(), start as _, (end - start) as _, flags)
            };
            Ok(())
        })
    }

    /// Whether some of the file has been written through the page cache since it was opened.
    pub fn is_written_through(&self) -> bool {
        self.is_written_through.load(Ordering::Relaxed)
    }

    fn append(
        &self,
        start: u64,
        blocks: &[Bytes],
        growth: &Mutex<prezero::Growth>,
    ) -> io::Result<usize> {
        let bytes = (blocks.len() * BLOCK_SIZE) as u64;
        // Hold this lock for the whole of any write that extends the file. Otherwise the zeros that
        // one write appends after its blocks could overwrite another write's blocks.
        let mut growth = growth.lock();
        if start + bytes > growth.length {
            growth.length = (&self.file).seek(SeekFrom::End(0))?;
        }
        if start + bytes <= growth.length {
            drop(growth);
            return self.write_padded(start, blocks, 0).map(|()| 0);
        }
        // If the disk has no room for what goes ahead, write the blocks alone.
        let write = |zeros| self.write_padded(start, blocks, zeros).map(|()| zeros);
        match growth.plan(start, bytes) {
            Ahead::Zeros(zeros) => write(zeros).or_else(|_| write(0)),
            Ahead::Space(length) => {
                if self.allocate(start, length) {
                    growth.on_allocated(length);
                }
                write(0)
            }
        }
    }

    /// Tries to lengthen the file with space that reads as zeros, from `start` to `length`. Only ext4
    /// and XFS are known to gain by that. A file system in memory would clear all the pages now.
    fn allocate(&self, start: u64, length: u64) -> bool {
        let gains = rustix::fs::fstatfs(&self.file)
            .is_ok_and(|it| matches!(it.f_type as u32, EXT4_MAGIC | XFS_MAGIC));
        let flags = FallocateFlags::empty();
        gains && rustix::fs::fallocate(&self.file, flags, start, length - start).is_ok()
    }

    fn write_padded(&self, start: u64, blocks: &[Bytes], zeros: usize) -> io::Result<()> {
        let length = blocks.iter().map(Bytes::len).sum::<usize>() + zeros;
        let mut pages = Pages::zeroed(length.div_ceil(BLOCK_SIZE))?;
        let mut rest = pages.0.as_mut_bytes();
        blocks.iter().for_each(|block| rest.put_slice(block));
        self.file.write_all_at(pages.as_ref(), start)
    }

    /// Runs `flush` while no other thread is flushing this file. The kernel reports a write-back
    /// error to only one of two concurrent flushes.
    pub fn with_flush_lock<T>(&self, flush: impl FnOnce() -> T) -> T {
        let _turn = self.flushing.lock();
        flush()
    }

    /// Makes the file's data durable, and its directory entry too on the first call.
    pub fn flush(&self, directory: &Directory) -> io::Result<()> {
        self.file.sync_data()?;
        if !self.name_is_durable.load(Ordering::Acquire) {
            directory.flush()?;
            self.name_is_durable.store(true, Ordering::Release);
        }
        Ok(())
    }
}

/// Calls `write` for each piece of a table's `blocks`, with its offset, when it is this thread's turn.
fn in_pieces(
    start: u64,
    blocks: &[Bytes],
    write: impl Fn(u64, &[Bytes]) -> io::Result<()>,
) -> io::Result<()> {
    let piece_blocks = unhurried::piece_blocks(TABLE_PIECE_BLOCKS);
    let starts = (start..).step_by(piece_blocks * BLOCK_SIZE);
    let mut pieces = blocks.chunks(piece_blocks).zip(starts);
    pieces.try_for_each(|(piece, start)| unhurried::in_turn(|| write(start, piece)))
}

/// A file that the [io_uring writer](super::ring) may write: its directory entry is durable, and it
/// is open for direct I/O.
///
/// It has its own descriptor, because the kernel reports a write-back error once per descriptor.
pub struct RingFile {
    file: File,
    name: FileName,
    path: String,
    inode: u64,
}

impl RingFile {
    /// Opens a new descriptor for `source`, or reuses that of `earlier` if it is the same file.
    /// `None` if the ring may not write the file.
    pub fn open(
        directory: &Directory,
        name: FileName,
        source: &OpenFile,
        earlier: Option<Self>,
    ) -> Option<Self> {
        if !source.name_is_durable.load(Ordering::Acquire) {
            return None;
        }
        let path = name.to_string();
        let file =
            match earlier.filter(|earlier| (earlier.name, earlier.inode) == (name, source.inode)) {
                Some(earlier) => earlier.file,
                None => {
                    let file = directory
                        .open(&path, OFlags::WRONLY | OFlags::DIRECT)
                        .ok()?;
                    (file.metadata().ok()?.ino() == source.inode).then_some(file)?
                }
            };
        Some(Self {
            file,
            name,
            path,
            inode: source.inode,
        })
    }

    /// The name under which the file was opened.
    pub fn name(&self) -> FileName {
        self.name
    }

    /// Whether the file is certain to still have its name in the directory, and `extents` lie
    /// within its current length.
    ///
    /// An extent that passes this check cannot collide with the zeros that another thread may be
    /// writing ahead of the log, since those go only past the end of the file.
    pub fn holds(&self, directory: &Directory, extents: &[Extent]) -> bool {
        let Some((inode, length)) = directory.inode_and_length(&self.path) else {
            return false;
        };
        let is_within = |extent: &Extent| {
            let blocks = extent.blocks.len() as u64;
            let end = offset(extent.first_block.saturating_add(blocks));
            extent.file == self.name && end.is_ok_and(|end| end <= length)
        };
        inode == self.inode && extents.iter().all(is_within)
    }

    /// Makes the ring's finished writes to the file durable.
    pub fn flush(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

impl AsRawFd for RingFile {
    fn as_raw_fd(&self) -> RawFd {
        self.file.as_raw_fd()
    }
}

fn offset(block: u64) -> io::Result<u64> {
    let bytes = block
        .checked_mul(BLOCK_SIZE as u64)
        .filter(|&bytes| i64::try_from(bytes).is_ok());
    bytes.ok_or_else(|| io::ErrorKind::FileTooLarge.into())
}

/// A buffer with the alignment that direct I/O requires.
pub struct Pages(Vec<Page>);

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C, align(4096))]
struct Page([u8; BLOCK_SIZE]);

impl Pages {
    /// Allocates `count` zeroed pages of one block each.
    pub fn zeroed(count: usize) -> io::Result<Self> {
        Page::new_vec_zeroed(count)
            .map(Self)
            .map_err(|_| io::ErrorKind::OutOfMemory.into())
    }
}

impl AsMut<[u8]> for Pages {
    fn as_mut(&mut self) -> &mut [u8] {
        self.0.as_mut_bytes()
    }
}

impl AsRef<[u8]> for Pages {
    fn as_ref(&self) -> &[u8] {
        self.0.as_bytes()
    }
}
