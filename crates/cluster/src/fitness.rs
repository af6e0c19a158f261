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
//!
//! The numbered rules are in `docs/design/protocol.md`.

use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId};
use mendlog_replica_api::Role;
use mendlog_replica_api::config::{SLOW_DISK_LATENESS, SLOW_DISK_PERIOD};
use mendlog_replica_api::context::Context;
use mendlog_vsr::Reason;

use super::gossip::Peers;
use super::pull_rate::PullRate;
use crate::recent_rate::RecentRate;

/// The facts about the rest of the replica that affect its fitness to lead.
#[derive(Clone, Copy)]
pub struct Condition {
    /// The operator is stopping this replica.
    pub is_retiring: bool,
    /// This replica's own disk is full.
    pub is_disk_full: bool,
    /// Writes are halted because too few of the reachable replicas have disk space.
    pub is_cluster_full: bool,
    /// This replica is a backup that is [short of processor time](crate::crowding).
    pub is_shedding: bool,
    /// This replica is the primary, and its round trip to a majority has exceeded the configured
    /// timeout for a long time.
    pub is_remote: bool,
    /// The highest commit point that this replica has heard of.
    pub commit: Head,
    /// How far the state machine has applied the log, or `None` if it is not open.
    pub applied: Option<Head>,
    /// How long a trivial job has been waiting for a thread that serves reads.
    pub read_lane_wait: Duration,
    /// How long a write takes on a slow disk that every primary would have to wait for, or zero.
    pub awaited_write: Duration,
}

/// How many writes of one disk a batch may wait for: the two that are in progress, its own two, and
/// the record of its commit. One more allows for a write that is longer than the rest.
const WRITES_PER_BATCH: u32 = 6;

/// Measures how well this replica keeps up, and decides whether it should lead.
#[derive(Default)]
pub struct Fitness {
    log: Lag,
    state_machine: Lag,
    /// The time since which this replica's state machine has been stuck while some backup has
    /// reported being fit to lead. It is `None` if that is not the case now.
    outpaced_since: Option<Instant>,
    /// The last time at which the state machine was overdue, meaning that a committed batch had
    /// gone unapplied for a whole call timeout.
    overdue_at: Option<Instant>,
    /// The start of the current run of late flushes. A flush of the log is late if it finishes more
    /// than `SLOW_DISK_LATENESS` after the cluster committed its blocks.
    late_since: Option<Instant>,
    /// The length of the committed log at the last poll, in blocks.
    commit: u64,
    /// On a primary, a running score that detects persistently slow commits. Time during which
    /// batches were slow is added to it, and time during which they were quick is subtracted. A
    /// high score makes the primary unfit to lead.
    slow_batch_score: Duration,
    /// When this replica's last view ended with a high score, if batches have stayed slow since. The
    /// other replicas are then no better, so for a long while that is no reason to resign again.
    resigned_in_vain_at: Option<Instant>,
    /// When any primary last had a slow batch.
    slow_batch_at: Instant,
    /// When `slow_batch_score` was last updated.
    scored_at: Instant,
    pull_rate: PullRate,
    recent_rate: RecentRate,
    /// When this replica's disk became full, or writes were halted by other replicas' full disks.
    /// It is `None` if neither is the case now.
    disk_full_since: Option<Instant>,
    /// Whether this replica has abandoned a view change because its own disk or links stalled its
    /// fetch of the log. It is cleared when a view becomes active.
    fetch_stalled: bool,
}

/// Decisions about whether to campaign or resign.
impl Fitness {
    /// Why this replica would make a poor primary, if it would.
    pub fn reason_not_to_lead(&self, cx: &Context, condition: Condition) -> Option<Reason> {
        let keeps_up =
            |applied: Head| condition.commit.blocks <= applied.blocks + cx.tuning.max_lag_blocks();
        if condition.is_retiring {
            Some(Reason::Shutdown)
        } else if condition.is_disk_full || condition.is_cluster_full {
            // Resign even if only other replicas' disks are full. A different primary may be able
            // to reach more replicas that have room.
            Some(Reason::DiskFull)
        } else if !condition.applied.is_some_and(keeps_up) {
            Some(Reason::Lagging)
        } else if condition.is_remote || self.pull_rate.are_chronic() {
            Some(Reason::PoorLinks)
        } else {
            (condition.is_shedding || self.is_slow(cx, condition)).then_some(Reason::Slow)
        }
    }

    /// Whether to let other replicas campaign first. `is_unfit` is whether this replica last
    /// gossiped that it is unfit to lead.
    pub fn should_delay_campaign(
        &self,
        cx: &Context,
        peers: &Peers,
        is_unfit: bool,
        condition: Condition,
    ) -> bool {
        // Do not delay if full disks have made every replica unfit. No better candidate exists, and
        // reads cannot be served until some replica leads. But one that cannot apply the log is a
        // worse candidate than the rest, since it could not clear a cold start.
        let all_are_unfit = || {
            peers
                .gossip(cx)
                .all(|(_, gossip)| gossip.alarms.unfit_to_lead)
        };
        let can_apply = self.has_working_state_machine(cx, condition.applied);
        self.fetch_stalled
            || is_unfit && !(condition.is_cluster_full && can_apply && all_are_unfit())
    }

    /// Whether this replica, the primary since `view_began`, has no room to apply the log, while a
    /// backup has applied more. Only a primary that has applied the starting log clears a cold start,
    /// so that backup should lead even if full disks make it unfit.
    pub fn is_stranded(
        &self,
        cx: &Context,
        peers: &Peers,
        condition: Condition,
        view_began: Instant,
    ) -> bool {
        let applied = condition.applied.unwrap_or(Head::GENESIS).position;
        let mut backups = peers.gossip(cx).filter(|(_, it)| it.role == Role::Backup);
        condition.is_disk_full
            && !self.has_working_state_machine(cx, condition.applied)
            && cx.now - view_began > cx.tuning.timeout
            && backups.any(|(_, it)| it.applied > applied)
    }

    /// Why this replica, the primary since `view_began`, should resign now. Returns `None` if it
    /// should keep leading.
    pub fn reason_to_resign(
        &self,
        cx: &Context,
        peers: &Peers,
        condition: Condition,
        view_began: Instant,
    ) -> Option<Reason> {
        if !has_fit_backup(cx, peers) || !peers.detector.has_majority(cx) {
            return None;
        }
        // If this primary's state machine has only just become stuck, wait before resigning. A
        // batch that is slow to apply here is slow on the backups too, but their gossip takes time
        // to show that. If each primary resigned at once, every view would end before it had
        // answered anything.
        let is_just_outpaced = self
            .outpaced_since
            .is_some_and(|since| cx.now - since < cx.tuning.outpaced_settle());
        if is_just_outpaced && !condition.is_retiring {
            return None;
        }
        // Do not resign just after the disk fills. The backups store the same data, so their disks
        // are probably about to fill too. A new primary with a full disk cannot start its view, and
        // then reads would fail as well as writes.
        if self
            .disk_full_since
            .is_some_and(|since| cx.now - since < cx.tuning.disk_full_settle())
        {
            return None;
        }
        // While commits wait for a slow disk anyway, a late log costs nothing, and the state machine gets
        // its work in large steps. A view change on that disk would stop payments for seconds.
        let reason = self.reason_not_to_lead(cx, condition)?;
        if matches!(reason, Reason::Slow | Reason::Lagging)
            && condition.applied.is_some()
            && !condition.awaited_write.is_zero()
            && !self.is_slow_apart_from_log(cx, condition)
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
        (cx.now - view_began > min_tenure).then_some(reason)
    }

    /// Whether the state machine is open and still following the log, so that it can answer reads.
    pub fn has_working_state_machine(&self, cx: &Context, applied: Option<Head>) -> bool {
        applied.is_some() && !self.state_machine.has_stopped(cx)
    }

    /// How long the state machine has been trying to catch up with the commit point that it last
    /// fell behind.
    pub fn apply_lag(&self, cx: &Context) -> Duration {
        let behind = self.state_machine.behind;
        behind.map_or(Duration::ZERO, |(_, since)| cx.now - since)
    }

    /// How many transfers this replica may have in flight as it begins to lead.
    pub fn first_burst(&self) -> usize {
        self.recent_rate.first_burst()
    }

    /// Whether, in the recent past, a committed batch has gone unapplied for a whole call timeout.
    pub fn was_overdue(&self, cx: &Context) -> bool {
        self.overdue_at
            .is_some_and(|at| cx.now - at < cx.tuning.overdue_memory())
    }

    /// Whether batches, reads, log flushes or the state machine are persistently slow on this
    /// replica.
    fn is_slow(&self, cx: &Context, condition: Condition) -> bool {
        let is_always_late = self.log.behind.is_some()
            && self
                .late_since
                .is_some_and(|since| cx.now - since > SLOW_DISK_PERIOD);
        is_always_late || self.log.is_stuck(cx) || self.is_slow_apart_from_log(cx, condition)
    }

    fn is_slow_apart_from_log(&self, cx: &Context, condition: Condition) -> bool {
        self.slow_batch_score.max(condition.read_lane_wait) > cx.tuning.call_timeout
            || self.state_machine.is_stuck(cx)
    }
}

/// Measurements that the decisions are based on.
impl Fitness {
    /// Compares the flushed log and the state machine with the commit point. Call it at every poll.
    pub fn observe_progress(&mut self, cx: &Context, commit: Head, durable: Head, applied: Head) {
        self.state_machine
            .observe(cx.now, applied.blocks, commit.blocks);
        self.recent_rate.observe(cx.now, applied);
        if self.apply_lag(cx) > cx.tuning.call_timeout {
            self.overdue_at = Some(cx.now);
        }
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

    /// Records whether this replica's state machine is stuck while some backup reports being fit to
    /// lead. Call it after `observe_progress`.
    pub fn observe_backups(&mut self, cx: &Context, peers: &Peers) {
        if self.state_machine.is_stuck(cx) && has_fit_backup(cx, peers) {
            self.outpaced_since.get_or_insert(cx.now);
        } else {
            self.outpaced_since = None;
        }
    }

    /// Forgets that recent log flushes finished after their batches had committed. Call this while
    /// this replica leads a saturated cluster. The fastest majority of disks then sets the commit
    /// rate, so the other disks finish late even if they are healthy.
    ///
    /// They have no time to catch up either. So a log that is still growing, and is within half a
    /// window of the commit point, is not stuck.
    pub fn excuse_lateness(&mut self, cx: &Context) {
        self.late_since = None;
        let is_near = self.commit < self.log.reached + cx.tuning.window_blocks / 2;
        let is_growing = cx.now - self.log.reached_at < cx.tuning.lag_timeout();
        if is_near
            && is_growing
            && let Some((_, since)) = &mut self.log.behind
        {
            *since = cx.now;
        }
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

    /// Updates the scores at the end of a gossip period. On a primary, `latency` is the latency of
    /// the period's slowest batch, or zero if no batch was answered. On a backup it is `None`.
    /// Batch latency is the only sign of slow links, since acks still arrive over them. The
    /// time that any primary would have spent on an `awaited_write` does not count.
    pub fn end_period(
        &mut self,
        cx: &Context,
        peers: &Peers,
        latency: Option<Duration>,
        awaited_write: Duration,
    ) {
        self.pull_rate.end_period(cx.quorums.witnesses());
        let gossiped = peers.gossip(cx).map(|(_, it)| it.latency_micros);
        let mut latencies = gossiped.map(Duration::from_micros).chain(latency);
        if latencies.any(|it| it > cx.tuning.slow_batch_latency()) {
            self.slow_batch_at = cx.now;
        }
        let is_still_slow = cx.now - self.slow_batch_at < cx.tuning.overdue_memory();
        self.resigned_in_vain_at
            .take_if(|at| !is_still_slow || cx.now - *at > cx.tuning.vain_resignation_memory());
        let Some(latency) = latency else {
            if self.slow_batch_score > cx.tuning.call_timeout {
                self.resigned_in_vain_at = Some(cx.now);
            }
            self.slow_batch_score = Duration::ZERO;
            return;
        };
        if latency.is_zero() || self.resigned_in_vain_at.is_some() {
            return;
        }
        // A quick batch lowers the score for slow batches but does not reset it. On links that keep
        // failing and recovering, a few batches are quick between the stalls, and a reset would
        // hide the problem.
        let elapsed = cx.now - self.scored_at;
        self.scored_at = cx.now;
        let latency = latency.saturating_sub(awaited_write * WRITES_PER_BATCH);
        self.slow_batch_score = if latency > cx.tuning.slow_batch_latency() {
            let penalty = elapsed.min(latency).min(cx.tuning.max_slow_batch_penalty());
            (self.slow_batch_score + penalty).min(cx.tuning.max_slow_batch_score())
        } else {
            self.slow_batch_score.saturating_sub(elapsed)
        };
    }
}

fn has_fit_backup(cx: &Context, peers: &Peers) -> bool {
    peers
        .gossip(cx)
        .any(|(_, gossip)| gossip.role == Role::Backup && !gossip.alarms.unfit_to_lead)
}

/// Measures how long the flushed log, or the state machine, takes to reach the commit point.
#[derive(Default)]
struct Lag {
    /// The commit point, in blocks, that is being waited for, and when it was first seen.
    behind: Option<(u64, Instant)>,
    /// How many blocks have been flushed or applied.
    reached: u64,
    /// When `reached` last changed.
    reached_at: Instant,
}

impl Lag {
    /// Records progress. If `reached` has caught up with the commit point that was being waited
    /// for, returns how long the wait was.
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

    /// Whether the commit point that is being waited for has not been reached within the lag
    /// timeout, even if there has been some progress.
    fn is_stuck(&self, cx: &Context) -> bool {
        self.behind
            .is_some_and(|(_, since)| cx.now - since > cx.tuning.lag_timeout())
    }

    /// Whether the commit point has not been reached, and there has been no progress at all for the
    /// lag timeout.
    fn has_stopped(&self, cx: &Context) -> bool {
        self.is_stuck(cx) && cx.now - self.reached_at > cx.tuning.lag_timeout()
    }
}
