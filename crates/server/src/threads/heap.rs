//! Makes long-lived threads give their spare memory pages back to the allocator.
//!
//! mimalloc gives each thread a page, of up to 512 KiB, for every size of block that the thread has
//! used, and the thread keeps those pages when they are empty. Each burst of traffic uses a few
//! more sizes on a few more threads. So without this module, a replica's resident memory would rise
//! with every burst. `journal/allocator.md` has the measurements.

use std::cell::Cell;
use std::time::{Duration, Instant};
use std::{io, thread};

use mimalloc::sys::{
    mi_arenas_purge, mi_option_purge_delay, mi_option_set, mi_theap_get_default,
    mi_theap_quiescent_abandon,
};
use rustix::time::{ClockId, clock_gettime};

use super::ThreadPriority;
use crate::config::{
    HEAP_BUSY_CORES, HEAP_KEPT_GROWTH_DIVISOR, HEAP_MAX_SKIPPED_PURGES, HEAP_PURGE_PERIOD,
    HEAP_RELEASE_PERIOD,
};

thread_local! {
    static RELEASED_AT: Cell<Instant> = Cell::new(Instant::now());
}

/// Releases the calling thread's spare pages, unless the thread has done so recently. `priority` is
/// the calling thread's own. Call this between pieces of work.
pub fn release_pages_if_due(priority: ThreadPriority) {
    if RELEASED_AT.get().elapsed() < HEAP_RELEASE_PERIOD {
        return;
    }
    RELEASED_AT.set(Instant::now());
    match priority {
        // Free only the empty pages. Handing the partly used pages to other threads takes a
        // process-wide lock, and a payment must not wait for a background thread that holds the
        // lock.
        ThreadPriority::Commit | ThreadPriority::Live => mimalloc::collect(false),
        // Free the empty pages, and let other threads fill the partly used ones.
        // SAFETY: the heap is the calling thread's own, and its live blocks stay valid.
        ThreadPriority::Background | ThreadPriority::Archive => unsafe {
            mi_theap_quiescent_abandon(mi_theap_get_default());
        },
    }
}

/// Releases the calling thread's spare pages periodically, and never completes.
pub(super) async fn release_pages_forever(priority: ThreadPriority) {
    loop {
        release_pages_if_due(priority);
        tokio::time::sleep(HEAP_RELEASE_PERIOD).await;
    }
}

/// Starts the one thread that returns the allocator's free memory to the system.
///
/// Left to itself, mimalloc has whichever thread next tidies its own pages do that for the whole
/// process. After a burst it takes longer than the backups wait for a silent primary. The thread
/// keeps the usual priority, because other threads can wait for the kernel's locks that it takes.
pub fn spawn_purger() -> io::Result<()> {
    thread::Builder::new().name("purge".into()).spawn(|| {
        leave_purging_to_the_purger();
        let mut schedule = PurgeSchedule::default();
        loop {
            let before = processor_time();
            thread::sleep(HEAP_PURGE_PERIOD);
            if schedule.advance(processor_time().saturating_sub(before), resident_bytes()) {
                purge();
            }
        }
    })?;
    Ok(())
}

/// Decides in which periods to purge. A busy process takes nearly all of its free memory again
/// within a period, and each page then costs a fault. So it keeps that memory, unless it grows.
#[derive(Default)]
struct PurgeSchedule {
    /// The resident bytes just before the last purge.
    resident: u64,
    skipped: u32,
}

impl PurgeSchedule {
    /// Ends a period in which the process ran for `used`, and returns whether to purge.
    fn advance(&mut self, used: Duration, resident: Option<u64>) -> bool {
        let is_busy = used >= HEAP_PURGE_PERIOD * HEAP_BUSY_CORES;
        let most = self.resident + self.resident / HEAP_KEPT_GROWTH_DIVISOR;
        let is_steady = resident.is_some_and(|it| it <= most);
        if is_busy && is_steady && self.skipped < HEAP_MAX_SKIPPED_PURGES {
            self.skipped += 1;
            return false;
        }
        self.resident = resident.unwrap_or(0);
        self.skipped = 0;
        true
    }
}

fn processor_time() -> Duration {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.try_into().unwrap_or_default()
}

/// The resident set size of this process.
pub fn resident_bytes() -> Option<u64> {
    let statm = std::fs::read_to_string("/proc/self/statm").ok()?;
    let pages: u64 = statm.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

fn leave_purging_to_the_purger() {
    // Each purge starts this delay again, so it never ends. A negative one would forbid purging.
    const DAY_IN_MILLISECONDS: std::ffi::c_long = 24 * 3600 * 1000;
    // SAFETY: mimalloc reads this option afresh each time, and either value is valid.
    unsafe { mi_option_set(mi_option_purge_delay, DAY_IN_MILLISECONDS) };
    // What has been freed so far is due after the old delay.
    purge();
}

fn purge() {
    // SAFETY: any thread may call this, and it touches only free memory.
    unsafe { mi_arenas_purge() };
}

#[cfg(test)]
mod tests {
    use std::alloc::{GlobalAlloc, Layout};

    use mimalloc::MiMalloc;

    use super::*;

    fn count_resident(blocks: &[*mut u8]) -> usize {
        let page = rustix::param::page_size();
        let is_resident = |block: &&*mut u8| {
            let mut state = 0;
            let inside = block.map_addr(|at| (at + 2 * page) / page * page);
            // SAFETY: this reads no memory, and writes one byte for the one page.
            assert_eq!(unsafe { libc::mincore(inside.cast(), 1, &mut state) }, 0);
            state & 1 == 1
        };
        blocks.iter().filter(is_resident).count()
    }

    #[test]
    fn free_memory_is_kept_only_while_the_process_is_busy_and_steady_and_not_for_ever() {
        let busy = HEAP_PURGE_PERIOD * HEAP_BUSY_CORES;
        let mut schedule = PurgeSchedule::default();
        assert!(schedule.advance(busy, Some(1600)));
        assert!(!schedule.advance(busy, Some(1650)));
        assert!(!schedule.advance(busy, Some(1700)));
        assert!(schedule.advance(busy, Some(1701)), "it has grown");
        assert!(schedule.advance(busy / 2, Some(1701)), "it is not busy");
        for _ in 0..HEAP_MAX_SKIPPED_PURGES {
            assert!(!schedule.advance(busy, Some(1701)));
        }
        assert!(schedule.advance(busy, Some(1701)), "it has waited long");
        assert!(schedule.advance(busy, None), "its size is unknown");
    }

    #[test]
    fn a_thread_that_payments_wait_for_leaves_returning_memory_to_the_purger() {
        leave_purging_to_the_purger();
        let layout = Layout::from_size_align(1 << 20, 8).unwrap();
        // SAFETY: the layout is not empty.
        let blocks = [(); 64].map(|()| unsafe { MiMalloc.alloc(layout) });
        for block in blocks {
            // SAFETY: the block was allocated above with this layout, and is freed once.
            unsafe {
                block.write_bytes(1, layout.size());
                MiMalloc.dealloc(block, layout);
            }
        }
        release_pages_if_due(ThreadPriority::Live);

        // This is longer than mimalloc's own delay.
        thread::sleep(HEAP_PURGE_PERIOD + Duration::from_millis(500));
        release_pages_if_due(ThreadPriority::Live);
        assert!(count_resident(&blocks) > 56);

        purge();
        // Other tests' threads may have taken a little of the memory.
        assert!(count_resident(&blocks) < 8);
    }
}
