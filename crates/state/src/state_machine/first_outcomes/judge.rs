//! Compares transfers with the earlier uses of their IDs. It reads nothing.

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{Annex, Caller, IdOwner, Outcome, Terms, Transfer, TransferKind};

use crate::{Entry, FirstUse};

/// An entry that used a transfer's ID, as the caller may see it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Use {
    pub position: Position,
    pub time: Timestamp,
    pub sender: Option<Caller>,
    pub transfer: Transfer,
    pub outcome: Outcome,
    /// Whether it is the same transfer as the one asked about, apart from its date and its chain.
    pub is_same: bool,
    /// Whether its ID has the same owner. The operator's use may be another bank's leg of a payment.
    pub has_same_owner: bool,
}

impl Use {
    /// Whether it was neither too old nor a duplicate. Those outcomes say nothing about the uses before it.
    fn is_decided(&self) -> bool {
        !matches!(self.outcome, Outcome::TooOld | Outcome::DuplicateId)
    }

    /// Whether `holder`, the last entry that took the ID, shows that the ledger had forgotten this use. A bank's entry
    /// does not show that of the operator's payment at or before `unshared_through`, which may not have taken its ID.
    fn has_yielded_to(&self, holder: Option<Use>, unshared_through: Position) -> bool {
        let is_operators = |it: &Use| it.sender == Some(Caller::Operator);
        let is_unshared = is_operators(self) && self.position <= unshared_through;
        holder.is_some_and(|holder| {
            let may_stand_beside = is_unshared && self.is_payment() && !is_operators(&holder);
            self.position < holder.position && !may_stand_beside
        })
    }

    /// Whether it has paid the transfer that is asked about, perhaps in another chain.
    pub fn is_payment(&self) -> bool {
        self.is_same && self.outcome == Outcome::Accepted
    }
}

/// A transfer that is asked about, and the uses of its ID that have been found.
pub(super) struct Asked<'a> {
    pub caller: Caller,
    pub transfer: Transfer,
    pub annex: Annex<'a>,
    /// Whose IDs decide whether it is a repeat.
    pub owner: IdOwner,
    /// Later entries are no earlier use.
    pub last: Position,
    /// Its own outcome, if it has been logged.
    pub outcome: Option<Outcome>,
    /// In the order of the log.
    pub uses: Vec<Use>,
    /// Whether some history that could have another use has not been read.
    pub is_in_doubt: bool,
}

impl Asked<'_> {
    /// Whether the ledger has said that its ID is in use.
    pub fn is_duplicate(&self) -> bool {
        self.outcome == Some(Outcome::DuplicateId)
    }

    /// Whether `entry` is this transfer, in all but its date, its chain and the bytes of its attachment.
    pub fn resembles(&self, entry: &Entry) -> bool {
        let Some(other) = entry.result.and_then(|it| it.0.as_transfer().copied()) else {
            return false;
        };
        if other.loaded {
            return self.was_loaded_as(&other, entry.reference());
        }
        let redated = Transfer {
            created_at: self.transfer.created_at,
            named_by_date: self.transfer.named_by_date,
            id_checked: self.transfer.id_checked,
            loaded: self.transfer.loaded,
            linked: self.transfer.linked,
            ..other.as_sent()
        };
        redated == self.transfer
            && entry.annex.get().long_reference == self.annex.long_reference
            && entry.attachment().len() + entry.annex.omitted() == self.annex.attachment.len()
    }

    /// Whether this transfer would have been loaded as `loaded`. A file has no links, attachments, terms or
    /// returns. It has a hold's deadline but not its timeout, and may have a posted hold as one payment.
    fn was_loaded_as(&self, loaded: &Transfer, reference: &str) -> bool {
        use TransferKind::{FirmHold, Funding, Hold, Immediate, Return, Void};
        let sent = &self.transfer;
        let has_kind = match (sent.kind, loaded.kind) {
            (Hold { .. } | FirmHold { .. }, Hold { .. } | FirmHold { .. } | Immediate) => true,
            (Return { .. }, Immediate) | (Immediate | Funding, Immediate | Funding) => true,
            (Void { hold, .. }, Void { hold: voided, .. }) => hold == voided,
            (sent, loaded) => sent == loaded,
        };
        let has_amount = match sent.terms {
            Terms {
                up_to: Some(most), ..
            } => loaded.amount <= most.get(),
            Terms { .. } => loaded.amount == sent.amount,
        };
        let own_reference = match self.annex.long_reference {
            "" => sent.reference.as_str(),
            long => long,
        };
        (sent.id, sent.debit, sent.credit) == (loaded.id, loaded.debit, loaded.credit)
            && has_kind
            && has_amount
            // `import` trims its references, and so did release 0.6.0's `load`.
            && own_reference.trim() == reference.trim()
    }

    /// Records an entry with the transfer's ID. If it resembles the transfer, it must have its attachment.
    pub fn add(&mut self, entry: &Entry, has_same_owner: bool) {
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
        match place {
            Ok(nth) => self.uses[nth].has_same_owner |= has_same_owner,
            Err(nth) if is_earlier => {
                let has_attachment = transfer.loaded || entry.attachment() == self.annex.attachment;
                let found = Use {
                    position: entry.position,
                    time: entry.time,
                    sender: entry.sender(),
                    transfer,
                    outcome: *outcome,
                    is_same: self.resembles(entry) && has_attachment,
                    has_same_owner,
                };
                self.uses.insert(nth, found);
            }
            Err(_) => {}
        }
    }

    /// Whether `entry` has another name, once the ID window has forgotten it. That is so if each is named
    /// by its date, and the dates differ. If it resembles this transfer, the date is more likely wrong.
    pub fn is_namesake(&self, entry: &Entry) -> bool {
        let other = entry.result.and_then(|it| it.0.as_transfer().copied());
        self.transfer.named_by_date && other.is_some_and(|it| !self.has_name_of(&it))
    }

    /// Whether this transfer has the name of an earlier one with its ID and its owner. A date is part of that name only
    /// if the earlier one is named by it, and has none in its ID.
    pub fn has_name_of(&self, earlier: &Transfer) -> bool {
        !earlier.named_by_date
            || earlier.id.date().is_some()
            || earlier.created_at == self.transfer.created_at
    }

    /// Drops the uses that must not decide the answer. How many of those a search meets depends on where the ID
    /// window is, and a retry must get the same answer.
    pub fn drop_superseded(&mut self, unshared_through: Position) {
        // What the operator sent for another bank matters only if nothing else explains the refusal.
        let is_logged = self.outcome.is_some();
        let is_owners = |it: &Use| {
            it.has_same_owner && (it.is_decided() || is_logged && it.outcome == Outcome::TooOld)
        };
        if self.uses.iter().any(is_owners) {
            self.uses.retain(|it| it.has_same_owner);
        }
        let uses = std::mem::take(&mut self.uses);
        let has_name = |it: &Use| self.has_name_of(&it.transfer);
        let is_own_attempt = |it: &Use| {
            it.is_payment() || it.is_same && it.is_decided() && it.transfer.named_by_date
        };
        let has_own_attempt = uses.iter().any(|it| is_own_attempt(it) && has_name(it));
        // The ledger had forgotten every other name before this entry could take the ID.
        let holder = uses.iter().rfind(|it| it.is_decided() && is_logged);
        let holder = holder.copied();
        let counts = |it: &Use| {
            has_name(it) || !has_own_attempt && !it.has_yielded_to(holder, unshared_through)
        };
        self.uses = uses.into_iter().filter(counts).collect();
    }

    /// Drops the uses under other names from before the last entry that took the ID.
    pub fn drop_before_holder(&mut self, unshared_through: Position) {
        let mut uses = std::mem::take(&mut self.uses);
        let holder = uses.iter().rfind(|it| it.outcome != Outcome::DuplicateId);
        let holder = holder.copied();
        uses.retain(|it| {
            self.has_name_of(&it.transfer) || !it.has_yielded_to(holder, unshared_through)
        });
        self.uses = uses;
    }

    /// Whether any transfer was accepted under this one's name.
    pub fn has_paid_name(&self) -> bool {
        let mut uses = self.decided();
        uses.any(|it| it.outcome == Outcome::Accepted && self.has_name_of(&it.transfer))
    }

    /// What this transfer moved, if it is a sweep and `first_use` says that it was accepted.
    pub fn moved_by(&self, first_use: FirstUse) -> Option<u64> {
        let FirstUse::Same(position, Outcome::Accepted) = first_use else {
            return None;
        };
        let first = self.uses.iter().find(|it| it.position == position)?;
        self.transfer.is_sweep().then_some(first.transfer.amount)
    }

    /// Whether the same transfer was accepted, in any chain.
    pub fn was_paid(&self) -> bool {
        self.uses.iter().any(Use::is_payment)
    }

    /// The owner's uses that say what became of the ID.
    pub fn decided(&self) -> impl Iterator<Item = &Use> {
        self.uses
            .iter()
            .filter(|it| it.has_same_owner && it.is_decided())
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
        let has_moved_money = self.decided().any(|it| it.outcome == Outcome::Accepted);
        // A chain is loaded without its links.
        let has_link = |it: &Use| it.transfer.loaded || it.transfer.linked == self.transfer.linked;
        let is_attempt = |it: &&Use| match it.outcome {
            Outcome::Accepted => it.is_same && has_link(it),
            Outcome::DuplicateId => false,
            _ => it.is_same && has_link(it) && !has_moved_money,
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

    /// The use that matters most: one that has moved money, if any has.
    pub fn rival(&self) -> Option<&Use> {
        let uses = self.uses.iter();
        let shown = uses.filter(|it| it.outcome != Outcome::DuplicateId);
        shown.min_by_key(|it| {
            (
                !it.is_payment(),
                it.outcome != Outcome::Accepted,
                it.outcome == Outcome::TooOld,
            )
        })
    }

    fn conflict(&self) -> FirstUse {
        FirstUse::Conflict(self.rival().map(|it| (it.position, it.outcome)))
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
        // The operator's own key can be that of a duplicate for another bank, which no look-up shows.
        None if asked.is_duplicate() && asked.caller == Caller::Operator => asked.conflict(),
        None if asked.uses.is_empty() && asked.is_duplicate() => FirstUse::Unknown,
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
        let mut decided = asked.uses.iter().filter(|it| it.outcome != Outcome::TooOld);
        let is_used = decided.any(|it| it.has_same_owner || it.sender == Some(asked.caller));
        is_used.then(|| asked.conflict())
    };
    chain.iter().map(conflict).collect()
}

#[cfg(test)]
mod tests {
    use mendlog_ledger::{AccountId, Reference, TransferId};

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
            terms: Terms::NONE,
            loaded: false,
            reference: Reference::EMPTY,
        };
        let uses = history
            .iter()
            .zip(1..)
            .map(|(&(is_same, outcome), at)| Use {
                position: Position(at),
                time: Timestamp(at),
                sender: Some(Caller::Operator),
                transfer,
                outcome,
                is_same,
                has_same_owner: true,
            });
        Asked {
            caller: Caller::Operator,
            transfer,
            annex: Annex::NONE,
            owner: IdOwner::Sender(Caller::Operator),
            last: Position(100),
            outcome: None,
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
