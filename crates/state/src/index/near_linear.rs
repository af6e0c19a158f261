//! A compact sequence of numbers that lie close to a straight line.

use mendlog_base::memory::Burst;

/// A sequence of numbers, in two bytes each if they rise evenly, and otherwise in four.
///
/// Keys are spread evenly, so the number of keys below a value is close to proportional to it.
/// Chosen keys can spoil that, which costs only memory.
pub(super) enum NearLinear {
    /// Each number's distance from the line, whose slope has 24 fractional bits.
    Narrow {
        slope: u64,
        distances: Box<[i16]>,
    },
    Wide(Box<[u32]>),
}

const SLOPE_BITS: u32 = 24;

#[inline]
fn on_line(slope: u64, nth: usize) -> u32 {
    (slope.wrapping_mul(nth as u64) >> SLOPE_BITS) as u32
}

impl NearLinear {
    /// Stores `numbers`, which need not be sorted.
    pub(super) fn new(numbers: &[u32]) -> Self {
        let last = numbers.last().copied().unwrap_or(0);
        let slope = (u64::from(last) << SLOPE_BITS) / (numbers.len().max(2) - 1) as u64;
        let mut excess = 0;
        let distance = |(nth, number): (usize, &u32)| {
            let distance = number.wrapping_sub(on_line(slope, nth));
            excess |= distance ^ distance as i16 as u32;
            distance as i16
        };
        let distances = numbers.iter().enumerate().map(distance).collect();
        match excess {
            0 => Self::Narrow { slope, distances },
            _ => Self::Wide(numbers.into()),
        }
    }

    /// How many numbers there are.
    #[inline]
    pub(super) fn len(&self) -> usize {
        match self {
            Self::Narrow { distances, .. } => distances.len(),
            Self::Wide(numbers) => numbers.len(),
        }
    }

    /// Returns the `nth` number.
    #[inline]
    pub(super) fn get(&self, nth: usize) -> u32 {
        match self {
            Self::Narrow { slope, distances } => {
                on_line(*slope, nth).wrapping_add_signed(distances[nth].into())
            }
            Self::Wide(numbers) => numbers[nth],
        }
    }

    /// Prefetches the `nth` number.
    #[inline]
    pub(super) fn prefetch(&self, nth: usize, burst: &mut Burst) {
        match self {
            Self::Narrow { distances, .. } => burst.add(&distances[nth]),
            Self::Wide(numbers) => burst.add(&numbers[nth]),
        }
    }

    /// Like [`slice::partition_point`].
    pub(super) fn partition_point(&self, is_before: impl Fn(u32) -> bool) -> usize {
        let mut range = 0..self.len();
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            if is_before(self.get(middle)) {
                range.start = middle + 1;
            } else {
                range.end = middle;
            }
        }
        range.start
    }

    /// The bytes of memory used.
    pub(super) fn memory(&self) -> usize {
        match self {
            Self::Narrow { distances, .. } => size_of_val(&distances[..]),
            Self::Wide(numbers) => size_of_val(&numbers[..]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_numbers_come_back_and_even_ones_take_two_bytes() {
        let even: Vec<u32> = (0..1000).map(|it| it * 4_000_000 + it % 7 * 900).collect();
        let cases = [
            (vec![], 0),
            (vec![u32::MAX], 2),
            (vec![0, 32_767, 0], 6),
            (vec![0, 32_768, 0], 12),
            (vec![0, 0, 65_536], 6),
            (vec![0, 0, 65_538], 12),
            (even, 2000),
        ];
        for (numbers, bytes) in cases {
            let stored = NearLinear::new(&numbers);
            assert!((0..stored.len()).map(|nth| stored.get(nth)).eq(numbers));
            assert_eq!(stored.memory(), bytes);
        }
    }
}
