//! Compares transfers with the earlier uses of their IDs. It reads nothing.

use mendlog_base::Position;
use mendlog_ledger::{Annex, Caller, Outcome, Transfer};

use crate::{Entry, FirstUse};

/// An entry that used a transfer's ID, as the caller may see it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Use {
    pub position: Position,
    pub sender: Option<Caller>,
    pub transfer: Transfer,
    pub outcome: Outcome,
    /// Whether it is the same transfer as the one asked about, apart from its date.
    pub is_same: bool,
}

/// A transfer that is asked about, and the uses of its ID that have been found.
pub(super) struct Asked<'a> {
    pub caller: Caller,
    pub transfer: Transfer,
    pub annex: Annex<'a>,
    /// Later entries are no earlier use.
    pub last: Position,
    /// Whether the ledger has said that its ID is in use.
    pub is_duplicate: bool,
    /// In the order of the log.
    pub uses: Vec<Use>,
    /// Whether some history that could have another use has not been read.
    pub is_in_doubt: bool,
}

impl Asked<'_> {
    /// Whether `entry` is this transfer, in all but its date and the bytes of its attachment.
    pub fn resembles(&self, entry: &Entry) -> bool {
        let other = entry.result.and_then(|it| it.0.as_transfer().copied());
        let redated = other.map(|it| Transfer {
            created_at: self.transfer.created_at,
            named_by_date: self.transfer.named_by_date,
            id_checked: self.transfer.id_checked,
            loaded: self.transfer.loaded,
            // A chain is loaded without its links.
            linked: it.linked || it.loaded && self.transfer.linked,
            ..it.as_sent()
        });
        redated == Some(self.transfer)
            && entry.annex.get().long_reference == self.annex.long_reference
            && entry.attachment().len() + entry.annex.omitted() == self.annex.attachment.len()
    }

    /// Records an entry with the transfer's ID. If it resembles the transfer, it must have its attachment.
    pub fn add(&mut self, entry: &Entry) {
        let Some((operation, outcome)) = &entry.result else {
            return;
        };
        let Some(&transfer) = operation.as_transfer() else {
            return;
        };
        // The transfer's own entry counts only as the sign of an owner that the caller may not see.
        let is_earlier = entry.position < self.last
            || entry.position == self.last && *outcome == Outcome::DuplicateId;
        let place = self
            .uses
            .binary_search_by_key(&entry.position, |it| it.position);
        if let Err(nth) = place
            && is_earlier
        {
            let found = Use {
                position: entry.position,
                sender: entry.sender(),
                transfer,
                outcome: *outcome,
                is_same: self.resembles(entry) && entry.attachment() == self.annex.attachment,
            };
            self.uses.insert(nth, found);
        }
    }

    /// Whether `entry` has another name, once the ID window has forgotten it. That is so if each is named
    /// by its date, and the dates differ. If it resembles this transfer, the date is more likely wrong.
    pub fn is_namesake(&self, entry: &Entry) -> bool {
        let other = entry.result.and_then(|it| it.0.as_transfer().copied());
        self.transfer.named_by_date
            && other.is_some_and(|it| it.named_by_date && it.created_at != self.transfer.created_at)
    }

    /// Whether a transfer with this ID and this debit account was accepted. A payment that is
    /// passed on keeps its UETR, but debits another account.
    pub fn has_paid_leg(&self) -> bool {
        let mut uses = self.uses.iter();
        uses.any(|it| it.outcome == Outcome::Accepted && it.transfer.debit == self.transfer.debit)
    }

    /// What this transfer moved, if it is a sweep and `first_use` says that it was accepted.
    pub fn moved_by(&self, first_use: FirstUse) -> Option<u64> {
        let FirstUse::Same(position, Outcome::Accepted) = first_use else {
            return None;
        };
        let first = self.uses.iter().find(|it| it.position == position)?;
        first.transfer.is_sweep().then_some(first.transfer.amount)
    }

    /// Whether the same transfer was accepted.
    pub fn was_paid(&self) -> bool {
        let mut uses = self.uses.iter();
        uses.any(|it| it.is_same && it.outcome == Outcome::Accepted)
    }

    /// The uses that were not too old. That refusal says nothing about the uses before it, and nor, to
    /// the operator, does another leg of the payment.
    pub fn decided(&self) -> impl Iterator<Item = &Use> {
        let has_one_leg = self.caller != Caller::Operator || self.transfer.kind.closes().is_some();
        self.uses.iter().filter(move |it| {
            it.outcome != Outcome::TooOld
                && (has_one_leg || it.transfer.debit == self.transfer.debit)
        })
    }

    /// Whether the uses found so far fail to show what became of the transfer.
    pub fn may_never_have_run(&self) -> bool {
        let attempt = self.first_attempt();
        self.decided().next().is_none() || attempt.is_some_and(|it| it.outcome == Outcome::TooOld)
    }

    /// The entry whose outcome is this transfer's own, if the transfer has been sent before.
    fn first_attempt(&self) -> Option<&Use> {
        // A refusal says that no money has moved under the ID. That is untrue if a different
        // transfer was accepted under it, other than another bank's leg of the same payment.
        let is_untrue = |refusal: &Use| {
            self.uses.iter().any(|it| {
                it.outcome == Outcome::Accepted
                    && (it.sender == refusal.sender || it.transfer.debit == self.transfer.debit)
            })
        };
        let is_attempt = |it: &&Use| match it.outcome {
            Outcome::Accepted => it.is_same,
            Outcome::DuplicateId => false,
            _ => it.is_same && !is_untrue(it),
        };
        self.uses.iter().filter(is_attempt).min_by_key(|it| {
            (
                it.outcome != Outcome::Accepted,
                it.outcome == Outcome::TooOld,
                it.transfer.created_at != self.transfer.created_at,
                it.sender != Some(self.caller),
            )
        })
    }

    /// The conflict with the use that matters most: one that has moved money, if any has.
    fn conflict(&self) -> FirstUse {
        let shown = self
            .uses
            .iter()
            .filter(|it| it.outcome != Outcome::DuplicateId);
        let rival = shown.min_by_key(|it| {
            (
                it.outcome != Outcome::Accepted,
                it.outcome == Outcome::TooOld,
                it.transfer.debit != self.transfer.debit,
            )
        });
        FirstUse::Conflict(rival.map(|it| (it.position, it.outcome)))
    }
}

/// The first attempt of each member of a chain.
///
/// A chain must never appear partly accepted. If only some of its members were, they were sent in a
/// different chain, and so have no attempt in this one.
fn first_attempts(chain: &[Asked]) -> Vec<Option<FirstUse>> {
    let attempts = Vec::from_iter(chain.iter().map(Asked::first_attempt));
    let is_accepted = |it: &Option<&Use>| it.is_some_and(|it| it.outcome == Outcome::Accepted);
    let was_accepted_whole = attempts.iter().all(is_accepted);
    let describe = |attempt: &Use| match attempt.outcome {
        Outcome::Accepted if !was_accepted_whole => None,
        Outcome::TooOld => Some(FirstUse::NeverRan(Some(attempt.position))),
        outcome => Some(FirstUse::Same(attempt.position, outcome)),
    };
    attempts.into_iter().map(|it| describe(it?)).collect()
}

/// What to say of each member of a chain that has been logged.
pub(super) fn logged(chain: &[Asked]) -> Vec<FirstUse> {
    if chain.iter().any(|it| it.is_in_doubt) {
        return vec![FirstUse::Unknown; chain.len()];
    }
    let explain = |(asked, attempt): (&Asked, _)| match attempt {
        Some(attempt) => attempt,
        None if asked.uses.is_empty() && asked.is_duplicate => FirstUse::Unknown,
        None if asked.uses.is_empty() => FirstUse::NeverRan(None),
        None => asked.conflict(),
    };
    chain
        .iter()
        .zip(first_attempts(chain))
        .map(explain)
        .collect()
}

/// What to say of each member of a chain that is about to be sent. The chain is safe to send if that is
/// `None` for all of them.
pub(super) fn unsent(chain: &[Asked]) -> Vec<Option<FirstUse>> {
    if chain.iter().any(|it| it.is_in_doubt) {
        return vec![Some(FirstUse::Unknown); chain.len()];
    }
    let attempts = first_attempts(chain);
    if !attempts.contains(&None) {
        return attempts;
    }
    let conflict = |asked: &Asked| {
        let transfer = &asked.transfer;
        // A post or a void shares its ID with nobody, unless it was loaded.
        let is_shared = |it: &Use| {
            it.transfer.debit == transfer.debit && transfer.kind.closes().is_none()
                || it.transfer.loaded
        };
        let mut decided = asked.uses.iter().filter(|it| it.outcome != Outcome::TooOld);
        let is_used = decided.any(|it| it.sender == Some(asked.caller) || is_shared(it));
        is_used.then(|| asked.conflict())
    };
    chain.iter().map(conflict).collect()
}

#[cfg(test)]
mod tests {
    use mendlog_ledger::{AccountId, Reference, TransferId, TransferKind};

    use super::*;

    fn asked(history: &[(bool, Outcome)]) -> Asked<'static> {
        let transfer = Transfer {
            id: TransferId(1),
            kind: TransferKind::Immediate,
            debit: AccountId(1),
            credit: AccountId(2),
            amount: 5,
            linked: false,
            created_at: None,
            named_by_date: false,
            id_checked: false,
            terms: mendlog_ledger::Terms::NONE,
            loaded: false,
            reference: Reference::EMPTY,
        };
        let uses = history
            .iter()
            .zip(1..)
            .map(|(&(is_same, outcome), at)| Use {
                position: Position(at),
                sender: Some(Caller::Operator),
                transfer,
                outcome,
                is_same,
            });
        Asked {
            caller: Caller::Operator,
            transfer,
            annex: Annex::NONE,
            last: Position(100),
            is_duplicate: false,
            uses: uses.collect(),
            is_in_doubt: false,
        }
    }

    /// An ID that an old level forgot can have run several times. A caller who was told of a refusal
    /// although money moved would pay again.
    #[test]
    fn no_history_with_a_payment_is_called_a_refusal_or_unused() {
        use Outcome::{Accepted, InsufficientFunds, TooOld};
        let kinds = [Accepted, InsufficientFunds, TooOld].map(|it| [(true, it), (false, it)]);
        let kinds = kinds.as_flattened();
        for digits in 0..6 * 6 * 6 {
            let history = [digits / 36, digits / 6 % 6, digits % 6].map(|it| kinds[it]);
            let first = |kind| {
                let nth = history.iter().position(|&it| it == kind)?;
                Some(Position(nth as u64 + 1))
            };
            let due = if let Some(at) = first((true, Accepted)) {
                FirstUse::Same(at, Accepted)
            } else if let Some(at) = first((false, Accepted)) {
                FirstUse::Conflict(Some((at, Accepted)))
            } else if let Some(at) = first((true, InsufficientFunds)) {
                FirstUse::Same(at, InsufficientFunds)
            } else if let Some(at) = first((true, TooOld)) {
                FirstUse::NeverRan(Some(at))
            } else if let Some(at) = first((false, InsufficientFunds)) {
                FirstUse::Conflict(Some((at, InsufficientFunds)))
            } else {
                FirstUse::Conflict(Some((Position(1), TooOld)))
            };
            let found = logged(&[asked(&history)]);
            assert_eq!(found, [due], "{history:?}");
        }
    }

    #[test]
    fn a_chain_is_never_partly_accepted_or_partly_known() {
        let paid = || asked(&[(true, Outcome::Accepted)]);
        let payment = (Position(1), Outcome::Accepted);
        assert_eq!(
            logged(&[paid(), asked(&[])]),
            [FirstUse::Conflict(Some(payment)), FirstUse::NeverRan(None)]
        );

        let mut unread = asked(&[]);
        unread.is_in_doubt = true;
        assert_eq!(logged(&[paid(), unread]), [FirstUse::Unknown; 2]);
    }
}
