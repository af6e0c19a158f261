//! A view of a disk in which interrupted repairs appear to be finished.
//!
//! After a power cut, the only intact copy of a log block may be in a repair file. A starting
//! replica copies it back into the log. The offline tools must not write before an operator has
//! agreed to a plan, so they read through this view.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;

use crate::{BLOCK_SIZE, Disk, FileName, Geometry, LedgerId, Store, overflow};

/// A wrapper around a disk. Wherever a starting replica would restore a block from a repair file,
/// reads return that saved block.
pub struct RepairOverlay {
    disk: Arc<dyn Disk>,
    /// The saved blocks, keyed by their file and their index within that file.
    blocks: BTreeMap<(FileName, u64), Bytes>,
    /// The blocks of the overflow area that are not blank, if it has been read in advance.
    area: Option<BTreeMap<u64, Bytes>>,
}

impl RepairOverlay {
    /// Reads the repair files of a disk on which no replica is running.
    pub fn over(
        disk: Arc<dyn Disk>,
        ledger: LedgerId,
        geometry: Geometry,
    ) -> io::Result<Arc<dyn Disk>> {
        let unfinished = Store::new(disk.clone(), ledger, geometry, 0).unfinished_repairs()?;
        let blocks = unfinished
            .iter()
            .map(|block| (geometry.place(block.address()), block.bytes().clone()));
        Ok(Arc::new(Self {
            blocks: blocks.collect(),
            area: None,
            disk,
        }))
    }

    /// A view whose overflow area has been read once and for all, so that no failed read of it is
    /// taken for a blank block. It fails if the area cannot be opened. If a sector of it cannot be
    /// read, that error is returned beside the view.
    pub fn with_overflow_in_memory(
        disk: Arc<dyn Disk>,
    ) -> io::Result<(Arc<dyn Disk>, Option<io::Error>)> {
        let mut area = BTreeMap::new();
        let mut bad_sector = None;
        for index in 0..disk.overflow_places() {
            let mut read = disk.try_read_overflow(index);
            if read.is_err() {
                overflow::check_overflow_access(&*disk)?;
                read = disk.try_read_overflow(index);
            }
            match read {
                Ok(Some(bytes)) if !overflow::is_blank(&bytes) => _ = area.insert(index, bytes),
                Ok(_) => {}
                Err(error) => {
                    let text = format!("cannot read block {index} of the file overflow: {error}");
                    bad_sector = Some(io::Error::new(error.kind(), text));
                }
            }
        }
        let view = Self {
            blocks: BTreeMap::new(),
            area: Some(area),
            disk,
        };
        Ok((Arc::new(view), bad_sector))
    }
}

impl Disk for RepairOverlay {
    fn read(&self, file: FileName, first_block: u64, blocks: usize) -> io::Result<Bytes> {
        let end = first_block.saturating_add(blocks as u64);
        if self
            .blocks
            .range((file, first_block)..(file, end))
            .next()
            .is_none()
        {
            return self.disk.read(file, first_block, blocks);
        }
        let mut bytes = Vec::with_capacity(blocks * BLOCK_SIZE);
        for index in first_block..end {
            let block = match self.blocks.get(&(file, index)) {
                Some(saved) => saved.clone(),
                None => self.disk.read(file, index, 1)?,
            };
            if !block.is_empty() {
                // Pad with zeros up to this block's offset, since the file may end before the place
                // of a saved block.
                bytes.resize((index - first_block) as usize * BLOCK_SIZE, 0);
                bytes.extend_from_slice(&block);
            }
        }
        Ok(bytes.into())
    }

    fn write(&self, file: FileName, first_block: u64, blocks: &[Bytes]) -> io::Result<()> {
        self.disk.write(file, first_block, blocks)
    }

    fn flush(&self, file: FileName) -> io::Result<()> {
        self.disk.flush(file)
    }

    fn remove(&self, file: FileName) -> io::Result<()> {
        self.disk.remove(file)
    }

    fn list(&self) -> io::Result<Vec<FileName>> {
        let mut files = self.disk.list()?;
        files.extend(self.blocks.keys().map(|&(file, _)| file));
        files.sort_unstable();
        files.dedup();
        Ok(files)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }

    fn read_overflow(&self, index: u64) -> Option<Bytes> {
        match &self.area {
            Some(area) => area.get(&index).cloned(),
            None => self.disk.read_overflow(index),
        }
    }

    fn overflow_places(&self) -> u64 {
        match &self.area {
            Some(area) => area.last_key_value().map_or(0, |it| it.0 + 1),
            None => self.disk.overflow_places(),
        }
    }

    fn try_read_overflow(&self, index: u64) -> io::Result<Option<Bytes>> {
        match &self.area {
            Some(area) => Ok(area.get(&index).cloned()),
            None => self.disk.try_read_overflow(index),
        }
    }
}
