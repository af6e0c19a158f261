//! A write and its flush, described as data.
//!
//! The replica asks for the two writes of a commit in this form: the log's blocks, and then the
//! superblock. Whoever runs the replica chooses how to make them, such as by
//! [`DurableWrite::perform`] on a thread or by asynchronous I/O.

use std::io;

use bytes::Bytes;

use crate::{Disk, FileName};

/// Consecutive blocks of one file.
#[derive(Clone, Debug)]
pub struct Extent {
    pub file: FileName,
    pub first_block: u64,
    pub blocks: Vec<Bytes>,
}

/// Blocks to be made durable, along with the names of their files.
///
/// The extents may be written in any order, or all at once. The write succeeds only if all of them
/// do. After a failure or a crash, any of their sectors may be old, new or unreadable.
#[derive(Clone, Debug)]
pub struct DurableWrite {
    pub extents: Vec<Extent>,
}

impl DurableWrite {
    /// How many blocks it has in all.
    pub fn blocks(&self) -> usize {
        self.extents.iter().map(|extent| extent.blocks.len()).sum()
    }

    /// Writes every extent, and then flushes each file once. It blocks.
    pub fn perform(&self, disk: &dyn Disk) -> io::Result<()> {
        self.write_unflushed(disk)?;
        let mut files: Vec<_> = self.extents.iter().map(|extent| extent.file).collect();
        files.dedup();
        files.into_iter().try_for_each(|file| disk.flush(file))
    }

    pub(crate) fn write_unflushed(&self, disk: &dyn Disk) -> io::Result<()> {
        self.extents
            .iter()
            .try_for_each(|extent| disk.write(extent.file, extent.first_block, &extent.blocks))
    }
}
