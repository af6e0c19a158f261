//! The sizes that decide which bytes go in which block, and so must be the same on every replica.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Hash;

use crate::{Address, FORMAT_VERSION, FileName};

/// Real clusters all use the default. Tests shrink it, so that a few entries reach every boundary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Geometry {
    /// Log blocks in one file.
    pub segment_blocks: u32,
    /// The most log blocks in a chapter, give or take a batch.
    pub chapter_blocks: u32,
    /// How many index runs of one size are merged into one of the next.
    pub merge_width: u8,
    /// Of an account's transfers, one in this many is indexed, so that a statement can start near it.
    pub milestone_gap: u8,
    /// The most clients, and the most ranges of one client's request numbers, that are kept in memory.
    pub clients: u32,
    pub client_ranges: u16,
    /// Accounts in one roster.
    pub roster_accounts: u32,
}

impl Default for Geometry {
    fn default() -> Self {
        Self {
            segment_blocks: 16_384,
            chapter_blocks: 12_288,
            merge_width: 8,
            milestone_gap: 64,
            clients: 500_000,
            client_ranges: 1024,
            roster_accounts: 1 << 18,
        }
    }
}

impl Geometry {
    /// Whether it can be worked with. One that was read from a disk may not be.
    pub fn is_sane(&self) -> bool {
        let sizes =
            [self.segment_blocks, self.chapter_blocks, self.milestone_gap.into(), self.roster_accounts];
        !sizes.contains(&0) && self.merge_width > 1
    }

    /// The file that a block belongs in, and its number there.
    pub fn place(&self, address: Address) -> (FileName, u64) {
        let segment = u64::from(self.segment_blocks);
        match address {
            Address::Log(index) => (FileName::Segment(index / segment), index % segment),
            Address::Volume(name, index) => (FileName::Volume(name), index),
        }
    }
}

/// The random number that a ledger gets when its cluster is founded. Every block carries it, and it never
/// changes, so a block of another ledger fails verification even if the two clusters have the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LedgerId(pub u64);

impl LedgerId {
    /// For the store of a replica that belongs to no founding yet. No block carries it.
    pub const NONE: Self = Self(0);
}

impl fmt::Display for LedgerId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Stands for all that replicas must agree on before they can talk. Every link and message is tied to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterId(pub u64);

impl ClusterId {
    pub fn new(name: &str, replicas: u8, geometry: Geometry) -> Self {
        let terms =
            borsh::to_vec(&(FORMAT_VERSION, name, replicas, geometry)).expect("a Vec takes any write");
        Self(Hash::of(&terms).short())
    }
}
