//! Rate limiting for log lines, so that a flood of similar events does not flood the log.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::{Duration, Instant};

/// The most kinds of line that are tracked separately. Further kinds share one limit.
const MOST_KINDS: usize = 256;

/// Allows a burst of lines of each kind, and then one line per interval.
pub struct LogRateLimiter<Kind> {
    burst: u32,
    interval: Duration,
    kinds: HashMap<Option<Kind>, Bucket>,
}

struct Bucket {
    /// When the lines so far will have been paid for, at one to an interval.
    paid_at: Instant,
    skipped: u64,
}

impl<Kind: Hash + Eq> LogRateLimiter<Kind> {
    pub fn new(burst: u32, interval: Duration) -> Self {
        Self {
            burst,
            interval,
            kinds: HashMap::new(),
        }
    }

    /// `None` if this line should be skipped. Otherwise, how many were since the last one, if any.
    pub fn admit(&mut self, kind: Kind, now: Instant) -> Option<Option<u64>> {
        let mut kind = Some(kind);
        if self.kinds.len() >= MOST_KINDS && !self.kinds.contains_key(&kind) {
            self.kinds.retain(|_, bucket| bucket.paid_at > now);
            kind = kind.filter(|_| self.kinds.len() < MOST_KINDS);
        }
        let bucket = self.kinds.entry(kind).or_insert(Bucket {
            paid_at: now,
            skipped: 0,
        });
        let paid_at = bucket.paid_at.max(now) + self.interval;
        if paid_at > now + self.interval * self.burst {
            bucket.skipped += 1;
            return None;
        }
        bucket.paid_at = paid_at;
        Some(Some(std::mem::take(&mut bucket.skipped)).filter(|&skipped| skipped > 0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_cut_short_and_counted_and_does_not_hide_other_kinds() {
        let (second, now) = (Duration::from_secs(1), Instant::now());
        let mut log_limiter = LogRateLimiter::new(3, second);

        assert_eq!(
            (0..100)
                .filter_map(|_| log_limiter.admit("damage", now))
                .count(),
            3
        );
        assert_eq!(log_limiter.admit("view", now), Some(None));
        assert_eq!(log_limiter.admit("damage", now + second), Some(Some(97)));
        assert_eq!(log_limiter.admit("damage", now + second), None);
    }

    #[test]
    fn a_flood_of_new_kinds_is_cut_short_too_and_then_forgotten() {
        let (second, now) = (Duration::from_secs(1), Instant::now());
        let mut log_limiter = LogRateLimiter::new(1, second);

        assert!((0..MOST_KINDS).all(|kind| log_limiter.admit(kind, now).is_some()));
        assert_eq!(
            (MOST_KINDS..10_000)
                .filter_map(|kind| log_limiter.admit(kind, now))
                .count(),
            1
        );
        assert_eq!(log_limiter.kinds.len(), MOST_KINDS + 1);
        assert!((10_000..10_100).all(|kind| log_limiter.admit(kind, now + second).is_some()));
    }
}
