//! The interface through which the host lends a replica the room for a second state machine.

use std::sync::Arc;
use std::{fmt, io};

use mendlog_archive::Bucket;
use mendlog_state::Epoch;
use mendlog_store::{Address, Disk, Geometry};

use crate::Founding;

/// How a replay, which takes as much memory as the replica's state machine, fits on the machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplayRoom {
    /// There is memory for both.
    Beside,
    /// There is memory for the replay only while the replica's own state machine is closed.
    Instead,
}

/// Where a replica replays an archived epoch, to recompute an index that every store has lost. The
/// methods are called from a job, so they may block.
pub trait Scratch: Send + Sync + fmt::Debug {
    /// How a replay would fit in memory now. Fails if it would not fit in either way.
    fn room(&self) -> io::Result<ReplayRoom>;

    /// Returns an empty disk, once there is memory for a state machine of `state_bytes`. Fails if
    /// there is none after a short wait, which lets a closed state machine's memory be released.
    fn open(&self, state_bytes: u64) -> io::Result<Arc<dyn Disk>>;

    /// Replays an archived epoch, and uploads those of its tables that the buckets lack. Every
    /// host does that with `mendlog_offline::restore::recompute_epoch`.
    fn recompute(&self, replay: EpochReplay<'_>) -> Result<(), ReplayFailure>;

    /// Deletes all that was written to the disk.
    fn clear(&self);
}

/// An archived epoch whose tables are to be recomputed.
pub struct EpochReplay<'a> {
    /// The archive's buckets.
    pub buckets: &'a [Arc<dyn Bucket>],
    /// The cluster whose archive it is.
    pub founding: Founding,
    /// The cluster's geometry.
    pub geometry: Geometry,
    /// Every archived epoch.
    pub epochs: &'a [Epoch],
    /// The number of the epoch to replay.
    pub epoch: u32,
    /// Seeds the in-memory hash tables, and has no effect on any result.
    pub seed: u64,
    /// Returns the empty disk to replay on.
    pub open_disk: &'a dyn Fn() -> io::Result<Arc<dyn Disk>>,
}

/// Why an epoch could not be replayed.
#[derive(Debug)]
pub struct ReplayFailure {
    /// The block that no bucket has, if that is the cause.
    pub missing: Option<Address>,
    /// The cause, for the operator.
    pub message: String,
}

impl From<io::Error> for ReplayFailure {
    fn from(error: io::Error) -> Self {
        Self {
            missing: None,
            message: error.to_string(),
        }
    }
}
