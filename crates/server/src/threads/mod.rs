//! Threads that own sockets, two that fetch memory, and one that frees disk space.
//!
//! A socket thread runs a runtime of its own rather than sharing one that steals work. The tasks of one
//! connection then wake each other without leaving the thread, and a batch from the driver costs one wake-up.

pub mod home;

use std::sync::Arc;
use std::time::Duration;
use std::{future, io, thread};

use rustix::process::{getpid, getpriority_process};
use tokio::runtime::{Builder, Handle};

use crate::FileDisk;

/// Whether a payment waits for a thread.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// Every payment does, and there are only one or two of its kind. These keep to a [`home`].
    Commit,
    Live,
    Background,
}

impl Urgency {
    /// Tells the scheduler, for the calling thread. A payment wakes a thread some twenty times, and on a busy
    /// machine each of those may wait behind other work. So live threads take a higher priority if they may,
    /// and in any case ask for short turns, which has Linux run them sooner when they wake (since 6.12).
    pub fn declare(self) {
        const SHORT_TURN_NANOS: u64 = 300_000;
        const PRECEDENCE: i32 = 10;
        home::register(self == Self::Commit);
        // The main thread's, since a new thread begins with that of the one that made it.
        let Ok(usual) = getpriority_process(Some(getpid())) else { return };
        match self {
            Self::Commit | Self::Live => {
                _ = [usual - PRECEDENCE, usual].iter().any(|&nice| schedule(nice, SHORT_TURN_NANOS))
            }
            Self::Background => _ = schedule(usual, 0),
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

/// Starts a thread that runs whatever is spawned on it, for as long as the process lives.
pub fn spawn_runtime(name: String, urgency: Urgency) -> io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new().name(name).spawn(move || {
        urgency.declare();
        runtime.block_on(future::pending::<()>())
    })?;
    Ok(handle)
}

/// How many threads serve clients, unless told. Two carry a replica's share of the peak; with more, each
/// is woken for less, and waking is most of the cost.
pub fn usual_client_threads() -> usize {
    thread::available_parallelism().map_or(1, usize::from).div_ceil(2).min(2)
}

/// Starts the threads that fault in memory for the table of accounts, ahead of its loading or growth.
pub fn spawn_warmers() -> io::Result<()> {
    for number in 0..2 {
        thread::Builder::new().name(format!("warmer-{number}")).spawn(mendlog_base::memory::warm_forever)?;
    }
    Ok(())
}

/// Starts the thread that sees to it that spent files never fill the disk, and that the ballast is whole.
pub fn spawn_janitor(disk: Arc<FileDisk>, reserve_bytes: u64) -> io::Result<()> {
    let sweep = move || {
        loop {
            disk.tend_space(reserve_bytes);
            thread::sleep(Duration::from_millis(250));
        }
    };
    thread::Builder::new().name("janitor".into()).spawn(sweep).map(drop)
}
