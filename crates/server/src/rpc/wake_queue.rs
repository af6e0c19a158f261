//! Paces the wake-ups of feeds that have new entries.
//!
//! Sending a page costs a wake-up, a TLS record and a system call, however few entries the page
//! has. So only a few feeds are woken per tick, in the order in which their entries arrived, and
//! the other feeds accumulate entries meanwhile. When the log is quiet, no feed waits. When the log
//! is busy, the feeds' writes are spread evenly between the responses to payments. When it is
//! very busy, everything here happens less often: see [`FEED_BUSY_RATE`].

use std::collections::{HashSet, VecDeque};
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::config::{
    FEED_BUSY_RATE, FEED_MAX_SLOWDOWN, FEED_MAX_WAKE_DELAY, FEED_RATE_PERIOD, FEED_TICK,
    WAKES_PER_TICK,
};
use crate::metrics::QueueMeter;

/// The feeds that have new entries and have not yet been woken, oldest first.
pub struct WakeQueue<Feed> {
    waiting: VecDeque<(Feed, Instant)>,
    members: HashSet<Feed>,
    meter: Arc<QueueMeter>,
    /// When the log's rate was last measured, and how many entries it has gained since.
    period: (Instant, u64),
    /// That rate, in entries a second.
    rate: f64,
}

impl<Feed> Default for WakeQueue<Feed> {
    fn default() -> Self {
        Self::new(Arc::default())
    }
}

impl<Feed> WakeQueue<Feed> {
    /// An empty queue that reports to `meter`.
    pub fn new(meter: Arc<QueueMeter>) -> Self {
        Self {
            waiting: VecDeque::new(),
            members: HashSet::new(),
            meter,
            period: (Instant::now(), 0),
            rate: 0.0,
        }
    }

    /// Counts new entries of the log, for its rate.
    pub fn count_entries(&mut self, entries: u64, now: Instant) {
        let (began, count) = &mut self.period;
        *count += entries;
        if now - *began >= FEED_RATE_PERIOD {
            self.rate = *count as f64 / (now - *began).as_secs_f64();
            self.period = (now, 0);
        }
    }

    /// How many entries the log has lately gained in a second.
    pub fn log_rate(&self) -> f64 {
        self.rate
    }

    /// By how much ticks and delays are stretched at that rate.
    fn slowdown(&self) -> f64 {
        (self.rate / FEED_BUSY_RATE as f64).clamp(1.0, FEED_MAX_SLOWDOWN)
    }

    /// The time between two calls of [`take_due`](Self::take_due).
    pub fn tick(&self) -> Duration {
        FEED_TICK.mul_f64(self.slowdown())
    }
}

impl<Feed: Copy + Eq + Hash> WakeQueue<Feed> {
    /// Whether no feed is waiting.
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Adds a feed. A feed that is already queued keeps its place.
    pub fn push(&mut self, feed: Feed, now: Instant) {
        if self.members.insert(feed) {
            self.waiting.push_back((feed, now));
            self.meter.enter(1);
        }
    }

    /// Removes and returns the feeds to wake on this tick: the oldest [`WAKES_PER_TICK`], and any
    /// others that have waited for [`FEED_MAX_WAKE_DELAY`].
    pub fn take_due(&mut self, now: Instant) -> Vec<Feed> {
        let max_delay = FEED_MAX_WAKE_DELAY.mul_f64(self.slowdown());
        let overdue = self
            .waiting
            .partition_point(|&(_, since)| now - since >= max_delay);
        let count = overdue.max(WAKES_PER_TICK).min(self.waiting.len());
        if let Some(&(_, since)) = self.waiting.front() {
            self.meter.leave(count, now - since);
        }
        let due: Vec<Feed> = self.waiting.drain(..count).map(|(feed, _)| feed).collect();
        for feed in &due {
            self.members.remove(feed);
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Simulates `feeds` feeds that all get entries on every tick. Returns the longest delay, and
    /// the wake-ups per tick.
    fn run(feeds: usize) -> (Duration, usize) {
        const TICKS: u32 = 1000;
        let mut queue = WakeQueue::default();
        let start = Instant::now();
        let mut oldest_entry = vec![None; feeds];
        let mut longest = Duration::ZERO;
        let mut wakes = 0;
        for now in (0..TICKS).map(|tick| start + FEED_TICK * tick) {
            for (feed, oldest) in oldest_entry.iter_mut().enumerate() {
                oldest.get_or_insert(now);
                queue.push(feed, now);
            }
            for feed in queue.take_due(now) {
                oldest_entry[feed] = None;
                wakes += 1;
            }
            longest = oldest_entry
                .iter()
                .flatten()
                .map(|&since| now + FEED_TICK - since)
                .fold(longest, Ord::max);
        }
        (longest, wakes / TICKS as usize)
    }

    #[test]
    fn feeds_wait_longer_only_while_the_log_is_very_busy() {
        let mut queue = WakeQueue::default();
        let mut now = Instant::now();
        for (rate, slowdown) in [(150_000, 1), (1_000_000, 2), (10_000_000, 2), (10, 1)] {
            now += Duration::from_secs(1);
            queue.count_entries(rate, now);
            assert_eq!(queue.tick(), FEED_TICK * slowdown);
            (0..900).for_each(|feed| queue.push(feed, now));
            let due = now + FEED_MAX_WAKE_DELAY * slowdown;
            assert_eq!(queue.take_due(due - FEED_TICK).len(), WAKES_PER_TICK);
            assert_eq!(queue.take_due(due).len(), 900 - WAKES_PER_TICK);
        }
    }

    #[test]
    fn a_few_feeds_are_woken_at_once() {
        assert_eq!(run(WAKES_PER_TICK), (Duration::ZERO, WAKES_PER_TICK));
    }

    #[test]
    fn more_feeds_wait_longer_and_cost_no_more() {
        assert_eq!(run(5 * WAKES_PER_TICK), (4 * FEED_TICK, WAKES_PER_TICK));
    }

    #[test]
    fn no_feed_waits_beyond_the_limit_however_many_there_are() {
        let (longest, wakes) = run(900);
        assert!(longest < FEED_MAX_WAKE_DELAY + FEED_TICK, "{longest:?}");
        assert!(wakes < 900 / 7, "{wakes}");
    }
}
