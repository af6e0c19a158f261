//! An array that is in huge pages from its first byte.

use std::ops::{Deref, DerefMut};
use std::ptr::{self, NonNull};

use rustix::mm::{self, Advice, MapFlags, ProtFlags};

use super::HUGE_PAGE;

/// A zeroed array of fixed length. One that fills a huge page has a mapping of its own.
///
/// Advice on memory from the allocator is not enough for arrays that are replaced often. That memory
/// is unaligned, and has usually been faulted in already, in small pages.
pub struct HugeArray {
    items: NonNull<[u16]>,
    /// The whole mapping, or `None` if `items` is from a `Box`.
    mapping: Option<NonNull<[u8]>>,
}

// SAFETY: The array owns its memory, as a `Box<[u16]>` does.
unsafe impl Send for HugeArray {}
// SAFETY: A shared reference gives only shared access to the items.
unsafe impl Sync for HugeArray {}

impl HugeArray {
    /// Allocates `len` zeros.
    pub fn zeroed(len: usize) -> Self {
        Self::mapped(len).unwrap_or_else(|| Self {
            items: NonNull::from(Box::leak(vec![0; len].into_boxed_slice())),
            mapping: None,
        })
    }

    fn mapped(len: usize) -> Option<Self> {
        let bytes = len
            .checked_mul(size_of::<u16>())
            .filter(|&it| it >= HUGE_PAGE)?;
        let mapped_bytes = bytes.checked_add(HUGE_PAGE)?;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: The kernel chooses the address, so no existing memory is affected.
        let mapping =
            unsafe { mm::mmap_anonymous(ptr::null_mut(), mapped_bytes, access, MapFlags::PRIVATE) };
        let mapping = NonNull::new(mapping.ok()?.cast::<u8>())?;
        // SAFETY: The offset is less than the extra huge page that was mapped.
        let start = unsafe { mapping.add(mapping.addr().get().wrapping_neg() % HUGE_PAGE) };
        // The last part keeps small pages, so that no memory is wasted.
        let whole_pages = bytes / HUGE_PAGE * HUGE_PAGE;
        // SAFETY: The range lies within the mapping, and this advice leaves its contents alone.
        let _ = unsafe { mm::madvise(start.as_ptr().cast(), whole_pages, Advice::LinuxHugepage) };
        Some(Self {
            items: NonNull::slice_from_raw_parts(start.cast(), len),
            mapping: Some(NonNull::slice_from_raw_parts(mapping, mapped_bytes)),
        })
    }
}

impl Deref for HugeArray {
    type Target = [u16];

    #[inline]
    fn deref(&self) -> &[u16] {
        // SAFETY: The items are aligned and initialized, and live as long as `self`.
        unsafe { self.items.as_ref() }
    }
}

impl DerefMut for HugeArray {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u16] {
        // SAFETY: As in `deref`, and `self` is their only owner.
        unsafe { self.items.as_mut() }
    }
}

impl Drop for HugeArray {
    fn drop(&mut self) {
        match self.mapping {
            // SAFETY: This is the range that `mapped` got, and nothing borrows it any more.
            Some(it) => drop(unsafe { mm::munmap(it.as_ptr().cast(), it.len()) }),
            // SAFETY: `zeroed` leaked this box, and nothing borrows it any more.
            None => drop(unsafe { Box::from_raw(self.items.as_ptr()) }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arrays_of_any_length_are_zeroed_and_large_ones_are_aligned() {
        for len in [0, 1, HUGE_PAGE / 2 - 1, HUGE_PAGE / 2, HUGE_PAGE + 1] {
            let mut array = HugeArray::zeroed(len);
            assert!(array[..] == vec![0; len]);
            array.fill(7);
            assert!(array[..] == vec![7; len]);
            assert!(2 * len < HUGE_PAGE || array.as_ptr().addr().is_multiple_of(HUGE_PAGE));
        }
    }
}
