//! Finds the holds whose deadlines have passed, so that the next batch logs their expiry.

use std::collections::{BTreeMap, BTreeSet};

use mendlog_base::{Head, Instant, View};
use mendlog_ledger::{QueueId, Transfer};

use super::PrimaryState;
use crate::Lane;
use crate::config::{
    EXPIRY_BATCH_INTERVAL, LOGGED_EXPIRY_SIZE, NEAR_STALL_EXPIRIES, NEAR_STALL_EXPIRY_SHARES,
};
use crate::context::Context;
use crate::job::Finished;

/// The primary's search for expired holds.
#[derive(Default)]
pub(super) struct Expiry {
    search: Search,
    /// The next search for expired holds waits until this many log blocks have been applied. A
    /// state machine that is further behind may not know that a hold has already been closed, and
    /// would expire it again.
    seek_from: u64,
    /// How many more bytes the state machine can take, if it is about to stall.
    room_before_stall: Option<usize>,
    /// How many expiries have been found in each bank's queue since it came near that stall.
    expired_near_stall: BTreeMap<QueueId, usize>,
}

/// The state of the search for expired holds. A search starts only after the expiries from the
/// previous search have been applied.
enum Search {
    NotBefore(Instant),
    Seeking,
    Found(Vec<Transfer>),
}

impl Default for Search {
    fn default() -> Self {
        Self::NotBefore(Instant(0))
    }
}

impl Expiry {
    /// Starts a job to find expired holds, if some hold's deadline has passed and the state machine
    /// is up to date.
    pub fn seek(&mut self, cx: &mut Context, view: View, primary: &PrimaryState) {
        self.seek_from = self
            .seek_from
            .max(primary.start.blocks)
            .max(primary.applied.blocks);
        let Search::NotBefore(at) = self.search else {
            return;
        };
        let caught_up = primary.applied.blocks == self.seek_from;
        if caught_up
            && primary
                .state_machine
                .stats()
                .next_deadline
                .is_some_and(|deadline| deadline <= primary.time.earliest)
            && cx.due(at)
        {
            let state_machine = primary.state_machine.clone();
            let time = primary.time.earliest;
            let rationed = self.rationed_queues();
            self.search = Search::Seeking;
            cx.run(Lane::Read, "seek expiries", move |_| {
                let found = state_machine.rationed_expiries(time, &rationed, NEAR_STALL_EXPIRIES);
                Finished::Expiries(view, found)
            });
        }
    }

    /// Handles the result of a search for expired holds.
    pub fn on_found(&mut self, cx: &Context, found: Vec<(QueueId, Transfer)>) {
        if self.room_before_stall.is_some() {
            for (queue, _) in &found {
                *self.expired_near_stall.entry(*queue).or_default() += 1;
            }
        }
        self.search = if found.is_empty() {
            Search::NotBefore(cx.now + EXPIRY_BATCH_INTERVAL)
        } else {
            Search::Found(found.into_iter().map(|(_, expiry)| expiry).collect())
        };
    }

    /// The expiries that wait to be logged.
    pub fn found(&self) -> &[Transfer] {
        match &self.search {
            Search::Found(found) => found,
            _ => &[],
        }
    }

    /// Notes that the batch which ends at `head` holds all that was [found](Self::found).
    pub fn on_sealed(&mut self, now: Instant, head: Head) {
        let Search::Found(found) = &self.search else {
            return;
        };
        let may_be_more = found.len() == mendlog_state::MAX_EXPIRIES;
        self.search = Search::NotBefore(if may_be_more {
            now
        } else {
            now + EXPIRY_BATCH_INTERVAL
        });
        self.seek_from = head.blocks;
    }

    /// Forgets what was found, since it may not be logged now.
    pub fn discard(&mut self, now: Instant) {
        if matches!(self.search, Search::Found(_)) {
            self.search = Search::NotBefore(now);
        }
    }

    /// Records how many more bytes the state machine can take, if it is about to stall.
    pub fn set_room_before_stall(&mut self, room: Option<usize>) {
        self.room_before_stall = room;
        if room.is_none() {
            self.expired_near_stall.clear();
        }
    }

    /// The queues of expiries that have used their shares of the room near a stall. One bank's
    /// overdue holds could otherwise fill the open segment. The others' still expire on time.
    fn rationed_queues(&self) -> BTreeSet<QueueId> {
        let Some(room) = self.room_before_stall else {
            return BTreeSet::new();
        };
        let share = room / NEAR_STALL_EXPIRY_SHARES / LOGGED_EXPIRY_SIZE;
        let over = self
            .expired_near_stall
            .iter()
            .filter(|(_, count)| **count > share);
        over.map(|(queue, _)| *queue).collect()
    }
}
