//! How far the log has come through each stage of a replica, for the host's metrics.

use super::Replica;

/// For each stage, the number of the log's blocks that have passed it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Sealed by this replica, or received from the primary.
    pub arrived: u64,
    /// Written to the log, and flushed.
    pub flushed: u64,
    /// Named by the durable superblock, which lets this replica acknowledge them.
    pub acknowledged: u64,
    /// Recorded as committed in the durable superblock.
    pub recorded: u64,
    /// Known to be committed.
    pub committed: u64,
    /// Run by the state machine.
    pub applied: u64,
}

impl Replica {
    /// How far the log has come through each stage.
    pub fn progress(&self) -> Progress {
        let log = self.replication.log();
        let durable = self.replication.superblock_writer().durable();
        Progress {
            arrived: log.head().blocks,
            flushed: log.flushed().blocks,
            acknowledged: durable.head.blocks,
            recorded: durable.recorded,
            committed: log.commit().blocks,
            applied: self.support.apply.applied().map_or(0, |it| it.blocks),
        }
    }
}
