//! The asking side of a linearizable read. Reads are answered where they arrive; the primary only says
//! how much must have been applied first. One answer serves every read that came before the question.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, Instant, View};

use crate::seat::Seat;

/// Shared by the reads that arrive between two questions. Later reads get higher ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ReadId(u64);

#[derive(Default)]
pub(crate) struct Reads {
    wanted: ReadId,
    asked: ReadId,
    asked_in: View,
    asked_at: Instant,
    granted: ReadId,
    commit: Head,
}

impl Reads {
    pub fn begin(&mut self) -> ReadId {
        self.wanted = ReadId(self.asked.0 + 1);
        self.wanted
    }

    /// The question to put to this view's primary now, if any.
    pub fn question(&mut self, seat: &Seat, view: View) -> Option<ReadId> {
        let due = self.deadline(seat).is_some_and(|deadline| seat.now >= deadline || view != self.asked_in);
        due.then(|| {
            self.asked = self.wanted;
            self.asked_in = view;
            self.asked_at = seat.now;
            self.asked
        })
    }

    pub fn deadline(&self, seat: &Seat) -> Option<Instant> {
        let wait = if self.wanted > self.asked { seat.timing.read_gap } else { seat.timing.heartbeat * 2 };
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
