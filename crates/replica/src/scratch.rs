//! The interface through which the host lends a replica the room for a second state machine.

use std::sync::Arc;
use std::{fmt, io};

use mendlog_store::Disk;

/// Where a replica replays an archived epoch, to recompute an index that every store has lost. Both
/// methods are called from a job, so they may block.
pub trait Scratch: Send + Sync + fmt::Debug {
    /// Returns an empty disk. Fails if the machine cannot spare the memory for a replay, which
    /// takes as much as the replica itself.
    fn open(&self) -> io::Result<Arc<dyn Disk>>;

    /// Deletes all that was written to the disk.
    fn clear(&self);
}
