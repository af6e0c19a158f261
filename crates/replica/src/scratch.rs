//! The interface through which the host lends a replica the room for a second state machine.

use std::sync::Arc;
use std::{fmt, io};

use mendlog_store::Disk;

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

    /// Deletes all that was written to the disk.
    fn clear(&self);
}
