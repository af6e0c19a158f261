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
#[inline]
pub fn put_signed(out: &mut Vec<u8>, number: i64) {
    put(out, ((number << 1) ^ (number >> 63)) as u64);
}

/// Decodes a number that was written by [`put_signed`].
#[inline]
pub fn take_signed(bytes: &mut &[u8]) -> Option<i64> {
    take(bytes).map(|folded| (folded >> 1) as i64 ^ -((folded & 1) as i64))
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
    fn only_the_shortest_whole_form_is_read() {
        let beyond_64_bits = [[0xff; 9].as_slice(), &[2]].concat();
        for mut bytes in [&[][..], &[0x80], &[0x81, 0], &[0xff; 11], &beyond_64_bits] {
            assert_eq!(take(&mut bytes), None);
        }
    }
}
