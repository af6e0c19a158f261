//! The space of spent tables, kept for the next of their size.
//!
//! Many file systems tell the device at once about space that is freed, and a device may then do
//! nothing else for a tenth of a second. But every merged run and old snapshot is followed by
//! another like it. So a removed table is only renamed, and the next one is written over it, which
//! spares the file system's bookkeeping too. The old bytes can mislead nobody, as every block is
//! known by its hash. Spent files are given back when room gets short. A table that is shorter than
//! the one before it keeps the rest of the file.

use std::fs::File;
use std::io;
use std::time::{Duration, Instant};

use mendlog_store::{FileName, TableKind, TableName};
use parking_lot::Mutex;
use rustix::fs::OFlags;

use super::directory::Directory;

const PREFIX: &str = "spent-";

/// Spent files may take up this part of the room that is left.
const SHARE: u64 = 8;

/// How much of a file is given back to the file system at a time, and the rest between two steps.
const SHRINK_STEP: u64 = 1 << 20;
const LONGEST_SHRINK_REST: Duration = Duration::from_millis(4);

/// Each with its length, oldest first.
#[derive(Default)]
pub struct RecycledFiles(Mutex<Vec<(TableName, u64)>>);

impl RecycledFiles {
    /// Those that an earlier process left.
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

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// The name that a table's file has while it is spent.
    pub fn name(table: TableName) -> String {
        format!("{PREFIX}{}", FileName::Table(table))
    }

    /// The other way round.
    pub fn table(name: &str) -> Option<TableName> {
        let FileName::Table(table) = name.strip_prefix(PREFIX)?.parse().ok()? else {
            return None;
        };
        Some(table)
    }

    /// Takes a file that has been given that name, and that nobody is using.
    pub fn keep(&self, directory: &Directory, table: TableName) {
        // One that cannot be opened is there all the same, and shows that the directory has been
        // used.
        let metadata = open(directory, table).and_then(|file| file.metadata());
        self.0
            .lock()
            .push((table, metadata.map_or(0, |metadata| metadata.len())));
    }

    /// Makes the file of a table that has none from a spent one, if one suits.
    pub fn reuse(&self, directory: &Directory, table: TableName) {
        let name = FileName::Table(table).to_string();
        if !matches!(directory.inode(&name), Ok(None)) {
            return;
        }
        let Some((recycled, _)) = self.take(|files| {
            let alike = files
                .iter()
                .enumerate()
                .filter(|(_, (recycled, _))| size(*recycled) == size(table));
            alike
                .max_by_key(|(_, (_, length))| length)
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

    /// Gives back what is too much for a disk with so many bytes to spare.
    pub fn shed(&self, directory: &Directory, room: u64) {
        let total =
            |files: &[(TableName, u64)]| files.iter().map(|(_, length)| length).sum::<u64>();
        while let Some((recycled, _)) =
            self.take(|files| (total(files) > room / SHARE).then_some(0))
        {
            discard(directory, recycled).ok();
        }
    }

    fn take(
        &self,
        choose: impl FnOnce(&[(TableName, u64)]) -> Option<usize>,
    ) -> Option<(TableName, u64)> {
        let mut files = self.0.lock();
        choose(&files).map(|nth| files.remove(nth))
    }
}

/// Tables for which this is the same are about as long.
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

/// Somebody's hard link is somebody's backup, and must keep its bytes.
fn is_backed_up(file: &File) -> io::Result<bool> {
    Ok(rustix::fs::fstat(file)?.st_nlink > 1)
}

/// Frees a spent file's space in steps, since even 16 MiB at once held every commit up for 10 ms or
/// more.
pub fn discard(directory: &Directory, table: TableName) -> io::Result<()> {
    let file = open(directory, table)?;
    let length = if is_backed_up(&file)? {
        0
    } else {
        file.metadata()?.len()
    };
    directory.unlink(&RecycledFiles::name(table))?;
    for steps in (1..length.div_ceil(SHRINK_STEP)).rev() {
        let began = Instant::now();
        file.set_len(steps * SHRINK_STEP)?;
        std::thread::sleep((began.elapsed() * 4).min(LONGEST_SHRINK_REST));
    }
    Ok(())
}
