//! The question "was this transfer paid before?", and its answers.
//!
//! A write's `DuplicateId` or `TooOld` says only that the transfer did not run now. The state machine
//! alone decides what happened to it earlier, in `state_machine/first_outcomes`. Clients and commands
//! report that decision, and make none of their own.

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{Outcome, Request};

/// Asks what became of a request's transfers when their IDs were first used.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FirstOutcomes {
    /// The transfers. The request's ID is ignored.
    pub request: Request,
    /// Whether they have been logged.
    pub stage: Stage,
    /// If false, the query never fails, and gives [`FirstUse::Unknown`] wherever it would need the
    /// archive or a repair.
    pub may_wait: bool,
}

/// When the question is asked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The request has run from this position, with these outcomes. Each that
    /// [hides a first one](crate::WriteAnswer::repeats) is explained.
    Logged(Position, Vec<Outcome>),
    /// The transfers are about to be sent. Those that must not be are listed.
    Unsent {
        /// Whether each transfer has had the same `created_at` every time, so that the ledger
        /// refuses a late repeat by itself.
        trusts_dates: bool,
        /// The archive is searched only for what was logged at or after this time.
        since: Timestamp,
    },
}

/// What an earlier entry with a transfer's ID says about that transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FirstUse {
    /// The same transfer ran at this position, with this outcome.
    Same(Position, Outcome),
    /// A different transfer has used the ID, or the same one in a different chain. Its position and
    /// outcome are left out if the caller may not see it.
    Conflict(Option<(Position, Outcome)>),
    /// The transfer has never run, and neither has another with its ID. If an earlier attempt was
    /// too old, this is its position.
    NeverRan(Option<Position>),
    /// The transfer has not been paid, and is a duplicate now, but nothing would refuse it once its ID's owner has
    /// left the ID window. Logging it does that, if its sender has room for an undated ID.
    Provisional,
    /// The entry at this position has used the ID, with this outcome, but the ledger could still accept this
    /// transfer. It has forgotten that entry, or this is a post whose hold is open, or it may be meant for a later
    /// hold than that entry closed. The transfer must not be sent, and its sender must not pay in another way.
    InDoubt(Position, Outcome),
    /// The transfer got [`Outcome::IdUnverifiable`], and no payment of it was found.
    Unverifiable,
    /// The entries that would tell cannot be read at present.
    Unknown,
}

impl FirstUse {
    /// Whether it is a refusal, a conflict or "never ran", after which the sender may use a new ID.
    pub fn frees_sender(self) -> bool {
        match self {
            Self::Same(_, outcome) => outcome != Outcome::Accepted,
            Self::Conflict(_) | Self::NeverRan(_) => true,
            Self::Provisional | Self::InDoubt(..) | Self::Unverifiable | Self::Unknown => false,
        }
    }
}

/// A transfer's index in its request, and the first use of its ID.
pub type Repeat = (usize, FirstUse);

/// Whether an outcome leaves open whether the transfer was paid before.
#[inline]
pub(crate) fn is_repeat(outcome: Outcome) -> bool {
    matches!(
        outcome,
        Outcome::DuplicateId | Outcome::TooOld | Outcome::IdUnverifiable
    )
}

/// The indexes of the outcomes that are [repeats](is_repeat).
#[inline]
pub(crate) fn repeats(outcomes: &[Outcome]) -> impl Iterator<Item = usize> {
    let outcomes = outcomes.iter().enumerate();
    outcomes.filter_map(move |(index, &it)| is_repeat(it).then_some(index))
}
