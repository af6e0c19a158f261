//! A directory as a bucket: each object is a file, and its key is its path.
//!
//! A put writes and flushes a temporary file, renames it into place and flushes the directories
//! above it. So after a power cut an object is either complete or absent, and any number of
//! processes may share the directory. The directory may be on a network file system that hangs, so
//! calls run on helper threads, and the caller stops waiting after a timeout.
//!
//! Callers take a listed object for stored. Its writer may have died before the flush, or that flush
//! may have failed, so a listing flushes what it reads.

use std::collections::HashSet;
use std::fs::{self, DirBuilder, File, Permissions};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use mendlog_archive::{Bucket, BucketError, Outage, OutageCause, PutMode, Task};
use parking_lot::Mutex;
use rustix::fs::{Advice, CWD, RenameFlags};
use rustix::io::Errno;
use tokio::sync::Semaphore;

use super::{Call, Caller, IfAbsent, unreachable};
use crate::threads::{ThreadPriority, release_pages_if_due};

/// The subdirectory of the store's root for temporary files that are still being written.
const INCOMING: &str = ".incoming";

/// The permissions of the archive's files. The archive holds every payment, so only the owner and
/// the group may read it.
const FILE_MODE: u32 = 0o640;
const DIRECTORY_MODE: u32 = 0o750;

/// The mode bits of a root that replicas with different user IDs share: its group may write to it,
/// and owns what is made in it.
const SHARED_ROOT: u32 = 0o2070;
const SHARED_DIRECTORY_MODE: u32 = 0o2770;

/// A temporary file older than this is assumed to have been left by a process that died, and is
/// deleted.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);

/// The most file operations that may run at once, each on a helper thread. This bounds the threads
/// and the memory that a hung file system can tie up.
const MAX_CALLS: usize = 32;

/// The most directories that are remembered as already flushed. When the limit is reached they are
/// all forgotten, which costs little, because new objects go only into the newest few directories.
const MAX_FLUSHED_DIRECTORIES: usize = 1024;

/// The most bytes read from one file. It exceeds the size of any real object, and keeps a huge
/// unrelated file from being read into memory.
const MAX_OBJECT_BYTES: u64 = 8 << 20;

pub(super) struct DirectoryBucket {
    name: String,
    files: Arc<Files>,
    calls: Arc<Semaphore>,
    caller: Caller,
}

/// The blocking file operations, which the helper threads run.
struct Files {
    root: PathBuf,
    /// Whether the root directory may be created if it is missing. This is cleared once the root
    /// has been seen, after which a missing root is an outage.
    may_create_root: AtomicBool,
    /// Whether this process has already looked for abandoned temporary files to delete.
    is_swept: AtomicBool,
    /// Directories whose entries in their parents, all the way up to the root, have been flushed.
    flushed: Mutex<HashSet<PathBuf>>,
    /// Digests of the directories that a listing has flushed, as they were then.
    listed: Mutex<HashSet<u64>>,
    /// Flushes a directory of objects. Tests make it fail.
    flush: fn(&Path) -> io::Result<()>,
}

impl DirectoryBucket {
    pub fn new(name: String, root: PathBuf, if_absent: IfAbsent, caller: Caller) -> Self {
        Self {
            name,
            files: Arc::new(Files::new(root, if_absent)),
            calls: Arc::new(Semaphore::new(MAX_CALLS)),
            caller,
        }
    }

    fn run<T: Send + 'static>(
        &self,
        kind: Call,
        bytes: u64,
        operation: impl FnOnce(&Files) -> Result<T, BucketError> + Send + 'static,
    ) -> Result<T, BucketError> {
        let files = self.files.clone();
        self.caller.wait(kind, bytes, async {
            let permit = self.calls.clone().acquire_owned().await;
            let helper = tokio::task::spawn_blocking(move || {
                let _permit = permit;
                release_pages_if_due(ThreadPriority::Archive);
                operation(&files)
            });
            helper
                .await
                .map_err(|error| unreachable(error.to_string()))?
        })
    }
}

impl Bucket for DirectoryBucket {
    fn name(&self) -> &str {
        &self.name
    }

    fn run_concurrently(&self, tasks: Vec<Task<'_>>) {
        // Any more would only wait for their turn.
        super::run_on_threads(tasks, MAX_CALLS);
    }

    fn put(&self, key: &str, bytes: Bytes, mode: PutMode) -> Result<(), BucketError> {
        let path = self.files.root.join(key);
        self.run(Call::Put, bytes.len() as u64, move |files| {
            match files.put(&path, &bytes, mode).map_err(outage)? {
                Stored::Now => Ok(()),
                Stored::Already => Err(BucketError::AlreadyExists),
            }
        })
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let path = self.files.root.join(key);
        let bytes = range
            .as_ref()
            .map_or(0, |range| range.end.saturating_sub(range.start));
        self.run(Call::Get, bytes, move |files| {
            let result = read(&path, range.unwrap_or(0..MAX_OBJECT_BYTES));
            files.check_root().map_err(outage)?;
            match result {
                Err(error) if error.kind() == ErrorKind::NotFound => Err(BucketError::NotFound),
                Err(error) if is_about_the_machine(&error) => Err(outage(error)),
                result => {
                    result.map_err(|error| BucketError::Unreadable(outage(error).into_outage()))
                }
            }
        })
    }

    fn list(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<String>, BucketError> {
        let prefix = prefix.to_owned();
        let after = after.to_owned();
        self.run(Call::List, 0, move |files| {
            let mut keys = Vec::new();
            files
                .list(&prefix, &after, limit, &mut keys)
                .map_err(outage)?;
            files.check_root().map_err(outage)?;
            Ok(keys)
        })
    }
}

enum Stored {
    Now,
    Already,
}

impl Files {
    fn new(root: PathBuf, if_absent: IfAbsent) -> Self {
        Self {
            root,
            may_create_root: AtomicBool::new(if_absent == IfAbsent::Create),
            is_swept: AtomicBool::new(false),
            flushed: Mutex::default(),
            listed: Mutex::default(),
            flush: flush_directory,
        }
    }

    /// Returns whether the root exists. Fails if the root should exist and does not.
    fn check_root(&self) -> io::Result<bool> {
        match fs::metadata(&self.root) {
            Ok(found) if found.is_dir() => {
                self.may_create_root.store(false, Ordering::Relaxed);
                Ok(true)
            }
            Ok(_) => Err(ErrorKind::NotADirectory.into()),
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            Err(_) if self.may_create_root.load(Ordering::Relaxed) => Ok(false),
            Err(_) => Err(io::Error::other(
                "the directory does not exist; mount it, or create it if it is to be an empty store",
            )),
        }
    }

    fn put(&self, path: &Path, bytes: &[u8], mode: PutMode) -> io::Result<Stored> {
        if !self.check_root()? {
            let mut builder = DirBuilder::new();
            builder
                .recursive(true)
                .mode(DIRECTORY_MODE)
                .create(&self.root)?;
        }
        let directory = path.parent().unwrap_or(&self.root);
        self.create_durable_directory(directory)?;
        let stored = if mode == PutMode::Create && path.exists() {
            Stored::Already
        } else {
            let temporary = self.temporary_path()?;
            let stored = write_flushed(&temporary, bytes)
                .inspect(|()| self.share_with_group(&temporary, FILE_MODE))
                .and_then(|()| move_into_place(&temporary, path, mode));
            fs::remove_file(&temporary).ok();
            stored?
        };
        // Flush the directory even if the file already existed, because the process that wrote the
        // file may have died before flushing.
        (self.flush)(directory)?;
        Ok(stored)
    }

    /// Flushes the names that lead to the root on its file system. Whoever made them may have died or
    /// failed before its flush.
    fn flush_above_root(&self) -> io::Result<()> {
        let root = fs::canonicalize(&self.root)?;
        let device = fs::metadata(&root)?.dev();
        for parent in root.ancestors().skip(1) {
            if fs::metadata(parent)?.dev() != device {
                break;
            }
            match (self.flush)(parent) {
                // The operator made what is in a directory that this user may not read.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
                result => result?,
            }
        }
        Ok(())
    }

    fn create_durable_directory(&self, directory: &Path) -> io::Result<()> {
        if self.flushed.lock().contains(directory) && directory.is_dir() {
            return Ok(());
        }
        // Create one level of directories at a time, and never the root itself. A root that has
        // just vanished must cause an error, and not be recreated empty.
        if let Some(parent) = directory.parent().filter(|_| directory != self.root) {
            self.create_durable_directory(parent)?;
            self.create_directory(directory)?;
            flush_directory(parent)?;
        } else {
            self.flush_above_root()?;
        }
        let mut flushed = self.flushed.lock();
        if flushed.len() >= MAX_FLUSHED_DIRECTORIES {
            flushed.clear();
        }
        flushed.insert(directory.to_owned());
        Ok(())
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        match DirBuilder::new().mode(DIRECTORY_MODE).create(path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            result => result?,
        }
        // Also for a directory that exists, since the process that made it may have died just then.
        self.share_with_group(path, SHARED_DIRECTORY_MODE);
        Ok(())
    }

    /// Gives `path` this mode whatever the umask, if the root is [shared](SHARED_ROOT). That fails
    /// for another user's path, which that user has already shared.
    fn share_with_group(&self, path: &Path, mode: u32) {
        if fs::metadata(&self.root)
            .is_ok_and(|it| it.permissions().mode() & SHARED_ROOT == SHARED_ROOT)
        {
            fs::set_permissions(path, Permissions::from_mode(mode)).ok();
        }
    }

    fn temporary_path(&self) -> io::Result<PathBuf> {
        let incoming = self.root.join(INCOMING);
        self.create_directory(&incoming)?;
        if !self.is_swept.swap(true, Ordering::Relaxed) {
            for entry in fs::read_dir(&incoming)?.flatten() {
                let age = entry
                    .metadata()
                    .and_then(|it| it.modified())
                    .ok()
                    .and_then(|at| at.elapsed().ok());
                if age.is_some_and(|age| age > ABANDONED_AFTER) {
                    fs::remove_file(entry.path()).ok();
                }
            }
        }
        Ok(incoming.join(format!("{:016x}", getrandom::u64()?)))
    }

    /// Makes the names that were just read from a directory durable, unless they already are.
    fn flush_listed(&self, directory: &Path, children: &[String]) -> io::Result<()> {
        // A put flushes a directory's name before it stores anything there.
        if children.iter().all(|it| it.ends_with('/')) {
            return Ok(());
        }
        let state = (children, fs::metadata(directory)?.modified()?);
        let digest = BuildHasherDefault::<DefaultHasher>::default().hash_one(state);
        if self.listed.lock().contains(&digest) {
            return Ok(());
        }
        match (self.flush)(directory) {
            // Media that can never be written have no flush, and need none.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => {}
            // A read-only mount flushes without error, unless a failure made it read-only.
            Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem => {
                let detail = "its file system has failed and gone read-only, and may list objects that it never stored; mount it again";
                return Err(io::Error::new(error.kind(), detail));
            }
            result => result?,
        }
        let mut listed = self.listed.lock();
        if listed.len() >= MAX_FLUSHED_DIRECTORIES {
            listed.clear();
        }
        listed.insert(digest);
        Ok(())
    }

    /// Adds the keys under `prefix` that are greater than `after`, in order, until there are
    /// `limit`.
    fn list(
        &self,
        prefix: &str,
        after: &str,
        limit: usize,
        keys: &mut Vec<String>,
    ) -> io::Result<()> {
        let directory = self.root.join(prefix);
        let entries = match fs::read_dir(&directory) {
            Ok(entries) => entries,
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            Err(error) => {
                let detail = format!("cannot list {}: {error}", directory.display());
                return Err(io::Error::new(error.kind(), detail));
            }
        };
        // What cannot be the archive's, such as `lost+found`, hides nothing if it cannot be read.
        let is_stray = |child: &str| {
            prefix.is_empty() && !mendlog_archive::is_archive_key(child)
                || child.ends_with("/lost+found/")
        };
        let mut children = Vec::new();
        for entry in entries {
            let entry = entry?;
            let Ok(name) = entry.file_name().into_string() else {
                continue;
            };
            if name.starts_with('.') {
                continue;
            }
            let subdirectory = format!("{prefix}{name}/");
            match is_directory(&entry) {
                Ok(true) => children.push(subdirectory),
                Ok(false) => children.push(format!("{prefix}{name}")),
                Err(_) if is_stray(&subdirectory) => {}
                Err(error) => return Err(error),
            }
        }
        children.sort_unstable();
        self.flush_listed(&directory, &children)?;
        for child in children {
            if keys.len() >= limit {
                break;
            }
            if !child.ends_with('/') {
                keys.extend(Some(child).filter(|key| key.as_str() > after));
            } else if child.as_str() > after || after.starts_with(&child) {
                match self.list(&child, after, limit, keys) {
                    Err(_) if is_stray(&child) => {}
                    result => result?,
                }
            }
        }
        Ok(())
    }
}

/// Whether `entry` is a directory or a link to one. Puts and gets follow links, so a listing that
/// did not would hide objects. A link to nothing is an error, since its volume may be unmounted.
fn is_directory(entry: &fs::DirEntry) -> io::Result<bool> {
    let file_type = entry.file_type()?;
    if !file_type.is_symlink() {
        return Ok(file_type.is_dir());
    }
    match fs::metadata(entry.path()) {
        Ok(target) => Ok(target.is_dir()),
        // A loop of links hides nothing. It is listed as an object, which cannot be read.
        Err(error) if Errno::from_io_error(&error) == Some(Errno::LOOP) => Ok(false),
        Err(error) => {
            let detail = format!("cannot follow {}: {error}", entry.path().display());
            Err(io::Error::new(error.kind(), detail))
        }
    }
}

fn flush_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

fn write_flushed(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::options()
        .write(true)
        .create_new(true)
        .mode(FILE_MODE)
        .open(path)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    // Drop the file from the page cache, so that a read-back comes from the device, and archive
    // objects do not evict the replica's own data.
    rustix::fs::fadvise(&file, 0, None, Advice::DontNeed).ok();
    Ok(())
}

fn move_into_place(temporary: &Path, path: &Path, mode: PutMode) -> io::Result<Stored> {
    if mode == PutMode::Overwrite {
        return fs::rename(temporary, path).map(|()| Stored::Now);
    }
    let moved = match rustix::fs::renameat_with(CWD, temporary, CWD, path, RenameFlags::NOREPLACE) {
        // NFS does not support a rename that refuses to overwrite. A hard link also fails if the
        // target exists.
        Err(Errno::INVAL | Errno::NOSYS | Errno::OPNOTSUPP) => {
            fs::hard_link(temporary, path).map_err(explain_failed_link)
        }
        renamed => renamed.map_err(io::Error::from),
    };
    match moved {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(Stored::Already),
        moved => moved.map(|()| Stored::Now),
    }
}

/// Says so if a link to this process's own file may have failed because the file system has no hard
/// links. Some report that as a lack of permission, and some as an I/O error.
fn explain_failed_link(error: io::Error) -> io::Error {
    let kind = match Errno::from_io_error(&error) {
        Some(Errno::PERM | Errno::NOSYS | Errno::OPNOTSUPP | Errno::MLINK) => {
            ErrorKind::Unsupported
        }
        Some(Errno::IO) => error.kind(),
        _ => return error,
    };
    let detail = format!(
        "its file system has no exclusive renames, and a hard link fails too: {error}; a store needs one of \
         them, which most mounts of object stores lack, so reach those by s3://"
    );
    io::Error::new(kind, detail)
}

fn read(path: &Path, range: Range<u64>) -> io::Result<Bytes> {
    let mut file = File::open(path)?;
    let length = range
        .end
        .min(file.metadata()?.len())
        .saturating_sub(range.start)
        .min(MAX_OBJECT_BYTES);
    let mut bytes = Vec::with_capacity(length as usize);
    file.seek(SeekFrom::Start(range.start))?;
    file.take(length).read_to_end(&mut bytes)?;
    Ok(bytes.into())
}

/// Whether a read failed for lack of a resource or of a connection, and so says nothing of its file.
fn is_about_the_machine(error: &io::Error) -> bool {
    use rustix::io::Errno;
    const CAUSES: [Errno; 12] = [
        Errno::AGAIN,
        Errno::BUSY,
        Errno::INTR,
        Errno::MFILE,
        Errno::NFILE,
        Errno::NOMEM,
        Errno::NOBUFS,
        Errno::NOTCONN,
        Errno::CONNABORTED,
        Errno::CONNRESET,
        Errno::HOSTDOWN,
        Errno::HOSTUNREACH,
    ];
    Errno::from_io_error(error).is_some_and(|it| CAUSES.contains(&it))
}

fn outage(error: io::Error) -> BucketError {
    let cause = match error.kind() {
        ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem | ErrorKind::Unsupported => {
            OutageCause::Refused
        }
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => OutageCause::Full,
        ErrorKind::WouldBlock | ErrorKind::ResourceBusy => OutageCause::Throttled,
        _ => OutageCause::Unreachable,
    };
    Outage::new(cause, error.to_string()).into()
}

#[cfg(test)]
mod tests {
    use mendlog_archive::MemoryBucket;

    use super::*;
    use crate::archive::ArchiveUrl;

    fn open(path: &Path, if_absent: IfAbsent) -> Arc<dyn Bucket> {
        ArchiveUrl::spell_directory(path)
            .parse::<ArchiveUrl>()
            .unwrap()
            .open(if_absent)
            .unwrap()
    }

    #[test]
    fn a_file_system_without_hard_links_is_not_blamed_on_permissions() {
        let said = |errno: Errno| outage(explain_failed_link(errno.into())).to_string();
        for errno in [Errno::PERM, Errno::NOSYS, Errno::OPNOTSUPP] {
            assert!(said(errno).starts_with("refused: its file system has no"));
        }
        assert!(said(Errno::IO).starts_with("unreachable: its file system has no"));
        assert!(said(Errno::ACCESS).contains("Permission denied"));
    }

    #[test]
    fn the_group_may_write_below_a_root_only_if_the_root_is_shared() {
        for (root, expected) in [(0o2770, 0o020), (0o750, 0)] {
            let scratch = tempfile::tempdir().unwrap();
            fs::set_permissions(&scratch, Permissions::from_mode(root)).unwrap();
            let store = open(scratch.path(), IfAbsent::Fail);
            store.put("a/b/c", Bytes::new(), PutMode::Create).unwrap();
            for name in ["a", "a/b", INCOMING] {
                let found = fs::metadata(scratch.path().join(name)).unwrap();
                assert_eq!(found.permissions().mode() & 0o027, expected, "{name}");
            }
        }
    }

    #[test]
    fn a_file_that_cannot_be_read_is_not_an_outage_of_the_directory() {
        let scratch = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("key", scratch.path().join("key")).unwrap();
        let store = open(scratch.path(), IfAbsent::Fail);
        assert!(matches!(
            store.get("key", None),
            Err(BucketError::Unreadable(_))
        ));
        let put = |mode| store.put("key", "new".into(), mode);
        assert_eq!(put(PutMode::Create), Err(BucketError::AlreadyExists));
        put(PutMode::Overwrite).unwrap();
        assert_eq!(store.get("key", None).unwrap(), "new");
    }

    #[test]
    fn a_listing_follows_a_linked_directory_and_fails_while_its_target_is_gone() {
        let scratch = tempfile::tempdir().unwrap();
        let root = scratch.path().join("store");
        let volume = scratch.path().join("volume");
        let store = open(&root, IfAbsent::Create);
        store.put("log/0/a", "a".into(), PutMode::Create).unwrap();
        fs::rename(root.join("log/0"), &volume).unwrap();
        std::os::unix::fs::symlink(&volume, root.join("log/0")).unwrap();
        assert_eq!(store.list("log/", "", 10).unwrap(), ["log/0/a"]);

        fs::remove_dir_all(&volume).unwrap();
        let error = store.list("log/", "", 10).unwrap_err();
        assert!(error.to_string().contains("log/0"), "{error}");
    }

    #[test]
    fn a_directory_answers_as_the_bucket_in_memory_does() {
        let scratch = tempfile::tempdir().unwrap();
        let real = open(&scratch.path().join("a/b"), IfAbsent::Create);
        let model = MemoryBucket::default();
        // These keys test the order of a listing: `-` and `.` sort before `/`, and digits sort
        // after it.
        let keys = ["p/a/1", "p/a-1", "p/a.b/1", "p/a0", "p/a/2/x", "q", "p/b/1"];
        for (mode, bytes) in [
            (PutMode::Create, "first"),
            (PutMode::Create, "second"),
            (PutMode::Overwrite, "3rd"),
        ] {
            for key in keys {
                assert_eq!(real.get(key, None), model.get(key, None));
                assert_eq!(
                    real.put(key, bytes.into(), mode),
                    model.put(key, bytes.into(), mode)
                );
                for range in [1..3, 2..99, 50..60] {
                    assert_eq!(
                        real.get(key, Some(range.clone())),
                        model.get(key, Some(range))
                    );
                }
            }
        }
        for after in keys.into_iter().chain(["", "p/a/", "p/a/15"]) {
            for (prefix, limit) in [("p/", 100), ("p/", 2), ("p/a/", 100), ("none/", 1)] {
                assert_eq!(
                    real.list(prefix, after, limit),
                    model.list(prefix, after, limit),
                    "{prefix} {after}"
                );
            }
        }
    }

    #[test]
    fn no_process_lists_an_object_until_its_name_has_been_flushed() {
        let root = tempfile::tempdir().unwrap();
        let process = |flush| Files {
            flush,
            ..Files::new(root.path().into(), IfAbsent::Fail)
        };
        let failing = |path: &Path| match path.ends_with("log") {
            true => Err(Errno::IO.into()),
            false => Ok(()),
        };
        let list = |files: &Files| {
            let mut keys = Vec::new();
            files.list("log/", "", 9, &mut keys).ok().map(|()| keys)
        };
        let put = |key| process(failing).put(&root.path().join(key), b"", PutMode::Create);
        assert!(put("log/a").is_err());

        assert_eq!(list(&process(failing)), None);
        assert_eq!(list(&process(|_| Err(Errno::ROFS.into()))), None);
        assert_eq!(
            list(&process(|_| Err(Errno::INVAL.into()))).unwrap(),
            ["log/a"]
        );
        let mut reader = process(flush_directory);
        assert_eq!(list(&reader).unwrap(), ["log/a"]);
        reader.flush = failing;
        assert_eq!(list(&reader).unwrap(), ["log/a"]);
        assert!(put("log/b").is_err());
        assert_eq!(list(&reader), None);
    }

    #[test]
    fn nothing_is_stored_until_the_roots_own_name_has_been_flushed() {
        let scratch = tempfile::tempdir().unwrap();
        let root = scratch.path().join("volume/stores/a");
        let mut files = Files::new(root.clone(), IfAbsent::Create);
        files.flush = |path| match path.ends_with("volume") {
            true => Err(Errno::IO.into()),
            false => Ok(()),
        };
        let object = root.join("log/a");
        for _ in 0..2 {
            assert!(files.put(&object, b"", PutMode::Create).is_err());
            assert!(root.exists() && !object.exists());
        }
        files.flush = flush_directory;
        assert!(files.put(&object, b"", PutMode::Create).is_ok());
    }

    #[test]
    fn only_the_archives_own_directories_must_be_readable() {
        let root = tempfile::tempdir().unwrap();
        let bucket = open(root.path(), IfAbsent::Fail);
        // Permissions do not bind root, so links to nothing stand for unreadable entries.
        let break_entry = |name| std::os::unix::fs::symlink("nowhere", root.path().join(name));
        fs::create_dir(root.path().join("lost+found")).unwrap();
        break_entry("lost+found/1").unwrap();
        break_entry("notes").unwrap();
        assert_eq!(bucket.list("", "", 9), Ok(Vec::new()));

        break_entry("incarnations").unwrap();
        let error = bucket.list("", "", 9).unwrap_err().to_string();
        assert!(error.contains("/incarnations"), "{error}");

        fs::remove_file(root.path().join("incarnations")).unwrap();
        fs::create_dir_all(root.path().join("incarnations/lost+found")).unwrap();
        break_entry("incarnations/lost+found/1").unwrap();
        assert_eq!(bucket.list("", "", 9), Ok(Vec::new()));
    }

    #[test]
    fn a_directory_that_has_vanished_is_an_outage_and_is_not_made_again() {
        let scratch = tempfile::tempdir().unwrap();
        let root = scratch.path().join("archive");
        assert!(matches!(
            open(&root, IfAbsent::Fail).get("key", None),
            Err(BucketError::Unavailable(_))
        ));

        let bucket = open(&root, IfAbsent::Create);
        assert_eq!(bucket.get("key", None), Err(BucketError::NotFound));
        assert!(!root.exists());
        bucket.put("key", "bytes".into(), PutMode::Create).unwrap();
        bucket.get("key", None).unwrap();
        fs::remove_dir_all(&root).unwrap();

        assert!(matches!(
            bucket.get("key", None),
            Err(BucketError::Unavailable(_))
        ));
        assert!(matches!(
            bucket.list("p/", "", 1),
            Err(BucketError::Unavailable(_))
        ));
        assert!(matches!(
            bucket.put("key", "bytes".into(), PutMode::Create),
            Err(BucketError::Unavailable(_))
        ));
        assert!(!root.exists());
    }
}
