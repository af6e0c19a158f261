//! From a key's hash to the slots that may hold it, by extendible hashing.
//!
//! A tag's low bits choose a page through a directory, and its high bits a cell, from which the page is probed
//! linearly. A page that fills splits in two, which takes microseconds however large the table is. Cells hold the
//! whole tag, so a split never has to look at a record.

use super::{Slab, Slot, Tag, prefetch};

const CELL_BITS: u32 = 12;
const CELLS: usize = 1 << CELL_BITS;

/// A tag above a slot plus one, or 0 when empty.
type Cell = u64;
type Page = [Cell; CELLS];

pub(crate) struct Index {
    /// Page numbers, by as many low bits of the tag as the deepest page needs.
    directory: Vec<u32>,
    pages: Slab<Page>,
    loads: Vec<Load>,
}

#[derive(Clone, Copy)]
struct Load {
    cells: u16,
    /// How many low bits all of the page's tags share.
    depth: u8,
}

impl Index {
    pub fn new() -> Self {
        let mut pages = Slab::new();
        let directory = vec![pages.push([0; CELLS])];
        Self { directory, pages, loads: vec![Load { cells: 0, depth: 0 }] }
    }

    /// The slots that were inserted with this tag. Nearly always, the first is the one wanted.
    #[inline]
    pub fn candidates(&self, tag: Tag) -> impl Iterator<Item = Slot> {
        let page = &self.pages[self.page_of(tag)];
        let run = probe(home(tag)).map(|at| page[at]).take_while(|&cell| cell != 0);
        run.filter(move |&cell| tag_of(cell) == tag).map(|cell| cell as Slot - 1)
    }

    #[inline]
    pub fn prefetch(&self, tag: Tag) {
        prefetch(&self.pages[self.page_of(tag)][home(tag)]);
    }

    #[inline]
    pub fn insert(&mut self, tag: Tag, slot: Slot) {
        loop {
            let page = self.page_of(tag);
            if self.loads[page as usize].cells < capacity(page) {
                self.loads[page as usize].cells += 1;
                return place(&mut self.pages[page], cell(tag, slot));
            }
            self.split(page, tag);
        }
    }

    pub fn remove(&mut self, tag: Tag, slot: Slot) {
        let number = self.page_of(tag);
        self.loads[number as usize].cells -= 1;
        let page = &mut self.pages[number];
        let mut hole = probe(home(tag)).find(|&at| page[at] == cell(tag, slot)).expect("it was inserted");
        // Close the hole with each later cell that had to step over it, so that no tombstones build up.
        for at in probe(hole + 1) {
            if page[at] == 0 {
                break;
            }
            let back_to = |earlier: usize| at.wrapping_sub(earlier) % CELLS;
            if back_to(home(tag_of(page[at]))) >= back_to(hole) {
                page[hole] = page[at];
                hole = at;
            }
        }
        page[hole] = 0;
    }

    #[inline]
    fn page_of(&self, tag: Tag) -> u32 {
        self.directory[tag as usize & (self.directory.len() - 1)]
    }

    /// Divides the page that `tag` belongs to, by the next bit of its tags.
    #[cold]
    #[inline(never)]
    fn split(&mut self, old: u32, tag: Tag) {
        let depth = self.loads[old as usize].depth;
        assert!(u32::from(depth) + CELL_BITS < Tag::BITS, "a table holds at most about two billion records");
        let bit = 1 << depth;
        if self.directory.len() == bit {
            self.directory.extend_from_within(..);
        }
        let mut halves = [[0; CELLS]; 2];
        let mut loads = [Load { cells: 0, depth: depth + 1 }; 2];
        for &cell in self.pages[old].iter().filter(|&&cell| cell != 0) {
            let half = usize::from(tag_of(cell) as usize & bit != 0);
            place(&mut halves[half], cell);
            loads[half].cells += 1;
        }
        self.pages[old] = halves[0];
        self.loads[old as usize] = loads[0];
        let new = self.pages.push(halves[1]);
        self.loads.push(loads[1]);
        let first = tag as usize & (bit - 1) | bit;
        self.directory[first..].iter_mut().step_by(2 * bit).for_each(|page| *page = new);
    }
}

/// From 55% to 80% of the cells. Pages fill in step, and with one limit for all they would split in step too.
fn capacity(page: u32) -> u16 {
    (CELLS * 55 / 100 + page as usize * 633 % (CELLS / 4)) as u16
}

#[inline]
fn place(page: &mut Page, cell: Cell) {
    let free = probe(home(tag_of(cell))).find(|&at| page[at] == 0).expect("a page is never full");
    page[free] = cell;
}

#[inline]
fn probe(from: usize) -> impl Iterator<Item = usize> {
    (from..from + CELLS).map(|at| at % CELLS)
}

fn home(tag: Tag) -> usize {
    (tag >> (Tag::BITS - CELL_BITS)) as usize
}

fn cell(tag: Tag, slot: Slot) -> Cell {
    Cell::from(tag) << Slot::BITS | Cell::from(slot + 1)
}

fn tag_of(cell: Cell) -> Tag {
    (cell >> Slot::BITS) as Tag
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::Hasher;

    fn insert_all_then_remove_a_third(count: Slot, tag: impl Fn(Slot) -> Tag) {
        let mut index = Index::new();
        (0..count).for_each(|slot| index.insert(tag(slot), slot));
        (0..count).step_by(3).for_each(|slot| index.remove(tag(slot), slot));
        for slot in 0..count {
            assert_eq!(index.candidates(tag(slot)).any(|found| found == slot), slot % 3 != 0, "slot {slot}");
        }
    }

    #[test]
    fn slots_are_found_through_splits_and_removals() {
        let hasher = Hasher::new(1);
        insert_all_then_remove_a_third(200_000, |slot| hasher.tag([slot.into()]));
    }

    #[test]
    fn equal_tags_may_run_over_the_end_of_a_page() {
        insert_all_then_remove_a_third(300, |slot| (slot % 7).wrapping_sub(4) << (Tag::BITS - CELL_BITS));
    }

    #[test]
    fn one_page_may_split_far_more_often_than_the_others() {
        let hasher = Hasher::new(1);
        insert_all_then_remove_a_third(40_000, |slot| {
            hasher.tag([slot.into()]) << if slot < 9000 { 5 } else { 0 }
        });
    }
}
