//! Turns the bytes of a user's file into text.
//!
//! Every file that a person may have saved is read through [`decode`], so that all of them accept
//! the same encodings: UTF-8 with or without a byte order mark, and UTF-16 with one. Nothing is
//! guessed, because a wrong guess would change a reference or drop a line of a list.

#![warn(missing_docs)]

pub mod pem;

use std::borrow::Cow;
use std::io;
use std::path::Path;

/// Why a file's bytes are not text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotText {
    /// Some bytes are invalid in the file's encoding.
    #[error("line {line} is not valid {encoding}; save the file as UTF-8")]
    Malformed {
        /// The first line with a character that could not be decoded, from 1.
        line: usize,
        /// The encoding that the byte order mark names, or UTF-8.
        encoding: &'static str,
    },
    /// The file has a NUL character.
    #[error(
        "it has NUL bytes, so it is a binary file, or UTF-16 with no byte order mark; save it as UTF-8 text"
    )]
    Binary,
}

/// Decodes a whole file, and drops its byte order mark. Line endings are left as they are.
pub fn decode(bytes: &[u8]) -> Result<Cow<'_, str>, NotText> {
    let (text, result) = decode_leniently(bytes);
    result.map(|()| text)
}

/// Like [`decode`], but returns what it could decode beside any error. The rest becomes U+FFFD.
pub fn decode_leniently(bytes: &[u8]) -> (Cow<'_, str>, Result<(), NotText>) {
    let (text, encoding, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    let result = if text.contains('\0') {
        Err(NotText::Binary)
    } else if is_malformed {
        let sound = lines(&text).take_while(|it| !it.contains(char::REPLACEMENT_CHARACTER));
        Err(NotText::Malformed {
            line: sound.count() + 1,
            encoding: encoding.name(),
        })
    } else {
        Ok(())
    };
    (text, result)
}

/// Reads the file at `path`, and [decodes](decode) it.
pub fn read(path: impl AsRef<Path>) -> io::Result<String> {
    Ok(decode(&std::fs::read(path)?)?.into_owned())
}

/// Like [`str::lines`], but a line may end with LF, CRLF or CR alone.
pub fn lines(text: &str) -> impl Iterator<Item = &str> {
    text.split_terminator('\n')
        .flat_map(|it| it.strip_suffix('\r').unwrap_or(it).split('\r'))
}

impl From<NotText> for io::Error {
    fn from(error: NotText) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn utf16(text: &str, order: fn(u16) -> [u8; 2]) -> Vec<u8> {
        text.encode_utf16().flat_map(order).collect()
    }

    #[test]
    fn a_byte_order_mark_names_the_encoding_and_is_dropped() {
        let marked = "\u{feff}Zoë\r\n";
        for bytes in [
            "Zoë\r\n".into(),
            marked.into(),
            utf16(marked, u16::to_le_bytes),
            utf16(marked, u16::to_be_bytes),
        ] {
            assert_eq!(decode(&bytes).unwrap(), "Zoë\r\n");
        }
    }

    #[test]
    fn no_other_encoding_is_guessed() {
        let latin = decode(b"a\rb\r\nZo\xeb\n").unwrap_err();
        assert!(latin.to_string().starts_with("line 3 is not valid UTF-8"));
        let unmarked = utf16("bank 7\n", u16::to_le_bytes);
        assert_eq!(decode(&unmarked), Err(NotText::Binary));
    }

    #[test]
    fn any_line_ending_ends_one_line() {
        let found: Vec<_> = lines("a\nb\r\nc\r\rd\n\ne\r").collect();
        assert_eq!(found, ["a", "b", "c", "", "d", "", "e"]);
        assert_eq!(lines("").count(), 0);
    }
}
