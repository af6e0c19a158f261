//! Fitness to lead: the one place that judges whether this replica would make a good primary.
//!
//! The protocol replaces a primary that is silent or commits nothing (rule 15, in
//! `vsr/src/primary.rs`). This module covers a primary that works, but much worse than a backup
//! would: its disk is full or slow, its state machine lags, or its links are poor. The verdict is
//! gossiped, and has two effects:
//!
//! - An unfit backup lets the others campaign first: [`Fitness::should_delay_campaign`].
//! - An unfit primary resigns if a fit backup can take over: [`Fitness::reason_to_resign`].
//!
//! Safety never depends on the verdict.

use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId};
use mendlog_vsr::Reason;

use super::gossip::Peers;
use super::pull_rate::PullRate;
use crate::Role;
use crate::config::{SLOW_DISK_LATENESS, SLOW_DISK_PERIOD};
use crate::context::Context;

/// What the rest of the replica knows that bears on its fitness.
#[derive(Clone, Copy)]
pub(crate) struct Condition {
    /// The operator is stopping this replica.
    pub is_retiring: bool,
    /// Its own disk is full.
    pub is_disk_full: bool,
    /// Writes are halted because it reaches too few replicas that have room.
    pub is_cluster_full: bool,
    /// As the primary, it has long been more than a timeout away from a majority.
    pub is_remote: bool,
    /// The highest commit point that it has heard of.
    pub commit: Head,
    /// How far its state machine has applied the log, or `None` if that is not open.
    pub applied: Option<Head>,
    /// How long a trivial job has been waiting for a thread that serves reads.
    pub read_lane_wait: Duration,
}

/// Measures how well this replica keeps up, and decides whether it should lead.
#[derive(Default)]
pub(crate) struct Fitness {
    log: Lag,
    state_machine: Lag,
    /// Since when every flush of the log has been late.
    late_since: Option<Instant>,
    /// The commit point at the last poll, in blocks.
    commit: u64,
    /// For a primary: the time for which its batches have been slow, less the time for which they
    /// have not.
    slow_batch_score: Duration,
    /// When that score was last updated.
    scored_at: Instant,
    pull_rate: PullRate,
    /// Since when its own disk has been full, or too many of the cluster's have.
    disk_full_since: Option<Instant>,
    /// Whether its own disk or links have stalled a fetch, in a view change since the last active
    /// view.
    fetch_stalled: bool,
}

/// The verdicts.
impl Fitness {
    /// Why this replica would make a poor primary, if it would.
    pub fn reason_not_to_lead(&self, cx: &Context, condition: Condition) -> Option<Reason> {
        let keeps_up =
            |applied: Head| condition.commit.blocks <= applied.blocks + cx.tuning.max_lag_blocks();
        if condition.is_retiring {
            Some(Reason::Shutdown)
        } else if condition.is_disk_full || condition.is_cluster_full {
            // Even if its own disk has room, another primary may reach more replicas that do.
            Some(Reason::DiskFull)
        } else if !condition.applied.is_some_and(keeps_up) {
            Some(Reason::Lagging)
        } else if condition.is_remote || self.pull_rate.are_chronic() {
            Some(Reason::PoorLinks)
        } else {
            self.is_slow(cx, condition).then_some(Reason::Slow)
        }
    }

    /// Whether to let other replicas campaign first, given the verdict that this replica last
    /// gossiped.
    pub fn should_delay_campaign(
        &self,
        cx: &Context,
        peers: &Peers,
        is_unfit: bool,
        is_cluster_full: bool,
    ) -> bool {
        // If full disks have made every replica unfit, a delay would only hold up reads.
        let all_are_unfit = || {
            peers
                .gossip(cx)
                .all(|(_, gossip)| gossip.alarms.unfit_to_lead)
        };
        self.fetch_stalled || is_unfit && !(is_cluster_full && all_are_unfit())
    }

    /// For a primary that has led since `view_began`: why it should resign now, if it should.
    pub fn reason_to_resign(
        &self,
        cx: &Context,
        peers: &Peers,
        condition: Condition,
        view_began: Instant,
    ) -> Option<Reason> {
        let has_fit_backup = peers
            .gossip(cx)
            .any(|(_, gossip)| gossip.role == Role::Backup && !gossip.alarms.unfit_to_lead);
        if !has_fit_backup || !peers.detector.has_majority(cx) {
            return None;
        }
        // Do not resign just after the disk fills. The backups store the same data, so they are
        // probably full too, and a new primary with a full disk cannot start its view. Reads would
        // then fail as well.
        if self
            .disk_full_since
            .is_some_and(|since| cx.now - since < cx.tuning.disk_full_settle())
        {
            return None;
        }
        let can_serve = self.has_working_state_machine(cx, condition.applied)
            && !condition.is_disk_full
            && !condition.is_retiring;
        let min_tenure = if can_serve && self.is_slow(cx, condition) {
            cx.tuning.slow_primary_tenure()
        } else {
            cx.tuning.timeout
        };
        if cx.now - view_began <= min_tenure {
            return None;
        }
        self.reason_not_to_lead(cx, condition)
    }

    /// Whether the state machine is open and still following the log, so that it can answer reads.
    pub fn has_working_state_machine(&self, cx: &Context, applied: Option<Head>) -> bool {
        applied.is_some() && !self.state_machine.has_stopped(cx)
    }

    fn is_slow(&self, cx: &Context, condition: Condition) -> bool {
        if self.slow_batch_score.max(condition.read_lane_wait) > cx.tuning.call_timeout {
            return true;
        }
        let is_always_late = self.log.behind.is_some()
            && self
                .late_since
                .is_some_and(|since| cx.now - since > SLOW_DISK_PERIOD);
        is_always_late || self.log.is_stuck(cx) || self.state_machine.is_stuck(cx)
    }
}

/// The measurements.
impl Fitness {
    /// Compares the flushed log and the state machine with the commit point. Call it at every poll.
    pub fn observe_progress(&mut self, cx: &Context, commit: Head, durable: Head, applied: Head) {
        self.state_machine
            .observe(cx.now, applied.blocks, commit.blocks);
        let lateness = self.log.observe(cx.now, durable.blocks, commit.blocks);
        let is_in_time = commit.blocks > self.commit && self.log.behind.is_none();
        match lateness {
            Some(lateness) if lateness > SLOW_DISK_LATENESS => {
                self.late_since.get_or_insert(cx.now);
            }
            Some(_) => self.late_since = None,
            None if is_in_time => self.late_since = None,
            None => {}
        }
        self.commit = commit.blocks;
    }

    /// Forgets late flushes. Call it while this replica leads a saturated cluster: the fastest
    /// majority of disks then sets the pace, and the others finish late however healthy they are.
    pub fn excuse_lateness(&mut self) {
        self.late_since = None;
    }

    /// Records whether this replica's disk, or too many of the cluster's, are full.
    pub fn observe_disk_full(&mut self, cx: &Context, is_full: bool) {
        if is_full {
            self.disk_full_since.get_or_insert(cx.now);
        } else {
            self.disk_full_since = None;
        }
    }

    /// For a primary: records that a backup has had to pull batches that it should have been sent.
    pub fn on_pull(&mut self, from: ReplicaId) {
        self.pull_rate.on_pull(from);
    }

    /// Records that this replica gave up a view change because its fetch of the log stalled.
    pub fn on_fetch_stalled(&mut self) {
        self.fetch_stalled = true;
    }

    /// Records that a view has become active.
    pub fn on_view_active(&mut self) {
        self.fetch_stalled = false;
    }

    /// Ends a gossip period. `latency` is that of the primary's slowest batch, zero if none was
    /// answered, and `None` on a backup. Slow links show up nowhere else, since acks keep arriving.
    pub fn end_period(&mut self, cx: &Context, latency: Option<Duration>) {
        self.pull_rate.end_period(cx.quorums.witnesses());
        let Some(latency) = latency else {
            self.slow_batch_score = Duration::ZERO;
            return;
        };
        if latency.is_zero() {
            return;
        }
        // On flapping links a few batches are quick between the stalls, so a quick one lowers the
        // score and does not reset it.
        let elapsed = cx.now - self.scored_at;
        self.scored_at = cx.now;
        self.slow_batch_score = if latency > cx.tuning.slow_batch_latency() {
            let penalty = elapsed.min(latency).min(cx.tuning.max_slow_batch_penalty());
            (self.slow_batch_score + penalty).min(cx.tuning.max_slow_batch_score())
        } else {
            self.slow_batch_score.saturating_sub(elapsed)
        };
    }
}

/// Measures how far in time the flushed log, or the state machine, trails the commit point.
#[derive(Default)]
struct Lag {
    /// A commit point that it has not reached yet, in blocks, and when that was committed.
    behind: Option<(u64, Instant)>,
    /// How many blocks it has reached, and when it reached them.
    reached: u64,
    reached_at: Instant,
}

impl Lag {
    /// Records progress. If that reaches the commit point in `behind`, returns how long it took.
    fn observe(&mut self, now: Instant, reached: u64, commit: u64) -> Option<Duration> {
        let caught_up = self.behind.take_if(|(blocks, _)| reached >= *blocks);
        if reached != self.reached {
            self.reached = reached;
            self.reached_at = now;
        }
        if reached < commit {
            self.behind.get_or_insert((commit, now));
        }
        caught_up.map(|(_, since)| now - since)
    }

    /// Whether it has been behind one commit point for too long, though it may still be moving.
    fn is_stuck(&self, cx: &Context) -> bool {
        self.behind
            .is_some_and(|(_, since)| cx.now - since > cx.tuning.lag_timeout())
    }

    /// Whether it is stuck and has not moved at all in that time.
    fn has_stopped(&self, cx: &Context) -> bool {
        self.is_stuck(cx) && cx.now - self.reached_at > cx.tuning.lag_timeout()
    }
}
