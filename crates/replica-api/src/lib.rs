//! All that crosses a replica's boundary: its settings, clients' calls, peers' messages, jobs for the
//! host, and its status. This crate decides nothing.
//!
//! Every part of a replica reaches the outside through a [`Context`](context::Context), which
//! collects [`Effect`]s. A host needs only the types at the root, and takes them from
//! `mendlog_replica`. That crate also defines the terms that the comments use.

#![warn(missing_docs)]

mod blocked;
mod call;
pub mod config;
#[allow(missing_docs)]
pub mod context;
mod denial_check;
mod effect;
mod event;
#[cfg(test)]
mod golden_tests;
mod histogram;
#[allow(missing_docs)]
pub mod job;
mod key_source;
pub mod levels;
mod member_change;
#[allow(missing_docs)]
pub mod message;
pub mod note;
mod rejection;
mod slow_write;
mod status;
pub mod stored_notes;
mod wait;

pub use blocked::Blocked;
pub use call::{Call, CallToken, Now, Reply, ScrubReport, Uptime};
pub use config::{
    ArchiveConfig, Config, HashSeed, InvalidTuning, Machine, ROLL_CALL_WAIT, Tuning, WatermarkFile,
};
pub use denial_check::{NoQuorum, Presented};
pub use effect::Effect;
pub use event::{ArchiveLoss, Event, PruneReason, StopReason};
pub use histogram::DurationHistogram;
pub use job::{Done, Job, Lane, Write};
pub use key_source::{FixedKey, KeySource};
pub use member_change::{MemberChange, MemberRefusal};
pub use mendlog_datadir::superblock::{Claim, OpenError, RecordedLog};
pub use mendlog_datadir::{
    Cluster, EpochReplay, Founding, ReplayFailure, ReplayRoom, Scratch, Watermark,
};
pub use mendlog_vsr::{Reason, ReasonCounts};
pub use message::{LinkClass, Malformed, Message, Packer, Unpacker, WireVersion};
pub use rejection::{Overload, Rejection, Unavailability};
pub use slow_write::SlowWrite;
pub use status::{
    ArchiveStatus, BucketCounters, BucketHealth, BucketStatus, ClockBounds, Counters, FlowStatus,
    LackedStore, MemoryStatus, PeerClockStatus, PeerStatus, QueueStatus, ReceiptStatus, Role,
    StateTransferProgress, Status,
};
pub use wait::{Decision, Wait, WaitKind};
