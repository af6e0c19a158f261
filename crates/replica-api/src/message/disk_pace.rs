//! How long a replica's writes take. `cluster/slow_disks.rs` measures and compares it.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

/// What a replica says about the writes of its log and its superblock. A time that is too short to
/// matter is given as zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DiskPace {
    /// How long the oldest unfinished write has taken so far, with its failed attempts.
    pub pending_micros: u64,
    /// How long a write took that has only just finished.
    pub recent_micros: u64,
    /// While the disk is busy: how long its superblock takes to write, which does not depend on the load.
    pub superblock_micros: u64,
    /// How long writes have usually taken of late.
    pub usual_micros: u64,
}

impl DiskPace {
    /// How long the oldest unfinished write has taken so far.
    pub fn pending(self) -> Duration {
        Duration::from_micros(self.pending_micros)
    }

    /// How long a write takes at present. It is zero unless the disk is busy with slow writes.
    pub fn current(self) -> Duration {
        Duration::from_micros(self.pending_micros.max(self.recent_micros))
    }

    /// How long writes have usually taken of late.
    pub fn usual(self) -> Duration {
        Duration::from_micros(self.usual_micros)
    }
}
