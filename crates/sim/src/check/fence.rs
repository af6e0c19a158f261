//! Checks that no transfer from before a restore was logged after it, unless its sender meant that,
//! that none was accepted before the marks that it must wait for, and that no new one was stopped.

use std::collections::BTreeSet;
use std::time::Duration;

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{
    AccountId, Caller, Control, Limit, Operation, Outcome, Request, Restored, Step, Transfer,
    TransferKind,
};
use mendlog_state::Entry;

use super::id_window::date_in;
use super::model::Model;
use super::{Guarantee, ensure};

/// An attempt that named no incarnation, and was told to name this one.
pub(super) struct Fenced {
    pub request: Request,
    pub incarnation: u64,
    /// When the request was first sent, if every clock has been right.
    pub sent: Option<Timestamp>,
}

/// What the log has shown of restores so far.
#[derive(Default)]
pub(super) struct FenceModel {
    /// When the operator last opened a ledger that a plan had left closed, from level 6.
    opened_at: Option<Timestamp>,
    /// The incarnation that was opened then, and each later one.
    incarnations: Vec<u64>,
    /// Where the operator did that, if it was at level 7 or above.
    waits_from: Option<Position>,
    /// The accounts that have been opened since then.
    new_accounts: BTreeSet<AccountId>,
    /// Whether a plan has kept an unproven tail or undone another, since the last such opening.
    is_doubted: bool,
    /// The incarnation of the last such opening that followed a doubt, and each later one.
    since_doubt: Vec<u64>,
    /// Every incarnation that a plan has named.
    named: BTreeSet<u64>,
}

impl FenceModel {
    /// Takes note of a plan's `Restored` entry.
    pub fn note_plan(&mut self, position: Position, restored: Restored) {
        self.incarnations.push(restored.incarnation);
        self.named
            .extend([0, restored.parent, restored.incarnation]);
        let mut is_doubted = restored.cursors.unproven > 0;
        for (abandoned, shared) in restored.cursors.abandoned {
            is_doubted |= self.named.insert(abandoned) && shared + 1 < position;
        }
        self.is_doubted |= is_doubted;
        if !self.since_doubt.is_empty() {
            self.since_doubt.push(restored.incarnation);
        }
    }

    /// Checks that the request which is about to run was not fenced needlessly in the present incarnation.
    pub fn check_was_needed(&self, fenced: &Fenced) {
        if self.incarnations.last() != Some(&fenced.incarnation) {
            return;
        }
        let is_new = |it: &Transfer| {
            let date = name_date(it);
            date > self.opened_at && date <= fenced.sent
        };
        let mut operations = fenced.request.operations();
        ensure!(
            self.opened_at.is_some() && !operations.all(|it| it.as_transfer().is_none_or(is_new)),
            Guarantee::Live,
            "{:?} was fenced, although the ledger was last opened at {:?}",
            fenced.request,
            self.opened_at
        );
    }

    /// Checks the `entries` of a request that `model` is about to run, whose attempts have `named` these
    /// incarnations.
    pub fn check(&mut self, model: &Model, entries: &[Entry], named: &[u64]) {
        entries.iter().for_each(|it| self.check_marks(model, it));
        for entry in entries {
            match entry.result {
                Some((Operation::Control(Control::Open { incarnation }), Outcome::Accepted))
                    if model.is_closed() && model.level() >= Level::V6 =>
                {
                    self.opened_at = Some(entry.time);
                    self.incarnations = vec![incarnation];
                    if model.level() >= Level::V7 {
                        self.waits_from = Some(entry.position);
                        self.new_accounts.clear();
                        if std::mem::take(&mut self.is_doubted) {
                            self.since_doubt = vec![incarnation];
                        }
                    }
                }
                Some((Operation::Account(account), Outcome::Accepted)) => {
                    self.new_accounts.insert(account.id);
                }
                // The fence lets a transfer through that cannot be paid.
                Some((_, Outcome::DuplicateId | Outcome::TooOld)) => {}
                Some((Operation::Transfer(transfer), Outcome::IdUnverifiable))
                    if model.window.is_before(transfer) => {}
                // The model checks that no restored ledger accepts one.
                _ if super::reads::is_loaded(entry) => {}
                // While the ledger is closed, only a plan logs transfers.
                Some((Operation::Transfer(transfer), _)) if !model.is_closed() => {
                    let is_alone = entry
                        .author
                        .as_ref()
                        .is_none_or(|it| it.step == Step::Alone);
                    let Some(opened_at) = self.opened_at.filter(|_| is_alone) else {
                        return;
                    };
                    let is_meant = match name_date(&transfer) {
                        Some(date) => date + Duration::from_millis(1) > opened_at,
                        None => {
                            let sender = entry.sender().unwrap_or(Caller::Operator);
                            is_marked(model, sender, &self.incarnations)
                        }
                    };
                    ensure!(
                        is_meant || named.iter().any(|it| self.incarnations.contains(it)),
                        Guarantee::Once,
                        "{entry:?} passed the fence of a restore that was opened at {opened_at:?}"
                    );
                }
                _ => {}
            }
        }
    }

    /// Checks that an accepted transfer had the marks of the operator and of the debited bank, if it needs them.
    fn check_marks(&self, model: &Model, entry: &Entry) {
        let (Some((Operation::Transfer(transfer), Outcome::Accepted)), Some(opening)) =
            (entry.result, self.waits_from)
        else {
            return;
        };
        let Some(bank) = model.bank_of(transfer.debit) else {
            return;
        };
        let senders = [Caller::Operator, Caller::Bank(bank)];
        let is_new = |date| Some(date + Duration::from_millis(1)) > self.opened_at;
        let incarnations = match transfer.kind {
            TransferKind::Void { .. } | TransferKind::Expire { .. } | TransferKind::Note => return,
            TransferKind::Post { hold } => {
                let mut placed = senders.iter().filter_map(|&it| model.open_hold(it, hold));
                match placed.next().is_some_and(|it| it < opening) && placed.all(|it| it < opening)
                {
                    true => &self.incarnations,
                    false => return,
                }
            }
            _ if !name_date(&transfer).is_some_and(is_new) => &self.incarnations,
            _ if self.since_doubt.is_empty() => return,
            _ => &self.since_doubt,
        };
        // The account may have been opened while the operator's transfer was on its way to the primary.
        let may_be_unknown =
            entry.sender() == Some(Caller::Operator) && self.new_accounts.contains(&transfer.debit);
        let mut needed = senders.iter().take(if may_be_unknown { 1 } else { 2 });
        ensure!(
            needed.all(|&it| is_marked(model, it, incarnations)),
            Guarantee::Once,
            "{entry:?} did not wait for the marks of the operator and {bank:?}"
        );
    }
}

fn is_marked(model: &Model, sender: Caller, incarnations: &[u64]) -> bool {
    let own = &model.limits(sender, None)[0].limits;
    own.iter()
        .any(|it| it.limit == Limit::Reconciled && it.is_set && incarnations.contains(&it.value))
}

/// The date that is part of a transfer's name, if it has one.
fn name_date(transfer: &Transfer) -> Option<Timestamp> {
    date_in(transfer.id).or(transfer.created_at.filter(|_| transfer.named_by_date))
}
