//! A compact encoding of numbers that lie close to a straight line.

/// Decodes a sequence of numbers from each one's distance to a line. The caller stores the
/// distances, in two bytes each.
///
/// Keys are spread evenly, so the number of keys below a value is close to proportional to it.
/// Chosen keys can spoil that, which costs only memory.
pub(super) struct NearLinear {
    /// It has [`SLOPE_BITS`] fractional bits.
    slope: u64,
    /// The upper half of each distance. Empty if they are all zero.
    upper: Box<[u16]>,
}

const SLOPE_BITS: u32 = 24;

impl NearLinear {
    /// Fills the first of `distances` from `numbers`, which need not be sorted.
    pub(super) fn encode(numbers: &[u32], distances: &mut [u16]) -> Self {
        let last = numbers.last().copied().unwrap_or(0);
        let mut line = Self {
            slope: (u64::from(last) << SLOPE_BITS) / (numbers.len().max(2) - 1) as u64,
            upper: Box::default(),
        };
        let mut excess = 0;
        for (nth, (number, lower)) in numbers.iter().zip(&mut *distances).enumerate() {
            let distance = number.wrapping_sub(line.at(nth));
            *lower = distance as u16;
            excess |= distance ^ distance as i16 as u32;
        }
        if excess != 0 {
            let upper =
                |nth: usize| (numbers[nth].wrapping_sub(line.get(distances, nth)) >> 16) as u16;
            line.upper = (0..numbers.len()).map(upper).collect();
        }
        line
    }

    #[inline]
    fn at(&self, nth: usize) -> u32 {
        (self.slope.wrapping_mul(nth as u64) >> SLOPE_BITS) as u32
    }

    /// Returns the `nth` number.
    #[inline]
    pub(super) fn get(&self, distances: &[u16], nth: usize) -> u32 {
        let near = self.at(nth).wrapping_add(distances[nth] as i16 as u32);
        near.wrapping_add(self.upper.get(nth).map_or(0, |&it| u32::from(it) << 16))
    }

    /// The bytes of memory used, apart from the distances.
    pub(super) fn memory(&self) -> usize {
        size_of_val(&self.upper[..])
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
            (vec![u32::MAX], 0),
            (vec![0, 32_767, 0], 0),
            (vec![0, 32_768, 0], 6),
            (vec![0, 0, 65_536], 0),
            (vec![0, 0, 65_538], 6),
            (vec![1 << 31, 0, u32::MAX], 6),
            (even, 0),
        ];
        for (numbers, extra_bytes) in cases {
            let mut distances = vec![0; numbers.len()];
            let line = NearLinear::encode(&numbers, &mut distances);
            assert!(
                (0..numbers.len())
                    .map(|nth| line.get(&distances, nth))
                    .eq(numbers)
            );
            assert_eq!(line.memory(), extra_bytes);
        }
    }
}
