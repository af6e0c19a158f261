//! Proposals: changes that wait for a second operator.

use serde::Serialize;

use crate::{Account, Control, Transfer};

/// What a proposal would do: from 1 to 10,000 items of one kind.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// Opens these accounts.
    Accounts(Vec<Account>),
    /// Makes these transfers.
    Transfers(Vec<Transfer>),
    /// Applies these controls. Each must be one that the two-person rule covers.
    Controls(Vec<Control>),
}

/// A change that waits for a second person.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Proposal {
    /// The position of its first entry.
    pub position: u64,
    /// The log's incarnation, for [`Feed::in_incarnation`](crate::Feed::in_incarnation).
    pub incarnation: u64,
    /// How many entries it has. Read them with [`Client::read_log`].
    pub count: u32,
    /// The name of the operator who made it.
    pub proposed_by: String,
    /// When it was logged, in nanoseconds since 1970.
    pub time: u64,
    /// The time from which it can no longer be approved.
    pub lapses_at: u64,
}

/// The state of the two-person rule.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Proposals {
    /// Whether the rule is in force.
    pub approval_required: bool,
    /// The open proposals, oldest first.
    pub proposals: Vec<Proposal>,
}
