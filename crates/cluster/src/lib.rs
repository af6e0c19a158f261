//! What a replica knows about its cluster: which ledger each member holds, which members are alive
//! and healthy, whether this one is fit to lead, and what time it is.

pub mod acks;
pub mod clock;
pub mod crowding;
pub mod failure_detector;
pub mod fitness;
pub mod founder;
pub mod gossip;
pub mod health;
mod link_queue;
pub mod placement;
mod pull_rate;
mod recent_rate;
pub mod sites;
pub mod slow_disks;
pub mod straggling;
pub mod time_note;
