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
//! `journal/the-drivers-pace.md` has the measurements.

use std::time::Duration;

use mendlog_base::{Instant, Position};

/// The rates below are measured over this long, which spans several batches.
const PERIOD: Duration = Duration::from_millis(20);

/// With fewer inputs a second than this, a pause would seldom gather two, and polling would seldom find one.
const FREQUENT_INPUTS: f64 = 3000.0;

/// A shorter pause than this would save less than its own wake-up costs.
const SHORTEST_PAUSE: Duration = Duration::from_micros(150);

/// Polling takes up to half a core, so it needs this many entries a second to benefit.
const POLLED_ENTRIES: f64 = 20_000.0;

/// The longest that the driver polls. It covers a quick disk's write, or a peer's turn.
const LONGEST_POLL: Duration = Duration::from_micros(200);

/// The machine is short of cores if the threads that the driver gave way to have kept its core for this
/// share of a period. A driver that sleeps gets a core back sooner.
const CROWDED_SHARE: f64 = 1.0 / 3.0;

/// How long the driver then does without polling.
const CROWDED_REST: Duration = Duration::from_secs(1);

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
}

#[derive(Default)]
struct Period {
    began: Instant,
    committed: Position,
    inputs: usize,
    displaced: Duration,
}

impl Pace {
    /// Notes a turn that took this many `inputs`, and after which the log is `committed` so far.
    pub fn on_turn(&mut self, now: Instant, inputs: usize, committed: Position) {
        let period = &mut self.period;
        period.inputs += inputs;
        let elapsed = now - period.began;
        if elapsed < PERIOD {
            return;
        }
        let rate = |count: u64| count as f64 / elapsed.as_secs_f64();
        self.are_inputs_frequent = rate(period.inputs as u64) >= FREQUENT_INPUTS;
        let entries = committed.0.saturating_sub(period.committed.0);
        self.are_entries_frequent = rate(entries) >= POLLED_ENTRIES;
        if period.displaced > elapsed.mul_f64(CROWDED_SHARE) {
            self.crowded_until = now + CROWDED_REST;
        }
        *period = Period {
            began: now,
            committed,
            ..Period::default()
        };
    }

    /// Notes that other threads have had the driver's core for this long while it polled.
    pub fn on_displaced(&mut self, time: Duration) {
        self.period.displaced += time;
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

    const DISTANT: Duration = Duration::from_micros(700);

    /// A driver whose load is given one period at a time.
    #[derive(Default)]
    struct Loaded {
        pace: Pace,
        now: Instant,
        committed: Position,
    }

    impl Loaded {
        /// Runs for a period at these rates a second. Returns the rests within a site, and between sites.
        fn run(&mut self, inputs: u32, entries: u32) -> [Rest; 2] {
            let in_period = |rate: u32| (PERIOD * rate).as_secs();
            self.now = self.now + PERIOD;
            self.committed.0 += in_period(entries);
            let inputs = in_period(inputs) as usize;
            self.pace.on_turn(self.now, inputs, self.committed);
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
    fn a_driver_whose_core_is_wanted_stops_polling_for_a_while() {
        let mut driver = Loaded::default();
        let polls = |driver: &mut Loaded| driver.run(8000, 150_000)[0] != Rest::Sleep;
        driver.pace.on_displaced(PERIOD / 10);
        assert!(polls(&mut driver));

        driver.pace.on_displaced(PERIOD / 2);
        let mut rested = Duration::ZERO;
        while !polls(&mut driver) {
            rested += PERIOD;
        }
        assert_eq!(rested, CROWDED_REST);
    }
}
