//! How a replica's disk comes to hold what its peers hold: appending to the log, pulling missed
//! batches, recording the log's head in the superblock, and fetching any block by address and hash.
//!
//! This crate deals in blocks. It never applies them, and knows nothing of clients' calls. See
//! `mendlog_replica` for the terms that the comments use.

pub mod log;
pub mod rate_limit;
pub mod repair;
pub mod superblock_writer;
