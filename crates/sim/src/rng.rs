//! The simulator's only source of randomness. Every choice in a run comes from an [`Rng`] that is
//! derived from the run's seed, which is what makes the run replayable.

use std::ops::RangeInclusive;
use std::time::Duration;

/// A seeded random number generator, with the distributions that the simulator needs.
#[derive(Clone, Debug)]
pub struct Rng(fastrand::Rng);

impl Rng {
    /// Creates a generator whose output depends only on `seed`.
    pub fn new(seed: u64) -> Self {
        // Runs usually have consecutive seeds, so hash the seed to make their choices unrelated.
        Self(fastrand::Rng::with_seed(xxhash_rust::xxh3::xxh3_64(
            &seed.to_le_bytes(),
        )))
    }

    /// Creates an independent generator. Each part of the world has its own, so that a change in
    /// how often one part draws does not change the other parts' choices.
    pub fn fork(&mut self) -> Self {
        Self::new(self.any())
    }

    /// Returns any `u64`.
    pub fn any(&mut self) -> u64 {
        self.0.u64(..)
    }

    /// Returns a random ID that is not zero.
    pub fn uuid(&mut self) -> u128 {
        self.0.u128(1..)
    }

    /// Returns a version 4 UUID. Unlike random bits, it can never read as a version 7 with an old date.
    pub fn uuid_v4(&mut self) -> u128 {
        self.uuid() & !(0xf << 76 | 0b11 << 62) | (4 << 76 | 0b10 << 62)
    }

    /// Returns a uniformly distributed number in `range`.
    pub fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.u64(range)
    }

    /// Returns an index in `0..count`.
    pub fn below(&mut self, count: usize) -> usize {
        self.0.u64(..count as u64) as usize
    }

    /// Returns true with probability `1 / odds`.
    pub fn one_in(&mut self, odds: u64) -> bool {
        self.0.u64(..odds) == 0
    }

    /// Returns true with the given probability. A probability of 0 draws nothing from the
    /// generator.
    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.f64() < probability
    }

    /// Returns a log-uniformly distributed number in `range`: it picks one of the possible bit
    /// lengths with equal probability, and then a number of that length.
    pub fn scale(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let bits = self.0.u32(low.max(1).ilog2()..=high.max(1).ilog2());
        let least = if bits == 0 { low } else { low.max(1 << bits) };
        self.within(least..=high.min(u64::MAX >> (63 - bits)))
    }

    /// Returns a log-uniformly distributed duration, as [`scale`](Self::scale) does for numbers.
    pub fn span(&mut self, shortest: Duration, longest: Duration) -> Duration {
        Duration::from_nanos(self.scale(shortest.as_nanos() as u64..=longest.as_nanos() as u64))
    }

    /// Returns a duration from 0.5 to 1.5 times `mean`.
    pub fn about(&mut self, mean: Duration) -> Duration {
        let mean = mean.as_nanos() as u64;
        Duration::from_nanos(self.within(mean / 2..=mean + mean / 2))
    }

    /// Returns the time to the next event of a Poisson process with this mean interval.
    pub fn exponential(&mut self, mean: Duration) -> Duration {
        mean.mul_f64(-(1.0 - self.0.f64()).ln())
    }

    /// Returns one of `choices`, which must not be empty.
    pub fn of<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    /// Returns one of `choices`, or `None` if there are none.
    pub fn pick<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let mut choices: Vec<T> = choices.into_iter().collect();
        (!choices.is_empty()).then(|| choices.swap_remove(self.below(choices.len())))
    }

    /// Returns up to `count` distinct items of `choices`, in random order.
    pub fn several<T>(&mut self, count: usize, choices: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut rest: Vec<T> = choices.into_iter().collect();
        (0..count.min(rest.len()))
            .map(|_| rest.swap_remove(self.below(rest.len())))
            .collect()
    }

    /// Fills `bytes` with random data.
    pub fn fill(&mut self, bytes: &mut [u8]) {
        self.0.fill(bytes);
    }
}
