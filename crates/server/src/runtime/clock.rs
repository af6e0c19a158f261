//! The system's clocks, as the replica sees them.

use std::io;
use std::time::{Duration, SystemTime};

use mendlog_base::{Hash, Instant, Timestamp};
use mendlog_replica::{Now, Uptime};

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

    /// The machine's monotonic clock, or `None` if the kernel does not say which boot this is.
    pub fn uptime(self) -> Option<Uptime> {
        Some(Uptime {
            clock: identify(|path| std::fs::read(path))?,
            offset: self.started.as_nanos().try_into().ok()?,
        })
    }

    /// The time to give a timer that must fire at `instant`.
    pub(super) fn when(self, instant: Instant) -> std::time::Instant {
        // Read in this order, so that a pause between the two makes the timer early and not late.
        let timer_now = std::time::Instant::now();
        let now = self.instant();
        timer_now + (instant.max(now) - now)
    }

    /// The current monotonic time.
    pub(super) fn instant(self) -> Instant {
        Instant(0) + (self.read)(MONOTONIC).saturating_sub(self.started)
    }
}

/// A number that is the same in two processes only if they read the same monotonic clock. Each time
/// namespace adds an offset of its own to the kernel's, so that counts as well as the boot ID.
fn identify(read: impl Fn(&str) -> io::Result<Vec<u8>>) -> Option<u64> {
    let boot = read("/proc/sys/kernel/random/boot_id").ok();
    let mut identity = boot.filter(|it| !it.is_empty())?;
    match read("/proc/self/timens_offsets") {
        Ok(offsets) => identity.extend(offsets),
        // This kernel has no time namespaces.
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(_) => return None,
    }
    Some(u64::from_le_bytes(*Hash::of(&identity).0.first_chunk()?))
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
    fn another_boot_or_time_namespace_has_another_clock() {
        let id = |boot: &str, offsets: &str| {
            identify(|path| {
                Ok(if path.ends_with("boot_id") {
                    boot
                } else {
                    offsets
                }
                .into())
            })
        };
        assert!(id("a", "boottime 0 0").is_some());
        assert_ne!(id("a", "boottime 0 0"), id("b", "boottime 0 0"));
        assert_ne!(id("a", "boottime 0 0"), id("a", "boottime 9 0"));
        assert_eq!(id("", "boottime 0 0"), None);
    }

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
