//! One whole replica, with no clock, thread or socket of its own.
//!
//! Calls, messages and finished jobs go in; [`Effect`]s come out. The server and the simulator are
//! two worlds around this same code. Nothing here blocks: whatever touches the disk is a [`Job`] or
//! a [`Write`].
//!
//! | | |
//! |---|---|
//! | `service` | a call's way: the frontend that it comes in by, the primary's sequencer, the reader |
//! | `founding` | which ledger it belongs to, and which peers belong to another |
//! | `divergence` | which peers have committed another log |
//! | `log` | this replica's log, and how it comes to match a view's |
//! | `superblock` | what it has sworn, and how far its log goes |
//! | `checkpoints` | the state machine: opening them, applying the log, checkpoints |
//! | `mend` | getting any block, by address and hash, from whoever has it |
//! | `clocks` | what time it is, when some of them are wrong |
//! | [`recovery`] | what an operator can do with the stopped disks when no view can form |
//! | `replica` | joins these to the protocol in `mendlog_vsr` |
//!
//! Each part is polled, and works out from how things stand what there is to do. So a lost message
//! or a failed job needs no path of its own: the need is still there at the next poll.

mod aimd;
mod api;
mod apply;
mod archive;
mod budget;
mod cluster;
mod config;
mod context;
mod effect;
mod founding;
mod histogram;
mod job;
#[cfg(test)]
mod layering;
mod log;
mod message;
mod offline;
pub mod recovery;
mod repair;
mod replica;
mod request;
pub mod restore;
mod scrub;
mod status;
mod superblock;
mod walk;

pub use api::{
    ArchiveLoss, Call, CallToken, Event, Now, Overload, PruneReason, Rejection, Reply, ScrubReport,
    StopReason, Unavailability,
};
pub use config::{ArchiveConfig, Cluster, Config, InvalidTuning, Tuning};
pub use effect::Effect;
pub use founding::Founding;
pub use histogram::DurationHistogram;
pub use job::{Done, Job, Lane, Write};
pub use mendlog_vsr::{Reason, ReasonCounts};
pub use message::{Malformed, Message};
pub use offline::{Finding, Place, Verification, format, inspect, verify};
pub use replica::Replica;
pub use request::PeakDelay;
pub use status::{
    ArchiveStatus, BucketCounters, BucketHealth, BucketStatus, CatchUp, ClockBounds, Counters,
    FlowStatus, MemoryStatus, PeerClockStatus, PeerStatus, QueueStatus, Role, Status,
};
pub use superblock::{OpenError, RecordedLog};
