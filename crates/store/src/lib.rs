//! Verified blocks over a [`Disk`] that may lie.
//!
//! Everything that replicas share is a [`Block`] of 4 KiB, in one of two places: the log, where each
//! block is vouched for by the next, or a [`Volume`], an immutable file vouched for by a tree of
//! hashes. A block is read by [`BlockRef`], its address *and* the hash that something else expects of
//! it, so a read gives either the right bytes or a [`Damage`] that says exactly what to fetch. What
//! one replica knows about itself is in its [`record`].
//!
//! All calls block. The replica makes them from jobs, or asks for a [`DurableWrite`]. `docs/design/format.md` has
//! the bytes.

mod address;
mod batch;
mod block;
mod cache;
mod disk;
mod durable_write;
mod entry;
mod floor;
mod geometry;
mod lineage;
mod memory;
mod overlay;
pub mod record;
mod repair;
mod splice;
mod store;
mod volume;

pub use address::{Address, FileName, VolumeKind, VolumeName};
pub use batch::{Batch, BatchWriter, MAX_BATCH_BLOCKS};
pub use block::{BLOCK_SIZE, BODY_SIZE, Block, BlockRef, Damage, FORMAT_VERSION, Fault, Flaw};
pub use disk::Disk;
pub use durable_write::{DurableWrite, Extent};
pub use entry::{LogBlock, RawEntry, Stamp};
pub use floor::Floor;
pub use geometry::{ClusterId, Geometry, LedgerId};
pub use lineage::Lineage;
pub use memory::MemoryDisk;
pub use overlay::RepairOverlay;
pub use splice::{find_entry, splice};
pub use store::{BlockSource, Store};
pub use volume::{Volume, VolumeWriter};
