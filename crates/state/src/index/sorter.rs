//! A bucket sort for the pieces of a run, whose keys are spread evenly.

use super::key::scale;

/// A bucket with more items than this would make the insertion sort slow.
const CROWDED: u16 = 32;

/// Sorts pairs or hints, and keeps its working memory for the next time.
#[derive(Default)]
pub(super) struct Sorter<T> {
    buckets: Vec<u16>,
    places: Vec<u16>,
    sorted: Vec<T>,
}

impl<T: Copy + Default + Ord> Sorter<T> {
    /// Sorts a few thousand items in linear time, if their first words are spread evenly over some
    /// range. Otherwise it falls back to a comparison sort.
    #[inline]
    pub fn sort(&mut self, items: &mut Vec<T>, first_word: impl Fn(&T) -> u64) {
        if items.len() > u16::MAX.into() {
            return items.sort_unstable();
        }
        let words = items.iter().map(&first_word);
        let (least, most) = words.fold((u64::MAX, 0), |(a, b), it| (it.min(a), it.max(b)));
        let buckets = (4 * items.len()).min(u16::MAX.into());
        let width = u128::from(most.wrapping_sub(least)) + 1;
        let factor = u64::try_from(((buckets as u128) << 64) / width).unwrap_or(u64::MAX);

        self.places.clear();
        self.places.resize(buckets, 0);
        let places = &mut self.places[..];
        self.buckets.clear();
        self.buckets.extend(items.iter().map(|item| {
            let bucket = scale(first_word(item) - least, factor) as usize;
            places[bucket] += 1;
            bucket as u16
        }));
        if places.iter().fold(false, |any, &it| any | (it > CROWDED)) {
            return items.sort_unstable();
        }
        places
            .iter_mut()
            .fold(0, |before, place| before + std::mem::replace(place, before));
        self.sorted.resize(items.len(), T::default());
        let sorted = &mut self.sorted[..];
        for (item, &bucket) in items.iter().zip(&self.buckets) {
            let place = &mut places[usize::from(bucket)];
            sorted[usize::from(*place)] = *item;
            *place += 1;
        }

        // Few items are out of order now, but at random. Listing them first saves a wrong branch for each.
        let late = &mut self.buckets[..];
        let mut count = 0;
        let mut highest = 0;
        for (nth, word) in sorted.iter().map(&first_word).enumerate() {
            late[count] = nth as u16;
            count += usize::from(word <= highest);
            highest = highest.max(word);
        }
        for mut nth in late[..count].iter().map(|&it| usize::from(it)) {
            while nth > 0 && sorted[nth] < sorted[nth - 1] {
                sorted.swap(nth, nth - 1);
                nth -= 1;
            }
        }
        std::mem::swap(items, &mut self.sorted);
    }
}
