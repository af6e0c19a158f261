//! The requests by which a restore keeps the refusals among the entries that it gives up.
//!
//! A refusal is final, so its sender may have paid under a new ID since. The plan therefore logs each
//! refused transfer again, as its sender's, while the ledger is closed. No primary logs a transfer
//! then, so such a request can only be a plan's. Its client ID says which refusal its transfers get.

use crate::{ClientId, Outcome};

/// The first seven bytes of such a client ID. The outcome's number and the incarnation follow.
const MARK: u64 = u64::from_be_bytes(*b"refused\0");

impl ClientId {
    /// The client under which the plan of `incarnation` logs the transfers that had `outcome`.
    /// `None` unless that is a refusal which uses up its ID.
    pub fn for_kept_refusals(outcome: Outcome, incarnation: u64) -> Option<Self> {
        use Outcome::{Accepted, DuplicateId, Proposed, TooManyUndatedIds};
        let is_final = ![Accepted, DuplicateId, Proposed, TooManyUndatedIds].contains(&outcome);
        is_final.then_some(Self(
            u128::from(MARK | outcome as u64) << 64 | u128::from(incarnation),
        ))
    }

    /// The inverse of [`Self::for_kept_refusals`].
    pub fn kept_refusal(self, incarnation: u64) -> Option<Outcome> {
        let outcome = Outcome::from_number((self.0 >> 64) as u8)?;
        (Self::for_kept_refusals(outcome, incarnation) == Some(self)).then_some(outcome)
    }
}
