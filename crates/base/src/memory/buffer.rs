//! Uninitialized room for an array, which grows without copying once it is large.

use std::alloc::{self, Layout};
use std::ptr::{self, NonNull};

use rustix::mm::{self, Advice, MapFlags, MremapFlags, ProtFlags};

use super::HUGE_PAGE;

/// A buffer of more bytes than this has a mapping of its own. Copying a smaller one takes microseconds.
const MOST_ON_HEAP: usize = HUGE_PAGE / 4;

/// Contiguous room for items. It never drops them.
///
/// A large buffer is aligned to a huge page. It grows by having the kernel move its page tables, and
/// takes memory only as it is written.
pub struct Buffer<T> {
    start: NonNull<T>,
    capacity: usize,
    wants_huge_pages: bool,
}

// SAFETY: The buffer owns its memory, as a `Vec<T>` does.
unsafe impl<T: Send> Send for Buffer<T> {}
// SAFETY: A shared reference gives only a pointer, whose users answer for their own accesses.
unsafe impl<T: Sync> Sync for Buffer<T> {}

impl<T> Buffer<T> {
    /// Creates a buffer with no room.
    pub fn new(wants_huge_pages: bool) -> Self {
        const { assert!(size_of::<T>() > 0 && !std::mem::needs_drop::<T>()) };
        Self {
            start: NonNull::dangling(),
            capacity: 0,
            wants_huge_pages,
        }
    }

    /// The address of the first item. It is valid until the buffer grows.
    #[inline(always)]
    pub fn start(&self) -> *mut T {
        self.start.as_ptr()
    }

    /// How many items it has room for.
    #[inline(always)]
    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// Makes room for `capacity` items, keeping the contents.
    pub fn grow(&mut self, capacity: usize) {
        if capacity <= self.capacity {
            return;
        }
        let (old, new) = (Self::layout(self.capacity), Self::layout(capacity));
        let start = match (is_mapped(old), is_mapped(new)) {
            // SAFETY: The buffer owns a mapping of that size, and forgets its address below.
            (true, _) => unsafe { remap(self.start().cast(), old.size(), new.size()) },
            (false, true) => map(new.size(), self.wants_huge_pages),
            // SAFETY: The size is not zero.
            (false, false) => NonNull::new(unsafe { alloc::alloc(new) }),
        };
        let start = start.unwrap_or_else(|| alloc::handle_alloc_error(new));
        if !is_mapped(old) && old.size() > 0 {
            // SAFETY: Both are allocations of at least that size, and the old one has this layout.
            unsafe {
                ptr::copy_nonoverlapping(self.start().cast(), start.as_ptr(), old.size());
                alloc::dealloc(self.start().cast(), old);
            }
        }
        self.start = start.cast();
        self.capacity = capacity;
    }

    fn layout(capacity: usize) -> Layout {
        let array = Layout::array::<T>(capacity).expect("a table fits in the address space");
        match is_mapped(array) {
            true => array.align_to(HUGE_PAGE).unwrap_or(array).pad_to_align(),
            false => array,
        }
    }
}

impl<T> Drop for Buffer<T> {
    fn drop(&mut self) {
        let layout = Self::layout(self.capacity);
        if is_mapped(layout) {
            // SAFETY: This is the buffer's own mapping, and nothing borrows it any more.
            let _ = unsafe { mm::munmap(self.start().cast(), layout.size()) };
        } else if layout.size() > 0 {
            // SAFETY: `grow` allocated it with this layout.
            unsafe { alloc::dealloc(self.start().cast(), layout) };
        }
    }
}

fn is_mapped(layout: Layout) -> bool {
    layout.size() > MOST_ON_HEAP
}

/// Maps a whole number of huge pages, at an address that is aligned to one.
fn map_aligned(bytes: usize, access: ProtFlags) -> Option<NonNull<u8>> {
    let padded = bytes.checked_add(HUGE_PAGE)?;
    // SAFETY: The kernel chooses the address, so no existing memory is affected.
    let mapping = unsafe { mm::mmap_anonymous(ptr::null_mut(), padded, access, MapFlags::PRIVATE) };
    let mapping = mapping.ok()?.cast::<u8>();
    let before = mapping.align_offset(HUGE_PAGE);
    let start = mapping.wrapping_add(before);
    for (from, length) in [
        (mapping, before),
        (start.wrapping_add(bytes), HUGE_PAGE - before),
    ] {
        // SAFETY: The range is padding of the new mapping. An empty one is refused, which is fine.
        let _ = unsafe { mm::munmap(from.cast(), length) };
    }
    NonNull::new(start)
}

fn map(bytes: usize, wants_huge_pages: bool) -> Option<NonNull<u8>> {
    let start = map_aligned(bytes, ProtFlags::READ | ProtFlags::WRITE)?;
    if wants_huge_pages {
        // SAFETY: The range is the new mapping. A kernel without huge pages refuses, which is fine.
        let _ = unsafe { mm::madvise(start.as_ptr().cast(), bytes, Advice::LinuxHugepage) };
    }
    Some(start)
}

/// Moves a mapping to a larger one. Both are aligned, so huge pages stay whole.
///
/// # Safety
///
/// `start` must be a mapping of `old` bytes, which nothing uses afterwards.
unsafe fn remap(start: *mut u8, old: usize, new: usize) -> Option<NonNull<u8>> {
    let place = map_aligned(new, ProtFlags::empty())?;
    let to = place.as_ptr().cast();
    // SAFETY: The move replaces only the range that was just reserved for it.
    unsafe { mm::mremap_fixed(start.cast(), old, new, MremapFlags::MAYMOVE, to) }.ok()?;
    Some(place)
}
