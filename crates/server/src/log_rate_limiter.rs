//! Rate limiting for log lines, so that a flood of similar events does not flood the log.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::{Duration, Instant};

use mendlog_base::{Rate, TokenBucket};

/// The most kinds of line that are tracked separately. Further kinds share one limit.
const MOST_KINDS: usize = 256;

/// Allows a burst of lines of each kind, and then one line per interval.
pub struct LogRateLimiter<Kind> {
    rate: Rate,
    /// The rate limit state of each kind of line. The key `None` is shared by all kinds beyond
    /// [`MOST_KINDS`].
    kinds: HashMap<Option<Kind>, KindState>,
}

#[derive(Default)]
struct KindState {
    bucket: TokenBucket<Instant>,
    skipped: u64,
}

/// Permission to log one line.
#[derive(Debug, PartialEq)]
pub struct LogPermit {
    /// How many lines of this kind were skipped since the last line that was logged. `None` if no
    /// line was skipped, so that the log line omits the field.
    pub skipped: Option<u64>,
}

impl<Kind: Hash + Eq> LogRateLimiter<Kind> {
    /// A limiter that allows `burst` lines of a kind at once, and then one per `interval`.
    pub fn new(burst: u64, interval: Duration) -> Self {
        Self {
            rate: Rate {
                tokens: 1,
                period: interval,
                burst,
            },
            kinds: HashMap::new(),
        }
    }

    /// Counts a line of `kind`. Returns `None` if it should be skipped.
    pub fn admit(&mut self, kind: Kind, now: Instant) -> Option<LogPermit> {
        let mut kind = Some(kind);
        if self.kinds.len() >= MOST_KINDS && !self.kinds.contains_key(&kind) {
            self.kinds.retain(|_, state| {
                state.bucket.refill(now, self.rate);
                !state.bucket.is_full()
            });
            kind = kind.filter(|_| self.kinds.len() < MOST_KINDS);
        }
        let state = self.kinds.entry(kind).or_default();
        let is_allowed = state.bucket.try_take(now, self.rate);
        if !is_allowed {
            state.skipped += 1;
            return None;
        }
        let skipped = std::mem::take(&mut state.skipped);
        Some(LogPermit {
            skipped: (skipped > 0).then_some(skipped),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_cut_short_and_counted_and_does_not_hide_other_kinds() {
        let second = Duration::from_secs(1);
        let now = Instant::now();
        let mut log_limiter = LogRateLimiter::new(3, second);

        assert_eq!(
            (0..100)
                .filter_map(|_| log_limiter.admit("damage", now))
                .count(),
            3
        );
        assert_eq!(
            log_limiter.admit("view", now),
            Some(LogPermit { skipped: None })
        );
        assert_eq!(
            log_limiter.admit("damage", now + second),
            Some(LogPermit { skipped: Some(97) })
        );
        assert_eq!(log_limiter.admit("damage", now + second), None);
    }

    #[test]
    fn a_flood_of_new_kinds_is_cut_short_too_and_then_forgotten() {
        let second = Duration::from_secs(1);
        let now = Instant::now();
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
