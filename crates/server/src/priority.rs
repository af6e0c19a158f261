//! Getting a processor at once, for the few threads that every payment waits for.
//!
//! A payment wakes a thread some twenty times. On a busy machine each of those can wait a millisecond behind
//! other work, and that is most of the tail of latency. So where the process may, those threads take the lowest
//! real-time priority. It is only for threads that mostly sleep: one that is busy gains nothing by it, and
//! would keep the kernel's own workers from their processor, so it gives the priority up until it is calm again.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// How often a thread looks at the share of a processor that it has used, and the bounds on that.
const WINDOW: Duration = Duration::from_millis(20);
const BUSY: f64 = 0.85;
const CALM: f64 = 0.7;

/// With fewer, the threads that would be put first are nearly all that there is room for.
const FEWEST_CORES: usize = 4;

static ALLOWED: AtomicBool = AtomicBool::new(false);

/// Lets threads ask for real-time priority. The system may still refuse, which changes nothing.
pub fn allow_real_time() {
    ALLOWED.store(thread::available_parallelism().is_ok_and(|cores| cores.get() >= FEWEST_CORES), Relaxed);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    Background,
    /// Short turns get no more of the processor and need no privilege, but the thread is run sooner when it
    /// wakes. Linux before 6.12 ignores them.
    Live,
    RealTime,
}

impl Priority {
    /// Tells the scheduler, for the calling thread. False if it refused.
    pub fn declare(self) -> bool {
        const SHORT_TURN_NANOS: u64 = 300_000;
        let Ok(nice) = rustix::process::getpriority_process(None) else { return false };
        let real_time = self == Self::RealTime;
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: if real_time { libc::SCHED_RR } else { libc::SCHED_OTHER } as u32,
            sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
            sched_nice: nice,
            sched_priority: real_time.into(),
            sched_runtime: if self == Self::Live { SHORT_TURN_NANOS } else { 0 },
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: The kernel only reads the structure, whose size it is told.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) == 0 }
    }
}

/// The priority of one thread that payments wait for.
pub struct Promptness {
    priority: Priority,
    /// When the window began, and how much processor time the thread had used by then.
    since: (Instant, Duration),
}

impl Promptness {
    pub fn begin() -> Self {
        Priority::Live.declare();
        Self { priority: Priority::Live, since: (Instant::now(), processor_time()) }
    }

    /// To be called between any two pieces of work.
    pub fn review(&mut self) {
        let elapsed = self.since.0.elapsed();
        if elapsed < WINDOW {
            return;
        }
        let (_, before) = std::mem::replace(&mut self.since, (Instant::now(), processor_time()));
        let due = next(self.priority, self.since.1.saturating_sub(before).div_duration_f64(elapsed));
        if due == self.priority || due == Priority::RealTime && !ALLOWED.load(Relaxed) {
            return;
        }
        if due.declare() {
            self.priority = due;
        } else {
            ALLOWED.store(false, Relaxed);
        }
    }
}

fn next(priority: Priority, share: f64) -> Priority {
    let limit = if priority == Priority::RealTime { BUSY } else { CALM };
    if share < limit { Priority::RealTime } else { Priority::Live }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_thread_gives_up_real_time_and_takes_it_again_only_when_it_is_well_rested() {
        use Priority::{Live, RealTime};
        let shares = [0.1, 0.8, 1.0, 0.8, 0.3];
        let priorities = shares.iter().scan(Live, |priority, &share| {
            *priority = next(*priority, share);
            Some(*priority)
        });
        assert_eq!(priorities.collect::<Vec<_>>(), [RealTime, RealTime, Live, Live, RealTime]);
    }
}
