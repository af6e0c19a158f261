//! A token bucket, for every rate limit in the workspace: a bank's transfers, connections and
//! control frames, the time spent on handshakes, and log lines.
//!
//! It is generic over the clock, so the deterministic core and the server can both use it.

use std::ops::Sub;
use std::time::Duration;

/// How fast a [`TokenBucket`] refills, and how much it holds.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    /// The tokens that are added in each `period`.
    pub tokens: u64,
    /// The time in which `tokens` are added.
    pub period: Duration,
    /// The most tokens that the bucket holds.
    pub burst: u64,
}

impl Rate {
    /// A rate of `tokens` a second, with room for `burst` tokens.
    pub const fn per_second(tokens: u64, burst: u64) -> Self {
        Self {
            tokens,
            period: Duration::from_secs(1),
            burst,
        }
    }
}

/// A token bucket that starts full, and may go into debt.
///
/// The [`Rate`] is passed at each use, so a limit can change at any time.
pub struct TokenBucket<Time> {
    /// How many tokens the bucket is short of being full. It is greater than `Rate::burst` while
    /// the bucket is in debt.
    used: f64,
    refilled_at: Option<Time>,
}

impl<Time> Default for TokenBucket<Time> {
    fn default() -> Self {
        Self {
            used: 0.0,
            refilled_at: None,
        }
    }
}

impl<Time: Copy + Ord + Sub<Output = Duration>> TokenBucket<Time> {
    /// Adds the tokens that have been earned up to `now`. An earlier time than the last is ignored.
    pub fn refill(&mut self, now: Time, rate: Rate) {
        let last = self.refilled_at.unwrap_or(now);
        let now = now.max(last);
        let earned = rate.tokens as f64 * (now - last).div_duration_f64(rate.period);
        self.used = (self.used - earned).max(0.0);
        self.refilled_at = Some(now);
    }

    /// Whether `count` tokens may be taken, as of the last refill. A full bucket allows any count,
    /// because otherwise a request larger than the burst could never pass. A burst of zero allows
    /// nothing.
    pub fn allows(&self, rate: Rate, count: u64) -> bool {
        rate.burst > 0 && self.used + count.min(rate.burst) as f64 <= rate.burst as f64
    }

    /// Whether the bucket was full at the last refill, and no tokens have been taken since.
    pub fn is_full(&self) -> bool {
        self.used == 0.0
    }

    /// Takes `count` tokens, going into debt if there are too few.
    pub fn take(&mut self, count: u64) {
        self.used += count as f64;
    }

    /// Refills the bucket and takes one token, if there is one. Returns whether there was.
    pub fn try_take(&mut self, now: Time, rate: Rate) -> bool {
        self.refill(now, rate);
        let is_allowed = self.allows(rate, 1);
        if is_allowed {
            self.take(1);
        }
        is_allowed
    }

    /// How long after the last refill the debt will be paid off. `None` if there is no debt.
    pub fn time_in_debt(&self, rate: Rate) -> Option<Duration> {
        let debt = self.used - rate.burst as f64;
        let seconds = rate.period.as_secs_f64() * debt / rate.tokens as f64;
        (debt > 0.0).then(|| Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX))
    }

    /// Empties the bucket, and leaves it with a debt that takes `time` from `now` to pay off.
    pub fn empty_for(&mut self, now: Time, rate: Rate, time: Duration) {
        self.refill(now, rate);
        self.used = rate.burst as f64 + rate.tokens as f64 * time.div_duration_f64(rate.period);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Instant;

    const RATE: Rate = Rate::per_second(10, 30);

    fn at(seconds: u64) -> Instant {
        Instant(0) + Duration::from_secs(seconds)
    }

    fn take_all(bucket: &mut TokenBucket<Instant>, now: Instant) -> usize {
        (0..1000).filter(|_| bucket.try_take(now, RATE)).count()
    }

    #[test]
    fn a_burst_is_followed_by_the_rate_and_idle_time_saves_no_more_than_a_burst() {
        let mut bucket = TokenBucket::default();
        let taken = [5, 6, 4, 7, 100].map(|second| take_all(&mut bucket, at(second)));
        assert_eq!(taken, [30, 10, 0, 10, 30]);
    }

    #[test]
    fn nothing_is_allowed_until_a_debt_is_paid_off() {
        let mut bucket = TokenBucket::default();
        bucket.refill(at(0), RATE);
        assert!(bucket.allows(RATE, 50) && bucket.time_in_debt(RATE).is_none());
        bucket.take(50);
        assert_eq!(bucket.time_in_debt(RATE), Some(Duration::from_secs(2)));
        assert_eq!(take_all(&mut bucket, at(2)), 0);

        bucket.empty_for(at(100), RATE, Duration::from_secs(3));
        assert_eq!(take_all(&mut bucket, at(103)), 0);
        assert_eq!(take_all(&mut bucket, at(104)), 10);
    }
}
