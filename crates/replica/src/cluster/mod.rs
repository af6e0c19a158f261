//! What a replica knows about its cluster: which ledger each member holds, which members are alive
//! and healthy, whether this one is fit to lead, and what time it is.

pub(crate) mod acks;
pub(crate) mod clock;
pub(crate) mod failure_detector;
pub(crate) mod fitness;
pub(crate) mod founder;
pub(crate) mod gossip;
pub(crate) mod health;
pub(crate) mod placement;
mod pull_rate;
mod recent_rate;
pub(crate) mod sites;
pub(crate) mod straggling;
pub(crate) mod time_note;
