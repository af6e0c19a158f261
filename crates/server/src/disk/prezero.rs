//! Pre-zeroing: writing zeros ahead of the end of the log, to make commits cheaper.
//!
//! A write that extends a file must allocate space, and its flush must also save the inode and the
//! allocation bitmaps. That is three more device writes per commit. So a small append that extends
//! a log file is followed by a stretch of zeros, and the next few dozen appends only overwrite.
//! Unwritten space reads as zeros anyway, so higher layers see no difference.

use std::hash::{BuildHasher, RandomState};

use mendlog_store::BLOCK_SIZE;

/// A log append of at least this many bytes is not followed by zeros. An append of that size
/// already amortizes the cost of allocation, and zeroing ahead would double the bytes written.
const LARGE: u64 = 32 * BLOCK_SIZE as u64;
/// The minimum number of zero blocks written ahead of the log. The actual number is random, up to
/// twice this.
const SHORTEST_BLOCKS: u64 = 64;

/// What is known of how one log file has grown.
#[derive(Default)]
pub struct Growth {
    /// The file's last known length.
    pub length: u64,
    /// The offset at which the last write that extended the file ended, if it was large.
    large_end: Option<u64>,
}

impl Growth {
    /// How many bytes of zeros should follow a write that extends the file. An append ends with a
    /// separate write of one end mark, which gets no zeros if the rest of the append was large.
    pub fn zeros_after(&mut self, start: u64, bytes: u64) -> usize {
        let continues_large = self.large_end == Some(start);
        self.large_end = (bytes >= LARGE).then_some(start + bytes);
        if continues_large {
            0
        } else {
            length_after(bytes)
        }
    }
}

/// How many bytes of zeros should follow an append of `bytes` bytes. It is 0 for an append of
/// `LARGE` bytes or more. Otherwise the length is random, so that replicas extend their files at
/// different batches, and a quorum can commit without waiting for the replica that is extending its
/// file.
fn length_after(bytes: u64) -> usize {
    let blocks = SHORTEST_BLOCKS + RandomState::new().hash_one(bytes) % SHORTEST_BLOCKS;
    if bytes < LARGE {
        blocks as usize * BLOCK_SIZE
    } else {
        0
    }
}
