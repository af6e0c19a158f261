//! The requests by which a restore keeps the refusals among the entries that it gives up.
//!
//! A refusal is final, so its sender may have paid under a new ID since. The plan therefore logs each
//! refused transfer again, as its sender's, while the ledger is closed. No primary logs a transfer
//! then, so such a request can only be a plan's. Its client ID says which refusals its transfers get.

use mendlog_base::Hash;

use crate::{AccountId, ClientId, Outcome, TransferId};

/// The first five bytes of such a client ID. The link, the outcome's number and the incarnation follow.
const MARK: u64 = u64::from_be_bytes(*b"again\0\0\0");

/// The outcomes of a request that does not run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Withheld {
    /// Why it does not run.
    pub outcome: Outcome,
    /// Which member of each chain gets that outcome, from 1. The others get
    /// [`Outcome::ChainFailed`]. If it is 0, they all get it.
    pub link: u16,
}

impl Withheld {
    /// The outcome of a chain's member with this number, from 1.
    pub fn outcome_of(self, link: usize) -> Outcome {
        match self.link == 0 || usize::from(self.link) == link {
            true => self.outcome,
            false => Outcome::ChainFailed,
        }
    }
}

impl From<Outcome> for Withheld {
    fn from(outcome: Outcome) -> Self {
        Self { outcome, link: 0 }
    }
}

impl Outcome {
    /// Whether this is a refusal that uses up a transfer's ID.
    pub fn is_final_refusal(self) -> bool {
        use Outcome::{Accepted, DuplicateId, Proposed, TooManyUndatedIds};
        ![Accepted, DuplicateId, Proposed, TooManyUndatedIds].contains(&self)
    }
}

impl ClientId {
    /// The client under which the plan of `incarnation` logs the chains that were refused like this.
    pub fn for_kept_refusals(refusal: Withheld, incarnation: u64) -> Self {
        let high = MARK | u64::from(refusal.link) << 8 | refusal.outcome as u64;
        Self(u128::from(high) << 64 | u128::from(incarnation))
    }

    /// The inverse of [`Self::for_kept_refusals`], for a final refusal.
    pub fn kept_refusal(self, incarnation: u64) -> Option<Withheld> {
        let refusal = Withheld {
            outcome: Outcome::from_number((self.0 >> 64) as u8)
                .filter(|it| it.is_final_refusal())?,
            link: (self.0 >> 72) as u16,
        };
        (Self::for_kept_refusals(refusal, incarnation) == self).then_some(refusal)
    }
}

impl TransferId {
    /// The hold that `mendlog import` names in its count of identical lines. A plan that keeps the
    /// refusal of such a line keeps the count too, and finds it by this.
    pub fn of_identical_lines(debit: AccountId, credit: AccountId, amount: u64) -> Self {
        let hash = Hash::of(
            [debit.0, credit.0, amount]
                .map(u64::to_le_bytes)
                .as_flattened(),
        );
        Self(1 << 64 | u128::from(hash.short()))
    }
}
