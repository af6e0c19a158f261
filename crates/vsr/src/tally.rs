//! Counting acks, which the primary always does, and which backups that are far from it do too.
//!
//! An entry is committed once a majority has acked it, whoever happens to know. Across sites, a backup has
//! the acks of its own site and the primary's a whole round trip before the primary could tell it so.

use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId, View};

use crate::seat::Seat;
use crate::{Effect, Message};

/// How many timeouts must go by with no round inside a timeout before a primary takes itself to be remote.
const REMOTE_AFTER: u32 = 12;

/// The highest head that each replica has acked in one view. All are from confirmed replicas (rule 12).
#[derive(Default)]
pub(crate) struct Tally([Option<Head>; ReplicaId::LIMIT as usize]);

impl Tally {
    pub fn of(&self, replica: ReplicaId) -> Option<Head> {
        self.0[replica.index()]
    }

    pub fn note(&mut self, from: ReplicaId, ack: Head) {
        self.0[from.index()] = Some(self.of(from).map_or(ack, |earlier| earlier.max(ack)));
    }

    pub fn forget(&mut self, replica: ReplicaId) {
        self.0[replica.index()] = None;
    }

    /// The highest head that a majority holds.
    pub fn agreed(&self, seat: &Seat) -> Option<Head> {
        let acks = self.0.iter().flatten().copied();
        let agreed = |head: &Head| {
            acks.clone().filter(|ack| ack.blocks >= head.blocks).count() >= seat.quorums.majority()
        };
        acks.clone().filter(agreed).reduce(Head::max)
    }
}

/// A primary's sense of whether it is worth five times as many acks to save its backups a round trip.
pub(crate) struct Distance {
    /// A round that is being timed, and when it began.
    timing: Option<(u64, Instant)>,
    near_at: Instant,
    /// When a round last took less than a whole timeout.
    in_reach_at: Instant,
    /// How long the last timed round took.
    pub round_trip: Option<Duration>,
}

impl Distance {
    pub fn new(seat: &Seat) -> Self {
        Self { timing: None, near_at: seat.now, in_reach_at: seat.now, round_trip: None }
    }

    pub fn on_round(&mut self, seat: &Seat, round: u64) {
        self.timing.get_or_insert((round, seat.now));
    }

    pub fn observe(&mut self, seat: &Seat, is_answered: impl Fn(u64) -> bool) {
        let timed = self.timing.take_if(|&mut (round, _)| is_answered(round));
        if let Some((_, began)) = timed {
            self.round_trip = Some(seat.now - began);
        }
        if timed.is_some_and(|(_, began)| seat.now - began < seat.timing.far) {
            self.near_at = seat.now;
        }
        if timed.is_some_and(|(_, began)| seat.now - began < seat.timing.timeout) {
            self.in_reach_at = seat.now;
        }
    }

    pub fn is_far(&self, seat: &Seat) -> bool {
        seat.now - self.near_at > seat.timing.timeout * seat.timing.far_after_timeouts
    }

    /// So far that no cluster is tuned for it, which means that this replica's own links are probably bad.
    pub fn is_remote(&self, seat: &Seat) -> bool {
        seat.now - self.in_reach_at > seat.timing.timeout * REMOTE_AFTER
    }
}

/// A backup's own count.
#[derive(Default)]
pub(crate) struct Count {
    tally: Tally,
    /// Backups tell one another their acks for as long as the primary tells them its own.
    shares_until: Instant,
    shared: Option<Head>,
    commit: Head,
}

impl Count {
    pub fn on_ack(&mut self, seat: &Seat, primary: ReplicaId, from: ReplicaId, head: Head) {
        self.tally.note(from, head);
        if from == primary {
            self.shares_until = seat.now + seat.timing.timeout;
        }
    }

    pub fn poll(&mut self, seat: &mut Seat, view: View, own: Option<Head>) {
        let primary = seat.quorums.owner(view);
        let Some(allowed) = self.tally.of(primary) else { return };
        if let Some(head) = own {
            self.tally.note(seat.me, head);
            if seat.now < self.shares_until && self.shared.replace(head) != own {
                seat.broadcast(seat.peers().without(primary), Message::Ack { view, head });
            }
        }
        // Never beyond the primary's own ack, so that it knows how far a read must wait for.
        let commit = self.tally.agreed(seat).map(|agreed| agreed.min(allowed));
        if let Some(commit) = commit.filter(|commit| commit.blocks > self.commit.blocks) {
            self.commit = commit;
            seat.effects.push(Effect::Commit(commit));
        }
    }
}
