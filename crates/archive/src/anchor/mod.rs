//! The anchors: one to three buckets that together hold one register, which says which incarnation of
//! a ledger may start. See `docs/design/start-up.md#when-a-cluster-may-serve`.
//!
//! | Module | Contents |
//! |---|---|
//! | `sequence` | [`Reading`]: one bucket's numbered objects, which are only ever created |
//! | `register` | [`Register`]: which [`Record`] is in force, and how a majority replaces it |

mod register;
mod sequence;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, MemberId, Timestamp};

use crate::Outage;

pub use register::Register;
pub use sequence::{Missed, Reading};

/// The random number of one anchor. A bucket that has lost its records returns only with a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct AnchorId(pub u64);

/// A member of the set of anchors. It is known by both ID and URL, so a mirror of it does not count.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    /// The ID in its objects.
    pub id: AnchorId,
    /// The [names](crate::Bucket::name) by which the replicas reach it. There is at least one.
    pub urls: Vec<String>,
    /// Whether it is a store of the archive, and so may hold payments.
    pub is_store: bool,
}

impl Anchor {
    /// Whether a replica reaches the anchor at this URL.
    pub fn is_at(&self, url: &str) -> bool {
        self.urls.iter().any(|it| it == url)
    }
}

/// The register's value. A cold start, a plan and a change of the set each write one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// The incarnation that may start. Every earlier [generation](crate::generation) must stop.
    pub incarnation: u64,
    /// A random number that names this incarnation's last cold start, or `None` until its first.
    pub start: Option<u64>,
    /// The token of the plan that made this incarnation, if one wrote a record.
    pub token: Option<Hash>,
    /// The earlier incarnations that the plan could not prove to have stopped. A start clears them.
    pub unsettled: Vec<u64>,
    /// The incarnations that this plan or an earlier one has proved to have stopped, by their seals.
    pub sealed: Vec<u64>,
    /// The ID of each member's machine, as far as it is known.
    pub machines: Vec<(MemberId, u64)>,
    /// A [digest](crate::Addresses::digest) of where each member that has no machine ID last served.
    pub addresses: Vec<(MemberId, u64)>,
    /// The set of anchors.
    pub anchors: Vec<Anchor>,
    /// When it was written, by its writer's clock. Nothing but the daily record depends on that.
    pub time: Timestamp,
    /// [How many moves](Reading::level_5_moves) the release of level 5 had recorded by then.
    pub level_5_moves: u32,
}

/// Why a record was not written. It may still have reached some anchors, and may yet come into force.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RegisterError {
    /// Another writer has written since the anchors were read. Read them again.
    #[error("another writer has changed the anchors")]
    Outrun,
    /// Too few anchors were read. The value has a URL of each one that gave no answer.
    #[error("too few anchors have answered; these have not: {}", .0.join(", "))]
    NoMajority(Vec<String>),
    /// An anchor has a record of this incarnation, which is of a later generation than the writer's.
    #[error("incarnation {0:016x} has replaced this one")]
    Fenced(u64),
    /// The anchor at this URL was needed, and did not take the record.
    #[error("{0} has not taken the record ({1})")]
    Refused(String, Outage),
    /// A bucket that was needed has failed.
    #[error(transparent)]
    Unavailable(#[from] Outage),
}
