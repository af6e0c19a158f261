//! Viewstamped Replication for disks that come back old, empty or damaged.
//!
//! This crate decides who leads, which log a view starts from, what is committed and when a read
//! may be answered. It knows neither money nor files: a log is only a [`Head`](mendlog_base::Head)
//! to it. Its owner moves the blocks, tells it how things stand in a [`LogState`], and carries out
//! its [`Effect`]s.
//!
//! The rules are numbered as in `docs/design/protocol.md`, and each is in one place:
//!
//! | Rule | | Where |
//! |---|---|---|
//! | 1, 2 | a replica boots suspect, and a missing disk is marked empty | `common` |
//! | 3 | a trusted set | `quorum` |
//! | 4 | replies echo a nonce | `message`, `node` |
//! | 5 | promising | `node`, `voter` |
//! | 6, 7, 8 | round one, round two, choosing | `candidate` |
//! | 9, 10, 11 | installing, and being confirmed | `common`, `backup` |
//! | 12 | committing and reading | `primary`, `reads` |
//! | 13, 14 | body, record, ack; a damaged superblock | `log_state`, and the owner's log |
//! | 15 | no progress means a view change | `primary`, `election_timer` |

mod ack_tracker;
mod backup;
mod candidate;
mod common;
mod config;
mod election_timer;
mod log_state;
mod message;
mod node;
mod primary;
mod quorum;
mod read_index;
mod reason;
mod voter;

pub use common::Effect;
pub use config::Timing;
pub use log_state::{Durable, HardState, LogState, Matched};
pub use message::{BootId, Message, Progress, ReadId, Report, TrustLevel};
pub use node::{Node, RoleInfo};
pub use quorum::Quorums;
pub use reason::{Reason, ReasonCounts};
