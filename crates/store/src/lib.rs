//! Verified blocks over a [`Disk`] that may lie.
//!
//! Everything that replicas share is a [`Block`] of 4 KiB, in one of two places: the log, where
//! each block is vouched for by the next, or a [`Table`], an immutable file vouched for by a tree
//! of hashes. A block is read by [`BlockRef`], its address *and* the hash that something else
//! expects of it, so a read gives either the right bytes or a [`Damage`] that says exactly what to
//! fetch. What one replica knows about itself is in its [`superblock`].
//!
//! All calls block. The replica makes them from jobs, or asks for a [`DurableWrite`].
//! `docs/design/format.md` has the bytes.

mod address;
mod batch;
mod block;
mod cache;
mod chain_splicer;
mod disk;
mod durable_write;
mod entry;
mod floor;
mod geometry;
mod memory;
mod overlay;
mod repair;
mod splice;
mod store;
pub mod superblock;
mod table;

pub use address::{Address, FileName, TableKind, TableName};
pub use batch::{Batch, BatchWriter, MAX_BATCH_BLOCKS};
pub use block::{BLOCK_SIZE, BODY_SIZE, Block, BlockRef, Damage, FORMAT_VERSION, Fault, Flaw};
pub use chain_splicer::ChainSplicer;
pub use disk::Disk;
pub use durable_write::{DurableWrite, Extent};
pub use entry::{LogBlock, RawEntry, Stamp};
pub use floor::Floor;
pub use geometry::{ClusterId, Geometry, LedgerId};
pub use memory::MemoryDisk;
pub use overlay::RepairOverlay;
pub use splice::{find_entry, splice};
pub use store::{BlockSource, Store};
pub use table::{Table, TableWriter};
