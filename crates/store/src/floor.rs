//! The prune floor: where a replica's local copy of the history begins.
//!
//! Once an epoch is safe in the archive, a replica may delete its copy. A block below the floor is
//! then neither damaged nor waiting to be fetched: it is *pruned*, and whoever wants it reads it
//! from the archive.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Address, FileName, Geometry, TableKind, TableName};

/// The end of the last epoch that a replica has pruned. The default is the start of the log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct PruneFloor {
    /// How many segments have been pruned. It is always a whole number of epochs.
    pub segments: u32,
    /// How many log blocks have been pruned.
    pub blocks: u64,
}

impl PruneFloor {
    /// How many epochs have been pruned.
    pub fn epochs(self, geometry: Geometry) -> u32 {
        self.segments / geometry.epoch_segments()
    }

    /// Whether a block is pruned.
    pub fn covers(self, address: Address) -> bool {
        match address {
            Address::Log(index) => index < self.blocks,
            Address::Table(name, _) => self.covers_table(name),
        }
    }

    /// Whether a table is pruned. Only segment indexes and epoch tables are ever pruned. The tables
    /// that a checkpoint is loaded from are kept.
    pub fn covers_table(self, name: TableName) -> bool {
        matches!(name.kind, TableKind::SegmentIndex | TableKind::Epoch) && name.end <= self.segments
    }

    /// Whether every block of a file is pruned, so that the file can be removed.
    pub fn covers_file(self, file: FileName, geometry: Geometry) -> bool {
        match file {
            FileName::LogFile(number) => number < self.blocks / u64::from(geometry.log_file_blocks),
            FileName::Table(name) => self.covers_table(name),
            _ => false,
        }
    }
}
