//! The memory allocator of the `mendlog` binary, which is mimalloc.
//!
//! A replica's buffers move among some forty threads. glibc keeps an arena for each thread at its
//! peak size, and the only way to shrink them, `malloc_trim`, blocks the threads for 30 to 90 ms.
//! mimalloc shares free pages between threads, and one thread returns them to the system.
//! `journal/allocator.md` has the measurements.

use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// Applies the allocator's settings. Call it once, before any other thread starts.
pub fn configure() {
    // Turn transparent huge pages back on. mimalloc's `no_thp` feature keeps them out of the
    // general heap, where they would add about 100 MiB, but it does so by disabling them for the
    // whole process, and the account table needs them. If the call fails, the replica is only
    // slower.
    rustix::thread::disable_transparent_huge_pages(false).ok();
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    #[test]
    fn huge_pages_stay_available_to_the_account_table() {
        super::configure();
        drop(black_box(vec![1_u8; 8 << 20]));
        assert!(!rustix::thread::transparent_huge_pages_are_disabled().unwrap());
    }
}
