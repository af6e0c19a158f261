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
pub(super) fn mark_directory(disk: &dyn Disk, directory: DirectoryId) -> io::Result<()> {
    let file = FileName::Directory(directory.0);
    let marks = marks(disk)?;
    for &other in marks.iter().filter(|&&it| it != file) {
        disk.remove(other)?;
    }
    if !marks.contains(&file) {
        match disk.write(file, 0, &[vec![0; BLOCK_SIZE].into()]) {
            // A full disk must not keep a replica from starting. The next start tries again.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => return Ok(()),
            written => written?,
        }
    }
    disk.flush(file)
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
