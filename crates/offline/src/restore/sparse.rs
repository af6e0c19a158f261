//! Reads the blocks of a file that are not blank, going round bad sectors.

use std::collections::BTreeMap;
use std::io;

use mendlog_store::{BLOCK_SIZE, Disk, FileName};

/// How many log blocks one read covers (1 MiB).
pub(super) const STRIDE: u64 = 256;

/// The blocks of a file that are not blank. One that could not be read is empty.
pub(super) type Blocks = BTreeMap<u64, Vec<u8>>;

/// Reads a file from block `from` to its end.
pub(super) fn read_file(disk: &dyn Disk, file: FileName, from: u64) -> io::Result<Blocks> {
    disk.check_access(file)?;
    let mut blocks = Blocks::new();
    let mut place = from;
    let mut failures_in_a_row = 0;
    loop {
        match disk
            .read(file, place, STRIDE as usize)
            .or_else(|_| disk.read(file, place, 1))
        {
            Ok(bytes) if bytes.len() < BLOCK_SIZE => return Ok(blocks),
            Ok(bytes) => {
                add(&mut blocks, place, &bytes);
                place += (bytes.len() / BLOCK_SIZE) as u64;
                failures_in_a_row = 0;
            }
            // A disk that has been disconnected never shows where the file ends.
            Err(error) if failures_in_a_row == STRIDE => return Err(error),
            Err(_) => {
                blocks.insert(place, Vec::new());
                place += 1;
                failures_in_a_row += 1;
            }
        }
    }
}

/// Adds the blocks of `bytes` that are not blank, from place `first` on.
pub(super) fn add(blocks: &mut Blocks, first: u64, bytes: &[u8]) {
    let all = (first..).zip(bytes.chunks_exact(BLOCK_SIZE));
    let written = all.filter(|(_, block)| block.iter().any(|&it| it != 0));
    blocks.extend(written.map(|(place, block)| (place, block.to_vec())));
}
