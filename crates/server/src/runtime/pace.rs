//! Decides how the driver spends the time between two turns.
//!
//! Sleeping and waking costs about as much as a turn, and delays the input that ends the sleep. That
//! is of no account while inputs are rare, so the driver then simply sleeps. Once they are frequent,
//! the better choice depends on what else a payment waits for:
//!
//! - **Between distant sites** it waits for round trips. The driver *pauses*, and takes all the
//!   messages and calls that have gathered in one turn.
//! - **Within a site** it mostly waits for threads to wake, some twenty times. The driver *polls* for
//!   a moment before it sleeps, as long as no other thread wants its core.
//!
//! A driver that is nearly always working also leaves small jobs to the pools, and seals fewer batches.
//! `journal/the-drivers-pace.md` has the measurements.

use std::time::Duration;

use mendlog_base::{Instant, Position};

use crate::config::{
    CROWDED_REST, CROWDED_SHARE, DRIVER_BUSY_SHARE, DRIVER_LOAD_PERIOD, FREQUENT_INPUTS,
    LONGEST_POLL, POLLED_ENTRIES, SHORTEST_PAUSE,
};

/// What the driver does after a turn, if nothing is waiting. It sleeps if there is still nothing afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rest {
    /// Only sleep.
    Sleep,
    /// Leave messages and calls alone until this long after the turn began.
    Pause(Duration),
    /// Keep looking for input for this long.
    Poll(Duration),
}

/// The recent load on the driver.
#[derive(Default)]
pub struct Pace {
    period: Period,
    are_inputs_frequent: bool,
    are_entries_frequent: bool,
    crowded_until: Instant,
    /// The share of a core that the thread has used, and that it has used for anything but polling.
    used: f64,
    worked: f64,
    /// The recent share of the time for which other threads have had the core instead of polling.
    displaced: f64,
}

#[derive(Default)]
struct Period {
    began: Instant,
    committed: Position,
    processor_time: Duration,
    inputs: usize,
    polled: Duration,
    displaced: Duration,
}

impl Pace {
    /// Notes a turn that took this many `inputs`, and after which the log is `committed` so far.
    /// `processor_time` reads how much the thread has used.
    pub fn on_turn(
        &mut self,
        now: Instant,
        inputs: usize,
        committed: Position,
        processor_time: impl FnOnce() -> Duration,
    ) {
        let period = &mut self.period;
        period.inputs += inputs;
        let elapsed = now - period.began;
        if elapsed < DRIVER_LOAD_PERIOD {
            return;
        }
        let rate = |count: u64| count as f64 / elapsed.as_secs_f64();
        self.are_inputs_frequent = rate(period.inputs as u64) >= FREQUENT_INPUTS;
        let entries = committed.0.saturating_sub(period.committed.0);
        self.are_entries_frequent = rate(entries) >= POLLED_ENTRIES;
        let processor_time = processor_time();
        let used = processor_time.saturating_sub(period.processor_time);
        self.used = used.div_duration_f64(elapsed);
        self.worked = used.saturating_sub(period.polled).div_duration_f64(elapsed);
        self.displaced = self
            .displaced
            .midpoint(period.displaced.div_duration_f64(elapsed));
        if self.displaced > CROWDED_SHARE {
            self.crowded_until = now + CROWDED_REST;
        }
        *period = Period {
            began: now,
            committed,
            processor_time,
            ..Period::default()
        };
    }

    /// Notes that the driver has `polled` in vain for so long, and was then `displaced` by other threads.
    pub fn on_polled(&mut self, polled: Duration, displaced: Duration) {
        self.period.polled += polled;
        self.period.displaced += displaced;
    }

    /// Whether the thread may run jobs. Its polling counts as use, since a job would undo what that gains.
    pub fn has_time_for_jobs(&self) -> bool {
        self.used <= DRIVER_BUSY_SHARE
    }

    /// Whether inputs often have to wait for the thread.
    pub fn is_busy(&self) -> bool {
        self.worked > DRIVER_BUSY_SHARE
    }

    /// The rest to take now, given the replica's [`patience`](mendlog_replica::Replica::patience).
    pub fn rest(&self, now: Instant, patience: Duration) -> Rest {
        if !self.are_inputs_frequent {
            Rest::Sleep
        } else if patience >= SHORTEST_PAUSE {
            Rest::Pause(patience)
        } else if self.are_entries_frequent && now >= self.crowded_until {
            Rest::Poll(LONGEST_POLL)
        } else {
            Rest::Sleep
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = DRIVER_LOAD_PERIOD;
    const DISTANT: Duration = Duration::from_micros(700);

    /// A driver whose load is given one period at a time.
    #[derive(Default)]
    struct Loaded {
        pace: Pace,
        now: Instant,
        committed: Position,
        used: Duration,
    }

    impl Loaded {
        /// Runs for a period at these rates a second. Returns the rests within a site, and between sites.
        fn run(&mut self, inputs: u32, entries: u32) -> [Rest; 2] {
            let in_period = |rate: u32| (PERIOD * rate).as_secs();
            self.now = self.now + PERIOD;
            self.committed.0 += in_period(entries);
            let inputs = in_period(inputs) as usize;
            (self.pace).on_turn(self.now, inputs, self.committed, || self.used);
            [Duration::ZERO, DISTANT].map(|patience| self.pace.rest(self.now, patience))
        }
    }

    #[test]
    fn only_a_busy_driver_polls_within_a_site_and_pauses_between_sites() {
        let mut driver = Loaded::default();
        let pause = Rest::Pause(DISTANT);
        assert_eq!(driver.run(1000, 100), [Rest::Sleep; 2]);
        assert_eq!(driver.run(5000, 1000), [Rest::Sleep, pause]);
        assert_eq!(driver.run(8000, 150_000), [Rest::Poll(LONGEST_POLL), pause]);
        assert_eq!(driver.run(1000, 1_000_000), [Rest::Sleep; 2]);
    }

    #[test]
    fn a_driver_is_busy_for_one_period_after_each_in_which_it_mostly_worked() {
        let mut driver = Loaded::default();
        let judged = [(5, 0), (9, 0), (9, 4), (1, 0)].map(|(used, polled)| {
            driver.used += PERIOD * used / 10;
            driver.pace.on_polled(PERIOD * polled / 10, Duration::ZERO);
            driver.run(8000, 150_000);
            (driver.pace.is_busy(), driver.pace.has_time_for_jobs())
        });
        let idle = (false, true);
        assert_eq!(judged, [idle, (true, false), (false, false), idle]);
    }

    #[test]
    fn a_driver_whose_core_is_wanted_stops_polling_for_a_while() {
        let mut driver = Loaded::default();
        let polls = |driver: &mut Loaded| driver.run(8000, 150_000)[0] != Rest::Sleep;
        driver.pace.on_polled(Duration::ZERO, PERIOD / 2);
        assert!(polls(&mut driver));

        driver.pace.on_polled(Duration::ZERO, PERIOD / 2);
        let mut rested = Duration::ZERO;
        while !polls(&mut driver) {
            rested += PERIOD;
        }
        assert_eq!(rested, CROWDED_REST);
    }
}
