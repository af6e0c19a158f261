//! The model's rules for transfer IDs: which are taken, which are kept for good, and the limits on those.

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{Caller, Limit, Operation, Outcome, Transfer, TransferId};

use super::{Model, Owner, Sender, bank_of, is_imported_line};
use crate::check::id_window::date_in;

impl Model {
    /// Judges a transfer's ID and dates, and returns the refusal that they earn, if any. Records the
    /// entry if it comes to own the ID. The nil ID, which expiries have, is never recorded.
    pub(super) fn claim(
        &mut self,
        sender @ (caller, _): (Caller, bool),
        transfer: Transfer,
        (position, time): (Position, Timestamp),
        refuses_undated: bool,
    ) -> Option<Outcome> {
        if transfer.id == TransferId::NIL {
            return None;
        }
        if self.is_taken(caller, transfer) {
            // One that loses to the operator is still its own sender's first use of the ID.
            if self
                .uses_among(Owner::Sender(caller), transfer.id)
                .next()
                .is_none()
                && !self.is_spent(caller, transfer)
            {
                self.owners
                    .entry(transfer.id)
                    .or_default()
                    .push((caller, position));
            }
            return Some(Outcome::DuplicateId);
        }
        let is_too_old = self.window.is_too_old(transfer, time, self.level())
            && (!self.is_closed() || self.window.is_before(transfer));
        let is_level_5 = self.level() >= Level::V5;
        if is_level_5 || !is_too_old && self.level() >= Level::V4 {
            let by_date = !is_level_5 || self.names_by_date(sender, transfer);
            let is_before_window = transfer
                .created_at
                .is_some_and(|it| it <= self.window.horizon.time);
            match self.window.refusing_date(transfer, time, by_date) {
                Some(date) => {
                    self.window.rely_on(position, date.max(time));
                    if date_in(transfer.id).is_none() {
                        self.forgettable
                            .extend((self.level() < Level::V6).then_some(position));
                        self.old_ids.note_forgettable(self.level(), caller, time);
                    }
                }
                None if is_before_window && (refuses_undated || by_date) => {
                    self.forgettable
                        .extend((self.level() < Level::V6).then_some(position));
                    self.old_ids.note_forgettable(self.level(), caller, time)
                }
                None if refuses_undated => return Some(Outcome::TooManyUndatedIds),
                None => {
                    self.kept.insert(position, caller);
                    let is_line = is_imported_line(&transfer) && self.level() < Level::V7;
                    *self.imported.entry(caller).or_default() += u64::from(is_line);
                }
            }
        }
        let owners = self.owners.entry(transfer.id).or_default();
        owners.push((caller, position));
        is_too_old.then_some(Outcome::TooOld)
    }

    /// Whether an earlier use among its sender's own IDs makes a transfer a duplicate.
    pub(super) fn is_taken(&self, caller: Caller, transfer: Transfer) -> bool {
        let uses = |sender| self.uses_among(Owner::Sender(sender), transfer.id);
        self.is_spent(caller, transfer)
            || uses(caller).next().is_some()
            || self.level() < Level::V6
                && transfer.kind.closes().is_none()
                && uses(Caller::Operator).any(|at| at < self.window.carried.end)
    }

    /// Whether no date will refuse a repeat of a transfer that is logged at `time`.
    pub(super) fn is_undated(&self, sender: Sender, transfer: Transfer, time: Timestamp) -> bool {
        let by_date = self.names_by_date(sender, transfer);
        transfer.id != TransferId::NIL
            && !self.window.is_before(transfer)
            && self.window.refusing_date(transfer, time, by_date).is_none()
    }

    /// Whether a duplicate has spent a transfer's date among the IDs of `owner`, or its random ID by itself.
    pub(super) fn is_spent(&self, owner: Caller, transfer: Transfer) -> bool {
        let id = transfer.id;
        let date = date_in(id).or(transfer.created_at);
        let is_spent = |name| self.spent.contains(&(owner, id, name));
        let is_recent = date > Some(self.window.horizon.time);
        is_spent(None) && (is_recent || !transfer.named_by_date) || is_recent && is_spent(date)
    }

    /// Has a duplicate spend its name among its owner's IDs, once its request has run.
    pub(super) fn spend(
        &mut self,
        sender: Sender,
        transfer: Transfer,
        (position, time): (Position, Timestamp),
    ) {
        let (caller, id) = (sender.0, transfer.id);
        let owner @ Owner::Sender(among) = self.owner_of(sender, transfer) else {
            return;
        };
        let first_use = self.uses_among(owner, id).find(|&it| it <= position);
        let is_settled = match first_use {
            Some(at) => self.lasts(owner, id, at),
            None => self.is_spent(among, transfer),
        };
        let name = date_in(id).or(transfer.created_at.filter(|_| transfer.named_by_date));
        let horizon = self.window.horizon;
        let is_too_old = horizon.epochs > 0 && name.is_some_and(|it| it <= horizon.time);
        if is_settled || is_too_old || self.spent.contains(&(among, id, name)) {
            return;
        }
        let refusing_date = name.filter(|&it| it <= self.window.latest_date(time));
        match refusing_date {
            Some(date) => self.window.rely_on(position, date),
            None if !self.is_closed() && self.would_pass_limit(caller, 1, 0) => return,
            None if first_use.is_none() && among == caller => {
                _ = self.kept.insert(position, caller)
            }
            None => _ = self.spent_for_good.insert(position, caller),
        }
        // With no first use among its owner's IDs, the duplicate takes the ID itself.
        match first_use {
            Some(_) => _ = self.spent.insert((among, id, name)),
            None if among == caller => self.owners.entry(id).or_default().push((caller, position)),
            None => self.take_for(owner, id, position, refusing_date),
        }
    }

    /// Whether a transfer would be a duplicate or too old, however far the ID window moved from here.
    /// Only its owner's IDs count, so the answer is the same for a bank and for the operator in its place.
    pub(crate) fn refuses_for_ever(&self, sender: Sender, transfer: Transfer) -> bool {
        let id = transfer.id;
        let date = date_in(id).into_iter().chain(transfer.created_at).min();
        let refuses = |owner, at| {
            self.lasts(owner, id, at) || date.is_some_and(|it| self.window.will_refuse(at, it))
        };
        let owner = self.owner_of(sender, transfer);
        let mut owners = self
            .former_owner(sender, transfer)
            .into_iter()
            .chain([owner]);
        let operator = Owner::Sender(Caller::Operator);
        let mut carried = self.uses_among(operator, id);
        self.window.is_before(transfer)
            || matches!(owner, Owner::Sender(it) if self.is_spent(it, transfer))
            || owners.any(|owner| self.uses_among(owner, id).any(|at| refuses(owner, at)))
            || carried.any(|at| at < self.window.carried.end && refuses(operator, at))
    }

    /// Whether the ledger was at level 6 when it logged the entry at `position`.
    pub(crate) fn was_at_level_6(&self, position: Position) -> bool {
        self.level() >= Level::V6 && self.old_ids.raised_at < Some(position)
    }

    /// Whether a level below 6 gave the answer at `position`, and lets the window forget that ID's owner
    /// without its sender having asked for that.
    pub(crate) fn was_forgotten_by_older_rules(&self, id: TransferId, position: Position) -> bool {
        let mut owners = self.owners(id).iter();
        self.old_ids.raised_at.is_none_or(|it| position < it)
            && owners.any(|it| it.1 <= position && self.forgettable.contains(&it.1))
    }

    /// Whether a lower level may have forgotten a use of a transfer's ID, if that is undated.
    pub(super) fn may_have_forgotten(
        &self,
        (caller, has_author): (Caller, bool),
        transfer: Transfer,
    ) -> bool {
        let debited = self.account(transfer.debit).map(|it| it.account.bank);
        let sent_for = debited.filter(|_| has_author && transfer.kind.closes().is_none());
        let senders = [sent_for.map_or(caller, Caller::Bank), Caller::Operator];
        self.money.limit(bank_of(caller), Limit::UnverifiableIds) == 0
            && self
                .old_ids
                .may_have_forgotten(senders, self.window.horizon)
    }

    /// Whether a sender has no room for the undated IDs of a request.
    pub(super) fn is_at_limit(
        &self,
        sender @ (caller, _): (Caller, bool),
        operations: &[Operation],
        time: Timestamp,
    ) -> bool {
        let limit = |limit| self.money.limit(bank_of(caller), limit);
        if self.level() < Level::V6 {
            return self.window.bounds_undated
                && self.undated_ids(caller) >= limit(Limit::UndatedIds);
        }
        let would_be_kept = |it: &&Transfer| {
            let by_date = self.names_by_date(sender, **it);
            it.id != TransferId::NIL
                && self.window.refusing_date(**it, time, by_date).is_none()
                && !(by_date && self.window.is_before(**it))
        };
        let transfers = operations.iter().filter_map(Operation::as_transfer);
        let new = Vec::from_iter(transfers.filter(would_be_kept));
        let is_discounted = |it: &&&Transfer| is_imported_line(it) && self.level() < Level::V7;
        let lines = new.iter().filter(is_discounted).count();
        self.would_pass_limit(caller, new.len() as u64, lines as u64)
    }

    /// Whether `added` more undated IDs, of which `lines` are an import's, are too many from level 6.
    fn would_pass_limit(&self, caller: Caller, added: u64, lines: u64) -> bool {
        let limit = |limit| self.money.limit(bank_of(caller), limit);
        let total = (self.kept.len() + self.spent_for_good.len()) as u64 + added;
        // Counting the caller's own takes long, and cannot matter while all callers' together fit.
        let lowest = limit(Limit::UndatedIds).min(limit(Limit::TotalUndatedIds));
        if total <= lowest {
            return false;
        }
        let own = added + self.kept_by(caller);
        let lines = lines + self.imported.get(&caller).unwrap_or(&0);
        own - lines + lines.div_ceil(100) > limit(Limit::UndatedIds)
            || total > limit(Limit::TotalUndatedIds) && own > limit(Limit::ReservedUndatedIds)
    }

    /// Whether a transfer is named by its date. At level 5 the operator had to choose that for
    /// everyone who could repeat it.
    fn names_by_date(&self, (caller, has_author): (Caller, bool), transfer: Transfer) -> bool {
        if self.level() >= Level::V6 {
            return transfer.named_by_date && date_in(transfer.id).is_none();
        }
        let has_choice = |bank| self.money.setting(bank, Limit::IdWithDate) == Some(1);
        let debited = self.account(transfer.debit).map(|it| it.account.bank);
        let is_shared = has_author && transfer.kind.closes().is_none();
        match caller {
            Caller::Bank(bank) => has_choice(Some(bank)),
            Caller::Operator => {
                has_choice(None) && (!is_shared || debited.is_some() && has_choice(debited))
            }
        }
    }

    /// Whether the entry at `position`, which came to own `id`, still does after the ID window.
    pub(crate) fn keeps(&self, id: TransferId, position: Position) -> bool {
        self.kept.contains_key(&position)
            || self.loading.accepted.contains(&position)
            || self.window.carries(id, position)
    }

    /// How many IDs and names a sender keeps for good.
    fn kept_by(&self, sender: Caller) -> u64 {
        let senders = self.kept.values().chain(self.spent_for_good.values());
        senders.filter(|&&it| it == sender).count() as u64
    }

    pub(super) fn undated_ids(&self, sender: Caller) -> u64 {
        let all = self.kept_by(sender);
        let imported = self.imported.get(&sender).copied().unwrap_or(0);
        all - imported + imported.div_ceil(100)
    }
}
