//! Strict parsers for the pieces that the text formats share. Each value has one accepted
//! spelling, so a changed byte never parses to the same value.

use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;

use crate::Error;

/// The size in bytes of the longest receipt, consistency proof or checkpoint that is accepted.
pub const MAX_TEXT_SIZE: usize = 1 << 16;

/// Splits `text` at its first blank line. Returns the lines before the blank line, and the text
/// after it. Fails with `name` in the error if the text has no blank line, is longer than
/// [`MAX_TEXT_SIZE`], or has a byte below 0x20 other than a newline.
pub fn split_at_blank_line<'a>(
    text: &'a str,
    name: &'static str,
) -> Result<(impl Iterator<Item = &'a str>, &'a str), Error> {
    let has_control = text.bytes().any(|byte| byte < b' ' && byte != b'\n');
    match text.split_once("\n\n") {
        Some((head, rest)) if text.len() <= MAX_TEXT_SIZE && !has_control => {
            Ok((head.split('\n'), rest))
        }
        _ => Err(Error::Malformed(name)),
    }
}

/// Parses a decimal number below 2^63 that has no sign and no leading zeros.
pub fn decimal(text: &str) -> Option<u64> {
    let number: i64 = text.parse().ok()?;
    number
        .try_into()
        .ok()
        .filter(|_| number.to_string() == text)
}

/// Decodes padded standard base64 whose unused bits are zero.
pub fn from_base64(text: &str) -> Option<Vec<u8>> {
    STANDARD.decode(text).ok()
}

/// Decodes the base64 of a hash.
pub fn hash(text: &str) -> Option<[u8; 32]> {
    from_base64(text)?.try_into().ok()
}

/// Displays bytes as padded standard base64.
pub fn base64(bytes: &[u8]) -> impl fmt::Display {
    STANDARD.encode(bytes)
}
