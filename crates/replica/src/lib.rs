//! One whole replica, with no clock, thread or socket of its own.
//!
//! Calls, messages and finished jobs go in; [`Effect`]s come out. The server and the simulator are two
//! worlds around this same code.

mod api;
mod config;
mod skeleton;
mod status;

pub use api::{Call, Effect, Note, Now, Refusal, Reply, ScrubReport, Ticket};
pub use config::{Cluster, Config, Tuning};
pub use skeleton::*;
pub use status::{CatchUp, Counters, PeerStatus, Role, Status};
