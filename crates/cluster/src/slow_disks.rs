//! Finds out whether the cluster is waiting for a slow disk that it cannot do without.
//!
//! A commit and a view change each need writes on a majority of disks. If every majority includes a
//! slow one, no other primary would be quicker, and a view change only gives that disk more to write.
//! The protocol then does not count the wait toward its timeouts.
//!
//! Each replica times its own writes, and tells its peers while they are slow. A disk counts as *busy*
//! only during a slow write and just after it. So if something else holds a view up, the disks fall
//! idle and the usual timeouts run.
//!
//! Safety never depends on this module. See `docs/design/protocol.md#failure-detection`.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_base::{Instant, ReplicaId, ReplicaSet};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Body, DiskPace};
use mendlog_vsr::{BusyDisks, TrustLevel};

use crate::failure_detector::{is_recent, nth_longest};
use crate::gossip::Peers;
use crate::placement::links;

/// A disk's usual time is what half of this many writes took.
const TIMED_WRITES: usize = 6;

/// How many times as long as a superblock's write a commit may take: an append takes half as long, and
/// a batch may have to wait for the two writes of the one before it.
const SUPERBLOCKS_PER_COMMIT: u32 = 3;

/// When the writes began that are in flight, or have failed and will be retried.
#[derive(Clone, Copy, Default)]
pub struct PendingWrites {
    pub log: Option<Instant>,
    pub superblock: Option<Instant>,
}

/// Times this replica's writes, and keeps what the peers say of theirs.
#[derive(Default)]
pub struct SlowDisks {
    timer: WriteTimer,
    /// Each replica's last report, this one's included, and when it was made.
    reports: [(DiskPace, Instant); ReplicaId::LIMIT as usize],
    /// When a disk that stays slow is next reported.
    report_at: Instant,
    is_backed_off: bool,
    /// See [`Self::set_promise_time`].
    promise_time: Duration,
}

impl SlowDisks {
    /// Times the writes, and tells the peers if they are slow. Call it at every poll, after any new
    /// write has been started.
    pub fn observe_writes(&mut self, cx: &mut Context, pending: PendingWrites) {
        self.timer.observe(cx, pending);
        let pace = self.timer.pace(cx);
        let (earlier, _) = std::mem::replace(&mut self.reports[cx.me.index()], (pace, cx.now));
        let has_changed = earlier.current().is_zero() != pace.current().is_zero();
        if has_changed || pace != DiskPace::default() && cx.due(self.report_at) {
            self.report_at = cx.now + cx.tuning.gossip_period();
            cx.broadcast(cx.audience(), Body::DiskPace(pace));
        }
    }

    /// Takes a peer's report.
    pub fn on_report(&mut self, cx: &Context, from: ReplicaId, pace: DiskPace) {
        self.reports[from.index()] = (pace, cx.now);
    }

    /// Notes whether this replica leads, or campaigns, after an attempt that failed. The replicas that
    /// seemed able to stand in for a slow disk have then had their turn, and are not counted on again.
    pub fn set_backed_off(&mut self, is_backed_off: bool) {
        self.is_backed_off = is_backed_off;
    }

    /// On a primary whose batches have yet to commit promptly, notes how long the disks of its majority
    /// took to write their promises. That shows a slow disk whose reports do not arrive.
    pub fn set_promise_time(&mut self, time: Duration) {
        self.promise_time = time;
    }

    /// The voters whose disks are busy, and whether the cluster must wait for them.
    pub fn busy(&self, cx: &Context, peers: &Peers) -> BusyDisks {
        let busy = self.select(cx, |pace| !pace.current().is_zero());
        if busy.is_empty() {
            return BusyDisks::default();
        }
        let hung = self.select(cx, |pace| pace.pending() > cx.tuning.hung_write_time());
        // A replica whose own disk is busy must leave the lead to any majority that might do without it.
        let unable = peers
            .gossip(cx)
            .filter(|(_, it)| it.alarms.full || it.trust_level == TrustLevel::Empty)
            .filter(|_| !busy.contains(cx.me))
            .map(|(peer, _)| peer);
        let unable: ReplicaSet = unable.collect();

        let leads_without = |leader: ReplicaId, absent: ReplicaSet| {
            let followers = links(cx, peers, leader).minus(absent);
            cx.members.is_majority(followers)
        };
        let any_leads_without = |absent: ReplicaSet| {
            let mut leaders = cx.members.voters().iter();
            leaders.any(|leader| leads_without(leader, absent))
        };
        let is_worth_waiting = if leads_without(cx.me, hung.union(unable)) {
            !any_leads_without(busy.union(unable))
        } else {
            // The wait may never end, so keep it up only if no view could form at all. This one can
            // at least answer reads.
            leads_without(cx.me, ReplicaSet::NONE) && !any_leads_without(busy)
        };
        let writing = busy.minus(hung);
        let is_last_hope = self.is_backed_off && !writing.without(cx.me).is_empty();
        BusyDisks {
            writing,
            are_needed: is_worth_waiting || is_last_hope,
        }
    }

    /// How long a write takes at present on the slowest disk that the cluster must wait for, or zero.
    pub fn awaited_write(&self, cx: &Context, peers: &Peers) -> Duration {
        if !self.busy(cx, peers).are_needed {
            return self.promise_time;
        }
        let reported = self.paces(cx).map(|(_, pace)| pace.current());
        nth_longest(1, reported).max(self.promise_time)
    }

    /// How long the slowest disk that the cluster must wait for may hold up even the smallest batch.
    /// Appends are left out, since smaller batches would shorten those.
    pub fn delay(&self, cx: &Context, peers: &Peers) -> Duration {
        let writes = self.paces(cx).map(|(_, pace)| pace.superblock_micros);
        match writes.max().filter(|&micros| micros > 0) {
            Some(micros) if self.busy(cx, peers).are_needed => {
                Duration::from_micros(micros) * SUPERBLOCKS_PER_COMMIT
            }
            _ => Duration::ZERO,
        }
    }

    /// Tells the operator which disks are slow, if any are.
    pub fn notice(&self, cx: &Context) -> Option<String> {
        let describe = |(replica, pace): (ReplicaId, DiskPace)| {
            let member = cx.roster.holder(replica).unwrap_or(replica);
            if pace.pending() > cx.tuning.ack_trouble_delay().max(pace.usual() * 2) {
                let seconds = pace.pending().as_secs();
                Some(format!(
                    "the disk of replica {member} has not finished a write in {seconds} s"
                ))
            } else {
                let millis = pace.usual().as_millis();
                (millis > 0).then(|| {
                    format!(
                        "the disk of replica {member} is slow, and takes {millis} ms for a write"
                    )
                })
            }
        };
        let disks: Vec<_> = self.paces(cx).filter_map(describe).collect();
        let needed = cx.quorums.majority();
        (!disks.is_empty()).then(|| {
            format!(
                "{}; each payment waits for {needed} disks, so start any replica that is down, and repair or \
                 replace the disk",
                disks.join("; ")
            )
        })
    }

    /// Whether the cluster is waiting for a write of this replica's that is long overdue.
    pub fn is_own_write_awaited(&self, cx: &Context, peers: &Peers) -> bool {
        let limit = |pace: DiskPace| cx.tuning.ack_trouble_delay().max(pace.usual() * 2);
        let overdue = self.select(cx, |pace| pace.pending() > limit(pace));
        overdue.contains(cx.me) && self.busy(cx, peers).are_needed
    }

    /// Says whose disks a view change is waiting for, if it cannot do without them.
    pub fn why_no_view(&self, cx: &Context, peers: &Peers) -> Option<String> {
        if !self.busy(cx, peers).are_needed {
            return None;
        }
        let slow = self.select(cx, |pace| pace.current() > cx.tuning.timeout);
        let members = slow.iter().filter_map(|it| cx.roster.holder(it));
        let members: ReplicaSet = members.collect();
        (!members.is_empty()).then(|| {
            format!(
                "a view change is waiting for the slow or failing disks of replicas {members:?}; start any replica \
                 that is down, and repair or replace those disks"
            )
        })
    }

    /// The fresh reports of the voters, and this replica's own.
    fn paces(&self, cx: &Context) -> impl Iterator<Item = (ReplicaId, DiskPace)> {
        let replicas = cx.members.voters().with(cx.me).iter();
        replicas.filter_map(|replica| {
            let (pace, at) = self.reports[replica.index()];
            (pace != DiskPace::default() && is_recent(cx, at)).then_some((replica, pace))
        })
    }

    fn select(&self, cx: &Context, test: impl Fn(DiskPace) -> bool) -> ReplicaSet {
        let matching = self.paces(cx).filter(|&(_, pace)| test(pace));
        matching.map(|(replica, _)| replica).collect()
    }
}

/// Times the writes of this replica's log and superblock.
#[derive(Default)]
struct WriteTimer {
    pending: PendingWrites,
    /// How long the last write of the superblock took.
    superblock: Duration,
    /// How long the last slow write took, and until when it makes the disk count as busy.
    recent: Option<(Duration, Instant)>,
    /// How long the last writes took, newest first.
    latest: VecDeque<Duration>,
    /// What half of those took, if that is long enough to tell the operator.
    usual: Duration,
    finished_at: Instant,
}

impl WriteTimer {
    fn observe(&mut self, cx: &Context, pending: PendingWrites) {
        let earlier = std::mem::replace(&mut self.pending, pending);
        if let Some(began) = earlier.log.filter(|&it| pending.log != Some(it)) {
            self.on_finished(cx, cx.now - began);
        }
        if let Some(began) = earlier
            .superblock
            .filter(|&it| pending.superblock != Some(it))
        {
            self.superblock = cx.now - began;
            self.on_finished(cx, self.superblock);
        }
    }

    fn on_finished(&mut self, cx: &Context, took: Duration) {
        // Notes and side records are not timed, but follow these writes and take about as long.
        let until = cx.now + (took * 2).min(cx.tuning.call_timeout);
        if took > cx.tuning.slow_write_time() && self.recent.is_none_or(|it| it.1 < until) {
            self.recent = Some((took, until));
        }
        self.finished_at = cx.now;
        self.latest.truncate(TIMED_WRITES - 1);
        self.latest.push_front(took);
        let long = self.latest.iter().copied();
        let long = long.filter(|&it| it > cx.tuning.reported_write_time());
        self.usual = nth_longest(TIMED_WRITES / 2, long);
    }

    fn pace(&self, cx: &Context) -> DiskPace {
        let pending = self
            .pending
            .log
            .into_iter()
            .chain(self.pending.superblock)
            .min();
        let pending = pending.map(|began| cx.now - began);
        let pending = pending.filter(|&it| it > cx.tuning.slow_write_time());
        let recent = self.recent.filter(|&(_, until)| cx.now < until);
        let is_busy = pending.is_some() || recent.is_some();
        let superblock = self
            .pending
            .superblock
            .map_or(Duration::ZERO, |began| cx.now - began);
        let superblock = Some(superblock.max(self.superblock));
        let is_fresh = cx.now - self.finished_at < cx.tuning.silence_memory();
        let micros = |time: Option<Duration>| time.unwrap_or_default().as_micros() as u64;
        DiskPace {
            pending_micros: micros(pending),
            recent_micros: micros(recent.map(|(took, _)| took)),
            superblock_micros: micros(superblock.filter(|&it| is_busy && it > cx.tuning.timeout)),
            usual_micros: micros(is_fresh.then_some(self.usual)),
        }
    }
}
