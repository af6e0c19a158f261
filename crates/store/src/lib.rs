//! The block store: verified blocks on top of a [`Disk`] that may fail or return wrong data.
//!
//! All replicated data is stored in 4 KiB [`Block`]s, in one of two structures. In the log, each
//! block holds the previous block's hash. A [`Table`] is an immutable file under a Merkle tree. A
//! block is read by [`BlockRef`], which is its address and its expected hash, so a read returns
//! either the right bytes or a [`Damage`] that says exactly which block to fetch from a peer. A
//! replica's own metadata is not replicated, and is kept in its [`superblock`].
//!
//! All calls block, so the replica makes them from jobs, or requests a [`DurableWrite`].
//! `docs/design/format.md` describes the byte layouts.

#![warn(missing_docs)]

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
mod meter;
mod overflow;
mod overlay;
pub mod packed;
mod repair;
mod set_aside;
mod splice;
mod store;
pub mod superblock;
mod table;

pub use address::{Address, FileName, NoteKind, TableKind, TableName};
pub use batch::{Batch, BatchWriter, MAX_BATCH_BLOCKS};
pub use block::{
    BLOCK_SIZE, BODY_SIZE, Block, BlockRef, ClaimedHeader, Damage, EndMark, Fault, Flaw,
};
pub use chain_splicer::ChainSplicer;
pub use disk::{Disk, OVERFLOW_BLOCKS};
pub use durable_write::{DurableWrite, Extent};
pub use entry::{LogBlock, Piece, RawEntry, Stamp};
pub use floor::PruneFloor;
pub use geometry::{ClusterId, FORMAT_VERSION, Geometry, LedgerId};
pub use memory::MemoryDisk;
pub use meter::Traffic;
pub use overflow::{
    check_overflow_access, damaged_overflow_blocks, damaged_overflow_index, overflowed_blocks,
};
pub use overlay::RepairOverlay;
pub use splice::{find_entry, likely_head, reseal, seal_remains, splice};
pub use store::{BlockSource, Interrupt, Store, UnknownLog};
pub use table::{Table, TableWriter};
