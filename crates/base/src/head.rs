//! Places in the log.

use std::ops::{Add, Sub};
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Timestamp;

/// The number of an entry. The first is 1, so `Position(0)` is "before everything".
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Position(pub u64);

impl Add<u64> for Position {
    type Output = Self;

    fn add(self, entries: u64) -> Self {
        Self(self.0.saturating_add(entries))
    }
}

impl Sub for Position {
    type Output = u64;

    fn sub(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The first 128 bits of a BLAKE3 hash.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Hash(pub [u8; Hash::SIZE]);

impl Hash {
    pub const SIZE: usize = 16;
    pub const ZERO: Self = Self([0; Self::SIZE]);

    pub fn of(bytes: &[u8]) -> Self {
        blake3::hash(bytes).into()
    }

    /// Half of the hash, for keying tables.
    pub fn short(self) -> u64 {
        u128::from_le_bytes(self.0) as u64
    }
}

impl From<blake3::Hash> for Hash {
    fn from(full: blake3::Hash) -> Self {
        Self(
            *full
                .as_bytes()
                .first_chunk()
                .expect("a BLAKE3 hash has 32 bytes"),
        )
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "#{:06x}", u128::from_be_bytes(self.0) >> 104)
    }
}

/// The end of a log, always between two batches. Blocks are chained, so it names the whole log.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize)]
pub struct Head {
    /// How many blocks the log has, which is also the index of the next.
    pub blocks: u64,
    /// The last entry's position.
    pub position: Position,
    /// The last entry's time.
    pub time: Timestamp,
    /// The last block's hash.
    pub hash: Hash,
}

impl Head {
    /// The empty log.
    pub const GENESIS: Self = Self {
        blocks: 0,
        position: Position(0),
        time: Timestamp(0),
        hash: Hash::ZERO,
    };

    /// Four pebibytes of log, and seven years at 150,000 entries a second.
    const MOST_BLOCKS: u64 = 1 << 40;
    const LAST_POSITION: Position = Position(1 << 45);

    /// The longer of two prefixes of one log.
    pub fn max(self, other: Self) -> Self {
        if other.blocks > self.blocks {
            other
        } else {
            self
        }
    }

    /// The shorter of two prefixes of one log.
    pub fn min(self, other: Self) -> Self {
        if other.blocks < self.blocks {
            other
        } else {
            self
        }
    }
}

/// A head from a disk or a peer is within these limits, so no arithmetic on one need fear overflow.
impl BorshDeserialize for Head {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (blocks, position, time, hash) = BorshDeserialize::deserialize_reader(reader)?;
        let possible = blocks <= Self::MOST_BLOCKS && position <= Self::LAST_POSITION;
        possible
            .then_some(Self {
                blocks,
                position,
                time,
                hash,
            })
            .ok_or(io::ErrorKind::InvalidData.into())
    }
}

impl fmt::Debug for Head {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}b/p{}{:?}", self.blocks, self.position, self.hash)
    }
}
