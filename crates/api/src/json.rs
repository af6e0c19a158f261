//! Decodes integers from JSON more strictly than proto3 does. `build.rs` makes the generated
//! messages use these modules.
//!
//! Proto3 reads `"25.00"` as 25. Amounts are in minor units, so a sender who meant 25 pounds would
//! pay 25 pence.

use std::fmt;

use serde::de::{Deserialize, Deserializer, Error, Unexpected, Visitor};

/// Accepts a JSON integer, a string of digits, or `null`.
struct WholeNumber;

impl Visitor<'_> for WholeNumber {
    type Value = Option<i128>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(
            "a whole number with no point or exponent (an amount is in minor units, such as 2500 for 25.00)",
        )
    }

    fn visit_unit<E>(self) -> Result<Self::Value, E> {
        Ok(None)
    }

    fn visit_u64<E>(self, number: u64) -> Result<Self::Value, E> {
        Ok(Some(number.into()))
    }

    fn visit_i64<E>(self, number: i64) -> Result<Self::Value, E> {
        Ok(Some(number.into()))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Self::Value, E> {
        text.parse()
            .map(Some)
            .map_err(|_| E::invalid_value(Unexpected::Str(text), &self))
    }
}

/// An integer that is read as a [`WholeNumber`].
struct Strict<T>(Option<T>);

impl<'de, T: TryFrom<i128>> Deserialize<'de> for Strict<T> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let narrow = |number| {
            T::try_from(number).map_err(|_| {
                D::Error::invalid_value(Unexpected::Other("a number out of range"), &WholeNumber)
            })
        };
        input
            .deserialize_any(WholeNumber)?
            .map(narrow)
            .transpose()
            .map(Self)
    }
}

/// Defines the JSON codecs for a plain field, in which `null` means 0, and for an `optional` one.
macro_rules! codecs {
    ($plain:ident, $optional:ident, $integer:ty) => {
        pub mod $plain {
            pub use buffa::json_helpers::$plain::serialize;

            use super::*;

            pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<$integer, D::Error> {
                Ok(Strict::deserialize(input)?.0.unwrap_or_default())
            }
        }

        pub mod $optional {
            pub use buffa::json_helpers::$optional::serialize;

            use super::*;

            pub fn deserialize<'de, D: Deserializer<'de>>(
                input: D,
            ) -> Result<Option<$integer>, D::Error> {
                Ok(Strict::deserialize(input)?.0)
            }
        }
    };
}

codecs!(uint64, opt_uint64, u64);
codecs!(uint32, opt_uint32, u32);

/// The JSON codec for a repeated integer field.
pub mod proto_seq {
    pub use buffa::json_helpers::proto_seq::serialize;

    use super::*;

    pub fn deserialize<'de, T: TryFrom<i128>, D: Deserializer<'de>>(
        input: D,
    ) -> Result<Vec<T>, D::Error> {
        let items = Option::<Vec<Strict<T>>>::deserialize(input)?.unwrap_or_default();
        let null = || D::Error::invalid_type(Unexpected::Unit, &WholeNumber);
        items
            .into_iter()
            .map(|item| item.0.ok_or_else(null))
            .collect()
    }
}
