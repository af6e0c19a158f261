//! Builds an index of known size on many threads, with no page ever split.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Mutex, PoisonError};

use super::super::{Pages, SlabBuilder, SlabRange, Slot, Tag};
use super::{Index, Load, MAX_DEPTH, Page, capacity, home};
use crate::memory::Burst;

/// The pages are divided into at most this many shards, each with a lock.
const SHARDS: u32 = 512;
/// How many buckets are prefetched together.
const PREFETCH_COUNT: usize = 32;

/// An [`Index`] that any number of threads insert into.
pub struct IndexBuilder {
    directory: Vec<u32>,
    pages: SlabBuilder<Page>,
    /// A page's shard is its number without this many low bits.
    shard_bits: u32,
    shards: Vec<Mutex<Shard>>,
    /// How many shards some thread has begun to clear.
    cleared: AtomicU32,
}

struct Shard {
    loads: Vec<Load>,
    /// What did not fit in its page.
    left_over: Vec<(Tag, Slot)>,
}

impl IndexBuilder {
    /// Lays out about the pages that `count` insertions into an empty index would leave.
    pub fn new(count: u32) -> Self {
        let mut directory = vec![0];
        let mut loads = vec![Load { tags: 0, depth: 0 }];
        for depth in 0..MAX_DEPTH {
            let bit = 1 << depth;
            // A page's load is rarely a tenth above the mean.
            let most = u64::from(count >> depth) * 11 / 10;
            let splits = |&low: &usize| {
                let page: u32 = directory[low];
                loads[page as usize].depth == depth && u64::from(capacity(page)) < most
            };
            let splitting = Vec::from_iter((0..bit).filter(splits));
            if splitting.is_empty() {
                break;
            }
            directory.extend_from_within(..);
            for low in splitting {
                loads[directory[low] as usize].depth += 1;
                directory[low | bit] = loads.len() as u32;
                loads.push(loads[directory[low] as usize]);
            }
        }
        let shard_pages = (loads.len() as u32).div_ceil(SHARDS).next_power_of_two();
        let shard = |loads: &[Load]| Shard {
            loads: loads.to_vec(),
            left_over: Vec::new(),
        };
        Self {
            directory,
            pages: SlabBuilder::new(loads.len() as u32, shard_pages),
            shard_bits: shard_pages.ilog2(),
            shards: Vec::from_iter(
                loads
                    .chunks(shard_pages as usize)
                    .map(shard)
                    .map(Mutex::new),
            ),
            cleared: AtomicU32::new(0),
        }
    }

    /// Inserts the slots from `first` on, one for each of `tags`. Returns each pair of slots that
    /// this call has given equal tags, so that the caller can compare their keys.
    pub fn insert_all(&self, first: Slot, tags: &[Tag]) -> Vec<[Slot; 2]> {
        // Share out the first touch, or every thread would queue behind the one that does it.
        let next = |it| (it < self.shards.len() as u32).then_some(it + 1);
        while let Ok(shard) = (self.cleared).try_update(Ordering::Relaxed, Ordering::Relaxed, next)
        {
            self.pages_of(shard);
        }

        let usual = tags.len() / self.shards.len() * 3 / 2;
        let mut by_shard = Vec::from_iter(self.shards.iter().map(|_| Vec::with_capacity(usual)));
        for (&tag, slot) in tags.iter().zip(first..=Slot::MAX) {
            by_shard[(self.page_of(tag) >> self.shard_bits) as usize].push((tag, slot));
        }
        let mut alike = Vec::new();
        let start = tags.first().map_or(0, |&it| it as usize % by_shard.len());
        for shard in (start..by_shard.len()).chain(0..start) {
            self.insert_in(shard as u32, &by_shard[shard], &mut alike);
        }
        alike
    }

    fn insert_in(&self, number: u32, items: &[(Tag, Slot)], alike: &mut Vec<[Slot; 2]>) {
        let mut pages = self.pages_of(number);
        let shard = self.shards[number as usize].lock();
        let shard = &mut *shard.unwrap_or_else(PoisonError::into_inner);
        let first = number << self.shard_bits;
        for items in items.chunks(PREFETCH_COUNT) {
            Burst::of(|burst| {
                for &(tag, _) in items {
                    burst.add(&pages[self.page_of(tag) - first].0[home(tag)]);
                }
            });
            for &(tag, slot) in items {
                let number = self.page_of(tag);
                let page = &mut pages[number - first];
                page.find(tag, |other| {
                    alike.push([other, slot]);
                    false
                });
                let load = &mut shard.loads[(number - first) as usize];
                if load.tags < capacity(number) {
                    load.tags += 1;
                    page.insert(tag, slot);
                } else {
                    let others = shard.left_over.iter().filter(|it| it.0 == tag);
                    alike.extend(others.map(|it| [it.1, slot]));
                    shard.left_over.push((tag, slot));
                }
            }
        }
    }

    /// Locks a shard's pages, and clears them if nobody has.
    fn pages_of(&self, shard: u32) -> SlabRange<'_, Page> {
        let mut pages = self.pages.range(shard);
        (0..pages.room()).for_each(|_| pages.push(Page::EMPTY));
        pages
    }

    #[inline(always)]
    fn page_of(&self, tag: Tag) -> u32 {
        self.directory[tag as usize & (self.directory.len() - 1)]
    }

    /// Returns the index, which will grow with `memory`.
    pub fn finish(self, memory: Pages) -> Index {
        (0..self.shards.len() as u32).for_each(|it| drop(self.pages_of(it)));
        let unlock = |it: Mutex<Shard>| it.into_inner().unwrap_or_else(PoisonError::into_inner);
        let shards = Vec::from_iter(self.shards.into_iter().map(unlock));
        let mut index = Index {
            directory: self.directory,
            pages: self.pages.finish(memory),
            loads: shards.iter().flat_map(|it| &it.loads).copied().collect(),
            overflow: Default::default(),
        };
        for (tag, slot) in shards.into_iter().flat_map(|it| it.left_over) {
            index.insert(tag, slot);
        }
        index
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash_table::Hasher;

    #[test]
    fn every_slot_is_found_and_equal_tags_are_reported_even_beyond_the_expected_size() {
        let hasher = Hasher::new(1);
        let tag = |slot: Slot| hasher.tag([(slot % 49_999).into()]);
        for expected in [50_000, 20_000] {
            let builder = IndexBuilder::new(expected);
            let mut alike = Vec::new();
            for first in (0..50_000).step_by(10_000) {
                let tags = Vec::from_iter((first..first + 10_000).map(tag));
                alike.extend(builder.insert_all(first, &tags));
            }
            let mut index = builder.finish(Pages::Small);
            (50_000..150_000).for_each(|slot| index.insert(tag(slot), slot));

            assert!(alike.contains(&[0, 49_999]) && alike.len() < 5);
            assert!((0..150_000).all(|slot| index.find(tag(slot), |it| it == slot).is_some()));
        }
    }
}
