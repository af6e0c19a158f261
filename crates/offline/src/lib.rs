//! The tools for disks and archives on which no replica is running.
//!
//! | Item | Purpose |
//! |---|---|
//! | [`format()`], [`verify`], [`inspect`] | Make or examine one data directory |
//! | [`restore`] | Makes a new cluster from the archive and the surviving disks, in place or on new disks |
//!
//! They have no clock or thread of their own, so the simulator runs the same code as the commands.

#![warn(missing_docs)]

mod one_disk;

pub mod restore;

pub use one_disk::{Finding, Place, Verification, format, inspect, verify};
