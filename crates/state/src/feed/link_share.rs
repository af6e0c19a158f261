//! Decides how much of a replica's link its feeds may use to catch up, and when some should leave.
//!
//! Batches, acks and pages all wait in the link's one queue. So feeds that are behind get a rate, which
//! grows while that queue is empty. If a queue stays, they get only what keeps them from falling
//! further behind, which they would take anyway if they were level.
//!
//! That cannot help a link that is too narrow for its feeds even when they are level. The largest
//! are then sent to other replicas, which may have room.

use std::time::Duration;

/// A shorter wait on the link is taken for noise.
const QUEUE: Duration = Duration::from_millis(4);

/// Payments notice a wait of this length.
const LONG_QUEUE: Duration = Duration::from_millis(10);

/// The rate, in bytes a second, with which a catch-up begins.
const FIRST_RATE: f64 = 16e6;

/// What readers get even beside a queue, in bytes a second. Feeds that send less than this are not
/// worth moving.
const LEAST_RATE: f64 = 1e6;

/// The factors by which the rate changes in a period: until the first queue, while there is none,
/// when one stays, and while it lasts.
const FIRST_GROWTH: f64 = 1.25;
const GROWTH: f64 = 1.07;
const CUT: f64 = 0.75;
const LASTING_CUT: f64 = 0.97;

/// A queue that is shorter than this, and ends within so many periods, only stops the rate from
/// growing. An upload's bursts would otherwise cut it more often than it could grow.
const BURST_QUEUE: Duration = Duration::from_millis(15);
const BURST_PERIODS: u64 = 3;

/// How often it is decided whether feeds should leave.
const ROUND: Duration = Duration::from_millis(500);

/// Followers that the link holds to less than this many times the log's speed, for this many rounds,
/// may do better elsewhere.
const SLOW_SPEED: f64 = 1.5;
const SLOW_ROUNDS: u32 = 4;

/// What happened between two measurements of the link.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkPeriod {
    /// The time between them.
    pub length: Duration,
    /// How long the link now makes a message wait.
    pub queue: Duration,
    /// The bytes of all pages.
    pub sent: u64,
    /// The bytes of the pages that were paced.
    pub paced: u64,
    /// Whether a page had to wait.
    pub was_limited: bool,
    /// The bytes a second with which the waiting followers would advance as fast as the log does.
    pub needed: f64,
}

/// The rate for feeds that are behind, and what it follows from.
pub struct LinkShare {
    /// The rate while the link has no queue.
    limit: f64,
    /// Whether a queue has formed since the feeds were last all level.
    has_met_queue: bool,
    /// How many measurements in a row have shown a queue.
    queued_periods: u64,
    /// Whether the rate is held to the floor until the queue has gone.
    is_paused: bool,
    floor: f64,
    round: Round,
    slow_rounds: u32,
}

/// Sums over the periods of a round.
#[derive(Default)]
struct Round {
    length: Duration,
    queued: Duration,
    long_queued: Duration,
    limited: Duration,
    sent: u64,
    paced: u64,
    needed: f64,
}

impl Default for LinkShare {
    fn default() -> Self {
        Self {
            limit: FIRST_RATE,
            has_met_queue: false,
            queued_periods: 0,
            is_paused: false,
            floor: LEAST_RATE,
            round: Round::default(),
            slow_rounds: 0,
        }
    }
}

impl LinkShare {
    /// The time between measurements while feeds are behind or the link has a queue.
    pub const PERIOD: Duration = Duration::from_millis(20);

    /// The bytes a second that feeds which are behind may now send.
    pub fn rate(&self) -> f64 {
        match self.is_paused {
            true => self.floor,
            false => self.limit.max(self.floor),
        }
    }

    /// Whether feeds that send `bytes` in `time` could make a difference to a link.
    pub fn is_worth_measuring(bytes: u64, time: Duration) -> bool {
        bytes as f64 > LEAST_RATE * time.as_secs_f64()
    }

    /// Whether the link had a queue when it was last measured.
    pub fn is_queued(&self) -> bool {
        self.queued_periods > 0
    }

    /// Sets the rate for the next period. Returns whether some followers should now leave.
    pub fn observe(&mut self, period: &LinkPeriod) -> bool {
        let was_paused = self.is_paused;
        self.queued_periods = match period.queue >= QUEUE {
            true => self.queued_periods + 1,
            false => 0,
        };
        // Until a rate has been found, it grows too fast to wait and see.
        let is_burst = period.queue < BURST_QUEUE && self.queued_periods <= BURST_PERIODS;
        self.is_paused = self.is_queued() && (was_paused || !is_burst || !self.has_met_queue);
        self.floor = LEAST_RATE + period.needed;
        self.limit *= match (self.is_paused, was_paused) {
            _ if period.paced == 0 && !period.was_limited => 1.0,
            (true, false) => CUT,
            (true, true) => LASTING_CUT,
            // A period that was held to the floor has not tried the limit.
            _ if was_paused || self.is_queued() || !period.was_limited => 1.0,
            _ if self.has_met_queue => GROWTH,
            _ => FIRST_GROWTH,
        };
        self.limit = self.limit.max(self.floor);
        self.has_met_queue |= self.is_paused && period.paced > 0;
        self.round.add(period);
        self.round.length >= ROUND && self.end_round()
    }

    fn end_round(&mut self) -> bool {
        let round = std::mem::take(&mut self.round);
        if round.limited.is_zero() {
            // A rate that is not being used has not been shown to be harmless.
            let used = round.paced as f64 / round.length.as_secs_f64();
            self.limit = self.limit.clamp(FIRST_RATE, FIRST_RATE.max(2.0 * used));
            self.has_met_queue &= round.paced > 0;
        }
        let is_slow = round.queued * 10 >= round.length
            && round.limited * 4 >= round.length * 3
            && (round.paced as f64) < SLOW_SPEED * round.needed;
        self.slow_rounds = if is_slow { self.slow_rounds + 1 } else { 0 };
        let is_full = round.long_queued * 3 >= round.length * 2 || self.slow_rounds >= SLOW_ROUNDS;
        if is_full {
            self.slow_rounds = 0;
        }
        is_full && Self::is_worth_measuring(round.sent, round.length)
    }
}

impl Round {
    fn add(&mut self, period: &LinkPeriod) {
        let time_if = |is_so| period.length * u32::from(is_so);
        self.length += period.length;
        // A long period is one in which the link was not watched.
        let watched = |time: Duration| time.min(2 * LinkShare::PERIOD);
        self.queued += watched(time_if(period.queue >= QUEUE));
        self.long_queued += watched(time_if(period.queue >= LONG_QUEUE));
        self.limited += time_if(period.was_limited);
        self.sent += period.sent;
        self.paced += period.paced;
        self.needed += period.needed * period.length.as_secs_f64();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// What ten seconds of catching up did.
    struct Run {
        /// The MB a second that the feeds sent.
        rate: f64,
        longest_queue_ms: f64,
        moves: usize,
    }

    /// Feeds that need 32 MB a second share a link of `capacity` with `commits`, in the same unit.
    /// Each measurement is two periods old, and `noise` is added to it.
    fn catch_up(capacity: f64, commits: f64, noise: impl Fn(u32) -> Duration) -> Run {
        let seconds = LinkShare::PERIOD.as_secs_f64();
        let mut share = LinkShare::default();
        let mut queues = VecDeque::from([0.0; 2]);
        let mut run = Run {
            rate: 0.0,
            longest_queue_ms: 0.0,
            moves: 0,
        };
        for nth in 0..500 {
            let rate = share.rate() / 1e6;
            let queue = (queues[1] + seconds * (rate + commits - capacity) / capacity).max(0.0);
            queues.push_back(queue);
            let paced = (rate * 1e6 * seconds) as u64;
            run.moves += usize::from(share.observe(&LinkPeriod {
                length: LinkShare::PERIOD,
                queue: Duration::from_secs_f64(queues.pop_front().unwrap()) + noise(nth),
                sent: paced,
                paced,
                was_limited: true,
                needed: 32e6,
            }));
            run.rate += rate / 500.0;
            run.longest_queue_ms = run.longest_queue_ms.max(queue * 1e3);
        }
        run
    }

    #[test]
    fn feeds_take_most_of_what_commits_leave_and_keep_the_queue_short() {
        for (capacity, commits) in [(140.0, 75.0), (140.0, 15.0), (1250.0, 75.0)] {
            let run = catch_up(capacity, commits, |_| Duration::ZERO);
            assert!(run.rate > 0.75 * (capacity - commits), "{}", run.rate);
            assert!(run.longest_queue_ms < 50.0, "{}", run.longest_queue_ms);
            assert_eq!(run.moves, 0);
        }
    }

    #[test]
    fn occasional_slow_round_trips_do_not_hold_feeds_back_on_a_wide_link() {
        let noise = |nth| Duration::from_millis(if nth % 10 == 0 { 30 } else { 1 });
        let run = catch_up(1250.0, 75.0, noise);
        assert!(run.rate > 400.0, "{}", run.rate);
        assert_eq!(run.moves, 0);
    }

    #[test]
    fn feeds_gain_on_the_log_between_the_bursts_of_an_upload() {
        let bursts = |nth| Duration::from_millis(if nth % 5 >= 3 { 8 } else { 0 });
        let run = catch_up(140.0, 10.0, bursts);
        assert!(run.rate > 90.0, "{}", run.rate);
        assert_eq!(run.moves, 0);
    }

    #[test]
    fn feeds_keep_the_logs_speed_beside_any_queue() {
        assert!(catch_up(140.0, 130.0, |_| Duration::ZERO).rate > 32.0);
    }

    #[test]
    fn feeds_leave_a_link_that_is_full_or_has_too_little_to_spare() {
        assert!(catch_up(140.0, 130.0, |_| Duration::ZERO).moves >= 18);
        assert!((3..=5).contains(&catch_up(140.0, 100.0, |_| Duration::ZERO).moves));
    }

    #[test]
    fn feeds_that_send_next_to_nothing_stay() {
        let mut share = LinkShare::default();
        let period = LinkPeriod {
            length: LinkShare::PERIOD,
            queue: Duration::from_millis(100),
            sent: 1000,
            ..LinkPeriod::default()
        };
        assert!((0..500).all(|_| !share.observe(&period)));
    }
}
