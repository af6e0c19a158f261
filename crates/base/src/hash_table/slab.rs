//! A growable array that does not pause to grow.
//!
//! It doubles its [room](Buffer) without copying, and the kernel backs that with memory only as it
//! fills. So a small slab uses little memory, and a large one wastes only address space.

mod builder;

use std::{ops, slice};

pub use self::builder::{SlabBuilder, SlabRange};
use super::Slot;
use crate::memory::{Buffer, HUGE_PAGE, Line, will_write};

/// How far beyond its last element a large slab prefaults memory, in bytes.
const LEAD: usize = 8 * HUGE_PAGE;

/// Which kind of memory pages a table uses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pages {
    /// Huge pages. Look-ups are faster, but the first write to each page can take milliseconds.
    Huge,
    /// Ordinary pages, for a table that grows with the traffic and must not pause to do so.
    Small,
}

/// An append-only array, indexed by [`Slot`].
pub struct Slab<T> {
    pages: Pages,
    /// The first `len` items are initialized.
    buffer: Buffer<T>,
    len: Slot,
    /// Slots below this number have been allocated and, with huge pages, queued for prefaulting.
    ready: usize,
}

impl<T> Slab<T> {
    /// Creates an empty slab.
    pub fn new(pages: Pages) -> Self {
        Self {
            pages,
            buffer: Buffer::new(pages == Pages::Huge),
            len: 0,
            ready: 0,
        }
    }

    /// Returns the number of elements.
    #[inline(always)]
    pub fn len(&self) -> Slot {
        self.len
    }

    /// Returns whether there are no elements.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Returns the bytes of memory used by the elements, not counting spare capacity.
    pub fn bytes(&self) -> usize {
        self.len as usize * size_of::<T>()
    }

    /// Returns the elements.
    #[inline(always)]
    pub fn as_slice(&self) -> &[T] {
        // SAFETY: That many are initialized, and the buffer cannot grow while they are borrowed.
        unsafe { slice::from_raw_parts(self.buffer.start(), self.len as usize) }
    }

    /// Returns the elements, for changing.
    #[inline(always)]
    pub fn as_mut_slice(&mut self) -> &mut [T] {
        // SAFETY: As in `as_slice`, and the slab is their only owner.
        unsafe { slice::from_raw_parts_mut(self.buffer.start(), self.len as usize) }
    }

    /// Where the element in `slot` begins. Any slot may be given, and none takes a branch.
    #[inline(always)]
    pub fn line(&self, slot: Slot) -> Line {
        let slot = std::hint::select_unpredictable(slot < self.len, slot, 0);
        Line::of(self.buffer.start().wrapping_add(slot as usize))
    }

    /// Appends an element, and returns its slot.
    #[inline]
    pub fn push(&mut self, value: T) -> Slot {
        let slot = self.len;
        let len = slot.checked_add(1);
        let len = len.expect("a table holds fewer than 2^32 records");
        let lead = (slot as usize / 4).min(LEAD / size_of::<T>());
        while slot as usize + lead >= self.ready {
            self.prepare();
        }
        // SAFETY: The slot is below `ready`, and so within the buffer.
        unsafe { self.buffer.start().add(slot as usize).write(value) };
        self.len = len;
        slot
    }

    /// Prepares the next slots for use: a huge page's worth, or as many as the buffer has left.
    #[cold]
    fn prepare(&mut self) {
        if self.ready == self.buffer.capacity() {
            self.buffer.grow((self.ready + 1).next_power_of_two());
        }
        let count = (self.buffer.capacity() - self.ready).min(HUGE_PAGE.div_ceil(size_of::<T>()));
        if self.pages == Pages::Huge {
            let start = self.buffer.start().wrapping_add(self.ready);
            // SAFETY: The range is within the buffer, and beyond the elements.
            will_write::<T>(unsafe { slice::from_raw_parts(start.cast(), count) });
        }
        self.ready += count;
    }
}

impl<T> ops::Index<Slot> for Slab<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, slot: Slot) -> &T {
        &self.as_slice()[slot as usize]
    }
}

impl<T> ops::IndexMut<Slot> for Slab<T> {
    #[inline(always)]
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        &mut self.as_mut_slice()[slot as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn elements_survive_the_move_to_a_mapping_and_its_growth() {
        for pages in [Pages::Small, Pages::Huge] {
            let mut slab = Slab::new(pages);
            let item = |slot: Slot| [slot, !slot, 7];
            (0..1_500_000).for_each(|slot| assert_eq!(slab.push(item(slot)), slot));
            assert!((0..slab.len()).all(|slot| slab[slot] == item(slot)));
            assert!(slab.as_slice().as_ptr().addr().is_multiple_of(HUGE_PAGE));
        }
    }
}
