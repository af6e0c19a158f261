//! The requesting side of the read index, which makes reads linearizable without logging them (rule
//! 12).
//!
//! A read is answered by the replica that received it. That replica asks the primary for a *read
//! index*: a commit point that covers every write acknowledged before the read arrived. The replica
//! answers the read once it has applied the log up to the read index. One request serves all the
//! reads that arrived before the request was sent.
//!
//! Unlike in Raft, the primary's own commit point is not always enough. Distant backups commit by
//! counting records themselves (see `commit`), so they may acknowledge a write before the primary
//! knows that it is committed. The primary delays its answer until its commit point covers any such
//! write.
//!
//! That can take two round trips between sites. There a reader [asks every
//! replica](crate::read_quorum) instead, and asks the primary too only while that is not working.
//!
//! The primary's side is `Primary::grant_reads`, and the reads wait in the replica's `Frontend`.

use mendlog_base::{Head, Instant, View};

use crate::common::Common;
use crate::read_quorum::ReadQuorum;
use crate::{LogState, Message, ReadId};

/// This replica's requests for a read index.
#[derive(Default)]
pub(crate) struct ReadIndexRequests {
    /// The ID that was given to the newest read.
    wanted: ReadId,
    /// The same, among the reads that only the primary's answer can serve.
    wanted_from_primary: ReadId,
    /// The ID of the last request sent.
    asked: ReadId,
    /// The view whose primary the last request was sent to.
    asked_in: View,
    /// When the last request was sent.
    asked_at: Instant,
    /// The ID of the newest request that has been answered.
    granted: ReadId,
    /// The read index in the answer to request `granted`.
    commit: Head,
    pub quorum: ReadQuorum,
}

impl ReadIndexRequests {
    /// Registers a read, and returns the ID of the next request to be sent. A request that is
    /// already in flight cannot serve the new read, since its answer could miss a write that was
    /// acknowledged after that request was sent.
    pub fn begin(&mut self) -> ReadId {
        self.wanted = ReadId(self.asked.0 + 1);
        self.wanted
    }

    /// Like [`Self::begin`], for a read that needs the primary's answer.
    pub fn begin_at_primary(&mut self) -> ReadId {
        self.wanted_from_primary = self.begin();
        self.wanted
    }

    /// Sends a request in this view, if one is due.
    pub fn send(
        &mut self,
        common: &mut Common,
        log_state: &LogState,
        view: View,
        is_distant: bool,
    ) {
        let due = self
            .deadline(common)
            .is_some_and(|deadline| common.now >= deadline || view != self.asked_in);
        if !due {
            return;
        }
        self.asked = self.wanted;
        self.asked_in = view;
        self.asked_at = common.now;
        let read = self.asked;
        if is_distant {
            self.quorum.ask(common, log_state, view, read);
        }
        if !is_distant || !self.quorum.is_working(common) || self.wanted_from_primary > self.granted
        {
            let asker = common.boot;
            common.send(
                common.members.primary_of(view),
                Message::ReadIndex { asker, read },
            );
        }
    }

    /// When the next request or retry is due, if any read is waiting.
    pub fn deadline(&self, common: &Common) -> Option<Instant> {
        let wait = if self.wanted > self.asked {
            common.timing.read_gap
        } else {
            common.timing.read_index_retry()
        };
        let is_waiting =
            self.bound(self.wanted).is_none() || self.wanted_from_primary > self.granted;
        is_waiting.then_some(self.asked_at + wait)
    }

    /// Records the primary's answer.
    pub fn on_grant(&mut self, read: ReadId, commit: Head) {
        if read > self.granted && read <= self.asked {
            self.granted = read;
            self.commit = commit;
        }
    }

    /// The fewest blocks that either kind of answer asks a read to wait for, once it has one.
    pub fn bound(&self, read: ReadId) -> Option<u64> {
        let index = self.granted(read).map(|head| head.blocks);
        index.into_iter().chain(self.quorum.granted(read)).min()
    }

    /// The read index for a read, once it has one.
    pub fn granted(&self, read: ReadId) -> Option<Head> {
        (read <= self.granted).then_some(self.commit)
    }
}
