//! Fuzz targets. They check that no input from a disk or a socket can make a replica panic,
//! overflow its arithmetic or exhaust its memory.
//!
//! Random bytes would never get past a checksum, so a fuzzer's input is not passed to the code
//! directly. It is read as a list of edits to something real: a message, a superblock, a block or a
//! table. The checksums and hashes are then recomputed, or left broken. Whatever decodes is also
//! *used*: applied, queried, compacted, or passed to a running replica.
//!
//! The targets do not test the cluster's safety or liveness. A peer that sends false messages with
//! valid checksums can make a cluster stop or answer wrongly. The only requirement is that such a
//! peer cannot crash a replica.
//!
//! `cargo test` runs each target on fixed random inputs, and on every input that once failed.
//! `scripts/fuzz.sh` runs them under libFuzzer, guided by coverage.

#![warn(missing_docs)]

mod cluster;
mod decoders;
mod input;
mod memory;
mod messages;
mod receipts;
mod sample;
mod state_machine;

use std::collections::BTreeSet;

pub use cluster::{FURTHER_KINDS, MESSAGE_KINDS};
use input::Input;

/// One fuzz target.
#[derive(Clone, Copy)]
pub struct Target {
    /// The name by which `scripts/fuzz.sh` and the regression inputs refer to it.
    pub name: &'static str,
    run: fn(&mut Input),
}

impl Target {
    /// Every target.
    pub const ALL: [Self; 10] = [
        Self {
            name: "requests",
            run: decoders::requests,
        },
        Self {
            name: "blocks",
            run: decoders::blocks,
        },
        Self {
            name: "compact",
            run: decoders::compact_transfers,
        },
        Self {
            name: "packed",
            run: decoders::packed_batches,
        },
        Self {
            name: "messages",
            run: messages::run,
        },
        Self {
            name: "receipts",
            run: receipts::run,
        },
        Self {
            name: "log",
            run: state_machine::log,
        },
        Self {
            name: "tables",
            run: state_machine::tables,
        },
        Self {
            name: "cluster",
            run: cluster::run,
        },
        Self {
            name: "equipped",
            run: cluster::run_equipped,
        },
    ];

    /// Finds a target by its name.
    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|target| target.name == name)
    }

    /// Runs the target on one input, and returns the names of the states that it reached.
    pub fn run(self, bytes: &[u8]) -> BTreeSet<String> {
        let mut input = Input::new(bytes);
        (self.run)(&mut input);
        input.reached
    }
}
