//! What a replica knows about levels: the ledger's level, any raise in its log that is not applied
//! yet, and the levels that its peers offer (rule 18). See `docs/design/upgrades.md`.
//!
//! Data of a level must never reach a process that does not offer that level. Such data has three
//! ways in, and each is guarded:
//!
//! | Way in | Guard |
//! |---|---|
//! | The replica's own disk | The superblock records the [required](RecordedLevels::required) level before the data is written, and an older process refuses to start |
//! | A batch that raises the level | [`Levels::admit`] refuses the batch, and the replica stops |
//! | Any message from a peer that has applied a raise | Each message has a [`LevelClaim`], and `cluster/founder.rs` drops the message |

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, Level};
use mendlog_datadir::RecordedLevels;
use mendlog_state::raised_level;
use mendlog_store::Batch;

/// What a replica says about levels in every message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LevelClaim {
    /// The highest level that the sender's process can run at.
    pub offered: Level,
    /// The highest level that the sender knows the ledger to have reached. An uncommitted entry
    /// that raises the level does not count. Otherwise a partitioned primary could log such an
    /// entry alone, and its messages would later stop every peer that had gone back to an older
    /// release.
    pub in_force: Level,
}

/// This replica's own levels.
pub struct Levels {
    offered: Level,
    recorded: RecordedLevels,
    /// Every entry that raises the level, and that may be in the log, is within this many blocks of
    /// the log's start.
    raises_end: u64,
    /// The level of a raise that was refused because this process does not offer that level.
    refused: Option<Level>,
}

impl Levels {
    /// Resumes from the levels in the superblock of a log that ends at `head`.
    pub fn new(offered: Level, recorded: RecordedLevels, head: Head) -> Self {
        // An earlier release formats a directory at level 1. Any other such disk has been refused.
        let recorded = RecordedLevels {
            required: recorded.required.max(Level::OLDEST_SERVED),
            in_force: recorded.in_force.max(Level::OLDEST_SERVED),
        };
        Self {
            offered,
            recorded,
            raises_end: head.blocks,
            refused: None,
        }
    }

    /// The highest level that the ledger is known to have reached.
    pub fn in_force(&self) -> Level {
        self.recorded.in_force
    }

    /// The levels that the superblock should record.
    pub fn recorded(&self) -> RecordedLevels {
        self.recorded
    }

    /// The levels that this replica states in each of its messages.
    pub fn claim(&self) -> LevelClaim {
        LevelClaim {
            offered: self.offered,
            in_force: self.in_force(),
        }
    }

    /// The level of a raise that [`Self::admit`] has refused. The replica must then stop.
    pub fn refused(&self) -> Option<Level> {
        self.refused
    }

    /// Records that the ledger has reached `level`. Returns whether that is higher than the level
    /// known so far.
    pub fn learn(&mut self, level: Level) -> bool {
        let is_news = level > self.recorded.in_force;
        self.recorded.in_force = self.recorded.in_force.max(level);
        self.recorded.required = self.recorded.required.max(level);
        is_news
    }

    /// Whether a batch may enter the log. A batch that raises the level may enter only if this
    /// process offers the new level, and the level that the superblock should require then rises to
    /// the new level.
    pub fn admit(&mut self, batch: &Batch) -> bool {
        let Some(level) = raised_level(&batch.blocks()[0]) else {
            return true;
        };
        if level > self.offered {
            self.refused = Some(level);
            return false;
        }
        self.recorded.required = self.recorded.required.max(level);
        self.raises_end = self.raises_end.max(batch.head().blocks);
        true
    }

    /// Lowers the required level to the level in force, once the committed log has been applied and
    /// flushed past every raise that was admitted. A raise that has not taken effect by then was
    /// truncated, so the older release may safely start on this disk again.
    pub fn settle(&mut self, applied_and_flushed: Head) {
        if applied_and_flushed.blocks >= self.raises_end {
            self.recorded.required = self.recorded.in_force;
        }
    }
}
