//! What a replica reports about the archive.

use std::time::Duration;

use mendlog_archive::Outage;
use mendlog_base::Position;

use crate::ArchiveLoss;

/// The state of the archive, as one replica sees it.
#[derive(Clone, Debug, Default)]
pub struct ArchiveStatus {
    /// How long the oldest committed entry that some bucket lacks has been waiting. Zero if none
    /// is.
    pub lag: Duration,
    /// Every bucket has the log up to here.
    pub uploaded: Position,
    /// How many epochs had ended at this replica's newest checkpoint.
    pub ended_epochs: u32,
    /// How many epochs the log's last `Archived` entry covers. Only those may be deleted locally.
    pub archived_epochs: u32,
    /// Archived entries of which no copy is left, unless the operator has accepted that. Writes are
    /// refused meanwhile.
    pub loss: Option<ArchiveLoss>,
    /// One for each configured bucket, in order.
    pub buckets: Vec<BucketStatus>,
}

/// The state of one bucket.
#[derive(Clone, Debug, Default)]
pub struct BucketStatus {
    /// Its URL, without credentials.
    pub name: String,
    /// Whether this replica's calls to it succeed.
    pub health: BucketHealth,
    /// How long the oldest committed entry that it lacks has been waiting. Zero if none is.
    pub lag: Duration,
    /// It has the log up to here, and perhaps a little further.
    pub uploaded: Position,
    /// How many epochs its newest base checkpoint covers.
    pub sealed_epochs: u32,
    /// How many of those have been read back.
    pub verified_epochs: u32,
    /// What this replica has done with it since the process started.
    pub counters: BucketCounters,
}

/// Whether a bucket can be used.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum BucketHealth {
    /// It has not answered yet, or the replica has not joined a ledger.
    #[default]
    Unknown,
    /// It is this ledger's, and answers.
    Healthy,
    /// Calls to it fail, or have been waiting for too long.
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
    /// Blocks of the log and of tables that were put there.
    pub uploaded_blocks: u64,
    /// Blocks that were read back or scrubbed.
    pub checked_blocks: u64,
    /// Blocks that were found missing or damaged there, and put there again.
    pub repaired_blocks: u64,
    /// Jobs that ended in an outage.
    pub failures: u64,
}
