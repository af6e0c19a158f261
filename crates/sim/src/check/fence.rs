//! Checks that no transfer from before a restore was logged after it, unless its sender meant that,
//! and that no new one was stopped.

use std::time::Duration;

use mendlog_base::{Level, Timestamp};
use mendlog_ledger::{Caller, Control, Limit, Operation, Outcome, Request, Step, Transfer};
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
}

impl FenceModel {
    /// Takes note of a plan's `Restored` entry.
    pub fn note_plan(&mut self, incarnation: u64) {
        self.incarnations.push(incarnation);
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
        for entry in entries {
            match entry.result {
                Some((Operation::Control(Control::Open { incarnation }), Outcome::Accepted))
                    if model.is_closed() && model.level() >= Level::V6 =>
                {
                    self.opened_at = Some(entry.time);
                    self.incarnations = vec![incarnation];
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
                        None => self.has_reconciled(model, entry),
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

    fn has_reconciled(&self, model: &Model, entry: &Entry) -> bool {
        let sender = entry.sender().unwrap_or(Caller::Operator);
        let own = &model.limits(sender, None)[0].limits;
        own.iter().any(|it| {
            it.limit == Limit::Reconciled && it.is_set && self.incarnations.contains(&it.value)
        })
    }
}

/// The date that is part of a transfer's name, if it has one.
fn name_date(transfer: &Transfer) -> Option<Timestamp> {
    date_in(transfer.id).or(transfer.created_at.filter(|_| transfer.named_by_date))
}
