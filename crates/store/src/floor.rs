//! Where a replica's own copy of the history begins.
//!
//! Once an epoch is safe in the archive, a replica may delete its copy. A block below the floor is then neither
//! damaged nor waiting to be fetched: it is *pruned*, and whoever wants it reads it from the archive.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Address, FileName, Geometry, VolumeKind, VolumeName};

/// The end of the last epoch that a replica has pruned. The default is the start of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Floor {
    /// How many chapters are below it. Always a whole number of epochs.
    pub chapters: u32,
    /// How many log blocks are below it.
    pub blocks: u64,
}

impl Floor {
    /// How many epochs are below it.
    pub fn epochs(self, geometry: Geometry) -> u32 {
        self.chapters / geometry.epoch_chapters()
    }

    /// Whether a block is pruned.
    pub fn covers(self, address: Address) -> bool {
        match address {
            Address::Log(index) => index < self.blocks,
            Address::Volume(name, _) => self.covers_volume(name),
        }
    }

    /// Whether a volume is pruned. Only those that describe the log are: what a checkpoint is loaded from stays.
    pub fn covers_volume(self, name: VolumeName) -> bool {
        matches!(name.kind, VolumeKind::Chapter | VolumeKind::Epoch) && name.end <= self.chapters
    }

    /// Whether every block of a file is pruned, so that the file can be removed.
    pub fn covers_file(self, file: FileName, geometry: Geometry) -> bool {
        match file {
            FileName::Segment(number) => number < self.blocks / u64::from(geometry.segment_blocks),
            FileName::Volume(name) => self.covers_volume(name),
            _ => false,
        }
    }
}
