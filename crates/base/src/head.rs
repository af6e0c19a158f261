//! Types that identify a place in the log: an entry's [`Position`], a block's
//! [`Hash`](struct@Hash), and the [`Head`] that describes where a log ends.

use std::ops::{Add, Sub};
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Timestamp;

/// The sequence number of an entry in the log (VSR's op-number). The first entry is 1, so
/// `Position(0)` means "before the first entry".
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

    #[inline]
    fn add(self, entries: u64) -> Self {
        Self(self.0.saturating_add(entries))
    }
}

impl Sub for Position {
    type Output = u64;

    #[inline]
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
    /// The length of a hash in bytes.
    pub const SIZE: usize = 16;
    /// The all-zero hash, used as the parent of the first block in a chain.
    pub const ZERO: Self = Self([0; Self::SIZE]);

    /// Hashes `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        blake3::hash(bytes).into()
    }

    /// Returns 64 of the hash's bits, for use as a hash table key.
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

/// Describes the end of a log, or of a prefix of it. The heads that replicas ack and commit are
/// always on a batch boundary. Because blocks are hash-chained, two logs with equal heads have
/// equal contents.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize)]
pub struct Head {
    /// How many blocks the log has, which is also the index of the next block.
    pub blocks: u64,
    /// The last entry's position.
    pub position: Position,
    /// The last entry's time.
    pub time: Timestamp,
    /// The last block's hash.
    pub hash: Hash,
}

impl Position {
    /// Every position is below this one, which is 77 years away at 20 billion entries a day.
    pub const LIMIT: Self = Self(1 << 49);
}

impl Head {
    /// The empty log.
    pub const GENESIS: Self = Self {
        blocks: 0,
        position: Position(0),
        time: Timestamp(0),
        hash: Hash::ZERO,
    };

    /// The most blocks that a head may have: 256 pebibytes of log.
    pub const MOST_BLOCKS: u64 = 1 << 46;

    /// Whether a log at `level` must take no more writes. Below level 4 it has only 2^45 positions and
    /// 2^40 blocks. The margin is far more than can be in flight.
    pub fn is_near_end(self, level: crate::Level) -> bool {
        const MARGIN: u64 = 1 << 32;
        let (positions, blocks) = match level >= crate::Level::V4 {
            true => (Position::LIMIT.0, Self::MOST_BLOCKS),
            false => (1 << 45, 1 << 40),
        };
        self.position.0 >= positions - MARGIN || self.blocks >= blocks - MARGIN
    }

    /// Returns the longer of two heads. Both must be prefixes of the same log.
    pub fn max(self, other: Self) -> Self {
        if other.blocks > self.blocks {
            other
        } else {
            self
        }
    }

    /// Returns the shorter of two heads. Both must be prefixes of the same log.
    pub fn min(self, other: Self) -> Self {
        if other.blocks < self.blocks {
            other
        } else {
            self
        }
    }
}

/// Rejects a head that has too many blocks or too high a position, so that arithmetic on a head
/// from a disk or a peer cannot overflow.
impl BorshDeserialize for Head {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (blocks, position, time, hash) = BorshDeserialize::deserialize_reader(reader)?;
        let possible = blocks <= Self::MOST_BLOCKS && position <= Position::LIMIT;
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
