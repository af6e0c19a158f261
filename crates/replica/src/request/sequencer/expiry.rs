//! Finds the holds whose deadlines have passed, so that the next batch logs their expiry.
//!
//! A batch takes one *lot* of up to [`MAX_EXPIRIES`]. Usually a search finds all that is due, and
//! the next waits until that lot has been applied. When millions of holds fall due together, that
//! would take a commit for each lot. So while there is a backlog, each search goes on from where
//! the last one stopped, and more lots are in flight for as long as commits stay quick.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use mendlog_base::{Head, Instant, View};
use mendlog_ledger::{ExpiryCursor, QueueId, Transfer};
use mendlog_replica_api::config::{
    EXPIRY_BATCH_INTERVAL, LOGGED_EXPIRY_SIZE, NEAR_STALL_EXPIRIES, NEAR_STALL_EXPIRY_SHARES,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Finished;
use mendlog_state::MAX_EXPIRIES;

use super::PrimaryState;
use crate::Lane;

/// The least time between two lots, on average. It limits expiries to 1.3 million a second.
const LOT_INTERVAL: Duration = Duration::from_micros(1500);
/// The most lots that one search finds. Applying waits while it runs.
const MAX_SEARCH_LOTS: usize = 4;
/// A lot is slow if it takes this much more than twice as long as the quickest.
const LOT_SLACK: Duration = Duration::from_millis(10);
/// While most of a backlog is one bank's, a lot is slow if it takes this many times as long as the
/// quickest. Any bank can make such a backlog, so it must add less to the other banks' waits.
const ONE_BANK_SLOWDOWN: f64 = 1.25;
/// Near a stall, no expiry takes the last one part in this many of the room, which is kept for payments.
const PAYMENTS_RESERVE_PARTS: usize = 32;

/// The primary's search for expired holds.
#[derive(Default)]
pub(super) struct Expiry {
    search: Search,
    /// No search begins until this many log blocks have been applied. A state machine that is
    /// further behind, as in a new view or a replay, may not know that a hold has already been
    /// closed, and would expire it again.
    seek_from: u64,
    /// The lots that wait to be logged.
    found: VecDeque<Vec<Transfer>>,
    /// The lots that are logged and not yet applied: where each one's batch ends, and when it was sealed.
    in_flight: VecDeque<(Head, Instant)>,
    /// Set while the last search left overdue holds behind.
    backlog: Option<Backlog>,
    /// Keeps a search from finding the holds whose expiries are in flight.
    cursor: Arc<Mutex<ExpiryCursor>>,
    /// How many more bytes the state machine can take, if it is about to stall.
    room_before_stall: Option<usize>,
    /// How many it could take when it came near that stall.
    first_room: usize,
    /// How many expiries have been found in each bank's queue since it came near that stall.
    expired_near_stall: BTreeMap<QueueId, usize>,
}

/// How many lots of a backlog may be in flight. Each quick lot allows one more, and each slow lot
/// one fewer, so expiries add little to payments' waits, whatever the distance and the hardware.
struct Backlog {
    allowed_lots: usize,
    quickest: Duration,
    /// Whether most of what the last search found was in one queue.
    is_one_banks: bool,
}

impl Backlog {
    const NEW: Self = Self {
        allowed_lots: 1,
        quickest: Duration::MAX,
        is_one_banks: false,
    };

    /// Takes account of a lot that was applied `latency` after it was sealed.
    fn on_applied(&mut self, latency: Duration, lots_in_flight: usize) {
        self.quickest = self.quickest.min(latency);
        let limit = if self.is_one_banks {
            self.quickest.mul_f64(ONE_BANK_SLOWDOWN)
        } else {
            self.quickest * 2 + LOT_SLACK
        };
        self.allowed_lots = if latency <= limit {
            // Allow little more than is in use, or slow lots would take long to have any effect.
            self.allowed_lots.min(lots_in_flight + 2 * MAX_SEARCH_LOTS) + 1
        } else {
            (self.allowed_lots - 1).max(1)
        };
    }
}

/// The state of the search for expired holds.
enum Search {
    NotBefore(Instant),
    Seeking { since: Instant, lots: usize },
}

impl Default for Search {
    fn default() -> Self {
        Self::NotBefore(Instant(0))
    }
}

impl Expiry {
    /// Starts a job to find expired holds, if some hold's deadline has passed and there is room for
    /// more expiries.
    pub fn seek(&mut self, cx: &mut Context, view: View, primary: &PrimaryState) {
        self.seek_from = self
            .seek_from
            .max(primary.start.blocks)
            .max(primary.applied.blocks);
        let is_applied = |(head, _): &mut (Head, Instant)| head.blocks <= primary.applied.blocks;
        while let Some((_, sealed_at)) = self.in_flight.pop_front_if(is_applied) {
            if let Some(backlog) = &mut self.backlog {
                backlog.on_applied(cx.now - sealed_at, self.in_flight.len());
            }
        }
        let Search::NotBefore(at) = self.search else {
            return;
        };
        let caught_up = primary.applied.blocks == self.seek_from;
        let time = primary.time.earliest;
        let next_deadline = primary.state_machine.stats().next_deadline;
        let is_overdue = next_deadline.is_some_and(|deadline| deadline <= time);
        let lots = self.lots_to_seek();
        if caught_up && is_overdue && lots > 0 && cx.due(at) {
            if self.in_flight.is_empty() {
                self.cursor = Arc::default();
            }
            let cursor = self.cursor.clone();
            let state_machine = primary.state_machine.clone();
            let rationed = self.rationed_queues();
            let limit = self.most_that_fit().min(lots * MAX_EXPIRIES);
            let ration = if self.has_less_room_than(2) {
                0
            } else {
                NEAR_STALL_EXPIRIES
            };
            self.search = Search::Seeking {
                since: cx.now,
                lots,
            };
            cx.run(Lane::Read, "seek expiries", move |_| {
                let cursor = &mut cursor.lock().expect("no search has panicked");
                let found = state_machine.rationed_expiries(time, limit, cursor, &rationed, ration);
                Finished::Expiries(view, found)
            });
        }
    }

    /// Whether a stall is near, and less than one part in `parts` of its first room is left.
    fn has_less_room_than(&self, parts: usize) -> bool {
        self.room_before_stall
            .is_some_and(|room| room < self.first_room / parts)
    }

    /// How many more expiries leave the payments their reserve.
    fn most_that_fit(&self) -> usize {
        self.room_before_stall.map_or(usize::MAX, |room| {
            room.saturating_sub(self.first_room / PAYMENTS_RESERVE_PARTS) / LOGGED_EXPIRY_SIZE
        })
    }

    fn lots_to_seek(&self) -> usize {
        let allowed = match &self.backlog {
            _ if self.most_that_fit() == 0 => 0,
            Some(backlog) if self.room_before_stall.is_none() => backlog.allowed_lots,
            _ => 1,
        };
        let room = allowed.saturating_sub(self.in_flight.len() + self.found.len());
        // A search visits every overdue queue, so wait until there is room for a large one.
        let is_worthwhile = room >= (allowed / 4).min(MAX_SEARCH_LOTS);
        // Search while the last lot waits for its batch, so that the next batch has one too.
        if self.found.len() > 1 || !is_worthwhile {
            0
        } else {
            room.min(MAX_SEARCH_LOTS)
        }
    }

    /// Handles the result of a search for expired holds.
    pub fn on_found(&mut self, cx: &Context, found: Vec<(QueueId, Transfer)>) {
        if self.room_before_stall.is_some() {
            for (queue, _) in &found {
                *self.expired_near_stall.entry(*queue).or_default() += 1;
            }
        }
        let Search::Seeking { since, lots } = self.search else {
            unreachable!("only a search that has begun has a result");
        };
        if found.len() == lots * MAX_EXPIRIES {
            let (sample, _) = found[found.len() / 2];
            let alike = found.iter().filter(|(queue, _)| *queue == sample).count();
            self.backlog.get_or_insert(Backlog::NEW).is_one_banks = alike > found.len() / 2;
            self.search = Search::NotBefore(since + LOT_INTERVAL * lots as u32);
        } else {
            self.backlog = None;
            self.search = Search::NotBefore(cx.now + EXPIRY_BATCH_INTERVAL);
        }
        for lot in found.chunks(MAX_EXPIRIES) {
            self.found
                .push_back(lot.iter().map(|&(_, expiry)| expiry).collect());
        }
    }

    /// The expiries for the next batch.
    pub fn found(&self) -> &[Transfer] {
        self.found.front().map_or(&[], |lot| lot)
    }

    /// Notes that the batch which ends at `head` holds what [`found`](Self::found) gave.
    pub fn on_sealed(&mut self, now: Instant, head: Head) {
        if self.found.pop_front().is_some() {
            self.in_flight.push_back((head, now));
        }
    }

    /// Forgets what was found, since it may not be logged now.
    pub fn discard(&mut self, now: Instant) {
        if !self.found.is_empty() {
            self.found.clear();
            self.backlog = None;
            if let Search::NotBefore(at) = &mut self.search {
                *at = now;
            }
        }
    }

    /// Records how many more bytes the state machine can take, if it is about to stall.
    pub fn set_room_before_stall(&mut self, room: Option<usize>) {
        if self.room_before_stall.is_none() {
            self.first_room = room.unwrap_or(0);
        }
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
        let mut share = room / NEAR_STALL_EXPIRY_SHARES / LOGGED_EXPIRY_SIZE;
        // Many backlogs' shares add up, so the second half is for banks that have had less than a lot.
        if self.has_less_room_than(2) {
            share = share.min(MAX_EXPIRIES - 1);
        }
        let over = self
            .expired_near_stall
            .iter()
            .filter(|(_, count)| **count > share);
        over.map(|(queue, _)| *queue).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_banks_backlog_lengthens_commits_by_less_than_many_banks_do() {
        let slowest = |is_one_banks| {
            let mut backlog = Backlog {
                is_one_banks,
                ..Backlog::NEW
            };
            let commits = (0..200).map(|_| {
                let millis = 8 + 2 * backlog.allowed_lots as u64;
                backlog.on_applied(Duration::from_millis(millis), backlog.allowed_lots);
                millis
            });
            commits.max().unwrap()
        };
        assert_eq!([true, false].map(slowest), [14, 32]);
    }
}
