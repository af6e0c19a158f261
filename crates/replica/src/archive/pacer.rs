//! Limits the rate of the archive's transfers.

use std::time::Duration;

use mendlog_base::Instant;
use mendlog_replica_api::config::ARCHIVE_REVIEW_PERIOD;

/// A limit on bytes per second, which allows a burst of one `ARCHIVE_REVIEW_PERIOD`.
#[derive(Default)]
pub(super) struct Pacer {
    /// The time by which the bytes charged so far would have been sent at the permitted rate.
    paid_at: Instant,
}

impl Pacer {
    /// Returns whether `blocks` may be transferred now, and if so charges their bytes to the limit.
    /// A rate of `None` allows everything.
    pub fn try_spend(&mut self, now: Instant, blocks: u64, bytes_per_second: Option<f64>) -> bool {
        let Some(rate) = bytes_per_second else {
            return true;
        };
        if self.paid_at - now > ARCHIVE_REVIEW_PERIOD {
            return false;
        }
        let bytes = blocks * mendlog_store::BLOCK_SIZE as u64;
        self.paid_at = self.paid_at.max(now) + Duration::from_secs_f64(bytes as f64 / rate);
        true
    }
}
