//! The operator's requests to change the members, and the reasons for refusing one.

use mendlog_base::{MemberId, ReplicaSet, RosterError};

/// A change of members that the operator asks for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MemberChange {
    /// Adds a standby, whose number must be [the next](mendlog_base::Roster::next_member).
    Add(MemberId),
    /// Retires the first member of each pair, and gives its seat to the second.
    Replace {
        /// The leavers and their successors.
        pairs: Vec<(MemberId, MemberId)>,
        /// Whether to go on even if no replica is then to spare.
        is_forced: bool,
    },
    /// Removes a standby, which may be a retired member.
    Remove(MemberId),
}

/// Why a [`MemberChange`] is refused. Nothing has then changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MemberRefusal {
    /// The replica does not lead a view that may log controls.
    #[error("this replica is not the primary, or writes are halted")]
    NotLeading,
    /// The ledger has yet to be raised to the level that has machine IDs.
    #[error("members cannot be changed during this upgrade; run `mendlog level raise 6` first")]
    LevelTooLow,
    /// An earlier change has not been applied yet.
    #[error("another change is being logged; try again")]
    Busy,
    /// Some voter has yet to acknowledge what is committed, and may be about to.
    #[error("the primary is checking which replicas still acknowledge; try again")]
    Checking,
    /// The roster does not allow it.
    #[error(transparent)]
    Roster(#[from] RosterError),
    /// A standby was to be added under another number than this one.
    #[error("the next member's number is {0}")]
    NotNext(MemberId),
    /// The primary was to be replaced.
    #[error("member {0} is the primary, and must hand over first")]
    Leading(MemberId),
    /// A successor is down, behind or damaged.
    #[error("standby {0} is not in touch, or does not hold the whole ledger yet")]
    NotCaughtUp(MemberId),
    /// The replicas that stay and serve would be no majority.
    #[error("only replicas {0:?} would be serving, which is too few")]
    NoMajority(ReplicaSet),
    /// They are a bare majority, and a leaver is serving too.
    #[error(
        "only replicas {0:?} would be serving until the change is complete, with none to spare"
    )]
    NoSpare(ReplicaSet),
    /// They are too few for a cold start, which the leavers could no longer join if they came back.
    #[error(
        "only replicas {0:?} would be serving, so a power cut during the change could need a recovery; if no other can be started, give --force"
    )]
    NoColdStart(ReplicaSet),
}
