//! A deterministic simulator that runs a whole cluster in one thread, replayable from a seed.
//!
//! The replicas are the server's own code, down to the bytes that they write and send. A [`World`]
//! gives them simulated disks, links and clocks, and its checkers verify the guarantees at every
//! step. There are four ways to drive a world:
//!
//! - [`Cluster`] offers step-by-step operations, for scripted tests.
//! - [`simulate`] draws a configuration, clients and faults from a seed.
//! - [`flow`] offers heavy load to simulated hardware, and checks throughput and latency.
//! - [`evaluation`] repeats the experiments of the PAR paper.
//!
//! `docs/design/simulator.md` says what is injected, what is checked, and what cannot be tested
//! here.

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

/// Shorthand for [`Duration::from_micros`].
pub const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

/// Shorthand for [`Duration::from_millis`].
pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Shorthand for [`Duration::from_secs`].
pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Converts replica numbers, which scripted tests use, to a set.
pub fn replicas(numbers: impl IntoIterator<Item = u8>) -> ReplicaSet {
    numbers.into_iter().map(ReplicaId).collect()
}

/// Converts a set of replicas to their numbers.
pub fn numbers(replicas: ReplicaSet) -> Vec<u8> {
    replicas.iter().map(|replica| replica.0).collect()
}
