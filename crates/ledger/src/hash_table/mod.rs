//! The two halves of a table that grows without a pause: a [`Slab`] of records and an [`Index`] to
//! find them by.
//!
//! An ordinary hash map keeps records in the order of their hashes, and moves them all when it
//! grows. Here records stay where they were put, in an order that is the same on every replica, and
//! only the index depends on the seed.

mod hasher;
mod index;
mod slab;

pub(crate) use hasher::{Hasher, Tag};
pub(crate) use index::Index;
pub(crate) use mendlog_base::memory::Burst;
pub(crate) use slab::{Pages, Slab};

/// A record's place in its table.
pub(crate) type Slot = u32;
