//! File recycling: the file of a removed table is kept, and reused for the next table of a similar
//! size.
//!
//! Many file systems report freed space to the device at once (TRIM), which can stall the device
//! for a tenth of a second. A removed run or snapshot is soon followed by a new table of a similar
//! size. So a removed table's file is only renamed, and the new table overwrites it. Leftover bytes
//! are harmless, because every block is verified by its hash. A table that is shorter than its
//! predecessor keeps the longer file.
//!
//! Recycled files are deleted when free space runs low, or when they have gone unused for some
//! epochs. Otherwise the pool of recycled files would never shrink from its peak size.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use mendlog_store::{FileName, TableKind, TableName};
use parking_lot::Mutex;
use rustix::fs::OFlags;

use super::directory::Directory;
use crate::config::{RECYCLED_EPOCHS, RECYCLED_SPACE_DIVISOR};

/// What a table's file name is prefixed with while the file awaits reuse.
const PREFIX: &str = "recycled-";

/// A recycled file is deleted gradually, by truncating this many bytes at a time.
const SHRINK_STEP: u64 = 1 << 20;
/// How much of a sparse file's unwritten length counts towards the number of those steps.
const MAX_HOLE_BYTES: u64 = 64 << 20;
/// The longest pause between two truncations of a file that is being deleted.
const MAX_SHRINK_PAUSE: Duration = Duration::from_millis(4);

/// The files that await reuse, oldest first.
#[derive(Default)]
pub struct RecycledFiles(Mutex<Vec<Recycled>>);

struct Recycled {
    /// The table that the file used to hold.
    table: TableName,
    length: u64,
    /// How many epochs have ended since the file was added to the pool.
    epochs_unused: u32,
}

impl RecycledFiles {
    /// Finds the recycled files that an earlier process left in the directory.
    pub fn find(directory: &Directory) -> io::Result<Self> {
        let recycled = Self::default();
        for table in directory
            .names()?
            .iter()
            .filter_map(|name| Self::table(name))
        {
            recycled.keep(directory, table);
        }
        Ok(recycled)
    }

    /// Whether no file awaits reuse.
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// The name of a removed table's file while it awaits reuse.
    pub fn name(table: TableName) -> String {
        format!("{PREFIX}{}", FileName::Table(table))
    }

    /// The inverse of [`Self::name`]. `None` if `name` is not that of a recycled file.
    pub fn table(name: &str) -> Option<TableName> {
        let FileName::Table(table) = name.strip_prefix(PREFIX)?.parse().ok()? else {
            return None;
        };
        Some(table)
    }

    /// Adds a file to the pool of recycled files. The file must already have been renamed to
    /// [`Self::name`], and no thread may have it open.
    pub fn keep(&self, directory: &Directory, table: TableName) {
        // Add the file even if it cannot be opened, since its presence still shows that a replica
        // has used the directory.
        let metadata = open(directory, table).and_then(|file| file.metadata());
        self.0.lock().push(Recycled {
            table,
            length: metadata.map_or(0, |metadata| metadata.len()),
            epochs_unused: 0,
        });
    }

    /// If `table` has no file yet, gives it a recycled file of a similar size, if there is one.
    pub fn reuse(&self, directory: &Directory, table: TableName) {
        let name = FileName::Table(table).to_string();
        if !matches!(directory.inode(&name), Ok(None)) {
            return;
        }
        if table.kind == TableKind::Epoch {
            self.0
                .lock()
                .iter_mut()
                .for_each(|file| file.epochs_unused += 1);
        }
        let Some(recycled) = self.take(|files| {
            let alike = files
                .iter()
                .enumerate()
                .filter(|(_, file)| size(file.table) == size(table));
            alike
                .max_by_key(|(_, file)| file.length)
                .map(|(nth, _)| nth)
        }) else {
            return;
        };
        let recycle = || {
            if is_backed_up(&open(directory, recycled)?)? {
                return Err(io::ErrorKind::TooManyLinks.into());
            }
            directory.rename(&Self::name(recycled), &name)
        };
        if recycle().is_err() {
            discard(directory, recycled).ok();
        }
    }

    /// Deletes the oldest recycled files, until none has been unused for too many epochs and
    /// together they fit in their allowed fraction of `room`, the free bytes above the reserve.
    pub fn free_excess(&self, directory: &Directory, room: u64) {
        let is_excess = |files: &[Recycled]| {
            let total: u64 = files.iter().map(|file| file.length).sum();
            total > room / RECYCLED_SPACE_DIVISOR
                || files
                    .first()
                    .is_some_and(|oldest| oldest.epochs_unused >= RECYCLED_EPOCHS)
        };
        while let Some(recycled) = self.take(|files| is_excess(files).then_some(0)) {
            discard(directory, recycled).ok();
        }
    }

    fn take(&self, choose: impl FnOnce(&[Recycled]) -> Option<usize>) -> Option<TableName> {
        let mut files = self.0.lock();
        choose(&files).map(|nth| files.remove(nth).table)
    }
}

/// The size class of a table. Tables of one class are about equally long.
fn size(table: TableName) -> (TableKind, u32) {
    (
        table.kind,
        if table.kind == TableKind::Run {
            table.end.saturating_sub(table.first)
        } else {
            0
        },
    )
}

fn open(directory: &Directory, table: TableName) -> io::Result<File> {
    directory.open(&RecycledFiles::name(table), OFlags::RDWR)
}

/// Whether a file has another hard link. The other link is probably a backup, so the file's bytes
/// must not be changed.
fn is_backed_up(file: &File) -> io::Result<bool> {
    Ok(rustix::fs::fstat(file)?.st_nlink > 1)
}

/// Deletes a recycled file.
pub fn discard(directory: &Directory, table: TableName) -> io::Result<()> {
    let file = open(directory, table)?;
    directory.unlink(&RecycledFiles::name(table))?;
    free_gradually(&file)
}

/// Frees the space of a file that has been unlinked, by truncating it in steps. Freeing even 16 MiB
/// at once delayed every commit by 10 ms or more. A file that still has a hard link is somebody's
/// backup, and is left alone.
pub fn free_gradually(file: &File) -> io::Result<()> {
    for length in shrinking_lengths(file)? {
        let began = Instant::now();
        file.set_len(length)?;
        std::thread::sleep((began.elapsed() * 4).min(MAX_SHRINK_PAUSE));
    }
    Ok(())
}

/// The lengths to which a file is truncated in turn. There is one for each [`SHRINK_STEP`] of the
/// space that it takes, since a damaged file may claim a length of terabytes.
fn shrinking_lengths(file: &File) -> io::Result<impl Iterator<Item = u64> + use<>> {
    let metadata = file.metadata()?;
    let is_linked = metadata.nlink() > 0;
    let length = if is_linked { 0 } else { metadata.len() };
    let steps = length
        .min(metadata.blocks() * 512 + MAX_HOLE_BYTES)
        .div_ceil(SHRINK_STEP);
    let step = length.div_ceil(steps.max(1)).next_multiple_of(SHRINK_STEP);
    let lengths = (1..steps).rev().map(move |nth| nth * step);
    Ok(lengths.filter(move |&it| it < length))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_file_that_only_claims_to_be_huge_is_freed_in_few_steps() {
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(&[1; 4096], 1 << 40).unwrap();
        assert!(shrinking_lengths(&file).unwrap().count() < 100);
    }
}
