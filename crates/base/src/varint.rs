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
    let (goes_on, length) = size_of_encoding(number);
    let end = out.len() + length;
    out.extend_from_slice(&(spread(number) | goes_on).to_le_bytes());
    if length > 8 {
        out.extend_from_slice(&last_two_bytes(number));
    }
    out.truncate(end);
}

/// The ninth byte's top bit is the number's, which is also whether a tenth byte follows.
#[inline(always)]
fn last_two_bytes(number: u64) -> [u8; 2] {
    [(number >> 56) as u8, 1]
}

/// Writes the encoding of `number` at the start of `out`, and returns its length. Like
/// [`put_branchless`], it may overwrite bytes beyond that.
#[inline(always)]
pub fn write(out: &mut [u8; MAX_SIZE], number: u64) -> usize {
    let (goes_on, length) = size_of_encoding(number);
    out[..8].copy_from_slice(&(spread(number) | goes_on).to_le_bytes());
    out[8..].copy_from_slice(&last_two_bytes(number));
    length
}

/// Does the same as [`write`], in half the time if numbers are nearly always below 2^28.
#[inline(always)]
pub fn write_small(out: &mut [u8; MAX_SIZE], number: u64) -> usize {
    if number >= 1 << 28 {
        return write(out, number);
    }
    let (goes_on, length) = size_of_encoding(number);
    let mut word = number as u32 & 0x3fff | (number as u32 >> 14) << 16;
    word += word & 0x3f80_3f80;
    out[..4].copy_from_slice(&(word | goes_on as u32).to_le_bytes());
    length
}

/// Returns the top bits of the first eight bytes of a number's encoding, and the encoding's length.
#[inline(always)]
fn size_of_encoding(number: u64) -> (u64, usize) {
    // These are by the count of leading zeros. Finding the highest bit instead is slow on AMD processors.
    const SIZES: &([u64; 65], [u8; 65]) = &{
        let mut sizes = ([TOP_BITS; 65], [0; 65]);
        let mut zeros = 0;
        while zeros <= 64 {
            let last = 63_usize.saturating_sub(zeros) / 7;
            if last < 8 {
                sizes.0[zeros] &= (1 << (8 * last)) - 1;
            }
            sizes.1[zeros] = last as u8 + 1;
            zeros += 1;
        }
        sizes
    };
    let zeros = number.leading_zeros() as usize;
    (SIZES.0[zeros], usize::from(SIZES.1[zeros]).min(MAX_SIZE))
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
    let mut word = number & 0x0fff_ffff | (number >> 28 & 0x0fff_ffff) << 32;
    // Adding bits to themselves moves them up by one, and adding them three times by two.
    word += 3 * (word & 0x0fff_c000_0fff_c000);
    word + (word & 0x3f80_3f80_3f80_3f80)
}

/// Does the same as [`take`], with no branch on the count of bytes.
#[inline(always)]
pub fn take_branchless(bytes: &mut &[u8]) -> Option<u64> {
    take_by_word(bytes, in_word)
}

/// Does the same as [`take_branchless`], and sooner if numbers are nearly always below 2^28.
#[inline(always)]
pub fn take_small(bytes: &mut &[u8]) -> Option<u64> {
    take_by_word(bytes, small_in_word)
}

#[inline(always)]
fn take_by_word(bytes: &mut &[u8], decode: fn(u64) -> Option<(u64, usize)>) -> Option<u64> {
    let word = bytes.first_chunk().copied().map(u64::from_le_bytes);
    let Some((number, length)) = word.and_then(decode) else {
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
    let last = ends.trailing_zeros() as usize / 8;
    let mut number = word & (ends ^ ends.wrapping_sub(1));
    number = number & 0x007f_007f_007f_007f | (number & 0x7f00_7f00_7f00_7f00) >> 1;
    number = number & 0x0000_3fff_0000_3fff | (number & 0x3fff_0000_3fff_0000) >> 2;
    number = number & 0x0fff_ffff | (number >> 32) << 28;
    let is_shortest = (number | 1) >> (7 * last) != 0;
    (ends != 0 && is_shortest).then_some((number, last + 1))
}

/// Does the same as [`in_word`], in half the time if numbers are nearly always below 2^28.
#[inline(always)]
pub fn small_in_word(word: u64) -> Option<(u64, usize)> {
    let ends = !word as u32 & TOP_BITS as u32;
    if ends == 0 {
        return in_word(word);
    }
    let last = ends.trailing_zeros() as usize / 8;
    let mut number = word as u32 & (ends ^ (ends - 1));
    number = number & 0x007f_007f | (number & 0x7f00_7f00) >> 1;
    number = number & 0x3fff | (number >> 16) << 14;
    ((number | 1) >> (7 * last) != 0).then_some((number.into(), last + 1))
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
    put_branchless(out, zigzag(number));
}

/// The number that [`put_signed`] encodes.
#[inline(always)]
pub fn zigzag(number: i64) -> u64 {
    ((number << 1) ^ (number >> 63)) as u64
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
            let mut written = [0; MAX_SIZE];
            let length = write_small(&mut written, number);
            assert_eq!(written[..length].repeat(3), plain);
            for place in 0..plain.len() {
                for byte in [0, 1, 0x7f, 0x80, 0xff] {
                    let mut changed = [&plain[..], &[byte; 8]].concat();
                    changed[place] = byte;
                    let word = u64::from_le_bytes(*changed.first_chunk().unwrap());
                    assert_eq!(small_in_word(word), in_word(word));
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
