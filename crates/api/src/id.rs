//! Parses and formats UUIDs as the API writes them: 36 characters with hyphens, accepted in either
//! case and written in lower case.
//!
//! The braced, URN and bare-hex forms are rejected, so an ID has the same length wherever it is
//! shown.

use uuid::Uuid;
use uuid::fmt::Hyphenated;

/// How many characters an ID has.
pub const LENGTH: usize = Hyphenated::LENGTH;

/// Parses an ID. The nil UUID is well formed and parses as 0, so callers that forbid it must check
/// for it.
#[inline]
pub fn parse(text: &str) -> Option<u128> {
    if text.len() != LENGTH {
        return None;
    }
    Uuid::try_parse(text).ok().map(|id| id.as_u128())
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
