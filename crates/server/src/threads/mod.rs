//! Starting the threads that live as long as the process. [`priority`] says how soon they run.
//!
//! A socket thread runs a runtime of its own rather than sharing one that steals work. The tasks of
//! one connection then wake each other without leaving the thread, and a batch from the driver
//! costs one wake-up.

mod priority;

use std::sync::Arc;
use std::time::Duration;
use std::{future, io, thread};

use tokio::runtime::{Builder, Handle};

use crate::FileDisk;
pub use priority::ThreadPriority;

/// Starts a thread that runs whatever is spawned on it, for as long as the process lives.
pub fn spawn_runtime(name: String, priority: ThreadPriority) -> io::Result<Handle> {
    spawn_runtime_with(name, priority, |_| {})
}

/// [`spawn_runtime`], with more settings.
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
        priority.declare();
        runtime.block_on(future::pending::<()>())
    })?;
    Ok(handle)
}

/// How many threads serve clients, unless told. Two carry a replica's share of the peak; with more,
/// each is woken for less, and waking is most of the cost.
pub fn usual_client_threads() -> usize {
    thread::available_parallelism()
        .map_or(1, usize::from)
        .div_ceil(2)
        .min(2)
}

/// Starts the threads that fault in memory for the table of accounts, ahead of its loading or
/// growth.
pub fn spawn_warmers() -> io::Result<()> {
    for number in 0..2 {
        thread::Builder::new()
            .name(format!("warmer-{number}"))
            .spawn(mendlog_base::memory::warm_forever)?;
    }
    Ok(())
}

/// Starts the thread that sees to it that spent files never fill the disk, and that the ballast is
/// whole.
pub fn spawn_space_keeper(disk: Arc<FileDisk>, reserve_bytes: u64) -> io::Result<()> {
    let sweep = move || {
        loop {
            disk.tend_space(reserve_bytes);
            thread::sleep(Duration::from_millis(250));
        }
    };
    thread::Builder::new()
        .name("janitor".into())
        .spawn(sweep)
        .map(drop)
}
