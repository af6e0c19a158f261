//! The asking side of a linearizable read. Reads are answered where they arrive; the primary only
//! says how much must have been applied first. One answer serves every read that came before the
//! question.

use mendlog_base::{Head, Instant, View};

use crate::ReadId;
use crate::common::Common;

#[derive(Default)]
pub(crate) struct ReadIndexRequests {
    wanted: ReadId,
    asked: ReadId,
    asked_in: View,
    asked_at: Instant,
    granted: ReadId,
    commit: Head,
}

impl ReadIndexRequests {
    pub fn begin(&mut self) -> ReadId {
        self.wanted = ReadId(self.asked.0 + 1);
        self.wanted
    }

    /// The question to put to this view's primary now, if any.
    pub fn question(&mut self, common: &Common, view: View) -> Option<ReadId> {
        let due = self
            .deadline(common)
            .is_some_and(|deadline| common.now >= deadline || view != self.asked_in);
        due.then(|| {
            self.asked = self.wanted;
            self.asked_in = view;
            self.asked_at = common.now;
            self.asked
        })
    }

    pub fn deadline(&self, common: &Common) -> Option<Instant> {
        let wait = if self.wanted > self.asked {
            common.timing.read_gap
        } else {
            common.timing.read_index_retry()
        };
        (self.wanted > self.granted).then_some(self.asked_at + wait)
    }

    pub fn on_grant(&mut self, read: ReadId, commit: Head) {
        if read > self.granted && read <= self.asked {
            self.granted = read;
            self.commit = commit;
        }
    }

    pub fn granted(&self, read: ReadId) -> Option<Head> {
        (read <= self.granted).then_some(self.commit)
    }
}
