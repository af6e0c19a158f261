//! [`FileDisk`], the implementation of the store's [`Disk`] trait on a directory of real files.
//!
//! Reads and writes use direct I/O where the file system allows it, because a scrub that read the
//! page cache would not check the device. Only [look-ups and merges](page_cache) use it. An
//! accident or an operator may delete or replace a file while the replica runs, so every call first
//! checks that the file's name still refers to the open descriptor.

mod ballast;
mod directory;
mod file;
mod overflow;
mod page_cache;
mod prezero;
mod recycled_files;
mod ring;
mod space;
mod unflushed;
pub(crate) mod unhurried;
pub(crate) mod usage;
mod watermark;
mod writer;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io;
use std::io::Read;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use mendlog_store::{BLOCK_SIZE, Disk, FileName, TableName};
use parking_lot::Mutex;
use rustix::fs::OFlags;
use rustix::process::{Resource, getrlimit};

use ballast::Ballast;
use directory::Directory;
pub use directory::DirectoryError;
use file::{Access, OpenFile, RingFile};
use page_cache::{BufferedFile, WriteThrough};
pub(crate) use recycled_files::RecycledFiles;
use space::Space;
use unflushed::Unflushed;
use usage::{Data, DiskUsage};

use crate::config::{DESCRIPTORS_PER_DATA_FILE, MAX_OPEN_DATA_FILES, SPACE_CHECK_PERIOD};
use crate::receipt_key::RECEIPT_KEY_FILE;

/// The files in which the level 3 release keeps a copy of the deny list.
pub(crate) const LAST_DENY_LIST_FILES: [&str; 2] = ["last-deny-list", "last-deny-list.new"];

/// The file in a data directory that lists the stores with which its replica last ran.
pub const ARCHIVE_URLS_FILE: &str = "archive-urls";

/// The file in a data directory that holds the path of its machine's watermark file.
pub const WATERMARK_PATH_FILE: &str = "watermark-path";
pub use watermark::read_watermark_file;
pub(crate) use writer::Writer;
pub use writer::{IoInUse, IoMode};

/// A replica's data directory, as a [`Disk`].
pub struct FileDisk {
    directory: Directory,
    access: Access,
    /// The cache of open files, each with the time of its last use.
    handles: Mutex<BTreeMap<FileName, (Arc<OpenFile>, Instant)>>,
    unflushed: Unflushed,
    recycled: RecycledFiles,
    ballast: Ballast,
    space: Space,
    usage: Arc<DiskUsage>,
    write_through: WriteThrough,
    /// Whether this process has written a superblock. Until then the directory may be the wrong
    /// one, and no other file is made in it.
    is_own: AtomicBool,
    /// How many files `handles` may hold, unless more are in use.
    max_open: usize,
}

/// How a write reaches the device.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Route {
    Direct,
    PageCache,
}

/// What a path names, compared with the directory that a [`FileDisk`] has open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AtPath {
    /// The same directory.
    Same,
    /// Another directory, which holds a replica's files.
    OtherReplica,
    /// Nothing, or a directory without a replica's files.
    Nothing,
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
                    && !name.starts_with(ARCHIVE_URLS_FILE)
                    && !name.starts_with(WATERMARK_PATH_FILE)
                    && name != ballast::FILE
                    && name != overflow::FILE
                    && !LAST_DENY_LIST_FILES.contains(&name.as_str())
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

    /// Opens for writing a directory that the caller has [open and locked](Self::open_stopped).
    pub fn reopen_stopped(path: &Path) -> io::Result<Self> {
        Ok(Self::new(Directory::find(path)?, Access::Write))
    }

    /// Opens a directory read-only without locking it. A running replica may be changing it.
    pub fn peek(path: &Path) -> Result<Self, DirectoryError> {
        Ok(Self::new(
            Directory::find(path)?.refuse_old_format()?,
            Access::Read,
        ))
    }

    fn new(directory: Directory, access: Access) -> Self {
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let max_open = (descriptors / DESCRIPTORS_PER_DATA_FILE).min(MAX_OPEN_DATA_FILES as u64);
        Self {
            max_open: max_open as usize,
            space: Space::default(),
            usage: Arc::default(),
            write_through: WriteThrough::default(),
            directory,
            access,
            handles: Mutex::default(),
            unflushed: Unflushed::default(),
            recycled: RecycledFiles::default(),
            ballast: Ballast::default(),
            is_own: AtomicBool::new(false),
        }
    }

    /// Keeps at most this many idle files open, for a process that opens many directories.
    pub fn keeping_open(mut self, files: usize) -> Self {
        self.max_open = files;
        self
    }

    /// Whether the directory holds recycled table files. [`list`](Disk::list) omits them, but they
    /// show that a replica has used the directory.
    pub fn has_recycled_files(&self) -> bool {
        !self.recycled.is_empty()
    }

    /// A descriptor of the directory, for files that are not the store's.
    pub(crate) fn directory(&self) -> io::Result<std::fs::File> {
        self.directory.reopen()
    }

    /// Finds out what `path` names now. A disk that is mounted there hides the open directory.
    pub(crate) fn at_path(&self, path: &Path) -> io::Result<AtPath> {
        let found = match Directory::find(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(AtPath::Nothing),
            found => found?,
        };
        let is_replicas = |name: &String| name.parse::<FileName>().is_ok();
        Ok(if self.directory.is_same_as(&found)? {
            AtPath::Same
        } else if found.names()?.iter().any(is_replicas) {
            AtPath::OtherReplica
        } else {
            AtPath::Nothing
        })
    }

    /// Allocates the ballast and the overflow area, and deletes recycled files if free space is
    /// getting close to `reserve_bytes`.
    pub(crate) fn manage_free_space(&self, reserve_bytes: u64) {
        self.space.probe(&self.directory);
        let Ok(free) = self.free_bytes() else {
            return;
        };
        if self.is_own.load(Relaxed) {
            let total = self.directory.total_bytes();
            let taken =
                overflow::allocate(&self.directory, total, free, reserve_bytes).unwrap_or(0);
            self.ballast
                .top_up(&self.directory, free - taken, reserve_bytes)
                .ok();
        }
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
            let opened = match OpenFile::open(&self.directory, name, access) {
                Err(error) if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)) => {
                    self.close_idle_files(0);
                    OpenFile::open(&self.directory, name, access)
                }
                opened => opened,
            };
            let Some(file) = opened? else {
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

    /// Caches an open file, and first makes room for it.
    fn remember(&self, name: FileName, file: OpenFile) {
        self.close_idle_files(self.max_open.saturating_sub(1));
        self.handles
            .lock()
            .entry(name)
            .or_insert_with(|| (Arc::new(file), Instant::now()));
    }

    /// Closes the idle files that were used least recently, until at most `keep` files are open.
    fn close_idle_files(&self, keep: usize) {
        let mut handles = self.handles.lock();
        let mut evicted = Vec::new();
        while handles.len() > keep {
            // Never close a file with unflushed writes: the kernel reports a write-back error only to
            // descriptors that were open at the time.
            let idle = handles.iter().filter(|&(&name, (file, _))| {
                Arc::strong_count(file) == 1 && !self.unflushed.has(name)
            });
            let Some((&oldest, _)) = idle.min_by_key(|(_, (_, used))| *used) else {
                break;
            };
            evicted.push(handles.remove(&oldest));
        }
        // Release the lock before closing the evicted files, because closing can block.
        drop(handles);
        drop(evicted);
    }

    fn write_by(
        &self,
        route: Route,
        name: FileName,
        first_block: u64,
        blocks: &[Bytes],
    ) -> io::Result<()> {
        self.check_writable()?;
        // Reuse a recycled file only for a table that is written from its start. A table that is
        // fetched from peers is written out of order, and the blocks that have not arrived yet must
        // read as zeros, not as the old table's bytes.
        if let (FileName::Table(table), 0) = (name, first_block) {
            self.recycled.reuse(&self.directory, table);
        }
        if name == FileName::SpareSuperblock {
            self.is_own.store(true, Relaxed);
        }
        let write = || {
            self.space
                .observe(self.write_file(route, name, first_block, blocks))
        };
        match name {
            FileName::Table(_) | FileName::Statements { .. } => write(),
            _ => self
                .ballast
                .write_or_release(&self.directory, blocks.len() * BLOCK_SIZE, write),
        }
    }

    fn write_file(
        &self,
        route: Route,
        name: FileName,
        first_block: u64,
        blocks: &[Bytes],
    ) -> io::Result<()> {
        let file = self
            .handle(name, Access::Create)?
            .ok_or(io::ErrorKind::NotFound)?;
        // Record the write before it starts, so that if it is lost while in progress, this thread's
        // next flush fails. Record it again afterwards, in case a concurrent flush cleared the
        // first record.
        self.unflushed.record_write(name);
        let cached = (route == Route::PageCache)
            .then(|| file.reopen(&self.directory, name, OFlags::WRONLY))
            .flatten();
        let zeros = self.usage.while_busy(|| match cached {
            Some(cached) => file.write_through(&cached, first_block, blocks).map(|()| 0),
            None => file.write(first_block, blocks),
        })?;
        self.usage.written.add(name, blocks.len() * BLOCK_SIZE);
        self.usage.written.add(Data::Zeros, zeros);
        self.unflushed.record_write(name);
        Ok(())
    }

    /// Gives a hint about a file's blocks, if the file can be read through the page cache.
    fn hint(&self, name: FileName, give: impl FnOnce(&BufferedFile)) {
        // Skip the usual check that the handle still refers to the named file. The check needs a
        // system call, and a stale handle only wastes a prefetch hint.
        let open = self.handles.lock().get(&name).map(|(file, _)| file.clone());
        if let Some(file) = open.or_else(|| self.find(name).ok()?)
            && let Some(buffered) = file.buffered(&self.directory, name)
        {
            give(buffered);
        }
    }

    /// The totals of this disk's use.
    pub(crate) fn usage(&self) -> Arc<DiskUsage> {
        self.usage.clone()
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
        let Some(file) = self.find(name)? else {
            return Ok(Bytes::new());
        };
        let bytes = self.usage.while_busy(|| file.read(first_block, blocks))?;
        self.usage.read.add(name, bytes.len());
        Ok(bytes)
    }

    fn prefetch(&self, name: FileName, block: u64) {
        self.hint(name, |file| file.prefetch(block));
    }

    fn prefetch_with_neighbors(&self, name: FileName, block: u64) {
        self.hint(name, |file| file.prefetch_with_neighbors(block));
    }

    fn read_buffered(&self, name: FileName, block: u64) -> Option<Bytes> {
        self.write_through.count_read();
        self.find(name)
            .ok()??
            .buffered(&self.directory, name)?
            .read(block, 1)
    }

    fn read_back(&self, name: FileName, first_block: u64, blocks: usize) -> Option<Bytes> {
        let file = self.find(name).ok()?.filter(|it| it.is_written_through())?;
        let buffered = file.buffered(&self.directory, name)?;
        unhurried::in_turn(|| buffered.read(first_block, blocks))
    }

    fn write(&self, name: FileName, first_block: u64, blocks: &[Bytes]) -> io::Result<()> {
        self.write_by(Route::Direct, name, first_block, blocks)
    }

    fn write_table(
        &self,
        name: FileName,
        first_block: u64,
        blocks: &[Bytes],
        will_be_merged: bool,
    ) -> io::Result<()> {
        let is_wanted = will_be_merged || self.write_through.take(name, blocks.len());
        let route = if is_wanted {
            Route::PageCache
        } else {
            Route::Direct
        };
        self.write_by(route, name, first_block, blocks)
    }

    fn flush(&self, name: FileName) -> io::Result<()> {
        self.check_writable()?;
        let result = match self.find(name)? {
            Some(file) => {
                let flush = || self.usage.while_busy(|| file.flush(&self.directory));
                file.with_flush_lock(|| self.unflushed.flush(name, flush))
            }
            None => self.unflushed.flush(name, || Ok(())),
        };
        self.space.observe(result)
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
            unlinked = self.directory.open(&name.to_string(), OFlags::RDWR).ok();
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
        self.space.free_bytes(&self.directory)
    }

    fn write_overflow(&self, blocks: &[(u64, Bytes)]) -> io::Result<()> {
        self.check_writable()?;
        let write = || overflow::write(&self.directory, blocks);
        self.ballast
            .write_or_release(&self.directory, blocks.len() * BLOCK_SIZE, write)
    }

    fn read_overflow(&self, index: u64) -> Option<Bytes> {
        self.try_read_overflow(index).ok()?
    }

    fn overflow_places(&self) -> u64 {
        overflow::places(&self.directory)
    }

    fn try_read_overflow(&self, index: u64) -> io::Result<Option<Bytes>> {
        overflow::read(&self.directory, index)
    }

    fn read_watermark_file(&self) -> io::Result<Vec<u8>> {
        let read = || {
            let mut note = self.directory.open(WATERMARK_PATH_FILE, OFlags::RDONLY)?;
            let mut path = Vec::new();
            note.read_to_end(&mut path)?;
            read_watermark_file(OsString::from_vec(path).as_ref())
        };
        read().or_else(|error| match error.kind() {
            // The last two mean that the note is damaged, and holds no path.
            io::ErrorKind::NotFound
            | io::ErrorKind::InvalidInput
            | io::ErrorKind::InvalidFilename => Ok(Vec::new()),
            kind => {
                let text =
                    format!("cannot read the file that {WATERMARK_PATH_FILE} names: {error}");
                Err(io::Error::new(kind, text))
            }
        })
    }
}

#[cfg(test)]
mod tests;

/// Starts the thread that keeps the ballast full, and deletes recycled files before they can fill
/// the disk.
pub(crate) fn spawn_space_keeper(disk: Arc<FileDisk>, reserve_bytes: u64) -> io::Result<()> {
    disk.space.set_reserve(reserve_bytes);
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
