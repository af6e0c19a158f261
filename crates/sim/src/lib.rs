//! Whole clusters in one thread, on disks that lie, replayable from a seed.
//!
//! The replicas are the server's own, down to the bytes that they write and send. Around them is a
//! [`World`] of disks, links and clocks, watched all the while by the checkers. Three things drive
//! it:
//!
//! - a [`Cluster`] is a script, for tests that tell one story;
//! - [`simulate`] draws a story from a seed, with clients, a mix of faults and sizes of its own;
//! - [`flow`] offers heavy loads to drawn hardware, and judges the rates and waits.
//!
//! `docs/design/simulator.md` says what is injected, what is checked, and what is beyond its reach.

mod check;
mod cluster;
mod coverage;
pub mod evaluation;
pub mod flow;
mod random;
mod rng;
mod setup;
mod world;

use std::time::Duration;

pub use check::{History, Loss, Promise, Truth};
pub use cluster::{Cluster, FollowerSpec, Harm, Paid, account, hold, transfer};
pub use coverage::{Coverage, Fault, Mark};
use mendlog_base::{ReplicaId, ReplicaSet};
pub use random::{Run, simulate, simulate_disaster};
pub use rng::Rng;
pub use setup::Setup;
pub use world::*;

pub const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Scripts name replicas by their numbers.
pub fn replicas(numbers: impl IntoIterator<Item = u8>) -> ReplicaSet {
    numbers.into_iter().map(ReplicaId).collect()
}

pub fn numbers(replicas: ReplicaSet) -> Vec<u8> {
    replicas.iter().map(|replica| replica.0).collect()
}
