//! Tracks the free space on this replica's disk.

use std::io;
use std::time::Duration;

use mendlog_base::Instant;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Finished;
use mendlog_replica_api::{Event, Lane};

/// The last measurement of free space.
#[derive(Default)]
pub struct Health {
    free_bytes: Option<u64>,
    free_space_probe: FreeSpaceProbe,
}

/// The job that measures free space. It runs in [`Lane::Read`], so it also shows whether that
/// lane's threads are stuck.
#[derive(Default)]
struct FreeSpaceProbe {
    running_since: Option<Instant>,
    next_at: Instant,
    /// How many bytes the store had written when the last measurement began.
    written: u64,
}

impl Health {
    /// Starts a job to measure the free space, if enough time has passed or enough bytes have been
    /// written since the last measurement.
    pub fn poll(&mut self, cx: &mut Context) {
        let free_space_probe = &mut self.free_space_probe;
        let written = cx.store.written_bytes();
        let stride = cx.tuning.free_space_probe_bytes();
        if free_space_probe.running_since.is_none()
            && (written - free_space_probe.written >= stride || cx.due(free_space_probe.next_at))
        {
            free_space_probe.running_since = Some(cx.now);
            free_space_probe.written = written;
            cx.run(Lane::Read, "measure free space", |store| {
                Finished::FreeSpace(store.disk().free_bytes())
            });
        }
    }

    /// Records a measurement of free space, and reports it if the disk has become full or has room
    /// again.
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

    /// How long the current measurement has been waiting. A long
    /// wait shows that [`Lane::Read`] is stuck.
    pub fn probe_wait(&self, cx: &Context) -> Duration {
        self.free_space_probe
            .running_since
            .map_or(Duration::ZERO, |since| cx.now - since)
    }

    /// The disk's free space in bytes, or `None` until it has been measured.
    pub fn free_bytes(&self) -> Option<u64> {
        self.free_bytes
    }

    /// Whether free space is below the reserve. If so, the primary should not rely on this replica
    /// to store new writes, though writes in progress can finish.
    pub fn is_full(&self, cx: &Context) -> bool {
        self.free_bytes
            .is_some_and(|free| free < cx.tuning.reserve_bytes)
    }

    /// Whether free space is below half the reserve. If so, the log and the tables stop growing,
    /// which leaves the remaining space for repairs and view changes.
    pub fn must_not_grow(&self, cx: &Context) -> bool {
        self.free_bytes
            .is_some_and(|free| free < cx.tuning.hard_reserve_bytes())
    }

    /// Whether there is room for a few more log blocks, even if the log must not otherwise grow.
    pub fn has_room_for_controls(&self, cx: &Context) -> bool {
        self.free_bytes
            .is_none_or(|free| free >= cx.tuning.last_reserve_bytes())
    }
}
