//! Keeping a copy of the ledger in the archive's buckets.

mod status;

pub use status::{ArchiveStatus, BucketCounters, BucketHealth, BucketStatus};
