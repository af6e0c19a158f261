//! Starts the server's long-lived threads. [`priority`] sets their scheduling priority.
//!
//! Each thread that serves sockets runs its own single-threaded runtime, instead of sharing a
//! work-stealing one. A connection's tasks then wake each other without crossing threads, and a
//! batch of replies from the driver costs one wake-up.

mod heap;
mod overflow;
mod priority;

use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};

pub use heap::{release_pages_if_due, resident_bytes, spawn_purger};
pub use overflow::OverflowThread;
pub use priority::ThreadPriority;

/// Starts a thread with a single-threaded Tokio runtime, which runs until the process ends.
pub fn spawn_runtime(name: String, priority: ThreadPriority) -> io::Result<Handle> {
    spawn_runtime_with(name, priority, |_| {})
}

/// Like [`spawn_runtime`], for a runtime that makes blocking calls, such as resolving names.
///
/// Tokio panics if it needs a thread for such a call, has none, and cannot start one. So one is
/// started now, and those threads never exit.
pub fn spawn_runtime_that_blocks(name: String, priority: ThreadPriority) -> io::Result<Handle> {
    const CENTURY: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
    let thread_name = format!("wait-{name}");
    let handle = spawn_runtime_with(name, priority, |builder| {
        builder
            .thread_name(thread_name)
            .thread_keep_alive(CENTURY)
            .on_thread_start(move || priority.apply());
    })?;
    handle.spawn_blocking(|| {});
    Ok(handle)
}

/// Like [`spawn_runtime`], and lets `configure` adjust the runtime's builder.
pub fn spawn_runtime_with(
    name: String,
    priority: ThreadPriority,
    configure: impl FnOnce(&mut Builder),
) -> io::Result<Handle> {
    let mut builder = Builder::new_current_thread();
    configure(builder.enable_all());
    let runtime = builder.build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new().name(name).spawn(move || {
        priority.apply();
        runtime.block_on(heap::release_pages_forever(priority))
    })?;
    Ok(handle)
}

/// The processor time that the calling thread has used.
pub fn processor_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.try_into().unwrap_or_default()
}

/// Lets any thread run that is waiting for the calling thread's core. Returns for how long one has.
pub fn offer_core() -> Duration {
    /// The system call alone takes a fraction of this, and another thread's turn takes more.
    const SWITCH: Duration = Duration::from_micros(15);
    let began = Instant::now();
    thread::yield_now();
    began.elapsed().saturating_sub(SWITCH)
}

/// Starts the threads that prefault memory for the ledger's in-memory accounts, before they are
/// loaded or grow in number.
pub fn spawn_prefaulters() -> io::Result<()> {
    for number in 0..2 {
        thread::Builder::new()
            .name(format!("prefault-{number}"))
            .spawn(mendlog_base::memory::prefault_forever)?;
    }
    Ok(())
}
