//! One open file, read and written in aligned blocks.

use std::fs::File;
use std::io;
use std::num::NonZero;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use mendlog_store::BLOCK_SIZE;
use parking_lot::Mutex;
use rustix::fs::{Advice, Mode, OFlags};
use rustix::io::Errno;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::directory::Directory;

/// How much of a removed file is given back to the file system at a time, and the rest between two steps.
const SHRINK_STEP: u64 = 16 << 20;
const SHRINK_REST: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
    Create,
}

pub struct OpenFile {
    file: File,
    inode: u64,
    direct: bool,
    /// Whether the directory has been flushed since this was opened. An earlier process may not have.
    name_is_durable: AtomicBool,
    flushing: Mutex<()>,
}

impl OpenFile {
    pub fn open(directory: &Directory, name: &str, access: Access) -> io::Result<Option<Self>> {
        let flags = match access {
            Access::Read => OFlags::RDONLY,
            Access::Write => OFlags::RDWR,
            Access::Create => OFlags::RDWR | OFlags::CREATE,
        };
        let mode = Mode::RUSR | Mode::WUSR | Mode::RGRP;
        let file = match rustix::fs::openat(directory, name, flags | OFlags::CLOEXEC, mode) {
            Err(Errno::NOENT) => return Ok(None),
            opened => File::from(opened?),
        };
        let direct = rustix::fs::fcntl_setfl(&file, OFlags::DIRECT).is_ok();
        let inode = file.metadata()?.ino();
        Ok(Some(Self { file, inode, direct, name_is_durable: false.into(), flushing: Mutex::new(()) }))
    }

    pub fn inode(&self) -> u64 {
        self.inode
    }

    pub fn read(&self, first_block: u64, blocks: usize) -> io::Result<Bytes> {
        let (start, mut pages) = (offset(first_block)?, Pages::zeroed(blocks)?);
        let buffer = pages.0.as_mut_bytes();
        if !self.direct {
            // The next best thing to going around the cache. It is only advice, so a refusal is no error.
            rustix::fs::fadvise(&self.file, start, NonZero::new(buffer.len() as u64), Advice::DontNeed).ok();
        }
        let mut filled = 0;
        // A piece of a block can only be the end of the file, and direct I/O could not go on from there.
        while filled < buffer.len() && filled.is_multiple_of(BLOCK_SIZE) {
            match self.file.read_at(&mut buffer[filled..], start + filled as u64) {
                Ok(0) => break,
                Ok(length) => filled += length,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(Bytes::from_owner(pages).slice(..filled))
    }

    pub fn write(&self, first_block: u64, blocks: &[Bytes]) -> io::Result<()> {
        let length: usize = blocks.iter().map(Bytes::len).sum();
        let mut pages = Pages::zeroed(length.div_ceil(BLOCK_SIZE))?;
        let mut rest = pages.0.as_mut_bytes();
        blocks.iter().for_each(|block| rest.put_slice(block));
        self.file.write_all_at(pages.as_ref(), offset(first_block)?)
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

    /// Frees an unlinked file's space in steps. Freeing gigabytes at once fills the file system's journal,
    /// and every flush on the machine waits for that.
    pub fn shrink_away(&self) -> io::Result<()> {
        let metadata = self.file.metadata()?;
        // Somebody's hard link is somebody's backup.
        if metadata.nlink() == 0 {
            for steps in (1..metadata.len().div_ceil(SHRINK_STEP)).rev() {
                self.file.set_len(steps * SHRINK_STEP)?;
                std::thread::sleep(SHRINK_REST);
            }
        }
        Ok(())
    }
}

fn offset(block: u64) -> io::Result<u64> {
    let bytes = block.checked_mul(BLOCK_SIZE as u64).filter(|&bytes| i64::try_from(bytes).is_ok());
    bytes.ok_or_else(|| io::ErrorKind::FileTooLarge.into())
}

/// Memory that is aligned as direct I/O requires.
struct Pages(Vec<Page>);

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C, align(4096))]
struct Page([u8; BLOCK_SIZE]);

impl Pages {
    fn zeroed(count: usize) -> io::Result<Self> {
        Page::new_vec_zeroed(count).map(Self).map_err(|_| io::ErrorKind::OutOfMemory.into())
    }
}

impl AsRef<[u8]> for Pages {
    fn as_ref(&self) -> &[u8] {
        self.0.as_bytes()
    }
}
