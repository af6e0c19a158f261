//! The levels that a data directory records (rule 18).

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Level;

/// The levels in a superblock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordedLevels {
    /// The level that a process must offer in order to use this disk. It is above `in_force` while
    /// the log may hold an entry that raises the level, and that has not been applied. It is also
    /// above it after a recovery that left its `Restored` entry to the primary, until that is applied.
    pub required: Level,
    /// The highest level that the replica knows the ledger to have reached.
    pub in_force: Level,
}

impl RecordedLevels {
    /// The levels of a disk whose ledger is at `level`, and whose log has no further raise.
    pub fn at(level: Level) -> Self {
        Self {
            required: level,
            in_force: level,
        }
    }
}
