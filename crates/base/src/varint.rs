//! Numbers in as few bytes as they need: seven bits a byte, lowest first, the top bit set on all
//! but the last.
//!
//! Only the shortest form is read back, so that equal numbers always mean equal bytes.

/// The most bytes that a number takes.
pub const MAX_SIZE: usize = 10;

#[inline]
pub fn put(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Takes a number off the front of `bytes`. `None` if it is cut short, padded, or beyond 64 bits.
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

/// Writes 0, -1, 1, -2 … as 0, 1, 2, 3 …, so that small debts are short too.
#[inline]
pub fn put_signed(out: &mut Vec<u8>, number: i64) {
    put(out, ((number << 1) ^ (number >> 63)) as u64);
}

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
