//! A run's fence pointers, which give the leaf where a key would be.

use std::ops::Range;

use super::key::scale;
use super::near_linear::NearLinear;

/// The first key of each leaf of pairs, rounded so that it takes two bytes.
pub(super) struct Fences {
    /// How many values a rounded key can have.
    steps: u64,
    line: NearLinear,
    distances: Vec<u16>,
}

impl Fences {
    /// Rounds the high words of the leaves' first keys.
    pub(super) fn new(highs: &[u64]) -> Self {
        let steps = Self::steps(highs.len());
        let rounded: Vec<u32> = highs.iter().map(|&it| scale(it, steps) as u32).collect();
        Self::from_rounded(&rounded)
    }

    /// Random keys put a fence about sqrt(leaves) / 28 leaves from its even place. These steps are the
    /// finest that leave two bytes room for ten times that.
    fn steps(leaves: usize) -> u64 {
        (90_000 * (leaves as u64).isqrt()).min(u32::MAX.into())
    }

    /// The inverse of [`Self::rounded`].
    pub(super) fn from_rounded(rounded: &[u32]) -> Self {
        let mut distances = vec![0; rounded.len()];
        Self {
            steps: Self::steps(rounded.len()),
            line: NearLinear::encode(rounded, &mut distances),
            distances,
        }
    }

    /// Each leaf's rounded first key.
    pub(super) fn rounded(&self) -> impl Iterator<Item = u32> {
        (0..self.distances.len()).map(|nth| self.line.get(&self.distances, nth))
    }

    /// Returns the leaves that could hold a key with this high word. There are several if it rounds to
    /// a fence's value, as one key in 70 does in the run of an epoch.
    pub(super) fn leaves_for(&self, high: u64) -> Range<usize> {
        let value = scale(high, self.steps) as u32;
        let end = self.partition_point(|fence| fence <= value);
        if end > 0 && self.line.get(&self.distances, end - 1) < value {
            return end - 1..end;
        }
        let below = self.partition_point(|fence| fence < value);
        below.saturating_sub(1)..end
    }

    fn partition_point(&self, is_before: impl Fn(u32) -> bool) -> usize {
        let mut range = 0..self.distances.len();
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            if is_before(self.line.get(&self.distances, middle)) {
                range.start = middle + 1;
            } else {
                range.end = middle;
            }
        }
        range.start
    }

    /// The bytes of memory used.
    pub(super) fn memory(&self) -> usize {
        self.line.memory() + size_of_val(&self.distances[..])
    }
}
