//! The archive: a ledger's blocks as immutable objects in a [`Bucket`] that may lie.
//!
//! This crate knows where each block is kept and how to check it. It does not decide what to upload
//! or when: the replica's `archive` module does that, and the server supplies the real buckets. All
//! calls block.
//!
//! | Module | Has |
//! |---|---|
//! | `bucket` | The [`Bucket`] trait and its errors |
//! | `key` | The name of every object |
//! | `metadata` | The small objects: [`Identity`], [`Origin`] and [`Seal`] |
//! | `archive` | [`Archive`], which reads and writes one incarnation's objects in one bucket |
//! | `reader` | [`Reader`], which fetches a block from whichever bucket has it |
//!
//! Nothing that a bucket returns is trusted. A block is accepted for having the hash that the
//! caller expects, as it is from a disk or a peer. `docs/design/archive.md` has the design, and
//! `docs/design/format.md` the bytes.

mod archive;
mod bucket;
mod key;
mod memory;
mod metadata;
mod reader;

pub use archive::{Archive, Miss, SealedEpoch};
pub use bucket::{Bucket, BucketError, Outage, OutageCause, PutMode, Task};
pub use key::{Object, part_blocks};
pub use memory::MemoryBucket;
pub use metadata::{
    BucketId, Fork, Identity, Incarnation, MetadataError, Origin, Seal, incarnations,
};
pub use reader::Reader;
