//! The voter's side of a view change. A voter has promised a view to that view's candidate. The
//! voter's log does not change until some view starts.

use mendlog_base::View;

use crate::common::Common;
use crate::{BootId, LogState, Message};

/// A voter's promise of one view to one candidate process.
pub(crate) struct Voter {
    pub view: View,
    candidate: BootId,
    /// Whether a `StartViewChange` has yet to be answered.
    owes_report: bool,
}

impl Voter {
    /// Promises a view if it is strictly above this replica's own view (rule 5).
    ///
    /// No view is promised twice, even to the same candidate. The candidate's disk may have been
    /// rolled back, and if it led the view a second time, it could put different entries at the
    /// same positions.
    pub fn promise(common: &mut Common, view: View, candidate: BootId) -> Option<Self> {
        if view <= common.hard_state.view {
            return None;
        }
        common.set_view(view);
        Some(Self {
            view,
            candidate,
            owes_report: true,
        })
    }

    /// Whether this promise was made for `view`, to the process `candidate`. The candidate's boot
    /// ID is kept only in memory. So a voter that has restarted refuses both a repeated
    /// `StartViewChange` and a `ConfirmViewChange` for the view.
    pub fn is_for(&self, view: View, candidate: BootId) -> bool {
        (self.view, self.candidate) == (view, candidate)
    }

    /// Notes a repeated `StartViewChange`, so that the report is sent again in case the first was
    /// lost.
    pub fn asked_again(&mut self) {
        self.owes_report = true;
    }

    /// Answers `ConfirmViewChange` with the current report (rule 7). While a write is pending there
    /// is no report, so nothing is sent, and the candidate will ask again.
    pub fn confirm_view_change(&self, common: &mut Common, log_state: &LogState) {
        if let Some(report) = common.report(log_state) {
            let message = Message::ConfirmViewChangeOk {
                asker: self.candidate,
                view: self.view,
                report,
            };
            common.send(common.members.primary_of(self.view), message);
        }
    }

    /// Sends `DoViewChange` if a `StartViewChange` is unanswered, once the promise is flushed and
    /// no write to the log is pending.
    pub fn poll(&mut self, common: &mut Common, log_state: &LogState) {
        if let Some(report) = common.report(log_state).filter(|_| self.owes_report) {
            self.owes_report = false;
            common.send(
                common.members.primary_of(self.view),
                Message::DoViewChange {
                    asker: self.candidate,
                    view: self.view,
                    report,
                },
            );
        }
    }
}
