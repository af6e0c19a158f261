//! Where in a directory a key belongs.

use mendlog_store::{Geometry, TableKind, TableName};

/// About how many keys one block of the log has.
const BLOCK_KEYS: u64 = 48;
/// A shard has at most this many bits of a bucket's number. Rewriting one is then a short step, and
/// a full one is large enough for huge pages.
const SHARD_BUCKET_BITS: u32 = 18;
/// Even the smallest directory has two shards, so that tests cross their boundary.
const LEAST_SHARD_BITS: u32 = 1;

/// How one tier's directory divides the keys. A run of that tier has about one key in each bucket.
#[derive(Clone, Copy)]
pub(in crate::index) struct Grid {
    shard_bits: u32,
    bucket_bits: u32,
}

/// A key's fingerprint: the first bits of its high word, in three parts.
#[derive(Clone, Copy)]
pub(in crate::index) struct Fingerprint {
    pub shard: usize,
    pub bucket: usize,
    pub remainder: u16,
}

/// The tier whose directory lists a run. Runs of kept IDs are listed with the epochs.
pub(super) fn tier_of(name: TableName, geometry: Geometry) -> u8 {
    let segments = name.end.saturating_sub(name.first).max(1);
    match name.kind {
        TableKind::KeptIds => geometry.epoch_tiers,
        _ => (segments.ilog(geometry.merge_width.into()) as u8).min(geometry.epoch_tiers),
    }
}

impl Grid {
    /// The grid of the directory that lists this run.
    pub fn of(name: TableName, geometry: Geometry) -> Self {
        Self::of_tier(tier_of(name, geometry), geometry)
    }

    /// The grid of a tier's directory.
    pub fn of_tier(tier: u8, geometry: Geometry) -> Self {
        let segments = u64::from(geometry.merge_width).pow(tier.into());
        let keys = BLOCK_KEYS * u64::from(geometry.segment_blocks) * segments;
        let bits = keys.ilog2().min(32);
        let bucket_bits = SHARD_BUCKET_BITS.min(bits - LEAST_SHARD_BITS);
        Self {
            shard_bits: bits - bucket_bits,
            bucket_bits,
        }
    }

    /// How many shards there are.
    pub fn shards(self) -> usize {
        1 << self.shard_bits
    }

    /// How many buckets a shard has.
    pub fn buckets(self) -> usize {
        1 << self.bucket_bits
    }

    /// How many bits of a key make its fingerprint.
    pub fn fingerprint_bits(self) -> u32 {
        self.shard_bits + self.bucket_bits + u16::BITS
    }

    /// The fingerprint of a key with this high word.
    #[inline]
    pub fn fingerprint(self, high: u64) -> Fingerprint {
        let within_shard = high << self.shard_bits;
        Fingerprint {
            shard: (high >> (64 - self.shard_bits)) as usize,
            bucket: (within_shard >> (64 - self.bucket_bits)) as usize,
            remainder: (within_shard << self.bucket_bits >> 48) as u16,
        }
    }
}
