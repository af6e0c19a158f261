//! Threads that own sockets, and two that fetch memory.
//!
//! A socket thread runs a runtime of its own rather than sharing one that steals work. The tasks of one
//! connection then wake each other without leaving the thread, and a batch from the driver costs one wake-up.

use std::{future, io, thread};

use std::time::*;
thread_local!(static WOKE: std::cell::Cell<Instant> = Instant::now().into());
use tokio::runtime::{Builder, Handle};

/// Starts a thread that runs whatever is spawned on it, for as long as the process lives.
pub fn spawn_runtime(name: String) -> io::Result<Handle> {
    let pace = Duration::from_micros(
        std::env::var(if name.starts_with("door") { "PACE" } else { "NETPACE" })
            .map_or(0, |v| v.parse().unwrap()),
    );
    let runtime = Builder::new_current_thread()
        .enable_all()
        .on_thread_unpark(|| WOKE.set(Instant::now()))
        .on_thread_park(move || thread::sleep(pace.saturating_sub(WOKE.get().elapsed())))
        .build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new().name(name).spawn(move || runtime.block_on(future::pending::<()>()))?;
    Ok(handle)
}

/// How many threads serve clients. Past four, the replica is busy before they are.
pub fn doors() -> usize {
    if let Ok(v) = std::env::var("DOORS") {
        return v.parse().unwrap();
    }
    (thread::available_parallelism().map_or(1, usize::from) / 2).clamp(1, 4)
}

/// Starts the threads that fault in memory for the table of accounts, ahead of its loading or growth.
pub fn spawn_warmers() -> io::Result<()> {
    for number in 0..2 {
        thread::Builder::new().name(format!("warmer-{number}")).spawn(mendlog_base::memory::warm_forever)?;
    }
    Ok(())
}
