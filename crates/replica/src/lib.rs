//! One whole replica, with no clock, thread or socket of its own.
//!
//! Calls, messages and finished jobs go in; [`Effect`]s come out. The server and the simulator are two
//! worlds around this same code. Nothing here blocks: whatever touches the disk is a [`Job`] or a [`Write`].
//!
//! | | |
//! |---|---|
//! | `service` | a call's way: the door that it comes in by, the primary's desk, the reader |
//! | `founding` | which ledger it belongs to, and which peers belong to another |
//! | `divergence` | which peers have committed another log |
//! | `log` | this replica's log, and how it comes to match a view's |
//! | `record` | what it has sworn, and how far its log goes |
//! | `shelf` | the books: opening them, applying the log, checkpoints |
//! | `mend` | getting any block, by address and hash, from whoever has it |
//! | `clocks` | what time it is, when some of them are wrong |
//! | [`recovery`] | what an operator can do with the stopped disks when no view can form |
//! | `replica` | joins these to the protocol in `mendlog_vsr` |
//!
//! Each part is polled, and works out from how things stand what there is to do. So a lost message or
//! a failed job needs no path of its own: the need is still there at the next poll.

mod api;
mod archive;
mod budget;
mod clocks;
mod config;
mod context;
mod divergence;
mod failure_detector;
mod founding;
mod health;
mod histogram;
mod job;
mod log;
mod mend;
mod message;
mod offline;
mod peers;
mod record;
pub mod recovery;
mod replica;
mod service;
mod shelf;
mod status;
mod throttle;

pub use api::{
    Call, Effect, Note, Now, Overload, Refusal, Reply, ScrubReport, StopReason, Ticket, Unavailability,
};
pub use archive::{ArchiveStatus, BucketCounters, BucketHealth, BucketStatus};
pub use config::{ArchiveConfig, Cluster, Config, Tuning};
pub use founding::Founding;
pub use histogram::DurationHistogram;
pub use job::{Done, Job, Lane, Write};
pub use mendlog_vsr::{Reason, ReasonCounts};
pub use message::{Malformed, Message};
pub use offline::{Finding, Place, Verification, format, inspect, verify};
pub use record::{OpenError, RecordedLog};
pub use replica::Replica;
pub use service::PeakDelay;
pub use status::{
    CatchUp, ClockBounds, Counters, FlowStatus, MemoryStatus, PeerClockStatus, PeerStatus, QueueStatus, Role,
    Status,
};
