//! Parses and formats UUIDs as the API writes them: 36 characters with hyphens, accepted in either
//! case and written in lower case.
//!
//! The braced, URN and bare-hex forms are rejected, so an ID has the same length wherever it is
//! shown. Some fields also have a binary form, which is the UUID's 16 bytes.

use uuid::Uuid;
use uuid::fmt::Hyphenated;

/// How many characters an ID has.
pub const LENGTH: usize = Hyphenated::LENGTH;

/// Parses an ID. The nil UUID is well formed and parses as 0, so callers that forbid it must check
/// for it.
#[inline]
pub fn parse(text: &str) -> Option<u128> {
    parse_ascii(text.as_bytes())
}

/// Like [`parse`], for bytes that may not be UTF-8.
#[inline]
pub fn parse_ascii(text: &[u8]) -> Option<u128> {
    let text: &[u8; LENGTH] = text.try_into().ok()?;
    if [8, 13, 18, 23].map(|at| text[at]) != [b'-'; 4] {
        return None;
    }
    let four = |at: usize| {
        let digits = [text[at], text[at + 1], text[at + 2], text[at + 3]];
        u64::from(u32::from_be_bytes(digits))
    };
    let mut id = 0;
    for [high, low] in [[0, 4], [9, 14], [19, 24], [28, 32]] {
        id = id << 32 | u128::from(parse_hex(four(high) << 32 | four(low))?);
    }
    Some(id)
}

/// Parses eight hexadecimal digits at once. The first is in the word's highest byte.
#[inline(always)]
fn parse_hex(digits: u64) -> Option<u32> {
    const EACH: u64 = 0x0101_0101_0101_0101;
    const TOP_BITS: u64 = 0x80 * EACH;
    // Sets the top bit of each ASCII byte that is in the range.
    let within = |bytes: u64, first: u8, last: u8| {
        let at_least = |least: u8| bytes.wrapping_add(u64::from(0x80 - least) * EACH);
        at_least(first) & !at_least(last + 1) & TOP_BITS
    };
    let letters = within(digits | (0x20 * EACH), b'a', b'f');
    let are_valid = (within(digits, b'0', b'9') | letters) & !digits == TOP_BITS;
    let mut value = (digits & (0x0f * EACH)) + (letters >> 7) * 9;
    value = (value | value >> 4) & 0x00ff_00ff_00ff_00ff;
    value = (value | value >> 8) & 0x0000_ffff_0000_ffff;
    are_valid.then_some((value | value >> 16) as u32)
}

/// Reads the binary form of an ID. `None` unless it has 16 bytes.
#[inline]
pub fn from_bytes(bytes: &[u8]) -> Option<u128> {
    bytes.try_into().ok().map(u128::from_be_bytes)
}

/// Why a pair of fields gives no ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The text is not a UUID, or neither field is set.
    Text,
    /// The binary form does not have 16 bytes.
    Length,
    /// The two forms are different IDs.
    Mismatch,
}

/// Reads an ID from its text field and its binary field, of which either or both may be set.
#[inline(always)]
pub fn from_either(text: &str, bytes: &[u8]) -> Result<u128, Flaw> {
    if bytes.is_empty() {
        return parse(text).ok_or(Flaw::Text);
    }
    let id = from_bytes(bytes).ok_or(Flaw::Length)?;
    if text.is_empty() || parse(text).ok_or(Flaw::Text)? == id {
        Ok(id)
    } else {
        Err(Flaw::Mismatch)
    }
}

/// Formats `id` into `buffer`, without allocating.
#[inline]
pub fn write(id: u128, buffer: &mut [u8; LENGTH]) -> &str {
    Uuid::from_u128(id).hyphenated().encode_lower(buffer)
}

/// Formats `id` as a new string.
#[inline]
pub fn format(id: u128) -> String {
    write(id, &mut [0; LENGTH]).to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: u128 = 0x0123_4567_89ab_cdef_0011_2233_4455_66ff;
    const TEXT: &str = "01234567-89ab-cdef-0011-2233445566ff";

    #[test]
    fn either_case_is_read_and_lower_case_is_written() {
        assert_eq!(parse(TEXT), Some(ID));
        assert_eq!(parse(&TEXT.to_uppercase()), Some(ID));
        assert_eq!(format(ID), TEXT);
    }

    #[test]
    fn any_one_or_two_changed_bytes_are_read_as_by_another_library() {
        for place in 0..LENGTH {
            for [first, second] in (0..=u16::MAX).map(u16::to_le_bytes) {
                let mut text = TEXT.as_bytes().to_vec();
                text[place] = first;
                text[(place + 1) % LENGTH] = second;
                let expected = Uuid::try_parse_ascii(&text).ok().map(|it| it.as_u128());
                assert_eq!(parse_ascii(&text), expected, "{text:?}");
            }
        }
    }

    #[test]
    fn either_form_gives_the_id_and_both_must_agree() {
        let bytes = ID.to_be_bytes();
        assert_eq!(from_either(TEXT, &[]), Ok(ID));
        assert_eq!(from_either("", &bytes), Ok(ID));
        assert_eq!(from_either(TEXT, &bytes), Ok(ID));
        assert_eq!(from_either("", &[]), Err(Flaw::Text));
        assert_eq!(from_either("payment", &bytes), Err(Flaw::Text));
        assert_eq!(from_either(TEXT, &bytes[1..]), Err(Flaw::Length));
        assert_eq!(from_either("", TEXT.as_bytes()), Err(Flaw::Length));
        assert_eq!(from_either(TEXT, &ID.to_le_bytes()), Err(Flaw::Mismatch));
    }

    #[test]
    fn other_spellings_are_refused() {
        let spellings = [
            String::new(),
            TEXT.replace('-', ""),
            TEXT.replace('-', "0"),
            TEXT.replace('f', "g"),
            TEXT.replace("ff", "é"),
            format!("{{{TEXT}}}"),
            format!("urn:uuid:{TEXT}"),
        ];
        for text in spellings {
            assert_eq!(parse(&text), None, "{text}");
        }
    }
}
