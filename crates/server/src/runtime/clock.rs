//! The system's clocks, as the replica sees them.

use std::time::{Duration, SystemTime};

use mendlog_base::{Instant, Timestamp};
use mendlog_replica::Now;

/// The monotonic clock that also counts the time for which the machine is suspended. With one that
/// does not, the replica would take a suspension for a step of the wall clock, and doubt it.
const MONOTONIC: libc::clockid_t = libc::CLOCK_BOOTTIME;

/// Converts between the system's clocks and the replica's time, which starts at zero.
#[derive(Clone, Copy)]
pub struct Clock {
    read: fn(libc::clockid_t) -> Duration,
    started: Duration,
}

impl Clock {
    /// A clock whose monotonic time starts now.
    pub fn start() -> Self {
        Self::reading_with(read_system_clock)
    }

    fn reading_with(read: fn(libc::clockid_t) -> Duration) -> Self {
        let started = read(MONOTONIC);
        Self { read, started }
    }

    /// The current monotonic and wall-clock time.
    pub fn now(self) -> Now {
        let wall = SystemTime::now()
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default();
        Now {
            instant: self.instant(),
            wall: Timestamp(0) + wall,
        }
    }

    /// The time to give a timer that must fire at `instant`.
    pub(super) fn when(self, instant: Instant) -> std::time::Instant {
        // Read in this order, so that a pause between the two makes the timer early and not late.
        let timer_now = std::time::Instant::now();
        let now = self.instant();
        timer_now + (instant.max(now) - now)
    }

    fn instant(self) -> Instant {
        Instant(0) + (self.read)(MONOTONIC).saturating_sub(self.started)
    }
}

fn read_system_clock(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: `time` is valid for the call to write to.
    let result = unsafe { libc::clock_gettime(clock, &raw mut time) };
    assert_eq!(result, 0, "the system's clock cannot be read");
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn the_replicas_time_passes_while_the_machine_is_suspended() {
        thread_local!(static SLEPT: Cell<Duration> = const { Cell::new(Duration::ZERO) });
        let clock = Clock::reading_with(|clock| match clock {
            libc::CLOCK_BOOTTIME => SLEPT.get(),
            _ => Duration::ZERO,
        });

        let hour = Duration::from_secs(3600);
        SLEPT.set(hour);
        assert_eq!(clock.now().instant, Instant(0) + hour);
        assert!(clock.when(Instant(0) + hour) <= std::time::Instant::now());
    }
}
