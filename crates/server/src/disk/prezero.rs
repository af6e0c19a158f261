//! Zeros written ahead of the log.
//!
//! A write that makes a file longer needs the file system to find space, and its flush to save the
//! inode and the bitmaps too: three more trips to the device, for every commit. So a small append
//! that passes the end of a file takes a stretch of zeros with it, and the next few dozen only
//! overwrite. Zeros are what space that was never written reads as anyway, so nothing above can
//! tell.

use std::hash::{BuildHasher, RandomState};

use mendlog_store::BLOCK_SIZE;

/// An append this large spreads the cost well enough, and writing everything twice would slow it.
const LARGE: u64 = 32 * BLOCK_SIZE as u64;
const SHORTEST_BLOCKS: u64 = 64;

/// How many bytes of zeros should follow an append of this many. Each replica draws its own length,
/// so that they pay at different batches and the other five commit meanwhile.
pub fn length_after(bytes: u64) -> usize {
    let blocks = SHORTEST_BLOCKS + RandomState::new().hash_one(bytes) % SHORTEST_BLOCKS;
    if bytes < LARGE {
        blocks as usize * BLOCK_SIZE
    } else {
        0
    }
}
