//! The congestion window, which sizes both the admission limit and the replication window.
//!
//! It holds as many transfers as its path delivers in a target time. Each delivery gives a sample of
//! the rate, as in TCP BBR: the transfers that were delivered while it was on its way, divided by its
//! latency. The window moves toward that rate times the target, as in FAST TCP. So it grows while
//! deliveries are faster than the target, and under overload their latency settles at the target.
//! It does not matter whether a link, a disk or the state machine is the bottleneck.
//!
//! Only a late delivery shrinks the window. A low rate with prompt deliveries means that little was
//! offered, and a window that followed it down would delay the next burst.

use std::time::Duration;

use mendlog_base::Instant;

use crate::Tuning;

/// The most that each delivered transfer adds to the window, which can therefore quadruple in a
/// round trip. The limit also keeps the noisy sample of a small delivery from moving it far.
const GROWTH: usize = 3;

/// A limit on the transfers in flight on one path.
#[derive(Clone, Default)]
pub(super) struct CongestionWindow {
    /// `None` until the window first moves.
    size: Option<usize>,
    /// The size to start with, if that is more than `Tuning::initial_window`.
    inherited: usize,
    /// How many transfers have ever been delivered.
    delivered: u64,
    /// The path's latency without a queue: the lowest since it was last almost empty.
    unloaded: Duration,
}

/// The state of the path when some transfers were sent.
#[derive(Clone, Copy, Default)]
pub(super) struct Departure {
    at: Instant,
    delivered: u64,
    found_no_queue: bool,
}

/// The latency that a window aims for when its path is full.
#[derive(Clone, Copy)]
pub(super) struct Target {
    /// How much a queue may add to the path's unloaded latency.
    pub queueing: Duration,
    /// A lower latency, and the fewest transfers to which the window shrinks for its sake.
    pub preferred: Option<(Duration, usize)>,
    /// A latency that the path is known to have however little is sent. It is added to every target,
    /// since a smaller window would only lower the throughput.
    pub delay: Duration,
}

impl CongestionWindow {
    /// How many transfers may be in flight.
    pub fn size(&self, tuning: &Tuning) -> usize {
        self.size
            .unwrap_or(self.inherited.max(tuning.initial_window()))
    }

    /// The path's latency without a queue.
    pub fn unloaded_latency(&self) -> Duration {
        self.unloaded
    }

    /// Notes that transfers are being sent behind `in_flight` others.
    pub fn depart(&self, now: Instant, tuning: &Tuning, in_flight: usize) -> Departure {
        Departure {
            at: now,
            delivered: self.delivered,
            found_no_queue: in_flight < tuning.initial_window(),
        }
    }

    /// Adjusts the window for a delivery of `transfers`.
    pub fn on_delivered(
        &mut self,
        now: Instant,
        tuning: &Tuning,
        departure: Departure,
        transfers: usize,
        target: Target,
    ) {
        self.delivered += transfers as u64;
        let latency = (now - departure.at).max(Duration::from_micros(1));
        if departure.found_no_queue || latency < self.unloaded {
            self.unloaded = latency;
        }
        let size = self.size(tuning);
        let (floor, longest) = if size < tuning.initial_window() {
            (1, tuning.prompt_batch_latency() + target.delay)
        } else {
            let longest = self.unloaded.max(target.delay) + target.queueing;
            (
                tuning.initial_window(),
                longest.min(tuning.slow_batch_latency() + target.delay),
            )
        };
        let meanwhile = (self.delivered - departure.delivered) as usize;
        let delivered_in =
            |span: Duration| (meanwhile as f64 * span.div_duration_f64(latency)) as usize;
        let preferred = target.preferred.map_or(usize::MAX, |(span, least)| {
            delivered_in(span + target.delay).max(least)
        });
        let wanted = delivered_in(longest).min(preferred);
        if wanted > size {
            self.size = Some(wanted.min(size + GROWTH * transfers));
        } else if wanted < meanwhile {
            // One stall makes the whole window late, and must not do more than halve it.
            let least = size.saturating_sub(transfers.div_ceil(2));
            self.size = Some(wanted.max(least).max(floor));
        }
    }

    /// A window for a new path, which is probably like this one. It is much smaller, so that paths
    /// which keep failing under their backlog are given less each time.
    pub fn for_new_path(&self, tuning: &Tuning) -> Self {
        Self::starting_at(self.size(tuning) / (GROWTH + 1))
    }

    /// A window for a path that is believed to have room for this many transfers.
    pub fn starting_at(transfers: usize) -> Self {
        Self {
            inherited: transfers,
            ..Self::default()
        }
    }

    /// Gives the window room for at least this many transfers.
    pub fn widen(&mut self, tuning: &Tuning, transfers: usize) {
        self.size = Some(self.size(tuning).max(transfers));
    }

    /// Shrinks the window to one transfer, for a path that may be too slow even for the initial size.
    pub fn collapse(&mut self) {
        self.size = Some(1);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const BATCH: usize = 100;

    /// A sender with an endless backlog, a bottleneck of some rate, and a fixed delay.
    #[derive(Default)]
    struct Path {
        window: CongestionWindow,
        now: Instant,
        busy_until: Instant,
        in_flight: VecDeque<(Instant, Departure)>,
    }

    impl Path {
        /// Runs for `millis`. Returns the share of the rate that was used, and the last latency in ms.
        fn run(&mut self, rate: f64, delay_millis: u64, millis: u64) -> (f64, u128) {
            let tuning = &Tuning::default();
            let delay = Duration::from_millis(delay_millis);
            let end = self.now + Duration::from_millis(millis);
            let before = self.window.delivered;
            loop {
                while self.in_flight.len() * BATCH < self.window.size(tuning) {
                    let departure =
                        self.window
                            .depart(self.now, tuning, self.in_flight.len() * BATCH);
                    self.busy_until = self.busy_until.max(self.now)
                        + Duration::from_secs_f64(BATCH as f64 / rate);
                    self.in_flight
                        .push_back((self.busy_until + delay, departure));
                }
                let (at, departure) = self.in_flight.pop_front().unwrap();
                self.now = self.now.max(at);
                let target = Target {
                    queueing: tuning.replication_queueing(),
                    preferred: Some((Duration::from_millis(90), tuning.usual_window_transfers)),
                    delay: Duration::ZERO,
                };
                self.window
                    .on_delivered(self.now, tuning, departure, BATCH, target);
                if self.now >= end {
                    let delivered = (self.window.delivered - before) as f64;
                    return (
                        delivered / rate * 1000.0 / millis as f64,
                        (self.now - departure.at).as_millis(),
                    );
                }
            }
        }
    }

    #[test]
    fn a_fast_path_is_filled_in_a_few_round_trips_and_its_latency_settles_at_the_target() {
        let mut path = Path::default();
        path.run(2e6, 20, 120);
        let (used, latency) = path.run(2e6, 20, 1000);
        assert!(
            used > 0.99 && (85..=95).contains(&latency),
            "{used} {latency}"
        );
    }

    #[test]
    fn a_path_that_narrows_stays_full_with_a_bounded_queue() {
        let mut path = Path::default();
        path.run(1e6, 10, 1000);
        path.run(20e3, 10, 10_000);
        let (used, latency) = path.run(20e3, 10, 60_000);
        assert!(used > 0.99 && latency < 300, "{used} {latency}");
    }

    #[test]
    fn a_delay_that_is_not_a_queue_does_not_keep_the_window_small() {
        let mut path = Path::default();
        path.run(30e3, 10, 1000);
        path.run(30e3, 500, 10_000);
        assert!(path.run(30e3, 500, 5000).0 > 0.95);
    }

    #[test]
    fn a_stall_at_most_halves_the_window() {
        let mut path = Path::default();
        path.run(1e6, 20, 1000);
        path.now = path.now + Duration::from_secs(1);
        path.run(1e6, 20, 1);
        assert!(path.window.size(&Tuning::default()) >= 44_000);
    }
}
