//! A [`Disk`] that is a directory of real files.
//!
//! Reads and writes go around the page cache where the file system allows it, since a scrub that
//! reads the cache checks nothing. Only [look-ups](page_cache) use it. Files may be deleted or
//! replaced while the replica runs, by an accident or by an operator putting bytes back, so every
//! call first makes sure that its handle still has the name.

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
pub(crate) use writer::Writer;
pub use writer::{IoInUse, IoMode};

/// A full disk has tens of thousands of files, of which a few dozen are busy. Each takes up to two
/// descriptors.
const MAX_HANDLES: usize = 256;

pub struct FileDisk {
    directory: Directory,
    access: Access,
    /// Each with the time of its last use.
    handles: Mutex<BTreeMap<FileName, (Arc<OpenFile>, Instant)>>,
    unflushed: Unflushed,
    recycled: RecycledFiles,
    ballast: Ballast,
}

impl FileDisk {
    /// Takes a directory for this process alone, making it if it is absent.
    pub fn open(path: &Path) -> Result<Self, DirectoryError> {
        let mut disk = Self::new(Directory::make(path)?.lock_exclusive()?, Access::Write);
        disk.recycled = RecycledFiles::find(&disk.directory)?;
        disk.refuse_foreign()?;
        Ok(disk)
    }

    /// Fails if the directory holds something, and none of mendlog's files. It is then probably the
    /// wrong one.
    pub fn refuse_foreign(&self) -> Result<(), DirectoryError> {
        if self.list()?.is_empty()
            && let Some(stranger) = self
                .directory
                .names()?
                .into_iter()
                .find(|name| RecycledFiles::table(name).is_none())
        {
            return Err(DirectoryError::Foreign(stranger));
        }
        Ok(())
    }

    /// Reads a directory that no replica is using, and keeps any from starting on it meanwhile.
    pub fn open_stopped(path: &Path) -> Result<Self, DirectoryError> {
        Ok(Self::new(
            Directory::find(path)?.lock_shared()?,
            Access::Read,
        ))
    }

    /// Reads a directory whether or not a replica is changing it.
    pub fn peek(path: &Path) -> Result<Self, DirectoryError> {
        Ok(Self::new(Directory::find(path)?, Access::Read))
    }

    fn new(directory: Directory, access: Access) -> Self {
        Self {
            directory,
            access,
            handles: Mutex::default(),
            unflushed: Unflushed::default(),
            recycled: RecycledFiles::default(),
            ballast: Ballast::default(),
        }
    }

    /// They are in no [`list`](Disk::list), but show that a replica has lived here.
    pub fn has_spent_files(&self) -> bool {
        !self.recycled.is_empty()
    }

    /// Keeps the ballast whole, and gives back the space of spent files as far as the disk needs it
    /// to keep well clear of its reserve.
    pub(crate) fn tend_space(&self, reserve_bytes: u64) {
        let Ok(free) = self.directory.free_bytes() else {
            return;
        };
        self.ballast
            .top_up(&self.directory, free, reserve_bytes)
            .ok();
        self.recycled
            .shed(&self.directory, free.saturating_sub(reserve_bytes));
    }

    /// Opens a file for the ring, if the ring may write it. `earlier` is used again if it is the
    /// same file.
    fn open_for_ring(&self, name: FileName, earlier: Option<RingFile>) -> Option<RingFile> {
        RingFile::open(&self.directory, name, &*self.find(name).ok()??, earlier)
    }

    /// The file that has this name now, if any does.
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
            // Another thread may have opened it too. Going round again makes both use one handle.
            self.remember(name, file);
        }
    }

    /// Drops a handle whose file has lost its name, and with that whatever was written to it.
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

    fn remember(&self, name: FileName, file: OpenFile) {
        let mut handles = self.handles.lock();
        // The kernel reports a failed write-back only to handles that were open at the time.
        let idle = handles.iter().filter(|&(&name, (file, _))| {
            Arc::strong_count(file) == 1 && !self.unflushed.has(name)
        });
        let oldest = idle
            .min_by_key(|(_, (_, used))| *used)
            .map(|(&name, _)| name);
        let evicted = oldest
            .filter(|_| handles.len() >= MAX_HANDLES)
            .and_then(|name| handles.remove(&name));
        handles
            .entry(name)
            .or_insert_with(|| (Arc::new(file), Instant::now()));
        // Closing a file can block.
        drop(handles);
        drop(evicted);
    }

    fn write_file(&self, name: FileName, first_block: u64, blocks: &[Bytes]) -> io::Result<()> {
        let file = self
            .handle(name, Access::Create)?
            .ok_or(io::ErrorKind::NotFound)?;
        // Before, so that a loss during the write counts against it. After, in case a flush came
        // between.
        self.unflushed.note_write(name);
        file.write(first_block, blocks)?;
        self.unflushed.note_write(name);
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
        // A stale handle only wastes a hint, so it is not worth a system call to check.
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
        // Only for a table that is written in order. One that is fetched has gaps, which should be
        // blank.
        if let (FileName::Table(table), 0) = (name, first_block) {
            self.recycled.reuse(&self.directory, table);
        }
        let write = || self.write_file(name, first_block, blocks);
        match name {
            FileName::Table(_) => write(),
            _ => self.ballast.make_way_for(blocks.len() * BLOCK_SIZE, write),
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
        if recycled.is_none() {
            self.directory.unlink(&name.to_string())?;
        }
        self.forget(name, &file);
        self.unflushed.forgive(name);
        match (recycled, Arc::into_inner(file)) {
            (Some(table), Some(_)) => self.recycled.keep(&self.directory, table),
            // Whoever still has it open might write into the next table.
            (Some(table), None) => recycled_files::discard(&self.directory, table)?,
            (None, _) => {}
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
