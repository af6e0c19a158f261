//! Damages a running replica's files behind its back.

use std::fmt;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use mendlog_base::Position;
use mendlog_replica::Place;
use mendlog_server::FileDisk;
use mendlog_store::BLOCK_SIZE;

use crate::error::{Error, Result};

const BLOCK: u64 = BLOCK_SIZE as u64;

/// The block that holds an entry, and what it held before.
pub struct Wound {
    file: File,
    place: Place,
    intact: [u8; BLOCK_SIZE],
}

impl Wound {
    pub fn flip_bit(data: &Path, position: u64) -> Result<Self> {
        let wound = Self::aim(data, position)?;
        let mut block = wound.intact;
        block[((wound.place.offset + wound.place.length / 2) % BLOCK) as usize] ^= 1;
        wound.strike(&block)
    }

    /// Overwrites an entry's block with the one before it.
    pub fn misdirect(data: &Path, position: u64) -> Result<Self> {
        let wound = Self::aim(data, position)?;
        let neighbour = read(&wound.file, wound.place.offset.saturating_sub(BLOCK))?;
        wound.strike(&neighbour)
    }

    pub fn has_healed(&self) -> Result<bool> {
        Ok(read(&self.file, self.place.offset)? == self.intact)
    }

    fn aim(data: &Path, position: u64) -> Result<Self> {
        let place = mendlog_replica::inspect(Arc::new(FileDisk::peek(data)?), Position(position))?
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

    fn strike(self, block: &[u8]) -> Result<Self> {
        self.file
            .write_all_at(block, self.place.offset / BLOCK * BLOCK)?;
        self.file.sync_data()?;
        Ok(self)
    }
}

/// The block around an offset.
fn read(file: &File, offset: u64) -> Result<[u8; BLOCK_SIZE]> {
    let mut block = [0; BLOCK_SIZE];
    file.read_exact_at(&mut block, offset / BLOCK * BLOCK)?;
    Ok(block)
}

impl fmt::Display for Wound {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "block {} of {}",
            self.place.offset / BLOCK,
            self.place.file
        )
    }
}
