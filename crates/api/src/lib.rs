//! mendlog's gRPC API in Rust: every message, service trait and client of
//! `proto/mendlog/v1/ledger.proto`. The server and the client both depend on this crate.
//!
//! The code is generated at build time. Each message `M` has an owned struct and an `MView` that
//! borrows from the encoded bytes, and supports proto3 JSON through `serde`. A few modules are
//! written by hand. [`id`] has the two forms of a UUID, [`compact`] reads compact feeds, and `json`
//! refuses amounts with a decimal point.

pub mod compact;
pub mod id;
mod json;
pub mod reason;
mod unknown_fields;

connectrpc::include_generated!();

pub use mendlog::v1::*;
pub use unknown_fields::UnknownFields;

/// The proto and the health service as an encoded `FileDescriptorSet`, for server reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// The most accounts, transfers, controls or IDs that one request may carry.
pub const MAX_ITEMS: usize = 10_000;

/// The most bytes in a transfer's attachment.
pub const MAX_ATTACHMENT: usize = 4096;
