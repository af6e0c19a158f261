//! Huge pages for large in-memory tables, and prefaulting them on a background thread.

use std::collections::VecDeque;
use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex, PoisonError};

/// The size of a transparent huge page, in bytes.
pub const HUGE_PAGE: usize = 2 << 20;

/// Asks the kernel to back `memory` with huge pages. With 4 KiB pages, nearly every look-up in a
/// large table also misses the TLB.
pub fn prefer_huge_pages<T>(memory: &mut [MaybeUninit<T>]) {
    let start = memory.as_mut_ptr().cast::<u8>();
    let skipped = start.align_offset(HUGE_PAGE);
    let length = size_of_val(memory).saturating_sub(skipped) / HUGE_PAGE * HUGE_PAGE;
    if length > 0 {
        // SAFETY: The range lies within `memory`, and this advice leaves its contents alone. A
        // kernel without huge pages refuses, which is fine.
        let _ = unsafe {
            rustix::mm::madvise(
                start.add(skipped).cast(),
                length,
                rustix::mm::Advice::LinuxHugepage,
            )
        };
    }
}

/// The addresses of huge pages that are waiting to be prefaulted.
static TO_PREFAULT: Mutex<VecDeque<usize>> = Mutex::new(VecDeque::new());
static MORE_TO_PREFAULT: Condvar = Condvar::new();
static PREFAULTING: AtomicBool = AtomicBool::new(false);

/// Queues the huge pages that begin in `memory` for prefaulting, because they will soon be written.
/// Does nothing unless a thread is running [`prefault_forever`].
pub fn will_write<T>(memory: &[MaybeUninit<T>]) {
    if PREFAULTING.load(Ordering::Relaxed) {
        let range = memory.as_ptr_range();
        let pages =
            (range.start.addr().next_multiple_of(HUGE_PAGE)..range.end.addr()).step_by(HUGE_PAGE);
        TO_PREFAULT
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .extend(pages);
        MORE_TO_PREFAULT.notify_all();
    }
}

/// Runs the prefault loop on the calling thread, and never returns.
///
/// On a virtual machine, the first write to a huge page can take five milliseconds while the host
/// finds memory for it. Without prefaulting, a growing table would pause payments for that long,
/// and a large ledger would take three times as long to load.
pub fn prefault_forever() -> ! {
    PREFAULTING.store(true, Ordering::Relaxed);
    loop {
        let cold = TO_PREFAULT.lock().unwrap_or_else(PoisonError::into_inner);
        let cold = MORE_TO_PREFAULT.wait_while(cold, |cold| cold.is_empty());
        let page = cold.unwrap_or_else(PoisonError::into_inner).pop_front();
        page.into_iter().for_each(populate);
    }
}

fn populate(page: usize) {
    // SAFETY: This advice neither reads nor writes what is at the address, so it does no harm even
    // if the memory has been freed meanwhile, or is in use. If nothing is mapped there, or the
    // kernel is too old, it is refused.
    let _ = unsafe {
        rustix::mm::madvise(
            std::ptr::without_provenance_mut(page),
            1,
            rustix::mm::Advice::LinuxPopulateWrite,
        )
    };
}
