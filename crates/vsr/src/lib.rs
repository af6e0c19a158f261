//! Viewstamped Replication (VSR), extended for disks that come back old, empty or damaged.
//!
//! This crate decides who is the primary, which log a view starts from, what is committed, and when
//! a read may be answered. It does no I/O and never sees entries: to it, a log is only a
//! [`Head`](mendlog_base::Head), which is a length and a hash. The caller, `mendlog_replica`, moves
//! the blocks. It describes its log to a [`Node`] in a [`LogState`], and carries out the node's
//! [`Effect`]s.
//!
//! A view change takes these steps. [`Message`] says how each differs from the VSR paper.
//!
//! 1. Pre-vote: a backup whose election timer has expired checks that a majority has lost the
//!    primary too (`election_timer`).
//! 2. The candidate sends `StartViewChange`. Each voter flushes a promise, and reports its log in
//!    `DoViewChange` (`candidate`, `voter`).
//! 3. The candidate chooses a log and fetches it (`choose`), and checks with `ConfirmViewChange`
//!    that the promises still stand.
//! 4. It becomes the primary. Its heartbeats make the backups install that log (`primary`,
//!    `backup`).
//!
//! Unlike in the paper, a replica that has restarted does not trust its own disk. It is *suspect*,
//! and its acks do not count, until it has *caught up*: see [`TrustLevel`].
//!
//! The rules are numbered as in `docs/design/protocol.md`:
//!
//! | Rule | Subject | Module |
//! |---|---|---|
//! | 1, 2 | A replica starts as suspect, or as empty if its disk is blank | `common` |
//! | 3 | Which sets of reports can be trusted | `quorum`, `choose` |
//! | 4 | A reply names the process that asked | `message`, `node` |
//! | 5 | Promising a view | `node`, `voter` |
//! | 6, 7 | The two rounds of a view change | `candidate` |
//! | 8 | Choosing the log | `choose` |
//! | 9, 10, 11 | Installing a view, and catching up | `common`, `backup` |
//! | 12 | Committing, and the read index | `commit`, `primary`, `read_index` |
//! | 13, 14 | Acking only what the superblock records | `log_state`, and the caller |
//! | 15 | Replacing a primary that makes no progress | `primary`, `election_timer` |
//! | 19 | Naming cold starts, to keep out a copy's entries | `lineage`, `choose` |

#![warn(missing_docs)]

mod backup;
mod candidate;
mod choose;
mod commit;
mod common;
mod config;
mod election_timer;
mod findings;
mod lineage;
mod log_state;
mod membership;
mod message;
mod node;
mod primary;
mod quorum;
mod quorum_rtt;
mod read_index;
mod read_quorum;
mod reason;
mod voter;

pub use choose::{Availability, Cause, Choice, Doubt, Evidence, Logs, Part, Witness, choose};
pub use common::{BusyDisks, Effect};
pub use config::Timing;
pub use findings::{Examined, Fetched, Findings, Stalemate};
pub use lineage::{Lineage, StartName};
pub use log_state::{Durable, HardState, LogState, Matched, Remnant, Vouched};
pub use membership::Membership;
pub use message::{BootId, Message, Progress, ReadId, Report, TrustLevel};
pub use node::{Node, RoleInfo};
pub use quorum::Quorums;
pub use reason::{Reason, ReasonCounts};
