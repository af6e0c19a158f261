//! A description of writes that must be made durable.
//!
//! The replica requests the two writes of a commit in this form: first the log blocks, and then the
//! superblock. The runtime decides how to perform them, either with [`DurableWrite::perform`] on a
//! thread or with asynchronous I/O.

use std::io;

use bytes::Bytes;

use crate::{Disk, FileName};

/// Consecutive blocks of one file.
#[derive(Clone, Debug)]
pub struct Extent {
    /// The file to write to.
    pub file: FileName,
    /// The index of the first block within the file.
    pub first_block: u64,
    /// The contents of each block.
    pub blocks: Vec<Bytes>,
}

/// Blocks to be made durable, along with the names of their files.
///
/// The extents may be written in any order, or all at once. The write succeeds only if all of them
/// do. After a failure or a crash, any of their sectors may be old, new or unreadable.
#[derive(Clone, Debug)]
pub struct DurableWrite {
    /// The ranges to write.
    pub extents: Vec<Extent>,
}

impl DurableWrite {
    /// Returns the total number of blocks.
    pub fn blocks(&self) -> usize {
        self.extents.iter().map(|extent| extent.blocks.len()).sum()
    }

    /// Writes every extent, and then flushes each file once. The call blocks until the flushes
    /// finish.
    pub fn perform(&self, disk: &dyn Disk) -> io::Result<()> {
        self.write_unflushed(disk)?;
        let mut files: Vec<_> = self.extents.iter().map(|extent| extent.file).collect();
        files.dedup();
        files.into_iter().try_for_each(|file| disk.flush(file))
    }

    /// Writes every extent, without flushing.
    pub(crate) fn write_unflushed(&self, disk: &dyn Disk) -> io::Result<()> {
        self.extents
            .iter()
            .try_for_each(|extent| disk.write(extent.file, extent.first_block, &extent.blocks))
    }
}
