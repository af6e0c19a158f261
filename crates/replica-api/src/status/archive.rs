//! What a replica reports about the archive.

use std::time::Duration;

use mendlog_archive::{Anchor, Outage};
use mendlog_base::Position;
use mendlog_ledger::StoreRecord;

use crate::ArchiveLoss;

/// The state of the archive, as one replica sees it.
#[derive(Clone, Debug, Default)]
pub struct ArchiveStatus {
    /// How long the oldest committed entry that is missing from any bucket has been waiting for
    /// upload. It is zero if no entry is waiting.
    pub lag: Duration,
    /// The position up to which every bucket has the log.
    pub uploaded: Position,
    /// How many epochs had ended at this replica's newest checkpoint.
    pub ended_epochs: u32,
    /// How many epochs the log's last `Archived` entry covers. Only these epochs may be deleted
    /// from a replica's disk.
    pub archived_epochs: u32,
    /// Archived entries of which no copy is left, unless the operator has accepted their loss.
    /// Writes are refused while this is set.
    pub loss: Option<ArchiveLoss>,
    /// The state of each configured bucket, in order.
    pub buckets: Vec<BucketStatus>,
    /// The stores that the log records.
    pub recorded: Vec<StoreRecord>,
    /// The set of anchors, as the newest record in reach names it.
    pub anchors: Vec<Anchor>,
    /// What the operator must put right in the stores or the anchors, although they take uploads.
    pub warning: Option<String>,
}

/// The state of one bucket.
#[derive(Clone, Debug, Default)]
pub struct BucketStatus {
    /// The bucket's URL, without credentials.
    pub name: String,
    /// The bucket's ID, if the log records it or a majority of the replicas has used it.
    pub id: Option<mendlog_archive::BucketId>,
    /// Whether this process has compared it with the log, by listings that were current.
    pub is_compared: bool,
    /// Whether this replica's calls to the bucket succeed.
    pub health: BucketHealth,
    /// How long the oldest committed entry that the bucket lacks has been waiting for upload. It is
    /// zero if no entry is waiting.
    pub lag: Duration,
    /// The position up to which the bucket is known to have the log. The bucket may hold a few
    /// later entries too.
    pub uploaded: Position,
    /// How many epochs the bucket's newest base checkpoint covers.
    pub uploaded_epochs: u32,
    /// How many of the epochs in `uploaded_epochs` have been read back from the bucket and
    /// verified.
    pub verified_epochs: u32,
    /// This replica's totals for the bucket since the process started.
    pub counters: BucketCounters,
}

/// Whether a bucket can be used.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum BucketHealth {
    /// The bucket has not answered yet, or the replica has not joined a ledger.
    #[default]
    Unknown,
    /// The bucket belongs to this ledger, and answers calls.
    Healthy,
    /// Calls to the bucket fail or have been waiting for too long, or it lacks history.
    Failing(Outage),
}

impl BucketHealth {
    /// One word, for metric labels and the status.
    pub fn label(&self) -> &'static str {
        match self {
            Self::Unknown => "unknown",
            Self::Healthy => "healthy",
            Self::Failing(outage) => outage.cause.label(),
        }
    }
}

/// Totals for one bucket.
#[derive(Clone, Copy, Debug, Default)]
pub struct BucketCounters {
    /// Blocks of the log and of tables that were uploaded to the bucket.
    pub uploaded_blocks: u64,
    /// Blocks that were read back or scrubbed.
    pub checked_blocks: u64,
    /// Blocks that were found missing or damaged in the bucket, and uploaded again.
    pub repaired_blocks: u64,
    /// Jobs that failed because the bucket could not be used.
    pub failures: u64,
}
