//! The data directory itself: making it, locking it, and the names in it.
//!
//! The lock is on the directory and not on a file in it. So it goes with the process however that
//! ends, no damage to a file can break it, and a start that is refused leaves nothing behind.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, RenameFlags, ResolveFlags, StatxFlags};
use rustix::io::Errno;

/// How long to wait for a dead process's asynchronous writes. They end in milliseconds unless the
/// disk is stalled.
const ASYNC_WRITES_WAIT: Duration = Duration::from_secs(30);
const ASYNC_WRITES_POLL: Duration = Duration::from_millis(2);

#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    #[error("it is in use by another process")]
    InUse,
    #[error("it holds {0:?}, and none of mendlog's files")]
    Foreign(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub struct Directory(File);

impl Directory {
    pub fn find(path: &Path) -> io::Result<Self> {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        Ok(Self(rustix::fs::open(path, flags, Mode::empty())?.into()))
    }

    /// Finds it, or makes it and any absent parents so that they outlast a power cut.
    pub fn make(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let absent = path.ancestors().take_while(|path| !path.exists()).count();
        if absent > 0 {
            fs::create_dir_all(&path)?;
        }
        for parent in path.ancestors().skip(1).take(absent) {
            Self::find(parent)?.flush()?;
        }
        // Whoever made it just before us may not have flushed. We may not be allowed to, and that
        // is fine.
        if let Some(parent) = path.parent().and_then(|parent| Self::find(parent).ok()) {
            parent.flush().ok();
        }
        Self::find(&path)
    }

    pub fn lock_exclusive(self) -> Result<Self, DirectoryError> {
        self.lock(File::try_lock)
    }

    pub fn lock_shared(self) -> Result<Self, DirectoryError> {
        self.lock(File::try_lock_shared)
    }

    /// Waits a moment, since a process that was just killed holds its lock until its last write has
    /// ended.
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

    /// Takes a second lock, which lasts as long as the file that is returned is open anywhere.
    ///
    /// A write on an io_uring can outlive its process, and so the lock on the directory. If it
    /// landed after the next process had started, it could undo a later write. So a ring holds this
    /// lock, and the next process waits for it.
    pub fn lock_for_async_writes(&self) -> io::Result<File> {
        let file = self.open(".", OFlags::RDONLY | OFlags::DIRECTORY)?;
        superblock_lock(&file, libc::F_OFD_SETLK, libc::F_RDLCK)?;
        Ok(file)
    }

    fn wait_for_async_writes(self) -> Result<Self, DirectoryError> {
        let deadline = Instant::now() + ASYNC_WRITES_WAIT;
        // Where this kind of lock does not work, nobody has had a ring.
        while superblock_lock(&self.0, libc::F_OFD_GETLK, libc::F_WRLCK)
            .is_ok_and(|held| held != libc::F_UNLCK)
        {
            if Instant::now() > deadline {
                return Err(DirectoryError::InUse);
            }
            std::thread::sleep(ASYNC_WRITES_POLL);
        }
        Ok(self)
    }

    /// All that is in it, but for what an empty file system has.
    pub fn names(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in Dir::read_from(self)? {
            names.push(entry?.file_name().to_string_lossy().into_owned());
        }
        names.retain(|name| !matches!(&**name, "." | ".." | "lost+found"));
        Ok(names)
    }

    pub fn inode(&self, name: &str) -> io::Result<Option<u64>> {
        // Asking for the times too would make the kernel record a finer one at the next write.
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

    /// Whether the kernel can look a name up without blocking.
    pub fn has_cached_lookups(&self) -> bool {
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        matches!(
            rustix::fs::openat2(self, ".", flags, Mode::empty(), ResolveFlags::CACHED),
            Ok(_) | Err(Errno::AGAIN)
        )
    }

    /// It never blocks. `None` if there is no such file, or if the kernel's caches do not have the
    /// answer.
    pub fn cached_inode_and_length(&self, name: &str) -> Option<(u64, u64)> {
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        let file =
            rustix::fs::openat2(self, name, flags, Mode::empty(), ResolveFlags::CACHED).ok()?;
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let stat = rustix::fs::statx(file, "", flags, StatxFlags::INO | StatxFlags::SIZE).ok()?;
        Some((stat.stx_ino, stat.stx_size))
    }

    /// Whether a symbolic link has this name.
    pub fn is_link(&self, name: &str) -> io::Result<bool> {
        match rustix::fs::statat(self, name, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => Ok(false),
            stat => Ok(FileType::from_raw_mode(stat?.st_mode) == FileType::Symlink),
        }
    }

    pub fn open(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let mode = Mode::RUSR | Mode::WUSR | Mode::RGRP;
        Ok(rustix::fs::openat(self, name, flags | OFlags::CLOEXEC, mode)?.into())
    }

    /// Fails if the new name is taken.
    pub fn rename(&self, old: &str, new: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat_with(
            self,
            old,
            self,
            new,
            RenameFlags::NOREPLACE,
        )?)
    }

    pub fn unlink(&self, name: &str) -> io::Result<()> {
        match rustix::fs::unlinkat(self, name, AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(()),
            result => Ok(result?),
        }
    }

    pub fn flush(&self) -> io::Result<()> {
        self.0.sync_all()
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        let space = rustix::fs::fstatvfs(self)?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }
}

/// Takes or tests an `fcntl` lock on a whole file. A test gives the kind of lock that is in the
/// way, or `F_UNLCK`.
fn superblock_lock(
    file: &File,
    command: libc::c_int,
    kind: libc::c_int,
) -> io::Result<libc::c_int> {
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
