//! The file whose name gives the directory's ID.
//!
//! A few sectors of another disk's superblock, beside destroyed or unreadable slots, look just like
//! that disk with the same damage. No fault in a sector can forge a file's name, so this file
//! settles which it is. Earlier releases ignore the file, and write none.

use std::io;

use mendlog_store::superblock::DirectoryId;
use mendlog_store::{BLOCK_SIZE, Disk, FileName};

/// Makes the directory's files name this ID and no other. Call it before the first superblock that
/// a process writes.
pub fn mark_directory(disk: &dyn Disk, directory: DirectoryId) -> io::Result<()> {
    let file = FileName::Directory(directory.0);
    let marks = marks(disk)?;
    let remove_others = || {
        let mut others = marks.iter().filter(|&&it| it != file);
        others.try_for_each(|&it| disk.remove(it))
    };
    let is_full = |it: &io::Error| it.kind() == io::ErrorKind::StorageFull;
    if !marks.contains(&file) {
        let write = || disk.write(file, 0, &[vec![0; BLOCK_SIZE].into()]);
        let written = match write() {
            // An old mark must not stay beside a superblock that it would disown.
            Err(error) if is_full(&error) && !marks.is_empty() => {
                remove_others().and_then(|()| write())
            }
            written => written,
        };
        match written {
            // A full disk must not keep a replica from starting. The next start tries again.
            Err(error) if is_full(&error) => return Ok(()),
            written => written?,
        }
    }
    // The old mark goes last, so that a crash does not leave strays with nothing to disown them.
    disk.flush(file)?;
    remove_others()
}

/// Whether the directory has had this ID, or `None` if no file names any.
pub(super) fn is_marked_as(disk: &dyn Disk, directory: DirectoryId) -> io::Result<Option<bool>> {
    let marks = marks(disk)?;
    Ok((!marks.is_empty()).then(|| marks.contains(&FileName::Directory(directory.0))))
}

fn marks(disk: &dyn Disk) -> io::Result<Vec<FileName>> {
    let mut files = disk.list()?;
    files.retain(|file| matches!(file, FileName::Directory(_)));
    Ok(files)
}
