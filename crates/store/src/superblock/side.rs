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
/// A slot that cannot be read is left out, since a power cut can do that to every disk at once.
pub fn read_side_records(disk: &dyn Disk, directory: DirectoryId) -> io::Result<Vec<Vec<u8>>> {
    let mut found = Vec::new();
    if !disk.list()?.contains(&FILE) {
        return Ok(found);
    }
    for &(_, block) in &SLOTS[..2 * SPARES] {
        for _attempt in 0..2 {
            let Ok(bytes) = disk.read(FILE, block, 1) else {
                disk.check_access(FILE)?;
                continue;
            };
            let before = found.len();
            let own = decode_side_records(&bytes).filter(|it| it.0 == directory);
            found.extend(own.map(|it| it.1));
            if found.len() > before {
                break;
            }
        }
    }
    found.dedup();
    Ok(found)
}

/// Decodes the intact sectors of a block of side records, each with its directory's ID.
pub fn decode_side_records(block: &[u8]) -> impl Iterator<Item = (DirectoryId, Vec<u8>)> {
    let sectors = block.chunks_exact(SECTOR_SIZE);
    sectors
        .filter_map(|sector| decode_with(&MAGIC, None, sector))
        .filter(|copy| copy.format_version == FORMAT_VERSION)
        .map(|copy| (copy.directory, copy.contents))
}
