//! Pacing of background work to a rate in bytes a second. The replica's budget sets the rates.

use std::time::Duration;

use mendlog_base::Instant;
use mendlog_replica_api::context::Context;

/// How much lost time work that must keep its rate may make up. On a busy machine, polls come this late.
const LATE_POLL: Duration = Duration::from_millis(8);

/// Paces work to a rate in bytes a second. The default has no limit.
#[derive(Clone, Copy, Default)]
pub struct RateLimit {
    bytes_per_second: Option<f64>,
    /// When the next step of the limited work may start.
    next: Instant,
    /// The bytes charged since [`Self::take_spent`] was last called.
    spent: u64,
    /// Whether the work also takes turns on the disk with other work that has time to spare.
    yields: bool,
    /// How far the work may fall behind its rate, and still make that up.
    slack: Duration,
}

impl RateLimit {
    /// Creates a limit of `bytes_per_second`, for work that yields.
    pub fn of(bytes_per_second: f64) -> Self {
        Self {
            bytes_per_second: Some(bytes_per_second),
            yields: true,
            ..Self::default()
        }
    }

    /// Sets the rate, or lifts it.
    pub fn set(&mut self, bytes_per_second: Option<f64>, yields: bool) {
        self.bytes_per_second = bytes_per_second;
        self.yields = yields;
        self.slack = Duration::ZERO;
    }

    /// Like [`Self::set`], for work that must keep its rate even if several steps fall due between polls.
    pub fn set_to_keep(&mut self, bytes_per_second: Option<f64>) {
        self.set(bytes_per_second, false);
        self.slack = LATE_POLL;
    }

    /// Whether a rate is set. If not, every step may start at once.
    pub fn is_limited(&self) -> bool {
        self.bytes_per_second.is_some()
    }

    /// The bytes that the rate allows in `time`, if one is set.
    pub fn bytes_in(&self, time: Duration) -> Option<u64> {
        Some((self.bytes_per_second? * time.as_secs_f64()) as u64)
    }

    /// Whether the work's jobs have time to spare.
    pub fn yields(&self) -> bool {
        self.yields
    }

    /// Whether a step may start now. Otherwise it schedules a poll for the time when one may.
    pub fn allows(&self, cx: &mut Context) -> bool {
        !self.is_limited() || cx.due(self.next)
    }

    /// Charges a step of `bytes` that starts now.
    pub fn charge(&mut self, cx: &Context, bytes: u64) {
        let Some(rate) = self.bytes_per_second else {
            return;
        };
        let cost = Duration::try_from_secs_f64(bytes as f64 / rate).unwrap_or(Duration::MAX);
        // Time the next step from when this one was due, so that a slightly late poll does not lower
        // the rate. But forget any more lateness than that, so that an idle period allows no burst.
        let made_up = self.slack.max(cost / 2);
        let earliest = (cx.now + cost).0.saturating_sub(made_up.as_nanos() as u64);
        self.next = (self.next + cost).max(Instant(earliest));
        self.spent += bytes;
    }

    /// Returns whether a step of `bytes` may start now, and if so charges it.
    pub fn spend(&mut self, cx: &mut Context, bytes: u64) -> bool {
        let allowed = self.allows(cx);
        if allowed {
            self.charge(cx, bytes);
        }
        allowed
    }

    /// The bytes that have been charged since the last call.
    pub fn take_spent(&mut self) -> u64 {
        std::mem::take(&mut self.spent)
    }
}
