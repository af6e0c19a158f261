//! The sizes and identifiers that determine the bytes of every block. They must be the same on all
//! replicas of a cluster.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, Level};

use crate::{Address, FileName};

/// The version of the on-disk format, stored in every block and superblock. The version is frozen:
/// a new layout is introduced by a new [`Level`] instead, so that a running cluster can move to it.
pub const FORMAT_VERSION: u8 = 6;

/// The sizes of a cluster's files, segments and tables, fixed when it is formatted. Production
/// clusters use the default. Tests use smaller sizes, so that a few entries cross every boundary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Geometry {
    /// How many log blocks one log file holds.
    pub log_file_blocks: u32,
    /// The number of log blocks after which a segment ends, at the next batch boundary.
    pub segment_blocks: u32,
    /// How many index runs of one size are merged into one run of the next size.
    pub merge_width: u8,
    /// How many times an index run is merged before it covers a whole epoch. See
    /// [`Self::epoch_segments`].
    pub epoch_tiers: u8,
    /// One in this many of an account's transfers gets a skip key in the index, so that a statement
    /// can start near any position.
    pub skip_key_gap: u8,
    /// The most clients whose request numbers are kept in memory.
    pub clients: u32,
    /// The most ranges of request numbers that are kept in memory for one client.
    pub client_ranges: u16,
    /// How many accounts one account table holds.
    pub account_table_accounts: u32,
}

impl Default for Geometry {
    fn default() -> Self {
        Self::STANDARD
    }
}

impl Geometry {
    /// The geometry for production. An epoch has about 290 million entries, and takes about 36 GB
    /// of storage.
    pub const STANDARD: Self = Self {
        log_file_blocks: 16_384,
        segment_blocks: 12_288,
        merge_width: 8,
        epoch_tiers: 3,
        skip_key_gap: 64,
        clients: 500_000,
        client_ranges: 1024,
        account_table_accounts: 1 << 18,
    };
    /// A geometry for benchmarks of a scaled-down ledger. It has the standard segments, and a sixty-fourth
    /// as many in an epoch.
    pub const MEDIUM: Self = Self {
        epoch_tiers: 1,
        ..Self::STANDARD
    };
    /// A geometry for tests, in which an epoch lasts a few seconds at 150,000 transfers a second.
    pub const SMALL: Self = Self {
        log_file_blocks: 2048,
        segment_blocks: 512,
        merge_width: 4,
        epoch_tiers: 2,
        ..Self::STANDARD
    };
    /// A geometry for tests and demos, in which an epoch lasts a few seconds at 5,000 transfers a
    /// second.
    pub const TINY: Self = Self {
        log_file_blocks: 256,
        segment_blocks: 128,
        merge_width: 2,
        epoch_tiers: 3,
        ..Self::STANDARD
    };

    /// The most segments in an epoch. It keeps the list of an epoch's segments small enough to be
    /// read whole.
    const MAX_EPOCH_SEGMENTS: u32 = 4096;

    /// How many segments an epoch has. An epoch is the unit of archiving and of local deletion. No
    /// index run covers more than one epoch, which bounds the spare disk and memory that a
    /// compaction needs.
    pub fn epoch_segments(&self) -> u32 {
        u32::from(self.merge_width).saturating_pow(self.epoch_tiers.into())
    }

    /// How many bits of a key the ID index's hints have, if this geometry makes them collide. Tests ask
    /// for that with an odd `segment_blocks` from 5 to 15. It costs reads, and changes no result.
    pub fn colliding_hint_bits(&self) -> Option<u32> {
        Some(self.segment_blocks).filter(|it| it % 2 == 1 && (5..16).contains(it))
    }

    /// Returns whether the sizes are usable. A geometry that was read from a disk must be checked.
    pub fn is_sane(&self) -> bool {
        let sizes = [
            self.log_file_blocks,
            self.segment_blocks,
            self.skip_key_gap.into(),
            self.account_table_accounts,
        ];
        !sizes.contains(&0) && (2..=Self::MAX_EPOCH_SEGMENTS).contains(&self.epoch_segments())
    }

    /// Maps an address to its file, and to the block's index within that file.
    pub fn place(&self, address: Address) -> (FileName, u64) {
        let log_file = u64::from(self.log_file_blocks);
        match address {
            Address::Log(index) => (FileName::LogFile(index / log_file), index % log_file),
            Address::Table(name, index) => (FileName::Table(name), index),
        }
    }
}

/// The random number that a ledger gets when its cluster is founded. Every block carries it, and it
/// never changes, so a block of another ledger fails verification even if the two clusters have the
/// same name.
///
/// The top byte is not random. It gives the [`Level`] that the ledger was founded at, so anything
/// that can read the first block also knows which rules to apply to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LedgerId(pub u64);

impl LedgerId {
    /// The ID used by a replica that has not joined a cluster yet, and so does not know its ledger.
    /// No block carries it.
    pub const NONE: Self = Self(0);
    /// How many of the ID's low bits are random.
    const RANDOM_BITS: u32 = 56;

    /// The ID with the same random bits, for a ledger that is founded at `level`.
    pub fn founded_at(self, level: Level) -> Self {
        let random = self.0 & ((1 << Self::RANDOM_BITS) - 1);
        Self(u64::from(level.0 - Level::FIRST.0) << Self::RANDOM_BITS | random)
    }

    /// The level at which the ledger's first entry is applied.
    pub fn founding_level(self) -> Level {
        Level(((self.0 >> Self::RANDOM_BITS) as u8).saturating_add(Level::FIRST.0))
    }
}

impl fmt::Display for LedgerId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A hash of the settings that replicas must agree on: the cluster's name and size, and the
/// geometry. Peers with different IDs refuse each other's connections. The ID includes no version,
/// so that replicas of different releases can work together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterId(pub u64);

impl ClusterId {
    /// Computes the ID for these settings.
    pub fn new(name: &str, replicas: u8, geometry: Geometry) -> Self {
        let settings = borsh::to_vec(&(name, replicas, geometry)).expect("a Vec takes any write");
        Self(Hash::of(&settings).short())
    }
}
