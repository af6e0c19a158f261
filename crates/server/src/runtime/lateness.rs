//! Measures how long the driver's thread is kept from running, whether by other threads, by a quota or by
//! a hypervisor. The replica compares that with its peers', to learn whether it is crowded.

use std::time::Duration;

use mendlog_base::Instant;

use crate::threads::processor_time;

/// How often the driver asks to run, so that any wait for a processor shows.
const GAP: Duration = Duration::from_millis(5);

/// A recurring deadline, and the thread's processor time when it was set.
#[derive(Default)]
pub struct LatenessProbe(Option<(Instant, Duration)>);

impl LatenessProbe {
    /// Returns how late the thread is, if the deadline has passed. The probe rests unless it `is_wanted`.
    pub fn measure(&mut self, now: Instant, is_wanted: bool) -> Option<Duration> {
        self.measure_with(now, is_wanted, processor_time)
    }

    /// When the thread must next run.
    pub fn deadline(&self) -> Option<Instant> {
        self.0.map(|(due, _)| due)
    }

    fn measure_with(
        &mut self,
        now: Instant,
        is_wanted: bool,
        thread_time: impl FnOnce() -> Duration,
    ) -> Option<Duration> {
        if !is_wanted {
            self.0 = None;
        }
        if !is_wanted || self.deadline().is_some_and(|due| now < due) {
            return None;
        }
        let used = thread_time();
        let (due, used_before) = self.0.replace((now + GAP, used))?;
        // A saturated primary is late because of its own work, as any successor would be.
        Some((now - due).saturating_sub(used.saturating_sub(used_before)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_time_in_which_the_thread_did_not_run_is_lateness() {
        let millis = Duration::from_millis;
        let mut probe = LatenessProbe::default();
        let mut at = |now, used, is_wanted| {
            probe.measure_with(Instant(0) + millis(now), is_wanted, || millis(used))
        };
        assert_eq!(at(0, 0, true), None);
        assert_eq!(at(4, 1, true), None);
        assert_eq!(at(45, 10, true), Some(millis(30)));
        assert_eq!(at(90, 55, true), Some(Duration::ZERO));
        assert_eq!(at(200, 55, false), None);
        assert_eq!(at(900, 55, true), None);
    }
}
