//! Keeping a copy of the ledger in the archive's buckets.

mod prune;
mod status;

pub use prune::PruneReason;
pub(crate) use prune::{Conditions, Pruner, removable};
pub use status::{ArchiveStatus, BucketCounters, BucketHealth, BucketStatus};

use crate::context::Context;

/// This replica's view of the archive.
pub(crate) struct Archiver {
    is_configured: bool,
}

impl Archiver {
    pub fn new(config: &crate::ArchiveConfig) -> Self {
        Self {
            is_configured: !config.buckets.is_empty(),
        }
    }

    /// Whether the replica has any bucket.
    pub fn is_configured(&self) -> bool {
        self.is_configured
    }

    /// How many epochs this replica sees as verified in all of its buckets, at present.
    pub fn verified_epochs(&self, _cx: &Context) -> u32 {
        0
    }

    /// A store that reads through to the archive, while some bucket is answering.
    pub fn reads(&self, _cx: &Context) -> Option<&mendlog_store::Store> {
        None
    }
}
