//! A hash index from a key's tag to the slots that may hold the key, using extendible hashing.
//!
//! The tag's low bits select a page through a directory, and its high bits select a bucket in that
//! page. A bucket is one cache line, and is searched without branching. A full bucket overflows
//! into the next. A full page splits in two, which takes microseconds however large the table is.
//! Buckets store whole tags, so a split never has to read the records.
//!
//! Whoever learns the hash seed can make thousands of keys that no split separates. Those go to an
//! overflow list, so they slow down searches for the same tag, and do no other harm.

mod builder;

use std::collections::BTreeSet;

pub use self::builder::IndexBuilder;
use super::{Pages, Slab, Slot, Tag};
use crate::lanes;
use crate::memory::{Burst, Line, load_all};

const BUCKET_BITS: u32 = 9;
const BUCKETS: usize = 1 << BUCKET_BITS;
const BUCKET_SIZE: usize = 7;
/// The most low bits of a tag that may select its page. The other bits select the bucket.
const MAX_DEPTH: u8 = (Tag::BITS - BUCKET_BITS) as u8;

/// An index is kept sparse while it is small, so that a search seldom leaves its first bucket. This many
/// pages take 8 MiB.
const SPARSE_PAGES: u32 = 256;

/// A multimap from [`Tag`] to [`Slot`]. The caller compares the actual keys.
pub struct Index {
    /// The page number for each value of a tag's low bits. The number of bits used is that needed
    /// by the page that has split most often.
    directory: Vec<u32>,
    pages: Slab<Page>,
    loads: Vec<Load>,
    /// The slots whose page was full, and could split no further.
    overflow: BTreeSet<(Tag, Slot)>,
}

#[derive(Clone, Copy)]
struct Load {
    tags: u16,
    /// How many low bits all of the page's tags share.
    depth: u8,
}

impl Index {
    /// Creates an empty index, backed by the given kind of memory pages.
    pub fn new(memory: Pages) -> Self {
        let mut pages = Slab::new(memory);
        let directory = vec![pages.push(Page::EMPTY)];
        Self {
            directory,
            pages,
            loads: vec![Load { tags: 0, depth: 0 }],
            overflow: BTreeSet::new(),
        }
    }

    /// Returns the bytes of memory used by the index's pages, which is nearly all the memory that
    /// it uses.
    pub fn bytes(&self) -> usize {
        self.pages.bytes()
    }

    /// Returns the slot with this tag for which `wanted` is true. The first candidate is nearly
    /// always the right one.
    #[inline(always)]
    pub fn find(&self, tag: Tag, wanted: impl Fn(Slot) -> bool) -> Option<Slot> {
        let page = &self.pages[self.page_of(tag)];
        match page.find(tag, &wanted) {
            Some((bucket, lane)) => Some(page.0[bucket].slots[lane]),
            None if self.overflow.is_empty() => None,
            None => self.find_in_overflow(tag, &wanted),
        }
    }

    #[cold]
    fn find_in_overflow(&self, tag: Tag, wanted: &impl Fn(Slot) -> bool) -> Option<Slot> {
        let candidates = self.overflow.range((tag, Slot::MIN)..=(tag, Slot::MAX));
        candidates.map(|&(_, slot)| slot).find(|&slot| wanted(slot))
    }

    /// Prefetches the first two buckets that `tag` may be in. In a page that is nearly ready to split,
    /// a quarter of the searches go on to the second.
    #[inline(always)]
    pub fn prefetch(&self, tag: Tag, burst: &mut Burst) {
        let buckets = &self.pages[self.page_of(tag)].0;
        burst.add(&buckets[home(tag)]);
        burst.add(&buckets[(home(tag) + 1) % BUCKETS]);
    }

    /// The bucket in which `tag` is looked for first.
    #[inline(always)]
    pub fn home_line(&self, tag: Tag) -> Line {
        Line::of(self.home_bucket(tag))
    }

    /// Returns the first slot with this tag in that bucket, or else `Slot::MAX`. It takes no branch.
    #[inline(always)]
    pub fn find_at_home(&self, tag: Tag) -> Slot {
        self.home_bucket(tag).first_with(tag)
    }

    /// Finds the first slot with each tag, or else `Slot::MAX`. The cache misses of all the searches overlap.
    #[inline(always)]
    pub fn find_each<const N: usize>(&self, tags: &[Tag], slots: &mut [Slot; N]) {
        let mut buckets = [self.home_bucket(0); N];
        let buckets = self.fetch_buckets(tags, &mut buckets);
        // A few tags have overflowed. They are listed without a branch, and looked for again.
        let mut missed = [0; N];
        let mut count = 0;
        for (nth, (bucket, &tag)) in buckets.iter().zip(tags).enumerate() {
            slots[nth] = bucket.first_with(tag);
            missed[count % N] = nth;
            count += usize::from(slots[nth] == Slot::MAX);
        }
        for &nth in &missed[..count] {
            Line::of(std::ptr::from_ref(buckets[nth]).wrapping_add(1)).fetch();
        }
        for &nth in &missed[..count] {
            slots[nth] = self.find(tags[nth], |_| true).unwrap_or(Slot::MAX);
        }
    }

    /// Returns a bit for each of up to 64 tags, which is clear only if no slot has that tag.
    #[inline]
    pub fn may_have_each(&self, tags: &[Tag]) -> u64 {
        let mut buckets = [self.home_bucket(0); u64::BITS as usize];
        let buckets = self.fetch_buckets(tags, &mut buckets);
        let has_overflow = !self.overflow.is_empty();
        (buckets.iter().zip(tags)).rfold(0, |bits, (bucket, &tag)| {
            let may_have = (bucket.lanes_with(tag) != 0) | (bucket.passed != 0) | has_overflow;
            bits << 1 | u64::from(may_have)
        })
    }

    /// Lists the tags' first buckets in `room`, and loads them back to back.
    #[inline(always)]
    fn fetch_buckets<'a, 'b>(
        &'a self,
        tags: &[Tag],
        room: &'b mut [&'a Bucket],
    ) -> &'b [&'a Bucket] {
        let buckets = &mut room[..tags.len()];
        for (bucket, &tag) in buckets.iter_mut().zip(tags) {
            *bucket = self.home_bucket(tag);
        }
        load_all(buckets, |bucket| bucket.len);
        buckets
    }

    #[inline(always)]
    fn home_bucket(&self, tag: Tag) -> &Bucket {
        &self.pages[self.page_of(tag)].0[home(tag)]
    }

    /// Adds a slot under `tag`, splitting its page first if the page has reached its capacity.
    #[inline(always)]
    pub fn insert(&mut self, tag: Tag, slot: Slot) {
        loop {
            let page = self.page_of(tag);
            if self.loads[page as usize].tags < capacity(page) {
                self.loads[page as usize].tags += 1;
                return self.pages[page].insert(tag, slot);
            }
            if self.loads[page as usize].depth == MAX_DEPTH {
                self.overflow.insert((tag, slot));
                return;
            }
            self.split(page, tag);
        }
    }

    /// Removes a slot, which must have been inserted under `tag`.
    #[inline(always)]
    pub fn remove(&mut self, tag: Tag, slot: Slot) {
        if !self.overflow.is_empty() && self.overflow.remove(&(tag, slot)) {
            return;
        }
        let page = self.page_of(tag);
        self.loads[page as usize].tags -= 1;
        self.pages[page].remove(tag, slot);
    }

    #[inline(always)]
    fn page_of(&self, tag: Tag) -> u32 {
        self.directory[tag as usize & (self.directory.len() - 1)]
    }

    /// Splits page `old`, which `tag` belongs to, on the next bit of its tags.
    #[inline(never)]
    fn split(&mut self, old: u32, tag: Tag) {
        let depth = self.loads[old as usize].depth;
        let bit = 1 << depth;
        if self.directory.len() == bit {
            self.directory.extend_from_within(..);
        }
        let mut halves = [Page::EMPTY; 2];
        let mut loads = [Load {
            tags: 0,
            depth: depth + 1,
        }; 2];
        for bucket in &self.pages[old].0 {
            for (&tag, &slot) in bucket.tags.iter().zip(&bucket.slots[..bucket.len.into()]) {
                let half = usize::from(tag as usize & bit != 0);
                halves[half].insert(tag, slot);
                loads[half].tags += 1;
            }
        }
        self.pages[old] = halves[0];
        self.loads[old as usize] = loads[0];
        let new = self.pages.push(halves[1]);
        self.loads.push(loads[1]);
        let first = tag as usize & (bit - 1) | bit;
        self.directory[first..]
            .iter_mut()
            .step_by(2 * bit)
            .for_each(|page| *page = new);
    }
}

/// Returns how many tags page number `page` may hold before it splits, which is from 60% to 85% of
/// its room. The limit differs between pages because they all fill at the same rate, so with a
/// single limit they would all split at once. The first pages may hold half as many.
#[inline]
fn capacity(page: u32) -> u16 {
    const ROOM: usize = BUCKETS * BUCKET_SIZE;
    let usual = ROOM * 60 / 100 + page as usize * 555 % (ROOM / 4);
    (usual >> u32::from(page < SPARSE_PAGES)) as u16
}

#[derive(Clone, Copy)]
struct Page([Bucket; BUCKETS]);

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Bucket {
    /// The tags. There is one unused element, so that the array can be compared with SIMD
    /// instructions.
    tags: [Tag; BUCKET_SIZE + 1],
    slots: [Slot; BUCKET_SIZE],
    len: u16,
    /// How many tags overflowed from this bucket into a later one. If none did, a search can stop
    /// here.
    passed: u16,
}

const _: () = assert!(size_of::<Bucket>() == 64);

impl Bucket {
    /// The first slot with this tag, or else `Slot::MAX`.
    #[inline(always)]
    fn first_with(&self, tag: Tag) -> Slot {
        let lanes = self.lanes_with(tag);
        let lane = (lanes | 1 << (BUCKET_SIZE - 1)).trailing_zeros() as usize;
        std::hint::select_unpredictable(lanes != 0, self.slots[lane], Slot::MAX)
    }

    /// A bit for each lane that holds `tag`.
    #[inline(always)]
    fn lanes_with(&self, tag: Tag) -> u32 {
        lanes::equal(self.tags, tag) & ((1 << self.len) - 1)
    }
}

impl Page {
    const EMPTY: Self = Self(
        [Bucket {
            tags: [0; _],
            slots: [0; _],
            len: 0,
            passed: 0,
        }; _],
    );

    /// Returns the bucket that holds the wanted slot, and its index in that bucket.
    #[inline(always)]
    fn find(&self, tag: Tag, mut wanted: impl FnMut(Slot) -> bool) -> Option<(usize, usize)> {
        for at in probe(tag) {
            let bucket = &self.0[at];
            let mut lanes = bucket.lanes_with(tag);
            while lanes != 0 {
                let lane = lanes.trailing_zeros() as usize;
                if wanted(bucket.slots[lane]) {
                    return Some((at, lane));
                }
                lanes &= lanes - 1;
            }
            if bucket.passed == 0 {
                break;
            }
        }
        None
    }

    #[inline(always)]
    fn insert(&mut self, tag: Tag, slot: Slot) {
        for at in probe(tag) {
            let bucket = &mut self.0[at];
            let lane = usize::from(bucket.len);
            if lane < BUCKET_SIZE {
                (bucket.tags[lane], bucket.slots[lane]) = (tag, slot);
                bucket.len += 1;
                return;
            }
            bucket.passed += 1;
        }
        unreachable!("a page splits before it is full");
    }

    #[inline(always)]
    fn remove(&mut self, tag: Tag, slot: Slot) {
        let (found, lane) = self
            .find(tag, |other| other == slot)
            .expect("it was inserted");
        probe(tag)
            .take_while(|&at| at != found)
            .for_each(|at| self.0[at].passed -= 1);
        let bucket = &mut self.0[found];
        bucket.len -= 1;
        bucket.tags.swap(lane, bucket.len.into());
        bucket.slots.swap(lane, bucket.len.into());
    }
}

#[inline(always)]
fn home(tag: Tag) -> usize {
    (tag >> (Tag::BITS - BUCKET_BITS)) as usize
}

/// The buckets that a tag may be in, in the order in which they are tried.
#[inline(always)]
fn probe(tag: Tag) -> impl Iterator<Item = usize> {
    (0..BUCKETS).map(move |step| (home(tag) + step) % BUCKETS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash_table::Hasher;

    fn insert_all_then_remove_a_third(count: Slot, tag: impl Fn(Slot) -> Tag) {
        let mut index = Index::new(Pages::Small);
        (0..count).for_each(|slot| index.insert(tag(slot), slot));
        (0..count)
            .step_by(3)
            .for_each(|slot| index.remove(tag(slot), slot));
        for slot in 0..count {
            assert_eq!(
                index.find(tag(slot), |found| found == slot).is_some(),
                slot % 3 != 0,
                "slot {slot}"
            );
        }
    }

    #[test]
    fn slots_are_found_through_splits_and_removals() {
        let hasher = Hasher::new(1);
        insert_all_then_remove_a_third(200_000, |slot| hasher.tag([slot.into()]));
    }

    #[test]
    fn searches_for_many_tags_agree_with_single_ones() {
        let hasher = Hasher::new(1);
        // A third of the tags crowd into one bucket, and so overflow from it.
        let tag = |slot: Slot| hasher.tag([slot.into()]) >> [0, 0, BUCKET_BITS][slot as usize % 3];
        let mut index = Index::new(Pages::Small);
        (0..3000)
            .step_by(2)
            .for_each(|it| index.insert(tag(it), it));
        let mut ruled_out = 0;
        for tags in Vec::from_iter((0..3000).map(tag)).chunks(64) {
            let mut slots = [0; 64];
            index.find_each(tags, &mut slots);
            let may_have = index.may_have_each(tags);
            for (nth, &tag) in tags.iter().enumerate() {
                let found = index.find(tag, |_| true);
                assert_eq!(slots[nth], found.unwrap_or(Slot::MAX));
                assert!(found.is_none() || may_have >> nth & 1 == 1);
                ruled_out += 1 - (may_have >> nth & 1);
            }
        }
        assert!(ruled_out > 500);
    }

    #[test]
    fn full_buckets_may_spill_over_the_end_of_a_page() {
        insert_all_then_remove_a_third(300, |slot| {
            (slot % 7).wrapping_sub(4) << (Tag::BITS - BUCKET_BITS)
        });
    }

    #[test]
    fn coming_and_going_leaves_nothing_behind() {
        let mut index = Index::new(Pages::Small);
        let hasher = Hasher::new(1);
        for round in 0..50 {
            let slots = round * 1000..(round + 1) * 1000;
            slots
                .clone()
                .for_each(|slot| index.insert(hasher.tag([slot.into()]), slot));
            slots.for_each(|slot| index.remove(hasher.tag([slot.into()]), slot));
        }
        assert_eq!(index.pages.len(), 1);
        assert!(
            index.pages[0]
                .0
                .iter()
                .all(|bucket| (bucket.len, bucket.passed) == (0, 0))
        );
    }

    #[test]
    fn one_page_may_split_far_more_often_than_the_others() {
        let hasher = Hasher::new(1);
        insert_all_then_remove_a_third(40_000, |slot| {
            hasher.tag([slot.into()]) << if slot < 9000 { 5 } else { 0 }
        });
    }

    #[test]
    fn thousands_of_keys_with_one_hash_are_all_found() {
        let hasher = Hasher::new(1);
        insert_all_then_remove_a_third(15_000, |slot| match slot % 4 {
            0 => hasher.tag([slot.into()]),
            1 => 0,
            _ => Tag::MAX,
        });
    }
}
