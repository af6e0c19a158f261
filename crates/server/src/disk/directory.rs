//! The data directory itself: making it, locking it, and the names in it.
//!
//! The lock is on the directory and not on a file in it. So it goes with the process however that ends,
//! no damage to a file can break it, and a start that is refused leaves nothing behind.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;
use std::time::Duration;

use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, RenameFlags, StatxFlags};
use rustix::io::Errno;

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
        // Whoever made it just before us may not have flushed. We may not be allowed to, and that is fine.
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

    /// Waits a moment, since a process that was just killed holds its lock until its last write has ended.
    fn lock(self, try_lock: fn(&File) -> Result<(), TryLockError>) -> Result<Self, DirectoryError> {
        for _ in 0..25 {
            match try_lock(&self.0) {
                Ok(()) => return Ok(self),
                Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(20)),
                Err(TryLockError::Error(error)) => return Err(error.into()),
            }
        }
        Err(DirectoryError::InUse)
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
            Err(Errno::NOSYS) => rustix::fs::statat(self, name, AtFlags::empty()).map(|stat| stat.st_ino),
            found => found.map(|stat| stat.stx_ino),
        };
        match found {
            Err(Errno::NOENT) => Ok(None),
            found => Ok(Some(found?)),
        }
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
        Ok(rustix::fs::renameat_with(self, old, self, new, RenameFlags::NOREPLACE)?)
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

impl AsFd for Directory {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
