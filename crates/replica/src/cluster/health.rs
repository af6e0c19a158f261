//! This replica's own vital signs: whether its disk has room and keeps up, and whether its state
//! machine do.

use std::io;
use std::time::Duration;

use mendlog_base::{Head, Instant};

use crate::config::{SLOW_DISK_LATENESS, SLOW_DISK_PERIOD};
use crate::context::Context;
use crate::job::Finished;
use crate::{Event, Lane};

#[derive(Default)]
pub(crate) struct Health {
    free_bytes: Option<u64>,
    free_space_probe: FreeSpaceProbe,
    disk: Lag,
    state_machine: Lag,
    late_since: Option<Instant>,
    /// As a primary: the time for which its batches have lately taken much of a caller's patience,
    /// less the time for which they have not.
    sluggish_for: Duration,
    answered_at: Instant,
    commit: u64,
}

/// The measuring of free space. It is done in the lane of reads, so it also shows whether that lane
/// moves.
#[derive(Default)]
struct FreeSpaceProbe {
    running_since: Option<Instant>,
    next_at: Instant,
    /// How much the store had written when it was last begun.
    written: u64,
}

/// Something that follows the commit point.
#[derive(Default)]
struct Lag {
    /// A commit point that it has yet to reach, and when that was committed.
    behind: Option<(u64, Instant)>,
    /// How far it has got, and when it got there.
    reached: (u64, Instant),
}

impl Lag {
    /// Gives how late it was, each time that it reaches the point that it was behind.
    fn observe(&mut self, now: Instant, reached: u64, commit: u64) -> Option<Duration> {
        let lateness = self
            .behind
            .take_if(|(blocks, _)| reached >= *blocks)
            .map(|(_, since)| now - since);
        if reached != self.reached.0 {
            self.reached = (reached, now);
        }
        if reached < commit {
            self.behind.get_or_insert((commit, now));
        }
        lateness
    }

    fn is_stuck(&self, cx: &Context) -> bool {
        self.behind
            .is_some_and(|(_, since)| cx.now - since > cx.tuning.lag_timeout())
    }

    fn has_stopped(&self, cx: &Context) -> bool {
        self.is_stuck(cx) && cx.now - self.reached.1 > cx.tuning.lag_timeout()
    }
}

impl Health {
    pub fn poll(&mut self, cx: &mut Context, commit: Head, durable: Head, applied: Head) {
        let (free_space_probe, written) = (&mut self.free_space_probe, cx.store.written_bytes());
        let stride = cx.tuning.free_space_probe_bytes();
        if free_space_probe.running_since.is_none()
            && (written - free_space_probe.written >= stride || cx.due(free_space_probe.next_at))
        {
            (free_space_probe.running_since, free_space_probe.written) = (Some(cx.now), written);
            cx.run(Lane::Read, "measure free space", |store| {
                Finished::FreeSpace(store.disk().free_bytes())
            });
        }
        self.state_machine
            .observe(cx.now, applied.blocks, commit.blocks);
        let lateness = self.disk.observe(cx.now, durable.blocks, commit.blocks);
        let in_time = commit.blocks > self.commit && self.disk.behind.is_none();
        match lateness {
            Some(lateness) if lateness > SLOW_DISK_LATENESS => {
                _ = self.late_since.get_or_insert(cx.now)
            }
            Some(_) => self.late_since = None,
            None if in_time => self.late_since = None,
            None => {}
        }
        self.commit = commit.blocks;
    }

    /// Called while this replica leads a cluster that is running flat out. The fastest four disks
    /// then set the pace, and the other two finish late however healthy they are. Only a disk that
    /// is stuck counts as slow.
    pub fn excuse_lateness(&mut self) {
        self.late_since = None;
    }

    pub fn on_measured(&mut self, cx: &mut Context, free_bytes: io::Result<u64>) {
        let was_full = self.is_full(cx);
        self.free_bytes = free_bytes.ok().or(self.free_bytes);
        self.free_space_probe.running_since = None;
        self.free_space_probe.next_at = cx.now + cx.tuning.free_space_probe_period();
        match (was_full, self.is_full(cx)) {
            (false, true) => cx.event(Event::DiskFull),
            (true, false) => cx.event(Event::DiskHasRoom),
            _ => {}
        }
    }

    /// `None` until it has been measured.
    pub fn free_bytes(&self) -> Option<u64> {
        self.free_bytes
    }

    /// Into its reserve: new writes should not count on this replica, but those under way can
    /// finish.
    pub fn is_full(&self, cx: &Context) -> bool {
        self.free_bytes
            .is_some_and(|free| free < cx.tuning.reserve_bytes)
    }

    /// Half way through its reserve. The rest is for repairs and view changes.
    pub fn must_not_grow(&self, cx: &Context) -> bool {
        self.free_bytes
            .is_some_and(|free| free < cx.tuning.hard_reserve_bytes())
    }

    /// Takes a primary's worst latency in a gossip period, which is zero if no batch was answered,
    /// or `None` from a backup. Slow links show nowhere else: acks keep coming, only too late to be
    /// of use.
    pub fn observe_latency(&mut self, cx: &Context, latency: Option<Duration>) {
        let Some(latency) = latency else {
            return self.sluggish_for = Duration::ZERO;
        };
        if latency.is_zero() {
            return;
        }
        // On links that flap, a few batches go quickly between the stalls.
        let span = cx.now - std::mem::replace(&mut self.answered_at, cx.now);
        self.sluggish_for = if latency > cx.tuning.slow_batch_latency() {
            (self.sluggish_for + span.min(latency).min(cx.tuning.max_slow_batch_penalty()))
                .min(cx.tuning.max_slow_batch_score())
        } else {
            self.sluggish_for.saturating_sub(span)
        };
    }

    /// Whether the state machine has stopped following the log, and so can answer no read.
    pub fn state_machine_has_stopped(&self, cx: &Context) -> bool {
        self.state_machine.has_stopped(cx)
    }

    pub fn is_slow(&self, cx: &Context) -> bool {
        let read_wait = self
            .free_space_probe
            .running_since
            .map_or(Duration::ZERO, |since| cx.now - since);
        if self.sluggish_for.max(read_wait) > cx.tuning.patience {
            return true;
        }
        let always_late = self
            .late_since
            .is_some_and(|since| cx.now - since > SLOW_DISK_PERIOD)
            && self.disk.behind.is_some();
        always_late || self.disk.is_stuck(cx) || self.state_machine.is_stuck(cx)
    }
}
