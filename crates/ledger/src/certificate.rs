//! How the log names a TLS certificate: as the author of entries, and in denials.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

/// The serial number of a TLS certificate. It is big-endian, and padded with zeros to the 20 bytes
/// that X.509 allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct CertificateSerial(pub [u8; 20]);

/// Formats the serial number as upper-case hexadecimal with no leading zeros. Receipts' leaves
/// contain this text, so it must not change.
impl fmt::Display for CertificateSerial {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let hex = |digit: u8| b"0123456789ABCDEF"[usize::from(digit)];
        let digits = self.0.map(|byte| [hex(byte >> 4), hex(byte & 15)]);
        let digits = str::from_utf8(digits.as_flattened()).expect("digits are ASCII");
        write!(f, "{:0>1}", digits.trim_start_matches('0'))
    }
}

impl FromStr for CertificateSerial {
    type Err = String;

    /// Parses hex digits in either case, with optional colons between bytes. Of a number that is
    /// longer than the 20 bytes that X.509 allows, the low bytes are kept.
    fn from_str(text: &str) -> Result<Self, String> {
        let digits = text.chars().filter(|&it| it != ':');
        let digits: Option<Vec<u32>> = digits.map(|digit| digit.to_digit(16)).collect();
        let digits = digits
            .filter(|digits| !digits.is_empty())
            .ok_or_else(|| format!("{text:?} is not a serial number in hex"))?;
        let mut bytes = [0; 20];
        for (byte, pair) in bytes.iter_mut().rev().zip(digits.rchunks(2)) {
            *byte = pair.iter().fold(0, |high, &low| high << 4 | low as u8);
        }
        Ok(Self(bytes))
    }
}
