//! Storage for *side records*: a few bytes that add to the newest superblock without replacing it.
//!
//! They have a file of their own, which a start never uses to judge where the log ends. So one may be
//! written at any time, even beside a write of the log or the superblock. The file is laid out like
//! the main superblock file: two pairs of slots take turns, and each sector is a whole copy.

use std::io;

use super::{DirectoryId, SECTOR_SIZE, SECTORS, SLOTS, SPARES, Writer, decode_with, pair_for};
use crate::{Disk, DurableWrite, Extent, FORMAT_VERSION, FileName};

/// What a side record has in place of a superblock's magic, so that it is never taken for one.
const MAGIC: [u8; super::MAGIC.len()] = *b"mendrec";
const FILE: FileName = FileName::SideRecords;

/// Plans one process's writes of side records, which it must make one at a time.
#[derive(Clone, Copy, Debug)]
pub struct SideWriter(Writer);

impl SideWriter {
    /// Creates a writer that may overwrite any side record that is on the disk.
    pub fn new(directory: DirectoryId) -> Self {
        Self(Writer::new(directory))
    }

    /// Returns the write that stores `contents`, which must fit in a sector. It leaves the last
    /// durable record alone.
    pub fn begin(&self, contents: &[u8]) -> DurableWrite {
        let extent = |slot: usize| Extent {
            file: FILE,
            first_block: SLOTS[slot].1,
            blocks: vec![(self.0.encode_sector(&MAGIC, slot, contents).repeat(SECTORS)).into()],
        };
        let first = 2 * pair_for(self.0.next);
        DurableWrite {
            extents: vec![extent(first), extent(first + 1)],
        }
    }

    /// Notes that the write from [`begin`](Self::begin) is durable.
    pub fn end(&mut self) {
        self.0.next += 1;
    }
}

/// Returns the contents of this directory's side records. It fails if their file cannot be opened.
/// It also returns the error from a slot that cannot be read, if its pair has no intact record.
pub fn read_side_records(
    disk: &dyn Disk,
    directory: DirectoryId,
) -> io::Result<(Vec<Vec<u8>>, Option<String>)> {
    let mut found = Vec::new();
    let mut bad_sector = None;
    if !disk.list()?.contains(&FILE) {
        return Ok((found, None));
    }
    for pair in SLOTS[..2 * SPARES].chunks(2) {
        let in_earlier_pairs = found.len();
        let mut failure = None;
        for &(_, block) in pair {
            let mut read = read_slot(disk, directory, block);
            if !read.as_ref().is_ok_and(|it| !it.is_empty()) {
                disk.check_access(FILE)?;
                read = read_slot(disk, directory, block);
            }
            match read {
                Ok(records) => found.extend(records),
                Err(error) => failure = Some(format!("cannot read {FILE}: {error}")),
            }
        }
        if found.len() == in_earlier_pairs {
            bad_sector = bad_sector.or(failure);
        }
    }
    found.dedup();
    Ok((found, bad_sector))
}

fn read_slot(disk: &dyn Disk, directory: DirectoryId, block: u64) -> io::Result<Vec<Vec<u8>>> {
    let bytes = disk.read(FILE, block, 1)?;
    let own = decode_side_records(&bytes).filter(|it| it.0 == directory);
    Ok(own.map(|it| it.1).collect())
}

/// Decodes the intact sectors of a block of side records, each with its directory's ID.
fn decode_side_records(block: &[u8]) -> impl Iterator<Item = (DirectoryId, Vec<u8>)> {
    let sectors = block.chunks_exact(SECTOR_SIZE);
    sectors
        .filter_map(|sector| decode_with(&MAGIC, None, sector))
        .filter(|copy| copy.format_version == FORMAT_VERSION)
        .map(|copy| (copy.directory, copy.contents))
}
