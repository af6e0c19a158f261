//! Operations on the data directory itself: creating and locking it, and listing, opening, renaming
//! and removing its files. [`FileDisk`](super::FileDisk) is built on these.
//!
//! The lock is taken on the directory rather than on a lock file. It is therefore released however
//! the process ends, file corruption cannot break it, and a refused start leaves no file behind.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use mendlog_store::FORMAT_VERSION;
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, RenameFlags, StatxFlags};
use rustix::io::Errno;

use crate::config::{ASYNC_WRITES_POLL, ASYNC_WRITES_WAIT};

/// Why a data directory cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    /// Another process holds the directory's lock.
    #[error("it is in use by another process")]
    InUse,
    /// The directory holds this unrelated file and none of mendlog's, so the path is probably
    /// wrong.
    #[error("it holds {0:?}, and none of mendlog's files")]
    Foreign(String),
    /// The directory was written with an old disk format, which had other names for the superblock
    /// files.
    #[error(
        "it has format version 3 or earlier, and this mendlog reads only version {FORMAT_VERSION}"
    )]
    OldFormat,
    /// The operating system reported an error.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// An open directory. Files are looked up relative to its descriptor, so renaming the directory
/// does no harm.
pub struct Directory(File);

impl Directory {
    /// Opens an existing directory.
    pub fn find(path: &Path) -> io::Result<Self> {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        Ok(Self(rustix::fs::open(path, flags, Mode::empty())?.into()))
    }

    /// Opens a directory, first creating it and any missing parents. New directories are flushed,
    /// so they survive a power cut.
    pub fn create(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let absent = path.ancestors().take_while(|path| !path.exists()).count();
        if absent > 0 {
            fs::create_dir_all(&path)?;
        }
        for parent in path.ancestors().skip(1).take(absent) {
            Self::find(parent)?.flush()?;
        }
        // Whoever created the directory may not have flushed its parent. Errors are ignored, since
        // we may lack permission to read the parent.
        if let Some(parent) = path.parent().and_then(|parent| Self::find(parent).ok()) {
            parent.flush().ok();
        }
        Self::find(&path)
    }

    /// Fails if the directory has a superblock under the names that format version 3 used. Without
    /// this check, the directory would look like a disk that has lost its superblock, and would be
    /// overwritten.
    pub fn refuse_old_format(self) -> Result<Self, DirectoryError> {
        for name in ["record", "record-spare"] {
            if self.inode(name)?.is_some() {
                return Err(DirectoryError::OldFormat);
            }
        }
        Ok(self)
    }

    /// Locks the directory for a running replica.
    pub fn lock_exclusive(self) -> Result<Self, DirectoryError> {
        self.lock(File::try_lock)
    }

    /// Locks the directory for a reader, which keeps a replica from starting on it.
    pub fn lock_shared(self) -> Result<Self, DirectoryError> {
        self.lock(File::try_lock_shared)
    }

    /// Takes the lock, retrying for half a second. A process that was just killed keeps its lock
    /// until its last write has ended.
    fn lock(self, try_lock: fn(&File) -> Result<(), TryLockError>) -> Result<Self, DirectoryError> {
        for _ in 0..25 {
            match try_lock(&self.0) {
                Ok(()) => return self.wait_for_async_writes(),
                Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(20)),
                Err(TryLockError::Error(error)) => return Err(error.into()),
            }
        }
        Err(DirectoryError::InUse)
    }

    /// Takes a second lock, which is held for as long as the returned file is open anywhere.
    ///
    /// An io_uring write can outlive its process, and therefore outlive the directory lock. If such
    /// a write completed after the next process had started, it could overwrite newer data. So each
    /// ring holds this second lock, and the next process waits for the lock to be released.
    pub fn lock_for_async_writes(&self) -> io::Result<File> {
        let file = self.open(".", OFlags::RDONLY | OFlags::DIRECTORY)?;
        fcntl_lock(&file, libc::F_OFD_SETLK, libc::F_RDLCK)?;
        Ok(file)
    }

    /// Waits until no io_uring of an earlier process holds the lock from
    /// [`Self::lock_for_async_writes`].
    fn wait_for_async_writes(self) -> Result<Self, DirectoryError> {
        let deadline = Instant::now() + ASYNC_WRITES_WAIT;
        // An error means that the file system does not support these locks. No process can then
        // have used io_uring on this directory, so there is nothing to wait for.
        while fcntl_lock(&self.0, libc::F_OFD_GETLK, libc::F_WRLCK)
            .is_ok_and(|held| held != libc::F_UNLCK)
        {
            if Instant::now() > deadline {
                return Err(DirectoryError::InUse);
            }
            std::thread::sleep(ASYNC_WRITES_POLL);
        }
        Ok(self)
    }

    /// Another descriptor of this directory, which holds no lock.
    pub fn reopen(&self) -> io::Result<File> {
        self.open(".", OFlags::RDONLY | OFlags::DIRECTORY)
    }

    /// Whether `other` is this very directory.
    pub fn is_same_as(&self, other: &Self) -> io::Result<bool> {
        let [ours, theirs] = [self.0.metadata()?, other.0.metadata()?];
        Ok((ours.dev(), ours.ino()) == (theirs.dev(), theirs.ino()))
    }

    /// Lists the directory, leaving out `.`, `..` and `lost+found`.
    pub fn names(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in Dir::read_from(self)? {
            names.push(entry?.file_name().to_string_lossy().into_owned());
        }
        names.retain(|name| !matches!(&**name, "." | ".." | "lost+found"));
        Ok(names)
    }

    /// The inode number of the file `name`, or `None` if there is no such file.
    pub fn inode(&self, name: &str) -> io::Result<Option<u64>> {
        // Request only the inode number. Once a file's timestamps have been read, the kernel
        // updates them with finer precision at the next write, which slows that write.
        let found = match rustix::fs::statx(self, name, AtFlags::empty(), StatxFlags::INO) {
            Err(Errno::NOSYS) => {
                rustix::fs::statat(self, name, AtFlags::empty()).map(|stat| stat.st_ino)
            }
            found => found.map(|stat| stat.stx_ino),
        };
        match found {
            Err(Errno::NOENT) => Ok(None),
            found => Ok(Some(found?)),
        }
    }

    /// A file's inode number and length, or `None` if they cannot be looked up.
    pub fn inode_and_length(&self, name: &str) -> Option<(u64, u64)> {
        let fields = StatxFlags::INO | StatxFlags::SIZE;
        let stat = rustix::fs::statx(self, name, AtFlags::empty(), fields).ok()?;
        Some((stat.stx_ino, stat.stx_size))
    }

    /// Whether `name` is a symbolic link.
    pub fn is_link(&self, name: &str) -> io::Result<bool> {
        match rustix::fs::statat(self, name, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => Ok(false),
            stat => Ok(FileType::from_raw_mode(stat?.st_mode) == FileType::Symlink),
        }
    }

    /// Opens a file in the directory. A new file is writable by its owner and readable by its
    /// group.
    pub fn open(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let mode = Mode::RUSR | Mode::WUSR | Mode::RGRP;
        Ok(rustix::fs::openat(self, name, flags | OFlags::CLOEXEC, mode)?.into())
    }

    /// Renames a file. Fails if `new` exists.
    pub fn rename(&self, old: &str, new: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat_with(
            self,
            old,
            self,
            new,
            RenameFlags::NOREPLACE,
        )?)
    }

    /// Removes a file. A file that does not exist is not an error.
    pub fn unlink(&self, name: &str) -> io::Result<()> {
        match rustix::fs::unlinkat(self, name, AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(()),
            result => Ok(result?),
        }
    }

    /// Makes the creation, renaming and removal of files durable.
    pub fn flush(&self) -> io::Result<()> {
        self.0.sync_all()
    }

    /// The size of the file system, or `u64::MAX` if it reports none.
    pub fn total_bytes(&self) -> u64 {
        let space = rustix::fs::fstatvfs(self).ok().filter(|it| it.f_blocks > 0);
        space.map_or(u64::MAX, |it| it.f_blocks.saturating_mul(it.f_frsize))
    }

    /// The free space on the file system that an unprivileged user may use.
    pub fn free_bytes(&self) -> io::Result<u64> {
        Ok(free_bytes(&rustix::fs::fstatvfs(self)?))
    }
}

/// The free space of a file system that reports no size: a pebibyte, which no sum of sizes overflows.
const UNREPORTED_FREE_BYTES: u64 = 1 << 50;

/// The bytes that an unprivileged user may use. Some file systems, such as ramfs and many FUSE
/// mounts, report no blocks at all. Such a disk is full only once it refuses a write.
pub fn free_bytes(space: &rustix::fs::StatVfs) -> u64 {
    match space.f_blocks {
        0 => UNREPORTED_FREE_BYTES,
        _ => space.f_bavail.saturating_mul(space.f_frsize),
    }
}

/// Takes or tests an `fcntl` lock on a whole file. A test returns the type of the conflicting lock,
/// or `F_UNLCK` if there is none.
fn fcntl_lock(file: &File, command: libc::c_int, kind: libc::c_int) -> io::Result<libc::c_int> {
    let mut lock = libc::flock {
        l_type: kind as _,
        l_whence: libc::SEEK_SET as _,
        l_start: 0,
        l_len: 0,
        l_pid: 0,
    };
    // SAFETY: the descriptor is open, and both commands take a pointer to a `flock`, which outlives
    // the call.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) } {
        0 => Ok(lock.l_type.into()),
        _ => Err(io::Error::last_os_error()),
    }
}

impl AsFd for Directory {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
