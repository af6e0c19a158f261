//! Checks what callers were told of their transfers' first uses, against the whole log.
//!
//! It knows nothing of the ID window, the index or the archive. It asks only whether each answer is
//! true of the log, and whether the caller was entitled to it.

use mendlog_base::Position;
use mendlog_ledger::{Annex, Caller, Outcome, Request, Transfer, TransferKind};
use mendlog_state::{Entry, FirstOutcomes, FirstUse, Repeat, WriteAnswer};

use super::model::{Model, Owner, moves_money};
use super::reads::{is_sent_for, looked_up};
use super::{Guarantee, ensure};
use crate::{Coverage, Mark};

/// Checks that a write's answer explains exactly the outcomes that hide a first one.
pub(super) fn check_complete(
    request: &Request,
    receipt: &WriteAnswer,
    repeats: &[Repeat],
    coverage: &mut Coverage,
) {
    let items = request
        .operations()
        .zip(receipt.outcomes.iter())
        .enumerate();
    let hidden = items.filter(|(_, (operation, outcome))| {
        operation.as_transfer().is_some()
            && matches!(
                outcome,
                Outcome::DuplicateId | Outcome::TooOld | Outcome::IdUnverifiable
            )
    });
    ensure!(
        hidden.map(|it| it.0).eq(repeats.iter().map(|it| it.0)),
        Guarantee::Once,
        "{receipt:?} came with {repeats:?}"
    );
    for (_, first_use) in repeats {
        match first_use {
            FirstUse::Same(..) => coverage.reach(Mark::RepeatGotFirstOutcome),
            FirstUse::Conflict(_) => coverage.reach(Mark::RepeatWasConflict),
            FirstUse::NeverRan(_) => coverage.reach(Mark::RepeatNeverRan),
            FirstUse::Provisional
            | FirstUse::InDoubt(..)
            | FirstUse::Unverifiable
            | FirstUse::Unknown => {}
        }
    }
}

/// Checks the repeats of the request that was logged from position `first`.
pub(super) fn check_logged(model: &Model, log: &[Entry], first: Position, repeats: &[Repeat]) {
    for &(index, told) in repeats {
        let (before, rest) = log.split_at(first.0 as usize - 1 + index);
        let entry = &rest[0];
        let is_first =
            index == 0 || !transfer_of(&before[before.len() - 1]).is_some_and(|it| it.linked);
        let asked = Asked {
            model,
            before,
            caller: entry.sender().expect("a client sent it"),
            has_author: entry.author.is_some(),
            transfer: transfer_of(entry).expect("only transfers are explained"),
            annex: entry.annex.get(),
            follows_link: !is_first,
        };
        ensure!(
            asked.is_true(told),
            Guarantee::Once,
            "{entry:?} was told {told:?}, although its ID's uses were {:?}",
            Vec::from_iter(asked.uses())
        );
    }
}

/// Checks that the repeat of each accepted sweep, and no other, says what that moved.
pub(super) fn check_moved(model: &Model, repeats: &[Repeat], told: &mendlog_state::Moved) {
    let swept = repeats
        .iter()
        .filter_map(|&(index, first_use)| match first_use {
            FirstUse::Same(position, _) => Some((index, *model.swept.get(&position)?)),
            _ => None,
        });
    ensure!(
        *told == swept.collect(),
        Guarantee::Ledger,
        "{repeats:?} came with {told:?}"
    );
}

/// Checks an answer about transfers that have yet to be sent. `log` ends at its position.
pub(super) fn check_unsent(
    model: &Model,
    log: &[Entry],
    caller: Caller,
    question: &FirstOutcomes,
    repeats: &[Repeat],
) {
    let request = &question.request;
    let mut follows_link = false;
    let items = request
        .operations()
        .zip(request.annexed_items())
        .enumerate();
    for (index, (operation, (_, annex))) in items {
        let transfer = *operation.as_transfer().expect("it asks about transfers");
        let asked = Asked {
            model,
            before: log,
            caller,
            has_author: request.author().is_some(),
            transfer,
            annex,
            follows_link: std::mem::replace(&mut follows_link, transfer.linked),
        };
        let told = repeats.iter().find(|it| it.0 == index).map(|it| it.1);
        let is_true = match told {
            Some(FirstUse::Unknown) => !question.may_wait,
            Some(told) => asked.is_true(told) && (!told.frees_sender() || asked.is_final(told)),
            None => asked.own_uses().all(|it| !is_decided(it)),
        };
        ensure!(
            is_true,
            Guarantee::Once,
            "{caller:?} was told {told:?} of {transfer:?}, although its ID's uses were {:?}",
            Vec::from_iter(asked.uses())
        );
    }
}

/// One transfer, and the log before it.
struct Asked<'a> {
    model: &'a Model,
    before: &'a [Entry],
    caller: Caller,
    has_author: bool,
    transfer: Transfer,
    annex: Annex<'a>,
    follows_link: bool,
}

impl Asked<'_> {
    fn is_true(&self, told: FirstUse) -> bool {
        let at = |position: Position| self.uses().find(|it| it.position == position);
        let was_paid = |it: &Entry| outcome_of(it) == Outcome::Accepted;
        let is_shown = |entry: &Entry, outcome| {
            outcome_of(&looked_up(self.model, self.caller, entry)) == outcome
        };
        // The operator can repeat one bank's leg of a payment, and have paid another bank's.
        // A payment under another date has another name than a refusal under this transfer's.
        let date_named = |it: &Entry| transfer_of(it).filter(|it| it.named_by_date)?.created_at;
        let is_namesake = |paid: &Entry, refusal: &Entry| {
            let date = self.transfer.created_at;
            let is_named_so = date.is_some() && date_named(refusal) == date;
            // Once a payment that is named by its date is forgotten, its ID with another date or none is a new one.
            // That excuses only a different transfer, since the same one has more likely lost its date.
            let is_reused = paid.position < refusal.position
                && is_decided(refusal)
                && !self.is_copy(paid)
                && transfer_of(refusal).is_some_and(|it| it.created_at != date_named(paid));
            self.transfer.id.date().is_none()
                && (is_named_so || is_reused)
                && date_named(paid).is_some_and(|it| Some(it) != date)
        };
        let belies = |own: &Entry, refusal: Option<&Entry>| {
            was_paid(own)
                && refusal.is_none_or(|it| self.has_same_owner(own) && !is_namesake(own, it))
        };
        match told {
            FirstUse::Same(position, outcome) => at(position).is_some_and(|first| {
                let mut uses = self.remembered_uses();
                let hides_payment =
                    outcome != Outcome::Accepted && uses.any(|it| belies(it, Some(first)));
                self.is_same(first)
                    && is_decided(first)
                    && is_shown(first, outcome)
                    && !hides_payment
            }),
            FirstUse::Conflict(other) => {
                // A member of a chain also conflicts with itself, if it was accepted in another chain.
                let is_alone = !self.transfer.linked && !self.follows_link;
                let hides_payment = is_alone
                    && self
                        .remembered_uses()
                        .any(|it| self.is_same(it) && was_paid(it));
                let is_named_rightly = other.is_none_or(|(position, outcome)| {
                    at(position).is_some_and(|it| {
                        is_shown(it, outcome) && (!self.is_same(it) || was_paid(it) || !is_alone)
                    })
                });
                is_named_rightly && !hides_payment
            }
            FirstUse::NeverRan(attempt) => {
                let is_attempt = |it: &Entry| self.is_same(it) && outcome_of(it) == Outcome::TooOld;
                // Such an answer sends the caller to pay under a new ID, so no age excuses a miss.
                !self.own_uses().any(|it| belies(it, attempt.and_then(at)))
                    && self
                        .own_uses()
                        .all(|it| !is_decided(it) || !self.is_same(it))
                    && attempt.is_none_or(|it| at(it).is_some_and(is_attempt))
            }
            FirstUse::Provisional => !self
                .remembered_uses()
                .any(|it| self.is_same(it) && was_paid(it)),
            FirstUse::InDoubt(position, Outcome::DuplicateId)
                if matches!(self.transfer.kind, TransferKind::Post { .. })
                    && at(position).is_some_and(|it| !self.is_copy(it) && !was_paid(it)) =>
            {
                true
            }
            // The operator's duplicate can take a bank's ID without owning its own.
            FirstUse::InDoubt(position, Outcome::DuplicateId) => {
                let named = self.before.get(position.0 as usize - 1);
                named.is_some_and(|it| {
                    transfer_of(it).is_some_and(|it| it.id == self.transfer.id)
                        && outcome_of(it) == Outcome::DuplicateId
                        && (it.sender() == Some(self.caller)
                            || is_sent_for(self.model, it, self.caller))
                })
            }
            FirstUse::InDoubt(position, outcome) => {
                at(position).is_some_and(|it| is_shown(it, outcome))
            }
            FirstUse::Unverifiable | FirstUse::Unknown => true,
        }
    }

    /// Whether the ledger refuses an unsent transfer for ever. A refused post or void promises only that it moved nothing.
    fn is_final(&self, told: FirstUse) -> bool {
        let model = self.model;
        let sender = (self.caller, self.has_author);
        model.level() < mendlog_base::Level::V6
            || self.transfer.kind.closes().is_some() && matches!(told, FirstUse::Same(..))
            || model.refuses_for_ever(sender, self.transfer)
    }

    /// Whether an entry has used the ID for the owner of this transfer's.
    fn has_same_owner(&self, entry: &Entry) -> bool {
        let owner = self
            .model
            .owner_of((self.caller, self.has_author), self.transfer);
        entry.sender().map(Owner::Sender) == Some(owner)
            || self.model.took_for(owner, self.transfer.id, entry.position)
            || transfer_of(entry).is_some_and(|it| it.debit == self.transfer.debit)
    }

    /// The earlier entries with this ID that the caller is entitled to hear of.
    fn uses(&self) -> impl Iterator<Item = &Entry> {
        let owners = self.model.owners(self.transfer.id).iter();
        let entries = owners.filter_map(|it| self.before.get(it.1.0 as usize - 1));
        entries.filter(|it| {
            let debits_caller = |it: Transfer| self.model.may_see(self.caller, it.debit);
            self.caller == Caller::Operator
                || it.sender() == Some(self.caller)
                || is_sent_for(self.model, it, self.caller)
                || self.transfer.kind.closes().is_some() && self.is_copy(it)
                || transfer_of(it).is_some_and(|loaded| {
                    loaded.loaded
                        && loaded.kind.closes().is_some()
                        && self.model.may_see(self.caller, loaded.credit)
                })
                || it.sender() == Some(Caller::Operator)
                    && transfer_of(it).is_some_and(debits_caller)
        })
    }

    /// Those of [`Self::uses`] that the caller sent itself, or that another sender did for the same
    /// owner. A transfer that is named by its date is sought only under that date.
    fn own_uses(&self) -> impl Iterator<Item = &Entry> {
        let has_date = |it: Transfer| it.created_at == self.transfer.created_at;
        self.uses().filter(move |it| {
            (it.sender() == Some(self.caller) || self.is_by_other_sender(it))
                && (!self.transfer.named_by_date || transfer_of(it).is_some_and(has_date))
        })
    }

    fn is_by_other_sender(&self, entry: &Entry) -> bool {
        let transfer = self.transfer;
        let owner = self
            .model
            .owner_of((self.caller, self.has_author), transfer);
        let has_owner = entry.sender().map(Owner::Sender) == Some(owner)
            || self.model.took_for(owner, transfer.id, entry.position);
        let is_leg = |it: Transfer| it.kind.closes().is_none();
        // The model is at the end of the log, and an account has no bank until it is opened.
        let opened_at = self.model.opened_at.get(&transfer.debit);
        let was_open = opened_at.is_some_and(|it| it.0 <= self.before.len() as u64);
        was_open && has_owner && is_leg(transfer) && transfer_of(entry).is_some_and(is_leg)
    }

    /// Leaves out the uses of a random ID that may have been forgotten and used again. The ID then named
    /// a payment only together with its date.
    fn remembered_uses(&self) -> impl Iterator<Item = &Entry> {
        let last_by = |sender| self.own_uses().filter(|it| it.sender() == sender).last();
        let last_own = last_by(Some(self.caller)).map(|it| it.position);
        let last = self.own_uses().last().map(|it| it.position);
        self.own_uses().filter(move |it| {
            let date = transfer_of(it).and_then(|it| it.created_at);
            [last, last_own].contains(&Some(it.position))
                || date.is_some() && date == self.transfer.created_at
        })
    }

    /// Whether an entry is this transfer, in this chain.
    fn is_same(&self, entry: &Entry) -> bool {
        let has_link = |it: Transfer| it.loaded || it.linked == self.transfer.linked;
        self.is_copy(entry) && transfer_of(entry).is_some_and(has_link)
    }

    /// Whether an entry is this transfer, in any chain. A loaded one has only what a file can give.
    fn is_copy(&self, entry: &Entry) -> bool {
        let asked = self.transfer;
        let Some(logged) = transfer_of(entry) else {
            return false;
        };
        let redated = Transfer {
            created_at: asked.created_at,
            named_by_date: asked.named_by_date,
            id_checked: asked.id_checked,
            loaded: asked.loaded,
            linked: asked.linked,
            ..logged
        };
        if !logged.loaded {
            return redated == asked && entry.annex.get() == self.annex;
        }
        let is_hold = |kind| {
            matches!(
                kind,
                TransferKind::Hold { .. } | TransferKind::FirmHold { .. }
            )
        };
        let has_kind = asked.kind.closes() == logged.kind.closes()
            && (is_hold(asked.kind) && logged.kind != TransferKind::Funding
                || !is_hold(logged.kind) && moves_money(asked) == moves_money(logged));
        let has_amount = asked
            .terms
            .up_to
            .map_or(asked.amount == logged.amount, |it| {
                it.get() >= logged.amount
            });
        let bare = Transfer {
            kind: asked.kind,
            amount: asked.amount,
            terms: asked.terms,
            reference: asked.reference,
            ..redated
        };
        let reference = Some(self.annex.long_reference).filter(|it| !it.is_empty());
        let reference = reference.unwrap_or(asked.reference.as_str());
        has_kind && has_amount && bare == asked && entry.reference().trim() == reference.trim()
    }
}

fn transfer_of(entry: &Entry) -> Option<Transfer> {
    entry.result?.0.as_sent().as_transfer().copied()
}

fn outcome_of(entry: &Entry) -> Outcome {
    entry.result.expect("it has run").1
}

fn is_decided(entry: &Entry) -> bool {
    !matches!(outcome_of(entry), Outcome::TooOld | Outcome::DuplicateId)
}
