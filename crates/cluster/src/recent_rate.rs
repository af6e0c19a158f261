//! How fast the cluster has lately been committing, as any replica sees it. A new primary sizes its
//! first replication window from this.

use std::time::Duration;

use mendlog_base::{Head, Instant};

/// The length of one measurement.
const PERIOD: Duration = Duration::from_millis(250);
/// How long a measurement is used. It covers a view change, but not a run of failed views.
const MEMORY: Duration = Duration::from_secs(1);
/// A new primary may send at once what the last one committed in this time.
const FIRST_BURST: Duration = Duration::from_millis(50);

/// The last measurement of the rate, and the start of the next.
#[derive(Default)]
pub struct RecentRate {
    began: Option<(Instant, Head)>,
    entries_per_second: f64,
}

impl RecentRate {
    /// Notes how far the log has been applied. Call it at every poll.
    pub fn observe(&mut self, now: Instant, applied: Head) {
        let (at, head) = *self.began.get_or_insert((now, applied));
        if now - at >= MEMORY || applied.position < head.position {
            *self = Self::default();
        } else if now - at >= PERIOD && applied.time - head.time >= PERIOD {
            // Go by the log's own time, which neither an outage nor catching up distorts.
            let elapsed = applied.time - head.time;
            self.entries_per_second =
                (applied.position - head.position) as f64 / elapsed.as_secs_f64();
            self.began = Some((now, applied));
        }
    }

    /// How many transfers a new primary may have in flight before it has measured anything.
    pub fn first_burst(&self) -> usize {
        (self.entries_per_second * FIRST_BURST.as_secs_f64()) as usize
    }
}
