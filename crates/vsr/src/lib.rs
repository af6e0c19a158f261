//! Viewstamped Replication for disks that come back old, empty or damaged.
//!
//! This crate decides who leads, which log a view starts from, what is committed and when a read may
//! be answered. It knows neither money nor files: a log is only a [`Head`](mendlog_base::Head) to it.
//! Its owner moves the blocks, tells it how things stand in a [`Local`], and carries out its [`Effect`]s.
//!
//! The rules are numbered as in `docs/design/protocol.md`, and each is in one place:
//!
//! | Rule | | Where |
//! |---|---|---|
//! | 1, 2 | a replica boots suspect, and a missing disk is marked empty | `seat` |
//! | 3 | a trusted set | `quorum` |
//! | 4 | replies echo a nonce | `message`, `node` |
//! | 5 | promising | `node`, `voter` |
//! | 6, 7, 8 | round one, round two, choosing | `candidate` |
//! | 9, 10, 11 | installing, and being confirmed | `seat`, `backup` |
//! | 12 | committing and reading | `primary`, `reads` |
//! | 13, 14 | body, record, ack; a damaged record | `local`, and the owner's log |
//! | 15 | no progress means a view change | `primary`, `watch` |

mod backup;
mod candidate;
mod local;
mod message;
mod node;
mod primary;
mod quorum;
mod reads;
mod reason;
mod seat;
mod tally;
mod voter;
mod watch;

pub use local::{Durable, Local, Matched, Oath};
pub use message::{BootId, Message, Progress, Report, Standing};
pub use node::{Node, Office};
pub use quorum::Quorums;
pub use reads::ReadId;
pub use reason::{Reason, ReasonCounts};
pub use seat::{Effect, Timing};
