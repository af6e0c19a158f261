//! Interrupt coalescing for a client thread: under load, the thread polls its sockets less often
//! and handles several requests per wake-up.
//!
//! At peak load a request reaches each client thread every 80 µs. Sleeping and waking for each
//! request costs more than serving it, and wakes the driver too. So while calls are frequent, the
//! thread polls its sockets at most once per [`COALESCE_GAP`], or up to about twice that between
//! distant sites. Replies from the driver are never delayed. `journal/wake-ups.md` has the measurements.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::sync::Notify;

use crate::config::{COALESCE_GAP, COALESCE_MIN_CALLS, COALESCE_PERIOD};

/// Decides when one client thread pauses before polling its sockets.
pub struct Coalescer {
    state: Mutex<State>,
    interrupted: Condvar,
    replied: Notify,
}

struct State {
    turn_began: Instant,
    period_began: Instant,
    calls: usize,
    /// The least time between two polls, if calls are frequent enough for a pause to gather several.
    gap: Option<Duration>,
    has_replies: bool,
    is_paused: bool,
    /// Whether replies have ended a pause, and the sockets have not been polled since.
    owes_poll: bool,
}

impl State {
    fn new(now: Instant) -> Self {
        Self {
            turn_began: now,
            period_began: now,
            calls: 0,
            gap: None,
            has_replies: false,
            is_paused: false,
            owes_poll: false,
        }
    }

    fn begin_turn(&mut self, now: Instant, patience: Duration) {
        self.turn_began = now;
        self.has_replies = false;
        let elapsed = now - self.period_began;
        if elapsed >= COALESCE_PERIOD {
            let gap = COALESCE_GAP.max(2 * patience);
            let least = COALESCE_MIN_CALLS as f64 * COALESCE_GAP.div_duration_f64(gap);
            let is_busy = self.calls as f64 >= least * elapsed.div_duration_f64(COALESCE_PERIOD);
            self.gap = is_busy.then_some(gap);
            self.period_began = now;
            self.calls = 0;
        }
    }

    fn pauses_until(&self) -> Option<Instant> {
        Some(self.turn_began + self.gap.filter(|_| !self.has_replies)?)
    }
}

impl Default for Coalescer {
    fn default() -> Self {
        Self {
            state: Mutex::new(State::new(Instant::now())),
            interrupted: Condvar::new(),
            replied: Notify::new(),
        }
    }
}

impl Coalescer {
    /// Records that the client thread has just polled its sockets. `patience` is the replica's.
    pub fn begin_turn(&self, patience: Duration) {
        self.state.lock().begin_turn(Instant::now(), patience);
    }

    /// Counts calls that the thread has passed to the driver.
    pub fn count_calls(&self, calls: usize) {
        self.state.lock().calls += calls;
    }

    /// Called by the client thread when it has run out of tasks. If the thread is busy enough to
    /// coalesce, this blocks until its next poll of the sockets is due.
    pub fn end_turn(&self) {
        let mut state = self.state.lock();
        if let Some(until) = state.pauses_until().filter(|&until| until > Instant::now()) {
            state.is_paused = true;
            self.interrupted.wait_until(&mut state, until);
            state.is_paused = false;
            if state.has_replies {
                // Tokio now runs the woken task without polling the sockets.
                state.owes_poll = true;
                self.replied.notify_one();
            }
        }
    }

    /// Wakes the client thread, from its pause or otherwise, because the driver has replies for it.
    pub fn announce_replies(&self) {
        let mut state = self.state.lock();
        state.has_replies = true;
        let is_paused = state.is_paused;
        drop(state);
        if is_paused {
            self.interrupted.notify_one();
        } else {
            self.replied.notify_one();
        }
    }

    /// Waits until the driver has announced replies.
    pub async fn replies(&self) {
        if std::mem::take(&mut self.state.lock().owes_poll) {
            // This has the sockets polled, once the last replies have been sent.
            tokio::task::yield_now().await;
        }
        self.replied.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_pauses_only_while_calls_are_frequent_and_no_reply_is_waiting() {
        let mut now = Instant::now();
        let mut state = State::new(now);
        let mut pause_after = |calls, time, has_replies| {
            state.calls = calls;
            now += time;
            state.begin_turn(now, Duration::ZERO);
            state.has_replies = has_replies;
            state.pauses_until().map(|until| until - now)
        };

        assert_eq!(
            pause_after(COALESCE_MIN_CALLS - 1, COALESCE_PERIOD, false),
            None
        );
        assert_eq!(
            pause_after(COALESCE_MIN_CALLS, COALESCE_PERIOD, false),
            Some(COALESCE_GAP)
        );
        assert_eq!(pause_after(COALESCE_MIN_CALLS, COALESCE_PERIOD, true), None);
        assert_eq!(
            pause_after(COALESCE_MIN_CALLS, 2 * COALESCE_PERIOD, false),
            None
        );
    }

    #[test]
    fn between_distant_sites_a_thread_pauses_for_longer_and_so_with_fewer_calls() {
        let pause_after = |calls| {
            let mut state = State::new(Instant::now());
            let now = state.period_began + COALESCE_PERIOD;
            state.calls = calls;
            state.begin_turn(now, COALESCE_GAP);
            state.pauses_until().map(|until| until - now)
        };
        assert_eq!(pause_after(COALESCE_MIN_CALLS / 3), None);
        assert_eq!(
            pause_after(COALESCE_MIN_CALLS * 2 / 3),
            Some(2 * COALESCE_GAP)
        );
    }
}
