//! Nothing from a disk or a socket may panic a replica, overflow its arithmetic or exhaust its
//! memory.
//!
//! Random bytes never get past a checksum, so a fuzzer's input is not fed to the code as it is. It
//! is read as a script of edits to something real (a message in flight, a superblock, a block, a
//! table), after which the checksums and hashes are made good again, or left broken. What decodes
//! is then *used*: applied, queried, merged, or handed to a running replica.
//!
//! This is not a test of the promises. A peer that lies with good checksums can make a cluster stop
//! or answer wrongly; it only must not be able to crash one.
//!
//! `cargo test` runs each target on fixed random inputs and on every input that once failed.
//! `scripts/fuzz.sh` runs them under libFuzzer, guided by coverage.

mod cluster;
mod decoders;
mod input;
mod memory;
mod sample;
mod state_machine;

use std::collections::BTreeSet;

pub use cluster::MESSAGE_KINDS;
use input::Input;

#[derive(Clone, Copy)]
pub struct Target {
    pub name: &'static str,
    run: fn(&mut Input),
}

impl Target {
    pub const ALL: [Self; 5] = [
        Self {
            name: "requests",
            run: decoders::requests,
        },
        Self {
            name: "blocks",
            run: decoders::blocks,
        },
        Self {
            name: "log",
            run: state_machine::log,
        },
        Self {
            name: "volumes",
            run: state_machine::tables,
        },
        Self {
            name: "cluster",
            run: cluster::run,
        },
    ];

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|target| target.name == name)
    }

    /// Gives the names of the things that this input brought about.
    pub fn run(self, bytes: &[u8]) -> BTreeSet<String> {
        let mut input = Input::new(bytes);
        (self.run)(&mut input);
        input.reached
    }
}
