//! The memtable: the index keys of one segment, in memory.
//!
//! The apply thread inserts every key, so no insert may take long, which rules out a hash table
//! that rehashes everything when it grows. Pairs are appended to chunks that never move, and are
//! found by extendible hashing: the top bits of a key's hash select a page, and a full page splits
//! by itself, in microseconds.

use mendlog_base::Position;
use mendlog_base::memory::Burst;

use super::key::{AnyBankKey, Key, Pair, mix};

const CHUNK_PAIRS: usize = 4096;
const PAGE_BUCKETS: usize = 512;
const BUCKET_SLOTS: usize = 7;
/// A page at this depth grows instead of splitting, so that unlucky hashes cannot make the
/// directory huge.
const MAX_DEPTH: u32 = 16;

/// An insert-only map from [`Key`] to the first position that claimed it.
pub struct Memtable {
    seed: u64,
    /// The pairs, in insertion order.
    chunks: Vec<Vec<Pair>>,
    len: usize,
    /// The page for each value of a hash's top `depth` bits.
    directory: Vec<u32>,
    depth: u32,
    pages: Vec<Page>,
}

impl Memtable {
    /// Creates an empty memtable. The seed keeps hostile IDs from colliding, and has no effect on
    /// any result.
    pub fn new(seed: u64) -> Self {
        let pages = vec![Page::new(2, 0, 0)];
        Self {
            seed: mix(seed),
            chunks: Vec::new(),
            len: 0,
            directory: vec![0],
            depth: 0,
            pages,
        }
    }

    /// Returns the number of keys.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Returns whether there are no keys.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Prefetches the buckets of these keys, to speed up a `claim` or `get` that follows soon.
    #[inline]
    pub fn prefetch(&self, keys: impl Iterator<Item = Key>) {
        Burst::of(|burst| {
            for hash in keys.map(|key| self.hash(key)) {
                let page = &self.pages[self.page_for(hash)];
                burst.add(&page.buckets[page.home(hash)]);
            }
        });
    }

    /// Returns the position that claimed `key`.
    #[inline]
    pub fn get(&self, key: Key) -> Option<Position> {
        self.find(key, self.hash(key))
    }

    /// Appends to `found` the position of every key that matches `wanted`.
    pub fn get_any_bank(&self, wanted: AnyBankKey, found: &mut Vec<Position>) {
        self.find_by(self.hash(wanted.last), |pair| {
            if wanted.matches(pair.key()) {
                found.push(pair.position());
            }
            false
        });
    }

    /// Maps `key` to `position`, unless it is already in the table. Returns whether it was
    /// inserted.
    #[inline]
    pub fn claim(&mut self, key: Key, position: Position) -> bool {
        let hash = self.hash(key);
        if self.find(key, hash).is_some() {
            return false;
        }
        if self.len.is_multiple_of(CHUNK_PAIRS) {
            self.chunks
                .push(Vec::with_capacity(self.len.min(CHUNK_PAIRS)));
        }
        self.chunks[self.len / CHUNK_PAIRS].push(Pair::new(key, position));
        let nth = u32::try_from(self.len).expect("a segment has far fewer than 2^32 keys");
        self.len += 1;

        let page = self.page_for(hash);
        let page = &mut self.pages[page];
        page.insert(hash, nth);
        if page.room == 0 {
            self.make_room(hash);
        }
        true
    }

    /// Returns all the pairs, in insertion order.
    pub(super) fn chunks(&self) -> &[Vec<Pair>] {
        &self.chunks
    }

    #[inline]
    fn hash(&self, key: Key) -> u32 {
        mix(key.hash(self.seed)) as u32
    }

    #[inline]
    fn prefix(&self, hash: u32) -> usize {
        (u64::from(hash) << self.depth >> 32) as usize
    }

    #[inline]
    fn page_for(&self, hash: u32) -> usize {
        self.directory[self.prefix(hash)] as usize
    }

    #[inline]
    fn find(&self, key: Key, hash: u32) -> Option<Position> {
        self.find_by(hash, |pair| pair.key() == key)
    }

    /// Calls `is_wanted` for each pair with this hash, and returns the position of the first that
    /// it accepts.
    #[inline]
    fn find_by(&self, hash: u32, mut is_wanted: impl FnMut(&Pair) -> bool) -> Option<Position> {
        let page = &self.pages[self.page_for(hash)];
        let mut at = page.home(hash);
        loop {
            let bucket = &page.buckets[at];
            // Test the whole bucket without branching on each slot. There is nearly always no
            // match.
            if bucket
                .hashes
                .iter()
                .fold(false, |any, &other| any | (other == hash))
            {
                let alike = bucket.slots().filter(|&(other, _)| other == hash);
                let mut pairs = alike.map(|(_, nth)| {
                    &self.chunks[nth as usize / CHUNK_PAIRS][nth as usize % CHUNK_PAIRS]
                });
                if let Some(pair) = pairs.find(|pair| is_wanted(pair)) {
                    return Some(pair.position());
                }
            }
            if bucket.used < BUCKET_SLOTS {
                return None;
            }
            at = page.after(at);
        }
    }

    #[cold]
    fn make_room(&mut self, hash: u32) {
        let number = self.page_for(hash);
        let full = &self.pages[number];
        let slots = full.buckets.iter().flat_map(Bucket::slots);
        if full.buckets.len() < PAGE_BUCKETS || full.depth == MAX_DEPTH {
            let mut bigger = Page::new(full.buckets.len() * 2, full.depth, hash);
            slots.for_each(|(hash, nth)| bigger.insert(hash, nth));
            self.pages[number] = bigger;
            return;
        }

        let depth = full.depth + 1;
        let mut halves =
            [hash, hash.swap_bytes()].map(|jitter| Page::new(PAGE_BUCKETS, depth, jitter));
        slots.for_each(|(hash, nth)| halves[(hash >> (32 - depth)) as usize & 1].insert(hash, nth));
        if depth > self.depth {
            self.directory = self
                .directory
                .iter()
                .flat_map(|&page| [page, page])
                .collect();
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

/// A cache line of slots, each a key's hash and the number of its pair.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    hashes: [u32; BUCKET_SLOTS],
    pairs: [u32; BUCKET_SLOTS],
    used: usize,
}

impl Bucket {
    fn slots(&self) -> impl Iterator<Item = (u32, u32)> {
        self.hashes
            .iter()
            .copied()
            .zip(self.pairs.iter().copied())
            .take(self.used)
    }
}

/// A hash table for the keys whose hashes share their top `depth` bits. A full bucket overflows
/// into the next.
struct Page {
    /// The buckets. Their number is a power of two.
    buckets: Box<[Bucket]>,
    /// How many more keys it takes before it is full.
    room: u32,
    depth: u32,
}

impl Page {
    /// Creates an empty page. `jitter` varies its capacity: pages fill at the same rate, and with
    /// equal capacities they would all split in the same batch.
    fn new(buckets: usize, depth: u32, jitter: u32) -> Self {
        let slots = (buckets * BUCKET_SLOTS) as u32;
        let room = slots / 2 + 1 + jitter % (slots * 3 / 10);
        Self {
            buckets: vec![Bucket::default(); buckets].into(),
            room,
            depth,
        }
    }

    #[inline]
    fn home(&self, hash: u32) -> usize {
        hash as usize & (self.buckets.len() - 1)
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        (at + 1) & (self.buckets.len() - 1)
    }

    #[inline]
    fn insert(&mut self, hash: u32, nth: u32) {
        let mut at = self.home(hash);
        while self.buckets[at].used == BUCKET_SLOTS {
            at = self.after(at);
        }
        let bucket = &mut self.buckets[at];
        (bucket.hashes[bucket.used], bucket.pairs[bucket.used]) = (hash, nth);
        bucket.used += 1;
        self.room = self.room.saturating_sub(1);
    }
}
