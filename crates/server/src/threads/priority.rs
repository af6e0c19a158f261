//! Telling the scheduler which threads a payment waits for.
//!
//! A payment wakes a thread some twenty times, and on a busy machine each of those may wait behind
//! other work. So its threads take a higher priority if they may, and in any case ask for short
//! turns, which has Linux run them sooner when they wake (since 6.12).

use rustix::process::{getpid, getpriority_process};

const SHORT_TURN_NANOS: u64 = 300_000;
/// How much less nice than the process's other threads.
const PRECEDENCE: i32 = 10;
/// How much nicer the archive's threads are. They then get a quarter of a contended core, so
/// uploads never starve.
const ARCHIVE_NICENESS: i32 = 5;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ThreadPriority {
    /// Every payment waits for it, and there are only one or two of its kind.
    Commit,
    /// Some calls wait for it.
    Live,
    Background,
    /// Only the archive waits for it.
    Archive,
}

impl ThreadPriority {
    /// For the calling thread.
    pub fn declare(self) {
        // The main thread's, since a new thread begins with that of the one that made it.
        let Ok(usual) = getpriority_process(Some(getpid())) else {
            return;
        };
        if self == Self::Background {
            schedule(usual, 0);
        } else if self == Self::Archive {
            schedule(usual + ARCHIVE_NICENESS, 0);
        } else if !schedule(usual - PRECEDENCE, SHORT_TURN_NANOS) {
            schedule(usual, SHORT_TURN_NANOS);
        }
    }
}

/// False if it was refused, which changes nothing.
fn schedule(nice: i32, turn_nanos: u64) -> bool {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: nice,
        sched_priority: 0,
        sched_runtime: turn_nanos,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: The kernel only reads the structure, whose size it is told.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) == 0 }
}
