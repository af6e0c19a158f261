//! The *window*: how many requests and transfers a stream may have in flight.
//!
//! A stream carries at most its window in each answer's time. With a fixed window, a busy bank would
//! fall behind whenever answers slowed down, however much the cluster had to spare, and it could not
//! make that up. So the window follows the rate at which the stream has lately been answered.

use std::time::Duration;

use mendlog_api::MAX_ITEMS;
use tokio::time::Instant;

/// Answers are counted in periods of this length.
const PERIOD: Duration = Duration::from_millis(200);
/// What the best recent period delivered is multiplied by this for each period since.
const DECAY: f64 = 0.75;
/// The transfers of this many periods may be in flight. They are then answered well before a replica
/// would refuse them as having waited too long.
const PERIODS_IN_FLIGHT: f64 = 2.0;
/// This many transfers may always be in flight, so that a few full requests keep a cluster busy.
const MIN_TRANSFERS: usize = 4 * MAX_ITEMS;
/// More would only wait unread at the replica, and increase what must be resent after a failure.
const MAX_TRANSFERS: usize = 16 * MAX_ITEMS;
/// After a stream has failed for a reason other than reported overload, the next may start with the
/// requests of this many periods. That is the whole backlog of a fail-over, which would otherwise wait for
/// a round trip while the new primary is at its slowest. After a longer outage, the decay leaves little.
const PERIODS_AFTER_FAILURE: f64 = 2.0;
/// It may always start with this many requests.
const MIN_REQUESTS_AFTER_FAILURE: usize = 32;
/// How many requests each answer adds to the window, unless the last failure was overload. After a
/// fail-over a busy bank has thousands of payments waiting, and merely doubling the window each round
/// trip would take several round trips more to send them.
const FAST_GROWTH: usize = 7;

/// The limits on what one pipeline has in flight.
pub(crate) struct Window {
    /// The most requests. Each answer adds `growth` to it, up to `max_requests`.
    requests: usize,
    growth: usize,
    max_requests: usize,
    period_began: Instant,
    this_period: Delivered,
    /// What the best of the recent periods delivered, after its decay.
    best_period: Delivered,
}

#[derive(Clone, Copy, Default)]
struct Delivered {
    requests: f64,
    transfers: f64,
}

impl Window {
    /// A window that starts with room for `max_requests`.
    pub fn new(max_requests: usize) -> Self {
        Self {
            requests: max_requests,
            growth: FAST_GROWTH,
            max_requests,
            period_began: Instant::now(),
            this_period: Delivered::default(),
            best_period: Delivered::default(),
        }
    }

    /// Whether another request may be sent, when so many are in flight with so many transfers.
    pub fn has_room(&self, requests: usize, transfers: usize) -> bool {
        let earned = (self.best_period.transfers * PERIODS_IN_FLIGHT) as usize;
        requests < self.requests && transfers < earned.clamp(MIN_TRANSFERS, MAX_TRANSFERS)
    }

    /// Counts the answer to a request of so many `transfers`.
    pub fn on_answer(&mut self, now: Instant, transfers: usize) {
        self.advance(now);
        self.requests = self.max_requests.min(self.requests + self.growth);
        self.this_period.requests += 1.0;
        self.this_period.transfers += transfers as f64;
        self.best_period = Delivered {
            requests: self.best_period.requests.max(self.this_period.requests),
            transfers: self.best_period.transfers.max(self.this_period.transfers),
        };
    }

    /// Narrows the window after a replica has reported overload, with so many requests `in_flight`.
    pub fn on_overload(&mut self, in_flight: usize) {
        self.requests = (in_flight / 2).max(1);
        self.growth = 1;
        self.this_period = Delivered::default();
        self.best_period = Delivered::default();
    }

    /// Narrows the window after any other failure.
    pub fn on_failure(&mut self, now: Instant) {
        self.advance(now);
        let usual = (self.best_period.requests * PERIODS_AFTER_FAILURE) as usize;
        self.requests = self.requests.min(usual.max(MIN_REQUESTS_AFTER_FAILURE));
        self.growth = FAST_GROWTH;
    }

    fn advance(&mut self, now: Instant) {
        let elapsed = now - self.period_began;
        if elapsed >= PERIOD {
            let decay = DECAY.powf(elapsed.div_duration_f64(PERIOD));
            self.best_period.requests *= decay;
            self.best_period.transfers *= decay;
            self.this_period = Delivered::default();
            self.period_began = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const REQUEST: usize = 25;
    const MILLISECOND: Duration = Duration::from_millis(1);

    /// A bank that sends 200,000 transfers a second.
    struct Bank {
        window: Window,
        now: Instant,
        waiting: usize,
        answers_due: VecDeque<Instant>,
    }

    impl Bank {
        fn at_its_usual_rate() -> Self {
            let mut bank = Self {
                window: Window::new(16_384),
                now: Instant::now(),
                waiting: 0,
                answers_due: VecDeque::new(),
            };
            bank.run(2000, 60, 0);
            bank
        }

        /// Runs for `millis`, while an answer takes `latency_millis`, and each also takes
        /// `service_micros` after the one before.
        fn run(&mut self, millis: u32, latency_millis: u32, service_micros: u64) {
            for _ in 0..millis {
                self.now += MILLISECOND;
                self.waiting += 200 / REQUEST;
                let now = self.now;
                while self.answers_due.pop_front_if(|due| *due <= now).is_some() {
                    self.window.on_answer(now, REQUEST);
                }
                while self.waiting > 0 && self.has_room(self.answers_due.len()) {
                    self.waiting -= 1;
                    let last = self.answers_due.back().unwrap_or(&now);
                    let served = *last + Duration::from_micros(service_micros);
                    self.answers_due
                        .push_back(served.max(now + MILLISECOND * latency_millis));
                }
            }
        }

        fn has_room(&self, requests: usize) -> bool {
            self.window.has_room(requests, requests * REQUEST)
        }

        /// How many requests may be in flight.
        fn room(&self) -> usize {
            (0..).take_while(|&it| self.has_room(it)).count()
        }
    }

    #[test]
    fn a_busy_bank_makes_up_for_a_pause_although_answers_stay_slow() {
        let mut bank = Bank::at_its_usual_rate();
        bank.run(1000, 1000, 0);
        assert!(bank.waiting * REQUEST > 100_000);
        bank.run(6000, 250, 0);
        assert_eq!(bank.waiting, 0);
    }

    #[test]
    fn under_lasting_overload_the_excess_waits_in_the_client() {
        let mut bank = Bank::at_its_usual_rate();
        bank.run(5000, 60, 200);
        let longest_wait = *bank.answers_due.back().unwrap() - bank.now;
        assert!(longest_wait < MILLISECOND * 450, "{longest_wait:?}");
    }

    #[test]
    fn a_stream_resends_its_backlog_at_once_after_a_fail_over_and_gently_after_an_outage() {
        let mut bank = Bank::at_its_usual_rate();
        bank.window.on_failure(bank.now + MILLISECOND * 200);
        assert!((1600..=3200).contains(&bank.room()), "{}", bank.room());
        bank.window.on_failure(bank.now + MILLISECOND * 4000);
        assert_eq!(bank.room(), MIN_REQUESTS_AFTER_FAILURE);
    }
}
