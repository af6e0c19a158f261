//! Whole clusters, in scripted stories and in random runs.

mod archive;
mod disk_errors;
mod duplicates;
mod evaluation;
mod failover;
mod feeds;
mod flow_control;
mod found;
mod harness;
mod hindered;
mod limits;
mod measurements;
mod mistakes;
mod offline_tools;
mod recovery;
mod relays;
mod reviewed;
mod rules;
mod sealing;
mod seeds;
mod sites;
mod stalls;
mod starts;
mod survival;

/// The six replicas, as `docs/design/protocol.md` names them.
mod cast {
    use mendlog_sim::{Cluster, Setup};

    pub const A: u8 = 0;
    pub const B: u8 = 1;
    pub const C: u8 = 2;
    pub const D: u8 = 3;
    pub const E: u8 = 4;
    pub const F: u8 = 5;
    pub const ALL: [u8; 6] = [A, B, C, D, E, F];

    /// Six, led by A.
    pub fn six() -> Cluster {
        Cluster::led_by(A, Setup::of(6))
    }

    /// The same, with a checkpoint every few payments.
    pub fn six_tiny() -> Cluster {
        Cluster::led_by(A, Setup::of(6).tiny())
    }
}
