//! Interrupt coalescing for a client thread.
//!
//! At the peak a request reaches each client thread every 80 µs. Sleeping and being woken for it
//! costs more than serving it, and the thread then wakes the driver too. So while calls are that
//! frequent, the thread looks at its sockets at most once in a [`GAP`], and takes several requests
//! in each turn. Replies never wait for that. `journal/wake-ups.md` has the measurements.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// From the start of one turn to the start of the next. On average a request waits for less than
/// half of it.
const GAP: Duration = Duration::from_micros(250);

/// The rate of calls is measured over this time.
const PERIOD: Duration = Duration::from_millis(10);

/// With fewer calls than this in a period, a gap would seldom gather two, and would only add a
/// wake-up of its own.
const MIN_CALLS: usize = 50;

/// Decides when one client thread rests.
pub struct Coalescer {
    state: Mutex<State>,
    interrupted: Condvar,
}

struct State {
    turn_began: Instant,
    period_began: Instant,
    calls: usize,
    is_busy: bool,
    has_replies: bool,
}

impl State {
    fn new(now: Instant) -> Self {
        Self {
            turn_began: now,
            period_began: now,
            calls: 0,
            is_busy: false,
            has_replies: false,
        }
    }

    fn begin_turn(&mut self, now: Instant) {
        self.turn_began = now;
        self.has_replies = false;
        let elapsed = now - self.period_began;
        if elapsed >= PERIOD {
            self.is_busy = self.calls as f64 >= MIN_CALLS as f64 * elapsed.div_duration_f64(PERIOD);
            self.period_began = now;
            self.calls = 0;
        }
    }

    fn rests_until(&self) -> Option<Instant> {
        (self.is_busy && !self.has_replies).then(|| self.turn_began + GAP)
    }
}

impl Default for Coalescer {
    fn default() -> Self {
        Self {
            state: Mutex::new(State::new(Instant::now())),
            interrupted: Condvar::new(),
        }
    }
}

impl Coalescer {
    /// For the client thread, when it has looked at its sockets.
    pub fn begin_turn(&self) {
        self.state.lock().begin_turn(Instant::now());
    }

    /// Counts calls that the thread has passed to the driver.
    pub fn count_calls(&self, calls: usize) {
        self.state.lock().calls += calls;
    }

    /// For the client thread, when it has run out of tasks. Blocks for what is left of the gap, if
    /// any.
    pub fn end_turn(&self) {
        let mut state = self.state.lock();
        if let Some(until) = state.rests_until().filter(|&until| until > Instant::now()) {
            self.interrupted.wait_until(&mut state, until);
        }
    }

    /// Ends the thread's rest, or prevents its next one, because there are replies for it.
    pub fn interrupt(&self) {
        self.state.lock().has_replies = true;
        self.interrupted.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_rests_only_while_calls_are_frequent_and_no_reply_is_waiting() {
        let mut now = Instant::now();
        let mut state = State::new(now);
        let mut rest_after = |calls, time, has_replies| {
            state.calls = calls;
            now += time;
            state.begin_turn(now);
            state.has_replies = has_replies;
            state.rests_until().map(|until| until - now)
        };

        assert_eq!(rest_after(MIN_CALLS - 1, PERIOD, false), None);
        assert_eq!(rest_after(MIN_CALLS, PERIOD, false), Some(GAP));
        assert_eq!(rest_after(MIN_CALLS, PERIOD, true), None);
        assert_eq!(rest_after(MIN_CALLS, 2 * PERIOD, false), None);
    }
}
