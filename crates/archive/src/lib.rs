//! The archive: a ledger's blocks, stored as immutable objects in an untrusted [`Bucket`].
//!
//! This crate knows where each block is kept and how to verify it. The replica's `archive` module
//! decides what to upload and when, and the server supplies the real buckets. All calls block.
//!
//! | Module | Contents |
//! |---|---|
//! | `bucket` | The [`Bucket`] trait and its errors |
//! | `key` | The name of every object |
//! | `unreadable` | Tells one unreadable object from an outage |
//! | `metadata` | The small objects: [`Identity`], [`Origin`] and [`EpochMarker`] |
//! | `archive` | [`Archive`], which reads and writes one incarnation's objects in one bucket |
//! | `anchor` | [`Register`], which says which incarnation may start |
//! | `founders` | [`Founder`], which lets new machines found a ledger in a bucket only once |
//! | `cache` | [`DownloadCache`], which spares a restore from downloading blocks twice |
//! | `reader` | [`Reader`], which fetches a block from whichever bucket has it |
//!
//! Nothing that a bucket returns is trusted. As with a disk or a peer, a block is accepted only if
//! it has the hash that the caller expects. `docs/design/archive.md` describes the design, and
//! `docs/design/format.md` the byte formats.

mod anchor;
mod archive;
mod bucket;
mod cache;
mod founders;
mod generation;
mod key;
mod memory;
mod metadata;
mod object;
mod reader;
mod roster;
mod unreadable;

pub use anchor::{Anchor, AnchorId, Missed, Reading, Record, Register, RegisterError};
pub use archive::{Archive, ListedEpochMarker, ListedLog, Miss, Stock};
pub use bucket::{Bucket, BucketError, Outage, OutageCause, PutMode, Task};
pub use cache::DownloadCache;
pub use founders::{Founder, NotEnrolled};
pub use generation::{PLAN_BITS, generation};
pub use key::{Object, is_archive_key, part_blocks};
pub use memory::MemoryBucket;
pub use metadata::{
    BucketId, EpochMarker, Fork, Identity, Incarnation, MetadataError, Origin, incarnations,
};
pub use reader::Reader;
pub use roster::{Addresses, Roster};
