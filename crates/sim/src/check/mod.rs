//! The checkers. They are always on, in scripted tests as well as in random runs.
//!
//! - [`History`] sees only what clients sent and received, and compares that with a simple
//!   [`model`] of the ledger.
//! - [`GroundTruth`] sees the bytes on the disks. It catches an unsafe commit or a fork at the
//!   moment that it happens.
//! - [`RealTimeChecker`] compares the log's times with real time.
//!
//! A violation is a panic that names the broken [`Guarantee`].

mod approvals;
mod brief;
mod caps;
mod fence;
mod finality;
mod first_uses;
mod history;
mod id_window;
mod model;
mod reads;
mod real_time;
mod receipts;
mod scheme;
mod side_record;
mod truth;
mod unused_ids;

use std::fmt::Arguments;

use mendlog_replica::{Rejection, Reply};

pub(crate) use brief::Brief;
pub use history::History;
pub(crate) use real_time::RealTimeChecker;
pub(crate) use receipts::key_of;
pub use receipts::public_keys;
pub use truth::{GroundTruth, Loss};
pub(crate) use truth::{is_copy, parse};

/// What a client gets back. A refused or broken connection is [`Rejection::Unavailable`].
pub type Response = Result<Reply, Rejection>;

/// A property that the checkers enforce. `docs/guarantees.md` states them in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guarantee {
    /// An acknowledged entry stays committed at its position.
    Durable,
    /// All clients see one order, and no read is stale.
    Ordered,
    /// A request runs at most once, and every retry gets the first answer.
    Once,
    /// Damaged data is never served or applied.
    Verified,
    /// Damaged replicas repair themselves, and reach the same state.
    Convergent,
    /// A replica with an old or empty disk catches up before it counts toward any quorum.
    Wary,
    /// Outcomes and times follow the ledger's rules.
    Ledger,
    /// Replicas sign only the tree of the committed log, and every proof that they give verifies.
    Provable,
    /// Any connected quorum of replicas (four of six) keeps serving, provided that its members hold
    /// every entry between them.
    Live,
    /// Every call gets exactly one reply, within the time limit.
    Prompt,
    /// No replica is given data of a compatibility level that its software release does not
    /// support.
    Compatible,
}

impl Guarantee {
    /// Fails the run, saying how this guarantee was violated.
    #[track_caller]
    pub fn broken(self, how: Arguments) -> ! {
        panic!("broke the guarantee {self:?}: {how}")
    }
}

macro_rules! ensure {
    ($holds:expr, $guarantee:expr, $($how:tt)+) => {
        if !$holds {
            $guarantee.broken(format_args!($($how)+))
        }
    };
}
pub(crate) use ensure;
