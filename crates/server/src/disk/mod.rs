//! [`FileDisk`], the implementation of the store's [`Disk`] trait on a directory of real files.
//!
//! Reads and writes use direct I/O where the file system allows it, because a scrub that read the
//! page cache would not check the device. Only [point look-ups](page_cache) use the cache. An
//! accident or an operator may delete or replace a file while the replica runs, so every call first
//! checks that the file's name still refers to the open descriptor.

mod ballast;
mod directory;
mod file;
mod page_cache;
mod prezero;
mod recycled_files;
mod ring;
mod unflushed;
mod writer;

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use mendlog_store::{BLOCK_SIZE, Disk, FileName, TableName};
use parking_lot::Mutex;

use ballast::Ballast;
use directory::Directory;
pub use directory::DirectoryError;
use file::{Access, OpenFile, RingFile};
use recycled_files::RecycledFiles;
use unflushed::Unflushed;

use crate::config::{MAX_OPEN_DATA_FILES, SPACE_CHECK_PERIOD};
use crate::receipt_key::RECEIPT_KEY_FILE;

/// The file in a data directory that lists the stores with which its replica last ran.
pub const ARCHIVE_URLS_FILE: &str = "archive-urls";
pub(crate) use writer::Writer;
pub use writer::{IoInUse, IoMode};

/// A replica's data directory, as a [`Disk`].
pub struct FileDisk {
    directory: Directory,
    access: Access,
    /// The cache of open files, each with the time of its last use.
    handles: Mutex<BTreeMap<FileName, (Arc<OpenFile>, Instant)>>,
    /// How many files the cache holds before it closes one.
    max_handles: usize,
    unflushed: Unflushed,
    recycled: RecycledFiles,
    ballast: Ballast,
}

impl FileDisk {
    /// Opens a directory for writing and locks it exclusively. It is created if it does not exist.
    pub fn open(path: &Path) -> Result<Self, DirectoryError> {
        let mut disk = Self::new(
            Directory::create(path)?
                .refuse_old_format()?
                .lock_exclusive()?,
            Access::Write,
        );
        disk.recycled = RecycledFiles::find(&disk.directory)?;
        disk.refuse_foreign()?;
        Ok(disk)
    }

    /// Fails if the directory holds other files and none of mendlog's, since the path is then
    /// probably wrong.
    pub fn refuse_foreign(&self) -> Result<(), DirectoryError> {
        if self.list()?.is_empty()
            && let Some(unrelated) = self.directory.names()?.into_iter().find(|name| {
                RecycledFiles::table(name).is_none()
                    && name != RECEIPT_KEY_FILE
                    && name != ARCHIVE_URLS_FILE
            })
        {
            return Err(DirectoryError::Foreign(unrelated));
        }
        Ok(())
    }

    /// Opens a stopped replica's directory read-only, with a lock that keeps a replica from
    /// starting on it.
    pub fn open_stopped(path: &Path) -> Result<Self, DirectoryError> {
        Ok(Self::new(
            Directory::find(path)?.refuse_old_format()?.lock_shared()?,
            Access::Read,
        ))
    }

    /// Opens a directory read-only without locking it. A running replica may be changing it.
    pub fn peek(path: &Path) -> Result<Self, DirectoryError> {
        Ok(Self::new(
            Directory::find(path)?.refuse_old_format()?,
            Access::Read,
        ))
    }

    fn new(directory: Directory, access: Access) -> Self {
        Self {
            directory,
            access,
            handles: Mutex::default(),
            max_handles: MAX_OPEN_DATA_FILES,
            unflushed: Unflushed::default(),
            recycled: RecycledFiles::default(),
            ballast: Ballast::default(),
        }
    }

    /// Keeps at most this many idle files open, for a process that opens many directories.
    pub fn keeping_open(mut self, files: usize) -> Self {
        self.max_handles = files;
        self
    }

    /// Whether the directory holds recycled table files. [`list`](Disk::list) omits them, but they
    /// show that a replica has used the directory.
    pub fn has_recycled_files(&self) -> bool {
        !self.recycled.is_empty()
    }

    /// Refills the ballast, and deletes recycled files if free space is getting close to
    /// `reserve_bytes`.
    pub(crate) fn manage_free_space(&self, reserve_bytes: u64) {
        let Ok(free) = self.directory.free_bytes() else {
            return;
        };
        self.ballast
            .top_up(&self.directory, free, reserve_bytes)
            .ok();
        self.recycled
            .free_excess(&self.directory, free.saturating_sub(reserve_bytes));
    }

    /// Opens a file for the io_uring writer, reusing `earlier` if it is the same file. `None` if
    /// the ring may not write it.
    fn open_for_ring(&self, name: FileName, earlier: Option<RingFile>) -> Option<RingFile> {
        RingFile::open(&self.directory, name, &*self.find(name).ok()??, earlier)
    }

    /// The open file that `name` refers to now, or `None` if there is no such file.
    fn find(&self, name: FileName) -> io::Result<Option<Arc<OpenFile>>> {
        self.handle(name, self.access)
    }

    fn handle(&self, name: FileName, access: Access) -> io::Result<Option<Arc<OpenFile>>> {
        let text = name.to_string();
        loop {
            let cached = self.handles.lock().get_mut(&name).map(|(file, used)| {
                *used = Instant::now();
                file.clone()
            });
            if let Some(file) = cached {
                if self.directory.inode(&text)? == Some(file.inode()) {
                    return Ok(Some(file));
                }
                self.forget(name, &file);
                continue;
            }
            let Some(file) = OpenFile::open(&self.directory, name, access)? else {
                return Ok(None);
            };
            // Cache the file and loop again. If another thread opened the file at the same time,
            // both threads then use the one handle that was cached.
            self.remember(name, file);
        }
    }

    /// Drops the handle of a file that was deleted or replaced, and marks its unflushed writes as
    /// lost.
    fn forget(&self, name: FileName, stale: &Arc<OpenFile>) {
        let mut handles = self.handles.lock();
        if handles
            .get(&name)
            .is_some_and(|(file, _)| Arc::ptr_eq(file, stale))
        {
            handles.remove(&name);
            self.unflushed.lose(name);
        }
    }

    /// Caches an open file. If the cache is full, closes the idle file that was used least
    /// recently.
    fn remember(&self, name: FileName, file: OpenFile) {
        let mut handles = self.handles.lock();
        // Never close a file with unflushed writes: the kernel reports a write-back error only to
        // descriptors that were open at the time.
        let idle = handles.iter().filter(|&(&name, (file, _))| {
            Arc::strong_count(file) == 1 && !self.unflushed.has(name)
        });
        let oldest = idle
            .min_by_key(|(_, (_, used))| *used)
            .map(|(&name, _)| name);
        let evicted = oldest
            .filter(|_| handles.len() >= self.max_handles)
            .and_then(|name| handles.remove(&name));
        handles
            .entry(name)
            .or_insert_with(|| (Arc::new(file), Instant::now()));
        // Release the lock before closing the evicted file, because closing can block.
        drop(handles);
        drop(evicted);
    }

    fn write_file(&self, name: FileName, first_block: u64, blocks: &[Bytes]) -> io::Result<()> {
        let file = self
            .handle(name, Access::Create)?
            .ok_or(io::ErrorKind::NotFound)?;
        // Record the write before it starts, so that if it is lost while in progress, this thread's
        // next flush fails. Record it again afterwards, in case a concurrent flush cleared the
        // first record.
        self.unflushed.record_write(name);
        file.write(first_block, blocks)?;
        self.unflushed.record_write(name);
        Ok(())
    }

    fn check_writable(&self) -> io::Result<()> {
        if self.access == Access::Read {
            Err(io::ErrorKind::ReadOnlyFilesystem.into())
        } else {
            Ok(())
        }
    }
}

impl Disk for FileDisk {
    fn read(&self, name: FileName, first_block: u64, blocks: usize) -> io::Result<Bytes> {
        self.find(name)?
            .map_or(Ok(Bytes::new()), |file| file.read(first_block, blocks))
    }

    fn prefetch(&self, name: FileName, block: u64) {
        // Skip the usual check that the handle still refers to the named file. The check needs a
        // system call, and a stale handle only wastes a prefetch hint.
        let open = self.handles.lock().get(&name).map(|(file, _)| file.clone());
        if let Some(file) = open.or_else(|| self.find(name).ok()?)
            && let Some(buffered) = file.buffered(&self.directory, name)
        {
            buffered.prefetch(block);
        }
    }

    fn read_buffered(&self, name: FileName, block: u64) -> Option<Bytes> {
        self.find(name)
            .ok()??
            .buffered(&self.directory, name)?
            .read(block)
    }

    fn write(&self, name: FileName, first_block: u64, blocks: &[Bytes]) -> io::Result<()> {
        self.check_writable()?;
        // Reuse a recycled file only for a table that is written from its start. A table that is
        // fetched from peers is written out of order, and the blocks that have not arrived yet must
        // read as zeros, not as the old table's bytes.
        if let (FileName::Table(table), 0) = (name, first_block) {
            self.recycled.reuse(&self.directory, table);
        }
        let write = || self.write_file(name, first_block, blocks);
        match name {
            FileName::Table(_) => write(),
            _ => self
                .ballast
                .write_or_release(blocks.len() * BLOCK_SIZE, write),
        }
    }

    fn flush(&self, name: FileName) -> io::Result<()> {
        self.check_writable()?;
        match self.find(name)? {
            Some(file) => {
                file.with_flush_lock(|| self.unflushed.flush(name, || file.flush(&self.directory)))
            }
            None => self.unflushed.flush(name, || Ok(())),
        }
    }

    fn remove(&self, name: FileName) -> io::Result<()> {
        self.check_writable()?;
        let Some(file) = self.find(name)? else {
            return Ok(());
        };
        let set_aside = |&table: &TableName| {
            self.directory
                .rename(&name.to_string(), &RecycledFiles::name(table))
                .is_ok()
        };
        let recycled = if let FileName::Table(table) = name {
            Some(table).filter(set_aside)
        } else {
            None
        };
        let mut unlinked = None;
        if recycled.is_none() {
            unlinked = self
                .directory
                .open(&name.to_string(), rustix::fs::OFlags::RDWR)
                .ok();
            self.directory.unlink(&name.to_string())?;
        }
        self.forget(name, &file);
        self.unflushed.discard(name);
        match (recycled, Arc::into_inner(file)) {
            (Some(table), Some(_)) => self.recycled.keep(&self.directory, table),
            // Delete the file instead of recycling it. Another thread still has the file open, and
            // could otherwise write into the table that reused it.
            (Some(table), None) => recycled_files::discard(&self.directory, table)?,
            (None, Some(_)) => unlinked
                .iter()
                .try_for_each(recycled_files::free_gradually)?,
            (None, None) => {}
        }
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<FileName>> {
        let cannot_list = |error: io::Error| {
            io::Error::new(error.kind(), format!("cannot list the files: {error}"))
        };
        let names = self.directory.names().map_err(cannot_list)?;
        let mut files: Vec<_> = names.iter().filter_map(|name| name.parse().ok()).collect();
        files.sort();
        Ok(files)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.directory.free_bytes()
    }
}

#[cfg(test)]
mod tests;

/// Starts the thread that keeps the ballast full, and deletes recycled files before they can fill
/// the disk.
pub(crate) fn spawn_space_keeper(disk: Arc<FileDisk>, reserve_bytes: u64) -> io::Result<()> {
    let keep_space = move || {
        loop {
            disk.manage_free_space(reserve_bytes);
            std::thread::sleep(SPACE_CHECK_PERIOD);
        }
    };
    std::thread::Builder::new()
        .name("space-keeper".into())
        .spawn(keep_space)
        .map(drop)
}
