//! A global allocator that refuses very large allocations, to catch lengths that are trusted
//! without a check. The system allocator would grant gigabytes that are never touched, and hide the
//! bug.

use std::alloc::{GlobalAlloc, Layout, System};

/// The largest allocation allowed, in bytes. No valid input needs this much.
const LARGEST: usize = 256 << 20;

#[global_allocator]
static ALLOCATOR: CappedAllocator = CappedAllocator;

struct CappedAllocator;

// SAFETY: every call either goes to the system allocator unchanged, or returns null, which
// `GlobalAlloc` allows.
unsafe impl GlobalAlloc for CappedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > LARGEST {
            std::ptr::null_mut()
        } else {
            // SAFETY: the caller upholds the same contract that `System` requires.
            unsafe { System.alloc(layout) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if layout.size() > LARGEST {
            std::ptr::null_mut()
        } else {
            // SAFETY: the caller upholds the same contract that `System` requires.
            unsafe { System.alloc_zeroed(layout) }
        }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the pointer came from `System`, with this layout.
        unsafe { System.dealloc(pointer, layout) }
    }
}
