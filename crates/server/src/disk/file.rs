//! One open file, read and written in aligned blocks.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::num::NonZero;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::{BufMut, Bytes};
use mendlog_store::{BLOCK_SIZE, Extent, FileName};
use parking_lot::Mutex;
use rustix::fs::{Advice, OFlags};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::directory::Directory;
use super::page_cache::BufferedFile;
use super::prezero;

/// Tables are written in pieces of this many blocks, so that a commit never queues behind more at
/// the device.
const TABLE_PIECE_BLOCKS: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
    Create,
}

/// How a kind of file is best written.
enum Pattern {
    /// It grows a little at each commit; see [`runway`]. The length is as last seen.
    Log {
        length: Mutex<u64>,
    },
    /// Two blocks far apart, and then a flush. Through the page cache, the flush sends both at
    /// once. Reads still go to the medium.
    Superblock {
        cached: File,
    },
    Table,
}

pub struct OpenFile {
    file: File,
    pattern: Pattern,
    inode: u64,
    direct: bool,
    buffered: OnceLock<BufferedFile>,
    /// Whether the directory has been flushed since this was opened. An earlier process may not
    /// have.
    name_is_durable: AtomicBool,
    flushing: Mutex<()>,
}

impl OpenFile {
    pub fn open(directory: &Directory, name: FileName, access: Access) -> io::Result<Option<Self>> {
        let flags = match access {
            Access::Read => OFlags::RDONLY,
            Access::Write => OFlags::RDWR,
            Access::Create => OFlags::RDWR | OFlags::CREATE,
        };
        // Opening a pipe would otherwise wait for its other end. The flag does nothing to a regular
        // file.
        let open = || directory.open(&name.to_string(), flags | OFlags::NONBLOCK);
        let file = match open() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                // A link to a disk that is not mounted gives the same error, and its file is not
                // absent.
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
            FileName::LogFile(_) => Pattern::Log {
                length: Mutex::new(0),
            },
            FileName::Repair { .. } => Pattern::Table,
            FileName::Superblock | FileName::SpareSuperblock => {
                Pattern::Superblock { cached: open()? }
            }
            FileName::Table(_) | FileName::Recovery(_) => Pattern::Table,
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
            name_is_durable: false.into(),
            flushing: Mutex::new(()),
        }))
    }

    pub fn inode(&self) -> u64 {
        self.inode
    }

    /// The same file through the page cache, which is opened at the first call that is able to.
    pub fn buffered(&self, directory: &Directory, name: FileName) -> Option<&BufferedFile> {
        if self.buffered.get().is_none() {
            let file = directory.open(&name.to_string(), OFlags::RDONLY).ok()?;
            if file.metadata().ok()?.ino() == self.inode {
                self.buffered.get_or_init(|| BufferedFile::new(file));
            }
        }
        self.buffered.get()
    }

    pub fn read(&self, first_block: u64, blocks: usize) -> io::Result<Bytes> {
        let (start, mut pages) = (offset(first_block)?, Pages::zeroed(blocks)?);
        let buffer = pages.0.as_mut_bytes();
        if !self.direct {
            // The next best thing to going around the cache. It is only advice, so a refusal is no
            // error.
            rustix::fs::fadvise(
                &self.file,
                start,
                NonZero::new(buffer.len() as u64),
                Advice::DontNeed,
            )
            .ok();
        }
        let mut filled = 0;
        // A piece of a block can only be the end of the file, and direct I/O could not go on from
        // there.
        while filled < buffer.len() && filled.is_multiple_of(BLOCK_SIZE) {
            match self
                .file
                .read_at(&mut buffer[filled..], start + filled as u64)
            {
                Ok(0) => break,
                Ok(length) => filled += length,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(Bytes::from_owner(pages).slice(..filled))
    }

    pub fn write(&self, first_block: u64, blocks: &[Bytes]) -> io::Result<()> {
        let start = offset(first_block)?;
        match &self.pattern {
            Pattern::Log { length } => self.append(start, blocks, length),
            Pattern::Superblock { cached } => cached.write_all_at(&blocks.concat(), start),
            Pattern::Table => {
                let starts = (start..).step_by(TABLE_PIECE_BLOCKS * BLOCK_SIZE);
                let mut pieces = blocks.chunks(TABLE_PIECE_BLOCKS).zip(starts);
                pieces.try_for_each(|(piece, start)| self.write_padded(start, piece, 0))
            }
        }
    }

    fn append(&self, start: u64, blocks: &[Bytes], length: &Mutex<u64>) -> io::Result<()> {
        let bytes = (blocks.len() * BLOCK_SIZE) as u64;
        // Writes past the end take turns, or one's zeros could land on another's blocks.
        let mut length = length.lock();
        if start + bytes > *length {
            *length = (&self.file).seek(SeekFrom::End(0))?;
        }
        if start + bytes <= *length {
            drop(length);
            return self.write_padded(start, blocks, 0);
        }
        // Zeros that do not fit are no reason to fail.
        self.write_padded(start, blocks, prezero::length_after(bytes))
            .or_else(|_| self.write_padded(start, blocks, 0))
    }

    fn write_padded(&self, start: u64, blocks: &[Bytes], zeros: usize) -> io::Result<()> {
        let length = blocks.iter().map(Bytes::len).sum::<usize>() + zeros;
        let mut pages = Pages::zeroed(length.div_ceil(BLOCK_SIZE))?;
        let mut rest = pages.0.as_mut_bytes();
        blocks.iter().for_each(|block| rest.put_slice(block));
        self.file.write_all_at(pages.as_ref(), start)
    }

    /// The kernel tells only one of two simultaneous flushes about a failure, so they take turns.
    pub fn with_flush_lock<T>(&self, flush: impl FnOnce() -> T) -> T {
        let _turn = self.flushing.lock();
        flush()
    }

    pub fn flush(&self, directory: &Directory) -> io::Result<()> {
        self.file.sync_data()?;
        if !self.name_is_durable.load(Ordering::Acquire) {
            directory.flush()?;
            self.name_is_durable.store(true, Ordering::Release);
        }
        Ok(())
    }
}

/// A file that the [ring](super::ring) may write: its name is durable, and it is open for direct
/// I/O.
///
/// It has a descriptor of its own, because the kernel reports a failed write-back once to each.
pub struct RingFile {
    file: File,
    name: FileName,
    path: String,
    inode: u64,
}

impl RingFile {
    /// Opens `source` again, or brings `earlier` up to date if it is that file. `None` if the ring
    /// may not write it.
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

    pub fn name(&self) -> FileName {
        self.name
    }

    /// Whether it is certain that the file still has its name, and that these extents lie within
    /// it. It never blocks.
    ///
    /// Zeros are only written past the end of a file, so they cannot land on a write that passes
    /// this test.
    pub fn holds(&self, directory: &Directory, extents: &[Extent]) -> bool {
        let Some((inode, length)) = directory.cached_inode_and_length(&self.path) else {
            return false;
        };
        let is_within = |extent: &Extent| {
            let end = offset(
                extent
                    .first_block
                    .saturating_add(extent.blocks.len() as u64),
            );
            extent.file == self.name && end.is_ok_and(|end| end <= length)
        };
        inode == self.inode && extents.iter().all(is_within)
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

/// Memory that is aligned as direct I/O requires.
pub struct Pages(Vec<Page>);

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C, align(4096))]
struct Page([u8; BLOCK_SIZE]);

impl Pages {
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
