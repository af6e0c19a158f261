//! A vector that never moves what it holds.
//!
//! It grows by adding a chunk as large as all the others together. The system backs a chunk with memory only as it
//! fills, so growing copies nothing, a small slab is small, and a large one wastes only address space.

use std::ops;

use mendlog_base::memory::prefer_huge_pages;

use super::Slot;

pub(crate) struct Slab<T> {
    /// Chunk `k` has room for 2^k.
    chunks: Vec<Vec<T>>,
    len: Slot,
}

impl<T> Slab<T> {
    pub fn new() -> Self {
        Self { chunks: Vec::new(), len: 0 }
    }

    pub fn len(&self) -> Slot {
        self.len
    }

    #[inline]
    pub fn push(&mut self, value: T) -> Slot {
        let slot = self.len;
        self.len = slot.checked_add(1).expect("a table holds fewer than 2^32 records");
        let (chunk, _) = locate(slot);
        if chunk == self.chunks.len() {
            self.grow();
        }
        self.chunks[chunk].push(value);
        slot
    }

    #[cold]
    fn grow(&mut self) {
        let mut chunk = Vec::with_capacity(1 << self.chunks.len());
        prefer_huge_pages(chunk.spare_capacity_mut());
        self.chunks.push(chunk);
    }
}

#[inline]
fn locate(slot: Slot) -> (usize, usize) {
    let number = u64::from(slot) + 1;
    let chunk = number.ilog2();
    (chunk as usize, (number - (1 << chunk)) as usize)
}

impl<T> ops::Index<Slot> for Slab<T> {
    type Output = T;

    #[inline]
    fn index(&self, slot: Slot) -> &T {
        let (chunk, offset) = locate(slot);
        &self.chunks[chunk][offset]
    }
}

impl<T> ops::IndexMut<Slot> for Slab<T> {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        let (chunk, offset) = locate(slot);
        &mut self.chunks[chunk][offset]
    }
}
