//! Finds the fields of a request that this release does not know.
//!
//! Protocol Buffers skips such a field, which would turn a newer client's request into a different
//! one. So a replica refuses it. `build.rs` generates the implementations.

use crate::mendlog::v1::__buffa::view::oneof;

/// A message that can be part of a request.
pub trait UnknownFields {
    /// The name of this message, or of one within it, that has an unknown field.
    fn with_unknown_field(&self) -> Option<&'static str>;
}

include!(concat!(env!("OUT_DIR"), "/unknown_fields.rs"));
