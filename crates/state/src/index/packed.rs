//! Leaves of sorted items whose first bits are not stored with each, as in Elias-Fano coding.
//!
//! An item is a *top*, which is the first bits of its key, and a *tail* of fixed size. Neighbours have
//! nearly the same top, so a leaf stores the first one, and then a bitmap with a one for each item and
//! a zero for each step up. That takes two or three bits for an item.

use mendlog_store::BODY_SIZE;

/// The first item's top, and the count of items.
const HEADER: usize = 8 + 2;

/// How many low bytes of a number of `bits` bits go in the tail, in a table of about `count` items.
/// One byte fewer would add over eight bits for each item to the bitmaps.
pub(super) fn low_bytes(bits: u32, count: usize) -> u8 {
    let top_bits = (8 * count.max(1)).ilog2();
    bits.saturating_sub(top_bits).div_ceil(8).max(1) as u8
}

/// What is left of `number` without its low bytes.
#[inline]
pub(super) fn top_of(number: u64, low_bytes: u8) -> u64 {
    number >> 1 >> (8 * low_bytes - 1)
}

/// The number with this top and these low bytes.
#[inline]
pub(super) fn join(top: u64, low: u64, low_bytes: u8) -> u64 {
    top << 1 << (8 * low_bytes - 1) | low
}

/// How many of the first `items` fit in a leaf. Their tails have `size` bytes.
pub(super) fn fitting<T>(items: &[T], size: usize, top: impl Fn(&T) -> u64) -> usize {
    let mut counts = items.len().min(1)..items.len().min(BODY_SIZE / size);
    while !counts.is_empty() {
        let count = counts.start.midpoint(counts.end) + 1;
        let steps = top(&items[count - 1]) - top(&items[0]);
        let bits = count + steps.min(8 * BODY_SIZE as u64) as usize;
        if HEADER + 8 * bits.div_ceil(64) + count * size <= BODY_SIZE {
            counts.start = count;
        } else {
            counts.end = count - 1;
        }
    }
    counts.start
}

/// Encodes items that [fit](fitting). `put` writes a tail, and may write eight bytes beyond it.
#[inline]
pub(super) fn encode<T>(
    items: &[T],
    size: usize,
    top: impl Fn(&T) -> u64,
    put: impl Fn(&T, &mut [u8]),
) -> Vec<u8> {
    let first = top(&items[0]);
    let bits = items.len() + (top(&items[items.len() - 1]) - first) as usize;
    let start = HEADER + 8 * bits.div_ceil(64);
    let mut body = vec![0; start + items.len() * size + 8];
    body[..8].copy_from_slice(&first.to_le_bytes());
    body[8..HEADER].copy_from_slice(&(items.len() as u16).to_le_bytes());
    let (bitmap, tails) = body[HEADER..].split_at_mut(start - HEADER);
    let bitmap = bitmap.as_chunks_mut().0;
    // The word stays in a register, so that no bit waits for the previous one's store.
    let mut word = 0_u64;
    let mut index = 0;
    for (nth, item) in items.iter().enumerate() {
        let bit = nth + (top(item) - first) as usize;
        word = std::hint::select_unpredictable(bit / 64 == index, word, 0) | 1 << (bit % 64);
        index = bit / 64;
        bitmap[index] = word.to_le_bytes();
        put(item, &mut tails[nth * size..][..size + 8]);
    }
    body.truncate(body.len() - 8);
    body
}

/// A view of a leaf. It has at least one item.
#[derive(Clone, Copy)]
pub(super) struct PackedLeaf<'a> {
    body: &'a [u8],
    first_top: u64,
    bitmap: &'a [[u8; 8]],
    len: usize,
    size: usize,
}

impl<'a> PackedLeaf<'a> {
    /// Returns `None` unless `body` is a leaf of items whose tails have `size` bytes.
    pub fn new(body: &'a [u8], size: usize) -> Option<Self> {
        let first_top = u64::from_le_bytes(*body.first_chunk()?);
        let len = usize::from(u16::from_le_bytes(*body[8..].first_chunk()?));
        let (bitmap, rest) = body
            .get(HEADER..body.len().checked_sub(len * size)?)?
            .as_chunks();
        let leaf = Self {
            body,
            first_top,
            bitmap,
            len,
            size,
        };
        let ones: u32 = leaf.words().map(u64::count_ones).sum();
        let has_ends = leaf.words().next()? & 1 == 1 && leaf.words().next_back()? != 0;
        (rest.is_empty() && has_ends && ones as usize == len).then_some(leaf)
    }

    fn words(&self) -> impl DoubleEndedIterator<Item = u64> + use<'a> {
        self.bitmap.iter().copied().map(u64::from_le_bytes)
    }

    /// How many items there are.
    pub fn len(&self) -> usize {
        self.len
    }

    /// The top of the first item.
    pub fn first_top(&self) -> u64 {
        self.first_top
    }

    /// The top of the last item.
    pub fn last_top(&self) -> u64 {
        let unused = self.words().next_back().map_or(0, u64::leading_zeros);
        let bits = 64 * self.bitmap.len() - unused as usize;
        self.first_top.wrapping_add((bits - self.len) as u64)
    }

    /// Reads the one to eight bytes at `offset` in the `nth` item's tail.
    #[inline(always)]
    pub fn field(&self, nth: usize, offset: usize, bytes: usize) -> u64 {
        // Read the word that ends with the field, which the header keeps within the body.
        let end = HEADER + 8 * self.bitmap.len() + nth * self.size + offset + bytes;
        let word = self.body[end - 8..end].try_into().expect("eight bytes");
        u64::from_le_bytes(word) >> (64 - 8 * bytes)
    }

    /// The index and the top of each item, leaving out most of those whose tops are below `top`.
    #[inline]
    pub fn tops_from(&self, top: u64) -> Tops<'a> {
        let mut tops = Tops {
            later_words: self.bitmap.iter(),
            word: 0,
            next: 0,
            base: self.first_top.wrapping_sub(64),
        };
        let mut steps = top.saturating_sub(self.first_top);
        for zeros in self.words().map(|it| u64::from(it.count_zeros())) {
            if zeros >= steps {
                break;
            }
            steps -= zeros;
            tops.later_words.next();
            tops.next += 64 - zeros as usize;
            tops.base = tops.base.wrapping_add(64);
        }
        tops
    }
}

/// See [`PackedLeaf::tops_from`].
pub(super) struct Tops<'a> {
    later_words: std::slice::Iter<'a, [u8; 8]>,
    /// The ones that are left in the present word.
    word: u64,
    next: usize,
    /// The leaf's first top, plus the number of bits before `word`.
    base: u64,
}

impl Iterator for Tops<'_> {
    type Item = (usize, u64);

    #[inline(always)]
    fn next(&mut self) -> Option<(usize, u64)> {
        while self.word == 0 {
            self.word = u64::from_le_bytes(*self.later_words.next()?);
            self.base = self.base.wrapping_add(64);
        }
        let bit = self.base.wrapping_add(self.word.trailing_zeros().into());
        let nth = self.next;
        self.word &= self.word - 1;
        self.next += 1;
        Some((nth, bit.wrapping_sub(nth as u64)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_any_spread_come_back_from_leaves_that_are_full() {
        let rng = &mut fastrand::Rng::with_seed(1);
        for (bits, count) in [
            (1, 9000),
            (20, 9000),
            (53, 9000),
            (64, 1),
            (64, 9),
            (64, 9000),
        ] {
            let low = low_bytes(bits, count);
            let size = usize::from(low);
            // Half of the numbers crowd together, which leaves wide gaps among the others.
            let draw = |nth: usize| rng.u64(..) >> (64 - bits) >> (nth % 2 * 12);
            let mut numbers = Vec::from_iter((0..count).map(draw));
            numbers.sort_unstable();
            let top = |number: &u64| top_of(*number, low);
            let put = |it: &u64, tail: &mut [u8]| tail[..8].copy_from_slice(&it.to_le_bytes());

            let mut rest = &numbers[..];
            let mut leaves = 0;
            while !rest.is_empty() {
                let items = rest.split_off(..fitting(rest, size, top)).unwrap();
                let body = encode(items, size, top, put);
                assert!(body.len() <= BODY_SIZE);
                let leaf = PackedLeaf::new(&body, size).unwrap();
                assert_eq!(leaf.last_top(), top(&items[items.len() - 1]));
                for wanted in [0, items[items.len() / 2], items[items.len() - 1]] {
                    let tops = leaf.tops_from(top(&wanted));
                    let found = tops.map(|(nth, top)| join(top, leaf.field(nth, 0, size), low));
                    let expected = items.iter().copied().filter(|&it| it >= wanted);
                    assert!(found.filter(|&it| it >= wanted).eq(expected));
                }
                leaves += 1;
            }
            assert!(leaves <= (count * (8 * size + 9)).div_ceil(8 * (BODY_SIZE - 40)));
        }
    }
}
