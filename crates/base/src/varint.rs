//! Variable-length integers (LEB128): seven bits in each byte, least significant first, with the
//! top bit set on all but the last byte.
//!
//! The decoder accepts only the shortest encoding, so each number has exactly one representation.

/// The longest encoding of a `u64`, in bytes.
pub const MAX_SIZE: usize = 10;

/// Appends the encoding of `number` to `out`.
#[inline]
pub fn put(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// The top bit of each byte of a word.
const TOP_BITS: u64 = 0x8080_8080_8080_8080;

/// Appends the same bytes as [`put`], with no branch on their count. That is quicker for numbers
/// whose sizes vary at random. It may reserve seven bytes more than it uses.
#[inline(always)]
pub fn put_branchless(out: &mut Vec<u8>, number: u64) {
    let last = (number | 1).ilog2() as usize / 7;
    let mut word = spread(number);
    if last >= 8 {
        // The ninth byte's top bit is the number's, which is also whether a tenth byte follows.
        let end = out.len() + last + 1;
        out.extend_from_slice(&(word | TOP_BITS).to_le_bytes());
        out.extend_from_slice(&[(number >> 56) as u8, 1]);
        return out.truncate(end);
    }
    word |= TOP_BITS & ((1 << (8 * last)) - 1);
    let end = out.len() + last + 1;
    out.extend_from_slice(&word.to_le_bytes());
    out.truncate(end);
}

/// Writes the encoding of `number` at the start of `out`, and returns its length. Like
/// [`put_branchless`], it may overwrite bytes beyond that.
#[inline(always)]
pub fn write(out: &mut [u8; MAX_SIZE], number: u64) -> usize {
    let last = (number | 1).ilog2() as usize / 7;
    let goes_on = if last >= 8 {
        out[8..].copy_from_slice(&[(number >> 56) as u8, 1]);
        TOP_BITS
    } else {
        TOP_BITS & ((1 << (8 * last)) - 1)
    };
    out[..8].copy_from_slice(&(spread(number) | goes_on).to_le_bytes());
    last + 1
}

/// Returns the encoding of `number`, if that has nine bytes.
#[inline(always)]
pub fn nine_bytes(number: u64) -> Option<[u8; 9]> {
    let mut bytes = [(number >> 56) as u8; 9];
    bytes[..8].copy_from_slice(&(spread(number) | TOP_BITS).to_le_bytes());
    (1..0x80).contains(&bytes[8]).then_some(bytes)
}

/// Puts the lowest 56 bits of `number` in the low seven bits of each byte.
#[inline(always)]
fn spread(number: u64) -> u64 {
    let mut word = number & 0x0fff_ffff | (number >> 28) << 32;
    word = word & 0x0000_3fff_0000_3fff | (word & 0x0fff_c000_0fff_c000) << 2;
    word & 0x007f_007f_007f_007f | (word & 0x3f80_3f80_3f80_3f80) << 1
}

/// Does the same as [`take`], with no branch on the count of bytes.
#[inline(always)]
pub fn take_branchless(bytes: &mut &[u8]) -> Option<u64> {
    let word = bytes.first_chunk().copied().map(u64::from_le_bytes);
    let Some((number, length)) = word.and_then(in_word) else {
        return take(bytes);
    };
    *bytes = &bytes[length..];
    Some(number)
}

/// Decodes the number that a little-endian word begins with, and returns it with its length. Returns
/// `None` if the encoding is longer than the word, or than necessary.
#[inline(always)]
pub fn in_word(word: u64) -> Option<(u64, usize)> {
    let ends = !word & TOP_BITS;
    let last = (ends.trailing_zeros() as usize / 8).min(7);
    let mut number = word & (ends ^ ends.wrapping_sub(1));
    number = number & 0x007f_007f_007f_007f | (number & 0x7f00_7f00_7f00_7f00) >> 1;
    number = number & 0x0000_3fff_0000_3fff | (number & 0x3fff_0000_3fff_0000) >> 2;
    number = number & 0x0fff_ffff | (number >> 32) << 28;
    let is_shortest = (number | 1) >> (7 * last) != 0;
    (ends != 0 && is_shortest).then_some((number, last + 1))
}

/// Decodes a number from the front of `bytes`, and advances past it. Returns `None` if the encoding
/// is truncated, longer than necessary, or exceeds 64 bits.
#[inline]
pub fn take(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for (i, &byte) in bytes.iter().take(MAX_SIZE).enumerate() {
        number |= u64::from(byte & 0x7f) << (7 * i);
        if byte < 0x80 {
            let padded = byte == 0 && i > 0;
            let too_big = byte > 1 && i == MAX_SIZE - 1;
            *bytes = &bytes[i + 1..];
            return (!padded && !too_big).then_some(number);
        }
    }
    None
}

/// Appends a signed number in zigzag encoding (0, -1, 1, -2 become 0, 1, 2, 3), so that small
/// negative numbers are short too.
#[inline(always)]
pub fn put_signed(out: &mut Vec<u8>, number: i64) {
    put_branchless(out, ((number << 1) ^ (number >> 63)) as u64);
}

/// Decodes a number that was written by [`put_signed`].
#[inline(always)]
pub fn take_signed(bytes: &mut &[u8]) -> Option<i64> {
    take_branchless(bytes).map(|folded| (folded >> 1) as i64 ^ -((folded & 1) as i64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_width_come_back() {
        for number in (0..64).flat_map(|bit| [1 << bit, (1 << bit) - 1, u64::MAX << bit]) {
            let mut out = Vec::new();
            put(&mut out, number);
            put_signed(&mut out, number as i64);
            let bytes = &mut out.as_slice();
            assert_eq!(
                (take(bytes), take_signed(bytes)),
                (Some(number), Some(number as i64))
            );
            assert!(bytes.is_empty());
        }
    }

    #[test]
    fn the_branchless_forms_agree_with_the_plain_ones_on_good_and_bad_bytes() {
        let patterns = [u64::MAX, 1 << 63, 0x9e37_79b9_7f4a_7c15, 0];
        for number in (0..64).flat_map(|shift| patterns.map(|it| it >> shift)) {
            let (mut plain, mut branchless) = (Vec::new(), Vec::new());
            for _ in 0..3 {
                put(&mut plain, number);
                put_branchless(&mut branchless, number);
            }
            assert_eq!(plain, branchless);
            let mut written = [0; MAX_SIZE];
            let length = write(&mut written, number);
            assert_eq!(written[..length].repeat(3), plain);
            for place in 0..plain.len() {
                for byte in [0, 1, 0x7f, 0x80, 0xff] {
                    let mut changed = [&plain[..], &[byte; 8]].concat();
                    changed[place] = byte;
                    for length in 0..=changed.len() {
                        let (mut one, mut other) = (&changed[..length], &changed[..length]);
                        assert_eq!(take(&mut one), take_branchless(&mut other));
                        assert_eq!(one, other);
                    }
                }
            }
        }
    }

    #[test]
    fn only_the_shortest_whole_form_is_read() {
        let beyond_64_bits = [[0xff; 9].as_slice(), &[2]].concat();
        for mut bytes in [&[][..], &[0x80], &[0x81, 0], &[0xff; 11], &beyond_64_bits] {
            assert_eq!(take(&mut bytes), None);
        }
    }
}
