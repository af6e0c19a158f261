//! Makes long-lived threads give their spare memory pages back to the allocator.
//!
//! mimalloc gives each thread a page, of up to 512 KiB, for every size of block that the thread has
//! used, and the thread keeps those pages when they are empty. Each burst of traffic uses a few
//! more sizes on a few more threads. So without this module, a replica's resident memory would rise
//! with every burst. `journal/allocator.md` has the measurements.

use std::cell::Cell;
use std::time::Instant;

use mimalloc::sys::{mi_theap_get_default, mi_theap_quiescent_abandon};

use super::ThreadPriority;
use crate::config::HEAP_RELEASE_PERIOD;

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
