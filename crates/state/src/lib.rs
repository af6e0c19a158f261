//! Everything that is computed from the log: balances, outcomes, the index and checkpoints.
//!
//! All of it is a function of the log, cut at positions and never by time, so replicas hold
//! identical blocks and can mend one another. Calls block, and are made from jobs on many threads
//! at once. A call that meets damage changes nothing and names the block; the replica mends it and
//! calls again.
//!
//! A request is [`seal`]ed into a batch, which is [resolved](StateMachine::resolve) against what is
//! on disk and then [applied](StateMachine::apply) in memory. What comes of it goes in the *open
//! segment* of a [`SegmentIndex`]. [`MaintenanceTask`]s write finished open segments and full
//! account tables out, merge the index's runs, and make [`Checkpoint`]s.

mod account_table;
mod apply;
mod archive_marks;
mod balances;
mod catalog;
mod epoch;
pub mod feed;
pub mod index;
mod limits;
mod lookup;
mod maintenance;
mod manifest;
mod open_segment;
mod outcome;
mod payload;
mod query;
mod reader;
mod resolve;
mod retry_lookup;
mod segment_index;
mod snapshot;
mod state_machine;
mod statement;
mod work;

pub use apply::{Receipt, RequestResult};
pub use archive_marks::ArchiveMarks;
pub use epoch::Epoch;
pub use limits::{BankLimits, HoldCounts, LimitValue};
pub use maintenance::{MaintenanceKind, MaintenanceTask};
pub use manifest::{Checkpoint, Manifest};
pub use payload::{MAX_BATCH_WEIGHT, MAX_EXPIRIES, seal, seal_control, weight};
pub use query::{Answer, Found, Query};
pub use reader::Entry;
pub use resolve::Resolved;
pub use retry_lookup::RetryLookup;
pub use segment_index::SegmentIndex;
pub use state_machine::{StateMachine, Stats};
pub use work::{BoxedWork, Work};
