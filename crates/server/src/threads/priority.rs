//! Scheduling priorities for the threads on a payment's critical path.
//!
//! A payment causes about twenty thread wake-ups, and on a busy machine each may wait behind other
//! work. So these threads lower their nice value if they have permission, and otherwise the background
//! threads raise theirs. In any case they request a short time slice, which makes Linux (since 6.12) run
//! them sooner after they wake.

use std::sync::OnceLock;

use rustix::process::{getpid, getpriority_process};

/// The scheduler time slice that latency-sensitive threads request, in nanoseconds.
const SHORT_SLICE_NANOS: u64 = 300_000;
/// How far the nice value of latency-sensitive threads is below that of the process's other
/// threads.
const NICE_OFFSET: i32 = 10;
/// Without permission for that, how much higher the nice value of background threads is. The gap is
/// smaller, because they then yield to other programs too.
const UNPRIVILEGED_OFFSET: i32 = 5;
/// How much higher the nice value of the archive's threads is than that of the other background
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
        static MAY_LOWER: OnceLock<bool> = OnceLock::new();
        let may_lower = *MAY_LOWER.get_or_init(|| schedule(usual - NICE_OFFSET, 0));
        let (nice, slice_nanos) = self.place(may_lower);
        schedule(usual + nice, slice_nanos);
    }

    /// The nice value, relative to the main thread's, and the time slice.
    fn place(self, may_lower: bool) -> (i32, u64) {
        let (urgent, background) = match may_lower {
            true => (-NICE_OFFSET, 0),
            false => (0, UNPRIVILEGED_OFFSET),
        };
        match self {
            Self::Commit | Self::Live => (urgent, SHORT_SLICE_NANOS),
            Self::Background => (background, 0),
            Self::Archive => (background + ARCHIVE_NICENESS, 0),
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

#[cfg(test)]
mod tests {
    use super::ThreadPriority::{Archive, Background, Commit};

    #[test]
    fn commits_outrank_background_work_with_or_without_permission() {
        for may_lower in [true, false] {
            let [commit, background, archive] =
                [Commit, Background, Archive].map(|it| it.place(may_lower).0);
            assert!(commit < background && background < archive);
            assert!(may_lower || commit >= 0);
        }
    }
}
