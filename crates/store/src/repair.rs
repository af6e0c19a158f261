//! Overwriting damaged blocks without risking what remains of them.
//!
//! A power cut can destroy a block that is being written. If every replica's copy of a log block is
//! damaged, each may hold the last intact copy of some entry, and they all repair the block at
//! about the same time. So a repair writes only the blocks that are really bad, and first saves the
//! new blocks in a repair file. After a crash, the next start finishes the repair from that file.

use std::io;

use bytes::Bytes;

use crate::store::is_next;
use crate::{Address, BLOCK_SIZE, Block, EndMark, FileName, Store};

/// The contents of a file in which a repair saved its blocks.
struct RepairFile {
    /// The saved blocks that read back from the log, which does not show that they are durable.
    copied: Vec<Block>,
    /// The saved blocks whose addresses in the log hold no valid block yet.
    unfinished: Vec<Block>,
    /// Whether every read of the file succeeded.
    is_readable: bool,
}

impl Store {
    /// Makes `blocks` durable at their addresses, skipping those that are already intact there.
    /// It fails unless what it has written reads back.
    ///
    /// `after_failure` means that an earlier write failed. Data that a failed flush has lost may
    /// still read back correctly from a cache, so every block is then written.
    pub fn repair(&self, blocks: &[Block], after_failure: bool) -> io::Result<()> {
        let mut to_write = Vec::new();
        let mut to_save = Vec::new();
        for (block, found) in blocks.iter().zip(self.read_places(blocks)) {
            if !after_failure && found.as_ref() == Some(block.bytes()) {
                continue;
            }
            to_write.push(block.clone());
            // Before overwriting a damaged log block, save the new block in a repair file, because
            // a power cut during the write could destroy the intact entries that remain. That is
            // not needed for a blank block, which has nothing to lose, or for a table, which can be
            // rebuilt from the log.
            let is_blank = found
                .is_some_and(|bytes| bytes.iter().all(|&byte| byte == 0) || EndMark::is_in(&bytes));
            if matches!(block.address(), Address::Log(_)) && !is_blank {
                to_save.push(block.clone());
            }
        }
        self.set_aside_before_writing(&to_write)?;
        let saved = self.save(&to_save)?;
        self.write_unflushed(&to_write)?;
        self.flush_blocks(blocks)?;
        let mut read_back = to_write.iter().zip(self.read_places(&to_write));
        if !read_back.all(|(block, found)| found.as_ref() == Some(block.bytes())) {
            return Err(io::Error::other("a repaired block does not read back"));
        }
        if let Some(file) = saved {
            // A failure to remove the file is harmless. After the next restart the repair is found
            // to be finished, and the file is removed then.
            self.disk().remove(file).ok();
        }
        Ok(())
    }

    /// Finishes the repairs that a crash interrupted. Nothing else may be using the store.
    pub fn finish_repairs(&self) -> io::Result<()> {
        for file in self.disk().list()? {
            let Some(RepairFile {
                copied,
                unfinished,
                is_readable,
            }) = self.read_repair_file(file)
            else {
                continue;
            };
            // Flush the repair file before relying on it. The process that wrote it may have been
            // killed before flushing either the file or the blocks that it had copied into the log.
            self.disk().flush(file)?;
            let blocks = [unfinished, copied].concat();
            match self
                .write_unflushed(&blocks)
                .and_then(|()| self.flush_blocks(&blocks))
            {
                // A file that cannot be removed does no harm, and must not keep the replica from
                // starting.
                Ok(()) if is_readable => _ = self.disk().remove(file),
                Err(error) if error.kind() != io::ErrorKind::StorageFull => return Err(error),
                // Keep the file. Blocks that could not be read or written now may be needed after
                // the next restart.
                _ => {}
            }
        }
        Ok(())
    }

    /// The blocks that [`finish_repairs`](Self::finish_repairs) would put in place. It writes
    /// nothing.
    pub fn unfinished_repairs(&self) -> io::Result<Vec<Block>> {
        let mut blocks = Vec::new();
        for file in self.disk().list()? {
            if let Some(repair) = self.read_repair_file(file) {
                self.disk().check_access(file)?;
                blocks.extend(repair.unfinished);
            }
        }
        Ok(blocks)
    }

    /// Reads a repair file. Returns `None` if `file` is not one.
    fn read_repair_file(&self, file: FileName) -> Option<RepairFile> {
        let FileName::Repair { blocks: count, .. } = file else {
            return None;
        };
        let reads: Vec<_> = (0..count.into())
            .map(|index| self.disk().read(file, index, 1))
            .collect();
        let is_readable = reads.iter().all(Result::is_ok);
        let saved = reads
            .into_iter()
            .filter_map(|bytes| Block::verify(bytes.ok()?).ok());
        let (mut copied, mut unfinished) = (Vec::new(), Vec::new());
        for block in saved.filter(|block| block.ledger() == self.ledger()) {
            match &self.survey(block.address(), 1)[0] {
                Err(_) => unfinished.push(block),
                Ok(found) if found.hash() == block.hash() => copied.push(block),
                // The replica will later compare this other block with its log.
                Ok(_) => {}
            }
        }
        Some(RepairFile {
            copied,
            unfinished,
            is_readable,
        })
    }

    /// Durably saves `blocks` in a repair file, and returns the file's name, or `None` if there are
    /// no blocks. A full disk is not an error: the repair then goes ahead without the copy, since
    /// it must not wait for free space.
    fn save(&self, blocks: &[Block]) -> io::Result<Option<FileName>> {
        let Some(first) = blocks.first() else {
            return Ok(None);
        };
        let count = u16::try_from(blocks.len()).map_err(io::Error::other)?;
        let file = FileName::Repair {
            first: first.hash().short(),
            blocks: count,
        };
        // Do not rewrite an intact repair file. An earlier attempt may have saved the blocks and
        // then destroyed the originals, which makes this file the only copy.
        let bytes: Vec<Bytes> = blocks.iter().map(|block| block.bytes().clone()).collect();
        let is_saved = self
            .disk()
            .read(file, 0, bytes.len())
            .is_ok_and(|found| found == bytes.concat());
        let written = if is_saved {
            Ok(())
        } else {
            self.disk().write(file, 0, &bytes)
        };
        match written.and_then(|()| self.disk().flush(file)) {
            Ok(()) => Ok(Some(file)),
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(Some(file)),
            Err(error) => {
                // The write or the flush failed, so remove the repair file. Otherwise a retry could
                // read it back correctly from a cache, and wrongly take it to be durable.
                self.disk().remove(file).ok();
                Err(error)
            }
        }
    }

    /// The bytes now stored at each block's address, or `None` where they cannot be read. Adjacent
    /// blocks are read together.
    fn read_places(&self, blocks: &[Block]) -> Vec<Option<Bytes>> {
        let mut found = Vec::with_capacity(blocks.len());
        for mut run in blocks.chunk_by(|a, b| is_next(a.address(), b.address())) {
            while let Some(first) = run.first() {
                let (file, offset) = self.geometry().place(first.address());
                let count = run.len().min(self.stride_from(first.address()));
                let row = self.disk().read(file, offset, count);
                found.extend((0..count).map(|nth| match &row {
                    Ok(row) => {
                        let rest = row.slice(row.len().min(nth * BLOCK_SIZE)..);
                        Some(rest.slice(..rest.len().min(BLOCK_SIZE)))
                    }
                    // Read the blocks one at a time, so that one unreadable sector does not hide
                    // its neighbours.
                    Err(_) => self.disk().read(file, offset + nth as u64, 1).ok(),
                }));
                run = &run[count..];
            }
        }
        found
    }
}
