//! The requests by which a restore keeps the refusals among the entries that it gives up.
//!
//! A refusal is final, so its sender may have paid under a new ID since. The plan therefore logs each
//! refused transfer again, as its sender's, while the ledger is closed. No primary logs a transfer
//! then, so such a request can only be a plan's. Its ID says which refusals its transfers get.

use mendlog_base::Timestamp;

use crate::{Caller, ClientId, Outcome, Prepared, RequestId, Transfer, TransferId};

/// The first five bytes of such a client ID. The link, the outcome's number and the incarnation follow.
const MARK: u64 = u64::from_be_bytes(*b"again\0\0\0");

/// The outcomes of a request that does not run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Withheld {
    /// Why it does not run.
    outcome: Outcome,
    /// Which member of each chain gets that outcome, from 1. The others get
    /// [`Outcome::ChainFailed`]. If it is 0, they all get it.
    link: u16,
    /// A member of each chain that was before the ID window, or 0 for none. It gets
    /// [`Outcome::TooOld`] instead, and so does each member with a date that is at least as early.
    before_window: u16,
    /// Likewise, a member whose `created_at` was too far ahead, for each that is at least as late.
    after_window: u16,
}

impl Withheld {
    /// What gives the members of a refused chain their outcomes again. Any number of them may have
    /// been too old, but the dates of the rest lie in one range, so two members mark its ends.
    pub fn of_chain(chain: &[(Transfer, Outcome)]) -> Self {
        let members = chain.iter().zip(1..).map(|(it, link)| (&it.0, it.1, link));
        let (too_old, judged): (Vec<_>, Vec<_>) = members.partition(|it| it.1 == Outcome::TooOld);
        let culprit = judged.iter().min_by_key(|it| it.1 == Outcome::ChainFailed);
        let Some(&(_, outcome, link)) = culprit else {
            return Outcome::TooOld.into();
        };
        let is_shared = judged.iter().all(|it| it.1 == outcome);

        let earliest = |it: &Transfer| earliest_date(it.id, it.created_at);
        let window_start = judged.iter().map(|it| earliest(it.0)).min();
        let (before, after): (Vec<_>, Vec<_>) = too_old
            .into_iter()
            .partition(|it| Some(earliest(it.0)) < window_start);
        let last_before = before.iter().max_by_key(|it| earliest(it.0));
        let first_after = after.iter().min_by_key(|it| it.0.created_at);
        Self {
            outcome,
            link: if is_shared { 0 } else { link },
            before_window: last_before.map_or(0, |it| it.2),
            after_window: first_after.map_or(0, |it| it.2),
        }
    }

    /// The outcomes of a chain's members.
    pub(crate) fn outcomes_of(self, chain: &[Prepared]) -> impl Iterator<Item = Outcome> {
        let member = |link: u16| chain.get(usize::from(link).checked_sub(1)?)?.as_transfer();
        let too_early = member(self.before_window).map(|it| earliest_date(it.id, it.created_at()));
        let too_late = member(self.after_window).and_then(|it| it.created_at());
        chain.iter().zip(1..).map(move |(operation, link)| {
            let is_too_old = operation.as_transfer().is_some_and(|it| {
                too_early.is_some_and(|date| earliest_date(it.id, it.created_at()) <= date)
                    || too_late.is_some_and(|date| it.created_at() >= Some(date))
            });
            if is_too_old {
                Outcome::TooOld
            } else if self.link == 0 || self.link == link {
                self.outcome
            } else {
                Outcome::ChainFailed
            }
        })
    }
}

/// The earlier of a transfer's two dates, or the last [`Timestamp`] if it has neither.
fn earliest_date(id: TransferId, created_at: Option<Timestamp>) -> Timestamp {
    let dates = id.date().into_iter().chain(created_at);
    dates.min().unwrap_or(Timestamp(u64::MAX))
}

impl From<Outcome> for Withheld {
    fn from(outcome: Outcome) -> Self {
        Self {
            outcome,
            link: 0,
            before_window: 0,
            after_window: 0,
        }
    }
}

impl Outcome {
    /// Whether this is a refusal that uses up a transfer's ID.
    pub fn is_final_refusal(self) -> bool {
        use Outcome::{Accepted, DuplicateId, Proposed};
        ![Accepted, DuplicateId, Proposed].contains(&self) && !self.leaves_id_unused()
    }
}

impl RequestId {
    /// The first ID under which the plan of `incarnation` logs the chains that were refused like this.
    /// Its further requests count up from there, in the low 32 bits of the number.
    pub fn for_kept_refusals(caller: Caller, refusal: Withheld, incarnation: u64) -> Self {
        let high = MARK | u64::from(refusal.link) << 8 | refusal.outcome as u64;
        Self {
            caller,
            client: ClientId(u128::from(high) << 64 | u128::from(incarnation)),
            number: u64::from(refusal.after_window) << 48
                | u64::from(refusal.before_window) << 32
                | 1,
        }
    }

    /// The inverse of [`Self::for_kept_refusals`], for a final refusal.
    pub fn kept_refusal(self, incarnation: u64) -> Option<Withheld> {
        let refusal = Withheld {
            outcome: Outcome::from_number((self.client.0 >> 64) as u8)
                .filter(|it| it.is_final_refusal())?,
            link: (self.client.0 >> 72) as u16,
            before_window: (self.number >> 32) as u16,
            after_window: (self.number >> 48) as u16,
        };
        let first = Self::for_kept_refusals(self.caller, refusal, incarnation);
        (first.client == self.client).then_some(refusal)
    }
}
