//! The demo's disk faults: corrupts log blocks in a running replica's files.

use std::fmt;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use mendlog_base::Position;
use mendlog_offline::Place;
use mendlog_server::FileDisk;
use mendlog_store::BLOCK_SIZE;

use crate::error::{Error, Result};

const BLOCK: u64 = BLOCK_SIZE as u64;

/// A block that has been corrupted, and its original contents.
pub struct Corruption {
    file: File,
    place: Place,
    intact: [u8; BLOCK_SIZE],
}

impl Corruption {
    /// Flips one bit of the entry at `position`, in the data directory `data`.
    pub fn flip_bit(data: &Path, position: u64) -> Result<Self> {
        let corruption = Self::locate(data, position)?;
        let mut block = corruption.intact;
        block[((corruption.place.offset + corruption.place.length / 2) % BLOCK) as usize] ^= 1;
        corruption.overwrite(&block)
    }

    /// Simulates a misdirected write: overwrites the block of the entry at `position` with the
    /// block before it.
    pub fn misdirect(data: &Path, position: u64) -> Result<Self> {
        let corruption = Self::locate(data, position)?;
        let neighbour = read(
            &corruption.file,
            corruption.place.offset.saturating_sub(BLOCK),
        )?;
        corruption.overwrite(&neighbour)
    }

    /// Whether the block has its original contents again.
    pub fn is_repaired(&self) -> Result<bool> {
        Ok(read(&self.file, self.place.offset)? == self.intact)
    }

    fn locate(data: &Path, position: u64) -> Result<Self> {
        let place = mendlog_offline::inspect(Arc::new(FileDisk::peek(data)?), Position(position))?
            .ok_or_else(|| {
                Error::new(format!(
                    "{} does not hold position {position}",
                    data.display()
                ))
            })?;
        let file = File::options()
            .read(true)
            .write(true)
            .open(data.join(place.file.to_string()))?;
        Ok(Self {
            intact: read(&file, place.offset)?,
            file,
            place,
        })
    }

    fn overwrite(self, block: &[u8]) -> Result<Self> {
        self.file
            .write_all_at(block, self.place.offset / BLOCK * BLOCK)?;
        self.file.sync_data()?;
        Ok(self)
    }
}

/// Reads the block that contains `offset`.
fn read(file: &File, offset: u64) -> Result<[u8; BLOCK_SIZE]> {
    let mut block = [0; BLOCK_SIZE];
    file.read_exact_at(&mut block, offset / BLOCK * BLOCK)?;
    Ok(block)
}

impl fmt::Display for Corruption {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "block {} of {}",
            self.place.offset / BLOCK,
            self.place.file
        )
    }
}
