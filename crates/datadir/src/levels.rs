//! The levels that a data directory records (rule 18).

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Level;

/// The levels in a superblock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordedLevels {
    /// The level that a process must offer in order to use this disk. It is above `in_force` while
    /// the log may hold an entry that raises the level, and that has not been applied.
    pub required: Level,
    /// The highest level that the replica knows the ledger to have reached.
    pub in_force: Level,
}

impl Default for RecordedLevels {
    /// The levels of a disk with no ledger, which can only join one that this build serves.
    fn default() -> Self {
        Self::at(Level::OLDEST_SERVED)
    }
}

impl RecordedLevels {
    /// The levels of a disk whose ledger is at `level`, and whose log has no further raise. The
    /// superblocks that this build writes need a release that offers [`Level::OLDEST_SERVED`].
    pub fn at(level: Level) -> Self {
        Self {
            required: level.max(Level::OLDEST_SERVED),
            in_force: level,
        }
    }
}
