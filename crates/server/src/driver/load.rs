//! Measures how busy the driver's thread is, to decide whether it has time for small jobs.
//!
//! A job that runs on this thread saves two wake-ups. But everything that a commit waits for queues behind it, and
//! this thread is the only one that cannot be given help. So when it is busy, all jobs go to their pools.

use std::time::Duration;

use mendlog_base::Instant;
use rustix::time::{ClockId, clock_gettime};

/// Long enough to span many batches, and short enough to react to a burst before a backlog forms.
const PERIOD: Duration = Duration::from_millis(10);

/// Above this share of a core, messages wait for the thread for longer than it takes to wake another.
const MAX_UTILIZATION: f64 = 0.7;

/// The share of a core that one thread used in the last period.
#[derive(Default)]
pub struct Load {
    period_began: Instant,
    used_before: Duration,
    is_busy: bool,
}

impl Load {
    /// Whether the calling thread has time to spare. It must always be the same thread.
    pub fn has_spare_time(&mut self, now: Instant) -> bool {
        self.update(now, || clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default());
        !self.is_busy
    }

    fn update(&mut self, now: Instant, processor_time: impl FnOnce() -> Duration) {
        let elapsed = now - self.period_began;
        if elapsed >= PERIOD {
            let used = processor_time();
            self.is_busy = used.saturating_sub(self.used_before) > elapsed.mul_f64(MAX_UTILIZATION);
            self.period_began = now;
            self.used_before = used;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_is_busy_for_one_period_after_each_in_which_it_used_most_of_a_core() {
        let mut load = Load::default();
        let busy = [(10, 5), (15, 10), (20, 14), (25, 14), (30, 15)].map(|(now, used)| {
            load.update(Instant(0) + Duration::from_millis(now), || Duration::from_millis(used));
            load.is_busy
        });
        assert_eq!(busy, [false, false, true, true, false]);
    }
}
