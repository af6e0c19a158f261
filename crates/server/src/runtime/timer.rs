//! A high-resolution timer that wakes the driver at the replica's deadline.
//!
//! Tokio's timers round up to a millisecond, which is longer than the batching delay. A kernel
//! `timerfd` is accurate to a few microseconds, and can be polled along with the sockets.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// The longest time for which the timer is set, which keeps any deadline within the kernel's range.
/// Firing early is harmless.
const LONGEST: Duration = Duration::from_secs(1);

/// A one-shot `timerfd`.
pub struct Timer {
    timer: AsyncFd<OwnedFd>,
    set_for: Option<Instant>,
}

impl Timer {
    /// Creates a timer that is registered with the current Tokio runtime.
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(
            TimerfdClockId::Monotonic,
            TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC,
        )?;
        // SAFETY: an `OwnedFd` keeps the same descriptor open until it is dropped, and nothing here
        // replaces it.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self {
            timer,
            set_for: None,
        })
    }

    /// Waits until `deadline` at the latest, and may return earlier. Setting the timer costs a
    /// system call, so the timer is left alone if it is already set for the same time or an earlier
    /// one.
    pub async fn wait_until(&mut self, deadline: Instant) {
        if self.set_for.is_none_or(|set_for| deadline < set_for) {
            // Wait at least a nanosecond, because zero would disarm the timer.
            let wait = deadline
                .saturating_duration_since(Instant::now())
                .clamp(Duration::from_nanos(1), LONGEST);
            let it_value = Timespec::try_from(wait).expect("it is short");
            let once = Itimerspec {
                it_value,
                it_interval: Timespec::default(),
            };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)
                .expect("the timer is ours");
            self.set_for = Some(deadline);
        }
        // The timer's descriptor need not be read, because setting it again clears its count.
        self.timer
            .readable()
            .await
            .expect("the runtime is never shut down")
            .clear_ready();
        self.set_for = None;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn it_fires_again_and_again_and_a_sooner_deadline_replaces_a_later() {
        let mut timer = Timer::new().unwrap();
        for micros in [0, 300, 0, 2000] {
            assert_eq!(
                timer
                    .wait_until(Instant::now() + 60 * LONGEST)
                    .now_or_never(),
                None
            );
            let deadline = Instant::now() + Duration::from_micros(micros);
            assert_eq!(timer.wait_until(deadline).now_or_never(), None);
            assert_eq!(timer.set_for, Some(deadline));
            timer.wait_until(deadline).await;
            assert!(Instant::now() >= deadline);
        }
    }
}
