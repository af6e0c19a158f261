//! The fixed limits on which reading a data directory relies.

/// How many times a failing flush is tried during startup.
pub const FLUSH_ATTEMPTS: u32 = 5;
/// A large batch ends a write to the log that has reached this many blocks.
pub const MAX_WRITE_BLOCKS: usize = 256;
/// The most log blocks that can have been written but not yet recorded in a superblock when a
/// replica crashes. It is the size of the largest single log write.
pub const UNRECORDED_BLOCKS: u64 = (MAX_WRITE_BLOCKS + mendlog_store::MAX_BATCH_BLOCKS) as u64;
