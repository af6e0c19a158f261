//! The tools for disks and archives on which no replica is running.
//!
//! | Item | Purpose |
//! |---|---|
//! | [`format()`], [`verify`], [`inspect`] | Make or examine one data directory |
//! | [`recovery`] | Brings back, in place, a cluster that cannot form a view |
//! | [`restore`] | Fills new data directories from the archive and from salvaged disks |
//!
//! They have no clock or thread of their own, so the simulator runs the same code as the commands.

#![warn(missing_docs)]

mod one_disk;
pub mod recovery;
pub mod restore;

pub use one_disk::{Finding, Place, Verification, format, inspect, verify};
