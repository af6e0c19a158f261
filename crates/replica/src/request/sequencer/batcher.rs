//! Decides when a batch is due and which queued requests go in it, and keeps the batch until it is
//! applied.
//!
//! Requests leave the [`FairQueue`] only when the [`ReplicationWindow`] has room for them, so one
//! bank's backlog cannot delay the other banks' payments.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_base::{Head, Instant};
use mendlog_ledger::Request;
use mendlog_replica_api::config::{FULL_BATCH_TRANSFERS, MAX_BATCH_TRANSFERS};
use mendlog_replica_api::context::Context;
use mendlog_store::Batch;

use super::{PrimaryState, Taken};
use crate::request::Origin;
use crate::request::batch_timer::BatchTimer;
use crate::request::congestion::Departure;
use crate::request::fair_queue::FairQueue;
use crate::request::window::{Limits, ReplicationWindow};

type Queue = FairQueue<(Origin, Request)>;

/// The batches of one view that are sealed and not yet applied, and the limit on them.
#[derive(Default)]
pub(super) struct Batcher {
    inflight: VecDeque<InflightBatch>,
    window: ReplicationWindow,
    /// Whether the window has been given its first size.
    has_sized_window: bool,
    /// Whether the replication window is the bottleneck: a request has found no room in it, and no
    /// room has been freed since.
    is_saturated: bool,
    /// Until when batches are spaced as for a full window. Each applied batch frees a little room, and
    /// sealing at once into that would spend a slow disk's time on padding and on short writes.
    backlogged_until: Instant,
    /// Whether the last batch left out a request only for its own size, although the window had room.
    /// On a fast path the next is then not spaced, or a backlog would hold the rate to one batch in each
    /// gap, and so keep itself going.
    has_overflowed: bool,
    /// Whether the replication window is closed to new requests until it is empty. This is set when
    /// a batch stays unapplied for longer than the call timeout.
    is_draining: bool,
    timer: BatchTimer,
    worst_latency: Duration,
}

/// The size of the request that is next in the fair queue, and whether the replication window has
/// room for that request.
#[derive(Clone, Copy)]
struct NextRequest {
    transfers: usize,
    has_room: bool,
}

/// A batch that has been sealed and not yet applied.
struct InflightBatch {
    head: Head,
    sealed_at: Instant,
    committed_at: Option<Instant>,
    departure: Departure,
    origins: Vec<Origin>,
    requests: Vec<Request>,
}

/// How long a batch may go unapplied before the window closes. A slow disk's delay does not count,
/// since a batch of one transfer would have it too.
fn overdue_after(cx: &Context) -> Duration {
    cx.tuning.call_timeout + cx.disk_delay
}

impl Batcher {
    /// A batcher with nothing in flight. `was_overdue` is whether the window must start small.
    pub fn new(was_overdue: bool) -> Self {
        let mut batcher = Self::default();
        if was_overdue {
            batcher.window.start_slowly();
            batcher.has_sized_window = true;
        }
        batcher
    }

    /// The latency of the slowest batch since this method was last called, measured from sealing to
    /// applying.
    pub fn take_worst_latency(&mut self) -> Duration {
        std::mem::take(&mut self.worst_latency)
    }

    /// How many transfers are sealed and not yet applied, and the replication window's current
    /// limit on that number.
    pub fn window_status(&self, cx: &Context) -> (usize, usize) {
        (self.window.in_flight(), self.window.limits(&cx.tuning).all)
    }

    /// Whether requests are waiting for room in the replication window.
    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }

    /// Records how long a majority took to answer a heartbeat. The replication window's size
    /// depends on this round trip.
    pub fn on_round_trip(&mut self, cx: &Context, round_trip: Duration) {
        self.window.on_round_trip(cx.now, round_trip);
    }

    /// Whether the window is closed only because batches from earlier views are still being applied.
    pub fn waits_for_earlier_views(&self) -> bool {
        self.is_draining && self.window.in_flight() == 0
    }

    /// The requests that are sealed and not yet applied.
    pub fn unapplied(&self) -> impl Iterator<Item = &Request> {
        self.inflight.iter().flat_map(|batch| &batch.requests)
    }

    /// Follows the progress of the disk and of the state machine.
    pub fn update(&mut self, cx: &Context, primary: &PrimaryState) {
        if !std::mem::replace(&mut self.has_sized_window, true) {
            self.window.start_with(primary.first_burst);
        }
        self.update_draining(cx, primary);
        let flushes = &cx.counters.superblock_flushes;
        self.window.on_flushes(flushes.count(), flushes.sum());
        self.window
            .set_reachable(primary.peers.detector.reachable(cx));
        let unflushed = primary.head.position - primary.flushed.position;
        let uncommitted = primary.head.position - primary.commit.position;
        self.window
            .set_backlog(uncommitted as usize, unflushed as usize);
        let is_committed = |it: &&mut InflightBatch| it.head.blocks <= primary.commit.blocks;
        for batch in self.inflight.iter_mut().take_while(is_committed) {
            batch.committed_at.get_or_insert(cx.now);
        }
    }

    /// Protects a very slow machine from overload. If a batch has gone unapplied for a whole call
    /// timeout, the replication window is closed until it is empty, and then reopens from a size of
    /// one transfer. Without this, even a window of `Tuning::usual_window_transfers` could make every
    /// answer miss its deadline, and the retries would keep the window full for ever.
    ///
    /// Unapplied batches from earlier views count too. Otherwise each new primary would add to the
    /// backlog.
    fn update_draining(&mut self, cx: &Context, primary: &PrimaryState) {
        let is_overdue = |batch: &InflightBatch| cx.now - batch.sealed_at > overdue_after(cx);
        self.is_draining |= self.inflight.front().is_some_and(is_overdue);
        let has_inherited = primary.applied.blocks < primary.start.blocks;
        self.is_draining |= has_inherited && primary.apply_lag > cx.tuning.call_timeout;
        self.is_draining &= has_inherited || self.window.in_flight() > 0;
        if self.is_draining {
            self.window.start_slowly();
        }
    }

    /// The replication window's current limits. They are zero while the window is closed to let a
    /// backlog drain (see `update_draining`).
    fn limits(&self, cx: &Context) -> Limits {
        if self.is_draining {
            Limits::CLOSED
        } else {
            self.window.limits(&cx.tuning)
        }
    }

    /// Whether a batch should be sealed now: some request or expiry can go in it, and either it
    /// would be full or its timer is due.
    pub fn is_batch_due(
        &mut self,
        cx: &mut Context,
        primary: &PrimaryState,
        queue: &mut Queue,
        has_expiries: bool,
    ) -> bool {
        let limits = self.limits(cx);
        let next = if self.all_fit(queue, limits) {
            None
        } else {
            self.next_request(queue, limits)
        };
        let is_blocked = next.is_some_and(|next| !next.has_room);
        self.is_saturated |= is_blocked;
        if is_blocked {
            self.backlogged_until = cx.now + cx.tuning.gossip_period();
        }
        let is_backlogged = self.is_saturated || cx.now < self.backlogged_until;
        // When judging whether a batch would be full, count only the requests that have room in the
        // window. Otherwise a long queue would always seem to make a full batch, and a tiny batch
        // would be sealed whenever a little room was freed.
        let keeps_pace = self.has_overflowed && self.window.outruns_timer(&cx.tuning);
        let room = if is_backlogged && !keeps_pace {
            0
        } else {
            limits.all.saturating_sub(self.window.in_flight())
        };
        let next_transfers = next
            .filter(|next| next.has_room)
            .map_or(0, |next| next.transfers);
        let round_trip = self.window.round_trip();
        let is_full = queue.items().min(room) >= BatchTimer::full_batch(&cx.tuning, round_trip)
            || next_transfers >= FULL_BATCH_TRANSFERS;
        let has_requests = !queue.is_empty() && !is_blocked;
        if !has_requests && !has_expiries {
            return false;
        }
        let fitting = if next.is_none() { queue.items() } else { 0 };
        is_full
            || cx.due(self.timer.due_at(
                &cx.tuning,
                primary.disk,
                fitting,
                is_backlogged,
                round_trip,
            ))
    }

    /// The size of the request whose turn is next in the fair queue, and whether the replication
    /// window has room for it.
    fn next_request(&self, queue: &mut Queue, limits: Limits) -> Option<NextRequest> {
        let backlog = queue.next_backlog();
        let (_, request) = queue.peek()?;
        Some(NextRequest {
            transfers: request.load(),
            has_room: self.window.has_room(limits, request, backlog),
        })
    }

    /// Whether all the queued requests fit in one batch and in the window, as they usually do.
    fn all_fit(&self, queue: &Queue, limits: Limits) -> bool {
        queue.items() <= MAX_BATCH_TRANSFERS && self.window.has_room_for_all(limits, queue.items())
    }

    /// Takes requests in their fair order, for as long as they fit in the batch and in the window.
    pub fn take_batch(&mut self, cx: &Context, queue: &mut Queue) -> Taken {
        let limits = self.limits(cx);
        let mut taken = Taken::default();
        self.has_overflowed = false;
        if self.all_fit(queue, limits) {
            taken.extend(
                queue
                    .drain(cx.now)
                    .inspect(|(_, request)| self.window.reserve(request)),
            );
            return taken;
        }
        let mut transfers = 0;
        while let Some(next) = self.next_request(queue, limits)
            && next.has_room
        {
            self.has_overflowed = transfers > 0 && transfers + next.transfers > MAX_BATCH_TRANSFERS;
            let Some((origin, request)) = queue.pop_if(cx.now, |_| !self.has_overflowed) else {
                break;
            };
            self.window.reserve(&request);
            transfers += request.load();
            taken.extend([(origin, request)]);
        }
        taken
    }

    /// Reserves room in the window for a request that did not come from the queue.
    pub fn reserve(&mut self, request: &Request) {
        self.window.reserve(request);
    }

    /// Frees the room of a request that was taken, but will not be sealed.
    pub fn release(&mut self, request: &Request) {
        self.window.release(request);
    }

    /// Says whether the primary's thread is busy.
    pub fn set_busy(&mut self, is_busy: bool) {
        self.timer.is_thread_busy = is_busy;
    }

    /// Starts the wait for the next batch of queued requests.
    pub fn restart_timer(&mut self, now: Instant, batch: &Batch) {
        self.timer.on_sealed(now, batch);
    }

    /// Keeps a sealed batch's requests until it is applied.
    pub fn on_sealed(&mut self, cx: &mut Context, head: Head, (origins, requests): Taken) {
        assert_eq!(origins.len(), requests.len(), "each request has an origin");
        self.inflight.push_back(InflightBatch {
            head,
            sealed_at: cx.now,
            committed_at: None,
            departure: self.window.on_sealed(cx.now, &cx.tuning, &requests),
            origins,
            requests,
        });
        cx.counters.batches += 1;
    }

    /// The calls whose requests are in the last batch, in order, if that batch ends at `head`.
    pub fn origins_of_last(&self, head: Head) -> &[Origin] {
        let last = self.inflight.back().filter(|it| it.head == head);
        last.map_or(&[], |it| &it.origins)
    }

    /// Removes the oldest batch and frees its room, if the state machine has reported it or a later
    /// one as `applied`. Returns its head and its requests.
    pub fn pop_applied(&mut self, cx: &Context, applied: Head) -> Option<(Head, Taken)> {
        let batch = self.pop(applied)?;
        let latency = cx.now - batch.sealed_at;
        let committed_at = batch.committed_at.filter(|&at| at < cx.now);
        let apply_time = committed_at.map(|at| cx.now - at);
        self.window.on_apply_time(apply_time.unwrap_or_default());
        let applying_share = apply_time.map_or(0.0, |it| it.div_duration_f64(latency));
        self.window.set_disk_delay(cx.disk_delay);
        self.window.on_applied(
            cx.now,
            &cx.tuning,
            batch.departure,
            &batch.requests,
            applying_share,
        );
        // `update_draining` misses an overdue batch if the log is so far ahead of the state
        // machine that nothing may be sealed, and one job then applies the whole backlog.
        if latency > overdue_after(cx) {
            self.window.start_slowly();
        }
        self.worst_latency = self.worst_latency.max(latency);
        Some((batch.head, (batch.origins, batch.requests)))
    }

    /// Removes the oldest batch and frees its room, if a state transfer has skipped it. Such a batch
    /// is never reported as applied. [`Self::pop_applied`] frees its room too, but only when a later
    /// batch is applied. If the skipped batches fill the window, no later batch can be sealed, and
    /// the primary would be stuck.
    pub fn pop_skipped(&mut self, _now: Instant, applied: Head) -> Option<Taken> {
        let batch = self.pop(applied)?;
        batch
            .requests
            .iter()
            .for_each(|request| self.window.release(request));
        Some((batch.origins, batch.requests))
    }

    fn pop(&mut self, applied: Head) -> Option<InflightBatch> {
        let batch = self
            .inflight
            .pop_front_if(|batch| batch.head.blocks <= applied.blocks)?;
        self.is_saturated = false;
        Some(batch)
    }

    /// Panics if the batches in flight disagree with the replication window, or with the `head` of
    /// the log.
    pub fn check_invariants(&self, head: Head) {
        match self.inflight.back() {
            Some(last) => assert!(
                last.head.blocks <= head.blocks,
                "a sealed batch is not in the log"
            ),
            None => assert_eq!(
                self.window.in_flight(),
                0,
                "room in the replication window has leaked"
            ),
        }
    }
}
