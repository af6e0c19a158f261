//! The keys of one chapter, in memory.
//!
//! The thread that applies the log makes every claim, so no claim may take long, and a table that doubles
//! all at once will not do. Pairs are appended to chunks that never move. They are found by extendible
//! hashing: the top bits of a key's hash choose a page, and a full page splits alone, in microseconds.

use mendlog_base::Position;
use mendlog_base::memory::prefetch;

use super::key::{Key, Pair, stir};

const CHUNK_PAIRS: usize = 4096;
const FIRST_PAGE_SLOTS: usize = 16;
const PAGE_SLOTS: usize = 4096;
/// A page this deep grows instead of splitting, so that no run of luck can blow the directory up.
const MAX_DEPTH: u32 = 16;

pub struct Memtable {
    seed: u64,
    /// In the order of their claims.
    chunks: Vec<Vec<Pair>>,
    len: usize,
    /// The page for each value of a hash's top `depth` bits.
    directory: Vec<u32>,
    depth: u32,
    pages: Vec<Page>,
}

impl Memtable {
    /// The seed keeps hostile IDs from colliding, and has no effect on any result.
    pub fn new(seed: u64) -> Self {
        let pages = vec![Page::new(FIRST_PAGE_SLOTS, 0)];
        Self { seed: stir(seed), chunks: Vec::new(), len: 0, directory: vec![0], depth: 0, pages }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Makes a `claim` or `get` of this key quicker, if it comes a few keys later.
    #[inline]
    pub fn prefetch(&self, key: Key) {
        let hash = self.hash(key);
        let page = &self.pages[self.page_for(hash)];
        prefetch(&page.slots[page.home(hash)]);
    }

    #[inline]
    pub fn get(&self, key: Key) -> Option<Position> {
        self.find(key, self.hash(key)).ok()
    }

    /// Gives the key to this position, unless another has it already.
    #[inline]
    pub fn claim(&mut self, key: Key, position: Position) -> bool {
        let hash = self.hash(key);
        let Err(vacancy) = self.find(key, hash) else { return false };
        if self.len.is_multiple_of(CHUNK_PAIRS) {
            self.chunks.push(Vec::with_capacity(self.len.min(CHUNK_PAIRS)));
        }
        self.chunks[self.len / CHUNK_PAIRS].push(Pair::new(key, position));
        self.len += 1;

        let number = u32::try_from(self.len).expect("a chapter has far fewer than 2^32 keys");
        let page = self.page_for(hash);
        let page = &mut self.pages[page];
        page.slots[vacancy] = Slot { hash, number };
        page.used += 1;
        if page.is_full() {
            self.make_room(hash);
        }
        true
    }

    pub(super) fn chunks(&self) -> &[Vec<Pair>] {
        &self.chunks
    }

    #[inline]
    fn hash(&self, key: Key) -> u32 {
        key.hash(self.seed) as u32
    }

    #[inline]
    fn prefix(&self, hash: u32) -> usize {
        (u64::from(hash) << self.depth >> 32) as usize
    }

    #[inline]
    fn page_for(&self, hash: u32) -> usize {
        self.directory[self.prefix(hash)] as usize
    }

    /// The key's position, or else the slot of its page where it would go.
    #[inline]
    fn find(&self, key: Key, hash: u32) -> Result<Position, usize> {
        let page = &self.pages[self.page_for(hash)];
        let mut at = page.home(hash);
        loop {
            let slot = page.slots[at];
            let Some(nth) = (slot.number as usize).checked_sub(1) else { return Err(at) };
            if slot.hash == hash {
                let pair = &self.chunks[nth / CHUNK_PAIRS][nth % CHUNK_PAIRS];
                if pair.key() == key {
                    return Ok(pair.position());
                }
            }
            at = page.after(at);
        }
    }

    #[cold]
    fn make_room(&mut self, hash: u32) {
        let number = self.page_for(hash);
        let full = &self.pages[number];
        if full.slots.len() < PAGE_SLOTS || full.depth == MAX_DEPTH {
            let mut bigger = Page::new(full.slots.len() * 2, full.depth);
            full.taken().for_each(|slot| bigger.insert(slot));
            self.pages[number] = bigger;
            return;
        }

        let depth = full.depth + 1;
        let mut halves = [Page::new(PAGE_SLOTS, depth), Page::new(PAGE_SLOTS, depth)];
        full.taken().for_each(|slot| halves[(slot.hash >> (32 - depth)) as usize & 1].insert(slot));
        if depth > self.depth {
            self.directory = self.directory.iter().flat_map(|&page| [page, page]).collect();
            self.depth = depth;
        }
        let width = 1 << (self.depth - depth);
        let upper_prefixes = ((self.prefix(hash) / width) | 1) * width;
        self.directory[upper_prefixes..][..width].fill(self.pages.len() as u32);
        let [lower, upper] = halves;
        self.pages[number] = lower;
        self.pages.push(upper);
    }
}

#[derive(Clone, Copy, Default)]
struct Slot {
    hash: u32,
    /// Which pair, counting from 1. Zero is a vacancy.
    number: u32,
}

/// A table with linear probing, for the keys whose hashes share their top `depth` bits.
struct Page {
    /// A power of two of them.
    slots: Box<[Slot]>,
    used: u32,
    depth: u32,
}

impl Page {
    fn new(slots: usize, depth: u32) -> Self {
        Self { slots: vec![Slot::default(); slots].into(), used: 0, depth }
    }

    #[inline]
    fn home(&self, hash: u32) -> usize {
        hash as usize & (self.slots.len() - 1)
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        (at + 1) & (self.slots.len() - 1)
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.used as usize * 3 > self.slots.len() * 2
    }

    fn taken(&self) -> impl Iterator<Item = Slot> {
        self.slots.iter().copied().filter(|slot| slot.number != 0)
    }

    fn insert(&mut self, slot: Slot) {
        let mut at = self.home(slot.hash);
        while self.slots[at].number != 0 {
            at = self.after(at);
        }
        self.slots[at] = slot;
        self.used += 1;
    }
}
