//! An allocator that refuses what only a senseless length could ask for. Otherwise the system would
//! lend gigabytes that are never touched, and the bug would wait for a smaller machine.

use std::alloc::{GlobalAlloc, Layout, System};

const LARGEST: usize = 256 << 20;

#[global_allocator]
static FRUGAL: Frugal = Frugal;

struct Frugal;

// SAFETY: every call goes to the system's allocator unchanged, or reports a failure, as any may.
unsafe impl GlobalAlloc for Frugal {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > LARGEST {
            std::ptr::null_mut()
        } else {
            // SAFETY: the caller's promises are passed on.
            unsafe { System.alloc(layout) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if layout.size() > LARGEST {
            std::ptr::null_mut()
        } else {
            // SAFETY: as above.
            unsafe { System.alloc_zeroed(layout) }
        }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}
