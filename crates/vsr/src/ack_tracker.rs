//! Counts acks to find the commit point. The primary always does this. Backups do it too when they
//! are far from the primary.
//!
//! An entry is committed once a majority has acked it, whichever replica learns that first. Across
//! sites, a backup can collect enough acks a whole round trip before the primary could tell it the
//! commit point.

use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId, View};

use crate::common::Common;
use crate::{Effect, Message};

/// The highest head that each replica has acked in one view. A replica has no entry until it acks,
/// which it does not do while it is still catching up after a restart (rule 12).
#[derive(Default)]
pub(crate) struct AckTracker([Option<Head>; ReplicaId::LIMIT as usize]);

impl AckTracker {
    /// The highest head that a replica has acked.
    pub fn of(&self, replica: ReplicaId) -> Option<Head> {
        self.0[replica.index()]
    }

    /// Records an ack. An older one that arrives late changes nothing.
    pub fn record(&mut self, from: ReplicaId, ack: Head) {
        self.0[from.index()] = Some(self.of(from).map_or(ack, |earlier| earlier.max(ack)));
    }

    /// Drops a replica's ack, because the replica has restarted and its disk may have been rolled
    /// back since the ack.
    pub fn forget(&mut self, replica: ReplicaId) {
        self.0[replica.index()] = None;
    }

    /// The highest head that a majority has acked.
    pub fn majority_ack(&self, common: &Common) -> Option<Head> {
        let acks = self.0.iter().flatten().copied();
        let majority_ack = |head: &Head| {
            acks.clone().filter(|ack| ack.blocks >= head.blocks).count()
                >= common.quorums.majority()
        };
        acks.clone().filter(majority_ack).reduce(Head::max)
    }
}

/// Measures how long a majority takes to answer the primary's heartbeats. If it takes long, backups
/// count acks themselves, which saves them a round trip but takes five times as many ack messages
/// in a cluster of six.
pub(crate) struct QuorumRtt {
    /// The number of the heartbeat round that is being timed, and when it began.
    timing: Option<(u64, Instant)>,
    /// When a majority last answered a heartbeat quickly, meaning within
    /// [`Timing::far`](crate::Timing::far).
    near_at: Instant,
    /// When a majority last answered a round within [`Timing::timeout`](crate::Timing::timeout).
    within_timeout_at: Instant,
    /// How long the last timed round took.
    pub round_trip: Option<Duration>,
}

impl QuorumRtt {
    /// Creates the measurement, assuming at first that a majority answers quickly.
    pub fn new(common: &Common) -> Self {
        Self {
            timing: None,
            near_at: common.now,
            within_timeout_at: common.now,
            round_trip: None,
        }
    }

    /// Starts timing a round of heartbeats, unless the round that is already being timed is still
    /// unanswered.
    pub fn on_round(&mut self, common: &Common, round: u64) {
        self.timing.get_or_insert((round, common.now));
    }

    /// Ends the measurement if a majority has answered the timed round.
    pub fn observe(&mut self, common: &Common, is_answered: impl Fn(u64) -> bool) {
        let timed = self.timing.take_if(|&mut (round, _)| is_answered(round));
        if let Some((_, began)) = timed {
            self.round_trip = Some(common.now - began);
        }
        if timed.is_some_and(|(_, began)| common.now - began < common.timing.far) {
            self.near_at = common.now;
        }
        if timed.is_some_and(|(_, began)| common.now - began < common.timing.timeout) {
            self.within_timeout_at = common.now;
        }
    }

    /// Whether a majority has answered heartbeats slowly for long enough that backups should count
    /// acks themselves.
    pub fn is_far(&self, common: &Common) -> bool {
        common.now - self.near_at > common.timing.far_after()
    }

    /// Whether a majority has not answered any timed round of heartbeats within the timeout, for
    /// longer than `Timing::remote_after`. A correctly configured cluster never has such delays, so
    /// this replica's own links are probably bad.
    pub fn is_remote(&self, common: &Common) -> bool {
        common.now - self.within_timeout_at > common.timing.remote_after()
    }
}

/// Lets a backup find the commit point by counting the acks that the primary and the other backups
/// broadcast.
#[derive(Default)]
pub(crate) struct BackupCommit {
    ack_tracker: AckTracker,
    /// The time until which this backup broadcasts its acks to the other backups. Each ack from the
    /// primary extends it.
    shares_until: Instant,
    /// The last ack that this backup broadcast.
    shared: Option<Head>,
    /// The last commit point that this backup found by counting acks.
    commit: Head,
}

impl BackupCommit {
    /// Records an ack from the primary or another backup.
    pub fn on_ack(&mut self, common: &Common, primary: ReplicaId, from: ReplicaId, head: Head) {
        self.ack_tracker.record(from, head);
        if from == primary {
            self.shares_until = common.now + common.timing.timeout;
        }
    }

    /// Reports any new commit point. While `shares_until` has not passed, it also sends this
    /// backup's `own` ack to the other backups, if that ack is new. It does nothing until the
    /// primary has broadcast an ack in this view.
    pub fn poll(&mut self, common: &mut Common, view: View, own: Option<Head>) {
        let primary = common.quorums.owner(view);
        let Some(allowed) = self.ack_tracker.of(primary) else {
            return;
        };
        if let Some(head) = own {
            self.ack_tracker.record(common.me, head);
            if common.now < self.shares_until && self.shared.replace(head) != own {
                common.broadcast(common.peers().without(primary), Message::Ack { view, head });
            }
        }
        // A backup may commit only as far as the last ack that the primary has broadcast, even if a
        // majority has acked more. The primary therefore knows the most that any backup can have
        // committed, and can choose a read index that covers it.
        let commit = self
            .ack_tracker
            .majority_ack(common)
            .map(|majority_ack| majority_ack.min(allowed));
        if let Some(commit) = commit.filter(|commit| commit.blocks > self.commit.blocks) {
            self.commit = commit;
            common.effects.push(Effect::Commit(commit));
        }
    }
}
