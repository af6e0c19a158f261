//! A run's fence pointers, which give the leaf where a key would be.

use std::ops::Range;

use super::key::{Key, scale};
use super::near_linear::NearLinear;

/// The first key of each leaf of pairs, rounded so that it takes two bytes.
pub(super) struct Fences {
    /// How many values a rounded key can have.
    steps: u64,
    rounded: NearLinear,
}

impl Fences {
    /// Rounds the high words of the leaves' first keys.
    pub(super) fn new(highs: &[u64]) -> Self {
        // Random keys put a fence about sqrt(leaves) / 28 leaves from its even place. These steps
        // are the finest that leave two bytes room for ten times that.
        let steps = (90_000 * (highs.len() as u64).isqrt()).min(u32::MAX.into());
        let rounded: Vec<u32> = highs.iter().map(|&it| scale(it, steps) as u32).collect();
        Self {
            steps,
            rounded: NearLinear::new(&rounded),
        }
    }

    /// Returns the leaves that could hold `key`. There are several if it rounds to a fence's value,
    /// as one key in 70 does in the run of an epoch.
    pub(super) fn leaves_for(&self, key: Key) -> Range<usize> {
        let value = scale(key.high, self.steps) as u32;
        let end = self.rounded.partition_point(|fence| fence <= value);
        if end > 0 && self.rounded.get(end - 1) < value {
            return end - 1..end;
        }
        let below = self.rounded.partition_point(|fence| fence < value);
        below.saturating_sub(1)..end
    }

    /// The bytes of memory used.
    pub(super) fn memory(&self) -> usize {
        self.rounded.memory()
    }
}
