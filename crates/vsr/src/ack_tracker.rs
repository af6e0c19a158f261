//! Counting acks, which the primary always does, and which backups that are far from it do too.
//!
//! An entry is committed once a majority has acked it, whoever happens to know. Across sites, a
//! backup has the acks of its own site and the primary's a whole round trip before the primary
//! could tell it so.

use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId, View};

use crate::common::Common;
use crate::{Effect, Message};

/// The highest head that each replica has acked in one view. All are from confirmed replicas (rule
/// 12).
#[derive(Default)]
pub(crate) struct AckTracker([Option<Head>; ReplicaId::LIMIT as usize]);

impl AckTracker {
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
    pub fn agreed(&self, common: &Common) -> Option<Head> {
        let acks = self.0.iter().flatten().copied();
        let agreed = |head: &Head| {
            acks.clone().filter(|ack| ack.blocks >= head.blocks).count()
                >= common.quorums.majority()
        };
        acks.clone().filter(agreed).reduce(Head::max)
    }
}

/// A primary's sense of whether it is worth five times as many acks to save its backups a round
/// trip.
pub(crate) struct QuorumRtt {
    /// A round that is being timed, and when it began.
    timing: Option<(u64, Instant)>,
    near_at: Instant,
    /// When a round last took less than a whole timeout.
    in_reach_at: Instant,
    /// How long the last timed round took.
    pub round_trip: Option<Duration>,
}

impl QuorumRtt {
    pub fn new(common: &Common) -> Self {
        Self {
            timing: None,
            near_at: common.now,
            in_reach_at: common.now,
            round_trip: None,
        }
    }

    pub fn on_round(&mut self, common: &Common, round: u64) {
        self.timing.get_or_insert((round, common.now));
    }

    pub fn observe(&mut self, common: &Common, is_answered: impl Fn(u64) -> bool) {
        let timed = self.timing.take_if(|&mut (round, _)| is_answered(round));
        if let Some((_, began)) = timed {
            self.round_trip = Some(common.now - began);
        }
        if timed.is_some_and(|(_, began)| common.now - began < common.timing.far) {
            self.near_at = common.now;
        }
        if timed.is_some_and(|(_, began)| common.now - began < common.timing.timeout) {
            self.in_reach_at = common.now;
        }
    }

    pub fn is_far(&self, common: &Common) -> bool {
        common.now - self.near_at > common.timing.far_after()
    }

    /// So far that no cluster is tuned for it, which means that this replica's own links are
    /// probably bad.
    pub fn is_remote(&self, common: &Common) -> bool {
        common.now - self.in_reach_at > common.timing.remote_after()
    }
}

/// A backup's own count.
#[derive(Default)]
pub(crate) struct BackupCommit {
    ack_tracker: AckTracker,
    /// Backups tell one another their acks for as long as the primary tells them its own.
    shares_until: Instant,
    shared: Option<Head>,
    commit: Head,
}

impl BackupCommit {
    pub fn on_ack(&mut self, common: &Common, primary: ReplicaId, from: ReplicaId, head: Head) {
        self.ack_tracker.note(from, head);
        if from == primary {
            self.shares_until = common.now + common.timing.timeout;
        }
    }

    pub fn poll(&mut self, common: &mut Common, view: View, own: Option<Head>) {
        let primary = common.quorums.owner(view);
        let Some(allowed) = self.ack_tracker.of(primary) else {
            return;
        };
        if let Some(head) = own {
            self.ack_tracker.note(common.me, head);
            if common.now < self.shares_until && self.shared.replace(head) != own {
                common.broadcast(common.peers().without(primary), Message::Ack { view, head });
            }
        }
        // Never beyond the primary's own ack, so that it knows how far a read must wait for.
        let commit = self
            .ack_tracker
            .agreed(common)
            .map(|agreed| agreed.min(allowed));
        if let Some(commit) = commit.filter(|commit| commit.blocks > self.commit.blocks) {
            self.commit = commit;
            common.effects.push(Effect::Commit(commit));
        }
    }
}
