//! Tests of the loss checker, on logs that are built by hand.

mod cost;
mod disks;
mod records;
mod rig;
mod stores;
