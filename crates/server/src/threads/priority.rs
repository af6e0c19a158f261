//! Scheduling priorities for the threads on a payment's critical path.
//!
//! A payment causes about twenty thread wake-ups, and on a busy machine each may wait behind other
//! work. So these threads lower their nice value if they have permission. In any case they request
//! a short time slice, which makes Linux (since 6.12) run them sooner after they wake.

use rustix::process::{getpid, getpriority_process};

/// The scheduler time slice that latency-sensitive threads request, in nanoseconds.
const SHORT_SLICE_NANOS: u64 = 300_000;
/// How far the nice value of latency-sensitive threads is below that of the process's other
/// threads.
const NICE_OFFSET: i32 = 10;
/// How much higher the nice value of the archive's threads is than that of the process's other
/// threads. The difference is small enough that they still get a quarter of a contended core, so
/// uploads never starve.
const ARCHIVE_NICENESS: i32 = 5;

/// How urgent a thread's work is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ThreadPriority {
    /// Every payment waits for this thread.
    Commit,
    /// Some calls, such as reads, wait for this thread. It is scheduled in the same way as
    /// `Commit`.
    Live,
    /// A single payment on an open connection does not normally wait for this thread.
    Background,
    /// Only archive uploads and reads wait for this thread.
    Archive,
}

impl ThreadPriority {
    /// Applies this priority to the calling thread.
    pub fn apply(self) {
        // Start from the main thread's nice value. The calling thread inherited its own value from
        // the thread that created it, so that value may already have been lowered.
        let Ok(usual) = getpriority_process(Some(getpid())) else {
            return;
        };
        if self == Self::Background {
            schedule(usual, 0);
        } else if self == Self::Archive {
            schedule(usual + ARCHIVE_NICENESS, 0);
        } else if !schedule(usual - NICE_OFFSET, SHORT_SLICE_NANOS) {
            schedule(usual, SHORT_SLICE_NANOS);
        }
    }
}

/// Sets the calling thread's nice value and time slice. Returns false, having changed nothing, if
/// the kernel refuses.
fn schedule(nice: i32, slice_nanos: u64) -> bool {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: nice,
        sched_priority: 0,
        sched_runtime: slice_nanos,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, which holds its own size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) == 0 }
}
