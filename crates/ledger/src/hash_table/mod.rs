//! A hash table that grows without pausing, in two parts: a [`Slab`] of records, and an [`Index`]
//! that finds them by key.
//!
//! An ordinary hash map stores records in hash order, and moves them all when it grows. Here
//! records stay in insertion order, which is the same on every replica, and only the index depends
//! on the hash seed.

mod hasher;
mod index;
mod slab;

pub(crate) use hasher::{Hasher, Tag};
pub(crate) use index::Index;
pub(crate) use mendlog_base::memory::Burst;
pub(crate) use slab::{Pages, Slab};

/// The index of a record in its [`Slab`].
pub(crate) type Slot = u32;
