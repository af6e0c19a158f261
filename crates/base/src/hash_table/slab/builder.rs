//! Fills a slab of known length on many threads.
//!
//! Most of the time goes into the first touch of each page, which one thread cannot do fast enough.

use std::ops::{self, Range};
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::{Pages, Slab, Slot};
use crate::memory::Buffer;

/// A slab whose slots are divided into equal ranges, each of which one thread at a time may fill.
pub struct SlabBuilder<T> {
    buffer: Buffer<T>,
    /// How many slots of each range are filled.
    filled: Vec<Mutex<Slot>>,
    range_size: Slot,
    len: Slot,
}

// SAFETY: A slot is reached only through the lock of its range.
unsafe impl<T: Send> Sync for SlabBuilder<T> {}

/// One range of a [`SlabBuilder`]. It is indexed from its own start.
pub struct SlabRange<'a, T> {
    buffer: &'a Buffer<T>,
    slots: Range<Slot>,
    filled: MutexGuard<'a, Slot>,
    /// A copy of `filled`, which shares its cache line with other threads' ranges.
    len: Slot,
}

impl<T: Copy> SlabBuilder<T> {
    /// Reserves huge pages for `len` slots, in ranges of `range_size`.
    pub fn new(len: Slot, range_size: Slot) -> Self {
        let mut buffer = Buffer::new(true);
        buffer.grow((len as usize).next_power_of_two());
        Self {
            buffer,
            filled: Vec::from_iter((0..len.div_ceil(range_size)).map(|_| Mutex::new(0))),
            range_size,
            len,
        }
    }

    /// Locks the range with this number.
    pub fn range(&self, number: u32) -> SlabRange<'_, T> {
        let filled = self.filled[number as usize].lock();
        let filled = filled.unwrap_or_else(PoisonError::into_inner);
        let start = number * self.range_size;
        SlabRange {
            buffer: &self.buffer,
            slots: start..self.len.min(start.saturating_add(self.range_size)),
            len: *filled,
            filled,
        }
    }

    /// Returns the slab, which will prefault as it grows if `pages` are huge. Every slot must be filled.
    pub fn finish(self, pages: Pages) -> Slab<T> {
        let is_full = (0..self.filled.len() as u32).all(|it| self.range(it).room() == 0);
        assert!(is_full, "a slab has a slot that was never filled");
        Slab {
            pages,
            buffer: self.buffer,
            len: self.len,
            ready: self.len as usize,
        }
    }
}

impl<T> SlabRange<'_, T> {
    /// How many of its slots are not filled yet.
    pub fn room(&self) -> Slot {
        self.slots.end - self.slots.start - self.len
    }

    /// Fills the next slot.
    #[inline]
    pub fn push(&mut self, value: T) {
        assert!(self.room() > 0);
        // SAFETY: The slot is in this range, which is locked.
        unsafe { self.pointer(self.len).write(value) };
        self.len += 1;
    }

    #[inline]
    fn pointer(&self, place: Slot) -> *mut T {
        (self.buffer.start()).wrapping_add((self.slots.start + place) as usize)
    }
}

impl<T> Drop for SlabRange<'_, T> {
    fn drop(&mut self) {
        *self.filled = self.len;
    }
}

impl<T> ops::Index<Slot> for SlabRange<'_, T> {
    type Output = T;

    #[inline]
    fn index(&self, place: Slot) -> &T {
        assert!(place < self.len);
        // SAFETY: The slot is filled, and its range is locked.
        unsafe { &*self.pointer(place) }
    }
}

impl<T> ops::IndexMut<Slot> for SlabRange<'_, T> {
    #[inline]
    fn index_mut(&mut self, place: Slot) -> &mut T {
        assert!(place < self.len);
        // SAFETY: The slot is filled, and its range is locked.
        unsafe { &mut *self.pointer(place) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slab_that_is_filled_out_of_order_goes_on_growing() {
        for len in [0, 1, 2, 3, 7, 8, 1000] {
            let builder = SlabBuilder::new(len, 7);
            for number in (0..len.div_ceil(7)).rev() {
                let mut range = builder.range(number);
                (0..range.room()).for_each(|place| range.push(number * 7 + place));
            }
            let mut slab = builder.finish(Pages::Huge);
            (len..3000).for_each(|slot| assert_eq!(slab.push(slot), slot));
            assert!((0..3000).all(|slot| slab[slot] == slot));
        }
    }

    #[test]
    #[should_panic(expected = "never filled")]
    fn a_slab_with_a_gap_is_not_handed_out() {
        let builder = SlabBuilder::new(2, 1);
        builder.range(1).push(0);
        builder.finish(Pages::Small);
    }
}
