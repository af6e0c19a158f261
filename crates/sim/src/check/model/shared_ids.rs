//! The reference model's version of the IDs that the operator uses for banks, over TLS.
//!
//! Such a transfer has the same owner as the debited bank's own. An account that is not open is its own owner.

use std::collections::{BTreeMap, BTreeSet};

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{AccountId, Caller, Outcome, Transfer, TransferId};

use super::Model;
use crate::check::id_window::date_in;

/// A caller, and whether its request has an author, as the operator's do over TLS.
pub(crate) type Sender = (Caller, bool);

/// Whose IDs decide whether a transfer is a repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owner {
    Sender(Caller),
    Account(AccountId),
}

/// An entry of the operator's that has taken an ID for another owner.
#[derive(Clone, Copy)]
struct SharedUse {
    owner: Owner,
    position: Position,
    level: Level,
}

#[derive(Default)]
pub(super) struct SharedIdsModel {
    /// Every ID that the operator has sent for another owner, with the entries that took it.
    uses: BTreeMap<TransferId, Vec<SharedUse>>,
    /// The entries that keep their IDs for good among one owner's, although they are no undated first use.
    pub lasting: BTreeSet<(Owner, Position)>,
    /// The first entry with which the operator may have repeated each bank's ID.
    repeats: BTreeMap<(Caller, TransferId), Position>,
}

impl Model {
    /// The owner of a transfer's ID, if it is sent now.
    pub(crate) fn owner_of(&self, (caller, has_author): Sender, transfer: Transfer) -> Owner {
        let is_shared = caller == Caller::Operator
            && has_author
            && transfer.kind.closes().is_none()
            && self.level() >= Level::V5;
        match self.account(transfer.debit) {
            _ if !is_shared => Owner::Sender(caller),
            Some(state) => Owner::Sender(Caller::Bank(state.account.bank)),
            None => Owner::Account(transfer.debit),
        }
    }

    /// Whether the operator has sent `id` for another owner, and more than one entry has taken it.
    pub(crate) fn is_contested(&self, id: TransferId) -> bool {
        let Some(shared) = self.shared.uses.get(&id) else {
            return false;
        };
        let own = self.owners(id).iter().map(|it| it.1);
        BTreeSet::from_iter(own.chain(shared.iter().map(|it| it.position))).len() > 1
    }

    /// Whether the entry at `position` has taken `id` for `owner`, although the operator sent it.
    pub(crate) fn took_for(&self, owner: Owner, id: TransferId, position: Position) -> bool {
        let mut uses = self.shared.uses.get(&id).into_iter().flatten();
        uses.any(|it| (it.owner, it.position) == (owner, position))
    }

    /// The entries that have `id` among the IDs of `owner` now.
    pub(crate) fn uses_among(
        &self,
        owner: Owner,
        id: TransferId,
    ) -> impl Iterator<Item = Position> {
        let own = self.owners(id).iter();
        let own = own.filter(move |it| Owner::Sender(it.0) == owner);
        let own = own.filter(|it| !self.loading.later_legs.contains(&it.1));
        let shared = self.shared.uses.get(&id).into_iter().flatten();
        let shared = shared.filter(move |it| it.owner == owner);
        let all = own.map(|it| it.1).chain(shared.map(|it| it.position));
        all.filter(move |&at| at > self.window.horizon.position || self.lasts(owner, id, at))
    }

    /// Whether the entry at `position` has `id` for good among the IDs of `owner`.
    pub(super) fn lasts(&self, owner: Owner, id: TransferId, position: Position) -> bool {
        self.keeps(id, position) || self.shared.lasting.contains(&(owner, position))
    }

    /// The owner whose IDs refuse a transfer besides its own owner's, because its account was once not open.
    pub(super) fn former_owner(&self, sender: Sender, transfer: Transfer) -> Option<Owner> {
        let bank = Caller::Bank(self.account(transfer.debit)?.account.bank);
        let is_checked = self.owner_of(sender, transfer) == Owner::Sender(bank)
            && transfer.kind.closes().is_none()
            && (sender.0 == bank || self.level() >= Level::V6);
        is_checked.then_some(Owner::Account(transfer.debit))
    }

    /// The use of a transfer's ID that refuses it, although that is not among its sender's own IDs.
    /// The position is 0 if that is a spent name.
    pub(super) fn shared_use(&self, sender: Sender, transfer: Transfer) -> Option<Position> {
        let id = transfer.id;
        let of_owner = match self.owner_of(sender, transfer) {
            Owner::Sender(own) if own == sender.0 => None,
            owner @ Owner::Sender(bank) => self
                .open_hold(bank, id)
                .or(self.uses_among(owner, id).next())
                .or(self.is_spent(bank, transfer).then_some(Position(0))),
            owner => self.uses_among(owner, id).next(),
        };
        of_owner.or_else(|| {
            self.uses_among(self.former_owner(sender, transfer)?, id)
                .next()
        })
    }

    /// Records a transfer that only a [shared use](Self::shared_use) refuses. It is its own sender's first use.
    pub(super) fn lose(
        &mut self,
        sender: Sender,
        transfer: Transfer,
        (position, time): (Position, Timestamp),
    ) {
        let is_undated = self.is_undated(sender, transfer, time);
        let lasts = match sender.0 {
            Caller::Operator => {
                self.level() < Level::V6 && self.account(transfer.debit).is_some() && is_undated
            }
            Caller::Bank(_) => date_in(transfer.id).is_none() || is_undated,
        };
        let lasting = lasts.then_some((Owner::Sender(sender.0), position));
        self.shared.lasting.extend(lasting);
        self.window.rely_on(position, time);
        let date = self.window.refusing_date(transfer, time, true);
        // The horizon reaches a date no later for this entry than for the earlier one that refused it.
        let first_use = self.shared_use(sender, transfer);
        let is_covered = |date| first_use.is_some_and(|at| self.window.will_refuse(at, date));
        if let Some(date) = date.filter(|&it| self.level() >= Level::V6 || is_covered(it)) {
            self.window.rely_on(position, date);
        }
        let owners = self.owners.entry(transfer.id).or_default();
        owners.push((sender.0, position));
    }

    /// Takes the ID of the operator's transfer for its owner. `refusal` is what its ID and dates have earned it.
    pub(super) fn share(
        &mut self,
        sender: Sender,
        transfer: Transfer,
        (position, time): (Position, Timestamp),
        (first_use, refusal): (Option<Position>, Option<Outcome>),
    ) {
        let id = transfer.id;
        let owner = self.owner_of(sender, transfer);
        if owner == Owner::Sender(sender.0) {
            return;
        }
        self.shared.uses.entry(id).or_default();
        if refusal.is_some_and(Outcome::leaves_id_unused) {
            return;
        }
        let is_duplicate = refusal == Some(Outcome::DuplicateId);
        let is_level_6 = self.level() >= Level::V6;
        match owner {
            Owner::Account(_) if is_level_6 => {
                let in_use = Vec::from_iter(self.uses_among(owner, id));
                let mut uses = self.shared.uses[&id].iter();
                if !uses.any(|it| {
                    it.level >= Level::V6 && it.owner == owner && in_use.contains(&it.position)
                }) {
                    let date = self.window.refusing_date(transfer, time, false);
                    self.take_for(owner, id, position, date);
                }
            }
            _ if is_duplicate => {}
            _ => self.note_use(owner, id, position),
        }
        if let Owner::Sender(bank) = owner {
            let is_old = self.window.is_before(transfer);
            let own_use = self.uses_among(Owner::Sender(sender.0), id).next();
            let may_repeat = match first_use {
                Some(_) => first_use != own_use || is_old && is_level_6,
                None => is_duplicate || is_old,
            };
            if may_repeat {
                self.shared.repeats.entry((bank, id)).or_insert(position);
            }
        }
    }

    /// Has the operator's entry take `id` for `owner`, until the horizon passes `date`, or else for good.
    pub(super) fn take_for(
        &mut self,
        owner: Owner,
        id: TransferId,
        position: Position,
        date: Option<Timestamp>,
    ) {
        self.note_use(owner, id, position);
        match date {
            Some(date) => self.window.rely_on(position, date),
            None => _ = self.shared.lasting.insert((owner, position)),
        }
    }

    fn note_use(&mut self, owner: Owner, id: TransferId, position: Position) {
        let level = self.level();
        let uses = self.shared.uses.entry(id).or_default();
        uses.push(SharedUse {
            owner,
            position,
            level,
        });
    }

    /// Whether the operator owns `id`, and may have used it for `bank` without taking it for that bank.
    pub(super) fn is_unshared(&self, bank: Caller, id: TransferId) -> bool {
        let through = self.old_ids.unshared_through;
        let is_keyed = |at: Position| !self.window.carried_holds.contains(&at);
        let own = self.owners(id).iter().map(|it| Owner::Sender(it.0));
        let shared = self.shared.uses.get(&id).into_iter().flatten();
        let mut banks = Vec::from_iter(own.chain(shared.map(|it| it.owner)));
        banks.retain(|it| matches!(it, Owner::Sender(Caller::Bank(_))));
        let follows_bank = |at| {
            let mut uses = banks.iter().flat_map(|&it| self.uses_among(it, id));
            uses.any(|it| it <= at && is_keyed(it))
        };
        let repeat = self.shared.repeats.get(&(bank, id));
        let was_repeated = repeat.is_some_and(|&it| it <= through);
        self.uses_among(Owner::Sender(Caller::Operator), id)
            .any(|at| {
                at <= through && (at < self.window.carried.end || was_repeated || !follows_bank(at))
            })
    }
}
