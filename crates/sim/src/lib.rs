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
//! `docs/design/testing.md#the-simulator` says what is injected, what is checked, and what cannot be tested
//! here.

#![warn(missing_docs)]

mod check;
mod clients;
mod clock;
mod cluster;
mod coverage;
mod disk;
pub mod evaluation;
pub mod flow;
mod operations;
mod random;
mod rng;
mod setup;
mod trace;
mod world;

use std::time::Duration;

pub use check::{GroundTruth, Guarantee, History, Loss, Response, public_keys};
pub use clock::Clock;
pub use cluster::{Cluster, Corruption, Paid, SubscriberSpec, assert_no_last_resort, replacement};
pub use coverage::{Coverage, Fault, Mark};
pub use disk::{
    ArmedFault, BlockLocation, Drive, Files, Medium, Outage, SECTOR_SIZE, SimulatedDisk,
    is_superblock,
};
use mendlog_base::{ReplicaId, ReplicaSet};
pub use operations::{account, hold, transfer};
pub use random::{
    Cover, Overlap, Run, check_write_to_full_disks, scrub_despite_bucket_faults, simulate,
    simulate_copy_in_flight, simulate_disaster, simulate_disaster_with_loss,
    simulate_every_feature, simulate_fork, simulate_loading, simulate_members, simulate_old_disks,
    simulate_overlapping_sites, simulate_plans, simulate_sites, simulate_slips,
    simulate_statement_index, simulate_wrong_disks, start_after_disaster,
};
pub use rng::Rng;
pub use setup::{Setup, with_commit_records};
pub use trace::Trace;
pub use world::*;

/// The seed from which every simulated replica would derive the ledger's secret key. It is a
/// constant because the reference model must derive the same key, and the API does not reveal the
/// seed.
pub const KEY_SEED: mendlog_ledger::KeySeed = mendlog_ledger::KeySeed([7; 32]);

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
