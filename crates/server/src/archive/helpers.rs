//! The threads that overlap the round trips of one large read of a store.
//!
//! They are kept between reads. Starting or ending a thread locks the process's address space, and on a
//! busy machine a thread of low priority can hold that lock until the backups give up on the primary.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

use mendlog_archive::Task;
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::config::POOL_THREAD_IDLE_TIMEOUT;
use crate::threads::{ThreadPriority, release_pages_if_due, spawn_runtime_with};

/// The most helpers that may be busy, each with a connection to the store.
const MAX_HELPERS: usize = 512;

/// A permit for each busy helper.
static PERMITS: Semaphore = Semaphore::const_new(MAX_HELPERS);

thread_local! {
    static SERVES_CALLERS: Cell<bool> = const { Cell::new(false) };
}

/// Says that this thread reads pruned history for callers. Every such read may want 32 helpers, and hundreds
/// can run at once, so they get only a share. The rest are left for uploads and anchors.
pub fn note_serves_callers() {
    SERVES_CALLERS.set(true);
}

/// `None` if no thread could be started.
static POOL: LazyLock<Option<Handle>> = LazyLock::new(|| {
    let pool = spawn_runtime_with("old read".into(), ThreadPriority::Archive, |builder| {
        builder
            .thread_name("old read")
            .thread_keep_alive(POOL_THREAD_IDLE_TIMEOUT);
    })
    .ok()?;
    // Tokio panics if it cannot start a thread and has none, so one never exits.
    pool.spawn_blocking(|| {
        loop {
            std::thread::park();
        }
    });
    Some(pool)
});

/// Starts the first helper now, since the process may later be at its limit on threads.
pub(super) fn start() {
    LazyLock::force(&POOL);
}

/// One read's tasks.
struct Work {
    waiting: Mutex<Vec<Task<'static>>>,
    /// Held for reading by each thread that may be running a task.
    running: RwLock<()>,
    finished: AtomicUsize,
}

impl Work {
    fn run(&self) {
        let _running = self.running.read();
        for task in std::iter::from_fn(|| self.waiting.lock().pop()) {
            task();
            self.finished.fetch_add(1, Relaxed);
        }
    }
}

/// Once this has been dropped, even by a panic, none of the tasks exists.
struct Scope<'a>(&'a Work);

impl Drop for Scope<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().clear();
        drop(self.0.running.write());
    }
}

/// Runs `tasks` concurrently, on this thread and on as many helpers as can be had. A read for a caller
/// gets none while `share` of them are busy.
pub(super) fn run_on_threads(tasks: Vec<Task<'_>>, share: usize) {
    let count = tasks.len();
    // SAFETY: `scope` ends every task before this function returns or unwinds, so none outlives what it borrows.
    let tasks = unsafe { std::mem::transmute::<Vec<Task<'_>>, Vec<Task<'static>>>(tasks) };
    let work = Arc::new(Work {
        waiting: Mutex::new(tasks),
        running: RwLock::default(),
        finished: 0.into(),
    });
    let scope = Scope(&work);
    for _ in 1..count {
        let (Some(pool), Ok(permit)) = (&*POOL, PERMITS.try_acquire()) else {
            break;
        };
        let is_over_share = MAX_HELPERS - PERMITS.available_permits() > share;
        if is_over_share && SERVES_CALLERS.get() || work.waiting.lock().is_empty() {
            break;
        }
        let work = work.clone();
        pool.spawn_blocking(move || {
            work.run();
            drop(permit);
            release_pages_if_due(ThreadPriority::Archive);
        });
    }
    work.run();
    drop(scope);
    assert_eq!(work.finished.load(Relaxed), count, "a task has panicked");
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn reads_overlap_without_a_new_thread_for_each() {
        const READS: usize = 2000;
        let threads = Mutex::new(HashSet::new());
        let both = Barrier::new(2);
        let task = || {
            both.wait();
            threads.lock().insert(std::thread::current().id());
        };
        for _ in 0..READS {
            run_on_threads(vec![Box::new(task), Box::new(task)], MAX_HELPERS);
        }
        assert!(threads.lock().len() < READS / 2);
    }

    #[test]
    fn many_callers_reads_take_only_their_share_of_the_helpers() {
        const SHARE: usize = 4;
        let (helping, most) = (AtomicUsize::new(0), AtomicUsize::new(0));
        let task = || {
            let is_helper = usize::from(!SERVES_CALLERS.get());
            most.fetch_max(helping.fetch_add(is_helper, Relaxed) + is_helper, Relaxed);
            std::thread::sleep(std::time::Duration::from_millis(1));
            helping.fetch_sub(is_helper, Relaxed);
        };
        std::thread::scope(|scope| {
            for _ in 0..16 {
                scope.spawn(|| {
                    note_serves_callers();
                    run_on_threads(Vec::from_iter((0..32).map(|_| Box::new(task) as _)), SHARE);
                });
            }
        });
        assert!(most.into_inner() <= SHARE);
    }
}
