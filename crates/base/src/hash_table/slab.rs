//! A growable array whose elements never move.
//!
//! It grows by adding a chunk as large as all the others together. The kernel backs a chunk with
//! memory only as it fills. So growing copies nothing, a small slab uses little memory, and a large
//! one wastes only address space.

mod builder;

use std::ops;

pub use self::builder::{SlabBuilder, SlabRange};
use super::Slot;
use crate::memory::{HUGE_PAGE, prefer_huge_pages, will_write};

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
    /// The storage. Chunk `k` has room for 2^k elements.
    chunks: Vec<Vec<T>>,
    len: Slot,
    /// Slots below this number have been allocated and, with huge pages, queued for prefaulting.
    ready: usize,
}

impl<T> Slab<T> {
    /// Creates an empty slab.
    pub fn new(pages: Pages) -> Self {
        Self {
            pages,
            chunks: Vec::new(),
            len: 0,
            ready: 0,
        }
    }

    /// Returns the number of elements.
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

    /// Appends an element, and returns its slot.
    #[inline]
    pub fn push(&mut self, value: T) -> Slot {
        let slot = self.len;
        self.len = slot
            .checked_add(1)
            .expect("a table holds fewer than 2^32 records");
        let lead = (slot as usize / 4).min(LEAD / size_of::<T>());
        if slot as usize + lead >= self.ready {
            self.prepare();
        }
        self.chunks[locate(slot as usize).0].push(value);
        slot
    }

    /// Prepares the next slots for use: a huge page's worth, or as many as are left in their chunk.
    #[cold]
    fn prepare(&mut self) {
        let (number, offset) = locate(self.ready);
        if number == self.chunks.len() {
            let mut chunk = Vec::with_capacity(1 << number);
            if self.pages == Pages::Huge {
                prefer_huge_pages(chunk.spare_capacity_mut());
            }
            self.chunks.push(chunk);
        }
        let count = ((1 << number) - offset).min(HUGE_PAGE / size_of::<T>());
        if self.pages == Pages::Huge {
            let start = offset - self.chunks[number].len();
            will_write(&self.chunks[number].spare_capacity_mut()[start..][..count]);
        }
        self.ready += count;
    }
}

#[inline]
fn locate(slot: usize) -> (usize, usize) {
    let chunk = (slot + 1).ilog2();
    (chunk as usize, slot + 1 - (1 << chunk))
}

impl<T> ops::Index<Slot> for Slab<T> {
    type Output = T;

    #[inline]
    fn index(&self, slot: Slot) -> &T {
        let (chunk, offset) = locate(slot as usize);
        &self.chunks[chunk][offset]
    }
}

impl<T> ops::IndexMut<Slot> for Slab<T> {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        let (chunk, offset) = locate(slot as usize);
        &mut self.chunks[chunk][offset]
    }
}
