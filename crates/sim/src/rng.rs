//! The only source of chance. Every choice in a run comes from dice that descend from its seed.

use std::ops::RangeInclusive;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Rng(fastrand::Rng);

impl Rng {
    pub fn new(seed: u64) -> Self {
        // Neighbouring seeds are the usual case, so they are scattered first.
        Self(fastrand::Rng::with_seed(xxhash_rust::xxh3::xxh3_64(
            &seed.to_le_bytes(),
        )))
    }

    /// Separate dice, so that how often one part of the world rolls does not disturb another.
    pub fn fork(&mut self) -> Self {
        Self::new(self.any())
    }

    pub fn any(&mut self) -> u64 {
        self.0.u64(..)
    }

    pub fn uuid(&mut self) -> u128 {
        self.0.u128(1..)
    }

    pub fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.u64(range)
    }

    pub fn below(&mut self, count: usize) -> usize {
        self.0.u64(..count as u64) as usize
    }

    pub fn one_in(&mut self, odds: u64) -> bool {
        self.0.u64(..odds) == 0
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.f64() < probability
    }

    /// Every order of magnitude in the range is about as likely as any other.
    pub fn scale(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let bits = self.0.u32(low.max(1).ilog2()..=high.max(1).ilog2());
        let least = if bits == 0 { low } else { low.max(1 << bits) };
        self.within(least..=high.min(u64::MAX >> (63 - bits)))
    }

    /// A span of time, drawn as by [`scale`](Self::scale).
    pub fn span(&mut self, shortest: Duration, longest: Duration) -> Duration {
        Duration::from_nanos(self.scale(shortest.as_nanos() as u64..=longest.as_nanos() as u64))
    }

    /// From half of a span to one and a half times it.
    pub fn about(&mut self, mean: Duration) -> Duration {
        let mean = mean.as_nanos() as u64;
        Duration::from_nanos(self.within(mean / 2..=mean + mean / 2))
    }

    /// The time to the next of some independent events, which come this far apart on average.
    pub fn exponential(&mut self, mean: Duration) -> Duration {
        mean.mul_f64(-(1.0 - self.0.f64()).ln())
    }

    pub fn of<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    pub fn pick<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let mut choices: Vec<T> = choices.into_iter().collect();
        (!choices.is_empty()).then(|| choices.swap_remove(self.below(choices.len())))
    }

    /// At most `count` of the choices, in any order.
    pub fn several<T>(&mut self, count: usize, choices: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut rest: Vec<T> = choices.into_iter().collect();
        (0..count.min(rest.len()))
            .map(|_| rest.swap_remove(self.below(rest.len())))
            .collect()
    }

    pub fn fill(&mut self, bytes: &mut [u8]) {
        self.0.fill(bytes);
    }
}
