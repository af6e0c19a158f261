//! Checks that no transfer from before a restore was logged after it, unless its sender meant that.

use std::time::Duration;

use mendlog_base::{Level, Timestamp};
use mendlog_ledger::{Caller, Control, Limit, Operation, Outcome, Step};
use mendlog_state::Entry;

use super::id_window::date_in;
use super::model::Model;
use super::{Guarantee, ensure};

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
                // While the ledger is closed, only a plan logs transfers.
                Some((Operation::Transfer(transfer), _)) if !model.is_closed() => {
                    let is_alone = entry
                        .author
                        .as_ref()
                        .is_none_or(|it| it.step == Step::Alone);
                    let Some(opened_at) = self.opened_at.filter(|_| is_alone) else {
                        return;
                    };
                    let named_date = transfer.created_at.filter(|_| transfer.named_by_date);
                    let date = date_in(transfer.id).or(named_date);
                    let is_meant = match date {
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
