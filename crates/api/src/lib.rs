//! The API of mendlog as Rust: every message, service trait and client of
//! `proto/mendlog/v1/ledger.proto`.
//!
//! All of it is generated while building. Each message `M` comes as an owned struct and as an
//! `MView` that borrows from the bytes on the wire, and speaks proto3 JSON through `serde`. The one
//! thing written by hand is [`id`], because the proto carries UUIDs as text and both ends must
//! agree on what text is one.

pub mod id;

connectrpc::include_generated!();

pub use mendlog::v1::*;

/// The proto and the health service as an encoded `FileDescriptorSet`, for server reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// The most accounts, transfers or IDs that one request may carry.
pub const MAX_ITEMS: usize = 10_000;
