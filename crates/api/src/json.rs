//! Decodes `uint64` fields from JSON more strictly than proto3 does. `build.rs` makes the generated
//! messages use these modules.
//!
//! Proto3 reads `"25.00"` as 25. Amounts are in minor units, so a sender who meant 25 pounds would
//! pay 25 pence.

use std::fmt;

use serde::de::{Deserializer, Error, Unexpected, Visitor};

/// Accepts a JSON integer, a string of digits, or `null`.
struct WholeNumber;

impl Visitor<'_> for WholeNumber {
    type Value = Option<u64>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(
            "a whole number with no point or exponent (an amount is in minor units, such as 2500 for 25.00)",
        )
    }

    fn visit_unit<E>(self) -> Result<Self::Value, E> {
        Ok(None)
    }

    fn visit_u64<E>(self, number: u64) -> Result<Self::Value, E> {
        Ok(Some(number))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Self::Value, E> {
        text.parse()
            .map(Some)
            .map_err(|_| E::invalid_value(Unexpected::Str(text), &self))
    }
}

/// The JSON codec for a plain `uint64` field, in which `null` means 0.
pub mod uint64 {
    pub use buffa::json_helpers::uint64::serialize;

    use super::*;

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<u64, D::Error> {
        Ok(input.deserialize_any(WholeNumber)?.unwrap_or_default())
    }
}

/// The JSON codec for an `optional uint64` field, in which `null` means unset.
pub mod opt_uint64 {
    pub use buffa::json_helpers::opt_uint64::serialize;

    use super::*;

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Option<u64>, D::Error> {
        input.deserialize_any(WholeNumber)
    }
}
