//! A hash table that grows without pausing, in two parts: a [`Slab`] of records, and an [`Index`]
//! that finds them by key.
//!
//! An ordinary hash map stores records in hash order, and moves them all when it grows. Here
//! records stay in insertion order, which is the same on every replica, and only the index depends
//! on the hash seed. The ledger's accounts, holds and clients use it, and so does the ID index's
//! memtable.

mod hasher;
mod index;
mod slab;

pub use hasher::{Hasher, Tag};
pub use index::{Index, IndexBuilder};
pub use slab::{Pages, Slab, SlabBuilder, SlabRange};

/// The index of a record in its [`Slab`].
pub type Slot = u32;
