//! A replica that has promised a view to its owner, and whose log stands still until some view
//! starts.

use mendlog_base::View;

use crate::common::Common;
use crate::{BootId, LogState, Message};

pub(crate) struct Voter {
    pub view: View,
    candidate: BootId,
    /// The candidate has asked, and we have yet to answer.
    owes_promise: bool,
}

impl Voter {
    /// Rule 5: only a view strictly above our own, so that no view is promised twice. Not even to
    /// its owner, who may have been rolled back and be about to fill the same places with other
    /// entries.
    pub fn promise(common: &mut Common, view: View, candidate: BootId) -> Option<Self> {
        (view > common.hard_state.view).then(|| {
            common.set_view(view);
            Self {
                view,
                candidate,
                owes_promise: true,
            }
        })
    }

    /// Whether this is the very request that we promised to. It is remembered in memory only, so
    /// that after a restart we refuse both a repeat of round one and round two.
    pub fn is_for(&self, view: View, candidate: BootId) -> bool {
        (self.view, self.candidate) == (view, candidate)
    }

    pub fn asked_again(&mut self) {
        self.owes_promise = true;
    }

    /// Rule 7, from the other side.
    pub fn confirm_view_change(&self, common: &mut Common, log_state: &LogState) {
        if let Some(report) = common.report(log_state) {
            let message = Message::ConfirmViewChangeOk {
                asker: self.candidate,
                view: self.view,
                report,
            };
            common.send(common.quorums.owner(self.view), message);
        }
    }

    pub fn poll(&mut self, common: &mut Common, log_state: &LogState) {
        if let Some(report) = common.report(log_state).filter(|_| self.owes_promise) {
            self.owes_promise = false;
            common.send(
                common.quorums.owner(self.view),
                Message::DoViewChange {
                    asker: self.candidate,
                    view: self.view,
                    report,
                },
            );
        }
    }
}
