//! Everything that is computed from the log: balances, outcomes, the index and checkpoints.
//!
//! All of it is a function of the log, cut at positions and never by time, so replicas hold identical
//! blocks and can mend one another. Calls block, and are made from jobs on many threads at once. A call
//! that meets damage changes nothing and names the block; the replica mends it and calls again.
//!
//! A request is [`seal`]ed into a batch, which is [resolved](Books::resolve) against what is on disk and
//! then [applied](Books::apply) in memory. What comes of it goes in the *draft* of a [`Chapter`].
//! [`Chore`]s write finished drafts and full rosters out, merge the index's runs, and make [`Checkpoint`]s.

mod apply;
mod balances;
mod books;
mod catalog;
mod chapter;
mod chores;
mod draft;
mod epoch;
pub mod feed;
pub mod index;
mod limits;
mod lookup;
mod manifest;
mod outcome;
mod payload;
mod query;
mod reader;
mod recall;
mod resolve;
mod roster;
mod snapshot;
mod statement;
mod work;

pub use apply::{Receipt, Verdict};
pub use books::{Books, Glance};
pub use chapter::Chapter;
pub use chores::{Chore, ChoreKind};
pub use epoch::Epoch;
pub use limits::{BankLimits, HoldCounts, LimitValue};
pub use manifest::{Checkpoint, Manifest};
pub use payload::{MAX_BATCH_WEIGHT, MAX_EXPIRIES, seal, weight};
pub use query::{Answer, Found, Query};
pub use reader::Entry;
pub use recall::Recall;
pub use resolve::Resolved;
pub use work::{BoxedWork, Work};
